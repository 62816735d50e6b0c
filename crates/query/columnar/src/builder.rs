//! Builds a column and chooses its encoding.

use std::ops::Range;
use std::sync::Arc;

use lakeshared_pgformat::varlena::is_external;
use lakeshared_types::Datum;

use crate::{
    Bitmap, Bounds, Codes, Column, DatumList, Interner, Interpretation, MAX_SCALE, MixedScales,
    StorageClass, Value,
};

/// The builder stops deduplicating datums once there are this many distinct ones and they make up
/// more than half of the rows.
const DICTIONARY_PROBE_SIZE: usize = 8192;

/// The corresponding limit for short-lived columns, whose dictionaries have less time to pay off.
const TEMPORARY_PROBE_SIZE: usize = 512;

/// A stored column always deduplicates a longer datum. It can be a default, which every row repeats.
const MAX_DUPLICATED_DATUM_BYTES: usize = 128;
/// The corresponding limit for short-lived columns.
const TEMPORARY_DUPLICATED_DATUM_BYTES: usize = 1024;

/// A short-lived column refers to a dictionary of at most this many entries instead of interning
/// them again, unless the dictionary exceeds `MAX_SHARED_BYTES_PER_ROW`.
const MAX_SHARED_ENTRY_COUNT: usize = 8192;
const MAX_SHARED_BYTES_PER_ROW: usize = 16;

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
    MixedScales(MixedScales),
    Datums {
        datums: Interner,
        is_deduplicating: bool,
    },
    /// All rows so far refer to this dictionary of another column.
    SharedDatums(Arc<DatumList>),
}

impl State {
    fn create_dictionary() -> State {
        State::Datums {
            datums: Interner::default(),
            is_deduplicating: true,
        }
    }
}

