//! Built-in expressions without a kernel, which PostgreSQL processes beside the scan nodes evaluate.
//!
//! Those processes have only the built-in catalogs. So an expression qualifies only if its result
//! follows from its arguments, the database's locale, `SETTING_NAMES` and the transaction's time.

use std::ffi::{CStr, CString};
use std::sync::Arc;

use lakeshared_plan::{
    Expression, FastPath, PostgresFunction, Program, ProgramBody, ScalarFunction,
};
use pgrx::pg_sys::{self, NodeTag, Oid};

use super::allowlist::get_data_type;
use super::call::build_call;
use super::locale::get_database_locale;
use super::text_output::replace_printed_enums;
use super::{Translator, Unsupported};
use crate::node_builders::{build_parameter, find_set_call};
use crate::nodes::{Expr, read_c_string, read_cells};

/// The settings on which the results of built-in functions depend, even of immutable ones.
pub const SETTING_NAMES: [&CStr; 13] = [
    c"TimeZone",
    c"timezone_abbreviations",
    c"DateStyle",
    c"IntervalStyle",
    c"extra_float_digits",
    c"bytea_output",
    c"lc_monetary",
    c"lc_numeric",
    c"lc_time",
    c"array_nulls",
    c"quote_all_identifiers",
    c"xmlbinary",
    c"xmloption",
];

/// The types whose values do not refer to catalogs. Arrays of them qualify too.
const PORTABLE_TYPES: &[Oid] = {
    use pg_sys::*;
    &[
        BOOLOID,
        BYTEAOID,
        CHAROID,
        NAMEOID,
        INT2OID,
        INT4OID,
        INT8OID,
        FLOAT4OID,
        FLOAT8OID,
        NUMERICOID,
        MONEYOID,
        TEXTOID,
        VARCHAROID,
        BPCHAROID,
        DATEOID,
        TIMEOID,
        TIMETZOID,
        TIMESTAMPOID,
        TIMESTAMPTZOID,
        INTERVALOID,
        UUIDOID,
        JSONOID,
        JSONBOID,
        JSONPATHOID,
        XMLOID,
        BITOID,
        VARBITOID,
        INETOID,
        CIDROID,
        MACADDROID,
        MACADDR8OID,
        PG_LSNOID,
        POINTOID,
        LSEGOID,
        PATHOID,
        BOXOID,
        POLYGONOID,
        LINEOID,
        CIRCLEOID,
        TSVECTOROID,
        TSQUERYOID,
        INT4RANGEOID,
        INT8RANGEOID,
        NUMRANGEOID,
        DATERANGEOID,
        TSRANGEOID,
        TSTZRANGEOID,
        INT4MULTIRANGEOID,
        INT8MULTIRANGEOID,
        NUMMULTIRANGEOID,
        DATEMULTIRANGEOID,
        TSMULTIRANGEOID,
        TSTZMULTIRANGEOID,
    ]
};

/// No collation, the database's, `pg_c_utf8`, `C`, `POSIX` and `ucs_basic`.
const PORTABLE_COLLATIONS: [u32; 6] = [0, 100, 811, 950, 951, 962];

/// The stable functions that read no catalog that a user can change, and no other session state.
const STABLE_NAME_PREFIXES: &[&str] = &[
    "age",
    "anytextcat",
    "array_to_",
    "concat",
    "convert",
    "date",
    "extract",
    "format",
    "generate_series",
    "in_range",
    "interval_pl_",
    "json_build_",
    "jsonb_build_",
    "jsonb_path_",
    "length",
    "make_timestamptz",
    "money",
    "numeric",
    "overlaps",
    "quote_",
    "row_to_json",
    "textanycat",
    "time",
    "to_char",
    "to_date",
    "to_json",
    "to_number",
    "to_timestamp",
    "xml",
];

