//! Packed page images.

use lakeshared_lake::{
    FileKind, PageImageWriter, decode_page_image, decompress_page_frames, locate_page_frames,
};
use lakeshared_types::{Lsn, PAGE_SIZE, Page};
use rand::prelude::*;

use crate::fixture::*;

fn generate_pages(random: &mut StdRng, page_count: usize) -> Vec<Page> {
    let mut pages = vec![[0; PAGE_SIZE]; page_count];
    pages
        .iter_mut()
        .for_each(|page| random.fill(&mut page[..100]));
    pages
}

#[test]
fn each_packed_image_is_readable_by_itself() {
    let (fixture, random) = (Fixture::new(), &mut StdRng::seed_from_u64(1));
    let stripes = [3, 0, 200, 1].map(|page_count| generate_pages(random, page_count));
    let mut writer = PageImageWriter::default();
    let extents = stripes.each_ref().map(|pages| writer.add_image(pages));
    let kind = FileKind::PageImages { lsn: Lsn(1) };
    let file = fixture
        .uploader
        .upload_file(kind, writer.finish_file())
        .unwrap();
    for (pages, (extent, index)) in stripes.iter().zip(extents) {
        let index = fixture.cache.read_extent(&file, index).unwrap();
        let locate_frames = |count| locate_page_frames(&file.name, &index, extent.offset, 0..count);
        assert!(locate_frames(pages.len() + 1).is_err());
        for (expected, frame) in pages.iter().zip(locate_frames(pages.len()).unwrap()) {
            let (frame, mut actual) = (fixture.cache.read_extent(&file, frame), [[1; PAGE_SIZE]]);
            decompress_page_frames(&file.name, &frame.unwrap(), &mut actual).unwrap();
            assert!(actual == [*expected]);
        }
        let image = fixture.cache.read_extent(&file, extent).unwrap();
        assert!(decode_page_image(&file.name, &image).unwrap() == *pages);
    }
}

#[test]
fn mutated_image_fails_or_has_its_page_count() {
    let random = &mut StdRng::seed_from_u64(2);
    let mut writer = PageImageWriter::default();
    writer.add_image(&generate_pages(random, 2));
    let image = writer.finish_file();
    for position in 0..image.len() {
        let mut mutated = image.to_vec();
        mutated[position] ^= random.random_range(1..=u8::MAX);
        assert!(decode_page_image("name", &mutated).map_or(true, |pages| pages.len() == 2));
        assert!(decode_page_image("name", &image[..position]).is_err());
    }
}
