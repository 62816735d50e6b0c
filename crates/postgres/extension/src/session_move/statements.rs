//! Reads and restores the statements that a client has prepared through the protocol.
//!
//! A restored statement is an invalidated one with its original result description. So PostgreSQL
//! analyzes it at its first use, and raises its own error if the result would differ.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::{CStr, CString, c_int, c_void};
use std::ptr::null_mut;

use lakeshared_net::session_move::{AnalysisConditions, Column, Statement};
use pgrx::pg_sys::{self, CachedPlanSource, Oid};
use pgrx::{PgList, PgMemoryContexts, pg_guard};

use super::copy_string;
use super::settings::set_temporary_value;

/// The analysis of a statement depends on these, but PostgreSQL does not repeat it after their change.
const ANALYSIS_SETTING_NAMES: [&CStr; 8] = [
    c"DateStyle",
    c"IntervalStyle",
    c"TimeZone",
    c"array_nulls",
    c"lc_monetary",
    c"timezone_abbreviations",
    c"transform_null_equals",
    c"xmloption",
];

/// What a `CachedPlanSource` does not record.
struct ParseContext {
    uses_standard_strings: bool,
    analysis_settings: Vec<(CString, CString)>,
    /// Those of the previous backend, until the first analysis of a restored statement.
    restored_conditions: Option<AnalysisConditions>,
    /// The nesting level of the settings that its running analysis uses.
    nesting_level: Option<c_int>,
}

thread_local! {
    static CONTEXTS: RefCell<BTreeMap<*mut CachedPlanSource, ParseContext>> =
        const { RefCell::new(BTreeMap::new()) };
}

type StatementHook = Option<unsafe extern "C-unwind" fn(*mut CachedPlanSource)>;

unsafe extern "C-unwind" {
    static mut parsed_statement_hook: StatementHook;
    static mut reanalysis_start_hook: StatementHook;
    static mut reanalysis_end_hook: StatementHook;
    static mut discard_plans_hook: Option<extern "C-unwind" fn()>;
    static mut prepared_queries: *mut pg_sys::HTAB;
}

pub(super) fn install_hooks() {
    // SAFETY: the variables belong to this thread.
    unsafe {
        parsed_statement_hook = Some(record_parse);
        reanalysis_start_hook = Some(start_analysis);
        reanalysis_end_hook = Some(end_analysis);
        discard_plans_hook = Some(discard_restored_conditions);
    }
}

/// `DISCARD PLANS` would have invalidated each analysis of the previous backend.
#[pg_guard]
extern "C-unwind" fn discard_restored_conditions() {
    CONTEXTS.with_borrow_mut(|contexts| {
        for context in contexts.values_mut() {
            context.restored_conditions = None;
        }
    });
}

fn get_value(name: &CStr) -> CString {
    // SAFETY: `name` is a C string, and so is the result for an existing setting.
    unsafe { copy_string(pg_sys::GetConfigOption(name.as_ptr(), false, false)) }
}

fn read_analysis_settings() -> Vec<(CString, CString)> {
    Vec::from(ANALYSIS_SETTING_NAMES.map(|name| (name.into(), get_value(name))))
}

/// # Safety
/// `source` must be valid.
unsafe fn insert_context(source: *mut CachedPlanSource, context: ParseContext) {
    extern "C-unwind" fn remove_context(source: *mut c_void) {
        CONTEXTS.with_borrow_mut(|contexts| contexts.remove(&source.cast()));
    }
    // SAFETY: the callback is allocated in the memory context that calls it, and that holds `source`.
    unsafe {
        let callback = PgMemoryContexts::For((*source).context)
            .palloc0_struct::<pg_sys::MemoryContextCallback>();
        (*callback).func = Some(remove_context);
        (*callback).arg = source.cast();
        pg_sys::MemoryContextRegisterResetCallback((*source).context, callback);
    }
    CONTEXTS.with_borrow_mut(|contexts| contexts.insert(source, context));
}

#[pg_guard]
unsafe extern "C-unwind" fn record_parse(source: *mut CachedPlanSource) {
    // SAFETY: PostgreSQL passes a complete statement. The variable belongs to this thread.
    unsafe {
        let context = ParseContext {
            uses_standard_strings: pg_sys::standard_conforming_strings,
            analysis_settings: read_analysis_settings(),
            restored_conditions: None,
            nesting_level: None,
        };
        insert_context(source, context);
    }
}

/// # Safety
/// `path` must be null or valid.
unsafe fn list_schema_oids(path: *const pg_sys::SearchPathMatcher) -> Vec<u32> {
    // SAFETY: the caller's guarantee. The list holds OIDs.
    unsafe {
        let schemas = PgList::<Oid>::from_pg(path.as_ref().map_or(null_mut(), |path| path.schemas));
        (schemas
            .iter_oid()
            .filter(|oid| !pg_sys::isTempNamespace(*oid)))
        .map(Oid::to_u32)
        .collect()
    }
}

