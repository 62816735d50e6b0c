//! Builds PostgreSQL's data directory from storage.

use std::collections::BTreeSet;
use std::fs::{File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_config::{
    ClusterConfig, NodeContext, Role, Topology, WriterSettings, split_address,
};
use lakeshared_lake::join_thread;
use lakeshared_log_client::Leadership;
use lakeshared_net::CertificateAuthority;
use lakeshared_pgstate::{AbortRecords, SystemState, XID_GAPS_PATH};
use lakeshared_storage_client::{ClientError, ReadPosition, StorageClient};
use lakeshared_types::{BlockNumber, Fork, ForkId, PAGE_SIZE, Page};

use crate::saved_files::SavedFiles;
use crate::settings::Settings;
use crate::stop_result::mark_files_unsaved;
use crate::upload_owner::{MissingUpload, find_missing_upload};
use lakeshared_installation::recreate_directory;

pub(crate) const CLUSTER_CONFIG_NAME: &str = "lakeshared.toml";
pub(crate) const DATA_DIRECTORY_NAME: &str = "pgdata";
pub(crate) const POSTMASTER_OPTIONS_NAME: &str = "postmaster.opts";
const STAGING_DIRECTORY_NAME: &str = "saved_files";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Replaces `path` by a directory that holds only configuration files.
pub(crate) fn write_configuration(
    path: &Path,
    node: &NodeContext,
    settings: &Settings,
) -> anyhow::Result<()> {
    // A reader's own `ALTER SYSTEM` values stay on its disk. A writer's come from storage.
    let settings_path = path.join(WriterSettings::SYSTEM_SETTINGS_FILE);
    let temporary_path = node
        .data_directory
        .join(WriterSettings::SYSTEM_SETTINGS_FILE);
    if node.role == Role::Reader && settings_path.exists() {
        std::fs::rename(&settings_path, &temporary_path)?;
    }
    recreate_directory(path, 0o700)?;
    // A download that filled the disk would keep the node from campaigning again.
    recreate_directory(&node.data_directory.join(STAGING_DIRECTORY_NAME), 0o700)?;
    match temporary_path.exists() {
        true => std::fs::rename(&temporary_path, &settings_path)?,
        false => std::fs::write(&settings_path, "")?,
    }
    std::fs::write(path.join(WriterSettings::INHERITED_SETTINGS_FILE), "")?;
    replace_settings_files(path, settings)?;
    std::fs::write(
        path.join(CLUSTER_CONFIG_NAME),
        toml::to_string(&node.config)?,
    )?;
    write_server_certificate(path, node)
}

/// Removes the lines of the settings `names` from the file that `ALTER SYSTEM` wrote.
pub(crate) fn remove_system_settings(path: &Path, names: &[String]) -> std::io::Result<()> {
    let path = path.join(WriterSettings::SYSTEM_SETTINGS_FILE);
    let contents = std::fs::read(&path)?;
    let is_retained = |line: &&[u8]| {
        let line_name = line.split(|&byte| byte == b' ').next().unwrap_or_default();
        !(names.iter()).any(|name| name.as_bytes().eq_ignore_ascii_case(line_name))
    };
    let lines = contents.split_inclusive(|&byte| byte == b'\n');
    std::fs::write(path, lines.filter(is_retained).collect::<Vec<_>>().concat())
}

/// Uses the file names that PostgreSQL reads unless the user sets others.
fn write_server_certificate(path: &Path, node: &NodeContext) -> anyhow::Result<()> {
    let address = &node.config.get_node(&node.name)?.address;
    let (host, _) = split_address(address).context("the node's address has no port")?;
    let authority = CertificateAuthority::derive(&node.config.cluster_secret.0)?;
    let identity = authority.issue_identity(host)?;
    std::fs::write(path.join("server.crt"), identity.certificate.pem())?;
    replace_file(path, "server.key", &identity.key.serialize_pem(), 0o600)
}

/// Passes `topology` to the running PostgreSQL server whose data directory is `path`.
pub(crate) fn write_topology(path: &Path, topology: &Topology) -> anyhow::Result<()> {
    // The server can have another user than this process. The directory is private.
    let text = toml::to_string(topology)?;
    replace_file(path, NodeContext::TOPOLOGY_NAME, &text, 0o644)
}

pub(crate) fn replace_settings_files(path: &Path, settings: &Settings) -> anyhow::Result<()> {
    replace_file(path, "pg_hba.conf", &settings.access_rules, 0o644)?;
    replace_file(path, "pg_ident.conf", &settings.ident_maps, 0o644)?;
    replace_file(path, "postgresql.conf", &settings.file_contents, 0o644)
}

pub(crate) fn replace_file(
    directory: &Path,
    name: &str,
    text: &str,
    mode: u32,
) -> anyhow::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(text.as_bytes())?;
    (file.as_file()).set_permissions(Permissions::from_mode(mode))?;
    file.persist(directory.join(name))
        .map_err(std::io::Error::from)?;
    Ok(())
}

