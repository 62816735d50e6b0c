//! Scalar functions that are evaluated in a vector pass, once for each distinct input, or row by row.

mod array;
mod array_builder;
mod collection;
mod interval_total;
mod jsonb;
mod memo;
mod number;
mod number_text;
mod order;
mod position;
mod postgres;
mod row;
mod series;
mod text;
mod time;
mod time_format;
mod vectorized;

use std::cmp::Ordering;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use lakeshared_collation::check_locale;
use lakeshared_columnar::{Bitmap, ColumnBuilder, DatumList, Interpretation, Value};
use lakeshared_pgformat::varlena::MAX_SHORT_PAYLOAD_LENGTH;
use lakeshared_plan::{
    DataType, ErrorFunction, FastPath, IntervalTotalFunction, JsonbFunction, NumberFunction,
    RowFunction, ScalarFunction, SortOrder, TextFunction, TimeFunction,
};

pub use self::array::{visit_array_elements, visit_element_values};
pub(crate) use self::memo::Memo;
pub(crate) use self::number::convert_numeric_to_float;
pub use self::order::{compare_order_keys, get_order_key_bytes, interpolate_interval_keys};
pub use self::position::{approximate_value, has_buckets};
use self::text::TextState;
pub(crate) use self::time_format::find_format_unit;
pub(crate) use self::vectorized::count_elapsed_seconds;
use crate::Result;
use crate::error::{create_invalid_data_error, create_invalid_plan_error};
use crate::scalar::ZoneRules;
use crate::services::get_function_service;
use crate::value::{compare_values, is_comparable, is_varlena};
use crate::vector::Vector;

/// A batch keeps the results of all its rows, where PostgreSQL keeps one. They have no memory grant.
const MAX_BATCH_RESULT_BYTES: usize = 64 << 20;

/// A function with checked argument types.
#[derive(Debug)]
pub struct Call {
    function: ScalarFunction,
    time_zone: ZoneRules,
    text_state: TextState,
    argument_types: Vec<DataType>,
    /// The indexes of the arguments that are not constants.
    varying_indexes: Vec<usize>,
    memo: Memo,
    /// The row limit of the next request to PostgreSQL.
    request_row_count: AtomicUsize,
    pub result_type: DataType,
}

impl Call {
    pub fn new(function: &ScalarFunction, argument_types: Vec<DataType>) -> Result<Call> {
        let types = argument_types.as_slice();
        let (mut time_zone, mut text_state) = (None, TextState::None);
        let result_type = match function {
            ScalarFunction::Greatest | ScalarFunction::Least => (types.first().copied())
                .filter(|&first| is_comparable(first) && types.iter().all(|&other| other == first)),
            ScalarFunction::Error(function) => match (function, types) {
                (ErrorFunction::Catch, [_]) => Some(DataType::Text),
                (ErrorFunction::Try | ErrorFunction::Require, &[data_type])
                | (ErrorFunction::Raise, &[data_type, DataType::Text]) => Some(data_type),
                _ => None,
            },
            ScalarFunction::Number(function) => number::get_result_type(*function, types),
            ScalarFunction::Text(function) => {
                text_state = TextState::new(function)?;
                text::get_result_type(function, types)
            }
            ScalarFunction::Time(function, zone) => {
                time_zone.clone_from(zone);
                time::get_result_type(*function, types)
            }
            ScalarFunction::Position(function) => position::get_result_type(function, types),
            ScalarFunction::BuildArray(_) => (!types.is_empty()).then_some(DataType::OpaqueBytes),
            ScalarFunction::Collect(collection) => collection::get_result_type(collection, types),
            ScalarFunction::Series(zone) => {
                time_zone.clone_from(zone);
                series::get_result_type(types)
            }
            ScalarFunction::Row(function) => row::get_result_type(function, types),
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
            ScalarFunction::Postgres(function) => {
                // A function with a fast path rarely needs PostgreSQL to be started.
                if function.fast_path.is_none() {
                    get_function_service()?.prepare_locale(&function.locale)?;
                }
                (function.varlena_flags.len() == types.len()).then_some(function.result_type)
            }
            ScalarFunction::EncodeRow(varlena_flags) => {
                (varlena_flags.len() == types.len()).then_some(DataType::OpaqueBytes)
            }
            ScalarFunction::EncodePoint => {
                (types == [DataType::Float8; 2]).then_some(DataType::OpaqueBytes)
            }
            ScalarFunction::EnumLabel(_) => (types == [DataType::Int4]).then_some(DataType::Text),
            ScalarFunction::MissingValue { data_type, .. } => Some(*data_type),
            ScalarFunction::EnumValue { .. } => {
                (types == [DataType::Text]).then_some(DataType::Int4)
            }
            ScalarFunction::Subscript(data_type, layout) => (types
                == [DataType::OpaqueBytes, DataType::Int4]
                && layout.is_by_value == data_type.is_by_value())
            .then_some(*data_type),
        };
        let create_error = || create_invalid_plan_error(format!("a function of {types:?}"));
        Ok(Call {
            result_type: result_type.ok_or_else(create_error)?,
            function: function.clone(),
            time_zone: ZoneRules::new_or_utc(time_zone),
            text_state,
            varying_indexes: (0..argument_types.len()).collect(),
            memo: Memo::default(),
            request_row_count: AtomicUsize::new(usize::MAX),
            argument_types,
        })
    }

