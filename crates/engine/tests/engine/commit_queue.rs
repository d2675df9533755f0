//! Commits that wait together, and whose batch an executor applies.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::{Pin, pin};
use std::time::Duration;

use futures::future::{LocalBoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tenure_engine::{Completion, Database, DatabaseConfig, ExecutorConfig, QueuedBatch};
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::statement::Request;
use tenure_protocol::{ConcurrencyControl, SessionId, SqlState};
use tokio::sync::{mpsc, oneshot};

use crate::differential::list_seeds;
use crate::support::*;

const SCHEMA: &str = "\
    CREATE TABLE account(id bigint PRIMARY KEY, balance bigint NOT NULL);;\
    CREATE INDEX account_balance ON account(balance);;\
    CREATE TABLE entry(id bigserial PRIMARY KEY, token bigint UNIQUE, account bigint REFERENCES account, note text);;\
    INSERT INTO account SELECT i, 0 FROM generate_series(0, 39) AS s(i)";
const SUM: &str = "SELECT sum(balance) FROM account";
const SESSION_COUNT: u64 = 24;

/// A database whose executor runs a job only when the test does.
struct ManualExecutor {
    fixture: Fixture,
    jobs: Pin<Box<dyn Stream<Item = LocalBoxFuture<'static, ()>>>>,
}

impl ManualExecutor {
    async fn create(configure: impl FnOnce(&mut ExecutorConfig)) -> Self {
        let (mut executors, mut threads) = create_executors(1);
        configure(&mut executors);
        let config = DatabaseConfig {
            executors: Some(executors),
            ..DatabaseConfig::default()
        };
        let fixture = Fixture::open(Fixture::create(SCHEMA).await.storage, config);
        // This loads every page.
        let sql = "PRAGMA integrity_check";
        Client::new(&fixture.database, 0).query(sql).await;
        Self {
            fixture,
            jobs: Box::pin(threads.remove(0).into_jobs()),
        }
    }

    /// Returns sessions that have each updated one account, and not committed.
    async fn start_updates<const COUNT: usize>(&self) -> [Client; COUNT] {
        let mut clients = self.fixture.connect();
        for (id, client) in clients.iter_mut().enumerate() {
            let sql = format!("BEGIN;;UPDATE account SET balance = 1 WHERE id = {id}");
            client.query(&sql).await;
        }
        clients
    }

    fn queue_commits(&self, clients: &[Client]) -> QueuedBatch {
        let mut requests = Vec::from_iter(clients.iter().map(|it| create_request(it, "COMMIT")));
        let batch = self.fixture.database.try_start_queued_batch(&mut requests);
        assert!(requests.is_empty());
        batch.unwrap()
    }

    async fn run_job(&mut self) {
        self.jobs.next().await.unwrap().await
    }

    async fn query(&self, sql: &str) -> Vec<String> {
        Client::new(&self.fixture.database, 100).query(sql).await
    }

    fn count_batches(&self) -> u64 {
        self.fixture.database.get_statistics().executor_batch_count
    }
}

fn create_request(client: &Client, sql: &str) -> (SessionId, Request) {
    let request = Request {
        state: client.state,
        timeouts: client.timeouts,
        steps: parse_steps(sql),
    };
    (client.id, request)
}

#[tokio::test(start_paused = true)]
async fn batch_takes_effect_only_when_it_is_published_and_later_commits_share_the_next_record() {
    let mut executor = ManualExecutor::create(|it| it.min_commit_count = 3).await;
    let (mut clients, database) = (
        executor.start_updates::<5>().await,
        executor.fixture.database.clone(),
    );
    let initial_lsn = database.get_head_lsn();
    let batch = executor.queue_commits(&clients[..3]);
    let mut later_commits = pin!(join_all(
        clients[3..].iter_mut().map(|it| it.query("COMMIT"))
    ));
    assert!(futures::poll!(&mut later_commits).is_pending());
    executor.run_job().await;
    assert_eq!(executor.query(SUM).await, ["0"]);
    // It takes the LSN that the batch would have had.
    database.append_empty_record();

    assert_eq!(batch.await.completions.len(), 3);
    later_commits.await;
    assert_eq!(database.get_head_lsn().0, initial_lsn.0 + 3);
    assert_eq!(executor.count_batches(), 1);
    assert_eq!(executor.query(SUM).await, ["5"]);
    assert_eq!(database.get_statistics().lock_count, 0);
}

#[tokio::test(start_paused = true)]
async fn commits_wait_for_log_capacity_together() {
    let executor = ManualExecutor::create(|it| it.min_commit_count = 100).await;
    let (mut clients, fixture) = (executor.start_updates::<5>().await, &executor.fixture);
    let initial_lsn = fixture.database.get_head_lsn();
    fixture.storage.is_log_full.set(true);
    let mut commits = pin!(join_all(clients.iter_mut().map(|it| it.query("COMMIT"))));
    assert!(futures::poll!(&mut commits).is_pending());
    // The first has the write lock. The log is full again when the others get it.
    fixture.storage.is_log_full.set(false);
    fixture.storage.fills_log.set(true);
    for _ in 0..10 {
        assert!(futures::poll!(&mut commits).is_pending());
    }
    fixture.storage.fills_log.set(false);
    fixture.storage.is_log_full.set(false);
    commits.await;
    assert_eq!(fixture.database.get_head_lsn().0, initial_lsn.0 + 2);
}

#[tokio::test(start_paused = true)]
async fn read_that_a_deadlock_has_unlocked_still_waits_for_a_running_commit() {
    let mut executor = ManualExecutor::create(|_| {}).await;
    let [mut writer, mut reader, committer] = executor.start_updates().await;
    let batch = executor.queue_commits(&[committer]);
    let mut write = pin!(writer.query("UPDATE account SET balance = 2 WHERE id = 1"));
    assert_blocked(write.as_mut()).await;
    let mut read = pin!(reader.query("SELECT sum(balance) FROM account WHERE id IN (0, 2)"));
    assert_blocked(read.as_mut()).await;
    executor.run_job().await;
    assert_eq!(batch.await.completions.len(), 1);
    assert_eq!(read.await, ["1"]);
}

#[tokio::test(start_paused = true)]
async fn autocommit_writes_stay_in_local_batches_until_transactions_return() {
    let configure = |it: &mut ExecutorConfig| it.min_request_count = 1;
    let mut executor = ManualExecutor::create(configure).await;
    let [mut client] = executor.fixture.connect();
    let update = "UPDATE account SET balance = balance + 1 WHERE id = 0";
    for (sql, expected_range) in [
        (update, 200..300),
        (&*format!("BEGIN;;{update};;COMMIT"), 900..1000),
    ] {
        let initial_count = executor.count_batches();
        let send_requests = async {
            for _ in 0..1000 {
                client.query(sql).await;
            }
        };
        tokio::select! {
            () = send_requests => {}
            () = executor.jobs.as_mut().for_each(|job| job) => {}
        }
        let batch_count = executor.count_batches() - initial_count;
        assert!(
            expected_range.contains(&batch_count),
            "{sql}: {batch_count}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn light_load_uses_no_executor() {
    let mut executor = ManualExecutor::create(|it| it.min_commit_count = 3).await;
    let mut clients = executor.start_updates::<2>().await;
    let mut requests = Vec::from_iter(clients.iter().map(|it| create_request(it, "COMMIT")));
    assert!(
        (executor
            .fixture
            .database
            .try_start_queued_batch(&mut requests))
        .is_none()
    );
    join_all(clients.iter_mut().map(|it| it.query("COMMIT"))).await;
    assert!(executor.jobs.next().now_or_never().is_none());
}

#[tokio::test(start_paused = true)]
async fn interrupt_of_one_member_discards_the_applied_batch() {
    for interrupt in [
        Database::cancel,
        Database::abort_transaction,
        Database::close_session,
    ] {
        let mut executor = ManualExecutor::create(|it| it.min_commit_count = 3).await;
        let mut clients = executor.start_updates::<3>().await;
        let batch = executor.queue_commits(&clients);
        executor.run_job().await;
        interrupt(&executor.fixture.database, clients[0].id);
        let outcome = batch.await;
        let [(session, completion)] = &outcome.completions[..] else {
            panic!("{} completions", outcome.completions.len());
        };
        assert!(*session == clients[0].id && completion.reply.error.is_some());
        assert_eq!(executor.query(SUM).await, ["0"]);
        assert_eq!(outcome.other_requests.len(), 2);
        join_all(clients[1..].iter_mut().map(|it| it.query("COMMIT"))).await;
        assert_eq!(executor.query(SUM).await, ["2"]);
        assert_eq!(executor.fixture.database.get_statistics().lock_count, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn interrupt_after_the_publication_does_not_fail_the_commit() {
    let mut executor = ManualExecutor::create(|_| {}).await;
    let [mut first, mut second] = executor.start_updates().await;
    let (first_id, database) = (first.id, executor.fixture.database.clone());
    let mut commit = pin!(first.query("COMMIT"));
    assert!(futures::poll!(&mut commit).is_pending());
    executor.run_job().await;
    // This request publishes the first one's batch.
    let mut other_commit = pin!(second.query("COMMIT"));
    assert!(futures::poll!(&mut other_commit).is_pending());
    database.cancel(first_id);
    futures::join!(commit, other_commit, executor.run_job());
    assert_eq!(executor.query(SUM).await, ["2"]);
}

#[tokio::test(start_paused = true)]
async fn freeze_waits_for_no_executor_and_the_transactions_move_with_their_reads() {
    let mut executor = ManualExecutor::create(|it| it.min_commit_count = 2).await;
    let database = executor.fixture.database.clone();
    database.set_concurrency_control(ConcurrencyControl::Optimistic);
    let [mut first, mut second] = executor.start_updates().await;
    second
        .query("SELECT balance FROM account WHERE id = 0")
        .await;
    let mut requests = vec![
        create_request(&first, "COMMIT"),
        create_request(&second, "COMMIT"),
    ];
    requests.reverse();
    let (batch, final_lsn) = (
        database.try_start_queued_batch(&mut requests),
        database.get_head_lsn(),
    );
    assert_eq!(database.try_freeze(), Ok(Vec::new()));
    let outcome = batch.unwrap().now_or_never().unwrap();
    assert_eq!(outcome.other_requests.len(), 2);
    executor.run_job().await;
    assert_eq!(database.get_head_lsn(), final_lsn);

    database.thaw();
    crate::moves::hand_off(&executor.fixture, [&mut first, &mut second]);
    first.query("COMMIT").await;
    (second.expect_error("COMMIT", SqlState::SERIALIZATION_FAILURE)).await;
    assert_eq!(first.query(SUM).await, ["1"]);
}

#[tokio::test(start_paused = true)]
async fn silent_executor_delays_one_batch_by_its_timeout() {
    let mut executor = ManualExecutor::create(|it| {
        (it.reply_timeout, it.backoff_time) = (Duration::from_millis(10), Duration::from_secs(1));
    })
    .await;
    let mut clients = executor.start_updates::<3>().await;
    assert_eq!(
        executor
            .queue_commits(&clients[..2])
            .await
            .completions
            .len(),
        2
    );
    let commit = clients[2].query("COMMIT").now_or_never();
    assert!(commit.is_some(), "the commit waits for the busy executor");
    executor.run_job().await;
    assert_eq!(
        (executor.query(SUM).await, executor.count_batches()),
        (vec!["3".into()], 0)
    );
}

#[tokio::test(start_paused = true)]
async fn autocommit_writes_hold_their_locks_and_are_validated() {
    let mut executor = ManualExecutor::create(|_| {}).await;
    let database = executor.fixture.database.clone();
    let [committer] = executor.start_updates().await;
    let [mut writer, mut other] = [10, 11].map(|sequence| Client::new(&database, sequence));
    let copy =
        "UPDATE account SET balance = 10 + (SELECT balance FROM account WHERE id = 0) WHERE id = 5";
    writer.send_steps(vec![create_describe_step(copy)]).await;
    let first_batch = executor.queue_commits(&[committer]);
    let second_batch = database.try_start_queued_batch(&mut vec![create_request(&writer, copy)]);
    let lock = "SELECT id FROM account WHERE id = 5 FOR UPDATE NOWAIT";
    other.expect_error(lock, SqlState::LOCK_NOT_AVAILABLE).await;

    executor.run_job().await;
    assert_eq!(first_batch.await.completions.len(), 1);
    assert_eq!(second_batch.unwrap().await.other_requests.len(), 1);
    futures::join!(writer.query(copy), executor.run_job());
    assert_eq!(executor.query(SUM).await, ["12"]);
}

#[tokio::test(start_paused = true)]
async fn executor_obeys_the_size_limit() {
    let mut executor = ManualExecutor::create(|_| {}).await;
    let [mut client] = executor.fixture.connect();
    executor.fixture.database.set_max_size_bytes(Some(1));
    let sql = "INSERT INTO entry(note) VALUES (repeat('x', 20000))";
    futures::join!(
        client.expect_error(sql, SqlState::DISK_FULL),
        executor.run_job()
    );
}

#[tokio::test(start_paused = true)]
async fn executor_writes_the_same_pages_as_the_writer_would() {
    let mut executor = ManualExecutor::create(|_| {}).await;
    let expected = Fixture::open(executor.fixture.storage.replay(), DatabaseConfig::default());
    let [mut actual_client] = executor.fixture.connect();
    let [mut expected_client] = expected.connect();
    for round in 0..300 {
        // Pages split, overflow, join the free list and leave it.
        let sql = match round % 5 {
            4 => format!(
                "DELETE FROM entry WHERE token BETWEEN {} AND {round}",
                round - 2
            ),
            _ => format!(
                "INSERT INTO entry(token, note) VALUES ({round}, repeat('x', {}))",
                round * 37 % 9000
            ),
        };
        futures::join!(
            actual_client.query(&sql),
            executor.run_job(),
            expected_client.query(&sql)
        );
    }
    assert_eq!(executor.count_batches(), 300);
    assert!(executor.fixture.storage.build_file() == expected.storage.build_file());
}

type Submission = ((SessionId, Request), oneshot::Sender<Completion>);

/// Sessions whose requests run in turns, as on a compute node, among interrupts, freezes and schema changes.
struct Load {
    database: Database,
    random: RefCell<SmallRng>,
    submissions: mpsc::UnboundedSender<Submission>,
    last_token: Cell<u64>,
    committed_tokens: RefCell<BTreeSet<u64>>,
}

async fn serve_turns(database: &Database, mut submissions: mpsc::UnboundedReceiver<Submission>) {
    type Completions = Vec<(SessionId, Completion)>;
    let start_request = |(session, request): (SessionId, Request)| {
        let execution = async move {
            let completion = database.execute(session, request, &mut BlockedSink).await;
            (vec![(session, completion)], Vec::new())
        };
        let mut execution = execution.boxed_local();
        (&mut execution)
            .now_or_never()
            .map_or(execution, |it| async { it }.boxed_local())
    };
    let mut running = FuturesUnordered::<LocalBoxFuture<'_, (Completions, Vec<_>)>>::new();
    let (mut senders, mut turn) = (BTreeMap::new(), Vec::new());
    loop {
        let (mut completions, mut requests) = tokio::select! {
            biased;
            Some(outcome) = running.next() => outcome,
            count = submissions.recv_many(&mut turn, 64) => {
                assert!(count > 0);
                let mut requests = Vec::new();
                for (request, sender) in turn.drain(..) {
                    senders.insert(request.0, sender);
                    requests.push(request);
                }
                let batch = database.try_start_queued_batch(&mut requests);
                running.extend(batch.map(|it| it.map(|it| (it.completions, it.other_requests)).boxed_local()));
                (Vec::new(), requests)
            }
        };
        let batched = database.execute_batch(&requests);
        for (request, completion) in requests.drain(..).zip(batched) {
            match completion {
                Some(completion) => completions.push((request.0, completion)),
                None => running.push(start_request(request)),
            }
        }
        for (session, completion) in completions {
            senders.remove(&session).unwrap().send(completion).unwrap();
        }
    }
}

impl Load {
    fn draw_number(&self, limit: u64) -> u64 {
        self.random.borrow_mut().random_range(0..limit)
    }

    async fn yield_randomly(&self, limit: u64) {
        for _ in 0..self.draw_number(limit) {
            tokio::task::yield_now().await;
        }
    }

    /// Returns `None` after an error, which has ended the transaction.
    async fn send_sql(&self, client: &mut Client, sql: &str) -> Option<Vec<String>> {
        let mut steps = parse_steps(sql);
        loop {
            self.yield_randomly(3).await;
            let ((sender, completion), mut request) =
                (oneshot::channel(), create_request(client, ""));
            request.1.steps = steps.clone();
            self.submissions.send((request, sender)).unwrap();
            let Completion {
                reply, resume_step, ..
            } = completion.await.unwrap();
            client.state = reply.state;
            match (resume_step, reply.error) {
                (Some(index), _) => drop(steps.drain(..index)),
                (None, None) => return Some(decode_rows(&reply.outputs)),
                (None, Some(error)) => {
                    let expected = ["57014", "40001", "40P01"];
                    assert!(expected.contains(&error.state.as_str()), "{sql}: {error}");
                    return None;
                }
            }
        }
    }

    /// Each transaction adds one entry. The balances of two neighbouring accounts never sum to less than 0.
    async fn run_transaction(&self, client: &mut Client, token: u64) -> Option<()> {
        let account = self.draw_number(40);
        let insert =
            format!("INSERT INTO entry(token, account, note) VALUES ({token}, {account}, 'note')");
        let pair = format!(
            "SELECT sum(balance) FROM account WHERE id IN ({account}, {})",
            account ^ 1
        );
        let update = |amount| {
            format!("UPDATE account SET balance = balance + {amount} WHERE id = {account}")
        };
        match self.draw_number(5) {
            0 => return self.send_sql(client, &insert).await.map(drop),
            1 => {
                let sql = format!("{} AND ({pair}) > 0", update("-1"));
                self.send_sql(client, &sql).await?;
                return self.send_sql(client, &insert).await.map(drop);
            }
            2 => {
                let sum: i64 = self.send_sql(client, &format!("BEGIN;;{pair}")).await?[0]
                    .parse()
                    .unwrap();
                assert!(
                    sum >= 0,
                    "accounts {account} and {} sum to {sum}",
                    account ^ 1
                );
                self.send_sql(client, &update(&format!("-{sum}"))).await?;
            }
            _ => drop(
                self.send_sql(client, &format!("BEGIN;;{}", update("1")))
                    .await?,
            ),
        }
        match self.draw_number(4) {
            0 => self
                .send_sql(client, &format!("{insert};;COMMIT"))
                .await
                .map(drop),
            _ => {
                self.send_sql(client, &insert).await?;
                self.send_sql(client, "COMMIT").await.map(drop)
            }
        }
    }

    async fn run_session(&self, sequence: u64) {
        let mut client = Client::new(&self.database, sequence);
        for _ in 0..60 {
            let token = self.last_token.replace(self.last_token.get() + 1);
            if self.run_transaction(&mut client, token).await.is_some() {
                self.committed_tokens.borrow_mut().insert(token);
            }
        }
    }

    async fn inject_interrupts(&self) {
        loop {
            self.yield_randomly(30).await;
            let session = Client::new(&self.database, 1 + self.draw_number(SESSION_COUNT)).id;
            match self.draw_number(5) {
                0 => self.database.cancel(session),
                1 => self.database.abort_transaction(session),
                2 => drop(self.database.append_empty_record()),
                3 if self.database.try_freeze().is_ok() => {
                    let final_lsn = self.database.get_head_lsn();
                    self.yield_randomly(10).await;
                    assert_eq!(self.database.get_head_lsn(), final_lsn);
                    self.database.thaw();
                }
                _ => tokio::time::sleep(Duration::from_millis(1)).await,
            }
        }
    }

    async fn run_other_work(&self) {
        const SCRIPTS: [&str; 7] = [
            "CREATE INDEX IF NOT EXISTS entry_account ON entry(account)",
            "DROP INDEX IF EXISTS entry_account",
            "BEGIN IMMEDIATE;;UPDATE account SET balance = balance WHERE id = 3;;COMMIT",
            "BEGIN;;CREATE TABLE other(x int);;UPDATE account SET balance = balance + 1 WHERE id = 4;;DROP TABLE other;;COMMIT",
            "BEGIN;;SELECT id FROM account ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;;COMMIT",
            "UPDATE entry SET note = note || 'x'",
            "SELECT nextval('entry_id_seq')",
        ];
        let mut client = Client::new(&self.database, SESSION_COUNT + 1);
        for _ in 0..20 {
            self.yield_randomly(100).await;
            let sql = *SCRIPTS.choose(&mut *self.random.borrow_mut()).unwrap();
            self.send_sql(&mut client, sql).await;
        }
    }
}

#[tokio::test]
async fn acknowledged_commits_and_no_others_are_stored_in_a_serial_order() {
    enable_executors();
    let mut batch_count = 0;
    for seed in list_seeds(12) {
        let config = DatabaseConfig {
            cache_size_bytes: [1000, 1000, 24][seed as usize % 3] * PAGE_SIZE,
            concurrency_control: [ConcurrencyControl::Hybrid, ConcurrencyControl::Optimistic]
                [seed as usize % 2],
            ..DatabaseConfig::default()
        };
        let fixture = Fixture::create_with_config(config, SCHEMA).await;
        let (submissions, receiver) = mpsc::unbounded_channel();
        let load = Load {
            database: fixture.database.clone(),
            random: RefCell::new(SmallRng::seed_from_u64(seed)),
            submissions,
            last_token: Cell::new(0),
            committed_tokens: RefCell::default(),
        };
        let sessions = join_all((1..=SESSION_COUNT).map(|it| load.run_session(it)));
        tokio::select! {
            _ = futures::future::join(sessions, load.run_other_work()) => {}
            () = serve_turns(&fixture.database, receiver) => {}
            () = load.inject_interrupts() => {}
            () = tokio::time::sleep(Duration::from_secs(300)) => panic!("seed {seed}: deadlock"),
        }
        let statistics = fixture.database.get_statistics();
        assert_eq!(statistics.lock_count, 0, "seed {seed}");
        batch_count += statistics.executor_batch_count;

        let [mut client] = fixture.reopen(1000).connect();
        let expected = Vec::from_iter(load.committed_tokens.take().iter().map(u64::to_string));
        assert!(
            expected.len() > 500,
            "seed {seed}: {} commits",
            expected.len()
        );
        let tokens = client.query("SELECT token FROM entry ORDER BY 1").await;
        assert!(tokens == expected, "seed {seed}: the log has other commits");
        let overdrawn = "SELECT id / 2 FROM account GROUP BY 1 HAVING sum(balance) < 0";
        assert_eq!(client.query(overdrawn).await, [""; 0], "seed {seed}");
        assert_eq!(
            client.query("PRAGMA integrity_check").await,
            ["ok"],
            "seed {seed}"
        );
        // The sequence's mark covers every stored id.
        let is_new = client
            .query("SELECT nextval('entry_id_seq') > max(id) FROM entry")
            .await;
        assert_eq!(is_new, ["t"], "seed {seed}");
    }
    assert!(batch_count > 1000, "{batch_count} batches");
}