const SETTING_FUNCTIONS: [u32; 2] = [
    pg_sys::F_CURRENT_SETTING_TEXT,
    pg_sys::F_CURRENT_SETTING_TEXT_BOOL,
];
const CLOCK_FUNCTIONS: [u32; 3] = [
    pg_sys::F_NOW,
    pg_sys::F_STATEMENT_TIMESTAMP,
    pg_sys::F_TRANSACTION_TIMESTAMP,
];

pub(super) fn is_portable_type(type_oid: Oid) -> bool {
    // SAFETY: The function reads the system cache.
    PORTABLE_TYPES.contains(&type_oid)
        || PORTABLE_TYPES.contains(&unsafe { pg_sys::get_element_type(type_oid) })
            && is_built_in(type_oid)
}

pub(super) fn is_built_in(oid: Oid) -> bool {
    oid.to_u32() < pg_sys::FirstGenbkiObjectId
}

pub(super) fn is_varlena_type(type_oid: Oid) -> bool {
    // SAFETY: The function reads the system cache.
    unsafe { pg_sys::get_typlen(type_oid) == -1 }
}

fn is_portable_function(oid: Oid) -> bool {
    // SAFETY: The functions read the system cache.
    let (name, volatility) = unsafe {
        (
            read_c_string(pg_sys::get_func_name(oid)),
            pg_sys::func_volatile(oid) as u8,
        )
    };
    let has_prefix = |prefixes: &[&str]| prefixes.iter().any(|prefix| name.starts_with(prefix));
    let uses_client_encoding = name.ends_with("send") && has_prefix(&["json", "ts", "xml"]);
    is_built_in(oid)
        && !uses_client_encoding
        && match volatility {
            // `pg_walfile_name` and others describe the server, although they are immutable.
            pg_sys::PROVOLATILE_IMMUTABLE => {
                !has_prefix(&["pg_"]) || has_prefix(&["pg_lsn", "pg_size_"])
            }
            pg_sys::PROVOLATILE_STABLE => has_prefix(STABLE_NAME_PREFIXES),
            _ => false,
        }
}

/// Returns the function of an operator or a function call.
fn find_function(node: Expr) -> Option<Oid> {
    // SAFETY: The function reads the system cache.
    let get_function = |operation: pg_sys::OpExpr| unsafe { pg_sys::get_opcode(operation.opno) };
    node.downcast()
        .map(get_function)
        .or(node.downcast::<pg_sys::FuncExpr>().map(|call| call.funcid))
}

/// Checks `node` without its children and its type.
fn is_portable_node(node: Expr) -> bool {
    use NodeTag::*;
    // SAFETY: The tag gives the type of the node. `DistinctExpr` and `NullIfExpr` are `OpExpr`.
    unsafe {
        let is_portable_operator =
            |oid| is_built_in(oid) && is_portable_function(pg_sys::get_opcode(oid));
        let is_portable = match node.get_tag() {
            T_FuncExpr => node
                .downcast::<pg_sys::FuncExpr>()
                .is_some_and(|call| !call.funcretset && is_portable_function(call.funcid)),
            T_OpExpr | T_DistinctExpr | T_NullIfExpr => {
                is_portable_operator((*node.as_ptr::<pg_sys::OpExpr>()).opno)
            }
            T_ScalarArrayOpExpr => {
                is_portable_operator((*node.as_ptr::<pg_sys::ScalarArrayOpExpr>()).opno)
            }
            // It evaluates its later operands only for some rows, so those must not raise errors.
            T_RowCompareExpr => {
                let comparison = node.as_ptr::<pg_sys::RowCompareExpr>().read();
                // `exprInputCollation` does not cover this node, which has one for each column.
                (read_cells(comparison.inputcollids).iter())
                    .all(|cell| PORTABLE_COLLATIONS.contains(&cell.oid_value.to_u32()))
                    && read_cells(comparison.opnos)
                        .iter()
                        .all(|cell| is_portable_operator(cell.oid_value))
                    && !node.contains(|child| {
                        find_function(child).is_some() || child.get_tag() == T_CoerceViaIO
                    })
            }
            T_ArrayCoerceExpr
            | T_ArrayExpr
            | T_CoerceViaIO
            | T_JsonConstructorExpr
            | T_JsonExpr
            | T_JsonIsPredicate
            | T_MinMaxExpr
            | T_RelabelType
            | T_SubscriptingRef
            | T_XmlExpr => true,
            _ => false,
        };
        is_portable
            && PORTABLE_COLLATIONS.contains(&pg_sys::exprInputCollation(node.as_ptr()).to_u32())
    }
}

