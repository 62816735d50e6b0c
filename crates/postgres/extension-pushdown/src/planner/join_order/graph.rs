//! The inputs and conditions of the joins that can be reordered.

use lakeshared_plan::JoinKind;
use pgrx::pg_sys;

use super::{Optimizer, is_reorderable};
use crate::nodes::Expr;
use crate::source::{Condition, Input, Source};

/// A set of indexes into [`JoinGraph::nodes`].
pub type NodeSet = u64;

/// The join of a node that is the right side of a left, semi, anti or mark join. It commutes with
/// inner joins and filters, so it can be applied to any set of nodes that includes `required_nodes`.
pub struct Dependency {
    pub kind: JoinKind,
    pub conditions: Vec<Condition>,
    pub required_nodes: NodeSet,
}

pub struct Node {
    /// Its own joins are optimized.
    pub source: Source,
    pub range_indexes: Vec<i32>,
    pub dependency: Option<Dependency>,
}

/// A condition on the result of all joins, which applies as soon as `required_nodes` are joined.
pub struct Edge {
    pub condition: Condition,
    pub required_nodes: NodeSet,
    /// The nodes of each operand, if the condition is a key.
    pub operand_nodes: Option<[NodeSet; 2]>,
}

pub struct Member {
    pub node_index: usize,
    pub operand: Expr,
    pub distinct_count: f64,
}

/// Expressions of different nodes that are equal, so that any two of them are a join key.
pub struct EquivalenceClass {
    pub members: Vec<Member>,
    pub nodes: NodeSet,
    /// One of the equalities. It has the operator and the collation for all pairs.
    pub model: Condition,
}

#[derive(Default)]
pub struct JoinGraph {
    pub nodes: Vec<Node>,
    /// In evaluation order.
    pub edges: Vec<Edge>,
    pub classes: Vec<EquivalenceClass>,
}

pub fn iterate_nodes(mut set: NodeSet) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (set != 0).then(|| set.trailing_zeros() as usize);
        set &= set.wrapping_sub(1);
        index
    })
}

impl JoinGraph {
    /// `source` must be reorderable with `has_fallible_condition`.
    pub fn new(source: &Source, optimizer: &Optimizer, has_fallible_condition: bool) -> JoinGraph {
        let mut graph = JoinGraph::default();
        graph.add_source(source, optimizer, has_fallible_condition);
        graph
    }

    fn find_nodes(&self, range_indexes: &[i32]) -> NodeSet {
        (self.nodes.iter().enumerate())
            .filter(|(_, node)| {
                range_indexes
                    .iter()
                    .any(|index| node.range_indexes.contains(index))
            })
            .fold(0, |set, (index, _)| set | 1 << index)
    }

    fn add_node(&mut self, source: Source, dependency: Option<Dependency>) -> NodeSet {
        self.nodes.push(Node {
            range_indexes: source.list_range_indexes(),
            source,
            dependency,
        });
        1 << (self.nodes.len() - 1)
    }

    /// Returns the nodes of `source`, and those that the predicates above its joins read.
    fn add_source(
        &mut self,
        source: &Source,
        optimizer: &Optimizer,
        has_fallible_condition: bool,
    ) -> (NodeSet, NodeSet) {
        let join = match &source.input {
            Input::Join(join) if is_reorderable(source, has_fallible_condition) => join,
            _ => return (self.add_node(optimizer.optimize_inputs(source), None), 0),
        };
        let (mut nodes, mut filtered_nodes) =
            self.add_source(&join.probe, optimizer, has_fallible_condition);
        if join.kind == JoinKind::Inner {
            let (build_nodes, build_filtered_nodes) =
                self.add_source(&join.build, optimizer, has_fallible_condition);
            nodes |= build_nodes;
            filtered_nodes |= build_filtered_nodes;
            self.add_conditions(&join.conditions, nodes, 0, true);
        } else {
            let range_indexes = join
                .conditions
                .iter()
                .map(|condition| &condition.range_indexes[..]);
            let dependency = Dependency {
                kind: join.kind,
                conditions: join.conditions.clone(),
                required_nodes: self.find_nodes(&range_indexes.collect::<Vec<_>>().concat()),
            };
            nodes |= self.add_node(optimizer.optimize_source(&join.build), Some(dependency));
        }
        (
            nodes,
            self.add_conditions(&source.predicates, nodes, filtered_nodes, false),
        )
    }

