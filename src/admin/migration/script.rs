//! A migration's SQL file, and the transaction that applies it once to one database.

use anyhow::ensure;
use sha2::{Digest, Sha256};
use tenure_sql::{Statement, classify_statement, split_statements};
use tokio_postgres::Client;
use tokio_postgres::types::Type;

/// `IMMEDIATE` orders the attempts of concurrent commands. The timeout keeps a client's open transaction from blocking one.
const BEGIN_SQL: &str = "SET lock_timeout = '10s'; BEGIN IMMEDIATE; CREATE TABLE IF NOT EXISTS public._tenure_migrations (
    name text PRIMARY KEY, checksum bytea NOT NULL, applied_at timestamptz NOT NULL DEFAULT now())";
const LOOKUP_SQL: &str = "SELECT checksum FROM public._tenure_migrations WHERE name = $1";
const RECORD_SQL: &str = "INSERT INTO public._tenure_migrations (name, checksum) VALUES ($1, $2)";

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
        let rows = client
            .query_typed(LOOKUP_SQL, &[(&self.name, Type::TEXT)])
            .await?;
        if let Some(row) = rows.first() {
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
        client.batch_execute(&self.sql).await?;
        client.batch_execute("COMMIT").await?;
        Ok(Outcome::Applied)
    }
}
