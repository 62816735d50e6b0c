//! Finds the source's values that differ from the value that their text form denotes. Replication and
//! `COPY` send that text and the checksums hash it, so no comparison of the two servers shows the change.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::server::Server;
use crate::tables::Table;

/// A column, and one path from its type to a base type whose text form can be inexact.
#[derive(Deserialize)]
struct ColumnCheck {
    table_oid: u32,
    /// It is quoted.
    name: String,
    type_name: String,
    base_type_name: String,
    /// Each selects the components of `value`, which is the column or a result of the previous one.
    expressions: Vec<String>,
    /// Whether the copy changes `value`, which has the base type and is not null.
    condition: String,
    /// The condition finds a `jsonpath` that PostgreSQL 14 prints in another syntax than the cluster.
    tests_old_syntax: bool,
    is_generated: bool,
}

impl ColumnCheck {
    fn build_row_condition(&self) -> String {
        let mut query = format!("SELECT {}", self.name);
        for expression in &self.expressions {
            query = format!("SELECT {expression} FROM ({query}) components (value)");
        }
        format!(
            "EXISTS (SELECT FROM ({query}) components (value) WHERE CASE WHEN value IS NOT NULL THEN {} END)",
            self.condition
        )
    }

    fn describe_change(&self, table: &Table) -> String {
        let (name, type_name) = (&self.name, &self.type_name);
        if self.tests_old_syntax {
            return format!(
                "a jsonpath value in column {name} has an accessor on a number, as in (1).abs(), whose text form differs in PostgreSQL 17; rewrite it"
            );
        }
        let text = format!("format('%s', {name})");
        let (change, text) = match &*self.base_type_name {
            "xml" => (
                "an xml value loses its declaration or a leading newline".to_owned(),
                format!("ltrim({text}, chr(10))"),
            ),
            base => (format!("a {base} value becomes another one"), text),
        };
        format!(
            "{change} in the copy of column {name}, which uses the text form; replace the value, or accept the change with: UPDATE ONLY {} SET {name} = {text}::{type_name} WHERE {name} IS DISTINCT FROM NULL",
            table.display_name
        )
    }
}

/// The checks of the source's tables.
pub(crate) struct TextFormChecks {
    checks_by_table: BTreeMap<u32, Vec<ColumnCheck>>,
}

impl TextFormChecks {
    /// For the columns that are copied.
    pub(crate) fn read(source: &Server) -> anyhow::Result<TextFormChecks> {
        TextFormChecks::read_matching(source, |check| !check.is_generated)
    }

    /// For generated columns. Their expressions are valid on both servers.
    pub(crate) fn read_generated(source: &Server) -> anyhow::Result<TextFormChecks> {
        let source = source.with_options("--quote_all_identifiers=on");
        TextFormChecks::read_matching(&source, |check| {
            check.is_generated && !check.tests_old_syntax
        })
    }

    fn read_matching(
        source: &Server,
        filter: fn(&ColumnCheck) -> bool,
    ) -> anyhow::Result<TextFormChecks> {
        // The estimates of a recursive query would start a compilation that takes longer than the query.
        let source = source.with_options("--jit=off");
        let mut checks_by_table = BTreeMap::<u32, Vec<ColumnCheck>>::new();
        let all_checks = source.query_rows::<ColumnCheck>(include_str!("text_forms.sql"))?;
        for check in all_checks.into_iter().filter(filter) {
            let checks = checks_by_table.entry(check.table_oid).or_default();
            checks.push(check);
        }
        Ok(TextFormChecks { checks_by_table })
    }

    pub(crate) fn contains_table(&self, table: &Table) -> bool {
        self.checks_by_table.contains_key(&table.oid)
    }

    /// Returns an aggregate of the rows of `table`: the lowest index of a failed check, or null.
    pub(crate) fn build_aggregate(&self, table: &Table) -> String {
        let Some(checks) = self.checks_by_table.get(&table.oid) else {
            return "NULL".to_owned();
        };
        let branches = (checks.iter().enumerate())
            .map(|(index, check)| format!("WHEN {} THEN {index} ", check.build_row_condition()));
        format!("min(CASE {} END)", String::from_iter(branches))
    }

    /// Returns a query for the number of rows of `table` that fail each check.
    pub(crate) fn build_count_query(&self, table: &Table) -> Option<String> {
        let counts = (self.checks_by_table.get(&table.oid)?.iter())
            .map(|check| format!("count(*) FILTER (WHERE {})", check.build_row_condition()));
        Some(format!(
            "SELECT ARRAY[{}] FROM ONLY {}",
            Vec::from_iter(counts).join(", "),
            table.quote_name()
        ))
    }

    /// `index` is a result of [`Self::build_aggregate`].
    pub(crate) fn describe_failure(&self, table: &Table, index: usize) -> String {
        self.checks_by_table[&table.oid][index].describe_change(table)
    }
}
