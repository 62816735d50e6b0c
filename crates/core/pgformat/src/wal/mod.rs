//! WAL framing and records.
//!
//! A *boundary* is the end LSN of a record, including its alignment padding. A boundary can lie at
//! the start of a WAL page, and then the next record starts after the page header. The boundary
//! after `XLOG_SWITCH` is the end of the segment.

mod decoder;
mod encoder;
mod framing;
mod image;
mod record;
pub mod record_types;

pub use decoder::WalDecoder;
pub use encoder::{EncodedRecord, NewBlock, NewRecord, encode_page_header};
pub use framing::{
    RECORD_HEADER_SIZE, WAL_PAGE_SIZE, WAL_SEGMENT_SIZE, WalError, find_last_record_end,
    find_record_end, get_page_header_size, get_record_start, get_segment_file_name,
};
pub use image::BlockImage;
pub(crate) use record::parse_fork;
pub use record::{BlockReference, CommandIds, Record};
pub use record_types::ResourceManager;
