//! The scripts of `tenure-bench`, on one database whose sessions take turns statement by statement.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};
use tenure_engine::{Database, DatabaseConfig, ExecutorConfig, WorkerPool};
use tenure_protocol::page::StartupImage;
use tenure_protocol::statement::{Output, Reply, Request, SessionState, Step, TransactionMode};
use tenure_protocol::{SessionId, SqlState};
use tenure_sql::oid;
use tokio::sync::{mpsc, oneshot};

use crate::{CountingStorage, create_step, execute_request, send_steps, try_send_steps};

const COMMIT_COUNT: u64 = 60_000;
const ROW_COUNT: i64 = 100_000;
const TABLE_COUNT: i64 = 200;
const ROWS_PER_TABLE: i64 = ROW_COUNT / TABLE_COUNT;

type QueuedRequest = ((SessionId, Request), oneshot::Sender<Reply>);

struct Session {
    queue: mpsc::UnboundedSender<QueuedRequest>,
    index: u64,
    state: SessionState,
    random: SmallRng,
    /// Like a gateway, the session sends `BEGIN` with the next statement.
    queued_steps: Vec<Step>,
    last_row_id: Rc<Cell<i64>>,
    /// Otherwise rows are drawn with an exponent of 0.5 instead of 1.
    is_skewed: bool,
    /// A conflict has ended the transaction, whose remaining steps are skipped.
    is_aborted: bool,
    uncommitted_write_count: u64,
    committed_write_count: u64,
}

/// The sessions that wait for a reply.
type Repliers = Rc<RefCell<FxHashMap<SessionId, oneshot::Sender<Reply>>>>;

/// Runs the queued requests as a compute node does: the commits on an executor, a batch, and the rest one by one.
async fn serve_requests(
    database: Database,
    mut queue: mpsc::UnboundedReceiver<QueuedRequest>,
    batch_size: usize,
) {
    let (mut received, repliers) = (Vec::new(), Repliers::default());
    while queue.recv_many(&mut received, batch_size).await > 0 {
        let mut requests = Vec::with_capacity(received.len());
        for (request, sender) in received.drain(..) {
            repliers.borrow_mut().insert(request.0, sender);
            requests.push(request);
        }
        let queued_batch = database.try_start_queued_batch(&mut requests);
        start_requests(&database, &repliers, requests);
        if let Some(batch) = queued_batch {
            let (database, repliers) = (database.clone(), repliers.clone());
            run_or_spawn(async move {
                let outcome = batch.await;
                for (session, completion) in outcome.completions {
                    send_reply(&repliers, session, completion.reply);
                }
                start_requests(&database, &repliers, outcome.other_requests);
            });
        }
    }
}

fn start_requests(database: &Database, repliers: &Repliers, requests: Vec<(SessionId, Request)>) {
    let completions = database.execute_batch(&requests);
    for ((session, request), completion) in requests.into_iter().zip(completions) {
        if let Some(completion) = completion {
            send_reply(repliers, session, completion.reply);
            continue;
        }
        let (database, repliers) = (database.clone(), repliers.clone());
        run_or_spawn(async move {
            send_reply(
                &repliers,
                session,
                execute_request(&database, session, request).await,
            )
        });
    }
}

fn send_reply(repliers: &Repliers, session: SessionId, reply: Reply) {
    let sender = repliers.borrow_mut().remove(&session);
    let _ = sender.expect("the session has a request").send(reply);
}

fn run_or_spawn(future: impl Future<Output = ()> + 'static) {
    let mut future = Box::pin(future);
    if (&mut future).now_or_never().is_none() {
        tokio::task::spawn_local(future);
    }
}

fn start_executor() -> ExecutorConfig {
    let (pool, mut executors) = WorkerPool::new(1);
    let executor = executors.remove(0);
    std::thread::spawn(|| {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().build_local(Default::default());
        (runtime.expect("the runtime needs no I/O")).block_on(executor.run_jobs());
    });
    ExecutorConfig::new(Box::leak(Box::new(pool)))
}

fn read_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is positive")
}

fn list_setup_statements(workload: &str) -> Vec<String> {
    if workload == "application" {
        let create_table = |index| {
            let (name, parent) = (format!("item_{index}"), format!("item_{}", index / 2));
            [
                format!(
                    "CREATE TABLE {name} (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, \
                     payload TEXT NOT NULL, parent_id BIGINT NOT NULL REFERENCES {parent} (id))"
                ),
                format!("CREATE INDEX {name}_parent ON {name} (parent_id)"),
                format!("CREATE INDEX {name}_version ON {name} (version)"),
                format!(
                    "INSERT INTO {name} SELECT i, 0, hex(randomblob(45)), 1 \
                     FROM generate_series(1, {ROWS_PER_TABLE}) AS i"
                ),
            ]
        };
        return (0..TABLE_COUNT).flat_map(create_table).collect();
    }
    let mut statements = vec![
        "CREATE TABLE event (id BIGSERIAL PRIMARY KEY, account BIGINT, amount BIGINT, \
         created_at TIMESTAMP DEFAULT CURRENT_TIMESTAMP)"
            .into(),
        "CREATE TABLE line (id BIGSERIAL PRIMARY KEY, event BIGINT REFERENCES event, amount BIGINT)".into(),
        "CREATE INDEX line_event ON line (event)".into(),
    ];
    for (name, row_count) in [("account", ROW_COUNT), ("teller", 100), ("branch", 10)] {
        statements.extend([
            format!("CREATE TABLE {name} (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL, filler TEXT)"),
            format!("INSERT INTO {name} SELECT i, 0, hex(randomblob(42)) FROM generate_series(1, {row_count}) AS i"),
        ]);
    }
    statements
}

