//! Functions on a stored `jsonb` value, and on mutations of it.

use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_expression::function::Call;
use lakeshared_expression::value::get_storage_class;
use lakeshared_pgformat::varlena::append_long;
use lakeshared_plan::JsonbFunction::{self, Contains, Get, GetText, HasKey};
use lakeshared_plan::{DataType, ScalarFunction};
use lakeshared_types::Datum;

use super::builders::encode_text;
use super::harness::parse_numeric;
use crate::Result;

/// The payload of `{"a": [1.50, "\n", null], "bb": true}`.
fn encode_document() -> Vec<u8> {
    let encode_words = |words: &[u32]| {
        words
            .iter()
            .flat_map(|word| word.to_le_bytes())
            .collect::<Vec<_>>()
    };
    let Datum::Bytes(number) = parse_numeric("1.50") else {
        unreachable!("a numeric is passed by reference");
    };
    let entries = [
        0x4000_0003,
        0x9000_0000 | number.len() as u32,
        1,
        0x4000_0000,
    ];
    let array = [&encode_words(&entries)[..], &number, b"\n"].concat();
    // The length of the array includes one byte of alignment padding.
    let entries = [
        0x2000_0002,
        0x8000_0001,
        2,
        0x5000_0001 + array.len() as u32,
        0x3000_0000,
    ];
    [&encode_words(&entries)[..], b"abb\0", &array].concat()
}

/// Containment is tested against the document itself, and the other functions against `key`.
fn apply_function(function: JsonbFunction, payload: &[u8], key: &str) -> Result<Datum> {
    let mut document = Vec::new();
    append_long(&mut document, payload);
    let (argument_type, argument) = match function {
        Contains => (DataType::OpaqueBytes, Datum::Bytes(document.clone())),
        _ => (DataType::Text, encode_text(key)),
    };
    let call = Call::new(
        &ScalarFunction::Jsonb(function),
        vec![DataType::OpaqueBytes, argument_type],
    )?;
    let mut output = ColumnBuilder::new(get_storage_class(call.result_type));
    call.apply(&[Value::Bytes(&document), (&argument).into()], &mut output)?;
    Ok(output.finish().get_value(0).to_datum())
}

#[test]
fn fields_are_found_and_printed() {
    let apply = |function, key| apply_function(function, &encode_document(), key).unwrap();
    assert_eq!(apply(GetText, "a"), encode_text(r#"[1.50, "\n", null]"#));
    assert_eq!(apply(GetText, "bb"), encode_text("true"));
    assert_eq!(apply(Get, "b"), Datum::Null);
    assert_eq!(
        [apply(HasKey, "bb"), apply(HasKey, "b"), apply(Contains, "")],
        [1, 0, 1].map(Datum::Word)
    );
}

#[test]
fn malformed_values_are_errors() {
    let document = encode_document();
    for length in 0..document.len() {
        assert!(
            apply_function(GetText, &document[..length], "a").is_err(),
            "length {length}"
        );
    }
    let mut error_count = 0;
    for bit_index in 0..document.len() * 8 {
        let mut mutation = document.clone();
        mutation[bit_index / 8] ^= 1 << (bit_index % 8);
        let results = [Get, GetText, HasKey, Contains]
            .map(|function| apply_function(function, &mutation, "a"));
        error_count += results.iter().filter(|result| result.is_err()).count();
    }
    assert!(error_count > document.len());
}
