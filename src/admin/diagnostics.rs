//! `tenure diagnostics`: the cluster's state as one JSON document, for a bug report.

use serde_json::{Value, json};

use super::database::fetch_databases;
use super::output::Output;
use super::{AdminClient, Cluster, CommonOptions, get_text, handoff};

/// Bounds the calls to a cluster in which every database is in trouble.
const MAX_DETAILED_DATABASE_COUNT: usize = 100;

pub async fn print_diagnostics(options: CommonOptions) -> anyhow::Result<()> {
    let client = &Cluster::find(options)?.client;
    let mut report = json!({
        "version": tenure_protocol::Build::NAME,
        "time": jiff::Timestamp::now().to_string(),
        "cluster": client.get(&["cluster"]).await?,
        "nodes": client.get(&["nodes"]).await?["nodes"],
        "store_usage": fetch_or_describe_error(client, &["store-usage"]).await,
    });
    let mut databases = fetch_databases(client, Vec::new(), usize::MAX).await?;
    let unsettled = databases
        .iter_mut()
        .filter(|database| !is_settled(database));
    for database in unsettled.take(MAX_DETAILED_DATABASE_COUNT) {
        let name = get_text(database, "name")?.to_owned();
        for resource in ["handoffs", "sessions", "log"] {
            let path = ["databases", &name, resource];
            database["details"][resource] = fetch_or_describe_error(client, &path).await;
        }
    }
    report["databases"] = databases.into();
    Output::new(true).print_result(&report, "")
}

fn is_settled(database: &Value) -> bool {
    matches!(
        database["state"].as_str(),
        Some("stopped" | "running" | "suspended")
    ) && !handoff::is_in_progress(&database["handoff"])
}

async fn fetch_or_describe_error(client: &AdminClient, path: &[&str]) -> Value {
    let response = client.get(path).await;
    response.unwrap_or_else(|error| json!({ "error": error.to_string() }))
}
