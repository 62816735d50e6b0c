//! Among the kept snapshots, a field's type changes only by a promotion that Iceberg allows.

use std::ops::RangeInclusive;

use anyhow::ensure;
use lakeshared_types::Lsn;

use super::TableRecord;
use crate::column::{Column, ColumnType};
use crate::field_ids::ALTERNATIVES;

impl TableRecord {
    /// Gives each inferred decimal the scale that its field already has, if that holds its values.
    pub(super) fn adopt_scales(
        &self,
        columns: &mut [Column],
        exact_scales: &[Option<RangeInclusive<u8>>],
    ) {
        for (column, exact_scales) in columns.iter_mut().zip(exact_scales) {
            if let Some(exact_scales) = exact_scales
                && let Some((_, kept_type)) = self.list_field_types(column.id).next()
                && let ColumnType::Decimal {
                    scale: kept_scale, ..
                } = kept_type
                && let ColumnType::Decimal { scale, .. } = &mut column.column_type
                && exact_scales.contains(&kept_scale)
            {
                *scale = kept_scale;
            }
        }
    }

    /// Fails unless a snapshot at `lsn` can have `columns`.
    pub(super) fn check_field_types(&self, columns: &[Column], lsn: Lsn) -> anyhow::Result<()> {
        for Column {
            id,
            name,
            column_type,
        } in columns
        {
            for (kept_lsn, kept_type) in self.list_field_types(*id) {
                let is_allowed = match kept_lsn <= lsn {
                    true => kept_type.can_evolve_to(*column_type),
                    false => column_type.can_evolve_to(kept_type),
                };
                ensure!(
                    is_allowed,
                    "column {name:?} needs the type {column_type}, but has the type {kept_type} in kept snapshots, and Iceberg does not allow that change; {ALTERNATIVES}"
                );
            }
        }
        Ok(())
    }

    /// Returns the field's type in each snapshot that has it, newest first.
    fn list_field_types(&self, field_id: i32) -> impl Iterator<Item = (Lsn, ColumnType)> {
        self.snapshots.iter().rev().filter_map(move |snapshot| {
            let mut columns = self.schemas[snapshot.schema_id].iter();
            let column = columns.find(|column| column.id == field_id)?;
            Some((snapshot.lsn, column.column_type))
        })
    }
}
