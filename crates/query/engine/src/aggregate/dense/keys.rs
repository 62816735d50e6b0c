//! Numbers the combinations of key values.

use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::{
    Bitmap, Bounds, Column, ColumnBuilder, DatumList, Interner, Interpretation, Value,
};
use lakeshared_expression::kernels::{build_mask, map_values, subtract_rows};
use lakeshared_expression::scalar::Operand;
use lakeshared_expression::value::get_storage_class;
use lakeshared_expression::vector::Vector;
use lakeshared_plan::DataType;

/// Interning a dictionary pays only if it has at most this many entries for each row of a batch.
const MAX_ENTRIES_PER_ROW: usize = 2;
const MAX_INTERNER_BYTES: usize = 1 << 20;

/// A space of up to this many groups can grow by any factor to cover a new batch.
const SMALL_GROUP_COUNT: usize = 4096;

/// What the integers of a key mean.
#[derive(Clone, Copy, PartialEq, Eq)]
enum KeyKind {
    Word,
    Scaled(u16),
    Interned,
}

/// Gives each datum of one key the same integer in all dictionaries. Equal values with different
/// datums stay apart, and a later merge combines them.
pub struct KeyTranslator {
    data_type: DataType,
    interner: Interner,
    /// The latest dictionary, and the integer of each of its entries.
    cached: Option<(Arc<DatumList>, Arc<[u32]>)>,
}

/// One key in one batch.
pub struct KeyInput<'a> {
    pub operand: Operand<'a>,
    /// The key's integer for each integer of `operand`, if they differ.
    pub translation: Option<Arc<[u32]>>,
    /// The selected rows that are NULL, if there are any.
    pub null_rows: Option<Bitmap>,
    /// `None` if all selected rows are NULL.
    values: Option<(KeyKind, Bounds)>,
}

impl KeyInput<'_> {
    pub fn count_values(&self) -> usize {
        (self.values).map_or(0, |(_, bounds)| {
            bounds.get_span().saturating_add(1) as usize
        })
    }

    /// Returns the integer of all rows that are not NULL, if they have only one.
    pub fn get_constant(&self) -> Option<i64> {
        let (_, bounds) = self.values?;
        (bounds.min == bounds.max).then_some(bounds.min)
    }
}

impl KeyTranslator {
    pub fn new(data_type: DataType) -> KeyTranslator {
        KeyTranslator {
            data_type,
            interner: Interner::default(),
            cached: None,
        }
    }

