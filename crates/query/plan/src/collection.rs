//! The final step of `string_agg` and `array_agg`.

use lakeshared_types::{ColumnLayout, Oid};
use serde::{Deserialize, Serialize};

use crate::{DataType, SortKey};

/// Sorts the concatenated results of `ScalarFunction::EncodeRow`, and lists their first columns.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Collection {
    pub column_types: Vec<DataType>,
    pub sort_keys: Vec<SortKey>,
    /// Whether only the first of the rows with equal keys counts.
    pub is_distinct: bool,
    pub result: CollectionResult,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CollectionResult {
    /// The second column is the delimiter that precedes a value.
    Text,
    Array {
        element_type_oid: Oid,
        element_layout: ColumnLayout,
    },
}
