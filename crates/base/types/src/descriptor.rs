//! Table descriptors: what a node needs to split a heap tuple into typed values.

use serde::{Deserialize, Serialize};

use crate::{Oid, RelationId};

/// OIDs of built-in types, from `pg_type.dat`.
pub mod type_oids {
    use crate::Oid;

    pub const BOOL: Oid = 16;
    pub const BYTEA: Oid = 17;
    pub const INT8: Oid = 20;
    pub const INT2: Oid = 21;
    pub const INT4: Oid = 23;
    pub const TEXT: Oid = 25;
    pub const OID: Oid = 26;
    pub const JSON: Oid = 114;
    pub const FLOAT4: Oid = 700;
    pub const FLOAT8: Oid = 701;
    pub const BPCHAR: Oid = 1042;
    pub const VARCHAR: Oid = 1043;
    pub const DATE: Oid = 1082;
    pub const TIME: Oid = 1083;
    pub const TIMESTAMP: Oid = 1114;
    pub const TIMESTAMPTZ: Oid = 1184;
    pub const INTERVAL: Oid = 1186;
    pub const NUMERIC: Oid = 1700;
    pub const UUID: Oid = 2950;
    pub const JSONB: Oid = 3802;
}

/// One value in PostgreSQL's binary representation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Datum {
    Null,
    /// A pass-by-value datum, sign-extended from its length. Floats hold their bits.
    Word(i64),
    /// A pass-by-reference datum. A varlena includes its header, in any of the header forms.
    Bytes(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// How a column's values are laid out in a tuple.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnLayout {
    /// `attlen`: a byte count, -1 for a varlena, or -2 for a C string.
    pub length: i16,
    /// `attalign` in bytes: 1, 2, 4 or 8.
    pub alignment: u8,
    pub is_by_value: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnDescriptor {
    pub name: String,
    /// The base type, with domains resolved. It is 0 for a dropped column.
    pub type_oid: Oid,
    pub type_modifier: i32,
    pub layout: ColumnLayout,
    /// The value of this column in tuples that were written before the column was added.
    pub missing_value: Datum,
}

impl ColumnDescriptor {
    pub fn is_dropped(&self) -> bool {
        self.type_oid == 0
    }
}

/// The writer logs a descriptor before the first tuple that needs it. Having one marks a relation
/// as a user table, and the newest one applies to all of the relation's tuples.
///
/// The column list can shrink, and a column can change its layout, after an aborted `ADD COLUMN`.
/// Only tuples of the aborted transaction then disagree with it, so decoders must tolerate tuples
/// that do not match.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableDescriptor {
    pub relation: RelationId,
    pub schema_name: String,
    pub table_name: String,
    /// Every attribute in `attnum` order, including dropped ones.
    pub columns: Vec<ColumnDescriptor>,
}

impl TableDescriptor {
    /// Returns a descriptor with these names and types that decodes the tuples of `uncommitted`. The
    /// columns that only `uncommitted` has appear as dropped.
    #[must_use]
    pub fn extend_layouts(&self, uncommitted: &TableDescriptor) -> TableDescriptor {
        let select_column =
            |(index, column): (usize, &ColumnDescriptor)| match self.columns.get(index) {
                Some(committed) if committed.layout == column.layout => committed.clone(),
                _ => ColumnDescriptor {
                    type_oid: 0,
                    type_modifier: -1,
                    missing_value: Datum::Null,
                    ..column.clone()
                },
            };
        TableDescriptor {
            columns: uncommitted
                .columns
                .iter()
                .enumerate()
                .map(select_column)
                .collect(),
            ..self.clone()
        }
    }
}
