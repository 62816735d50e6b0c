//! The SQL function through which a scan node has its private PostgreSQL evaluate a [`Program`].

use std::ffi::{CStr, c_char, c_int, c_long};
use std::ptr;
use std::time::{Duration, Instant};

use lakeshared_pgformat::varlena::append_packed;
use lakeshared_plan::{
    DatumColumn, FunctionRequest, FunctionResponse, Program, ProgramBody, ResultBatch,
};
use pgrx::PgMemoryContexts;
use pgrx::pg_sys::{Datum, Oid};
use pgrx::prelude::*;

use crate::error_text::catch_error;
use crate::executor::raise_error;
use crate::executor::rows::{DecodedBatch, OutputLayout};
use crate::node_builders::find_set_call;
use crate::nodes::{Expr, read_c_string};

/// A response ends after this time or size, so that the scan node can preempt its query.
const TIME_SLICE: Duration = Duration::from_millis(2);
const MAX_RESPONSE_BYTES: usize = 4 << 20;
const MAX_RESULT_BYTES: usize = 32 << 20;
const MAX_ROWS_PER_CLOCK_READ: usize = 64;
pub const DATA_EXCEPTION_CLASS: &str = "22";

unsafe extern "C-unwind" {
    // These have no error guard, whose `sigsetjmp` would cost more than many functions.
    fn MemoryContextReset(context: pg_sys::MemoryContext);
    fn pg_detoast_datum_packed(datum: *mut pg_sys::varlena) -> *mut pg_sys::varlena;
    // The guard would change the text of these functions' errors.
    fn ExecMakeFunctionResultSet(
        state: *mut pg_sys::SetExprState,
        context: *mut pg_sys::ExprContext,
        argument_memory: pg_sys::MemoryContext,
        is_null: *mut bool,
        status: *mut pg_sys::ExprDoneCond::Type,
    ) -> Datum;
    fn SPI_execute_with_args(
        query: *const c_char,
        argument_count: c_int,
        type_oids: *mut Oid,
        values: *mut Datum,
        null_flags: *const c_char,
        is_read_only: bool,
        max_row_count: c_long,
    ) -> c_int;
}

#[unsafe(no_mangle)]
extern "C" fn pg_finfo_lakeshared_evaluate_function() -> &'static pg_sys::Pg_finfo_record {
    &pg_sys::Pg_finfo_record { api_version: 1 }
}

/// Takes a [`FunctionRequest`] and returns a [`FunctionResponse`], each as `bytea`.
#[unsafe(no_mangle)]
#[pg_guard]
unsafe extern "C-unwind" fn lakeshared_evaluate_function(call: pg_sys::FunctionCallInfo) -> Datum {
    // SAFETY: The function is declared with one `bytea` argument.
    let request: Option<&[u8]> = unsafe { pgrx::pg_getarg(call, 0) };
    let request: FunctionRequest =
        postcard::from_bytes(request.unwrap_or_default()).expect("the request is well-formed");
    let response: FunctionResponse = apply_session_state(&request.program).map(|()| {
        // SAFETY: Only the scan node can connect, and it forwards what the translator produced.
        unsafe {
            match &request.program.body {
                ProgramBody::Expression(tree) => evaluate_expression(
                    tree,
                    &request.program.type_oids,
                    request.arguments,
                    request.row_count,
                    request.returns_errors,
                ),
                ProgramBody::Aggregate {
                    query,
                    column_type_oids,
                } => evaluate_aggregate(query, column_type_oids, &request.arguments[0].columns[0]),
            }
        }
    });
    let response = response.and_then(|results| match results.1.data.len() {
        ..=MAX_RESULT_BYTES => Ok(results),
        _ => Err(format!(
            "the result of a function exceeds {MAX_RESULT_BYTES} bytes"
        )),
    });
    let response = postcard::to_stdvec(&response).expect("a response can be encoded");
    response.into_datum().expect("bytes are not NULL")
}

