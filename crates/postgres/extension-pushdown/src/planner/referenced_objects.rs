//! The catalog objects through which a statement can call a function that its plan does not list.
//!
//! A plan has no field for an extension, so each object is a `PlanInvalItem` whose cache ID is the
//! negated OID of its catalog. PostgreSQL skips such an item, because no cache has that ID.

use pgrx::pg_sys::{self, List, NodeTag, Oid, PlanInvalItem, PlannedStmt};

use crate::nodes::{
    Expr, Pointer, build_list, insert_unique, read_cells, read_expressions, read_list,
};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
#[repr(C)]
pub struct CatalogObject {
    pub catalog_oid: Oid,
    pub oid: Oid,
}

/// Returns the items for `query`, which must not be planned yet.
pub fn build_object_items(query: Pointer<pg_sys::Query>) -> *mut List {
    build_list(find_objects(query).into_iter().map(build_item))
}

/// Stores the `items` of [`build_object_items`]. `has_run_query` means that a function has read a
/// table during planning, so that a constant may have replaced its call.
///
/// # Safety
/// `items` must be a list in the memory of `statement`.
pub unsafe fn attach_object_items(
    statement: Pointer<PlannedStmt>,
    mut items: *mut List,
    has_run_query: bool,
) {
    // SAFETY: Both lists hold `PlanInvalItem` nodes.
    unsafe {
        if has_run_query {
            let unknown_function = CatalogObject {
                catalog_oid: pg_sys::ProcedureRelationId,
                oid: Oid::INVALID,
            };
            items = pg_sys::lappend(items, build_item(unknown_function).cast());
        }
        (*statement.as_ptr()).invalItems = pg_sys::list_concat(statement.read().invalItems, items);
    }
}

pub fn list_referenced_objects(statement: Pointer<PlannedStmt>) -> Vec<CatalogObject> {
    // SAFETY: The list holds `PlanInvalItem` nodes.
    let items = unsafe { read_list::<PlanInvalItem>(statement.read().invalItems) };
    (items.into_iter().map(Pointer::read))
        .filter(|item| item.cacheId < 0)
        .map(|item| CatalogObject {
            catalog_oid: item.cacheId.unsigned_abs().into(),
            oid: item.hashValue.into(),
        })
        .collect()
}

fn build_item(object: CatalogObject) -> *mut PlanInvalItem {
    let item = Pointer::allocate(PlanInvalItem {
        type_: NodeTag::T_PlanInvalItem,
        cacheId: -(object.catalog_oid.to_u32() as i32),
        hashValue: object.oid.to_u32(),
    });
    item.as_ptr()
}

/// Returns whether the built-in function runs a query, or checks the domains in a value of any type.
fn may_run_query(function_oid: Oid) -> bool {
    use pg_sys::*;
    matches!(
        function_oid.to_u32(),
        F_JSON_POPULATE_RECORD
            | F_JSON_POPULATE_RECORDSET
            | F_JSONB_POPULATE_RECORD
            | F_JSONB_POPULATE_RECORD_VALID
            | F_JSONB_POPULATE_RECORDSET
            | F_PG_INPUT_IS_VALID
            | F_PG_INPUT_ERROR_INFO
            | F_TABLE_TO_XML..=F_DATABASE_TO_XML_AND_XMLSCHEMA
    )
}

/// Returns the types of the values that `query` creates, the operators by which it sorts or groups,
/// and its functions that [`may_run_query`]. Reading a column checks no constraint.
fn find_objects(query: Pointer<pg_sys::Query>) -> Vec<CatalogObject> {
    use NodeTag::*;
    use pg_sys::{OperatorRelationId, ProcedureRelationId, TypeRelationId};
    let mut objects = Vec::new();
    let mut add_object = |catalog_oid, oid: Oid| {
        let is_relevant = match catalog_oid {
            pg_sys::ProcedureRelationId => may_run_query(oid),
            _ => oid.to_u32() >= pg_sys::FirstNormalObjectId,
        };
        if is_relevant {
            insert_unique(&mut objects, CatalogObject { catalog_oid, oid });
        }
    };
    // SAFETY: The tag identifies the type of each node, and each list has its declared element type.
    unsafe {
        let read_oids = |list| read_cells(list).iter().map(|cell| cell.oid_value);
        let mut stack = vec![Expr::new(query.as_ptr())];
        while let Some(node) = stack.pop() {
            match node.get_tag() {
                // These are most nodes of a point query, so they skip the call of the walker.
                T_RangeTblRef | T_Var => continue,
                T_TargetEntry => {
                    stack.push(Expr::new((*node.as_ptr::<pg_sys::TargetEntry>()).expr));
                    continue;
                }
                T_Param if node.is_executor_parameter() => {}
                T_CoerceToDomain | T_CoerceViaIO | T_Const | T_JsonExpr | T_Param => {
                    add_object(TypeRelationId, pg_sys::exprType(node.as_ptr()))
                }
                T_RangeTblFunction => {
                    read_oids((*node.as_ptr::<pg_sys::RangeTblFunction>()).funccoltypes)
                        .for_each(|oid| add_object(TypeRelationId, oid))
                }
                T_TableFunc => read_oids((*node.as_ptr::<pg_sys::TableFunc>()).coltypes)
                    .for_each(|oid| add_object(TypeRelationId, oid)),
                T_RowCompareExpr => read_oids((*node.as_ptr::<pg_sys::RowCompareExpr>()).opnos)
                    .for_each(|oid| add_object(OperatorRelationId, oid)),
                T_SortGroupClause => {
                    let clause = node.as_ptr::<pg_sys::SortGroupClause>().read();
                    add_object(OperatorRelationId, clause.eqop);
                    add_object(OperatorRelationId, clause.sortop);
                }
                T_FuncExpr => add_object(
                    ProcedureRelationId,
                    (*node.as_ptr::<pg_sys::FuncExpr>()).funcid,
                ),
                // PostgreSQL's walkers omit these clauses.
                T_SetOperationStmt => stack.extend(read_expressions(
                    (*node.as_ptr::<pg_sys::SetOperationStmt>()).groupClauses,
                )),
                T_Query => {
                    let query = &*node.as_ptr::<pg_sys::Query>();
                    for clauses in [
                        query.groupClause,
                        query.windowClause,
                        query.sortClause,
                        query.distinctClause,
                    ] {
                        stack.extend(read_expressions(clauses));
                    }
                }
                _ => {}
            }
            stack.extend(node.list_query_children());
        }
    }
    objects
}
