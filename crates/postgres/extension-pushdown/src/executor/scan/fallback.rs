//! Moves a scan to the row path after a transient failure, as far as [`crate::executor::choices`] allows.

use std::collections::{HashMap, HashSet};

use lakeshared_extension_pages::to_relation_id;
use lakeshared_plan::{ScanError, is_relation_named, is_transient_refusal};
use lakeshared_types::{Lsn, RelationId};
use pgrx::pg_sys::{self, Oid, PlanState, SubPlanState};

use super::{ColumnarScan, Phase};
use crate::executor::choices::{ChoiceLog, Failure, RequiredPath, Signature, update_log};
use crate::executor::local_input::get_subplan_state;
use crate::executor::row_order::classify_subplans;
use crate::executor::{get_scan, is_columnar_scan, list_plan_inputs};
use crate::nodes::{Pointer, read_list};
use crate::translate::{
    has_only_prunable_constraints, is_prunable_condition, open_locked_relation,
};

impl ColumnarScan {
    /// Returns `None` if the row path cannot give another valid result than scan nodes.
    fn update_choice_log<T>(
        &self,
        update: impl FnOnce(&mut ChoiceLog, &Signature) -> T,
    ) -> Option<T> {
        let (lsn, signature) = self.describe_choices()?;
        Some(update_log(lsn, |log| update(log, &signature)))
    }

    /// Returns `None` like `update_choice_log`.
    fn describe_choices(&self) -> Option<(Lsn, Signature)> {
        let mut signature = Signature::new(&self.fragment, self.is_order_visible);
        let lsn: Lsn = *self
            .lsn
            .as_ref()
            .ok()
            .filter(|_| signature.has_operator())?;
        if let Some(relations) = &self.attempts.scanned_relations {
            let leaves = self.get_leaf_relations();
            signature.retain_tables(|oid| relations.contains(&leaves[&oid]));
        }
        for &oid in &self.replaced_table_oids {
            signature.remove_unidentified_operators(oid);
        }
        signature.has_incomplete_pruning = self.may_prune_less_than_planner(&signature);
        Some((lsn, signature))
    }

    fn may_prune_less_than_planner(&self, signature: &Signature) -> bool {
        let constants = &self.fragment.runtime_constants;
        let has_unprunable_leaf = || {
            !(signature
                .list_grouped_tables()
                .all(has_only_prunable_constraints)
                && (self.fragment.source.list_conditions().iter())
                    .all(|condition| is_prunable_condition(condition.clause, constants)))
        };
        !constants.is_empty()
            && signature.list_grouped_tables().next().is_some()
            && (self.attempts.missing_index.is_some()
                || signature.has_union
                || *self.has_unprunable_leaf.get_or_init(has_unprunable_leaf))
    }

    /// Returns false if the answer must be discarded, because a parallel worker has read pages since the request.
    pub(super) fn accept_remote_answer(&mut self) -> bool {
        self.update_choice_log(ChoiceLog::record_remote_answer) != Some(false)
    }

    /// Returns whether a rescan with other parameters must select its path again. Any plan node can
    /// repeat its choice, so the path must not depend on the parameters of earlier starts.
    pub(super) fn can_path_depend_on_parameters(&self) -> bool {
        // A recheck of EvalPlanQual has its row path without a start.
        self.start_count > 0 && self.describe_choices().is_some()
    }

    /// Precedes a rescan that selects its path again.
    ///
    /// The row path shares subplans with the node's expressions and local inputs. The first user of a
    /// hashed subplan clears its changed parameters, so each side gets all of its own marked again.
    pub(super) fn leave_row_path(&mut self) {
        // SAFETY: The node and all of these plans are initialized.
        unsafe {
            let executor = Pointer::new(self.node.read().ss.ps.state);
            let subplans = read_list::<SubPlanState>(self.node.read().ss.ps.subPlan).into_iter();
            let inputs = self.fragment.source.list_local_inputs().into_iter();
            let plans = (subplans.map(|subplan| Pointer::new(subplan.read().planstate)))
                .chain(inputs.map(|input| get_subplan_state(executor, input.plan_id.get())));
            for plan in plans {
                pg_sys::UpdateChangedParamSet(plan.as_ptr(), (*plan.read().plan).extParam);
            }
            // Its hash tables and local inputs stay valid if none of their parameters has ever changed.
            pg_sys::UpdateChangedParamSet(self.row_plan.as_ptr(), self.varying_parameters);
        }
        self.restrict_row_path(false);
        self.earlier_row_path_reason = self.get_row_path_reason().map(str::to_owned);
        self.phase = Phase::NotStarted;
    }

    /// With `is_restricted`, the smaller scans in the row path leave each join to PostgreSQL that can
    /// raise the error of an excluded row. They could otherwise raise it after their first row.
    pub(super) fn restrict_row_path(&mut self, is_restricted: bool) {
        if std::mem::replace(&mut self.has_restricted_row_path, is_restricted) != is_restricted {
            visit_scans(self.row_plan, false, &mut |scan| {
                scan.follows_unread_error = is_restricted
            });
        }
    }

