//! Constructors for PostgreSQL expressions.

use std::ffi::{CStr, CString};

use pgrx::IntoDatum;
use pgrx::pg_sys::{self, BoolExprType, List, NodeTag, Oid};

use crate::nodes::{Expr, Pointer, build_list};

fn allocate_expression<T>(node: T) -> Expr {
    // SAFETY: The callers pass complete expression nodes.
    unsafe { Expr::new(Pointer::allocate(node).as_ptr()) }
}

pub fn build_expression_list(expressions: &[Expr]) -> *mut List {
    build_list(expressions.iter().map(|node| node.as_ptr::<pg_sys::Node>()))
}

/// Returns a column with the type, type modifier and collation of `model`.
pub fn build_var(range_index: i32, column_index: usize, model: Expr) -> Expr {
    let number = column_index as pg_sys::AttrNumber + 1;
    // SAFETY: `model` is an expression.
    unsafe {
        let type_oid = pg_sys::exprType(model.as_ptr());
        let modifier = pg_sys::exprTypmod(model.as_ptr());
        let collation = model.get_collation();
        Expr::new(pg_sys::makeVar(
            range_index,
            number,
            type_oid,
            modifier,
            collation,
            0,
        ))
    }
}

pub fn build_null_boolean() -> Expr {
    // SAFETY: The function returns a constant.
    unsafe { Expr::new(pg_sys::makeBoolConst(false, true)) }
}

/// Returns a constant with the type of `model`.
///
/// # Safety
/// `value` must be NULL (`None`) or a datum of that type.
pub unsafe fn build_constant(model: Expr, value: Option<pg_sys::Datum>) -> Expr {
    // SAFETY: `model` is an expression, and the caller guarantees the value.
    unsafe {
        let type_oid = pg_sys::exprType(model.as_ptr());
        let constant = pg_sys::makeNullConst(type_oid, -1, model.get_collation());
        if let Some(value) = value {
            ((*constant).constvalue, (*constant).constisnull) = (value, false);
        }
        Expr::new(constant)
    }
}

pub fn build_logical_operator(operator: BoolExprType::Type, operands: &[Expr]) -> Expr {
    // SAFETY: The list holds expressions.
    unsafe {
        Expr::new(pg_sys::makeBoolExpr(
            operator,
            build_expression_list(operands),
            -1,
        ))
    }
}

pub fn build_null_test(operand: Expr) -> Expr {
    let mut test = pg_sys::NullTest {
        arg: operand.as_ptr(),
        nulltesttype: pg_sys::NullTestType::IS_NULL,
        ..pg_sys::NullTest::default()
    };
    test.xpr.type_ = NodeTag::T_NullTest;
    allocate_expression(test)
}

/// Returns `CASE WHEN marker IS NULL THEN NULL ELSE value END`.
pub fn build_null_propagation(marker: Expr, value: Expr) -> Expr {
    // SAFETY: The constant is NULL.
    let null = unsafe { build_constant(value, None) };
    build_case(&[(build_null_test(marker), null)], value)
}

/// Each of `branches` is a condition and a result with the type of `otherwise`.
pub fn build_case(branches: &[(Expr, Expr)], otherwise: Expr) -> Expr {
    let build_branch = |(condition, result): &(Expr, Expr)| {
        let mut branch = pg_sys::CaseWhen {
            expr: condition.as_ptr(),
            result: result.as_ptr(),
            ..pg_sys::CaseWhen::default()
        };
        branch.xpr.type_ = NodeTag::T_CaseWhen;
        allocate_expression(branch)
    };
    let mut case = pg_sys::CaseExpr {
        // SAFETY: `otherwise` is an expression.
        casetype: unsafe { pg_sys::exprType(otherwise.as_ptr()) },
        casecollid: otherwise.get_collation(),
        args: build_expression_list(&Vec::from_iter(branches.iter().map(build_branch))),
        defresult: otherwise.as_ptr(),
        ..pg_sys::CaseExpr::default()
    };
    case.xpr.type_ = NodeTag::T_CaseExpr;
    allocate_expression(case)
}

