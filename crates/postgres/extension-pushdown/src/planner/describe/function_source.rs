//! Finds the functions that the source text of a user-defined function can call with a `numeric`.

use std::collections::HashSet;
use std::ffi::{CStr, CString};

use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use crate::translate::read_support_functions;

const MAX_NAME_LENGTH: usize = pg_sys::NAMEDATALEN as usize - 1;
/// `pg_cast.castfunc`, which pgrx does not declare.
const CAST_FUNCTION_ATTRIBUTE_NUMBER: u32 = 4;

/// Returns whether `caller_oid` names `callee_oid`, directly or through other user-defined functions.
/// A name stands for all functions or operators that have it, in any schema. A cast needs no name.
pub fn may_reach_function(caller_oid: Oid, callee_oid: Oid) -> bool {
    let (mut stack, mut visited_oids) = (list_numeric_casts(), HashSet::new());
    stack.push(caller_oid);
    while let Some(oid) = stack.pop() {
        if oid == callee_oid {
            return true;
        } else if oid.to_u32() >= pg_sys::FirstNormalObjectId && visited_oids.insert(oid) {
            let source = read_text_column(oid, pg_sys::Anum_pg_proc_prosrc);
            stack.extend(
                list_identifiers(&source)
                    .iter()
                    .flat_map(|name| list_functions(name)),
            );
            stack.extend(
                list_operator_names(&source)
                    .into_iter()
                    .flat_map(list_operator_functions),
            );
            stack.extend(
                read_support_functions(oid)
                    .into_iter()
                    .flat_map(<[Oid; 2]>::from),
            );
            let body = read_text_column(oid, pg_sys::Anum_pg_proc_prosqlbody);
            stack.extend(list_called_oids(&String::from_utf8_lossy(&body)));
        }
    }
    false
}

/// Returns each word and each text between double quotes, as written and in lower case.
fn list_identifiers(source: &[u8]) -> HashSet<Vec<u8>> {
    let is_separator =
        |byte: &u8| !(byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..));
    (source
        .split(is_separator)
        .chain(source.split(|&byte| byte == b'"')))
    .map(|name| &name[..name.len().min(MAX_NAME_LENGTH)])
    .flat_map(|name| [name.to_vec(), name.to_ascii_lowercase()])
    .collect()
}

/// The lexer can split a sequence of operator characters, so this returns all of its parts.
fn list_operator_names(source: &[u8]) -> HashSet<&[u8]> {
    (source.split(|byte| !b"+-*/<>=~!@#%^&|`?".contains(byte)))
        .flat_map(|text| {
            (1..=text.len().min(MAX_NAME_LENGTH)).flat_map(|length| text.windows(length))
        })
        .collect()
}

/// `node_tree` is the stored form of an SQL-standard function body.
fn list_called_oids(node_tree: &str) -> Vec<Oid> {
    let words = Vec::from_iter(node_tree.split(' '));
    (words.array_windows())
        .filter(|[field, _]| matches!(*field, ":funcid" | ":opfuncid" | ":aggfnoid" | ":winfnoid"))
        .filter_map(|[_, value]| value.parse::<u32>().ok().map(Oid::from))
        .collect()
}

fn list_functions(name: &[u8]) -> Vec<Oid> {
    let name = CString::new(name).expect("a text has no NUL");
    list_cached_oids(
        SysCacheIdentifier::PROCNAMEARGSNSP,
        name.as_ptr().into(),
        pg_sys::Anum_pg_proc_oid,
    )
}

fn list_operator_functions(name: &[u8]) -> Vec<Oid> {
    let name = CString::new(name).expect("a text has no NUL");
    list_cached_oids(
        SysCacheIdentifier::OPERNAMENSP,
        name.as_ptr().into(),
        pg_sys::Anum_pg_operator_oprcode,
    )
}

fn list_numeric_casts() -> Vec<Oid> {
    list_cached_oids(
        SysCacheIdentifier::CASTSOURCETARGET,
        pg_sys::NUMERICOID.into(),
        CAST_FUNCTION_ATTRIBUTE_NUMBER,
    )
}

/// Returns an OID column of the rows in `cache` whose first key is `key`.
fn list_cached_oids(
    cache: SysCacheIdentifier::Type,
    key: pg_sys::Datum,
    attribute_number: u32,
) -> Vec<Oid> {
    let no_key = pg_sys::Datum::null();
    // SAFETY: The members of the list are rows of the cache's catalog, which are read before its release.
    unsafe {
        let list = pg_sys::SearchSysCacheList(cache as i32, 1, key, no_key, no_key);
        let members = (*list).members.as_slice((*list).n_members as usize).iter();
        let oids = Vec::from_iter(members.map(|&member| {
            let datum = pg_sys::SysCacheGetAttrNotNull(
                cache as i32,
                &raw mut (*member).tuple,
                attribute_number as i16,
            );
            Oid::from(datum.value() as u32)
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
