//! Orders that differ from that of the stored bytes: collated text, `char(n)`, enums and intervals.

use std::ptr;

use lakeshared_plan::{DataType, Expression, OrderFunction, ScalarFunction, SortOrder};
use pgrx::pg_sys::{self, Oid};

use super::Unsupported;
use super::allowlist::is_opaque;
use super::call::build_call;
use super::expression::{build_type_error, get_expression_type};
use super::locale::get_ordering_locale;
use crate::nodes::Expr;

/// The order of a type's default operator class. `None` is the order of its `DataType`.
pub struct ValueOrder(pub Option<SortOrder>);

impl ValueOrder {
    pub fn new(operand: Expr, collation: Oid) -> Result<ValueOrder, Unsupported> {
        let type_oid = operand.get_base_type();
        Ok(ValueOrder(match get_expression_type(operand) {
            DataType::Text => {
                let locale = get_ordering_locale(collation)?;
                let ignores_trailing_spaces = type_oid == pg_sys::BPCHAROID;
                (locale.is_some() || ignores_trailing_spaces).then_some(SortOrder::Text {
                    locale,
                    ignores_trailing_spaces,
                })
            }
            _ if type_oid == pg_sys::INTERVALOID => Some(SortOrder::Interval),
            // SAFETY: The function looks the type up in the system cache.
            _ if unsafe { pg_sys::type_is_enum(type_oid) } => {
                Some(SortOrder::Enum(read_enum_ranks(type_oid)))
            }
            data_type if is_opaque(data_type) => {
                return Err(build_type_error("comparing values of", type_oid));
            }
            _ => None,
        }))
    }

    /// Returns a key that scan nodes order as PostgreSQL orders `value`.
    pub fn encode_key(&self, value: Expression) -> Expression {
        self.apply_function(OrderFunction::Encode, value)
    }

    pub fn decode_key(&self, key: Expression) -> Expression {
        self.apply_function(OrderFunction::Decode, key)
    }

    fn apply_function(&self, function: OrderFunction, operand: Expression) -> Expression {
        match &self.0 {
            Some(order) => build_call(
                ScalarFunction::Order(function, order.clone()),
                vec![operand],
            ),
            None => operand,
        }
    }
}

/// Returns each label's OID and rank, ascending by OID.
pub fn read_enum_ranks(type_oid: Oid) -> Vec<(u32, u32)> {
    let mut labels = Vec::new();
    let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    let mut key = pg_sys::ScanKeyData::default();
    // SAFETY: The key is on the first column of the index, and the tuples are those of `pg_enum`.
    unsafe {
        pg_sys::ScanKeyInit(
            &mut key,
            pg_sys::Anum_pg_enum_enumtypid as pg_sys::AttrNumber,
            pg_sys::BTEqualStrategyNumber as u16,
            pg_sys::F_OIDEQ.into(),
            type_oid.into(),
        );
        // A cached catalog snapshot can lack a label that the query's snapshot sees in a row.
        pg_sys::InvalidateCatalogSnapshot();
        let table = pg_sys::table_open(pg_sys::EnumRelationId, lock_mode);
        let index_oid = pg_sys::EnumTypIdLabelIndexId.into();
        let scan = pg_sys::systable_beginscan(table, index_oid, true, ptr::null_mut(), 1, &mut key);
        while let Some(tuple) = pg_sys::systable_getnext(scan).as_mut() {
            let label = pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_enum>(tuple);
            labels.push(((*label).oid.to_u32(), (*label).enumsortorder));
        }
        pg_sys::systable_endscan(scan);
        pg_sys::table_close(table, lock_mode);
    }
    labels.sort_by(|left, right| left.1.total_cmp(&right.1));
    let mut ranks: Vec<_> = labels.iter().map(|&(oid, _)| oid).zip(0..).collect();
    ranks.sort_unstable();
    ranks
}
