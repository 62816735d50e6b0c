//! The built-in types, operators and functions that scan nodes evaluate.

use lakeshared_plan::{
    AggregateFunction, ArithmeticOperator, ComparisonOperator, DataType, FoldFunction,
    JsonbFunction, LetterCase,
};
use pgrx::pg_sys::{self, Oid};

use super::Unsupported;

/// The B-tree families for `bool`, `bpchar`, dates and timestamps, floats, integers, `interval`,
/// `numeric`, `text`, `time`, `uuid` and enums.
const OPERATOR_FAMILY_OIDS: [u32; 11] = [
    424, 426, 434, 1970, 1976, 1982, 1988, 1994, 1996, 2968, 3522,
];

/// Several types can share a representation, because the operator decides what is allowed.
pub fn get_data_type(base_type: Oid) -> DataType {
    match base_type {
        pg_sys::BOOLOID => DataType::Bool,
        pg_sys::INT2OID => DataType::Int2,
        pg_sys::INT4OID => DataType::Int4,
        pg_sys::INT8OID | pg_sys::TIMEOID => DataType::Int8,
        pg_sys::FLOAT4OID => DataType::Float4,
        pg_sys::FLOAT8OID => DataType::Float8,
        pg_sys::NUMERICOID => DataType::Numeric,
        pg_sys::UUIDOID => DataType::Uuid,
        pg_sys::DATEOID => DataType::Date,
        pg_sys::TIMESTAMPOID => DataType::Timestamp,
        pg_sys::TIMESTAMPTZOID => DataType::TimestampTz,
        pg_sys::TEXTOID | pg_sys::VARCHAROID | pg_sys::BPCHAROID => DataType::Text,
        // SAFETY: The function looks the type up in the system cache.
        _ if unsafe { pg_sys::type_is_enum(base_type) } => DataType::Int4,
        // SAFETY: The function looks the type up in the system cache.
        _ if unsafe { pg_sys::get_typbyval(base_type) } => DataType::OpaqueWord,
        _ => DataType::OpaqueBytes,
    }
}

pub fn is_integer(data_type: DataType) -> bool {
    matches!(data_type, DataType::Int2 | DataType::Int4 | DataType::Int8)
}

pub fn is_opaque(data_type: DataType) -> bool {
    matches!(data_type, DataType::OpaqueWord | DataType::OpaqueBytes)
}

/// Recognizes the built-in members of the allowed operator families, and their `<>` operators.
pub fn get_comparison_operator(operator_oid: Oid) -> Option<ComparisonOperator> {
    if operator_oid.to_u32() >= pg_sys::FirstGenbkiObjectId {
        return None;
    }
    let is_equality = |oid| get_strategy(oid) == Some(pg_sys::BTEqualStrategyNumber);
    match get_strategy(operator_oid) {
        Some(pg_sys::BTLessStrategyNumber) => Some(ComparisonOperator::Less),
        Some(pg_sys::BTLessEqualStrategyNumber) => Some(ComparisonOperator::LessOrEqual),
        Some(pg_sys::BTGreaterEqualStrategyNumber) => Some(ComparisonOperator::GreaterOrEqual),
        Some(pg_sys::BTGreaterStrategyNumber) => Some(ComparisonOperator::Greater),
        _ if is_equality(operator_oid) => Some(ComparisonOperator::Equal),
        // SAFETY: The function looks the operator up in the system cache.
        _ => is_equality(unsafe { pg_sys::get_negator(operator_oid) })
            .then_some(ComparisonOperator::NotEqual),
    }
}

fn get_strategy(operator_oid: Oid) -> Option<u32> {
    let mut strategies = OPERATOR_FAMILY_OIDS.iter().map(|&family| {
        // SAFETY: The function looks the operator up in the system cache.
        unsafe { pg_sys::get_op_opfamily_strategy(operator_oid, family.into()) as u32 }
    });
    strategies.find(|&strategy| strategy != 0)
}

/// Checks that text values are equal in `collation` exactly if their bytes are.
pub fn check_deterministic_collation(collation: Oid) -> Result<(), Unsupported> {
    if collation == Oid::INVALID {
        return Err(Unsupported::new("text without a collation"));
    }
    // SAFETY: The function looks the collation up in the system cache.
    if !unsafe { pg_sys::get_collation_isdeterministic(collation) } {
        return Err(Unsupported::new("a nondeterministic collation"));
    }
    Ok(())
}

