//! Scalar functions that are evaluated row by row, or once for each dictionary entry.

mod interval_total;
mod jsonb;
mod number;
mod order;
mod text;
mod time;
mod time_format;

use std::cmp::Ordering;
use std::rc::Rc;
use std::sync::Arc;

use lakeshared_collation::check_locale;
use lakeshared_columnar::{Bitmap, ColumnBuilder, DatumList, Interpretation, Value};
use lakeshared_plan::{
    DataType, IntervalTotalFunction, NumberFunction, ScalarFunction, SortOrder, TextFunction,
};

pub use self::order::compare_order_keys;
use self::text::TextState;
use crate::Result;
use crate::error::{create_invalid_data_error, create_invalid_plan_error};
use crate::expression::ZoneRules;
use crate::value::{compare_values, get_storage_class, is_comparable, is_varlena};
use crate::vector::{Rows, Vector};

/// A function with checked argument types.
#[derive(Debug)]
pub struct Call {
    function: ScalarFunction,
    time_zone: ZoneRules,
    text_state: TextState,
    argument_types: Vec<DataType>,
    pub result_type: DataType,
}

impl Call {
    pub fn new(function: &ScalarFunction, argument_types: Vec<DataType>) -> Result<Call> {
        let types = argument_types.as_slice();
        let (mut time_zone, mut text_state) = (None, TextState::None);
        let result_type = match function {
            ScalarFunction::Greatest | ScalarFunction::Least => (types.first().copied())
                .filter(|&first| is_comparable(first) && types.iter().all(|&other| other == first)),
            ScalarFunction::Number(function) => number::get_result_type(*function, types),
            ScalarFunction::Text(function) => {
                text_state = TextState::new(function)?;
                text::get_result_type(function, types)
            }
            ScalarFunction::Time(function, zone) => {
                time_zone.clone_from(zone);
                time::get_result_type(*function, types)
            }
            ScalarFunction::Jsonb(function) => jsonb::get_result_type(*function, types),
            ScalarFunction::Order(function, order) => {
                if let SortOrder::Text {
                    locale: Some(locale),
                    ..
                } = order
                {
                    check_locale(locale)?;
                }
                order::get_result_type(*function, order, types)
            }
            ScalarFunction::IntervalTotal(function) => {
                interval_total::get_result_type(*function, types)
            }
        };
        let create_error = || create_invalid_plan_error(format!("a function of {types:?}"));
        Ok(Call {
            result_type: result_type.ok_or_else(create_error)?,
            function: function.clone(),
            time_zone: ZoneRules::new_or_utc(time_zone),
            text_state,
            argument_types,
        })
    }

    /// Tells whether an argument can be a TOAST pointer whose content the function needs.
    pub fn reads_varlena(&self) -> bool {
        matches!(self.function, ScalarFunction::Jsonb(_))
            || self.argument_types.iter().copied().any(is_varlena)
    }

    /// Tells whether the function can refuse a value that is not a TOAST pointer.
    pub fn can_refuse_inline_value(&self) -> bool {
        match self.function {
            ScalarFunction::Number(NumberFunction::Convert(_)) => {
                self.argument_types == [DataType::Text]
            }
            ScalarFunction::Jsonb(function) => jsonb::can_refuse(function),
            ScalarFunction::Text(TextFunction::Replace)
            | ScalarFunction::IntervalTotal(IntervalTotalFunction::Finish) => true,
            _ => false,
        }
    }