    /// Adds conditions on `nodes` that follow others on `earlier_nodes`, and returns the nodes that
    /// all of them read. One that can raise an error stays after the earlier ones, unless it is
    /// a key that PostgreSQL would also evaluate first.
    fn add_conditions(
        &mut self,
        conditions: &[Condition],
        nodes: NodeSet,
        mut earlier_nodes: NodeSet,
        allows_fallible_keys: bool,
    ) -> NodeSet {
        for condition in conditions {
            let mut condition = condition.clone();
            let mut required_nodes = match self.find_nodes(&condition.range_indexes) {
                0 => nodes,
                own_nodes => own_nodes,
            };
            if condition.can_raise_error
                && !(allows_fallible_keys && condition.key_operands.is_some())
            {
                required_nodes |= earlier_nodes;
                condition.key_operands = None;
            }
            earlier_nodes |= required_nodes;
            let operand_nodes = (condition.key_operands.as_ref()).map(|operands| {
                operands
                    .each_ref()
                    .map(|operand| self.find_nodes(&operand.range_indexes))
            });
            if operand_nodes
                .is_none_or(|operand_nodes| !self.add_equality(&condition, operand_nodes))
            {
                self.edges.push(Edge {
                    condition,
                    required_nodes,
                    operand_nodes,
                });
            }
        }
        earlier_nodes
    }

    /// Returns whether an equivalence class now stands for the key `condition`.
    fn add_equality(&mut self, condition: &Condition, operand_nodes: [NodeSet; 2]) -> bool {
        let (Some(operands), Some(statistics)) =
            (condition.clause.get_operands(), &condition.key_operands)
        else {
            return false;
        };
        let is_single_node = |set: NodeSet| {
            set.is_power_of_two()
                && self.nodes[set.trailing_zeros() as usize]
                    .dependency
                    .is_none()
        };
        if condition.can_raise_error
            || !operand_nodes.into_iter().all(is_single_node)
            || !is_transitive(operands)
        {
            return false;
        }
        let class_indexes = operands.map(|operand| {
            (self.classes.iter())
                .position(|class| class.members.iter().any(|member| member.operand == operand))
        });
        let [left_nodes, right_nodes] = [0, 1].map(|side| {
            class_indexes[side].map_or(operand_nodes[side], |index| self.classes[index].nodes)
        });
        // No join would compare two members of one node.
        if left_nodes & right_nodes != 0 {
            return class_indexes[0].is_some() && class_indexes[0] == class_indexes[1];
        }
        let mut members: Vec<_> = (0..2)
            .filter(|&side| class_indexes[side].is_none())
            .map(|side| Member {
                node_index: operand_nodes[side].trailing_zeros() as usize,
                operand: operands[side],
                distinct_count: statistics[side].distinct_count,
            })
            .collect();
        let mut merged_indexes: Vec<_> = class_indexes.into_iter().flatten().collect();
        merged_indexes.sort_unstable();
        for index in merged_indexes.into_iter().rev() {
            members.extend(self.classes.remove(index).members);
        }
        self.classes.push(EquivalenceClass {
            members,
            nodes: left_nodes | right_nodes,
            model: condition.clone(),
        });
        true
    }
}

/// Returns whether scan nodes can compare anything that equals one operand with the other one. They
/// compare values of one type in the same way in every collation that they accept for a key.
fn is_transitive(operands: [Expr; 2]) -> bool {
    let integer_types = [pg_sys::INT2OID, pg_sys::INT4OID, pg_sys::INT8OID];
    let types = operands.map(Expr::get_base_type);
    types[0] == types[1]
        || types
            .iter()
            .all(|type_oid| integer_types.contains(type_oid))
}
