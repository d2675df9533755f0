//! Sessions on the new database, which outlast the loss of its writer or of a gateway.
//!
//! The import's state is in a table of that database, so it commits together with the rows that it describes.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tenure_sql_core::quoting::{quote_name, quote_string};
use tenure_sql_core::session_state::IMPORT_TABLE_NAME;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::Cluster;

const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The names of the state's entries are a stored format. Each table also has one, by its OID at the source.
pub mod entry {
    pub const SOURCE: &str = "source";
    pub const FINGERPRINT: &str = "fingerprint";
    /// The position in the stream. It exists once the copy is verified.
    pub const POSITION: &str = "position";
    /// The OIDs of the tables that the source may have truncated between the snapshot and their copy.
    pub const REWRITTEN_TABLES: &str = "rewritten tables";
}

pub type State = HashMap<String, String>;

pub fn get_state_table() -> String {
    format!("public.{}", quote_name(IMPORT_TABLE_NAME))
}

pub fn format_state_creation() -> String {
    format!(
        "CREATE TABLE {} (name text PRIMARY KEY, value text NOT NULL);",
        get_state_table()
    )
}

pub fn format_entry_update(name: &str, value: &str) -> String {
    let (table, name, value) = (get_state_table(), quote_string(name), quote_string(value));
    format!(
        "INSERT INTO {table} VALUES ({name}, {value}) ON CONFLICT (name) DO UPDATE SET value = excluded.value;"
    )
}

pub struct Target<'a, C> {
    cluster: &'a C,
    database_name: &'a str,
    setup_statements: &'static [&'static str],
    client: Option<Client>,
}

impl<'a, C: Cluster> Target<'a, C> {
    /// Its sessions check references, so that a definition cannot name a table that does not exist yet.
    pub fn for_schema(cluster: &'a C, database_name: &'a str) -> Self {
        let setup_statements = &["PRAGMA import_mode = ON", "SET check_function_bodies = off"];
        Self {
            cluster,
            database_name,
            setup_statements,
            client: None,
        }
    }

    /// The source has already run the triggers, and the checks and actions of foreign keys.
    pub fn for_rows(cluster: &'a C, database_name: &'a str) -> Self {
        let setup_statements = &["PRAGMA import_mode = ON", "PRAGMA foreign_keys = OFF"];
        Self {
            cluster,
            database_name,
            setup_statements,
            client: None,
        }
    }

    /// Repeats `work` in a new session after each transient error, so it must be idempotent.
    pub async fn run_with_retries<T>(
        &mut self,
        work: impl AsyncFn(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let mut first_failure_time = None;
        loop {
            let error = match self.take_client().await {
                Ok(client) => match work(&client).await {
                    Ok(result) => {
                        self.client = Some(client);
                        return Ok(result);
                    }
                    Err(error) if error.is::<tokio_postgres::Error>() => error,
                    Err(error) => return Err(error),
                },
                Err(error) => error,
            };
            if !C::is_transient_error(&error)
                || first_failure_time
                    .get_or_insert_with(Instant::now)
                    .elapsed()
                    > RETRY_TIMEOUT
            {
                return Err(error);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn take_client(&mut self) -> anyhow::Result<Client> {
        if let Some(client) = self.client.take() {
            return Ok(client);
        }
        let client = self.cluster.connect(self.database_name).await?;
        for statement in self.setup_statements {
            client.batch_execute(statement).await?;
        }
        Ok(client)
    }

    /// `script` must be idempotent.
    pub async fn run_script(&mut self, script: &str) -> anyhow::Result<()> {
        self.run_with_retries(async |client| Ok(client.batch_execute(script).await?))
            .await
    }

    /// Returns `None` unless the database has an unfinished import.
    pub async fn read_state(&mut self) -> anyhow::Result<Option<State>> {
        self.run_with_retries(read_state).await
    }

    /// Commits `script` exactly once. It creates the state if `creates_state`, and otherwise drops it.
    pub async fn change_state_table(
        &mut self,
        script: &[String],
        creates_state: bool,
    ) -> anyhow::Result<()> {
        self.run_with_retries(async |client| {
            client.batch_execute("BEGIN IMMEDIATE").await?;
            if has_state_table(client).await? != creates_state {
                for statement in script {
                    client.batch_execute(statement).await?;
                }
            }
            Ok(client.batch_execute("COMMIT").await?)
        })
        .await
    }

    /// Commits `work` exactly once, together with the change of the entry `name` from `old_value` to `new_value`.
    pub async fn commit_once(
        &mut self,
        name: &str,
        (old_value, new_value): (&str, &str),
        work: impl AsyncFn(&Client) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        // The lock waits for an earlier attempt whose outcome is unknown.
        let start = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT value FROM {} WHERE name = {} FOR UPDATE",
            get_state_table(),
            quote_string(name)
        );
        self.run_with_retries(async |client| {
            let messages = client.simple_query(&start).await?;
            let value = messages.iter().find_map(|message| match message {
                SimpleQueryMessage::Row(row) => row.get(0),
                _ => None,
            });
            if value == Some(new_value) {
                return Ok(client.batch_execute("ROLLBACK").await?);
            }
            ensure!(
                value == Some(old_value),
                "the import's entry {name:?} is {value:?} instead of {old_value:?}"
            );
            work(client).await?;
            Ok(client
                .batch_execute(&(format_entry_update(name, new_value) + "COMMIT"))
                .await?)
        })
        .await
    }
}

async fn has_state_table(client: &Client) -> anyhow::Result<bool> {
    let query = "SELECT to_regclass($1) IS NOT NULL";
    Ok(client
        .query_typed_one(query, &[(&get_state_table(), Type::TEXT)])
        .await?
        .get(0))
}

async fn read_state(client: &Client) -> anyhow::Result<Option<State>> {
    // The lock waits for the last commit of a killed command.
    match client
        .query_typed(
            &format!("SELECT name, value FROM {} FOR UPDATE", get_state_table()),
            &[],
        )
        .await
    {
        Err(error) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => Ok(None),
        result => Ok(Some(
            result?.iter().map(|row| (row.get(0), row.get(1))).collect(),
        )),
    }
}

pub fn get_entry<'a>(state: &'a State, name: &str) -> anyhow::Result<&'a str> {
    Ok(state
        .get(name)
        .with_context(|| format!("the import's state lacks the entry {name:?}"))?)
}
