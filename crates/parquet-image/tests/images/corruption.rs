//! Mutation fuzzing of the encoder's and the readers' input.

use lakeshared_parquet_image::{ImageError, ImageReader, encode_image};
use rand::prelude::*;

use crate::generator::*;

/// Returns whether all columns could be read.
fn read_all_columns(reader: &ImageReader) -> bool {
    (0..reader.get_row_group_count()).all(|index| {
        let mut columns = reader.get_metadata().descriptor.columns.iter().enumerate();
        reader.read_row_group(index).is_ok_and(|row_group| {
            columns.all(|(index, column)| row_group.read_column(index, column).is_ok())
        })
    })
}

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
