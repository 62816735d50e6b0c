//! WAL positions, and the records of the `lakeshared` resource manager.

use std::ffi::{CString, c_char};

use lakeshared_pgformat::custom::{
    FileChange, INFO_DESCRIPTOR, INFO_EXTEND, INFO_FILE, INFO_INITIAL_DESCRIPTOR,
    INFO_PENDING_DESCRIPTOR, INFO_SLOT, INFO_UNCOMMITTED_DESCRIPTOR, INFO_VERBATIM_PAGE,
    RESOURCE_MANAGER_ID, RESOURCE_MANAGER_NAME, SlotChange, decode_descriptor, decode_extend,
    encode_extend,
};
use lakeshared_pgformat::page::PageHeader;
use lakeshared_types::{BlockNumber, ForkId, Lsn, Page, PageId};
use pgrx::{pg_guard, pg_sys};

use crate::ffi::{self, ForkNumber, to_locator};

/// Returns the end of the WAL that a quorum of log nodes holds.
pub fn get_flush_lsn() -> Lsn {
    // SAFETY: the timeline output is optional.
    Lsn(unsafe { pg_sys::GetFlushRecPtr(std::ptr::null_mut()) })
}

/// Returns the end of the newest record of any process.
pub fn get_insert_lsn() -> Lsn {
    // SAFETY: the function only reads shared memory.
    Lsn(unsafe { pg_sys::GetXLogInsertEndRecPtr() })
}

/// Waits until a quorum holds the WAL through `lsn`, and returns the flush LSN.
pub fn flush_through(lsn: Lsn) -> Lsn {
    let flush_lsn = get_flush_lsn();
    if lsn <= flush_lsn {
        return flush_lsn;
    }
    // SAFETY: `lsn` is the end of an inserted record.
    unsafe { pg_sys::XLogFlush(lsn.0) };
    get_flush_lsn()
}

pub fn log_fork_creation(fork: ForkId) -> Lsn {
    // SAFETY: the locator outlives the call, which sets `XactLastRecEnd`.
    unsafe {
        ffi::log_smgrcreate(&to_locator(fork.relation), fork.fork as ForkNumber);
        Lsn(pg_sys::XactLastRecEnd)
    }
}

pub fn log_extension(fork: ForkId, block_count: BlockNumber) -> Lsn {
    log_main_data(INFO_EXTEND, &encode_extend(fork, block_count))
}

pub fn log_main_data(info: u8, data: &[u8]) -> Lsn {
    // SAFETY: `data` is only read, and it outlives `XLogInsert`.
    unsafe {
        pg_sys::XLogBeginInsert();
        pg_sys::XLogRegisterData(data.as_ptr().cast_mut().cast(), data.len() as u32);
        Lsn(pg_sys::XLogInsert(RESOURCE_MANAGER_ID, info))
    }
}

/// `page` must be a private copy, because the record's checksum is computed before it is copied.
pub fn log_verbatim_page(page_id: PageId, page: &mut Page) -> Lsn {
    // Some page types keep data between `pd_lower` and `pd_upper`, so only zeros can be omitted.
    let header = PageHeader::read(page);
    let hole = page.get(usize::from(header.lower)..usize::from(header.upper));
    let mut flags = pg_sys::REGBUF_FORCE_IMAGE;
    if hole.is_some_and(is_all_zeros) {
        flags |= pg_sys::REGBUF_STANDARD;
    }
    let mut locator = to_locator(page_id.fork.relation);
    let fork_number = page_id.fork.fork as ForkNumber;
    let page = page.as_mut_ptr().cast();
    // SAFETY: `page` outlives `XLogInsert`, and the locator is copied.
    unsafe {
        pg_sys::XLogBeginInsert();
        pg_sys::XLogRegisterBlock(
            0,
            &mut locator,
            fork_number,
            page_id.block,
            page,
            flags as u8,
        );
        Lsn(pg_sys::XLogInsert(RESOURCE_MANAGER_ID, INFO_VERBATIM_PAGE))
    }
}

pub fn is_all_zeros(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

pub fn register_resource_manager() {
    let methods = pg_sys::RmgrData {
        rm_name: RESOURCE_MANAGER_NAME.as_ptr(),
        rm_redo: Some(skip_record),
        rm_desc: Some(describe_record),
        rm_identify: Some(identify_record),
        ..Default::default()
    };
    // SAFETY: PostgreSQL copies the structure, and the name is static.
    unsafe { pg_sys::RegisterCustomRmgr(RESOURCE_MANAGER_ID, &methods) };
}

/// Only storage and scan nodes apply these records.
extern "C-unwind" fn skip_record(_record: *mut pg_sys::XLogReaderState) {}

extern "C-unwind" fn identify_record(info: u8) -> *const c_char {
    match info & pg_sys::XLR_RMGR_INFO_MASK as u8 {
        INFO_DESCRIPTOR
        | INFO_INITIAL_DESCRIPTOR
        | INFO_UNCOMMITTED_DESCRIPTOR
        | INFO_PENDING_DESCRIPTOR => c"DESCRIPTOR".as_ptr(),
        INFO_VERBATIM_PAGE => c"VERBATIM_PAGE".as_ptr(),
        INFO_EXTEND => c"EXTEND".as_ptr(),
        INFO_FILE => c"FILE".as_ptr(),
        INFO_SLOT => c"SLOT".as_ptr(),
        _ => std::ptr::null(),
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn describe_record(
    output: pg_sys::StringInfo,
    reader: *mut pg_sys::XLogReaderState,
) {
    // SAFETY: the reader holds a decoded record.
    let record = unsafe { &*(*reader).record };
    if record.main_data_len == 0 {
        return;
    }
    // SAFETY: the record has `main_data_len` bytes of main data.
    let data = unsafe {
        std::slice::from_raw_parts(record.main_data.cast(), record.main_data_len as usize)
    };
    let description = match record.header.xl_info & pg_sys::XLR_RMGR_INFO_MASK as u8 {
        INFO_DESCRIPTOR
        | INFO_INITIAL_DESCRIPTOR
        | INFO_UNCOMMITTED_DESCRIPTOR
        | INFO_PENDING_DESCRIPTOR => decode_descriptor(data).map(|table| {
            let columns = table.columns.iter().map(|column| column.name.as_str());
            let columns = columns.collect::<Vec<_>>().join(", ");
            let name = format!("{}.{}", table.schema_name, table.table_name);
            format!("{} is {name} ({columns})", table.relation)
        }),
        INFO_FILE => FileChange::decode(data).map(|change| change.get_path().to_owned()),
        INFO_SLOT => SlotChange::decode(data).map(|change| change.name),
        _ => decode_extend(data).map(|(fork, block_count)| format!("{fork} to {block_count}")),
    };
    let text = CString::new(description.unwrap_or_else(|error| error.to_string()));
    // SAFETY: `output` is an initialized string buffer.
    unsafe { pg_sys::appendStringInfoString(output, text.unwrap_or_default().as_ptr()) };
}
