//! Follows the messages of one session, without I/O. It knows when the session is idle, and prepares
//! a statement again when the client first uses it on another server connection.

use std::collections::{HashMap, VecDeque};

use bytes::BytesMut;

use crate::channel::{MAX_MESSAGE_BYTES, Message, split_string, write_message};
use crate::error::{Result, build_error};
use crate::login::{parse_parameters, start_exchange};
use crate::scram::Verifier;
use crate::session_state::Statement;

/// In a RowDescription, the bytes that follow a column's name, and the offset of its type in them.
const COLUMN_BYTES: usize = 18;
const TYPE_OFFSET: usize = 6;

/// A request whose reply has not arrived.
#[derive(Debug, PartialEq)]
enum Request {
    Parse,
    Close,
    Describe,
    /// These three come from the proxy, for the statement with this name.
    OwnParse(Vec<u8>),
    OwnClose,
    OwnDescribe(Vec<u32>),
    /// A Query or a FunctionCall.
    Query,
    Sync,
    /// It has no reply. The server ignores each Sync between the start of a COPY and this.
    CopyEnd,
}

#[derive(Default)]
pub(crate) struct Tracker {
    requests: VecDeque<Request>,
    /// An extended query has begun since the last Sync.
    awaits_sync: bool,
    is_in_transaction: bool,
    is_copying: bool,
    /// After COPY in the extended protocol, the number of ReadyForQuery messages is not certain.
    has_ambiguous_replies: bool,
    /// The client's named statements that its server connection lacks.
    missing_statements: HashMap<Vec<u8>, Statement>,
    /// The client's last Parse of the unnamed statement.
    unnamed_parse: Vec<u8>,
    is_unnamed_missing: bool,
}

impl Tracker {
    pub(crate) fn is_idle(&self) -> bool {
        self.requests.is_empty()
            && !(self.awaits_sync || self.is_in_transaction || self.has_ambiguous_replies)
    }

    /// Must follow each query of the proxy, which replaces the unnamed statement.
    pub(crate) fn add_missing_statements(&mut self, statements: Vec<(Vec<u8>, Statement)>) {
        self.missing_statements.extend(statements);
        self.is_unnamed_missing = !self.unnamed_parse.is_empty();
    }

    /// Appends `message` to the server's `output`, after the requests that it needs.
    pub(crate) fn forward_request(&mut self, message: &Message, output: &mut BytesMut) {
        let body = message.get_body();
        let (first_string, remainder) = split_string(body);
        let statement_name = first_string.strip_prefix(b"S");
        let request = match message.get_type() {
            b'P' => {
                self.prepare_deallocation(split_string(remainder).0, output);
                self.missing_statements.remove(first_string);
                if first_string.is_empty() {
                    self.set_unnamed_parse(&message.0);
                }
                Some(Request::Parse)
            }
            b'B' => {
                self.prepare_statement(split_string(remainder).0, output);
                None
            }
            b'D' => {
                statement_name.inspect(|name| self.prepare_statement(name, output));
                Some(Request::Describe)
            }
            b'C' => {
                match statement_name {
                    Some(b"") => self.set_unnamed_parse(&[]),
                    Some(name) => drop(self.missing_statements.remove(name)),
                    None => {}
                }
                Some(Request::Close)
            }
            b'Q' => {
                self.prepare_deallocation(first_string, output);
                self.set_unnamed_parse(&[]);
                Some(Request::Query)
            }
            b'F' => Some(Request::Query),
            b'S' => (!self.is_copying).then_some(Request::Sync),
            b'c' | b'f' => (!std::mem::take(&mut self.is_copying) && !self.requests.is_empty())
                .then_some(Request::CopyEnd),
            _ => None,
        };
        match message.get_type() {
            b'P' | b'B' | b'D' | b'C' | b'E' => self.awaits_sync = true,
            b'S' => self.awaits_sync = false,
            _ => {}
        }
        self.requests.extend(request);
        output.extend_from_slice(&message.0);
    }

    fn set_unnamed_parse(&mut self, message: &[u8]) {
        (self.unnamed_parse, self.is_unnamed_missing) = (message.to_vec(), false);
    }

    /// An error makes the server skip to the next Sync, so only a later request is certain to apply.
    fn is_being_prepared(&self, name: &[u8]) -> bool {
        let mut batch = self
            .requests
            .iter()
            .rev()
            .take_while(|request| **request != Request::Sync);
        batch.any(|request| matches!(request, Request::OwnParse(other) if other == name))
    }

