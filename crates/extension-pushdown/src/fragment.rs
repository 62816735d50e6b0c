//! The part of a query that one ColumnarScan evaluates, in PostgreSQL's own expressions.
//!
//! A fragment holds nothing that can differ between executions of a cached plan. Its `Var` nodes
//! keep the range table indexes of the query level that was planned.

use lakeshared_plan::JoinKind;
use pgrx::pg_sys::{self, List, Oid};
use pgrx::{FromDatum, IntoDatum};
use serde::{Deserialize, Serialize};

use crate::nodes::{Expr, build_list, read_list};

#[derive(Clone, Serialize, Deserialize)]
pub struct TableSource {
    pub range_index: i32,
    pub relation_oid: Oid,
    /// The tables that hold the rows: the relation itself, or its partitions or inheritance
    /// children after pruning.
    pub leaf_oids: Vec<Oid>,
    /// In evaluation order.
    pub predicates: Vec<Expr>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct JoinKey {
    /// A binary operator expression.
    pub clause: Expr,
    pub is_probe_on_left: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct JoinSource {
    pub kind: JoinKind,
    /// Makes a `Left` join also keep the build rows without a match.
    pub is_full: bool,
    pub probe: Source,
    pub build: Source,
    pub keys: Vec<JoinKey>,
    /// Further conditions for a match.
    pub conditions: Vec<Expr>,
    /// Conditions on the output of an outer join.
    pub predicates: Vec<Expr>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Source {
    Table(TableSource),
    Join(Box<JoinSource>),
}

impl Source {
    pub fn contains_full_join(&self) -> bool {
        matches!(self, Source::Join(join) if join.is_full || join.probe.contains_full_join() || join.build.contains_full_join())
    }

    pub fn list_tables(&self) -> Vec<&TableSource> {
        match self {
            Source::Table(table) => vec![table],
            Source::Join(join) => [join.probe.list_tables(), join.build.list_tables()].concat(),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SortClause {
    pub key: Expr,
    pub operator_oid: Oid,
    pub has_nulls_first: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TopN {
    pub clauses: Vec<SortClause>,
    pub limit: Expr,
    pub offset: Option<Expr>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Fragment {
    pub source: Source,
    /// The columns of the scan tuple. If `is_grouped`, these are group keys and `Aggref` nodes.
    pub outputs: Vec<Expr>,
    pub is_grouped: bool,
    /// The conditions of `HAVING`, over `outputs`.
    pub group_conditions: Vec<Expr>,
    pub top_n: Option<TopN>,
    /// The subexpressions that the executor evaluates before each scan. The plan node's
    /// `custom_exprs` lists their executable forms in the same order.
    pub runtime_constants: Vec<Expr>,
    /// What was not pushed down, and why.
    pub notes: Vec<String>,
}

impl Fragment {
    pub fn new(source: Source, outputs: Vec<Expr>) -> Fragment {
        Fragment {
            source,
            outputs,
            is_grouped: false,
            group_conditions: Vec::new(),
            top_n: None,
            runtime_constants: Vec::new(),
            notes: Vec::new(),
        }
    }

    /// Returns a `custom_private` list, which PostgreSQL can copy and serialize.
    pub fn encode(&self) -> *mut List {
        let bytes = postcard::to_stdvec(self).expect("a fragment is serializable");
        let datum = bytes.into_datum().expect("a byte vector is not NULL");
        // SAFETY: The arguments describe a `bytea` datum.
        build_list([unsafe {
            pg_sys::makeConst(pg_sys::BYTEAOID, -1, Oid::INVALID, -1, datum, false, false)
        }])
    }

    /// # Safety
    /// `custom_private` must be a result of [`Fragment::encode`], or a copy of one.
    pub unsafe fn decode(custom_private: *mut List) -> Fragment {
        // SAFETY: The list holds one `bytea` constant.
        let bytes = unsafe {
            let constant = read_list::<pg_sys::Const>(custom_private)[0];
            <&[u8]>::from_datum(constant.constvalue, false).expect("the constant is not NULL")
        };
        postcard::from_bytes(bytes).expect("this library encoded the fragment")
    }
}
