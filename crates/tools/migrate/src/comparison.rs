//! Compares the data on the two servers.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::server::{Server, quote_literal};
use crate::tables::{Table, quote_qualified_name};
use crate::text_forms::TextFormChecks;
use crate::{Migration, WriteBarrier};

/// A dump fills the holes of a sparse object with zeros, so they count only for its length.
const SELECT_LARGE_OBJECT_CHECKSUM: &str = r"
    SELECT json_build_object('row_count', count(*), 'hash',
        coalesce(sum(hashtextextended(concat_ws(' ', oid, pg_get_userbyid(lomowner), length, hash), 0)), 0)::text)
    FROM pg_largeobject_metadata LEFT JOIN (
        SELECT loid, nullif(max(pageno * (current_setting('block_size')::int8 / 4) + length(data)), 0) AS length,
            sum(hashtextextended(encode(sha256(rtrim(data, '\x00')), 'hex'), pageno))
                FILTER (WHERE rtrim(data, '\x00') <> '') AS hash
        FROM pg_largeobject GROUP BY loid
    ) contents ON loid = oid";

#[derive(Deserialize, PartialEq, Serialize)]
pub(crate) struct Checksum {
    row_count: u64,
    hash: String,
    /// The index of one of the table's [`TextFormChecks`]. Only the source runs them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    failed_check: Option<usize>,
}

#[derive(Deserialize, PartialEq, Serialize)]
pub(crate) struct SequenceState {
    /// It is quoted.
    pub(crate) name: String,
    pub(crate) last_value: i64,
    pub(crate) is_called: bool,
}

impl Server {
    fn read_sequences(&self, names: &[String]) -> anyhow::Result<Vec<SequenceState>> {
        let build_query = |name: &String| {
            format!(
                "SELECT json_build_object('name', {}, 'last_value', last_value, 'is_called', is_called) FROM {name};\n",
                quote_literal(name)
            )
        };
        let output = self.run_script(&String::from_iter(names.iter().map(build_query)))?;
        let states = output.lines().map(serde_json::from_str);
        Ok(states.collect::<Result<_, _>>()?)
    }
}

