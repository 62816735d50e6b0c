//! The startup process, which applies committed WAL to the shared tables and to PostgreSQL's
//! transaction status. It takes no heavyweight lock and reads no page, so it never waits for a query.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::ensure;
use foldhash::HashSet;
use lakeshared_config::NodeContext;
use lakeshared_extension_pages::written_lsn::LsnKey;
use lakeshared_log_client::{
    Subscription, SubscriptionOptions, import_received_terms, spawn_without_signals,
};
use lakeshared_pgformat::custom::INFO_FILE;
use lakeshared_pgformat::wal::record_types::transaction;
use lakeshared_pgformat::wal::{Record, ResourceManager, WalDecoder};
use lakeshared_pgformat::{ByteReader, Event, TransactionEnd};
use lakeshared_pgstate::{Effect, SystemState};
use lakeshared_types::{Fork, ForkId, FullXid, Lsn, RelationId, Xid};
use pgrx::prelude::*;

use crate::invalidations::{Message, build_database_drop_message};
use crate::shared::{Shared, get_shared};
use crate::{ffi, freshness, history, inherited_settings, relation_maps, retention, settings};

/// The log node's delay between batches, which adds to the freshness wait under load.
const BATCH_INTERVAL: Duration = Duration::from_micros(250);
const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const STANDBY_INVALIDATIONS: u8 = 0x20;
/// The size of an `xl_invalidations` before its messages.
const STANDBY_INVALIDATIONS_HEADER_BYTES: usize = 16;

/// An error ends the server, and the launcher starts over from a new base backup.
#[pg_guard]
pub(crate) extern "C-unwind" fn follow_log() {
    let Err(error) = Follower::start(get_shared()).and_then(Follower::run);
    error!("the reader stopped following the log: {error:#}");
}

/// A record of the resource manager of CLOG or of multixacts.
struct StatusRecord {
    lsn: Lsn,
    header: pg_sys::XLogRecord,
    /// Words, because PostgreSQL expects aligned data.
    data: Vec<u64>,
    data_length: u32,
}

struct Follower {
    shared: &'static Shared,
    state: SystemState,
    /// Every XID below this one has an entry in the table of end LSNs.
    next_xid: FullXid,
    running_xids: HashSet<Xid>,
    /// Truncations of CLOG and multixacts that older views prevent.
    deferred_truncations: VecDeque<StatusRecord>,
}

impl Follower {
    fn start(shared: &'static Shared) -> anyhow::Result<Follower> {
        let path = (shared.node.data_directory).join(NodeContext::BASE_BACKUP_NAME);
        let state = SystemState::decode_base_backup(&std::fs::read(&path)?)?;
        std::fs::remove_file(path)?;
        inherited_settings::apply_settings(&state, &shared.node.config.writer)?;
        let terms_path = (shared.node.data_directory).join(NodeContext::BASE_BACKUP_TERMS_NAME);
        import_received_terms(&shared.node.config.cluster_id, &std::fs::read(terms_path)?)?;
        let (lsn, next_xid) = (state.get_lsn(), state.get_counters().next_xid);
        let running_xids: HashSet<Xid> = state.list_running_xids().collect();
        shared.end_lsns.lower_first_xid(next_xid);
        for &xid in &running_xids {
            shared.end_lsns.lower_first_xid(xid.widen(next_xid));
            shared.end_lsns.set_running(xid)?;
        }
        for (fork, fork_state) in state.list_forks() {
            (shared.fork_sizes).record_size(fork, lsn, Some(fork_state.block_count));
        }
        shared.positions.start_lsn.set_lsn(lsn);
        shared.positions.history_floor.set_lsn(lsn);
        shared.positions.protected_lsn.set_lsn(lsn);
        let follower = Follower {
            shared,
            state,
            next_xid,
            running_xids,
            deferred_truncations: VecDeque::new(),
        };
        follower.publish_position();
        start_threads(shared)?;
        log!("following the log from {lsn}");
        Ok(follower)
    }

