//! Immutable encoded columns.
//!
//! Every column is a sequence of frame-of-reference integers, an optional validity bitmap, and an
//! [`Interpretation`] that maps each integer to a value. [`ColumnBuilder`] chooses the encoding.

mod bitmap;
mod builder;
mod column;
mod copying;
mod datum_list;
mod mixed_scales;
mod packed;
mod raw_vec;
mod value;
mod value_index;

pub use bitmap::Bitmap;
pub use builder::ColumnBuilder;
pub use column::{Column, Interpretation, StorageClass};
pub use copying::MAX_ROWS_PER_MOVED_ENTRY;
pub use datum_list::{DatumList, Interner};
pub use mixed_scales::MixedScales;
pub use packed::{Bounds, Codes};
pub use value::Value;
pub use value_index::ValueIndex;

/// The recommended row limit for a table segment. It bounds the time that one morsel takes and
/// keeps zone maps selective. A column itself can have up to `u32::MAX` rows.
pub const MAX_SEGMENT_ROW_COUNT: usize = 65_536;

/// The largest scale of [`Interpretation::Scaled`]. `10^MAX_SCALE` fits in an `i64`.
pub const MAX_SCALE: u16 = 18;
