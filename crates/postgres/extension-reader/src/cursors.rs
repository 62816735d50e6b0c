//! Queries whose snapshot has another LSN than the view: a cursor or a portal of an earlier
//! statement, the queries of the stable functions that it calls, and those of a `REPEATABLE READ`
//! transaction after access has narrowed.
//!
//! They get definitions from the view and pages from the snapshot. **Invariant:** such a query opens
//! only relations that have the same definition at both LSNs. `view.rs` guards those already open.

use std::cell::RefCell;
use std::ffi::{c_char, c_int, c_void};
use std::sync::OnceLock;

use foldhash::{HashMap, HashSet};
use lakeshared_extension_pages::text::read_c_string;
use lakeshared_types::Lsn;
use pgrx::pg_sys::Oid;
use pgrx::prelude::*;
use pgrx::{PgList, PgRelation, PgTupleDesc};

use crate::unguarded::{self, run_guarded};
use crate::{
    current_privileges, ffi, held_cursors, lookup_errors, planner_inputs, temp_tables, toast,
    versions, view,
};

const LOCK_MODE: pg_sys::LOCKMODE = pg_sys::AccessShareLock as pg_sys::LOCKMODE;

/// Each catalog that defines what a query reads from a relation, and its column for the relation.
const DEFINITION_CATALOGS: [(u32, pg_sys::AttrNumber); 6] = [
    (1259, 1), // pg_class.oid
    (1249, 1), // pg_attribute.attrelid
    (2610, 2), // pg_index.indrelid
    (2606, 8), // pg_constraint.conrelid
    (2618, 3), // pg_rewrite.ev_class
    (3256, 3), // pg_policy.polrelid
];
/// `pg_inherits.inhparent`.
const INHERITANCE_CATALOG: (u32, pg_sys::AttrNumber) = (2611, 2);

static PREVIOUS_PLANNER_HOOK: OnceLock<pg_sys::planner_hook_type> = OnceLock::new();
static PREVIOUS_RUN_HOOK: OnceLock<pg_sys::ExecutorRun_hook_type> = OnceLock::new();

