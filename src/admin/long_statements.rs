//! Formats the progress of a database's long statements.

use std::time::Duration;

use indicatif::HumanBytes;
use serde_json::{Value, json};

use super::output::{Column, format_table};

const COLUMNS: &[Column] = &[
    ("SESSION", "/session_id"),
    ("RUN TIME", "/run_time"),
    ("INDEX BUILD", "/index_build"),
    ("READ", "/read"),
    ("CHANGED", "/changed"),
    ("COMMIT", "/commit"),
];

fn format_index_build(build: &Value) -> Option<String> {
    Some(format!(
        "{}, {} entries, {} rows behind",
        build["phase"].as_str()?.replace('_', " "),
        build["loaded_entry_count"],
        build["changed_row_count"]
    ))
}

/// Returns `None` if `database` has none.
pub fn format_long_statements(database: &Value) -> Option<String> {
    let format_row = |statement: &Value| {
        let format_size = |field: &str| Some(HumanBytes(statement[field].as_u64()?).to_string());
        let run_time = Duration::from_secs(statement["run_time_ms"].as_u64().unwrap_or(0) / 1000);
        json!({
            "session_id": statement["session_id"],
            "run_time": humantime::format_duration(run_time).to_string(),
            "index_build": format_index_build(&statement["index_build"]),
            "read": format_size("read_bytes"),
            "changed": format_size("changed_bytes"),
            "commit": statement["commit_percent"].as_u64().map(|percent| format!("{percent}%")),
        })
    };
    let rows = Vec::from_iter(
        database["long_statements"]
            .as_array()?
            .iter()
            .map(format_row),
    );
    (!rows.is_empty()).then(|| format!("Long statements:\n{}", format_table(&rows, COLUMNS)))
}