/// Like `check_deterministic_collation`, but accepts any collation for a type other than text.
pub fn check_equality_collation(data_type: DataType, collation: Oid) -> Result<(), Unsupported> {
    match data_type {
        DataType::Text => check_deterministic_collation(collation),
        _ => Ok(()),
    }
}

pub fn check_utf8_encoding() -> Result<(), Unsupported> {
    // SAFETY: The function reads a global variable.
    if unsafe { pg_sys::GetDatabaseEncoding() } != pg_sys::pg_enc::PG_UTF8 as i32 {
        return Err(Unsupported::new(
            "text functions in a database encoding other than UTF8",
        ));
    }
    Ok(())
}

#[derive(Clone, Copy)]
pub enum Function {
    Arithmetic(ArithmeticOperator),
    Negate,
    Cast,
    /// A cast to or from `timestamptz`, or `AT TIME ZONE`.
    ConvertTimeZone,
    Round,
    Truncate,
    /// The cast to `numeric(precision, scale)`.
    Constrain,
    ConvertCase(LetterCase),
    Match {
        is_regex: bool,
        is_negated: bool,
        ignores_case: bool,
    },
    JsonbPath(JsonbFunction),
    FormatTime,
    DateTrunc,
    /// `extract`, or `date_part`, which returns `float8`.
    Extract,
}

