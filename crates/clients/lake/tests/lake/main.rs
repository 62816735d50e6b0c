//! Tests of the public interface, on an in-memory bucket.

mod archives;
mod cache;
mod fixture;
mod gc;
mod history;
mod log_files;
mod ownership;
mod page_images;
mod snapshots;
