//! Log positions and counters.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A byte position in the WAL.
///
/// The LSN of a record is its *end* (PostgreSQL's `EndRecPtr`). The state "at" an LSN includes
/// exactly the records whose LSN is at or below it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lsn(pub u64);

impl Lsn {
    pub const INVALID: Lsn = Lsn(0);
    pub const MAX: Lsn = Lsn(u64::MAX);

    /// Returns the number of bytes from `earlier` to `self`, or 0 if `earlier` is not below it.
    pub fn bytes_since(self, earlier: Lsn) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl std::ops::Add<u64> for Lsn {
    type Output = Lsn;

    fn add(self, byte_count: u64) -> Lsn {
        Lsn(self.0 + byte_count)
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl fmt::Debug for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("invalid LSN {0:?}: expected two hexadecimal numbers, such as 0/16B3748")]
pub struct ParseLsnError(String);

impl FromStr for Lsn {
    type Err = ParseLsnError;

    fn from_str(text: &str) -> Result<Lsn, ParseLsnError> {
        let parse_half = |half| u32::from_str_radix(half, 16).ok().map(u64::from);
        text.split_once('/')
            .and_then(|(high, low)| Some(Lsn(parse_half(high)? << 32 | parse_half(low)?)))
            .ok_or_else(|| ParseLsnError(text.to_owned()))
    }
}

macro_rules! define_counter {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(pub u64);

        impl $name {
            #[must_use]
            pub fn next(self) -> $name {
                $name(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_counter! {
    /// A writer's election term.
    Term
}
define_counter! {
    /// The fencing number of a shard's owner or of a log membership.
    Generation
}
define_counter! {
    /// A transaction ID with its epoch. It never wraps.
    FullXid
}

/// A 32-bit transaction ID. It wraps, so it has no total order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Xid(pub u32);

impl Xid {
    pub const INVALID: Xid = Xid(0);
    pub const BOOTSTRAP: Xid = Xid(1);
    pub const FROZEN: Xid = Xid(2);
    pub const FIRST_NORMAL: Xid = Xid(3);

    pub fn is_normal(self) -> bool {
        self.0 >= Xid::FIRST_NORMAL.0
    }

    /// Compares as PostgreSQL's `TransactionIdPrecedes` does.
    pub fn precedes(self, other: Xid) -> bool {
        if self.is_normal() && other.is_normal() {
            (self.0.wrapping_sub(other.0) as i32) < 0
        } else {
            self.0 < other.0
        }
    }

    /// Returns the full ID within 2^31 of `reference`. Special IDs keep epoch 0.
    pub fn widen(self, reference: FullXid) -> FullXid {
        let distance = i64::from(self.0.wrapping_sub(reference.0 as u32) as i32);
        match reference.0.checked_add_signed(distance) {
            Some(full_xid) if self.is_normal() => FullXid(full_xid),
            _ => FullXid(u64::from(self.0)),
        }
    }
}

impl FullXid {
    pub fn to_xid(self) -> Xid {
        Xid(self.0 as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lsn_text_round_trips() {
        let lsn = Lsn(0x1A_0000_00F8);
        assert_eq!(lsn.to_string(), "1A/F8");
        assert_eq!("1A/F8".parse::<Lsn>().unwrap(), lsn);
        assert!("1A".parse::<Lsn>().is_err());
    }

    #[test]
    fn xid_widens_across_wraparound() {
        let reference = FullXid((1 << 32) + 10);
        assert_eq!(Xid(u32::MAX).widen(reference), FullXid(u64::from(u32::MAX)));
        assert_eq!(Xid(20).widen(reference), FullXid((1 << 32) + 20));
        assert_eq!(Xid::FROZEN.widen(reference), FullXid(2));
        assert!(Xid(u32::MAX).precedes(Xid(20)));
    }
}
