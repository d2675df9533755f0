//! `tenure cluster`.

use serde_json::json;

use super::database_command::POLICIES;
use super::{Cluster, Invocation, get_text};

#[derive(Debug, clap::Subcommand)]
pub enum ClusterCommand {
    /// Show the settings of the cluster
    Show,
    /// Change the settings of the cluster
    #[command(after_help = "Example:\n  tenure cluster update --default-session-state migrate")]
    Update {
        /// Whether temp objects, prepared statements and PRAGMAs postpone a handoff or move with it,
        /// for every database without a policy of its own (initially pin)
        #[arg(long, value_name = "POLICY", value_parser = POLICIES)]
        default_session_state: String,
    },
}

pub async fn run_cluster_command(invocation: Invocation<ClusterCommand>) -> anyhow::Result<()> {
    let Cluster { client, output, .. } = Cluster::find(invocation.options)?;
    let settings = match invocation.command {
        ClusterCommand::Show => client.get(&["cluster"]).await?,
        ClusterCommand::Update {
            default_session_state,
        } => {
            let body = json!({ "default_session_state": default_session_state });
            client.patch(&["cluster"], &body).await?
        }
    };
    let policy = get_text(&settings, "default_session_state")?;
    output.print_result(&settings, &format!("Default session state  {policy}"))
}
