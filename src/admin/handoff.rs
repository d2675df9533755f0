//! Requests a handoff, follows its phases, and explains what postpones it.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use serde_json::Value;

use super::database_command::HandoffOptions;
use super::output::{Column, format_table, format_value};
use super::{Cluster, get_list, get_text};

/// Polling starts fast, because most handoffs take milliseconds, and slows down for postponed ones.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_LISTED_BLOCKER_COUNT: usize = 10;
const BLOCKER_COLUMNS: &[Column] = &[("SESSION", "/session_id"), ("REASON", "/reason")];
const HANDOFF_COLUMNS: &[Column] = &[
    ("ID", "/id"),
    ("REQUESTED", "/requested_at"),
    ("BY", "/requested_by"),
    ("STATE", "/state"),
    ("FROM", "/from_node"),
    ("TO", "/to_node"),
    ("PREPARE", "/phases/0"),
    ("WAIT", "/phases/1"),
    ("DRAIN", "/phases/2"),
    ("ELECT", "/phases/3"),
];

/// `request` names the target: a size, a node or neither.
pub async fn run_handoff(
    cluster: &Cluster,
    name: &str,
    mut request: Value,
    options: HandoffOptions,
) -> anyhow::Result<()> {
    if options.migrate_sessions {
        request["session_state"] = "migrate".into();
    } else if let Some(policy) = options.session_state {
        request["session_state"] = policy.into();
    }
    let mut handoff = cluster
        .client
        .post(&["databases", name, "handoffs"], &request)
        .await?;
    if !options.no_wait {
        if is_in_progress(&handoff) {
            let [from_node, to_node] =
                ["from_node", "to_node"].map(|field| format_value(handoff.get(field)));
            cluster
                .output
                .print_progress(&format!("Moving {name} from {from_node} to {to_node}."));
        }
        handoff = wait_for_handoff(cluster, name, handoff).await?;
    }
    let summary = format!("Handoff {}.", summarize_handoff(&handoff));
    cluster.output.print_result(&handoff, &summary)?;
    ensure!(
        is_in_progress(&handoff) || handoff["state"] == "completed",
        "the handoff of {name} did not complete"
    );
    Ok(())
}

async fn wait_for_handoff(
    cluster: &Cluster,
    name: &str,
    mut handoff: Value,
) -> anyhow::Result<Value> {
    let started_at = Instant::now();
    let id = format_value(handoff.get("id"));
    let mut shown_phase_count = 0;
    let mut is_explained = false;
    loop {
        // A phase's duration is final once the next has begun. Another candidate starts over.
        let phases = get_list(&handoff, "phases");
        let ended_count = phases.len().saturating_sub(is_in_progress(&handoff).into());
        if !phases.is_empty() {
            for phase in &phases[shown_phase_count.min(ended_count)..ended_count] {
                cluster.output.print_progress(&describe_phase(phase)?);
            }
            shown_phase_count = ended_count;
        }
        if !is_in_progress(&handoff) {
            return Ok(handoff);
        }
        if !is_explained && let Some(explanation) = explain_blockers(name, &handoff) {
            is_explained = true;
            cluster.output.print_progress(&format!(
                "\n{explanation}\n\nWaiting. Ctrl-C ends this command, not the handoff.\n"
            ));
        }
        let interval = (started_at.elapsed() / 10).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        tokio::time::sleep(interval).await;
        handoff = cluster
            .client
            .get(&["databases", name, "handoffs", &id])
            .await?;
    }
}

pub async fn cancel_handoff(cluster: &Cluster, name: &str) -> anyhow::Result<()> {
    let handoff = &cluster.client.get(&["databases", name]).await?["handoff"];
    if !is_in_progress(handoff) {
        bail!("{name} has no handoff in progress");
    }
    let id = format_value(handoff.get("id"));
    let response = cluster
        .client
        .delete(&["databases", name, "handoffs", &id])
        .await?;
    cluster
        .output
        .print_result(&response, &format!("Cancelled handoff {id}."))
}

