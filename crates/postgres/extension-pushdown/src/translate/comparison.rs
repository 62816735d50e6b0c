//! Comparison operators.

use std::ptr;

use lakeshared_plan::{
    ComparisonOperator, DataType, ErrorFunction, Expression, OrderFunction, ScalarFunction,
    TimeFunction,
};
use lakeshared_types::Datum;
use pgrx::pg_sys::{self, Oid};

use super::allowlist::{
    check_equality_collation, get_comparison_operator, get_data_type, is_integer, is_opaque,
};
use super::call::build_call;
use super::expression::{
    build_boolean, build_null, build_type_error, build_word, get_expression_type, negate_if,
};
use super::ordering::ValueOrder;
use super::padded_text::{get_padded_length, pad_operands, pad_value, trim_padding};
use super::table::copy_constant;
use super::time_zone::get_session_time_zone;
use super::{Translator, Unsupported};
use crate::nodes::{Expr, Pointer, read_c_string, read_expressions};

/// 294277-01-01, the first date that has no timestamp, in days since 2000-01-01.
const END_TIMESTAMP_DATE: i32 = 106_751_983;

#[derive(Clone)]
pub(super) struct Operand {
    pub expression: Expression,
    pub data_type: DataType,
}

impl Operand {
    pub fn cast_to(self, target_type: DataType) -> Expression {
        if self.data_type == target_type {
            return self.expression;
        }
        Expression::Cast {
            operand: Box::new(self.expression),
            target_type,
        }
    }
}

pub(super) fn build_operator_error(operator_oid: Oid) -> Unsupported {
    // SAFETY: The function returns a C string.
    let name = unsafe { read_c_string(pg_sys::format_operator(operator_oid)) };
    Unsupported::new(format!("operator {name}"))
}

/// Converts the operands of a cross-type operator to types that scan nodes can compare.
pub(super) fn unify_operand_types(
    left: Operand,
    right: Operand,
) -> Result<(Expression, Expression), Unsupported> {
    use DataType::{Date, Float4, Float8, Timestamp, TimestampTz};

    let common_type = match (left.data_type, right.data_type) {
        (left_type, right_type) if is_integer(left_type) && is_integer(right_type) => {
            return Ok((left.expression, right.expression));
        }
        (left_type, right_type) if left_type == right_type && !is_opaque(left_type) => left_type,
        (Float4, Float8) | (Float8, Float4) => Float8,
        (Date, Timestamp) => return unify_date_and_timestamp(left, right),
        (Timestamp, Date) => {
            return unify_date_and_timestamp(right, left).map(|(right, left)| (left, right));
        }
        (Date | Timestamp, TimestampTz) => {
            return Ok((convert_time(left, TimestampTz)?, right.expression));
        }
        (TimestampTz, Date | Timestamp) => {
            return Ok((left.expression, convert_time(right, TimestampTz)?));
        }
        _ => return Err(Unsupported::new("a comparison with type name")),
    };
    Ok((left.cast_to(common_type), right.cast_to(common_type)))
}

/// Intervals are compared by their length, with 30 days to a month.
pub(super) fn to_sort_key(node: Expr, operand: Operand) -> Operand {
    if node.get_base_type() != pg_sys::INTERVALOID {
        return operand;
    }
    let function = ScalarFunction::Time(TimeFunction::IntervalSortKey, None);
    Operand {
        expression: build_call(function, vec![operand.expression]),
        data_type: DataType::Numeric,
    }
}

/// A constant midnight, such as `date '2026-01-01' + interval '1 year'`, becomes a date, so that scan
/// nodes test the stored dates and their zone maps.
fn unify_date_and_timestamp(
    date: Operand,
    timestamp: Operand,
) -> Result<(Expression, Expression), Unsupported> {
    const MICROS_PER_DAY: i64 = 86_400_000_000;
    match timestamp.expression {
        Expression::Constant {
            value: Datum::Word(micros),
            ..
        } if micros % MICROS_PER_DAY == 0 && matches!(date.expression, Expression::Column(_)) => {
            let day = build_word(DataType::Date, micros / MICROS_PER_DAY);
            Ok((date.expression, day))
        }
        expression => Ok((widen_date(date)?, expression)),
    }
}

/// Converts a date for comparison with a timestamp. Unlike a cast, this raises no error: a date
/// beyond the range of timestamps lies between the finite ones and infinity.
fn widen_date(operand: Operand) -> Result<Expression, Unsupported> {
    if !matches!(operand.expression, Expression::Column(_)) {
        return convert_time(operand, DataType::Timestamp);
    }
    let compare = |operator, date: i32| Expression::Compare {
        operator,
        left: Box::new(operand.expression.clone()),
        right: Box::new(build_word(DataType::Date, date.into())),
    };
    let is_beyond_timestamps = Expression::And(vec![
        compare(ComparisonOperator::GreaterOrEqual, END_TIMESTAMP_DATE),
        compare(ComparisonOperator::Less, i32::MAX),
    ]);
    Ok(Expression::Case {
        branches: vec![(
            is_beyond_timestamps,
            build_word(DataType::Timestamp, i64::MAX - 1),
        )],
        otherwise: Box::new(operand.cast_to(DataType::Timestamp)),
    })
}

