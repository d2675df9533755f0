//! `tenure cluster`.

use std::time::Duration;

use serde_json::json;

use super::database_command::{POLICIES, convert_to_milliseconds, create_isolation_parser};
use super::output::{Column, add_formatted_durations, format_fields};
use super::{Cluster, Invocation};

const CLUSTER_FIELDS: &[Column] = &[
    ("Default session state", "/default_session_state"),
    ("Default isolation", "/default_isolation"),
    ("Idle lease timeout", "/idle_lease_timeout"),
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
        /// How long an idle session keeps its database awake, for every database without a timeout of
        /// its own (initially 0, which means until it closes)
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        idle_lease_timeout: Option<Duration>,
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
            idle_lease_timeout,
        } => {
            let mut body = json!({
                "default_session_state": default_session_state,
                "default_isolation": default_isolation,
                "idle_lease_timeout_ms": idle_lease_timeout.map(convert_to_milliseconds),
            });
            // A controller of an earlier release refuses a field that it lacks, even if it is null.
            if let Some(fields) = body.as_object_mut() {
                fields.retain(|_, value| !value.is_null());
            }
            client.patch(&["cluster"], &body).await?
        }
    };
    let mut fields = settings.clone();
    add_formatted_durations(&mut fields, &["idle_lease_timeout"]);
    output.print_result(&settings, &format_fields(&fields, CLUSTER_FIELDS))
}
