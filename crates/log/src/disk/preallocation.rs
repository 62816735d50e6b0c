//! Empty segment files, prepared ahead of use.
//!
//! An append into blocks that were written before changes no metadata, so `fdatasync` needs no file
//! system journal commit. A file's name does not depend on its LSNs, so taking one into use needs
//! no system call.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use crossbeam_channel::Receiver;

use super::files::{measure_free_bytes, remove_file_if_present, sync_directory};
use super::segment::{SEGMENT_EXTENSION, SEGMENT_MAGIC};

/// Zeros are synced in steps of this size, so that a commit never queues behind a whole file.
const FILL_STEP_BYTES: usize = 256 << 10;
/// No segment is created with less free space. A node must be able to save a new term's history,
/// because it trims only what a writer has told it is committed.
pub(crate) const RESERVED_BYTES: u64 = 64 << 20;
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct SpareSegment {
    pub(crate) file: File,
    pub(crate) path: PathBuf,
}

pub(crate) struct Preallocator {
    directory: PathBuf,
    spares: Receiver<io::Result<SpareSegment>>,
}

impl Preallocator {
    /// Starts a thread that keeps two files of `byte_count` bytes ready.
    pub(crate) fn start(directory: &Path, byte_count: u64) -> io::Result<Preallocator> {
        let (sender, spares) = crossbeam_channel::bounded(1);
        let thread_directory = directory.to_owned();
        let builder = std::thread::Builder::new().name("preallocator".to_owned());
        builder.spawn(move || {
            loop {
                let spare = create_segment(&thread_directory, byte_count);
                let has_failed = spare.is_err();
                if sender.send(spare).is_err() {
                    return;
                }
                if has_failed {
                    std::thread::sleep(RETRY_DELAY);
                }
            }
        })?;
        let directory = directory.to_owned();
        Ok(Preallocator { directory, spares })
    }

    /// Does not wait for the thread: if no file is ready, it creates one that grows on demand.
    pub(crate) fn take_segment(&self) -> io::Result<SpareSegment> {
        match self.spares.try_recv() {
            Ok(Ok(spare)) => Ok(spare),
            _ => create_segment(&self.directory, 0),
        }
    }
}

fn create_segment(directory: &Path, byte_count: u64) -> io::Result<SpareSegment> {
    if measure_free_bytes(directory)? < RESERVED_BYTES + byte_count {
        return Err(io::ErrorKind::StorageFull.into());
    }
    // The time only makes listings readable. The first frame decides a segment's position.
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let (milliseconds, suffix) = (time.as_millis(), rand::random::<u32>());
    let path = directory.join(format!("{milliseconds}-{suffix:08x}.{SEGMENT_EXTENSION}"));
    let mut file = File::create_new(&path)?;
    if let Err(error) = fill_segment(&mut file, byte_count) {
        remove_file_if_present(&path)?;
        return Err(error);
    }
    sync_directory(directory)?;
    Ok(SpareSegment { file, path })
}

fn fill_segment(file: &mut File, byte_count: u64) -> io::Result<()> {
    file.write_all(SEGMENT_MAGIC)?;
    let zeros = vec![0; FILL_STEP_BYTES];
    for _ in 0..byte_count.div_ceil(FILL_STEP_BYTES as u64) {
        file.write_all(&zeros)?;
        file.sync_data()?;
    }
    Ok(())
}
