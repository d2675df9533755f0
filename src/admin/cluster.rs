//! `tenure cluster`.

use serde_json::json;

use super::database_command::{POLICIES, create_isolation_parser};
use super::output::{Column, format_fields};
use super::{Cluster, Invocation};

const CLUSTER_FIELDS: &[Column] = &[
    ("Default session state", "/default_session_state"),
    ("Default isolation", "/default_isolation"),
    ("Version", "/version"),
    ("Available version", "/available_version"),
];

#[derive(Debug, clap::Subcommand)]
pub enum ClusterCommand {
    /// Show the settings and the version of the cluster
    Show,
    /// Change the settings of the cluster
    #[command(after_help = "Example:\n  tenure cluster update --default-session-state migrate")]
    #[group(required = true)]
    Update {
        /// Whether temp objects, prepared statements and PRAGMAs postpone a handoff or move with it,
        /// for every database without a policy of its own (initially pin)
        #[arg(long, value_name = "POLICY", value_parser = POLICIES)]
        default_session_state: Option<String>,
        /// The isolation level of a transaction that names none, for every database without a level
        /// of its own (initially serializable)
        #[arg(long, value_name = "LEVEL", value_parser = create_isolation_parser(None))]
        default_isolation: Option<String>,
    },
    /// Commit a new cluster version, once every node runs a build that supports it
    #[command(after_help = "This cannot be undone: a build without that version no longer starts.")]
    Upgrade {
        /// The cluster version [default: the newest that any node supports]
        #[arg(long = "to", value_name = "VERSION")]
        version: Option<u16>,
    },
}

pub async fn run_cluster_command(invocation: Invocation<ClusterCommand>) -> anyhow::Result<()> {
    let Cluster { client, output, .. } = Cluster::find(invocation.options)?;
    let settings = match invocation.command {
        ClusterCommand::Show => client.get(&["cluster"]).await?,
        ClusterCommand::Upgrade { version } => {
            let body = json!({ "version": version });
            client.post(&["cluster", "upgrade"], &body).await?
        }
        ClusterCommand::Update {
            default_session_state,
            default_isolation,
        } => {
            let body = json!({
                "default_session_state": default_session_state,
                "default_isolation": default_isolation,
            });
            client.patch(&["cluster"], &body).await?
        }
    };
    output.print_result(&settings, &format_fields(&settings, CLUSTER_FIELDS))
}