/// Returns whether `expression` applies only built-in functions to built-in types. It then runs no
/// user code, has no side effect, and holds no resource except memory when it rejects a value.
pub fn is_pure_expression(expression: Expr) -> bool {
    use NodeTag::*;
    let is_session_function = |oid: Oid| {
        SETTING_FUNCTIONS.contains(&oid.to_u32()) || CLOCK_FUNCTIONS.contains(&oid.to_u32())
    };
    let is_pure_node = |node: Expr| match node.get_tag() {
        T_BoolExpr | T_BooleanTest | T_CaseExpr | T_CaseTestExpr | T_CoalesceExpr | T_List
        | T_NullTest | T_SQLValueFunction => true,
        T_Const | T_Param => {
            node.get_base_type() == pg_sys::UNKNOWNOID || is_portable_type(node.get_base_type())
        }
        _ if find_function(node).is_some_and(is_session_function) => true,
        // SAFETY: A portable node is an expression.
        _ => is_portable_node(node) && is_portable_type(unsafe { pg_sys::exprType(node.as_ptr()) }),
    };
    !expression.contains(|node| !is_pure_node(node))
}

/// Returns whether the run-time constant `node` calls a function whose errors the scan cannot catch.
pub fn has_impure_call(node: Expr) -> bool {
    use NodeTag::*;
    let is_call = |node: Expr| {
        !matches!(
            node.get_tag(),
            T_ArrayExpr | T_Const | T_List | T_Param | T_RelabelType
        )
    };
    node.contains(is_call) && !is_pure_expression(node)
}

/// Returns whether `node` is a call of a function that is not built in.
pub fn is_user_function_call(node: Expr) -> bool {
    extern "C-unwind" fn is_user_function(oid: Oid, _context: *mut std::ffi::c_void) -> bool {
        !is_built_in(oid)
    }
    // SAFETY: The function accepts any node, and the callback raises no error.
    unsafe {
        pg_sys::check_functions_in_node(node.as_ptr(), Some(is_user_function), std::ptr::null_mut())
    }
}

fn find_portable_collation(node: Expr) -> Option<Oid> {
    // SAFETY: The node is an expression.
    Some(unsafe { pg_sys::exprCollation(node.as_ptr()) })
        .filter(|oid| PORTABLE_COLLATIONS.contains(&oid.to_u32()))
}

/// Adds the subexpressions of `node` that scan nodes evaluate to `arguments`. Returns `None` if the
/// rest is not portable. Below a node that `is_closed`, PostgreSQL decides what is evaluated.
fn collect_arguments(node: Expr, is_closed: bool, arguments: &mut Vec<Expr>) -> Option<()> {
    use NodeTag::*;
    // SAFETY: The tag gives the type of the node. The function raises an error if the stack is deep.
    let coercion = unsafe {
        pg_sys::check_stack_depth();
        match node.get_tag() {
            T_ArrayCoerceExpr => (*node.as_ptr::<pg_sys::ArrayCoerceExpr>()).elemexpr,
            T_JsonConstructorExpr => (*node.as_ptr::<pg_sys::JsonConstructorExpr>()).coercion,
            _ => std::ptr::null_mut(),
        }
    };
    for child in node.list_children() {
        let is_closed = is_closed || child.as_ptr() == coercion;
        match child.get_tag() {
            T_List | T_JsonValueExpr => collect_arguments(child, is_closed, arguments)?,
            T_JsonBehavior => collect_arguments(child, true, arguments)?,
            T_RowExpr if child.get_base_type() == pg_sys::RECORDOID => {
                // A comparison of records takes the collations of their fields.
                let mut fields = child.list_children().into_iter().flat_map(|node| match node.get_tag() {
                    T_List => node.list_children(),
                    _ => vec![node],
                });
                fields.all(|field| find_portable_collation(field).is_some()).then_some(())?;
                collect_arguments(child, is_closed, arguments)?
            }
            T_Const if child.get_base_type() == pg_sys::UNKNOWNOID => {}
            _ if !is_portable_type(child.get_base_type()) => return None,
            _ if !is_closed => arguments.push(child),
            T_Const | T_CaseTestExpr
                // SAFETY: The node is an expression.
                if is_built_in(unsafe { pg_sys::exprType(child.as_ptr()) }) => {}
            _ if is_portable_node(child) => collect_arguments(child, true, arguments)?,
            _ => return None,
        }
    }
    Some(())
}

