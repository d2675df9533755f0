//! Clients whose databases wake and stop all the time.
//!
//! A database under a steady load seldom uploads, seals or trims. These do so after nearly every
//! transaction, and write enough that the acceptors recycle their segments.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use serde_json::json;
use tenure_bench::ClientError;
use tenure_checker::{History, Operation, Outcome, Transaction, check_history};
use tokio::task::JoinHandle;
use tokio_postgres::{Client, Config, Error};

use crate::cluster::FaultCluster;
use crate::observers::{Session, get_error_label};
use crate::promises::{ConnectAttempt, Faults, Record};

const DATABASE_COUNT: usize = 4;
const GATEWAY_INDEX: usize = 1;
/// Connects arrive at every stage of a stop that takes up to this long.
const MAX_DISCONNECTED_MS: u64 = 150;
const SCHEMA: &str = "CREATE TABLE list (value BIGINT); \
                      CREATE TABLE padding (id INTEGER PRIMARY KEY, bytes BLOB)";

pub struct Churn {
    clients: Vec<JoinHandle<Record>>,
    is_stopping: Arc<AtomicBool>,
}

struct ChurnClient {
    config: Config,
    epoch: Instant,
    history: History,
    errors: Vec<ClientError>,
    connect_attempts: Vec<ConnectAttempt>,
}

impl Churn {
    pub async fn start(cluster: &FaultCluster) -> Self {
        let is_stopping = Arc::<AtomicBool>::default();
        let mut clients = Vec::new();
        for index in 0..DATABASE_COUNT {
            let (name, settings) = (format!("churn_{index}"), json!({ "idle_timeout_ms": 1 }));
            let database = cluster.create_database(&name, settings).await;
            let session = cluster.connect(&database).await;
            session.batch_execute(SCHEMA).await.unwrap();
            let client = ChurnClient {
                config: cluster.get_connection_config(&database, GATEWAY_INDEX),
                epoch: Instant::now(),
                history: History::default(),
                errors: Vec::new(),
                connect_attempts: Vec::new(),
            };
            clients.push(tokio::spawn(client.run_until_stopped(is_stopping.clone())));
        }
        Self {
            clients,
            is_stopping,
        }
    }

    /// Panics unless every database kept every promise. Heal the cluster first.
    pub async fn check_promises(self, cluster: &FaultCluster, faults: &Faults) {
        self.is_stopping.store(true, Relaxed);
        for client in self.clients {
            let mut record = client.await.unwrap();
            record.outages = cluster.list_outages(record.epoch);
            record.assert_promises(faults);
        }
    }
}

impl ChurnClient {
    async fn run_until_stopped(mut self, is_stopping: Arc<AtomicBool>) -> Record {
        for value in (0..).take_while(|_| !is_stopping.load(Relaxed)) {
            if let Some(Session { client, .. }) = self.open_session().await {
                self.read_list(&client).await;
                self.append_value(&client, value).await;
            }
            tokio::time::sleep(Duration::from_millis(value * 37 % MAX_DISCONNECTED_MS)).await;
        }
        let session = self.open_session().await.expect("the cluster is healed");
        assert!(
            self.read_list(&session.client).await,
            "{:?}",
            self.errors.last()
        );
        self.history.final_read = self.history.transactions.pop();
        let rows = session
            .client
            .query_typed("PRAGMA integrity_check", &[])
            .await;
        assert_eq!(rows.unwrap()[0].get::<_, &str>(0), "ok");
        Record {
            connect_attempts: self.connect_attempts,
            ..Record::new(
                self.epoch,
                &self.history,
                check_history(&self.history),
                self.errors,
            )
        }
    }

    async fn open_session(&mut self) -> Option<Session> {
        let (attempt, session) = Session::attempt_open(GATEWAY_INDEX, &self.config).await;
        self.connect_attempts.push(attempt);
        session
    }

    /// Returns whether the read succeeded.
    async fn read_list(&mut self, client: &Client) -> bool {
        let invoke_ns = self.get_time_ns();
        let rows = client
            .query_typed("SELECT value FROM list ORDER BY rowid", &[])
            .await;
        let values = rows.iter().flatten().map(|row| row.get::<_, i64>(0) as u64);
        let operations = rows
            .is_ok()
            .then(|| Operation::read_list(0, values.collect()));
        self.record_transaction(invoke_ns, operations, rows.err())
    }

    async fn append_value(&mut self, client: &Client, value: u64) {
        let invoke_ns = self.get_time_ns();
        let sql = format!(
            "INSERT INTO list VALUES ({value}); \
             REPLACE INTO padding VALUES ({value} % 16, randomblob(50000))"
        );
        let error = client.batch_execute(&sql).await.err();
        let append = Operation::Append {
            key: 0,
            value,
            position: None,
        };
        self.record_transaction(invoke_ns, Some(append), error);
    }

    /// Returns whether the transaction committed.
    fn record_transaction(
        &mut self,
        invoke_ns: u64,
        operation: Option<Operation>,
        error: Option<Error>,
    ) -> bool {
        let complete_ns = self.get_time_ns();
        let error = error.map(|error| ClientError {
            time_ns: complete_ns,
            session: 0,
            endpoint_index: GATEWAY_INDEX,
            label: get_error_label(&error),
            message: format!("{error:?}"),
        });
        let outcome = match error.as_ref().map(|error| error.label.as_str()) {
            None | Some(tenure_bench::COMMITTED_LABEL) => Outcome::Committed,
            Some("40001" | "57P03") => Outcome::Aborted,
            Some(_) => Outcome::Unknown,
        };
        let is_successful = error.is_none();
        self.errors.extend(error);
        self.history.transactions.push(Transaction {
            session: 0,
            invoke_ns,
            complete_ns,
            outcome,
            operations: Vec::from_iter(operation),
        });
        is_successful
    }

    fn get_time_ns(&self) -> u64 {
        self.epoch.elapsed().as_nanos() as u64
    }
}
