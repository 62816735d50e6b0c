//! Builds a column and chooses its encoding.

use std::ops::Range;
use std::sync::Arc;

use lakeshared_pgformat::varlena::is_external;
use lakeshared_types::Datum;

use crate::{
    Bitmap, Bounds, Codes, Column, DatumList, Interner, Interpretation, MAX_SCALE, StorageClass,
    Value,
};

/// The builder stops deduplicating datums once there are this many distinct ones and they make up
/// more than half of the rows.
const DICTIONARY_PROBE_SIZE: usize = 8192;

/// The corresponding limit for short-lived columns, whose dictionaries have less time to pay off.
const TEMPORARY_PROBE_SIZE: usize = 512;

/// Accepts values of its [`StorageClass`]. A pass-by-value datum for a pass-by-reference class, or
/// the reverse, is a bug in the caller and panics.
#[derive(Clone, Debug)]
pub struct ColumnBuilder {
    class: StorageClass,
    integers: Vec<i64>,
    /// Ascending. The integers of these rows are placeholders.
    null_rows: Vec<u32>,
    state: State,
    probe_size: usize,
    has_external_datums: bool,
}

#[derive(Clone, Debug)]
enum State {
    Words,
    /// `scale` is `None` until the first value that is not NULL.
    Scaled {
        scale: Option<u16>,
    },
    Datums {
        datums: Interner,
        is_deduplicating: bool,
    },
}

impl State {
    fn create_dictionary() -> State {
        State::Datums {
            datums: Interner::default(),
            is_deduplicating: true,
        }
    }
}

impl ColumnBuilder {
    pub fn new(class: StorageClass) -> ColumnBuilder {
        ColumnBuilder::with_capacity(class, 0)
    }

    pub fn with_capacity(class: StorageClass, row_count: usize) -> ColumnBuilder {
        let state = match class {
            StorageClass::Word => State::Words,
            StorageClass::Numeric => State::Scaled { scale: None },
            StorageClass::Varlena | StorageClass::FixedBytes => State::create_dictionary(),
        };
        ColumnBuilder {
            class,
            integers: Vec::with_capacity(row_count),
            null_rows: Vec::new(),
            state,
            probe_size: DICTIONARY_PROBE_SIZE,
            has_external_datums: false,
        }
    }

    /// Creates a builder for intermediate rows.
    pub fn new_temporary(class: StorageClass) -> ColumnBuilder {
        ColumnBuilder {
            probe_size: TEMPORARY_PROBE_SIZE,
            ..ColumnBuilder::new(class)
        }
    }

    /// Makes a builder of datums copy each one, which is faster for short-lived columns.
    pub fn without_dictionary(mut self) -> ColumnBuilder {
        if let State::Datums {
            is_deduplicating, ..
        } = &mut self.state
        {
            *is_deduplicating = false;
        }
        self
    }

    pub fn get_class(&self) -> StorageClass {
        self.class
    }

    pub fn get_row_count(&self) -> usize {
        self.integers.len()
    }

