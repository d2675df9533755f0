//! `tenure db`, `node`, `cluster`, `catalog` and `diagnostics`: the admin API on the command line.
//!
//! Responses stay JSON values from end to end, so `--json` prints exactly what the API returned.
//! Results go to stdout; progress and hints go to stderr.

mod catalog;
mod client;
mod cluster;
mod connector;
mod database;
mod database_command;
mod diagnostics;
mod handoff;
mod login;
mod long_statements;
mod migration;
mod node;
mod output;
mod postgres_import;
mod transfer;

use std::path::PathBuf;

use anyhow::{Context, anyhow};
use reqwest::Url;
use serde_json::Value;

pub use self::catalog::{CatalogCommand, RestoreOptions, restore_catalog, run_catalog_command};
pub use self::client::AdminClient;
pub use self::cluster::{ClusterCommand, run_cluster_command};
pub use self::database::run_database_command;
pub use self::database_command::DatabaseCommand;
pub use self::diagnostics::print_diagnostics;
pub use self::node::{NodeCommand, list_nodes, run_node_command};
pub use self::output::Output;
use crate::cluster_directory::{self, ClusterDirectory, ClusterManifest};

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Invocation<C: clap::Subcommand> {
    #[command(subcommand)]
    command: C,
    #[command(flatten)]
    options: CommonOptions,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Common options")]
pub struct CommonOptions {
    /// The data directory of a running `tenure up` [default: .tenure, here or in a parent directory]
    /// [env: TENURE_DATA_DIR]
    #[arg(long, global = true, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The admin API of one or more controllers, instead of a local cluster
    /// [env: TENURE_ADMIN_URL]
    #[arg(long, global = true, value_name = "URL,...", value_delimiter = ',')]
    admin_url: Vec<String>,
    /// The token for --admin-url. Other users can see a flag, so prefer the variable or a file
    #[arg(
        long,
        global = true,
        value_name = "TOKEN",
        env = "TENURE_ADMIN_TOKEN",
        hide_env_values = true
    )]
    admin_token: Option<String>,
    /// A file that holds the token for --admin-url [env: TENURE_ADMIN_TOKEN_FILE]
    #[arg(long, global = true, value_name = "FILE")]
    admin_token_file: Option<PathBuf>,
    /// A PEM file with the certificates to trust for an https --admin-url [default: the system's]
    #[arg(long, global = true, value_name = "FILE", env = "TENURE_ADMIN_CA_FILE")]
    admin_ca_file: Option<PathBuf>,
    /// Print JSON instead of tables
    #[arg(long, global = true)]
    json: bool,
}

impl CommonOptions {
    /// Reads the variables that no flag contradicts. With clap's own handling, `--data-dir` would
    /// still address the remote cluster that `TENURE_ADMIN_URL` names.
    fn apply_environment(&mut self) {
        let read_variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        if self.data_dir.is_none() && self.admin_url.is_empty() {
            self.data_dir = read_variable("TENURE_DATA_DIR").map(PathBuf::from);
            let urls = read_variable("TENURE_ADMIN_URL");
            self.admin_url = urls
                .iter()
                .flat_map(|urls| urls.split(','))
                .map(String::from)
                .collect();
        }
        if self.admin_token.is_none() && self.admin_token_file.is_none() {
            self.admin_token_file = read_variable("TENURE_ADMIN_TOKEN_FILE").map(PathBuf::from);
        }
    }
}

/// The cluster that a command addresses.
struct Cluster {
    client: AdminClient,
    /// Set if the cluster was found through its data directory.
    directory: Option<ClusterDirectory>,
    output: Output,
}

impl Cluster {
    fn find(mut options: CommonOptions) -> anyhow::Result<Self> {
        options.apply_environment();
        let output = Output::new(options.json);
        if !options.admin_url.is_empty() {
            let token = match options.admin_token_file {
                Some(path) => {
                    tenure_node::read_secret_file(&path).map_err(|error| anyhow!("{error}"))?
                }
                None => options.admin_token.context(
                    "--admin-url needs a token: pass --admin-token-file, or set TENURE_ADMIN_TOKEN",
                )?,
            };
            return Ok(Self {
                client: AdminClient::new(
                    &options.admin_url,
                    &token,
                    options.admin_ca_file.as_deref(),
                )?,
                directory: None,
                output,
            });
        }
        let directory = match &options.data_dir {
            Some(path) => ClusterDirectory::new(path)?,
            None => ClusterDirectory::find_nearest()?,
        };
        let manifest = cluster_directory::read_json(&directory.get_manifest_path())?;
        let manifest: ClusterManifest = manifest.with_context(|| {
            format!(
                "no cluster is running in {}; start one with `tenure up`, or pass --data-dir or \
                 --admin-url",
                directory.get_path().display()
            )
        })?;
        Ok(Self {
            client: AdminClient::new(&manifest.admin_urls, &manifest.admin_token, None)?,
            directory: Some(directory),
            output,
        })
    }
}

pub fn get_text<'a>(object: &'a Value, field: &str) -> anyhow::Result<&'a str> {
    let text = object[field].as_str();
    text.with_context(|| format!("the controller's response has no text field {field:?}"))
}

fn get_list<'a>(object: &'a Value, field: &str) -> &'a [Value] {
    object[field].as_array().map_or(&[], Vec::as_slice)
}

/// Returns the connection URL of a database that the API described.
pub fn get_database_url(database: &Value, password: Option<&str>) -> anyhow::Result<Url> {
    let mut url = Url::parse(get_text(database, "uri")?)?;
    url.set_password(password)
        .map_err(|()| anyhow!("the database's URI has no host"))?;
    Ok(url)
}
