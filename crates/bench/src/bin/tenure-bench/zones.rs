//! The `zone-outage` and `zone-latency` commands.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use tenure_bench::zones::latency::measure_zone_latency;
use tenure_bench::zones::outages::{ZoneFault, ZoneOutages};
use tenure_bench::{Load, LoadResult};

use crate::arguments::{RunArguments, parse_seconds};
use crate::report::Figures;
use crate::{print_output, run_measurement};

#[derive(Args)]
pub struct ZoneOutageArguments {
    /// What happens to every node of the zone
    #[arg(long, value_enum, default_value = "pause")]
    fault: ZoneFault,
    /// Consecutive outages, each of the zone that then has the leader
    #[arg(long = "repeats", value_name = "N", default_value = "3")]
    repeat_count: NonZeroUsize,
    /// Length of each outage
    #[arg(long, value_name = "SECONDS", default_value = "12", value_parser = parse_seconds)]
    outage: Duration,
    #[command(flatten)]
    run: RunArguments,
}

#[derive(Args)]
pub struct ZoneLatencyArguments {
    /// Data directory of `tenure up --no-restart --zones 3`, whose nodes this ends
    #[arg(long, value_name = "DIR", default_value = "./.tenure")]
    data_dir: PathBuf,
    /// Added to each round trip between two zones
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 1000)]
    round_trip_us: u32,
}

pub async fn run_outage_command(arguments: ZoneOutageArguments, json: bool) -> Result<bool> {
    let run = &arguments.run;
    anyhow::ensure!(
        run.load.session_count / 2 >= run.load.database_count,
        "--sessions is {}, and must be at least twice --databases ({}), so that each database has a session on a surviving gateway",
        run.load.session_count,
        run.load.database_count
    );
    let (nodes, target) = (run.target.find_local_nodes()?, run.target.resolve_target()?);
    let mut outages = ZoneOutages::prepare(target.get_admin()?, nodes, arguments.fault).await?;
    let measure = async |load: &Load| {
        let mut measurements = Vec::new();
        for _ in 0..arguments.repeat_count.get() {
            measurements.push(outages.measure_outage(load, arguments.outage).await?);
        }
        Ok(move |result: &LoadResult| {
            Figures::ZoneOutages(
                measurements
                    .iter()
                    .map(|it| it.create_report(result))
                    .collect(),
            )
        })
    };
    run_measurement(&target, run, json, measure).await
}

pub async fn run_latency_command(arguments: ZoneLatencyArguments, json: bool) -> Result<bool> {
    let round_trip = Duration::from_micros(arguments.round_trip_us.into());
    print_output(
        &measure_zone_latency(&arguments.data_dir, round_trip).await?,
        json,
    )?;
    Ok(true)
}
