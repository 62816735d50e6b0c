//! The groups of one definition at one LSN: their computation, advancement and use.

use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Column, Interpretation, Value};
use lakeshared_expression::float_sums::negate_float_state;
use lakeshared_expression::kernels::map_values;
use lakeshared_expression::numeric::Numeric;
use lakeshared_expression::vector::build_column;
use lakeshared_plan::{Aggregate, DataType, Plan};
use lakeshared_types::Lsn;

use super::create_refusal;
use super::definition::{Definition, push_down_predicates};
use super::delta::{Delta, DeltaBuilder};
use super::extremes::Extremes;
use super::layout::{Component, Layout};
use super::matching::View;
use super::reading::build_result_plan;
use super::signs::{add_sign, decode_integers, split_by_sign};
use super::time_bounds::TimeBound;
use crate::Result;
use crate::chunk::{Chunk, count_rows};
use crate::coordinator::inspection::list_columns;
use crate::coordinator::lowering::Coordinator;
use crate::coordinator::stage::Relation;
use crate::exchange::Part;
use crate::row_difference::concatenate_chunks;

pub const LOST_EXTREME: &str = "the minimum or maximum of a group was removed";
const CHANGED_INPUT: &str = "the input of the stored result has changed";

/// Beyond this, the chunks of a component's changes are concatenated.
const MAX_CHANGE_CHUNK_COUNT: usize = 8;

/// The rows of a component. The totals of a group are the sums over its rows in both lists.
#[derive(Clone)]
struct ComponentRows {
    merged: Vec<Chunk>,
    /// The totals of added input, and the negated ones of removed input.
    changes: Vec<Chunk>,
}

impl ComponentRows {
    fn from_merged(merged: Vec<Chunk>) -> ComponentRows {
        let changes = Vec::new();
        ComponentRows { merged, changes }
    }

    fn list_chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.merged.iter().chain(&self.changes)
    }
}

/// It is immutable, and shares most of its chunks with its successors.
#[derive(Clone)]
pub struct State {
    pub definition: Arc<Definition>,
    /// Without one, the only component is the query's result, which any change of its input invalidates.
    layout: Option<Arc<Layout>>,
    pub lsn: Lsn,
    components: Vec<ComponentRows>,
}

impl State {
    /// Scans the input of `definition`, and returns the rows of each component. With
    /// `stores_spare_extremes`, each `min` and `max` takes another scan.
    pub fn compute_components(
        coordinator: &mut Coordinator<'_>,
        definition: &Definition,
        layout: &Layout,
        stores_spare_extremes: bool,
    ) -> Result<Vec<Rc<Relation>>> {
        let (input, first) = (definition.build_input(), &layout.components[0]);
        let mut aggregates = first.totals.clone();
        let mut add_first_value = |component| {
            let extremes =
                Extremes::from_component(component).filter(|_| !stores_spare_extremes)?;
            aggregates.push(extremes.build_first_value()?);
            Some(first.keys.len() + aggregates.len() - 1)
        };
        let value_indexes: Vec<_> = layout.components.iter().map(&mut add_first_value).collect();
        let groups = input
            .clone()
            .add_aggregation(first.keys.clone(), aggregates);
        let mut plans = vec![
            groups
                .clone()
                .add_projection(list_columns(0..first.types.len())),
        ];
        for (component, value_index) in layout.components.iter().zip(value_indexes).skip(1) {
            plans.push(match (Extremes::from_component(component), value_index) {
                (Some(extremes), Some(index)) => {
                    extremes.convert_first_values(groups.clone(), index)
                }
                (Some(extremes), None) => extremes.select_first_values(input.clone()),
                (None, _) => component.aggregate_input(input.clone()),
            });
        }
        plans
            .iter()
            .map(|plan| coordinator.materialize_all_columns(plan))
            .collect()
    }

    pub fn new(
        definition: Definition,
        layout: Option<Arc<Layout>>,
        lsn: Lsn,
        components: Vec<Vec<Chunk>>,
    ) -> State {
        State {
            definition: Arc::new(definition),
            layout,
            lsn,
            components: components
                .into_iter()
                .map(ComponentRows::from_merged)
                .collect(),
        }
    }

