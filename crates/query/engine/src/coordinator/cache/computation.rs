//! Computes and stores a state.

use std::rc::Rc;
use std::sync::Arc;

use lakeshared_plan::{CacheOutcome, Plan};

use super::admission::{TIME_PER_STATE_ROW, TOO_MANY_GROUPS};
use super::create_refusal;
use super::delta::DeltaBuilder;
use super::layout::Layout;
use super::lookup::{Lookup, Target};
use super::reading::build_result_plan;
use super::state::State;
use super::store::{CachedState, ScanCost};
use crate::Result;
use crate::coordinator::lowering::{Coordinator, list_plan_types};
use crate::coordinator::stage::Relation;

/// A decoded plan and its layout take about this many times its encoded size.
pub const PLAN_EXPANSION_FACTOR: usize = 32;

impl Lookup<'_> {
    /// Stores a state of `target`, and returns the query's result.
    pub fn compute_result(
        &self,
        coordinator: &mut Coordinator<'_>,
        target: &Target,
        layout: Option<Arc<Layout>>,
    ) -> Result<Rc<Relation>> {
        let query = &self.query.definition;
        let view = (target
            .definition
            .find_view(query)
            .filter(|view| view.moved_bounds.is_empty()))
        .ok_or_else(|| create_refusal("the query has no table rows"))?;
        let (components, outcome) = self.compute_state(coordinator, target, layout.clone())?;
        let mut rows = components[0].clone();
        if let Some(layout) = layout {
            let plans = components
                .into_iter()
                .map(|rows| coordinator.read_relation(rows).plan);
            let (plans, types) = (Vec::from_iter(plans), list_plan_types(self.plan)?);
            let plan = build_result_plan(&layout, &plans, &view, &query.aggregates, &types);
            rows = coordinator.materialize_all_columns(&plan)?;
        }
        self.report_outcome(outcome);
        Ok(rows)
    }

    /// Stores a state of `target` if it fits. Returns the rows of each component.
    pub fn compute_state(
        &self,
        coordinator: &mut Coordinator<'_>,
        target: &Target,
        layout: Option<Arc<Layout>>,
    ) -> Result<(Vec<Rc<Relation>>, CacheOutcome)> {
        let (cache, definition) = (&self.access.cache, &target.definition);
        if target.lifted_group_count.is_some() {
            cache.recent_misses.lock().settle_misses(definition);
        }
        let record = *target.history.record.lock();
        target.history.record.lock().record_computation();
        self.request_change_retention(coordinator, &definition.source)?;
        let start_time = coordinator.get_cpu_time();
        let components = match &layout {
            Some(layout) => State::compute_components(
                coordinator,
                definition,
                layout,
                record.needs_spare_extremes,
            )?,
            None => vec![coordinator.materialize_all_columns(self.plan)?],
        };
        let state_time = coordinator.get_cpu_time().saturating_sub(start_time);
        let row_count: usize = components.iter().map(|rows| rows.count_rows()).sum();
        let byte_count: usize = components.iter().map(|rows| rows.count_bytes()).sum();
        let mut outcome = CacheOutcome::Scanned {
            reason: TOO_MANY_GROUPS.to_owned(),
        };
        if row_count > cache.policy.max_state_row_count || byte_count > cache.get_max_state_bytes()
        {
            target.history.record.lock().has_oversized_state = true;
        } else if byte_count <= self.get_max_state_bytes(coordinator) {
            let chunks = components.iter().map(|rows| coordinator.fetch_chunks(rows));
            let chunks = chunks.collect::<Result<_>>()?;
            let state = State::new(definition.clone(), layout, self.access.lsn, chunks);
            let query_time =
                (record.last_scan).map_or(state_time, |(cpu_time, _)| cpu_time.min(state_time));
            cache.store_state(CachedState {
                state: Arc::new(state),
                fingerprint: target.fingerprint,
                history: target.history.clone(),
                cost: ScanCost {
                    query_time,
                    state_time,
                    hit_time: TIME_PER_STATE_ROW.mul_f64(row_count as f64),
                },
                definition_bytes: self.plan_bytes * PLAN_EXPANSION_FACTOR,
            });
            outcome = CacheOutcome::Stored {
                reason: self.miss_reason.clone(),
            };
        }
        Ok((components, outcome))
    }

    /// Scans no changes of each table, which makes the nodes retain the later ones.
    pub fn request_change_retention(
        &self,
        coordinator: &mut Coordinator<'_>,
        source: &Plan,
    ) -> Result<()> {
        let builder = DeltaBuilder {
            coordinator,
            base_lsn: self.access.lsn,
            max_row_count: 0,
            policy: self.access.cache.policy,
            has_hidden_rows: self.access.has_hidden_rows,
        };
        let scans = source.list_scans().map(|scan| builder.scan_changes(scan));
        let no_rows = Plan::Append(scans.map(|scan| scan.add_projection([])).collect());
        coordinator.materialize_all_columns(&no_rows).map(drop)
    }
}
