//! Follows the messages of one session, without I/O, to know when the server has answered all of them.

use std::collections::VecDeque;

use bytes::BytesMut;

use crate::channel::{MAX_MESSAGE_BYTES, Message, split_string};
use crate::login::{parse_parameters, start_exchange};
use crate::scram::Verifier;

/// A request whose reply has not ended.
#[derive(Debug, PartialEq)]
enum Request {
    /// Parse, Bind, Describe, Execute or Close. After its error, the server skips to the next Sync.
    Extended,
    /// Likewise, with the query.
    UnnamedParse(Vec<u8>),
    /// A Query or a FunctionCall.
    Query,
    Sync,
    /// It has no reply. The server ignores each Sync between the start of a COPY and this.
    CopyEnd,
}

#[derive(Default)]
pub(crate) struct Tracker {
    requests: VecDeque<Request>,
    /// The last reply was not a ReadyForQuery outside a transaction.
    is_in_transaction: bool,
    /// The server skips each message until a Sync that the client has yet to send.
    is_skipping: bool,
    is_copying: bool,
    /// A COPY has failed, and nothing tells whether the server had read a Sync during it.
    has_ambiguous_replies: bool,
    /// Of the last unnamed Parse that the server has accepted.
    unnamed_query: Vec<u8>,
}

impl Tracker {
    pub(crate) fn has_pending_request(&self) -> bool {
        !self.requests.is_empty() || self.has_ambiguous_replies
    }

    pub(crate) fn is_idle(&self) -> bool {
        !(self.has_pending_request() || self.is_in_transaction)
    }

    pub(crate) fn get_unnamed_query(&self) -> &[u8] {
        &self.unnamed_query
    }

    pub(crate) fn record_request(&mut self, message: &Message) {
        let request = match (message.get_type(), message.get_body()) {
            (b'S', _) => Request::Sync,
            _ if self.is_skipping => return,
            (b'P', [0, remainder @ ..]) => Request::UnnamedParse(split_string(remainder).0.into()),
            // A Flush with a body fails.
            (b'P' | b'B' | b'D' | b'E' | b'C', _) | (b'H', [_, ..]) => Request::Extended,
            (b'Q' | b'F', _) => Request::Query,
            (b'c' | b'f', _) if !self.requests.is_empty() => Request::CopyEnd,
            _ => return,
        };
        self.is_skipping = false;
        self.requests.push_back(request);
    }

    pub(crate) fn record_reply(&mut self, message: &Message) {
        let message_type = message.get_type();
        if matches!(message_type, b'C' | b'E') && std::mem::take(&mut self.is_copying) {
            self.finish_copy(message_type == b'C');
        }
        let is_extended = matches!(
            self.requests.front(),
            Some(Request::Extended | Request::UnnamedParse(_))
        );
        match message_type {
            b'1' | b'2' | b'3' | b'T' | b'n' | b'C' | b'I' | b's' if is_extended => {
                if let Some(Request::UnnamedParse(query)) = self.requests.pop_front() {
                    self.unnamed_query = query;
                }
                self.is_in_transaction = true;
            }
            b'E' if is_extended => {
                let sync_index = self
                    .requests
                    .iter()
                    .position(|other| *other == Request::Sync);
                self.requests
                    .drain(..sync_index.unwrap_or(self.requests.len()));
                (self.is_skipping, self.is_in_transaction) = (sync_index.is_none(), true);
            }
            b'Z' => {
                self.requests.pop_front();
                self.is_in_transaction = message.get_body() != b"I";
            }
            b'G' => self.is_copying = true,
            _ => {}
        }
        while self.requests.front() == Some(&Request::CopyEnd) {
            self.requests.pop_front();
        }
    }

    /// The first request has run a `COPY FROM STDIN`, which reads the following ones up to a `CopyEnd`.
    fn finish_copy(&mut self, is_complete: bool) {
        let later_requests = || self.requests.iter().skip(1);
        if !is_complete {
            self.has_ambiguous_replies |= later_requests().next() == Some(&Request::Sync);
        } else if let Some(index) = later_requests().position(|other| *other == Request::CopyEnd) {
            self.requests.drain(1..=index + 1);
        }
    }
}

/// For the fuzz target: passes each message of `input` to every parser of a peer's bytes.
pub fn parse_client_input(input: &[u8]) -> anyhow::Result<()> {
    let (mut input, mut tracker) = (BytesMut::from(input), Tracker::default());
    while let Some(message) = Message::take_from(&mut input, MAX_MESSAGE_BYTES)? {
        let body = message.get_body();
        tracker.record_request(&message);
        tracker.record_reply(&message);
        let exchange = start_exchange(Verifier::build_mock("", ""), body, None);
        let proof = exchange.and_then(|exchange| exchange.verify_proof(str::from_utf8(body).ok()?));
        std::hint::black_box((proof, parse_parameters(body).is_ok()));
    }
    anyhow::ensure!(input.is_empty(), "the last message is incomplete");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::channel::write_message;

    /// Each word of `script` is a direction, a type and a body.
    fn run_script(script: &str) -> Tracker {
        let mut tracker = Tracker::default();
        for word in script.split(' ').map(str::as_bytes) {
            let mut output = BytesMut::new();
            write_message(&mut output, word[1], &[&word[2..]]);
            match word[0] {
                b'>' => tracker.record_request(&Message(output.freeze())),
                _ => tracker.record_reply(&Message(output.freeze())),
            }
        }
        tracker
    }

    #[test]
    fn session_is_idle_only_after_a_certain_last_reply_outside_a_transaction() {
        for (script, is_idle) in [
            (">Q >Q <C <ZI", false),
            (">Q <C <ZT", false),
            (">Q <E <ZE", false),
            (">P >B >E >H <1 <2 <C", false),
            (">B >E >Q <2 <C <T <C <ZI", true),
            (">B >E >Q >S <2 <E <ZI", true),
            (">B >E <2 <E >Q", false),
            (">B >E <2 <E >Q >S <ZI", true),
            (">B >S >B >S <E <ZI", false),
            (">E >S >Q <C <E <ZI", false),
            (">Hx >Q >S <E <ZI", true),
            (">Q >d >c <G <C <ZI", true),
            (">Q <G >S >c <C <ZI", true),
            (">Q >c >c <G <C <G <C <ZI", true),
            (">Q >d >c >S <G <E <ZI <ZI", true),
            (">Q <G >d <E <ZI >d >c", true),
            (">B >E >S >d >c >S <2 <G <C <ZI", true),
            (">B >E >S >d >c >S <2 <G <E <ZI", false),
            (">B >E >S >d >c >S <2 <G <E <ZI <ZI", false),
        ] {
            assert_eq!(run_script(script).is_idle(), is_idle, "{script}");
        }
    }

    #[test]
    fn unnamed_query_is_the_last_accepted_one() {
        let tracker =
            run_script(">P\0first\0 >B >P\0skipped\0 >S <1 <E <ZI >P\0failed\0 >S <E <ZI");
        assert_eq!(tracker.get_unnamed_query(), b"first");
    }
}
