//! The choice of an Iceberg type for each column of a table.

use std::ops::RangeInclusive;

use anyhow::{Context, bail, ensure};
use lakeshared_sql_client::Client;
use lakeshared_types::Oid;
use postgres::types::Type;

use crate::column::{Column, ColumnType, MAX_DECIMAL_PRECISION, build_numeric_cast};
use crate::source::ColumnOptions;

/// Without a suitable type modifier, they become decimals whose scale follows from their values.
const NUMBER_TYPES: [Type; 4] = [Type::NUMERIC, Type::MONEY, Type::OID, Type::XID8];
/// Quantities that have no Iceberg type. As strings, they would silently compare in a wrong order.
const REFUSED_TYPES: [Type; 3] = [Type::INTERVAL, Type::TIMETZ, Type::PG_LSN];
/// A field's scale cannot change, so an inferred one leaves room for later values.
const DEFAULT_SCALE: i32 = 18;
const SPARE_INTEGER_DIGITS: i32 = 4;
const ALTERNATIVES: &str =
    "publish it as a string with --text-column, or omit it with --exclude-column";

pub(crate) struct SourceColumn {
    pub(crate) column: Column,
    /// The base type.
    pub(crate) type_oid: Oid,
    /// Whether images store the column in another type than the published one.
    pub(crate) is_converted: bool,
    /// For an inferred decimal type: the scales that hold every value exactly.
    pub(crate) exact_scales: Option<RangeInclusive<u8>>,
}

/// `description` is from a query of the table `sql_name`, so it has a domain's base type.
pub(crate) fn describe_column(
    client: &mut Client,
    sql_name: &str,
    description: &postgres::Column,
    options: &ColumnOptions,
) -> anyhow::Result<SourceColumn> {
    let (name, source_type) = (description.name().to_owned(), description.type_());
    let image_type = ColumnType::select(source_type.oid(), description.type_modifier());
    let mut exact_scales = None;
    let column_type = match image_type {
        _ if options.text_columns.contains(&name) => ColumnType::Text,
        ColumnType::Text if NUMBER_TYPES.contains(source_type) => {
            let (scale, scales) = infer_scales(client, sql_name, description)?;
            exact_scales = Some(scales);
            let precision = MAX_DECIMAL_PRECISION as u8;
            ColumnType::Decimal { precision, scale }
        }
        ColumnType::Text if REFUSED_TYPES.contains(source_type) => bail!(
            "column {name:?} of {sql_name} has the type {source_type}, which Iceberg lacks; {ALTERNATIVES}"
        ),
        _ => image_type,
    };
    let id = description
        .column_id()
        .context("a column has no number")?
        .into();
    Ok(SourceColumn {
        column: Column {
            id,
            name,
            column_type,
        },
        type_oid: source_type.oid(),
        is_converted: [image_type, column_type].contains(&ColumnType::Text),
        exact_scales,
    })
}

/// Returns the scale for a new field, and all scales that hold every value of the column exactly.
fn infer_scales(
    client: &mut Client,
    sql_name: &str,
    description: &postgres::Column,
) -> anyhow::Result<(u8, RangeInclusive<u8>)> {
    let (column_name, source_type) = (description.name(), description.type_());
    let value = build_numeric_cast(column_name, source_type.oid());
    // `scale` returns null for NaN and the infinities, which fail later, in their conversion.
    let query = format!(
        "SELECT coalesce(length(ltrim(trunc(max(abs(value)))::text, '0')), 0),
            coalesce(max(min_scale(value)), 0), coalesce(max(scale(value)), 0)
        FROM (SELECT {value} FROM {sql_name}) numbers (value) WHERE scale(value) IS NOT NULL"
    );
    let row = client.query_one(&query, &[])?;
    let [integer_digit_count, min_scale, display_scale]: [i32; 3] =
        [0, 1, 2].map(|index| row.get(index));
    let max_scale = MAX_DECIMAL_PRECISION - integer_digit_count;
    ensure!(
        min_scale <= max_scale,
        "column {column_name:?} holds numbers with {integer_digit_count} digits before the point and {min_scale} after it in {sql_name}, but an Iceberg decimal has at most {MAX_DECIMAL_PRECISION}; {ALTERNATIVES}"
    );
    let scale = match *source_type {
        Type::OID | Type::XID8 => 0,
        _ => display_scale
            .max(DEFAULT_SCALE.min(max_scale - SPARE_INTEGER_DIGITS))
            .min(max_scale),
    };
    Ok((scale as u8, min_scale as u8..=max_scale as u8))
}
