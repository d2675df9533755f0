//! Runs updates for a long time in constant memory, and samples what must stay level.
//!
//! A [`Load`](crate::Load) keeps every transaction for the checker, which a run of a hundred million
//! cannot. Here each transaction increments one row's version, so the final check only compares each
//! database's sum of versions with the number of updates that were acknowledged.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use reqwest::Method;
use serde::Serialize;
use serde_json::json;
use tenure_checker::Outcome;
use tenure_protocol::messages::page_server::StoreUsage;
use tokio::time::{Instant, timeout};
use tokio_postgres::types::Type;

use crate::connection::{self, Connection, REQUEST_TIMEOUT};
use crate::error::Failure;
use crate::failovers::FailoverWatch;
use crate::load::Shared;
use crate::resources::{CoreTicks, read_directory_size, read_resident_size};
use crate::tables::{encode_payload, get_unsigned_column};
use crate::{
    Database, Error, LoadOptions, Percentiles, Rate, Statements, Target, Workload, arrivals,
};

const UPDATE: &str = "UPDATE item SET version = version + 1, payload = $2 WHERE id = $1";

#[derive(Clone, Debug)]
pub struct SoakOptions {
    pub window: Duration,
    pub window_count: u32,
    pub retention: Duration,
    /// The directory of a directory store, whose size is sampled.
    pub object_directory: Option<PathBuf>,
}

/// The latencies and errors of one window, and the sizes in MiB at its end.
#[derive(Debug, Serialize)]
pub struct SoakSample {
    pub elapsed_s: u64,
    pub latency: Option<Percentiles>,
    pub error_count: u64,
    /// Of the cores that the load generator may use.
    pub cpu_busy_percent: u64,
    /// Summed over each role's processes.
    pub memory_mib: BTreeMap<String, u64>,
    pub acceptor_disk_mib: u64,
    pub object_store_mib: Option<u64>,
}

#[derive(Debug, Serialize)]
pub struct SoakReport {
    pub commit_count: u64,
    /// Includes the arrivals that found their queue full.
    pub error_count: u64,
    /// Over the p99 latency of each window.
    pub window_p99: Option<Percentiles>,
    /// The bytes written to the object store for each byte of log uploaded.
    pub write_amplification: f64,
    pub log_bytes_per_commit: f64,
    pub store_requests_per_commit: f64,
    pub store_usage: StoreUsage,
    /// Each replaced writer, change of a node's state and change of the leader. A soak injects no
    /// fault, so each is a false verdict.
    pub failovers: Vec<String>,
    /// The databases whose versions do not add up to their acknowledged updates.
    pub violations: Vec<String>,
}

#[derive(Default)]
struct Counters {
    commit_count: AtomicU64,
    unknown_count: AtomicU64,
    error_count: AtomicU64,
    latencies: Mutex<Vec<Duration>>,
}