    fn prepare_statement(&mut self, name: &[u8], output: &mut BytesMut) {
        if name.is_empty() && self.is_unnamed_missing && !self.is_being_prepared(name) {
            output.extend_from_slice(&self.unnamed_parse);
            self.requests.push_back(Request::OwnParse(Vec::new()));
        }
        if let Some(statement) = self.missing_statements.get(name)
            && !self.is_being_prepared(name)
        {
            self.requests.extend(write_parse(
                name,
                &statement.query,
                &statement.parameter_types,
                output,
            ));
            write_message(output, b'D', &[b"S", name, b"\0"]);
            self.requests
                .push_back(Request::OwnDescribe(statement.result_types.clone()));
        }
    }

    /// Some drivers close a statement with SQL, which fails unless one with that name exists.
    fn prepare_deallocation(&mut self, query: &[u8], output: &mut BytesMut) {
        let mut words = query
            .split(|byte| byte.is_ascii_whitespace() || b"\";".contains(byte))
            .filter(|word| !word.is_empty());
        if !self.missing_statements.is_empty()
            && words
                .next()
                .is_some_and(|word| word.eq_ignore_ascii_case(b"DEALLOCATE"))
            && let Some(name) = words
                .next_back()
                .filter(|name| self.missing_statements.contains_key(*name))
        {
            self.requests.extend(write_parse(name, b"", &[], output));
        }
    }

    /// Returns whether the server's `message` is for the client.
    pub(crate) fn accept_reply(&mut self, message: &Message) -> Result<bool> {
        while self
            .requests
            .pop_front_if(|request| *request == Request::CopyEnd)
            .is_some()
        {}
        let body = message.get_body();
        match (message.get_type(), self.requests.front()) {
            (b'1', Some(Request::Parse))
            | (b'3', Some(Request::Close))
            | (b'T' | b'n', Some(Request::Describe)) => {
                self.requests.pop_front();
            }
            (b't', Some(Request::OwnDescribe(_))) => return Ok(false),
            (b'1', Some(Request::OwnParse(_)))
            | (b'3', Some(Request::OwnClose))
            | (b'T' | b'n', Some(Request::OwnDescribe(_))) => {
                return self.finish_own_request(body).map(|()| false);
            }
            (b'Z', _) => {
                while self
                    .requests
                    .pop_front()
                    .is_some_and(|request| !matches!(request, Request::Query | Request::Sync))
                {
                }
                while self
                    .requests
                    .pop_front_if(|request| *request == Request::CopyEnd)
                    .is_some()
                {}
                self.is_in_transaction = body != b"I";
            }
            (b'G', front) if front != Some(&Request::Query) => {
                let end_index = self
                    .requests
                    .iter()
                    .position(|request| *request == Request::CopyEnd);
                self.requests
                    .drain(..end_index.unwrap_or(self.requests.len()));
                (self.is_copying, self.has_ambiguous_replies) = (end_index.is_none(), true);
            }
            (b'E', _) => self.is_copying = false,
            (b'C', _) if matches!(body, b"DEALLOCATE ALL\0" | b"DISCARD ALL\0") => {
                self.missing_statements.clear()
            }
            _ => {}
        }
        Ok(true)
    }

    fn finish_own_request(&mut self, reply_body: &[u8]) -> Result<()> {
        match self.requests.pop_front() {
            Some(Request::OwnParse(name)) if name.is_empty() => self.is_unnamed_missing = false,
            Some(Request::OwnParse(name)) => drop(self.missing_statements.remove(&name)),
            // The client would decode the rows with the description that it has cached.
            Some(Request::OwnDescribe(types)) if types != list_column_types(reply_body) => {
                let message = "a prepared statement's result type has changed; the outcome of its execution is unknown";
                return Err(build_error("08007", message));
            }
            _ => {}
        }
        Ok(())
    }
}

/// The Close covers a statement that an earlier batch is still preparing.
fn write_parse(
    name: &[u8],
    query: &[u8],
    parameter_types: &[u32],
    output: &mut BytesMut,
) -> [Request; 2] {
    let count = (parameter_types.len() as u16).to_be_bytes();
    let types = Vec::from_iter(parameter_types.iter().flat_map(|oid| oid.to_be_bytes()));
    write_message(output, b'C', &[b"S", name, b"\0"]);
    write_message(output, b'P', &[name, b"\0", query, b"\0", &count, &types]);
    [Request::OwnClose, Request::OwnParse(name.to_vec())]
}

/// `body` is that of a RowDescription or of NoData.
fn list_column_types(body: &[u8]) -> Vec<u32> {
    let mut columns = body.get(2..).unwrap_or_default();
    let read_type = || {
        let (column, remainder) = split_string(columns).1.split_at_checked(COLUMN_BYTES)?;
        columns = remainder;
        Some(u32::from_be_bytes(*column[TYPE_OFFSET..].first_chunk()?))
    };
    std::iter::from_fn(read_type).collect()
}

