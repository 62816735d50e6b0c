//! Scans, filters and joins.

use std::mem::{swap, take};

use lakeshared_plan::{Expression, JoinKind, Plan};
use pgrx::pg_sys;

use super::allowlist::get_data_type;
use super::comparison::{Operand, unify_operand_types};
use super::expression::build_null;
use super::padded_text::{build_length_error, get_padded_length};
use super::table::describe_table_scan;
use super::{ColumnId, Translator, Unsupported, check_equality_operator, list_columns};
use crate::fragment::{JoinKey, JoinSource, Source, TableSource};
use crate::nodes::{Expr, insert_unique, read_expressions};

impl Translator {
    /// Returns a plan that outputs at least those `required_columns` that belong to `source`, and
    /// sets `input_columns` to its output.
    pub(super) fn translate_source(
        &mut self,
        source: &Source,
        required_columns: &[ColumnId],
    ) -> Result<Plan, Unsupported> {
        match source {
            Source::Table(table) => self.translate_table(table, required_columns),
            Source::Join(join) => self.translate_join(join, required_columns),
        }
    }

    fn translate_table(
        &mut self,
        table: &TableSource,
        required_columns: &[ColumnId],
    ) -> Result<Plan, Unsupported> {
        self.input_columns = add_columns(required_columns, &table.predicates);
        self.input_columns
            .retain(|column| column.range_index == table.range_index);
        let attribute_numbers: Vec<_> = self
            .input_columns
            .iter()
            .map(|column| column.attribute_number)
            .collect();
        let predicates = self.translate_expressions(&table.predicates)?;
        // The planner discards the plan, so it does not open the tables.
        let leaf_oids = if self.is_planning() {
            &[]
        } else {
            &table.leaf_oids[..]
        };
        let mut inputs: Vec<Plan> = (leaf_oids.iter())
            .map(|&leaf_oid| describe_table_scan(table.relation_oid, leaf_oid, &attribute_numbers))
            .map(|scan| build_filter(Plan::Scan(scan), predicates.clone()))
            .collect();
        Ok(if inputs.len() == 1 {
            inputs.remove(0)
        } else {
            Plan::Append(inputs)
        })
    }

    fn translate_join(
        &mut self,
        join: &JoinSource,
        required_columns: &[ColumnId],
    ) -> Result<Plan, Unsupported> {
        let key_clauses = join.keys.iter().map(|key| &key.clause);
        let clauses = key_clauses.chain(&join.conditions).chain(&join.predicates);
        let required_columns = add_columns(required_columns, clauses);

        let mut plan = self.translate_hash_join(join, &required_columns)?;
        if join.is_full {
            plan = Plan::Append(vec![
                plan,
                self.translate_unmatched_rows(join, &required_columns)?,
            ]);
        }
        if join.kind == JoinKind::Anti {
            let build_tables = join.build.list_tables();
            self.null_range_indexes
                .extend(build_tables.iter().map(|table| table.range_index));
        }
        Ok(build_filter(
            plan,
            self.translate_expressions(&join.predicates)?,
        ))
    }

    /// Returns the build rows of a full join that have no match, with NULL probe columns. No node
    /// sees all probe rows, so this is an anti join in which the sides change roles.
    fn translate_unmatched_rows(
        &mut self,
        join: &JoinSource,
        required_columns: &[ColumnId],
    ) -> Result<Plan, Unsupported> {
        let output_columns = take(&mut self.input_columns);
        let mut anti_join = JoinSource {
            kind: JoinKind::Anti,
            ..join.clone()
        };
        swap(&mut anti_join.probe, &mut anti_join.build);
        anti_join
            .keys
            .iter_mut()
            .for_each(|key| key.is_probe_on_left ^= true);
        let input = Box::new(self.translate_hash_join(&anti_join, required_columns)?);
        let probe_tables = join.probe.list_tables();
        let translate_column = |column: &ColumnId| {
            let Some(table) = probe_tables
                .iter()
                .find(|table| table.range_index == column.range_index)
            else {
                let index = self.input_columns.iter().position(|other| other == column);
                return Expression::Column(index.expect("the build side has its required columns"));
            };
            // SAFETY: The functions read the system cache.
            let type_oid = unsafe {
                pg_sys::getBaseType(pg_sys::get_atttype(
                    table.relation_oid,
                    column.attribute_number,
                ))
            };
            build_null(get_data_type(type_oid))
        };
        let expressions = output_columns.iter().map(translate_column).collect();
        self.input_columns = output_columns;
        Ok(Plan::Project { input, expressions })
    }

    fn translate_hash_join(
        &mut self,
        join: &JoinSource,
        required_columns: &[ColumnId],
    ) -> Result<Plan, Unsupported> {
        let probe = self.translate_source(&join.probe, required_columns)?;
        let probe_keys = self.translate_key_operands(&join.keys, true)?;
        let probe_columns = take(&mut self.input_columns);

        let build = self.translate_source(&join.build, required_columns)?;
        let build = self.retain_columns(build, required_columns);
        let build_keys = self.translate_key_operands(&join.keys, false)?;
        let keys = (probe_keys.into_iter().zip(build_keys))
            .map(|(probe_key, build_key)| unify_operand_types(probe_key, build_key))
            .collect::<Result<_, _>>()?;

        self.input_columns
            .splice(0..0, probe_columns.iter().copied());
        let conditions = self.translate_expressions(&join.conditions)?;
        if matches!(join.kind, JoinKind::Semi | JoinKind::Anti) {
            self.input_columns = probe_columns;
        }
        Ok(Plan::HashJoin {
            kind: join.kind,
            probe: Box::new(probe),
            build: Box::new(build),
            keys,
            conditions,
        })
    }

    fn translate_key_operands(
        &mut self,
        keys: &[JoinKey],
        is_probe: bool,
    ) -> Result<Vec<Operand>, Unsupported> {
        let translate_key = |key: &JoinKey| {
            let clause = key.clause.downcast::<pg_sys::OpExpr>();
            let clause = clause.expect("a join key is an operator expression");
            // SAFETY: The arguments of an operator are expressions.
            let operands = unsafe { read_expressions(clause.args) };
            let operand = operands[usize::from(key.is_probe_on_left != is_probe)];
            check_equality_operator(clause.opno, operand, clause.inputcollid)?;
            if get_padded_length(operands[0])? != get_padded_length(operands[1])? {
                return Err(build_length_error());
            }
            self.translate_operand(operand)
        };
        keys.iter().map(translate_key).collect()
    }

    /// Removes the columns that only `input` itself needs, so that they are not broadcast.
    fn retain_columns(&mut self, input: Plan, required_columns: &[ColumnId]) -> Plan {
        let input_column_count = self.input_columns.len();
        let (expressions, columns): (Vec<_>, _) = (self.input_columns.iter().enumerate())
            .filter(|(_, column)| required_columns.contains(column))
            .map(|(index, &column)| (Expression::Column(index), column))
            .unzip();
        self.input_columns = columns;
        if expressions.len() == input_column_count {
            return input;
        }
        Plan::Project {
            input: Box::new(input),
            expressions,
        }
    }
}

fn add_columns<'a>(
    columns: &[ColumnId],
    expressions: impl IntoIterator<Item = &'a Expr>,
) -> Vec<ColumnId> {
    let mut columns = columns.to_vec();
    for column in list_columns(expressions) {
        insert_unique(&mut columns, column);
    }
    columns
}

pub(super) fn build_filter(input: Plan, predicates: Vec<Expression>) -> Plan {
    if predicates.is_empty() {
        return input;
    }
    Plan::Filter {
        input: Box::new(input),
        predicates,
    }
}
