//! `tenure db login`.

use clap::builder::{PossibleValue, PossibleValuesParser};
use serde_json::json;

use super::output::{Column, format_fields, format_table};
use super::{Cluster, get_list};

const LIST_COLUMNS: &[Column] = &[("USER", "/user"), ("ACCESS", "/access")];
const CREDENTIAL_FIELDS: &[Column] = &[
    ("User", "/user"),
    ("Access", "/access"),
    ("Password", "/password"),
    ("URL", "/uri"),
];

#[derive(Debug, clap::Subcommand)]
pub enum LoginCommand {
    /// Add a login to a database and print its credentials
    #[command(after_help = "Example:\n  tenure db login create shop analyst --access read-only")]
    Create {
        database: String,
        /// The user name: up to 63 letters, digits, underscores and hyphens
        login: String,
        /// Whether its sessions can change the database
        #[arg(long, value_parser = create_access_parser())]
        access: String,
    },
    /// List a database's logins
    List { database: String },
    /// Delete a login and close its sessions
    Delete { database: String, login: String },
}

fn create_access_parser() -> PossibleValuesParser {
    PossibleValuesParser::new([
        PossibleValue::new("read-only").alias("read_only"),
        PossibleValue::new("read-write").alias("read_write"),
    ])
}

pub async fn run_login_command(cluster: &Cluster, command: LoginCommand) -> anyhow::Result<()> {
    let Cluster { client, output, .. } = cluster;
    match command {
        LoginCommand::Create {
            database,
            login,
            access,
        } => {
            let request = json!({"name": login, "access": access.replace('-', "_")});
            let created = client
                .post(&["databases", &database, "logins"], &request)
                .await?;
            output.print_result(&created, &format_fields(&created, CREDENTIAL_FIELDS))?;
            output.print_progress("Save the password: it cannot be shown again.");
            Ok(())
        }
        LoginCommand::List { database } => {
            let response = client.get(&["databases", &database, "logins"]).await?;
            let table = format_table(get_list(&response, "logins"), LIST_COLUMNS);
            output.print_result(&response, &table)
        }
        LoginCommand::Delete { database, login } => {
            client
                .delete(&["databases", &database, "logins", &login])
                .await?;
            output.print_result(
                &json!({ "name": login }),
                &format!("Deleted login {login}."),
            )
        }
    }
}
