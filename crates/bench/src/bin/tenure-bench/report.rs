//! The output of a run, as JSON or as a table.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use serde::Serialize;
use tenure_bench::commit::CommitReport;
use tenure_bench::faults::FaultReport;
use tenure_bench::handoff::HandoffReport;
use tenure_bench::interactive::InteractiveReport;
use tenure_bench::long_queries::LongQueryReport;
use tenure_bench::postponed::RoundReport;
use tenure_bench::runaway::RunawayReport;
use tenure_bench::zones::outages::OutageReport;
use tenure_bench::{LoadOptions, Percentiles};
use tenure_checker::Verdict;

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Figures {
    Commit(CommitReport),
    Handoff(Box<HandoffReport>),
    LongQueries(Box<LongQueryReport>),
    Postponed(Vec<RoundReport>),
    Runaway(Vec<RunawayReport>),
    Faults(Vec<FaultReport>),
    ZoneOutages(Vec<OutageReport>),
}

#[derive(Serialize)]
pub struct Report {
    pub options: LoadOptions,
    #[serde(flatten)]
    pub figures: Figures,
    /// Of the whole run, warmup included.
    pub error_counts: BTreeMap<String, u64>,
    pub error_examples: BTreeMap<String, String>,
    pub is_valid: bool,
    pub verdict: Verdict,
}

impl Report {
    pub fn has_errors(&self) -> bool {
        let has_incomplete_handoff =
            matches!(&self.figures, Figures::Handoff(report) if report.first_incomplete.is_some());
        has_incomplete_handoff || !self.error_counts.is_empty()
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match &self.figures {
            Figures::Commit(report) => write_commit_rows(formatter, report)?,
            Figures::Handoff(report) => write_handoff_rows(formatter, report)?,
            Figures::LongQueries(report) => write_long_query_rows(formatter, report)?,
            Figures::Postponed(reports) => write_postponed_rows(formatter, reports)?,
            Figures::Runaway(reports) => write_runaway_rows(formatter, reports)?,
            Figures::Faults(reports) => write_fault_rows(formatter, reports)?,
            Figures::ZoneOutages(reports) => {
                (reports.iter()).try_for_each(|it| write_row(formatter, &it.zone, it))?
            }
        }
        write_row(formatter, "errors", self.error_counts.values().sum::<u64>())?;
        for (label, count) in &self.error_counts {
            let example = self
                .error_examples
                .get(label)
                .and_then(|text| text.lines().next());
            write_row(
                formatter,
                &format!("  {label}"),
                format_args!("{count}  {}", example.unwrap_or_default()),
            )?;
        }
        write!(formatter, "{:<22}{}", "history", self.verdict)
    }
}

#[derive(Serialize)]
pub struct InteractiveTable<'a>(pub &'a InteractiveReport);

impl Display for InteractiveTable<'_> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let report = self.0;
        write_row(
            formatter,
            "commits",
            format_args!("{:.0}/s", report.commits_per_second),
        )?;
        write_percentiles(formatter, "latency", report.latency)?;
        write_abort_row(formatter, report.abort_fraction)?;
        for (role, time) in &report.cpu_us_per_commit_by_role {
            write_row(
                formatter,
                &format!("CPU of {role}"),
                format_args!("{time:.1} µs"),
            )?;
        }
        match &*report.violations {
            [] => write!(formatter, "{:<22}valid", "final tables"),
            violations => write!(formatter, "{:<22}{}", "final tables", violations.join("; ")),
        }
    }
}

fn write_abort_row(formatter: &mut Formatter<'_>, fraction: f64) -> fmt::Result {
    write_row(
        formatter,
        "aborts",
        format_args!("{:.3}%", 100.0 * fraction),
    )
}

fn write_commit_rows(formatter: &mut Formatter<'_>, report: &CommitReport) -> fmt::Result {
    let format_time =
        |time: Option<f64>| time.map_or("not measured".into(), |time| format!("{time:.1} µs"));
    write_row(
        formatter,
        "commits",
        format_args!("{:.0}/s", report.commits_per_second),
    )?;
    write_percentiles(formatter, "latency", report.latency)?;
    write_abort_row(formatter, report.abort_fraction)?;
    write_row(
        formatter,
        "CPU per commit",
        format_time(report.cpu_us_per_commit),
    )?;
    for (role, &time) in &report.cpu_us_per_commit_by_role {
        write_row(formatter, &format!("  {role}"), format_time(Some(time)))?;
    }
    write_row(
        formatter,
        "client CPU per commit",
        format_time(report.client_cpu_us_per_commit),
    )
}

