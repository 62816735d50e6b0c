//! The definition of a table, from the catalogs of the snapshot.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::{Context, ensure};
use lakeshared_sql_client::Client;
use lakeshared_types::{Oid, RelationId};
use postgres::SimpleQueryMessage;

use crate::TableName;
use crate::column::{Column, ColumnType};
use crate::field_ids::TableId;
use crate::source_column::{SourceColumn, describe_column};

const SELECT_NAME: &str = "
    SELECT current_database()::text, nspname::text, relname::text, pg_class.oid::regclass::text,
        ARRAY(SELECT CASE WHEN NOT attisdropped THEN attname::text END FROM pg_attribute
            WHERE attrelid = $1 AND attnum > 0 ORDER BY attnum),
        (SELECT oid FROM pg_database WHERE datname = current_database())
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = $1";

/// A query of a table also returns the rows of its partitions and inheritance children.
const SELECT_LEAVES: &str = "
    WITH RECURSIVE tree (oid) AS (
        SELECT $1::oid UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = oid
        WHERE NOT inhdetachpending
    )
    SELECT pg_class.oid, pg_class.oid::regclass::text AS sql_name,
        relkind IN ('r', 'm') AND relpersistence = 'p' AS is_supported,
        coalesce(nullif(reltablespace, 0), dattablespace) AS tablespace,
        pg_database.oid AS database, relfilenode,
        ARRAY(SELECT attname::text FROM pg_attribute
            WHERE attrelid = pg_class.oid AND attnum > 0 ORDER BY attnum) AS attribute_names,
        pg_encoding_to_char(encoding) = 'UTF8' AS is_utf8
    FROM tree JOIN pg_class USING (oid), pg_database
    WHERE relkind <> 'p' AND datname = current_database() ORDER BY pg_class.oid";

/// For each node of a JSON plan other than `Append`, the heap whose rows it returns, or else null.
const SELECT_SCANNED_HEAPS: &str = r#"
    SELECT (SELECT pg_class.oid FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
        WHERE nspname = (node->>'Schema')::name AND relname = (node->>'Relation Name')::name
            AND relam = (SELECT oid FROM pg_am WHERE amname = 'heap')
            AND node->>'Node Type' = 'Seq Scan' AND NOT node ? 'Filter')
    FROM jsonb_path_query($1::text::jsonb, 'strict $.** ? (@."Node Type" != "Append")') node"#;

/// Column names, which apply to each table that has them.
pub struct ColumnOptions {
    /// They get their text form, whatever their type.
    pub text_columns: Vec<String>,
    pub excluded_columns: Vec<String>,
}

pub(crate) struct SourceTable {
    pub(crate) id: TableId,
    pub(crate) name: TableName,
    /// Qualified and quoted.
    pub(crate) sql_name: String,
    /// In attribute number order, with `None` for a dropped attribute.
    pub(crate) attribute_names: Vec<Option<String>>,
    pub(crate) columns: Vec<Column>,
    /// The SQL expressions that yield the values of `columns`.
    pub(crate) expressions: Vec<String>,
    /// See [`SourceColumn::exact_scales`]. In the order of `columns`.
    pub(crate) exact_scales: Vec<Option<RangeInclusive<u8>>>,
    pub(crate) excluded_names: Vec<String>,
    /// `None` if an extension supplies rows, so that only a query of the whole table finds them all.
    pub(crate) leaves: Option<Vec<Leaf>>,
}

/// A relation that stores rows of the table.
pub(crate) struct Leaf {
    /// Qualified and quoted.
    pub(crate) sql_name: String,
    pub(crate) relation: RelationId,
    /// Whether each published column has the same attribute number here as in the table.
    pub(crate) has_parent_numbers: bool,
    /// Why none of its images can be part of the snapshot.
    pub(crate) copy_reason: Option<String>,
}