/// Like [`convert_time`]. A value beyond the range of `target_type` lies between the finite ones and
/// an infinity.
fn convert_variable(operand: Operand, target_type: DataType) -> Result<Expression, Unsupported> {
    /// The plan repeats the operand, so nested conversions would make its size exponential.
    const MAX_OPERAND_BYTES: usize = 1 << 15;
    if postcard::to_stdvec(&operand.expression).is_ok_and(|bytes| bytes.len() > MAX_OPERAND_BYTES) {
        return Err(Unsupported::new(
            "this comparison of different date and time types",
        ));
    }
    let limits = [
        (ComparisonOperator::Less, i64::MIN + 1),
        (ComparisonOperator::Greater, i64::MAX - 1),
    ];
    let branches = limits.map(|(operator, limit)| {
        let test = operand
            .expression
            .clone()
            .compare_with(operator, build_word(operand.data_type, 0));
        (test, build_word(target_type, limit))
    });
    let limit = Expression::Case {
        branches: branches.into(),
        otherwise: Box::new(build_null(target_type)),
    };
    let mut time = operand.cast_to(DataType::Timestamp);
    if target_type == DataType::TimestampTz {
        time = Expression::ConvertTimeZone {
            operand: Box::new(time),
            time_zone: get_session_time_zone()?,
        };
    }
    Ok(Expression::Coalesce(vec![
        ErrorFunction::Try.build_call(vec![time]),
        limit,
    ]))
}

/// Converts a date or a timestamp in the session's time zone, as the cross-type operators do.
fn convert_time(operand: Operand, target_type: DataType) -> Result<Expression, Unsupported> {
    let word = match operand.expression {
        Expression::Constant {
            value: Datum::Word(word),
            ..
        } => word,
        Expression::Constant { .. } => return Ok(build_null(target_type)),
        _ => return convert_variable(operand, target_type),
    };
    let (date, mut overflow) = (word as i32, 0);
    // SAFETY: The pointer refers to a local variable.
    let converted = unsafe {
        match (operand.data_type, target_type) {
            (_, DataType::Timestamp) => pg_sys::date2timestamp_opt_overflow(date, &mut overflow),
            (DataType::Date, _) => pg_sys::date2timestamptz_opt_overflow(date, &mut overflow),
            _ => pg_sys::timestamp2timestamptz_opt_overflow(word, &mut overflow),
        }
    };
    if overflow != 0 {
        return Err(Unsupported::new(
            "a constant outside the range of timestamps",
        ));
    }
    Ok(build_word(target_type, converted))
}

/// # Safety
/// `array` must be an array of `element_type`.
pub(super) unsafe fn copy_array_elements(array: pg_sys::Datum, element_type: Oid) -> Vec<Datum> {
    let (mut value, mut is_null) = (pg_sys::Datum::null(), false);
    let mut elements = Vec::new();
    // SAFETY: The caller guarantees the type of the array, and so that of its elements.
    unsafe {
        let array = pg_sys::pg_detoast_datum(array.cast_mut_ptr()).cast();
        let iterator = pg_sys::array_create_iterator(array, 0, ptr::null_mut());
        while pg_sys::array_iterate(iterator, &mut value, &mut is_null) {
            elements.push(copy_constant((!is_null).then_some(value), element_type));
        }
    }
    elements
}

impl Translator {
    pub(super) fn translate_operand(&mut self, node: Expr) -> Result<Operand, Unsupported> {
        Ok(Operand {
            expression: self.translate_expression(node)?,
            data_type: get_expression_type(node),
        })
    }

    pub(super) fn translate_operator(
        &mut self,
        operation: pg_sys::OpExpr,
        node: Expr,
    ) -> Result<Expression, Unsupported> {
        // SAFETY: The arguments of an operator are expressions.
        let operands = unsafe { read_expressions(operation.args) };
        let Some(operator) = get_comparison_operator(operation.opno) else {
            // SAFETY: The function looks the operator up in the system cache.
            let function_oid = unsafe { pg_sys::get_opcode(operation.opno) };
            return self.translate_function(function_oid, &operands, operation.inputcollid, node);
        };
        let left = self.translate_operand(operands[0])?;
        let right = self.translate_operand(operands[1])?;
        check_equality_collation(left.data_type, operation.inputcollid)?;
        let (left, right) = (
            to_sort_key(operands[0], left),
            to_sort_key(operands[1], right),
        );
        let (mut left, mut right) = unify_operand_types(left, right)?;
        let type_oid = operands[0].get_base_type();
        if matches!(
            operator,
            ComparisonOperator::Equal | ComparisonOperator::NotEqual
        ) {
            if type_oid == pg_sys::BPCHAROID {
                pad_operands(&operands, [&mut left, &mut right])?;
            }
        } else if type_oid != pg_sys::INTERVALOID
            && let ValueOrder(Some(order)) = ValueOrder::new(operands[0], operation.inputcollid)?
        {
            // Unlike a comparison of two keys, a call is evaluated once for each dictionary entry.
            left = build_call(
                ScalarFunction::Order(OrderFunction::Compare, order),
                vec![left, right],
            );
            right = build_word(DataType::Int4, 0);
        }
        Ok(Expression::Compare {
            operator,
            left: Box::new(left),
            right: Box::new(right),
        })
    }

