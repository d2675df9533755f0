//! Refuses a file whose definitions would compute other results once its values have the stored forms.

use std::collections::{HashMap, HashSet};

use anyhow::bail;
use rusqlite::Connection;
use rusqlite::types::{Value as SqliteValue, ValueRef};
use tenure_engine::convert_result;
use tenure_sql::{Type, Value};
use tenure_sql_portable::{
    COLUMN_PARAMETER, Operand, Operator, SAMPLE_TIME, TypedColumn, TypedTable, list_comparisons,
};

use super::imported_values::{TableConversion, convert_stored_value, evaluate_with_affinity};
use super::schema_edit::{SchemaObject, quote_name};

/// A column for which the definitions may expect another form than the stored one.
#[derive(Clone, Copy)]
struct ReformattedColumn<'a> {
    table_name: &'a str,
    column: &'a TypedColumn,
    has_converted_rows: bool,
}

struct Judge<'a> {
    connection: &'a Connection,
    /// Every column that has a type, by the lowercase names of its table and itself.
    typed_columns: HashMap<(String, String), TypedColumn>,
    /// The results of [`Self::changes_result`], by table, column and expression.
    changes: HashMap<[String; 3], bool>,
}

pub fn check_comparisons(
    connection: &Connection,
    objects: &[SchemaObject],
    tables: &[TableConversion],
) -> anyhow::Result<()> {
    let create_key = |table_name: &str, column: &TypedColumn| {
        (
            table_name.to_ascii_lowercase(),
            column.name.to_ascii_lowercase(),
        )
    };
    let mut reformatted_columns = HashMap::new();
    for table in tables {
        reformatted_columns.extend(table.reformatted_columns.iter().map(|column| {
            let entry = ReformattedColumn {
                table_name: &table.table_name,
                column,
                has_converted_rows: table.changes_column(&table.table_name, &column.name),
            };
            (create_key(&table.table_name, column), entry)
        }));
    }
    if reformatted_columns.is_empty() {
        return Ok(());
    }
    let mut judge = Judge {
        connection,
        typed_columns: HashMap::new(),
        changes: HashMap::new(),
    };
    for object in objects {
        if let Ok(Some(table)) = TypedTable::parse(&object.sql) {
            let columns = table.list_columns().into_iter();
            (judge.typed_columns).extend(columns.map(|it| (create_key(&object.name, &it), it)));
        }
    }
    let definitions = Vec::from_iter(objects.iter().map(|it| (&*it.name, &*it.sql)));
    let (comparisons, mut judged_pairs) = (list_comparisons(&definitions), HashSet::new());
    for comparison in &comparisons {
        let (left, right, operator) = (&comparison.left, &comparison.right, &comparison.operator);
        let side_count = if *operator == Operator::Assignment {
            1
        } else {
            2
        };
        let sides = [
            (left, operator.clone(), right),
            (right, operator.to_commuted(), left),
        ];
        for (operands, operator, others) in sides.into_iter().take(side_count) {
            for operand in operands {
                let Operand::Column {
                    table_name, name, ..
                } = operand
                else {
                    continue;
                };
                let Some(&target) = reformatted_columns.get(&(table_name.clone(), name.clone()))
                else {
                    continue;
                };
                for other in others {
                    if judged_pairs.insert((operand, operator.clone(), other))
                        && judge.is_affected(target, operand, &operator, other)?
                    {
                        bail!(
                            "the values of column {:?} of table {:?} need conversion to the stored form of {}, \
                             after which {} in {} would not match them; change both to that form, or declare the column as text",
                            target.column.name,
                            target.table_name,
                            target.column.data_type,
                            describe_operand(&operator, other),
                            objects[comparison.definition_index]
                        );
                    }
                }
            }
        }
    }
    Ok(())
}

fn describe_operand(operator: &Operator, operand: &Operand) -> String {
    match operand {
        _ if *operator == Operator::Number => "a condition or a computation".to_owned(),
        Operand::Constant(sql) => sql.clone(),
        Operand::Column {
            table_name, name, ..
        } => format!("column {name:?} of table {table_name:?}"),
    }
}

