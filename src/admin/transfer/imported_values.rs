//! Brings the values of an imported table into the stored forms of their columns' types.
//!
//! Queries compare stored forms, so they would not find `2024-05-06T07:08:09Z` in a timestamp column.

use anyhow::{Context, anyhow, bail};
use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;
use rusqlite::types::{Value as SqliteValue, ValueRef};
use tenure_engine::{convert_result, convert_value};
use tenure_sql::Value;
use tenure_sql::portable::{TypedColumn, TypedTable, convert_imported_value, find_stale_literal};

use super::schema_edit::{SchemaObject, quote_name};

pub struct TableConversion {
    table_name: String,
    /// The SQL expression that describes a row.
    row_label: String,
    /// The columns that have a value in another form.
    columns: Vec<TypedColumn>,
}

impl TableConversion {
    /// Converts the defaults in the definition of `object`. Returns `None` if no row needs a change.
    pub fn plan(
        connection: &Connection,
        object: &mut SchemaObject,
    ) -> anyhow::Result<Option<Self>> {
        let table = TypedTable::parse(&object.sql)
            .map_err(|error| anyhow!("{object}: {}", error.message))?;
        let Some(mut table) = table else {
            return Ok(None);
        };
        let mut conversion = Self {
            table_name: object.name.clone(),
            row_label: table.render_row_label(),
            columns: table.list_columns(),
        };
        for column in &conversion.columns {
            // A default that fails here also fails in an `INSERT`, and so stores nothing.
            let evaluate = |sql| {
                connection
                    .query_row(&format!("SELECT {sql}"), [], |row| {
                        row.get::<_, SqliteValue>(0)
                    })
                    .ok()
            };
            if let Some(value) = column.default_sql.as_ref().and_then(evaluate)
                && let Some(stored_value) = convert_stored_value((&value).into(), column)
                    .with_context(|| conversion.describe_value(column, "default"))?
            {
                table.convert_default(&column.name, &stored_value);
                object.sql = table.render_definition();
            }
        }
        let mut flags = conversion.find_changed_columns(connection)?.into_iter();
        conversion.columns.retain(|_| flags.next() == Some(true));
        Ok((!conversion.columns.is_empty()).then_some(conversion))
    }

    /// Returns whether each column has a value to convert.
    fn find_changed_columns(&self, connection: &Connection) -> anyhow::Result<Vec<bool>> {
        let mut flags = vec![false; self.columns.len()];
        if flags.is_empty() {
            return Ok(flags);
        }
        let names = Vec::from_iter(self.columns.iter().map(|column| quote_name(&column.name)));
        let table = quote_name(&self.table_name);
        let mut statement = connection.prepare(&format!(
            "SELECT {}, {} FROM {table}",
            names.join(", "),
            self.row_label
        ))?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            for (index, column) in self.columns.iter().enumerate() {
                let describe = || {
                    self.describe_value(
                        column,
                        &row.get::<_, String>(names.len()).unwrap_or_default(),
                    )
                };
                flags[index] |= convert_stored_value(row.get_ref(index)?, column)
                    .with_context(describe)?
                    .is_some();
            }
        }
        Ok(flags)
    }

    fn describe_value(&self, column: &TypedColumn, row_label: &str) -> String {
        format!(
            "table {:?}, column {:?}, {row_label}",
            self.table_name, column.name
        )
    }

    /// Fails if one of `objects` relies on the form that the values have before the conversion.
    pub fn check_literals(&self, objects: &[SchemaObject]) -> anyhow::Result<()> {
        let table_name = self.table_name.to_ascii_lowercase();
        for object in objects
            .iter()
            .filter(|object| object.sql.to_ascii_lowercase().contains(&table_name))
        {
            for column in &self.columns {
                if let Some(literal) = find_stale_literal(&object.sql, column) {
                    bail!(
                        "the values of column {:?} of table {:?} need conversion to the stored form of {}, \
                         after which {literal} in {object} would not match them; change both to that form",
                        column.name,
                        self.table_name,
                        column.data_type
                    );
                }
            }
        }
        Ok(())
    }

    /// Converts all columns of a row together, because a check may compare them.
    pub fn apply_to(self, connection: &Connection) -> anyhow::Result<()> {
        let names = Vec::from_iter(self.columns.iter().map(|column| quote_name(&column.name)));
        let assign = |(index, name)| {
            format!(
                "{name} = convert_value({index}, {name}, {})",
                self.row_label
            )
        };
        let assignments = Vec::from_iter(names.iter().enumerate().map(assign));
        let sql = format!(
            "UPDATE OR ABORT {} SET {}",
            quote_name(&self.table_name),
            assignments.join(", ")
        );
        let (columns, (label_sender, last_label)) =
            (self.columns, tokio::sync::watch::channel(String::new()));
        connection.create_scalar_function(
            "convert_value",
            3,
            FunctionFlags::SQLITE_DIRECTONLY,
            move |context| {
                label_sender.send_replace(context.get(2)?);
                match convert_stored_value(
                    context.get_raw(1),
                    &columns[usize::from(context.get::<u16>(0)?)],
                ) {
                    Ok(value) => {
                        value.map_or_else(|| context.get(1), |value| Ok(convert_result(value)))
                    }
                    Err(error) => Err(rusqlite::Error::UserFunctionError(error.into())),
                }
            },
        )?;
        connection.execute(&sql, []).map(drop).map_err(|error| {
            let (table, columns, row) = (self.table_name, names.join(", "), last_label.borrow());
            anyhow!("table {table:?}, column {columns}, {}: after conversion to the stored form, {error}", *row)
        })
    }
}

fn convert_stored_value(
    value: ValueRef<'_>,
    column: &TypedColumn,
) -> anyhow::Result<Option<Value<'static>>> {
    let result = convert_value(value).and_then(|value| convert_imported_value(&value, column));
    result.map_err(|error| {
        anyhow!(
            "{}; change the value, or the column's declared type",
            error.message
        )
    })
}
