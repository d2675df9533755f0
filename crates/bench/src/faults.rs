//! Kills, pauses or cuts off one node at a time under a running load, and measures what clients saw.
//!
//! An injection has two windows. The *outage* runs from the signal until the node is restarted or
//! resumed, and the *recovery* from then until one second after the admin API shows it `up`.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use clap::ValueEnum;
use nix::sys::signal::Signal;
use reqwest::Method;
use serde::Serialize;
use serde_json::Value;
use tokio::time::sleep;

use crate::local_nodes::{wait_for_node_state, wait_until};
use crate::{AdminClient, Error, Impairment, Load, LoadResult, LocalNodes};

const PERIOD_AFTER_RECOVERY: Duration = Duration::from_secs(1);
/// Without it, the next fault would delay the last requests of a recovery window.
const GAP_BETWEEN_FAULTS: Duration = Duration::from_millis(500);

/// Each concerns a node of the busiest database, or the controllers' leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// The same windows without a fault
    None,
    KillWriter,
    PauseWriter,
    /// Between the writer's node and the acceptors only
    CutOffWriter,
    KillAcceptor,
    PauseAcceptor,
    KillPageServer,
    PausePageServer,
    KillController,
    PauseController,
}

pub struct FaultOptions {
    pub faults: Vec<Fault>,
    pub repeat_count: usize,
    pub outage: Duration,
}

pub struct FaultMeasurement {
    fault: Fault,
    outage_ns: Range<u64>,
    recovery_ns: Range<u64>,
}

/// Each list has one figure for each injection.
#[derive(Debug, Serialize)]
pub struct FaultReport {
    pub fault: Fault,
    /// From the signal to the first commit of a request that arrived after it. For a writer, this
    /// is the time to replace it.
    pub next_commit_ms: Vec<f64>,
    /// From the signal until commits have 90% of their earlier rate.
    pub rate_recovery_ms: Vec<f64>,
    pub longest_waits_ms: Vec<f64>,
    pub recovery_longest_waits_ms: Vec<f64>,
    /// In both windows of all injections.
    pub error_counts: BTreeMap<String, u64>,
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl Fault {
    fn get_signal(self) -> Signal {
        match self {
            Self::KillWriter | Self::KillAcceptor | Self::KillPageServer | Self::KillController => {
                Signal::SIGKILL
            }
            _ => Signal::SIGSTOP,
        }
    }

    /// Returns the database's field that lists the nodes which this fault chooses from.
    fn get_list_field(self) -> Option<&'static str> {
        match self {
            Self::KillAcceptor | Self::PauseAcceptor => Some("acceptors"),
            Self::KillPageServer | Self::PausePageServer => Some("page_servers"),
            _ => None,
        }
    }

    /// Each injection takes the next node of a list. A writer reads from the page server that failed
    /// least recently, so that is also the one whose loss costs most.
    async fn choose_node(
        self,
        admin: &AdminClient,
        database_name: &str,
        earlier: &[FaultMeasurement],
    ) -> Result<Option<String>, Error> {
        let path = format!("/v1/databases/{database_name}");
        let database = admin.call_api(Method::GET, &path, None).await?;
        let id = match self {
            Self::None => return Ok(None),
            Self::KillWriter | Self::PauseWriter | Self::CutOffWriter => {
                Some(database["node"].clone())
            }
            Self::KillController | Self::PauseController => {
                let leader = admin
                    .list_nodes()
                    .await?
                    .into_iter()
                    .find(|node| node["is_leader"] == true);
                leader.map(|node| node["id"].clone())
            }
            _ => self.get_list_field().and_then(|field| {
                let fields = earlier.iter().filter_map(|it| it.fault.get_list_field());
                let index = fields.filter(|other| *other == field).count();
                database[field]
                    .as_array()?
                    .iter()
                    .cycle()
                    .nth(index)
                    .cloned()
            }),
        };
        match id {
            Some(Value::String(id)) => Ok(Some(id)),
            _ => Err(Error::InvalidOptions(format!(
                "{self}: no such node serves {database}"
            ))),
        }
    }
}

