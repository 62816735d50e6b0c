//! The files from which a writer starts without redo.

use std::collections::BTreeSet;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use lakeshared_pgformat::wal::record_types::xlog;
use lakeshared_pgformat::wal::{
    NewRecord, ResourceManager, WAL_PAGE_SIZE, WAL_SEGMENT_SIZE, encode_page_header,
    get_record_start, get_segment_file_name,
};
use lakeshared_types::{ForkId, Lsn, Oid, RelationId};

use crate::SystemState;
use crate::layout::{CONTROL_FILE_PATH, RELATION_MAP_NAME, get_database_path, get_tablespace_path};
use crate::multixact::{MEMBERS_PER_PAGE, OFFSETS_PER_PAGE};
use crate::origins::ORIGIN_FILE_PATH;
use crate::slru::{PAGES_PER_SEGMENT, SEGMENT_BYTES, SLRU_DIRECTORIES};
use crate::transactions::XIDS_PER_PAGE;

const MAJOR_VERSION: &str = "17\n";

const EMPTY_DIRECTORIES: [&str; 16] = [
    "pg_commit_ts",
    "pg_dynshmem",
    "pg_logical/mappings",
    "pg_logical/snapshots",
    "pg_notify",
    "pg_replslot",
    "pg_serial",
    "pg_snapshots",
    "pg_stat",
    "pg_stat_tmp",
    "pg_subtrans",
    "pg_tblspc",
    "pg_twophase",
    "pg_wal/archive_status",
    "pg_wal/summaries",
    "global",
];

impl SystemState {
    /// Returns the path of the fork's first segment file, relative to the data directory.
    pub fn get_fork_path(&self, fork: ForkId) -> PathBuf {
        let RelationId {
            tablespace,
            database,
            relfilenumber,
        } = fork.relation;
        let catalog_version = self.header.control_file.get_catalog_version();
        let name = format!("{relfilenumber}{}", fork.fork.get_file_suffix());
        get_database_path(tablespace, database, catalog_version).join(name)
    }

    /// Writes the relation map of a database into `root`, with `suffix` after the file's name.
    /// Database 0 has the map of the shared catalogs.
    pub fn write_relation_map(&self, root: &Path, database: Oid, suffix: &str) -> io::Result<()> {
        let catalog_version = self.header.control_file.get_catalog_version();
        for (&(tablespace, owner), map) in &self.directories.relation_maps {
            if owner == database {
                let path = root.join(get_database_path(tablespace, database, catalog_version));
                std::fs::create_dir_all(&path)?;
                if !path.join("PG_VERSION").exists() {
                    std::fs::write(path.join("PG_VERSION"), MAJOR_VERSION)?;
                }
                std::fs::write(path.join(format!("{RELATION_MAP_NAME}{suffix}")), map)?;
            }
        }
        Ok(())
    }

    /// Fills the empty directory `root` with everything but settings and relation files, as if
    /// PostgreSQL had shut down with a checkpoint record that follows [`SystemState::get_lsn`].
    /// Every tablespace becomes a directory inside `root`.
    pub fn write_start_files(&self, root: &Path, unix_time: u64) -> io::Result<()> {
        self.create_directories(root)?;
        std::fs::write(root.join("PG_VERSION"), MAJOR_VERSION)?;
        for &(_, database) in self.directories.relation_maps.keys() {
            self.write_relation_map(root, database, "")?;
        }
        for (xid, transaction) in self.prepared.iter() {
            let checksum = crc32c::crc32c(&transaction.state_data).to_le_bytes();
            let contents = [&transaction.state_data[..], &checksum].concat();
            std::fs::write(root.join(format!("pg_twophase/{:016X}", xid.0)), contents)?;
        }
        std::fs::write(root.join(ORIGIN_FILE_PATH), self.encode_origin_file())?;
        self.write_slrus(root)?;
        self.write_shutdown_checkpoint(root, unix_time)
    }

    /// Creates the subdirectories of the data directory `root` that do not exist yet, and the
    /// files with the tablespaces' locations.
    pub fn create_directories(&self, root: &Path) -> io::Result<()> {
        self.write_tablespace_locations(root)?;
        (self.list_directories().iter())
            .try_for_each(|path| std::fs::create_dir_all(root.join(path)))
    }

