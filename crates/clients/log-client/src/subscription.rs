//! A stream of committed WAL.

use std::time::{Duration, Instant};

use bytes::Bytes;
use lakeshared_config::ClusterConfig;
use lakeshared_consensus::TermHistory;
use lakeshared_net::{NetError, Receiver};
use lakeshared_types::Lsn;
use lakeshared_types::failover::Backoff;

use crate::discovery::{get_discovered_members, refresh_members};
use crate::home_node::HomeNode;
use crate::protocol::{Delivery, KEEPALIVE_INTERVAL, Purpose, SkippedRun, WalFilter, open_session};
use crate::{LogNode, LsnRequester, ShardBatch, received_log};

#[derive(Clone, Copy, Debug, Default)]
pub struct SubscriptionOptions {
    /// The log node leaves at least this much time between batches, unless the subscriber is
    /// catching up. After an idle period it delivers at once.
    pub min_interval: Duration,
}

/// Contiguous raw WAL that starts and ends on record boundaries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WalBatch {
    pub start_lsn: Lsn,
    /// Empty if only `oldest_snapshot_lsn` advanced.
    pub bytes: Bytes,
    /// No backend of the writer scans below this LSN. It never decreases within a subscription,
    /// and never exceeds the end of the batch. It is `Lsn::INVALID` while it is unknown.
    pub oldest_snapshot_lsn: Lsn,
}