    pub fn list_chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.components.iter().flat_map(ComponentRows::list_chunks)
    }

    pub fn count_rows(&self) -> usize {
        self.list_chunks().map(|chunk| chunk.row_count).sum()
    }

    pub fn count_bytes(&self) -> usize {
        self.list_chunks().map(Chunk::get_byte_size).sum()
    }

    /// Returns the number of rows that the groups aggregate, or `None` for a stored result.
    pub fn count_input_rows(&self) -> Option<u64> {
        let count_index = self.layout.as_ref()?.components[0].keys.len();
        let chunks = self.components[0].list_chunks();
        let counts = chunks.flat_map(|chunk| decode_integers(&chunk.columns[count_index]));
        Some(counts.sum::<i64>() as u64)
    }

    pub fn is_stored_result(&self) -> bool {
        self.layout.is_none()
    }

    pub fn has_layout(&self, layout: &Layout) -> bool {
        (self.layout.as_ref()).is_some_and(|own| own.components == layout.components)
    }

    pub fn has_extremes(&self) -> bool {
        (self.layout.iter().flat_map(|layout| &layout.components))
            .any(|component| component.order.is_some())
    }

    /// Returns how the state answers `query`, if it can.
    pub fn find_view(&self, query: &Definition) -> Option<View> {
        (self.layout.is_some() || *self.definition == *query)
            .then(|| self.definition.find_view(query))?
    }

    /// A TOAST pointer is readable only for as long as the snapshot that it came from.
    pub fn has_toast_pointers(&self) -> bool {
        (self.list_chunks().flat_map(|chunk| &chunk.columns))
            .any(|column| column.has_external_datums())
    }

    /// Returns the state at `lsn`, the query's LSN, with the [`View::moved_bounds`].
    pub fn advance_to(
        &self,
        lsn: Lsn,
        moved_bounds: &[(usize, [TimeBound; 2])],
        builder: &mut DeltaBuilder<'_, '_>,
    ) -> Result<State> {
        let (mut state, mut delta) = (
            State {
                lsn,
                ..self.clone()
            },
            Delta::new(),
        );
        let Some(layout) = &self.layout else {
            return match lsn != self.lsn
                && builder.may_have_changed(&self.definition.build_input())?
            {
                true => Err(create_refusal(CHANGED_INPUT)),
                false => Ok(state),
            };
        };
        if lsn != self.lsn {
            delta = builder.derive_delta(&self.definition.build_input())?;
        }
        for &(index, [old_bound, new_bound]) in moved_bounds {
            let definition = Arc::make_mut(&mut state.definition);
            let is_added = new_bound.includes_bound(old_bound);
            let (outer_bound, inner_bound) = match is_added {
                true => (new_bound, old_bound),
                false => (old_bound, new_bound),
            };
            let mut predicates = definition.predicates.clone();
            predicates[index] = outer_bound.to_predicate();
            predicates.insert(0, inner_bound.get_complement().to_predicate());
            delta.push(add_sign(
                push_down_predicates(&definition.source, predicates),
                is_added,
            ));
            definition.predicates[index] = new_bound.to_predicate();
        }
        for index in (0..state.components.len()).filter(|_| !delta.is_empty()) {
            state.apply_delta(builder.coordinator, layout, index, &delta)?;
        }
        Ok(state)
    }

    fn apply_delta(
        &mut self,
        coordinator: &mut Coordinator<'_>,
        layout: &Layout,
        index: usize,
        delta: &Delta,
    ) -> Result<()> {
        let component = &layout.components[index];
        let (extremes, rows) = (
            Extremes::from_component(component),
            &mut self.components[index],
        );
        let input = Plan::Append(delta.clone());
        let signed_component = component.add_last_column_key(&input);
        let plan = match Extremes::from_component(&signed_component) {
            Some(extremes) => extremes.aggregate_within_boundaries(
                input,
                coordinator.read_chunks(&component.types, &rows.merged),
            ),
            None => signed_component.aggregate_input(input),
        };
        let [added, removed] =
            split_by_sign(coordinator.fetch_plan_chunks(&plan)?, component.keys.len());
        let has_removals = !removed.is_empty();
        rows.changes.extend(added);
        for chunk in removed {
            rows.changes.push(negate_totals(component, chunk)?);
        }
        // Reading a state adds up its rows anyway, so a merge only has to bound their number.
        let max_change_count = extremes.map_or(count_rows(&rows.merged) / 2, |_| 0);
        if count_rows(&rows.changes) > max_change_count {
            let mut plan =
                component.merge_rows(coordinator.read_chunks(&component.types, rows.list_chunks()));
            if let Some(extremes) = extremes {
                plan = extremes.limit_values(plan, component.types.len());
            }
            *rows = ComponentRows::from_merged(coordinator.fetch_plan_chunks(&plan)?);
        } else if rows.changes.len() > MAX_CHANGE_CHUNK_COUNT {
            rows.changes = vec![concatenate_chunks(&rows.changes)];
        }
        if let Some(extremes) = extremes.filter(|_| has_removals) {
            let plans = self.read_components(coordinator, layout);
            let totals = (&layout.components[0], plans[0].clone());
            if !extremes.covers_all_groups(coordinator, plans[index].clone(), totals)? {
                return Err(create_refusal(LOST_EXTREME));
            }
        }
        Ok(())
    }

    fn read_components(&self, coordinator: &mut Coordinator<'_>, layout: &Layout) -> Vec<Plan> {
        (layout.components.iter().zip(&self.components))
            .map(|(component, rows)| coordinator.read_chunks(&component.types, rows.list_chunks()))
            .collect()
    }

    /// Returns the plan of the query that `view` describes.
    pub fn read_view(
        &self,
        coordinator: &mut Coordinator<'_>,
        view: &View,
        aggregates: &[Aggregate],
        result_types: &[DataType],
    ) -> Plan {
        let Some(layout) = &self.layout else {
            return coordinator.read_chunks(result_types, self.list_chunks());
        };
        build_result_plan(
            layout,
            &self.read_components(coordinator, layout),
            view,
            aggregates,
            result_types,
        )
    }
}

