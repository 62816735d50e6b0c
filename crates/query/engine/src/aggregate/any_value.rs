//! `any_value`: the input of each group that is first in the total order, of any type.

use std::ops::Range;

use lakeshared_columnar::{Bitmap, Column, ColumnBuilder, Value};
use lakeshared_expression::representation::compare_totally;
use lakeshared_expression::value::get_storage_class;
use lakeshared_expression::vector::Vector;
use lakeshared_plan::DataType;

use super::grouper::GroupIds;
use crate::Result;

const NO_VALUE: u32 = u32::MAX;

pub struct AnyValues {
    data_type: DataType,
    /// The index of each group's value in `values`.
    indexes: Vec<u32>,
    values: ColumnBuilder,
}

impl AnyValues {
    pub fn new(data_type: DataType) -> AnyValues {
        AnyValues {
            data_type,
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
    ) -> Result<()> {
        self.indexes.resize(group_count, NO_VALUE);
        groups.visit_new_values(rows, vector, |group, value| {
            let index = &mut self.indexes[group];
            let current = match *index {
                NO_VALUE => Value::Null,
                index => self.values.get_value(index as usize),
            };
            if value != current && compare_totally(self.data_type, value, current)?.is_lt() {
                *index = self.values.get_row_count() as u32;
                self.values.push_value(value);
            }
            Ok(())
        })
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
