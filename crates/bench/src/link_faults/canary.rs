//! A client that repeats one small operation, to find when its latency is normal again.

use std::collections::BTreeMap;
use std::time::Duration;

use reqwest::Method;
use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::{Client, NoTls};

use crate::error::Failure;
use crate::{AdminClient, Database, Error};

const OPERATION_INTERVAL: Duration = Duration::from_millis(20);
const OPERATION_TIMEOUT: Duration = Duration::from_secs(30);
const BASELINE_SAMPLE_COUNT: usize = 5;
/// Service has recovered once every operation has been normal for this long.
const QUIET_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Operation {
    /// An insert on an open session.
    Commit,
    /// A login and an insert.
    Login,
    /// A login and an insert, once the database has stopped.
    Wake,
}

pub(super) struct Canary<'a> {
    pub name: String,
    /// By SQLSTATE.
    pub error_counts: BTreeMap<String, u64>,
    operation: Operation,
    admin: &'a AdminClient,
    database: &'a Database,
    gateway_index: usize,
    client: Option<Client>,
    baseline: Duration,
    commit_count: u64,
}

impl<'a> Canary<'a> {
    /// Creates a table named `name`, and measures the latency of `operation` without a fault.
    pub async fn start(
        name: &str,
        operation: Operation,
        admin: &'a AdminClient,
        database: &'a Database,
        gateway_index: usize,
    ) -> Result<Self, Error> {
        let mut canary = Self {
            name: format!("{name}_{}", gateway_index + 1),
            error_counts: BTreeMap::new(),
            operation,
            admin,
            database,
            gateway_index,
            client: None,
            baseline: Duration::ZERO,
            commit_count: 0,
        };
        let schema = format!("CREATE TABLE {} (n integer)", canary.name);
        let result = canary.execute_sql(&schema).await;
        result.map_err(|failure| canary.create_error("prepare", failure))?;
        let mut latencies = Vec::new();
        for _ in 0..BASELINE_SAMPLE_COUNT {
            let latency = canary.run_operation().await;
            latencies.push(latency.map_err(|failure| canary.create_error("write to", failure))?);
        }
        latencies.sort();
        canary.baseline = latencies[BASELINE_SAMPLE_COUNT / 2];
        Ok(canary)
    }

    /// Returns when the last operation ended that failed, or that took `tolerance` longer than
    /// twice the baseline. It runs at least until `is_fault_reported`.
    pub async fn wait_for_recovery(
        &mut self,
        tolerance: Duration,
        is_fault_reported: impl Fn() -> bool,
    ) -> Option<Instant> {
        let (mut recovered_at, mut quiet_since) = (None, Instant::now());
        while quiet_since.elapsed() < QUIET_PERIOD {
            let result = self.run_operation().await;
            if let Err(failure) = &result {
                let label = failure.get_label().to_owned();
                *self.error_counts.entry(label).or_default() += 1;
            }
            let is_normal = result.is_ok_and(|latency| latency < self.baseline * 2 + tolerance);
            if !is_normal {
                recovered_at = Some(Instant::now());
            }
            if !is_normal || !is_fault_reported() {
                quiet_since = Instant::now();
            }
            sleep(OPERATION_INTERVAL).await;
        }
        recovered_at
    }

    /// Checks that the table has every acknowledged row, and at most one more for each error.
    pub async fn check_row_count(&mut self) -> Result<(), Error> {
        let (sql, commit_count) = (format!("SELECT 1 FROM {}", self.name), self.commit_count);
        let expected = commit_count..=commit_count + self.error_counts.values().sum::<u64>();
        let failure = match self.execute_sql(&sql).await {
            Ok(row_count) if expected.contains(&row_count) => return Ok(()),
            Ok(row_count) => Failure::WrongAnswer(format!("{row_count} rows, not {expected:?}")),
            Err(failure) => failure,
        };
        Err(self.create_error("verify", failure))
    }

    /// Returns the operation's latency.
    async fn run_operation(&mut self) -> Result<Duration, Failure> {
        if self.operation == Operation::Wake {
            timeout(OPERATION_TIMEOUT, self.wait_until_stopped()).await?;
        }
        let started_at = Instant::now();
        let insert = format!("INSERT INTO {} VALUES (1)", self.name);
        self.execute_sql(&insert).await?;
        self.commit_count += 1;
        Ok(started_at.elapsed())
    }

    /// Returns the number of rows in the result.
    async fn execute_sql(&mut self, sql: &str) -> Result<u64, Failure> {
        let execute = async {
            let client = match self.client.take().filter(|client| !client.is_closed()) {
                Some(client) => client,
                None => {
                    let config = &self.database.endpoints[self.gateway_index];
                    let (client, connection) = config.connect(NoTls).await?;
                    tokio::spawn(connection);
                    client
                }
            };
            let rows = client.query_typed(sql, &[]).await;
            self.client = (self.operation == Operation::Commit).then_some(client);
            Ok(rows?.len() as u64)
        };
        timeout(OPERATION_TIMEOUT, execute).await?
    }

    async fn wait_until_stopped(&self) {
        let path = format!("/v1/databases/{}", self.database.name);
        let fetch_status = || self.admin.call_api(Method::GET, &path, None);
        while !fetch_status()
            .await
            .is_ok_and(|it| it["state"] == "stopped")
        {
            sleep(OPERATION_INTERVAL).await;
        }
    }

    fn create_error(&self, action: &'static str, failure: Failure) -> Error {
        Error::Sql {
            action,
            database: self.database.name.clone(),
            failure,
        }
    }
}