    /// Declares which arguments have the same value in all rows of all batches.
    pub(crate) fn set_constant_arguments(&mut self, is_constant: impl Fn(usize) -> bool) {
        self.varying_indexes.retain(|&index| !is_constant(index));
    }

    pub(crate) fn is_representation(&self) -> bool {
        self.function == ScalarFunction::Number(NumberFunction::Representation)
    }

    /// Tells whether this extracts the epoch, and `argument` subtracts two timestamps.
    pub(crate) fn is_epoch_of(&self, argument: &Call) -> bool {
        matches!(self.function, ScalarFunction::Time(TimeFunction::Epoch, _))
            && matches!(
                argument.function,
                ScalarFunction::Time(TimeFunction::Subtract, _)
            )
    }

    /// Tells whether an argument can be a TOAST pointer whose content the function needs.
    pub fn reads_varlena(&self) -> bool {
        matches!(
            self.function,
            ScalarFunction::Jsonb(_)
                | ScalarFunction::Postgres(_)
                | ScalarFunction::Row(RowFunction::BuildRecord(_))
        ) || self.argument_types.iter().copied().any(is_varlena)
    }

    /// Tells whether the function can refuse a value that is not a TOAST pointer.
    pub fn can_refuse_inline_value(&self) -> bool {
        match self.function {
            ScalarFunction::Postgres(ref function) => function.has_unbounded_result,
            ScalarFunction::Jsonb(function) => jsonb::can_refuse(function),
            ScalarFunction::Text(TextFunction::ReplaceRegex {
                ref replacement, ..
            }) => replacement.len() > 1,
            ScalarFunction::Text(TextFunction::Replace)
            | ScalarFunction::Series(_)
            | ScalarFunction::IntervalTotal(IntervalTotalFunction::Finish) => true,
            _ => false,
        }
    }

    pub fn evaluate(&self, arguments: &[Rc<Vector>], active: &Bitmap) -> Result<Rc<Vector>> {
        if self.function == ScalarFunction::Number(NumberFunction::CheckAverageInput) {
            number::check_average_inputs(&arguments[0], active)?;
            return Ok(arguments[0].clone());
        }
        if let ScalarFunction::Position(function) = &self.function {
            return position::evaluate(function, self.argument_types[0], arguments, active)
                .map(Rc::new);
        }
        let mut rows = active.clone();
        if self.function.is_strict() {
            rows = (arguments.iter()).fold(rows, |rows, argument| argument.get_valid_rows(&rows));
        }
        let vectorized_results = match &self.function {
            _ if !rows.has_ones() => {
                Some(Vector::try_from_rows(self.result_type, &rows, |_, _| {
                    Ok(())
                })?)
            }
            ScalarFunction::Number(function) => {
                vectorized::apply_to_numbers(*function, self.argument_types[0], arguments, &rows)
            }
            ScalarFunction::Time(
                function @ (TimeFunction::AddInterval | TimeFunction::SubtractInterval),
                _,
            ) if self.varying_indexes == [0] => {
                vectorized::shift_times(*function, &self.time_zone, arguments)
            }
            ScalarFunction::Time(TimeFunction::Age, _) => {
                vectorized::build_intervals(arguments, &rows, |end, start| {
                    time::compute_age(end, start, &self.time_zone)
                })
            }
            ScalarFunction::IntervalTotal(function) => {
                interval_total::apply_to_rows(*function, &arguments[0], &rows)?
            }
            ScalarFunction::Row(function) => Some(row::apply_to_rows(
                function,
                &self.argument_types,
                arguments,
                &rows,
            )?),
            ScalarFunction::Time(function, _) => {
                vectorized::apply_to_times(*function, self.argument_types[0], arguments, &rows)
            }
            ScalarFunction::Postgres(function) => {
                postgres::apply_fast_path(function, &self.varying_indexes, arguments, &rows)
            }
            ScalarFunction::EncodeRow(varlena_flags) => {
                Some(postgres::encode_rows(varlena_flags, arguments, &rows)?)
            }
            ScalarFunction::EncodePoint => Some(postgres::encode_points(arguments, &rows)),
            _ => None,
        };
        let mut results =
            vectorized_results.map_or_else(|| self.evaluate_distinct_rows(arguments, &rows), Ok)?;
        if rows != *active {
            results.validity = Some(results.get_valid_rows(&rows));
        }
        Ok(Rc::new(results))
    }

