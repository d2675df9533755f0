//! The PostgreSQL database, and the slot and publication that an import keeps there.

mod address;
mod catalog;
mod handshake;
mod replication;
mod tls;

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use sha2::{Digest, Sha256};
use tokio_postgres::Client;
use tokio_postgres::types::{FromSqlOwned, PgLsn, Type};

pub use self::address::{Address, is_postgres_uri};
pub use self::catalog::{Column, Definition, DefinitionKind, Finding, Table};
pub use self::replication::{Receiver, ReplicationSession};

const MIN_VERSION_NUMBER: i32 = 140000;
const GENERATED_COLUMN_VERSION_NUMBER: i32 = 180000;
/// The sessions of a killed command hold its lock and its slot for a moment.
const RELEASE_ATTEMPT_COUNT: u32 = 100;
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Source {
    pub address: Address,
    /// Holds an advisory lock, so that one command at a time works on an import.
    pub client: Client,
    /// Names the server and the database.
    pub identity: String,
    /// Also the name of the publication.
    pub slot_name: String,
    version_number: i32,
}

impl Source {
    pub async fn open(uri: &str, database_name: &str) -> anyhow::Result<Self> {
        let address = Address::parse(uri).context("the source's URI is invalid")?;
        let client = address.connect().await?;
        let query =
            "SELECT current_setting('server_version_num')::int, system_identifier || '/' || oid
            FROM pg_control_system(), pg_database WHERE datname = current_database()";
        let row = client.query_typed_one(query, &[]).await?;
        let (version_number, identity): (i32, String) = (row.get(0), row.get(1));
        ensure!(
            version_number >= MIN_VERSION_NUMBER,
            "the source must run PostgreSQL 14 or later"
        );
        let hash = Sha256::digest(format!("{identity}/{database_name}"));
        let key = hash[..8]
            .iter()
            .fold(0, |key, byte| key << 8 | i64::from(*byte));
        let source = Self {
            address,
            client,
            identity,
            slot_name: format!("tenure_import_{key:016x}"),
            version_number,
        };
        let is_locked = source
            .wait_until_true(&format!("SELECT pg_try_advisory_lock('{key}'::int8)"))
            .await?;
        ensure!(
            is_locked,
            "another command is importing this source into {database_name}; stop it first"
        );
        Ok(source)
    }

    async fn query_value<T: FromSqlOwned>(&self, query: &str) -> anyhow::Result<T> {
        Ok(self.client.query_typed_one(query, &[]).await?.try_get(0)?)
    }

    async fn wait_until_true(&self, query: &str) -> anyhow::Result<bool> {
        for _ in 0..RELEASE_ATTEMPT_COUNT {
            if self.query_value(query).await? {
                return Ok(true);
            }
            tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
        }
        Ok(false)
    }

    fn format_slot_query(&self, columns: &str) -> String {
        format!(
            "SELECT {columns} FROM pg_replication_slots WHERE slot_name = '{}'",
            self.slot_name
        )
    }

    /// Returns whether the slot or the publication exists.
    pub async fn has_replication_objects(&self) -> anyhow::Result<bool> {
        let (slot, name) = (self.format_slot_query(""), &self.slot_name);
        self.query_value(&format!(
            "SELECT EXISTS ({slot}) OR '{name}' IN (SELECT pubname FROM pg_publication)"
        ))
        .await
    }

    /// It lists its tables. `FOR ALL TABLES` would make the updates of a later table without a key fail.
    pub async fn create_publication(&self, tables: &[Table]) -> anyhow::Result<()> {
        let mut statement = format!("CREATE PUBLICATION {}", self.slot_name);
        for (index, table) in tables.iter().filter(|it| !it.is_materialized).enumerate() {
            statement.extend([
                if index == 0 {
                    " FOR TABLE ONLY "
                } else {
                    ", ONLY "
                },
                &table.name,
            ]);
        }
        // Without it, an update of a table with such a column fails under `REPLICA IDENTITY FULL`.
        if self.version_number >= GENERATED_COLUMN_VERSION_NUMBER {
            statement.push_str(" WITH (publish_generated_columns = stored)");
        }
        self.client
            .batch_execute(&statement)
            .await
            .context("cannot create the publication")
    }

