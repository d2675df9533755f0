//! What an import must change in a foreign file's definitions and values.

use std::collections::BTreeSet;

use tenure_protocol::{SqlError, SqlState};

use super::calls::{Node, rewrite_nodes};
use crate::environment::NoEnvironment;
use crate::functions::{CHECK_JSON_SIZE_FUNCTION, cast_value};
use crate::lexer::{Kind, Lexer, Token};
use crate::quoting::{quote_name, unquote_text};
use crate::routines::{CastContext, find_cast};
use crate::schema::definition::{ConstraintKind, Parser, TableDefinition};
use crate::types::Type;
use crate::value::Value;

/// A JSON function searches its document once for each path, and nothing interrupts one call.
const MAX_PATHS_PER_CALL: usize = 4;

/// An ordinary table of a file that is being imported.
pub struct TypedTable(TableDefinition);

/// A column that stores values and has a type.
pub struct TypedColumn {
    pub name: String,
    pub data_type: Type,
    pub default_sql: Option<String>,
    is_legacy: bool,
}

impl TypedTable {
    /// Returns `None` for a virtual table.
    pub fn parse(sql: &str) -> Result<Option<Self>, SqlError> {
        Ok(TableDefinition::parse_stored(sql)?.map(Self))
    }

    pub fn list_columns(&self) -> Vec<TypedColumn> {
        let columns = self
            .0
            .columns
            .iter()
            .filter(|column| column.data_type != Type::Any && column.generated.is_none());
        Vec::from_iter(columns.map(|column| TypedColumn {
            name: column.name.clone(),
            data_type: column.data_type,
            default_sql: column.default.as_ref().map(|default| default.sql.clone()),
            is_legacy: column.is_legacy,
        }))
    }

    /// Returns the expression whose value tells a user which row it is, such as `rowid = 7`.
    pub fn render_row_label(&self) -> String {
        let keys = self
            .0
            .get_primary_key()
            .filter(|_| !self.0.has_rowid)
            .map_or(&[][..], |key| &key.columns);
        let names = keys.iter().filter_map(|key| key.get_column_name());
        match Vec::from_iter(names.map(|name| format!("quote({})", quote_name(name)))) {
            values if values.is_empty() => "'rowid ' || _rowid_".to_owned(),
            values => format!("'primary key ' || {}", values.join(" || ', ' || ")),
        }
    }

    /// Returns the name of each translated check, and the query for the labels of the rows that violate it.
    pub fn list_violation_queries(&self) -> Vec<(&str, String)> {
        let (label, table) = (self.render_row_label(), quote_name(&self.0.name));
        Vec::from_iter(
            self.0
                .constraints
                .iter()
                .filter_map(|constraint| match &constraint.kind {
                    ConstraintKind::Check { condition, .. } if condition.source.is_some() => {
                        let query =
                            format!("SELECT {label} FROM {table} WHERE NOT ({})", condition.sql);
                        Some((&*constraint.name, query))
                    }
                    _ => None,
                }),
        )
    }

    /// Makes the column's default yield the stored form. `stored_value` is one of its values in that form.
    pub fn convert_default(&mut self, column_name: &str, stored_value: &Value<'_>) {
        let column = self
            .0
            .columns
            .iter_mut()
            .find(|column| column.name == column_name);
        let Some((data_type, Some(default))) =
            column.map(|column| (column.data_type, &mut column.default))
        else {
            return;
        };
        let is_constant = Lexer::for_stored(&default.sql).all(|token| !token.is_name());
        default.sql = match find_cast(Type::Any, data_type, CastContext::Assignment)
            .filter(|_| !is_constant)
        {
            Some(cast) => format!("({})", cast.render(&[&default.sql])),
            None => stored_value.to_sql_literal(),
        };
    }

    pub fn render_definition(&self) -> String {
        self.0.render_statement("")
    }
}

