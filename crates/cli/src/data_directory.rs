//! A node's data directory, which belongs to one node of one cluster.

use std::fs::{DirBuilder, File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use lakeshared_config::NodeContext;

const IDENTITY_FILE_NAME: &str = "lakeshared.node";
/// A new file system has this directory.
const RECOVERY_DIRECTORY_NAME: &str = "lost+found";

pub fn create_private_directory(path: &Path) -> anyhow::Result<()> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(path);
    result.with_context(|| format!("cannot create directory {}", path.display()))
}

/// Checks that the directory is empty or belongs to `node`, and makes it private. Other processes
/// cannot claim it until the result is dropped.
pub fn claim_data_directory(node: &NodeContext) -> anyhow::Result<File> {
    let directory = &node.data_directory;
    create_private_directory(directory)?;
    let identity = format!("node {} of cluster {}", node.name, node.config.cluster_id);
    lock_identity_file(directory, &identity)
        .with_context(|| format!("cannot use {} for {identity}", directory.display()))
}

fn lock_identity_file(directory: &Path, identity: &str) -> anyhow::Result<File> {
    let path = directory.join(IDENTITY_FILE_NAME);
    let stored_identity = match std::fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        result => result?,
    };
    if stored_identity.is_empty() {
        check_empty(directory)?;
    } else {
        let owner = stored_identity.trim_end();
        ensure!(owner == identity, "it belongs to {owner}");
    }
    let mut file = File::options().create(true).append(true).open(path)?;
    file.try_lock().ok().context("another process uses it")?;
    if stored_identity.is_empty() {
        std::fs::set_permissions(directory, Permissions::from_mode(0o700))?;
        file.write_all(format!("{identity}\n").as_bytes())?;
        file.sync_all()?;
        File::open(directory)?.sync_all()?;
    }
    Ok(file)
}

/// A node deletes files in its directory, so it does not adopt one that has other contents.
fn check_empty(directory: &Path) -> anyhow::Result<()> {
    for entry in std::fs::read_dir(directory)? {
        let name = entry?.file_name();
        if name != IDENTITY_FILE_NAME && name != RECOVERY_DIRECTORY_NAME {
            bail!("it holds {name:?}, but is not a node's data directory");
        }
    }
    Ok(())
}
