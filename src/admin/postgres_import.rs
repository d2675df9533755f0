//! `tenure db import` from PostgreSQL: gives [`tenure_postgres_import`] the admin API, the gateways and the terminal.

use anyhow::ensure;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::{Value, json};
use tenure_postgres_import::{APPLICATION_NAME, Import};
use tokio_postgres::Client;

use super::connector::{ConnectionOptions, Connector, is_transient_error};
use super::database::create_database;
use super::transfer::create_progress_bar;
use super::{Cluster, get_text};

/// The first one with `PRAGMA import_mode`.
const MIN_CLUSTER_VERSION: u64 = 7;

#[derive(Debug, clap::Args)]
pub struct PostgresOptions {
    /// After the copy, apply the source's changes until SIGINT. Stop the source's writers before sending that
    #[arg(long)]
    pub follow: bool,
    /// Drop the replication slot of an unfinished import, and delete its database
    #[arg(long)]
    pub abort: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

struct Destination<'a> {
    cluster: &'a Cluster,
    connector: Connector<'a>,
    create_request: &'a Value,
    /// Hidden unless stderr is a terminal.
    status_line: ProgressBar,
}

pub async fn import_postgres_database(
    cluster: &Cluster,
    create_request: &Value,
    uri: &str,
    options: &PostgresOptions,
) -> anyhow::Result<()> {
    let version = cluster.client.get(&["cluster"]).await?["version"].as_u64();
    ensure!(
        version >= Some(MIN_CLUSTER_VERSION),
        "an import from PostgreSQL needs cluster version {MIN_CLUSTER_VERSION}; run `tenure cluster upgrade`"
    );
    let destination = Destination {
        cluster,
        connector: Connector::new(&cluster.client, &options.connection, APPLICATION_NAME).await?,
        create_request,
        status_line: ProgressBar::no_length().with_style(ProgressStyle::with_template("{msg}")?),
    };
    let import = Import::open(
        &destination,
        get_text(create_request, "name")?,
        uri,
        options.follow,
    )
    .await?;
    match options.abort {
        true => import.abort().await,
        false => Box::pin(import.run()).await,
    }
}

impl tenure_postgres_import::Cluster for Destination<'_> {
    async fn has_database(&self, name: &str) -> anyhow::Result<bool> {
        Ok(self
            .cluster
            .client
            .find(&["databases", name])
            .await?
            .is_some())
    }

    async fn create_scratch_database(&self, name: &str) -> anyhow::Result<()> {
        self.cluster
            .client
            .post(&["databases"], &json!({ "name": name }))
            .await
            .map(drop)
    }

    async fn create_database(&self) -> anyhow::Result<()> {
        create_database(self.cluster, self.create_request).await
    }

    async fn delete_database(&self, name: &str) -> anyhow::Result<()> {
        if self.has_database(name).await? {
            self.cluster
                .client
                .post(&["databases", name, "suspend"], &json!({}))
                .await?;
            self.cluster.client.delete(&["databases", name]).await?;
        }
        Ok(())
    }

    async fn connect(&self, name: &str) -> anyhow::Result<Client> {
        self.connector.connect(name).await
    }

    fn is_transient_error(error: &anyhow::Error) -> bool {
        is_transient_error(error)
    }

    fn create_progress_bar(&self, size: u64) -> anyhow::Result<ProgressBar> {
        create_progress_bar("Copying", size)
    }

    fn print_result(&self, text: &str) {
        self.status_line
            .suspend(|| self.cluster.output.print_event(text));
    }

    fn print_progress(&self, text: &str) {
        self.status_line
            .suspend(|| self.cluster.output.print_progress(text));
    }

    fn print_status(&self, text: &str) {
        match self.status_line.is_hidden() {
            true => self.print_progress(text),
            false => self.status_line.set_message(text.to_owned()),
        }
    }
}
