//! Logs the time and the output size of each stage, at the `debug` level.

use std::time::Instant;

use lakeshared_plan::Plan;
use lakeshared_scheduler::ExecutionContext;

use super::stage::OutputSink;
use super::{FragmentRunner, StageLimits, Task};
use crate::fragment::Mode;
use crate::{Fragment, Result};

pub struct TracingRunner<'a> {
    pub runner: &'a mut dyn FragmentRunner,
    pub context: &'a ExecutionContext,
}

/// Returns the operators of `plan` along its first inputs. It omits all constants.
fn format_operators(plan: &Plan) -> String {
    let name = match plan {
        Plan::Scan(scan) if scan.changes.is_some() => format!("Changes({})", scan.relation),
        Plan::Scan(scan) => format!("Scan({})", scan.relation),
        Plan::Intermediate { index, .. } => format!("Intermediate({index})"),
        Plan::HashJoin { kind, .. } => format!("{kind:?}Join"),
        Plan::Aggregate { .. } => "Aggregate".to_owned(),
        Plan::TopN { .. } => "TopN".to_owned(),
        Plan::Window { .. } => "Window".to_owned(),
        _ => String::new(),
    };
    let input = plan.list_inputs().into_iter().next().map(format_operators);
    let operators = format!("{} {name}", input.unwrap_or_default());
    operators.trim().to_owned()
}

impl TracingRunner<'_> {
    fn trace_stage(
        &mut self,
        fragment: Option<&Fragment>,
        sink: &mut OutputSink<'_>,
        run_stage: impl FnOnce(&mut dyn FragmentRunner, &mut OutputSink<'_>) -> Result<()>,
    ) -> Result<()> {
        let Some(fragment) = fragment.filter(|_| tracing::enabled!(tracing::Level::DEBUG)) else {
            return run_stage(self.runner, sink);
        };
        let (start_time, start_cpu_time) = (Instant::now(), self.context.get_ticket().cpu_time);
        let (mut row_count, mut byte_count) = (0, 0);
        run_stage(self.runner, &mut |output| {
            row_count += output.part.row_count;
            byte_count += output.part.byte_count;
            sink(output)
        })?;
        tracing::debug!(
            duration = ?start_time.elapsed(),
            cpu_time = ?self.context.get_ticket().cpu_time.saturating_sub(start_cpu_time),
            row_count,
            byte_count,
            is_merge = fragment.mode == Mode::Merge,
            operators = format_operators(&fragment.plan),
            "ran a stage"
        );
        Ok(())
    }
}

impl FragmentRunner for TracingRunner<'_> {
    fn get_limits(&self) -> StageLimits {
        self.runner.get_limits()
    }

    fn is_coordinator(&self, node_name: &str) -> bool {
        self.runner.is_coordinator(node_name)
    }

    fn count_changes(&self) -> u64 {
        self.runner.count_changes()
    }

    fn run_fragment(&mut self, fragment: &Fragment, sink: &mut OutputSink<'_>) -> Result<()> {
        self.trace_stage(Some(fragment), sink, |runner, sink| {
            runner.run_fragment(fragment, sink)
        })
    }

    fn run_tasks(&mut self, tasks: &[Task], sink: &mut OutputSink<'_>) -> Result<()> {
        let fragment = tasks.first().map(|task| &task.fragment);
        self.trace_stage(fragment, sink, |runner, sink| runner.run_tasks(tasks, sink))
    }
}
