//! Runs plans on rows of datums and formats the results.

use std::sync::{Arc, LazyLock};

use dashu_int::IBig;
use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_expression::numeric::Numeric;
use lakeshared_expression::value::get_storage_class;
use lakeshared_pgformat::varlena::append_long;
use lakeshared_plan::{DataType, Plan, ResultBatch};
use lakeshared_scheduler::{ExecutionContext, WorkerPool};
use lakeshared_types::Datum;

use super::cluster::{Cluster, create_scan};
use crate::plan_compiler::CompiledPlan;
use crate::{Morsel, Result, execute_query};

pub type Row = Vec<Datum>;

pub fn get_pool() -> Arc<WorkerPool> {
    static POOL: LazyLock<Arc<WorkerPool>> =
        LazyLock::new(|| Arc::new(WorkerPool::start(4).unwrap()));
    POOL.clone()
}

pub fn create_context(memory_limit_bytes: usize) -> ExecutionContext {
    ExecutionContext::new(get_pool(), Arc::default(), memory_limit_bytes)
}

pub fn create_morsel(types: &[DataType], rows: &[Row]) -> Morsel {
    let build_column = |(index, &data_type): (usize, &DataType)| {
        let mut builder = ColumnBuilder::new(get_storage_class(data_type));
        rows.iter().for_each(|row| builder.push_datum(&row[index]));
        Arc::new(builder.finish())
    };
    Morsel {
        row_count: rows.len(),
        columns: types.iter().enumerate().map(build_column).collect(),
        visibility: None,
        deferred: None,
    }
}

pub fn scan_all_columns(table_index: usize, types: &[DataType]) -> Plan {
    create_scan(table_index, types.iter().copied().enumerate())
}

pub fn list_output_types(plan: &Plan) -> Vec<DataType> {
    CompiledPlan::compile(plan).unwrap().output_types
}

pub fn run_plan(plan: &Plan, tables: &[Vec<Morsel>], node_count: usize) -> Result<Vec<Row>> {
    let mut batches = Vec::new();
    run_with_sink(
        plan,
        tables,
        node_count,
        &create_context(usize::MAX),
        &mut |batch| {
            batches.push(batch);
            Ok(())
        },
    )?;
    let types = list_output_types(plan);
    Ok(batches
        .iter()
        .flat_map(|batch| decode_batch(batch, &types))
        .collect())
}

pub fn run_with_sink(
    plan: &Plan,
    tables: &[Vec<Morsel>],
    node_count: usize,
    context: &ExecutionContext,
    sink: &mut dyn FnMut(ResultBatch) -> Result<()>,
) -> Result<()> {
    execute_query(
        plan,
        &mut Cluster {
            tables,
            node_count,
            context,
        },
        context,
        sink,
    )
}

pub fn decode_batch(batch: &ResultBatch, types: &[DataType]) -> Vec<Row> {
    assert!(batch.row_count > 0 && batch.columns.len() == types.len());
    let mut rows = vec![Row::new(); batch.row_count];
    for (column, data_type) in batch.columns.iter().zip(types) {
        let mut start = 0;
        for (index, row) in rows.iter_mut().enumerate() {
            let end = if data_type.is_by_value() {
                start + 8
            } else {
                column.end_offsets[index] as usize
            };
            let bytes = &column.data[start..end];
            row.push(match column.null_flags.get(index) {
                Some(1) => Datum::Null,
                _ if data_type.is_by_value() => {
                    Datum::Word(i64::from_le_bytes(bytes.try_into().unwrap()))
                }
                _ => Datum::Bytes(bytes.to_vec()),
            });
            start = end;
        }
        assert_eq!(start, column.data.len());
    }
    rows
}

/// Parses PostgreSQL's output format.
pub fn parse_numeric(text: &str) -> Datum {
    let numeric = match text {
        "NaN" => Numeric::NotANumber,
        "Infinity" => Numeric::PositiveInfinity,
        "-Infinity" => Numeric::NegativeInfinity,
        _ => {
            let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
            let mantissa: IBig = format!("{integer}{fraction}").parse().unwrap();
            Numeric::from_scaled(mantissa, fraction.len() as u16)
        }
    };
    Datum::Bytes(numeric.to_datum().unwrap())
}

pub fn decode_numeric(datum: &Datum) -> Numeric {
    Numeric::from_value(Value::from(datum)).unwrap()
}

pub fn encode_long_text(text: &str) -> Datum {
    let mut datum = Vec::new();
    append_long(&mut datum, text.as_bytes());
    Datum::Bytes(datum)
}

/// Returns a pglz datum that holds `text` as literals.
pub fn encode_compressed_text(text: &str) -> Datum {
    let mut payload = (text.len() as u32).to_le_bytes().to_vec();
    for literals in text.as_bytes().chunks(8) {
        payload.push(0);
        payload.extend_from_slice(literals);
    }
    let mut datum = Vec::new();
    append_long(&mut datum, &payload);
    datum[0] |= 0x02;
    Datum::Bytes(datum)
}

pub fn create_toast_pointer() -> Datum {
    Datum::Bytes([[1, 18].as_slice(), &[7; 16]].concat())
}
