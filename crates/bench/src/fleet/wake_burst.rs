//! Wakes many databases on a Poisson schedule, while a few hot ones write.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until};

use super::FleetReport;
use super::nodes::LocalCluster;
use super::population::Population;
use crate::connection::Connection;
use crate::error::Failure;
use crate::{Error, Load, LoadOptions, Wait};

const HOT_DATABASE_COUNT: usize = 4;
const HOT_WARMUP: Duration = Duration::from_secs(1);
const BASELINE_WINDOW: Duration = Duration::from_secs(5);
/// A refused client retries after a random delay of up to this long.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);
const RETRY_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    storm: StormOptions,
    /// Keep the page servers' caches, instead of restarting them with empty disks
    #[arg(long)]
    warm: bool,
}

#[derive(Clone, Debug, clap::Args)]
pub struct StormOptions {
    /// Databases to wake
    #[arg(long = "wakes", value_name = "N", default_value_t = 8000)]
    pub wake_count: usize,
    /// The seconds within which their clients arrive
    #[arg(long = "window", value_name = "SECONDS", default_value_t = 60)]
    window_s: u32,
    /// Further reads of random rows by each client, after its read and its write
    #[arg(long = "further-reads", value_name = "N", default_value_t = 0)]
    further_read_count: usize,
}

impl StormOptions {
    pub fn get_window(&self) -> Duration {
        Duration::from_secs(self.window_s.into())
    }
}

/// What one client saw.
#[derive(Default)]
pub struct Visit {
    /// From its scheduled arrival, retries included.
    pub first_row_wait: Option<Duration>,
    has_written: bool,
    /// The same, until its last statement has ended.
    pub total_wait: Option<Duration>,
    /// From the last attempt until the session was open.
    connect_wait: Option<Duration>,
    /// The time from each attempt to its row or refusal.
    answer_waits: Vec<Duration>,
    refusal_waits: Vec<Duration>,
    /// Keeps the database awake until the burst ends.
    pub connection: Option<Connection>,
}

pub async fn run_wake_burst(
    cluster: &LocalCluster,
    population: &Arc<Population>,
    options: &Options,
) -> Result<FleetReport, Error> {
    population.check_filled_count(options.storm.wake_count)?;
    if !options.warm {
        clear_page_server_caches(cluster).await?;
    }
    let hot_options = LoadOptions {
        database_count: HOT_DATABASE_COUNT,
        session_count: 300 * HOT_DATABASE_COUNT,
        key_count: Some(10_000),
        ..LoadOptions::default()
    };
    let hot_load = Load::start(&cluster.target, hot_options).await?;
    sleep(HOT_WARMUP).await;
    let baseline_start_ns = hot_load.get_time_ns();
    sleep(BASELINE_WINDOW).await;

    let (mut report, start_ns) = (FleetReport::default(), hot_load.get_time_ns());
    let _visits = run_storm(population, &options.storm, &mut report).await;
    let end_ns = hot_load.get_time_ns();
    let hot_databases = hot_load.get_databases();
    let hot = hot_load.stop().await?;
    for database in &hot_databases {
        cluster.target.delete_database(database).await?;
    }

    for (name, window_ns) in [
        ("hot_writes_before", baseline_start_ns..start_ns),
        ("hot_writes_during", start_ns..end_ns),
    ] {
        report.add_latency(
            name,
            hot.waits
                .get_scheduled_in(window_ns)
                .iter()
                .map(Wait::get_duration),
        );
    }
    report.record_load_errors("hot_", &hot);
    Ok(report)
}

/// Wakes the first databases. They stay awake until the result is dropped.
pub async fn run_storm(
    population: &Arc<Population>,
    options: &StormOptions,
    report: &mut FleetReport,
) -> Vec<Visit> {
    let (population, options, start) = (Arc::clone(population), options.clone(), Instant::now());
    let clients = spawn_blocking(move || start_clients(&population, &options, start));
    let clients = clients.await.expect("the scheduler does not panic");
    let (visits, duration) = (clients.join_all().await, start.elapsed());
    let served_count = visits.iter().filter(|visit| visit.has_written).count();
    report.add_number("served_databases", served_count as f64);
    report.add_number("duration_s", duration.as_secs_f64());
    report.add_number("wakes_per_s", served_count as f64 / duration.as_secs_f64());
    report.add_latency("connect", visits.iter().filter_map(|it| it.connect_wait));
    report.add_samples(
        "connect_to_first_row",
        visits.iter().filter_map(|it| it.first_row_wait),
    );
    report.add_latency(
        "connect_to_last_row",
        visits.iter().filter_map(|it| it.total_wait),
    );
    report.add_latency(
        "attempt_to_row_or_refusal",
        visits.iter().flat_map(|it| it.answer_waits.clone()),
    );
    report.add_latency(
        "attempt_to_refusal",
        visits.iter().flat_map(|it| it.refusal_waits.clone()),
    );
    visits
}

/// Blocks until the last arrival. A Tokio timer would start each client about a millisecond late.
fn start_clients(
    population: &Arc<Population>,
    options: &StormOptions,
    start: Instant,
) -> JoinSet<Visit> {
    let window = options.get_window();
    let draw_arrival = |index| (start + window.mul_f64(rand::rng().random()), index);
    let mut arrivals = Vec::from_iter((0..options.wake_count).map(draw_arrival));
    arrivals.sort_unstable();
    let mut clients = JoinSet::new();
    for (arrival, index) in arrivals {
        std::thread::sleep(arrival.saturating_duration_since(Instant::now()));
        let (population, read_count) = (Arc::clone(population), options.further_read_count);
        clients.spawn(visit_database(population, index, arrival, read_count));
    }
    clients
}

async fn clear_page_server_caches(cluster: &LocalCluster) -> Result<(), Error> {
    cluster.erase_data_directories("page-server")?;
    cluster.restart_roles(&["page-server"]).await
}

/// Connects, reads and writes. Only `57P03` is retried.
pub async fn visit_database(
    population: Arc<Population>,
    index: usize,
    arrival: Instant,
    further_read_count: usize,
) -> Visit {
    let mut visit = Visit::default();
    let mut attempt_time = arrival;
    while attempt_time < arrival + RETRY_TIMEOUT {
        let read = async {
            let mut connection = population.connect_to_database(index, index).await?;
            visit.connect_wait = Some(attempt_time.elapsed());
            let id = population.choose_order(index);
            population.read_order(index, id, &mut connection).await?;
            Ok::<_, Failure>(connection)
        };
        let result = population.record_result(read.await);
        visit.answer_waits.push(attempt_time.elapsed());
        match result {
            Ok(mut connection) => {
                visit.first_row_wait = Some(arrival.elapsed());
                let write = population.write_counter(index, &mut connection).await;
                visit.has_written = population.record_result(write).is_ok();
                let further_reads = async {
                    for _ in 0..further_read_count {
                        let id = population.choose_order(index);
                        population.read_order(index, id, &mut connection).await?;
                    }
                    Ok(())
                };
                if population.record_result(further_reads.await).is_ok() && visit.has_written {
                    visit.total_wait = Some(arrival.elapsed());
                }
                visit.connection = Some(connection);
                break;
            }
            Err(failure) if failure.get_label() == "57P03" => {
                visit.refusal_waits.push(attempt_time.elapsed());
                attempt_time = Instant::now() + MAX_RETRY_DELAY.mul_f64(rand::rng().random());
                sleep_until(attempt_time).await;
            }
            Err(_) => break,
        }
    }
    visit
}
