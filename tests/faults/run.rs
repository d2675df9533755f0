//! One scenario's database, with its load and its observers.

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tenure_bench::{Database, Load, LoadOptions, Rate, Target, Workload};
use tenure_checker::{History, Operation};

use crate::cluster::FaultCluster;
use crate::observers::{Observations, Observers, Session};
use crate::promises::{Faults, Record};
use crate::support::{query_integer, wait_for_value};

/// Enough that every session of the load is likely to have committed.
const PROGRESS_COMMIT_COUNT: u64 = 50;

pub fn create_load_options() -> LoadOptions {
    LoadOptions {
        workload: Workload::ListAppend,
        rate: Rate::PerSecond(300),
        session_count: 12,
        thread_count: NonZeroUsize::MIN,
        ..LoadOptions::default()
    }
}

pub struct Run<'a> {
    pub cluster: &'a FaultCluster,
    pub database: Database,
    load: Load,
    target: Target,
    observers: Option<Observers>,
    observations: Option<Observations>,
}

impl<'a> Run<'a> {
    /// The database migrates session state, and stops as soon as it believes that it has no session.
    pub async fn start(cluster: &'a FaultCluster) -> Self {
        Self::start_with_options(cluster, create_load_options()).await
    }

    pub async fn start_with_options(cluster: &'a FaultCluster, options: LoadOptions) -> Self {
        let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
        let load = Load::start(&target, options).await.unwrap();
        let database = load.get_databases().remove(0);
        let settings = json!({ "session_state": "migrate", "idle_timeout_ms": 1 });
        let path = format!("/v1/databases/{}", database.name);
        cluster.patch(&path, settings).await.expect_status(200);
        let observers = Observers::start(target.get_admin().unwrap(), &database).await;
        let run = Self {
            cluster,
            database,
            load,
            target,
            observers: Some(observers),
            observations: None,
        };
        run.wait_for_progress().await;
        run
    }

    pub async fn wait_for_progress(&self) {
        self.wait_for_commits(PROGRESS_COMMIT_COUNT).await;
    }

    pub async fn wait_for_commits(&self, commit_count: u64) {
        self.load.wait_for_commits(commit_count).await.unwrap();
    }

    pub async fn open_session(&self, gateway_index: usize) -> Session {
        let config = &self.database.endpoints[gateway_index];
        Session::open(config).await.unwrap()
    }

    pub async fn get_status(&self) -> Value {
        self.cluster.get_database(&self.database.name).await
    }

    pub async fn get_writer_node(&self) -> String {
        self.cluster.get_writer_node(&self.database.name).await
    }

    /// Returns the handoff's path.
    pub async fn request_handoff(&self, request: Value) -> String {
        let name = &self.database.name;
        self.cluster.request_handoff(name, request).await
    }

    /// Returns the handoff's final state.
    pub async fn wait_for_handoff_end(&self, path: &str) -> String {
        wait_for_value(&format!("{path} has ended"), async || {
            let handoff = self.cluster.get(path).await.expect_status(200);
            let state = handoff["state"].as_str().unwrap();
            matches!(state, "completed" | "cancelled" | "failed").then(|| state.to_owned())
        })
        .await
    }

    pub async fn complete_handoff(&self) {
        let path = self.request_handoff(json!({})).await;
        self.cluster
            .wait_for_handoff_state(&path, "completed")
            .await;
    }

    /// Ends the observers early, and with them the pins of the idle sessions.
    pub async fn stop_observers(&mut self) {
        if let Some(observers) = self.observers.take() {
            self.observations = Some(observers.stop().await);
        }
    }

    /// Panics unless the run kept every promise. Heal the cluster first.
    pub async fn check_promises(self, faults: &Faults) {
        self.finish_record().await.assert_promises(faults);
    }

    /// Checks that the database still commits, moves, stops and wakes, and returns the record.
    pub async fn finish_record(mut self) -> Record {
        self.wait_for_progress().await;
        self.complete_handoff().await;
        self.stop_observers().await;
        let Observations {
            idle_sessions,
            connect_attempts,
            was_stopped,
        } = self.observations.unwrap();
        let load_time = Duration::from_nanos(self.load.get_time_ns());
        let epoch = Instant::now() - load_time;
        let result = self.load.stop().await.unwrap();
        assert!(!result.error_counts.contains_key("not_sent"));
        if result.verdict.is_valid() {
            check_stored_pages(self.cluster, &self.database, &result.history).await;
            self.target.delete_database(&self.database).await.unwrap();
        }
        for id in self.cluster.list_all_node_ids() {
            assert!(
                !self.cluster.read_log(&id).contains("panicked"),
                "{id} has panicked"
            );
        }
        Record {
            idle_sessions,
            connect_attempts,
            was_stopped,
            outages: self.cluster.list_outages(epoch),
            ..Record::new(epoch, &result.history, result.verdict, result.errors)
        }
    }
}

/// The final read may have come from a writer's cache, so repeat it after a stop.
async fn check_stored_pages(cluster: &FaultCluster, database: &Database, history: &History) {
    let get_length = |operation: &Operation| match operation {
        Operation::Read { length, .. } => *length as i64,
        Operation::Append { .. } => 0,
    };
    let final_reads = &history.final_read.as_ref().unwrap().operations;
    let expected_count: i64 = final_reads.iter().map(get_length).sum();

    cluster
        .wait_for_database_state(&database.name, "stopped")
        .await;
    let session = Session::open(&database.endpoints[0]).await.unwrap();
    let count_values =
        "SELECT sum(length(elements) - length(replace(elements, ' ', ''))) FROM list";
    let value_count = query_integer(&session.client, count_values).await.unwrap();
    assert_eq!(value_count, expected_count, "values after a wake");
    let rows = session
        .client
        .query_typed("PRAGMA integrity_check", &[])
        .await;
    assert_eq!(rows.unwrap()[0].get::<_, &str>(0), "ok");
}
