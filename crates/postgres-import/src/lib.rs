//! `tenure db import` from PostgreSQL. It runs in the command's process, so no node connects to the source.
//!
//! | Phase | Module | After a kill |
//! | --- | --- | --- |
//! | Try the schema in a scratch database, and report | `check` | Starts again |
//! | Create the schema, with the table of the import's state | This one | Is kept, unless the source's has changed |
//! | Copy and verify the rows of one snapshot | `copy` | Starts again, since the snapshot is lost |
//! | Apply the source's later commits | `follow`, `apply` | Continues at the stored position |
//! | Set the sequences and drop the state, and then the slot | This one | Drops the slot |
//!
//! While the state's table exists, only sessions with `PRAGMA import_mode` can write.

mod apply;
mod check;
mod copy;
mod follow;
pub mod pgoutput;
mod source;
mod statements;
mod target;

use anyhow::{Context, anyhow, bail, ensure};
use indicatif::ProgressBar;
use sha2::{Digest, Sha256};
use tokio::signal::unix::{SignalKind, signal};
use tokio_postgres::Client;

use self::apply::Position;
use self::check::{format_report, run_trial};
use self::copy::copy_tables;
use self::follow::follow_source;
pub use self::source::is_postgres_uri;
use self::source::{ReplicationSession, Source};
use self::target::{
    State, Target, entry, format_entry_update, format_state_creation, get_entry, get_state_table,
};

pub const APPLICATION_NAME: &str = "tenure db import";

/// The Tenure cluster, and the user's terminal.
pub trait Cluster {
    fn has_database(&self, name: &str) -> impl Future<Output = anyhow::Result<bool>>;

    fn create_scratch_database(&self, name: &str) -> impl Future<Output = anyhow::Result<()>>;

    /// Creates the database that the user has asked for, and shows its credentials.
    fn create_database(&self) -> impl Future<Output = anyhow::Result<()>>;

    /// Closes its sessions first. It need not exist.
    fn delete_database(&self, name: &str) -> impl Future<Output = anyhow::Result<()>>;

    fn connect(&self, name: &str) -> impl Future<Output = anyhow::Result<Client>>;

    /// Returns whether a new session can avoid `error`, which is from a statement or from [`Self::connect`].
    fn is_transient_error(error: &anyhow::Error) -> bool;

    fn create_progress_bar(&self, size: u64) -> anyhow::Result<ProgressBar>;

    fn print_result(&self, text: &str);

    fn print_progress(&self, text: &str);

    /// Prints a line that the next one outdates.
    fn print_status(&self, text: &str);
}

pub struct Import<'a, C> {
    cluster: &'a C,
    database_name: &'a str,
    /// It exists from before the database until that has the import's state, and so marks an empty database as the import's.
    scratch_name: String,
    source: Source,
    follows: bool,
}

impl<'a, C: Cluster> Import<'a, C> {
    pub async fn open(
        cluster: &'a C,
        database_name: &'a str,
        source_uri: &str,
        follows: bool,
    ) -> anyhow::Result<Self> {
        let hash = String::from_iter(
            Sha256::digest(database_name)[..8]
                .iter()
                .map(|byte| format!("{byte:02x}")),
        );
        let source = Source::open(source_uri, database_name).await?;
        Ok(Self {
            cluster,
            database_name,
            scratch_name: format!("import-check-{hash}"),
            source,
            follows,
        })
    }

