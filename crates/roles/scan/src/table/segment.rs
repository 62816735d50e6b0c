//! A group of row versions that share encoded columns.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use lakeshared_columnar::{Bounds, Column, ColumnBuilder, MAX_SEGMENT_ROW_COUNT, StorageClass};
use lakeshared_parquet_image::ImageSummary;
use lakeshared_pgformat::tuple::{TupleBody, read_word};
use lakeshared_types::{BlockNumber, ColumnLayout, Lsn, TableDescriptor};

use super::address_map::Address;
use super::visibility::Visibility;
use crate::store::{ColumnGroup, ColumnStore, LoadError};

/// The attribute count of a tuple that contradicts the descriptor, which happens only to rows of an
/// aborted `ADD COLUMN`.
pub const UNDECODABLE_ATTRIBUTE_COUNT: u16 = u16::MAX;
/// Bounds rows times columns. A value takes up to 12 bytes until it is encoded, even if it is NULL.
const MAX_OPEN_VALUE_COUNT: usize = 1 << 22;
/// It exceeds the rank of every segment of a base.
const FIRST_TAIL_RANK: u64 = 1 << 62;

/// Unique within the process, so that tables can exchange segments. It is never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentId(pub u64);

impl SegmentId {
    pub fn allocate() -> SegmentId {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        SegmentId(NEXT_ID.fetch_add(1, Ordering::Relaxed))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Origin {
    Image,
    Tail,
}

/// Scans return the image rows and then the logged rows in address order, and then the tail's rows in
/// insertion order. A rewrite keeps the positions of its sources.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScanPosition {
    pub origin: Origin,
    pub rank: u64,
}

impl ScanPosition {
    pub fn in_base(origin: Origin, stripe_index: u32, segment_index: usize) -> ScanPosition {
        let rank = u64::from(stripe_index) << 32 | segment_index as u64;
        ScanPosition { origin, rank }
    }
}

/// The columns that follow the attributes.
#[derive(Clone, Copy)]
pub enum HiddenColumn {
    /// The LSN of the record that inserted the row. An image lacks this column.
    InsertLsn,
    /// See [`Address::to_word`].
    Address,
    /// The number of attributes that the tuple stores, or [`UNDECODABLE_ATTRIBUTE_COUNT`].
    AttributeCount,
}

impl HiddenColumn {
    pub const IN_IMAGE: [HiddenColumn; 2] = [HiddenColumn::Address, HiddenColumn::AttributeCount];
    const COUNT: usize = 3;

    /// `column_count` includes the hidden columns.
    pub fn get_index(self, column_count: usize) -> usize {
        column_count + self as usize - HiddenColumn::COUNT
    }
}

/// Immutable rows, shared with running scans.
pub struct SealedRows {
    /// Describes `columns`. A row without an attribute holds this descriptor's missing value.
    pub descriptor: Arc<TableDescriptor>,
    pub row_count: usize,
    pub columns: Arc<ColumnGroup>,
    /// The bounds of each pass-by-value column, if they are known. They outlast eviction.
    pub zone_maps: Box<[Option<Bounds>]>,
    pub attribute_counts: RangeInclusive<u16>,
    /// The summary and the row group of an image's rows.
    pub image: Option<(Arc<ImageSummary>, usize)>,
}

impl SealedRows {
    /// `columns` includes the hidden ones, each with the time of its last use.
    pub fn from_columns(
        store: &Arc<ColumnStore>,
        descriptor: Arc<TableDescriptor>,
        columns: Vec<(Column, Option<Instant>)>,
    ) -> SealedRows {
        let (attribute_counts, _) = &columns[HiddenColumn::AttributeCount.get_index(columns.len())];
        let Bounds { min, max } = attribute_counts.get_bounds();
        let get_zone_map = |(column, _): &(Column, _)| {
            (column.get_class() == StorageClass::Word).then(|| column.get_bounds())
        };
        SealedRows {
            descriptor,
            row_count: attribute_counts.get_row_count(),
            image: None,
            zone_maps: columns.iter().map(get_zone_map).collect(),
            attribute_counts: min as u16..=max as u16,
            columns: ColumnGroup::from_columns(store, columns),
        }
    }

    /// Returns a range that contains the block of each row.
    pub fn get_block_range(&self) -> RangeInclusive<BlockNumber> {
        let bounds = self.zone_maps[HiddenColumn::Address.get_index(self.zone_maps.len())];
        bounds.map_or(0..=BlockNumber::MAX, |Bounds { min, max }| {
            Address::from_word(min).block..=Address::from_word(max).block
        })
    }

    /// The rows must not be those of an image.
    pub(super) fn read_hidden_words(&self, column: HiddenColumn) -> Result<Vec<i64>, LoadError> {
        let column = (self.columns).read_column(column.get_index(self.zone_maps.len()))?;
        let (min, codes) = (column.get_bounds().min, column.get_codes());
        let get_word = |row| min.wrapping_add_unsigned(codes.get(row));
        Ok((0..self.row_count).map(get_word).collect())
    }

