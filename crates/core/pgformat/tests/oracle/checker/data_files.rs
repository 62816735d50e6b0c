//! The contents of a data directory whose server is stopped.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::path::Path;

use anyhow::Result;
use lakeshared_types::{Fork, ForkId, Page, PageId, RelationId, Xid};

const DEFAULT_TABLESPACE: u32 = 1663;
const GLOBAL_TABLESPACE: u32 = 1664;

pub type Pages = BTreeMap<PageId, Box<Page>>;

#[derive(Default)]
pub struct DataFiles {
    /// All relations are smaller than one 1 GiB file.
    pub pages: Pages,
    /// Includes empty forks.
    pub forks: HashSet<ForkId>,
    pub committed_xids: HashSet<Xid>,
}

impl DataFiles {
    pub fn read(data_directory: &Path) -> Result<DataFiles> {
        let mut files = DataFiles::default();
        files.read_database(&data_directory.join("global"), GLOBAL_TABLESPACE, 0)?;
        files.read_tablespace(&data_directory.join("base"), DEFAULT_TABLESPACE)?;
        for entry in fs::read_dir(data_directory.join("pg_tblspc"))? {
            let entry = entry?;
            let tablespace = entry.file_name().to_string_lossy().parse()?;
            for version_directory in fs::read_dir(entry.path())? {
                files.read_tablespace(&version_directory?.path(), tablespace)?;
            }
        }
        let commit_log = fs::read(data_directory.join("pg_xact/0000"))?;
        files.committed_xids = (Xid::FIRST_NORMAL.0..commit_log.len() as u32 * 4)
            .filter(|xid| commit_log[*xid as usize / 4] >> (xid % 4 * 2) & 3 == 1)
            .map(Xid)
            .collect();
        Ok(files)
    }

    fn read_tablespace(&mut self, directory: &Path, tablespace: u32) -> Result<()> {
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            if let Ok(database) = entry.file_name().to_string_lossy().parse() {
                self.read_database(&entry.path(), tablespace, database)?;
            }
        }
        Ok(())
    }

    fn read_database(&mut self, directory: &Path, tablespace: u32, database: u32) -> Result<()> {
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if let Some(fork) = parse_file_name(&name, tablespace, database) {
                self.forks.insert(fork);
                for (block, page) in (0..).zip(fs::read(entry.path())?.as_chunks().0) {
                    self.pages.insert(fork.with_block(block), Box::new(*page));
                }
            }
        }
        Ok(())
    }
}

fn parse_file_name(name: &str, tablespace: u32, database: u32) -> Option<ForkId> {
    Fork::ALL.into_iter().find_map(|fork| {
        let relation = RelationId {
            tablespace,
            database,
            relfilenumber: name.strip_suffix(fork.get_file_suffix())?.parse().ok()?,
        };
        Some(relation.with_fork(fork))
    })
}
