//! `CASE` and `COALESCE`.

use std::ops::Deref;
use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, ColumnBuilder, Interpretation, StorageClass};
use lakeshared_plan::DataType;

use super::{Predicate, Scalar, ScalarKind};
use crate::Result;
use crate::batch::Batch;
use crate::kernels::{blend_values, fill_masked};
use crate::vector::{Rows, Vector};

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

impl<'a> Piece<'a> {
    /// Evaluates `scalar` for `rows`. Returns `None` if that yields only NULLs.
    fn evaluate(scalar: &'a Scalar, batch: &Batch<'_>, rows: &Bitmap) -> Result<Option<Piece<'a>>> {
        if !rows.has_ones() {
            return Ok(None);
        }
        if let Some(constant) = scalar.as_constant() {
            let create_piece = || Piece {
                rows: rows.clone(),
                vector: PieceVector::Constant(constant),
            };
            return Ok(constant.is_valid(0).then(create_piece));
        }
        let mut vector = scalar.evaluate(batch, rows)?;
        let rows = vector.get_valid_rows(rows);
        if scalar.data_type == DataType::Numeric {
            vector = vector.to_scaled(&rows).unwrap_or(vector);
        }
        Ok(rows.has_ones().then_some(Piece {
            rows,
            vector: PieceVector::Computed(vector),
        }))
    }

    fn is_constant(&self) -> bool {
        self.vector.values.len() == 1
    }

    fn copy_rows(&self, source: &[i64], target: &mut [i64]) {
        match source {
            &[constant] => fill_masked(target, &self.rows, true, constant),
            _ => blend_values(target, source, &self.rows),
        }
    }
}

pub fn evaluate_case(
    branches: &[(Predicate, Scalar)],
    otherwise: &Scalar,
    batch: &Batch<'_>,
    active: &Bitmap,
) -> Result<Vector> {
    let mut remaining_rows = active.clone();
    let mut pieces = Vec::with_capacity(branches.len() + 1);
    for (condition, result) in branches {
        if !remaining_rows.has_ones() {
            break;
        }
        let rows = condition.evaluate(batch, &remaining_rows)?.true_rows;
        pieces.extend(Piece::evaluate(result, batch, &rows)?);
        remaining_rows.subtract(&rows);
    }
    pieces.extend(Piece::evaluate(otherwise, batch, &remaining_rows)?);
    merge_pieces(otherwise.data_type, pieces, active)
}

pub fn evaluate_coalesce(
    data_type: DataType,
    operands: &[Scalar],
    batch: &Batch<'_>,
    active: &Bitmap,
) -> Result<Vector> {
    let mut remaining_rows = active.clone();
    let mut pieces = Vec::with_capacity(operands.len());
    for operand in operands {
        if let Some(piece) = Piece::evaluate(operand, batch, &remaining_rows)? {
            remaining_rows.subtract(&piece.rows);
            pieces.push(piece);
        }
    }
    merge_pieces(data_type, pieces, active)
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

fn merge_pieces(data_type: DataType, mut pieces: Vec<Piece>, active: &Bitmap) -> Result<Vector> {
    let mut valid_rows = Bitmap::new(active.len(), false);
    pieces
        .iter()
        .for_each(|piece| valid_rows.unite(&piece.rows));
    if data_type == DataType::Numeric {
        align_piece_scales(&mut pieces);
    }
    if let Some((first, others)) = pieces.split_first()
        && others
            .iter()
            .all(|other| has_same_interpretation(&first.vector, &other.vector))
    {
        return Ok(blend_pieces(
            first,
            others,
            (valid_rows != *active).then_some(valid_rows),
        ));
    }
    Vector::try_from_rows(data_type, &valid_rows, |row, builder| {
        for piece in pieces.iter().filter(|piece| piece.rows.get(row)) {
            builder.push_value(
                piece
                    .vector
                    .get_value(if piece.is_constant() { 0 } else { row }),
            );
        }
        Ok(())
    })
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

fn has_same_interpretation(left: &Vector, right: &Vector) -> bool {
    match (&left.interpretation, &right.interpretation) {
        (Interpretation::Datums(left), Interpretation::Datums(right)) => Arc::ptr_eq(left, right),
        (left, right) => left == right,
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
