//! Access to PostgreSQL's planner and executor structures.

use std::ffi::{CStr, CString, c_void};

use std::ptr::{self, NonNull};

pub use lakeshared_extension_pages::text::read_c_string;
use pgrx::pg_sys::{List, NodeTag, Oid};
use pgrx::prelude::*;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A structure in a PostgreSQL memory context that outlives the current planner or executor run.
///
/// The pointers in its fields are null or valid for the same time, which the `unsafe` blocks of
/// this crate rely on when they follow a field or pass it to PostgreSQL.
///
/// It never gives a reference, since PostgreSQL changes the structure through its own pointers.
/// [`Pointer::read`] copies, and a write goes through [`Pointer::as_ptr`].
#[repr(transparent)]
pub struct Pointer<T>(NonNull<T>);

impl<T> Pointer<T> {
    /// # Safety
    /// `pointer` must be null or meet the invariant of the type.
    pub unsafe fn from_nullable(pointer: *mut T) -> Option<Pointer<T>> {
        NonNull::new(pointer).map(Pointer)
    }

    /// # Safety
    /// `pointer` must meet the invariant of the type.
    pub unsafe fn new(pointer: *mut T) -> Pointer<T> {
        Pointer(NonNull::new(pointer).expect("PostgreSQL passed a null pointer"))
    }

    /// Moves `value` into the current memory context. It is never dropped.
    pub fn allocate(value: T) -> Pointer<T> {
        // SAFETY: `palloc` returns enough memory, aligned for every PostgreSQL structure.
        unsafe {
            let pointer = pg_sys::palloc(size_of::<T>()).cast::<T>();
            pointer.write(value);
            Pointer::new(pointer)
        }
    }

    pub fn as_ptr(self) -> *mut T {
        self.0.as_ptr()
    }

    /// Returns a copy of the structure. The compiler loads only the fields that are used.
    #[inline(always)]
    pub fn read(self) -> T
    where
        T: Copy,
    {
        // SAFETY: See the invariant of the type. A backend has one thread.
        unsafe { self.0.read() }
    }
}

impl<T> Clone for Pointer<T> {
    fn clone(&self) -> Pointer<T> {
        *self
    }
}

impl<T> Copy for Pointer<T> {}

/// # Safety
/// `list` must be empty or hold pointers to `T` that meet the invariant of [`Pointer`].
pub unsafe fn read_list<T>(list: *mut List) -> Vec<Pointer<T>> {
    // SAFETY: The caller guarantees the element type.
    unsafe {
        (read_cells(list).iter())
            .map(|cell| Pointer::new(cell.ptr_value.cast()))
            .collect()
    }
}

/// # Safety
/// `list` must be null or a list that does not change while the result is used.
pub unsafe fn read_cells<'a>(list: *mut List) -> &'a [pg_sys::ListCell] {
    // SAFETY: A list has `length` cells.
    unsafe {
        list.as_ref().map_or(&[], |list| {
            std::slice::from_raw_parts(list.elements, list.length as usize)
        })
    }
}

/// # Safety
/// `list` must be empty or hold expressions.
pub unsafe fn read_expressions(list: *mut List) -> Vec<Expr> {
    // SAFETY: The caller guarantees the element type.
    unsafe { read_list(list).into_iter().map(Expr).collect() }
}

/// # Safety
/// `list` must be empty or hold integers.
pub unsafe fn read_integers(list: *mut List) -> Vec<i32> {
    // SAFETY: The caller guarantees the element type.
    unsafe { read_cells(list).iter().map(|cell| cell.int_value).collect() }
}

pub fn build_list<T>(elements: impl IntoIterator<Item = *mut T>) -> *mut List {
    elements.into_iter().fold(ptr::null_mut(), |list, element| {
        // SAFETY: `lappend` stores the pointer without reading through it.
        unsafe { pg_sys::lappend(list, element.cast()) }
    })
}

pub fn get_relation_name(relation_oid: Oid) -> String {
    // SAFETY: The function returns null or a C string.
    unsafe { read_c_string(pg_sys::get_rel_name(relation_oid)) }
}