    fn run(mut self) -> anyhow::Result<Infallible> {
        let options = SubscriptionOptions {
            min_interval: BATCH_INTERVAL,
        };
        let start_lsn = self.state.get_lsn();
        let mut subscription = Subscription::new(&self.shared.node.config, start_lsn, options);
        let mut decoder = WalDecoder::new(start_lsn);
        loop {
            // SAFETY: this is the main thread of the startup process.
            unsafe { ffi::HandleStartupProcInterrupts() };
            if let Some(batch) = subscription.receive_batch(INTERRUPT_CHECK_INTERVAL)? {
                let mut input = &batch.bytes[..];
                while let Some(record) = decoder.decode_next(&mut input)? {
                    self.apply_record(&record)?;
                }
                ensure!(
                    self.shared.end_lsns.can_compare_xid(self.next_xid),
                    "a snapshot is nearly 2^31 transactions old"
                );
                self.publish_position();
            }
            self.apply_deferred_truncation();
        }
    }

    fn publish_position(&self) {
        let (lsn, positions) = (self.state.get_lsn(), self.shared.positions);
        let next_xid = pg_sys::FullTransactionId {
            value: self.next_xid.0,
        };
        let commit_time = self.shared.commit_times.get_newest_timestamp();
        // SAFETY: this is the main thread of the startup process.
        unsafe { ffi::SetReplayPosition(lsn.0, next_xid, commit_time.unwrap_or(0)) };
        positions.next_xid.store(self.next_xid.0, SeqCst);
        positions
            .min_client_lsn
            .set_lsn(self.state.get_min_client_lsn());
        positions.replay_lsn.set_lsn(lsn);
        positions.progress_notifier.notify_all();
    }

