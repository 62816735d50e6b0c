//! Plans and encoded columns.

use anyhow::Result;
use lakeshared_columnar::{Column, ColumnBuilder, StorageClass};
use lakeshared_pgformat::varlena::append_packed;
use lakeshared_plan::{DataType, Expression, Plan, Query, ScanRequest};
use lakeshared_types::{Datum, Lsn};

use super::Seeds;
use crate::input::{decode_message, encode_value, join_input, split_input};

/// The stack size of the threads that decode requests.
const STACK_BYTES: usize = 2 << 20;
/// A constant column has any number of rows in a few bytes.
const MAX_COPIED_ROW_COUNT: usize = 1000;

/// The input is a prefix, a part with its repeat count, and a suffix, so that a short input can
/// describe a deeply nested plan.
pub fn parse_request(input: &[u8]) -> Result<()> {
    type Header = (Vec<u8>, Vec<u8>, u16);
    let ((prefix, part, repeat_count), suffix): (Header, _) = split_input(input)?;
    let part = &part[..part.len().min(8)];
    let message = [&prefix, &part.repeat(repeat_count.into()), suffix].concat();
    let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
    let handle = thread.spawn(move || decode_message::<ScanRequest>(&message).map(drop))?;
    handle.join().expect("decoding does not panic")
}

pub fn build_request_seeds() -> Seeds {
    let column = Expression::Column(99);
    let request = ScanRequest::Execute(Query {
        origin: lakeshared_plan::QueryOrigin::default(),
        text: String::new(),
        lsn: Lsn(8),
        plan: Plan::Filter {
            input: Box::new(Plan::Values {
                types: vec![DataType::Int4],
                rows: vec![vec![Datum::Word(1)]],
            }),
            predicates: vec![column.clone()],
        },
        cache_use: lakeshared_plan::CacheUse::Off,
    });
    let message = encode_value(&request);
    // The column and `cache_use` end the message.
    let (prefix, suffix) = message.split_at(message.len() - encode_value(&column).len() - 1);
    let not_tag = &encode_value(&Expression::Not(Box::new(column)))[..1];
    let build_seed = |depth: u16| join_input(&(prefix, not_tag, depth), suffix);
    Ok([0, 200].map(build_seed).into())
}

pub fn parse_column(input: &[u8]) -> Result<()> {
    copy_column(&decode_message(input)?)
}

pub fn parse_packed_column(input: &[u8]) -> Result<()> {
    let column = Column::from_packed_bytes(input);
    copy_column(&column.ok_or_else(|| anyhow::anyhow!("the column is malformed"))?)
}

pub fn build_packed_column_seeds() -> Seeds {
    let runs = Vec::from_iter((0..600).map(|row| row / 100 * 77_777 % 1000));
    let mut seeds = vec![Column::from_integers(&runs, None, None).to_packed_bytes()];
    for seed in build_column_seeds()? {
        seeds.push(decode_message::<Column>(&seed)?.to_packed_bytes());
    }
    Ok(seeds)
}

fn copy_column(column: &Column) -> Result<()> {
    let row_count = column.get_row_count().min(MAX_COPIED_ROW_COUNT);
    let mut copy = ColumnBuilder::new(column.get_class());
    copy.append_rows(column, 0..row_count);
    assert_eq!(copy.finish().get_row_count(), row_count);
    Ok(())
}

pub fn build_column_seeds() -> Seeds {
    let build_datum = |class, number: i64| match class {
        StorageClass::Word => Datum::Word(number),
        StorageClass::FixedBytes => Datum::Bytes(number.to_le_bytes().into()),
        _ => {
            let mut datum = Vec::new();
            append_packed(&mut datum, number.to_string().as_bytes());
            Datum::Bytes(datum)
        }
    };
    let mut seeds = Vec::new();
    for class in [
        StorageClass::Word,
        StorageClass::Varlena,
        StorageClass::FixedBytes,
    ] {
        for factor in [0, 1, 300, 1 << 20, 1 << 40] {
            let mut builder = ColumnBuilder::new(class);
            (0..20).for_each(|row| builder.push_datum(&build_datum(class, row % 3 * factor)));
            builder.push_null();
            seeds.push(encode_value(&builder.finish()));
        }
    }
    seeds.push(encode_value(&Column::from_integers(
        &[-5, 1234],
        Some(2),
        None,
    )));
    Ok(seeds)
}

pub fn parse_array(input: &[u8]) -> Result<()> {
    let (layout, payload) = crate::input::split_input(input)?;
    let result = lakeshared_engine::visit_array_elements(payload, layout, |_| {});
    result.ok_or_else(|| anyhow::anyhow!("the array is malformed"))
}

pub fn build_array_seeds() -> Seeds {
    let layout = lakeshared_types::ColumnLayout {
        length: 4,
        alignment: 4,
        is_by_value: true,
    };
    let payload = [1u32, 32, 23, 2, 1, 0b10, 0, 7].map(u32::to_le_bytes);
    Ok(vec![crate::input::join_input(
        &layout,
        payload.as_flattened(),
    )])
}