    fn list_directories(&self) -> BTreeSet<PathBuf> {
        let catalog_version = self.header.control_file.get_catalog_version();
        let fixed_directories = EMPTY_DIRECTORIES.iter().chain(&SLRU_DIRECTORIES);
        let tablespaces = self.directories.tablespaces.iter();
        let databases = (self.list_relations())
            .map(|(relation, _)| (relation.tablespace, relation.database))
            .chain(self.directories.relation_maps.keys().copied())
            .collect::<BTreeSet<_>>();
        let get_path =
            |(tablespace, database)| get_database_path(tablespace, database, catalog_version);
        (fixed_directories.map(PathBuf::from))
            .chain(tablespaces.map(|&oid| get_tablespace_path(oid, catalog_version)))
            .chain(databases.into_iter().map(get_path))
            .collect()
    }

    fn write_slrus(&self, root: &Path) -> io::Result<()> {
        let counters = &self.header.counters;
        // PostgreSQL reads these pages at start, even if no record has zeroed them yet.
        let current_pages = [
            counters.next_xid.to_xid().0 / XIDS_PER_PAGE,
            counters.next_multixact / OFFSETS_PER_PAGE,
            counters.next_multixact_offset / MEMBERS_PER_PAGE,
        ];
        for (index, slru) in self.slrus.iter().enumerate() {
            let write_segment = |number: u32, data: &[u8]| {
                std::fs::write(
                    root.join(format!("{}/{number:04X}", SLRU_DIRECTORIES[index])),
                    data,
                )
            };
            write_segment(
                current_pages[index] / PAGES_PER_SEGMENT,
                &vec![0; SEGMENT_BYTES],
            )?;
            for (&number, segment) in &slru.segments {
                write_segment(number, &segment.read_all_pages())?;
            }
        }
        Ok(())
    }

    fn write_shutdown_checkpoint(&self, root: &Path, unix_time: u64) -> io::Result<()> {
        let (boundary, system_identifier) = (self.header.lsn, self.get_system_identifier());
        let start_lsn = get_record_start(boundary);
        let checkpoint = self.header.counters.encode_checkpoint(start_lsn, unix_time);
        let mut record = NewRecord::new(
            ResourceManager::Xlog,
            xlog::CHECKPOINT_SHUTDOWN,
            &checkpoint,
        );
        record.previous_lsn = self.header.last_record_start;
        let bytes = record.encode(boundary, system_identifier).bytes;
        write_first_wal(root, boundary, system_identifier, &bytes)?;
        let control_file = (self.header.control_file).encode(&checkpoint, start_lsn, unix_time);
        std::fs::write(root.join(CONTROL_FILE_PATH), control_file)
    }
}

/// Writes the records `data` at `lsn`, below which `root` has no WAL.
pub(crate) fn write_first_wal(
    root: &Path,
    lsn: Lsn,
    system_identifier: u64,
    data: &[u8],
) -> io::Result<()> {
    // The WAL reader verifies the headers of a record's page and of its segment's first page.
    for unit in [WAL_SEGMENT_SIZE, WAL_PAGE_SIZE] {
        let page_lsn = Lsn(lsn.0 - lsn.0 % unit);
        write_wal(
            root,
            page_lsn,
            &encode_page_header(page_lsn, system_identifier, 0),
        )?;
    }
    write_wal(root, lsn, data)
}

/// Writes `data` at `lsn` into sparse segment files, which it creates as needed.
fn write_wal(root: &Path, mut lsn: Lsn, mut data: &[u8]) -> io::Result<()> {
    while !data.is_empty() {
        let offset = lsn.0 % WAL_SEGMENT_SIZE;
        let fragment;
        (fragment, data) = data.split_at(data.len().min((WAL_SEGMENT_SIZE - offset) as usize));
        let file = (std::fs::File::options()
            .write(true)
            .create(true)
            .truncate(false))
        .open(root.join("pg_wal").join(get_segment_file_name(lsn)))?;
        file.set_len(WAL_SEGMENT_SIZE)?;
        file.write_all_at(fragment, offset)?;
        lsn = lsn + fragment.len() as u64;
    }
    Ok(())
}