fn build_checksum_script(table: &Table, checks: Option<&TextFormChecks>) -> String {
    format!(
        "SET TimeZone = UTC; SELECT json_build_object('row_count', count(*), 'failed_check', {},
            'hash', coalesce(sum(hashtextextended(ROW({})::text COLLATE \"C\", 0)), 0)::text) FROM ONLY {}",
        checks.map_or("NULL".to_owned(), |checks| checks.build_aggregate(table)),
        table.quote_columns(true),
        table.quote_name()
    )
}

/// Returns one checksum for each of `tables`. `run_script` is called by `job_count` threads at once.
fn compute_checksums(
    tables: &[Table],
    checks: Option<&TextFormChecks>,
    job_count: usize,
    run_script: impl Fn(&Table, &str) -> anyhow::Result<String> + Sync,
) -> anyhow::Result<Vec<Checksum>> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(job_count.max(1));
    let compute_checksum = |(index, table)| {
        let output = run_script(table, &build_checksum_script(table, checks))?;
        anyhow::Ok((index, serde_json::from_str(&output)?))
    };
    // The bridge starts the tables in their order, and so the largest first.
    let checksums: anyhow::Result<BTreeMap<usize, Checksum>> = (pool.build()?).install(|| {
        tables
            .iter()
            .enumerate()
            .par_bridge()
            .map(compute_checksum)
            .collect()
    });
    Ok(checksums?.into_values().collect())
}

/// The checksums of the source's tables by their names, and that of its large objects.
#[derive(Serialize)]
pub(crate) struct SourceChecksums {
    tables: BTreeMap<String, Checksum>,
    large_objects: Checksum,
}

impl SourceChecksums {
    fn new(tables: &[Table], checksums: Vec<Checksum>, large_objects: Checksum) -> SourceChecksums {
        let tables = tables
            .iter()
            .map(Table::quote_name)
            .zip(checksums)
            .collect();
        SourceChecksums {
            tables,
            large_objects,
        }
    }

    pub(crate) fn compute_digest(&self, sequences: &[SequenceState], schema_hash: &str) -> String {
        let text = serde_json::to_vec(&(self, sequences, schema_hash));
        blake3::hash(&text.expect("the values are valid JSON")).to_string()
    }
}

impl Migration {
    pub(crate) fn read_source_sequences(
        &self,
        includes_logged: bool,
    ) -> anyhow::Result<Vec<SequenceState>> {
        let names: Vec<(String, String)> = self.source.query_value(&format!(
            "ARRAY(SELECT json_build_array(nspname, relname) FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
                WHERE relkind = 'S' AND (relpersistence = 'u' OR relpersistence = 'p' AND {includes_logged})
                ORDER BY pg_class.oid)"
        ))?;
        let names = names
            .iter()
            .map(|(schema_name, name)| quote_qualified_name(schema_name, name));
        self.source.read_sequences(&Vec::from_iter(names))
    }

    pub(crate) fn compare_sequences(&self) -> anyhow::Result<Vec<SequenceState>> {
        let expected_states = self.read_source_sequences(true)?;
        let names = Vec::from_iter(expected_states.iter().map(|state| state.name.clone()));
        for (expected, actual) in expected_states
            .iter()
            .zip(self.target.read_sequences(&names)?)
        {
            ensure!(
                *expected == actual,
                "the sequence {} has changed during the cut-over",
                actual.name
            );
        }
        Ok(expected_states)
    }

    fn compute_source_table_checksums(
        &self,
        barrier: &WriteBarrier,
        tables: &[Table],
        checks: &TextFormChecks,
        job_count: usize,
    ) -> anyhow::Result<Vec<Checksum>> {
        compute_checksums(tables, Some(checks), job_count, |table, script| {
            self.query_source_table(barrier, table, script)
        })
    }

    fn query_source_table(
        &self,
        barrier: &WriteBarrier,
        table: &Table,
        script: &str,
    ) -> anyhow::Result<String> {
        match table.has_planned_user_code {
            true => barrier.query_without_expressions(table.oid, script),
            false => self.source.run_script(script),
        }
    }

    /// A generated value that has come from a changed constant has the same text as the source's, and so
    /// the same checksum. But only the cluster's equals the value that this text denotes.
    pub(crate) fn compare_generated_text_forms(
        &self,
        barrier: &WriteBarrier,
    ) -> anyhow::Result<()> {
        let checks = TextFormChecks::read_generated(&self.source)?;
        for table in self.list_logged_tables()? {
            if let Some(query) = checks.build_count_query(&table) {
                let describe_failure = || {
                    format!(
                        "cannot compare the generated columns of table {}",
                        table.display_name
                    )
                };
                let expected = self
                    .query_source_table(barrier, &table, &query)
                    .with_context(describe_failure)?;
                let actual = self
                    .target
                    .run_script(&query)
                    .with_context(describe_failure)?;
                ensure!(
                    expected.trim() == actual.trim(),
                    "the rows of table {} differ: the cluster has computed a generated column with a changed constant; UPDATE that column's inputs there",
                    table.display_name
                );
            }
        }
        Ok(())
    }

    /// Returns the source's checksums.
    pub(crate) fn compare_tables(
        &self,
        barrier: &WriteBarrier,
        tables: &[Table],
        job_count: usize,
    ) -> anyhow::Result<Vec<Checksum>> {
        let checks = TextFormChecks::read(&self.source)?;
        let (expected, actual) = std::thread::scope(|scope| {
            let thread = scope.spawn(|| {
                compute_checksums(tables, None, job_count, |_, script| {
                    self.target.run_script(script)
                })
            });
            (
                self.compute_source_table_checksums(barrier, tables, &checks, job_count),
                thread.join().expect("no query panics"),
            )
        });
        let (expected_checksums, actual_checksums) = (expected?, actual?);
        for ((table, expected), actual) in
            tables.iter().zip(&expected_checksums).zip(actual_checksums)
        {
            if let Some(index) = expected.failed_check {
                bail!(
                    "the rows of table {} differ: {}",
                    table.display_name,
                    checks.describe_failure(table, index)
                );
            }
            ensure!(
                *expected == actual,
                "the rows of table {} differ: the source has {}, and the cluster has {} with another checksum",
                table.display_name,
                expected.row_count,
                actual.row_count
            );
        }
        Ok(expected_checksums)
    }

    /// Compares `tables` and the large objects.
    pub(crate) fn compare_data(
        &self,
        barrier: &WriteBarrier,
        tables: &[Table],
        job_count: usize,
    ) -> anyhow::Result<SourceChecksums> {
        let checksums = self.compare_tables(barrier, tables, job_count)?;
        let expected: Checksum = self.source.query_value(SELECT_LARGE_OBJECT_CHECKSUM)?;
        let actual: Checksum = self.target.query_value(SELECT_LARGE_OBJECT_CHECKSUM)?;
        ensure!(
            expected == actual,
            "the large objects differ: the source has {}, and the cluster has {} with another checksum",
            expected.row_count,
            actual.row_count
        );
        Ok(SourceChecksums::new(tables, checksums, expected))
    }

    /// Like [`Self::compare_data`], without the cluster.
    pub(crate) fn compute_source_checksums(
        &self,
        barrier: &WriteBarrier,
        tables: &[Table],
        job_count: usize,
    ) -> anyhow::Result<SourceChecksums> {
        let checks = TextFormChecks::read(&self.source)?;
        let checksums = self.compute_source_table_checksums(barrier, tables, &checks, job_count)?;
        let large_objects = self.source.query_value(SELECT_LARGE_OBJECT_CHECKSUM)?;
        Ok(SourceChecksums::new(tables, checksums, large_objects))
    }
}
