//! Turns replicated changes into statements, and runs them.

use std::collections::HashMap;
use std::error::Error;
use std::fmt::Write;

use anyhow::{Context, bail, ensure};
use bytes::BytesMut;
use tenure_sql_core::quoting::{quote_name, quote_string};
use tokio_postgres::types::{Format, IsNull, Kind, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::pgoutput::{Change, Value};
use crate::source::{Column, Table};

/// A larger value is a parameter, since the limit on a statement's text is below that on a row.
const MAX_LITERAL_SIZE: usize = 8 << 10;

/// A value in text format, whose type the server infers.
#[derive(Debug)]
struct Parameter(String);

impl ToSql for Parameter {
    fn to_sql(
        &self,
        _: &Type,
        output: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        output.extend_from_slice(self.0.as_bytes());
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

#[derive(Default)]
pub struct Statement<'a> {
    sql: String,
    parameters: Vec<Parameter>,
    /// Present if it must change exactly one row of this table.
    checked_table: Option<&'a Table>,
}

impl Statement<'_> {
    pub fn get_size(&self) -> usize {
        self.sql.len() + self.parameters.iter().map(|it| it.0.len()).sum::<usize>()
    }

    fn push_value(&mut self, value: Value<'_>) -> anyhow::Result<()> {
        match value {
            Value::Null => self.sql.push_str("NULL"),
            Value::Text(text) if text.len() <= MAX_LITERAL_SIZE => {
                self.sql.push_str(&quote_string(text))
            }
            Value::Text(text) => {
                self.parameters.push(Parameter(text.into()));
                write!(self.sql, "${}", self.parameters.len())?;
            }
            Value::Unchanged => bail!("the source has omitted a value of a key or of a new row"),
        }
        Ok(())
    }

    fn check_row_count(&self, row_count: u64) -> anyhow::Result<()> {
        match self.checked_table {
            Some(table) if row_count != 1 => bail!(
                "a change of {} has found {row_count} rows instead of 1",
                table.name
            ),
            _ => Ok(()),
        }
    }
}

/// Sends consecutive statements without parameters as one script.
pub async fn run_statements(client: &Client, statements: &[Statement<'_>]) -> anyhow::Result<()> {
    let unspecified_type = Type::new(String::new(), 0, Kind::Pseudo, String::new());
    for group in statements.chunk_by(|a, b| a.parameters.is_empty() && b.parameters.is_empty()) {
        if let [statement] = group
            && !statement.parameters.is_empty()
        {
            let parameters = statement
                .parameters
                .iter()
                .map(|it| (it as _, unspecified_type.clone()));
            statement.check_row_count(
                client
                    .execute_typed(&statement.sql, &Vec::from_iter(parameters))
                    .await?,
            )?;
            continue;
        }
        let messages = client
            .simple_query(&String::from_iter(
                group.iter().flat_map(|it| [&it.sql, ";"]),
            ))
            .await?;
        ensure!(
            messages.len() == group.len(),
            "{} statements have returned {} results",
            group.len(),
            messages.len()
        );
        for (statement, message) in group.iter().zip(messages) {
            let SimpleQueryMessage::CommandComplete(row_count) = message else {
                bail!("a change has returned rows");
            };
            statement.check_row_count(row_count)?;
        }
    }
    Ok(())
}

/// A column that Tenure stores as it is sent.
struct Field<'a> {
    column: &'a Column,
    quoted_name: String,
    /// Of its value in a row of the stream.
    index: usize,
}

struct Relation<'a> {
    table: &'a Table,
    fields: Vec<Field<'a>>,
    value_count: usize,
}

pub struct Translator<'a> {
    tables: HashMap<u32, &'a Table>,
    /// The copies of these lack rows until the stream's `TRUNCATE`.
    rewritten_oids: Vec<u32>,
    relations: HashMap<u32, Relation<'a>>,
}

impl<'a> Translator<'a> {
    pub fn new(tables: &'a [Table], rewritten_oids: Vec<u32>) -> Self {
        Self {
            tables: tables.iter().map(|it| (it.oid, it)).collect(),
            rewritten_oids,
            relations: HashMap::new(),
        }
    }

