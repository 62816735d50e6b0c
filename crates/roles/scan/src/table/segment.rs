//! A group of row versions that share encoded columns.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use lakeshared_columnar::{Bounds, Column, ColumnBuilder, StorageClass};
use lakeshared_pgformat::tuple::{TupleBody, read_word};
use lakeshared_types::{ColumnLayout, TableDescriptor};

use super::visibility::Visibility;
use crate::store::{ColumnGroup, ColumnStore};

/// The attribute count of a tuple that contradicts the descriptor, which happens only to rows of an
/// aborted `ADD COLUMN`.
pub const UNDECODABLE_ATTRIBUTE_COUNT: u16 = u16::MAX;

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

/// Scans return image rows in block order, and then tail rows in insertion order. A rewrite keeps
/// the positions of its sources.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScanPosition {
    pub origin: Origin,
    pub rank: u64,
}

/// The columns that follow the attributes.
#[derive(Clone, Copy)]
pub enum HiddenColumn {
    /// See `ScanColumn::describe_address`.
    Address,
    /// The number of attributes that the tuple stores, or [`UNDECODABLE_ATTRIBUTE_COUNT`].
    AttributeCount,
}

impl HiddenColumn {
    pub const ALL: [HiddenColumn; 2] = [HiddenColumn::Address, HiddenColumn::AttributeCount];

    pub fn get_index(self, descriptor: &TableDescriptor) -> usize {
        descriptor.columns.len() + self as usize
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
}

impl SealedRows {
    /// `columns` includes the hidden ones, each with the time of its last use.
    pub fn from_columns(
        store: &Arc<ColumnStore>,
        descriptor: Arc<TableDescriptor>,
        columns: Vec<(Column, Option<Instant>)>,
    ) -> SealedRows {
        let (attribute_counts, _) = &columns[HiddenColumn::AttributeCount.get_index(&descriptor)];
        let Bounds { min, max } = attribute_counts.get_bounds();
        let get_zone_map = |(column, _): &(Column, _)| {
            (column.get_class() == StorageClass::Word).then(|| column.get_bounds())
        };
        SealedRows {
            descriptor,
            row_count: attribute_counts.get_row_count(),
            zone_maps: columns.iter().map(get_zone_map).collect(),
            attribute_counts: min as u16..=max as u16,
            columns: ColumnGroup::from_columns(store, columns),
        }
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
                .chain(HiddenColumn::ALL.map(|_| StorageClass::Word))
                .map(ColumnBuilder::new)
                .collect(),
            descriptor,
        }
    }

    /// Dropped columns are stored too, because the transaction that dropped one can abort.
    fn append_tuple(&mut self, address: i64, tuple: &TupleBody<'_>) {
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
        self.builders[HiddenColumn::Address.get_index(&self.descriptor)].push_word(address);
        self.builders[HiddenColumn::AttributeCount.get_index(&self.descriptor)]
            .push_word(attribute_count.into());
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
                rank: id.0,
            },
            is_partitioned: false,
        }
    }

    pub fn from_sealed_rows(
        rows: SealedRows,
        visibility: Visibility,
        position: ScanPosition,
        is_partitioned: bool,
    ) -> Segment {
        Segment {
            rows: Rows::Sealed(Arc::new(rows)),
            visibility,
            position,
            is_partitioned,
        }
    }

    /// Appends an invisible row to an open segment, and returns its index.
    pub fn append_tuple(&mut self, address: i64, tuple: &TupleBody<'_>) -> usize {
        let Rows::Open(rows) = &mut self.rows else {
            panic!("a tuple was appended to a sealed segment");
        };
        rows.append_tuple(address, tuple);
        self.visibility.push_invisible_row();
        self.visibility.count_rows() - 1
    }

    /// Encodes the columns if the segment is still open.
    pub fn seal(&mut self, store: &Arc<ColumnStore>) {
        if let Rows::Open(rows) = &mut self.rows {
            let columns = rows
                .builders
                .drain(..)
                .map(|builder| (builder.finish(), None));
            let rows = SealedRows::from_columns(store, rows.descriptor.clone(), columns.collect());
            self.rows = Rows::Sealed(Arc::new(rows));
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
            Rows::Sealed(rows) => rows.columns.get_overhead_bytes() + size_of_val(&*rows.zone_maps),
        };
        row_bytes + self.visibility.get_byte_size()
    }
}
