//! Sequential scans of system catalogs.

use pgrx::pg_sys::{self, LOCKMODE, Oid};

/// Returns the OIDs that `select_oid` yields for the rows of `catalog`.
///
/// # Safety
/// A transaction must be open, and `Row` must be the fixed part of the rows of `catalog`.
pub(crate) unsafe fn list_catalog_oids<Row>(
    catalog: Oid,
    select_oid: impl Fn(&Row) -> Option<Oid>,
) -> Vec<Oid> {
    let mut oids = Vec::new();
    // SAFETY: the caller's guarantee. Each tuple is read before the scan advances.
    unsafe {
        let catalog = pg_sys::table_open(catalog, pg_sys::AccessShareLock as LOCKMODE);
        let scan = pg_sys::table_beginscan_catalog(catalog, 0, std::ptr::null_mut());
        loop {
            let tuple = pg_sys::heap_getnext(scan, pg_sys::ScanDirection::ForwardScanDirection);
            if tuple.is_null() {
                break;
            }
            oids.extend(select_oid(&*pg_sys::heap_tuple_get_struct::<Row>(tuple)));
        }
        pg_sys::heap_endscan(scan);
        pg_sys::table_close(catalog, pg_sys::AccessShareLock as LOCKMODE);
    }
    oids
}
