//! Gives the statistics views the counters and the samples of the current task's database.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql::Value;
use tenure_sql::schema::Row;

use super::Handle;
use crate::counters::TreeCounts;
use crate::task::TaskContext;

/// See [`Environment::find_relation_statistic`](tenure_sql::Environment::find_relation_statistic).
pub(super) fn find_relation_statistic(
    context: &TaskContext,
    handle: &Handle,
    table: &str,
    index: Option<&str>,
    name: &str,
) -> Option<i64> {
    let layout = handle.find_layout_by_name(table)?;
    let own = context.counters.sum_tree_counts(layout.root);
    // The table's own tree is also the index of its primary key.
    let count_index = |root| match context.counters.sum_tree_counts(root) {
        _ if root == layout.root => (own.search_count, own.found_row_count),
        TreeCounts {
            scan_count,
            scanned_row_count,
            search_count,
            found_row_count,
            ..
        } => (
            scan_count + search_count,
            scanned_row_count + found_row_count,
        ),
    };
    let index_roots = layout
        .indexes
        .iter()
        .map(|it| it.root)
        .filter(|it| *it != layout.root);
    let roots = match index {
        Some(name) => vec![
            layout
                .indexes
                .iter()
                .find(|it| it.name == name)
                .map_or(layout.root, |it| it.root),
        ],
        None => index_roots.chain([layout.root]).collect(),
    };
    let get_status = || context.statistics.describe_table(&layout.name, layout.root);
    let count = match name {
        "idx_scan" => roots.into_iter().map(|it| count_index(it).0).sum(),
        "idx_tup_read" => roots.into_iter().map(|it| count_index(it).1).sum(),
        "seq_scan" => own.scan_count,
        "seq_tup_read" => own.scanned_row_count,
        "n_tup_ins" => own.insert_count,
        "n_tup_upd" => own.update_count,
        "n_tup_del" => own.delete_count,
        "n_live_tup" => get_status().live_row_count,
        "n_mod_since_analyze" => get_status().changed_row_count,
        "reltuples" => get_status().sampled_row_count?,
        "page_count" => get_status().page_count,
        "analyze_count" => get_status().samples.analysis_count,
        "autoanalyze_count" => get_status().samples.background_count,
        "last_analyze" => get_status().samples.analysis_time_us?,
        "last_autoanalyze" => get_status().samples.background_time_us?,
        _ => return None,
    };
    count.try_into().ok()
}

/// See [`Environment::list_counters`](tenure_sql::Environment::list_counters).
pub(super) fn list_counters(context: &TaskContext, lists_statements: bool) -> Vec<Row> {
    let totals = context.counters.sum_totals();
    let convert = |count: u64| Value::Integer(count.cast_signed());
    if !lists_statements {
        let sum =
            |get_count: fn(&TreeCounts) -> u64| convert(totals.trees.values().map(get_count).sum());
        return vec![vec![
            convert(totals.commit_count),
            convert(totals.rollback_count),
            sum(|it| it.scanned_row_count + it.found_row_count),
            sum(|it| it.insert_count),
            sum(|it| it.update_count),
            sum(|it| it.delete_count),
            totals.reset_time_us.map_or(Value::Null, convert),
        ]];
    }
    let rows = totals.statements.into_iter().map(|(id, it)| {
        let mean = it.total_time_ms / it.call_count as f64;
        let deviation = (it.squared_time_sum / it.call_count as f64 - mean * mean)
            .max(0.0)
            .sqrt();
        let times = [
            it.total_time_ms,
            it.min_time_ms,
            it.max_time_ms,
            mean,
            deviation,
        ]
        .map(Value::Real);
        let counts = [
            convert(id),
            it.text.to_string().into(),
            convert(it.call_count),
            convert(it.row_count),
        ];
        counts.into_iter().chain(times).collect()
    });
    rows.collect()
}

pub(super) fn reset_counters(
    context: &TaskContext,
    is_login_read_only: bool,
    resets_statements: bool,
) -> Result<(), SqlError> {
    if is_login_read_only {
        let message = "a read-only login cannot reset statistics";
        return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
    } else if resets_statements {
        context.counters.visit_totals(|it| it.statements.clear());
    } else {
        context.counters.reset_database();
    }
    Ok(())
}
