//! Refreshes the cluster's materialized views. PostgreSQL runs each view's query as its owner.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::attempt::Attempt;
use crate::server::{Server, quote_literal};

/// The cluster's queries evaluate these expressions with its defaults, not with the refresh's settings.
const REBUILD_EXPRESSION_INDEXES: &str = "
    SELECT format('REINDEX INDEX %s', indexrelid::regclass) FROM pg_index JOIN pg_class ON oid = indrelid
    WHERE relkind = 'm' AND (indexprs IS NOT NULL OR indpred IS NOT NULL) \\gexec";
/// A lock proves no read, because the parser also locks the views of a branch that never runs. The
/// counters outlast an error handler's rollback. A scan by TID or with a sample counts only its blocks,
/// so the lock is its only trace in an empty view.
const SELECT_READ_VIEWS: &str = "
    ARRAY(SELECT oid::regclass::text FROM pg_class WHERE relkind = 'm' AND (
        pg_stat_get_xact_numscans(oid) > 0 OR pg_stat_get_xact_blocks_fetched(oid) > 0
        OR oid IN (SELECT indrelid FROM pg_index WHERE pg_stat_get_xact_numscans(indexrelid) > 0)
        OR CASE WHEN oid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid())
            THEN pg_relation_size(oid) = 0 END))";

/// The result of a refresh that has committed.
#[derive(Deserialize)]
struct Refresh {
    /// Of the views that it has read.
    input_names: Vec<String>,
    /// The view had no rows before it, and has none now.
    has_stayed_empty: bool,
}

#[derive(Deserialize)]
struct View {
    name: String,
    is_populated: bool,
    setting_statements: String,
    /// Of settings with a dot in their names. No statement removes such a setting from a session.
    custom_setting_statements: String,
    /// Also through another view or a row policy. Built-in functions that run a query count too.
    calls_user_function: bool,
}

impl View {
    fn build_refresh_statement(&self, stops_on_error: bool) -> String {
        format!(
            "\n\\set ON_ERROR_STOP {stops_on_error}\nREFRESH MATERIALIZED VIEW {};\n\\set ON_ERROR_STOP true\n",
            self.name
        )
    }

    fn can_share_session(&self, other: &View) -> bool {
        self.custom_setting_statements == other.custom_setting_statements
    }

    /// Returns `None` if the refresh fails and `stops_on_error` is false. It has its own session, because
    /// the scan counters include earlier transactions. Those of parallel workers are separate.
    fn refresh_and_list_inputs(
        &self,
        target: &Server,
        stops_on_error: bool,
    ) -> anyhow::Result<Option<Refresh>> {
        let size = format!("pg_relation_size({})", quote_literal(&self.name));
        let target = target.with_options("--lakeshared.forbid_parallel_plans=on");
        let output = target.run_script(&format!(
            "{}{}
            SET track_counts = on;
            SELECT {size} AS previous_size \\gset
            BEGIN; {}\\if :ERROR
                ROLLBACK; SELECT 'null';
            \\else
                SET quote_all_identifiers = on;
                SELECT json_build_object('input_names', {SELECT_READ_VIEWS},
                    'has_stayed_empty', :previous_size = 0 AND {size} = 0);
                COMMIT;
            \\endif",
            self.custom_setting_statements,
            self.setting_statements,
            self.build_refresh_statement(stops_on_error)
        ))?;
        Ok(serde_json::from_str(&output)?)
    }
}

/// Refreshes each of `views`, and repeats that if it has failed, or if a view that it has read is refreshed
/// later. Each pass completes one more level of a chain, so only a cycle reaches the limit.
fn refresh_until_stable(
    target: &Server,
    views: &[&View],
    mut unpopulated_names: BTreeSet<&str>,
) -> anyhow::Result<()> {
    // It has the views that are up to date.
    let mut inputs_by_name: BTreeMap<&str, Vec<String>> = BTreeMap::new();
    let mut remaining_pass_count = views.len();
    let mut has_progress = true;
    while remaining_pass_count > 0 {
        remaining_pass_count -= 1;
        let stops_on_error = !has_progress || remaining_pass_count == 0;
        let unpopulated_count = unpopulated_names.len();
        has_progress = false;
        for view in views {
            if inputs_by_name.contains_key(&*view.name) {
                continue;
            }
            if let Some(refresh) = view.refresh_and_list_inputs(target, stops_on_error)? {
                if !refresh.has_stayed_empty {
                    inputs_by_name.retain(|_, inputs| !inputs.contains(&view.name));
                }
                inputs_by_name.insert(&view.name, refresh.input_names);
                unpopulated_names.remove(&*view.name);
                has_progress = true;
            }
        }
        // No counter shows the failed read of a view that was not populated.
        if unpopulated_names.len() < unpopulated_count {
            inputs_by_name.clear();
            remaining_pass_count = views.len();
        }
    }
    Ok(())
}

impl Attempt {
    /// A view can read another one through a function, which no catalog records. So all are emptied
    /// first, and one that fails is repeated for as long as others succeed. A function can catch that
    /// failure, so its view is refreshed again if another one was populated after it. Until then, the
    /// handler's result can make a further view fail.
    pub(crate) fn refresh_materialized_views(&self) -> anyhow::Result<()> {
        const QUOTING_OPTION: &str = "--quote_all_identifiers=on";
        let source = self.migration.source.with_default_formats();
        let mut views: Vec<View> =
            (source.with_options(QUOTING_OPTION)).query_rows(include_str!("view_settings.sql"))?;
        if views.is_empty() {
            return Ok(());
        }
        let target = self.get_asynchronous_target().with_default_formats();
        let target = target.with_options("--row_security=on");
        let build_statement =
            |view: &View| format!("REFRESH MATERIALIZED VIEW {} WITH NO DATA;", view.name);
        target.run_script(&String::from_iter(views.iter().map(build_statement)))?;
        views.retain(|view| view.is_populated);
        let mut refreshed_views = Vec::new();
        let mut stops_on_error = false;
        while !views.is_empty() {
            for group in views.chunk_by(View::can_share_session) {
                let mut script = group[0].custom_setting_statements.clone();
                for view in group {
                    script += &view.setting_statements;
                    script += &view.build_refresh_statement(stops_on_error);
                }
                target.run_script(&script)?;
            }
            let populated_names = (target.with_options(QUOTING_OPTION)).query_strings(
                "SELECT oid::regclass FROM pg_class WHERE relkind = 'm' AND relispopulated",
            )?;
            let previous_count = views.len();
            refreshed_views
                .extend(views.extract_if(.., |view| populated_names.contains(&view.name)));
            anyhow::ensure!(
                !stops_on_error || views.is_empty(),
                "another session has emptied a materialized view"
            );
            stops_on_error = views.len() == previous_count;
            if stops_on_error && views.iter().all(|view| view.calls_user_function) {
                break;
            }
        }
        let first_stale_index = (refreshed_views.iter()).position(|view| view.calls_user_function);
        if !views.is_empty()
            || first_stale_index.is_some_and(|index| index + 1 < refreshed_views.len())
        {
            let unpopulated_names = views.iter().map(|view| &*view.name).collect();
            let views =
                (refreshed_views.iter().chain(&views)).filter(|view| view.calls_user_function);
            refresh_until_stable(&target, &Vec::from_iter(views), unpopulated_names)?;
        }
        target.run_script(REBUILD_EXPRESSION_INDEXES).map(drop)
    }
}
