//! The rows that a snapshot reads from PostgreSQL, which resolves TOAST values and visibility.

use std::collections::BTreeSet;
use std::error::Error;
use std::fmt::Write;

use anyhow::anyhow;
use lakeshared_sql_client::Client;
use lakeshared_types::BlockNumber;
use parquet::basic::Repetition;
use postgres::error::SqlState;
use postgres::types::{FromSql, Type};

use crate::column::{Column, ColumnType, Value};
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
    expressions: &'a [String],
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
            expressions: &table.expressions,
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
        let mut source = format!("ONLY {sql_name} WHERE ctid >= '({start_block},0)'");
        if let Some(end_block) = end_block {
            write!(source, " AND ctid < '({end_block},0)'")?;
        }
        self.copy_rows(&source)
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
        let array = elements.join(",");
        self.copy_rows(&format!("ONLY {sql_name} WHERE ctid = ANY ('{{{array}}}')"))
    }

    /// Copies the result of the query that has `source` after its `FROM`.
    pub(crate) fn copy_rows(&mut self, source: &str) -> anyhow::Result<()> {
        self.client.batch_execute("SAVEPOINT copying")?;
        match self.write_query_result(source) {
            Ok(()) => Ok(self.client.batch_execute("RELEASE copying")?),
            Err(error) if error.downcast_ref().is_some_and(is_encoding_error) => {
                self.client.batch_execute("ROLLBACK TO copying")?;
                self.check_column_encodings(source)?;
                Err(error)
            }
            result => result,
        }
    }

    /// Returns the uploaded files.
    pub(crate) fn finish_files(mut self) -> anyhow::Result<Vec<FileEntry>> {
        if self.writer.get_row_count() > 0 {
            self.entries.push(upload_file(self.files, self.writer)?);
        }
        Ok(self.entries)
    }

    /// Reads each column by itself, because the server's encoding errors name none.
    fn check_column_encodings(&mut self, source: &str) -> anyhow::Result<()> {
        for (column, expression) in self.columns.iter().zip(self.expressions) {
            if !matches!(column.column_type, ColumnType::String | ColumnType::Text) {
                continue;
            }
            let query =
                format!("SELECT count(convert_to(({expression})::text, 'UTF8')) FROM {source}");
            match self.client.batch_execute(&query) {
                Err(error) if is_encoding_error(&error) => {
                    return Err(anyhow!(error).context(format!(
                        "column {:?} holds a string that has no UTF-8 form; correct it, or omit the column with --exclude-column",
                        column.name
                    )));
                }
                result => result?,
            }
        }
        Ok(())
    }

    fn write_query_result(&mut self, source: &str) -> anyhow::Result<()> {
        let query = format!("SELECT {} FROM {source}", self.expressions.join(", "));
        for row in self.client.stream_rows(&query)? {
            self.writer.add_row(&convert_row(&row?, self.columns)?)?;
            if self.writer.get_byte_count() >= TARGET_FILE_BYTES {
                let next_writer = DataFileWriter::new(self.columns, Repetition::OPTIONAL)?;
                let writer = std::mem::replace(&mut self.writer, next_writer);
                self.entries.push(upload_file(self.files, writer)?);
            }
        }
        Ok(())
    }
}

fn is_encoding_error(error: &postgres::Error) -> bool {
    let states = [
        SqlState::CHARACTER_NOT_IN_REPERTOIRE,
        SqlState::UNTRANSLATABLE_CHARACTER,
    ];
    error.code().is_some_and(|state| states.contains(state))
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
