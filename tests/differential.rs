//! Runs seeded random transactions on a cluster and on plain SQLite, and compares every outcome.
//!
//! Between transactions the writer is moved, stopped and killed, and the whole cluster is restarted.
//! Set `TENURE_FIRST_SEED` and `TENURE_SEED_COUNT` for other runs.

#[allow(
    dead_code,
    reason = "only the engine's test replays concurrent histories"
)]
#[path = "../crates/engine/tests/engine/differential/oracle.rs"]
mod oracle;
#[path = "../crates/engine/tests/engine/differential/workload.rs"]
mod workload;

use oracle::{Outcome, run_query};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rusqlite::Connection;
use rustix::process::Signal;
use serde_json::json;
use support::{TestCluster, TestDatabase, wait_until};
use tenure_test_support as support;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Error, Row, SimpleQueryMessage};

const TRANSACTIONS_PER_ROUND: usize = 60;

#[derive(Clone, Copy, Debug)]
enum Event {
    Handoff,
    HandoffDuringTransactions,
    Stop,
    WriterCrash,
    ClusterCrash,
}

struct Run {
    seed: u64,
    random: SmallRng,
    cluster: TestCluster,
    database: TestDatabase,
    /// One on each gateway.
    sessions: Vec<Client>,
    reference: Connection,
    row_count: usize,
    error_count: usize,
}

impl Run {
    async fn start(seed: u64) -> Self {
        tenure_engine::initialize_sqlite().unwrap();
        let cluster = TestCluster::start(&["--gateways", "2", "--compute", "small=4"]).await;
        let options = json!({ "session_state": "migrate", "autoscale": false });
        let mut run = Self {
            seed,
            random: SmallRng::seed_from_u64(seed),
            database: cluster.create_database("shop", options).await,
            cluster,
            sessions: Vec::new(),
            reference: Connection::open_in_memory().unwrap(),
            row_count: 0,
            error_count: 0,
        };
        run.open_sessions().await;
        run.run_transaction(workload::create_schema()).await;
        run
    }

    async fn open_sessions(&mut self) {
        self.sessions.clear();
        for gateway_index in 0..2 {
            let session = self
                .cluster
                .try_connect(&self.database, gateway_index)
                .await;
            self.sessions.push(session.unwrap());
        }
    }

    async fn run_round(&mut self, event: Event) {
        let mut handoff_path = None;
        match event {
            Event::Handoff => self.cluster.move_writer("shop").await,
            Event::HandoffDuringTransactions => {
                handoff_path = Some(self.cluster.request_handoff("shop", json!({})).await);
            }
            Event::Stop => {
                self.sessions.clear();
                self.cluster.stop_writer("shop").await;
                self.open_sessions().await;
            }
            Event::WriterCrash => {
                let term = self.cluster.get_database("shop").await["term"].clone();
                self.cluster
                    .kill_node(&self.cluster.get_writer_node("shop").await)
                    .await;
                wait_until("the writer is replaced", async || {
                    let status = self.cluster.get_database("shop").await;
                    status["term"] != term && status["state"] == "running"
                })
                .await;
            }
            Event::ClusterCrash => {
                self.cluster.stop(Signal::KILL).await;
                self.cluster.start_again().await;
                self.open_sessions().await;
            }
        }
        for _ in 0..TRANSACTIONS_PER_ROUND {
            let statements = workload::create_transaction(&mut self.random);
            self.run_transaction(statements).await;
        }
        if let Some(path) = handoff_path {
            self.cluster
                .wait_for_handoff_state(&path, "completed")
                .await;
        }
    }

    async fn run_transaction(&mut self, statements: Vec<String>) {
        let session = &self.sessions[self.random.random_range(0..self.sessions.len())];
        let mut block = Block::default();
        for sql in statements {
            let expects_loss_error = block.expects_loss_error(&sql);
            let expected = block.run_statement(&self.reference, &sql);
            let result = match self.random.random() {
                true => run_simple_query(session, &sql).await,
                false => run_prepared_query(session, &sql).await,
            };
            assert!(
                match expects_loss_error {
                    true => support::get_sqlstate(&result) == Some("40001"),
                    false => is_same_outcome(&result, &expected),
                },
                "seed {}: {sql}\n{:.500}",
                self.seed,
                format!("{result:?}\nexpected {expected:?}")
            );
            self.row_count += expected.map_or(0, |rows| rows.len());
            self.error_count += usize::from(result.is_err());
        }
    }

    async fn compare_contents(&mut self) {
        let query = oracle::TABLE_QUERY;
        let tables = run_query(&self.reference, query).unwrap().into_iter();
        let queries = tables.map(|table| format!("SELECT * FROM {table} ORDER BY 1"));
        let other_queries = [query.to_owned(), "PRAGMA integrity_check".to_owned()];
        self.run_transaction(queries.chain(other_queries).collect())
            .await;
    }
}

