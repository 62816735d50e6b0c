//! Conversion of Parquet back to heap pages.

use std::ops::Range;

use lakeshared_pgformat::page::{LinePointer, LinePointerState, set_line_pointer};
use lakeshared_pgformat::tuple::{Attribute, TupleHeader, TupleId, form_tuple};
use lakeshared_types::{BlockNumber, ColumnLayout, PAGE_SIZE, Page, TableDescriptor, Xid};

use crate::error::{Result, report_invalid};
use crate::file::FileReader;
use crate::layout::{decode_ctid, predict_position, restore_page_layout};
use crate::overflow::parse_overflow;
use crate::plain::PlainColumn;
use crate::schema::{FileColumn, Hidden};
use crate::values::AttributeColumn;

/// Calls `visit` for each block in order, with the page or the reason why it cannot be rebuilt.
pub fn visit_pages(
    file: &FileReader,
    mut visit: impl FnMut(BlockNumber, Result<&Page>) -> Result<()>,
) -> Result<()> {
    let metadata = &file.metadata;
    let mut blocks =
        metadata.first_block..metadata.first_block.saturating_add(metadata.block_count);
    for row_group in 0..file.get_row_groups().len() {
        let rows = PageRows::read(&metadata.descriptor, &file.columns, |index| {
            file.read_column(row_group, index)
        })?;
        let mut first_row = 0;
        for page_rows in rows.blocks.chunk_by(|left, right| left == right) {
            let block = page_rows[0] as BlockNumber;
            if blocks.next() != Some(block) {
                return Err(report_invalid(format!("block {block} is out of order")));
            }
            let mut page = [0; PAGE_SIZE];
            let result =
                rows.rebuild_page(block, first_row..first_row + page_rows.len(), &mut page);
            visit(block, result.map(|()| &page))?;
            first_row += page_rows.len();
        }
    }
    match blocks.next() {
        Some(block) => Err(report_invalid(format!("block {block} is missing"))),
        None => Ok(()),
    }
}

/// Returns a header with only the fields that a value of [`Hidden::Flags`] holds.
#[inline]
pub(crate) fn decode_flags(flags: i64) -> TupleHeader {
    TupleHeader {
        infomask2: (flags >> 16) as u16,
        infomask: flags as u16,
        ..TupleHeader::default()
    }
}

/// The columns of consecutive rows that pages are rebuilt from.
pub struct PageRows {
    layouts: Vec<ColumnLayout>,
    attributes: Vec<AttributeColumn>,
    blocks: Vec<i64>,
    offsets: Vec<i64>,
    xmins: Vec<i64>,
    xmaxes: Vec<i64>,
    command_ids: Vec<i64>,
    ctids: Vec<i64>,
    flags: Vec<i64>,
    positions: Vec<i64>,
    raw_tuples: PlainColumn,
    page_layouts: PlainColumn,
}

impl PageRows {
    /// Calls `read_column` for each of `file_columns`, in order.
    pub fn read(
        descriptor: &TableDescriptor,
        file_columns: &[FileColumn],
        read_column: impl FnMut(usize) -> Result<PlainColumn>,
    ) -> Result<PageRows> {
        let columns = &descriptor.columns;
        let mut values: Vec<_> = (0..file_columns.len())
            .map(read_column)
            .collect::<Result<_>>()?;
        let mut hidden_values: Vec<_> = values.drain(columns.len()..).map(Some).collect();
        let mut take_hidden = |column: Hidden| {
            hidden_values[column as usize]
                .take()
                .expect("each column is taken once")
        };
        let overflow = parse_overflow(&take_hidden(Hidden::Overflow), columns.len())?;
        let restore_attributes = |(index, column): (usize, PlainColumn)| {
            let data = file_columns[index]
                .codec
                .restore_column(column, &overflow[index]);
            data.into_attributes(columns[index].layout.length)
        };
        Ok(PageRows {
            layouts: columns.iter().map(|column| column.layout).collect(),
            attributes: values
                .into_iter()
                .enumerate()
                .map(restore_attributes)
                .collect(),
            blocks: take_hidden(Hidden::Block).words,
            offsets: take_hidden(Hidden::Offset).words,
            xmins: take_hidden(Hidden::Xmin).words,
            xmaxes: take_hidden(Hidden::Xmax).words,
            command_ids: take_hidden(Hidden::CommandId).words,
            ctids: take_hidden(Hidden::Ctid).words,
            flags: take_hidden(Hidden::Flags).words,
            positions: take_hidden(Hidden::Position).words,
            raw_tuples: take_hidden(Hidden::Tuple),
            page_layouts: take_hidden(Hidden::Page),
        })
    }

    pub fn rebuild_page(
        &self,
        block: BlockNumber,
        rows: Range<usize>,
        page: &mut Page,
    ) -> Result<()> {
        let layout = self.page_layouts.get_bytes(rows.start);
        restore_page_layout(layout, &self.offsets[rows.clone()], page)?;
        let mut attributes = Vec::with_capacity(self.attributes.len());
        let mut formed_tuple = Vec::with_capacity(PAGE_SIZE);
        let mut position = PAGE_SIZE;
        for row in rows.filter(|&row| self.offsets[row] != 0) {
            let offset = self.offsets[row] as u16;
            let tuple = if self.raw_tuples.is_null[row] {
                let address = TupleId { block, offset };
                self.form_row(row, address, &mut attributes, &mut formed_tuple)?;
                &formed_tuple
            } else {
                self.raw_tuples.get_bytes(row)
            };
            position = match self.positions[row] as u16 {
                0 => predict_position(position, tuple.len()),
                stored_position => stored_position.into(),
            };
            let Some(target) = page.get_mut(position..position + tuple.len()) else {
                return Err(report_invalid(format!(
                    "tuple ({block},{offset}) exceeds its page"
                )));
            };
            target.copy_from_slice(tuple);
            let line_pointer = LinePointer::new(LinePointerState::Normal, position, tuple.len());
            set_line_pointer(page, offset, line_pointer)?;
        }
        Ok(())
    }

    /// Replaces the contents of `tuple`. `attributes` is scratch space.
    #[inline]
    fn form_row<'a>(
        &'a self,
        row: usize,
        address: TupleId,
        attributes: &mut Vec<Attribute<'a>>,
        tuple: &mut Vec<u8>,
    ) -> Result<()> {
        let header = TupleHeader {
            xmin: Xid(self.xmins[row] as u32),
            xmax: Xid(self.xmaxes[row] as u32),
            command_id: self.command_ids[row] as u32,
            ctid: decode_ctid(self.ctids[row], address),
            ..decode_flags(self.flags[row])
        };
        let columns = self.attributes.iter().take(header.get_attribute_count());
        attributes.clear();
        attributes.extend(columns.map(|column| column.get_attribute(row)));
        tuple.clear();
        Ok(form_tuple(&header, &self.layouts, attributes, tuple)?)
    }
}
