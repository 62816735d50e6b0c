//! The states of each [`FoldFunction`].

use lakeshared_columnar::{Bitmap, ColumnBuilder, Value};
use lakeshared_expression::vector::Vector;
use lakeshared_plan::{FoldFunction, ScanError};

use super::grouper::GroupIds;
use crate::Result;

/// One process finishes a group, so a larger one gains nothing over the row path.
const MAX_CONCATENATED_BYTES: usize = 32 << 20;

pub enum FoldStates {
    Bits(FoldFunction, Vec<i64>),
    Concatenations {
        states: Vec<Vec<u8>>,
        byte_count: usize,
    },
}

impl FoldStates {
    pub fn new(function: FoldFunction) -> FoldStates {
        match function {
            FoldFunction::Concatenate => FoldStates::Concatenations {
                states: Vec::new(),
                byte_count: 0,
            },
            _ => FoldStates::Bits(function, Vec::new()),
        }
    }

    pub fn get_byte_size(&self) -> usize {
        match self {
            FoldStates::Bits(_, states) => states.capacity() * size_of::<i64>(),
            FoldStates::Concatenations { states, byte_count } => {
                states.capacity() * size_of::<Vec<u8>>() + 2 * byte_count
            }
        }
    }

    /// None of `rows` is NULL.
    pub fn add_rows(
        &mut self,
        group_count: usize,
        groups: &GroupIds,
        rows: &Bitmap,
        vector: &Vector,
    ) -> Result<()> {
        let words = &vector.values;
        let get_bytes = |row: usize| match vector.interpretation.get_value(words[row]) {
            Value::Bytes(bytes) => bytes,
            _ => &[],
        };
        let mut result = Ok(());
        match self {
            FoldStates::Bits(function, states) => {
                states.resize(
                    group_count,
                    if *function == FoldFunction::BitAnd {
                        -1
                    } else {
                        0
                    },
                );
                match function {
                    FoldFunction::BitAnd => {
                        groups.visit_rows(rows, |row, group| states[group] &= words[row])
                    }
                    FoldFunction::BitOr => {
                        groups.visit_rows(rows, |row, group| states[group] |= words[row])
                    }
                    _ => groups.visit_rows(rows, |row, group| states[group] ^= words[row]),
                }
            }
            FoldStates::Concatenations { states, byte_count } => {
                states.resize(group_count, Vec::new());
                groups.visit_rows(rows, |row, group| {
                    states[group].extend_from_slice(get_bytes(row));
                    *byte_count += get_bytes(row).len();
                    if states[group].len() > MAX_CONCATENATED_BYTES {
                        result = Err(ScanError::Refused(format!(
                            "the values of one group exceed {MAX_CONCATENATED_BYTES} bytes"
                        )));
                    }
                });
            }
        }
        result
    }

    /// `group` has at least one input.
    pub fn append_result(&self, group: usize, builder: &mut ColumnBuilder) {
        match self {
            FoldStates::Bits(_, states) => builder.push_word(states[group]),
            FoldStates::Concatenations { states, .. } => builder.push_datum_bytes(&states[group]),
        }
    }
}
