//! Exported snapshots, which any reader of the cluster can import.
//!
//! The connections of one client, such as the workers of `pg_dump`, reach different readers. So a
//! snapshot's name carries its LSN and its exporter's address, with a message authentication code
//! that prevents a role from choosing either. The importer asks the exporter whether the transaction
//! is still open, because a name that outlived it would be `lakeshared.as_of` without the grant.

use std::ffi::c_char;

use lakeshared_config::Role;
use lakeshared_extension_pages::text::read_c_string;
use lakeshared_types::Lsn;
use pgrx::pg_sys::XLogRecPtr;
use pgrx::prelude::*;

use crate::shared::get_shared;
use crate::snapshot_exporter::is_snapshot_open;
use crate::{freshness, privileges, statement};

/// A snapshot's name is also that of a file, which has at most 255 bytes.
const MAX_ADDRESS_BYTES: usize = 72;

struct ExportedSnapshot {
    instance_id: u64,
    lsn: Lsn,
    /// Whether `lakeshared.as_of` selected `lsn`.
    is_earlier: bool,
    /// The exporter's address, or nothing if that exceeds `MAX_ADDRESS_BYTES`.
    address: String,
}

impl ExportedSnapshot {
    /// The code also covers the cluster and the current database.
    fn format_suffix(&self, secret: &str) -> String {
        let config = &get_shared().node.config;
        let flag = u8::from(self.is_earlier);
        let address = hex::encode_upper(&self.address);
        let fields = format!(
            "-{:016X}-{:016X}-{flag}-{address}",
            self.instance_id, self.lsn.0
        );
        // SAFETY: PostgreSQL sets this once, on the only thread of a backend.
        let database = unsafe { pg_sys::MyDatabaseId }.to_u32();
        let message = format!("{}-{database}{fields}", config.cluster_id);
        let key = blake3::derive_key("lakeshared exported snapshot 1", secret.as_bytes());
        let code = blake3::keyed_hash(&key, message.as_bytes()).to_hex();
        format!("{fields}-{}", code[..32].to_uppercase())
    }

    /// Returns `None` unless a reader of this cluster exported `name` in the current database.
    fn parse_name(name: &str) -> Option<ExportedSnapshot> {
        // PostgreSQL's own name has three fields.
        let suffix = &name[name.match_indices('-').nth(2)?.0..];
        let mut fields = suffix.split('-').skip(1);
        let mut parse_field = || u64::from_str_radix(fields.next()?, 16).ok();
        let snapshot = ExportedSnapshot {
            instance_id: parse_field()?,
            lsn: Lsn(parse_field()?),
            is_earlier: parse_field()? != 0,
            address: String::from_utf8(hex::decode(fields.next()?).ok()?).ok()?,
        };
        // Hashes are compared in constant time.
        let is_valid = |secret| {
            blake3::hash(snapshot.format_suffix(secret).as_bytes())
                == blake3::hash(suffix.as_bytes())
        };
        get_shared()
            .node
            .config
            .list_secrets()
            .any(is_valid)
            .then_some(snapshot)
    }

    /// Raises an error unless the exporter confirms that the transaction of `name` is open.
    fn check_exporter(&self, name: &str) {
        let readers = get_shared().node.config.list_known_nodes(Role::Reader);
        let addresses = match self.address.is_empty() {
            true => readers.iter().map(|reader| &reader.address).collect(),
            false => vec![&self.address],
        };
        let mut code = PgSqlErrorCode::ERRCODE_UNDEFINED_OBJECT;
        let mut message = format!("snapshot \"{name}\" does not exist");
        for address in addresses {
            match is_snapshot_open(address, name) {
                Ok(true) => return,
                Ok(false) => {}
                Err(error) => {
                    code = PgSqlErrorCode::ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE;
                    message = format!(
                        "could not import the requested snapshot: the exporting reader at {address} does not answer: {error}"
                    );
                }
            }
            check_for_interrupts!();
        }
        ereport!(ERROR, code, message);
    }
}

#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn extend_snapshot_path(buffer: *mut c_char, lsn: XLogRecPtr) {
    let address = Some(&get_shared().node.address).filter(|text| text.len() <= MAX_ADDRESS_BYTES);
    let snapshot = ExportedSnapshot {
        address: address.cloned().unwrap_or_default(),
        instance_id: get_shared().instance_id,
        lsn: Lsn(lsn),
        is_earlier: privileges::is_selected_lsn(Lsn(lsn)),
    };
    let suffix = snapshot.format_suffix(&get_shared().node.config.cluster_secret.0) + "\0";
    // SAFETY: the path is relative to the data directory, and far shorter than `MAXPGPATH`.
    unsafe { libc::strcat(buffer, suffix.as_ptr().cast()) };
}

#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn import_remote_snapshot(name: *const c_char) -> bool {
    // SAFETY: PostgreSQL passes a C string.
    let name = unsafe { read_c_string(name) };
    let snapshot = ExportedSnapshot::parse_name(&name);
    let Some(snapshot) =
        snapshot.filter(|snapshot| snapshot.instance_id != get_shared().instance_id)
    else {
        return false;
    };
    freshness::wait_for_lsn(snapshot.lsn);
    snapshot.check_exporter(&name);
    // SAFETY: the caller has checked that this call takes the snapshot of a `REPEATABLE READ`
    // transaction. Nothing has used it, and only its LSN decides visibility.
    unsafe { (*pg_sys::GetTransactionSnapshot()).lsn = snapshot.lsn.0 };
    statement::use_imported_view(snapshot.lsn, snapshot.is_earlier);
    true
}

#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn import_snapshot(name: *const c_char) {
    // SAFETY: PostgreSQL passes a C string.
    let snapshot = ExportedSnapshot::parse_name(&unsafe { read_c_string(name) });
    let snapshot = snapshot.expect("a backend of this database has named the snapshot's file");
    statement::use_imported_view(snapshot.lsn, snapshot.is_earlier);
}
