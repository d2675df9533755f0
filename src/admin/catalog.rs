//! `tenure catalog`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::Deserialize;
use serde_json::{Value, json};
use tenure_controller::Backup;

use super::client::RESTORE_PATH;
use super::output::{Column, Output, format_fields};
use super::{AdminClient, Cluster, Invocation};
use crate::cluster_directory::{read_json, write_json};

const RESTORE_FIELDS: &[Column] = &[
    ("Epoch", "/epoch"),
    ("Acceptors", "/acceptors"),
    ("Databases from the backup", "/database_count"),
    ("Created after the backup", "/recovered_databases"),
    ("Deleted after the backup", "/deleted_databases"),
    ("Damaged and skipped", "/skipped_databases"),
    ("Using skipped objects", "/dependent_databases"),
    ("May lack their newest commits", "/uncertain_databases"),
];

#[derive(Debug, clap::Subcommand)]
pub enum CatalogCommand {
    /// Save the databases' names, password verifiers and settings, and the list of nodes
    Backup { file: PathBuf },
    /// Rebuild the catalog on controllers that were started with empty data directories
    #[command(after_help = "\
Commits made after the backup survive, provided that every acceptor that still exists takes part.
First restart the nodes that were added after the backup.")]
    Restore {
        file: PathBuf,
        #[command(flatten)]
        options: RestoreOptions,
    },
    /// Let history expire again after a restore, and remove the objects of deleted databases
    ReleaseHistory,
}

#[derive(Debug, clap::Args, serde::Serialize)]
pub struct RestoreOptions {
    /// Every acceptor that still exists. Without it, the command lists those in the backup
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    pub acceptors: Vec<String>,
    /// Leave out the databases whose objects are missing or corrupt. Their remaining objects stay
    /// in the store
    #[arg(long)]
    pub skip_damaged: bool,
    /// Neither add nor contact the nodes that the backup names, because every node is new
    #[arg(long)]
    pub ignore_backup_nodes: bool,
    /// Declare that each acceptor has the disk that it last ran on, where the object store has no
    /// record of that, and that all others are lost. If one was replaced, or a database lacks a
    /// majority of its acceptors, commits can be lost
    #[arg(long)]
    pub trust_disks: bool,
}

pub async fn run_catalog_command(invocation: Invocation<CatalogCommand>) -> anyhow::Result<()> {
    let Cluster { client, output, .. } = Cluster::find(invocation.options)?;
    match invocation.command {
        CatalogCommand::Backup { file } => {
            let backup = client.post(&["catalog", "backup"], &json!({})).await?;
            check_replacement(&file, &backup)?;
            write_json(&std::path::absolute(&file)?, &backup)?;
            let count = &backup["database_count"];
            let text = format!(
                "Saved the catalog to {}. Databases: {count}.",
                file.display()
            );
            output.print_result(&json!({"database_count": count}), &text)
        }
        CatalogCommand::Restore { file, options } => {
            restore_catalog(&client, &file, &options, output).await
        }
        CatalogCommand::ReleaseHistory => {
            let response = client
                .post(&["catalog", "release-history"], &json!({}))
                .await?;
            output.print_result(&response, "History expires after its retention period.")
        }
    }
}

/// Fails if `file` holds a backup that `backup` does not supersede, as when the controllers have
/// started over or are those that a restore has replaced.
fn check_replacement(file: &Path, backup: &Value) -> anyhow::Result<()> {
    let existing = read_json::<Backup>(file).ok().flatten();
    if let Some(existing) = existing.and_then(|it| it.get_catalog_id())
        && let Some(new) = Backup::deserialize(backup)
            .ok()
            .and_then(|it| it.get_catalog_id())
    {
        ensure!(
            existing.cluster_id == new.cluster_id && existing.epoch <= new.epoch,
            "{} is a backup of {existing}, and these controllers have {new}. If they have lost their \
             catalog, restore that backup. Otherwise move it, or choose another file",
            file.display()
        );
    }
    Ok(())
}

pub async fn restore_catalog(
    client: &AdminClient,
    file: &Path,
    options: &RestoreOptions,
    output: Output,
) -> anyhow::Result<()> {
    let mut body = json!(options);
    let backup: Option<Value> = read_json(file)?;
    body["backup"] = backup.with_context(|| format!("{} does not exist", file.display()))?;
    let response = client.post(RESTORE_PATH, &body).await?;
    let text = format!(
        "{}\n\nThe object store frees no space until you have checked the databases and their \
         retention periods, and run `tenure catalog release-history`.",
        format_fields(&response, RESTORE_FIELDS).trim_end()
    );
    output.print_result(&response, &text)
}
