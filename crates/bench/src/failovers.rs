//! Watches a cluster for signs that it has judged a node dead.

use std::collections::BTreeMap;
use std::time::Duration;

use reqwest::Method;
use serde_json::Value;
use tokio::time::{Instant, sleep_until};

use crate::{AdminClient, Database, Error};

/// The interval of the leader's probes. A node that is down for less can go unseen, but a replaced
/// writer cannot, because terms only grow.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct FailoverWatch {
    admin: AdminClient,
    databases: Vec<Database>,
    start_time: Instant,
    initial_writers: BTreeMap<String, String>,
    node_states: BTreeMap<String, String>,
    changes: Vec<String>,
}

impl FailoverWatch {
    pub async fn start(admin: &AdminClient, databases: &[Database]) -> Result<Self, Error> {
        Ok(Self {
            admin: admin.clone(),
            databases: databases.to_vec(),
            start_time: Instant::now(),
            initial_writers: fetch_writers(admin, databases).await?,
            node_states: fetch_node_states(admin).await?,
            changes: Vec::new(),
        })
    }

    /// Polls the nodes' states and the leader, and returns no earlier than `deadline`.
    pub async fn poll_until(&mut self, deadline: Instant) -> Result<(), Error> {
        while Instant::now() < deadline {
            sleep_until(deadline.min(Instant::now() + POLL_INTERVAL)).await;
            let states = fetch_node_states(&self.admin).await?;
            let elapsed_s = self.start_time.elapsed().as_secs();
            let differences = describe_differences(&self.node_states, &states);
            self.changes
                .extend(differences.map(|text| format!("{text} at {elapsed_s} s")));
            self.node_states = states;
        }
        Ok(())
    }

    /// Describes each change of a node's state or of the leader, and each replaced writer.
    pub async fn list_changes(mut self) -> Result<Vec<String>, Error> {
        let writers = fetch_writers(&self.admin, &self.databases).await?;
        self.changes
            .extend(describe_differences(&self.initial_writers, &writers));
        Ok(self.changes)
    }
}

fn describe_differences(
    previous: &BTreeMap<String, String>,
    current: &BTreeMap<String, String>,
) -> impl Iterator<Item = String> {
    current.iter().filter_map(|(subject, value)| {
        let old_value = previous.get(subject).filter(|old| *old != value)?;
        Some(format!("{subject} changed from {old_value} to {value}"))
    })
}

async fn fetch_node_states(admin: &AdminClient) -> Result<BTreeMap<String, String>, Error> {
    let mut states = BTreeMap::new();
    for node in admin.list_nodes().await? {
        let id = get_text(&node["id"]);
        if node["is_leader"] == true {
            states.insert("the leader".to_owned(), id.clone());
        }
        states.insert(id, get_text(&node["state"]));
    }
    Ok(states)
}

async fn fetch_writers(
    admin: &AdminClient,
    databases: &[Database],
) -> Result<BTreeMap<String, String>, Error> {
    let mut writers = BTreeMap::new();
    for Database { name, .. } in databases {
        let path = format!("/v1/databases/{name}");
        let database = admin.call_api(Method::GET, &path, None).await?;
        let writer = format!(
            "term {} on {}",
            database["term"],
            get_text(&database["node"])
        );
        writers.insert(format!("the writer of {name}"), writer);
    }
    Ok(writers)
}

fn get_text(value: &Value) -> String {
    value.as_str().unwrap_or("none").to_owned()
}