/// Returns each of `integers`, or `None` for a NULL row.
fn mask_nulls<'a>(
    integers: &'a [i64],
    validity: Option<&'a Bitmap>,
) -> impl Iterator<Item = Option<i64>> + 'a {
    let is_valid = move |row| validity.is_none_or(|valid| valid.get(row));
    (integers.iter().enumerate()).map(move |(row, &integer)| is_valid(row).then_some(integer))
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

    /// Makes room for `row_count` more rows.
    pub fn reserve_rows(&mut self, row_count: usize) {
        self.integers.reserve(row_count);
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
            State::MixedScales(layout) => layout.get_value(integer),
            State::Datums { datums, .. } => Value::Bytes(datums.as_list().get(integer as usize)),
            State::SharedDatums(datums) => Value::Bytes(datums.get(integer as usize)),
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
        if matches!(self.state, State::Scaled { .. } | State::MixedScales(_))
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
        self.copy_shared_datums();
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
            let first_entry = column.bounds.min as usize;
            if !matches!((&column.codes, &column.validity), (Codes::Sequence, None))
                || !self.try_copy_datums(
                    &column.interpretation,
                    first_entry.wrapping_add(rows.start),
                    rows.len(),
                )
            {
                self.append_rows(column, rows);
            }
            return;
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
        let entries = mask_nulls(integers, validity);
        match (interpretation, &self.state) {
            (Interpretation::Datums(dictionary), State::Datums { .. })
                if dictionary.len() <= integers.len() / 2 =>
            {
                self.append_dictionary_entries(dictionary, entries)
            }
            (Interpretation::Datums(_), _) if validity.is_none() => {
                // The builder can stop deduplicating within a long run.
                let runs = integers.chunk_by(|left, right| left + 1 == *right);
                for run in runs.flat_map(|run| run.chunks(TEMPORARY_PROBE_SIZE / 2)) {
                    if !self.try_copy_datums(interpretation, run[0] as usize, run.len()) {
                        (run.iter())
                            .for_each(|&entry| self.push_value(interpretation.get_value(entry)));
                    }
                }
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
        if let State::SharedDatums(datums) = &self.state
            && (datums.get_byte_size() > row_count * MAX_SHARED_BYTES_PER_ROW
                || datums.iter().any(is_external))
        {
            self.copy_shared_datums();
        }
        let validity = self.replace_null_placeholders();
        let bounds = Bounds::from_values(&self.integers);
        let interpretation = match self.state {
            State::Words => Interpretation::Word,
            State::Scaled { scale } => Interpretation::Scaled {
                scale: scale.unwrap_or(0),
            },
            State::MixedScales(layout) => Interpretation::MixedScales(layout),
            State::SharedDatums(datums) => Interpretation::Datums(datums),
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
            has_compressed_datums: false,
        }
        .detect_compressed_datums()
    }

    /// Tells whether integers with `interpretation` can be appended as they are. A builder without
    /// a scale or a dictionary takes that of integers that `has_values`.
    #[inline]
    fn try_adopt(&mut self, interpretation: &Interpretation, has_values: bool) -> bool {
        match (interpretation, &mut self.state) {
            (Interpretation::Word, State::Words) => true,
            (Interpretation::MixedScales(layout), State::MixedScales(own_layout)) => {
                layout == own_layout
            }
            (&Interpretation::Scaled { scale }, State::Scaled { scale: own_scale }) => {
                if has_values {
                    own_scale.get_or_insert(scale);
                }
                *own_scale == Some(scale)
            }
            (Interpretation::Datums(datums), State::SharedDatums(own_datums))
                if Arc::ptr_eq(datums, own_datums) =>
            {
                true
            }
            (Interpretation::Datums(datums), State::Datums { .. })
                if has_values
                    && self.integers.is_empty()
                    && self.probe_size == TEMPORARY_PROBE_SIZE
                    && datums.len() <= MAX_SHARED_ENTRY_COUNT =>
            {
                self.state = State::SharedDatums(datums.clone());
                true
            }
            _ => {
                self.copy_shared_datums();
                false
            }
        }
    }

    /// Appends `count` consecutive entries of a datum list in one step, unless one needs deduplication.
    #[inline]
    fn try_copy_datums(
        &mut self,
        interpretation: &Interpretation,
        first_entry: usize,
        count: usize,
    ) -> bool {
        let (
            Interpretation::Datums(source),
            State::Datums {
                datums,
                is_deduplicating: false,
            },
            2..,
        ) = (interpretation, &mut self.state, count)
        else {
            return false;
        };
        let (entries, can_be_external) = (
            first_entry..first_entry + count,
            self.class != StorageClass::FixedBytes,
        );
        let is_special = |datum: &[u8]| {
            datum.len() > MAX_DUPLICATED_DATUM_BYTES || (can_be_external && is_external(datum))
        };
        if entries.clone().any(|entry| is_special(source.get(entry))) {
            return false;
        }
        let first_index = datums.as_list().len() as i64;
        datums.append_unindexed(source, entries);
        self.integers
            .extend(first_index..first_index + count as i64);
        true
    }

    /// Replaces any shared dictionary by one of the builder's own.
    fn copy_shared_datums(&mut self) {
        let State::SharedDatums(datums) = &self.state else {
            return;
        };
        let (datums, validity) = (datums.clone(), self.replace_null_placeholders());
        let integers = Vec::with_capacity(self.integers.capacity());
        let integers = std::mem::replace(&mut self.integers, integers);
        (self.state, self.null_rows) = (State::create_dictionary(), Vec::new());
        self.append_dictionary_entries(&datums, mask_nulls(&integers, validity.as_ref()));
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
        is_uniform || self.try_push_mixed(mantissa, value_scale).is_some()
    }

    /// Encodes the earlier rows again if the largest scale rises, which happens at most 19 times.
    fn try_push_mixed(&mut self, mantissa: i64, value_scale: u16) -> Option<()> {
        let (State::Scaled { scale: Some(scale) } | State::MixedScales(MixedScales { scale })) =
            self.state
        else {
            return None;
        };
        let layout = MixedScales {
            scale: scale.max(value_scale),
        };
        let integer = layout.encode_value(mantissa, value_scale)?;
        if !matches!(self.state, State::MixedScales(own_layout) if own_layout == layout) {
            let encode_row = |row| {
                let (mantissa, display_scale) = self.get_value(row).to_scaled()?;
                layout.encode_value(mantissa, display_scale)
            };
            self.integers = (0..self.integers.len())
                .map(encode_row)
                .collect::<Option<_>>()?;
            self.state = State::MixedScales(layout);
        }
        self.integers.push(integer);
        Some(())
    }

    fn push_list_entry(&mut self, datum: &[u8]) {
        match self.state {
            State::Scaled { scale } => self.convert_to_datums(&Interpretation::Scaled {
                scale: scale.unwrap_or(0),
            }),
            State::MixedScales(layout) => {
                self.convert_to_datums(&Interpretation::MixedScales(layout))
            }
            State::SharedDatums(_) => self.copy_shared_datums(),
            State::Words | State::Datums { .. } => {}
        }
        let State::Datums {
            datums,
            is_deduplicating,
        } = &mut self.state
        else {
            panic!("a pass-by-reference datum cannot have the Word class");
        };
        let max_duplicated_bytes = match self.probe_size {
            TEMPORARY_PROBE_SIZE => TEMPORARY_DUPLICATED_DATUM_BYTES,
            _ => MAX_DUPLICATED_DATUM_BYTES,
        };
        let index = if *is_deduplicating || datum.len() > max_duplicated_bytes {
            datums.intern(datum)
        } else {
            datums.push_unindexed(datum)
        };
        self.integers.push(index as i64);
        *is_deduplicating &= index < self.probe_size || index * 2 < self.integers.len();
        self.has_external_datums |= self.class != StorageClass::FixedBytes && is_external(datum);
    }

    #[cold]
    fn convert_to_datums(&mut self, interpretation: &Interpretation) {
        let integers = std::mem::take(&mut self.integers);
        let mut null_rows = std::mem::take(&mut self.null_rows).into_iter().peekable();
        self.state = State::create_dictionary();
        for (row, integer) in integers.into_iter().enumerate() {
            match null_rows.next_if_eq(&(row as u32)) {
                Some(_) => self.push_null(),
                None => self.push_value(interpretation.get_value(integer)),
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