fn apply_session_state(program: &Program) -> Result<(), String> {
    use pg_sys::{GucAction::GUC_ACTION_SET, GucContext::PGC_SUSET, GucSource::PGC_S_SESSION};
    for (name, value) in &program.settings {
        // SAFETY: The names and values are C strings.
        let is_set = unsafe {
            read_c_string(pg_sys::GetConfigOption(name.as_ptr(), false, false)).as_bytes()
                == value.as_bytes()
                || pg_sys::set_config_option(
                    name.as_ptr(),
                    value.as_ptr(),
                    PGC_SUSET,
                    PGC_S_SESSION,
                    GUC_ACTION_SET,
                    true,
                    pg_sys::DEBUG1 as i32,
                    false,
                ) > 0
        };
        if !is_set {
            return Err(format!(
                "a scan node does not accept {value:?} for the setting {name:?}"
            ));
        }
    }
    if let Some(time) = program.transaction_time {
        // SAFETY: The function sets two global variables, which the next transaction sets again.
        unsafe { pg_sys::SetParallelStartTimestamps(time, time) };
    }
    Ok(())
}

fn get_layout(type_oid: Oid) -> OutputLayout {
    let mut layout = OutputLayout {
        is_by_value: false,
        length: 0,
    };
    // SAFETY: The function reads the system cache.
    unsafe { pg_sys::get_typlenbyval(type_oid, &mut layout.length, &mut layout.is_by_value) };
    layout
}

fn decode_column(batch: ResultBatch, type_oid: u32) -> DecodedBatch {
    let mut decoded = DecodedBatch::default();
    assert!(
        decoded
            .decode(batch, &[get_layout(type_oid.into())])
            .is_ok(),
        "an argument of type {type_oid} is malformed"
    );
    decoded
}

/// # Safety
/// `value` must be NULL (`None`) or a datum with `layout`. The caller must have an error guard.
#[inline(always)]
unsafe fn append_result(column: &mut DatumColumn, layout: OutputLayout, value: Option<Datum>) {
    column.null_flags.push(value.is_none().into());
    if layout.is_by_value {
        let unused_bits = 64 - 8 * layout.length;
        let word = (value.map_or(0, Datum::value) as i64) << unused_bits >> unused_bits;
        return column.data.extend(word.to_le_bytes());
    }
    if let Some(value) = value {
        // SAFETY: The datum points to a value with `layout`, which is not that of a C string.
        column.data.extend_from_slice(unsafe {
            match usize::try_from(layout.length) {
                Ok(length) => std::slice::from_raw_parts(value.cast_mut_ptr(), length),
                Err(_) => {
                    let flat = pg_detoast_datum_packed(value.cast_mut_ptr());
                    std::slice::from_raw_parts(flat.cast(), pgrx::varsize_any(flat))
                }
            }
        });
    }
    column.end_offsets.push(column.data.len() as u32);
}

/// Returns the array of a function's rows. It stops when that exceeds `MAX_RESULT_BYTES`, for which the
/// caller refuses the request.
///
/// # Safety
/// `state` must belong to `context`, whose row memory must be the current memory context.
unsafe fn collect_set(
    state: *mut pg_sys::SetExprState,
    context: *mut pg_sys::ExprContext,
) -> Datum {
    // SAFETY: This is the loop of `ExecProjectSRF`. The arguments and the array outlive it.
    unsafe {
        let (type_oid, memory) = (
            pg_sys::exprType((*state).expr.cast()),
            (*context).ecxt_per_tuple_memory,
        );
        let (array, mut byte_count) = (pg_sys::initArrayResult(type_oid, memory, false), 0);
        while byte_count <= MAX_RESULT_BYTES {
            let (mut is_null, mut status) = (false, pg_sys::ExprDoneCond::ExprEndResult);
            let value =
                ExecMakeFunctionResultSet(state, context, memory, &mut is_null, &mut status);
            if status == pg_sys::ExprDoneCond::ExprEndResult {
                break;
            }
            pg_sys::accumArrayResult(array, value, is_null, type_oid, memory);
            byte_count += match usize::try_from((*array).typlen) {
                _ if is_null => 0,
                Ok(length) => length,
                Err(_) => pgrx::varsize_any(value.cast_mut_ptr()),
            };
        }
        pg_sys::makeArrayResult(array, memory)
    }
}