    /// Fails unless every table is published. One that has lost its replica identity is removed first, since PostgreSQL
    /// refuses its updates while it is published.
    pub async fn check_publication(&self) -> anyhow::Result<()> {
        let members = format!(
            "SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = '{}'",
            self.slot_name
        );
        let names = self
            .list_objects(&format!(
                "SELECT name FROM tables_without_identity WHERE oid IN ({members})"
            ))
            .await?;
        if !names.is_empty() {
            let names = names.join(", ");
            self.client
                .batch_execute(&format!(
                    "ALTER PUBLICATION {} DROP TABLE {names}",
                    self.slot_name
                ))
                .await?;
            bail!(
                "the source's schema has changed: {names} has lost its replica identity, and is no longer published"
            );
        }
        // A table was not always published if its entry and the publication have different last writers.
        let names = self
            .list_objects(&format!(
                "SELECT name FROM relations WHERE relkind = 'r' AND oid NOT IN ({members} AND pg_publication_rel.xmin = p.xmin)"
            ))
            .await?;
        ensure!(
            names.is_empty(),
            "the source's schema has changed: {} is not published, or has not always been",
            names.join(", ")
        );
        Ok(())
    }

    /// Ends the session that uses the slot, which only an earlier stream of this import can be.
    async fn release_slot(&self) -> anyhow::Result<()> {
        let users = self.format_slot_query("count(pg_terminate_backend(active_pid)) = 0");
        ensure!(
            self.wait_until_true(&users).await?,
            "the replication slot {} is in use",
            self.slot_name
        );
        Ok(())
    }

    pub async fn open_stream(&self, lsn: u64) -> anyhow::Result<ReplicationSession> {
        let slot = self
            .client
            .query_typed_opt(&self.format_slot_query("confirmed_flush_lsn"), &[])
            .await?;
        let confirmed_lsn = slot.and_then(|row| row.get::<_, Option<PgLsn>>(0));
        // The server would silently start at the slot's own position.
        ensure!(
            confirmed_lsn.is_some_and(|it| u64::from(it) <= lsn),
            "the replication slot {} is missing, or lacks the changes since {}",
            self.slot_name,
            PgLsn::from(lsn)
        );
        self.release_slot().await?;
        let mut session = ReplicationSession::open(&self.address).await?;
        session.start_stream(&self.slot_name, lsn).await?;
        Ok(session)
    }

    pub async fn drop_replication_objects(&self) -> anyhow::Result<()> {
        if self.has_replication_objects().await? {
            self.release_slot().await?;
            self.client
                .batch_execute(&self.format_slot_query("pg_drop_replication_slot(slot_name)"))
                .await?;
            self.client
                .batch_execute(&format!("DROP PUBLICATION IF EXISTS {}", self.slot_name))
                .await?;
        }
        Ok(())
    }

    /// Commits a transaction that has only a message for the stream. That also flushes all earlier commits.
    pub async fn emit_message(&self, content: &str) -> anyhow::Result<()> {
        let query = "SELECT pg_logical_emit_message(true, $1, $2)";
        self.client
            .query_typed(
                query,
                &[(&self.slot_name, Type::TEXT), (&content, Type::TEXT)],
            )
            .await?;
        Ok(())
    }

    /// Returns whether a transaction that has written to this database is still open or prepared.
    pub async fn has_open_write(&self) -> anyhow::Result<bool> {
        // A restricted user sees no `backend_type` of other users' sessions, but autovacuum has no user.
        self.query_value(
            "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND backend_xid IS NOT NULL AND usesysid IS NOT NULL)
                OR EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database())",
        )
        .await
    }

    /// A dropped client would keep its locks until its `COPY` has ended.
    pub async fn terminate_sessions(&self, process_ids: &[i32]) -> anyhow::Result<()> {
        let query = "SELECT pg_terminate_backend(unnest($1))";
        self.client
            .query_typed(query, &[(&process_ids, Type::INT4_ARRAY)])
            .await?;
        Ok(())
    }

    /// Returns a table for which a statement has waited for half a second, if one of `process_ids` has locked it.
    pub async fn find_awaited_table(&self, process_ids: &[i32]) -> anyhow::Result<Option<String>> {
        let query = "SELECT relation::regclass::text FROM pg_locks WHERE NOT granted AND relation IS NOT NULL
            AND waitstart < clock_timestamp() - interval '500 ms' AND pg_blocking_pids(pid) && $1 LIMIT 1";
        let row = self
            .client
            .query_typed_opt(query, &[(&process_ids, Type::INT4_ARRAY)])
            .await?;
        Ok(row.map(|row| row.get(0)))
    }
}
