//! Statements that run on executors, and whose traces the writer replays.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::pin::{Pin, pin};

use futures::future::{LocalBoxFuture, join_all};
use futures::{FutureExt, Stream, StreamExt};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_engine::{Completion, Database, DatabaseConfig, DirectBatch, HotStatement};
use tenure_protocol::statement::Request;
use tenure_protocol::{IsolationLevel, SessionId, SqlState};

use crate::differential::list_seeds;
use crate::support::*;

const SCHEMA: &str = "\
    CREATE TABLE account(id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));;\
    CREATE INDEX account_balance ON account(balance);;\
    CREATE TABLE entry(id bigserial PRIMARY KEY, account bigint REFERENCES account DEFERRABLE INITIALLY DEFERRED);;\
    CREATE TABLE note(id integer PRIMARY KEY, body text);;\
    INSERT INTO account SELECT i, 100 FROM generate_series(0, 9) AS s(i)";
const DEPOSIT: &str = "UPDATE account SET balance = balance + 1 WHERE id = 0 RETURNING balance";
const BALANCE: &str = "SELECT balance FROM account WHERE id = 0";
const INSERT_ENTRY: &str = "INSERT INTO entry(account) VALUES (1) RETURNING id";
const INSERT_NOTE: &str = "INSERT INTO note(body) VALUES ('a') RETURNING id";

/// A database whose executor runs a job only when the test does.
struct ManualExecutor {
    fixture: Fixture,
    jobs: Pin<Box<dyn Stream<Item = LocalBoxFuture<'static, ()>>>>,
    host: CollectingHost,
}

impl ManualExecutor {
    async fn create() -> Self {
        let (mut executors, mut threads) = create_executors(1);
        executors.has_shadow_mode = true;
        // Only statements go to the executor.
        executors.min_commit_count = usize::MAX;
        let config = DatabaseConfig {
            executors: Some(executors),
            ..DatabaseConfig::default()
        };
        let fixture = Fixture::create_with_config(config, SCHEMA).await;
        Client::new(&fixture.database, 0).query(BALANCE).await;
        Self {
            fixture,
            jobs: Box::pin(threads.remove(0).into_jobs()),
            host: CollectingHost::default(),
        }
    }

    fn get_database(&self) -> &Database {
        &self.fixture.database
    }

    fn dispatch(&self, statements: &[(&Client, &str)]) -> DirectBatch {
        for (_, sql) in statements {
            self.get_database().try_compile_statement(&HotStatement {
                sql: sql.trim_start_matches("BEGIN;;").to_owned().into(),
                parameter_types: Vec::new(),
            });
        }
        let mut requests =
            Vec::from_iter((statements.iter()).map(|(client, sql)| create_request(client, sql)));
        let batch = self.host.start_batch(self.get_database(), &mut requests);
        assert_eq!(requests, []);
        batch.unwrap()
    }

    async fn run_job(&mut self) {
        self.jobs.next().await.unwrap().await
    }

    /// Returns `None` if the request of `client` has returned to the host.
    fn take_completion(&self, client: &mut Client) -> Option<Completion> {
        let mut completions = self.host.completions.borrow_mut();
        let completion = completions.extract_if(.., |it| it.0 == client.id).next();
        let mut requests = self.host.returned_requests.borrow_mut();
        let request = requests.extract_if(.., |it| it.0 == client.id).next();
        assert_ne!(completion.is_some(), request.is_some());
        completion
            .map(|it| it.1)
            .inspect(|it| client.state = it.reply.state)
    }

    fn take_rows(&self, client: &mut Client) -> Option<Vec<String>> {
        let reply = self.take_completion(client)?.reply;
        assert_eq!(reply.error, None);
        Some(decode_rows(&reply.outputs))
    }

    async fn try_query(&mut self, client: &mut Client, sql: &str) -> Option<Vec<String>> {
        let batch = self.dispatch(&[(client, sql)]);
        self.run_job().await;
        batch.await;
        self.take_rows(client)
    }

