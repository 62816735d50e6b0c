//! Window functions, and the clauses that scan nodes evaluate like them.

use lakeshared_plan::{ComparisonOperator, FrameBound, RankKind, RankLimit};
use pgrx::pg_sys::{self, List, NodeTag, SortGroupClause, WindowClause, WindowFunc};

use super::estimate_distinct_count;
use super::query::{describe_sort_clauses, find_top_relation, get_sort_expression};
use super::window_frame::describe_frame;
use crate::fragment::{Fragment, SortClause};
use crate::node_builders::{build_comparison, build_constant};
use crate::nodes::{Expr, Pointer, insert_unique, read_list};
use crate::planner::Root;
use crate::source::Input;
use crate::translate::{Unsupported, check_grouping_operator, get_comparison_operator};
use crate::window::{Bound, Window, WindowCall};

/// Above this, scan nodes would sort all rows on one core to find the first ones.
const MAX_LIMIT: i64 = 1000;
pub const INT8_LESS_OPERATOR: pg_sys::Oid = pg_sys::Oid::from_u32(pg_sys::Int8LessOperator);

/// Returns the value of an integer constant that is not NULL.
pub fn read_integer(node: Expr) -> Option<i64> {
    let constant = node.downcast::<pg_sys::Const>()?;
    let value = (!constant.constisnull).then(|| constant.constvalue.value())?;
    match constant.consttype {
        pg_sys::INT2OID => Some((value as i16).into()),
        pg_sys::INT4OID => Some((value as i32).into()),
        pg_sys::INT8OID => Some(value as i64),
        _ => None,
    }
}

pub fn estimate_key_count(root: Root, keys: &[Expr]) -> f64 {
    // PostgreSQL assumes that a function, such as `date_trunc`, has as many values as its argument.
    let estimate_count = |&key: &Expr| match key.get_tag() {
        NodeTag::T_FuncExpr => {
            estimate_distinct_count(root, key).min(pg_sys::DEFAULT_NUM_DISTINCT.into())
        }
        _ => estimate_distinct_count(root, key),
    };
    keys.iter().map(estimate_count).product()
}

/// Returns a window above the present steps of `fragment`, which belongs to `root`.
fn create_window(
    root: Root,
    fragment: &Fragment,
    partition_keys: Vec<Expr>,
    clauses: Vec<SortClause>,
) -> Window {
    let source_count = find_top_relation(root)
        .map_or(0.0, |rel| rel.read().rows)
        .max(fragment.source.row_count);
    let row_count = match (fragment.windows.last(), &fragment.grouping) {
        (Some(window), _) => window.estimate_output_count(),
        (_, Some(grouping)) => source_count.min(estimate_key_count(root, &grouping.keys)),
        _ => source_count,
    };
    let partition_count = estimate_key_count(root, &partition_keys).min(row_count);
    Window {
        partition_keys,
        clauses,
        row_count,
        partition_count,
        ..Window::default()
    }
}

/// # Safety
/// `clauses` must be a list of `SortGroupClause` nodes of `root`.
unsafe fn list_partition_keys(root: Root, clauses: *mut List) -> Result<Vec<Expr>, Unsupported> {
    let mut keys = Vec::new();
    // SAFETY: The caller guarantees the element type.
    for clause in unsafe { read_list::<SortGroupClause>(clauses) } {
        let key = get_sort_expression(root, clause);
        check_grouping_operator(clause.read().eqop, key, key.get_collation())?;
        insert_unique(&mut keys, key);
    }
    Ok(keys)
}

/// Adds the window functions in `expressions`, which are the target list of `root`.
pub fn add_window_functions(
    root: Root,
    fragment: &mut Fragment,
    expressions: &[Expr],
) -> Result<(), Unsupported> {
    let mut nodes = Vec::new();
    for node in expressions
        .iter()
        .flat_map(|node| node.find_all(|node| node.get_tag() == NodeTag::T_WindowFunc))
    {
        insert_unique(&mut nodes, node);
    }
    // SAFETY: `parse` is the query.
    let definitions = unsafe { read_list::<WindowClause>((*root.read().parse).windowClause) };
    let (mut windows, mut conditions) = (Vec::<Window>::new(), Vec::new());
    for node in nodes {
        let call = node.downcast::<WindowFunc>().expect("the tag was tested");
        let definition = definitions
            .iter()
            .map(|definition| definition.read())
            .find(|definition| definition.winref == call.winref);
        let definition = definition.expect("a window function has a definition");
        // SAFETY: Both lists hold clauses of this query.
        let (keys, mut clauses) = unsafe {
            (
                list_partition_keys(root, definition.partitionClause)?,
                describe_sort_clauses(root, definition.orderClause),
            )
        };
        let frame = describe_frame(&definition, &mut clauses)?;
        // Functions with the same keys must see peers in the same order.
        let index = windows
            .iter()
            .position(|window| window.partition_keys == keys && window.clauses == clauses);
        let index = index.unwrap_or(windows.len());
        if index == windows.len() {
            windows.push(create_window(root, fragment, keys, clauses));
        }
        windows[index].calls.push(WindowCall { node, frame });
        // The planner has moved these conditions here from the enclosing query level.
        // SAFETY: The list holds nodes of this type.
        for condition in unsafe { read_list::<pg_sys::WindowFuncRunCondition>(call.runCondition) } {
            let condition = condition.read();
            // SAFETY: The argument is an expression.
            let argument = unsafe { Expr::new(condition.arg) };
            let operands = if condition.wfunc_left {
                [node, argument]
            } else {
                [argument, node]
            };
            conditions.push(build_comparison(
                condition.opno,
                operands,
                condition.inputcollid,
            ));
            if windows.iter().all(|window| window.limit.is_none()) {
                windows[index].limit = find_rank_limit(&call, condition.opno, argument);
            }
        }
    }
    // Only the last window may drop rows. A window reuses the partitions of one with fewer keys.
    windows.sort_by_key(|window| (window.limit.is_some(), window.partition_keys.len()));
    if let Some(window) = windows.last_mut() {
        window.conditions = conditions;
    }
    fragment.windows = windows;
    Ok(())
}

