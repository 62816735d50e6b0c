//! The address of a tuple as a column of a scan.

use lakeshared_types::{ColumnDescriptor, ColumnLayout, Datum, type_oids};

use crate::{DataType, ScanColumn};

impl ScanColumn {
    /// The `attribute_index` of the address.
    pub const ADDRESS_INDEX: usize = usize::MAX;
    /// An address is the block number, followed by this many bits of the item's offset number.
    pub const ADDRESS_OFFSET_BITS: u32 = 16;

    /// Returns the `Int8` column that holds the address of each tuple.
    pub fn describe_address() -> ScanColumn {
        ScanColumn {
            attribute_index: ScanColumn::ADDRESS_INDEX,
            data_type: DataType::Int8,
            descriptor: ColumnDescriptor {
                name: "ctid".to_owned(),
                type_oid: type_oids::INT8,
                type_modifier: -1,
                layout: ColumnLayout {
                    length: 8,
                    alignment: 8,
                    is_by_value: true,
                },
                missing_value: Datum::Null,
            },
            is_unique: false,
            is_not_null: false,
        }
    }

    pub fn encode_address(block: u32, offset: u16) -> i64 {
        i64::from(block) << ScanColumn::ADDRESS_OFFSET_BITS | i64::from(offset)
    }
}