pub async fn list_handoffs(cluster: &Cluster, name: &str) -> anyhow::Result<()> {
    let response = cluster.client.get(&["databases", name, "handoffs"]).await?;
    let mut rows = get_list(&response, "handoffs").to_vec();
    for row in &mut rows {
        let time = jiff::Timestamp::from_microsecond(row["requested_at_us"].as_i64().unwrap_or(0))?;
        row["requested_at"] = format!("{time:.0}").into();
        row["phases"] = get_list(row, "phases")
            .iter()
            .map(format_phase_duration)
            .collect();
    }
    cluster
        .output
        .print_result(&response, &format_table(&rows, HANDOFF_COLUMNS))
}

/// `handoff` may be null.
pub fn is_in_progress(handoff: &Value) -> bool {
    matches!(
        handoff["state"].as_str(),
        Some("preparing" | "postponed" | "draining")
    )
}

fn format_phase_duration(phase: &Value) -> String {
    match phase["duration_ms"].as_f64().unwrap_or_default() {
        milliseconds @ ..1000.0 => format!("{milliseconds:.2} ms"),
        milliseconds => format!("{:.1} s", milliseconds / 1000.0),
    }
}

fn describe_phase(phase: &Value) -> anyhow::Result<String> {
    let name = get_text(phase, "name")?;
    let description = match name {
        "prepare" => "the new writer copied the cache and followed the log",
        "wait" => "no session postpones the handoff, and the new term is issued",
        "drain" => "requests were held while the log committed",
        "elect" => "the new writer won its term and took the held requests",
        _ => "",
    };
    Ok(format!(
        "{name:7} {:>9}  {description}",
        format_phase_duration(phase)
    ))
}

/// Returns one line, such as `12 completed: compute-small-1 -> compute-large-1, frozen for 2.1 ms`.
pub fn summarize_handoff(handoff: &Value) -> String {
    let [id, state, from_node, to_node] =
        ["id", "state", "from_node", "to_node"].map(|field| format_value(handoff.get(field)));
    let mut summary = if handoff["from_node"].is_null() {
        format!("{id} {state}: the database was stopped, so no writer moved")
    } else {
        format!("{id} {state}: {from_node} -> {to_node}")
    };
    if let Some(freeze_ms) = handoff["freeze_ms"].as_f64() {
        summary += &format!(", frozen for {freeze_ms:.1} ms");
    }
    if let Some(reason) = handoff["error"].as_str() {
        summary += &format!(" ({reason})");
    }
    summary
}

/// Returns the sessions that postpone `handoff` and the remedies, unless there are none.
pub fn explain_blockers(name: &str, handoff: &Value) -> Option<String> {
    let blockers = get_list(handoff, "blocked_by");
    if blockers.is_empty() {
        return Some(format!(
            "The handoff is postponed: {}.",
            handoff["hint"].as_str()?
        ));
    }
    let session = format_value(blockers.first()?.get("session_id"));
    let (listed, unlisted) = blockers.split_at(blockers.len().min(MAX_LISTED_BLOCKER_COUNT));
    let mut text = format!(
        "These sessions postpone the handoff. The database keeps serving meanwhile.\n\n{}\n",
        format_table(listed, BLOCKER_COLUMNS)
    );
    if !unlisted.is_empty() {
        text += &format!(
            "and {} more; see `tenure db sessions {name}`\n",
            unlisted.len()
        );
    }
    text += "\nIt goes ahead once they close, drop that state or end their transactions. Or:\n";
    if blockers
        .iter()
        .any(|blocker| blocker["reason"] != "open_transaction")
    {
        let retry = match handoff["requested_by"] == "drain" {
            true => format!(
                "tenure node drain {}",
                format_value(handoff.get("from_node"))
            ),
            false => "cancel it, and repeat the move or resize with".into(),
        };
        text += &format!("  move their state this time  {retry} --migrate-sessions\n");
        text += &format!(
            "  always for this database    tenure db update {name} --session-state migrate\n"
        );
        text +=
            "  for all databases           tenure cluster update --default-session-state migrate\n";
    }
    text += &format!("  end a session               tenure db end-session {name} {session}\n");
    text += &format!("  give up                     tenure db cancel-handoff {name}");
    Some(text)
}
