//! Refreshes the cluster's materialized views. PostgreSQL runs each view's query as its owner.

use std::collections::BTreeSet;

use serde::Deserialize;

use crate::attempt::Attempt;
use crate::server::Server;
use crate::session::Session;

/// The cluster's queries evaluate these expressions with its defaults, not with the refresh's settings.
const REBUILD_EXPRESSION_INDEXES: &str = "
    SELECT format('REINDEX INDEX %s', indexrelid::regclass) FROM pg_index JOIN pg_class ON oid = indrelid
    WHERE relkind = 'm' AND (indexprs IS NOT NULL OR indpred IS NOT NULL) \\gexec";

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
    fn build_refresh_script(&self, stops_on_error: bool) -> String {
        format!(
            "{}\n\\set ON_ERROR_STOP {stops_on_error}\nREFRESH MATERIALIZED VIEW {};\n\\set ON_ERROR_STOP true\n",
            self.setting_statements, self.name
        )
    }

    fn can_share_session(&self, other: &View) -> bool {
        self.custom_setting_statements == other.custom_setting_statements
    }

    /// Returns whether the refresh has changed the rows.
    fn refresh_and_compare(&self, session: &mut Session) -> anyhow::Result<bool> {
        let checksum_query = format!(
            "SELECT count(*), sum(hashtextextended(ROW(item.*)::text COLLATE \"C\", 0)) FROM {} item",
            self.name
        );
        let old_checksum =
            session.query_row(&format!("{}{checksum_query}", self.setting_statements))?;
        session.run_script(&format!("REFRESH MATERIALIZED VIEW {}", self.name))?;
        Ok(session.query_row(&checksum_query)? != old_checksum)
    }
}

/// Refreshes `views`, which is not empty, in passes, until none has rows from an outdated input.
///
/// A view that is outdated after a pass ends a chain of other views, with one changed view for each
/// pass. That bounds the passes also if a view changes at every refresh. Refreshes that share
/// a session also share a transaction, so that `now()` changes no view twice.
fn refresh_until_stable(target: &Server, views: &[&View]) -> anyhow::Result<()> {
    let begin_session = |view: &View| {
        let mut session = Session::open(target)?;
        session.run_script(&format!("{}BEGIN", view.custom_setting_statements))?;
        anyhow::Ok(session)
    };
    let (mut session, mut session_view) = (begin_session(views[0])?, views[0]);
    let mut changed_names = BTreeSet::new();
    for pass_count in 1..=views.len() {
        let mut has_changed = false;
        for view in views {
            if !view.can_share_session(session_view) {
                session.run_script("COMMIT")?;
                (session, session_view) = (begin_session(view)?, view);
            }
            if view.refresh_and_compare(&mut session)? {
                has_changed = true;
                changed_names.insert(&view.name);
            }
        }
        if !has_changed || pass_count > changed_names.len() {
            break;
        }
    }
    session.run_script("COMMIT").map(drop)
}

impl Attempt {
    /// A view can read another one through a function, which no catalog records. So all are emptied
    /// first, and one that fails is repeated for as long as others succeed. A function can catch that
    /// failure, so its view is refreshed again if another one was populated after it.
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
                script.extend(
                    group
                        .iter()
                        .map(|view| view.build_refresh_script(stops_on_error)),
                );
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
        }
        let first_stale_index = (refreshed_views.iter()).position(|view| view.calls_user_function);
        if first_stale_index.is_some_and(|index| index + 1 < refreshed_views.len()) {
            let views = (refreshed_views.iter()).filter(|view| view.calls_user_function);
            refresh_until_stable(&target, &Vec::from_iter(views))?;
        }
        target.run_script(REBUILD_EXPRESSION_INDEXES).map(drop)
    }
}