/// Applies the rules for a failed transaction block to the reference, which lacks them.
#[derive(Default)]
struct Block {
    is_failed: bool,
    /// An error has ended the transaction in spite of its savepoints.
    is_lost: bool,
    savepoints: Vec<String>,
}

impl Block {
    fn expects_loss_error(&self, sql: &str) -> bool {
        let is_cleanup = ["SAVEPOINT", "RELEASE", "ROLLBACK"]
            .iter()
            .any(|it| sql.starts_with(it));
        self.is_lost && (sql == "COMMIT" || !self.is_failed && !is_cleanup)
    }

    fn run_statement(&mut self, reference: &Connection, sql: &str) -> Outcome {
        let outcome = match sql {
            "BEGIN READ ONLY" => run_query(reference, "BEGIN"),
            "COMMIT" | "ROLLBACK" if reference.is_autocommit() => Some(Vec::new()),
            "COMMIT" if self.is_lost => run_query(reference, "ROLLBACK").and(None),
            "COMMIT" if self.is_failed => run_query(reference, "ROLLBACK"),
            _ if self.is_failed && !sql.starts_with("ROLLBACK") || self.expects_loss_error(sql) => {
                None
            }
            _ => run_query(reference, sql),
        };
        self.is_failed = outcome.is_none();
        let (command, name) = sql.rsplit_once(' ').unwrap_or_default();
        match (command, self.savepoints.iter().rposition(|it| it == name)) {
            _ if self.is_failed => {}
            ("SAVEPOINT", _) => self.savepoints.push(name.to_owned()),
            ("RELEASE", Some(index)) => self.savepoints.truncate(index),
            ("ROLLBACK TO", Some(index)) => self.savepoints.truncate(index + 1),
            _ => {}
        }
        if self.is_failed
            && sql != "COMMIT"
            && reference.is_autocommit()
            && !self.savepoints.is_empty()
        {
            self.is_lost = true;
            let script = format!("BEGIN; SAVEPOINT {}", self.savepoints.join("; SAVEPOINT "));
            reference.execute_batch(&script).unwrap();
        }
        outcome
    }
}

/// An expected failure must be about the statement, not about the connection or the writer.
fn is_same_outcome(result: &Result<Vec<String>, Error>, expected: &Outcome) -> bool {
    match (result, expected) {
        (Ok(rows), Some(expected_rows)) => rows == expected_rows,
        (Err(error), None) => (error.code())
            .is_some_and(|state| matches!(&state.code()[..2], "23" | "25" | "3B" | "42")),
        _ => false,
    }
}

fn format_row(values: impl Iterator<Item = Option<String>>) -> String {
    let values = values.map(|value| value.unwrap_or_else(|| "NULL".to_owned()));
    values.collect::<Vec<_>>().join("|")
}

async fn run_simple_query(session: &Client, sql: &str) -> Result<Vec<String>, Error> {
    let format_message = |message| match message {
        SimpleQueryMessage::Row(row) => Some(format_row(
            (0..row.len()).map(|index| row.get(index).map(str::to_owned)),
        )),
        _ => None,
    };
    Ok(session
        .simple_query(sql)
        .await?
        .into_iter()
        .filter_map(format_message)
        .collect())
}

async fn run_prepared_query(session: &Client, sql: &str) -> Result<Vec<String>, Error> {
    let format_binary_row = |row: &Row| {
        format_row((0..row.len()).map(|index| {
            match *row.columns()[index].type_() {
                Type::INT8 => row
                    .get::<_, Option<i64>>(index)
                    .map(|value| value.to_string()),
                Type::INT4 => row
                    .get::<_, Option<i32>>(index)
                    .map(|value| value.to_string()),
                _ => row.get(index),
            }
        }))
    };
    Ok(session
        .query(sql, &[])
        .await?
        .iter()
        .map(format_binary_row)
        .collect())
}

#[tokio::test]
async fn cluster_matches_plain_sqlite_through_handoffs_and_restarts() {
    use Event::*;
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let first_seed = read_variable("TENURE_FIRST_SEED", 0);
    for seed in first_seed..first_seed + read_variable("TENURE_SEED_COUNT", 1) {
        let mut run = Run::start(seed).await;
        let mut events = [Handoff, HandoffDuringTransactions, Stop].repeat(6);
        events.extend([WriterCrash, ClusterCrash].repeat(2));
        events.shuffle(&mut run.random);
        for event in events {
            run.run_round(event).await;
        }
        assert!(run.row_count > 1000 && run.error_count > 100);
        run.compare_contents().await;
    }
}

#[tokio::test]
#[should_panic(expected = "SELECT * FROM t1 ORDER BY 1")]
async fn comparison_finds_one_lost_update() {
    let mut run = Run::start(0).await;
    run_query(&run.reference, "UPDATE t1 SET value = 0 WHERE id = 400").unwrap();
    run.compare_contents().await;
}