/// Returns whether `RevalidateCachedQuery` would keep an analysis with `conditions`.
///
/// # Safety
/// A transaction must be open.
unsafe fn are_conditions_current(conditions: &AnalysisConditions) -> bool {
    // SAFETY: the caller's guarantee. The variables belong to this thread.
    unsafe {
        let path = pg_sys::GetSearchPathMatcher(pg_sys::CurrentMemoryContext);
        let row_security = (pg_sys::GetUserId().to_u32(), pg_sys::row_security);
        conditions.schema_oids == list_schema_oids(path)
            && conditions
                .row_security
                .is_none_or(|previous| previous == row_security)
    }
}

/// Gives the literals of a restored statement the values that they had in the previous backend.
#[pg_guard]
unsafe extern "C-unwind" fn start_analysis(source: *mut CachedPlanSource) {
    let conditions = CONTEXTS.with_borrow_mut(|contexts| {
        let context = contexts.get_mut(&source)?;
        context.nesting_level = None;
        context.restored_conditions.clone()
    });
    // SAFETY: an analysis runs in a transaction.
    if !conditions.is_some_and(|conditions| unsafe { are_conditions_current(&conditions) }) {
        return;
    }
    let settings = CONTEXTS.with_borrow_mut(|contexts| {
        let context = contexts.get_mut(&source)?;
        // SAFETY: `end_analysis` or the abort of the transaction ends the level.
        context.nesting_level = Some(unsafe { pg_sys::NewGUCNestLevel() });
        Some(context.analysis_settings.clone())
    });
    for (name, value) in settings.unwrap_or_default() {
        if get_value(&name) != value {
            set_temporary_value(&name, &value);
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn end_analysis(source: *mut CachedPlanSource) {
    let nesting_level = CONTEXTS.with_borrow_mut(|contexts| {
        let context = contexts.get_mut(&source)?;
        (context.analysis_settings, context.restored_conditions) = (read_analysis_settings(), None);
        context.nesting_level.take()
    });
    if let Some(nesting_level) = nesting_level {
        // SAFETY: `start_analysis` has begun this level.
        unsafe { pg_sys::AtEOXact_GUC(true, nesting_level) };
    }
}

/// Returns `None` if SQL's `PREPARE` has created a statement.
///
/// # Safety
/// `unnamed_source` must be null or valid.
pub(super) unsafe fn read_statements(
    unnamed_source: *mut CachedPlanSource,
) -> Option<Vec<Statement>> {
    let mut sources = Vec::new();
    // SAFETY: the caller's guarantee. The table's entries are statements, and the scan runs to its end.
    unsafe {
        if !unnamed_source.is_null() {
            sources.push((CString::default(), unnamed_source));
        }
        if !prepared_queries.is_null() {
            let mut scan = pg_sys::HASH_SEQ_STATUS::default();
            pg_sys::hash_seq_init(&mut scan, prepared_queries);
            while let Some(entry) =
                (pg_sys::hash_seq_search(&mut scan).cast::<pg_sys::PreparedStatement>()).as_ref()
            {
                sources.push((copy_string(entry.stmt_name.as_ptr()), entry.plansource));
            }
        }
        sources.sort();
        (sources.into_iter())
            .map(|(name, source)| read_statement(name, source))
            .collect()
    }
}

/// # Safety
/// `pointer` must be valid.
unsafe fn read_statement(name: CString, pointer: *mut CachedPlanSource) -> Option<Statement> {
    // SAFETY: the caller's guarantee. Each array has its stated length.
    CONTEXTS.with_borrow(|contexts| unsafe {
        let (source, context) = (&*pointer, contexts.get(&pointer)?);
        let read_column = |attribute: &pg_sys::FormData_pg_attribute| Column {
            name: copy_string(attribute.attname.data.as_ptr()),
            type_oid: attribute.atttypid.to_u32(),
            type_modifier: attribute.atttypmod,
            collation_oid: attribute.attcollation.to_u32(),
            length: attribute.attlen,
            is_by_value: attribute.attbyval,
            alignment: attribute.attalign as u8,
            storage: attribute.attstorage as u8,
        };
        let conditions = context.restored_conditions.clone().or_else(|| {
            source.is_valid.then(|| AnalysisConditions {
                schema_oids: list_schema_oids(source.search_path),
                row_security: (source.dependsOnRLS)
                    .then_some((source.rewriteRoleId.to_u32(), source.rewriteRowSecurity)),
            })
        });
        Some(Statement {
            name,
            query: copy_string(source.query_string),
            parameter_types: (0..source.num_params as usize)
                .map(|index| (*source.param_types.add(index)).to_u32())
                .collect(),
            columns: source.resultDesc.as_ref().map(|descriptor| {
                let attributes = descriptor.attrs.as_slice(descriptor.natts as usize);
                attributes.iter().map(read_column).collect()
            }),
            has_fixed_columns: source.fixed_result,
            uses_standard_strings: context.uses_standard_strings,
            analysis_settings: match conditions {
                Some(_) => context.analysis_settings.clone(),
                None => Vec::new(),
            },
            analysis_conditions: conditions.unwrap_or_default(),
        })
    })
}

/// # Safety
/// A transaction must be open, and `unnamed_source` must point to PostgreSQL's variable, which is null.
pub(super) unsafe fn create_statements(
    statements: &[Statement],
    unnamed_source: *mut *mut CachedPlanSource,
) {
    for statement in statements {
        // SAFETY: the caller's guarantee.
        unsafe {
            let source = create_statement(statement);
            if statement.name.is_empty() {
                pg_sys::SaveCachedPlan(source);
                *unnamed_source = source;
            } else {
                pg_sys::StorePreparedStatement(statement.name.as_ptr(), source, false);
            }
        }
    }
}

/// Returns null for an empty query. The client has already had the checks and warnings of backslashes.
fn parse_query(statement: &Statement) -> *mut pg_sys::RawStmt {
    // SAFETY: the variables belong to this thread, and are restored also after an error.
    unsafe {
        let replace_options = |(is_standard, is_warned, quote)| {
            (
                (&raw mut pg_sys::standard_conforming_strings).replace(is_standard),
                (&raw mut pg_sys::escape_string_warning).replace(is_warned),
                (&raw mut pg_sys::backslash_quote).replace(quote),
            )
        };
        let quote = pg_sys::BackslashQuoteType::BACKSLASH_QUOTE_ON as c_int;
        let previous_options = replace_options((statement.uses_standard_strings, false, quote));
        scopeguard::defer! { replace_options(previous_options); }
        let trees = PgList::from_pg(pg_sys::pg_parse_query(statement.query.as_ptr()));
        trees.head().unwrap_or(null_mut())
    }
}

/// # Safety
/// A transaction must be open.
unsafe fn create_statement(statement: &Statement) -> *mut CachedPlanSource {
    let (tree, query) = (parse_query(statement), statement.query.as_ptr());
    let mut types = Vec::from_iter(statement.parameter_types.iter().copied().map(Oid::from_u32));
    let (types, type_count) = (types.as_mut_ptr(), types.len() as c_int);
    // SAFETY: the caller's guarantee. Each part is allocated in the context in which PostgreSQL keeps it.
    unsafe {
        let tag = match tree.as_ref() {
            Some(tree) => pg_sys::CreateCommandTag(tree.stmt),
            None => pg_sys::CommandTag::CMDTAG_UNKNOWN,
        };
        let source = pg_sys::CreateCachedPlan(tree, query, tag);
        pg_sys::CompleteCachedPlan(
            source,
            null_mut(),
            null_mut(),
            types,
            type_count,
            None,
            null_mut(),
            pg_sys::CURSOR_OPT_PARALLEL_OK as c_int,
            statement.has_fixed_columns,
        );
        if !tree.is_null() && pg_sys::stmt_requires_parse_analysis(tree) {
            (*source).is_valid = false;
        } else if !tree.is_null() {
            // PostgreSQL never analyzes a utility statement again. Its analysis only wraps the tree.
            let queries = pg_sys::pg_analyze_and_rewrite_fixedparams(
                tree,
                query,
                types,
                type_count,
                null_mut(),
            );
            (*source).query_list = PgMemoryContexts::For((*source).query_context)
                .switch_to(|_| pg_sys::copyObjectImpl(queries.cast()).cast());
        }
        if let Some(columns) = &statement.columns {
            (*source).resultDesc =
                PgMemoryContexts::For((*source).context).switch_to(|_| build_descriptor(columns));
        }
        let context = ParseContext {
            uses_standard_strings: statement.uses_standard_strings,
            analysis_settings: statement.analysis_settings.clone(),
            restored_conditions: Some(statement.analysis_conditions.clone()),
            nesting_level: None,
        };
        insert_context(source, context);
        source
    }
}

/// It reads no catalog, because a column's type can have been dropped.
fn build_descriptor(columns: &[Column]) -> pg_sys::TupleDesc {
    // SAFETY: the descriptor has room for each attribute, and each name is a C string.
    unsafe {
        let descriptor = pg_sys::CreateTemplateTupleDesc(columns.len() as c_int);
        for (index, column) in columns.iter().enumerate() {
            let mut attribute = pg_sys::FormData_pg_attribute {
                attnum: index as i16 + 1,
                atttypid: column.type_oid.into(),
                atttypmod: column.type_modifier,
                attcollation: column.collation_oid.into(),
                attlen: column.length,
                attbyval: column.is_by_value,
                attalign: column.alignment as _,
                attstorage: column.storage as _,
                attcacheoff: -1,
                attislocal: true,
                ..Default::default()
            };
            pg_sys::namestrcpy(&mut attribute.attname, column.name.as_ptr());
            (*descriptor).attrs.as_mut_ptr().add(index).write(attribute);
        }
        descriptor
    }
}