impl SourceTable {
    pub(crate) fn read(
        client: &mut Client,
        oid: Oid,
        options: &ColumnOptions,
    ) -> anyhow::Result<SourceTable> {
        let row = client.query_one(SELECT_NAME, &[&oid])?;
        let name = TableName {
            database: row.get(0),
            schema: row.get(1),
            table: row.get(2),
        };
        let sql_name: &str = row.get(3);
        // This check precedes each query of the table, which would run the definition of a view.
        let rows = client.query(SELECT_LEAVES, &[&oid])?;
        for row in &rows {
            ensure!(
                row.get::<_, bool>("is_supported"),
                "{} is not a logged table or a materialized view",
                row.get::<_, &str>("sql_name")
            );
        }
        let statement = client.prepare(&format!("SELECT * FROM {sql_name}"))?;
        let (mut columns, mut excluded_names) = (Vec::new(), Vec::new());
        for description in statement.columns() {
            let column_name = description.name().to_owned();
            match options.excluded_columns.contains(&column_name) {
                true => excluded_names.push(column_name),
                false => columns.push(describe_column(client, sql_name, description, options)?),
            }
        }
        ensure!(!columns.is_empty(), "{name} has no column");
        let attribute_names: Vec<Option<String>> = row.get(4);
        let build_leaves = |rows: Vec<postgres::Row>| {
            let leaves = rows
                .iter()
                .map(|row| build_leaf(row, &columns, attribute_names.len(), options));
            leaves.collect::<anyhow::Result<_>>()
        };
        let leaves = select_scanned_leaves(client, sql_name, rows)?.map(build_leaves);
        let build_expression = |SourceColumn {
                                    column, type_oid, ..
                                }: &SourceColumn| {
            column.column_type.build_expression(&column.name, *type_oid)
        };
        Ok(SourceTable {
            leaves: leaves.transpose()?,
            id: (row.get(5), oid),
            name,
            sql_name: sql_name.to_owned(),
            attribute_names,
            expressions: columns.iter().map(build_expression).collect(),
            exact_scales: columns
                .iter()
                .map(|source| source.exact_scales.clone())
                .collect(),
            columns: columns.into_iter().map(|source| source.column).collect(),
            excluded_names,
        })
    }

    /// `schema` has the same columns. Images are reused only if `has_attribute_numbers`.
    pub(crate) fn set_field_ids(&mut self, schema: &[Column], has_attribute_numbers: bool) {
        self.columns = schema.to_vec();
        if !has_attribute_numbers {
            let reason = "the columns have other numbers than in earlier snapshots";
            for leaf in self.leaves.iter_mut().flatten() {
                leaf.copy_reason = Some(reason.to_owned());
            }
        }
    }
}

/// Returns those of `leaves`, the rows of [`SELECT_LEAVES`], that a query of `sql_name` reads, or
/// `None` if its plan does more than concatenate their heaps.
fn select_scanned_leaves(
    client: &mut Client,
    sql_name: &str,
    mut leaves: Vec<postgres::Row>,
) -> anyhow::Result<Option<Vec<postgres::Row>>> {
    let messages = client.simple_query(&format!(
        "SAVEPOINT planning;
        SET enable_seqscan = on; SET enable_indexscan = off; SET enable_bitmapscan = off;
        EXPLAIN (VERBOSE, COSTS off, FORMAT json) TABLE {sql_name};
        ROLLBACK TO planning; RELEASE planning"
    ))?;
    let plan = messages.iter().find_map(|message| match message {
        SimpleQueryMessage::Row(row) => row.get(0),
        _ => None,
    });
    let plan = plan.context("EXPLAIN returned no plan")?;
    let nodes = client.query(SELECT_SCANNED_HEAPS, &[&plan])?;
    let heap_oids: BTreeSet<Oid> = nodes.iter().filter_map(|node| node.get(0)).collect();
    // A partitioned table without partitions has a plan without a scan.
    let is_empty = leaves.is_empty();
    leaves.retain(|leaf| heap_oids.contains(&leaf.get("oid")));
    Ok((is_empty || leaves.len() == nodes.len()).then_some(leaves))
}

fn build_leaf(
    row: &postgres::Row,
    columns: &[SourceColumn],
    parent_attribute_count: usize,
    options: &ColumnOptions,
) -> anyhow::Result<Leaf> {
    let sql_name: String = row.get("sql_name");
    let attribute_names: Vec<String> = row.get("attribute_names");
    let has_parent_number = |SourceColumn { column, .. }: &SourceColumn| {
        attribute_names.get(column.id as usize - 1) == Some(&column.name)
    };
    let find_reason = |source: &SourceColumn| {
        let Column {
            name, column_type, ..
        } = &source.column;
        match column_type {
            _ if source.is_converted => {
                Some(format!("column {name:?} is converted to {column_type}"))
            }
            ColumnType::String if !row.get::<_, bool>("is_utf8") => {
                Some("the database's encoding is not UTF8".to_owned())
            }
            _ => (!has_parent_number(source))
                .then(|| format!("{sql_name} has other column numbers than its parent")),
        }
    };
    // An inheritance child can have an excluded column that its parent lacks.
    let excluded_name = attribute_names
        .iter()
        .find(|name| options.excluded_columns.contains(name));
    let exclusion_reason =
        excluded_name.map(|name| format!("the images contain the excluded column {name:?}"));
    // Its images have field IDs that a later column of the parent can get.
    let width_reason = (parent_attribute_count < attribute_names.len())
        .then(|| format!("{sql_name} has, or had, more columns than its parent"));
    Ok(Leaf {
        has_parent_numbers: columns.iter().all(has_parent_number),
        copy_reason: (exclusion_reason.or_else(|| columns.iter().find_map(find_reason)))
            .or(width_reason),
        relation: RelationId {
            tablespace: row.get("tablespace"),
            database: row.get("database"),
            relfilenumber: row.get("relfilenode"),
        },
        sql_name,
    })
}