/// A node type that [`Expr::downcast`] can return.
pub trait TaggedNode: Copy {
    const TAG: NodeTag;
}

macro_rules! implement_tagged_node {
    ($($name:ident = $tag:ident),* $(,)?) => {
        $(impl TaggedNode for pg_sys::$name {
            const TAG: NodeTag = NodeTag::$tag;
        })*
    };
}

implement_tagged_node! {
    Aggref = T_Aggref,
    AlternativeSubPlan = T_AlternativeSubPlan,
    ArrayCoerceExpr = T_ArrayCoerceExpr,
    BoolExpr = T_BoolExpr,
    BooleanTest = T_BooleanTest,
    CaseExpr = T_CaseExpr,
    CoalesceExpr = T_CoalesceExpr,
    CoerceViaIO = T_CoerceViaIO,
    Const = T_Const,
    FuncExpr = T_FuncExpr,
    GroupingFunc = T_GroupingFunc,
    MinMaxExpr = T_MinMaxExpr,
    NullTest = T_NullTest,
    OpExpr = T_OpExpr,
    Param = T_Param,
    PlaceHolderVar = T_PlaceHolderVar,
    RelabelType = T_RelabelType,
    ScalarArrayOpExpr = T_ScalarArrayOpExpr,
    SubPlan = T_SubPlan,
    SubscriptingRef = T_SubscriptingRef,
    Var = T_Var,
    WindowFunc = T_WindowFunc,
}

/// A PostgreSQL expression tree. Equality is structural.
#[derive(Clone, Copy)]
pub struct Expr(Pointer<pg_sys::Node>);

impl Expr {
    /// # Safety
    /// `node` must be an expression that meets the invariant of [`Pointer`].
    pub unsafe fn new<T>(node: *mut T) -> Expr {
        // SAFETY: Every expression starts with a node tag.
        Expr(unsafe { Pointer::new(node.cast()) })
    }

    pub fn as_ptr<T>(self) -> *mut T {
        self.0.as_ptr().cast()
    }

    pub fn get_tag(self) -> NodeTag {
        self.0.read().type_
    }

    /// Returns a shallow copy of the node.
    pub fn downcast<T: TaggedNode>(self) -> Option<T> {
        // SAFETY: The tag identifies the node's type.
        (self.get_tag() == T::TAG).then(|| unsafe { self.as_ptr::<T>().read() })
    }

    /// Returns the result type, with domains resolved.
    pub fn get_base_type(self) -> Oid {
        // SAFETY: The node is an expression.
        unsafe { pg_sys::getBaseType(pg_sys::exprType(self.as_ptr())) }
    }

    pub fn get_collation(self) -> Oid {
        // SAFETY: The node is an expression.
        unsafe { pg_sys::exprCollation(self.as_ptr()) }
    }

    pub fn is_volatile(self) -> bool {
        // SAFETY: The node is an expression.
        unsafe { pg_sys::contain_volatile_functions(self.as_ptr()) }
    }

    /// Returns whether any NULL in the expression makes it NULL. PostgreSQL's own test takes the node
    /// types that it does not know, such as `JsonExpr`, to be strict.
    pub fn is_strict(self) -> bool {
        use NodeTag::*;
        let known_tags = [
            T_Var,
            T_Const,
            T_Param,
            T_OpExpr,
            T_FuncExpr,
            T_RelabelType,
            T_List,
        ];
        // SAFETY: The node is an expression.
        let has_nonstrict_call = unsafe { pg_sys::contain_nonstrict_functions(self.as_ptr()) };
        !has_nonstrict_call && !self.contains(|node| !known_tags.contains(&node.get_tag()))
    }

    /// Returns whether this is the result of a subquery or a value of an outer row.
    pub fn is_executor_parameter(self) -> bool {
        let parameter = self.downcast::<pg_sys::Param>();
        parameter.is_some_and(|parameter| parameter.paramkind != pg_sys::ParamKind::PARAM_EXTERN)
    }

    pub fn copy_tree(self) -> Expr {
        // SAFETY: The copy of an expression is an expression.
        unsafe { Expr::new(pg_sys::copyObjectImpl(self.as_ptr())) }
    }