thread_local! {
    /// The last comparison, because a cursor can call a function for each row.
    static COMPARISON: RefCell<Option<Comparison>> = const { RefCell::new(None) };
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Property {
    Definition,
    Children,
    RowType,
    /// The rows of an extension's table, whose definition must be equal too.
    ExtensionRows,
    /// The only property whose OID is that of a schema.
    SchemaName,
}

struct Comparison {
    lsns: [Lsn; 2],
    are_catalogs_equal: bool,
    /// `None` prevents a comparison.
    invalidated_relations: Option<HashSet<Oid>>,
    results: HashMap<(Oid, Property), bool>,
}

impl Comparison {
    /// Returns `None` if only the catalogs tell whether `property` is equal.
    fn find_result(&self, relation: Oid, property: Property) -> Option<bool> {
        let Some(relations) = &self.invalidated_relations else {
            return Some(false);
        };
        // The removal of an inheritance child invalidates only the child.
        let can_differ = match property {
            Property::SchemaName | Property::ExtensionRows => true,
            Property::Children => !relations.is_empty(),
            Property::Definition | Property::RowType => relations.contains(&relation),
        };
        match can_differ {
            true => self.results.get(&(relation, property)).copied(),
            false => Some(true),
        }
    }
}

/// `operation` must not call PostgreSQL.
fn with_comparison<T>(lsns: [Lsn; 2], operation: impl FnOnce(&mut Comparison) -> T) -> T {
    COMPARISON.with_borrow_mut(|comparison| {
        comparison.take_if(|comparison| comparison.lsns != lsns);
        operation(comparison.get_or_insert_with(|| Comparison {
            lsns,
            are_catalogs_equal: view::are_catalogs_equal(lsns[0], lsns[1]),
            invalidated_relations: view::list_invalidated_relations(lsns),
            results: HashMap::default(),
        }))
    })
}

fn is_property_equal(relation: Oid, property: Property, lsns: [Lsn; 2]) -> bool {
    if let Some(is_equal) = with_comparison(lsns, |cache| cache.find_result(relation, property)) {
        return is_equal;
    }
    // `VACUUM` and `ANALYZE` invalidate a relation too, but update in place and so keep each `xmin`.
    let are_rows_equal = |(catalog, column): (u32, _)| {
        let [first, second] =
            lsns.map(|lsn| view::list_row_xmins(catalog.into(), column, relation, lsn));
        first == second
    };
    let is_equal = match property {
        Property::Definition => DEFINITION_CATALOGS.into_iter().all(are_rows_equal),
        Property::Children => are_rows_equal(INHERITANCE_CATALOG),
        Property::SchemaName => {
            list_schema_names(relation, lsns[0]) == list_schema_names(relation, lsns[1])
        }
        Property::RowType => list_columns(relation, lsns[0]) == list_columns(relation, lsns[1]),
        Property::ExtensionRows => {
            !planner_inputs::is_extension_table(relation)
                || is_definition_equal(relation, lsns) && are_table_rows_equal(relation, lsns)
        }
    };
    with_comparison(lsns, |cache| {
        cache.results.insert((relation, property), is_equal)
    });
    is_equal
}

pub(crate) fn is_definition_equal(relation: Oid, lsns: [Lsn; 2]) -> bool {
    is_property_equal(relation, Property::Definition, lsns)
}

fn are_table_rows_equal(table: Oid, lsns: [Lsn; 2]) -> bool {
    // SAFETY: a row of a scan has a header.
    let get_version = |row: pg_sys::HeapTuple| unsafe {
        let xmin = u32::from((*(*row).t_data).t_choice.t_heap.t_xmin);
        (pgrx::itemptr::item_pointer_get_both((*row).t_self), xmin)
    };
    let list_versions = |lsn| view::list_table_rows(table, &mut [], lsn, get_version);
    open_relation(table).is_some_and(|table| !versions::has_page_changes(&table, lsns[0]))
        || list_versions(lsns[0]) == list_versions(lsns[1])
}

fn list_schema_names(schema: Oid, lsn: Lsn) -> Vec<impl Ord> {
    let key_column = pg_sys::Anum_pg_namespace_oid as pg_sys::AttrNumber;
    // SAFETY: the row has the structure of its catalog.
    let get_name = |row| unsafe {
        (*pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_namespace>(row))
            .nspname
            .data
    };
    view::list_catalog_rows(
        pg_sys::NamespaceRelationId,
        key_column,
        schema,
        lsn,
        get_name,
    )
}

/// A dropped column has another name and no type.
fn list_columns(relation: Oid, lsn: Lsn) -> Vec<impl Ord> {
    let key_column = pg_sys::Anum_pg_attribute_attrelid as pg_sys::AttrNumber;
    view::list_catalog_rows(
        pg_sys::AttributeRelationId,
        key_column,
        relation,
        lsn,
        |row| {
            // SAFETY: the row has the structure of its catalog.
            let column =
                unsafe { &*pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_attribute>(row) };
            let oids = [column.atttypid, column.attcollation].map(Oid::to_u32);
            (column.attnum, column.attname.data, oids, column.atttypmod)
        },
    )
}

/// Returns the LSN of the snapshot of a portal whose query has started and is not running.
///
/// # Safety
/// `portal` must be null or an existing portal.
pub(crate) unsafe fn get_portal_lsn(portal: pg_sys::Portal) -> Option<Lsn> {
    // SAFETY: the caller's guarantee. A query keeps its snapshot registered.
    unsafe {
        let portal = portal
            .as_ref()
            .filter(|portal| portal.status == pg_sys::PortalStatus::PORTAL_READY)?;
        Some(Lsn(portal.queryDesc.as_ref()?.snapshot.as_ref()?.lsn))
    }
}

/// Returns `None` for a relation that does not exist in the view.
pub(crate) fn open_relation(relation: Oid) -> Option<PgRelation> {
    // SAFETY: the caller is in a transaction, at whose end the lock is released.
    unsafe {
        let entry = pg_sys::try_relation_open(relation, LOCK_MODE);
        (!entry.is_null()).then(|| PgRelation::from_pg_owned(entry))
    }
}

/// Raises an error if `relation` or one of its indexes differs between `lsns`.
pub(crate) fn check_relation(relation: &PgRelation, lsns: [Lsn; 2]) {
    // SAFETY: the relation is open, and the function returns a new list of OIDs.
    let indexes = unsafe { PgList::<()>::from_pg(pg_sys::RelationGetIndexList(relation.as_ptr())) };
    let mut parts = std::iter::once(relation.oid()).chain(indexes.iter_oid());
    // SAFETY: an open relation has a `pg_class` row.
    let has_children = unsafe { (*relation.rd_rel).relhassubclass };
    if !parts.all(|part| is_definition_equal(part, lsns))
        || !relation.is_toast_value()
            && !is_property_equal(relation.namespace_oid(), Property::SchemaName, lsns)
        || has_children && !is_property_equal(relation.oid(), Property::Children, lsns)
    {
        report_change(relation);
    }
}

pub(crate) fn report_change(relation: &PgRelation) {
    let reason = "or one of its indexes may have changed after the snapshot of an open cursor";
    // SAFETY: the relation is open.
    unsafe { view::report_conflict(PgLogLevel::ERROR, relation.as_ptr(), reason) };
}

/// Returns `snapshot_lsn` and the view's LSN if they differ. Raises an error if the view is the
/// earlier one, because its privileges can have been revoked before the snapshot.
pub(crate) fn check_snapshot_lsn(snapshot_lsn: Lsn) -> Option<[Lsn; 2]> {
    let view_lsn = view::get_view_lsn();
    if snapshot_lsn > view_lsn {
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_ACTIVE_SQL_TRANSACTION,
            format!(
                "a statement at the earlier LSN {view_lsn} cannot use a cursor or large object \
                 that was opened at {snapshot_lsn}"
            )
        );
    }
    (snapshot_lsn != view_lsn).then_some([snapshot_lsn, view_lsn])
}

