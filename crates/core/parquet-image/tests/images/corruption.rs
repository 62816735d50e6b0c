//! Mutation fuzzing of the encoder's and the readers' input.

use lakeshared_parquet_image::{ImageError, ImageReader, encode_image};
use parquet::file::metadata::{ParquetMetaDataReader, ParquetMetaDataWriter};
use rand::prelude::*;

use crate::fuzzing::{decode_unverified_parts, finish_file, read_all_columns, split_footer_length};
use crate::generator::*;

#[test]
fn mutated_pages_round_trip() {
    let mut readable_counts = [0, 0];
    for seed in 0..1500 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut table = generate_table(random, 2);
        for _ in 0..1 << random.random_range(0..12) {
            let region_end = *[24, 400, 8192, 8192].choose(random).unwrap();
            table.pages[0][random.random_range(0..region_end)] = random.random();
        }
        let source = build_source(&table.descriptor, &table.pages);
        let image = match encode_image(&source, &ModuloResolver) {
            Err(ImageError::UnknownTransaction(UNKNOWN)) => continue,
            result => result.unwrap_or_else(|error| panic!("seed {seed}: {error}")),
        };
        let reader = ImageReader::open(image.content).unwrap();
        assert!(reader.decode_pages().unwrap() == table.pages, "seed {seed}");
        readable_counts[usize::from(read_all_columns(&reader))] += 1;
    }
    assert!(
        readable_counts.iter().all(|&count| count > 100),
        "{readable_counts:?}"
    );
}

#[test]
fn each_mutated_or_truncated_file_is_refused() {
    let random = &mut StdRng::seed_from_u64(3);
    let table = generate_table(random, 2);
    let content = encode_and_open(&table.descriptor, &table.pages).0.content;
    for position in 0..content.len() {
        let mut mutated = content.to_vec();
        mutated[position] ^= random.random_range(1..=u8::MAX);
        assert!(
            ImageReader::open(mutated.into()).is_err(),
            "byte {position}"
        );
        assert!(ImageReader::open(content.slice(..position)).is_err());
    }
}

#[test]
fn panic_of_the_parquet_decoder_becomes_an_error() {
    let random = &mut StdRng::seed_from_u64(4);
    let table = generate_table(random, 2);
    let file = encode_and_open(&table.descriptor, &table.pages).0.content;
    let (content, footer_length) = split_footer_length(&file).unwrap();
    let has_caught_panic = (0..100_000).any(|_| {
        let mut mutated = content.to_vec();
        mutated[random.random_range(0..content.len())] = random.random();
        let reader = ImageReader::open(finish_file(&mutated, footer_length).unwrap().into());
        let result = reader.and_then(|reader| reader.decode_pages());
        result.is_err_and(|error| error.to_string().contains("panicked"))
    });
    assert!(has_caught_panic);
}

#[test]
fn oversized_row_group_is_refused() {
    let table = generate_table(&mut StdRng::seed_from_u64(5), 2);
    let file = encode_and_open(&table.descriptor, &table.pages).0.content;
    let metadata = ParquetMetaDataReader::new()
        .parse_and_finish(&file)
        .unwrap();
    let row_group = metadata
        .row_group(0)
        .clone()
        .into_builder()
        .set_num_rows(1 << 40);
    let metadata = metadata
        .into_builder()
        .set_row_groups(vec![row_group.build().unwrap()]);
    let (content, footer_length) = split_footer_length(&file).unwrap();
    let mut mutated = content[..content.len() - footer_length as usize].to_vec();
    ParquetMetaDataWriter::new(&mut mutated, &metadata.build())
        .finish()
        .unwrap();
    let (content, footer_length) = split_footer_length(&mutated).unwrap();
    let reader = ImageReader::open(finish_file(content, footer_length).unwrap().into()).unwrap();
    let error = reader.decode_pages().unwrap_err();
    assert!(error.to_string().contains("a row group has"), "{error}");
}

#[test]
fn mutated_summaries_and_parts_cause_no_panic() {
    let mut outcome_counts = [0, 0];
    for seed in 0..40 {
        let random = &mut StdRng::seed_from_u64(seed);
        let table = generate_table(random, 2);
        let image = encode_and_open(&table.descriptor, &table.pages).0;
        for _ in 0..500 {
            let mut inputs = [
                &image.summary[..],
                &image.content[..image.index_range.start],
            ]
            .map(Vec::from);
            for _ in 0..random.random_range(1..4) {
                let byte = inputs
                    .choose_mut(random)
                    .unwrap()
                    .choose_mut(random)
                    .unwrap();
                *byte = random.random::<u8>() >> random.random_range(0..8);
            }
            let [summary, content] = inputs;
            let result = decode_unverified_parts(&table.descriptor.columns, summary, &content);
            outcome_counts[usize::from(result.is_ok())] += 1;
        }
    }
    assert!(
        outcome_counts.iter().all(|&count| count > 1000),
        "{outcome_counts:?}"
    );
}
