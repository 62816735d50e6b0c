//! Compares the rows of each table on the two servers.

use anyhow::ensure;
use rayon::prelude::*;
use serde::Deserialize;

use crate::Migration;

/// A dump can change the order of an inheritance child's columns. The largest tables start first.
const SELECT_TABLES: &str = "
    SELECT oid::regclass AS name, (SELECT coalesce(string_agg(quote_ident(attname), ', '), '')
        FROM pg_attribute WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped) AS column_list
    FROM pg_class WHERE relkind = 'r' AND pg_relation_is_publishable(oid) ORDER BY pg_table_size(oid) DESC";

#[derive(Deserialize)]
struct Table {
    name: String,
    column_list: String,
}

impl Migration {
    /// Each server runs up to about `job_count` queries at once.
    pub(crate) fn compare_tables(&self, job_count: usize) -> anyhow::Result<()> {
        let tables: Vec<Table> = self.source.query_rows(SELECT_TABLES)?;
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(2 * job_count)
            .build()?;
        pool.install(|| {
            tables
                .iter()
                .par_bridge()
                .try_for_each(|table| self.compare_table(table))
        })
    }

    fn compare_table(&self, Table { name, column_list }: &Table) -> anyhow::Result<()> {
        let query = format!(
            "SELECT ARRAY[count(*), coalesce(sum(hashtextextended(ROW({column_list})::text COLLATE \"C\", 0)), 0)]::text[]
            FROM ONLY {name}"
        );
        let (expected, actual) = rayon::join(
            || self.source.query_value(&query),
            || self.target.query_value(&query),
        );
        let (expected, actual): ([String; 2], [String; 2]) = (expected?, actual?);
        ensure!(
            expected == actual,
            "the rows of table {name} differ: the source has {}, and the cluster has {} with another checksum",
            expected[0],
            actual[0]
        );
        Ok(())
    }
}
