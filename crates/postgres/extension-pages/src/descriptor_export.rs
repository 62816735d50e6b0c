//! The function from which an import gets table descriptors, in single-user mode.

use lakeshared_pgformat::custom::encode_descriptor;
use pgrx::{FromDatum, IntoDatum, pg_guard, pg_sys};

use crate::descriptor::{build_descriptor, is_user_table};
use crate::ffi::to_relation_id;

#[unsafe(no_mangle)]
extern "C" fn pg_finfo_lakeshared_describe_table() -> &'static pg_sys::Pg_finfo_record {
    &pg_sys::Pg_finfo_record { api_version: 1 }
}

/// Implements a strict `(oid) RETURNS bytea`. The result is empty for anything but a user table.
#[unsafe(no_mangle)]
#[pg_guard]
unsafe extern "C-unwind" fn lakeshared_describe_table(
    call: pg_sys::FunctionCallInfo,
) -> pg_sys::Datum {
    let lock_mode = pg_sys::AccessShareLock as i32;
    // SAFETY: the function has one argument, and the relation is locked while it is open.
    let data = unsafe {
        let oid = pg_sys::Oid::from_datum(pgrx::pg_getarg_datum_raw(call, 0), false);
        let relation = pg_sys::relation_open(oid.unwrap_or_default(), lock_mode);
        let descriptor = is_user_table(&*relation)
            .then(|| build_descriptor(relation, to_relation_id((*relation).rd_locator)));
        pg_sys::relation_close(relation, lock_mode);
        descriptor.as_ref().map(encode_descriptor)
    };
    (data.unwrap_or_default().into_datum()).expect("a byte string is not null")
}