pub fn get_function(function_oid: Oid) -> Option<Function> {
    use ArithmeticOperator::{Add, Divide, Modulo, Multiply, Subtract};
    use pg_sys::*;

    let match_pattern = |is_regex, is_negated, ignores_case| Function::Match {
        is_regex,
        is_negated,
        ignores_case,
    };
    Some(match function_oid.to_u32() {
        F_INT2PL | F_INT24PL | F_INT28PL | F_INT42PL | F_INT4PL | F_INT48PL | F_INT82PL
        | F_INT84PL | F_INT8PL | F_FLOAT4PL | F_FLOAT48PL | F_FLOAT84PL | F_FLOAT8PL
        | F_NUMERIC_ADD => Function::Arithmetic(Add),
        F_INT2MI | F_INT24MI | F_INT28MI | F_INT42MI | F_INT4MI | F_INT48MI | F_INT82MI
        | F_INT84MI | F_INT8MI | F_FLOAT4MI | F_FLOAT48MI | F_FLOAT84MI | F_FLOAT8MI
        | F_NUMERIC_SUB => Function::Arithmetic(Subtract),
        F_INT2MUL | F_INT24MUL | F_INT28MUL | F_INT42MUL | F_INT4MUL | F_INT48MUL | F_INT82MUL
        | F_INT84MUL | F_INT8MUL | F_FLOAT4MUL | F_FLOAT48MUL | F_FLOAT84MUL | F_FLOAT8MUL
        | F_NUMERIC_MUL => Function::Arithmetic(Multiply),
        F_INT2DIV | F_INT24DIV | F_INT28DIV | F_INT42DIV | F_INT4DIV | F_INT48DIV | F_INT82DIV
        | F_INT84DIV | F_INT8DIV | F_FLOAT4DIV | F_FLOAT48DIV | F_FLOAT84DIV | F_FLOAT8DIV
        | F_NUMERIC_DIV => Function::Arithmetic(Divide),
        F_INT2MOD
        | F_INT4MOD
        | F_INT8MOD
        | F_NUMERIC_MOD
        | F_MOD_INT2_INT2
        | F_MOD_INT4_INT4
        | F_MOD_INT8_INT8
        | F_MOD_NUMERIC_NUMERIC => Function::Arithmetic(Modulo),
        F_INT2UM | F_INT4UM | F_INT8UM | F_FLOAT4UM | F_FLOAT8UM | F_NUMERIC_UMINUS => {
            Function::Negate
        }
        F_INT2_INT4 | F_INT2_INT8 | F_INT2_NUMERIC | F_INT4_INT2 | F_INT4_INT8 | F_INT4_NUMERIC
        | F_INT8_INT2 | F_INT8_INT4 | F_INT8_NUMERIC | F_NUMERIC_INT2 | F_NUMERIC_INT4
        | F_NUMERIC_INT8 | F_FLOAT8_INT2 | F_FLOAT8_INT4 | F_FLOAT8_INT8 | F_FLOAT8_FLOAT4
        | F_INT4_BOOL | F_DATE_TIMESTAMP | F_TIMESTAMP_DATE => Function::Cast,
        F_TIMESTAMP_TIMESTAMPTZ
        | F_DATE_TIMESTAMPTZ
        | F_TIMESTAMPTZ_TIMESTAMP
        | F_TIMESTAMPTZ_DATE
        | F_TIMEZONE_TEXT_TIMESTAMP
        | F_TIMEZONE_TEXT_TIMESTAMPTZ => Function::ConvertTimeZone,
        F_ROUND_NUMERIC | F_ROUND_NUMERIC_INT4 => Function::Round,
        F_TRUNC_NUMERIC | F_TRUNC_NUMERIC_INT4 => Function::Truncate,
        F_NUMERIC_NUMERIC_INT4 => Function::Constrain,
        F_LOWER_TEXT => Function::ConvertCase(LetterCase::Lower),
        F_UPPER_TEXT => Function::ConvertCase(LetterCase::Upper),
        F_TEXTLIKE | F_BPCHARLIKE => match_pattern(false, false, false),
        F_TEXTNLIKE | F_BPCHARNLIKE => match_pattern(false, true, false),
        F_TEXTICLIKE | F_BPCHARICLIKE => match_pattern(false, false, true),
        F_TEXTICNLIKE | F_BPCHARICNLIKE => match_pattern(false, true, true),
        F_TEXTREGEXEQ | F_REGEXP_LIKE_TEXT_TEXT => match_pattern(true, false, false),
        F_TEXTREGEXNE => match_pattern(true, true, false),
        F_TEXTICREGEXEQ => match_pattern(true, false, true),
        F_TEXTICREGEXNE => match_pattern(true, true, true),
        F_JSONB_EXTRACT_PATH => Function::JsonbPath(JsonbFunction::GetPath),
        F_JSONB_EXTRACT_PATH_TEXT => Function::JsonbPath(JsonbFunction::GetPathText),
        F_TO_CHAR_TIMESTAMP_TEXT | F_TO_CHAR_TIMESTAMPTZ_TEXT => Function::FormatTime,
        F_DATE_TRUNC_TEXT_TIMESTAMP | F_DATE_TRUNC_TEXT_TIMESTAMPTZ => Function::DateTrunc,
        F_EXTRACT_TEXT_DATE
        | F_EXTRACT_TEXT_TIMESTAMP
        | F_EXTRACT_TEXT_TIMESTAMPTZ
        | F_EXTRACT_TEXT_INTERVAL
        | F_DATE_PART_TEXT_TIMESTAMP
        | F_DATE_PART_TEXT_TIMESTAMPTZ => Function::Extract,
        _ => return None,
    })
}

#[derive(Clone, Copy)]
pub enum AggregateKind {
    Direct(AggregateFunction),
    Average,
    Mode,
    IntervalTotal { is_average: bool },
    Variance { is_sample: bool, takes_root: bool },
    Percentile { is_continuous: bool },
}

