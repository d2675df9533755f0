//! Measures the engine's CPU time for each request, without a network or a log.
//!
//! `cargo run --release -p tenure-engine --example commit_cost [database_count [workload...]]`
//!
//! Requests go to the databases in rotation, so with many of them each request finds the processor's
//! caches cold, as on a busy node. The interactive transactions run on one database, whose sessions take
//! turns statement by statement. Their figure is all the time of the writer's thread, the sessions' own included.

mod interactive;

use std::cell::Cell;
use std::rc::Rc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_engine::{
    CachingAllocator, Database, DatabaseConfig, OutputSink, Storage, get_thread_time,
};
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::page::{PageNumber, StartupImage};
use tenure_protocol::statement::{
    Execution, Output, Reply, Request, SessionState, Step, Timeouts, TransactionMode,
};
use tenure_protocol::{Lsn, Revision, SessionId, SqlError};
use tenure_sql::oid;

#[global_allocator]
static ALLOCATOR: CachingAllocator = CachingAllocator;

const REQUEST_COUNT: usize = 200_000;
const INSERT: &str = "INSERT INTO t(key, body) VALUES ($1, $2)";
const UPDATE: &str = "UPDATE t SET body = $2 WHERE id = $1";
const SELECT: &str = "SELECT body FROM t WHERE id = $1";
const WORKLOADS: [&str; 14] = [
    "write",
    "write, indexed",
    "write, literals",
    "write, new connection",
    "read",
    "begin, write, commit",
    "begin, read, write, commit",
    "order",
    "tpcb",
    "application",
    "order, peak",
    "order, executor",
    "application, peak",
    "application, executor",
];

/// Discards the log. The cache holds the whole database, so nothing is fetched.
#[derive(Default)]
struct CountingStorage {
    log_size: Cell<usize>,
}

impl Storage for CountingStorage {
    fn fetch_pages(
        &self,
        numbers: Vec<PageNumber>,
        _: Lsn,
        _: Lsn,
    ) -> LocalBoxFuture<'static, Result<Vec<Bytes>, SqlError>> {
        panic!("pages {numbers:?} were evicted")
    }

    fn append_record(&self, record: Bytes, _: RecordOrigin) {
        self.log_size.update(|size| size + record.len());
    }

    fn poll_write_capacity(&self, _: &mut Context<'_>) -> Poll<()> {
        Poll::Ready(())
    }
}

struct DiscardingSink;

impl OutputSink for DiscardingSink {
    async fn send_partial(&mut self, _: Vec<Output>, _: Lsn) {}
}

fn create_step(
    sql: impl Into<Bytes>,
    parameters: &[Bytes],
    result_types: &[tenure_protocol::statement::TypeOid],
) -> Step {
    Step::Execute(Execution {
        sql: sql.into(),
        parameter_types: Vec::new(),
        parameter_formats: Vec::new(),
        parameters: parameters.iter().cloned().map(Some).collect(),
        result_formats: Vec::new(),
        result_types: Some(result_types.to_vec()),
        result_name_checksum: None,
        has_time_zone_changed: false,
        prepare_time_s: None,
        settings: Default::default(),
        row_limit: None,
    })
}

/// Runs `steps` as one request, and checks that each statement reported `row_count` rows.
async fn run_steps(database: &Database, steps: Vec<Step>, row_count: u64) {
    let statement_count = steps
        .iter()
        .filter(|step| matches!(step, Step::Execute(_)))
        .count();
    let execute = async |session, request| execute_request(database, session, request).await;
    let outputs = send_steps(execute, 1, &mut SessionState::default(), steps).await;
    assert_eq!(
        outputs
            .iter()
            .filter(|output| **output == Output::Done { row_count })
            .count(),
        statement_count
    );
}

