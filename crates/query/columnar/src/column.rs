//! An immutable encoded column.

mod bit_packing;
mod disk_encoding;

use std::sync::Arc;

use lakeshared_pgformat::varlena::{Varlena, has_one_byte_header, is_external};
use lakeshared_types::{ColumnDescriptor, Datum, type_oids};
use serde::{Deserialize, Serialize};

use crate::{Bitmap, Bounds, Codes, ColumnBuilder, DatumList, MixedScales, Value};

/// The physical kind of a column's values. It selects the encodings that a builder tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StorageClass {
    /// A pass-by-value type, as a sign-extended `i64`. Floats hold their bits.
    Word,
    Numeric,
    Varlena,
    /// A pass-by-reference type with a fixed length, a C string, or any uninterpreted datum.
    FixedBytes,
}

impl StorageClass {
    pub fn from_descriptor(descriptor: &ColumnDescriptor) -> StorageClass {
        match descriptor.layout.length {
            _ if descriptor.layout.is_by_value => StorageClass::Word,
            -1 if descriptor.type_oid == type_oids::NUMERIC => StorageClass::Numeric,
            -1 => StorageClass::Varlena,
            _ => StorageClass::FixedBytes,
        }
    }
}

/// Maps a column's integers to values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interpretation {
    /// The integer is a pass-by-value datum.
    Word,
    /// The value is the numeric `integer / 10^scale`, with display scale `scale`.
    Scaled { scale: u16 },
    /// The integer is an index into the list. A list that is shorter than the column is a
    /// dictionary. Different entries can hold equal SQL values.
    Datums(Arc<DatumList>),
    /// The value is a numeric with its own display scale.
    MixedScales(MixedScales),
}

impl Interpretation {
    #[inline(always)]
    pub fn get_value(&self, integer: i64) -> Value<'_> {
        match self {
            Interpretation::Word => Value::Word(integer),
            &Interpretation::Scaled { scale } => Value::Scaled {
                mantissa: integer,
                scale,
            },
            Interpretation::Datums(datums) => Value::Bytes(datums.get(integer as usize)),
            Interpretation::MixedScales(layout) => layout.get_value(integer),
        }
    }

    /// Like `==`, but compares lists of datums by their address.
    pub fn is_identical(&self, other: &Interpretation) -> bool {
        match (self, other) {
            (Interpretation::Datums(left), Interpretation::Datums(right)) => {
                Arc::ptr_eq(left, right)
            }
            _ => self == other,
        }
    }
}

/// Row `i` holds the integer `bounds.min + codes[i]`. The integer of a NULL row is unspecified but
/// lies within the bounds. Share a column with `Arc<Column>`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Column {
    pub(crate) class: StorageClass,
    pub(crate) row_count: usize,
    pub(crate) bounds: Bounds,
    pub(crate) codes: Codes,
    pub(crate) validity: Option<Bitmap>,
    pub(crate) interpretation: Interpretation,
    pub(crate) has_external_datums: bool,
    #[serde(skip)]
    pub(crate) has_compressed_datums: bool,
}

impl Column {
    /// Creates `row_count` copies of `datum`, such as the missing value of an added column.
    pub fn from_constant(class: StorageClass, datum: &Datum, row_count: usize) -> Column {
        let mut builder = ColumnBuilder::new(class);
        builder.push_datum(datum);
        Column {
            row_count,
            validity: (*datum == Datum::Null).then(|| Bitmap::new(row_count, false)),
            ..builder.finish()
        }
    }

    /// Creates a column of words, or of numerics if `scale` is given. The integers of the rows that
    /// `validity` marks as NULL count toward the bounds.
    pub fn from_integers(integers: &[i64], scale: Option<u16>, validity: Option<Bitmap>) -> Column {
        assert!(scale.is_none_or(|scale| scale <= crate::MAX_SCALE));
        assert!(
            validity
                .as_ref()
                .is_none_or(|validity| validity.len() == integers.len())
        );
        let (class, interpretation) = match scale {
            None => (StorageClass::Word, Interpretation::Word),
            Some(scale) => (StorageClass::Numeric, Interpretation::Scaled { scale }),
        };
        let bounds = Bounds::from_values(integers);
        Column {
            class,
            row_count: integers.len(),
            bounds,
            codes: Codes::encode(integers, bounds),
            validity: validity.filter(Bitmap::has_zeros),
            interpretation,
            has_external_datums: false,
            has_compressed_datums: false,
        }
    }

    /// Creates a column whose rows are the entries of `dictionary` at `indexes`. Returns `None` if an
    /// index, even of a NULL row, exceeds it.
    pub fn from_dictionary(
        class: StorageClass,
        dictionary: Arc<DatumList>,
        indexes: &[i64],
        validity: Option<Bitmap>,
    ) -> Option<Column> {
        assert!(class != StorageClass::Word, "words have no dictionary");
        let column = Column::from_integers(indexes, None, validity);
        let is_valid = Bounds::new(0, dictionary.len() as i64 - 1).contains(column.bounds);
        let column = Column {
            class,
            has_external_datums: class != StorageClass::FixedBytes
                && dictionary.iter().any(is_external),
            interpretation: Interpretation::Datums(dictionary),
            ..column
        };
        is_valid.then(|| column.detect_compressed_datums())
    }