pub fn get_aggregate_kind(function_oid: Oid) -> Option<AggregateKind> {
    use AggregateFunction::{Count, Fold, Max, Min, Sum};
    use pg_sys::*;

    let variance = |is_sample, takes_root| AggregateKind::Variance {
        is_sample,
        takes_root,
    };
    Some(match function_oid.to_u32() {
        F_COUNT_ | F_COUNT_ANY => AggregateKind::Direct(Count),
        F_SUM_INT2 | F_SUM_INT4 | F_SUM_INT8 | F_SUM_FLOAT4 | F_SUM_FLOAT8 | F_SUM_NUMERIC => {
            AggregateKind::Direct(Sum)
        }
        F_MIN_INT2 | F_MIN_INT4 | F_MIN_INT8 | F_MIN_FLOAT4 | F_MIN_FLOAT8 | F_MIN_NUMERIC
        | F_MIN_DATE | F_MIN_TIME | F_MIN_TIMESTAMP | F_MIN_TIMESTAMPTZ | F_MIN_TEXT
        | F_MIN_BPCHAR | F_MIN_ANYENUM | F_MIN_INTERVAL | F_BOOL_AND | F_EVERY => {
            AggregateKind::Direct(Min)
        }
        F_MAX_INT2 | F_MAX_INT4 | F_MAX_INT8 | F_MAX_FLOAT4 | F_MAX_FLOAT8 | F_MAX_NUMERIC
        | F_MAX_DATE | F_MAX_TIME | F_MAX_TIMESTAMP | F_MAX_TIMESTAMPTZ | F_MAX_TEXT
        | F_MAX_BPCHAR | F_MAX_ANYENUM | F_MAX_INTERVAL | F_BOOL_OR => AggregateKind::Direct(Max),
        F_AVG_INT2 | F_AVG_INT4 | F_AVG_INT8 | F_AVG_FLOAT4 | F_AVG_FLOAT8 | F_AVG_NUMERIC => {
            AggregateKind::Average
        }
        F_ANY_VALUE => AggregateKind::Direct(AggregateFunction::AnyValue),
        F_BIT_AND_INT2 | F_BIT_AND_INT4 | F_BIT_AND_INT8 => {
            AggregateKind::Direct(Fold(FoldFunction::BitAnd))
        }
        F_BIT_OR_INT2 | F_BIT_OR_INT4 | F_BIT_OR_INT8 => {
            AggregateKind::Direct(Fold(FoldFunction::BitOr))
        }
        F_BIT_XOR_INT2 | F_BIT_XOR_INT4 | F_BIT_XOR_INT8 => {
            AggregateKind::Direct(Fold(FoldFunction::BitXor))
        }
        F_SUM_INTERVAL => AggregateKind::IntervalTotal { is_average: false },
        F_AVG_INTERVAL => AggregateKind::IntervalTotal { is_average: true },
        F_VARIANCE_INT2 | F_VARIANCE_INT4 | F_VARIANCE_INT8 | F_VARIANCE_FLOAT4
        | F_VARIANCE_FLOAT8 | F_VARIANCE_NUMERIC | F_VAR_SAMP_INT2 | F_VAR_SAMP_INT4
        | F_VAR_SAMP_INT8 | F_VAR_SAMP_FLOAT4 | F_VAR_SAMP_FLOAT8 | F_VAR_SAMP_NUMERIC => {
            variance(true, false)
        }
        F_VAR_POP_INT2 | F_VAR_POP_INT4 | F_VAR_POP_INT8 | F_VAR_POP_FLOAT4 | F_VAR_POP_FLOAT8
        | F_VAR_POP_NUMERIC => variance(false, false),
        F_STDDEV_INT2
        | F_STDDEV_INT4
        | F_STDDEV_INT8
        | F_STDDEV_FLOAT4
        | F_STDDEV_FLOAT8
        | F_STDDEV_NUMERIC
        | F_STDDEV_SAMP_INT2
        | F_STDDEV_SAMP_INT4
        | F_STDDEV_SAMP_INT8
        | F_STDDEV_SAMP_FLOAT4
        | F_STDDEV_SAMP_FLOAT8
        | F_STDDEV_SAMP_NUMERIC => variance(true, true),
        F_STDDEV_POP_INT2 | F_STDDEV_POP_INT4 | F_STDDEV_POP_INT8 | F_STDDEV_POP_FLOAT4
        | F_STDDEV_POP_FLOAT8 | F_STDDEV_POP_NUMERIC => variance(false, true),
        F_MODE => AggregateKind::Mode,
        F_PERCENTILE_CONT_FLOAT8_FLOAT8
        | F_PERCENTILE_CONT__FLOAT8_FLOAT8
        | F_PERCENTILE_CONT_FLOAT8_INTERVAL
        | F_PERCENTILE_CONT__FLOAT8_INTERVAL => AggregateKind::Percentile {
            is_continuous: true,
        },
        F_PERCENTILE_DISC_FLOAT8_ANYELEMENT | F_PERCENTILE_DISC__FLOAT8_ANYELEMENT => {
            AggregateKind::Percentile {
                is_continuous: false,
            }
        }
        _ => return None,
    })
}