/// # Safety
/// `query` must be an argument of an executor hook.
unsafe fn check_query_lsn(query: *mut pg_sys::QueryDesc) -> Option<[Lsn; 2]> {
    // SAFETY: the caller's guarantee.
    check_snapshot_lsn(Lsn(unsafe { (*query).snapshot.as_ref() }?.lsn))
}

/// Calls `check` for each permanent relation of `plan`.
fn check_relations(plan: &pg_sys::PlannedStmt, check: impl Fn(&PgRelation)) {
    // SAFETY: the list is not modified or freed.
    let oids = unsafe { PgList::<()>::from_pg(plan.relationOids) };
    (oids.iter_oid().filter_map(open_relation))
        .filter(|relation| !relation.rd_islocaltemp)
        .for_each(|relation| check(&relation));
}

/// A large object keeps the snapshot of the statement that opened it, like a cursor.
#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn check_catalog_scan(
    catalog: pg_sys::Relation,
    lsn: pg_sys::XLogRecPtr,
) {
    // SAFETY: the relation is open, and the wrapper does not close it.
    let catalog = unsafe { PgRelation::from_pg(catalog) };
    if !catalog.is_toast_value()
        && let Some(lsns) = check_snapshot_lsn(Lsn(lsn))
    {
        check_relation(&catalog, lsns);
    }
}

/// TimescaleDB plans from its own catalogs, at the view's LSN. It signals a change of a chunk, such
/// as its decompression, by invalidating a proxy table. Hypertables and chunks use plain inheritance.
fn check_hypertable(relation: &PgRelation, lsns: [Lsn; 2]) {
    if with_comparison(lsns, |cache| cache.are_catalogs_equal) {
        return;
    }
    // SAFETY: the caller is in a transaction, and an open relation has a `pg_class` row.
    unsafe {
        let schema = pg_sys::get_namespace_oid(c"_timescaledb_cache".as_ptr(), true);
        let proxy_table = pg_sys::get_relname_relid(c"cache_inval_hypertable".as_ptr(), schema);
        let is_invalidated = with_comparison(lsns, |cache| {
            (cache.invalidated_relations.iter()).any(|oids| oids.contains(&proxy_table))
        });
        let class = &*relation.rd_rel;
        if is_invalidated
            && class.relkind as u8 == pg_sys::RELKIND_RELATION
            && !class.relispartition
            && (class.relhassubclass || ffi::has_superclass(relation.oid()))
        {
            report_change(relation);
        }
    }
}

/// Raises an error if the plan of a query on `relation` can rely on rows that its snapshot lacks.
fn check_planner_inputs(relation: &PgRelation, lsns: [Lsn; 2]) {
    let is_equal = |table| is_property_equal(table, Property::ExtensionRows, lsns);
    if !planner_inputs::list_scanned_tables()
        .into_iter()
        .all(is_equal)
    {
        let reason = "is planned from an extension's table that changed after the snapshot of an open cursor";
        // SAFETY: the relation is open.
        unsafe { view::report_conflict(PgLogLevel::ERROR, relation.as_ptr(), reason) };
    }
}

/// # Safety
/// `query` must be the argument of `ExecutorStart`.
pub(crate) unsafe fn check_query_start(query: *mut pg_sys::QueryDesc) {
    // SAFETY: the caller's guarantee.
    unsafe {
        if let Some(lsns) = check_query_lsn(query) {
            // As on the writer, a revoked privilege is reported as such.
            let plan = &*(*query).plannedstmt;
            pg_sys::ExecCheckPermissions(plan.rtable, plan.permInfos, true);
            check_relations(plan, |relation| {
                check_relation(relation, lsns);
                check_hypertable(relation, lsns);
                check_planner_inputs(relation, lsns);
            });
        }
    }
}

