//! Empty segment files, prepared ahead of use.
//!
//! An append into blocks that were written before changes no metadata, so `fdatasync` needs no file
//! system journal commit. A file's name does not depend on its LSNs, so taking one into use needs
//! no system call. Under load, trimmed files are used again, which halves the bytes written. Their
//! old frames have lower LSNs, so no reader accepts them.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use crossbeam_channel::Receiver;
use lakeshared_disk::{free_deleted_file, measure_disk_space};
use parking_lot::Mutex;

use super::files::{remove_file_if_present, rename_durably, sync_directory};
use super::segment::SEGMENT_EXTENSION;
use super::segment_writer::SegmentWriter;

/// Only an election creates a segment with less free space. It must succeed on a full disk, because a
/// node trims only what a writer has told it is committed, and only a writer can drop a slot.
pub(crate) const RESERVED_BYTES: u64 = 64 << 20;
/// This leaves room for a term's history after one more segment of the default size.
pub(super) const MIN_ELECTION_FREE_BYTES: u64 = 20 << 20;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Recovery deletes files with this extension.
pub(super) const RECYCLED_EXTENSION: &str = "recycled";
/// Recycled files count as used space, so none is kept on a disk with less free space.
const MIN_RECYCLING_FREE_BYTES: u64 = 8 << 30;
const MAX_RECYCLED_FILE_COUNT: usize = 128;
/// Twice the usual time between trims.
const MAX_RECYCLED_FILE_AGE: Duration = Duration::from_secs(60);
const ZERO_WRITE_BYTES: usize = 128 << 10;
/// The pause after a write of zeros is this many times as long as the write.
const ZERO_PAUSE_FACTOR: u32 = 8;
const MAX_ZERO_PAUSE: Duration = Duration::from_millis(2);

pub(super) struct SpareSegment {
    pub(super) writer: SegmentWriter,
    pub(super) path: PathBuf,
}

/// Trimmed files that wait to be used again, oldest first.
#[derive(Clone)]
pub(crate) struct Recycler {
    directory: PathBuf,
    segment_bytes: u64,
    files: Arc<Mutex<VecDeque<(PathBuf, Instant)>>>,
}

impl Recycler {
    /// Keeps or deletes the file of a trimmed segment.
    pub(crate) fn recycle_file(&self, path: &Path) -> io::Result<()> {
        let sizes = self.segment_bytes..=self.segment_bytes + (1 << 20);
        if !std::fs::metadata(path).is_ok_and(|metadata| sizes.contains(&metadata.len()))
            || self.files.lock().len() >= MAX_RECYCLED_FILE_COUNT
            || measure_disk_space(&self.directory)?.free_bytes < MIN_RECYCLING_FREE_BYTES
        {
            return self.delete_file(path);
        }
        let recycled_path = path.with_extension(RECYCLED_EXTENSION);
        std::fs::rename(path, &recycled_path)?;
        self.files.lock().push_back((recycled_path, Instant::now()));
        Ok(())
    }

    pub(crate) fn remove_unused_files(&self) -> io::Result<()> {
        let is_space_low =
            measure_disk_space(&self.directory)?.free_bytes < MIN_RECYCLING_FREE_BYTES;
        let is_unused = |(_, time): &mut (PathBuf, Instant)| {
            is_space_low || time.elapsed() > MAX_RECYCLED_FILE_AGE
        };
        let take_unused_file = || self.files.lock().pop_front_if(is_unused);
        while let Some((path, _)) = take_unused_file() {
            self.delete_file(&path)?;
        }
        Ok(())
    }

    /// The removal is durable before the file shrinks, so recovery never finds a part of it.
    fn delete_file(&self, path: &Path) -> io::Result<()> {
        let file = File::options().write(true).open(path);
        remove_file_if_present(path)?;
        sync_directory(&self.directory)?;
        file.map_or(Ok(()), |file| free_deleted_file(&file))
    }

