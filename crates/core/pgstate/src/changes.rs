//! The part of the WAL that changes the system state, from which restore rebuilds earlier states.

use lakeshared_pgformat::Event;
use lakeshared_pgformat::wal::record_types::{heap2, xlog};
use lakeshared_pgformat::wal::{Record, ResourceManager};
use lakeshared_types::{BlockNumber, ForkId, Lsn, Xid};
use serde::{Deserialize, Serialize};

use crate::{Effect, StateError, SystemState};

/// Advances a state to the end of a record. Records between two changes only assigned XIDs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateChange<'a> {
    pub end_lsn: Lsn,
    record_bytes: u64,
    /// The newest assigned XID.
    last_xid: Xid,
    #[serde(borrow)]
    record: Option<ArchivedRecord<'a>>,
    extended_forks: Vec<(ForkId, BlockNumber)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ArchivedRecord<'a> {
    xid: Xid,
    resource_manager_id: u8,
    info: u8,
    origin_id: u16,
    #[serde(with = "serde_bytes")]
    main_data: &'a [u8],
}

#[derive(Clone, Copy, Debug)]
pub struct RecordTime {
    /// In microseconds since 2000-01-01 UTC.
    pub timestamp: i64,
    pub is_commit: bool,
}

/// Records with blocks only extend forks, and the listed ones never change the state.
fn is_archived(record: &Record<'_>) -> bool {
    use ResourceManager::{Extension, Heap, Heap2, LogicalMessage, Standby, Xlog};
    match (record.resource_manager, record.info) {
        (Heap2, heap2::REWRITE) => true,
        (Heap | Heap2 | Standby | LogicalMessage | Extension, _) | (Xlog, xlog::NOOP) => false,
        _ => record.list_blocks().len() == 0,
    }
}

impl SystemState {
    /// Returns a change that only moves an earlier state to this one's LSN and next XID.
    pub fn describe_position(&self) -> StateChange<'static> {
        let header = &self.header;
        let last_xid = Xid(header.counters.next_xid.to_xid().0.wrapping_sub(1));
        StateChange {
            end_lsn: header.lsn,
            record_bytes: header.lsn.bytes_since(header.last_record_start),
            // The next XID skips the special ones at wraparound.
            last_xid: match last_xid.is_normal() {
                true => last_xid,
                false => Xid(u32::MAX),
            },
            record: None,
            extended_forks: Vec::new(),
        }
    }

    /// Describes the last applied `record`, which had `effects`. Returns `None` if
    /// [`SystemState::describe_position`] covers it.
    pub fn describe_change<'a>(
        &self,
        record: &Record<'a>,
        effects: &[Effect],
    ) -> Option<StateChange<'a>> {
        if is_archived(record) {
            let record = ArchivedRecord {
                xid: record.xid,
                resource_manager_id: record.resource_manager as u8,
                info: record.info,
                origin_id: record.origin_id,
                main_data: record.main_data,
            };
            return Some(StateChange {
                record: Some(record),
                ..self.describe_position()
            });
        }
        let extended_forks = effects.iter().filter_map(|effect| match *effect {
            Effect::ForkExtended {
                fork, block_count, ..
            } => Some((fork, block_count)),
            _ => None,
        });
        (!effects.is_empty()).then(|| StateChange {
            extended_forks: extended_forks.collect(),
            ..self.describe_position()
        })
    }

    /// Applies the change that follows [`SystemState::get_lsn`].
    pub fn apply_change(&mut self, change: &StateChange<'_>) -> Result<(), StateError> {
        let effects = &mut Vec::new();
        if let Some(record) = change.build_record(self.header.last_record_start)? {
            self.apply(&record, effects)?;
        }
        for &(fork, block_count) in &change.extended_forks {
            self.extend_fork(fork, block_count, change.end_lsn, effects);
        }
        self.header.counters.advance_past_xid(change.last_xid);
        self.header.last_record_start = change.get_start_lsn();
        self.header.lsn = change.end_lsn;
        Ok(())
    }
}

impl<'a> StateChange<'a> {
    /// Returns the timestamp of a commit, an abort or a prepare record. No other record has one.
    pub fn find_record_time(&self) -> Result<Option<RecordTime>, StateError> {
        let event = match self.build_record(Lsn::INVALID)? {
            Some(record) => record.decode_event()?,
            None => None,
        };
        let (timestamp, is_commit) = match event {
            Some(Event::Commit(end)) => (end.timestamp, true),
            Some(Event::Abort(end)) => (end.timestamp, false),
            Some(Event::Prepare { timestamp, .. }) => (timestamp, false),
            _ => return Ok(None),
        };
        Ok(Some(RecordTime {
            timestamp,
            is_commit,
        }))
    }

    pub fn get_start_lsn(&self) -> Lsn {
        Lsn(self.end_lsn.0.saturating_sub(self.record_bytes))
    }

    fn build_record(&self, previous_lsn: Lsn) -> Result<Option<Record<'a>>, StateError> {
        let Some(archived) = &self.record else {
            return Ok(None);
        };
        let id = archived.resource_manager_id;
        let resource_manager = ResourceManager::from_id(id)
            .ok_or_else(|| StateError::Corrupt(format!("unknown resource manager {id}")))?;
        let mut record = Record::without_blocks(
            self.get_start_lsn(),
            self.end_lsn,
            previous_lsn,
            archived.xid,
            resource_manager,
            archived.info,
            archived.main_data,
        );
        record.origin_id = archived.origin_id;
        Ok(Some(record))
    }
}