pub async fn measure_faults(
    load: &Load,
    admin: &AdminClient,
    nodes: &mut LocalNodes,
    options: &FaultOptions,
) -> Result<Vec<FaultMeasurement>, Error> {
    let database_name = load.get_databases().remove(0).name;
    let mut measurements = Vec::new();
    for _ in 0..options.repeat_count {
        for &fault in &options.faults {
            if fault == Fault::CutOffWriter {
                let cut = measure_cut_off_writer(load, admin, nodes, options.outage);
                measurements.push(cut.await?);
                continue;
            }
            let id = fault
                .choose_node(admin, &database_name, &measurements)
                .await?;
            if let Some(id) = &id {
                nodes.send_signal(id, fault.get_signal())?;
            }
            let start_ns = load.get_time_ns();
            sleep(options.outage).await;
            if let Some(id) = &id {
                // Otherwise the `up` that follows could be the old state.
                wait_for_node_state(admin, id, "down").await?;
            }
            let end_ns = load.get_time_ns();
            if let Some(id) = &id {
                match fault.get_signal() {
                    Signal::SIGKILL => nodes.start_node(id)?,
                    _ => nodes.send_signal(id, Signal::SIGCONT)?,
                }
                wait_for_node_state(admin, id, "up").await?;
            }
            sleep(PERIOD_AFTER_RECOVERY).await;
            measurements.push(FaultMeasurement {
                fault,
                outage_ns: start_ns..end_ns,
                recovery_ns: end_ns..load.get_time_ns(),
            });
            sleep(GAP_BETWEEN_FAULTS).await;
        }
    }
    Ok(measurements)
}

/// The acceptors restart behind relays before the fault, and without them afterwards.
async fn measure_cut_off_writer(
    load: &Load,
    admin: &AdminClient,
    nodes: &mut LocalNodes,
    outage: Duration,
) -> Result<FaultMeasurement, Error> {
    let (fault, name) = (Fault::CutOffWriter, load.get_databases().remove(0).name);
    let path = format!("/v1/databases/{name}");
    let database = admin.call_api(Method::GET, &path, None).await?;
    let acceptors = database["acceptors"].as_array().into_iter().flatten();
    let acceptors: Vec<_> = acceptors
        .filter_map(Value::as_str)
        .map(str::to_owned)
        .collect();
    let proxies = nodes.restart_behind_proxies(admin, &acceptors).await?;
    sleep(PERIOD_AFTER_RECOVERY).await;

    let writer = fault.choose_node(admin, &name, &[]).await?;
    proxies.impair_links(writer.as_slice(), &acceptors, Impairment::Cut);
    let start_ns = load.get_time_ns();
    sleep(outage).await;
    // A writer that commits without its acceptors is never replaced.
    wait_until(
        writer.as_deref().unwrap_or_default(),
        "replaced",
        async || {
            load.wait_for_commits(1).await?;
            Ok(fault.choose_node(admin, &name, &[]).await? != writer)
        },
    )
    .await?;
    let end_ns = load.get_time_ns();
    proxies.heal_links();
    sleep(PERIOD_AFTER_RECOVERY).await;
    let recovery_ns = end_ns..load.get_time_ns();

    sleep(GAP_BETWEEN_FAULTS).await;
    nodes.remove_proxies(admin, &acceptors, proxies).await?;
    sleep(GAP_BETWEEN_FAULTS).await;
    Ok(FaultMeasurement {
        fault,
        outage_ns: start_ns..end_ns,
        recovery_ns,
    })
}

/// Returns one report for each kind of fault, in the order of their first injections.
pub fn create_reports(measurements: &[FaultMeasurement], result: &LoadResult) -> Vec<FaultReport> {
    let convert_to_ms = |time: Duration| time.as_micros() as f64 / 1e3;
    let get_longest_ms =
        |window: &Range<u64>| convert_to_ms(result.waits.get_longest_during(window.clone()));
    let mut reports: Vec<FaultReport> = Vec::new();
    for FaultMeasurement {
        fault,
        outage_ns,
        recovery_ns,
    } in measurements
    {
        let index = reports.iter().position(|report| report.fault == *fault);
        let report = match index {
            Some(index) => &mut reports[index],
            None => reports.push_mut(FaultReport {
                fault: *fault,
                next_commit_ms: Vec::new(),
                rate_recovery_ms: Vec::new(),
                longest_waits_ms: Vec::new(),
                recovery_longest_waits_ms: Vec::new(),
                error_counts: BTreeMap::new(),
            }),
        };
        let window_ns = outage_ns.start..recovery_ns.end;
        let waits = result.waits.get_scheduled_in(window_ns.clone()).iter();
        let commit_times = waits
            .filter(|wait| wait.is_committed)
            .map(|wait| wait.complete_ns);
        let next_commit_ns = commit_times.min().unwrap_or(window_ns.end);
        report
            .next_commit_ms
            .push(convert_to_ms(Duration::from_nanos(
                next_commit_ns - window_ns.start,
            )));
        let rate_recovery = result.waits.compute_rate_recovery(window_ns.clone());
        report.rate_recovery_ms.push(convert_to_ms(rate_recovery));
        report.longest_waits_ms.push(get_longest_ms(outage_ns));
        report
            .recovery_longest_waits_ms
            .push(get_longest_ms(recovery_ns));
        for error in &result.errors {
            if window_ns.contains(&error.time_ns) {
                *report.error_counts.entry(error.label.clone()).or_default() += 1;
            }
        }
    }
    reports
}