    /// Ignores an added column. No import finishes unless the source has dropped that again.
    pub fn set_columns(&mut self, table_oid: u32, column_names: &[&str]) -> anyhow::Result<()> {
        let table = *self
            .tables
            .get(&table_oid)
            .context("the source has published another table")?;
        let create_field = |column: &'a Column| {
            let index = column_names.iter().position(|name| *name == column.name);
            let index = index.with_context(|| {
                format!(
                    "the source's schema has changed: {} lacks the column {}",
                    table.name, column.name
                )
            })?;
            Ok(Field {
                column,
                quoted_name: quote_name(&column.name),
                index,
            })
        };
        let fields = table
            .columns
            .iter()
            .filter(|it| !it.is_generated)
            .map(create_field)
            .collect::<anyhow::Result<_>>()?;
        self.relations.insert(
            table_oid,
            Relation {
                table,
                fields,
                value_count: column_names.len(),
            },
        );
        Ok(())
    }

    fn get_relation(&self, table_oid: u32, rows: &[&[Value<'_>]]) -> anyhow::Result<&Relation<'a>> {
        let relation = self
            .relations
            .get(&table_oid)
            .filter(|it| rows.iter().all(|row| row.len() == it.value_count));
        relation.with_context(|| {
            format!("a change does not match the description of the table with the OID {table_oid}")
        })
    }

    /// Returns `None` for an update that changes no value.
    pub fn translate_change(&self, change: &Change<'_>) -> anyhow::Result<Option<Statement<'a>>> {
        let mut statement = Statement::default();
        let relation = match change {
            Change::Insert { table_oid, new } => {
                let relation = self.get_relation(*table_oid, &[new])?;
                relation.write_insert(&mut statement, new)?;
                relation
            }
            Change::Update {
                table_oid,
                old,
                new,
            } => {
                let relation =
                    self.get_relation(*table_oid, &[new, old.as_ref().unwrap_or(new)])?;
                relation.write_update(&mut statement, old.as_ref().unwrap_or(new), new)?;
                relation
            }
            Change::Delete { table_oid, old } => {
                let relation = self.get_relation(*table_oid, &[old])?;
                write!(statement.sql, "DELETE FROM {}", relation.table.name)?;
                relation.write_condition(&mut statement, old)?;
                relation
            }
            Change::Truncate { table_oids } => {
                let names = table_oids
                    .iter()
                    .map(|oid| Ok(&*self.get_relation(*oid, &[])?.table.name));
                statement.sql = format!(
                    "TRUNCATE {}",
                    names.collect::<anyhow::Result<Vec<_>>>()?.join(", ")
                );
                return Ok(Some(statement));
            }
        };
        statement.checked_table =
            Some(relation.table).filter(|it| !self.rewritten_oids.contains(&it.oid));
        Ok(Some(statement).filter(|it| !it.sql.is_empty()))
    }
}

impl Relation<'_> {
    fn write_insert(&self, statement: &mut Statement<'_>, row: &[Value<'_>]) -> anyhow::Result<()> {
        let names = Vec::from_iter(self.fields.iter().map(|it| &*it.quoted_name));
        write!(
            statement.sql,
            "INSERT INTO {} ({}) VALUES ",
            self.table.name,
            names.join(", ")
        )?;
        for (index, field) in self.fields.iter().enumerate() {
            statement.sql.push_str(if index == 0 { "(" } else { ", " });
            statement.push_value(row[field.index])?;
        }
        statement.sql.push(')');
        Ok(())
    }

    /// Only the key of `old` is known to be present.
    fn write_update(
        &self,
        statement: &mut Statement<'_>,
        old: &[Value<'_>],
        new: &[Value<'_>],
    ) -> anyhow::Result<()> {
        let is_kept = |it: &Field<'_>| {
            new[it.index] == Value::Unchanged || it.column.is_key && new[it.index] == old[it.index]
        };
        for field in self.fields.iter().filter(|it| !is_kept(it)) {
            match statement.sql.is_empty() {
                true => write!(
                    statement.sql,
                    "UPDATE {} SET {} = ",
                    self.table.name, field.quoted_name
                )?,
                false => write!(statement.sql, ", {} = ", field.quoted_name)?,
            }
            statement.push_value(new[field.index])?;
        }
        if statement.sql.is_empty() {
            return Ok(());
        }
        self.write_condition(statement, old)
    }

    /// Without a key, it selects one of the rows whose values all have the same text.
    fn write_condition(
        &self,
        statement: &mut Statement<'_>,
        row: &[Value<'_>],
    ) -> anyhow::Result<()> {
        let has_key = self.fields.iter().any(|it| it.column.is_key);
        if !has_key {
            write!(
                statement.sql,
                " WHERE ctid = (SELECT ctid FROM {}",
                self.table.name
            )?;
        }
        for (index, field) in self
            .fields
            .iter()
            .filter(|it| it.column.is_key || !has_key)
            .enumerate()
        {
            let (name, value) = (&field.quoted_name, row[field.index]);
            statement
                .sql
                .push_str(if index == 0 { " WHERE " } else { " AND " });
            // Without the cast, `IS NULL` would also match a composite value whose fields are all NULL.
            match value {
                Value::Null if field.column.has_exact_equality => {
                    write!(statement.sql, "{name} IS ")?
                }
                Value::Null => write!(statement.sql, "{name}::text IS ")?,
                _ if has_key || field.column.has_exact_equality => {
                    write!(statement.sql, "{name} = ")?
                }
                _ => write!(
                    statement.sql,
                    "{name}::text IS NOT NULL AND concat({name}) = "
                )?,
            }
            statement.push_value(value)?;
        }
        if !has_key {
            statement.sql.push_str(" LIMIT 1)");
        }
        Ok(())
    }
}
