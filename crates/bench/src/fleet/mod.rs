//! Scenarios with many databases, on a cluster that `tenure up` runs on this machine.
//!
//! [`Scenario::Create`] makes a [population](population) of filled, stopped databases and saves it
//! in the cluster's data directory. The other scenarios start from it and leave it stopped, so one
//! population serves many runs. Its acknowledged writes are saved too, and checked by the next run.

mod catalog;
mod creation;
mod evacuation;
mod idle;
mod nodes;
mod peak;
mod peak_handoffs;
mod periodic_writes;
mod population;
mod report;
mod role_usage;
mod scaling;
mod soak;
mod wake_burst;

use std::path::Path;
use std::sync::Arc;

use self::nodes::LocalCluster;
use self::population::Population;
pub use self::report::FleetReport;
use crate::Error;

#[derive(Clone, Debug, clap::Subcommand)]
pub enum Scenario {
    /// Create and fill the databases that the other scenarios use
    Create(creation::Options),
    /// Measure the CPU and memory of stopped databases, awake ones and idle sessions
    Idle(idle::Options),
    /// Wake many databases while others write
    Wake(wake_burst::Options),
    /// Wake, write, move and stop databases at a steady rate, and sample memory, descriptors and disk space
    Soak(soak::Options),
    /// Time admin calls, a backup, the leader's loss and a restore
    Catalog(catalog::Options),
    /// Run one machine's share of the peak: hot and quiet databases, handoffs and wakes
    Peak(peak::Options),
    /// Drain the busiest compute node
    Drain(evacuation::Options),
    /// Kill the busiest compute node
    Kill(evacuation::Options),
    /// Kill every node at once
    Restart(evacuation::Options),
    /// Compare a load before and after autoscaling moves it. It needs no `create`
    Scale(scaling::Options),
    /// Hold a share of the sessions of `idle` until the standard input closes
    #[command(hide = true)]
    Hold(idle::Share),
}

/// Needs a multi-threaded runtime, because each SCRAM exchange costs the client a millisecond.
pub async fn run_scenario(data_dir: &Path, scenario: Scenario) -> Result<FleetReport, Error> {
    let cluster = &LocalCluster::find(data_dir)?;
    let population = &match &scenario {
        Scenario::Create(options) => return creation::create_population(cluster, options).await,
        Scenario::Scale(options) => return scaling::measure_scaling(cluster, options).await,
        _ => Arc::new(Population::read(cluster)?),
    };
    let result = match &scenario {
        Scenario::Create(_) | Scenario::Scale(_) => unreachable!("it has returned"),
        Scenario::Hold(share) => return idle::hold_sessions(population, share).await,
        Scenario::Idle(options) => idle::measure_costs(cluster, population, options).await,
        Scenario::Wake(options) => wake_burst::run_wake_burst(cluster, population, options).await,
        Scenario::Soak(options) => soak::run_soak(cluster, population, options).await,
        Scenario::Catalog(options) => catalog::measure_catalog(cluster, population, options).await,
        Scenario::Peak(options) => peak::run_peak(cluster, population, options).await,
        Scenario::Drain(options) | Scenario::Kill(options) | Scenario::Restart(options) => {
            let fault = match scenario {
                Scenario::Drain(_) => evacuation::Fault::Drain,
                Scenario::Kill(_) => evacuation::Fault::Kill,
                _ => evacuation::Fault::Restart,
            };
            evacuation::measure_fault(cluster, population, options, fault).await
        }
    };
    population.save(cluster)?;
    let mut report = result?;
    report.record_failures(population);
    cluster
        .wait_until_stopped(population.list_woken_names())
        .await?;
    Ok(report)
}
