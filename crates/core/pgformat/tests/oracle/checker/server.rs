//! A temporary PostgreSQL server that archives its WAL.

use std::fs;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use lakeshared_pgformat::wal::{WAL_SEGMENT_SIZE, get_segment_file_name};
use lakeshared_types::Lsn;
use nix::unistd::{Uid, User};
use tempfile::TempDir;

const SETTINGS: &str = "
listen_addresses = ''
fsync = off
full_page_writes = off
wal_level = logical
wal_consistency_checking = all
wal_compression = lz4
wal_recycle = off
wal_init_zero = off
max_wal_size = 512MB
max_prepared_transactions = 10
archive_mode = on
archive_command = 'ln %p ../archive/%f'
";

pub fn get_repository_root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..")
}

pub struct Server {
    directory: TempDir,
    pub bin_directory: PathBuf,
    /// PostgreSQL refuses to run as root.
    user: Option<User>,
}

impl Server {
    /// Creates a data directory with the programs in `dist/bin`.
    pub fn initialize(extra_settings: &str) -> Result<Server> {
        let distribution = get_repository_root().join("dist").canonicalize();
        let distribution = distribution.context("dist/ is missing: run `make postgres`")?;
        let mut server = Server {
            directory: TempDir::new()?,
            bin_directory: distribution.join("bin"),
            user: None,
        };
        if Uid::effective().is_root() {
            let user = User::from_name("nobody")?.context("user nobody does not exist")?;
            nix::unistd::chown(server.get_directory(), Some(user.uid), Some(user.gid))?;
            server.user = Some(user);
        }
        if server.run_program("postgres", &["--version"]).is_err() {
            let copy = server.get_directory().join("dist");
            run_command(Command::new("cp").arg("-r").args([&distribution, &copy]))?;
            server.bin_directory = copy.join("bin");
        }
        run_command(server.create_command("mkdir".as_ref()).arg("archive"))?;
        server.run_program("initdb", &["--no-sync", "--no-locale", "--encoding=UTF8"])?;
        let settings_path = server.get_data_directory().join("postgresql.conf");
        let socket_directory = server.get_directory().display();
        writeln!(
            fs::File::options().append(true).open(settings_path)?,
            "{SETTINGS}unix_socket_directories = '{socket_directory}'\n{extra_settings}"
        )?;
        Ok(server)
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.get_directory().join("data")
    }

    /// Returns the start of the last checkpoint record, from `pg_control`.
    pub fn read_checkpoint_lsn(&self) -> Result<Lsn> {
        let control = fs::read(self.get_data_directory().join("global/pg_control"))?;
        Ok(Lsn(u64::from_le_bytes(control[32..40].try_into()?)))
    }

    /// Returns the archived WAL from `start_lsn`, and removes its segments from the archive.
    pub fn take_archived_wal(&self, start_lsn: Lsn, max_segment_count: usize) -> Result<Vec<u8>> {
        let archive_directory = self.get_directory().join("archive");
        let mut wal = Vec::new();
        for _ in 0..max_segment_count {
            let lsn = start_lsn + wal.len() as u64;
            let path = archive_directory.join(get_segment_file_name(lsn));
            if !path.exists() {
                break;
            }
            wal.extend_from_slice(&fs::read(&path)?[(lsn.0 % WAL_SEGMENT_SIZE) as usize..]);
            fs::remove_file(&path)?;
        }
        Ok(wal)
    }

    pub fn start(&self) -> Result<()> {
        self.run_program("pg_ctl", &["start", "--timeout=600", "--log=server.log"])
    }

    /// Writes all pages, and archives all WAL that precedes the shutdown checkpoint.
    pub fn stop(&self) -> Result<()> {
        self.run_program("pg_ctl", &["stop", "--timeout=600"])
    }

    pub fn run_program(&self, name: &str, arguments: &[&str]) -> Result<()> {
        run_command(
            self.create_command(&self.bin_directory.join(name))
                .args(arguments),
        )
    }

    /// Returns a command that runs as the server's user and connects to the server.
    pub fn create_command(&self, program: &Path) -> Command {
        let mut command = Command::new(program);
        command
            .current_dir(self.get_directory())
            .env_clear()
            .env("PATH", "/usr/bin:/bin")
            .env("PGDATA", self.get_data_directory())
            .env("PGHOST", self.get_directory())
            .env("PGDATABASE", "postgres");
        if let Some(user) = &self.user {
            command.uid(user.uid.as_raw()).gid(user.gid.as_raw());
        }
        command
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // This fails if the server has already stopped.
        let _ = self.run_program("pg_ctl", &["stop", "--mode=immediate"]);
    }
}

fn run_command(command: &mut Command) -> Result<()> {
    let output = command.output()?;
    ensure!(
        output.status.success(),
        "{:?} failed: {}",
        command.get_program(),
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}
