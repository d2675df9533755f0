//! Prints a plan as text or as JSON.

use std::time::Duration;

use serde_json::Value;
use tenure_sql::ExplainOptions;

use super::Recorder;
use super::tree::{Actual, Estimate, PlanNode};

pub(super) fn render_plan(
    plan: &PlanNode,
    recorder: &Recorder,
    execution_time: Duration,
) -> Vec<String> {
    let options = recorder.options;
    let times = [
        ("Planning Time", recorder.planning_time, options.has_summary),
        (
            "Execution Time",
            execution_time,
            options.has_summary && options.analyzes,
        ),
    ];
    let times = times
        .into_iter()
        .filter(|it| it.2)
        .map(|(name, time, _)| (name, format_time(time)));
    if options.is_json {
        let members = [("Plan", render_json(plan, None, options, 2))]
            .into_iter()
            .chain(times);
        return vec![format!("[\n  {}\n]", join_members(members, 1))];
    }
    let mut lines = Vec::new();
    render_text(plan, options, None, &mut lines);
    lines.extend(times.map(|(name, time)| format!("{name}: {time} ms")));
    lines
}

fn format_time(time: Duration) -> String {
    format!("{:.3}", time.as_secs_f64() * 1000.0)
}

impl Estimate {
    /// Returns the startup cost, the total cost, the rows and the width.
    fn format_numbers(&self) -> [String; 4] {
        let row_count = self.row_count.max(1.0);
        [
            format!("{:.2}", self.startup_cost),
            format!("{:.2}", self.total_cost),
            format!("{row_count:.0}"),
            format!("{:.0}", self.width),
        ]
    }
}

impl Actual {
    /// Returns the startup time, the total time and the rows of an average run.
    fn format_numbers(&self) -> [String; 3] {
        let run_count = self.run_count.max(1) as f64;
        let total_time = self.usage.time.div_f64(run_count);
        let startup_time = self.first_row_time.unwrap_or(total_time).min(total_time);
        [
            format_time(startup_time),
            format_time(total_time),
            format!("{:.2}", self.row_count as f64 / run_count),
        ]
    }
}

/// `indent` is the column of the node's arrow. The root has none.
fn render_text(
    node: &PlanNode,
    options: ExplainOptions,
    mut indent: Option<usize>,
    lines: &mut Vec<String>,
) {
    if let Some((name, indent)) = node.subplan_name.as_ref().zip(indent.as_mut()) {
        lines.push(format!("{:1$}{name}", "", *indent));
        *indent += 2;
    }
    let mut line = indent.map_or_else(String::new, |it| format!("{:it$}->  ", ""));
    let indent = line.len() + 2;
    line += &node.title;
    if options.has_costs {
        let [startup, total, rows, width] = node.estimate.format_numbers();
        line += &format!("  (cost={startup}..{total} rows={rows} width={width})");
    }
    let ([startup, total, rows], loops) = (node.actual.format_numbers(), node.actual.run_count);
    match (options.analyzes, options.has_timing) {
        (false, _) => {}
        _ if loops == 0 => line += " (never executed)",
        (true, true) => {
            line += &format!(" (actual time={startup}..{total} rows={rows} loops={loops})")
        }
        (true, false) => line += &format!(" (actual rows={rows} loops={loops})"),
    }
    lines.push(line);
    for (name, value) in &node.details {
        let format_item = |item: &Value| {
            item.as_str()
                .map_or_else(|| item.to_string(), str::to_owned)
        };
        let items = value
            .as_array()
            .map_or(std::slice::from_ref(value), Vec::as_slice);
        lines.push(format!(
            "{:indent$}{name}: {}",
            "",
            Vec::from_iter(items.iter().map(format_item)).join(", ")
        ));
    }
    let counts = ["hit", "read"]
        .into_iter()
        .zip(node.actual.usage.page_counts)
        .filter(|it| it.1 > 0);
    let counts = String::from_iter(counts.map(|(name, count)| format!(" {name}={count}")));
    if options.has_buffers && !counts.is_empty() {
        lines.push(format!("{:indent$}Buffers: shared{counts}", ""));
    }
    (node.children.iter()).for_each(|(_, child)| render_text(child, options, Some(indent), lines));
}

/// The values of `members` are JSON, and the object is inside `depth` others.
fn join_members<'a>(members: impl Iterator<Item = (&'a str, String)>, depth: usize) -> String {
    let indent = "  ".repeat(depth);
    let members =
        Vec::from_iter(members.map(|(name, value)| format!("{indent}  \"{name}\": {value}")));
    format!("{{\n{}\n{indent}}}", members.join(",\n"))
}

fn render_json(
    node: &PlanNode,
    relationship: Option<&str>,
    options: ExplainOptions,
    depth: usize,
) -> String {
    let quote = |text: &str| Value::from(text).to_string();
    let mut members = vec![("Node Type", quote(node.node_type))];
    members.extend(relationship.map(|it| ("Parent Relationship", quote(it))));
    members.extend(
        node.subplan_name
            .as_ref()
            .map(|it| ("Subplan Name", quote(it))),
    );
    members.extend(
        node.fields
            .iter()
            .map(|(name, value)| (*name, value.to_string())),
    );
    if options.has_costs {
        let names = ["Startup Cost", "Total Cost", "Plan Rows", "Plan Width"];
        members.extend(names.into_iter().zip(node.estimate.format_numbers()));
    }
    if options.analyzes {
        let numbers = ["Actual Startup Time", "Actual Total Time", "Actual Rows"]
            .into_iter()
            .zip(node.actual.format_numbers());
        members.extend(numbers.skip(if options.has_timing { 0 } else { 2 }));
        members.push(("Actual Loops", node.actual.run_count.to_string()));
    }
    members.extend(
        node.details
            .iter()
            .map(|(name, value)| (*name, value.to_string())),
    );
    if options.has_buffers {
        let counts = node.actual.usage.page_counts.map(|it| it.to_string());
        members.extend(
            ["Shared Hit Blocks", "Shared Read Blocks"]
                .into_iter()
                .zip(counts),
        );
    }
    if !node.children.is_empty() {
        let indent = "  ".repeat(depth + 1);
        let render_child = |(relationship, child): &(&str, PlanNode)| {
            format!(
                "{indent}  {}",
                render_json(child, Some(relationship), options, depth + 2)
            )
        };
        members.push((
            "Plans",
            format!(
                "[\n{}\n{indent}]",
                Vec::from_iter(node.children.iter().map(render_child)).join(",\n")
            ),
        ));
    }
    join_members(members.into_iter(), depth)
}
