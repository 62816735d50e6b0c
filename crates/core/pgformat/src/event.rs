//! Records that concern transactions, relations and databases instead of single pages.

use std::collections::BTreeSet;

use lakeshared_types::{BlockNumber, Fork, ForkId, Lsn, Oid, RelationId, TableDescriptor, Xid};

use crate::error::{Result, format_error};
use crate::maps::{FreeSpaceMapSlot, VisibilityMapSlot};
use crate::reader::append_relation;
use crate::wal::record_types::{database, storage, transaction, xlog};
use crate::wal::{Record, ResourceManager, parse_fork};
use crate::{ByteReader, align_to_maximum, custom};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// `COMMIT` or `COMMIT PREPARED`.
    Commit(TransactionEnd),
    /// The abort of a transaction or of a subtransaction, or `ROLLBACK PREPARED`.
    Abort(TransactionEnd),
    /// `PREPARE TRANSACTION`. The record's main data is the two-phase state file without its CRC.
    Prepare {
        xid: Xid,
        /// See [`TransactionEnd::timestamp`].
        timestamp: i64,
        subtransactions: Vec<Xid>,
        /// The LSN at the replication origin, or 0.
        origin_lsn: Lsn,
    },
    /// A shutdown checkpoint: each transaction that has neither ended nor prepared is aborted.
    AbortUnprepared,
    CreateFork(ForkId),
    /// The fork has at least `block_count` blocks.
    Extend {
        fork: ForkId,
        block_count: BlockNumber,
    },
    Truncate(Truncation),
    /// An empty database. Its relations follow as `CreateFork` events and page images.
    CreateDatabase {
        database: Oid,
        tablespace: Oid,
    },
    /// All of the database's relations in `tablespaces` are dropped.
    DropDatabase {
        database: Oid,
        tablespaces: Vec<Oid>,
    },
    Descriptor(TableDescriptor),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionEnd {
    /// For a prepared transaction, this differs from the XID of the record.
    pub xid: Xid,
    /// The subtransactions that share the outcome. Any other one has aborted.
    pub subtransactions: Vec<Xid>,
    /// All forks of these relations are dropped.
    pub dropped_relations: Vec<RelationId>,
    pub was_prepared: bool,
    /// Microseconds since 2000-01-01 UTC.
    pub timestamp: i64,
    /// The LSN at the replication origin, if the record has one.
    pub origin_lsn: Option<Lsn>,
    /// The time at the replication origin, if the record has one.
    pub origin_timestamp: Option<i64>,
}

impl TransactionEnd {
    /// Returns `xid` and then its subtransactions.
    pub fn list_xids(&self) -> impl Iterator<Item = Xid> {
        std::iter::once(self.xid).chain(self.subtransactions.iter().copied())
    }
}

/// `XLOG_SMGR_TRUNCATE`. The record also has block changes, for the last retained map pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Truncation {
    pub relation: RelationId,
    /// The new size of the main fork.
    pub main_block_count: BlockNumber,
    /// `SMGR_TRUNCATE_*` bits.
    pub flags: u32,
}

impl Truncation {
    pub(crate) fn parse(main_data: &[u8]) -> Result<Truncation> {
        let mut reader = ByteReader::new(main_data);
        Ok(Truncation {
            main_block_count: reader.read_u32()?,
            relation: reader.read_relation()?,
            flags: reader.read_u32()?,
        })
    }

    /// Returns the largest size that `fork` has afterwards, or `None` if it is not truncated.
    /// A fork that is smaller, or that does not exist, stays as it is.
    pub fn get_block_limit(&self, fork: Fork) -> Option<BlockNumber> {
        let (flag, limit) = match fork {
            Fork::Main => (0x1, self.main_block_count),
            Fork::VisibilityMap => {
                let slot = VisibilityMapSlot::locate(self.main_block_count);
                (0x2, slot.block + u32::from(slot.index != 0))
            }
            Fork::FreeSpaceMap => {
                let slot = FreeSpaceMapSlot::locate(self.main_block_count);
                (0x4, slot.block + u32::from(slot.index != 0))
            }
            Fork::Init => return None,
        };
        (self.flags & flag != 0).then_some(limit)
    }

    /// Returns each truncated fork with its [block limit](Truncation::get_block_limit).
    pub fn list_fork_limits(self) -> impl Iterator<Item = (ForkId, BlockNumber)> {
        Fork::ALL.into_iter().filter_map(move |fork| {
            Some((self.relation.with_fork(fork), self.get_block_limit(fork)?))
        })
    }
}

impl Record<'_> {
    /// Returns the record's event, if it has one. An ordinary commit does not allocate.
    #[inline]
    pub fn decode_event(&self) -> Result<Option<Event>> {
        let mut reader = ByteReader::new(self.main_data);
        Ok(Some(match (self.resource_manager, self.info) {
            (ResourceManager::Transaction, _) => return decode_transaction_event(self),
            (ResourceManager::Database, _) => decode_database_event(self.info, reader)?,
            (ResourceManager::Xlog, xlog::CHECKPOINT_SHUTDOWN) => Event::AbortUnprepared,
            (ResourceManager::Storage, storage::CREATE) => {
                let relation = reader.read_relation()?;
                Event::CreateFork(relation.with_fork(parse_fork(reader.read_u32()?)?))
            }
            (ResourceManager::Storage, storage::TRUNCATE) => {
                Event::Truncate(Truncation::parse(self.main_data)?)
            }
            (
                ResourceManager::Lakeshared,
                custom::INFO_DESCRIPTOR
                | custom::INFO_INITIAL_DESCRIPTOR
                | custom::INFO_UNCOMMITTED_DESCRIPTOR
                | custom::INFO_PENDING_DESCRIPTOR,
            ) => Event::Descriptor(custom::decode_descriptor(self.main_data)?),
            (ResourceManager::Lakeshared, custom::INFO_EXTEND) => {
                let (fork, block_count) = custom::decode_extend(self.main_data)?;
                Event::Extend { fork, block_count }
            }
            _ => return Ok(None),
        }))
    }
}

