//! Gives each group the least representation of a key among its rows, in any order of the rows.

use lakeshared_columnar::{Bitmap, Column, ColumnBuilder};
use lakeshared_expression::batch::BatchColumn;
use lakeshared_expression::representation::{
    Representations, append_with_representation, list_representations,
};
use lakeshared_plan::DataType;

use super::grouper::GroupIds;
use crate::Result;

/// The state of one key. It takes no memory while all rows have the same representation.
pub struct Representatives {
    pub key_index: usize,
    data_type: DataType,
    /// The representation of the first `uniform_slot_count` groups, until `minimums` replaces it.
    uniform_representation: Option<u64>,
    uniform_slot_count: usize,
    minimums: Vec<Option<u64>>,
    /// Whether the first row of some group does not have its minimum.
    needs_replacement: bool,
}

impl Representatives {
    pub fn new(key_index: usize, data_type: DataType) -> Representatives {
        Representatives {
            key_index,
            data_type,
            uniform_representation: None,
            uniform_slot_count: 0,
            minimums: Vec::new(),
            needs_replacement: false,
        }
    }

    pub fn get_byte_size(&self) -> usize {
        self.minimums.capacity() * size_of::<Option<u64>>()
    }

    /// `slot_count` includes the groups of `rows`.
    pub fn add_rows(
        &mut self,
        slot_count: usize,
        groups: &GroupIds,
        rows: &Bitmap,
        key: &BatchColumn<'_>,
    ) -> Result<()> {
        let representations = match list_representations(self.data_type, key, rows)? {
            Representations::Uniform(representation)
                if self.minimums.is_empty()
                    && *self.uniform_representation.get_or_insert(representation)
                        == representation =>
            {
                self.uniform_slot_count = slot_count;
                return Ok(());
            }
            Representations::Uniform(representation) => vec![representation; rows.len()],
            Representations::PerRow(representations) => representations,
        };
        if self.minimums.is_empty() {
            self.minimums = vec![self.uniform_representation; self.uniform_slot_count];
        }
        self.minimums.resize(slot_count, None);
        groups.visit_rows(rows, |row, group| {
            let minimum = &mut self.minimums[group];
            if minimum.is_none_or(|minimum| representations[row] < minimum) {
                std::hint::cold_path();
                self.needs_replacement |= minimum.replace(representations[row]).is_some();
            }
        });
        Ok(())
    }

    /// `first_keys` has the key of the first row of each group from `first_group` on. Returns the
    /// representatives of these groups, or `None` if they are those keys.
    pub fn replace_keys(&self, first_keys: &Column, first_group: usize) -> Result<Option<Column>> {
        if !self.needs_replacement {
            return Ok(None);
        }
        let mut builder = ColumnBuilder::new_temporary(first_keys.get_class());
        for row in 0..first_keys.get_row_count() {
            let minimum = self.minimums[first_group + row].expect("each group has a row");
            let key = first_keys.get_value(row);
            append_with_representation(self.data_type, key, minimum, &mut builder)?;
        }
        Ok(Some(builder.finish()))
    }
}
