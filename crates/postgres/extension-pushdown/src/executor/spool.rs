//! Receives all rows of a scan before the first is used. Changing them can take hours, during which
//! the statement then needs neither a scan node nor its memory.

use std::collections::VecDeque;

use lakeshared_plan::{ScanError, ScanStatistics};
use pgrx::pg_sys::{self, BufFile};

use crate::client::{RemoteScan, ScanEvent};

enum StoredBatch {
    InMemory(Vec<u8>),
    InFile { byte_count: usize },
}

/// The batches beyond `work_mem` are in a temporary file. After an error, PostgreSQL closes that.
pub struct Spool {
    batches: VecDeque<StoredBatch>,
    file: Option<*mut BufFile>,
    statistics: ScanStatistics,
}

impl Spool {
    pub fn receive_rows(
        mut remote_scan: RemoteScan,
        mut event: ScanEvent,
    ) -> Result<Spool, ScanError> {
        let mut spool = Spool {
            batches: VecDeque::new(),
            file: None,
            statistics: ScanStatistics::default(),
        };
        let mut total_byte_count = 0;
        spool.statistics = loop {
            let bytes = match event {
                ScanEvent::Batch(batch) => {
                    postcard::to_stdvec(&batch).expect("a batch is serializable")
                }
                ScanEvent::Done(statistics) => break statistics,
            };
            let byte_count = bytes.len();
            total_byte_count += byte_count;
            // SAFETY: Only this thread sets `work_mem`, and the file is open.
            unsafe {
                if total_byte_count <= pg_sys::work_mem as usize * 1024 {
                    spool.batches.push_back(StoredBatch::InMemory(bytes));
                } else {
                    let file = *spool
                        .file
                        .get_or_insert_with(|| pg_sys::BufFileCreateTemp(false));
                    pg_sys::BufFileWrite(file, bytes.as_ptr().cast(), byte_count);
                    spool.batches.push_back(StoredBatch::InFile { byte_count });
                }
            }
            event = remote_scan
                .receive_event()
                .inspect_err(|_| spool.close_file())?;
        };
        if let Some(file) = spool.file {
            // SAFETY: The file is open.
            let status = unsafe { pg_sys::BufFileSeekBlock(file, 0) };
            assert_eq!(status, 0, "a temporary file has a first block");
        }
        Ok(spool)
    }

    pub fn read_event(&mut self) -> ScanEvent {
        let bytes = match self.batches.pop_front() {
            None => {
                self.close_file();
                return ScanEvent::Done(std::mem::take(&mut self.statistics));
            }
            Some(StoredBatch::InMemory(bytes)) => bytes,
            Some(StoredBatch::InFile { byte_count }) => {
                let (file, mut bytes) =
                    (self.file.expect("the file is open"), vec![0u8; byte_count]);
                // SAFETY: The buffer has `byte_count` bytes.
                unsafe { pg_sys::BufFileReadExact(file, bytes.as_mut_ptr().cast(), byte_count) };
                bytes
            }
        };
        ScanEvent::Batch(postcard::from_bytes(&bytes).expect("this process encoded the batch"))
    }

    pub fn close_file(&mut self) {
        if let Some(file) = self.file.take() {
            // SAFETY: The file is open, and this is its last use.
            unsafe { pg_sys::BufFileClose(file) };
        }
    }
}