    /// A recycled file loses its first frame durably before it is named as a segment again.
    fn prepare_segment(&self) -> io::Result<SpareSegment> {
        let Some((recycled_path, _)) = self.files.lock().pop_front() else {
            return create_segment(&self.directory, self.segment_bytes, RESERVED_BYTES);
        };
        let mut writer = SegmentWriter::new(File::options().write(true).open(&recycled_path)?);
        writer.write_bytes(&[0])?;
        writer.file.sync_data()?;
        let path = create_segment_path(&self.directory);
        rename_durably(&self.directory, &recycled_path, &path)?;
        Ok(SpareSegment { writer, path })
    }
}

pub(crate) struct Preallocator {
    pub(super) recycler: Recycler,
    spares: Receiver<io::Result<SpareSegment>>,
}

impl Preallocator {
    /// Starts a thread that keeps two files of `byte_count` bytes ready.
    pub(crate) fn start(directory: &Path, byte_count: u64) -> io::Result<Preallocator> {
        let (sender, spares) = crossbeam_channel::bounded(1);
        let recycler = Recycler {
            directory: directory.to_owned(),
            segment_bytes: byte_count,
            files: Arc::default(),
        };
        let thread_recycler = recycler.clone();
        let builder = std::thread::Builder::new().name("preallocator".to_owned());
        builder.spawn(move || {
            loop {
                let spare = thread_recycler.prepare_segment();
                let has_failed = spare.is_err();
                if sender.send(spare).is_err() {
                    return;
                }
                if has_failed {
                    std::thread::sleep(RETRY_DELAY);
                }
            }
        })?;
        Ok(Preallocator { recycler, spares })
    }

    /// Does not wait for the thread: if no file is ready, it creates one that grows on demand.
    pub(super) fn take_segment(&self, reserved_bytes: u64) -> io::Result<SpareSegment> {
        match self.spares.try_recv() {
            Ok(Ok(spare)) => Ok(spare),
            _ => create_segment(&self.recycler.directory, 0, reserved_bytes),
        }
    }
}

pub(super) fn check_free_space(directory: &Path, min_free_bytes: u64) -> io::Result<()> {
    match measure_disk_space(directory)?.free_bytes < min_free_bytes {
        true => Err(io::ErrorKind::StorageFull.into()),
        false => Ok(()),
    }
}

fn create_segment(
    directory: &Path,
    byte_count: u64,
    reserved_bytes: u64,
) -> io::Result<SpareSegment> {
    check_free_space(directory, reserved_bytes + byte_count)?;
    let path = create_segment_path(directory);
    let mut writer = SegmentWriter::new(File::create_new(&path)?);
    if let Err(error) = write_zeros(&mut writer, byte_count) {
        remove_file_if_present(&path)?;
        return Err(error);
    }
    sync_directory(directory)?;
    let writer = SegmentWriter::new(writer.file);
    Ok(SpareSegment { writer, path })
}

/// Leaves the device idle for most of the time, because commits queue behind these writes.
fn write_zeros(writer: &mut SegmentWriter, byte_count: u64) -> io::Result<()> {
    let zeros = vec![0; ZERO_WRITE_BYTES];
    for offset in (0..byte_count as usize).step_by(ZERO_WRITE_BYTES) {
        let start_time = Instant::now();
        let chunk = &zeros[..ZERO_WRITE_BYTES.min(byte_count as usize - offset)];
        writer.write_bytes(chunk)?;
        writer.advance_past(chunk);
        std::thread::sleep(MAX_ZERO_PAUSE.min(start_time.elapsed() * ZERO_PAUSE_FACTOR));
    }
    writer.file.sync_data()
}

/// The time only makes listings readable. The first frame decides a segment's position.
pub(super) fn create_segment_path(directory: &Path) -> PathBuf {
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let (milliseconds, suffix) = (time.as_millis(), rand::random::<u32>());
    directory.join(format!("{milliseconds}-{suffix:08x}.{SEGMENT_EXTENSION}"))
}