    /// Returns the error of each of `rows`, if a function process can find them in one pass.
    pub(crate) fn catch_errors(
        &self,
        arguments: &[Rc<Vector>],
        rows: &Bitmap,
    ) -> Result<Option<Vector>> {
        let ScalarFunction::Postgres(function) = &self.function else {
            return Ok(None);
        };
        let (limit, indexes) = (&self.request_row_count, &self.varying_indexes);
        matches!(
            function.program.body,
            lakeshared_plan::ProgramBody::Expression(_)
        )
        .then(|| postgres::evaluate_rows(function, limit, indexes, arguments, rows, true))
        .transpose()
    }

    /// Tells whether the function takes varlenas, and less time for short ones than a lookup of them.
    fn is_cheaper_than_hashing(&self) -> bool {
        use JsonbFunction::{Get, GetPath, GetPathText, GetText, HasKey};
        use TextFunction::*;
        match &self.function {
            ScalarFunction::Jsonb(Get | GetText | GetPath | GetPathText | HasKey) => true,
            ScalarFunction::Postgres(function) => function.fast_path == Some(FastPath::ParseNumber),
            ScalarFunction::Text(function) => matches!(
                function,
                Length
                    | Concatenate
                    | Join
                    | Substring
                    | Left
                    | Right
                    | Position
                    | StartsWith
                    | Trim { .. }
                    | MapCharacters(_)
            ),
            _ => false,
        }
    }

    fn evaluate_distinct_rows(&self, arguments: &[Rc<Vector>], rows: &Bitmap) -> Result<Vector> {
        let is_hashed_by_row =
            |&index: &usize| Memo::hashes_short_varlenas(&arguments[index], rows);
        if self.varying_indexes.is_empty()
            || (self.is_cheaper_than_hashing() && self.varying_indexes.iter().any(is_hashed_by_row))
        {
            return self.evaluate_each_row(arguments, rows);
        }
        let keys: Vec<&Vector> = self
            .varying_indexes
            .iter()
            .map(|&index| &*arguments[index])
            .collect();
        let results = self.memo.evaluate(&keys, rows, |new_rows| {
            let arguments: Vec<_> = arguments
                .iter()
                .map(|argument| Rc::new(argument.gather(new_rows)))
                .collect();
            self.evaluate_each_row(&arguments, &Bitmap::new(new_rows.len(), true))
        })?;
        results.map_or_else(|| self.evaluate_each_row(arguments, rows), Ok)
    }