/// Returns the text of the nodes of `plan`, in which a field has the form `:name value`.
pub(crate) fn format_plan(plan: &pg_sys::PlannedStmt) -> String {
    // SAFETY: each tree is a node or null, and its text is a new C string.
    let format_tree = |tree: *mut c_void| unsafe {
        let pointer = pg_sys::nodeToString(tree);
        let text = read_c_string(pointer);
        pg_sys::pfree(pointer.cast());
        text
    };
    [plan.planTree.cast(), plan.subplans.cast()]
        .map(format_tree)
        .join(" ")
}

/// Tells whether a node of `plan` can have the type `type_oid`. Any equal number counts as well.
fn may_use_type(plan: &pg_sys::PlannedStmt, type_oid: Oid) -> bool {
    let number = type_oid.to_u32().to_string();
    (format_plan(plan).split(|character: char| !character.is_ascii_digit()))
        .any(|other| other == number)
}

/// On the writer, the locks of a cursor delay a `DROP TYPE` that cascades to its relations.
///
/// # Safety
/// `query` must have been started.
unsafe fn check_dropped_types(query: *mut pg_sys::QueryDesc, lsns: [Lsn; 2]) {
    // SAFETY: a started query has a plan and a row type.
    let (plan, columns) = unsafe {
        (
            &*(*query).plannedstmt,
            PgTupleDesc::from_pg_unchecked((*query).tupDesc),
        )
    };
    // SAFETY: the list is not modified or freed.
    let oids = unsafe { PgList::<()>::from_pg(plan.relationOids) };
    if oids
        .iter_oid()
        .chain(list_locked_relations(lsns))
        .all(|oid| is_property_equal(oid, Property::RowType, lsns))
    {
        return;
    }
    let text = format_plan(plan);
    // A node that only passes a column on does not look up its type, and a scan can pass all columns.
    let mut parts = text.split("{TARGETENTRY :expr {VAR ");
    let prefix = parts.next().into_iter();
    // Sort keys, group keys and the fields of a subquery's whole row have their types only there.
    let has_record = text.contains(&format!(":vartype {} ", pg_sys::RECORDOID.to_u32()));
    let parts = parts.filter_map(|part| {
        let suffix = part.split_once('}')?.1;
        let is_key = !suffix.split_once(" :ressortgroupref ")?.1.starts_with('0');
        Some(if is_key || has_record { part } else { suffix })
    });
    let tokens = prefix.chain(parts).flat_map(|part| part.split([' ', '}']));
    let mut type_oids = (tokens.clone().zip(tokens.skip(1)))
        .filter(|(name, _)| {
            name.starts_with(':') && name.ends_with("type") || *name == ":row_typeid"
        })
        .filter_map(|(_, value)| value.parse::<u32>().ok())
        .chain(columns.iter().map(|column| column.atttypid.to_u32()))
        .filter(|&oid| oid >= pg_sys::FirstNormalObjectId);
    // SAFETY: the caller is in a transaction. A type that the view lacks has the kind 0.
    if let Some(oid) = type_oids.find(|&oid| unsafe { pg_sys::get_typtype(oid.into()) } == 0) {
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE,
            format!("the type with OID {oid} was dropped after the snapshot of an open cursor")
        );
    }
}

/// A Describe message looks up the result types before the executor runs.
///
/// # Safety
/// [`get_portal_lsn`] must return an LSN for `portal`.
pub(crate) unsafe fn check_portal_types(portal: pg_sys::Portal) {
    // SAFETY: the caller's guarantee.
    unsafe {
        let query = (*portal).queryDesc;
        if let Some(lsns) = check_query_lsn(query) {
            check_dropped_types(query, lsns);
        }
    }
}

/// A started query still opens a TOAST table for each value.
fn check_toast_table(relation: &PgRelation, lsns: [Lsn; 2]) {
    // SAFETY: an open relation has a `pg_class` row.
    if let Some(toast_table) = open_relation(unsafe { (*relation.rd_rel).reltoastrelid }) {
        check_relation(&toast_table, lsns);
    }
}

/// A started query still looks up a row type for each value.
fn check_row_type(plan: &pg_sys::PlannedStmt, relation: &PgRelation, lsns: [Lsn; 2]) {
    // SAFETY: an open relation has a `pg_class` row.
    let type_oid = unsafe { (*relation.rd_rel).reltype };
    if type_oid != Oid::INVALID
        && !is_property_equal(relation.oid(), Property::RowType, lsns)
        && may_use_type(plan, type_oid)
    {
        report_change(relation);
    }
}

