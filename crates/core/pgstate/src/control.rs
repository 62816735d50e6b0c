//! PostgreSQL 17's `CheckPoint` and `ControlFileData` structures.

use lakeshared_pgformat::wal::WAL_SEGMENT_SIZE;
use lakeshared_types::{FullXid, Lsn, Oid, PAGE_SIZE, Xid};
use serde::{Deserialize, Serialize};

use crate::StateError;
use crate::error::{read_array, read_u32, read_u64};

const CHECKPOINT_BYTES: usize = 88;
const TIMELINE: u32 = 1;
const WAL_LEVEL_LOGICAL: u32 = 2;

const CONTROL_VERSION: u32 = 1700;
const STATE_SHUT_DOWN: u32 = 1;
const VERSION_OFFSET: usize = 8;
const STATE_OFFSET: usize = 16;
const TIME_OFFSET: usize = 24;
const CHECKPOINT_START_OFFSET: usize = 32;
const CHECKPOINT_OFFSET: usize = 40;
const TRACK_COMMIT_TIMESTAMP_OFFSET: usize = 200;
pub(crate) const CRC_OFFSET: usize = 288;

const USE_REPLICATION: &str = "move the data by logical replication or pg_dump instead";

/// The name, offset and only supported value of some `u32` fields of the control file, and the
/// remedy for any other value.
const REQUIRED_FIELDS: [(&str, usize, u32, &str); 7] = [
    (
        "control file version",
        VERSION_OFFSET,
        CONTROL_VERSION,
        USE_REPLICATION,
    ),
    (
        "cluster state (1 is shut down)",
        STATE_OFFSET,
        STATE_SHUT_DOWN,
        "start its server as a primary, and stop it with `pg_ctl stop -m fast`",
    ),
    ("timeline", CHECKPOINT_OFFSET + 8, TIMELINE, USE_REPLICATION),
    ("block size", 216, PAGE_SIZE as u32, USE_REPLICATION),
    ("WAL block size", 224, PAGE_SIZE as u32, USE_REPLICATION),
    (
        "WAL segment size",
        228,
        WAL_SEGMENT_SIZE as u32,
        "run `pg_resetwal --wal-segsize=16` on it",
    ),
    (
        "data checksum version",
        252,
        0,
        "run `pg_checksums --disable` on it",
    ),
];

/// The fields of a checkpoint that a new writer continues from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub next_xid: FullXid,
    pub next_oid: Oid,
    pub next_multixact: u32,
    pub next_multixact_offset: u32,
    pub oldest_xid: Xid,
    pub oldest_xid_database: Oid,
    pub oldest_multixact: u32,
    pub oldest_multixact_database: Oid,
}

impl Counters {
    pub(crate) fn parse_checkpoint(data: &[u8]) -> Result<Counters, StateError> {
        Ok(Counters {
            next_xid: FullXid(read_u64(data, 24)?),
            next_oid: read_u32(data, 32)?,
            next_multixact: read_u32(data, 36)?,
            next_multixact_offset: read_u32(data, 40)?,
            oldest_xid: Xid(read_u32(data, 44)?),
            oldest_xid_database: read_u32(data, 48)?,
            oldest_multixact: read_u32(data, 52)?,
            oldest_multixact_database: read_u32(data, 56)?,
        })
    }

    /// Encodes a shutdown checkpoint whose record starts at `start_lsn`.
    pub(crate) fn encode_checkpoint(&self, start_lsn: Lsn, unix_time: u64) -> Vec<u8> {
        let encode_words = |words: &[u32]| -> Vec<u8> {
            words.iter().flat_map(|word| word.to_le_bytes()).collect()
        };
        let full_page_writes = 0;
        let mut data = start_lsn.0.to_le_bytes().to_vec();
        data.extend(encode_words(&[
            TIMELINE,
            TIMELINE,
            full_page_writes,
            WAL_LEVEL_LOGICAL,
        ]));
        data.extend(self.next_xid.0.to_le_bytes());
        data.extend(encode_words(&[
            self.next_oid,
            self.next_multixact,
            self.next_multixact_offset,
            self.oldest_xid.0,
            self.oldest_xid_database,
            self.oldest_multixact,
            self.oldest_multixact_database,
            0,
        ]));
        data.extend(unix_time.to_le_bytes());
        data.resize(CHECKPOINT_BYTES, 0);
        data
    }

    /// Makes `next_xid` follow `xid`, which must be within 2^31 of it.
    pub(crate) fn advance_past_xid(&mut self, xid: Xid) {
        if xid.is_normal() && !xid.precedes(self.next_xid.to_xid()) {
            self.next_xid = xid.widen(self.next_xid).next();
            while !self.next_xid.to_xid().is_normal() {
                self.next_xid = self.next_xid.next();
            }
        }
    }