impl Judge<'_> {
    /// `operand` reads `target`.
    fn is_affected(
        &mut self,
        target: ReformattedColumn<'_>,
        operand: &Operand,
        operator: &Operator,
        other: &Operand,
    ) -> anyhow::Result<bool> {
        let Operand::Column {
            expression,
            is_combined,
            ..
        } = operand
        else {
            return Ok(false);
        };
        let is_plain = expression == COLUMN_PARAMETER && !is_combined;
        Ok(match (operator, other) {
            // A trigger may go on writing another form, but a literal shows that the application expects it.
            (Operator::Assignment, Operand::Constant(sql)) if sql.starts_with('\'') => {
                self.is_stale_constant(target, sql)?
            }
            (Operator::Assignment, _) => false,
            // SQLite reads every boolean in text as 0.
            (Operator::Number, _) => {
                target.column.data_type == Type::Bool
                    && !is_combined
                    && self.changes_result(target, &format!("{expression} + 0"))?
            }
            (Operator::Pattern(keyword), Operand::Constant(sql)) if !is_combined => {
                let has_time_letter = target.column.data_type.is_temporal()
                    && self.evaluate_text(sql).contains(['T', 'Z']);
                // `LIKE` ignores the case of a `uuid`.
                is_plain
                    && (has_time_letter
                        || *keyword != "LIKE" && self.is_stale_constant(target, sql)?)
                    || self.changes_result(target, &format!("{expression} {keyword} {sql}"))?
            }
            (_, Operand::Constant(sql)) if is_plain => {
                self.is_stale_constant(target, sql)?
                    || self.changes_comparison(target, expression, operator, sql)?
            }
            // Such a text can match rows that the file does not have yet.
            (_, Operand::Constant(sql))
                if self
                    .evaluate_text(sql)
                    .contains(|it: char| it.is_ascii_alphabetic())
                    && self.changes_result(target, expression)? =>
            {
                true
            }
            (_, Operand::Constant(sql)) if !is_combined => {
                self.changes_comparison(target, expression, operator, sql)?
            }
            (Operator::Pattern("LIKE"), Operand::Column { .. })
                if target.column.data_type == Type::Uuid =>
            {
                self.changes_result(target, &format!("lower({expression})"))?
            }
            _ if !self.changes_result(target, expression)? => false,
            (_, Operand::Constant(_)) => true,
            (
                _,
                Operand::Column {
                    table_name,
                    name,
                    expression: other_expression,
                    is_combined: is_other_combined,
                },
            ) => {
                let other_column = self.typed_columns.get(&(table_name.clone(), name.clone()));
                if other_column.is_some_and(|it| it.has_same_form(target.column))
                    && (expression, is_combined) == (other_expression, is_other_combined)
                {
                    return Ok(false);
                }
                // Every form of a time starts with its date.
                let is_date = target.column.data_type.is_temporal()
                    && other_column.is_some_and(|it| it.data_type == Type::Date);
                if !is_plain
                    || *is_other_combined
                    || matches!(operator, Operator::Pattern(_)) && !is_date
                {
                    return Ok(true);
                }
                let other_column = other_column.cloned();
                self.has_stale_value(
                    target,
                    [table_name, name, other_expression],
                    other_column.as_ref(),
                )?
            }
        })
    }

    /// Returns whether the conversion changes the comparison of `expression` with the constant `sql` for a row.
    fn changes_comparison(
        &mut self,
        target: ReformattedColumn<'_>,
        expression: &str,
        operator: &Operator,
        sql: &str,
    ) -> anyhow::Result<bool> {
        // A computed value has neither the affinity nor the collation of its column.
        let column = (expression == COLUMN_PARAMETER).then_some(target.column);
        if column.is_some() && sql.contains(SAMPLE_TIME) {
            return Ok(false);
        }
        let collation = column.and_then(|it| it.collation.as_deref());
        let affinity = column.map_or("BLOB", |it| it.affinity);
        // The constant may read the clock, so it is evaluated once. One that fails here also fails in its definition.
        let Some(value) = evaluate_with_affinity(self.connection, sql, affinity) else {
            return Ok(column.is_none() && self.changes_result(target, expression)?);
        };
        let literal: String =
            (self.connection).query_row("SELECT quote(?1)", [value], |row| row.get(0))?;
        let symbol = match operator {
            Operator::Order { is_strict: true } => "<",
            Operator::Order { is_strict: false } => "<=",
            _ => "=",
        };
        let collation = quote_name(collation.unwrap_or("BINARY"));
        self.changes_result(
            target,
            &format!("{expression} {symbol} {literal} COLLATE {collation}"),
        )
    }

    /// Returns an empty string unless the constant `sql` is text.
    fn evaluate_text(&self, sql: &str) -> String {
        (self
            .connection
            .query_row(&format!("SELECT {sql}"), [], |row| row.get(0)))
        .unwrap_or_default()
    }

    fn is_stale_constant(
        &mut self,
        target: ReformattedColumn<'_>,
        sql: &str,
    ) -> anyhow::Result<bool> {
        // Only a midnight is a form of a date.
        let sql = match target.column.data_type {
            Type::Date => &sql.replace(SAMPLE_TIME, &format!("date({SAMPLE_TIME})")),
            _ => sql,
        };
        // One that fails here also fails in its definition.
        let value = (self.connection).query_row(&format!("SELECT {sql}"), [], |row| {
            row.get::<_, SqliteValue>(0)
        });
        value.map_or(Ok(false), |value| {
            self.is_stale_value(target, (&value).into())
        })
    }

    /// Returns whether `value` is another form of a value of `target`.
    fn is_stale_value(
        &mut self,
        target: ReformattedColumn<'_>,
        value: ValueRef<'_>,
    ) -> anyhow::Result<bool> {
        let has_numeric_affinity = !matches!(target.column.affinity, "TEXT" | "BLOB");
        let text = value.as_str().ok();
        if value.as_bytes().is_err()
            || has_numeric_affinity && text.is_some_and(|it| it.parse::<i64>().is_ok())
        {
            return Ok(false);
        }
        Ok(match (convert_stored_value(value, target.column), text) {
            // A date sorts before every time of its day in any form, except for the date itself.
            (Ok(Some(Value::Text(stored))), Some(text))
                if target.column.data_type.is_temporal() && stored.starts_with(text) =>
            {
                const DATE_LENGTH: usize = "YYYY-MM-DD".len();
                let length = text.len();
                self.changes_result(target, &format!("length({COLUMN_PARAMETER}) > {length}"))?
                    // A part of a time also meets the separator and the hour.
                    || length > DATE_LENGTH
                        && self.changes_result(target, &format!("substr({COLUMN_PARAMETER}, 1, {length})"))?
            }
            (stored, _) => matches!(stored, Ok(Some(_))),
        })
    }

    /// Returns whether `expression` has another form of a value of `target` for a row of the other column.
    fn has_stale_value(
        &mut self,
        target: ReformattedColumn<'_>,
        [table_name, name, expression]: [&String; 3],
        column: Option<&TypedColumn>,
    ) -> anyhow::Result<bool> {
        let connection = self.connection;
        let Ok(mut probe) = connection.prepare(&format!("SELECT {expression}")) else {
            return Ok(true);
        };
        let mut statement = connection.prepare(&render_value_query(table_name, name))?;
        let (mut rows, mut is_empty) = (statement.query([])?, true);
        while let Some(row) = rows.next()? {
            is_empty = false;
            let stored =
                column.and_then(|it| convert_stored_value(row.get_ref_unwrap(0), it).ok()?);
            let value = stored.map_or_else(|| row.get(0), |it| Ok(convert_result(it)))?;
            if let Ok(result) = probe.query_row([value], |row| row.get::<_, SqliteValue>(0))
                && self.is_stale_value(target, (&result).into())?
            {
                return Ok(true);
            }
        }
        // Nothing shows that the application writes the stored form there.
        Ok(is_empty && column.is_none_or(|it| matches!(it.data_type, Type::Text | Type::Bytea)))
    }

    /// Returns whether the conversion changes the result of `expression` for a row, or that is unknown.
    fn changes_result(
        &mut self,
        target: ReformattedColumn<'_>,
        expression: &str,
    ) -> anyhow::Result<bool> {
        if !target.has_converted_rows || expression == COLUMN_PARAMETER {
            return Ok(target.has_converted_rows);
        }
        let key = [target.table_name, &target.column.name, expression].map(str::to_owned);
        if !self.changes.contains_key(&key) {
            self.changes
                .insert(key.clone(), self.compare_results(target, expression)?);
        }
        Ok(self.changes[&key])
    }

    fn compare_results(
        &self,
        target: ReformattedColumn<'_>,
        expression: &str,
    ) -> anyhow::Result<bool> {
        let Ok(mut probe) = self
            .connection
            .prepare(&format!("SELECT quote({expression})"))
        else {
            return Ok(true);
        };
        let mut evaluate = |value: SqliteValue| {
            probe
                .query_row([value], |row| row.get::<_, SqliteValue>(0))
                .ok()
        };
        let mut statement = (self.connection)
            .prepare(&render_value_query(target.table_name, &target.column.name))?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            if let Some(stored) = convert_stored_value(row.get_ref(0)?, target.column)?
                && evaluate(row.get(0)?) != evaluate(convert_result(stored))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn render_value_query(table_name: &str, column_name: &str) -> String {
    let (table, column) = (quote_name(table_name), quote_name(column_name));
    format!("SELECT {column} FROM {table} WHERE {column} IS NOT NULL")
}
