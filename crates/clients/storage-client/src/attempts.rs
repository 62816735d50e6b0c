//! Which followers get one request, and when it has failed.

use std::time::{Duration, Instant};

use lakeshared_types::failover::{HedgeBudget, MAX_SILENCE};
use lakeshared_types::{ShardId, ShardLayout};

use crate::link::Link;
use crate::{ClientError, MIN_BULK_PAGE_COUNT, Request, RequestFrame, Response, StorageError};

/// `hedge_delay` is multiplied by these for a large response, and for a request that downloads.
const BULK_HEDGE_FACTOR: u32 = 10;
const DOWNLOAD_HEDGE_FACTOR: u32 = 150;
const NOT_READY_RETRY_DELAY: Duration = Duration::from_millis(20);
/// How long a refusal about one node's condition waits for a follower that has no connection.
const RESTART_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
enum Attempt {
    /// Not sent yet, or lost with its connection.
    Unsent,
    Sent {
        epoch: u64,
        /// No other attempt starts before this time. `None` for an attempt on a suspect node.
        hedge_time: Option<Instant>,
    },
    NotReady {
        retry_time: Instant,
    },
    NotCached,
    Refused(StorageError),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Delivery {
    Immediate,
    Deferred,
}

/// Why a follower gets the next attempt.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Choice {
    Healthy,
    Suspect,
    Download,
}

pub(crate) struct PendingRequest {
    frame: RequestFrame,
    /// One entry for each candidate node, the preferred one first, with the index of its link.
    attempts: Vec<(usize, Attempt)>,
    /// Set by the first poll, so that the timeout excludes the time that a prefetch stays unused.
    pub(crate) wait_start_time: Option<Instant>,
    last_error: String,
    response: Option<Response>,
}

impl PendingRequest {
    pub(crate) fn new(frame: RequestFrame) -> PendingRequest {
        PendingRequest {
            frame,
            attempts: Vec::new(),
            wait_start_time: None,
            last_error: String::new(),
            response: None,
        }
    }

    pub(crate) fn has_response(&self) -> bool {
        self.response.is_some()
    }

    /// `follower_indexes` has the link indexes of each shard's candidates.
    pub(crate) fn set_followers(&mut self, layout: ShardLayout, follower_indexes: &[Vec<usize>]) {
        let shard = &mut self.frame.shard;
        if shard.get_doubling_count() < layout.doubling_count {
            *shard = match self.frame.request {
                Request::Pages {
                    first_page: page, ..
                }
                | Request::PrefetchStripe { page } => layout.get_page_shard(page),
                Request::ForkSize { fork, .. } => layout.get_page_shard(fork.with_block(0)),
                _ => ShardId::new(layout.doubling_count, shard.get_index()),
            };
        }
        // A shard of the next layout has its parent's followers.
        let shard_index = match shard.get_doubling_count() > layout.doubling_count {
            true => shard.get_index() % layout.get_shard_count(),
            false => shard.get_index(),
        };
        let previous_attempts = std::mem::take(&mut self.attempts);
        let indexes = follower_indexes.get(usize::from(shard_index));
        for &index in indexes.into_iter().flatten() {
            let previous = previous_attempts.iter().find(|entry| entry.0 == index);
            (self.attempts).push(previous.cloned().unwrap_or((index, Attempt::Unsent)));
        }
    }

    /// Sends the request to one more healthy node, unless an attempt younger than its hedge delay
    /// exists. Each follower is asked for its cached copy before the first one is told to download,
    /// but nothing waits for the answer of a suspect one.
    pub(crate) fn start_attempts(
        &mut self,
        links: &mut [Link],
        budget: &HedgeBudget,
        delivery: Delivery,
    ) {
        if self.response.is_some() {
            return;
        }
        let now = Instant::now();
        let hedge_time = self.check_connections(links, now);
        if hedge_time.is_some_and(|time| now < time) {
            return;
        }
        // A node that is silent for longer is not merely busy, so the budget does not apply.
        let is_hedge = hedge_time.is_some_and(|time| now < time + MAX_SILENCE);
        for choice in [Choice::Healthy, Choice::Suspect, Choice::Download] {
            for (index, attempt) in &mut self.attempts {
                let link = &mut links[*index];
                let link_choice = match attempt {
                    Attempt::Sent { .. } | Attempt::Refused(_) => continue,
                    Attempt::NotReady { retry_time } if now < *retry_time => continue,
                    Attempt::NotCached => Choice::Download,
                    _ if link.is_suspect(now) => Choice::Suspect,
                    _ => Choice::Healthy,
                };
                if link_choice != choice {
                    continue;
                } else if !link.ensure_connection(now) {
                    *attempt = Attempt::Unsent;
                    continue;
                } else if is_hedge && !budget.take_hedge() {
                    return;
                }
                self.frame.may_download = choice == Choice::Download;
                let due_time = now + link.hedge_delay * get_hedge_factor(&self.frame);
                let (epoch, hedge_time) =
                    (link.epoch, (choice != Choice::Suspect).then_some(due_time));
                *attempt = Attempt::Sent { epoch, hedge_time };
                link.enqueue_request(&self.frame, due_time);
                if delivery == Delivery::Immediate {
                    link.flush_requests();
                }
                if hedge_time.is_some() && epoch == link.epoch {
                    return;
                }
            }
        }
    }

