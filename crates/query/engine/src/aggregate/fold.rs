//! The states of each [`FoldFunction`].

use lakeshared_columnar::{Bitmap, ColumnBuilder, Value};
use lakeshared_expression::error::create_invalid_data_error;
use lakeshared_expression::vector::Vector;
use lakeshared_plan::{FoldFunction, ScanError};
use lakeshared_types::type_oids::FLOAT8;

use super::grouper::GroupIds;
use crate::Result;

/// One process finishes a group, so a larger one gains nothing over the row path.
const MAX_CONCATENATED_BYTES: usize = 32 << 20;

/// The varlena header, dimension count, data offset, element type, length and lower bound.
const ARRAY_HEADER: [u32; 6] = [
    (24 + size_of::<Regression>() as u32) << 2,
    1,
    0,
    FLOAT8,
    6,
    1,
];

/// N, Sx, Sxx, Sy, Syy and Sxy, where the second-order sums are of deviations from the means.
type Regression = [f64; 6];

pub enum FoldStates {
    Bits(FoldFunction, Vec<i64>),
    Concatenations {
        states: Vec<Vec<u8>>,
        byte_count: usize,
    },
    Regressions(Vec<Regression>),
}

impl FoldStates {
    pub fn new(function: FoldFunction) -> FoldStates {
        match function {
            FoldFunction::Concatenate => FoldStates::Concatenations {
                states: Vec::new(),
                byte_count: 0,
            },
            FoldFunction::Regression => FoldStates::Regressions(Vec::new()),
            _ => FoldStates::Bits(function, Vec::new()),
        }
    }

    pub fn get_byte_size(&self) -> usize {
        match self {
            FoldStates::Bits(_, states) => states.capacity() * size_of::<i64>(),
            FoldStates::Concatenations { states, byte_count } => {
                states.capacity() * size_of::<Vec<u8>>() + 2 * byte_count
            }
            FoldStates::Regressions(states) => states.capacity() * size_of::<Regression>(),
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
            FoldStates::Regressions(states) => {
                states.resize(group_count, Regression::default());
                groups.visit_rows(rows, |row, group| {
                    let bytes = get_bytes(row);
                    if let Ok(point) = bytemuck::try_pod_read_unaligned(bytes) {
                        return add_point(&mut states[group], point);
                    }
                    match bytes
                        .get(size_of_val(&ARRAY_HEADER)..)
                        .map(bytemuck::try_pod_read_unaligned)
                    {
                        Some(Ok(state)) => merge_regression(&mut states[group], state),
                        _ => {
                            result =
                                Err(create_invalid_data_error("a regression state is malformed"))
                        }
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
            FoldStates::Regressions(states) => builder.push_datum_bytes(
                &[
                    bytemuck::bytes_of(&ARRAY_HEADER),
                    bytemuck::bytes_of(&states[group]),
                ]
                .concat(),
            ),
        }
    }
}

/// The update of Youngs and Cramer, as in `float8_regr_accum`.
#[inline(always)]
fn add_point(state: &mut Regression, [y, x]: [f64; 2]) {
    let [count, sum_x, sum_xx, sum_y, sum_yy, sum_xy] = state;
    let old_count = *count;
    (*count, *sum_x, *sum_y) = (old_count + 1.0, *sum_x + x, *sum_y + y);
    // The first point has the deviation 0, or NaN if it is not finite.
    let (deviation_x, deviation_y) = (x * *count - *sum_x, y * *count - *sum_y);
    let weight = 1.0 / (*count * old_count.max(1.0));
    *sum_xx += deviation_x * deviation_x * weight;
    *sum_yy += deviation_y * deviation_y * weight;
    *sum_xy += deviation_x * deviation_y * weight;
}

/// Like `float8_regr_combine`. `other` has at least one point.
fn merge_regression(state: &mut Regression, other: Regression) {
    if state[0] == 0.0 {
        *state = other;
        return;
    }
    let [distance_x, distance_y] =
        [1, 3].map(|index| state[index] / state[0] - other[index] / other[0]);
    let weight = state[0] * other[0] / (state[0] + other[0]);
    let corrections = [
        0.0,
        0.0,
        distance_x * distance_x,
        0.0,
        distance_y * distance_y,
        distance_x * distance_y,
    ];
    for ((sum, other_sum), correction) in state.iter_mut().zip(other).zip(corrections) {
        *sum += other_sum + correction * weight;
    }
}
