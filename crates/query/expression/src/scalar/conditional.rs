//! `CASE`, `COALESCE`, `GREATEST` and `LEAST`.

use std::ops::Deref;
use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, ColumnBuilder, DatumList, Interpretation, StorageClass};
use lakeshared_plan::{ComparisonOperator, DataType};

use super::decimal::compare_decimals;
use super::predicate::compare_vectors;
use super::value_test::ValueTest;
use super::{Operand, Predicate, Scalar, ScalarKind};
use crate::Result;
use crate::batch::Batch;
use crate::decimal::{Decimals, WideDecimals};
use crate::kernels::{blend_values, fill_masked, intersect_validity, map_values, subtract_rows};
use crate::vector::{Rows, Vector};

/// An expression that chooses one of its alternatives for each row.
#[derive(Debug)]
pub enum Conditional {
    Case {
        branches: Vec<(Predicate, Scalar)>,
        otherwise: Box<Scalar>,
    },
    Coalesce(Vec<Scalar>),
    /// An operand replaces the best earlier one unless `earlier operator operand` is true.
    Extremum {
        operator: ComparisonOperator,
        operands: Vec<Scalar>,
    },
}

impl Conditional {
    pub fn list_results(&self) -> impl Iterator<Item = &Scalar> {
        let (branches, others) = match self {
            Conditional::Case {
                branches,
                otherwise,
            } => (&branches[..], std::slice::from_ref(&**otherwise)),
            Conditional::Coalesce(operands) | Conditional::Extremum { operands, .. } => {
                (&[][..], &operands[..])
            }
        };
        branches.iter().map(|(_, result)| result).chain(others)
    }
}

/// The part of a result that one alternative provides.
struct Piece<'a> {
    /// The rows that take their value from `vector`. They are not NULL.
    rows: Bitmap,
    vector: PieceVector<'a>,
}

enum PieceVector<'a> {
    /// A single row, which applies to all rows of the piece. It is borrowed, because all threads
    /// would contend for the reference count of its dictionary.
    Constant(&'a Vector),
    Computed(Rc<Vector>),
}

impl Deref for PieceVector<'_> {
    type Target = Vector;

    fn deref(&self) -> &Vector {
        match self {
            PieceVector::Constant(vector) => vector,
            PieceVector::Computed(vector) => vector,
        }
    }
}

impl Piece<'_> {
    fn get_source_row(&self, row: usize) -> usize {
        row.min(self.vector.values.len() - 1)
    }

    fn copy_rows(&self, source: &[i64], target: &mut [i64]) {
        match source {
            &[constant] => fill_masked(target, &self.rows, true, constant),
            _ => blend_values(target, source, &self.rows),
        }
    }
}

/// The disjoint parts of a result.
struct Pieces<'a> {
    narrow: Vec<Piece<'a>>,
    wide: Vec<(Bitmap, WideDecimals)>,
    /// The rows of all pieces.
    valid_rows: Bitmap,
}

/// `data_type` is not `Numeric`.
pub fn evaluate_vector(
    conditional: &Conditional,
    data_type: DataType,
    batch: &Batch<'_>,
    active: &Bitmap,
) -> Result<Rc<Vector>> {
    let Conditional::Extremum { operator, operands } = conditional else {
        return Pieces::evaluate(conditional, batch, active)?.merge_vectors(data_type, active);
    };
    operands[1..]
        .iter()
        .try_fold(operands[0].evaluate(batch, active)?, |best, operand| {
            let candidate = operand.evaluate(batch, active)?;
            let kept_rows = compare_vectors(
                *operator,
                data_type,
                (best.clone(), candidate.clone()),
                active,
            )?
            .true_rows;
            let mut pieces = Pieces::new(active.len());
            pieces.add_vector(candidate, &subtract_rows(active, &kept_rows));
            pieces.add_vector(best, &subtract_rows(active, &pieces.valid_rows));
            pieces.merge_vectors(data_type, active)
        })
}

