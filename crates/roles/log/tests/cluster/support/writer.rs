//! A writer, and a subscriber that checks what it wrote.

use std::ops::Range;
use std::sync::mpsc;
use std::time::Duration;

use lakeshared_config::ClusterConfig;
use lakeshared_log_client::{LauncherHandler, Leadership, Proposer, StreamerReport, Subscription};
use lakeshared_types::Lsn;

use super::wait_until;

/// Every byte depends on its LSN and on a tag that identifies its writer.
fn generate_bytes(range: Range<Lsn>, tag: u8) -> Vec<u8> {
    let generate_byte = |lsn: u64| (lsn.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 56) as u8 ^ tag;
    (range.start.0..range.end.0).map(generate_byte).collect()
}

struct DisconnectionHandler(mpsc::Sender<()>);

impl LauncherHandler for DisconnectionHandler {
    fn measure_progress(&mut self) -> StreamerReport {
        StreamerReport::default()
    }

    fn handle_lease_expiry(&mut self, _expiry: Duration) {}

    fn handle_disconnection(&mut self) {
        let _ = self.0.send(());
    }
}

pub struct Writer {
    pub proposer: Proposer,
    pub tag: u8,
    pub leadership: Leadership,
}

impl Writer {
    pub fn elect(config: &ClusterConfig, tag: u8) -> Writer {
        Writer::resume(config, Leadership::campaign(config).unwrap(), tag)
    }

    pub fn resume(config: &ClusterConfig, leadership: Leadership, tag: u8) -> Writer {
        Writer {
            proposer: Proposer::resume(config, leadership.get_handover()).unwrap(),
            tag,
            leadership,
        }
    }

    /// Renews the lease as a launcher does. The result gets a message once the launcher disconnects.
    pub fn start_renewals(&mut self) -> mpsc::Receiver<()> {
        let (sender, receiver) = mpsc::channel();
        let stream = self.leadership.open_link().unwrap();
        self.proposer
            .connect_launcher(stream, DisconnectionHandler(sender))
            .unwrap();
        self.leadership.renew_lease_until(Duration::MAX);
        receiver
    }

    /// Queues at least `byte_count` bytes as entries of varied sizes, and returns the log end.
    pub fn append(&mut self, byte_count: u64) -> Lsn {
        let target_lsn = self.proposer.get_end_lsn() + byte_count;
        while self.proposer.get_end_lsn() < target_lsn {
            self.append_entry(1 + self.proposer.get_end_lsn().0 % 7919);
        }
        self.proposer.get_end_lsn()
    }

    /// Queues one entry, and returns the log end.
    pub fn append_entry(&mut self, byte_count: u64) -> Lsn {
        let start_lsn = self.proposer.get_end_lsn();
        let entry = generate_bytes(start_lsn..start_lsn + byte_count, self.tag);
        self.proposer.append(entry.into());
        self.proposer.get_end_lsn()
    }

    /// Appends in steps, so that segments stay near their configured size, and waits for the quorum.
    pub fn commit(&mut self, byte_count: u64) -> Lsn {
        for _ in 0..byte_count.div_ceil(50_000) {
            let end_lsn = self.append(byte_count.min(50_000));
            self.run_until("the entries commit", |proposer| {
                proposer.get_flushed_lsn() == end_lsn
            });
        }
        self.proposer.get_flushed_lsn()
    }

    /// Polls the proposer and announces whatever is committed.
    #[track_caller]
    pub fn run_until(
        &mut self,
        description: &str,
        mut is_satisfied: impl FnMut(&Proposer) -> bool,
    ) {
        wait_until(description, || {
            self.proposer.poll(None, Duration::ZERO).unwrap();
            let flushed_lsn = self.proposer.get_flushed_lsn();
            self.proposer.announce(flushed_lsn, flushed_lsn);
            is_satisfied(&self.proposer)
        });
    }

    /// Subscribes to `range` and checks that it holds the bytes of the writer with `tag`.
    pub fn assert_content(&mut self, config: &ClusterConfig, range: Range<Lsn>, tag: u8) {
        let mut subscription = Subscription::new(config, range.start, Default::default());
        self.run_until("the subscription arrives", |_| {
            assert_log_content(&mut subscription, range.end, tag)
        });
    }
}

/// Checks the next batch as far as `end_lsn`, and returns whether that LSN is reached.
pub fn assert_log_content(subscription: &mut Subscription, end_lsn: Lsn, tag: u8) -> bool {
    let expected_start = subscription.get_next_lsn();
    if let Some(batch) = subscription
        .receive_batch(Duration::from_millis(5))
        .unwrap()
    {
        assert_eq!(batch.start_lsn, expected_start);
        assert!(batch.oldest_snapshot_lsn <= batch.get_end_lsn());
        let expected = generate_bytes(batch.start_lsn..end_lsn.min(batch.get_end_lsn()), tag);
        assert!(
            batch.bytes.starts_with(&expected),
            "wrong bytes at {expected_start}"
        );
    }
    subscription.get_next_lsn() >= end_lsn
}
