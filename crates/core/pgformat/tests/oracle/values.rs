//! Reads and rebuilds the tuples of the table `typed_values`.

use std::borrow::Cow;

use anyhow::Result;
use lakeshared_pgformat::CompressionMethod;
use lakeshared_pgformat::numeric::{Numeric, NumericSign, encode_numeric, encode_scaled};
use lakeshared_pgformat::page::list_line_pointers;
use lakeshared_pgformat::tuple::{TupleBody, TupleHeader, form_tuple, read_word};
use lakeshared_pgformat::varlena::{Varlena, append_packed};
use lakeshared_types::{ColumnLayout, Fork};

use crate::RECORDINGS;

const fn create_layout(length: i16, alignment: u8) -> ColumnLayout {
    ColumnLayout {
        length,
        alignment,
        is_by_value: length == alignment as i16,
    }
}

const VARLENA: ColumnLayout = create_layout(-1, 4);
pub const LAYOUTS: [ColumnLayout; 10] = [
    VARLENA,
    create_layout(1, 1),
    VARLENA,
    create_layout(2, 2),
    VARLENA,
    create_layout(8, 8),
    VARLENA,
    VARLENA,
    VARLENA,
    create_layout(64, 1),
];

pub fn list_typed_tuples() -> Vec<&'static [u8]> {
    let mut marker = Vec::new();
    append_packed(&mut marker, b"typed value");
    let pages = RECORDINGS[0].final_files.pages.iter();
    let tuples: Vec<_> = pages
        .filter(|(id, _)| id.fork.fork == Fork::Main)
        .flat_map(|(_, page)| list_line_pointers(page).flat_map(|(_, item)| item.get_item(page)))
        .filter(|tuple| TupleBody::parse(tuple).is_ok_and(|body| body.data.starts_with(&marker)))
        .collect();
    assert_eq!(tuples.len(), 1000);
    tuples
}

fn get_payload(attribute: Option<&[u8]>) -> Cow<'_, [u8]> {
    let varlena = Varlena::parse(attribute.unwrap()).unwrap();
    varlena.get_payload().unwrap().unwrap()
}

#[test]
fn tuples_round_trip_and_hold_the_inserted_values() -> Result<()> {
    let mut attributes = Vec::new();
    for tuple in list_typed_tuples() {
        let body = TupleBody::parse(tuple)?;
        assert_eq!(body.deform(&LAYOUTS, &mut attributes)?, body.data.len());
        let mut copy = vec![0xFF];
        form_tuple(&TupleHeader::read(tuple)?, &LAYOUTS, &attributes, &mut copy)?;
        assert_eq!(&copy[1..], tuple);

        let row_number = -read_word(attributes[3].unwrap());
        assert_eq!(read_word(attributes[5].unwrap()), row_number << 32);
        assert_eq!(attributes[1].is_none(), row_number % 3 == 0);
        match Varlena::parse(attributes[8].unwrap())? {
            Varlena::External(pointer) if row_number % 50 == 1 => {
                assert_eq!(pointer.raw_size, 9004)
            }
            _ => assert_eq!(get_payload(attributes[8]).len() as i64, row_number % 300),
        }
        if row_number % 50 == 0 {
            let expected = [&*get_payload(attributes[4]), b","].concat().repeat(3000);
            for (index, expected_method) in
                [(6, CompressionMethod::Pglz), (7, CompressionMethod::Lz4)]
            {
                let varlena = Varlena::parse(attributes[index].unwrap())?;
                assert!(
                    matches!(varlena, Varlena::Compressed { method, .. } if method == expected_method)
                );
                assert_eq!(get_payload(attributes[index]), expected);
            }
        }
    }
    Ok(())
}

#[test]
fn numeric_payloads_equal_those_of_postgresql() -> Result<()> {
    let mut attributes = Vec::new();
    for tuple in list_typed_tuples() {
        TupleBody::parse(tuple)?.deform(&LAYOUTS, &mut attributes)?;
        let (payload, text) = (get_payload(attributes[2]), get_payload(attributes[4]));
        let (numeric, text) = (Numeric::parse(&payload)?, str::from_utf8(&text)?);
        let digits: Vec<_> = numeric.list_digits().collect();
        let copy = encode_numeric(
            numeric.sign,
            numeric.weight.into(),
            numeric.display_scale,
            &digits,
        )?;
        assert_eq!(*copy, *payload, "{text}");
        match text {
            "NaN" => assert_eq!(numeric.sign, NumericSign::NotANumber),
            "Infinity" => assert_eq!(numeric.sign, NumericSign::PositiveInfinity),
            "-Infinity" => assert_eq!(numeric.sign, NumericSign::NegativeInfinity),
            _ => {
                let scale = text
                    .split_once('.')
                    .map_or(0, |(_, fraction)| fraction.len()) as u16;
                let value: i128 = text.replace('.', "").parse()?;
                assert_eq!(numeric.to_scaled_i128(scale), Some(value), "{text}");
                assert_eq!(*encode_scaled(value, scale), *payload, "{text}");
            }
        }
    }
    Ok(())
}