/// What PostgreSQL needs from storage.
pub(crate) struct StartState {
    system_state: SystemState,
    /// For a reader, the terms of the WAL from which storage built `system_state`.
    encoded_terms: Vec<u8>,
    /// The WAL between the end of the log and `system_state`.
    abort_records: AbortRecords,
    init_forks: Vec<(ForkId, Vec<Page>)>,
    /// Present if the previous writer stopped cleanly.
    saved_files: Option<SavedFiles>,
    /// If present, the writer must not start.
    pub(crate) missing_upload: Option<MissingUpload>,
}

impl StartState {
    /// Fetches the state at the end of the log, and retries while storage is unavailable. Returns
    /// `None` if another writer wins an election meanwhile, or if this one resigns.
    pub(crate) fn fetch(
        node: &NodeContext,
        leadership: &Leadership,
        report_failure: impl Fn(),
    ) -> anyhow::Result<Option<StartState>> {
        let config = &node.config;
        let bucket = Bucket::connect(&config.object_store)?;
        let staging_directory = node.data_directory.join(STAGING_DIRECTORY_NAME);
        let handover = leadership.get_handover();
        let mut client = StorageClient::new(config);
        client.set_timeout(REQUEST_TIMEOUT);
        while !leadership.is_deposed() {
            let result = std::thread::scope(|scope| {
                let download = scope
                    .spawn(|| SavedFiles::download_files(&bucket, &handover, &staging_directory));
                let mut state = StartState::fetch_once(&mut client, leadership)?;
                state.saved_files = join_thread(download)?;
                if state.saved_files.is_none() && !state.init_forks.is_empty() {
                    state.missing_upload =
                        find_missing_upload(node, &bucket, &handover, &state.system_state)?;
                }
                for (_, info, data) in state
                    .saved_files
                    .iter()
                    .flat_map(|files| &files.multixact_records)
                {
                    (state.system_state).append_multixact_record(
                        *info,
                        data,
                        &mut state.abort_records,
                    )?;
                }
                Ok(state)
            });
            match result {
                Err(error) if is_transient_error(&error) => {
                    report_failure();
                    wait_before_retry(error.root_cause());
                }
                _ if leadership.is_deposed() => {}
                // A successor deletes the saved files, possibly before this node notices the election.
                Err(error) => match leadership.has_successor(&bucket) {
                    Ok(true) => break,
                    Ok(false) => return Err(error),
                    Err(store_error) => wait_before_retry(&store_error),
                },
                result => return result.map(Some),
            }
        }
        Ok(None)
    }

    /// Fetches a recent state for a reader, and retries while storage is unavailable.
    pub(crate) fn fetch_latest(config: &ClusterConfig) -> anyhow::Result<StartState> {
        let mut client = StorageClient::new(config);
        client.set_timeout(REQUEST_TIMEOUT);
        let (system_state, encoded_terms) = loop {
            match client.fetch_latest_base_backup() {
                Ok(base_backup) => break base_backup,
                Err(error @ ClientError::InvalidBackup(_)) => return Err(error.into()),
                Err(error) => wait_before_retry(&error),
            }
        };
        Ok(StartState {
            system_state,
            encoded_terms,
            abort_records: AbortRecords::default(),
            init_forks: Vec::new(),
            saved_files: None,
            missing_upload: None,
        })
    }