    /// Returns `None` if the values have no suitable integers.
    pub fn translate<'a>(
        &mut self,
        operand: Operand<'a>,
        selection: &Bitmap,
    ) -> Option<KeyInput<'a>> {
        let null_rows = (operand.get_validity())
            .map(|validity| subtract_rows(selection, &validity))
            .filter(Bitmap::has_ones);
        let mut translation = None;
        let values = match operand.get_encoding() {
            _ if null_rows.as_ref() == Some(selection) => None,
            _ if operand.has_display_scales() => return None,
            (_, Interpretation::MixedScales(_)) => return None,
            (bounds, Interpretation::Word) => Some((KeyKind::Word, bounds)),
            (bounds, &Interpretation::Scaled { scale }) => Some((KeyKind::Scaled(scale), bounds)),
            (bounds, Interpretation::Datums(dictionary)) => {
                let integers = self.intern_dictionary(dictionary, selection.len())?;
                let used = &integers[bounds.min as usize..=bounds.max as usize];
                let (min, max) = (*used.iter().min()?, *used.iter().max()?);
                let is_identity = used
                    .iter()
                    .copied()
                    .eq(bounds.min as u32..=bounds.max as u32);
                translation = (!is_identity).then_some(integers);
                Some((KeyKind::Interned, Bounds::new(min.into(), max.into())))
            }
        };
        Some(KeyInput {
            operand,
            translation,
            null_rows,
            values,
        })
    }

    /// Like `translate`, for `indexes` into `words`.
    pub fn translate_words<'a>(
        &mut self,
        indexes: Vector,
        words: &[i64],
        selection: &Bitmap,
    ) -> Option<KeyInput<'a>> {
        let mut dictionary = DatumList::default();
        for word in words {
            dictionary.push(&word.to_ne_bytes());
        }
        let vector = Vector {
            interpretation: Interpretation::Datums(Arc::new(dictionary)),
            ..indexes
        };
        self.translate(Operand::Decoded(Rc::new(vector)), selection)
    }

    fn get_value(&self, integer: i64) -> Value<'_> {
        let bytes = self.interner.as_list().get(integer as usize);
        match self.data_type.is_by_value() {
            true => Value::Word(bytemuck::pod_read_unaligned(bytes)),
            false => Value::Bytes(bytes),
        }
    }

    fn intern_dictionary(
        &mut self,
        dictionary: &Arc<DatumList>,
        row_count: usize,
    ) -> Option<Arc<[u32]>> {
        if dictionary.len() > row_count * MAX_ENTRIES_PER_ROW {
            return None;
        }
        if let Some((cached, integers)) = &self.cached
            && Arc::ptr_eq(cached, dictionary)
        {
            return Some(integers.clone());
        }
        if self.interner.get_byte_size() + dictionary.get_byte_size() > MAX_INTERNER_BYTES {
            return None;
        }
        let intern = |datum| self.interner.intern(datum) as u32;
        let integers: Arc<[u32]> = dictionary.iter().map(intern).collect();
        self.cached = Some((dictionary.clone(), integers.clone()));
        Some(integers)
    }
}

/// The values of one key. Their positions are their offsets in the bounds, and NULL comes last.
#[derive(Clone, Copy)]
pub struct Dimension {
    values: Option<(KeyKind, Bounds)>,
    has_null: bool,
}

impl Dimension {
    fn from_input(input: &KeyInput<'_>) -> Dimension {
        Dimension {
            values: input.values,
            has_null: input.null_rows.is_some(),
        }
    }

    /// Returns the integer at position 0.
    pub fn get_min(self) -> i64 {
        self.values.map_or(0, |(_, bounds)| bounds.min)
    }

    pub fn get_size(self) -> usize {
        let count_values =
            |(_, bounds): (_, Bounds)| (bounds.get_span() as usize).saturating_add(1);
        (self.values.map_or(0, count_values)).saturating_add(self.has_null.into())
    }

    fn covers(self, other: Dimension) -> bool {
        let covers_values = other.values.is_none_or(|(other_kind, other_bounds)| {
            (self.values)
                .is_some_and(|(kind, bounds)| kind == other_kind && bounds.contains(other_bounds))
        });
        covers_values && self.has_null >= other.has_null
    }

    /// Covers `other` and, if the kinds agree, `self`. A side that grows gets a margin, because
    /// bounds differ slightly between morsels.
    fn extend(self, other: Dimension) -> Dimension {
        let values = match (self.values, other.values) {
            (Some((kind, bounds)), Some((other_kind, other_bounds))) if kind == other_kind => {
                let mut union = bounds.union(other_bounds);
                let margin = (union.get_span() / 16) as i64;
                if union.min < bounds.min {
                    union.min = union.min.saturating_sub(margin);
                }
                if union.max > bounds.max {
                    union.max = union.max.saturating_add(margin);
                }
                Some((kind, union))
            }
            (values, other_values) => other_values.or(values),
        };
        Dimension {
            values,
            has_null: self.has_null || other.has_null,
        }
    }