    pub(crate) fn advance_next_multixact(&mut self, multixact: u32, offset: u32) {
        if is_wrapping_less(self.next_multixact, multixact) {
            self.next_multixact = multixact;
        }
        if is_wrapping_less(self.next_multixact_offset, offset) {
            self.next_multixact_offset = offset;
        }
    }

    pub(crate) fn advance_oldest_xid(&mut self, xid: Xid, database: Oid) {
        if self.oldest_xid.precedes(xid) {
            (self.oldest_xid, self.oldest_xid_database) = (xid, database);
        }
    }

    pub(crate) fn advance_oldest_multixact(&mut self, multixact: u32, database: Oid) {
        if is_wrapping_less(self.oldest_multixact, multixact) {
            (self.oldest_multixact, self.oldest_multixact_database) = (multixact, database);
        }
    }

    /// Applies an online checkpoint, whose values were read before some of the records that precede
    /// it. `next_oid` is left to the `NEXTOID` records, which are always at least as recent.
    pub(crate) fn merge_online_checkpoint(&mut self, other: &Counters) {
        self.next_xid = self.next_xid.max(other.next_xid);
        self.advance_next_multixact(other.next_multixact, other.next_multixact_offset);
        self.advance_oldest_xid(other.oldest_xid, other.oldest_xid_database);
        self.advance_oldest_multixact(other.oldest_multixact, other.oldest_multixact_database);
    }
}

pub(crate) fn is_wrapping_less(left: u32, right: u32) -> bool {
    (left.wrapping_sub(right) as i32) < 0
}

/// The imported control file without its CRC. Every writer's control file derives from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ControlFile(#[serde(with = "serde_bytes")] [u8; CRC_OFFSET]);

impl ControlFile {
    pub(crate) fn parse(data: &[u8]) -> Result<ControlFile, StateError> {
        let contents = read_array(data, 0)?;
        if crc32c::crc32c(&contents) != read_u32(data, CRC_OFFSET)? {
            let message = "pg_control fails its checksum, or is not from PostgreSQL 17";
            return Err(StateError::Corrupt(message.to_owned()));
        }
        for (name, offset, expected, remedy) in REQUIRED_FIELDS {
            let actual = read_u32(data, offset)?;
            if actual != expected {
                return Err(StateError::Unsupported(format!(
                    "the data directory's {name} is {actual}, expected {expected}; {remedy}"
                )));
            }
        }
        Ok(ControlFile(contents))
    }

    pub(crate) fn get_system_identifier(&self) -> u64 {
        self.get_u64(0)
    }

    pub(crate) fn set_system_identifier(&mut self, identifier: u64) {
        self.0[..8].copy_from_slice(&identifier.to_le_bytes());
    }

    pub(crate) fn get_catalog_version(&self) -> u32 {
        (self.get_u64(VERSION_OFFSET) >> 32) as u32
    }

    pub(crate) fn get_checkpoint_start(&self) -> Lsn {
        Lsn(self.get_u64(CHECKPOINT_START_OFFSET))
    }

    pub(crate) fn get_checkpoint(&self) -> &[u8] {
        &self.0[CHECKPOINT_OFFSET..][..CHECKPOINT_BYTES]
    }

    /// Returns the file for a cluster that was shut down with `checkpoint` at `start_lsn`.
    pub(crate) fn encode(&self, checkpoint: &[u8], start_lsn: Lsn, unix_time: u64) -> Vec<u8> {
        let mut data = self.0.to_vec();
        let mut write_field = |offset: usize, value: &[u8]| {
            data[offset..][..value.len()].copy_from_slice(value);
        };
        write_field(TIME_OFFSET, &unix_time.to_le_bytes());
        write_field(CHECKPOINT_START_OFFSET, &start_lsn.0.to_le_bytes());
        write_field(CHECKPOINT_OFFSET, checkpoint);
        write_field(TRACK_COMMIT_TIMESTAMP_OFFSET, &[0]);
        data.extend(crc32c::crc32c(&data).to_le_bytes());
        data.resize(PAGE_SIZE, 0);
        data
    }

    fn get_u64(&self, offset: usize) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|index| self.0[offset + index]))
    }
}

#[cfg(test)]
impl ControlFile {
    /// Returns a file that has only the required fields and a checkpoint.
    pub(crate) fn build_minimal(counters: &Counters, start_lsn: Lsn) -> ControlFile {
        let mut contents = [0; CRC_OFFSET];
        for (_, offset, value, _) in REQUIRED_FIELDS {
            contents[offset..][..4].copy_from_slice(&value.to_le_bytes());
        }
        let checkpoint = counters.encode_checkpoint(start_lsn, 0);
        ControlFile::parse(&ControlFile(contents).encode(&checkpoint, start_lsn, 0)).unwrap()
    }
}
