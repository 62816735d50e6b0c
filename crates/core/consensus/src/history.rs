//! Which term wrote each part of a log.

use lakeshared_types::{Lsn, Term};
use serde::{Deserialize, Serialize};

use crate::WriterId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TermStart {
    pub term: Term,
    pub writer: WriterId,
    pub start_lsn: Lsn,
}

/// Terms in increasing order. An acceptor adopts a winner's whole history at once, so the last
/// terms can start beyond the end of its log.
///
/// Two logs that assign the same term to a byte are equal through that byte.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TermHistory(Vec<TermStart>);

impl TermHistory {
    pub fn get_last(&self) -> Option<TermStart> {
        self.0.last().copied()
    }

    /// Returns the term of the byte at `lsn`. For the end of a log, this is the term by which
    /// elections rank that log: reaching a term's start counts as holding an entry of the term.
    pub fn find_term_at(&self, lsn: Lsn) -> Option<TermStart> {
        self.get_prefix(lsn).last().copied()
    }

    /// Returns the history of a log that ends at `next.start_lsn` and continues in `next.term`.
    #[must_use]
    pub fn continue_with(&self, next: TermStart) -> TermHistory {
        TermHistory([self.get_prefix(next.start_lsn), &[next]].concat())
    }

    /// Returns the LSN below which logs with these two histories are equal wherever both have
    /// bytes. It is `Lsn::MAX` if the histories are equal.
    pub fn find_divergence(&self, other: &TermHistory) -> Lsn {
        let pairs = self.0.iter().zip(&other.0);
        let shared_count = pairs.take_while(|(left, right)| left == right).count();
        let get_end = |history: &TermHistory| {
            let next = history.0.get(shared_count);
            next.map_or(Lsn::MAX, |next| next.start_lsn)
        };
        get_end(self).min(get_end(other))
    }

    pub fn get_term_count(&self) -> usize {
        self.0.len()
    }

    /// Returns whether this history has the first term of `suffix`, and so all terms before it.
    pub fn overlaps_suffix(&self, suffix: &TermHistory) -> bool {
        suffix.0.first().is_some_and(|first| self.0.contains(first))
    }

    /// Returns at most the last `term_count` terms.
    #[must_use]
    pub fn get_suffix(&self, term_count: usize) -> TermHistory {
        TermHistory(self.0[self.0.len().saturating_sub(term_count)..].to_vec())
    }

    /// Returns an upper bound of the divergence from any history that ends with `suffix`.
    pub fn find_suffix_divergence(&self, suffix: &TermHistory) -> Lsn {
        let Some(first) = suffix.0.first() else {
            return Lsn::MAX;
        };
        let index = self.0.partition_point(|start| start.term < first.term);
        TermHistory(self.0[index..].to_vec()).find_divergence(suffix)
    }

    fn get_prefix(&self, lsn: Lsn) -> &[TermStart] {
        &self.0[..self.0.partition_point(|start| start.start_lsn <= lsn)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_history(starts: &[(u64, u64)]) -> TermHistory {
        let build_start = |&(term, start_lsn)| TermStart {
            term: Term(term),
            writer: WriterId(1),
            start_lsn: Lsn(start_lsn),
        };
        TermHistory(starts.iter().map(build_start).collect())
    }

    #[test]
    fn logs_diverge_where_the_last_shared_term_first_ends() {
        let history = build_history(&[(1, 10), (2, 20)]);
        let find = |starts| history.find_divergence(&build_history(starts));
        assert_eq!(find(&[(1, 10), (2, 20)]), Lsn::MAX);
        assert_eq!(find(&[(1, 10)]), Lsn(20));
        assert_eq!(find(&[(1, 10), (3, 15)]), Lsn(15));
        assert_eq!(find(&[(1, 10), (3, 25)]), Lsn(20));
        assert_eq!(find(&[(3, 10)]), Lsn(10));
        assert_eq!(find(&[]), Lsn(10));
    }

    #[test]
    fn new_term_drops_terms_that_the_log_never_reached() {
        let next = build_history(&[(4, 20)]).get_last().unwrap();
        assert_eq!(
            build_history(&[(1, 10), (2, 20), (3, 30)]).continue_with(next),
            build_history(&[(1, 10), (2, 20), (4, 20)])
        );
    }
}
