//! The rows that a snapshot reads from PostgreSQL, which resolves TOAST values and visibility.

use std::collections::BTreeSet;
use std::error::Error;
use std::fmt::Write;

use anyhow::anyhow;
use lakeshared_types::BlockNumber;
use parquet::basic::Repetition;
use postgres::Client;
use postgres::fallible_iterator::FallibleIterator;
use postgres::types::{FromSql, Type};

use crate::column::{Column, Value};
use crate::data_file::DataFileWriter;
use crate::image::Address;
use crate::manifest::{FileEntry, SnapshotFiles};
use crate::source::SourceTable;

const TARGET_FILE_BYTES: usize = 64 << 20;

/// A value in PostgreSQL's binary transfer format.
struct RawValue<'a>(&'a [u8]);

impl<'a> FromSql<'a> for RawValue<'a> {
    fn from_sql(_: &Type, data: &'a [u8]) -> Result<RawValue<'a>, Box<dyn Error + Sync + Send>> {
        Ok(RawValue(data))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

pub(crate) struct TailWriter<'a> {
    client: &'a mut Client,
    files: &'a SnapshotFiles<'a>,
    columns: &'a [Column],
    select_list: &'a str,
    writer: DataFileWriter,
    entries: Vec<FileEntry>,
}

impl<'a> TailWriter<'a> {
    pub(crate) fn new(
        client: &'a mut Client,
        files: &'a SnapshotFiles<'a>,
        table: &'a SourceTable,
    ) -> anyhow::Result<TailWriter<'a>> {
        Ok(TailWriter {
            client,
            files,
            columns: &table.columns,
            select_list: &table.select_list,
            writer: DataFileWriter::new(&table.columns, Repetition::OPTIONAL)?,
            entries: Vec::new(),
        })
    }

    /// Copies the rows from `start_block` up to `end_block`, or else to the end of the relation.
    pub(crate) fn copy_blocks(
        &mut self,
        sql_name: &str,
        start_block: BlockNumber,
        end_block: Option<BlockNumber>,
    ) -> anyhow::Result<()> {
        let mut condition = format!("ctid >= '({start_block},0)'");
        if let Some(end_block) = end_block {
            write!(condition, " AND ctid < '({end_block},0)'")?;
        }
        self.copy_rows(sql_name, &condition)
    }

    pub(crate) fn copy_addresses(
        &mut self,
        sql_name: &str,
        addresses: &BTreeSet<Address>,
    ) -> anyhow::Result<()> {
        if addresses.is_empty() {
            return Ok(());
        }
        let format_address = |(block, offset): &Address| format!("\"({block},{offset})\"");
        let elements: Vec<String> = addresses.iter().map(format_address).collect();
        self.copy_rows(
            sql_name,
            &format!("ctid = ANY ('{{{}}}')", elements.join(",")),
        )
    }

    /// Returns the uploaded files.
    pub(crate) fn finish_files(mut self) -> anyhow::Result<Vec<FileEntry>> {
        if self.writer.get_row_count() > 0 {
            self.entries.push(upload_file(self.files, self.writer)?);
        }
        Ok(self.entries)
    }

    fn copy_rows(&mut self, sql_name: &str, condition: &str) -> anyhow::Result<()> {
        let expressions = self.select_list;
        let query = format!("SELECT {expressions} FROM ONLY {sql_name} WHERE {condition}");
        let mut rows = self.client.query_raw(&query, std::iter::empty::<i32>())?;
        while let Some(row) = rows.next()? {
            self.writer.add_row(&convert_row(&row, self.columns)?)?;
            if self.writer.get_byte_count() >= TARGET_FILE_BYTES {
                let next_writer = DataFileWriter::new(self.columns, Repetition::OPTIONAL)?;
                let writer = std::mem::replace(&mut self.writer, next_writer);
                self.entries.push(upload_file(self.files, writer)?);
            }
        }
        Ok(())
    }
}

fn convert_row<'a>(
    row: &'a postgres::Row,
    columns: &[Column],
) -> anyhow::Result<Vec<Option<Value<'a>>>> {
    let convert_value = |(index, column): (usize, &Column)| {
        let (name, column_type) = (&column.name, column.column_type);
        let raw_value: Option<RawValue> = row.try_get(index)?;
        let value = raw_value.map(|RawValue(data)| column_type.convert_value(data));
        value.transpose().map_err(|cause| {
            anyhow!(
                "column {name:?} holds {cause}, which Iceberg's {column_type} cannot represent; publish it as a string with --text-column"
            )
        })
    };
    columns.iter().enumerate().map(convert_value).collect()
}

fn upload_file(files: &SnapshotFiles<'_>, writer: DataFileWriter) -> anyhow::Result<FileEntry> {
    let row_count = writer.get_row_count();
    files.upload_file("tail.parquet", writer.finish_file()?, row_count)
}