    /// Resets the lost attempts, and reconnects to failed nodes. Returns the latest hedge time.
    fn check_connections(&mut self, links: &mut [Link], now: Instant) -> Option<Instant> {
        let mut latest_time = None;
        for (index, attempt) in &mut self.attempts {
            let link = &mut links[*index];
            match *attempt {
                Attempt::Sent { epoch, .. } if epoch != link.epoch => *attempt = Attempt::Unsent,
                Attempt::Sent { hedge_time, .. } => latest_time = latest_time.max(hedge_time),
                _ => {}
            }
            if link.failure.is_some() {
                link.ensure_connection(now);
            }
        }
        latest_time
    }

    /// Records the answer of the node with `link_index`.
    pub(crate) fn record_result(
        &mut self,
        links: &[Link],
        link_index: usize,
        result: Result<Response, StorageError>,
    ) {
        let link = &links[link_index];
        let new_attempt = match result {
            _ if self.response.is_some() => return,
            Ok(response) => {
                link.health.record_success();
                let earlier_attempts =
                    (self.attempts.iter()).take_while(|entry| entry.0 != link_index);
                for (index, attempt) in earlier_attempts {
                    if matches!(attempt, Attempt::Sent { .. }) {
                        links[*index].health.record_overtaking();
                    }
                }
                self.response = Some(response);
                return;
            }
            Err(StorageError::NotCached) => Attempt::NotCached,
            Err(StorageError::NotReady(message)) => {
                self.last_error = format!("{}: {message}", link.name);
                link.health.record_delay();
                let retry_time = Instant::now() + NOT_READY_RETRY_DELAY;
                Attempt::NotReady { retry_time }
            }
            Err(error) => Attempt::Refused(error),
        };
        for (index, attempt) in &mut self.attempts {
            // A backlog can end while the request waits for the other follower.
            let is_retried = matches!(new_attempt, Attempt::NotReady { .. })
                && matches!(attempt, Attempt::Refused(StorageError::Backlogged(_)));
            if *index == link_index || is_retried {
                *attempt = new_attempt.clone();
            }
        }
    }

    /// Returns `None` while the request is in progress.
    pub(crate) fn take_result(
        &mut self,
        links: &[Link],
        timeout: Duration,
    ) -> Option<Result<Response, ClientError>> {
        if let Some(response) = self.response.take() {
            return Some(Ok(response));
        }
        let shard = self.frame.shard;
        if self.attempts.is_empty() {
            let message = format!("no storage node of this client follows shard {shard}");
            return Some(Err(StorageError::InvalidRequest(message).into()));
        } else if let Some(error) = self.find_final_refusal(timeout) {
            return Some(Err(error.clone().into()));
        } else if self.wait_start_time?.elapsed() < timeout {
            return None;
        }
        let failures = self.attempts.iter().filter_map(|(index, attempt)| {
            let link = &links[*index];
            match attempt {
                Attempt::Refused(error) => Some(format!("{}: {error}", link.name)),
                _ => Some(format!("{}: {}", link.name, link.failure.as_ref()?)),
            }
        });
        let mut messages = Vec::from_iter(failures);
        messages.extend(Some(std::mem::take(&mut self.last_error)).filter(|text| !text.is_empty()));
        Some(Err(ClientError::Timeout {
            shard,
            timeout,
            last_error: messages.join("; "),
        }))
    }

    /// Returns a follower's refusal, unless another follower can still answer. One that is not ready,
    /// or may be restarting, counts if the refusal is about the node instead of the request.
    fn find_final_refusal(&self, timeout: Duration) -> Option<&StorageError> {
        let attempts = || self.attempts.iter().map(|entry| &entry.1);
        let error = attempts().rev().find_map(|attempt| match attempt {
            Attempt::Refused(error) => Some(error),
            _ => None,
        })?;
        let is_local = matches!(error, StorageError::Backlogged(_) | StorageError::Failed(_));
        let wait_duration = self.wait_start_time.map(|time| time.elapsed());
        let can_answer = |attempt: &Attempt| match attempt {
            Attempt::Sent { .. } | Attempt::NotCached => true,
            Attempt::NotReady { .. } => is_local,
            Attempt::Unsent => is_local && wait_duration < Some(RESTART_TIMEOUT.min(timeout)),
            Attempt::Refused(_) => false,
        };
        (!attempts().any(can_answer)).then_some(error)
    }
}

fn get_hedge_factor(frame: &RequestFrame) -> u32 {
    match frame.request {
        _ if frame.may_download => DOWNLOAD_HEDGE_FACTOR,
        Request::Pages {
            page_count: ..MIN_BULK_PAGE_COUNT,
            ..
        }
        | Request::ForkSize { .. } => 1,
        _ => BULK_HEDGE_FACTOR,
    }
}