/// Returns the stored form of `value`, or `None` if it has that form already. A foreign value is never
/// rounded or cut, so one that would lose information is an error.
pub fn convert_imported_value(
    value: &Value<'_>,
    column: &TypedColumn,
) -> Result<Option<Value<'static>>, SqlError> {
    let convert =
        |value: &Value<'_>, target| cast_value(value, Type::Any, target, false, &NoEnvironment);
    let create_error = || value.create_mismatch_error(column.data_type);
    let converted = match (value, column.data_type) {
        (Value::Null, _)
        | (Value::Integer(_), Type::Int8)
        | (Value::Real(_), Type::Float8)
        | (Value::Text(_), Type::Text)
        | (Value::Blob(_), Type::Bytea) => return Ok(None),
        _ if !column.is_legacy => convert(value, column.data_type)?,
        // The affinity of these declarations has converted every value that is such a number.
        (
            Value::Integer(_) | Value::Real(_),
            Type::LegacyNumeric | Type::Float8 | Type::Json | Type::Jsonb,
        ) => return Ok(None),
        (_, Type::Int8 | Type::LegacyNumeric) => return Err(create_error()),
        (_, Type::Json | Type::Jsonb) => convert(value, Type::Json)?,
        // SQLite's functions read a time with an offset as an instant.
        (_, Type::Timestamp(_)) => convert(value, Type::TIMESTAMPTZ)?,
        (_, Type::Date) => {
            let date = convert(value, Type::Date)?;
            let is_midnight = convert(&date, Type::TIMESTAMP)? == convert(value, Type::TIMESTAMP)?;
            is_midnight.then_some(date).ok_or_else(create_error)?
        }
        (Value::Text(text), Type::Time(_)) if text.contains(['-', '+']) => {
            return Err(create_error());
        }
        (_, data_type) => convert(value, data_type)?,
    };
    Ok((converted != *value).then_some(converted))
}

/// Returns a string that the definition `sql` compares with `column` or assigns to it, and that is not
/// in the stored form. Converting the column's values would change what that definition does.
pub fn find_stale_literal<'a>(sql: &'a str, column: &TypedColumn) -> Option<&'a str> {
    let tokens = Vec::from_iter(Lexer::for_stored(sql));
    let is_column = |token: &Token<'_>| {
        token.is_name() && unquote_text(token.text).eq_ignore_ascii_case(&column.name)
    };
    let is_adjacent = |token: &&Token<'_>| {
        !token.is_name()
            || token.is_any(&["IN", "IS", "NOT", "BETWEEN", "AND", "WHEN", "NEW", "OLD"])
    };
    let is_stale = |token: &&Token<'_>| {
        token.kind == Kind::String
            && matches!(
                convert_imported_value(&Value::Text(unquote_text(token.text)), column),
                Ok(Some(_))
            )
    };
    let mut indexes = (0..tokens.len()).filter(|index| is_column(&tokens[*index]));
    let literal = indexes.find_map(|index| {
        let before = tokens[..index]
            .iter()
            .rev()
            .take_while(|token| is_adjacent(token) && !token.is_any(&[",", "AND"]));
        tokens[index + 1..]
            .iter()
            .take_while(is_adjacent)
            .chain(before)
            .find(is_stale)
    });
    literal.map(|token| token.text)
}

/// Returns the module of a virtual table's definition.
pub fn find_module_name(sql: &str) -> Option<String> {
    let mut parser = Parser::for_stored(sql);
    parser.expect("CREATE VIRTUAL TABLE").ok()?;
    parser.take_until(&["USING"]).ok()?;
    parser.advance();
    parser.take_name().ok().map(|name| name.text)
}

/// Returns the lowercase names that a parenthesis follows.
pub fn list_called_functions(sql: &str) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    rewrite_nodes(sql, |node| {
        if let Node::Call { name, .. } = node {
            names.insert(name.to_owned());
        }
        None
    });
    names
}

/// Bounds the work of each JSON call in the definition `sql`, as translating it would have.
pub fn apply_call_limits(sql: &str, max_argument_count: usize) -> Result<String, SqlError> {
    let mut result = Ok(());
    let sql = rewrite_nodes(sql, |node| {
        let Node::Call {
            name,
            arguments: [document, rest @ ..],
        } = node
        else {
            return None;
        };
        let arguments_per_path = match name.strip_prefix("jsonb_").or(name.strip_prefix("json_"))? {
            "extract" | "remove" => 1,
            "set" | "insert" | "replace" | "array_insert" => 2,
            _ => return None,
        };
        let groups = rest.chunks(MAX_PATHS_PER_CALL * arguments_per_path);
        if rest.len() >= max_argument_count {
            let message = format!("a call of {name} has more than {max_argument_count} arguments");
            result = Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        if groups.len() <= 1 || result.is_err() {
            return None;
        } else if !name.ends_with("extract") {
            // SQLite applies the edits from left to right, so nesting them changes no result.
            return Some(groups.fold((*document).to_owned(), |inner, group| {
                format!("{name}({inner}, {})", group.join(", "))
            }));
        }
        let (prefix, suffix) = (
            format!("{CHECK_JSON_SIZE_FUNCTION}("),
            format!(", {})", rest.len()),
        );
        let is_checked = document.starts_with(&prefix) && document.ends_with(&suffix);
        (!is_checked).then(|| format!("{name}({prefix}{document}{suffix}, {})", rest.join(", ")))
    });
    result.map(|()| sql)
}
