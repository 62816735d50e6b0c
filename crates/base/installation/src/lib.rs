//! Runs PostgreSQL's programs, which refuse to run as root.

use std::fs::Permissions;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{PermissionsExt, lchown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{SigSet, Signal};
use nix::unistd::{Uid, User, chdir, getpid, getppid, setgid, setgroups, setuid};

/// The accounts that root uses, in order of preference.
const ACCOUNT_NAMES: [&str; 2] = ["postgres", "nobody"];
/// What `initdb` and the server need from the release tree.
const REQUIRED_PATHS: [&str; 4] = ["bin/initdb", "bin/postgres", "lib", "share"];

pub struct Installation {
    /// The release tree, or a copy of it that `account` can reach.
    root: PathBuf,
    is_copy: bool,
    /// Set if this process is root.
    account: Option<User>,
}

impl Installation {
    /// Finds the programs beside the current executable. If the unprivileged account cannot reach
    /// them, they are copied to a directory in `/tmp` whose name derives from `owner_directory`, so
    /// that a restart replaces the copy of a killed process.
    pub fn locate(owner_directory: &Path) -> anyhow::Result<Installation> {
        let executable = std::env::current_exe()?;
        let root = executable
            .ancestors()
            .nth(2)
            .context("the executable is not in bin/")?;
        let mut installation = Installation {
            root: root.to_owned(),
            is_copy: false,
            account: Uid::effective().is_root().then(find_account).transpose()?,
        };
        let mut probe = installation.build_command("postgres", Path::new("/"));
        match probe.arg("--version").output() {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                let hash = blake3::hash(owner_directory.as_os_str().as_encoded_bytes());
                let copy_root = PathBuf::from(format!("/tmp/lakeshared-{:.16}", hash.to_hex()));
                (installation.move_to_copy(&copy_root)).with_context(|| {
                    format!("cannot copy PostgreSQL to {}", copy_root.display())
                })?;
            }
            result => {
                drop(result.with_context(|| format!("cannot run {:?}", probe.get_program()))?)
            }
        }
        Ok(installation)
    }

    fn move_to_copy(&mut self, copy_root: &Path) -> io::Result<()> {
        recreate_directory(copy_root, 0o755)?;
        let source_root = std::mem::replace(&mut self.root, copy_root.to_owned());
        self.is_copy = true;
        recreate_directory(&copy_root.join("bin"), 0o755)?;
        (REQUIRED_PATHS.iter())
            .try_for_each(|path| copy_tree(&source_root.join(path), &copy_root.join(path)))
    }

    /// Returns the path by which a program from `build_command` reaches its `data_directory`.
    ///
    /// The unprivileged account may be unable to traverse the directory's parents. It inherits the
    /// directory as its working directory, and `/proc/self/cwd` leads there without a traversal.
    pub fn get_access_path<'a>(&self, data_directory: &'a Path) -> &'a Path {
        match self.account {
            Some(_) => Path::new("/proc/self/cwd"),
            None => data_directory,
        }
    }

    /// The program receives SIGQUIT, PostgreSQL's immediate shutdown, when the spawning thread ends.
    pub fn build_command(&self, program: &str, data_directory: &Path) -> Command {
        let mut command = Command::new(self.root.join("bin").join(program));
        command.env("PGDATA", self.get_access_path(data_directory));
        command.env("LC_ALL", "C").stdin(Stdio::null());
        // With backtraces on, pgrx adds one to each SQL error.
        command.env_remove("RUST_BACKTRACE");
        // libpq in the server refuses TLS if it cannot search `~/.postgresql`.
        command.envs(self.account.iter().map(|user| ("HOME", &user.dir)));
        let (directory, parent_id) = (data_directory.to_owned(), getpid());
        let account = self.account.as_ref().map(|user| (user.uid, user.gid));
        let prepare_child = move || {
            chdir(&directory)?;
            if let Some((user_id, group_id)) = account {
                setgroups(&[])?;
                setgid(group_id)?;
                setuid(user_id)?;
            }
            // A change of user clears this signal, so it is set afterwards.
            set_pdeathsig(Signal::SIGQUIT)?;
            if getppid() != parent_id {
                return Err(ErrorKind::BrokenPipe.into());
            }
            Ok(SigSet::empty().thread_set_mask()?)
        };
        // SAFETY: the closure only makes system calls.
        unsafe { command.pre_exec(prepare_child) };
        command
    }

    /// Transfers `path` and its contents to the unprivileged account, the directory itself last.
    pub fn transfer_ownership(&self, path: &Path) -> io::Result<()> {
        let Some(account) = &self.account else {
            return Ok(());
        };
        if path.symlink_metadata()?.is_dir() {
            for entry in std::fs::read_dir(path)? {
                self.transfer_ownership(&entry?.path())?;
            }
        }
        lchown(path, Some(account.uid.as_raw()), Some(account.gid.as_raw()))
    }
}

impl Drop for Installation {
    fn drop(&mut self) {
        if self.is_copy
            && let Err(error) = std::fs::remove_dir_all(&self.root)
        {
            tracing::warn!(%error, path = %self.root.display(), "cannot remove the copy of PostgreSQL");
        }
    }
}

/// Runs `command` on a short `input`. An error includes the program's messages.
pub fn run_to_completion(command: &mut Command, input: &str) -> anyhow::Result<()> {
    let (reader, mut writer) = io::pipe()?;
    writer.write_all(input.as_bytes())?;
    drop(writer);
    let output = command.stdin(reader).output();
    let output = output.with_context(|| format!("cannot run {:?}", command.get_program()))?;
    let messages = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{} ({})",
        messages.trim(),
        output.status
    );
    Ok(())
}

/// Replaces whatever is at `path` by an empty directory with permissions `mode`.
pub fn recreate_directory(path: &Path, mode: u32) -> io::Result<()> {
    match std::fs::remove_dir_all(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
        _ => std::fs::create_dir(path)?,
    }
    std::fs::set_permissions(path, Permissions::from_mode(mode))
}

fn find_account() -> anyhow::Result<User> {
    let user = ACCOUNT_NAMES
        .iter()
        .find_map(|name| User::from_name(name).ok()?);
    user.with_context(|| format!("running as root needs one of the accounts {ACCOUNT_NAMES:?}"))
}

fn copy_tree(source: &Path, destination: &Path) -> io::Result<()> {
    if !source.is_dir() {
        std::fs::copy(source, destination)?;
        return std::fs::set_permissions(destination, Permissions::from_mode(0o755));
    }
    recreate_directory(destination, 0o755)?;
    for entry in std::fs::read_dir(source)? {
        let name = entry?.file_name();
        copy_tree(&source.join(&name), &destination.join(&name))?;
    }
    Ok(())
}
