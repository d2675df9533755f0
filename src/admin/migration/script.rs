//! A migration's SQL file, and the transaction that applies it once to one database.

use anyhow::ensure;
use sha2::{Digest, Sha256};
use tenure_sql::{Statement, classify_statement, split_statements};
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Row};

/// `IMMEDIATE` orders the attempts of concurrent commands. The timeout keeps a client's open transaction from blocking one.
const BEGIN_SQL: &str = "SET lock_timeout = '10s'; BEGIN IMMEDIATE";
const CREATE_SQL: &str = "CREATE TABLE IF NOT EXISTS public._tenure_migrations (
    name text PRIMARY KEY, checksum bytea NOT NULL, applied_at timestamptz NOT NULL DEFAULT now())";
const LOOKUP_SQL: &str = "SELECT checksum FROM public._tenure_migrations WHERE name = $1";
const RECORD_SQL: &str = "INSERT INTO public._tenure_migrations (name, checksum) VALUES ($1, $2)";
const LIST_SQL: &str = "SELECT name, checksum, applied_at::text FROM public._tenure_migrations";
const RESTORE_SQL: &str =
    "INSERT INTO public._tenure_migrations VALUES ($1, $2, $3::timestamptz) ON CONFLICT DO NOTHING";

#[derive(Debug, PartialEq, Eq)]
pub enum Outcome {
    Applied,
    AlreadyApplied,
    Failed(String),
}

pub struct Script {
    pub name: String,
    sql: String,
    checksum: Vec<u8>,
}

impl Script {
    /// A `BEGIN` and a `COMMIT` may enclose `text`.
    pub fn parse(name: String, text: &str) -> anyhow::Result<Self> {
        let mut statements = Vec::from_iter(split_statements(text.trim_start_matches('\u{feff}')));
        if let [first, inner @ .., last] = &statements[..]
            && matches!(classify_statement(first), Ok(Statement::Begin { .. }))
            && matches!(classify_statement(last), Ok(Statement::Commit { .. }))
        {
            statements = inner.to_vec();
        }
        ensure!(!statements.is_empty(), "the file has no statement");
        for statement in &statements {
            ensure!(
                !matches!(
                    classify_statement(statement),
                    Ok(Statement::CopyIn(_) | Statement::CopyOut(_))
                ),
                "a migration cannot contain {statement:?}; use INSERT to add rows"
            );
            ensure!(
                !matches!(
                    classify_statement(statement),
                    Ok(Statement::Begin { .. }
                        | Statement::Commit { .. }
                        | Statement::Rollback { .. })
                ),
                "a migration runs as one transaction, so it cannot contain {statement:?}; split the file there"
            );
        }
        // A statement may end with a line comment.
        let sql = statements.join("\n;\n");
        let checksum = Sha256::digest(sql.replace("\r\n", "\n")).to_vec();
        Ok(Self {
            name,
            sql,
            checksum,
        })
    }

    /// The record commits with the statements, so repeating this after any error is safe. Closing `client` rolls back
    /// whatever was not committed.
    pub async fn apply_once(&self, client: Client) -> Result<Outcome, tokio_postgres::Error> {
        client.batch_execute(BEGIN_SQL).await?;
        if let Some(row) = self.find_record(&client).await? {
            return Ok(match row.try_get::<_, &[u8]>(0)? == self.checksum {
                true => Outcome::AlreadyApplied,
                false => Outcome::Failed(format!(
                    "other statements were applied as {:?}; pass another --name",
                    self.name
                )),
            });
        }
        client
            .query_typed(
                RECORD_SQL,
                &[(&self.name, Type::TEXT), (&self.checksum, Type::BYTEA)],
            )
            .await?;
        let records = client.query_typed(LIST_SQL, &[]).await?;
        client.batch_execute(&self.sql).await?;
        // A file that empties or drops every table must not make it and its predecessors run again.
        if self.find_record(&client).await?.is_none() {
            restore_records(&client, &records).await?;
        }
        client.batch_execute("COMMIT").await?;
        Ok(Outcome::Applied)
    }

    /// Creates the table of records if it is missing.
    async fn find_record(&self, client: &Client) -> Result<Option<Row>, tokio_postgres::Error> {
        client.batch_execute(CREATE_SQL).await?;
        let rows = client
            .query_typed(LOOKUP_SQL, &[(&self.name, Type::TEXT)])
            .await;
        Ok(rows?.pop())
    }
}

async fn restore_records(client: &Client, records: &[Row]) -> Result<(), tokio_postgres::Error> {
    for record in records {
        let (name, checksum, time): (&str, &[u8], &str) =
            (record.try_get(0)?, record.try_get(1)?, record.try_get(2)?);
        client
            .query_typed(
                RESTORE_SQL,
                &[
                    (&name, Type::TEXT),
                    (&checksum, Type::BYTEA),
                    (&time, Type::TEXT),
                ],
            )
            .await?;
    }
    Ok(())
}
