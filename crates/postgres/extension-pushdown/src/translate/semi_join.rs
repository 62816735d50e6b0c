//! Semi joins that also return one matching row. PostgreSQL rechecks a concurrently changed row of
//! `UPDATE` or `DELETE` against it.

use lakeshared_plan::{Expression, JoinKind, Plan, Window};

/// Keeps one row of `input`, which has `column_count` columns, for each value of `keys`.
fn keep_first_rows(
    input: Plan,
    column_count: usize,
    keys: Vec<Expression>,
    row_count: usize,
) -> Plan {
    let window = Window {
        partition_columns: (column_count..column_count + keys.len()).collect(),
        limit: Some(crate::window::Window::FIRST_ROW),
        estimated_row_count: row_count,
        estimated_partition_count: row_count,
        ..Window::default()
    };
    let columns = (0..column_count).map(Expression::Column);
    input
        .add_projection(columns.clone().chain(keys))
        .add_window(window)
        .add_projection(columns)
}

/// Returns an inner join with one pair for each row of the semi join of `kind`, which has about
/// `row_count` rows. The arrays describe the probe side and then the build side.
pub(super) fn join_first_matches(
    kind: JoinKind,
    [mut probe, mut build]: [Plan; 2],
    column_counts: [usize; 2],
    keys: Vec<(Expression, Expression)>,
    row_count: usize,
) -> Plan {
    let (probe_keys, build_keys) = keys.iter().cloned().unzip();
    let join_inputs = |kind, probe, build| Plan::HashJoin {
        kind,
        probe: Box::new(probe),
        build: Box::new(build),
        keys: keys.clone(),
        conditions: Vec::new(),
    };
    if kind == JoinKind::Semi {
        build = keep_first_rows(build, column_counts[1], build_keys, row_count);
    } else {
        let matches = join_inputs(JoinKind::Semi, probe, build.clone());
        probe = keep_first_rows(matches, column_counts[0], probe_keys, row_count);
    }
    join_inputs(JoinKind::Inner, probe, build)
}