    /// Creates a column from encoded parts. The largest code equals the span of `bounds`.
    pub fn from_parts(
        class: StorageClass,
        row_count: usize,
        bounds: Bounds,
        codes: Codes,
        validity: Option<Bitmap>,
        interpretation: Interpretation,
        has_external_datums: bool,
    ) -> Column {
        let column = Column {
            class,
            row_count,
            bounds,
            codes,
            validity,
            interpretation,
            has_external_datums,
            has_compressed_datums: false,
        };
        debug_assert!(column.is_well_formed());
        column.detect_compressed_datums()
    }

    pub(crate) fn detect_compressed_datums(mut self) -> Column {
        let is_compressed = |datum: &[u8]| {
            !datum.is_empty()
                && !has_one_byte_header(datum)
                && matches!(Varlena::parse(datum), Ok(Varlena::Compressed { .. }))
        };
        if let Interpretation::Datums(datums) = &self.interpretation {
            self.has_compressed_datums =
                self.class != StorageClass::FixedBytes && datums.iter().any(is_compressed);
        }
        self
    }

    pub fn get_class(&self) -> StorageClass {
        self.class
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_bounds(&self) -> Bounds {
        self.bounds
    }

    pub fn get_codes(&self) -> &Codes {
        &self.codes
    }

    /// Returns a bitmap of the rows that are not NULL, or `None` if no row is NULL.
    pub fn get_validity(&self) -> Option<&Bitmap> {
        self.validity.as_ref()
    }

    pub fn get_interpretation(&self) -> &Interpretation {
        &self.interpretation
    }

    /// Tells whether any row holds a TOAST pointer.
    pub fn has_external_datums(&self) -> bool {
        self.has_external_datums
    }

    /// Returns false only if no row holds a TOAST pointer or a compressed value.
    pub fn may_have_toasted_datums(&self) -> bool {
        self.has_external_datums || self.has_compressed_datums
    }

    /// Returns the memory that the column occupies.
    pub fn get_byte_size(&self) -> usize {
        let datum_size = match &self.interpretation {
            Interpretation::Datums(datums) => datums.get_byte_size(),
            _ => 0,
        };
        let validity_size = self.validity.as_ref().map_or(0, Bitmap::get_byte_size);
        size_of::<Column>() + self.codes.get_byte_size() + validity_size + datum_size
    }

    #[inline]
    pub fn get_value(&self, row: usize) -> Value<'_> {
        assert!(row < self.row_count);
        if self.validity.as_ref().is_some_and(|valid| !valid.get(row)) {
            return Value::Null;
        }
        let integer = self.bounds.min.wrapping_add(self.codes.get(row) as i64);
        self.interpretation.get_value(integer)
    }

    /// Returns the column in the order of `rows`, which lists each row once.
    pub fn permute(&self, rows: &[u32]) -> Column {
        assert_eq!(rows.len(), self.row_count);
        Column {
            codes: self.codes.gather(rows),
            validity: self.validity.as_ref().map(|valid| valid.gather(rows)),
            interpretation: self.interpretation.clone(),
            ..*self
        }
    }

    /// Like `permute`, but also moves the datums if each row has its own, so that reading a range
    /// of rows reads consecutive memory.
    pub fn permute_with_datums(&self, rows: &[u32]) -> Column {
        let mut column = self.permute(rows);
        if let (Interpretation::Datums(datums), Codes::Sequence) =
            (&self.interpretation, &self.codes)
        {
            let mut moved_datums = DatumList::with_capacity_of(datums);
            for &row in rows {
                moved_datums.push(datums.get(self.bounds.min as usize + row as usize));
            }
            column.bounds = Bounds::new(0, rows.len() as i64 - 1);
            column.codes = Codes::Sequence;
            column.interpretation = Interpretation::Datums(Arc::new(moved_datums));
        }
        column
    }

    /// Tells whether any of `rows` is not NULL.
    pub(crate) fn has_values(&self, mut rows: std::ops::Range<usize>) -> bool {
        rows.any(|row| self.validity.as_ref().is_none_or(|valid| valid.get(row)))
    }

    fn is_well_formed(&self) -> bool {
        let Bounds { min, max } = self.bounds;
        let is_interpretable = match &self.interpretation {
            Interpretation::Word => self.class == StorageClass::Word,
            Interpretation::Scaled { scale }
            | Interpretation::MixedScales(MixedScales { scale }) => {
                self.class == StorageClass::Numeric && *scale <= crate::MAX_SCALE
            }
            Interpretation::Datums(datums) => {
                self.class != StorageClass::Word
                    && datums.is_well_formed()
                    && Bounds::new(0, datums.len() as i64 - 1).contains(self.bounds)
            }
        };
        let has_row_count =
            |valid: &Bitmap| valid.is_well_formed() && valid.len() == self.row_count;
        is_interpretable
            && min <= max
            && u32::try_from(self.row_count).is_ok()
            && self
                .codes
                .is_well_formed(self.row_count, self.bounds.get_span())
            && self.validity.as_ref().is_none_or(has_row_count)
    }
}

impl Serialize for Column {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Column::serialize(self, serializer)
    }
}

/// Rejects a column that violates the invariants on which readers rely.
impl<'de> Deserialize<'de> for Column {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Column, D::Error> {
        Some(Column::deserialize(deserializer)?)
            .filter(Column::is_well_formed)
            .map(Column::detect_compressed_datums)
            .ok_or_else(|| serde::de::Error::custom("the column's parts are inconsistent"))
    }
}