    /// Returns the nodes directly below this one, which can be lists.
    pub fn list_children(self) -> Vec<Expr> {
        match self.get_tag() {
            NodeTag::T_Query => Vec::new(),
            _ => self.list_query_children(),
        }
    }

    /// Like [`Expr::list_children`], but also returns the clauses and subqueries of a `Query`.
    pub fn list_query_children(self) -> Vec<Expr> {
        // SAFETY: The tag selects the walker for the type of the node.
        collect_nodes(|visit, output| unsafe {
            match self.get_tag() {
                NodeTag::T_Query => pg_sys::query_tree_walker_impl(self.as_ptr(), visit, output, 0),
                _ => pg_sys::expression_tree_walker_impl(self.as_ptr(), visit, output),
            }
        })
    }

    /// Visits the tree in preorder. `visit` returns whether to descend into the node.
    pub fn walk(self, mut visit: impl FnMut(Expr) -> bool) {
        let mut stack = vec![self];
        while let Some(node) = stack.pop() {
            if visit(node) {
                stack.extend(node.list_children().into_iter().rev());
            }
        }
    }

    pub fn contains(self, mut predicate: impl FnMut(Expr) -> bool) -> bool {
        let mut is_found = false;
        self.walk(|node| {
            is_found = is_found || predicate(node);
            !is_found
        });
        is_found
    }

    /// Returns the distinct nodes that satisfy `predicate`, without those below another one.
    pub fn find_all(self, mut predicate: impl FnMut(Expr) -> bool) -> Vec<Expr> {
        let mut nodes = Vec::new();
        self.walk(|node| {
            let is_match = predicate(node);
            if is_match {
                insert_unique(&mut nodes, node);
            }
            !is_match
        });
        nodes
    }

    pub fn list_vars(self) -> Vec<Expr> {
        self.find_all(|node| node.get_tag() == NodeTag::T_Var)
    }

    /// Returns the range table indexes of the columns in the expression.
    pub fn list_range_indexes(self) -> Vec<i32> {
        let mut range_indexes = Vec::new();
        self.walk(|node| {
            if let Some(var) = node.downcast::<pg_sys::Var>() {
                insert_unique(&mut range_indexes, var.varno);
            }
            true
        });
        range_indexes
    }

    /// Returns the ID of a parameter that the executor sets.
    pub fn get_executor_parameter_id(self) -> Option<i32> {
        let parameter = self.downcast::<pg_sys::Param>()?;
        (parameter.paramkind == pg_sys::ParamKind::PARAM_EXEC).then_some(parameter.paramid)
    }

    pub fn contains_parameter(self, parameter_ids: &[i32]) -> bool {
        let is_listed = |id| parameter_ids.contains(&id);
        !parameter_ids.is_empty()
            && self.contains(|node| node.get_executor_parameter_id().is_some_and(is_listed))
    }

    /// Returns a copy in which the second expression of each pair replaces the first one. The
    /// replacements are not searched again.
    pub fn substitute(self, mut pairs: &[(Expr, Expr)]) -> Expr {
        #[pg_guard]
        unsafe extern "C-unwind" fn mutate(
            node: *mut pg_sys::Node,
            context: *mut c_void,
        ) -> *mut pg_sys::Node {
            // SAFETY: `context` points to `pairs`, and `node` is null or part of the tree.
            unsafe {
                let pairs = *context.cast::<&[(Expr, Expr)]>();
                let target = Pointer::from_nullable(node).map(Expr);
                match pairs.iter().find(|(old, _)| Some(*old) == target) {
                    Some((_, new)) => new.as_ptr(),
                    None => pg_sys::expression_tree_mutator_impl(node, Some(mutate), context),
                }
            }
        }
        // SAFETY: `mutate` gets the context that it expects, and returns an expression.
        unsafe { Expr::new(mutate(self.as_ptr(), (&raw mut pairs).cast())) }
    }

