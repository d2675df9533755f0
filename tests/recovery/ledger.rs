//! A table of numbered rows, and the record of which inserts were acknowledged.

use std::collections::BTreeSet;

use serde::Deserialize;
use serde_json::json;
use tokio_postgres::{Client, Error};

use crate::support::{TestCluster, TestDatabase, get_sqlstate, wait_for_value};

#[derive(Clone, Deserialize)]
pub struct Ledger {
    pub database: TestDatabase,
    last_id: i64,
    acknowledged_ids: BTreeSet<i64>,
    /// The inserts that failed with `08007`, or whose connection closed.
    uncertain_ids: BTreeSet<i64>,
}

impl Ledger {
    /// Creates the database with a few rows, and leaves it running.
    pub async fn create(cluster: &TestCluster, name: &str) -> Self {
        let mut ledger = Self {
            database: cluster
                .create_database(name, json!({"autoscale": false}))
                .await,
            last_id: 0,
            acknowledged_ids: BTreeSet::new(),
            uncertain_ids: BTreeSet::new(),
        };
        let session = ledger.connect(cluster).await;
        let sql = "CREATE TABLE entries (id BIGINT PRIMARY KEY, padding BLOB)";
        session.batch_execute(sql).await.unwrap();
        ledger.insert_rows(&session, 10).await;
        ledger
    }

    /// Reads the ledger `name` of a fixture.
    pub fn load(cluster: &TestCluster, name: &str) -> Self {
        let path = cluster.get_data_path().join(format!("{name}.ledger.json"));
        serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
    }

    /// Repeats the attempt while the database cannot start.
    pub async fn connect(&self, cluster: &TestCluster) -> Client {
        wait_for_value("a session opens", async || {
            let result = cluster.try_connect(&self.database, 0).await;
            let sqlstate = get_sqlstate(&result);
            let is_retryable = matches!(sqlstate, None | Some("57P02" | "57P03"));
            assert!(is_retryable, "{result:?}");
            result.ok()
        })
        .await
    }

    pub async fn insert_row(&mut self, session: &Client) -> Result<(), Error> {
        self.last_id += 1;
        let id = self.last_id;
        let sql = format!("INSERT INTO entries VALUES ({id}, randomblob(2000))");
        let result = session.batch_execute(&sql).await;
        if result
            .as_ref()
            .err()
            .is_none_or(tenure_bench::is_commit_confirmed)
        {
            self.acknowledged_ids.insert(id);
        } else if matches!(get_sqlstate(&result), None | Some("08007")) {
            self.uncertain_ids.insert(id);
        }
        result
    }

    pub async fn insert_rows(&mut self, session: &Client, row_count: usize) {
        for _ in 0..row_count {
            self.insert_row(session).await.unwrap();
        }
    }

    /// Checks that every acknowledged row exists and no refused one does, and inserts one more.
    pub async fn assert_complete(&mut self, cluster: &TestCluster) {
        let session = self.connect(cluster).await;
        let rows = session.query_typed("SELECT id FROM entries", &[]).await;
        let ids: BTreeSet<i64> = rows.unwrap().iter().map(|row| row.get(0)).collect();
        assert_eq!(&ids - &self.uncertain_ids, self.acknowledged_ids);
        self.insert_rows(&session, 1).await;
    }

    /// Stops the database, which takes a moment after its last session has been dropped.
    pub async fn stop(&self, cluster: &TestCluster) {
        let path = format!("/v1/databases/{}/stop", self.database.name);
        let response = wait_for_value("the last lease ends", async || {
            Some(cluster.post(&path, json!({})).await).filter(|response| response.status != 409)
        });
        response.await.expect_status(200);
    }
}