/// A run condition on a rank is always an upper limit.
fn find_rank_limit(call: &WindowFunc, operator_oid: pg_sys::Oid, limit: Expr) -> Option<RankLimit> {
    use ComparisonOperator::{Greater, Less};
    let is_strict = matches!(get_comparison_operator(operator_oid)?, Less | Greater);
    Some(RankLimit {
        kind: crate::translate::get_rank_kind(call.winfnoid)?,
        max_rank: (read_integer(limit)?.max(0) as usize).saturating_sub(is_strict.into()),
    })
}

/// Adds the `DISTINCT` or `DISTINCT ON` clause of `root`.
pub fn add_distinct_window(root: Root, fragment: &mut Fragment) -> Result<(), Unsupported> {
    // SAFETY: `parse` is the query, and both lists hold its clauses.
    let (keys, mut clauses) = unsafe {
        let query = &*root.read().parse;
        (
            list_partition_keys(root, query.distinctClause)?,
            describe_sort_clauses(root, query.sortClause),
        )
    };
    clauses.retain(|clause| !keys.contains(&clause.key));
    let window = Window {
        limit: Some(Window::FIRST_ROW),
        ..create_window(root, fragment, keys, clauses)
    };
    fragment.windows.push(window);
    Ok(())
}

pub fn build_row_number() -> WindowCall {
    let mut call = WindowFunc {
        winfnoid: pg_sys::F_ROW_NUMBER.into(),
        wintype: pg_sys::INT8OID,
        ..WindowFunc::default()
    };
    call.xpr.type_ = NodeTag::T_WindowFunc;
    // SAFETY: The node is complete. No window of a query has its `winref`, which is zero.
    let node = unsafe { Expr::new(Pointer::allocate(call).as_ptr()) };
    WindowCall {
        node,
        frame: [Bound::Fixed(FrameBound::Unbounded); 2],
    }
}

/// Adds the `ORDER BY`, `LIMIT` and `OFFSET` clauses of `root`. Without `ORDER BY`, a window reads
/// all rows where PostgreSQL stops early, which pays only if `is_correlated`.
pub fn add_limit_window(
    root: Root,
    fragment: &mut Fragment,
    is_correlated: bool,
) -> Result<(), Unsupported> {
    // SAFETY: `parse` is the query, whose limit and offset are null or expressions.
    let (query, clauses, counts) = unsafe {
        let query = &*root.read().parse;
        let read_count =
            |node: *mut pg_sys::Node| (!node.is_null()).then(|| read_integer(Expr::new(node)));
        let counts = (
            read_count(query.limitCount).flatten(),
            read_count(query.limitOffset).unwrap_or(Some(0)),
        );
        (query, describe_sort_clauses(root, query.sortClause), counts)
    };
    // A query can rely on the order of a function's rows, of a sorted subquery or of `UNION ALL`.
    let mut reads_only_tables = fragment.windows.is_empty();
    (fragment.source).walk(&mut |source| {
        reads_only_tables &= matches!(source.input, Input::Table(_) | Input::Join(_))
    });
    let lacks_order = clauses.is_empty() && !(is_correlated && reads_only_tables);
    let ((Some(count @ 0..=MAX_LIMIT), Some(offset @ 0..=MAX_LIMIT)), false) =
        (counts, lacks_order)
    else {
        return Err(Unsupported::new(format!(
            "a subquery's LIMIT or OFFSET that is variable, is above {MAX_LIMIT} or has no ORDER BY"
        )));
    };
    let has_ties = query.limitOption == pg_sys::LimitOption::LIMIT_OPTION_WITH_TIES && count > 0;
    let mut window = create_window(root, fragment, Vec::new(), clauses);
    window.limit = Some(RankLimit {
        kind: if has_ties {
            RankKind::Rank
        } else {
            RankKind::RowNumber
        },
        max_rank: (count + offset) as usize,
    });
    if offset > 0 {
        let call = build_row_number();
        // SAFETY: `int8` is passed by value.
        let offset = unsafe { build_constant(call.node, Some(offset.into())) };
        window.conditions.push(build_comparison(
            INT8_LESS_OPERATOR,
            [offset, call.node],
            pg_sys::InvalidOid,
        ));
        window.calls.push(call);
    }
    fragment.windows.push(window);
    Ok(())
}

/// Makes the windows of the decorrelated `fragment` of `root` apply to each value of `keys`.
pub fn partition_windows(root: Root, fragment: &mut Fragment, keys: &[Expr]) {
    let key_count = estimate_key_count(root, keys);
    for window in &mut fragment.windows {
        window.partition_keys.extend(keys);
        window.partition_count *= key_count;
        window.row_count = window.row_count.max(key_count);
    }
}
