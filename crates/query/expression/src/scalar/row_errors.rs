//! Finds the rows for which an expression fails.
//!
//! Kernels stop at their first error, so that a batch without errors pays nothing. After one, the
//! batch is bisected. An operator that knows all of its failing rows reports them, which saves that.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Value};
use lakeshared_pgformat::varlena::append_packed;
use lakeshared_plan::{DataType, ErrorFunction, ScanError, UNMASKABLE_SQLSTATE};

use super::Scalar;
use crate::Result;
use crate::batch::{Batch, BatchColumn};
use crate::error::create_sql_error;
use crate::function::Call;
use crate::kernels::{collect_indexes, map_values};
use crate::value::{get_payload, get_storage_class};
use crate::vector::Vector;

/// Failing rows are split into this many parts.
const PART_COUNT: usize = 8;

/// A row of a batch, and the result of [`ScanError::to_row_error`].
pub type RowError = (u32, Rc<[u8]>);

thread_local! {
    /// Whether [`list_errors`] is running. The last column of each batch then has the row of its
    /// caller, also after a gather.
    static IS_LISTING: Cell<bool> = const { Cell::new(false) };
    /// The rows of that caller that are known to have the error that is being returned.
    static REPORTED_ERRORS: RefCell<Vec<RowError>> = const { RefCell::new(Vec::new()) };
}

/// Restores `IS_LISTING`.
struct ListingGuard(bool);

impl Drop for ListingGuard {
    fn drop(&mut self) {
        IS_LISTING.set(self.0);
    }
}

/// Returns `None` instead of an error that concerns single rows.
pub fn suppress_row_error<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.to_row_error().is_some() => {
            REPORTED_ERRORS.take();
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Fails with the first of `errors`, if there is one.
pub fn raise_errors(batch: &Batch<'_>, errors: impl IntoIterator<Item = RowError>) -> Result<()> {
    let mut errors = errors.into_iter().peekable();
    let Some(first_error) = errors
        .peek()
        .map(|(_, text)| ScanError::from_row_error(text))
    else {
        return Ok(());
    };
    if let Some(column) = batch.columns.last().filter(|_| IS_LISTING.get()) {
        let rows = column.get_vector();
        let convert_row = |(row, text): RowError| (rows.values[row as usize] as u32, text);
        REPORTED_ERRORS.set(errors.map(convert_row).collect());
    }
    Err(first_error)
}

pub fn is_listing_errors() -> bool {
    IS_LISTING.get()
}

/// Bisection would send one request to a function process for each row that fails.
pub fn evaluate_call(
    call: &Call,
    arguments: &[Rc<Vector>],
    batch: &Batch<'_>,
    active: &Bitmap,
) -> Result<Rc<Vector>> {
    let result = call.evaluate(arguments, active);
    if IS_LISTING.get()
        && result
            .as_ref()
            .is_err_and(|error| error.to_row_error().is_some())
        && let Some(errors) = suppress_row_error(call.catch_errors(arguments, active))?.flatten()
    {
        raise_errors(batch, read_error_vector(&errors, active)?)?;
    }
    result
}

/// Removes the rows for which `evaluate` fails from `rows`, and returns their errors.
pub fn list_errors<T>(
    batch: &Batch<'_>,
    rows: &mut Bitmap,
    evaluate: impl Fn(&Batch<'_>, &Bitmap) -> Result<T>,
) -> Result<Vec<RowError>> {
    let _guard = ListingGuard(IS_LISTING.replace(true));
    let (mut errors, mut pending_parts) = (Vec::new(), vec![collect_indexes(rows)]);
    while let Some(part) = pending_parts.pop() {
        lakeshared_scheduler::check_current_query()?;
        let row_column = Rc::new(Vector::from_words(map_values(&part, i64::from), None));
        let mut batch = batch.gather(&Rc::new(part.clone()));
        batch.columns.push(BatchColumn::Computed(row_column));
        let Some(Err(error)) = (!part.is_empty()).then(|| evaluate(&batch, &batch.selection))
        else {
            continue;
        };
        let mut new_errors = REPORTED_ERRORS.take();
        let text = error.to_row_error().ok_or(error)?;
        if let ([], &[row]) = (&new_errors[..], &part[..]) {
            new_errors.push((row, text.as_bytes().into()));
        }
        (new_errors.iter()).for_each(|&(row, _)| rows.set(row as usize, false));
        if new_errors.is_empty() {
            pending_parts.extend(part.chunks(part.len().div_ceil(PART_COUNT)).map(Vec::from));
        } else if new_errors.len() < part.len() {
            let is_remaining = |&row: &u32| rows.get(row as usize);
            pending_parts.push(part.into_iter().filter(is_remaining).collect());
        }
        errors.append(&mut new_errors);
    }
    Ok(errors)
}

pub fn evaluate_function(
    function: ErrorFunction,
    arguments: &[Scalar],
    batch: &Batch<'_>,
    active: &Bitmap,
) -> Result<Rc<Vector>> {
    let evaluate = |batch: &Batch<'_>, rows: &Bitmap| arguments[0].evaluate(batch, rows);
    let create_nulls = |data_type| {
        Rc::new(Vector::from_value(get_storage_class(data_type), Value::Null).repeat(active.len()))
    };
    let mut passing_rows = active.clone();
    match function {
        ErrorFunction::Try => {
            if let Some(values) = suppress_row_error(evaluate(batch, active))? {
                return Ok(values);
            }
            list_errors(batch, &mut passing_rows, evaluate)?;
            if !passing_rows.has_ones() {
                return Ok(create_nulls(arguments[0].data_type));
            }
            let mut values = evaluate(batch, &passing_rows)?;
            Rc::make_mut(&mut values).validity = Some(values.get_valid_rows(&passing_rows));
            Ok(values)
        }
        ErrorFunction::Catch => match suppress_row_error(evaluate(batch, active))? {
            Some(_) => Ok(create_nulls(DataType::Text)),
            None => build_error_vector(list_errors(batch, &mut passing_rows, evaluate)?, active),
        },
        ErrorFunction::Raise => {
            let errors = arguments[1].evaluate(batch, active)?;
            raise_errors(batch, read_error_vector(&errors, active)?)?;
            evaluate(batch, active)
        }
        ErrorFunction::Require => evaluate(batch, active).map_err(|error| {
            (error.to_row_error()).map_or(error, |text| create_sql_error(UNMASKABLE_SQLSTATE, text))
        }),
    }
}

fn build_error_vector(mut errors: Vec<RowError>, active: &Bitmap) -> Result<Rc<Vector>> {
    errors.sort_unstable_by_key(|&(row, _)| row);
    let mut rows = Bitmap::new(active.len(), false);
    (errors.iter()).for_each(|&(row, _)| rows.set(row as usize, true));
    let (mut errors, mut datum) = (errors.iter(), Vec::new());
    Vector::try_from_rows(DataType::Text, &rows, |_, builder| {
        datum.clear();
        append_packed(&mut datum, &errors.next().expect("each row has an error").1);
        builder.push_datum_bytes(&datum);
        Ok(())
    })
    .map(Rc::new)
}

fn read_error_vector(vector: &Vector, active: &Bitmap) -> Result<Vec<RowError>> {
    let mut errors = Vec::<RowError>::new();
    for row in vector.get_valid_rows(active).iter_ones() {
        let text = match errors.last() {
            Some((other, text)) if vector.values[*other as usize] == vector.values[row] => {
                text.clone()
            }
            _ => get_payload(vector.get_value(row))?.into(),
        };
        errors.push((row as u32, text));
    }
    Ok(errors)
}
