//! The encoding of a column on a local disk. It is about as small as Parquet, and several times
//! faster to decode. See `journal/packed-columns.md`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::bit_packing::PackedIntegers;
use crate::{Bitmap, Bounds, Codes, Column, DatumList, Interpretation, StorageClass};

#[derive(Serialize, Deserialize)]
struct PackedColumn<'a> {
    class: StorageClass,
    row_count: usize,
    bounds: Bounds,
    #[serde(borrow)]
    codes: PackedCodes<'a>,
    validity: Option<Bitmap>,
    #[serde(borrow)]
    interpretation: PackedInterpretation<'a>,
    has_external_datums: bool,
}

#[derive(Serialize, Deserialize)]
enum PackedCodes<'a> {
    Constant,
    Sequence,
    U8(#[serde(borrow)] PackedIntegers<'a>),
    U16(#[serde(borrow)] PackedIntegers<'a>),
    U32(#[serde(borrow)] PackedIntegers<'a>),
    U64(#[serde(borrow)] PackedIntegers<'a>),
}

#[derive(Serialize, Deserialize)]
enum PackedInterpretation<'a> {
    Datums {
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
        #[serde(borrow)]
        end_offsets: PackedIntegers<'a>,
    },
    Other(Interpretation),
}

impl Column {
    /// Raise it with every change of the output of `to_packed_bytes`, which outlasts an upgrade.
    pub const PACKING_VERSION: u32 = 1;

    pub fn to_packed_bytes(&self) -> Vec<u8> {
        let codes = match &self.codes {
            Codes::Constant => PackedCodes::Constant,
            Codes::Sequence => PackedCodes::Sequence,
            Codes::U8(codes) => PackedCodes::U8(PackedIntegers::pack_values(codes)),
            Codes::U16(codes) => PackedCodes::U16(PackedIntegers::pack_values(codes)),
            Codes::U32(codes) => PackedCodes::U32(PackedIntegers::pack_values(codes)),
            Codes::U64(codes) => PackedCodes::U64(PackedIntegers::pack_values(codes)),
        };
        let interpretation = match &self.interpretation {
            Interpretation::Datums(datums) => {
                let (bytes, end_offsets) = datums.get_buffers();
                let end_offsets: &[u64] = bytemuck::cast_slice(end_offsets);
                let end_offsets = PackedIntegers::pack_values(end_offsets);
                PackedInterpretation::Datums { bytes, end_offsets }
            }
            other => PackedInterpretation::Other(other.clone()),
        };
        let column = PackedColumn {
            class: self.class,
            row_count: self.row_count,
            bounds: self.bounds,
            codes,
            validity: self.validity.clone(),
            interpretation,
            has_external_datums: self.has_external_datums,
        };
        postcard::to_stdvec(&column).expect("a column is serializable")
    }

    /// Reverses `to_packed_bytes` exactly. Returns `None` if `content` is malformed.
    pub fn from_packed_bytes(content: &[u8]) -> Option<Column> {
        let packed: PackedColumn<'_> = postcard::from_bytes(content).ok()?;
        let codes = match packed.codes {
            PackedCodes::Constant => Codes::Constant,
            PackedCodes::Sequence => Codes::Sequence,
            PackedCodes::U8(codes) => Codes::U8(codes.unpack_values()?),
            PackedCodes::U16(codes) => Codes::U16(codes.unpack_values()?),
            PackedCodes::U32(codes) => Codes::U32(codes.unpack_values()?),
            PackedCodes::U64(codes) => Codes::U64(codes.unpack_values()?),
        };
        let interpretation = match packed.interpretation {
            PackedInterpretation::Datums { bytes, end_offsets } => {
                let end_offsets = bytemuck::cast_vec(end_offsets.unpack_values::<u64>()?);
                Interpretation::Datums(Arc::new(DatumList::from_buffers(bytes.into(), end_offsets)))
            }
            PackedInterpretation::Other(interpretation) => interpretation,
        };
        let column = Column {
            class: packed.class,
            row_count: packed.row_count,
            bounds: packed.bounds,
            codes,
            validity: packed.validity,
            interpretation,
            has_external_datums: packed.has_external_datums,
            has_compressed_datums: false,
        };
        (column.is_well_formed()).then(|| column.detect_compressed_datums())
    }
}
