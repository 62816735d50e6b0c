//! Finds the functions that the source text of a user-defined function names.

use std::collections::HashSet;
use std::ffi::{CStr, CString};

use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use crate::translate::read_support_functions;

/// Returns whether `caller_oid` names `callee_oid`, directly or through other user-defined functions.
/// A name stands for all functions that have it, in any schema.
pub fn may_reach_function(caller_oid: Oid, callee_oid: Oid) -> bool {
    let (mut stack, mut visited_oids) = (vec![caller_oid], HashSet::new());
    while let Some(oid) = stack.pop() {
        if oid == callee_oid {
            return true;
        } else if oid.to_u32() >= pg_sys::FirstNormalObjectId && visited_oids.insert(oid) {
            let source = read_text_column(oid, pg_sys::Anum_pg_proc_prosrc);
            stack.extend(
                list_called_names(&source)
                    .iter()
                    .flat_map(|name| list_functions(name)),
            );
            stack.extend(read_support_functions(oid).map(|(transition_oid, _)| transition_oid));
            let body = read_text_column(oid, pg_sys::Anum_pg_proc_prosqlbody);
            stack.extend(list_called_oids(&String::from_utf8_lossy(&body)));
        }
    }
    false
}

/// Returns the words before each opening parenthesis, as written and in lower case.
fn list_called_names(source: &[u8]) -> HashSet<Vec<u8>> {
    let is_separator =
        |byte: &u8| !(byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..));
    let names = source.split(|&byte| byte == b'(').filter_map(|text| {
        let text = text.trim_ascii_end();
        match text.strip_suffix(b"\"") {
            Some(quoted_text) => quoted_text.rsplit(|&byte| byte == b'"').next(),
            None => text.rsplit(is_separator).next(),
        }
    });
    let names = names.map(|name| &name[..name.len().min(pg_sys::NAMEDATALEN as usize - 1)]);
    names
        .flat_map(|name| [name.to_vec(), name.to_ascii_lowercase()])
        .collect()
}

/// `node_tree` is the stored form of an SQL-standard function body.
fn list_called_oids(node_tree: &str) -> Vec<Oid> {
    let words = Vec::from_iter(node_tree.split(' '));
    (words.array_windows())
        .filter(|[field, _]| matches!(*field, ":funcid" | ":opfuncid"))
        .filter_map(|[_, value]| value.parse::<u32>().ok().map(Oid::from))
        .collect()
}

fn list_functions(name: &[u8]) -> Vec<Oid> {
    let name = CString::new(name).expect("a text has no NUL");
    let (cache, no_key) = (
        SysCacheIdentifier::PROCNAMEARGSNSP as i32,
        pg_sys::Datum::null(),
    );
    // SAFETY: The members of the list are `pg_proc` rows, which are read before its release.
    unsafe {
        let list = pg_sys::SearchSysCacheList(cache, 1, name.as_ptr().into(), no_key, no_key);
        let members = (*list).members.as_slice((*list).n_members as usize).iter();
        let oids = Vec::from_iter(members.map(|&member| {
            (*pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_proc>(&raw mut (*member).tuple))
                .oid
        }));
        pg_sys::ReleaseCatCacheList(list);
        oids
    }
}

/// Returns an empty text for NULL, and for a function that has been dropped.
fn read_text_column(function_oid: Oid, attribute_number: u32) -> Vec<u8> {
    let (cache, mut is_null) = (SysCacheIdentifier::PROCOID as i32, false);
    // SAFETY: The column has the representation of `text`, and is copied before the row's release.
    unsafe {
        let tuple = pg_sys::SearchSysCache1(cache, function_oid.into());
        if tuple.is_null() {
            return Vec::new();
        }
        let datum = pg_sys::SysCacheGetAttr(cache, tuple, attribute_number as i16, &mut is_null);
        let text =
            (!is_null).then(|| CStr::from_ptr(pg_sys::text_to_cstring(datum.cast_mut_ptr())));
        pg_sys::ReleaseSysCache(tuple);
        text.map_or(Vec::new(), |text| text.to_bytes().to_vec())
    }
}
