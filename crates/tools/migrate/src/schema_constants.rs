//! Finds the constants of the schema that its dump changes, because it uses their text form.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail};
use regex::Regex;
use serde::Deserialize;

use crate::Migration;
use crate::attempt::Attempt;
use crate::datum::TypeLayouts;
use crate::server::{Server, quote_literal};
use crate::subscription::Record;

/// No catalog records which further functions a function calls. PostgreSQL runs them as the table's owner.
const REBUILD_FUNCTION_INDEXES: &str = "
    SELECT format('REINDEX INDEX %s', indexrelid::regclass) FROM pg_index JOIN pg_class ON oid = indrelid
    WHERE relkind = 'r' AND relpersistence = 'p' AND indexrelid IN (
        SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refobjid >= 16384
            AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_opclass'::regclass)
            AND (refclassid, refobjid) NOT IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e')
    ) \\gexec";

/// The constants in one object of the schema that contain a type with an inexact text form.
#[derive(Deserialize)]
struct ObjectConstants {
    /// It is the same on both servers. Objects whose names differ only in quotation marks share it.
    address: String,
    description: String,
    /// The OID of each one's type, and its bytes.
    constants: Vec<(u32, Vec<u8>)>,
    #[serde(skip)]
    base_values: BTreeSet<Vec<u8>>,
}

impl Server {
    fn read_schema_constants(&self) -> anyhow::Result<Vec<ObjectConstants>> {
        let server = self.with_options("--jit=off");
        let layouts = TypeLayouts::read(&server)?;
        let type_oids = Vec::from_iter(layouts.list_oids().map(|oid| oid.to_string()));
        let query = include_str!("schema_constants.sql").replace("$1", &type_oids.join(", "));
        let mut objects: Vec<ObjectConstants> = server.query_rows(&query)?;
        for object in &mut objects {
            for (type_oid, datum) in &object.constants {
                let result = layouts.collect_base_values(*type_oid, datum, &mut object.base_values);
                result.with_context(|| {
                    format!(
                        "on {}, a constant in {} does not have the layout of its type; repeat its definition",
                        self.label, object.description
                    )
                })?;
            }
        }
        Ok(objects)
    }
}

/// Returns the text and the type of each `jsonpath` or `jsonpath[]` literal. `dump` quotes all identifiers.
fn list_jsonpath_literals(dump: &str) -> BTreeSet<(String, String)> {
    let pattern = Regex::new(r#"'((?:[^'\n]|'')*)'::("jsonpath"(?:\[\])?)"#);
    (pattern.expect("the pattern is valid").captures_iter(dump))
        .map(|captures| (captures[1].replace("''", "'"), captures[2].to_owned()))
        .collect()
}

impl Migration {
    /// PostgreSQL 14 prints `(1).abs()` as `1.abs()`, which later versions reject.
    pub(crate) fn list_constant_problems(&self) -> anyhow::Result<Vec<String>> {
        let is_version_14 = "current_setting('server_version_num')::int < 150000";
        if !self.source.query_value(is_version_14)?
            || self.source.read_schema_constants()?.is_empty()
        {
            return Ok(Vec::new());
        }
        let literals = serde_json::to_string(&list_jsonpath_literals(&self.dump_schema()?))?;
        self.cluster.query_strings(&format!(
            "SELECT format('the schema has the jsonpath constant %L, which PostgreSQL 17 cannot parse;'
                ' rewrite it without an accessor on a number', literal->>0)
            FROM json_array_elements({}) literal WHERE NOT pg_input_is_valid(literal->>0, literal->>1)",
            quote_literal(&literals)
        ))
    }

    /// Returns the descriptions of the objects in which the cluster lacks a constant of the source.
    pub(crate) fn list_changed_constants(&self) -> anyhow::Result<Vec<String>> {
        let mut copied_values = BTreeMap::<String, BTreeSet<Vec<u8>>>::new();
        for copy in self.target.read_schema_constants()? {
            (copied_values.entry(copy.address).or_default()).extend(copy.base_values);
        }
        let mut objects = self.source.read_schema_constants()?;
        objects.retain(|object| {
            (copied_values.get(&object.address))
                .is_some_and(|values| !object.base_values.is_subset(values))
        });
        Ok(Vec::from_iter(
            objects.into_iter().map(|object| object.description),
        ))
    }

    /// Whether the cluster can have computed index entries or generated columns with a function that
    /// used another constant than the source's, of its own or of a view.
    pub(crate) fn can_have_used_changed_function(&self, record: &Record) -> anyhow::Result<bool> {
        match record.has_exact_constants {
            Some(has_exact_constants) => Ok(!has_exact_constants),
            None => Ok(!self.source.read_schema_constants()?.is_empty()),
        }
    }
}

impl Attempt {
    /// Fails if the schema's dump has changed a constant, as in a view or a column's default.
    pub(crate) fn compare_schema_constants(&self) -> anyhow::Result<()> {
        let descriptions = self.migration.list_changed_constants()?;
        if descriptions.is_empty() {
            return Ok(());
        }
        self.set_has_exact_constants(false)?;
        bail!(
            "the cluster has another jsonpath, xml, tsquery or seg constant than the source, because a dump uses the text form; repeat the original definition on the cluster for: {}",
            descriptions.join(", ")
        )
    }

    pub(crate) fn set_has_exact_constants(&self, has_exact_constants: bool) -> anyhow::Result<()> {
        match self.migration.find_subscription()? {
            Some(mut item) if item.record.has_exact_constants != Some(has_exact_constants) => {
                item.record.has_exact_constants = Some(has_exact_constants);
                self.run_script(&item.record.build_comment_statement(&item.name))
            }
            _ => Ok(()),
        }
    }

    /// The cut-over fills the indexes of unlogged tables and materialized views anyway.
    pub(crate) fn rebuild_function_indexes(&self) -> anyhow::Result<()> {
        let target = self.get_asynchronous_target().with_default_formats();
        let target = target.with_options("--row_security=on");
        target.run_script(REBUILD_FUNCTION_INDEXES).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jsonpath_literals_are_found_between_other_literals() {
        let dump = r#"SELECT '', 'a' || '1.abs()'::"jsonpath", 'b'::"text", '{"$.\"it''s\""}'::"jsonpath"[]"#;
        let expected = [
            ("1.abs()", r#""jsonpath""#),
            (r#"{"$.\"it's\""}"#, r#""jsonpath"[]"#),
        ];
        let expected = expected.map(|(text, type_name)| (text.to_owned(), type_name.to_owned()));
        assert_eq!(list_jsonpath_literals(dump), expected.into());
    }
}
