//! The values of one column, as scans read them.

/// One value for each row of a row group. A null row holds 0 or an empty datum.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ColumnData {
    pub is_null: Vec<bool>,
    pub values: ColumnValues,
}

/// The variant depends only on the column descriptor that the caller passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ColumnValues {
    /// A pass-by-value type, as in `Datum::Word`.
    Words(Vec<i64>),
    /// `numeric(p, s)` with `0 <= s <= p <= 18`: each value multiplied by 10^`scale`.
    Decimals {
        scale: u8,
        values: Vec<i64>,
        /// The row index and datum of each value that has no such form (NaN, for example), in row
        /// order. Those rows are not null and hold 0 in `values`.
        exceptions: Vec<(u32, Vec<u8>)>,
    },
    /// Any other type, as in `Datum::Bytes`: a varlena has its header, and can be compressed or a
    /// TOAST pointer. Row `i` is `bytes[offsets[i]..offsets[i + 1]]`.
    Datums { offsets: Vec<u32>, bytes: Vec<u8> },
}