pub fn evaluate_decimals(
    conditional: &Conditional,
    batch: &Batch<'_>,
    active: &Bitmap,
) -> Result<Decimals> {
    let Conditional::Extremum { operator, operands } = conditional else {
        return Ok(Pieces::evaluate(conditional, batch, active)?.merge_decimals(active));
    };
    operands[1..].iter().try_fold(
        operands[0].evaluate_decimals(batch, active)?,
        |best, operand| {
            let mut pieces = Pieces::new(active.len());
            if let (Decimals::Narrow(vector), Some(constant)) = (&best, operand.as_constant())
                && constant.is_valid(0)
            {
                let test = ValueTest::Compare {
                    operator: *operator,
                    constant: constant.get_value(0).to_datum(),
                };
                let kept_rows = test
                    .evaluate(DataType::Numeric, &Operand::Decoded(vector.clone()), active)?
                    .true_rows;
                pieces.add_scalar(operand, batch, &subtract_rows(active, &kept_rows))?;
            } else {
                let candidate = operand.evaluate_decimals(batch, active)?;
                let kept_rows =
                    compare_decimals(*operator, best.clone(), candidate.clone(), active);
                pieces.add_decimals(candidate, &subtract_rows(active, &kept_rows));
            }
            pieces.add_decimals(best, &subtract_rows(active, &pieces.valid_rows));
            Ok(pieces.merge_decimals(active))
        },
    )
}

impl<'a> Pieces<'a> {
    fn new(row_count: usize) -> Pieces<'a> {
        Pieces {
            narrow: Vec::new(),
            wide: Vec::new(),
            valid_rows: Bitmap::new(row_count, false),
        }
    }

    /// Evaluates each alternative of `CASE` or `COALESCE` for the rows that reach it.
    fn evaluate(
        conditional: &'a Conditional,
        batch: &Batch<'_>,
        active: &Bitmap,
    ) -> Result<Pieces<'a>> {
        let (mut pieces, mut remaining_rows) = (Pieces::new(active.len()), active.clone());
        let Conditional::Case {
            branches,
            otherwise,
        } = conditional
        else {
            for operand in conditional.list_results() {
                pieces.add_scalar(operand, batch, &subtract_rows(active, &pieces.valid_rows))?;
            }
            return Ok(pieces);
        };
        for (condition, result) in branches {
            if !remaining_rows.has_ones() {
                break;
            }
            let rows = condition.evaluate(batch, &remaining_rows)?.true_rows;
            pieces.add_scalar(result, batch, &rows)?;
            remaining_rows.subtract(&rows);
        }
        pieces.add_scalar(otherwise, batch, &remaining_rows)?;
        Ok(pieces)
    }

    fn add_scalar(&mut self, scalar: &'a Scalar, batch: &Batch<'_>, rows: &Bitmap) -> Result<()> {
        let is_numeric = scalar.data_type == DataType::Numeric;
        match scalar.as_constant() {
            _ if !rows.has_ones() => {}
            Some(constant) if !constant.is_valid(0) => {}
            Some(constant) if !is_numeric || constant.get_scale().is_some() => {
                self.add_piece(PieceVector::Constant(constant), rows.clone())
            }
            _ if is_numeric => self.add_decimals(scalar.evaluate_decimals(batch, rows)?, rows),
            _ => self.add_vector(scalar.evaluate(batch, rows)?, rows),
        }
        Ok(())
    }

    fn add_decimals(&mut self, decimals: Decimals, rows: &Bitmap) {
        match decimals {
            Decimals::Narrow(vector) => self.add_vector(vector, rows),
            Decimals::Wide(wide) => {
                let rows = intersect_validity(rows, wide.validity.as_ref());
                self.valid_rows.unite(&rows);
                self.wide.push((rows, wide));
            }
        }
    }

    fn add_vector(&mut self, vector: Rc<Vector>, rows: &Bitmap) {
        let rows = vector.get_valid_rows(rows);
        self.add_piece(PieceVector::Computed(vector), rows);
    }

    fn add_piece(&mut self, vector: PieceVector<'a>, rows: Bitmap) {
        if rows.has_ones() {
            self.valid_rows.unite(&rows);
            self.narrow.push(Piece { rows, vector });
        }
    }

    fn get_validity(&self, active: &Bitmap) -> Option<Bitmap> {
        (self.valid_rows != *active).then(|| self.valid_rows.clone())
    }

    /// Returns `None` unless the integers of all pieces have one interpretation.
    fn blend_integers(&self, active: &Bitmap) -> Option<Rc<Vector>> {
        let (first, others) = self.narrow.split_first().filter(|_| self.wide.is_empty())?;
        let is_uniform = others.iter().all(|other| {
            first
                .vector
                .interpretation
                .is_identical(&other.vector.interpretation)
        });
        is_uniform.then(|| Rc::new(blend_pieces(first, others, self.get_validity(active))))
    }

    fn merge_vectors(mut self, data_type: DataType, active: &Bitmap) -> Result<Rc<Vector>> {
        let blended = self.blend_integers(active).or_else(|| {
            concatenate_dictionaries(&mut self.narrow, active.len());
            self.blend_integers(active)
        });
        if let Some(vector) = blended {
            return Ok(vector);
        }
        Vector::try_from_rows(data_type, &self.valid_rows, |row, builder| {
            for piece in self.narrow.iter().filter(|piece| piece.rows.get(row)) {
                builder.push_value(piece.vector.get_value(piece.get_source_row(row)));
            }
            Ok(())
        })
        .map(Rc::new)
    }

    fn merge_decimals(mut self, active: &Bitmap) -> Decimals {
        align_piece_scales(&mut self.narrow);
        if let Some(vector) = self.blend_integers(active) {
            return Decimals::Narrow(vector);
        }
        let mut results = match self.wide.pop() {
            Some((_, wide)) => wide,
            None => WideDecimals::create_zeros(active.len(), None),
        };
        results.validity = self.get_validity(active);
        for (rows, wide) in self.wide {
            results.copy_rows(wide, &rows);
        }
        for piece in &self.narrow {
            results.copy_rows(WideDecimals::from_scaled(&piece.vector), &piece.rows);
        }
        Decimals::Wide(results)
    }
}