/// For the fuzz target: passes each message of `input` to every parser of a peer's bytes.
pub fn parse_client_input(input: &[u8]) -> anyhow::Result<()> {
    let (mut input, mut output, mut tracker) =
        (BytesMut::from(input), BytesMut::new(), Tracker::default());
    while let Some(message) = Message::take_from(&mut input, MAX_MESSAGE_BYTES)? {
        let body = message.get_body();
        let statement = Statement {
            query: Vec::new(),
            parameter_types: Vec::new(),
            result_types: Vec::new(),
        };
        tracker.add_missing_statements(vec![(b"name".to_vec(), statement)]);
        tracker.forward_request(&message, &mut output);
        tracker.accept_reply(&message)?;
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

    fn build_message(text: &str) -> Message {
        let mut output = BytesMut::new();
        write_message(&mut output, text.as_bytes()[0], &[&text.as_bytes()[1..]]);
        Message(output.freeze())
    }

    /// Each word of `texts` is a type and a body. Returns the types that the server gets.
    fn send_requests(tracker: &mut Tracker, texts: &str) -> String {
        let mut output = BytesMut::new();
        texts
            .split(' ')
            .for_each(|text| tracker.forward_request(&build_message(text), &mut output));
        let messages = std::iter::from_fn(|| Message::take_from(&mut output, usize::MAX).unwrap());
        messages
            .map(|message| char::from(message.get_type()))
            .collect()
    }

    /// Returns the types that the client gets.
    fn send_replies(tracker: &mut Tracker, texts: &str) -> String {
        let texts = texts
            .split(' ')
            .filter(|text| tracker.accept_reply(&build_message(text)).unwrap());
        texts.map(|text| &text[..1]).collect()
    }

    fn build_moved_tracker(result_types: Vec<u32>) -> Tracker {
        let mut tracker = Tracker::default();
        let statement = Statement {
            query: b"q".to_vec(),
            parameter_types: vec![23],
            result_types,
        };
        tracker.add_missing_statements(vec![(b"s".to_vec(), statement)]);
        tracker
    }

    #[test]
    fn statement_is_prepared_in_each_pipelined_batch_until_one_succeeds() {
        let tracker = &mut build_moved_tracker(Vec::new());
        assert_eq!(
            send_requests(tracker, "P\0x\0 B\0s\0 E B\0s\0 E S B\0s\0 DP\0 E S"),
            "PCPDBEBESCPDBDES"
        );
        assert_eq!(send_replies(tracker, "E ZI"), "EZ");
        assert!(!tracker.is_idle());
        assert_eq!(send_replies(tracker, "3 1 t n 2 n C ZI"), "2nCZ");
        assert!(tracker.is_idle());
        assert_eq!(send_requests(tracker, "B\0s\0 E S"), "BES");
    }

    #[test]
    fn changed_result_type_is_an_error() {
        let tracker = &mut build_moved_tracker(vec![23]);
        send_requests(tracker, "B\0s\0 E S");
        send_replies(tracker, "3 1 t");
        assert!(tracker.accept_reply(&build_message("n")).is_err());
    }

    #[test]
    fn unnamed_statement_and_deallocation_survive_a_move() {
        let tracker = &mut build_moved_tracker(Vec::new());
        send_requests(tracker, "P\0x\0 S");
        send_replies(tracker, "1 ZI");
        tracker.add_missing_statements(Vec::new());
        assert_eq!(
            send_requests(tracker, "B\0\0 E S Qdeallocate\t\"s\";\0"),
            "PBESCPQ"
        );
        assert_eq!(send_replies(tracker, "1 2 C ZI 3 1 C ZI"), "2CZCZ");
        assert!(tracker.is_idle() && tracker.missing_statements.is_empty());
    }

    #[test]
    fn session_is_idle_only_after_a_certain_last_reply_outside_a_transaction() {
        for (requests, replies, is_idle) in [
            ("Q Q", "C ZI", false),
            ("Q", "C ZT", false),
            ("Q", "E ZE", false),
            ("P\0 B\0\0 E H", "1 2 C", false),
            ("Q d c", "G C ZI", true),
            ("B\0\0 E S d c S", "2 G C ZI", false),
        ] {
            let tracker = &mut Tracker::default();
            send_requests(tracker, requests);
            send_replies(tracker, replies);
            assert_eq!(tracker.is_idle(), is_idle, "{requests}");
        }
    }
}
