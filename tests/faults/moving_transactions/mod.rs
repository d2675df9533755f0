//! Scripted schedules in which a transaction or a running request meets a handoff.

mod blockers;
mod interrupts;
mod late_reads;
mod lost_writers;
mod moves;
mod row_locks;

use std::ops::Deref;

use serde_json::json;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::cluster::FaultCluster;
use crate::support::Failpoint;
use crate::support::{TestDatabase, get_sqlstate, wait_until};

const NAME: &str = "bank";
/// Its result exceeds every buffer between a writer and a client that does not read.
const STREAMING_QUERY: &str = "SELECT n, zeroblob(10000) FROM generate_series(1, 5000) AS g(n)";
const STREAMED_ROW_COUNT: usize = 5000;

/// A cluster with one database, whose accounts 1 to 3 have a balance of 0.
struct Bank {
    cluster: FaultCluster,
    database: TestDatabase,
}

impl Deref for Bank {
    type Target = FaultCluster;

    fn deref(&self) -> &FaultCluster {
        &self.cluster
    }
}

impl Bank {
    async fn start() -> Self {
        let cluster = FaultCluster::start(&[]).await;
        let database = cluster
            .create_database(NAME, json!({ "autoscale": false }))
            .await;
        let bank = Self { cluster, database };
        bank.open_session(
            "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);
             CREATE TABLE entries (id bigserial PRIMARY KEY, note text);
             INSERT INTO accounts VALUES (1, 0), (2, 0), (3, 0)",
        )
        .await;
        bank
    }

    async fn open_session(&self, script: &str) -> Client {
        let client = self.connect(&self.database).await;
        run_script(&client, script).await;
        client
    }

    async fn read_balances(&self) -> Vec<String> {
        let client = self.connect(&self.database).await;
        run_script(&client, "SELECT balance FROM accounts ORDER BY id").await
    }

    async fn is_locked(&self, account: u32) -> bool {
        let client = self.connect(&self.database).await;
        let result = client.batch_execute(&format_lock(account, "NOWAIT")).await;
        run_script(&client, "ROLLBACK").await;
        assert!(result.is_ok() || get_sqlstate(&result) == Some("55P03"));
        result.is_err()
    }

    async fn wait_until_locked(&self, account: u32) {
        let description = format!("account {account} is locked");
        wait_until(&description, async || self.is_locked(account).await).await;
    }

    /// Returns the handoff's path, its candidate's node, and the failpoint that holds it.
    async fn hold_handoff(&self, failpoint_name: &str) -> (String, String, Failpoint) {
        let old_node = self.get_writer_node(NAME).await;
        let mut nodes = self.list_node_ids("compute").into_iter();
        let node = nodes.find(|node| *node != old_node).unwrap();
        let failpoint = self.arm_failpoint(failpoint_name);
        let path = self.request_handoff(NAME, json!({ "node": node })).await;
        failpoint.wait_until_reached().await;
        (path, node, failpoint)
    }
}

fn format_deposit(account: u32, amount: u32) -> String {
    format!("UPDATE accounts SET balance = balance + {amount} WHERE id = {account}")
}

fn format_open_deposit(account: u32, amount: u32) -> String {
    format!("BEGIN; {}", format_deposit(account, amount))
}

fn format_lock(account: u32, wait_policy: &str) -> String {
    format!("BEGIN; SELECT id FROM accounts WHERE id = {account} FOR UPDATE {wait_policy}")
}

/// Returns the first column of every row.
async fn run_script(client: &Client, script: &str) -> Vec<String> {
    let messages = client.simple_query(script).await;
    let messages = messages.unwrap_or_else(|error| panic!("{script}: {error:?}"));
    let get_value = |message| match message {
        SimpleQueryMessage::Row(row) => row.get(0).map(String::from),
        _ => None,
    };
    messages.into_iter().filter_map(get_value).collect()
}