    /// Returns false if the row path could contradict scan nodes. Otherwise the caller must select it.
    pub(super) fn prepare_row_path(&self, failure: &Failure) -> bool {
        let is_allowed = self
            .update_choice_log(|log, signature| log.record_row_path(signature, failure))
            != Some(false);
        if is_allowed {
            self.mark_replaced_tables(failure);
        }
        is_allowed
    }

    /// Selects the row path and returns true, if an earlier failure in the statement applies to this scan.
    pub(super) fn repeat_earlier_failure(&mut self) -> Result<bool, ScanError> {
        // A later rescan can need the tables of this start together with the refused one.
        let own_failure =
            (self.has_transient_failure.get()).then(|| Failure::Tables(self.list_leaf_oids()));
        let select_path =
            |log: &mut ChoiceLog, signature: &Signature| match log.select_path(signature) {
                RequiredPath::ScanNodes => (own_failure
                    .filter(|failure| log.record_row_path(signature, failure)))
                .map_or(RequiredPath::ScanNodes, RequiredPath::Pages),
                path => path,
            };
        let failure = match self.update_choice_log(select_path) {
            None | Some(RequiredPath::ScanNodes) => return Ok(false),
            Some(RequiredPath::Pages(failure)) => failure,
            Some(RequiredPath::Neither) => {
                return Err(ScanError::Unavailable(
                    "the statement has chosen among the rows of these tables on scan nodes and, \
                     after a failure, on pages"
                        .to_owned(),
                ));
            }
        };
        self.mark_replaced_tables(&failure);
        let mut reason = "an earlier scan of the statement chose among rows on pages".to_owned();
        if let Some(Some(cause)) = self.update_choice_log(|log, _| log.refusal_reason.clone()) {
            reason += &format!(", after this refusal: {cause}");
        }
        match failure {
            Failure::Tables(_) if !self.has_hidden_rows() => self.use_row_path(reason),
            _ => self.phase = Phase::RowPath { reason },
        }
        Ok(true)
    }

    /// `reason` must not depend on a hidden row.
    pub(super) fn record_refusal_reason(&self, reason: &str) {
        if is_transient_refusal(reason) {
            self.update_choice_log(|log, _| log.refusal_reason = Some(reason.to_owned()));
        }
    }

    /// A transient refusal applies to the table that `reason` names, or else to all of the scan.
    pub(super) fn describe_refusal(&self, reason: &str) -> Failure {
        let mut oids = self.list_leaf_oids();
        let is_named = |oid: &Oid| is_relation_named(reason, self.get_leaf_relations()[oid]);
        if let Some(oid) = oids.iter().copied().find(is_named) {
            oids = vec![oid];
        }
        Failure::Tables(oids)
    }

    fn get_leaf_relations(&self) -> &HashMap<Oid, RelationId> {
        let add_relation = |oid| (oid, to_relation_id(open_locked_relation(oid).rd_locator));
        (self.leaf_relations).get_or_init(|| {
            self.list_leaf_oids()
                .into_iter()
                .map(add_relation)
                .collect()
        })
    }

    fn list_leaf_oids(&self) -> Vec<Oid> {
        let tables = self.fragment.source.list_tables().into_iter();
        tables.flat_map(|table| &table.leaf_oids).copied().collect()
    }

    /// The row path has this scan's operators in PostgreSQL, where its smaller scans cannot identify
    /// them. It also contains the local inputs, whose operators are not this scan's.
    fn mark_replaced_tables(&self, failure: &Failure) {
        self.has_transient_failure.set(true);
        let mut oids = HashSet::from_iter(self.list_leaf_oids());
        oids.retain(|&oid| failure.affects_table(oid));
        if let Some((_, signature)) = self.describe_choices() {
            oids.extend(signature.list_affected_tables(failure));
        }
        // SAFETY: The node has an executor state.
        let executor = unsafe { Pointer::new(self.node.read().ss.ps.state) };
        for input in self.fragment.source.list_local_inputs() {
            let subplan = get_subplan_state(executor, input.plan_id.get());
            visit_scans(subplan, true, &mut |scan| {
                let input_oids = scan.list_leaf_oids();
                oids.retain(|oid| !input_oids.contains(oid));
            });
        }
        visit_scans(self.row_plan, false, &mut |scan| {
            let siblings = Signature::new(&scan.fragment, false).list_siblings(&oids);
            let mut scan_oids = scan.list_leaf_oids();
            scan_oids.retain(|oid| siblings.contains(oid));
            scan.replaced_table_oids.extend(scan_oids);
        });
    }
}

/// Visits the scans at and below `root`, also in row paths. None of them may be running.
fn visit_scans(
    root: Pointer<PlanState>,
    includes_subplans: bool,
    visit: &mut impl FnMut(&mut ColumnarScan),
) {
    let mut stack = vec![root];
    while let Some(node) = stack.pop() {
        let mut inputs = list_plan_inputs(node);
        if !includes_subplans {
            for (subplan, _) in classify_subplans(node) {
                inputs.retain(|input| input.as_ptr() != subplan.as_ptr());
            }
        }
        stack.extend(inputs);
        if is_columnar_scan(node) {
            // SAFETY: The node is an initialized ColumnarScan, and is not running.
            let scan = unsafe { get_scan(node.as_ptr().cast()) };
            stack.push(scan.row_plan);
            visit(scan);
        }
    }
}
