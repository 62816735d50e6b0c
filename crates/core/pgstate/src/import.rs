//! Construction of the state from a cleanly shut down data directory.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lakeshared_pgformat::custom::decode_descriptor;
use lakeshared_pgformat::wal::record_types::xlog;
use lakeshared_pgformat::wal::{NewRecord, ResourceManager};
use lakeshared_types::{BlockNumber, Fork, ForkId, Lsn, Oid, PAGE_SIZE, RelationId};

use crate::control::ControlFile;
use crate::layout::{
    CONTROL_FILE_PATH, DEFAULT_TABLESPACE, GLOBAL_TABLESPACE, RELATION_MAP_NAME,
    get_tablespace_path,
};
use crate::origins::ORIGIN_FILE_PATH;
use crate::slru::{SEGMENT_BYTES, SLRU_DIRECTORIES, Segment, create_empty_slrus};
use crate::state::Header;
use crate::tablespaces::{TABLESPACE_LOCATION_DIRECTORY, get_location_path};
use crate::versioned::Versioned;
use crate::{
    Counters, ForkState, StateError, SystemState, UPDATED_TEMPLATE_PATH, VERIFIED_DESCRIPTORS_PATH,
};

const BLOCKS_PER_FILE: u64 = 131_072;
const DESCRIPTOR_DIRECTORY: &str = "lakeshared_descriptors";

pub struct ImportedDirectory {
    /// Its LSN is the end of the shutdown checkpoint, and is every fork's creation LSN.
    pub state: SystemState,
    /// Each fork of the state, with its 1 GiB segment files in order. An unlogged relation has only
    /// its init fork.
    pub forks: Vec<(ForkId, Vec<PathBuf>)>,
}

type ForkFiles = BTreeMap<ForkId, BTreeMap<u32, PathBuf>>;

pub fn read_data_directory(path: &Path) -> Result<ImportedDirectory, StateError> {
    let mut state = create_empty_state(ControlFile::parse(&read_file(
        &path.join(CONTROL_FILE_PATH),
    )?)?)?;
    state.read_slrus(path)?;
    let origin_path = path.join(ORIGIN_FILE_PATH);
    if origin_path.exists() {
        state.import_origin_file(&read_file(&origin_path)?)?;
    }
    if !list_directory(&path.join("pg_twophase"))?.is_empty() {
        let message = "the data directory has prepared transactions; commit or roll them back";
        return Err(StateError::Unsupported(message.to_owned()));
    }
    let mut files = ForkFiles::new();
    for (tablespace, database, database_path) in state.read_tablespaces(path)? {
        for (name, file_path) in list_directory(&database_path)? {
            if name == RELATION_MAP_NAME {
                let directories = state.directories.modify(state.header.lsn);
                (directories.relation_maps)
                    .insert((tablespace, database), read_file(&file_path)?.into());
            } else if let Some((relfilenumber, fork, segment)) = parse_relation_file_name(&name) {
                let relation = RelationId {
                    tablespace,
                    database,
                    relfilenumber,
                };
                let segments = files.entry(relation.with_fork(fork)).or_default();
                segments.insert(segment, file_path);
            }
        }
    }
    if path.join(TABLESPACE_LOCATION_DIRECTORY).exists() {
        for (oid, file_path) in list_numbered_entries(&path.join(TABLESPACE_LOCATION_DIRECTORY))? {
            state.put_file(&get_location_path(oid), &read_file(&file_path)?)?;
        }
    }
    let forks = state.add_forks(&files)?;
    if path.join(DESCRIPTOR_DIRECTORY).exists() {
        for (_, file_path) in list_directory(&path.join(DESCRIPTOR_DIRECTORY))? {
            let descriptor = decode_descriptor(&read_file(&file_path)?)?;
            state.set_descriptor(descriptor, state.header.lsn, &mut Vec::new());
        }
    }
    state.put_file(VERIFIED_DESCRIPTORS_PATH, &[])?;
    state.put_file(UPDATED_TEMPLATE_PATH, &[])?;
    Ok(ImportedDirectory { state, forks })
}

/// Stores an encoded table descriptor in the data directory `path`, for [`read_data_directory`].
pub fn add_descriptor_file(path: &Path, data: &[u8]) -> Result<(), StateError> {
    let directory = path.join(DESCRIPTOR_DIRECTORY);
    let name = decode_descriptor(data)?.relation.to_string();
    std::fs::create_dir_all(&directory)
        .and_then(|()| std::fs::write(directory.join(name.replace('/', "_")), data))
        .map_err(build_io_error(&directory))
}

pub(crate) fn create_empty_state(control_file: ControlFile) -> Result<SystemState, StateError> {
    let counters = Counters::parse_checkpoint(control_file.get_checkpoint())?;
    let last_record_start = control_file.get_checkpoint_start();
    let checkpoint = control_file.get_checkpoint();
    let record = NewRecord::new(ResourceManager::Xlog, xlog::CHECKPOINT_SHUTDOWN, checkpoint);
    let lsn = record.encode(last_record_start, 0).end_lsn;
    Ok(SystemState {
        header: Header {
            lsn,
            last_record_start,
            counters,
            term_first_xid: counters.next_xid,
            control_file: Arc::new(control_file),
        },
        slrus: create_empty_slrus(),
        directories: Versioned::default(),
        prepared: Versioned::default(),
        origins: Versioned::default(),
        relations: Default::default(),
        files: Default::default(),
        pending_creations: Versioned::default(),
        pending_descriptors: Versioned::default(),
        slots: Versioned::default(),
        rewrite_mappings: Versioned::default(),
    })
}

