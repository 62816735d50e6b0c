//! Resource manager IDs, and the record types (`xl_info` values) of each resource manager.

/// `xl_rmid`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum ResourceManager {
    Xlog = 0,
    Transaction,
    Storage,
    Clog,
    Database,
    Tablespace,
    MultiXact,
    RelationMap,
    Standby,
    Heap2,
    Heap,
    Btree,
    Hash,
    Gin,
    Gist,
    Sequence,
    SpGist,
    Brin,
    CommitTimestamp,
    ReplicationOrigin,
    Generic,
    LogicalMessage,
    /// Any other extension's resource manager. Only the page images of its records are applied.
    Extension = 128,
    Lakeshared = crate::custom::RESOURCE_MANAGER_ID,
}

impl ResourceManager {
    #[inline]
    pub fn from_id(id: u8) -> Option<ResourceManager> {
        use ResourceManager::*;
        const BUILT_IN: [ResourceManager; 22] = [
            Xlog,
            Transaction,
            Storage,
            Clog,
            Database,
            Tablespace,
            MultiXact,
            RelationMap,
            Standby,
            Heap2,
            Heap,
            Btree,
            Hash,
            Gin,
            Gist,
            Sequence,
            SpGist,
            Brin,
            CommitTimestamp,
            ReplicationOrigin,
            Generic,
            LogicalMessage,
        ];
        match id {
            crate::custom::RESOURCE_MANAGER_ID => Some(Lakeshared),
            128.. => Some(Extension),
            _ => BUILT_IN.get(usize::from(id)).copied(),
        }
    }

    /// Returns whether PostgreSQL 17 or this system defines the record type in the high bits of `info`.
    #[inline]
    pub fn is_known_type(self, info: u8) -> bool {
        use ResourceManager::*;
        // Bit N stands for info N << 4.
        let known_types: u16 = match self {
            Xlog => 0x6FFF,
            Transaction => 0x7F7F,
            Storage => 0x0006,
            Clog | Tablespace | CommitTimestamp | ReplicationOrigin => 0x0003,
            Database | Standby => 0x0007,
            Lakeshared => 0x00FF,
            MultiXact => 0x000F,
            RelationMap | Sequence | Generic | LogicalMessage => 0x0001,
            Heap2 => 0x20FF,
            Heap => 0x15FF,
            Btree => 0x7FFF,
            Hash => 0x1FFF,
            Gin => 0x03FE,
            Gist => 0x00CF,
            SpGist => 0x01FE,
            Brin => 0x063F,
            Extension => 0xFFFF,
        };
        known_types >> (info >> 4) & 1 != 0
    }
}

pub mod xlog {
    pub const CHECKPOINT_SHUTDOWN: u8 = 0x00;
    pub const CHECKPOINT_ONLINE: u8 = 0x10;
    pub const NOOP: u8 = 0x20;
    pub const NEXT_OID: u8 = 0x30;
    pub const SWITCH: u8 = 0x40;
    pub const PARAMETER_CHANGE: u8 = 0x60;
    pub const FPI_FOR_HINT: u8 = 0xA0;
    pub const FPI: u8 = 0xB0;
}

pub mod transaction {
    pub const COMMIT: u8 = 0x00;
    pub const PREPARE: u8 = 0x10;
    pub const ABORT: u8 = 0x20;
    pub const COMMIT_PREPARED: u8 = 0x30;
    pub const ABORT_PREPARED: u8 = 0x40;
    pub const ASSIGNMENT: u8 = 0x50;
    pub const TYPE_MASK: u8 = 0x70;
    pub const HAS_INFO: u8 = 0x80;
}

pub mod storage {
    pub const CREATE: u8 = 0x10;
    pub const TRUNCATE: u8 = 0x20;
}

pub mod database {
    pub const CREATE_FILE_COPY: u8 = 0x00;
    pub const CREATE_WAL_LOG: u8 = 0x10;
    pub const DROP: u8 = 0x20;
}

pub mod heap {
    pub const INSERT: u8 = 0x00;
    pub const DELETE: u8 = 0x10;
    pub const UPDATE: u8 = 0x20;
    pub const HOT_UPDATE: u8 = 0x40;
    pub const CONFIRM: u8 = 0x50;
    pub const LOCK: u8 = 0x60;
    pub const INPLACE: u8 = 0x70;
    /// This mask and `INIT_PAGE` also apply to `heap2` records.
    pub const TYPE_MASK: u8 = 0x70;
    pub const INIT_PAGE: u8 = 0x80;
}

pub mod heap2 {
    pub const REWRITE: u8 = 0x00;
    pub const PRUNE_ON_ACCESS: u8 = 0x10;
    pub const PRUNE_VACUUM_SCAN: u8 = 0x20;
    pub const PRUNE_VACUUM_CLEANUP: u8 = 0x30;
    pub const VISIBLE: u8 = 0x40;
    pub const MULTI_INSERT: u8 = 0x50;
    pub const LOCK_UPDATED: u8 = 0x60;
}

pub mod btree {
    pub const INSERT_LEAF: u8 = 0x00;
    pub const INSERT_UPPER: u8 = 0x10;
    pub const INSERT_META: u8 = 0x20;
    pub const SPLIT_LEFT: u8 = 0x30;
    pub const SPLIT_RIGHT: u8 = 0x40;
    pub const INSERT_POSTING: u8 = 0x50;
    pub const DEDUPLICATE: u8 = 0x60;
    pub const DELETE: u8 = 0x70;
    pub const UNLINK_PAGE: u8 = 0x80;
    pub const UNLINK_PAGE_META: u8 = 0x90;
    pub const NEW_ROOT: u8 = 0xA0;
    pub const MARK_PAGE_HALF_DEAD: u8 = 0xB0;
    pub const VACUUM: u8 = 0xC0;
    pub const META_CLEANUP: u8 = 0xE0;
}

pub mod brin {
    pub const SAME_PAGE_UPDATE: u8 = 0x30;
}

pub mod spgist {
    pub const ADD_LEAF: u8 = 0x10;
    pub const MOVE_LEAVES: u8 = 0x20;
    pub const PICK_SPLIT: u8 = 0x50;
}

pub mod gin {
    pub const INSERT: u8 = 0x20;
    pub const UPDATE_META_PAGE: u8 = 0x60;
}

pub mod gist {
    pub const PAGE_UPDATE: u8 = 0x00;
    pub const PAGE_SPLIT: u8 = 0x30;
}

pub mod hash {
    pub const INSERT: u8 = 0x20;
    pub const SPLIT_ALLOCATE_PAGE: u8 = 0x40;
    pub const SPLIT_COMPLETE: u8 = 0x60;
    pub const MOVE_PAGE_CONTENTS: u8 = 0x70;
    pub const SQUEEZE_PAGE: u8 = 0x80;
    pub const DELETE: u8 = 0x90;
    pub const SPLIT_CLEANUP: u8 = 0xA0;
}