    fn build_column(self, positions: &[u32], translator: &KeyTranslator) -> Column {
        let null_position = (self.get_size() - 1) as u32;
        let validity =
            (self.has_null).then(|| build_mask(positions, |position| position != null_position));
        let min = self.get_min();
        let get_integer = move |position: u32| min.wrapping_add(position.into());
        let scale = match self.values {
            Some((KeyKind::Word, _)) => None,
            Some((KeyKind::Scaled(scale), _)) => Some(scale),
            Some((KeyKind::Interned, _)) if positions.len() > 2 * self.get_size() => {
                // The positions in the margin of an extended dimension have no value.
                let mut all_positions = vec![positions[0]; self.get_size()];
                for &position in positions {
                    all_positions[position as usize] = position;
                }
                return self
                    .build_column(&all_positions, translator)
                    .select_rows(positions);
            }
            Some((KeyKind::Interned, _)) | None => {
                let mut builder = ColumnBuilder::new(get_storage_class(translator.data_type));
                for &position in positions {
                    builder.push_value(match self.has_null && position == null_position {
                        true => Value::Null,
                        false => translator.get_value(get_integer(position)),
                    });
                }
                return builder.finish();
            }
        };
        let max_position = null_position - u32::from(self.has_null);
        let integers = map_values(positions, move |position| {
            get_integer(position.min(max_position))
        });
        Column::from_integers(&integers, scale, validity)
    }
}

/// A group's number has the position of each key as a digit, the first key's being the lowest.
pub struct KeySpace {
    pub dimensions: Vec<Dimension>,
}

impl KeySpace {
    /// Returns a space for `inputs` with at most `max_group_count` groups. It also covers
    /// `previous`, unless the keys seem to move with the scan, as identifiers do.
    pub fn choose(
        previous: Option<&KeySpace>,
        inputs: &[KeyInput<'_>],
        max_group_count: usize,
    ) -> Option<KeySpace> {
        let needed = KeySpace {
            dimensions: inputs.iter().map(Dimension::from_input).collect(),
        };
        let extend = |previous: &KeySpace| KeySpace {
            dimensions: (previous.dimensions.iter().zip(&needed.dimensions))
                .map(|(previous, &needed)| previous.extend(needed))
                .collect(),
        };
        let extension_limit = SMALL_GROUP_COUNT.max(needed.count_groups().saturating_mul(2));
        let extended = previous.map(extend);
        let extended = extended.filter(|space| space.count_groups() <= extension_limit);
        (extended.into_iter().chain([needed])).find(|space| space.count_groups() <= max_group_count)
    }

    pub fn count_groups(&self) -> usize {
        (self.dimensions.iter()).fold(1, |count, dimension| {
            count.saturating_mul(dimension.get_size())
        })
    }

    pub fn covers(&self, inputs: &[KeyInput<'_>]) -> bool {
        (self.dimensions.iter().zip(inputs))
            .all(|(dimension, input)| dimension.covers(Dimension::from_input(input)))
    }

    /// Returns the keys of `groups`.
    pub fn build_columns(&self, groups: &[u32], translators: &[KeyTranslator]) -> Vec<Column> {
        if let ([dimension], [translator]) = (self.dimensions.as_slice(), translators) {
            return vec![dimension.build_column(groups, translator)];
        }
        let mut stride = 1;
        let build_column = |(dimension, translator): (&Dimension, _)| {
            let size = dimension.get_size() as u32;
            let positions = map_values(groups, move |group| group / stride % size);
            stride *= size;
            dimension.build_column(&positions, translator)
        };
        (self.dimensions.iter().zip(translators).map(build_column)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interned_key_omits_the_margin_of_its_dimension() {
        let mut translator = KeyTranslator::new(DataType::Uuid);
        for byte in 0..2 {
            translator.interner.intern(&[byte; 16]);
        }
        let dimension = Dimension {
            values: Some((KeyKind::Interned, Bounds::new(-1, 2))),
            has_null: true,
        };
        let column = dimension.build_column(&[2, 4, 1].repeat(9), &translator);
        let expected_values = [Value::Bytes(&[1; 16]), Value::Null, Value::Bytes(&[0; 16])];
        assert_eq!([0, 1, 2].map(|row| column.get_value(row)), expected_values);
    }
}