impl WalBatch {
    pub fn get_end_lsn(&self) -> Lsn {
        self.start_lsn + self.bytes.len() as u64
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubscriptionError {
    #[error("WAL at {requested_lsn} was trimmed: the log starts at {log_start_lsn}")]
    Trimmed {
        requested_lsn: Lsn,
        log_start_lsn: Lsn,
    },
}

/// Delivers each byte from a start LSN once, in order, up to the writer's visible LSN. It connects,
/// retries and changes log nodes by itself.
pub struct Subscription {
    config: ClusterConfig,
    options: SubscriptionOptions,
    filter: Option<WalFilter>,
    next_lsn: Lsn,
    /// The bytes from `next_lsn` on, of an unfinished batch. Any node can continue them.
    fragments: Vec<u8>,
    oldest_snapshot_lsn: Lsn,
    nodes: Vec<LogNode>,
    node_index: usize,
    home_node: HomeNode,
    receiver: Option<Receiver>,
    /// What the connected node has reported.
    history: TermHistory,
    /// Holds the other half of the connection.
    requester: LsnRequester,
    /// The time spent waiting since the node last sent a message.
    silent_time: Duration,
    connect_time: Instant,
    backoff: Backoff,
    round: Round,
}

/// What happened since a node last served the subscription.
#[derive(Default)]
struct Round {
    failure_count: usize,
    /// The lowest start among the logs that start above the requested LSN.
    log_start_lsn: Option<Lsn>,
}

enum Outcome {
    Batch(WalBatch, Vec<SkippedRun>),
    Pending,
    NodeFailed,
}

impl Subscription {
    /// `start_lsn` must be a record boundary. This call does not block.
    pub fn new(config: &ClusterConfig, start_lsn: Lsn, options: SubscriptionOptions) -> Self {
        Subscription::with_filter(config, start_lsn, options, None)
    }

    fn with_filter(
        config: &ClusterConfig,
        start_lsn: Lsn,
        options: SubscriptionOptions,
        filter: Option<WalFilter>,
    ) -> Subscription {
        received_log::watch_writer_terms();
        let home_index = match filter {
            Some(filter) => filter.shard_bits.trailing_zeros() as usize + filter.scope as usize,
            None => usize::from(rand::random::<u16>()),
        };
        Subscription {
            config: config.clone(),
            options,
            filter,
            next_lsn: start_lsn,
            fragments: Vec::new(),
            oldest_snapshot_lsn: Lsn::INVALID,
            nodes: get_discovered_members(config)
                .unwrap_or_else(|| LogNode::list_configured(config)),
            node_index: home_index,
            home_node: HomeNode::new(home_index),
            receiver: None,
            history: TermHistory::default(),
            requester: LsnRequester::default(),
            silent_time: Duration::ZERO,
            connect_time: Instant::now(),
            backoff: Backoff::default(),
            round: Round::default(),
        }
    }

    /// Returns the start LSN of the next batch.
    pub fn get_next_lsn(&self) -> Lsn {
        self.next_lsn
    }

    /// Returns the log node that serves the subscription, or that it tries next.
    pub fn get_node(&self) -> &LogNode {
        &self.nodes[self.node_index % self.nodes.len()]
    }

    pub fn get_requester(&self) -> LsnRequester {
        self.requester.clone()
    }

    /// Returns the next batch, or `None` if there is none within `timeout`. Connecting to a node
    /// that does not answer can exceed `timeout`, usually by 0.2 s.
    pub fn receive_batch(
        &mut self,
        timeout: Duration,
    ) -> Result<Option<WalBatch>, SubscriptionError> {
        Ok(self
            .receive_filtered_batch(timeout)?
            .map(|(batch, _)| batch))
    }

    fn receive_filtered_batch(
        &mut self,
        timeout: Duration,
    ) -> Result<Option<(WalBatch, Vec<SkippedRun>)>, SubscriptionError> {
        let start_time = Instant::now();
        self.return_to_home_node();
        loop {
            let outcome = self.poll_node(timeout.saturating_sub(start_time.elapsed()));
            match outcome {
                Ok(Outcome::Batch(batch, skipped_runs)) => return Ok(Some((batch, skipped_runs))),
                Ok(Outcome::Pending) => {}
                Ok(Outcome::NodeFailed) => {
                    self.backoff.record_refusal();
                    self.change_node()?;
                }
                Err(error) => {
                    tracing::debug!(%error, "a log node failed to serve a subscription");
                    self.backoff.record_failure();
                    self.change_node()?;
                }
            }
            if start_time.elapsed() >= timeout {
                return Ok(None);
            }
        }
    }

    fn return_to_home_node(&mut self) {
        let home_index = self.home_node.index % self.nodes.len();
        if self.node_index % self.nodes.len() != home_index
            && (self.home_node).poll_health(&self.config, &self.nodes[home_index], self.next_lsn)
        {
            self.disconnect();
            self.node_index = home_index;
        }
    }

    fn poll_node(&mut self, timeout: Duration) -> Result<Outcome, NetError> {
        let receiver = match self.receiver.take() {
            Some(receiver) => receiver,
            None => self.connect()?,
        };
        let receiver = self.receiver.insert(receiver);
        // Whole milliseconds, because each change of the timeout costs a system call.
        let wait_time = timeout.min(KEEPALIVE_INTERVAL).as_micros().div_ceil(1000);
        let wait_time = Duration::from_millis(wait_time as u64);
        if let Some(delivery) = receiver.poll_message(wait_time)? {
            self.silent_time = Duration::ZERO;
            return Ok(self.handle_delivery(delivery));
        }
        self.silent_time += wait_time.max(Duration::from_millis(1));
        if self.silent_time > self.get_silence_timeout() + self.options.min_interval {
            return Err(NetError::Timeout);
        }
        Ok(Outcome::Pending)
    }

    fn get_silence_timeout(&self) -> Duration {
        self.backoff.get_timeout(self.nodes.len())
    }

    fn get_received_lsn(&self) -> Lsn {
        self.next_lsn + self.fragments.len() as u64
    }

    fn connect(&mut self) -> Result<Receiver, NetError> {
        self.silent_time = Duration::ZERO;
        let purpose = Purpose::Subscribe {
            start_lsn: self.get_received_lsn(),
            min_interval: self.options.min_interval,
            // A node can filter only from a record boundary.
            filter: self.filter.filter(|_| self.fragments.is_empty()),
        };
        let timeout = self.get_silence_timeout();
        let connection = open_session(&self.config, self.get_node(), purpose, timeout)?;
        self.connect_time = Instant::now();
        connection.sender.set_write_timeout(KEEPALIVE_INTERVAL)?;
        self.requester.set_sender(Some(connection.sender));
        Ok(connection.receiver)
    }

    fn disconnect(&mut self) {
        self.receiver = None;
        self.requester.set_sender(None);
    }

    fn handle_delivery(&mut self, delivery: Delivery) -> Outcome {
        match delivery {
            Delivery::Members(members) => {
                self.add_nodes(members);
                Outcome::Pending
            }
            Delivery::History {
                history,
                commit_lsn,
            } => {
                self.history = history;
                // The process has the WAL below the start LSN from a manifest or a base backup.
                match self.accept_wal(commit_lsn.min(self.get_received_lsn())) {
                    true => Outcome::Pending,
                    false => Outcome::NodeFailed,
                }
            }
            Delivery::Fragment { start_lsn, bytes }
                if start_lsn == self.get_received_lsn()
                    && self.accept_wal(start_lsn + bytes.len() as u64) =>
            {
                self.record_progress();
                self.fragments.extend_from_slice(&bytes);
                Outcome::Pending
            }
            Delivery::Batch {
                start_lsn,
                mut bytes,
                skipped_runs,
                oldest_snapshot_lsn,
            } if start_lsn == self.get_received_lsn() => {
                let skipped_byte_count: u64 = skipped_runs.iter().map(|run| run.byte_count).sum();
                let end_lsn = start_lsn + bytes.len() as u64 + skipped_byte_count;
                if end_lsn > start_lsn && !self.accept_wal(end_lsn) {
                    return Outcome::NodeFailed;
                }
                self.record_progress();
                let has_fragments = !self.fragments.is_empty();
                if bytes.is_empty()
                    && skipped_runs.is_empty()
                    && (has_fragments || oldest_snapshot_lsn <= self.oldest_snapshot_lsn)
                {
                    return Outcome::Pending;
                }
                if has_fragments {
                    self.fragments.extend_from_slice(&bytes);
                    bytes = std::mem::take(&mut self.fragments).into();
                    if self.filter.is_some() {
                        self.disconnect();
                    }
                }
                let start_lsn = std::mem::replace(&mut self.next_lsn, end_lsn);
                self.requester.record_batch(self.next_lsn);
                self.oldest_snapshot_lsn = self.oldest_snapshot_lsn.max(oldest_snapshot_lsn);
                let batch = WalBatch {
                    start_lsn,
                    bytes,
                    oldest_snapshot_lsn: self.oldest_snapshot_lsn,
                };
                Outcome::Batch(batch, skipped_runs)
            }
            Delivery::Keepalive => {
                self.record_progress();
                Outcome::Pending
            }
            Delivery::Trimmed { log_start_lsn } => {
                let lowest_lsn = self.round.log_start_lsn.unwrap_or(Lsn::MAX);
                self.round.log_start_lsn = Some(lowest_lsn.min(log_start_lsn));
                Outcome::NodeFailed
            }
            Delivery::Lagging | Delivery::Batch { .. } | Delivery::Fragment { .. } => {
                Outcome::NodeFailed
            }
        }
    }

    fn accept_wal(&self, end_lsn: Lsn) -> bool {
        received_log::accept_wal(&self.config.cluster_id, &self.history, end_lsn)
    }

    /// Former members stay in the list, because the node that reports may be out of date.
    fn add_nodes(&mut self, members: Vec<LogNode>) {
        self.node_index %= self.nodes.len();
        for member in members {
            if !self.nodes.iter().any(|node| node.name == member.name) {
                self.nodes.push(member);
            }
        }
    }

    fn record_progress(&mut self) {
        self.round = Round::default();
        self.backoff.record_progress(self.connect_time.elapsed());
    }

    fn change_node(&mut self) -> Result<(), SubscriptionError> {
        self.disconnect();
        self.node_index += 1;
        self.round.failure_count += 1;
        if self.round.failure_count < self.nodes.len() {
            return Ok(());
        }
        let round = std::mem::take(&mut self.round);
        refresh_members(&self.config);
        std::thread::sleep(self.backoff.get_retry_delay(self.nodes.len()));
        self.add_nodes(get_discovered_members(&self.config).unwrap_or_default());
        round.log_start_lsn.map_or(Ok(()), |log_start_lsn| {
            Err(SubscriptionError::Trimmed {
                requested_lsn: self.next_lsn,
                log_start_lsn,
            })
        })
    }
}

impl Drop for Subscription {
    /// A requester can outlive the subscription, and must not keep its connection open.
    fn drop(&mut self) {
        self.disconnect();
    }
}

/// A [`Subscription`] that log nodes filter.
pub struct ShardSubscription(Subscription);

impl ShardSubscription {
    /// See [`Subscription::new`] and [`SubscriptionOptions::min_interval`].
    pub fn new(
        config: &ClusterConfig,
        start_lsn: Lsn,
        filter: WalFilter,
        min_interval: Duration,
    ) -> ShardSubscription {
        let options = SubscriptionOptions { min_interval };
        ShardSubscription(Subscription::with_filter(
            config,
            start_lsn,
            options,
            Some(filter),
        ))
    }

    /// Returns the start LSN of the next batch.
    pub fn get_next_lsn(&self) -> Lsn {
        self.0.get_next_lsn()
    }

    pub fn get_requester(&self) -> LsnRequester {
        self.0.get_requester()
    }

    /// See [`Subscription::receive_batch`].
    pub fn receive_batch(
        &mut self,
        timeout: Duration,
    ) -> Result<Option<ShardBatch>, SubscriptionError> {
        let delivery = self.0.receive_filtered_batch(timeout)?;
        Ok(delivery.map(|(wal, skipped_runs)| {
            let mut batch = ShardBatch::new(wal.start_lsn, wal.bytes, skipped_runs);
            batch.oldest_snapshot_lsn = wal.oldest_snapshot_lsn;
            batch
        }))
    }
}