pub fn build_literal<T: IntoDatum>(value: T) -> Expr {
    // SAFETY: The datum has the type of the model.
    unsafe {
        let model = pg_sys::makeNullConst(T::type_oid(), -1, Oid::INVALID);
        build_constant(Expr::new(model), value.into_datum())
    }
}

/// Returns a call of a function that ignores the collation of its arguments.
pub fn build_function_call(function_oid: u32, result_type: Oid, arguments: &[Expr]) -> Expr {
    // SAFETY: The list holds expressions.
    unsafe {
        Expr::new(pg_sys::makeFuncExpr(
            function_oid.into(),
            result_type,
            build_expression_list(arguments),
            pg_sys::get_typcollation(result_type),
            Oid::INVALID,
            pg_sys::CoercionForm::COERCE_EXPLICIT_CALL,
        ))
    }
}

/// Returns the `text` that the output function of its type gives for `operand`.
pub fn build_output_cast(operand: Expr) -> Expr {
    let mut cast = pg_sys::CoerceViaIO {
        arg: operand.as_ptr(),
        resulttype: pg_sys::TEXTOID,
        resultcollid: pg_sys::DEFAULT_COLLATION_OID,
        ..pg_sys::CoerceViaIO::default()
    };
    cast.xpr.type_ = NodeTag::T_CoerceViaIO;
    allocate_expression(cast)
}

/// Returns a node with the value of `key` that equals only the label of the same `key_index`. It is a
/// placeholder without relations, which PostgreSQL never creates.
pub fn build_key_label(key: Expr, key_index: usize) -> Expr {
    let mut label = pg_sys::PlaceHolderVar {
        phexpr: key.as_ptr(),
        phid: u32::MAX - key_index as u32,
        ..pg_sys::PlaceHolderVar::default()
    };
    label.xpr.type_ = NodeTag::T_PlaceHolderVar;
    allocate_expression(label)
}

/// Returns the key of `node`, if that is a result of [`build_key_label`].
pub fn find_labeled_key(node: Expr) -> Option<Expr> {
    let label = node.downcast::<pg_sys::PlaceHolderVar>()?;
    // SAFETY: A placeholder has an expression.
    (label.phrels.is_null() && label.phid > i32::MAX as u32)
        .then(|| unsafe { Expr::new(label.phexpr) })
}

/// Returns a node that stands for the array of the rows of `call`, if their type has an array type. It is
/// a call of a set-returning function without `funcretset`, which PostgreSQL never creates.
pub fn build_array_call(call: pg_sys::FuncExpr) -> Option<Expr> {
    // SAFETY: The function looks the type up in the system cache.
    let funcresulttype = unsafe { pg_sys::get_array_type(call.funcresulttype) };
    (call.funcretset && funcresulttype != Oid::INVALID).then(|| {
        allocate_expression(pg_sys::FuncExpr {
            funcresulttype,
            funcretset: false,
            ..call
        })
    })
}

/// Returns the original call, if `node` is a result of [`build_array_call`].
pub fn find_set_call(node: Expr) -> Option<Expr> {
    let call = node.downcast::<pg_sys::FuncExpr>()?;
    // SAFETY: The functions read the system cache.
    unsafe {
        (!call.funcretset && pg_sys::get_func_retset(call.funcid)).then(|| {
            let funcresulttype = pg_sys::get_element_type(call.funcresulttype);
            allocate_expression(pg_sys::FuncExpr {
                funcresulttype,
                funcretset: true,
                ..call
            })
        })
    }
}

/// Returns `COALESCE(count, 0)` for an `int8`.
pub fn build_count_or_zero(count: Expr) -> Expr {
    // SAFETY: `int8` is passed by value.
    let zero = unsafe { build_constant(count, Some(pg_sys::Datum::from(0))) };
    build_coalesce(count, zero)
}