    fn apply_record(&mut self, record: &Record) -> anyhow::Result<()> {
        let mut effects = Vec::new();
        self.state.apply(record, &mut effects)?;
        let next_xid = self.state.get_counters().next_xid;
        let new_xids = (self.next_xid.0..next_xid.0).map(|xid| FullXid(xid).to_xid());
        for xid in new_xids.filter(|xid| xid.is_normal()) {
            self.shared.end_lsns.set_running(xid)?;
            self.running_xids.insert(xid);
        }
        self.next_xid = next_xid;
        for effect in effects {
            self.apply_effect(effect, record)?;
        }
        for change in record.list_block_changes() {
            let page = change?.page;
            (self.shared.written_lsns).advance(LsnKey::Page(page), record.end_lsn);
            if page.fork.relation.relfilenumber < pg_sys::FirstNormalObjectId {
                (self.shared.positions.catalog_write_lsn).set_lsn(record.end_lsn);
            }
        }
        match record.resource_manager {
            ResourceManager::Clog => self.apply_status_record(record),
            ResourceManager::MultiXact => {
                // Backends read multixacts from PostgreSQL's own files.
                self.state.discard_multixacts();
                self.apply_status_record(record);
            }
            ResourceManager::RelationMap => {
                let database = ByteReader::new(record.main_data).read_u32()?;
                relation_maps::add_version(self.shared, &self.state, database)?;
            }
            ResourceManager::Lakeshared if record.info == INFO_FILE => {
                inherited_settings::apply_settings(&self.state, &self.shared.node.config.writer)?;
            }
            ResourceManager::Tablespace => {
                (self.state).create_directories(&self.shared.node.data_directory)?;
            }
            ResourceManager::Standby if record.info == STANDBY_INVALIDATIONS => {
                let mut reader = ByteReader::new(record.main_data);
                reader.read_bytes(STANDBY_INVALIDATIONS_HEADER_BYTES)?;
                self.add_invalidations(reader.get_remainder(), record.end_lsn);
            }
            ResourceManager::Database => {
                if let Some(Event::DropDatabase { database, .. }) = record.decode_event()? {
                    let message = build_database_drop_message(database);
                    (self.shared.invalidations).add_message(record.end_lsn, message);
                    let reason = pg_sys::ProcSignalReason::PROCSIG_RECOVERY_CONFLICT_DATABASE;
                    // SAFETY: the function only signals the database's backends.
                    unsafe { pg_sys::CancelDBBackends(database.into(), reason, true) };
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn apply_effect(&mut self, effect: Effect, record: &Record) -> anyhow::Result<()> {
        let lsn = record.end_lsn;
        match effect {
            Effect::Committed(end) => {
                (self.shared.commit_times).add_commit(end.timestamp, record.start_lsn)?;
                self.end_transaction(&end, lsn, pg_sys::TransactionIdCommitTree)?;
                if record.info & transaction::HAS_INFO != 0 {
                    self.add_commit_invalidations(record);
                }
            }
            Effect::Aborted(end) => {
                self.end_transaction(&end, lsn, pg_sys::TransactionIdAbortTree)?
            }
            // As after a crash, these XIDs keep their status in CLOG.
            Effect::UnpreparedAborted => {
                let prepared_xids: HashSet<Xid> = self.state.list_prepared_xids().collect();
                for xid in (self.running_xids).extract_if(|xid| !prepared_xids.contains(xid)) {
                    self.shared.end_lsns.set_end_lsn(xid, lsn)?;
                }
            }
            Effect::ForkExtended { fork, .. } => self.record_size(fork, lsn),
            Effect::ForkCreated(fork) | Effect::ForkTruncated { fork, .. } => {
                self.record_fork_change(fork, lsn);
            }
            Effect::RelationDropped { relation, .. } => self.record_drop(relation, lsn),
            Effect::DescriptorChanged { .. } => {}
        }
        Ok(())
    }

    fn record_fork_change(&self, fork: ForkId, lsn: Lsn) {
        self.record_size(fork, lsn);
        (self.shared.written_lsns).advance(LsnKey::AllPages(fork), lsn);
    }

    fn record_size(&self, fork: ForkId, lsn: Lsn) {
        let block_count = self.state.get_fork(fork).map(|state| state.block_count);
        self.shared.fork_sizes.record_size(fork, lsn, block_count);
        self.shared.written_lsns.advance(LsnKey::Size(fork), lsn);
    }

    fn record_drop(&self, relation: RelationId, lsn: Lsn) {
        for fork in Fork::ALL {
            self.record_fork_change(relation.with_fork(fork), lsn);
        }
    }

    /// CLOG changes first, because PostgreSQL treats a transaction that is neither running nor
    /// committed as aborted, and sets hint bits accordingly.
    fn end_transaction(
        &mut self,
        end: &TransactionEnd,
        lsn: Lsn,
        set_status: unsafe fn(pg_sys::TransactionId, i32, *mut pg_sys::TransactionId),
    ) -> anyhow::Result<()> {
        let mut children: Vec<_> = end.subtransactions.iter().map(|xid| xid.0.into()).collect();
        // SAFETY: `children` outlives the call.
        unsafe {
            set_status(
                end.xid.0.into(),
                children.len() as i32,
                children.as_mut_ptr(),
            )
        };
        for xid in end.list_xids() {
            self.running_xids.remove(&xid);
            self.shared.end_lsns.set_end_lsn(xid, lsn)?;
        }
        Ok(())
    }

    fn add_commit_invalidations(&self, record: &Record) {
        let mut data = copy_to_words(record.main_data);
        let mut commit = pg_sys::xl_xact_parsed_commit::default();
        // SAFETY: the record passed its checksum, and the messages point into `data`.
        unsafe {
            pg_sys::ParseCommitRecord(record.info, data.as_mut_ptr().cast(), &mut commit);
            if commit.nmsgs > 0 {
                let byte_count = commit.nmsgs as usize * size_of::<Message>();
                let messages = std::slice::from_raw_parts(commit.msgs.cast(), byte_count);
                self.add_invalidations(messages, record.end_lsn);
            }
        }
    }

    fn add_invalidations(&self, messages: &[u8], lsn: Lsn) {
        for message in messages.chunks_exact(size_of::<Message>()) {
            (self.shared.invalidations).add_message(lsn, bytemuck::pod_read_unaligned(message));
        }
    }

    fn apply_status_record(&mut self, record: &Record) {
        let resource_manager_id = match record.resource_manager {
            ResourceManager::Clog => pg_sys::RmgrIds::RM_CLOG_ID,
            _ => pg_sys::RmgrIds::RM_MULTIXACT_ID,
        };
        let status_record = StatusRecord {
            lsn: record.end_lsn,
            header: pg_sys::XLogRecord {
                xl_xid: record.xid.0.into(),
                xl_info: record.info,
                xl_rmid: resource_manager_id as u8,
                ..Default::default()
            },
            data: copy_to_words(record.main_data),
            data_length: record.main_data.len() as u32,
        };
        match lakeshared_pgstate::is_status_truncation(record) {
            true => self.deferred_truncations.push_back(status_record),
            false => status_record.run_redo(),
        }
    }

    fn apply_deferred_truncation(&mut self) {
        let is_due = |record: &mut StatusRecord| history::is_unreachable(self.shared, record.lsn);
        if let Some(record) = self.deferred_truncations.pop_front_if(is_due) {
            record.run_redo();
        }
    }
}

impl StatusRecord {
    fn run_redo(mut self) {
        let mut record = pg_sys::DecodedXLogRecord {
            header: self.header,
            main_data: self.data.as_mut_ptr().cast(),
            main_data_len: self.data_length,
            max_block_id: -1,
            ..Default::default()
        };
        let mut reader = pg_sys::XLogReaderState {
            record: &mut record,
            EndRecPtr: self.lsn.0,
            ..Default::default()
        };
        // SAFETY: the table has an entry with a redo function for both resource managers, which use
        // only the record's header and main data.
        unsafe {
            let table = (&raw const pg_sys::RmgrTable).cast::<pg_sys::RmgrData>();
            let redo = (*table.add(self.header.xl_rmid.into())).rm_redo;
            let redo = redo.expect("the resource manager is built in");
            ffi::pg_guard_ffi_boundary(|| redo(&mut reader));
        }
    }
}

fn copy_to_words(bytes: &[u8]) -> Vec<u64> {
    let mut words = vec![0; bytes.len().div_ceil(size_of::<u64>())];
    bytemuck::cast_slice_mut(&mut words)[..bytes.len()].copy_from_slice(bytes);
    words
}

/// The threads never call PostgreSQL. If one of them fails, the process exits as if it had crashed.
fn start_threads(shared: &'static Shared) -> anyhow::Result<()> {
    let logger = tracing_subscriber::fmt().with_writer(std::io::stderr);
    match shared.node.config.log_format {
        lakeshared_config::LogFormat::Json => logger.json().flatten_event(true).init(),
        lakeshared_config::LogFormat::Text => logger.with_ansi(false).init(),
    }
    let start_thread = |name: &'static str, task: Box<dyn FnOnce() -> anyhow::Error + Send>| {
        spawn_without_signals(name, move || {
            match std::panic::catch_unwind(std::panic::AssertUnwindSafe(task)) {
                Ok(error) => tracing::error!("thread {name} failed: {error:#}"),
                Err(_) => tracing::error!("thread {name} panicked"),
            }
            // SAFETY: `_exit` has no preconditions.
            unsafe { libc::_exit(2) }
        })
    };
    start_thread("freshness", Box::new(|| freshness::answer_requests(shared)))?;
    let max_xid_age = settings::get_max_snapshot_xid_age();
    start_thread(
        "history",
        Box::new(move || history::maintain_history(shared, max_xid_age)),
    )?;
    start_thread("pin", Box::new(|| retention::renew_pin(shared)))?;
    start_thread("holds", Box::new(move || retention::renew_holds(shared)))?;
    Ok(())
}