    /// Returns the operands of a binary operator.
    pub fn get_operands(self) -> Option<[Expr; 2]> {
        let operation = self.downcast::<pg_sys::OpExpr>()?;
        // SAFETY: The arguments of an operator are expressions.
        unsafe { read_expressions(operation.args) }.try_into().ok()
    }

    /// Returns whether the value is the same for all rows of one execution.
    pub fn is_runtime_constant(self) -> bool {
        // The `CaseTestExpr` in an array cast stands for an element, not for an outer operand.
        if let Some(cast) = self.downcast::<pg_sys::ArrayCoerceExpr>() {
            // SAFETY: The argument is an expression.
            return unsafe { Expr::new(cast.arg) }.is_runtime_constant() && !self.is_volatile();
        }
        let depends_on_row = self.contains(|node| {
            matches!(
                node.get_tag(),
                NodeTag::T_Var
                    | NodeTag::T_PlaceHolderVar
                    | NodeTag::T_CaseTestExpr
                    | NodeTag::T_Aggref
                    | NodeTag::T_GroupingFunc
                    | NodeTag::T_WindowFunc
                    | NodeTag::T_SubPlan
                    | NodeTag::T_AlternativeSubPlan
                    | NodeTag::T_CurrentOfExpr
            )
        });
        // SAFETY: The node is an expression.
        !depends_on_row
            && !self.is_volatile()
            && !unsafe { pg_sys::expression_returns_set(self.as_ptr()) }
    }
}

/// Returns the nodes that `walk`, one of PostgreSQL's walkers, passes to its callback.
fn collect_nodes(
    walk: impl FnOnce(pg_sys::tree_walker_callback, *mut c_void) -> bool,
) -> Vec<Expr> {
    unsafe extern "C-unwind" fn collect(node: *mut pg_sys::Node, output: *mut c_void) -> bool {
        // SAFETY: `output` is the vector below, and `node` is null or part of the tree.
        unsafe { (*output.cast::<Vec<Expr>>()).extend(Pointer::from_nullable(node).map(Expr)) };
        false
    }
    let mut nodes = Vec::new();
    walk(Some(collect), (&raw mut nodes).cast());
    nodes
}

/// Returns the expressions, lists and queries in all fields of `entry`.
pub fn list_entry_nodes(entry: Pointer<pg_sys::RangeTblEntry>) -> Vec<Expr> {
    // SAFETY: The walker accepts any range table entry.
    collect_nodes(|visit, output| unsafe {
        pg_sys::range_table_entry_walker_impl(entry.as_ptr(), visit, output, 0)
    })
}

impl PartialEq for Expr {
    fn eq(&self, other: &Expr) -> bool {
        // SAFETY: Both are nodes.
        unsafe { pg_sys::equal(self.as_ptr(), other.as_ptr()) }
    }
}

impl Serialize for Expr {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // SAFETY: `nodeToString` returns a C string.
        unsafe { CStr::from_ptr(pg_sys::nodeToString(self.as_ptr())) }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Expr {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Expr, D::Error> {
        let text = CString::deserialize(deserializer)?;
        // SAFETY: The text comes from `serialize`, so it describes an expression.
        Ok(unsafe { Expr::new(pg_sys::stringToNode(text.as_ptr())) })
    }
}

/// Appends `value` unless it is present, and returns its index.
pub fn insert_unique<T: PartialEq>(values: &mut Vec<T>, value: T) -> usize {
    let index = values.iter().position(|other| *other == value);
    index.unwrap_or_else(|| {
        values.push(value);
        values.len() - 1
    })
}

/// Allows a table of callbacks, whose name is a raw pointer, in a `static`.
pub struct SyncWrapper<T>(pub T);

// SAFETY: The tables are immutable, and their pointers refer to static data.
unsafe impl<T> Sync for SyncWrapper<T> {}

/// # Safety
/// `range_table` must be a list of range table entries.
pub unsafe fn has_security_barrier(range_table: *mut pg_sys::List) -> bool {
    // SAFETY: The caller guarantees the element type.
    let entries = unsafe { read_list::<pg_sys::RangeTblEntry>(range_table) };
    entries.iter().any(|entry| entry.read().security_barrier)
}