    fn open_target(&self) -> Target<'a, C> {
        Target::for_rows(self.cluster, self.database_name)
    }

    /// Drops the slot and the publication, and deletes the database if its import is unfinished.
    pub async fn abort(&self) -> anyhow::Result<()> {
        let had_slot = self.source.has_replication_objects().await?;
        self.source.drop_replication_objects().await?;
        if had_slot {
            self.cluster.print_result(&format!(
                "Dropped the replication slot {}.",
                self.source.slot_name
            ));
        }
        let has_database = self.delete_unfinished_database().await?;
        if has_database {
            self.cluster.print_result(&format!(
                "Deleted the unfinished database {}.",
                self.database_name
            ));
        }
        ensure!(
            had_slot || has_database,
            "there is no unfinished import of this source into {}",
            self.database_name
        );
        Ok(())
    }

    /// Returns whether there was one.
    async fn delete_unfinished_database(&self) -> anyhow::Result<bool> {
        let is_unfinished = self.cluster.has_database(self.database_name).await?
            && (self.read_state().await?.is_some() || self.is_abandoned().await?);
        if is_unfinished {
            self.cluster.delete_database(self.database_name).await?;
        }
        self.cluster.delete_database(&self.scratch_name).await?;
        Ok(is_unfinished)
    }

    /// The database exists.
    async fn read_state(&self) -> anyhow::Result<Option<State>> {
        let state = self.open_target().read_state().await?;
        if let Some(state) = &state {
            let has_source = get_entry(state, entry::SOURCE)? == self.source.identity;
            ensure!(
                has_source,
                "{} has an unfinished import of another source",
                self.database_name
            );
        }
        Ok(state)
    }

    /// Returns whether a command was killed between the creation of the database and that of its schema.
    async fn is_abandoned(&self) -> anyhow::Result<bool> {
        let is_empty = async |client: &Client| {
            Ok(client
                .query_typed("SELECT 1 FROM sqlite_schema LIMIT 1", &[])
                .await?
                .is_empty())
        };
        Ok(self.cluster.has_database(&self.scratch_name).await?
            && self.open_target().run_with_retries(is_empty).await?)
    }

    pub async fn run(&self) -> anyhow::Result<()> {
        let (name, has_slot) = (
            self.database_name,
            self.source.has_replication_objects().await?,
        );
        let mut state = None;
        if self.cluster.has_database(name).await? {
            state = self.read_state().await?;
            if state.is_none() && has_slot {
                self.source.drop_replication_objects().await?;
                self.cluster.print_result(&format!(
                    "An earlier run has finished {name}, which lacks any later write of the source."
                ));
                return Ok(());
            }
            ensure!(
                state.is_some() || self.is_abandoned().await?,
                "the database {name} already exists"
            );
        } else if has_slot {
            bail!(
                "the source has the slot of an import into {name}, which does not exist; add --abort to drop that slot"
            );
        }
        let mut interrupts = signal(SignalKind::interrupt())?;
        let state = match state {
            Some(state) if state.contains_key(entry::POSITION) => {
                ensure!(
                    self.follows,
                    "{name} has an unfinished import; add --follow to resume it, or --abort to discard it"
                );
                state
            }
            state => {
                let result = tokio::select! {
                    result = self.copy_database(state) => result,
                    _ = interrupts.recv() => Err(anyhow!("interrupted before the copy had ended")),
                };
                match result {
                    Ok(state) => state,
                    Err(error) => return Err(self.discard_copy(error).await),
                }
            }
        };
        let finishing = async {
            let sequences = match self.follows {
                true => follow_source(self, &state, &mut interrupts).await?,
                false => self.source.read_sequences().await?,
            };
            let script = [sequences, format!("DROP TABLE {}", get_state_table())];
            self.open_target()
                .change_state_table(&script, false)
                .await?;
            self.source.drop_replication_objects().await
        };
        finishing
            .await
            .map_err(|error| self.add_resumption_hint(error))?;
        self.cluster
            .print_result(&format!("Imported {name}, which now accepts writes."));
        Ok(())
    }

    fn add_resumption_hint(&self, error: anyhow::Error) -> anyhow::Error {
        if !self.follows {
            return anyhow!("{error:#}\nTo resume, run the same command again.");
        }
        anyhow!(
            "{error:#}\nThe source keeps its log for the replication slot {}. To resume, remove the cause and run the same command again. \
             To drop the slot and start over, add --abort.",
            self.source.slot_name
        )
    }

    /// A later run needs a new snapshot, so the slot and the rows are of no use.
    async fn discard_copy(&self, error: anyhow::Error) -> anyhow::Error {
        let dropped = self.source.drop_replication_objects().await;
        match self.delete_unfinished_database().await.and(dropped) {
            Ok(()) => anyhow!("{error:#}\nNothing was imported, and the source is unchanged."),
            Err(_) => self.add_resumption_hint(error),
        }
    }

    /// `state` is that of an unfinished copy. Returns the state after a verified one.
    async fn copy_database(&self, state: Option<State>) -> anyhow::Result<State> {
        let source = &self.source;
        source.drop_replication_objects().await?;
        let mut findings = source.list_findings(self.follows).await?;
        let state = match state {
            Some(state)
                if !findings.iter().any(|it| it.is_refusal)
                    && source
                        .check_schema(get_entry(&state, entry::FINGERPRINT)?)
                        .await
                        .is_ok() =>
            {
                self.cluster
                    .print_progress("Starting the unfinished copy again.");
                state
            }
            _ => {
                self.delete_unfinished_database().await?;
                self.create_schema(&mut findings).await?
            }
        };
        self.cluster.delete_database(&self.scratch_name).await?;
        let (fingerprint, tables) = (
            get_entry(&state, entry::FINGERPRINT)?,
            source.list_tables().await?,
        );
        // The snapshot's name is valid while its session is open.
        let (mut slot_session, exporter);
        let (lsn, snapshot_name) = if self.follows {
            slot_session = ReplicationSession::open(&source.address).await?;
            source.check_schema(fingerprint).await?;
            source.create_publication(&tables).await?;
            self.cluster.print_progress(
                "Creating the replication slot, which waits for the source's open transactions.",
            );
            let (lsn, snapshot_name) = slot_session.create_slot(&source.slot_name).await?;
            (Some(lsn), snapshot_name)
        } else {
            exporter = source.address.connect().await?;
            exporter
                .batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")
                .await?;
            (
                None,
                exporter
                    .query_typed_one("SELECT pg_export_snapshot()", &[])
                    .await?
                    .get(0),
            )
        };
        let result = tokio::select! {
            result = copy_tables(self, &tables, &snapshot_name) => result,
            Err(error) = follow::watch_schema(self, fingerprint) => Err(error),
        };
        source.check_schema(fingerprint).await?;
        let (result, mut target) = (result?, self.open_target());
        for table in &tables {
            target
                .run_script(&format!("ANALYZE {}", table.name))
                .await?;
        }
        self.cluster.print_progress(&format!(
            "Copied and verified {} rows of {} tables.",
            result.row_count,
            tables.len()
        ));
        if let Some(lsn) = lsn {
            let oids = Vec::from_iter(result.rewritten_oids.iter().map(u32::to_string)).join(" ");
            let position = Position {
                lsn,
                change_count: 0,
            }
            .to_string();
            target
                .run_script(
                    &(format_entry_update(entry::REWRITTEN_TABLES, &oids)
                        + &format_entry_update(entry::POSITION, &position)),
                )
                .await?;
        }
        self.read_state()
            .await?
            .context("the import's state is missing")
    }

    /// Reports `findings` with those of a trial, and creates the database unless there is a refusal.
    async fn create_schema(&self, findings: &mut Vec<source::Finding>) -> anyhow::Result<State> {
        let fingerprint = self.source.read_fingerprint().await?;
        let definitions = self.source.list_definitions().await?;
        self.cluster
            .create_scratch_database(&self.scratch_name)
            .await?;
        let trial = run_trial(self.cluster, &self.scratch_name, &definitions).await?;
        findings.extend(trial.findings);
        if !findings.is_empty() {
            self.cluster.print_progress(&format_report(findings));
        }
        let refusal_count = findings.iter().filter(|it| it.is_refusal).count();
        ensure!(
            refusal_count == 0,
            "the report has {refusal_count} refusals"
        );
        let entries = [
            (entry::SOURCE, self.source.identity.clone()),
            (entry::FINGERPRINT, fingerprint),
        ];
        let mut script = trial.statements;
        script.push(format_state_creation());
        script.extend(
            entries
                .iter()
                .map(|(name, value)| format_entry_update(name, value)),
        );
        if let Err(error) = self.cluster.create_database().await {
            // Someone else may have created it meanwhile, so it must not count as abandoned.
            self.cluster.delete_database(&self.scratch_name).await?;
            return Err(error);
        }
        let mut target = Target::for_schema(self.cluster, self.database_name);
        target
            .change_state_table(&script, true)
            .await
            .context("cannot create the schema")?;
        Ok(entries
            .into_iter()
            .map(|(name, value)| (name.to_owned(), value))
            .collect())
    }
}