fn negate_totals(component: &Component, mut chunk: Chunk) -> Result<Chunk> {
    for (column, &data_type) in chunk
        .columns
        .iter_mut()
        .zip(&component.types)
        .skip(component.keys.len())
    {
        *column = Arc::new(negate_column(column, data_type)?);
    }
    Ok(chunk)
}

fn negate_column(column: &Column, data_type: DataType) -> Result<Column> {
    let validity = column.get_validity().cloned();
    let negate_integers = || map_values(&decode_integers(column), i64::wrapping_neg);
    match *column.get_interpretation() {
        Interpretation::Word => {
            return Ok(Column::from_integers(&negate_integers(), None, validity));
        }
        Interpretation::Scaled { scale } if column.get_bounds().min > i64::MIN => {
            return Ok(Column::from_integers(
                &negate_integers(),
                Some(scale),
                validity,
            ));
        }
        _ => {}
    }
    let rows = validity.unwrap_or_else(|| Bitmap::new(column.get_row_count(), true));
    build_column(data_type, &rows, |row, builder| {
        match (data_type, column.get_value(row)) {
            (DataType::OpaqueBytes, Value::Bytes(state)) => {
                negate_float_state(state).map(|state| builder.push_datum_bytes(&state))
            }
            (_, value) => match Numeric::from_value(value)? {
                sum @ Numeric::Finite(_) => sum.negate().append_to(builder),
                _ => Err(create_refusal(
                    "a NaN or an infinity was removed from a sum",
                )),
            },
        }
    })
}

impl Coordinator<'_> {
    /// Brings all of `rows` to this node.
    pub(super) fn fetch_chunks(&mut self, rows: &Relation) -> Result<Vec<Chunk>> {
        let rows = self.collect_relation(&rows.types, |coordinator, sink| {
            coordinator.copy_parts(rows, usize::MAX, sink)
        })?;
        rows.parts.iter().map(Part::get_chunk).collect()
    }

    pub(super) fn fetch_plan_chunks(&mut self, plan: &Plan) -> Result<Vec<Chunk>> {
        let rows = self.materialize_all_columns(plan)?;
        self.fetch_chunks(&rows)
    }

    /// Returns a plan with the rows of `chunks`.
    pub(super) fn read_chunks<'c>(
        &mut self,
        types: &[DataType],
        chunks: impl IntoIterator<Item = &'c Chunk>,
    ) -> Plan {
        let parts = chunks
            .into_iter()
            .map(|chunk| Part::from_chunk(chunk.clone(), 0));
        let (types, parts) = (types.to_vec(), parts.collect());
        self.read_relation(Rc::new(Relation { types, parts })).plan
    }
}
