//! `any_value`: the first input of each group that is not NULL, of any type.

use std::ops::Range;

use lakeshared_columnar::{Bitmap, Column, ColumnBuilder, Value};
use lakeshared_expression::value::get_storage_class;
use lakeshared_expression::vector::Vector;
use lakeshared_plan::DataType;

use super::grouper::GroupIds;

const NO_VALUE: u32 = u32::MAX;

pub struct AnyValues {
    /// The index of each group's value in `values`.
    indexes: Vec<u32>,
    values: ColumnBuilder,
}

impl AnyValues {
    pub fn new(data_type: DataType) -> AnyValues {
        AnyValues {
            indexes: Vec::new(),
            values: ColumnBuilder::new(get_storage_class(data_type)).without_dictionary(),
        }
    }

    pub fn get_byte_size(&self) -> usize {
        self.indexes.capacity() * size_of::<u32>() + self.values.get_byte_size()
    }

    /// None of `rows` is NULL.
    pub fn add_rows(
        &mut self,
        group_count: usize,
        groups: &GroupIds,
        rows: &Bitmap,
        vector: &Vector,
    ) {
        self.indexes.resize(group_count, NO_VALUE);
        for row in rows.iter_ones() {
            let index = &mut self.indexes[groups.get(row)];
            if *index == NO_VALUE {
                *index = self.values.get_row_count() as u32;
                self.values.push_value(vector.get_value(row));
            }
        }
    }

    pub fn build_column(&self, groups: Range<usize>) -> Column {
        let mut builder = ColumnBuilder::with_capacity(self.values.get_class(), groups.len())
            .without_dictionary();
        for group in groups {
            builder.push_value(match self.indexes.get(group) {
                None | Some(&NO_VALUE) => Value::Null,
                Some(&index) => self.values.get_value(index as usize),
            });
        }
        builder.finish()
    }
}