/// Calls `report_sample` after each window. The databases are returned undeleted.
pub async fn run_soak(
    target: &Target,
    load_options: LoadOptions,
    options: &SoakOptions,
    mut report_sample: impl FnMut(&SoakSample),
) -> Result<(SoakReport, Vec<Database>), Error> {
    if load_options.workload != Workload::Writes {
        let message = "a soak has its own workload, so --workload does not apply";
        return Err(Error::InvalidOptions(message.into()));
    }
    let admin = target.get_admin()?;
    let shared = Shared::prepare(target, load_options).await?;
    let databases = shared.list_databases();
    let settings = json!({ "retention_ms": options.retention.as_millis() });
    for database in &databases {
        let path = format!("/v1/databases/{}", database.name);
        admin
            .call_api(Method::PATCH, &path, Some(&settings))
            .await?;
    }
    let counters: Arc<[Counters]> = databases.iter().map(|_| Counters::default()).collect();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(shared.options.thread_count.get())
        .enable_all()
        .build()?;
    let measure = async {
        let connections = (0..shared.options.session_count).map(|index| {
            let shared = Arc::clone(&shared);
            runtime.spawn(async move { open_connection(&shared, index).await })
        });
        let connections = try_join_all(connections)
            .await
            .expect("connecting does not panic");
        let connections = connections.into_iter().collect::<Result<Vec<_>, _>>()?;
        let sessions = connections
            .into_iter()
            .enumerate()
            .map(|(index, connection)| {
                let (shared, counters) = (Arc::clone(&shared), Arc::clone(&counters));
                runtime
                    .spawn(async move { run_session(&shared, &counters, index, connection).await })
            });
        let sessions = try_join_all(sessions);
        let initial_usage = fetch_store_usage(target).await?;
        let mut watch = FailoverWatch::start(admin, &databases).await?;
        let scheduler = runtime.spawn_blocking({
            let shared = Arc::clone(&shared);
            move || match shared.options.rate {
                Rate::PerSecond(rate) => arrivals::schedule_arrivals(&shared, rate),
                Rate::Peak => Default::default(),
            }
        });
        let (start_time, mut error_count) = (Instant::now(), 0);
        let (mut ticks, mut p99_latencies) = (CoreTicks::read_counters(), Vec::new());
        for window_number in 1..=options.window_count {
            watch
                .poll_until(start_time + options.window * window_number)
                .await?;
            let sample = take_sample(target, options, &counters, start_time, &mut ticks);
            error_count += sample.error_count;
            p99_latencies.extend(
                sample
                    .latency
                    .map(|it| Duration::from_secs_f64(it.p99_ms / 1e3)),
            );
            report_sample(&sample);
        }
        shared.is_stopping.store(true, Relaxed);
        let unsent = scheduler.await.expect("the scheduler does not panic");
        shared.close_queues();
        sessions
            .await
            .expect("a session does not panic")
            .into_iter()
            .collect::<Result<(), _>>()?;
        error_count += unsent.error_counts.values().sum::<u64>();
        error_count += take_sample(target, options, &counters, start_time, &mut ticks).error_count;
        let usage = subtract_usage(fetch_store_usage(target).await?, initial_usage);
        let window_p99 = Percentiles::from_samples(p99_latencies);
        create_report(&databases, &counters, usage, error_count, window_p99, watch).await
    };
    let report = measure.await;
    shared.is_stopping.store(true, Relaxed);
    runtime.shutdown_background();
    Ok((report?, databases))
}

async fn open_connection(shared: &Shared, index: usize) -> Result<Connection, Error> {
    let database = &shared.databases[index % shared.databases.len()].database;
    let open = |config| Connection::open(config, shared.options.statements);
    let result = connection::retry_on_endpoints(database, index / shared.databases.len(), open);
    result.await.map_err(|failure| Error::Sql {
        action: "connect to",
        database: database.name.clone(),
        failure,
    })
}

async fn run_session(
    shared: &Shared,
    counters: &[Counters],
    index: usize,
    mut connection: Connection,
) -> Result<(), Error> {
    let database_index = index % shared.databases.len();
    let (load, counters) = (&shared.databases[database_index], &counters[database_index]);
    let mut random = SmallRng::seed_from_u64(shared.options.seed.wrapping_add(index as u64));
    let keys = Zipf::new(
        shared.options.get_key_count() as f64,
        shared.options.zipf_exponent,
    )
    .expect("the options are validated");
    while let Some(scheduled_ns) = shared.wait_for_arrival(load).await {
        let (id, payload) = (random.sample(keys) as i64, encode_payload(random.random()));
        let parameters = [(&id as _, Type::INT8), (&payload as _, Type::TEXT)];
        let result = timeout(REQUEST_TIMEOUT, connection.query_rows(UPDATE, &parameters)).await;
        let Err(failure) = result.map_err(Failure::from).flatten() else {
            counters.commit_count.fetch_add(1, Relaxed);
            let latency = Duration::from_nanos(shared.get_time_ns() - scheduled_ns);
            counters
                .latencies
                .lock()
                .expect("no holder panics")
                .push(latency);
            continue;
        };
        counters.error_count.fetch_add(1, Relaxed);
        match failure.get_commit_outcome() {
            Outcome::Committed => counters.commit_count.fetch_add(1, Relaxed),
            Outcome::Unknown => counters.unknown_count.fetch_add(1, Relaxed),
            Outcome::Aborted => 0,
        };
        if !failure.is_session_usable() {
            connection = open_connection(shared, index).await?;
        }
    }
    connection.close_session().await;
    Ok(())
}

