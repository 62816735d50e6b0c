//! Gives the values of a table's columns the headers that they have in its pages.
//!
//! Scan nodes rebuild a `numeric` with a four-byte header, which `pg_column_size` would show.

use lakeshared_pgformat::varlena::{Varlena, append_packed};
use lakeshared_plan::DatumColumn;
use pgrx::pg_sys;

use crate::fragment::Fragment;
use crate::nodes::Expr;
use crate::source::Input;
use crate::translate::open_locked_relation;

/// Returns whether `output` of `fragment` is a table's column whose short values have a one-byte header.
pub fn is_packed_column(fragment: &Fragment, output: Expr) -> bool {
    let Some(var) = output
        .downcast::<pg_sys::Var>()
        .filter(|var| var.varattno > 0)
    else {
        return false;
    };
    let (index, mut is_packed) = (var.varattno as usize - 1, false);
    fragment.source.walk(&mut |source| match &source.input {
        Input::Table(table) if table.range_index == var.varno => {
            let relation = open_locked_relation(table.relation_oid);
            is_packed = relation.tuple_desc().get(index).is_some_and(|column| {
                column.attlen == -1 && column.attstorage as u8 != pg_sys::TYPSTORAGE_PLAIN
            });
        }
        Input::Subquery(subquery) if subquery.range_index == var.varno => {
            is_packed = subquery.branches.iter().all(|branch| {
                (branch.outputs.get(index)).is_some_and(|&output| is_packed_column(branch, output))
            });
        }
        _ => {}
    });
    is_packed
}

/// Leaves a malformed `column` unchanged.
pub fn pack_headers(column: &mut DatumColumn) -> Option<()> {
    let (mut data, mut end_offsets) = (Vec::with_capacity(column.data.len()), Vec::new());
    let mut start = 0;
    for &end in &column.end_offsets {
        let datum = column.data.get(start..end as usize)?;
        start = end as usize;
        match (!datum.is_empty()).then(|| Varlena::parse(datum)) {
            Some(Ok(Varlena::Long(payload))) => append_packed(&mut data, payload),
            _ => data.extend_from_slice(datum),
        }
        end_offsets.push(data.len() as u32);
    }
    (column.data, column.end_offsets) = (data, end_offsets);
    Some(())
}