fn decode_database_event(info: u8, mut reader: ByteReader) -> Result<Event> {
    let database = reader.read_u32()?;
    match info {
        database::CREATE_WAL_LOG => Ok(Event::CreateDatabase {
            database,
            tablespace: reader.read_u32()?,
        }),
        database::DROP => Ok(Event::DropDatabase {
            database,
            tablespaces: read_counted_list(&mut reader, ByteReader::read_u32)?,
        }),
        _ => Err(format_error!(
            "database {database} was created by copying files, which the WAL does not contain"
        )),
    }
}

/// Returns the main data of a `database::DROP` record.
pub fn encode_database_drop(database: Oid, tablespaces: &BTreeSet<Oid>) -> Vec<u8> {
    let header = [database, tablespaces.len() as u32];
    (header.iter().chain(tablespaces))
        .flat_map(|word| word.to_le_bytes())
        .collect()
}

fn decode_transaction_event(record: &Record) -> Result<Option<Event>> {
    Ok(Some(match record.info & transaction::TYPE_MASK {
        transaction::COMMIT | transaction::COMMIT_PREPARED => {
            Event::Commit(decode_transaction_end(record)?)
        }
        transaction::ABORT | transaction::ABORT_PREPARED => {
            Event::Abort(decode_transaction_end(record)?)
        }
        transaction::PREPARE => decode_prepare(record.main_data)?,
        _ => return Ok(None),
    }))
}

/// `XACT_XINFO_*`: the optional sections of commit and abort records.
mod section {
    pub const DATABASE: u32 = 1 << 0;
    pub const SUBTRANSACTIONS: u32 = 1 << 1;
    pub const RELATIONS: u32 = 1 << 2;
    pub const INVALIDATIONS: u32 = 1 << 3;
    pub const TWO_PHASE: u32 = 1 << 4;
    pub const ORIGIN: u32 = 1 << 5;
    pub const DROPPED_STATISTICS: u32 = 1 << 8;
}

/// Returns the main data of a `transaction::ABORT | transaction::HAS_INFO` record.
pub fn encode_abort(timestamp: i64, dropped_relations: &[RelationId]) -> Vec<u8> {
    let mut main_data = timestamp.to_le_bytes().to_vec();
    main_data.extend(section::RELATIONS.to_le_bytes());
    main_data.extend((dropped_relations.len() as u32).to_le_bytes());
    for &relation in dropped_relations {
        append_relation(&mut main_data, relation);
    }
    main_data
}

fn decode_transaction_end(record: &Record) -> Result<TransactionEnd> {
    let mut reader = ByteReader::new(record.main_data);
    let timestamp = reader.read_u64()? as i64;
    let sections = match record.info & transaction::HAS_INFO {
        0 => 0,
        _ => reader.read_u32()?,
    };
    let has_section = |section: u32| sections & section != 0;
    let mut end = TransactionEnd {
        xid: record.xid,
        subtransactions: Vec::new(),
        dropped_relations: Vec::new(),
        was_prepared: has_section(section::TWO_PHASE),
        timestamp,
        origin_lsn: None,
        origin_timestamp: None,
    };
    if has_section(section::DATABASE) {
        reader.read_bytes(8)?;
    }
    if has_section(section::SUBTRANSACTIONS) {
        end.subtransactions = read_counted_list(&mut reader, ByteReader::read_xid)?;
    }
    if has_section(section::RELATIONS) {
        end.dropped_relations = read_counted_list(&mut reader, ByteReader::read_relation)?;
    }
    for (section, element_size) in [
        (section::DROPPED_STATISTICS, 12),
        (section::INVALIDATIONS, 16),
    ] {
        if has_section(section) {
            let count = reader.read_u32()? as usize;
            reader.read_bytes(count * element_size)?;
        }
    }
    if end.was_prepared {
        end.xid = reader.read_xid()?;
    }
    if has_section(section::ORIGIN) {
        // The origin section is last, after a global transaction ID of variable length.
        reader.read_bytes(reader.get_remainder().len().saturating_sub(16))?;
        end.origin_lsn = Some(Lsn(reader.read_u64()?));
        end.origin_timestamp = Some(reader.read_u64()? as i64);
    }
    Ok(end)
}

/// Reads `xl_xact_prepare`, the global transaction ID and the subtransactions.
fn decode_prepare(main_data: &[u8]) -> Result<Event> {
    let mut reader = ByteReader::new(main_data);
    reader.read_bytes(8)?;
    let xid = reader.read_xid()?;
    reader.read_bytes(4)?;
    let timestamp = reader.read_u64()? as i64;
    reader.read_bytes(4)?;
    let subtransaction_count = reader.read_u32()?;
    reader.read_bytes(22)?;
    let global_id_length = usize::from(reader.read_u16()?);
    let origin_lsn = Lsn(reader.read_u64()?);
    reader.read_bytes(8 + align_to_maximum(global_id_length))?;
    Ok(Event::Prepare {
        xid,
        timestamp,
        subtransactions: reader.read_list(subtransaction_count, ByteReader::read_xid)?,
        origin_lsn,
    })
}

fn read_counted_list<'a, T>(
    reader: &mut ByteReader<'a>,
    read_element: impl Fn(&mut ByteReader<'a>) -> Result<T>,
) -> Result<Vec<T>> {
    let count = reader.read_u32()?;
    reader.read_list(count, read_element)
}
