//! A node's data directory, which belongs to one node of one cluster.

use std::fs::{DirBuilder, File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use lakeshared_config::NodeContext;

const IDENTITY_FILE_NAME: &str = "lakeshared.node";
const FORMAT_LINE: &str = "Lakeshared data directory, format 1";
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

fn encode_identity(identity: &str) -> String {
    append_checksum(&format!("{FORMAT_LINE}\n{identity}\n"))
}

fn append_checksum(text: &str) -> String {
    format!("{text}{:08x}\n", crc32c::crc32c(text.as_bytes()))
}

/// Returns the format line and the identity, or `None` if `content` is damaged or incomplete.
fn decode_identity(content: &[u8]) -> Option<(&str, &str)> {
    let content = str::from_utf8(content).ok()?;
    let text = content.get(..=content.trim_end().rfind('\n')?)?;
    let lines = text.trim_end().split_once('\n');
    lines.filter(|_| append_checksum(text) == content)
}

/// A damaged file is written again, so that it does not keep a node from repairing its disk. A log
/// node also checks the log's ID in its own files, and the other roles keep only caches.
fn lock_identity_file(directory: &Path, identity: &str) -> anyhow::Result<File> {
    let path = directory.join(IDENTITY_FILE_NAME);
    let content = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            check_empty(directory)?;
            Vec::new()
        }
        result => result?,
    };
    let owner = decode_identity(&content);
    if let Some((format_line, owner)) = owner {
        ensure!(
            format_line == FORMAT_LINE,
            "it is a {format_line:?}, but this release reads a {FORMAT_LINE:?}"
        );
        ensure!(owner == identity, "it belongs to {owner}");
    }
    let mut file = (File::options().create(true).write(true).truncate(false)).open(path)?;
    file.try_lock().ok().context("another process uses it")?;
    if owner.is_none() {
        std::fs::set_permissions(directory, Permissions::from_mode(0o700))?;
        let text = encode_identity(identity);
        file.write_all(text.as_bytes())?;
        file.set_len(text.len() as u64)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_identity_is_rewritten_and_an_intact_one_is_enforced() {
        let directory = tempfile::tempdir().unwrap();
        let (directory, identity) = (directory.path(), "node log1 of cluster a");
        lock_identity_file(directory, identity).unwrap();
        std::fs::write(directory.join("segment"), "data").unwrap();
        let path = directory.join(IDENTITY_FILE_NAME);
        let content = std::fs::read(&path).unwrap();
        let mut flipped = content.clone();
        flipped[FORMAT_LINE.len() + 3] ^= 1;
        for damaged in [flipped, Vec::new(), vec![0xff; 200]] {
            std::fs::write(&path, damaged).unwrap();
            lock_identity_file(directory, identity).unwrap();
            assert_eq!(std::fs::read(&path).unwrap(), content);
        }
        let error = lock_identity_file(directory, "node log1 of cluster b").unwrap_err();
        assert_eq!(error.to_string(), format!("it belongs to {identity}"));
    }

    #[test]
    fn directory_of_another_format_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let content = append_checksum("Lakeshared data directory, format 2\nnode\nnew line\n");
        std::fs::write(directory.path().join(IDENTITY_FILE_NAME), content).unwrap();
        let error = lock_identity_file(directory.path(), "node").unwrap_err();
        assert!(error.to_string().contains("format 2"), "{error}");
    }
}