    pub(super) fn translate_null_if(&mut self, node: Expr) -> Result<Expression, Unsupported> {
        // SAFETY: `NullIfExpr` is an alias of `OpExpr`, whose arguments are expressions.
        let (operation, operands) = unsafe {
            let operation = Pointer::<pg_sys::OpExpr>::new(node.as_ptr());
            (operation, read_expressions(operation.read().args))
        };
        if get_comparison_operator(operation.read().opno).is_none() {
            return Err(build_operator_error(operation.read().opno));
        }
        let otherwise = Box::new(self.translate_repeated_operand(operands[0])?);
        let is_equal = self.translate_operator(operation.read(), node)?;
        let branches = vec![(is_equal, build_null(get_expression_type(node)))];
        Ok(Expression::Case {
            branches,
            otherwise,
        })
    }

    pub(super) fn translate_distinct_test(
        &mut self,
        node: Expr,
    ) -> Result<Expression, Unsupported> {
        // SAFETY: `DistinctExpr` is an alias of `OpExpr`, whose arguments are expressions.
        let (operation, operands) = unsafe {
            let operation = Pointer::<pg_sys::OpExpr>::new(node.as_ptr());
            (operation, read_expressions(operation.read().args))
        };
        if get_comparison_operator(operation.read().opno).is_none() {
            return Err(build_operator_error(operation.read().opno));
        }
        let mut test_for_null = |operand| {
            let operand = Box::new(self.translate_repeated_operand(operand)?);
            Ok(Box::new(Expression::IsNull(operand)))
        };
        let has_one_null = Expression::Compare {
            operator: ComparisonOperator::NotEqual,
            left: test_for_null(operands[0])?,
            right: test_for_null(operands[1])?,
        };
        let is_unequal = negate_if(true, self.translate_operator(operation.read(), node)?);
        Ok(Expression::Coalesce(vec![is_unequal, has_one_null]))
    }

    /// Translates `= ANY` and `<> ALL`, which `IN` and `NOT IN` lists become.
    pub(super) fn translate_array_comparison(
        &mut self,
        operation: pg_sys::ScalarArrayOpExpr,
    ) -> Result<Expression, Unsupported> {
        let is_negated = match (get_comparison_operator(operation.opno), operation.useOr) {
            (Some(ComparisonOperator::Equal), true) => false,
            (Some(ComparisonOperator::NotEqual), false) => true,
            (Some(_), _) => return Err(Unsupported::new("array comparisons other than IN lists")),
            (None, _) => return Err(build_operator_error(operation.opno)),
        };
        // SAFETY: The arguments are an expression and an array expression.
        let (operands, element_type) = unsafe {
            let operands = read_expressions(operation.args);
            let element_type = pg_sys::get_element_type(operands[1].get_base_type());
            (operands, pg_sys::getBaseType(element_type))
        };
        let operand = self.translate_operand(operands[0])?;
        check_equality_collation(operand.data_type, operation.inputcollid)?;
        let operand = match (operand.data_type, get_data_type(element_type)) {
            (DataType::Int8, DataType::Int2 | DataType::Int4)
            | (DataType::Int4, DataType::Int2) => operand.expression,
            (from, to)
                if (from == to && !is_opaque(to)) || (is_integer(from) && is_integer(to)) =>
            {
                operand.cast_to(to)
            }
            _ => return Err(build_type_error("this IN list of", element_type)),
        };
        let (operand, padded_length) = match get_padded_length(operands[0]) {
            Ok(length) => (operand, length),
            Err(_) => (trim_padding(operand)?, Some(0)),
        };
        let Some(array) = self.get_constant_value(operands[1])? else {
            return Ok(build_null(DataType::Bool));
        };
        // SAFETY: The value has the type of its expression.
        let mut values = unsafe { copy_array_elements(array, element_type) };
        if let Some(length) = padded_length {
            values.iter_mut().for_each(|value| pad_value(value, length));
        }
        if values.is_empty() {
            return Ok(build_boolean(is_negated));
        }
        Ok(negate_if(
            is_negated,
            Expression::InList {
                operand: Box::new(operand),
                values,
            },
        ))
    }
}
