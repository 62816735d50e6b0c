//! What a copy of a cluster changes, so that other servers do not mistake it for its source.

use std::sync::Arc;

use lakeshared_types::{Oid, RelationId};

use crate::SystemState;
use crate::error::read_u32;
use crate::layout::GLOBAL_TABLESPACE;

impl SystemState {
    /// The names of a subscriber's table synchronization slots include the system identifier.
    pub fn set_system_identifier(&mut self, identifier: u64) {
        Arc::make_mut(&mut self.header.control_file).set_system_identifier(identifier);
    }

    /// Database 0 has the map of the shared catalogs.
    pub fn get_relation_map(&self, database: Oid) -> Option<&[u8]> {
        let mut maps = self.directories.relation_maps.iter();
        maps.find_map(|(&(_, owner), map)| {
            (owner == database && !map.is_empty()).then_some(&map[..])
        })
    }

    /// Returns the present file of the shared catalog whose `pg_class` OID is `catalog_oid`.
    pub fn find_shared_catalog(&self, catalog_oid: Oid) -> Option<RelationId> {
        // A `RelMapFile` has a magic number, a count, and that many (OID, file number) pairs.
        let map = (self.directories.relation_maps).get(&(GLOBAL_TABLESPACE, 0))?;
        let read_word = |index: usize| read_u32(map, 4 * index).ok();
        let mut mappings = (1..=read_word(1)? as usize)
            .map_while(|index| Some((read_word(2 * index)?, read_word(2 * index + 1)?)));
        let (_, relfilenumber) = mappings.find(|&(oid, _)| oid == catalog_oid)?;
        Some(RelationId {
            tablespace: GLOBAL_TABLESPACE,
            database: 0,
            relfilenumber,
        })
    }
}
