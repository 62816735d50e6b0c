//! Evaluates a costly `numeric` expression of one column, such as a rate or a date, once for each
//! value in that column's range.

use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Bounds, Interpretation};
use lakeshared_plan::{ArithmeticOperator, DataType, Expression, ScalarFunction};
use parking_lot::Mutex;

use super::Scalar;
use super::row_errors::suppress_row_error;
use crate::batch::{Batch, BatchColumn};
use crate::decimal::{Decimals, WideDecimals};
use crate::kernels::{fill_masked, map_values};
use crate::vector::Vector;

/// The limbs of a larger table would exceed the second cache level.
const MAX_VALUE_COUNT: u64 = 1 << 15;
/// A table is built only after this many rows for each of its values, and `MIN_ROW_COUNT` more.
const MIN_ROWS_PER_VALUE: usize = 4;
const MIN_ROW_COUNT: usize = 256;

#[derive(Debug)]
pub struct DecimalTable {
    pub operand: Box<Scalar>,
    column_index: usize,
    /// All threads of a fragment share it.
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    entries: Option<Arc<Entries>>,
    /// The rows since the last build started.
    row_count: usize,
    /// Whether a value in the range, which no row may have, has failed.
    has_failed: bool,
}

/// The result for each integer within `bounds`, and then with `has_null` that for NULL.
#[derive(Debug)]
struct Entries {
    bounds: Bounds,
    has_null: bool,
    interpretation: Interpretation,
    results: Results,
}

#[derive(Debug)]
enum Results {
    Narrow(Vector),
    Wide(WideDecimals),
}

/// Tells whether `expression` is a numeric that costs more than a lookup, as two divisions do.
pub fn is_costly_decimal(expression: &Expression) -> bool {
    count_divisions(expression) >= 2
}

/// Counts within the outermost `numeric` operations. A function such as `power` counts twice.
fn count_divisions(expression: &Expression) -> usize {
    match expression {
        Expression::Arithmetic {
            operator,
            result_type: DataType::Numeric,
            left,
            right,
        } => {
            usize::from(*operator == ArithmeticOperator::Divide)
                + count_divisions(left)
                + count_divisions(right)
        }
        Expression::Round { operand, .. } => count_divisions(operand),
        Expression::Call {
            function: ScalarFunction::Postgres(function),
            ..
        } if function.result_type == DataType::Numeric && function.fast_path.is_some() => 2,
        _ => 0,
    }
}

impl DecimalTable {
    pub fn new(operand: Scalar, column_index: usize) -> DecimalTable {
        DecimalTable {
            operand: Box::new(operand),
            column_index,
            state: Mutex::default(),
        }
    }

    /// Returns `None` if the caller must evaluate `operand`.
    pub fn look_up_rows(&self, batch: &Batch<'_>) -> Option<Decimals> {
        let column = Some(&batch.columns[self.column_index]);
        let keys = column
            .filter(|column| column.as_wide().is_none())?
            .get_vector();
        let entries = self.find_entries(&keys)?;
        let Bounds { min, max } = entries.bounds;
        let mut indexes = map_values(&keys.values, move |key| (key - min) as u32);
        if let Some(validity) = &keys.validity {
            fill_masked(&mut indexes, validity, false, (max - min + 1) as u32);
        }
        let remove_full_validity = |validity: &mut Option<Bitmap>| {
            validity.take_if(|validity| !validity.has_zeros());
        };
        Some(match &entries.results {
            Results::Narrow(vector) => {
                let mut vector = vector.gather(&indexes);
                remove_full_validity(&mut vector.validity);
                Decimals::Narrow(Rc::new(vector))
            }
            Results::Wide(values) => {
                let mut values = values.gather(&indexes);
                remove_full_validity(&mut values.validity);
                Decimals::Wide(values)
            }
        })
    }

    fn find_entries(&self, keys: &Vector) -> Option<Arc<Entries>> {
        let has_integers =
            keys.interpretation == Interpretation::Word || keys.get_scale().is_some();
        if !has_integers
            || keys.display_scales.is_some()
            || keys.bounds.get_span() >= MAX_VALUE_COUNT
        {
            return None;
        }
        let (mut state, mut bounds, mut has_null) =
            (self.state.lock(), keys.bounds, keys.validity.is_some());
        state.row_count += keys.values.len();
        if let Some(entries) = state.entries.as_ref()
            && entries.interpretation == keys.interpretation
        {
            if entries.bounds.contains(bounds) && entries.has_null >= has_null {
                return Some(entries.clone());
            }
            has_null |= entries.has_null;
            bounds = Some(bounds.union(entries.bounds))
                .filter(|union| union.get_span() < MAX_VALUE_COUNT)
                .unwrap_or(bounds);
        }
        if state.has_failed
            || state.row_count <= bounds.get_span() as usize * MIN_ROWS_PER_VALUE + MIN_ROW_COUNT
        {
            return None;
        }
        state.row_count = 0;
        // The build can yield the thread's time slice, so it must not hold the lock.
        drop(state);
        let entries = self.build_entries(bounds, has_null, keys.interpretation.clone());
        let mut state = self.state.lock();
        state.has_failed |= entries.is_none();
        Some(state.entries.insert(Arc::new(entries?)).clone())
    }

    fn build_entries(
        &self,
        bounds: Bounds,
        has_null: bool,
        interpretation: Interpretation,
    ) -> Option<Entries> {
        let values = Vec::from_iter((bounds.min..=bounds.max).chain([bounds.min]));
        let (selection, mut validity) = (
            Bitmap::new(values.len(), true),
            Bitmap::new(values.len(), true),
        );
        validity.set(values.len() - 1, false);
        let keys = Rc::new(Vector {
            interpretation: interpretation.clone(),
            ..Vector::from_bounded_words(values, bounds, has_null.then_some(validity))
        });
        let columns = vec![BatchColumn::Computed(keys); self.column_index + 1];
        let batch = Batch { columns, selection };
        let results = self.operand.evaluate_decimals(&batch, &batch.selection);
        Some(Entries {
            bounds,
            has_null,
            interpretation,
            results: match suppress_row_error(results).ok()?? {
                Decimals::Narrow(vector) => Results::Narrow(Rc::unwrap_or_clone(vector)),
                Decimals::Wide(values) => Results::Wide(values),
            },
        })
    }
}
