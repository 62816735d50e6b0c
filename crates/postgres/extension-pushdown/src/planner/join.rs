//! Columnar paths for joins.

use std::ptr;

use pgrx::pg_sys::{self, List, RelOptInfo};
use pgrx::prelude::error;

use super::describe::{check_input_order, describe_input, list_local_origins};
use super::path::{add_columnar_path, get_cheapest_path, is_worthwhile, specify_relation};
use super::state::{add_join_note, read_state};
use super::{LocalOrigin, Rel, Root};
use crate::nodes::{read_cells, read_list};
use crate::unguarded::{self, run_guarded};

/// Runs PostgreSQL's dynamic-programming join search, and adds columnar paths.
///
/// Usually only the join of all `initial_rels` needs one. If scan nodes cannot evaluate that, the
/// search runs again, as GEQO's does, and adds one to each smaller join.
///
/// # Safety
/// `initial_rels` must be the argument of the join search hook. The caller must follow the rules of
/// [`crate::unguarded`], since estimates call stable functions.
pub unsafe fn search_joins(root: Root, initial_rels: *mut List) -> *mut RelOptInfo {
    // SAFETY: The caller guarantees the argument. A null hash table is rebuilt from the list.
    unsafe {
        let earlier_rel_count = read_cells(root.read().join_rel_list).len() as i32;
        let rel = search_levels(root, initial_rels, false);
        let is_final = run_guarded(|| {
            (add_join_path(root, rel) && !has_local_join(rel))
                || !has_smaller_joins(root, &read_list(initial_rels))
        });
        if is_final {
            return rel.as_ptr();
        }
        (*root.as_ptr()).join_rel_list =
            run_guarded(|| pg_sys::list_truncate(root.read().join_rel_list, earlier_rel_count));
        (*root.as_ptr()).join_rel_hash = ptr::null_mut();
        search_levels(root, initial_rels, true).as_ptr()
    }
}

/// Returns whether scan nodes may be able to join some of `rels`.
fn has_smaller_joins(root: Root, rels: &[Rel]) -> bool {
    rels.len() > 2 && rels.iter().any(|&rel| describe_input(root, rel).is_ok())
}

/// Returns whether PostgreSQL would compute a smaller join for the scan nodes.
fn has_local_join(rel: Rel) -> bool {
    let description = read_state(rel, |state| state.description.clone()).flatten();
    matches!(description, Some(Ok(join)) if list_local_origins(&join.source).any(LocalOrigin::is_join))
}

/// # Safety
/// As for [`search_joins`].
unsafe fn search_levels(root: Root, initial_rels: *mut List, adds_paths: bool) -> Rel {
    // SAFETY: The array has a list of relations for each level from 1 to the relation count.
    unsafe {
        let level_count = read_cells(initial_rels).len();
        let levels: *mut *mut List =
            run_guarded(|| pg_sys::palloc0((level_count + 1) * size_of::<*mut List>()).cast());
        (*root.as_ptr()).join_rel_level = levels;
        *levels.add(1) = initial_rels;
        for level in 2..=level_count {
            unguarded::join_search_one_level(root.as_ptr(), level as i32);
            run_guarded(|| {
                (read_list(*levels.add(level)).into_iter())
                    .for_each(|rel| finish_join_rel(root, rel, adds_paths))
            });
        }
        (*root.as_ptr()).join_rel_level = ptr::null_mut();
        run_guarded(|| match read_list(*levels.add(level_count))[..] {
            [rel] => rel,
            _ => error!("failed to build any {level_count}-way joins"),
        })
    }
}

fn finish_join_rel(root: Root, rel: Rel, adds_path: bool) {
    // SAFETY: The arguments are planner structures.
    unsafe {
        pg_sys::generate_partitionwise_join_paths(root.as_ptr(), rel.as_ptr());
        // The planner gathers the top relation later, when it knows the final target.
        if !pg_sys::bms_equal(rel.read().relids, root.read().all_query_rels) {
            pg_sys::generate_useful_gather_paths(root.as_ptr(), rel.as_ptr(), false);
        }
        pg_sys::set_cheapest(rel.as_ptr());
    }
    if adds_path {
        add_join_path(root, rel);
    }
}

/// Adds the path after all others, or the planner would discard the best row path. Returns false if
/// the join is worth a columnar path but cannot have one.
pub fn add_join_path(root: Root, rel: Rel) -> bool {
    let Some(row_path) = get_cheapest_path(rel).filter(is_worthwhile) else {
        return true;
    };
    let specification = specify_relation(root, rel)
        .and_then(|join| check_input_order(root, &join.fragment.source).map(|()| join));
    let Ok(specification) = specification.inspect_err(|reason| add_join_note(rel, reason)) else {
        return false;
    };
    add_columnar_path(rel, row_path, specification);
    // SAFETY: The argument is a planner structure.
    unsafe { pg_sys::set_cheapest(rel.as_ptr()) };
    true
}