fn has_unbounded_result(function_oid: Oid) -> bool {
    // SAFETY: The function returns a C string.
    let name = unsafe { read_c_string(pg_sys::get_func_name(function_oid)) };
    [
        "array_fill",
        "factorial",
        "format",
        "lpad",
        "regexp_replace",
        "repeat",
        "replace",
        "rpad",
    ]
    .contains(&name.as_str())
}

fn find_fast_path(function_oid: Oid) -> Option<FastPath> {
    use pg_sys::*;
    Some(match function_oid.to_u32() {
        F_INT2AND | F_INT4AND | F_INT8AND => FastPath::BitAnd,
        F_INT2OR | F_INT4OR | F_INT8OR => FastPath::BitOr,
        F_DPOW | F_POW_FLOAT8_FLOAT8 | F_POWER_FLOAT8_FLOAT8 => FastPath::Power,
        F_NUMERIC_POWER | F_POW_NUMERIC_NUMERIC | F_POWER_NUMERIC_NUMERIC => FastPath::Power,
        F_SQRT_NUMERIC => FastPath::SquareRoot,
        F_LOG_NUMERIC_NUMERIC | F_NUMERIC_LOG => FastPath::Logarithm,
        F_DIV => FastPath::TruncatedQuotient,
        F_SIGN_NUMERIC => FastPath::Sign,
        F_EXP_FLOAT8 | F_EXP_NUMERIC => FastPath::Exponential,
        F_LN_FLOAT8 | F_LN_NUMERIC | F_NUMERIC_LN => FastPath::NaturalLogarithm,
        F_LOG_FLOAT8 | F_LOG10_FLOAT8 => FastPath::DecimalLogarithm,
        F_DATE_BIN_INTERVAL_TIMESTAMP_TIMESTAMP | F_DATE_BIN_INTERVAL_TIMESTAMPTZ_TIMESTAMPTZ => {
            FastPath::DateBin
        }
        F_WIDTH_BUCKET_FLOAT8_FLOAT8_FLOAT8_INT4 | F_WIDTH_BUCKET_NUMERIC_NUMERIC_NUMERIC_INT4 => {
            FastPath::WidthBucket
        }
        F_EXTRACT_TEXT_INTERVAL | F_DATE_PART_TEXT_INTERVAL => FastPath::IntervalField,
        _ => return None,
    })
}

pub(super) fn encode_expression(node: Expr) -> ProgramBody {
    // SAFETY: `nodeToString` returns a C string.
    ProgramBody::Expression(unsafe { CStr::from_ptr(pg_sys::nodeToString(node.as_ptr())) }.into())
}

/// `name` is one of [`SETTING_NAMES`].
pub fn read_setting(name: &CStr) -> CString {
    // SAFETY: Each of the settings exists and has a value, which is a C string.
    CString::from(unsafe { CStr::from_ptr(pg_sys::GetConfigOption(name.as_ptr(), false, false)) })
}