/// Creates the steps of one request, for a key with a probability of about 1 / key.
fn create_steps(workload: &str, row_count: u64, random: &mut SmallRng) -> Vec<Step> {
    let key = (row_count as f64).powf(random.random()) as u64;
    let body: String = (0..88).map(|_| random.random_range('a'..='z')).collect();
    let parameters = [key.to_string().into(), body.clone().into()];
    let write = create_step(
        if random.random() { INSERT } else { UPDATE },
        &parameters,
        &[],
    );
    let read = create_step(SELECT, &parameters[..1], &[oid::TEXT]);
    let begin = Step::Begin(TransactionMode::Deferred);
    match workload {
        "write" | "write, indexed" | "write, new connection" => vec![write],
        "write, literals" => vec![create_step(
            format!("UPDATE t SET body = '{body}' WHERE id = {key}"),
            &[],
            &[],
        )],
        "read" => vec![read],
        "begin, write, commit" => vec![begin, write, Step::Commit],
        _ => vec![begin, read, write, Step::Commit],
    }
}

async fn measure_workload(workload: &str, database_count: usize) {
    let storage = Rc::new(CountingStorage::default());
    let row_count = (100_000 / database_count as u64).max(10_000);
    let config = DatabaseConfig {
        cache_size_bytes: 1 << 30,
        ..DatabaseConfig::default()
    };
    let mut databases = Vec::new();
    for _ in 0..database_count {
        let database = Database::open(config, StartupImage::default(), storage.clone())
            .expect("the image is empty");
        run_steps(
            &database,
            vec![create_step(
                "CREATE TABLE t(id INTEGER PRIMARY KEY, key INTEGER, body TEXT)",
                &[],
                &[],
            )],
            0,
        )
        .await;
        let fill = format!(
            "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {row_count}) \
             INSERT INTO t SELECT i, i, hex(randomblob(44)) FROM s"
        );
        run_steps(&database, vec![create_step(fill, &[], &[])], row_count).await;
        if workload.ends_with("indexed") {
            run_steps(
                &database,
                vec![create_step("CREATE INDEX t_key ON t(key)", &[], &[])],
                0,
            )
            .await;
        }
        databases.push(database);
    }

    let mut random = SmallRng::seed_from_u64(1);
    let is_cold = workload.ends_with("new connection");
    let request_count = if is_cold {
        REQUEST_COUNT / 50
    } else {
        REQUEST_COUNT
    };
    let requests: Vec<_> = (0..request_count)
        .map(|_| create_steps(workload, row_count, &mut random))
        .collect();
    storage.log_size.set(0);
    let start_time = get_thread_time();
    for (steps, database) in requests.into_iter().zip(databases.iter().cycle()) {
        if is_cold {
            database.release_memory();
        }
        run_steps(database, steps, 1).await;
    }
    let time_us = (get_thread_time() - start_time).as_secs_f64() * 1e6 / request_count as f64;
    println!(
        "{workload:<28}{time_us:>6.2} µs{:>6} log bytes",
        storage.log_size.get() / request_count
    );
}

/// As on a compute node, each request has an allocation of its own.
async fn execute_request(database: &Database, session: SessionId, request: Request) -> Reply {
    Box::pin(database.execute(session, request, &mut DiscardingSink))
        .await
        .reply
}

async fn send_steps(
    execute: impl AsyncFnOnce(SessionId, Request) -> Reply,
    sequence: u64,
    state: &mut SessionState,
    steps: Vec<Step>,
) -> Vec<Output> {
    (try_send_steps(execute, sequence, state, steps).await).expect("the request succeeds")
}

async fn try_send_steps(
    execute: impl AsyncFnOnce(SessionId, Request) -> Reply,
    sequence: u64,
    state: &mut SessionState,
    steps: Vec<Step>,
) -> Result<Vec<Output>, SqlError> {
    let request = Request {
        state: *state,
        timeouts: Timeouts::default(),
        steps,
    };
    let session = SessionId {
        gateway: Revision(1),
        sequence,
    };
    let reply = execute(session, request).await;
    *state = reply.state;
    reply.error.map_or(Ok(reply.outputs), Err)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), std::num::ParseIntError> {
    let database_count = std::env::args()
        .nth(1)
        .map_or(Ok(1), |argument| argument.parse())?;
    let selected_workloads: Vec<_> = std::env::args().skip(2).collect();
    for workload in WORKLOADS {
        match workload {
            _ if !selected_workloads.is_empty()
                && !selected_workloads.contains(&workload.into()) => {}
            _ if ["order", "tpcb", "application"]
                .iter()
                .any(|it| workload.starts_with(it)) =>
            {
                interactive::measure_workload(workload).await
            }
            _ => measure_workload(workload, database_count).await,
        }
    }
    Ok(())
}