/// Moves the pieces to one list of datums, if their dictionaries are small.
fn concatenate_dictionaries(pieces: &mut [Piece], row_count: usize) {
    let count_entries = |piece: &Piece| piece.vector.bounds.get_span() as usize + 1;
    if pieces.iter().map(count_entries).sum::<usize>() > row_count / 2 {
        return;
    }
    let mut datums = DatumList::default();
    for Piece { vector, .. } in &*pieces {
        for index in vector.bounds.min..=vector.bounds.max {
            datums.push_with(|bytes| vector.interpretation.get_value(index).append_datum(bytes));
        }
    }
    let (interpretation, mut start) = (Interpretation::Datums(Arc::new(datums)), 0);
    for piece in pieces {
        let offset = start - piece.vector.bounds.min;
        start += count_entries(piece) as i64;
        piece.vector = PieceVector::Computed(Rc::new(Vector {
            interpretation: interpretation.clone(),
            ..Vector::from_words(
                map_values(&piece.vector.values, move |index| index + offset),
                None,
            )
        }));
    }
}

/// Moves the text constants among `results` to one dictionary, so that choosing between them
/// copies only codes.
pub fn share_constant_dictionary(mut results: Vec<&mut Scalar>) {
    results.retain(|result| result.as_constant().is_some());
    let mut builder = ColumnBuilder::new(StorageClass::Varlena);
    for constant in results.iter().filter_map(|result| result.as_constant()) {
        builder.push_value(constant.get_value(0));
    }
    let dictionary = builder.finish();
    for (row, result) in results.into_iter().enumerate() {
        let rows = Rows::Indexes(Rc::new(vec![row as u32]));
        result.kind = ScalarKind::Constant(Vector::from_column(&dictionary, &rows));
    }
}

/// Converts as many pieces as possible to the largest scale among them.
fn align_piece_scales(pieces: &mut [Piece]) {
    let Some(max_scale) = pieces
        .iter()
        .filter_map(|piece| piece.vector.get_scale())
        .max()
    else {
        return;
    };
    for piece in pieces {
        if let Some(rescaled) = piece.vector.raise_scale(max_scale) {
            piece.vector = PieceVector::Computed(Rc::new(rescaled));
        }
    }
}

fn blend_pieces(first: &Piece, others: &[Piece], validity: Option<Bitmap>) -> Vector {
    let expand = |values: &[i64]| match values {
        &[constant] => vec![constant; first.rows.len()],
        _ => values.to_vec(),
    };
    let mut values = expand(&first.vector.values);
    let mut bounds = first.vector.bounds;
    let has_display_scales = others
        .iter()
        .chain([first])
        .any(|piece| piece.vector.display_scales.is_some());
    let mut display_scales = has_display_scales.then(|| expand(&first.vector.get_display_scales()));
    for piece in others {
        piece.copy_rows(&piece.vector.values, &mut values);
        bounds = bounds.union(piece.vector.bounds);
        if let Some(display_scales) = &mut display_scales {
            piece.copy_rows(&piece.vector.get_display_scales(), display_scales);
        }
    }
    Vector {
        values,
        bounds,
        validity,
        interpretation: first.vector.interpretation.clone(),
        display_scales,
    }
}
