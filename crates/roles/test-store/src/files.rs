//! Objects as files, with atomic conditional replacement.

use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use bytes::Bytes;
use parking_lot::Mutex;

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

/// ETags by key, each with the modification time of the file that it was computed from.
type EtagCache = HashMap<String, (SystemTime, String)>;

pub struct ObjectFiles {
    bucket_directory: PathBuf,
    upload_directory: PathBuf,
    /// The lock also serializes each condition check with its rename, and hides a new object until
    /// its directory entry is durable.
    etags: Mutex<EtagCache>,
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
            etags: Mutex::default(),
        })
    }

    pub fn put(
        &self,
        key: &str,
        body: &[Bytes],
        condition: PutCondition,
    ) -> io::Result<PutOutcome> {
        let path = self.get_path(key)?;
        let mut upload = tempfile::NamedTempFile::new_in(&self.upload_directory)?;
        let mut hasher = blake3::Hasher::new();
        for chunk in body {
            upload.write_all(chunk)?;
            hasher.update(chunk);
        }
        upload.as_file().sync_all()?;

        let mut etags = self.etags.lock();
        match (condition, self.open_locked(&mut etags, key)?) {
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
        create_durable_directory(directory)?;
        let modified = upload.persist(&path)?.metadata()?.modified()?;
        let etag = format_etag(&hasher);
        etags.insert(key.to_owned(), (modified, etag.clone()));
        File::open(directory)?.sync_all()?;
        Ok(PutOutcome::Stored { etag })
    }

    pub fn open_object(&self, key: &str) -> io::Result<Option<OpenObject>> {
        self.open_locked(&mut self.etags.lock(), key)
    }

    pub fn delete(&self, key: &str) -> io::Result<()> {
        let path = self.get_path(key)?;
        let mut etags = self.etags.lock();
        etags.remove(key);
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
        let _lock = self.etags.lock();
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

    fn open_locked(&self, etags: &mut EtagCache, key: &str) -> io::Result<Option<OpenObject>> {
        let path = self.get_path(key)?;
        if !path.is_file() {
            return Ok(None);
        }
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        let modified = metadata.modified()?;
        let etag = match etags.get(key) {
            Some((cached_time, etag)) if *cached_time == modified => etag.clone(),
            _ => {
                let etag = format_etag(blake3::Hasher::new().update_reader(&file)?);
                etags.insert(key.to_owned(), (modified, etag.clone()));
                etag
            }
        };
        Ok(Some(OpenObject {
            file,
            metadata,
            etag,
        }))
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

/// As in S3, equal contents have equal ETags.
fn format_etag(hasher: &blake3::Hasher) -> String {
    hasher.finalize().to_hex()[..32].to_owned()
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