fn take_sample(
    target: &Target,
    options: &SoakOptions,
    counters: &[Counters],
    start_time: Instant,
    ticks: &mut CoreTicks,
) -> SoakSample {
    let earlier_ticks = std::mem::replace(ticks, CoreTicks::read_counters());
    let (mut latencies, mut error_count) = (Vec::new(), 0);
    for counters in counters {
        latencies.push(std::mem::take(
            &mut *counters.latencies.lock().expect("no holder panics"),
        ));
        error_count += counters.error_count.swap(0, Relaxed);
    }
    let (mut memory_mib, mut acceptor_disk_size) = (BTreeMap::new(), 0);
    for process in &target.list_processes() {
        *memory_mib.entry(process.role.clone()).or_default() +=
            read_resident_size(process.pid) >> 20;
        if let ("acceptor", Some(directory)) = (process.role.as_str(), &process.data_dir) {
            acceptor_disk_size += read_directory_size(directory);
        }
    }
    let object_directory = options.object_directory.as_deref();
    SoakSample {
        elapsed_s: start_time.elapsed().as_secs(),
        latency: Percentiles::from_samples(latencies.into_iter().flatten()),
        error_count,
        cpu_busy_percent: ticks.get_busy_percent_since(earlier_ticks),
        memory_mib,
        acceptor_disk_mib: acceptor_disk_size >> 20,
        object_store_mib: object_directory.map(|directory| read_directory_size(directory) >> 20),
    }
}

/// Returns the usage of each page server that answers.
async fn fetch_store_usage(target: &Target) -> Result<BTreeMap<String, Option<StoreUsage>>, Error> {
    let admin = target.get_admin()?;
    let response = admin.call_api(Method::GET, "/v1/store-usage", None).await?;
    Ok(serde_json::from_value(response).unwrap_or_default())
}

/// Sums over the page servers. The result is too low if one has restarted.
fn subtract_usage(
    current: BTreeMap<String, Option<StoreUsage>>,
    initial: BTreeMap<String, Option<StoreUsage>>,
) -> StoreUsage {
    let subtract = |get_field: fn(&StoreUsage) -> u64| {
        let sum = |usages: &BTreeMap<_, Option<_>>| usages.values().flatten().map(get_field).sum();
        u64::saturating_sub(sum(&current), sum(&initial))
    };
    StoreUsage {
        log_size: subtract(|usage| usage.log_size),
        written_size: subtract(|usage| usage.written_size),
        write_count: subtract(|usage| usage.write_count),
        read_count: subtract(|usage| usage.read_count),
        list_count: subtract(|usage| usage.list_count),
        deleted_object_count: subtract(|usage| usage.deleted_object_count),
    }
}

async fn create_report(
    databases: &[Database],
    counters: &[Counters],
    usage: StoreUsage,
    error_count: u64,
    window_p99: Option<Percentiles>,
    watch: FailoverWatch,
) -> Result<SoakReport, Error> {
    let (mut commit_count, mut violations) = (0, Vec::new());
    for (database, counters) in databases.iter().zip(counters) {
        let read_sum = async |config| {
            let mut connection = Connection::open(config, Statements::Unnamed).await?;
            let sql = "SELECT CAST(sum(version) AS BIGINT) AS total FROM item";
            let rows = timeout(REQUEST_TIMEOUT, connection.query_rows(sql, &[])).await??;
            connection.close_session().await;
            rows.iter()
                .map(|row| get_unsigned_column(row, "total"))
                .sum()
        };
        let result = connection::retry_on_endpoints(database, 0, read_sum).await;
        let sum: u64 = result.map_err(|failure| Error::Sql {
            action: "read back",
            database: database.name.clone(),
            failure,
        })?;
        let acknowledged = counters.commit_count.load(Relaxed);
        let expected = acknowledged..=acknowledged + counters.unknown_count.load(Relaxed);
        if !expected.contains(&sum) {
            let name = &database.name;
            violations.push(format!(
                "{name} has {sum} updates, but expected {expected:?}"
            ));
        }
        commit_count += acknowledged;
    }
    let request_count =
        usage.write_count + usage.read_count + usage.list_count + usage.deleted_object_count;
    Ok(SoakReport {
        commit_count,
        error_count,
        window_p99,
        write_amplification: usage.written_size as f64 / usage.log_size as f64,
        log_bytes_per_commit: usage.log_size as f64 / commit_count as f64,
        store_requests_per_commit: request_count as f64 / commit_count as f64,
        store_usage: usage,
        failovers: watch.list_changes().await?,
        violations,
    })
}