fn write_handoff_rows(formatter: &mut Formatter<'_>, report: &HandoffReport) -> fmt::Result {
    let (percent, count) = (100.0 * report.completed_fraction, report.handoff_count);
    write_row(
        formatter,
        "completed",
        format_args!("{percent:.1}% of {count} handoffs"),
    )?;
    if let Some(status) = &report.first_incomplete {
        write_row(formatter, "  first incomplete", status)?;
    }
    for (label, wait, control_wait) in [
        (
            "longest wait",
            report.longest_wait,
            report.control_longest_wait,
        ),
        (
            "probes' longest wait",
            report.probe_longest_wait,
            report.probe_control_longest_wait,
        ),
        (
            "neighbours' longest",
            report.neighbour_longest_wait,
            report.neighbour_control_longest_wait,
        ),
    ] {
        write_percentiles(formatter, label, wait)?;
        write_percentiles(formatter, "  without a handoff", control_wait)?;
    }
    write_abort_row(formatter, report.abort_fraction)?;
    write_percentiles(formatter, "request to completion", report.completion_time)?;
    write_percentiles(formatter, "freeze", report.freeze_time)
}

fn write_fault_rows(formatter: &mut Formatter<'_>, reports: &[FaultReport]) -> fmt::Result {
    let join_times = |times: &[f64]| {
        let times: Vec<_> = times.iter().map(|time| format!("{time:.1}")).collect();
        format!("{} ms", times.join("  "))
    };
    for report in reports {
        write_row(
            formatter,
            &report.fault.to_string(),
            format_args!("errors {:?}", report.error_counts),
        )?;
        write_row(
            formatter,
            "  next commit",
            join_times(&report.next_commit_ms),
        )?;
        write_row(
            formatter,
            "  90% of the rate",
            join_times(&report.rate_recovery_ms),
        )?;
        write_row(
            formatter,
            "  longest wait",
            join_times(&report.longest_waits_ms),
        )?;
        write_row(
            formatter,
            "  during recovery",
            join_times(&report.recovery_longest_waits_ms),
        )?;
    }
    Ok(())
}

fn write_postponed_rows(formatter: &mut Formatter<'_>, reports: &[RoundReport]) -> fmt::Result {
    for report in reports {
        write_percentiles(formatter, "while postponed", report.latency)?;
        write_percentiles(formatter, "  without a handoff", report.control_latency)?;
        let completion = format_args!("{:.2} ms after the last pin", report.completion_ms);
        write_row(formatter, "  completed", completion)?;
    }
    Ok(())
}

fn write_runaway_rows(formatter: &mut Formatter<'_>, reports: &[RunawayReport]) -> fmt::Result {
    for report in reports {
        write_percentiles(formatter, &format!("{:?}", report.runaway), report.latency)?;
        write_percentiles(formatter, "  without it", report.control_latency)?;
    }
    Ok(())
}

fn write_long_query_rows(formatter: &mut Formatter<'_>, report: &LongQueryReport) -> fmt::Result {
    write_row(
        formatter,
        "queries",
        format_args!("{:.1}/s", report.queries_per_second),
    )?;
    write_percentiles(formatter, "  latency", report.query_latency)?;
    for (label, window) in [
        ("commits beside them", &report.with_queries),
        ("commits without them", &report.control),
    ] {
        write_row(
            formatter,
            label,
            format_args!("{:.0}/s", window.commits_per_second),
        )?;
        write_percentiles(formatter, "  latency", window.latency)?;
        write_percentiles(formatter, "  neighbours", window.neighbour_latency)?;
    }
    Ok(())
}

fn write_percentiles(
    formatter: &mut Formatter<'_>,
    label: &str,
    percentiles: Option<Percentiles>,
) -> fmt::Result {
    percentiles.map_or(Ok(()), |percentiles| {
        write_row(formatter, label, percentiles)
    })
}

fn write_row(formatter: &mut Formatter<'_>, label: &str, value: impl Display) -> fmt::Result {
    writeln!(formatter, "{label:<21} {value}")
}