    /// Lets the plan of the insert `sql` learn how many ids it needs, and takes the id 1.
    async fn prepare_insert(&mut self, sql: &str) {
        let mut client = Client::new(self.get_database(), 0);
        assert_eq!(self.try_query(&mut client, sql).await, None);
        assert_eq!(client.query(sql).await, ["1"]);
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
async fn statements_see_their_transactions_writes_and_lock_their_rows() {
    let mut executor = ManualExecutor::create().await;
    let [mut client, mut other] = executor.fixture.connect();
    let sql = format!("BEGIN;;{DEPOSIT}");
    assert_eq!(
        executor.try_query(&mut client, &sql).await.unwrap(),
        ["101"]
    );
    assert_eq!(
        executor.try_query(&mut client, DEPOSIT).await.unwrap(),
        ["102"]
    );
    let sql = "SELECT id FROM account WHERE balance > 100";
    assert_eq!(executor.try_query(&mut client, sql).await.unwrap(), ["0"]);
    assert_eq!(
        executor.try_query(&mut other, BALANCE).await.unwrap(),
        ["100"]
    );
    assert_eq!(executor.try_query(&mut other, DEPOSIT).await, None);
    let mut deposit = pin!(other.query(DEPOSIT));
    assert_blocked(deposit.as_mut()).await;
    client.query("COMMIT").await;
    assert_eq!(deposit.await, ["103"]);
    let statistics = executor.get_database().get_statistics();
    assert_eq!(statistics.executor_statement_count, 4);
    assert_eq!(statistics.shadowed_statement_count, 5);
}

#[tokio::test(start_paused = true)]
async fn write_whose_row_changes_before_its_replay_returns_without_an_effect() {
    for prefix in ["", "BEGIN;;"] {
        let mut executor = ManualExecutor::create().await;
        let [mut client, mut other] = executor.fixture.connect();
        let sql = format!("{prefix}{DEPOSIT}");
        let batch = executor.dispatch(&[(&client, &sql)]);
        executor.run_job().await;
        assert_eq!(other.query(DEPOSIT).await, ["101"]);
        batch.await;
        assert_eq!(executor.take_rows(&mut client), None);
        assert_eq!(executor.get_database().get_statistics().lock_count, 0);
        assert_eq!(client.query(&sql).await, ["102"]);
    }
}

#[tokio::test(start_paused = true)]
async fn autocommit_write_whose_read_changes_before_its_commit_returns() {
    let mut executor = ManualExecutor::create().await;
    let [mut client, mut other] = executor.fixture.connect();
    let sql = format!("UPDATE account SET balance = ({BALANCE}) WHERE id = 1 RETURNING balance");
    let batch = executor.dispatch(&[(&client, &sql)]);
    other.query(DEPOSIT).await;
    executor.run_job().await;
    batch.await;
    assert_eq!(executor.take_rows(&mut client), None);
    assert_eq!(
        executor.try_query(&mut client, &sql).await.unwrap(),
        ["101"]
    );
}

#[tokio::test(start_paused = true)]
async fn write_returns_after_a_commit_that_its_lock_on_the_database_would_have_excluded() {
    let mut executor = ManualExecutor::create().await;
    let [mut client, mut other] = executor.fixture.connect();
    client.state.isolation.database = IsolationLevel::ReadCommitted;
    let sql = "BEGIN;;UPDATE account SET balance = 0 WHERE id > 9";
    let batch = executor.dispatch(&[(&client, sql)]);
    executor.run_job().await;
    (other.query("BEGIN IMMEDIATE;;INSERT INTO account VALUES (10, 1);;COMMIT")).await;
    batch.await;
    assert_eq!(executor.take_rows(&mut client), None);
}

#[tokio::test(start_paused = true)]
async fn statement_returns_after_a_schema_change_or_a_freeze() {
    for is_frozen in [false, true] {
        let mut executor = ManualExecutor::create().await;
        let [mut client, mut other] = executor.fixture.connect();
        let batch = executor.dispatch(&[(&client, &format!("BEGIN;;{DEPOSIT}"))]);
        if is_frozen {
            assert_eq!(executor.get_database().try_freeze(), Ok(Vec::new()));
        } else {
            executor.run_job().await;
            (other.query("CREATE INDEX account_both ON account(balance, id)")).await;
        }
        batch.now_or_never().unwrap();
        assert_eq!(executor.take_rows(&mut client), None);
        assert_eq!(executor.get_database().get_statistics().lock_count, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn failing_statement_returns_and_its_neighbour_completes() {
    let mut executor = ManualExecutor::create().await;
    let [mut client, mut other] = executor.fixture.connect();
    let sql = "UPDATE OR FAIL account SET balance = 5 - id";
    let batch = executor.dispatch(&[(&client, sql), (&other, DEPOSIT)]);
    executor.run_job().await;
    batch.await;
    assert_eq!(executor.take_rows(&mut client), None);
    assert_eq!(executor.take_rows(&mut other).unwrap(), ["101"]);
}

#[tokio::test(start_paused = true)]
async fn deferred_check_of_a_statement_on_an_executor_fails_the_commit() {
    let mut executor = ManualExecutor::create().await;
    let [mut client] = executor.fixture.connect();
    let sql = "INSERT INTO entry VALUES (7, 50)";
    assert_eq!(executor.try_query(&mut client, sql).await, None);
    client.query("BEGIN").await;
    for sql in [sql, "INSERT INTO entry VALUES (8, 1)"] {
        executor.try_query(&mut client, sql).await.unwrap();
    }
    (client.expect_error("COMMIT", SqlState::FOREIGN_KEY_VIOLATION)).await;
}

#[tokio::test(start_paused = true)]
async fn interrupts_and_timeouts_wait_for_no_executor() {
    let executor = ManualExecutor::create().await;
    let database = executor.get_database();
    let [mut canceled, mut aborted, mut other] = executor.fixture.connect();
    aborted.query(&format!("BEGIN;;{DEPOSIT}")).await;
    let batch = executor.dispatch(&[(&canceled, BALANCE), (&aborted, DEPOSIT), (&other, BALANCE)]);
    database.cancel(canceled.id);
    database.abort_transaction(aborted.id);
    batch.now_or_never().unwrap();
    let get_state = |client| {
        executor
            .take_completion(client)
            .unwrap()
            .reply
            .error
            .unwrap()
            .state
    };
    assert_eq!(get_state(&mut canceled), SqlState::QUERY_CANCELED);
    assert_eq!(get_state(&mut aborted), SqlState::SERIALIZATION_FAILURE);
    assert_eq!(executor.take_rows(&mut other), None);
    assert_eq!(database.get_statistics().lock_count, 0);

    executor.dispatch(&[(&other, DEPOSIT)]).await;
    assert_eq!(executor.take_rows(&mut other), None);
    // The wait for an executor could outlast this timeout.
    other.timeouts.statement_ms = 1;
    let mut requests = vec![create_request(&other, DEPOSIT)];
    assert!((executor.host.start_batch(database, &mut requests)).is_none());
    assert_eq!(executor.take_rows(&mut other), None);
    assert_eq!(canceled.query(BALANCE).await, ["100"]);
}

#[tokio::test(start_paused = true)]
async fn concurrent_inserts_get_consecutive_ids() {
    for sql in [INSERT_ENTRY, INSERT_NOTE] {
        let mut executor = ManualExecutor::create().await;
        executor.prepare_insert(sql).await;
        let [mut first, mut second, mut third] = executor.fixture.connect();
        let begin_sql = format!("BEGIN;;{sql}");
        let batch = executor.dispatch(&[(&first, &begin_sql), (&second, sql), (&third, sql)]);
        executor.run_job().await;
        batch.await;
        for (client, id) in [(&mut first, "2"), (&mut second, "3"), (&mut third, "4")] {
            assert_eq!(executor.take_rows(client).unwrap(), [id]);
        }
        assert_eq!(
            first.query("SELECT last_insert_rowid();;COMMIT").await,
            ["2"]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn returned_insert_gets_a_larger_id_than_the_transaction_that_has_locked_its_table_meanwhile()
{
    let mut executor = ManualExecutor::create().await;
    executor.prepare_insert(INSERT_ENTRY).await;
    let [mut client, mut other] = executor.fixture.connect();
    let batch = executor.dispatch(&[(&client, INSERT_ENTRY)]);
    let sql = format!("BEGIN IMMEDIATE;;{INSERT_ENTRY};;COMMIT");
    let mut locked_insert = pin!(other.query(&sql));
    assert_blocked(locked_insert.as_mut()).await;
    drop(executor.jobs.next().await);
    batch.await;
    assert_eq!(executor.take_rows(&mut client), None);
    let ids = [locked_insert.await, client.query(INSERT_ENTRY).await];
    assert!(ids[0] < ids[1], "{ids:?}");
}

#[tokio::test(start_paused = true)]
async fn insert_whose_timeout_passes_before_its_replay_has_no_effect() {
    let mut executor = ManualExecutor::create().await;
    executor.prepare_insert(INSERT_ENTRY).await;
    let [mut client] = executor.fixture.connect();
    client.timeouts.statement_ms = 100;
    let batch = executor.dispatch(&[(&client, INSERT_ENTRY)]);
    executor.run_job().await;
    std::thread::sleep(std::time::Duration::from_millis(101));
    batch.await;
    let error = executor.take_completion(&mut client).unwrap().reply.error;
    assert_eq!(error.unwrap().state, SqlState::QUERY_CANCELED);
    client.timeouts.statement_ms = 0;
    assert_eq!(client.query("SELECT id FROM entry").await, ["1"]);
}

#[tokio::test(start_paused = true)]
async fn id_of_an_open_transaction_is_not_given_again_after_a_failover() {
    let mut executor = ManualExecutor::create().await;
    executor.prepare_insert(INSERT_ENTRY).await;
    let [mut client] = executor.fixture.connect();
    client.query("BEGIN").await;
    let rows = executor.try_query(&mut client, INSERT_ENTRY).await;
    assert_eq!(rows.unwrap(), ["2"]);
    assert_eq!(client.query("SELECT lastval()").await, ["2"]);
    let [mut client] = executor.fixture.reopen(100).connect();
    assert_eq!(client.query(INSERT_ENTRY).await, ["3"]);
}

#[tokio::test(start_paused = true)]
async fn rowid_of_a_rolled_back_insert_is_reused() {
    let mut executor = ManualExecutor::create().await;
    executor.prepare_insert(INSERT_NOTE).await;
    let [mut client] = executor.fixture.connect();
    client
        .query(&format!("BEGIN;;{INSERT_NOTE};;ROLLBACK"))
        .await;
    assert_eq!(executor.try_query(&mut client, INSERT_NOTE).await, None);
    assert_eq!(client.query(INSERT_NOTE).await, ["2"]);
    let rows = executor.try_query(&mut client, INSERT_NOTE).await;
    assert_eq!(rows.unwrap(), ["3"]);
}

#[tokio::test(start_paused = true)]
async fn freeze_suspends_dispatched_inserts_and_leaves_no_gap() {
    let mut executor = ManualExecutor::create().await;
    executor.prepare_insert(INSERT_ENTRY).await;
    let [mut first, mut second] = executor.fixture.connect();
    let begin_sql = format!("BEGIN;;{INSERT_ENTRY}");
    let batch = executor.dispatch(&[(&first, &begin_sql), (&second, INSERT_ENTRY)]);
    executor.run_job().await;
    let lsn = executor.get_database().get_head_lsn();
    assert_eq!(executor.get_database().try_freeze(), Ok(Vec::new()));
    batch.now_or_never().unwrap();
    for (client, step_index) in [(&mut first, 1), (&mut second, 0)] {
        let completion = executor.take_completion(client).unwrap();
        assert_eq!(completion.resume_step, Some(step_index));
        assert_eq!(completion.reply.outputs.len(), step_index);
    }
    assert_eq!(executor.get_database().get_head_lsn(), lsn);
    executor.get_database().thaw();
    let ids = [
        second.query(INSERT_ENTRY).await,
        first.query(INSERT_ENTRY).await,
    ];
    assert_eq!(
        BTreeSet::from_iter(ids.concat()),
        ["2".into(), "3".into()].into()
    );
}

/// Sessions move money, and insert an entry for each transfer.
#[tokio::test(start_paused = true)]
async fn seeded_executors_lose_no_update_and_repeat_no_id() {
    enable_executors();
    for seed in list_seeds(8) {
        let fixture = Fixture::create(SCHEMA).await;
        let ids = RefCell::new(BTreeSet::new());
        let run_session = async |index| {
            let mut client = Client::new(&fixture.database, index);
            let mut random = SmallRng::seed_from_u64(seed * 100 + index);
            for _ in 0..20 {
                let [source, target] = [(); 2].map(|()| random.random_range(0..10));
                let transfer = async {
                    let sql = format!("BEGIN;;SELECT balance FROM account WHERE id = {source}");
                    let balance: i64 = client.try_query(&sql).await?[0].parse().unwrap();
                    for (id, value) in [
                        (source, format!("{balance} - 1")),
                        (target, "balance + 1".into()),
                    ] {
                        let sql = format!("UPDATE account SET balance = {value} WHERE id = {id}");
                        client.try_query(&sql).await?;
                    }
                    let id = client.try_query(INSERT_ENTRY).await?.remove(0);
                    client.try_query("COMMIT").await.map(|_| id)
                };
                match transfer.await {
                    Ok(id) => assert!(ids.borrow_mut().insert(id)),
                    Err(error) => assert!(error.state.as_str().starts_with("40"), "{error}"),
                }
                let sql = "SELECT sum(balance) FROM account";
                assert_eq!(client.query(sql).await, ["1000"], "seed {seed}");
            }
        };
        join_all((1..=8).map(run_session)).await;
        let [mut client] = fixture.connect();
        let stored_ids = BTreeSet::from_iter(client.query("SELECT id FROM entry").await);
        assert_eq!(stored_ids, ids.take(), "seed {seed}");
        let statistics = fixture.database.get_statistics();
        assert!(statistics.executor_statement_count > 200, "{statistics:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn warmed_executor_reads_no_schema_for_its_first_statement() {
    for is_warmed in [false, true] {
        let mut executor = ManualExecutor::create().await;
        let database = executor.get_database().clone();
        if is_warmed {
            futures::join!(database.prepare_executors(), executor.run_job());
        }
        let [mut client] = executor.fixture.connect();
        let batch = executor.dispatch(&[(&client, BALANCE)]);
        let initial_count = database.get_statistics().hit_count;
        executor.run_job().await;
        let hit_count = database.get_statistics().hit_count - initial_count;
        // The table has one page.
        assert_eq!(hit_count == 1, is_warmed, "{hit_count}");
        batch.await;
        assert_eq!(executor.take_rows(&mut client).unwrap(), ["100"]);
    }
}
