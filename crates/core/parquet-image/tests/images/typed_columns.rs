//! What a reader that knows nothing about the format sees.

use arrow_array::cast::AsArray;
use arrow_array::types::*;
use arrow_array::{Array, ArrayRef};
use arrow_schema::{DataType, TimeUnit};
use lakeshared_pgformat::numeric::{NumericSign, encode_numeric, encode_scaled};
use lakeshared_types::type_oids::*;
use lakeshared_types::{ColumnDescriptor, Datum};
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;

use crate::generator::*;

/// Stores each of `attributes` in a tuple, followed by a tuple without the attribute.
fn read_with_arrow(column: ColumnDescriptor, attributes: &[&[u8]]) -> ArrayRef {
    let descriptor = build_descriptor(vec![column]);
    let rows = attributes.iter().map(|value| vec![Some(value.to_vec())]);
    let rows: Vec<Values> = rows.chain([vec![]]).collect();
    let page = build_committed_page(&descriptor.columns, &rows);
    let content = encode_and_open(&descriptor, &[page]).0.content;
    let mut batches = ParquetRecordBatchReader::try_new(content, 1024).unwrap();
    let batch = batches.next().unwrap().unwrap();
    assert_eq!(batch["_ls_visible"].as_boolean().true_count(), rows.len());
    assert_eq!(batch["_ls_tuple"].null_count(), rows.len());
    batch.column(0).clone()
}

fn list_numbers<T: ArrowPrimitiveType>(array: &ArrayRef) -> Vec<Option<T::Native>> {
    array.as_primitive::<T>().iter().collect()
}

#[test]
fn dates_and_timestamps_use_the_unix_epoch() {
    let dates = [0, i32::MAX, i32::MIN].map(i32::to_le_bytes);
    let array = read_with_arrow(
        build_column(DATE, 4, -1),
        &[&dates[0], &dates[1], &dates[2]],
    );
    assert_eq!(
        list_numbers::<Date32Type>(&array),
        [Some(10_957), None, None, None]
    );

    let times = [1, i64::MAX, i64::MIN].map(i64::to_le_bytes);
    let column = build_column(TIMESTAMPTZ, 8, -1);
    let array = read_with_arrow(column, &[&times[0], &times[1], &times[2]]);
    let expected_type = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
    assert_eq!(*array.data_type(), expected_type);
    let expected = [Some(946_684_800_000_001), None, None, None];
    assert_eq!(list_numbers::<TimestampMicrosecondType>(&array), expected);
}

#[test]
fn numerics_are_decimals() {
    let value = pack_varlena(&encode_scaled(-12_345, 2));
    let nan = pack_varlena(&encode_numeric(NumericSign::NotANumber, 0, 0, &[]).unwrap());
    for precision in [5, 18, 19, 38] {
        let array = read_with_arrow(build_numeric_column(precision, 2), &[&value, &nan]);
        assert_eq!(*array.data_type(), DataType::Decimal128(precision as u8, 2));
        assert_eq!(
            list_numbers::<Decimal128Type>(&array),
            [Some(-12_345), None, None]
        );
    }
}

#[test]
fn text_is_decompressed_valid_and_filled_in() {
    let column = ColumnDescriptor {
        missing_value: Datum::Bytes(pack_varlena(b"default")),
        ..build_column(TEXT, -1, -1)
    };
    let (valid, invalid) = (pack_varlena("é".as_bytes()), pack_varlena(&[0xFF]));
    let array = read_with_arrow(column, &[&valid, &invalid, &build_compressed_datum(b'x')]);
    let values: Vec<_> = array.as_string::<i32>().iter().collect();
    assert_eq!(
        values,
        [Some("é"), None, Some("xxxxxxxxxxxx"), Some("default")]
    );
}

#[test]
fn fixed_length_types_keep_their_values() {
    let array = read_with_arrow(build_column(INT2, 2, -1), &[&(-2i16).to_le_bytes()]);
    assert_eq!(list_numbers::<Int16Type>(&array), [Some(-2), None]);
    let array = read_with_arrow(build_column(OID, 4, -1), &[&[0xFF; 4]]);
    assert_eq!(list_numbers::<UInt32Type>(&array), [Some(u32::MAX), None]);
    let array = read_with_arrow(build_column(FLOAT4, 4, -1), &[&(-1.5f32).to_le_bytes()]);
    assert_eq!(list_numbers::<Float32Type>(&array), [Some(-1.5), None]);
    let array = read_with_arrow(build_column(BOOL, 1, -1), &[&[1]]);
    assert_eq!(Vec::from_iter(array.as_boolean()), [Some(true), None]);
    let array = read_with_arrow(build_column(UUID, 16, -1), &[b"0123456789abcdef"]);
    assert_eq!(array.as_fixed_size_binary().value(0), b"0123456789abcdef");
}
