//! Scalar functions that scan nodes evaluate row by row.

use std::ffi::CString;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{DataType, PostgresFunction, TimeZone};

pub const MISSING_VALUE_SQLSTATE: &str = "LS001";

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ScalarFunction {
    /// Of one or more values of one comparable type.
    Greatest,
    Least,
    Error(crate::ErrorFunction),
    Number(NumberFunction),
    Text(TextFunction),
    /// The zone is that of the `TimestampTz` arguments.
    Time(TimeFunction, Option<TimeZone>),
    Position(crate::PositionFunction),
    /// An array of the arguments, which can be NULL.
    BuildArray(crate::ArrayShape),
    Collect(crate::Collection),
    /// The array of the rows of `generate_series`, for integers, or for timestamps in this zone.
    Series(Option<TimeZone>),
    Row(RowFunction),
    Jsonb(JsonbFunction),
    Order(OrderFunction, SortOrder),
    IntervalTotal(IntervalTotalFunction),
    /// The text of an `Int4` enum value, from the OIDs and labels of its type, ascending by OID.
    EnumLabel(Vec<(u32, CString)>),
    Postgres(Arc<PostgresFunction>),
    /// Concatenates, for each argument, a little-endian `u32` length and the datum or 8-byte word, to
    /// `OpaqueBytes`. NULL has the length 0. The flags tell which arguments are varlenas to expand.
    EncodeRow(Vec<bool>),
    /// The `FloatMoments` of one point, from its `Float8` arguments Y and X.
    EncodePoint,
    /// Stands for a value that PostgreSQL has not computed, and has no arguments. A row that reaches
    /// it raises [`MISSING_VALUE_SQLSTATE`], with `index` as the message.
    MissingValue {
        index: usize,
        data_type: DataType,
    },
    /// The `Int4` enum value of a `Text`, from the OIDs and labels of the type.
    EnumValue {
        labels: Vec<(u32, CString)>,
        type_name: String,
    },
    /// The element of an array at one `Int4` subscript.
    Subscript(DataType, lakeshared_types::ColumnLayout),
}

