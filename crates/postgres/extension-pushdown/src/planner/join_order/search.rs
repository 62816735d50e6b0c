//! The search for the cheapest join tree of a graph.

use std::rc::Rc;

use lakeshared_plan::JoinKind;
use pgrx::pg_sys;

use super::cost::{Estimate, Matching, estimate_join};
use super::graph::{Dependency, Edge, EquivalenceClass, JoinGraph, Member, NodeSet, iterate_nodes};
use super::{Optimizer, apply_predicates, match_conditions};
use crate::node_builders::build_comparison;
use crate::source::{Condition, Input, KeyOperand, Source};

/// The exhaustive search considers 3^n splits.
const MAX_EXHAUSTIVE_NODE_COUNT: usize = 10;

/// A join tree for `nodes`.
struct Tree {
    nodes: NodeSet,
    estimate: Estimate,
    inputs: Option<[Rc<Tree>; 2]>,
}

/// Returns the cheapest join tree that the search finds.
pub fn search_join_order(graph: &JoinGraph, optimizer: &Optimizer) -> Source {
    let leaves: Vec<_> = (graph.nodes.iter().enumerate())
        .map(|(index, node)| {
            Rc::new(Tree {
                nodes: 1 << index,
                estimate: optimizer.get_estimate(&node.source),
                inputs: None,
            })
        })
        .collect();
    let tree = (leaves.len() <= MAX_EXHAUSTIVE_NODE_COUNT)
        .then(|| graph.search_exhaustively(&leaves))
        .flatten();
    graph.build_source(
        &tree.unwrap_or_else(|| graph.search_greedily(leaves)),
        optimizer,
    )
}

/// Returns the member in `nodes` with the fewest values, to which a join has limited the others.
fn find_member(class: &EquivalenceClass, nodes: NodeSet) -> Option<&Member> {
    (class.members.iter())
        .filter(|member| nodes >> member.node_index & 1 == 1)
        .min_by(|left, right| left.distinct_count.total_cmp(&right.distinct_count))
}

impl JoinGraph {
    /// Returns `None` if the graph needs a cross join.
    fn search_exhaustively(&self, leaves: &[Rc<Tree>]) -> Option<Rc<Tree>> {
        let mut best_trees: Vec<Option<Rc<Tree>>> = vec![None; 1 << leaves.len()];
        for leaf in leaves {
            best_trees[leaf.nodes as usize] = Some(leaf.clone());
        }
        for nodes in (1..best_trees.len()).filter(|nodes| !nodes.is_power_of_two()) {
            let subsets = std::iter::successors(Some(nodes), |subset| {
                Some((subset - 1) & nodes).filter(|&next| next != 0)
            });
            let best_tree = (subsets.skip(1))
                .filter_map(|left| {
                    let (left, right) = (
                        best_trees[left].as_ref()?,
                        best_trees[nodes - left].as_ref()?,
                    );
                    self.join_trees(left, right, false)
                })
                .min_by(|left, right| left.estimate.cost.total_cmp(&right.estimate.cost));
            best_trees[nodes] = best_tree.map(Rc::new);
        }
        best_trees.pop().flatten()
    }

    /// Repeatedly makes the join that adds the fewest rows to its larger input.
    fn search_greedily(&self, mut trees: Vec<Rc<Tree>>) -> Rc<Tree> {
        let get_growth = |tree: &Tree| {
            let inputs = tree.inputs.iter().flatten();
            tree.estimate.row_count
                / inputs
                    .map(|input| input.estimate.row_count)
                    .fold(1.0, f64::max)
        };
        while trees.len() > 1 {
            let find_best_join = |allows_cross_join| {
                (trees.iter())
                    .flat_map(|left| trees.iter().map(move |right| (left, right)))
                    .filter_map(|(left, right)| self.join_trees(left, right, allows_cross_join))
                    .min_by(|left, right| get_growth(left).total_cmp(&get_growth(right)))
            };
            let tree = find_best_join(false).or_else(|| find_best_join(true));
            let tree = tree.expect("a dependent node requires only earlier nodes");
            trees.retain(|input| input.nodes & tree.nodes == 0);
            trees.push(Rc::new(tree));
        }
        trees.remove(0)
    }

    fn get_dependency(&self, nodes: NodeSet) -> Option<&Dependency> {
        let node = &self.nodes[nodes.trailing_zeros() as usize];
        node.dependency.as_ref().filter(|_| nodes.is_power_of_two())
    }

    /// Returns the edges that first apply at the join of `left` and `right`.
    fn list_edges(&self, left: NodeSet, right: NodeSet) -> impl Iterator<Item = &Edge> {
        let is_applied = move |edge: &Edge, nodes: NodeSet| {
            edge.required_nodes & !nodes == 0 && self.get_dependency(nodes).is_none()
        };
        (self.edges.iter()).filter(move |edge| {
            is_applied(edge, left | right) && !is_applied(edge, left) && !is_applied(edge, right)
        })
    }