    fn evaluate_each_row(&self, arguments: &[Rc<Vector>], rows: &Bitmap) -> Result<Vector> {
        if let ScalarFunction::Postgres(function) = &self.function {
            let send_rows = |rows: &Bitmap| {
                postgres::evaluate_rows(
                    function,
                    &self.request_row_count,
                    &self.varying_indexes,
                    arguments,
                    rows,
                    false,
                )
            };
            return match (function.fast_path, arguments) {
                (Some(FastPath::ParseNumber), [texts]) => {
                    postgres::parse_numbers(texts, self.result_type, rows, send_rows)
                }
                _ => send_rows(rows),
            };
        } else if let (&ScalarFunction::Jsonb(function), [0]) =
            (&self.function, &self.varying_indexes[..])
            && let Some(results) = jsonb::extract_fields(function, arguments, rows)?
        {
            return Ok(results);
        } else if let ScalarFunction::Text(function) = &self.function
            && let Some(results) =
                text::apply_to_rows(function, &self.text_state, &arguments[0], rows)?
        {
            return Ok(results);
        } else if let ScalarFunction::Text(function) = &self.function
            && let Some(results) = text::slice_rows(function, arguments, rows)?
        {
            return Ok(results);
        } else if let ScalarFunction::Text(
            function @ (TextFunction::Concatenate | TextFunction::Join | TextFunction::Md5),
        ) = &self.function
        {
            return text::build_rows(function, arguments, rows);
        }
        let mut values = vec![Value::Null; arguments.len()];
        Vector::try_from_rows(self.result_type, rows, |row, builder| {
            for (value, argument) in values.iter_mut().zip(arguments) {
                *value = argument.get_value(row);
            }
            self.apply(&values, builder)?;
            check_result_size(builder.get_byte_size(), MAX_BATCH_RESULT_BYTES)
        })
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
            ScalarFunction::Position(_) => Err(create_invalid_plan_error("a position of one row")),
            ScalarFunction::BuildArray(shape) => array_builder::push_array(shape, values, output),
            ScalarFunction::Collect(collection) => collection::apply(collection, values[0], output),
            ScalarFunction::Series(_) => series::apply(types[0], &self.time_zone, values, output),
            ScalarFunction::Jsonb(function) => jsonb::apply(*function, values, output),
            ScalarFunction::Order(function, order) => {
                order::apply(*function, order, values, output)
            }
            ScalarFunction::IntervalTotal(_) => {
                interval_total::finish_total(values).map(|total| total.append_to(output))
            }
            ScalarFunction::Postgres(_)
            | ScalarFunction::Row(_)
            | ScalarFunction::Error(_)
            | ScalarFunction::MissingValue { .. }
            | ScalarFunction::EncodeRow(_)
            | ScalarFunction::EncodePoint => {
                Err(create_invalid_plan_error("the function takes only vectors"))
            }
            ScalarFunction::Subscript(_, layout) => array::push_element(*layout, values, output),
            ScalarFunction::EnumValue { labels, type_name } => {
                let text = crate::value::get_payload(values[0])?;
                let Some(&(oid, _)) = labels.iter().find(|(_, label)| label.as_bytes() == &*text)
                else {
                    let text = String::from_utf8_lossy(&text);
                    let message = format!("invalid input value for enum {type_name}: \"{text}\"");
                    return Err(crate::error::create_sql_error("22P02", message));
                };
                output.push_word((oid as i32).into());
                Ok(())
            }
            ScalarFunction::EnumLabel(labels) => {
                order::find_enum_entry(labels, get_word(values[0])?)
                    .map(|label| push_varlena(label.as_bytes(), output))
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

const RESULT_SIZE_REASON: &str = "the results of a function for one batch exceed";

#[inline]
fn check_result_size(byte_count: usize, max_byte_count: usize) -> Result<()> {
    if byte_count <= max_byte_count {
        return Ok(());
    }
    Err(lakeshared_plan::ScanError::Refused(format!(
        "{RESULT_SIZE_REASON} {max_byte_count} bytes"
    )))
}

/// Returns whether a batch with fewer rows can avoid `error`.
pub fn is_result_size_error(error: &lakeshared_plan::ScanError) -> bool {
    matches!(error, lakeshared_plan::ScanError::Refused(reason) if reason.starts_with(RESULT_SIZE_REASON))
}

fn get_word(value: Value<'_>) -> Result<i64> {
    match value {
        Value::Word(word) => Ok(word),
        _ => Err(create_invalid_data_error(format!(
            "{value:?} is not a word"
        ))),
    }
}

#[inline]
fn push_varlena(payload: &[u8], output: &mut ColumnBuilder) {
    push_varlena_parts(&[payload], output);
}

/// Appends the varlena whose payload is the concatenation of `parts`. A short one needs no allocation.
#[inline]
fn push_varlena_parts(parts: &[&[u8]], output: &mut ColumnBuilder) {
    let mut datum = [0; 1 + MAX_SHORT_PAYLOAD_LENGTH];
    let mut length = 1;
    for part in parts {
        let Some(target) = datum.get_mut(length..length + part.len()) else {
            return push_long_varlena(parts, output);
        };
        target.copy_from_slice(part);
        length += part.len();
    }
    datum[0] = (length as u8) << 1 | 1;
    output.push_datum_bytes(&datum[..length]);
}

#[inline(never)]
fn push_long_varlena(parts: &[&[u8]], output: &mut ColumnBuilder) {
    let length = size_of::<u32>() + parts.iter().map(|part| part.len()).sum::<usize>();
    let mut datum = Vec::with_capacity(length);
    datum.extend_from_slice(&((length as u32) << 2).to_le_bytes());
    parts.iter().for_each(|part| datum.extend_from_slice(part));
    output.push_datum_bytes(&datum);
}
