//! Copying and searching PostgreSQL's paths.

use pgrx::pg_sys::{self, NodeTag, Path};

use super::Rel;
use super::path::PATH_METHODS;
use super::table::REJECTED_PATH_METHODS;
use crate::nodes::{Pointer, read_list};

/// Returns a shallow copy of `path` and its direct inputs, or `None` for a path type that never
/// implements a table scan, a join or an aggregation that scan nodes can replace.
///
/// The planner frees a path that a later one dominates, and changes the targets of paths in place,
/// so a row path must not be the same node as an entry of a path list.
pub fn copy_path(path: Pointer<Path>) -> Option<(Pointer<Path>, Vec<Pointer<Path>>)> {
    macro_rules! copy {
        ($path_type:ident, |$node:ident| $inputs:expr) => {{
            let $node = Pointer::allocate(*path.as_ptr().cast::<pg_sys::$path_type>());
            (Pointer::new($node.as_ptr().cast()), $inputs)
        }};
    }
    // SAFETY: The tag identifies the type of the path, and each listed field holds paths.
    Some(unsafe {
        let list_one = |input| vec![Pointer::new(input)];
        let list_sides = |join: pg_sys::JoinPath| {
            vec![
                Pointer::new(join.outerjoinpath),
                Pointer::new(join.innerjoinpath),
            ]
        };
        match path.read().type_ {
            NodeTag::T_Path => copy!(Path, |_node| Vec::new()),
            NodeTag::T_IndexPath => copy!(IndexPath, |_node| Vec::new()),
            NodeTag::T_BitmapHeapPath => copy!(BitmapHeapPath, |_node| Vec::new()),
            NodeTag::T_CustomPath => copy!(CustomPath, |node| read_list(node.read().custom_paths)),
            NodeTag::T_AppendPath => copy!(AppendPath, |node| read_list(node.read().subpaths)),
            NodeTag::T_MergeAppendPath => {
                copy!(MergeAppendPath, |node| read_list(node.read().subpaths))
            }
            NodeTag::T_NestPath => copy!(NestPath, |node| list_sides(node.read().jpath)),
            NodeTag::T_MergePath => copy!(MergePath, |node| list_sides(node.read().jpath)),
            NodeTag::T_HashPath => copy!(HashPath, |node| list_sides(node.read().jpath)),
            NodeTag::T_MaterialPath => copy!(MaterialPath, |node| list_one(node.read().subpath)),
            NodeTag::T_UniquePath => copy!(UniquePath, |node| list_one(node.read().subpath)),
            NodeTag::T_GatherPath => copy!(GatherPath, |node| list_one(node.read().subpath)),
            NodeTag::T_GatherMergePath => {
                copy!(GatherMergePath, |node| list_one(node.read().subpath))
            }
            NodeTag::T_ProjectionPath => {
                copy!(ProjectionPath, |node| list_one(node.read().subpath))
            }
            NodeTag::T_SortPath => copy!(SortPath, |node| list_one(node.read().subpath)),
            NodeTag::T_IncrementalSortPath => {
                copy!(IncrementalSortPath, |node| list_one(
                    node.read().spath.subpath
                ))
            }
            NodeTag::T_MemoizePath => copy!(MemoizePath, |node| list_one(node.read().subpath)),
            NodeTag::T_SubqueryScanPath => {
                copy!(SubqueryScanPath, |node| list_one(node.read().subpath))
            }
            NodeTag::T_LimitPath => copy!(LimitPath, |node| list_one(node.read().subpath)),
            NodeTag::T_GroupingSetsPath => {
                copy!(GroupingSetsPath, |node| list_one(node.read().subpath))
            }
            NodeTag::T_GroupPath => copy!(GroupPath, |node| list_one(node.read().subpath)),
            NodeTag::T_AggPath => copy!(AggPath, |node| list_one(node.read().subpath)),
            NodeTag::T_UpperUniquePath => {
                copy!(UpperUniquePath, |node| list_one(node.read().subpath))
            }
            NodeTag::T_WindowAggPath => copy!(WindowAggPath, |node| list_one(node.read().subpath)),
            NodeTag::T_SetOpPath => copy!(SetOpPath, |node| list_one(node.read().subpath)),
            _ => return None,
        }
    })
}

/// Returns whether `path`, or one of its direct or indirect inputs, is a custom path.
pub fn contains_custom_path(path: Pointer<Path>) -> bool {
    path.read().type_ == NodeTag::T_CustomPath
        || copy_path(path).is_some_and(|(_, inputs)| inputs.into_iter().any(contains_custom_path))
}

/// Like [`contains_custom_path`], for the custom paths of other libraries.
pub fn contains_other_custom_path(path: Pointer<Path>) -> bool {
    let is_other = path.read().type_ == NodeTag::T_CustomPath && {
        // SAFETY: The tag identifies the type of the path.
        let methods = unsafe { (*path.as_ptr().cast::<pg_sys::CustomPath>()).methods };
        ![
            &raw const PATH_METHODS.0,
            &raw const REJECTED_PATH_METHODS.0,
        ]
        .contains(&methods)
    };
    is_other
        || copy_path(path)
            .is_some_and(|(_, inputs)| inputs.into_iter().any(contains_other_custom_path))
}

/// Returns whether `path` looks up rows of `rel` for fewer outer rows than `rel` has.
pub fn has_selective_lookup(path: Pointer<Path>, rel: Rel) -> bool {
    let inputs = copy_path(path).map_or(Vec::new(), |(_, inputs)| inputs);
    let is_lookup = matches!(inputs[..], [outer, inner] if path.read().type_ == NodeTag::T_NestPath
        && inner.read().parent == rel.as_ptr()
        && !inner.read().param_info.is_null()
        && outer.read().rows < rel.read().tuples);
    is_lookup || (inputs.into_iter()).any(|input| has_selective_lookup(input, rel))
}

/// Returns the largest number of custom paths from `path` down to one of its leaves.
pub fn get_custom_path_depth(path: Pointer<Path>) -> usize {
    let inputs = copy_path(path).map_or(Vec::new(), |(_, inputs)| inputs);
    let input_depth = inputs
        .into_iter()
        .map(get_custom_path_depth)
        .max()
        .unwrap_or(0);
    input_depth + usize::from(path.read().type_ == NodeTag::T_CustomPath)
}