    /// Returns `None` if the join is invalid, or is the mirror image of another one.
    fn join_trees(
        &self,
        left: &Rc<Tree>,
        right: &Rc<Tree>,
        allows_cross_join: bool,
    ) -> Option<Tree> {
        if self.get_dependency(left.nodes).is_some() {
            return None;
        }
        let edges = self.list_edges(left.nodes, right.nodes);
        let estimate = match self.get_dependency(right.nodes) {
            Some(dependency) if dependency.required_nodes & !left.nodes == 0 => {
                let right_indexes =
                    &self.nodes[right.nodes.trailing_zeros() as usize].range_indexes;
                let matching = match_conditions(
                    &dependency.conditions,
                    right_indexes,
                    right.estimate.row_count,
                );
                let (mut estimate, _) =
                    estimate_join(dependency.kind, &left.estimate, &right.estimate, &matching);
                edges.for_each(|edge| estimate.row_count *= edge.condition.selectivity);
                estimate.row_count = estimate.row_count.max(1.0);
                estimate
            }
            None if left.nodes < right.nodes => {
                let matching = self.match_inner_join(left.nodes, right.nodes);
                if !allows_cross_join && matching.key_count == 0 && edges.count() == 0 {
                    return None;
                }
                estimate_join(JoinKind::Inner, &left.estimate, &right.estimate, &matching).0
            }
            _ => return None,
        };
        Some(Tree {
            nodes: left.nodes | right.nodes,
            estimate,
            inputs: Some([left.clone(), right.clone()]),
        })
    }

    fn match_inner_join(&self, left: NodeSet, right: NodeSet) -> Matching {
        let mut matching = Matching::ALL_PAIRS;
        let (mut common_nodes, mut max_distinct_count) = (NodeSet::MAX, 1.0_f64);
        for class in self.classes.iter().filter(|class| class.nodes & left != 0) {
            if let (Some(left), Some(right)) = (find_member(class, left), find_member(class, right))
            {
                matching.add_key(left.distinct_count, right.distinct_count, f64::INFINITY);
                common_nodes &= class.nodes;
                max_distinct_count = max_distinct_count
                    .max(left.distinct_count)
                    .max(right.distinct_count);
            }
        }
        // The columns of a composite foreign key are not independent: together they have at most as
        // many values as the smaller table has rows.
        if matching.key_count > 1 && common_nodes & left != 0 && common_nodes & right != 0 {
            let sizes = iterate_nodes(common_nodes & (left | right))
                .map(|index| self.get_unfiltered_size(index));
            let distinct_count = sizes.fold(f64::INFINITY, f64::min).max(max_distinct_count);
            matching.key_selectivity = matching.key_selectivity.max(1.0 / distinct_count);
        }
        for edge in self.list_edges(left, right) {
            let is_split = |[first, second]: [NodeSet; 2]| {
                (first & right == 0 && second & left == 0)
                    || (first & left == 0 && second & right == 0)
            };
            match &edge.condition.key_operands {
                Some([first, second]) if edge.operand_nodes.is_some_and(is_split) => {
                    matching.add_key(first.distinct_count, second.distinct_count, f64::INFINITY);
                }
                _ => matching.selectivity *= edge.condition.selectivity,
            }
        }
        matching
    }

    fn get_unfiltered_size(&self, node_index: usize) -> f64 {
        let source = &self.nodes[node_index].source;
        match &source.input {
            Input::Table(table) => table.tuple_count,
            _ => source.row_count,
        }
    }

    fn build_source(&self, tree: &Tree, optimizer: &Optimizer) -> Source {
        let Some([left, right]) = &tree.inputs else {
            let source = self.nodes[tree.nodes.trailing_zeros() as usize]
                .source
                .clone();
            let edges = (self.edges.iter()).filter(|edge| {
                edge.required_nodes == tree.nodes && self.get_dependency(tree.nodes).is_none()
            });
            return apply_predicates(source, edges.map(|edge| &edge.condition));
        };
        let inputs = [left, right].map(|input| self.build_source(input, optimizer));
        let edges = (self.list_edges(left.nodes, right.nodes)).map(|edge| edge.condition.clone());
        let (kind, conditions, predicates) = match self.get_dependency(right.nodes) {
            Some(dependency) => (
                dependency.kind,
                dependency.conditions.clone(),
                edges.collect(),
            ),
            None => {
                let keys = (self.classes.iter())
                    .filter_map(|class| build_key(class, left.nodes, right.nodes));
                (JoinKind::Inner, keys.chain(edges).collect(), Vec::new())
            }
        };
        Source {
            predicates,
            row_count: tree.estimate.row_count,
            ..optimizer.build_join(kind, inputs, conditions)
        }
    }
}

fn build_key(class: &EquivalenceClass, left: NodeSet, right: NodeSet) -> Option<Condition> {
    let members = [find_member(class, left)?, find_member(class, right)?];
    let model = class.model.clause.downcast::<pg_sys::OpExpr>()?;
    let clause = build_comparison(
        model.opno,
        members.map(|member| member.operand),
        model.inputcollid,
    );
    Some(Condition {
        clause,
        range_indexes: clause.list_range_indexes(),
        key_operands: Some(members.map(|member| KeyOperand {
            range_indexes: member.operand.list_range_indexes(),
            distinct_count: member.distinct_count,
        })),
        ..class.model
    })
}