impl Session {
    async fn send_step(&mut self, step: Step) -> Vec<Output> {
        if self.is_aborted {
            (self.is_aborted, self.uncommitted_write_count) = (step != Step::Commit, 0);
            return Vec::new();
        }
        let is_commit = step == Step::Commit;
        self.queued_steps.push(step);
        let steps = std::mem::take(&mut self.queued_steps);
        let execute = async |session, request| {
            let (sender, reply) = oneshot::channel();
            let _ = self.queue.send(((session, request), sender));
            reply.await.expect("the server replies")
        };
        let result = try_send_steps(execute, self.index, &mut self.state, steps).await;
        if let Err(error) = &result {
            assert_eq!(error.state, SqlState::SERIALIZATION_FAILURE, "{error}");
            (self.is_aborted, self.uncommitted_write_count) = (!is_commit, 0);
        } else if self.state.transaction.is_none() {
            self.committed_write_count += std::mem::take(&mut self.uncommitted_write_count);
        }
        result.unwrap_or_default()
    }

    fn begin_transaction(&mut self) {
        self.queued_steps
            .push(Step::Begin(TransactionMode::Deferred));
    }

    fn draw_parameter(&mut self, max_value: i64) -> Bytes {
        self.random.random_range(1..=max_value).to_string().into()
    }

    async fn run_order(&mut self) {
        let mut parameters = [self.draw_parameter(ROW_COUNT), self.draw_parameter(5000)];
        self.begin_transaction();
        let sql = "INSERT INTO event (account, amount) VALUES ($1, $2) RETURNING id";
        let outputs = self
            .send_step(create_step(sql, &parameters, &[oid::INT8]))
            .await;
        let [Output::Done { .. }, Output::Rows(row), ..] = &outputs[..] else {
            panic!("the insert returned {outputs:?}");
        };
        // The message's type and length, the column count and the value's length precede the id.
        parameters[0] = row.slice(11..);
        for _ in 0..3 {
            let sql = "INSERT INTO line (event, amount) VALUES ($1, $2)";
            self.send_step(create_step(sql, &parameters, &[])).await;
        }
        self.send_step(Step::Commit).await;
    }

    async fn run_tpcb(&mut self) {
        let [account, teller, branch, amount] =
            [ROW_COUNT, 100, 10, 5000].map(|max_value| self.draw_parameter(max_value));
        self.begin_transaction();
        for (sql, id) in [
            (
                "UPDATE account SET balance = balance + $2 WHERE id = $1",
                &account,
            ),
            ("SELECT balance FROM account WHERE id = $1", &account),
            (
                "UPDATE teller SET balance = balance + $2 WHERE id = $1",
                &teller,
            ),
            (
                "UPDATE branch SET balance = balance + $2 WHERE id = $1",
                &branch,
            ),
            (
                "INSERT INTO event (account, amount) VALUES ($1, $2)",
                &account,
            ),
        ] {
            let parameters = [id.clone(), amount.clone()];
            let step = match sql.starts_with("SELECT") {
                true => create_step(sql, &parameters[..1], &[oid::INT8]),
                false => create_step(sql, &parameters, &[]),
            };
            self.send_step(step).await;
        }
        self.send_step(Step::Commit).await;
    }

    /// Returns a table's index and a row's id, for a rank from a Zipf distribution.
    fn draw_row(&mut self) -> (i64, i64) {
        let rank = match self.is_skewed {
            true => (ROW_COUNT as f64).powf(self.random.random()) as i64 - 1,
            false => (ROW_COUNT as f64 * self.random.random::<f64>().powi(2)) as i64,
        };
        (rank / ROWS_PER_TABLE, 1 + rank * 37 % ROWS_PER_TABLE)
    }

    async fn select_row(&mut self, (table, id): (i64, i64)) {
        let sql = format!("SELECT version, payload FROM item_{table} WHERE id = $1");
        let step = create_step(sql, &[id.to_string().into()], &[oid::INT8, oid::TEXT]);
        self.send_step(step).await;
    }

    async fn write_row(&mut self, sql: String, id: i64) {
        let payload = format!("{:016x}--", self.random.random::<u64>()).repeat(5);
        let result_types = &[oid::INT8][..usize::from(sql.starts_with("UPDATE"))];
        let parameters = [payload.into(), id.to_string().into()];
        self.uncommitted_write_count += 1;
        self.send_step(create_step(sql, &parameters, result_types))
            .await;
    }

