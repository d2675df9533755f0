//! The `tenure-bench` command.

mod arguments;
mod report;
mod soak;
mod wake;
mod zones;

use std::fmt::Display;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use arguments::{Arguments, Command, RunArguments};
use clap::{Parser, ValueEnum};
use report::{Figures, InteractiveTable, Report};
use serde::Serialize;
use tenure_bench::cpu::check_processes;
use tenure_bench::faults::{self, Fault, FaultOptions};
use tenure_bench::fleet;
use tenure_bench::handoff::{self, HandoffOptions};
use tenure_bench::interactive::{measure_interactive, run_relay};
use tenure_bench::link_faults::measure_link_fault;
use tenure_bench::long_queries::measure_long_queries;
use tenure_bench::neighbours::Neighbours;
use tenure_bench::postponed::{self, PostponedOptions};
use tenure_bench::runaway::{self, Runaway, RunawayOptions};
use tenure_bench::{Impairment, Load, LoadResult, Statements, Target, commit};
use tenure_checker::{History, Isolation};

const INTERACTIVE_THREAD_COUNT: usize = 4;
const FLEET_THREAD_COUNT: usize = 4;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    // The history grows, and each fault on a huge page would show as a wait of several milliseconds.
    let _ = nix::sys::prctl::set_thp_disable(true);
    match run_command(Arguments::parse()).await {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

/// Returns whether the run passed.
async fn run_command(Arguments { command, json }: Arguments) -> Result<bool> {
    match command {
        Command::Check { file, isolation } => check_file(&file, isolation, json),
        Command::Soak(arguments) => soak::run_soak_command(arguments, json).await,
        Command::Fleet { data_dir, scenario } => {
            let run = move || {
                let runtime = tokio::runtime::Builder::new_multi_thread()
                    .worker_threads(FLEET_THREAD_COUNT)
                    .enable_all()
                    .build()?;
                runtime.block_on(fleet::run_scenario(&data_dir, scenario))
            };
            let report = tokio::task::spawn_blocking(run).await??;
            print_output(&report, json)?;
            Ok(report.is_valid())
        }
        Command::LinkFault { data_dir, options } => {
            let report = measure_link_fault(&data_dir, options).await?;
            print_output(&report, json)?;
            Ok(report.is_valid())
        }
        Command::ZoneOutage(arguments) => zones::run_outage_command(arguments, json).await,
        Command::ZoneLatency(arguments) => zones::run_latency_command(arguments, json).await,
        Command::Wake(arguments) => wake::run_wake_command(arguments, json).await,
        Command::Commit {
            duration,
            processes,
            run,
        } => {
            let target = run.target.resolve_target()?;
            check_processes(&processes)?;
            let measure = async |load: &Load| {
                let measurement =
                    commit::measure_commits(load, &target, &processes, duration).await;
                Ok(|result: &LoadResult| Figures::Commit(measurement.create_report(result)))
            };
            run_measurement(&target, &run, json, measure).await
        }
        Command::Relay {
            listen_address,
            server_address,
            round_trip_us,
        } => {
            let round_trip = Duration::from_micros(round_trip_us.into());
            match run_relay(
                listen_address,
                server_address,
                round_trip,
                INTERACTIVE_THREAD_COUNT,
            )
            .await? {}
        }
        Command::Interactive {
            duration,
            warmup,
            processes,
            target,
            options,
        } => {
            let target = target.resolve_target()?;
            check_processes(&processes)?;
            // One thread could not drive the sessions at a short round trip.
            let runtime = tokio::runtime::Builder::new_multi_thread()
                .worker_threads(INTERACTIVE_THREAD_COUNT)
                .enable_all()
                .build()?;
            let measure = async move {
                measure_interactive(&target, options, &processes, (warmup, duration)).await
            };
            let result = runtime.spawn(measure).await;
            runtime.shutdown_background();
            let report = result??;
            print_output(&InteractiveTable(&report), json)?;
            Ok(report.violations.is_empty())
        }
        Command::Handoff {
            handoff_count,
            moved_count,
            to_size,
            handoff_timeout,
            no_control,
            temp_table_mib,
            neighbour_count,
            round_trip_ms,
            run,
        } => {
            let target = run.target.resolve_target()?;
            let admin = target.get_admin()?;
            let mut delayed_cluster = None;
            if let Some(round_trip) = round_trip_ms.map(|it| Duration::from_millis(it.into())) {
                let mut nodes = run.target.find_local_nodes()?;
                let ids = nodes.list_ids();
                let proxies = nodes.restart_behind_proxies(admin, &ids).await?;
                proxies.impair_links(&ids, &ids, Impairment::Delay(round_trip));
                delayed_cluster = Some((nodes, proxies));
            }
            let options = HandoffOptions {
                handoff_count: handoff_count.get(),
                database_count: moved_count.get(),
                sizes: [run.load.size, to_size],
                timeout: handoff_timeout,
                has_control_windows: !no_control,
                temp_table_mib,
            };
            let measure = async |load: &Load| {
                let neighbours =
                    Neighbours::start(&target, load, &options.sizes, neighbour_count).await?;
                let measurements =
                    handoff::measure_handoffs(load, &target, admin, &options).await?;
                let neighbour_waits = neighbours.stop(&target).await?;
                Ok(move |result: &LoadResult| {
                    let report = handoff::create_report(&measurements, result, &neighbour_waits);
                    Figures::Handoff(report.into())
                })
            };
            let result = run_measurement(&target, &run, json, measure).await;
            drop(delayed_cluster);
            result
        }
        Command::Postponed {
            duration,
            round_count,
            run,
        } => {
            anyhow::ensure!(
                run.load.statements != Statements::Named,
                "--statements must be unnamed, because no session pins under `migrate`"
            );
            let target = run.target.resolve_target()?;
            let admin = target.get_admin()?;
            let options = PostponedOptions {
                round_count: round_count.get(),
                duration,
            };
            let measure = async |load: &Load| {
                let rounds = postponed::measure_rounds(load, admin, &options).await?;
                Ok(move |result: &LoadResult| {
                    let reports = rounds
                        .iter()
                        .map(|round| round.create_report(&result.waits));
                    Figures::Postponed(reports.collect())
                })
            };
            run_measurement(&target, &run, json, measure).await
        }
        Command::LongQueries {
            duration,
            neighbour_count,
            options,
            run,
        } => {
            let target = run.target.resolve_target()?;
            let measure = async |load: &Load| {
                let neighbours =
                    Neighbours::start(&target, load, &[run.load.size], neighbour_count).await?;
                let measurement = measure_long_queries(load, options, duration).await?;
                let neighbour_waits = neighbours.stop(&target).await?;
                Ok(move |result: &LoadResult| {
                    Figures::LongQueries(
                        measurement
                            .create_report(&result.waits, &neighbour_waits)
                            .into(),
                    )
                })
            };
            run_measurement(&target, &run, json, measure).await
        }
        Command::Runaway {
            mut runaways,
            duration,
            round_count,
            run,
        } => {
            let target = run.target.resolve_target()?;
            if runaways.is_empty() {
                runaways = Runaway::value_variants().to_vec();
            }
            let options = RunawayOptions {
                runaways,
                round_count: round_count.get(),
                duration,
            };
            let measure = async |load: &Load| {
                let rounds = runaway::measure_rounds(load, &target, &run.load, &options).await?;
                Ok(move |result: &LoadResult| {
                    let reports = rounds
                        .iter()
                        .map(|round| round.create_report(&result.waits));
                    Figures::Runaway(reports.collect())
                })
            };
            run_measurement(&target, &run, json, measure).await
        }
        Command::Faults {
            mut faults,
            repeat_count,
            outage,
            run,
        } => {
            let mut nodes = run.target.find_local_nodes()?;
            let target = run.target.resolve_target()?;
            let admin = target.get_admin()?;
            if faults.is_empty() {
                faults = Fault::value_variants().to_vec();
            }
            let options = FaultOptions {
                faults,
                repeat_count: repeat_count.get(),
                outage,
            };
            let measure = async |load: &Load| {
                let measurements =
                    faults::measure_faults(load, admin, &mut nodes, &options).await?;
                Ok(move |result: &LoadResult| {
                    Figures::Faults(faults::create_reports(&measurements, result))
                })
            };
            run_measurement(&target, &run, json, measure).await
        }
    }
}

/// Runs `measure` under load. It returns a function that computes its figures once the load has stopped.
async fn run_measurement<F: FnOnce(&LoadResult) -> Figures>(
    target: &Target,
    run: &RunArguments,
    json: bool,
    measure: impl AsyncFnOnce(&Load) -> Result<F>,
) -> Result<bool> {
    let create_file = |path| File::create(path).with_context(|| format!("cannot create {path:?}"));
    let history_file = run.history.as_ref().map(create_file).transpose()?;
    let load = Load::start(target, run.load.clone()).await?;
    let databases = load.get_databases();
    tokio::time::sleep(run.warmup).await;
    let compute_figures = measure(&load).await?;
    let result = load.stop().await?;

    let report = Report {
        options: run.load.clone(),
        figures: compute_figures(&result),
        error_counts: result.error_counts,
        error_examples: result.error_examples,
        is_valid: result.verdict.is_valid(),
        verdict: result.verdict,
    };
    print_output(&report, json)?;
    if let Some(file) = history_file {
        result
            .history
            .write_json_lines(BufWriter::new(file))
            .context("cannot write the history")?;
    }
    for database in &databases {
        if run.keep_databases || !report.is_valid {
            eprintln!("kept database {}", database.name);
        } else if let Err(error) = target.delete_database(database).await {
            eprintln!("warning: {error}");
        }
    }
    Ok(report.is_valid && !(run.fail_on_error && report.has_errors()))
}

fn check_file(path: &Path, isolation: Isolation, json: bool) -> Result<bool> {
    let read_history = || History::read_json_lines(BufReader::new(File::open(path)?));
    let history = read_history().with_context(|| format!("cannot read {path:?}"))?;
    let verdict = tenure_checker::check_isolation(&history, isolation);
    print_output(&verdict, json)?;
    Ok(verdict.is_valid())
}

fn print_output(output: &(impl Serialize + Display), json: bool) -> Result<()> {
    let text = if json {
        serde_json::to_string(output)?
    } else {
        output.to_string()
    };
    Ok(writeln!(io::stdout(), "{text}")?)
}
