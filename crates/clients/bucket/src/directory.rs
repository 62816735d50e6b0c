//! The directory that keeps the objects of successive branches with one name apart.
//!
//! The cluster's record lies directly below the prefix, and can name a directory for all other objects.
//! Each creation and each deletion of a branch gives it a new one. A process stays with the first one
//! that it reads, so neither it nor its delayed requests reach the objects of a successor.

use std::sync::Arc;

use lakeshared_config::{BRANCH_NAME_PREFIX, DirectoryCell, is_branch_prefix};
use object_store::prefix::PrefixStore;
use object_store::{GetOptions, ObjectStore};

use crate::client::download_object;
use crate::record_encoding::decode_text_field;
use crate::retry::{Attempt, AttemptError};
use crate::{Bucket, BucketError};

pub const CLUSTER_RECORD_NAME: &str = "cluster";
const DIRECTORY_FIELD: &str = "directory";

impl Bucket {
    /// Returns a handle to the objects in the directory that `cell` has or gets.
    #[must_use]
    pub fn with_directory(&self, cell: DirectoryCell) -> Bucket {
        let mut bucket = self.clone();
        bucket.directory = Some(cell);
        bucket
    }

    /// Returns the directory below the prefix to which `name` is relative. It can be empty.
    pub(crate) async fn select_directory(
        &self,
        name: &str,
        attempt: Attempt,
    ) -> Result<&str, AttemptError> {
        let Some(cell) = (self.directory.as_ref()).filter(|_| name != CLUSTER_RECORD_NAME) else {
            return Ok("");
        };
        if cell.get_directory().is_none() && is_branch_prefix(&self.prefix) {
            match self.read_directory(attempt).await {
                // Another thread can have been first.
                Ok(directory) => drop(cell.bind_directory(&directory)),
                Err(AttemptError::Store(object_store::Error::NotFound { .. })) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(cell.get_directory().unwrap_or_default())
    }

    /// Returns the store to which `name` is relative.
    pub(crate) async fn select_store(
        &self,
        name: &str,
        attempt: Attempt,
    ) -> Result<Arc<dyn ObjectStore>, AttemptError> {
        Ok(match self.select_directory(name, attempt).await? {
            "" => self.store.clone(),
            directory => Arc::new(PrefixStore::new(self.store.clone(), directory)),
        })
    }

    /// The result is empty if the cluster's record names no directory.
    async fn read_directory(&self, attempt: Attempt) -> Result<String, AttemptError> {
        let options = GetOptions::default();
        let (content, _) =
            download_object(&*self.store, CLUSTER_RECORD_NAME, options, attempt).await?;
        decode_text_field(&content, DIRECTORY_FIELD).map_err(|message| {
            AttemptError::Store(object_store::Error::Generic {
                store: CLUSTER_RECORD_NAME,
                source: message.into(),
            })
        })
    }

    /// Deletes the objects of the earlier branches with this prefix, and returns their number. Any
    /// process can call it at any time.
    ///
    /// It lists before it reads the record. So each other listed directory is one that the record
    /// has named before, and never names again.
    pub fn delete_replaced_objects(&self) -> Result<usize, BucketError> {
        let bucket = self.with_prefix(&self.prefix);
        // Each branch of a branch has its own record.
        let mut objects = bucket.list_matching_objects("", |name| {
            !["", CLUSTER_RECORD_NAME].contains(&name) && !name.starts_with(BRANCH_NAME_PREFIX)
        })?;
        let read = (self.retry_policy)
            .retry_operation(CLUSTER_RECORD_NAME, |attempt| self.read_directory(attempt));
        let directory = self.runtime.block_on(read)?;
        // Every name starts with an empty directory.
        objects.retain(|object| !object.name.starts_with(&directory));
        bucket.delete_objects(&Vec::from_iter(objects.iter().map(|object| &object.name)))?;
        Ok(objects.len())
    }
}