    fn fetch_once(
        client: &mut StorageClient,
        leadership: &Leadership,
    ) -> anyhow::Result<StartState> {
        let lsn = leadership.get_handover().get_log_end();
        let mut system_state = client.fetch_base_backup(lsn)?;
        ensure!(
            system_state.get_lsn() == lsn,
            "storage sent the state at {}, expected {lsn}",
            system_state.get_lsn()
        );
        let abort_records =
            system_state.abort_pending_creations(SystemTime::UNIX_EPOCH.elapsed()?.as_secs())?;
        system_state.skip_reserved_xids();
        let position = ReadPosition {
            resolves_visibility: false,
            min_lsn: lsn,
            max_lsn: lsn,
        };
        let init_forks = (system_state.list_forks())
            .filter(|(fork, _)| fork.fork == Fork::Init)
            .map(|(fork, state)| Ok((fork, read_fork(client, fork, state.block_count, position)?)))
            .collect::<Result<_, ClientError>>()?;
        Ok(StartState {
            system_state,
            encoded_terms: Vec::new(),
            abort_records,
            init_forks,
            saved_files: None,
            missing_upload: None,
        })
    }

    pub(crate) fn write_files(&self, path: &Path) -> anyhow::Result<()> {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
        self.system_state.write_start_files(path, unix_time)?;
        // Unless its files were saved, each unlogged relation restarts as a copy of its init fork.
        for (init_fork, pages) in &self.init_forks {
            for fork in [*init_fork, init_fork.relation.with_fork(Fork::Main)] {
                File::create(path.join(self.system_state.get_fork_path(fork)))
                    .and_then(|mut file| file.write_all(pages.as_flattened()))
                    .with_context(|| format!("cannot write {fork}"))?;
            }
        }
        let Some(files) = &self.saved_files else {
            return Ok(());
        };
        // An empty relation beside the others could be an index that lacks its table's rows.
        let mut incomplete_databases = BTreeSet::new();
        for (init_fork, _) in &self.init_forks {
            let main_fork = init_fork.relation.with_fork(Fork::Main);
            let database = init_fork.relation.database;
            if files.lacks_fork(self.system_state.get_fork_path(main_fork).as_ref())
                && incomplete_databases.insert(database.to_string())
            {
                tracing::error!(
                    "the unlogged relations of database {database} are empty: the last stop did not save {main_fork}"
                );
            }
        }
        files.install_files(path, &incomplete_databases)
    }

    /// Turns the directory from [`StartState::write_files`] into that of a writer.
    pub(crate) fn write_writer_files(&self, path: &Path) -> anyhow::Result<()> {
        self.system_state.write_stored_files(path)?;
        self.system_state.write_slots(path)?;
        self.abort_records.write_wal(path)?;
        Ok(mark_files_unsaved(path)?)
    }

    /// Turns the directory from [`StartState::write_files`] into that of a reader.
    pub(crate) fn write_reader_files(&self, path: &Path) -> anyhow::Result<()> {
        // A reader tracks prepared transactions like any running one, and needs no locks for them.
        recreate_directory(&path.join("pg_twophase"), 0o700)?;
        // A reader advances no replication origin, and its `max_replication_slots` can be below their count.
        std::fs::remove_file(path.join("pg_logical/replorigin_checkpoint"))?;
        std::fs::write(path.join("standby.signal"), "")?;
        if let Some(gaps) = self.system_state.get_file(XID_GAPS_PATH) {
            std::fs::write(path.join(XID_GAPS_PATH), gaps)?;
        }
        std::fs::write(
            path.join(NodeContext::BASE_BACKUP_TERMS_NAME),
            &self.encoded_terms,
        )?;
        let mut followed_state = self.system_state.clone();
        followed_state.discard_multixacts();
        let base_backup = followed_state.encode_base_backup();
        Ok(std::fs::write(
            path.join(NodeContext::BASE_BACKUP_NAME),
            base_backup,
        )?)
    }
}

fn is_transient_error(error: &anyhow::Error) -> bool {
    error
        .downcast_ref()
        .is_some_and(|error| !matches!(error, &ClientError::InvalidBackup(_)))
        || matches!(error.downcast_ref(), Some(BucketError::Unavailable { .. }))
}

fn wait_before_retry(error: &dyn std::fmt::Display) {
    tracing::warn!(%error, "cannot fetch the base backup; retrying");
    std::thread::sleep(RETRY_DELAY);
}

fn read_fork(
    client: &mut StorageClient,
    fork: ForkId,
    block_count: BlockNumber,
    position: ReadPosition,
) -> Result<Vec<Page>, ClientError> {
    let mut pages = vec![[0; PAGE_SIZE]; block_count as usize];
    let mut destinations: Vec<&mut Page> = pages.iter_mut().collect();
    client.read_pages(fork.with_block(0), &mut destinations, position, &mut || {})?;
    Ok(pages)
}