/// # Safety
/// `tree` must be an expression whose parameters have `type_oids`, the types of `arguments`.
unsafe fn evaluate_expression(
    tree: &CStr,
    type_oids: &[u32],
    arguments: Vec<ResultBatch>,
    max_row_count: usize,
    returns_errors: bool,
) -> (usize, DatumColumn) {
    let arguments: Vec<_> = arguments
        .into_iter()
        .zip(type_oids)
        .map(|(batch, &type_oid)| decode_column(batch, type_oid))
        .collect();
    let mut parameters = vec![pg_sys::ParamExecData::default(); arguments.len()];
    let (mut results, mut row_count, start_time) = (DatumColumn::default(), 0, Instant::now());
    // SAFETY: This is `ExecEvalExprSwitchContext` for each row, with one parameter for each argument.
    // The guarded closure owns no value with a destructor.
    unsafe {
        let node = pg_sys::stringToNode(tree.as_ptr());
        pg_sys::fix_opfuncids(node.cast());
        let layout = get_layout(match returns_errors {
            true => pg_sys::TEXTOID,
            false => pg_sys::exprType(node.cast()),
        });
        let context = pg_sys::CreateStandaloneExprContext();
        let set_state = find_set_call(Expr::new(node))
            .map(|call| pg_sys::ExecInitFunctionResultSet(call.as_ptr(), context, ptr::null_mut()));
        let state = set_state.map_or_else(
            || pg_sys::ExecInitExpr(node.cast(), ptr::null_mut()),
            |_| ptr::null_mut(),
        );
        let parameters = parameters.as_mut_ptr();
        (*context).ecxt_param_exec_vals = parameters;
        let row_memory = (*context).ecxt_per_tuple_memory;
        let evaluate_rows = |results: &mut DatumColumn, row_count: &mut usize| {
            while *row_count < max_row_count && results.data.len() < MAX_RESPONSE_BYTES {
                for (index, argument) in arguments.iter().enumerate() {
                    let (values, null_flags) =
                        argument.get_row((*row_count).min(argument.get_row_count() - 1), 1);
                    (
                        (*parameters.add(index)).value,
                        (*parameters.add(index)).isnull,
                    ) = (values[0], null_flags[0]);
                }
                let mut is_null = false;
                let value = match set_state {
                    Some(set_state) => Some(collect_set(set_state, context)),
                    None => (*state)
                        .evalfunc
                        .map(|evaluate| evaluate(state, context, &mut is_null)),
                };
                append_result(
                    results,
                    layout,
                    value.filter(|_| !(is_null || returns_errors)),
                );
                MemoryContextReset(row_memory);
                *row_count += 1;
                let is_clock_due = row_count.is_power_of_two()
                    || row_count.is_multiple_of(MAX_ROWS_PER_CLOCK_READ);
                if is_clock_due && start_time.elapsed() > TIME_SLICE {
                    break;
                }
            }
        };
        PgMemoryContexts::For(row_memory).switch_to(|_| {
            while let Err((code, message)) =
                catch_error(|| evaluate_rows(&mut results, &mut row_count))
            {
                let sqlstate = read_c_string(pg_sys::unpack_sql_state(code));
                // Any other error can leave more than memory, and a set keeps its position.
                if !returns_errors
                    || !sqlstate.starts_with(DATA_EXCEPTION_CLASS)
                    || set_state.is_some()
                {
                    raise_error(code.into(), message);
                }
                results.null_flags.push(0);
                append_packed(&mut results.data, (sqlstate + &message).as_bytes());
                results.end_offsets.push(results.data.len() as u32);
                MemoryContextReset(row_memory);
                row_count += 1;
                if start_time.elapsed() > TIME_SLICE {
                    break;
                }
            }
        });
    }
    (row_count, results)
}

/// Removes one value in the format of `ScalarFunction::EncodeRow` from `bytes`, and returns it.
fn take_datum<'a>(bytes: &mut &'a [u8]) -> &'a [u8] {
    let (length, rest) = bytes.split_first_chunk().expect("a value has a length");
    let datum;
    (datum, *bytes) = rest.split_at(u32::from_le_bytes(*length) as usize);
    datum
}

/// Returns the rows of one group in an order that depends only on their values. PostgreSQL's sort
/// then also gives rows with equal keys the same order each time.
fn list_sorted_rows(mut bytes: &[u8], column_count: usize) -> Vec<&[u8]> {
    let mut rows = Vec::new();
    while !bytes.is_empty() {
        let row = bytes;
        (0..column_count).for_each(|_| _ = take_datum(&mut bytes));
        rows.push(&row[..row.len() - bytes.len()]);
    }
    rows.sort_unstable();
    rows
}

