//! The writer's recent terms, which nodes pass on in their handshakes. The log client
//! encodes and checks them.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU64, AtomicUsize};

use lakeshared_types::Term;

use crate::NetError;
use crate::handshake::MAX_HANDSHAKE_BYTES;

type PeerTermsHandler = fn(&[u8]) -> Result<(), NetError>;

static OWN_TERMS: OnceLock<&'static RecentTerms> = OnceLock::new();
static PEER_TERMS_HANDLER: OnceLock<PeerTermsHandler> = OnceLock::new();

/// It consists of atomics, so that processes can share it.
pub struct RecentTerms {
    /// Odd during a change.
    version: AtomicU64,
    last_term: AtomicU64,
    length: AtomicUsize,
    bytes: [AtomicU8; MAX_HANDSHAKE_BYTES],
}

impl Default for RecentTerms {
    fn default() -> RecentTerms {
        RecentTerms {
            version: AtomicU64::new(0),
            last_term: AtomicU64::new(0),
            length: AtomicUsize::new(0),
            bytes: [const { AtomicU8::new(0) }; MAX_HANDSHAKE_BYTES],
        }
    }
}

/// Makes this process and its children keep their terms in `terms`. It must precede any connection.
pub fn share_recent_terms(terms: &'static RecentTerms) {
    assert!(OWN_TERMS.set(terms).is_ok(), "the terms are already in use");
}

fn get_own_terms() -> &'static RecentTerms {
    OWN_TERMS.get_or_init(|| Box::leak(Box::default()))
}

/// Makes every later handshake carry `encoded_terms`, unless `last_term` or a later one is known.
pub fn set_recent_terms(last_term: Term, encoded_terms: &[u8]) {
    let terms = get_own_terms();
    let is_newer = || last_term.0 > terms.last_term.load(SeqCst);
    if !is_newer() {
        return;
    }
    let cells = &terms.bytes[..encoded_terms.len()];
    while terms.version.fetch_or(1, SeqCst) & 1 == 1 {
        std::thread::yield_now();
    }
    if is_newer() {
        terms.length.store(encoded_terms.len(), SeqCst);
        (cells.iter().zip(encoded_terms)).for_each(|(cell, &byte)| cell.store(byte, SeqCst));
        terms.last_term.store(last_term.0, SeqCst);
    }
    terms.version.fetch_add(1, SeqCst);
}

/// `handler` gets the terms of each authenticated peer, before any message of its connection.
/// Its error fails the handshake.
pub fn set_peer_terms_handler(handler: PeerTermsHandler) {
    PEER_TERMS_HANDLER.get_or_init(|| handler);
}

/// Returns a number that changes with the terms.
pub fn get_terms_version() -> u64 {
    get_own_terms().version.load(SeqCst)
}

pub(crate) fn get_recent_terms() -> Vec<u8> {
    let terms = get_own_terms();
    loop {
        let version = get_terms_version();
        let cells = &terms.bytes[..terms.length.load(SeqCst)];
        let encoded_terms = cells.iter().map(|cell| cell.load(SeqCst)).collect();
        if version.is_multiple_of(2) && version == get_terms_version() {
            return encoded_terms;
        }
        std::thread::yield_now();
    }
}

pub(crate) fn handle_peer_terms(encoded_terms: &[u8]) -> Result<(), NetError> {
    match PEER_TERMS_HANDLER.get() {
        Some(handler) if !encoded_terms.is_empty() => handler(encoded_terms),
        _ => Ok(()),
    }
}
