//! Relation, fork and page identifiers.

use std::fmt;

use serde::{Deserialize, Serialize};

pub const PAGE_SIZE: usize = 8192;

pub type Page = [u8; PAGE_SIZE];
pub type Oid = u32;
pub type BlockNumber = u32;

/// PostgreSQL's `RelFileLocator`. It can be reused after the relation is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelationId {
    pub tablespace: Oid,
    pub database: Oid,
    pub relfilenumber: Oid,
}

impl RelationId {
    pub fn with_fork(self, fork: Fork) -> ForkId {
        ForkId {
            relation: self,
            fork,
        }
    }
}

impl fmt::Display for RelationId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}/{}/{}",
            self.tablespace, self.database, self.relfilenumber
        )
    }
}

/// PostgreSQL's `ForkNumber`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(u8)]
pub enum Fork {
    Main = 0,
    FreeSpaceMap = 1,
    VisibilityMap = 2,
    Init = 3,
}

impl Fork {
    pub const ALL: [Fork; 4] = [
        Fork::Main,
        Fork::FreeSpaceMap,
        Fork::VisibilityMap,
        Fork::Init,
    ];

    pub fn from_number(fork_number: u32) -> Option<Fork> {
        Fork::ALL.get(fork_number as usize).copied()
    }

    /// Returns the suffix of the fork's file name in a data directory.
    pub fn get_file_suffix(self) -> &'static str {
        ["", "_fsm", "_vm", "_init"][self as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ForkId {
    pub relation: RelationId,
    pub fork: Fork,
}

impl ForkId {
    pub fn with_block(self, block: BlockNumber) -> PageId {
        PageId { fork: self, block }
    }
}

impl fmt::Display for ForkId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}{}",
            self.relation,
            self.fork.get_file_suffix()
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageId {
    pub fork: ForkId,
    pub block: BlockNumber,
}

impl fmt::Display for PageId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "block {} of {}", self.block, self.fork)
    }
}