impl SystemState {
    fn read_slrus(&mut self, path: &Path) -> Result<(), StateError> {
        for (directory, slru) in SLRU_DIRECTORIES.iter().zip(&mut self.slrus) {
            for (name, file_path) in list_directory(&path.join(directory))? {
                if let Ok(number) = u32::from_str_radix(&name, 16) {
                    let mut data = read_file(&file_path)?;
                    data.resize(SEGMENT_BYTES, 0);
                    let segment = Versioned::new(self.header.lsn, Segment::Resident(data));
                    slru.insert_segment(number, segment);
                }
            }
        }
        Ok(())
    }

    /// Records the tablespaces, and returns the tablespace, OID and path of each database directory.
    fn read_tablespaces(&mut self, path: &Path) -> Result<Vec<(Oid, Oid, PathBuf)>, StateError> {
        let tablespaces = list_numbered_entries(&path.join("pg_tblspc"))?;
        let directories = self.directories.modify(self.header.lsn);
        directories.tablespaces = tablespaces.into_iter().map(|(oid, _)| oid).collect();
        let catalog_version = self.header.control_file.get_catalog_version();
        let mut databases = vec![(GLOBAL_TABLESPACE, 0, path.join("global"))];
        for &tablespace in self
            .directories
            .tablespaces
            .iter()
            .chain(&[DEFAULT_TABLESPACE])
        {
            let tablespace_path = path.join(get_tablespace_path(tablespace, catalog_version));
            for (database, database_path) in list_numbered_entries(&tablespace_path)? {
                databases.push((tablespace, database, database_path));
            }
        }
        Ok(databases)
    }

    fn add_forks(&mut self, files: &ForkFiles) -> Result<Vec<(ForkId, Vec<PathBuf>)>, StateError> {
        let creation_lsn: Lsn = self.header.lsn;
        let mut forks = Vec::new();
        for (&fork, segments) in files {
            let is_unlogged = files.contains_key(&fork.relation.with_fork(Fork::Init));
            if is_unlogged && fork.fork != Fork::Init {
                continue;
            }
            let block_count = count_blocks(fork, segments)?;
            self.modify_relation(fork.relation, creation_lsn).forks[fork.fork as usize] =
                Some(ForkState {
                    block_count,
                    creation_lsn,
                });
            forks.push((fork, segments.values().cloned().collect()));
        }
        Ok(forks)
    }
}

/// A truncated fork can end with empty segment files. Every other segment but the last is full.
fn count_blocks(
    fork: ForkId,
    segments: &BTreeMap<u32, PathBuf>,
) -> Result<BlockNumber, StateError> {
    let build_error = || StateError::Corrupt(format!("{fork} has a short or missing segment file"));
    let mut block_count = 0;
    for (&number, path) in segments {
        let byte_count = path.metadata().map_err(build_io_error(path))?.len();
        if byte_count > 0 && block_count != u64::from(number) * BLOCKS_PER_FILE {
            return Err(build_error());
        }
        block_count += byte_count / PAGE_SIZE as u64;
    }
    BlockNumber::try_from(block_count).map_err(|_| build_error())
}

/// Parses names such as `16384_vm.2`. The files of temporary relations do not match.
fn parse_relation_file_name(name: &str) -> Option<(Oid, Fork, u32)> {
    let (stem, segment) = name.split_once('.').unwrap_or((name, "0"));
    Fork::ALL.into_iter().find_map(|fork| {
        let relfilenumber = stem.strip_suffix(fork.get_file_suffix())?.parse().ok()?;
        Some((relfilenumber, fork, segment.parse().ok()?))
    })
}

fn build_io_error(path: &Path) -> impl Fn(std::io::Error) -> StateError {
    move |cause| StateError::Io {
        path: path.to_owned(),
        cause,
    }
}

fn read_file(path: &Path) -> Result<Vec<u8>, StateError> {
    std::fs::read(path).map_err(build_io_error(path))
}

fn list_directory(path: &Path) -> Result<Vec<(String, PathBuf)>, StateError> {
    let entries = std::fs::read_dir(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let entries = entries.map_err(build_io_error(path))?.into_iter();
    Ok(entries
        .map(|entry| {
            (
                entry.file_name().to_string_lossy().into_owned(),
                entry.path(),
            )
        })
        .collect())
}

fn list_numbered_entries(path: &Path) -> Result<Vec<(Oid, PathBuf)>, StateError> {
    let entries = list_directory(path)?.into_iter();
    Ok(entries
        .filter_map(|(name, path)| Some((name.parse().ok()?, path)))
        .collect())
}