impl ScalarFunction {
    /// Tells whether the result is NULL if any argument is NULL.
    pub fn is_strict(&self) -> bool {
        if let ScalarFunction::Postgres(function) = self {
            return function.fast_path.is_some()
                || matches!(function.program.body, crate::ProgramBody::Aggregate { .. });
        }
        !matches!(
            self,
            ScalarFunction::Greatest
                | ScalarFunction::Least
                | ScalarFunction::EncodeRow(_)
                | ScalarFunction::BuildArray(_)
                | ScalarFunction::Text(TextFunction::Join)
                | ScalarFunction::Row(RowFunction::EncodeKey | RowFunction::BuildRecord(_))
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OrderFunction {
    /// Converts a value to an `OrderKey`.
    Encode,
    /// Converts an `OrderKey` to its value.
    Decode,
    /// Compares two values, and returns -1, 0 or 1 as `Int4`.
    Compare,
}

/// The parts of `sum` and `avg` of intervals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum IntervalTotalFunction {
    Months,
    Days,
    Microseconds,
    /// The largest fraction of its range that a field of the interval uses, as an `Int8` count of
    /// 2^-40, rounded up.
    Magnitude,
    /// The final function, from the sums of the four above and, for `avg`, the count. It refuses the
    /// query if PostgreSQL's sum is infinite or could overflow.
    Finish,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NumberFunction {
    Abs,
    /// Of a `Numeric` or a `Float8`.
    Floor,
    /// Of a `Numeric` or a `Float8`.
    Ceil,
    /// Of a `Numeric`, or of a `Float8` with scale 0.
    Truncate {
        scale: i32,
    },
    /// `round(float8)`.
    RoundToEven,
    /// Of a `Float8`.
    SquareRoot,
    /// The cast to `numeric(precision, scale)`.
    Constrain {
        precision: u16,
        scale: i16,
    },
    /// The casts between a float type and a number type that `Expression::Cast` lacks, and those
    /// from an integer type or `Numeric` to `Text`.
    Convert(DataType),
    /// Returns its `Float8` argument, but refuses one that could make `avg` or a variance overflow.
    CheckAverageInput,
    /// An `Int8` that differs for equal but distinguishable numerics or floats, such as `0` and `-0`.
    Representation,
    /// Rounds the result of `FloatSum` to this float type.
    FloatTotal(DataType),
    /// Rounds the `FloatMoments` of points to the `float8[]` state of `corr` and `regr_*`.
    RegressionArray,
    /// The final function of `avg`, from the `Float8` sum and the `Int8` count.
    FloatAverage,
    /// The final function of a variance or a standard deviation, from the `Int8` count, the
    /// `Numeric` sum and the `Numeric` sum of squares, or from the result of `FloatMoments`.
    Variance {
        is_sample: bool,
        takes_root: bool,
    },
}

/// The arguments are those of PostgreSQL's function. Text is UTF-8, and is searched as bytes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TextFunction {
    Length,
    /// Of two or more texts.
    Concatenate,
    Substring,
    Left,
    Right,
    Position,
    StartsWith,
    Replace,
    SplitPart,
    Trim {
        trims_start: bool,
        trims_end: bool,
    },
    /// `lower` or `upper`, with the ascending pairs of a character and its replacement from
    /// PostgreSQL's own Unicode data or from its libc.
    MapCharacters(Vec<(char, char)>),
    ConvertIcuCase(LetterCase, Locale),
    /// Whether a part of the text matches this pattern, in the syntax of the `regex` crate.
    MatchRegex(String),
    /// `concat_ws` of texts, with a separator that is not NULL.
    Join,
    Md5,
    /// The first group of the first match, or without groups that match.
    ExtractRegex(String),
    /// `regexp_replace` with a literal replacement.
    ReplaceRegex {
        pattern: String,
        replacement: Vec<u8>,
        is_global: bool,
    },
}

/// An interval is 16 `OpaqueBytes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TimeFunction {
    AddDays,
    SubtractDays,
    /// Of two dates, or of two timestamps of one type.
    Subtract,
    /// `age` of two timestamps of one type.
    Age,
    AddInterval,
    SubtractInterval,
    /// The `Numeric` by which intervals are compared.
    IntervalSortKey,
    /// `to_char` of a timestamp. `split_format_item` accepts each item of the `Text` format.
    Format,
    /// `extract` from a date, a timestamp or an interval.
    Epoch,
    /// This and the following are `extract` from a date or a timestamp.
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoWeek,
}

/// A `jsonb` value is `OpaqueBytes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JsonbFunction {
    /// `->` with a `Text` key or an `Int4` index.
    Get,
    /// `->>` with a `Text` key or an `Int4` index.
    GetText,
    /// `#>`, with one `Text` argument for each of the one or more path elements.
    GetPath,
    /// `#>>`, with the arguments of `GetPath`.
    GetPathText,
    /// The array of the rows of `jsonb_array_elements`.
    ListElements,
    /// The array of the rows of `jsonb_array_elements_text`.
    ListTexts,
    /// `?`.
    HasKey,
    /// `@>`.
    Contains,
    /// The array of the rows of `jsonb_object_keys`.
    ListKeys,
    /// The array of the rows of `jsonb_each`, each as a `jsonb` array. The flag selects the error
    /// message of `jsonb_each_text`.
    ListMembers { is_text_variant: bool },
    /// The cast to `Text`.
    Format,
    /// Returns `Text` that is the same for two values exactly if they are equal.
    EncodeKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LetterCase {
    Lower,
    Upper,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LocaleProvider {
    Libc,
    Icu,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Locale {
    pub provider: LocaleProvider,
    pub name: CString,
    /// The version of the library in PostgreSQL's process.
    pub version: String,
}

/// An order that the stored bytes of values do not have.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SortOrder {
    /// Of `Text` in a deterministic collation. Without a locale, that is the C collation.
    Text {
        locale: Option<Locale>,
        ignores_trailing_spaces: bool,
    },
    /// Of `Int4` OIDs, with each label's OID and rank, ascending by OID.
    Enum(Vec<(u32, u32)>),
    Interval,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RowFunction {
    /// Returns `Text` that is the same for two rows exactly if their arguments are not distinct.
    EncodeKey,
    /// The composite value of the arguments, which can be NULL.
    BuildRecord(RecordShape),
    /// The `tid` of an `Int8` tuple address.
    BuildTupleId,
    /// The `Text` of a `Uuid`.
    FormatUuid,
}

/// A composite type, with its dropped columns.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecordShape {
    /// The tuple header of any datum of the type, which identifies the type and its version.
    pub header: Vec<u8>,
    pub layouts: Vec<lakeshared_types::ColumnLayout>,
}