    /// `row` is not NULL.
    #[inline]
    pub fn get_value(&self, row: usize) -> Value<'_> {
        let integer = self.integers[row];
        match &self.state {
            State::Words => Value::Word(integer),
            State::Scaled { scale } => Value::Scaled {
                mantissa: integer,
                scale: scale.unwrap_or(0),
            },
            State::Datums { datums, .. } => Value::Bytes(datums.as_list().get(integer as usize)),
        }
    }

    pub fn get_byte_size(&self) -> usize {
        let datum_size = match &self.state {
            State::Datums { datums, .. } => datums.get_byte_size(),
            _ => 0,
        };
        self.integers.capacity() * 8 + self.null_rows.capacity() * 4 + datum_size
    }

    #[inline]
    pub fn push_null(&mut self) {
        self.null_rows.push(self.integers.len() as u32);
        self.integers.push(0);
    }

    #[inline]
    pub fn push_word(&mut self, word: i64) {
        assert!(
            self.class == StorageClass::Word,
            "a word needs the Word class"
        );
        self.integers.push(word);
    }

    /// Appends the numeric `mantissa / 10^scale` with display scale `scale`.
    #[inline]
    pub fn push_scaled_numeric(&mut self, mantissa: i64, scale: u16) {
        if !self.try_push_scaled(mantissa, scale) {
            let mut datum = Vec::new();
            Value::Scaled { mantissa, scale }.append_datum(&mut datum);
            self.push_list_entry(&datum);
        }
    }

    /// Appends a pass-by-reference datum. A varlena includes its header, in any of the header
    /// forms. A numeric keeps its value and display scale, and any other datum keeps its bytes.
    #[inline]
    pub fn push_datum_bytes(&mut self, datum: &[u8]) {
        if matches!(self.state, State::Scaled { .. })
            && let Some((mantissa, scale)) = Value::Bytes(datum).to_scaled()
            && self.try_push_scaled(mantissa, scale)
        {
            return;
        }
        self.push_list_entry(datum);
    }

    #[inline]
    pub fn push_value(&mut self, value: Value<'_>) {
        match value {
            Value::Null => self.push_null(),
            Value::Word(word) => self.push_word(word),
            Value::Scaled { mantissa, scale } => self.push_scaled_numeric(mantissa, scale),
            Value::Bytes(datum) => self.push_datum_bytes(datum),
        }
    }

    pub fn push_datum(&mut self, datum: &Datum) {
        self.push_value(datum.into());
    }

    /// Appends the given `rows` of `column`, such as `0..row_count` or `bitmap.iter_ones()`.
    pub fn append_rows(&mut self, column: &Column, rows: impl IntoIterator<Item = usize>) {
        let rows = rows.into_iter();
        self.integers.reserve(rows.size_hint().0);
        let max_row_count = rows.size_hint().1.unwrap_or(usize::MAX);
        let max_entry_count = DICTIONARY_PROBE_SIZE.min(column.row_count.min(max_row_count) / 2);
        match (&column.interpretation, &self.state) {
            (Interpretation::Datums(entries), State::Datums { .. })
                if entries.len() <= max_entry_count =>
            {
                let get_entry = |row| {
                    let is_valid = column.validity.as_ref().is_none_or(|valid| valid.get(row));
                    is_valid.then(|| column.bounds.min + column.codes.get(row) as i64)
                };
                self.append_dictionary_entries(entries, rows.map(get_entry));
            }
            _ if column.validity.is_some() => {
                rows.for_each(|row| self.push_value(column.get_value(row)))
            }
            (interpretation, _) => {
                let add_base = |code: u64| column.bounds.min.wrapping_add(code as i64);
                match &column.codes {
                    Codes::U8(codes) => self.append_integers(
                        interpretation,
                        rows.map(|row| add_base(codes[row].into())),
                    ),
                    Codes::U16(codes) => self.append_integers(
                        interpretation,
                        rows.map(|row| add_base(codes[row].into())),
                    ),
                    Codes::U32(codes) => self.append_integers(
                        interpretation,
                        rows.map(|row| add_base(codes[row].into())),
                    ),
                    codes => self
                        .append_integers(interpretation, rows.map(|row| add_base(codes.get(row)))),
                }
            }
        }
    }

    /// Like `append_rows`, for consecutive rows.
    pub fn append_range(&mut self, column: &Column, rows: Range<usize>) {
        if !self.try_adopt(&column.interpretation, column.has_values(rows.clone())) {
            return self.append_rows(column, rows);
        }
        if let Some(validity) = &column.validity {
            self.append_null_rows(validity, rows.clone());
        }
        (column.codes).decode_range(rows, column.bounds.min, &mut self.integers);
    }

    /// Appends the value that `interpretation` gives to each of `integers`, or NULL.
    pub fn append_slice(
        &mut self,
        interpretation: &Interpretation,
        integers: &[i64],
        validity: Option<&Bitmap>,
    ) {
        let has_values = validity.map_or(!integers.is_empty(), Bitmap::has_ones);
        if self.try_adopt(interpretation, has_values) {
            if let Some(validity) = validity {
                self.append_null_rows(validity, 0..integers.len());
            }
            return self.integers.extend_from_slice(integers);
        }
        let entries = (integers.iter().enumerate()).map(|(row, &integer)| {
            validity
                .is_none_or(|valid| valid.get(row))
                .then_some(integer)
        });
        match (interpretation, &self.state) {
            (Interpretation::Datums(dictionary), State::Datums { .. })
                if dictionary.len() <= integers.len() / 2 =>
            {
                self.append_dictionary_entries(dictionary, entries)
            }
            _ => entries.for_each(|integer| {
                self.push_value(
                    integer.map_or(Value::Null, |integer| interpretation.get_value(integer)),
                )
            }),
        }
    }

    /// Appends the value that `interpretation` gives to each of `integers`.
    #[inline]
    pub fn append_integers(
        &mut self,
        interpretation: &Interpretation,
        integers: impl Iterator<Item = i64>,
    ) {
        if self.try_adopt(interpretation, integers.size_hint().0 > 0) {
            return self.integers.extend(integers);
        }
        integers.for_each(|integer| self.push_value(interpretation.get_value(integer)));
    }

    pub fn finish(mut self) -> Column {
        let row_count = self.integers.len();
        assert!(
            u32::try_from(row_count).is_ok(),
            "row_count exceeds u32::MAX"
        );
        let validity = self.replace_null_placeholders();
        let bounds = Bounds::from_values(&self.integers);
        let interpretation = match self.state {
            State::Words => Interpretation::Word,
            State::Scaled { scale } => Interpretation::Scaled {
                scale: scale.unwrap_or(0),
            },
            State::Datums { datums, .. } => {
                let mut datums = datums.into_list();
                if datums.is_empty() {
                    datums.push(&[]);
                }
                datums.shrink_to_fit();
                Interpretation::Datums(Arc::new(datums))
            }
        };
        Column {
            class: self.class,
            row_count,
            bounds,
            codes: Codes::encode(&self.integers, bounds),
            validity,
            interpretation,
            has_external_datums: self.has_external_datums,
        }
    }

    /// Tells whether integers with `interpretation` can be appended as they are. A builder without
    /// a scale takes that of integers that `has_values`.
    #[inline]
    fn try_adopt(&mut self, interpretation: &Interpretation, has_values: bool) -> bool {
        match (interpretation, &mut self.state) {
            (Interpretation::Word, State::Words) => true,
            (&Interpretation::Scaled { scale }, State::Scaled { scale: own_scale }) => {
                if has_values {
                    own_scale.get_or_insert(scale);
                }
                *own_scale == Some(scale)
            }
            _ => false,
        }
    }

    /// Records the NULLs among `rows`, whose integers the caller appends next.
    fn append_null_rows(&mut self, validity: &Bitmap, rows: Range<usize>) {
        let first_row = self.integers.len();
        let null_rows = (rows.enumerate()).filter(|&(_, row)| !validity.get(row));
        (self.null_rows).extend(null_rows.map(|(offset, _)| (first_row + offset) as u32));
    }

    /// Looks up each dictionary entry once instead of once for each row. `None` is NULL.
    fn append_dictionary_entries(
        &mut self,
        dictionary: &DatumList,
        entries: impl Iterator<Item = Option<i64>>,
    ) {
        let mut integers_by_entry = vec![None; dictionary.len()];
        for entry in entries {
            let Some(entry) = entry else {
                self.push_null();
                continue;
            };
            match &mut integers_by_entry[entry as usize] {
                Some(integer) => self.integers.push(*integer),
                unmapped => {
                    self.push_list_entry(dictionary.get(entry as usize));
                    *unmapped = self.integers.last().copied();
                }
            }
        }
    }

    #[inline]
    fn try_push_scaled(&mut self, mantissa: i64, value_scale: u16) -> bool {
        let is_uniform = value_scale <= MAX_SCALE
            && match &mut self.state {
                State::Scaled { scale } => *scale.get_or_insert(value_scale) == value_scale,
                _ => false,
            };
        if is_uniform {
            self.integers.push(mantissa);
        }
        is_uniform
    }

    fn push_list_entry(&mut self, datum: &[u8]) {
        if let State::Scaled { scale } = self.state {
            self.convert_scaled_to_datums(scale.unwrap_or(0));
        }
        let State::Datums {
            datums,
            is_deduplicating,
        } = &mut self.state
        else {
            panic!("a pass-by-reference datum cannot have the Word class");
        };
        let index = if *is_deduplicating {
            datums.intern(datum)
        } else {
            datums.push_unindexed(datum)
        };
        self.integers.push(index as i64);
        *is_deduplicating &= index < self.probe_size || index * 2 < self.integers.len();
        self.has_external_datums |= self.class != StorageClass::FixedBytes && is_external(datum);
    }

    #[cold]
    fn convert_scaled_to_datums(&mut self, scale: u16) {
        let mantissas = std::mem::take(&mut self.integers);
        let mut null_rows = std::mem::take(&mut self.null_rows).into_iter().peekable();
        self.state = State::create_dictionary();
        for (row, mantissa) in mantissas.into_iter().enumerate() {
            match null_rows.next_if_eq(&(row as u32)) {
                Some(_) => self.push_null(),
                None => self.push_scaled_numeric(mantissa, scale),
            }
        }
    }

    /// Gives NULL rows the integer of a valid row, so that they do not widen the bounds, and
    /// returns the validity bitmap.
    fn replace_null_placeholders(&mut self) -> Option<Bitmap> {
        if self.null_rows.is_empty() {
            return None;
        }
        let mut validity = Bitmap::new(self.integers.len(), true);
        for &row in &self.null_rows {
            validity.set(row as usize, false);
        }
        let replacement = validity
            .iter_ones()
            .next()
            .map_or(0, |row| self.integers[row]);
        for &row in &self.null_rows {
            self.integers[row as usize] = replacement;
        }
        Some(validity)
    }
}