/// Returns a column of group numbers, followed by the columns of the rows in `groups`.
fn split_groups(groups: &DatumColumn, column_type_oids: &[u32]) -> Vec<ResultBatch> {
    let layouts: Vec<_> = column_type_oids
        .iter()
        .map(|&oid| get_layout(oid.into()))
        .collect();
    let (mut columns, mut row_count, mut start) =
        (vec![DatumColumn::default(); 1 + layouts.len()], 0, 0);
    for (group_number, &end) in (0_i64..).zip(&groups.end_offsets) {
        let bytes = &groups.data[std::mem::replace(&mut start, end as usize)..end as usize];
        for mut row in list_sorted_rows(bytes, layouts.len()) {
            row_count += 1;
            columns[0].data.extend(group_number.to_le_bytes());
            for (column, layout) in columns[1..].iter_mut().zip(&layouts) {
                let datum = take_datum(&mut row);
                column.null_flags.push(datum.is_empty().into());
                column.data.extend_from_slice(datum);
                match layout.is_by_value {
                    true => column.data.resize(row_count * size_of::<i64>(), 0),
                    false => column.end_offsets.push(column.data.len() as u32),
                }
            }
        }
    }
    columns
        .into_iter()
        .map(|column| ResultBatch {
            row_count,
            columns: vec![column],
        })
        .collect()
}

/// # Safety
/// The arguments must be as `ProgramBody::Aggregate` describes, and no group must be empty.
unsafe fn evaluate_aggregate(
    query: &CStr,
    column_type_oids: &[u32],
    groups: &DatumColumn,
) -> (usize, DatumColumn) {
    let build_array = |(batch, &type_oid): (ResultBatch, &u32)| {
        let column = decode_column(batch, type_oid);
        let (values, null_flags) = column.get_row(0, column.get_row_count());
        let (mut length, mut is_by_value, mut alignment) = (0, false, 0);
        // SAFETY: The function only reads the values, which have the given type.
        unsafe {
            pg_sys::get_typlenbyvalalign(
                type_oid.into(),
                &mut length,
                &mut is_by_value,
                &mut alignment,
            );
            let array = pg_sys::construct_md_array(
                values.as_ptr().cast_mut(),
                null_flags.as_ptr().cast_mut(),
                1,
                &mut (values.len() as i32),
                &mut 1,
                type_oid.into(),
                length.into(),
                is_by_value,
                alignment,
            );
            (Datum::from(array), pg_sys::get_array_type(type_oid.into()))
        }
    };
    let type_oids = [&[pg_sys::INT4OID.to_u32()], column_type_oids].concat();
    let (mut arrays, mut array_types): (Vec<_>, Vec<_>) = split_groups(groups, column_type_oids)
        .into_iter()
        .zip(&type_oids)
        .map(build_array)
        .unzip();
    let mut results = DatumColumn::default();
    // SAFETY: The query is a `SELECT` of one column with these parameters. Its rows are copied before
    // `SPI_finish`, by a closure that owns no value with a destructor.
    unsafe {
        pg_sys::SPI_connect();
        let mut status = 0;
        let result = catch_error(|| {
            status = SPI_execute_with_args(
                query.as_ptr(),
                arrays.len() as i32,
                array_types.as_mut_ptr(),
                arrays.as_mut_ptr(),
                ptr::null(),
                true,
                0,
            )
        });
        if let Err((code, message)) = result {
            raise_error(code.into(), message);
        }
        assert_eq!(status, pg_sys::SPI_OK_SELECT as i32);
        let table = *pg_sys::SPI_tuptable;
        let layout = get_layout(pg_sys::SPI_gettypeid(table.tupdesc, 1));
        for &tuple in std::slice::from_raw_parts(table.vals, table.numvals as usize) {
            let mut is_null = false;
            let value = pg_sys::SPI_getbinval(tuple, table.tupdesc, 1, &mut is_null);
            pg_sys::ffi::pg_guard_ffi_boundary(|| {
                append_result(&mut results, layout, (!is_null).then_some(value))
            });
        }
        pg_sys::SPI_finish();
    }
    (results.null_flags.len(), results)
}
