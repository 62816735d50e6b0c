//! Matches row changes with the ends of their transactions.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use lakeshared_lake::Outcome;
use lakeshared_types::{Lsn, Xid};
use smallvec::SmallVec;

/// When a row change takes effect: the LSN of its commit, or one of two values above every LSN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CommitLsn(pub Lsn);

impl CommitLsn {
    pub const PENDING: CommitLsn = CommitLsn(Lsn(u64::MAX - 1));
    pub const ABORTED: CommitLsn = CommitLsn(Lsn::MAX);

    pub fn get_lsn(self) -> Option<Lsn> {
        (self < CommitLsn::PENDING).then_some(self.0)
    }
}

/// The end of a transaction or subtransaction in the WAL.
#[derive(Clone, Copy, Debug)]
pub struct TransactionOutcome {
    pub lsn: Lsn,
    pub xid: Xid,
    pub is_commit: bool,
}

/// Finds the first outcome of an XID after an LSN at which it was in progress. XIDs wrap around, so
/// the outcomes must be applied in LSN order, and none may be left out while a write is open.
pub struct OutcomeSweep {
    /// The LSN, XID and index in `commit_lsns` of each write, in LSN order.
    writes: Vec<(Lsn, Xid, u32)>,
    commit_lsns: Vec<CommitLsn>,
    /// The number of `writes` that precede the last applied outcome.
    reached_count: usize,
    /// The indexes of the reached writes that have no outcome yet.
    open_writes: HashMap<Xid, SmallVec<[u32; 4]>>,
}

impl OutcomeSweep {
    pub fn new(writes: impl Iterator<Item = (Lsn, Xid)>) -> OutcomeSweep {
        let mut writes =
            Vec::from_iter(writes.zip(0..).map(|((lsn, xid), index)| (lsn, xid, index)));
        writes.sort_unstable_by_key(|(lsn, ..)| *lsn);
        OutcomeSweep {
            commit_lsns: vec![CommitLsn::PENDING; writes.len()],
            writes,
            reached_count: 0,
            open_writes: HashMap::default(),
        }
    }

    pub fn has_open_write(&self) -> bool {
        !self.open_writes.is_empty()
    }

    /// Tells whether a write has an LSN from `start_lsn` on, and below `end_lsn`.
    pub fn has_write_between(&self, start_lsn: Lsn, end_lsn: Lsn) -> bool {
        let index = self.writes.partition_point(|(lsn, ..)| *lsn < start_lsn);
        (self.writes.get(index)).is_some_and(|(lsn, ..)| *lsn < end_lsn)
    }

    /// Tells whether an outcome at or below `max_lsn` can still end a write.
    pub fn needs_outcomes(&self, max_lsn: Lsn) -> bool {
        let next_write = self.writes.get(self.reached_count);
        self.has_open_write() || next_write.is_some_and(|(lsn, ..)| *lsn < max_lsn)
    }

    pub fn apply_outcome(&mut self, outcome: TransactionOutcome) {
        self.reach_lsn(outcome.lsn);
        for index in self.open_writes.remove(&outcome.xid).unwrap_or_default() {
            self.commit_lsns[index as usize] = match outcome.is_commit {
                true => CommitLsn(outcome.lsn),
                false => CommitLsn::ABORTED,
            };
        }
    }

    pub fn apply_logged_outcome(&mut self, lsn: Lsn, outcome: &Outcome) {
        let create_outcome = |xid, is_commit| TransactionOutcome {
            lsn,
            xid,
            is_commit,
        };
        match outcome {
            Outcome::Commit(xid) => self.apply_outcome(create_outcome(*xid, true)),
            Outcome::Abort(xid) => self.apply_outcome(create_outcome(*xid, false)),
            Outcome::AbortUnprepared { prepared_xids } => {
                self.reach_lsn(lsn);
                let mut xids = Vec::from_iter(self.open_writes.keys().copied());
                xids.retain(|xid| !prepared_xids.contains(xid));
                for xid in xids {
                    self.apply_outcome(create_outcome(xid, false));
                }
            }
        }
    }

    /// Returns one item for each write, in the order in which `new` got them.
    pub fn into_commit_lsns(self) -> impl Iterator<Item = CommitLsn> {
        self.commit_lsns.into_iter()
    }

    fn reach_lsn(&mut self, outcome_lsn: Lsn) {
        while let Some(&(lsn, xid, index)) = self.writes.get(self.reached_count)
            && lsn < outcome_lsn
        {
            self.open_writes.entry(xid).or_default().push(index);
            self.reached_count += 1;
        }
    }
}

/// The outcomes in one batch of WAL, in LSN order. The shards of a node share it.
pub type OutcomeBatch = Arc<[TransactionOutcome]>;

/// The outcomes that log files can still lack.
#[derive(Clone, Default)]
pub struct RecentOutcomes {
    /// Each with the LSN of its last outcome, in ascending order. Neighbors can overlap.
    batches: VecDeque<(Lsn, OutcomeBatch)>,
    outcome_count: usize,
    start_lsn: Lsn,
}

impl RecentOutcomes {
    /// `batch` must not start after the end of the WAL that the previous batches came from.
    pub fn push_batch(&mut self, batch: &OutcomeBatch) {
        if let Some(last) = batch.last()
            && last.lsn > self.batches.back().map_or(self.start_lsn, |(lsn, _)| *lsn)
        {
            self.outcome_count += batch.len();
            self.batches.push_back((last.lsn, batch.clone()));
        }
    }

    /// Returns the LSN above which no outcome was trimmed.
    pub fn get_start_lsn(&self) -> Lsn {
        self.start_lsn
    }

    /// Drops the outcomes through `lsn`, and later ones while more than `max_count` remain.
    pub fn trim_outcomes(&mut self, lsn: Lsn, max_count: usize) {
        while let Some((last_lsn, batch)) = (self.batches).pop_front_if(|(last_lsn, batch)| {
            *last_lsn <= lsn || self.outcome_count - batch.len() > max_count
        }) {
            self.outcome_count -= batch.len();
            self.start_lsn = last_lsn;
        }
        self.batches.shrink_to(self.batches.len() * 4 + 16);
    }

    /// Applies the outcomes above `after_lsn`, up to and including `max_lsn`.
    pub fn apply_range(&self, sweep: &mut OutcomeSweep, mut after_lsn: Lsn, max_lsn: Lsn) {
        for (last_lsn, batch) in self.batches.range(self.count_batches_through(after_lsn)..) {
            if sweep.needs_outcomes(*last_lsn) {
                (batch.iter())
                    .filter(|outcome| after_lsn < outcome.lsn && outcome.lsn <= max_lsn)
                    .for_each(|&outcome| sweep.apply_outcome(outcome));
            }
            after_lsn = *last_lsn;
        }
    }

    fn count_batches_through(&self, lsn: Lsn) -> usize {
        (self.batches).partition_point(|(last_lsn, _)| *last_lsn <= lsn)
    }
}
