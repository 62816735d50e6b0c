//! The choice of an Iceberg type for each column of a table.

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
const ALTERNATIVES: &str =
    "publish it as a string with --text-column, or omit it with --exclude-column";

pub(crate) struct SourceColumn {
    pub(crate) column: Column,
    /// The base type.
    pub(crate) type_oid: Oid,
    /// Whether images store the column in another type than the published one.
    pub(crate) is_converted: bool,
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
    let column_type = match image_type {
        _ if options.text_columns.contains(&name) => ColumnType::Text,
        ColumnType::Text if NUMBER_TYPES.contains(source_type) => {
            infer_decimal_type(client, sql_name, &name, source_type.oid())?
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
    })
}

/// Returns a decimal type that holds every value of the column exactly.
fn infer_decimal_type(
    client: &mut Client,
    sql_name: &str,
    column_name: &str,
    type_oid: Oid,
) -> anyhow::Result<ColumnType> {
    let value = build_numeric_cast(column_name, type_oid);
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
    Ok(ColumnType::Decimal {
        precision: MAX_DECIMAL_PRECISION as u8,
        scale: display_scale.min(max_scale) as u8,
    })
}