/// Returns the relations that this backend has locked and that were invalidated between `lsns`.
fn list_locked_relations(lsns: [Lsn; 2]) -> impl Iterator<Item = Oid> {
    let oids = with_comparison(lsns, |cache| cache.invalidated_relations.clone());
    (oids.into_iter().flatten()).filter(|&oid| view::is_relation_locked(oid))
}

/// A plan also stores rows of the tables that its functions have read, and so locked.
fn check_locked_row_types(plan: &pg_sys::PlannedStmt, lsns: [Lsn; 2]) {
    for relation in list_locked_relations(lsns).filter_map(open_relation) {
        check_row_type(plan, &relation, lsns);
    }
}

unsafe extern "C-unwind" fn run_executor(
    query: *mut pg_sys::QueryDesc,
    direction: pg_sys::ScanDirection::Type,
    row_count: u64,
    is_single_run: bool,
) {
    // SAFETY: the arguments are passed on unchanged.
    unsafe {
        let has_other_catalogs = run_guarded(|| {
            let lsns = check_query_lsn(query);
            if let Some(lsns) = lsns {
                toast::record_source_lsns(lsns);
                let plan = &*(*query).plannedstmt;
                check_relations(plan, |relation| {
                    check_row_type(plan, relation, lsns);
                    check_toast_table(relation, lsns);
                });
                if !is_single_run {
                    check_locked_row_types(plan, lsns);
                    check_dropped_types(query, lsns);
                }
            }
            // Workers do not know the LSNs of TOAST pointers. With this flag, the executor starts none.
            if (*(*query).plannedstmt).parallelModeNeeded
                && toast::has_other_source(versions::get_read_lsn())
            {
                (*query).already_executed = true;
            }
            held_cursors::record_cursor(query);
            lsns.is_some_and(|lsns| !with_comparison(lsns, |cache| cache.are_catalogs_equal))
        });
        let hook = PREVIOUS_RUN_HOOK.get().copied().flatten();
        let hook = hook.unwrap_or(unguarded::standard_ExecutorRun);
        let run_query = || hook(query, direction, row_count, is_single_run);
        match has_other_catalogs {
            true => lookup_errors::convert_lookup_errors(run_query),
            false => run_query(),
        }
    }
}

/// The planner reads the files that the view names, so it must read them at the view's LSN.
unsafe extern "C-unwind" fn plan_query(
    query: *mut pg_sys::Query,
    text: *const c_char,
    mut options: c_int,
    parameters: pg_sys::ParamListInfo,
) -> *mut pg_sys::PlannedStmt {
    if !temp_tables::can_use_parallel_workers() || current_privileges::are_granted() {
        options &= !(pg_sys::CURSOR_OPT_PARALLEL_OK as c_int);
    }
    // SAFETY: the arguments are passed on unchanged. After an error, the abort pops the snapshot.
    unsafe {
        let is_pushed = run_guarded(|| {
            let (snapshot_lsn, view_lsn) = (versions::get_read_lsn(), view::get_view_lsn());
            if snapshot_lsn != view_lsn {
                (*view::push_snapshot(view_lsn)).whenTaken = snapshot_lsn.0.cast_signed();
            }
            snapshot_lsn != view_lsn
        });
        let hook = PREVIOUS_PLANNER_HOOK.get().copied().flatten();
        let plan = hook.unwrap_or(unguarded::standard_planner)(query, text, options, parameters);
        if is_pushed {
            run_guarded(|| pg_sys::PopActiveSnapshot());
        }
        plan
    }
}

/// A function that the planner calls must see the rows of the query's snapshot. [`plan_query`] keeps
/// that LSN in `whenTaken`, which PostgreSQL sets to 0 and never interprets.
#[pg_guard]
pub(crate) extern "C-unwind" fn push_evaluation_snapshot() -> bool {
    // SAFETY: the active snapshot is read only if there is one.
    let snapshot_lsn = unsafe {
        pg_sys::ActiveSnapshotSet()
            .then(|| Lsn((*pg_sys::GetActiveSnapshot()).whenTaken.cast_unsigned()))
    };
    let snapshot_lsn = snapshot_lsn.filter(|&lsn| lsn != Lsn::INVALID);
    snapshot_lsn.map(view::push_snapshot).is_some()
}

pub(crate) fn install_hooks() {
    // SAFETY: the postmaster has one thread, and has not forked yet.
    unsafe {
        PREVIOUS_PLANNER_HOOK.get_or_init(|| pg_sys::planner_hook);
        pg_sys::planner_hook = Some(plan_query);
        PREVIOUS_RUN_HOOK.get_or_init(|| pg_sys::ExecutorRun_hook);
        pg_sys::ExecutorRun_hook = Some(run_executor);
    }
}
