//! `tenure node`.

use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::{Value, json};

use super::output::{Column, Output, format_table, format_value};
use super::{AdminClient, Cluster, Invocation, get_list, get_text};

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const NODE_COLUMNS: &[Column] = &[
    ("ID", "/id"),
    ("ROLE", "/role"),
    ("STATE", "/state"),
    ("SIZE", "/size"),
    ("DATABASES", "/database_count"),
    ("SESSIONS", "/session_count"),
    ("ADDRESS", "/address"),
    ("BUILD", "/build"),
    ("VERSIONS", "/versions"),
];

#[derive(Debug, clap::Subcommand)]
pub enum NodeCommand {
    /// List the nodes, their states and their builds
    List,
    /// Move everything off a node, and place nothing new on it
    #[command(after_help = "\
Examples:
  tenure node drain compute-small-1 --wait
  tenure node drain compute-small-1 --cancel")]
    Drain {
        /// The node's id, as `tenure node list` shows it
        id: String,
        /// End the drain, so that the node takes work again
        #[arg(long)]
        cancel: bool,
        /// Show what is left on the node, and return once it is empty
        #[arg(long, conflicts_with = "cancel")]
        wait: bool,
        /// Move temp objects, prepared statements and PRAGMAs with their sessions, whatever each database's policy
        #[arg(long, conflicts_with = "cancel")]
        migrate_sessions: bool,
    },
    /// Replace a gateway's process with a new one, without closing a session
    #[command(after_help = "\
The gateway runs its command line again, which loads the installed binary and certificate.
If the new process cannot start, the old one serves on.")]
    Replace {
        /// The gateway's id, as `tenure node list` shows it
        id: String,
    },
    /// Forget a node that is down for good and has no database left
    Remove {
        /// The node's id, as `tenure node list` shows it
        id: String,
    },
    /// Let a restarted acceptor or controller proceed without a peer that cannot return
    #[command(after_help = "\
Use it only when `tenure node list` suggests it, and the node's disk is the one that it last ran on.
If that disk is outdated, acknowledged commits can be lost. It applies to the running process only.")]
    TrustDisk {
        /// The node's id, as `tenure node list` shows it
        id: String,
    },
}

pub async fn list_nodes(client: &AdminClient) -> anyhow::Result<Vec<Value>> {
    Ok(get_list(&client.get(&["nodes"]).await?, "nodes").to_vec())
}

pub async fn run_node_command(invocation: Invocation<NodeCommand>) -> anyhow::Result<()> {
    let Cluster { client, output, .. } = Cluster::find(invocation.options)?;
    match invocation.command {
        NodeCommand::List => {
            let response = client.get(&["nodes"]).await?;
            let nodes = get_list(&response, "nodes");
            let mut rows = nodes.to_vec();
            for row in &mut rows {
                if row["role"] == "controller" || row["role"] == "gateway" {
                    row["database_count"] = Value::Null;
                }
                if let Some(newest) = row["versions"].get("newest") {
                    row["versions"] = format!("{}-{newest}", row["versions"]["oldest"]).into();
                }
                if row["is_leader"] == true {
                    row["role"] = "controller (leader)".into();
                }
            }
            let mut text = format_table(&rows, NODE_COLUMNS);
            for node in nodes {
                for notice in get_list(node, "notices") {
                    text += &format!(
                        "\n{}: {}",
                        get_text(node, "id")?,
                        format_value(Some(notice))
                    );
                }
            }
            output.print_result(&response, &text)
        }
        NodeCommand::Replace { id } => {
            let response = client.post(&["nodes", &id, "replace"], &json!({})).await?;
            let mut text = format!("{id} now runs as process {}.", response["pid"]);
            let remaining_count = &response["remaining_session_count"];
            if *remaining_count != 0 {
                text +=
                    &format!(" Sessions that follow when their statement ends: {remaining_count}");
            }
            output.print_result(&response, &text)
        }
        NodeCommand::Remove { id } => {
            let response = client.delete(&["nodes", &id]).await?;
            output.print_result(&response, &format!("Removed {id}."))
        }
        NodeCommand::TrustDisk { id } => {
            let response = client
                .post_without_leader(&["nodes", &id, "trust-disk"])
                .await?;
            output.print_result(
                &response,
                &format!("{id} proceeds with the data on its disk."),
            )
        }
        NodeCommand::Drain {
            id,
            cancel: false,
            wait,
            migrate_sessions,
        } => {
            let body = json!({ "session_state": migrate_sessions.then_some("migrate") });
            let response = client.post(&["nodes", &id, "drain"], &body).await?;
            if wait {
                let node = wait_until_empty(&client, output, &id).await?;
                return output.print_result(&node, &format!("{id} is empty."));
            }
            let text = format!(
                "Draining {id}. It is empty once `tenure node list` shows no databases or sessions on it."
            );
            output.print_result(&response, &text)
        }
        NodeCommand::Drain {
            id, cancel: true, ..
        } => {
            let response = client.delete(&["nodes", &id, "drain"]).await?;
            output.print_result(&response, &format!("{id} takes work again."))
        }
    }
}

/// Returns the draining node once it has no database and no session.
async fn wait_until_empty(client: &AdminClient, output: Output, id: &str) -> anyhow::Result<Value> {
    let mut shown_progress = String::new();
    loop {
        let mut nodes = list_nodes(client).await?.into_iter();
        let node = nodes.find(|node| node["id"] == id);
        let node = node.with_context(|| format!("{id} has been removed"))?;
        ensure!(
            node["state"] == "draining" || node["state"] == "down",
            "the drain of {id} has been cancelled"
        );
        let (field, progress) = match get_text(&node, "role")? {
            "gateway" => (
                "session_count",
                "Sessions left, which the gateway closes after its --drain-timeout-seconds",
            ),
            "compute" => (
                "database_count",
                "Writers and relays left, which a pinned session can postpone without --migrate-sessions",
            ),
            _ => ("database_count", "Databases left, which need a spare node"),
        };
        // A gateway's count is null while it is down, and until a new leader has heard from it.
        let is_empty = node[field] == 0 && node["is_accepting_sessions"] != true;
        if is_empty || (node[field].is_null() && node["state"] == "down") {
            return Ok(node);
        }
        let progress = format!("{progress}: {}", format_value(node.get(field)));
        if progress != shown_progress {
            output.print_progress(&progress);
            shown_progress = progress;
        }
        tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
    }
}
