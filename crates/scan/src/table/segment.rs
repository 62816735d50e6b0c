//! A group of row versions that share encoded columns.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use lakeshared_columnar::{Column, ColumnBuilder, StorageClass};
use lakeshared_pgformat::tuple::{TupleBody, read_word};
use lakeshared_types::{BlockNumber, ColumnLayout, TableDescriptor};

use super::visibility::Visibility;

/// Unique within the process, so that tables can exchange segments. It is never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentId(pub u64);

impl SegmentId {
    pub fn allocate() -> SegmentId {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        SegmentId(NEXT_ID.fetch_add(1, Ordering::Relaxed))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Origin {
    Image,
    Tail,
}

#[derive(Clone, Copy)]
pub struct RowHeader {
    pub block: BlockNumber,
    pub offset: u16,
    /// The number of attributes that the tuple stores, or [`RowHeader::UNDECODABLE`].
    pub attribute_count: u16,
}

impl RowHeader {
    /// The tuple contradicts the descriptor, which happens only to rows of an aborted `ADD COLUMN`.
    pub const UNDECODABLE: u16 = u16::MAX;
}

/// Immutable rows, shared with running scans.
pub struct SealedRows {
    pub origin: Origin,
    /// Describes `columns`. A row without an attribute holds this descriptor's missing value.
    pub descriptor: Arc<TableDescriptor>,
    pub headers: Vec<RowHeader>,
    pub columns: Vec<Arc<Column>>,
    pub attribute_counts: RangeInclusive<u16>,
}

impl SealedRows {
    pub fn new(
        origin: Origin,
        descriptor: Arc<TableDescriptor>,
        mut headers: Vec<RowHeader>,
        builders: impl IntoIterator<Item = ColumnBuilder>,
    ) -> SealedRows {
        headers.shrink_to_fit();
        let counts = || headers.iter().map(|header| header.attribute_count);
        let attribute_counts = counts().min().unwrap_or(0)..=counts().max().unwrap_or(0);
        let columns = builders
            .into_iter()
            .map(|builder| Arc::new(builder.finish()))
            .collect();
        SealedRows {
            origin,
            descriptor,
            headers,
            columns,
            attribute_counts,
        }
    }
}

/// Rows that are still being appended.
pub struct OpenRows {
    descriptor: Arc<TableDescriptor>,
    layouts: Vec<ColumnLayout>,
    headers: Vec<RowHeader>,
    builders: Vec<ColumnBuilder>,
}

impl OpenRows {
    pub fn new(descriptor: Arc<TableDescriptor>) -> OpenRows {
        let columns = descriptor.columns.iter();
        OpenRows {
            layouts: columns.clone().map(|column| column.layout).collect(),
            builders: columns
                .map(StorageClass::from_descriptor)
                .map(ColumnBuilder::new)
                .collect(),
            headers: Vec::new(),
            descriptor,
        }
    }

    /// Dropped columns are stored too, because the transaction that dropped one can abort.
    fn append_tuple(&mut self, block: BlockNumber, offset: u16, tuple: &TupleBody<'_>) {
        let mut decoded_count = 0;
        let result = tuple.visit_attributes(&self.layouts, |index, attribute| {
            let builder = &mut self.builders[index];
            match attribute {
                None => builder.push_null(),
                Some(bytes) if self.layouts[index].is_by_value => {
                    builder.push_word(read_word(bytes))
                }
                Some(bytes) => builder.push_datum_bytes(bytes),
            }
            decoded_count = index + 1;
        });
        for (builder, column) in self
            .builders
            .iter_mut()
            .zip(&self.descriptor.columns)
            .skip(decoded_count)
        {
            builder.push_datum(&column.missing_value);
        }
        let attribute_count =
            result.map_or(RowHeader::UNDECODABLE, |_| tuple.attribute_count as u16);
        self.headers.push(RowHeader {
            block,
            offset,
            attribute_count,
        });
    }
}

enum Rows {
    Open(OpenRows),
    Sealed(Arc<SealedRows>),
}

pub struct Segment {
    rows: Rows,
    pub visibility: Visibility,
}

impl Segment {
    pub fn from_open_rows(rows: OpenRows) -> Segment {
        Segment {
            rows: Rows::Open(rows),
            visibility: Visibility::default(),
        }
    }

    pub fn from_sealed_rows(rows: SealedRows, visibility: Visibility) -> Segment {
        Segment {
            rows: Rows::Sealed(Arc::new(rows)),
            visibility,
        }
    }

    /// Appends an invisible row to an open segment, and returns its index.
    pub fn append_tuple(
        &mut self,
        block: BlockNumber,
        offset: u16,
        tuple: &TupleBody<'_>,
    ) -> usize {
        let Rows::Open(rows) = &mut self.rows else {
            panic!("a tuple was appended to a sealed segment");
        };
        rows.append_tuple(block, offset, tuple);
        self.visibility.push_invisible_row();
        rows.headers.len() - 1
    }

    /// Encodes the columns if the segment is still open.
    pub fn seal(&mut self) -> Arc<SealedRows> {
        let sealed_rows = match &mut self.rows {
            Rows::Sealed(rows) => return rows.clone(),
            Rows::Open(rows) => Arc::new(SealedRows::new(
                Origin::Tail,
                rows.descriptor.clone(),
                std::mem::take(&mut rows.headers),
                rows.builders.drain(..),
            )),
        };
        self.rows = Rows::Sealed(sealed_rows.clone());
        sealed_rows
    }

    pub fn get_sealed_rows(&self) -> Option<&Arc<SealedRows>> {
        match &self.rows {
            Rows::Open(_) => None,
            Rows::Sealed(rows) => Some(rows),
        }
    }

    pub fn get_headers(&self) -> &[RowHeader] {
        match &self.rows {
            Rows::Open(rows) => &rows.headers,
            Rows::Sealed(rows) => &rows.headers,
        }
    }

    pub fn get_byte_size(&self) -> usize {
        let column_bytes: usize = match &self.rows {
            Rows::Open(rows) => rows.builders.iter().map(ColumnBuilder::get_byte_size).sum(),
            Rows::Sealed(rows) => rows
                .columns
                .iter()
                .map(|column| column.get_byte_size())
                .sum(),
        };
        column_bytes + size_of_val(self.get_headers()) + self.visibility.get_byte_size()
    }
}