pub fn build_coalesce(value: Expr, default: Expr) -> Expr {
    let mut coalesce = pg_sys::CoalesceExpr {
        coalescetype: value.get_base_type(),
        coalescecollid: value.get_collation(),
        args: build_expression_list(&[value, default]),
        ..pg_sys::CoalesceExpr::default()
    };
    coalesce.xpr.type_ = NodeTag::T_CoalesceExpr;
    allocate_expression(coalesce)
}

pub fn build_comparison(operator_oid: Oid, [left, right]: [Expr; 2], collation: Oid) -> Expr {
    // SAFETY: The operands are expressions.
    unsafe {
        let (left, right) = (left.as_ptr(), right.as_ptr());
        let (result_type, no_collation) = (pg_sys::BOOLOID, pg_sys::InvalidOid);
        Expr::new(pg_sys::make_opclause(
            operator_oid,
            result_type,
            false,
            left,
            right,
            no_collation,
            collation,
        ))
    }
}

/// Returns a call of an aggregate that returns `int8`.
pub fn build_aggregate(function_oid: Oid, argument: Option<Expr>) -> Expr {
    let mut call = pg_sys::Aggref {
        aggfnoid: function_oid,
        aggtype: pg_sys::INT8OID,
        aggstar: argument.is_none(),
        aggkind: b'n' as std::ffi::c_char,
        ..pg_sys::Aggref::default()
    };
    if let Some(argument) = argument {
        // SAFETY: `argument` is an expression, and the list of types starts empty.
        unsafe {
            call.aggargtypes = pg_sys::lappend_oid(call.aggargtypes, argument.get_base_type());
            call.args = build_list([pg_sys::makeTargetEntry(
                argument.as_ptr(),
                1,
                std::ptr::null_mut(),
                false,
            )]);
        }
    }
    call.xpr.type_ = NodeTag::T_Aggref;
    allocate_expression(call)
}

/// Returns the built-in `max` or `min` of `argument`, if its type has one.
pub fn build_extreme(argument: Expr, is_maximum: bool) -> Option<Expr> {
    let type_oid = argument.get_base_type();
    let name = build_name_list([c"pg_catalog", if is_maximum { c"max" } else { c"min" }]);
    // SAFETY: The lookup reads one argument type.
    let function_oid = unsafe { pg_sys::LookupFuncName(name, 1, &type_oid, true) };
    let call = pg_sys::Aggref {
        aggtype: type_oid,
        aggcollid: argument.get_collation(),
        inputcollid: argument.get_collation(),
        ..build_aggregate(function_oid, Some(argument)).downcast()?
    };
    (function_oid != pg_sys::InvalidOid).then(|| allocate_expression(call))
}

/// Copies `text` into the current memory context.
pub fn copy_string(text: &str) -> *mut std::ffi::c_char {
    let text = CString::new(text.replace('\0', "")).expect("the text has no NUL");
    // SAFETY: The argument is a C string.
    unsafe { pg_sys::pstrdup(text.as_ptr()) }
}

/// Returns a list of `String` nodes.
pub fn build_name_list<'a>(names: impl IntoIterator<Item = &'a CStr>) -> *mut List {
    // SAFETY: The node takes ownership of the copy.
    build_list(
        (names.into_iter())
            .map(|name| unsafe { pg_sys::makeString(pg_sys::pstrdup(name.as_ptr())) }),
    )
}

/// Returns the executor parameter with the ID `index`.
pub fn build_parameter(index: usize, type_oid: Oid) -> Expr {
    let parameter = Pointer::allocate(pg_sys::Param {
        xpr: pg_sys::Expr {
            type_: NodeTag::T_Param,
        },
        paramkind: pg_sys::ParamKind::PARAM_EXEC,
        paramid: index as i32,
        paramtype: type_oid,
        paramtypmod: -1,
        ..Default::default()
    });
    // SAFETY: A parameter is an expression.
    unsafe { Expr::new(parameter.as_ptr()) }
}