    pub fn evaluate(&self, arguments: &[Rc<Vector>], active: &Bitmap) -> Result<Rc<Vector>> {
        if self.function == ScalarFunction::Number(NumberFunction::CheckAverageInput) {
            number::check_average_inputs(&arguments[0], active)?;
            return Ok(arguments[0].clone());
        }
        let is_strict = !matches!(
            self.function,
            ScalarFunction::Greatest | ScalarFunction::Least
        );
        let mut rows = active.clone();
        if is_strict {
            rows = (arguments.iter()).fold(rows, |rows, argument| argument.get_valid_rows(&rows));
        }
        let mut values = Vec::with_capacity(arguments.len());
        let mut push_row = |row, builder: &mut ColumnBuilder| {
            values.clear();
            values.extend(arguments.iter().map(|argument| argument.get_value(row)));
            self.apply(&values, builder)
        };
        let Some(argument) = find_repetitive_argument(arguments, &rows).filter(|_| is_strict)
        else {
            if let ScalarFunction::Text(function) = &self.function
                && let Some(result) =
                    text::apply_to_rows(function, &self.text_state, &arguments[0], &rows)?
            {
                return Ok(Rc::new(result));
            }
            return Vector::try_from_rows(self.result_type, &rows, push_row).map(Rc::new);
        };
        // Result 0 is the NULL of the rows that are not evaluated.
        let mut results = ColumnBuilder::new(get_storage_class(self.result_type));
        results.push_null();
        let mut result_indexes = vec![0; argument.bounds.get_span() as usize + 1];
        let mut row_indexes = vec![0; rows.len()];
        for row in rows.iter_ones() {
            let index = &mut result_indexes[(argument.values[row] - argument.bounds.min) as usize];
            if *index == 0 {
                *index = results.get_row_count() as u32;
                push_row(row, &mut results)?;
            }
            row_indexes[row] = *index;
        }
        let rows = Rows::Indexes(Rc::new(row_indexes));
        Ok(Rc::new(Vector::from_column(&results.finish(), &rows)))
    }

    /// Appends the result for one row to `output`.
    pub fn apply(&self, values: &[Value<'_>], output: &mut ColumnBuilder) -> Result<()> {
        let types = self.argument_types.as_slice();
        match &self.function {
            ScalarFunction::Greatest => self.push_extreme(Ordering::Greater, values, output),
            ScalarFunction::Least => self.push_extreme(Ordering::Less, values, output),
            ScalarFunction::Number(function) => number::apply(*function, types[0], values, output),
            ScalarFunction::Text(function) => {
                text::apply(function, &self.text_state, values, output)
            }
            ScalarFunction::Time(function, _) => {
                time::apply(*function, types[0], &self.time_zone, values, output)
            }
            ScalarFunction::Jsonb(function) => jsonb::apply(*function, values, output),
            ScalarFunction::Order(function, order) => {
                order::apply(*function, order, values, output)
            }
            ScalarFunction::IntervalTotal(function) => {
                interval_total::apply(*function, values, output)
            }
        }
    }

    /// Of several equal values, the first is the result.
    fn push_extreme(
        &self,
        direction: Ordering,
        values: &[Value<'_>],
        output: &mut ColumnBuilder,
    ) -> Result<()> {
        let mut extreme = Value::Null;
        for &value in values.iter().filter(|&&value| value != Value::Null) {
            if extreme == Value::Null
                || compare_values(self.result_type, value, extreme)? == direction
            {
                extreme = value;
            }
        }
        output.push_value(extreme);
        Ok(())
    }
}

/// Returns the only argument that varies, if it has at most one possible value for two `rows`.
fn find_repetitive_argument<'a>(arguments: &'a [Rc<Vector>], rows: &Bitmap) -> Option<&'a Vector> {
    if arguments
        .iter()
        .any(|argument| argument.display_scales.is_some())
    {
        return None;
    }
    let mut varying = arguments
        .iter()
        .filter(|argument| argument.bounds.get_span() > 0);
    let argument = varying.next().unwrap_or(&arguments[0]);
    let is_repetitive = argument.bounds.get_span() < rows.count_ones() as u64 / 2;
    (is_repetitive && varying.next().is_none()).then_some(argument)
}

/// `datums` has one entry for each of `rows`, which are not empty. The other rows are NULL. Unlike
/// `ColumnBuilder`, this does not search for duplicates, which costs more than most functions.
pub fn create_datum_vector(datums: DatumList, rows: &Bitmap) -> Vector {
    let mut indexes = vec![0; rows.len()];
    for (index, row) in rows.iter_ones().enumerate() {
        indexes[row] = index as i64;
    }
    Vector {
        interpretation: Interpretation::Datums(Arc::new(datums)),
        ..Vector::from_words(indexes, rows.has_zeros().then(|| rows.clone()))
    }
}

fn get_word(value: Value<'_>) -> Result<i64> {
    match value {
        Value::Word(word) => Ok(word),
        _ => Err(create_invalid_data_error(format!(
            "{value:?} is not a word"
        ))),
    }
}

fn push_varlena(payload: &[u8], output: &mut ColumnBuilder) {
    let mut datum = Vec::with_capacity(4 + payload.len());
    lakeshared_pgformat::varlena::append_packed(&mut datum, payload);
    output.push_datum_bytes(&datum);
}