    async fn update_row(&mut self, (table, id): (i64, i64)) {
        let sql = format!(
            "UPDATE item_{table} SET version = version + 1, payload = $1 WHERE id = $2 RETURNING version"
        );
        self.write_row(sql, id).await;
    }

    async fn insert_row(&mut self) -> (i64, i64) {
        self.last_row_id.update(|id| id + 1);
        let (table, id) = (self.draw_row().0, self.last_row_id.get());
        let sql = format!(
            "INSERT INTO item_{table} (payload, id, version, parent_id) VALUES ($1, $2, 1, 1)"
        );
        self.write_row(sql, id).await;
        (table, id)
    }

    /// Runs one read and one commit.
    async fn run_application(&mut self) {
        let [read_row, row, other_row] = [(); 3].map(|()| self.draw_row());
        self.select_row(read_row).await;
        match self.random.random_range(0..4) {
            0 => return self.update_row(row).await,
            1 => {
                self.insert_row().await;
                return;
            }
            _ => self.begin_transaction(),
        }
        let (insert_count, kind) = (
            self.random.random_range(0..4),
            self.random.random_range(0..5),
        );
        let update_index = self.random.random_range(0..=insert_count);
        for index in 0..=insert_count {
            if index != update_index {
                let inserted_row = self.insert_row().await;
                if self.random.random_ratio(1, 3) {
                    self.select_row(inserted_row).await;
                }
                continue;
            }
            if kind == 0 {
                self.select_row(row).await;
            }
            self.update_row(row).await;
            // Reading only later tables rules out deadlocks.
            if kind == 1 && other_row.0 > row.0 {
                self.select_row(other_row).await;
            }
        }
        self.send_step(Step::Commit).await;
    }
}

/// `name` is a script, which `, peak` or `, executor` can follow. Both have 600 sessions and less skew.
pub async fn measure_workload(name: &'static str) {
    let (workload, variant) = name.split_once(", ").unwrap_or((name, ""));
    let storage = Rc::new(CountingStorage::default());
    let config = DatabaseConfig {
        cache_size_bytes: 1 << 30,
        executors: (variant == "executor").then(start_executor),
        ..DatabaseConfig::default()
    };
    let database =
        Database::open(config, StartupImage::default(), storage).expect("the image is empty");
    let setup_steps = list_setup_statements(workload)
        .into_iter()
        .map(|sql| create_step(sql, &[], &[]));
    send_steps(
        async |session, request| execute_request(&database, session, request).await,
        0,
        &mut SessionState::default(),
        setup_steps.collect(),
    )
    .await;
    // Most of an application's sessions are idle.
    let session_count = match (workload, variant) {
        ("application", "") => 12,
        (_, "") => 300,
        _ => 600,
    };
    let (sessions, last_row_id) = (
        tokio::task::LocalSet::new(),
        Rc::new(Cell::new(ROWS_PER_TABLE)),
    );
    let (queue, requests) = mpsc::unbounded_channel();
    sessions.spawn_local(serve_requests(
        database.clone(),
        requests,
        session_count as usize / 4,
    ));
    let spawn_session = |index| {
        let mut session = Session {
            queue: queue.clone(),
            index,
            state: SessionState::default(),
            random: SmallRng::seed_from_u64(index),
            queued_steps: Vec::new(),
            last_row_id: last_row_id.clone(),
            is_skewed: variant.is_empty(),
            is_aborted: false,
            uncommitted_write_count: 0,
            committed_write_count: 0,
        };
        sessions.spawn_local(async move {
            // The sessions must not all be at the same statement.
            for _ in 0..index % 30 {
                tokio::task::yield_now().await;
            }
            for _ in 0..COMMIT_COUNT / session_count {
                match workload {
                    "order" => session.run_order().await,
                    "tpcb" => session.run_tpcb().await,
                    _ => session.run_application().await,
                }
            }
            session.committed_write_count
        })
    };
    let tasks = futures::future::try_join_all((0..session_count).map(spawn_session));
    let (start, initial_cpu_time) = (Instant::now(), read_thread_cpu_time());
    let write_counts = (sessions.run_until(tasks).await).expect("every request succeeds");
    let rate = COMMIT_COUNT as f64 / start.elapsed().as_secs_f64();
    let time_us =
        (read_thread_cpu_time() - initial_cpu_time).as_secs_f64() * 1e6 / COMMIT_COUNT as f64;
    let step_count = database.get_statistics().restart_count as f64 / COMMIT_COUNT as f64;
    if workload == "application" {
        check_versions(&database, write_counts.iter().sum()).await;
    }
    println!("{name:<28}{time_us:>6.2} µs{step_count:>6.1} restarts{rate:>8.0} commits/s");
}

/// Each committed write has added 1 to the sum of all versions.
async fn check_versions(database: &Database, write_count: u64) {
    let sums =
        Vec::from_iter((0..TABLE_COUNT).map(|it| format!("(SELECT sum(version) FROM item_{it})")));
    let sql = format!(
        "SELECT 1 FROM pragma_integrity_check WHERE integrity_check = 'ok' AND {} = {write_count}",
        sums.join(" + ")
    );
    crate::run_steps(database, vec![create_step(sql, &[], &[oid::INT4])], 1).await;
}