/// Returns a function without a fast path and a transaction time.
pub(super) fn describe_function(
    body: ProgramBody,
    argument_types: &[Oid],
    result_type: Oid,
) -> Result<PostgresFunction, Unsupported> {
    Ok(PostgresFunction {
        program: Program {
            body,
            type_oids: argument_types.iter().map(|oid| oid.to_u32()).collect(),
            settings: SETTING_NAMES
                .map(|name| (name.into(), read_setting(name)))
                .into(),
            transaction_time: None,
        },
        locale: get_database_locale()?,
        varlena_flags: argument_types
            .iter()
            .copied()
            .map(is_varlena_type)
            .collect(),
        result_type: get_data_type(result_type),
        has_unbounded_result: false,
        fast_path: None,
    })
}

impl Translator {
    /// Translates `node` to the scan nodes' own operators, or else to a call of PostgreSQL.
    pub(super) fn translate_with_fallback(
        &mut self,
        node: Expr,
    ) -> Result<Expression, Unsupported> {
        // A failed attempt has translated the children. Repeating it would take exponential time.
        let reason = match self
            .kernel_failures
            .iter()
            .find(|(other, _)| *other == node)
        {
            Some((_, reason)) => reason.clone(),
            None => match self.translate_node(node) {
                Err(reason) if !self.missing_values.has_failed() => {
                    self.kernel_failures.push((node, reason.clone()));
                    reason
                }
                result => return result,
            },
        };
        let node = replace_printed_enums(node).unwrap_or(node);
        let mut nodes = Vec::new();
        // SAFETY: The node is an expression.
        let is_portable =
            is_portable_node(node) && is_portable_type(unsafe { pg_sys::exprType(node.as_ptr()) });
        if !is_portable || collect_arguments(node, false, &mut nodes).is_none() {
            return Err(reason);
        }
        let arguments = self.translate_expressions(&nodes)?;
        let types: Vec<Oid> = nodes.iter().map(|node| node.get_base_type()).collect();
        let parameters = Vec::from_iter(nodes.iter().enumerate().map(|(index, &argument)| {
            let parameter = build_parameter(index, types[index]);
            let collation = find_portable_collation(argument).unwrap_or(Oid::INVALID);
            // SAFETY: The parameter is a new node.
            unsafe { pg_sys::exprSetCollation(parameter.as_ptr(), collation) };
            parameter
        }));
        let tree = node.substitute(&nodes.into_iter().zip(parameters).collect::<Vec<_>>());
        let mut function =
            describe_function(encode_expression(tree), &types, node.get_base_type())?;
        function.has_unbounded_result =
            find_set_call(node).is_some() || find_function(node).is_some_and(has_unbounded_result);
        function.fast_path = match (node.get_tag(), &types[..], node.get_base_type()) {
            (
                NodeTag::T_CoerceViaIO,
                [pg_sys::TEXTOID | pg_sys::VARCHAROID],
                pg_sys::INT2OID
                | pg_sys::INT4OID
                | pg_sys::INT8OID
                | pg_sys::NUMERICOID
                | pg_sys::FLOAT8OID,
            ) if tree.list_children()[0].get_tag() == NodeTag::T_Param => {
                Some(FastPath::ParseNumber)
            }
            _ => find_function(node).and_then(find_fast_path),
        };
        // Without the time, the plan of a conversion to text stays the same for the aggregate cache.
        let is_conversion_to_text =
            node.get_base_type() == pg_sys::TEXTOID && node.get_tag() != NodeTag::T_JsonExpr;
        // SAFETY: The node is an expression, and a transaction is open.
        function.program.transaction_time = unsafe {
            (!is_conversion_to_text && pg_sys::contain_mutable_functions(tree.as_ptr()))
                .then(|| pg_sys::GetCurrentTransactionStartTimestamp())
        };
        self.can_raise_error = true;
        Ok(build_call(
            ScalarFunction::Postgres(Arc::new(function)),
            arguments,
        ))
    }
}
