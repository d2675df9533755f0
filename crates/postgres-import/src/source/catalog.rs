//! Reads the source's schema from its system catalog.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use tenure_sql_core::quoting::quote_string;
use tokio_postgres::types::Type;
use tokio_postgres::{Row, SimpleQueryMessage};

use super::Source;

const MAX_LISTED_CHANGE_COUNT: usize = 10;

pub struct Column {
    pub name: String,
    pub is_generated: bool,
    /// It is part of the unique key by which a change finds its row.
    pub is_key: bool,
    /// Two of its values are equal only if their texts are.
    pub has_exact_equality: bool,
}

pub struct Table {
    pub oid: u32,
    /// Qualified and quoted.
    pub name: String,
    pub size: u64,
    /// No slot gets the changes of a materialized view.
    pub is_materialized: bool,
    pub columns: Vec<Column>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DefinitionKind {
    Required,
    Routine,
    /// The import goes on without it if Tenure refuses it.
    Optional,
    /// Tests one column of a table that Tenure has refused.
    Probe,
}

pub struct Definition {
    pub kind: DefinitionKind,
    /// As in `table public.orders`.
    pub label: String,
    /// The label of the definition that this one is a part of.
    pub parent: Option<String>,
    pub statement: String,
}

pub struct Finding {
    pub is_refusal: bool,
    pub label: String,
    pub reason: String,
}

impl Source {
    async fn query_objects(&self, query: &str) -> anyhow::Result<Vec<Row>> {
        let rows = self
            .client
            .query_typed(&add_common_tables(query), &[])
            .await;
        rows.context("cannot read the source's catalog")
    }

    /// `query` has one column.
    pub(super) async fn list_objects(&self, query: &str) -> anyhow::Result<Vec<String>> {
        Ok(self
            .query_objects(query)
            .await?
            .iter()
            .map(|row| row.get(0))
            .collect())
    }

    /// Returns a line for each object, with the hash of its definition and its label.
    pub async fn read_fingerprint(&self) -> anyhow::Result<String> {
        Ok(self
            .list_objects(include_str!("fingerprint.sql"))
            .await?
            .join("\n"))
    }

    /// Fails unless the schema has `expected_fingerprint`.
    pub async fn check_schema(&self, expected_fingerprint: &str) -> anyhow::Result<()> {
        let fingerprint = self.read_fingerprint().await?;
        let [expected, actual] =
            [expected_fingerprint, &fingerprint].map(|it| BTreeSet::from_iter(it.lines()));
        let lines = expected.symmetric_difference(&actual);
        let labels =
            BTreeSet::from_iter(lines.map(|line| line.split_once(' ').map_or(*line, |it| it.1)));
        let labels = Vec::from_iter(labels.into_iter().take(MAX_LISTED_CHANGE_COUNT));
        ensure!(
            labels.is_empty(),
            "the source's schema has changed: {}",
            labels.join(", ")
        );
        Ok(())
    }

    pub async fn list_findings(&self, follows: bool) -> anyhow::Result<Vec<Finding>> {
        let query = add_common_tables(include_str!("findings.sql"));
        let rows = self
            .client
            .query_typed(&query, &[(&follows, Type::BOOL)])
            .await?;
        let to_finding = |row: &Row| Finding {
            is_refusal: row.get(0),
            label: row.get(1),
            reason: row.get(2),
        };
        Ok(rows.iter().map(to_finding).collect())
    }

    pub async fn list_definitions(&self) -> anyhow::Result<Vec<Definition>> {
        let to_definition = |row: &Row| {
            let kind = match row.get(0) {
                "required" => DefinitionKind::Required,
                "routine" => DefinitionKind::Routine,
                "optional" => DefinitionKind::Optional,
                "probe" => DefinitionKind::Probe,
                kind => bail!("a definition has the unknown kind {kind:?}"),
            };
            let statement = row
                .try_get(3)
                .context("the source's schema has changed while it was read")?;
            Ok(Definition {
                kind,
                label: row.get(1),
                parent: row.get(2),
                statement,
            })
        };
        self.query_objects(include_str!("definitions.sql"))
            .await?
            .iter()
            .map(to_definition)
            .collect()
    }

    /// Returns the smallest table first.
    pub async fn list_tables(&self) -> anyhow::Result<Vec<Table>> {
        let rows = self.query_objects(include_str!("tables.sql")).await?;
        let to_column = |row: &Row| Column {
            name: row.get(3),
            is_generated: row.get(4),
            is_key: row.get(5),
            has_exact_equality: row.get(6),
        };
        let to_table = |rows: &[Row]| Table {
            oid: rows[0].get(0),
            name: rows[0].get(1),
            size: rows[0].get::<_, Option<i64>>(2).unwrap_or(0).unsigned_abs(),
            is_materialized: rows[0].get(7),
            columns: rows.iter().map(to_column).collect(),
        };
        Ok(rows
            .chunk_by(|a, b| a.get::<_, u32>(0) == b.get::<_, u32>(0))
            .map(to_table)
            .collect())
    }

    /// Returns a script that gives each sequence the state that it has at the source.
    pub async fn read_sequences(&self) -> anyhow::Result<String> {
        let names = self
            .list_objects("SELECT name FROM relations WHERE relkind = 'S' ORDER BY oid")
            .await?;
        let queries = names.iter().map(|name| {
            let call = "'SELECT setval(%L, %s, %s);'";
            format!(
                "SELECT format({call}, {}, last_value, is_called::text) FROM {name};",
                quote_string(name)
            )
        });
        let messages = self
            .client
            .simple_query(&String::from_iter(queries))
            .await?;
        let statements = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.get(0),
            _ => None,
        });
        Ok(statements.collect())
    }
}

fn add_common_tables(query: &str) -> String {
    [include_str!("objects.sql"), query].concat()
}
