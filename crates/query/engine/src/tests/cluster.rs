//! In-memory tables on simulated nodes. The tests and the `ledger` example share this file.

use std::sync::Arc;

use lakeshared_engine::{
    ExecutionContext, Fragment, FragmentOutput, FragmentRunner, Morsel, Result, StageLimits,
    TableSource, Task, execute_fragment,
};
use lakeshared_plan::{DataType, Expression, Plan, ScanColumn, TableScan};
use lakeshared_types::{ColumnDescriptor, ColumnLayout, Datum, RelationId};

/// Runs each fragment on `node_count` nodes in turn. Morsels are assigned round-robin.
pub struct Cluster<'a> {
    /// Indexed by relfilenumber.
    pub tables: &'a [Vec<Morsel>],
    pub node_count: usize,
    pub context: &'a ExecutionContext,
}

/// The morsels of the node at `index`.
pub struct NodeSource<'a> {
    pub tables: &'a [Vec<Morsel>],
    pub index: usize,
    pub node_count: usize,
}

impl TableSource for NodeSource<'_> {
    fn get_morsels(&self, scan: &TableScan, _: &[Expression]) -> Result<Vec<Morsel>> {
        let table = &self.tables[scan.relation.relfilenumber as usize];
        let select_columns = |morsel: &Morsel| Morsel {
            deferred: None,
            row_count: morsel.row_count,
            columns: scan
                .columns
                .iter()
                // The last column serves as the address.
                .map(|column| column.attribute_index.min(morsel.columns.len() - 1))
                .map(|index| Arc::clone(&morsel.columns[index]))
                .collect(),
            visibility: morsel.visibility.clone(),
        };
        let own_morsels = table.iter().skip(self.index).step_by(self.node_count);
        Ok(own_morsels.map(select_columns).collect())
    }
}

impl Cluster<'_> {
    fn get_source(&self, index: usize) -> NodeSource<'_> {
        NodeSource {
            tables: self.tables,
            index,
            node_count: self.node_count,
        }
    }
}

/// Nothing is stored on nodes, so every intermediate row passes through the coordinator.
impl FragmentRunner for Cluster<'_> {
    fn get_limits(&self) -> StageLimits {
        StageLimits::new(self.node_count, usize::MAX)
    }

    /// Node 0 is local. The messages of the other nodes are serialized.
    fn run_fragment(
        &mut self,
        fragment: &Fragment,
        sink: &mut dyn FnMut(FragmentOutput) -> Result<()>,
    ) -> Result<()> {
        execute_fragment(fragment, &self.get_source(0), self.context, sink)?;
        (1..self.node_count).try_for_each(|index| {
            let source = self.get_source(index);
            execute_fragment(&transmit(fragment), &source, self.context, &mut |output| {
                sink(transmit(&output))
            })
        })
    }

    fn run_tasks(
        &mut self,
        tasks: &[Task],
        sink: &mut dyn FnMut(FragmentOutput) -> Result<()>,
    ) -> Result<()> {
        (tasks.iter()).try_for_each(|task| {
            execute_fragment(&task.fragment, &self.get_source(0), self.context, sink)
        })
    }
}

pub fn transmit<T: serde::Serialize + serde::de::DeserializeOwned>(message: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(message).unwrap()).unwrap()
}

/// `columns` holds the attribute index and the type of each scanned column.
pub fn create_scan(
    table_index: usize,
    columns: impl IntoIterator<Item = (usize, DataType)>,
) -> Plan {
    // The engine does not read descriptors.
    let descriptor = ColumnDescriptor {
        name: String::new(),
        type_oid: 0,
        type_modifier: -1,
        layout: ColumnLayout {
            length: 8,
            alignment: 8,
            is_by_value: true,
        },
        missing_value: Datum::Null,
    };
    let create_column = |(attribute_index, data_type)| ScanColumn {
        is_unique: false,
        is_not_null: false,
        attribute_index,
        data_type,
        descriptor: descriptor.clone(),
    };
    Plan::Scan(TableScan {
        definition_hash: 0,
        toast: None,
        changes: None,
        estimates: Default::default(),
        relation: RelationId {
            tablespace: 0,
            database: 0,
            relfilenumber: table_index as u32,
        },
        columns: columns.into_iter().map(create_column).collect(),
    })
}