    /// Returns the memory that evicting the columns does not free.
    pub fn get_overhead_bytes(&self) -> usize {
        self.columns.get_overhead_bytes() + size_of_val(&*self.zone_maps)
    }
}

/// Rows that are still being appended.
pub struct OpenRows {
    descriptor: Arc<TableDescriptor>,
    layouts: Vec<ColumnLayout>,
    /// Includes the hidden columns.
    builders: Vec<ColumnBuilder>,
}

impl OpenRows {
    pub fn new(descriptor: Arc<TableDescriptor>) -> OpenRows {
        let columns = descriptor.columns.iter();
        OpenRows {
            layouts: columns.clone().map(|column| column.layout).collect(),
            builders: columns
                .map(StorageClass::from_descriptor)
                .chain([StorageClass::Word; HiddenColumn::COUNT])
                .map(ColumnBuilder::new)
                .collect(),
            descriptor,
        }
    }

    /// Dropped columns are stored too, because the transaction that dropped one can abort.
    pub fn append_tuple(&mut self, address: Address, lsn: Lsn, tuple: &TupleBody<'_>) {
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
        let columns = self.builders.iter_mut().zip(&self.descriptor.columns);
        for (builder, column) in columns.skip(decoded_count) {
            builder.push_datum(&column.missing_value);
        }
        let attribute_count = result.map_or(UNDECODABLE_ATTRIBUTE_COUNT, |_| {
            tuple.attribute_count as u16
        });
        let words = [lsn.0 as i64, address.to_word(), attribute_count.into()];
        let hidden_builders = &mut self.builders[self.descriptor.columns.len()..];
        for (builder, word) in hidden_builders.iter_mut().zip(words) {
            builder.push_word(word);
        }
    }

    pub fn is_full(&self) -> bool {
        let row_count = self.builders[0].get_row_count();
        row_count == MAX_SEGMENT_ROW_COUNT
            || row_count * self.descriptor.columns.len() >= MAX_OPEN_VALUE_COUNT
    }

    /// No row can be appended afterwards.
    pub fn seal(&mut self, store: &Arc<ColumnStore>) -> Arc<SealedRows> {
        let columns = (self.builders.drain(..)).map(|builder| (builder.finish(), None));
        Arc::new(SealedRows::from_columns(
            store,
            self.descriptor.clone(),
            columns.collect(),
        ))
    }
}

enum Rows {
    Open(OpenRows),
    Sealed(Arc<SealedRows>),
}

pub struct Segment {
    rows: Rows,
    pub visibility: Visibility,
    pub position: ScanPosition,
    /// Whether the rows are one block range of an image or of a partitioned tail.
    pub is_partitioned: bool,
}

impl Segment {
    pub fn from_open_rows(id: SegmentId, rows: OpenRows) -> Segment {
        Segment {
            rows: Rows::Open(rows),
            visibility: Visibility::default(),
            position: ScanPosition {
                origin: Origin::Tail,
                rank: FIRST_TAIL_RANK + id.0,
            },
            is_partitioned: false,
        }
    }

    pub fn from_sealed_rows(
        rows: Arc<SealedRows>,
        visibility: Visibility,
        position: ScanPosition,
        is_partitioned: bool,
    ) -> Segment {
        Segment {
            rows: Rows::Sealed(rows),
            visibility,
            position,
            is_partitioned,
        }
    }

    /// Appends an invisible row to an open segment. Returns its index, and whether the segment is full.
    pub fn append_tuple(
        &mut self,
        address: Address,
        lsn: Lsn,
        tuple: &TupleBody<'_>,
    ) -> (usize, bool) {
        let Rows::Open(rows) = &mut self.rows else {
            panic!("a tuple was appended to a sealed segment");
        };
        rows.append_tuple(address, lsn, tuple);
        self.visibility.push_invisible_row();
        (self.visibility.count_rows() - 1, rows.is_full())
    }

    /// Encodes the columns if the segment is still open.
    pub fn seal(&mut self, store: &Arc<ColumnStore>) {
        if let Rows::Open(rows) = &mut self.rows {
            self.rows = Rows::Sealed(rows.seal(store));
        }
    }

    pub fn get_sealed_rows(&self) -> Option<&Arc<SealedRows>> {
        match &self.rows {
            Rows::Open(_) => None,
            Rows::Sealed(rows) => Some(rows),
        }
    }

    /// Returns the memory that the column store does not manage.
    pub fn get_overhead_bytes(&self) -> usize {
        let row_bytes = match &self.rows {
            Rows::Open(rows) => rows.builders.iter().map(ColumnBuilder::get_byte_size).sum(),
            Rows::Sealed(rows) => rows.get_overhead_bytes(),
        };
        row_bytes + self.visibility.get_byte_size()
    }
}
