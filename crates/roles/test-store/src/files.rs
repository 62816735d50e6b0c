//! Objects as files, with atomic conditional replacement.

use std::fs::{self, File, Metadata};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use lakeshared_disk::write_with_writeback;
use parking_lot::{Mutex, RwLock};

const KEY_LOCK_COUNT: usize = 256;
/// A read of a larger object does not hash it. Its ETag comes from its file's identity.
const MAX_HASHED_BYTES: u64 = 64 << 10;

pub fn get_bucket_directory(data_directory: &Path, bucket: &str) -> PathBuf {
    data_directory.join("objects").join(bucket)
}

pub enum PutCondition {
    Always,
    IfAbsent,
    IfPresent,
    IfEtagMatches(String),
}

pub enum PutOutcome {
    Stored {
        etag: String,
    },
    ConditionFailed,
    /// The condition needs an object, and none exists.
    NotFound,
}

/// An open object. It stays readable if it is replaced or deleted.
pub struct OpenObject {
    pub file: File,
    pub metadata: Metadata,
    pub etag: String,
}

pub struct ObjectFiles {
    bucket_directory: PathBuf,
    upload_directory: PathBuf,
    /// Deletions, which remove empty directories, and listings hold it exclusively.
    directory_lock: RwLock<()>,
    /// Hides a new directory from other uploads until it is durable.
    creation_lock: Mutex<()>,
    /// A key's lock serializes each condition check with its rename, and hides a new object until its
    /// directory entry is durable.
    key_locks: [RwLock<()>; KEY_LOCK_COUNT],
    key_hasher: RandomState,
}

impl ObjectFiles {
    pub fn open(data_directory: &Path, bucket: &str) -> io::Result<ObjectFiles> {
        let bucket_directory = get_bucket_directory(data_directory, bucket);
        let upload_directory = data_directory.join("uploads");
        if upload_directory.exists() {
            fs::remove_dir_all(&upload_directory)?;
        }
        create_durable_directory(&bucket_directory)?;
        create_durable_directory(&upload_directory)?;
        Ok(ObjectFiles {
            bucket_directory,
            upload_directory,
            directory_lock: RwLock::default(),
            key_locks: std::array::from_fn(|_| RwLock::default()),
            creation_lock: Mutex::default(),
            key_hasher: RandomState::new(),
        })
    }

    pub fn put(
        &self,
        key: &str,
        body: &[Bytes],
        condition: PutCondition,
    ) -> io::Result<PutOutcome> {
        let path = self.get_path(key)?;
        let upload = tempfile::NamedTempFile::new_in(&self.upload_directory)?;
        // A local cluster's log nodes sync to the same disk, and would wait behind a whole object.
        let file = Arc::new(upload.as_file().try_clone()?);
        write_with_writeback(&file, 0, &body.concat())?;
        file.sync_all()?;

        let _guards = (self.directory_lock.read(), self.get_key_lock(key).write());
        match (condition, open_file(&path)?) {
            (PutCondition::IfAbsent, Some(_)) => return Ok(PutOutcome::ConditionFailed),
            (PutCondition::IfEtagMatches(etag), Some(current)) if current.etag != etag => {
                return Ok(PutOutcome::ConditionFailed);
            }
            (PutCondition::IfPresent | PutCondition::IfEtagMatches(_), None) => {
                return Ok(PutOutcome::NotFound);
            }
            _ => {}
        }
        let directory = path.parent().unwrap_or(&self.bucket_directory);
        let creation_guard = self.creation_lock.lock();
        create_durable_directory(directory)?;
        drop(creation_guard);
        upload.persist(&path)?;
        let etag = open_file(&path)?.ok_or(ErrorKind::NotFound)?.etag;
        File::open(directory)?.sync_all()?;
        Ok(PutOutcome::Stored { etag })
    }

    pub fn open_object(&self, key: &str) -> io::Result<Option<OpenObject>> {
        let _guard = self.get_key_lock(key).read();
        open_file(&self.get_path(key)?)
    }

    pub fn delete(&self, key: &str) -> io::Result<()> {
        let path = self.get_path(key)?;
        let _guard = self.directory_lock.write();
        match fs::remove_file(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        for directory in path.ancestors().skip(1) {
            if directory == self.bucket_directory || fs::remove_dir(directory).is_err() {
                break;
            }
        }
        Ok(())
    }

    /// Returns the objects whose keys start with `prefix`, sorted by key.
    pub fn list(&self, prefix: &str) -> io::Result<Vec<(String, Metadata)>> {
        let directory = match prefix.rsplit_once('/') {
            Some((directory_key, _)) => self.get_path(directory_key)?,
            None => self.bucket_directory.clone(),
        };
        let _guard = self.directory_lock.write();
        let mut objects = Vec::new();
        if !directory.is_dir() {
            return Ok(objects);
        }
        for entry in walkdir::WalkDir::new(directory) {
            let entry = entry?;
            let key = entry
                .path()
                .strip_prefix(&self.bucket_directory)
                .map_err(io::Error::other)?;
            let key = key.to_string_lossy();
            if entry.file_type().is_file() && key.starts_with(prefix) {
                objects.push((key.into_owned(), entry.metadata()?));
            }
        }
        objects.sort_by(|left, right| left.0.cmp(&right.0));
        Ok(objects)
    }

    fn get_key_lock(&self, key: &str) -> &RwLock<()> {
        &self.key_locks[self.key_hasher.hash_one(key) as usize % KEY_LOCK_COUNT]
    }

    fn get_path(&self, key: &str) -> io::Result<PathBuf> {
        if key
            .split('/')
            .any(|segment| matches!(segment, "" | "." | ".."))
        {
            let message = format!("key {key:?} has an empty, \".\" or \"..\" segment");
            return Err(io::Error::new(ErrorKind::InvalidInput, message));
        }
        Ok(self.bucket_directory.join(key))
    }
}

fn open_file(path: &Path) -> io::Result<Option<OpenObject>> {
    let file = match File::open(path) {
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::InvalidFilename
            ) =>
        {
            return Ok(None);
        }
        result => result?,
    };
    let (metadata, mut hasher) = (file.metadata()?, blake3::Hasher::new());
    if !metadata.is_file() {
        return Ok(None);
    } else if metadata.len() <= MAX_HASHED_BYTES {
        // As in S3, equal contents have equal ETags.
        hasher.update_reader(&file)?;
    } else {
        write!(
            hasher,
            "{} {} {:?}",
            metadata.ino(),
            metadata.len(),
            metadata.modified()?
        )?;
    }
    let etag = hasher.finalize().to_hex()[..32].to_owned();
    Ok(Some(OpenObject {
        file,
        metadata,
        etag,
    }))
}

fn create_durable_directory(directory: &Path) -> io::Result<()> {
    match directory.parent() {
        Some(parent) if !directory.is_dir() => {
            create_durable_directory(parent)?;
            fs::create_dir(directory)?;
            File::open(parent)?.sync_all()
        }
        _ => Ok(()),
    }
}
