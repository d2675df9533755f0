//! What an import must change in a foreign file's definitions and values.

use std::collections::BTreeSet;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql::schema::definition::{
    ConstraintKind, Expression, TableDefinition, list_readable_names,
};
use tenure_sql_core::builtins::render_conversion;
use tenure_sql_core::codec::{format_text, is_canonical};
use tenure_sql_core::datetime::accept_earlier_offsets;
use tenure_sql_core::errors::abbreviate_text;
use tenure_sql_core::functions::{CHECK_JSON_SIZE_FUNCTION, cast_value};
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::{quote_name, unquote_text};
use tenure_sql_core::routines::calls::iter_routine_ids;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::calls::{Node, rewrite_nodes};
use super::user_types::FileTypes;

/// A JSON function searches its document once for each path, and nothing interrupts one call.
const MAX_PATHS_PER_CALL: usize = 4;

/// An ordinary table of a file that is being imported.
pub struct TypedTable(TableDefinition);

/// A column that has a type.
#[derive(Clone)]
pub struct TypedColumn {
    pub name: String,
    pub data_type: Type,
    pub default_sql: Option<String>,
    pub affinity: &'static str,
    pub collation: Option<String>,
    pub is_generated: bool,
    pub is_legacy: bool,
    /// Empty until the caller loads them.
    pub user_types: FileTypes,
}

impl TypedColumn {
    /// Returns whether equal values of both columns have the same stored form.
    pub fn has_same_form(&self, other: &Self) -> bool {
        let types = [self, other].map(|it| it.data_type.without_modifier());
        types[0] == types[1]
            || (types.iter()).all(|it| matches!(*it, Type::TIMESTAMP | Type::TIMESTAMPTZ))
    }
}

impl TypedTable {
    /// Returns `None` for a virtual table.
    pub fn parse(sql: &str) -> Result<Option<Self>, SqlError> {
        Ok(TableDefinition::parse_stored(sql)?.map(Self))
    }

    pub fn list_columns(&self) -> Vec<TypedColumn> {
        let columns = self.0.columns.iter().filter(|column| {
            column.data_type != Type::Any
                && (column.generated.is_none()
                    || column.is_legacy && has_several_forms(column.data_type))
        });
        Vec::from_iter(columns.map(|column| TypedColumn {
            name: column.name.clone(),
            data_type: column.data_type,
            default_sql: column.default.as_ref().map(|default| default.sql.clone()),
            affinity: column.type_name.get_affinity(),
            collation: column.collation.clone(),
            is_generated: column.generated.is_some(),
            is_legacy: column.is_legacy,
            user_types: FileTypes::default(),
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
    /// A domain's check has its column's name, and its query fails for such a row.
    /// A check that reads the clock or the time zone is left out, since it held only when a row was written.
    /// So is one that calls a stored function, without which SQLite cannot write the values that it reads.
    pub fn list_violation_queries(&self) -> Vec<(&str, String)> {
        let (label, table) = (self.render_row_label(), quote_name(&self.0.name));
        let checks = self
            .0
            .constraints
            .iter()
            .filter_map(|constraint| match &constraint.kind {
                ConstraintKind::Check { condition, .. } if condition.source.is_some() => {
                    Some((&*constraint.name, condition.clone()))
                }
                _ => None,
            });
        let domain_checks = self.0.columns.iter().filter_map(|column| {
            let sql = column.domain.as_ref()?.render_check(&column.name)?;
            Some((&*column.name, Expression { sql, source: None }))
        });
        let checks = checks.chain(domain_checks).filter(|(_, condition)| {
            !condition.is_volatile()
                && iter_routine_ids(&condition.sql).next().is_none()
                && !self
                    .iter_routine_columns()
                    .any(|it| condition.sql.contains(&quote_name(it)))
        });
        Vec::from_iter(checks.map(|(name, condition)| {
            let sql = accept_earlier_offsets(&condition.sql);
            (
                name,
                format!("SELECT {label} FROM {table} WHERE NOT ({sql})"),
            )
        }))
    }

    /// Returns the condition for a row whose stored generated columns contradict their translated expressions, and
    /// the lowercase names in those expressions. SQLite cannot write a column that calls a stored function.
    pub fn find_stale_row_condition(&self) -> Option<(String, BTreeSet<String>)> {
        let (mut conditions, mut names) = (Vec::new(), BTreeSet::new());
        for column in self.0.columns.iter().filter(|it| it.is_stored) {
            if let Some(expression) = column.generated.as_ref().filter(|it| it.source.is_some())
                && iter_routine_ids(&expression.sql).next().is_none()
            {
                let name = quote_name(&column.name);
                conditions.push(format!("quote({name}) <> quote({})", expression.sql));
                names.extend(list_readable_names(&expression.sql));
            }
        }
        (!conditions.is_empty()).then(|| (format!("1 IN ({})", conditions.join(", ")), names))
    }

    /// Returns whether reading a row calls a stored function.
    pub fn has_virtual_routine_call(&self) -> bool {
        self.iter_routine_columns().next().is_some()
    }

    /// Returns the names of the virtual columns that call a stored function.
    fn iter_routine_columns(&self) -> impl Iterator<Item = &str> {
        self.0.columns.iter().filter_map(|column| {
            let expression = column.generated.as_ref().filter(|_| !column.is_stored)?;
            iter_routine_ids(&expression.sql)
                .next()
                .map(|_| &*column.name)
        })
    }

    /// Returns the query for the labels of the rows whose values exceed `max_size` bytes.
    pub fn render_large_row_query(&self, max_size: usize) -> String {
        let columns = self
            .0
            .columns
            .iter()
            .filter(|it| it.generated.is_none() || it.is_stored);
        let sizes = Vec::from_iter(
            columns.map(|it| format!("ifnull(octet_length({}), 0)", quote_name(&it.name))),
        );
        // The groups bound the depth of the expression.
        let groups = Vec::from_iter(sizes.chunks(100).map(|it| format!("({})", it.join(" + "))));
        format!(
            "SELECT {} FROM {} WHERE {} > {max_size}",
            self.render_row_label(),
            quote_name(&self.0.name),
            groups.join(" + ")
        )
    }

    /// Makes the column's default or generation expression yield the stored form, and returns whether it
    /// changed. `stored_default` is present if a sample of the default needed conversion, and
    /// `has_other_forms` is true if a row does.
    pub fn convert_expression(
        &mut self,
        column_name: &str,
        stored_default: Option<&Value<'_>>,
        has_other_forms: bool,
    ) -> bool {
        let Some(column) = self.0.columns.iter_mut().find(|it| it.name == column_name) else {
            return false;
        };
        let has_other_forms =
            stored_default.is_some() || has_other_forms && column.generated.is_some();
        let Some(expression) = column.default.as_mut().or(column.generated.as_mut()) else {
            return false;
        };
        let is_constant = Lexer::for_stored(&expression.sql)
            .all(|it| !it.is_name() || it.is_any(&["NULL", "TRUE", "FALSE"]));
        let may_vary = column.is_legacy
            && !is_constant
            && has_several_forms(column.data_type)
            && !yields_stored_form(&expression.sql, column.data_type);
        expression.sql = match stored_default {
            Some(value) if is_constant => value.to_sql_literal(),
            _ if has_other_forms || may_vary => {
                format!("({})", render_conversion(&expression.sql, column.data_type))
            }
            _ => return false,
        };
        true
    }

    pub fn render_definition(&self) -> String {
        self.0.render_statement("")
    }
}

/// Returns whether applications of SQLite spell one value of `data_type` in several ways.
fn has_several_forms(data_type: Type) -> bool {
    data_type.is_temporal() || matches!(data_type, Type::Uuid | Type::Bool)
}

/// Returns whether `sql` is one call of a function that yields only the stored form of `data_type`.
fn yields_stored_form(sql: &str, data_type: Type) -> bool {
    let names: &[&str] = match data_type {
        Type::Date => &["current_date", "date"],
        Type::Time(_) => &["current_time", "time"],
        Type::Uuid => &["gen_random_uuid", "uuid_generate_v4"],
        Type::Bool => return !sql.contains('\''),
        _ => &["current_timestamp", "datetime", "now"],
    };
    let mut tokens = Lexer::for_stored(sql).skip_while(|it| it.matches_text("("));
    let has_fraction = sql.to_ascii_lowercase().contains("subsec");
    let mut depth = 0;
    tokens.next().is_some_and(|it| {
        it.is_any(&["pg_cast", "tenure_cast"]) || it.is_any(names) && !has_fraction
    }) && tokens.all(|token| {
        depth += i32::from(token.matches_text("(")) - i32::from(token.matches_text(")"));
        depth > 0 || token.matches_text(")")
    })
}

/// Returns whether the time in `text` is finer than microseconds.
fn has_nanoseconds(text: &str) -> bool {
    let fraction = text.split_once('.').unwrap_or_default().1;
    fraction
        .bytes()
        .take_while(u8::is_ascii_digit)
        .skip(6)
        .any(|digit| digit != b'0')
}

/// Returns the stored form of `value`, or `None` if it has that form already. A value is rounded only to
/// the precision that Tenure has declared for its column, so any other loss of information is an error.
pub fn convert_imported_value(
    value: &Value<'_>,
    column: &TypedColumn,
) -> Result<Option<Value<'static>>, SqlError> {
    let convert =
        |value: &Value<'_>, target| cast_value(value, Type::Any, target, false, &column.user_types);
    let create_error = || value.create_mismatch_error(column.data_type);
    let converted = match (value, column.data_type) {
        (Value::Null, _)
        | (Value::Integer(_), Type::Int8)
        | (Value::Real(_), Type::Float8)
        | (Value::Text(_), Type::Text)
        | (Value::Blob(_), Type::Bytea) => return Ok(None),
        (Value::Text(text), data_type) if data_type.is_temporal() && has_nanoseconds(text) => {
            let message = format!(
                "the time \"{}\" is finer than microseconds",
                abbreviate_text(text)
            );
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        (_, data_type @ (Type::Array(_) | Type::Enum(_) | Type::Record(_)))
            if is_canonical(value, data_type) =>
        {
            return format_text(value, data_type, &column.user_types).map(|_| None);
        }
        (_, data_type) if !column.is_legacy && !data_type.is_temporal() => {
            convert(value, data_type)?
        }
        (_, data_type) if !column.is_legacy && is_canonical(value, data_type) => return Ok(None),
        // The affinity of these declarations has converted every value that is such a number.
        (
            Value::Integer(_) | Value::Real(_),
            Type::LegacyNumeric | Type::Float8 | Type::Json | Type::Jsonb,
        ) => return Ok(None),
        (_, Type::Int8 | Type::LegacyNumeric) => return Err(create_error()),
        (_, Type::Json | Type::Jsonb) => convert(value, Type::Json)?,
        // SQLite's functions read a time with an offset as an instant.
        (_, Type::Timestamp(precision)) => convert(
            value,
            Type::Timestamptz(precision.filter(|_| !column.is_legacy)),
        )?,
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

pub fn list_collation_names(sql: &str) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    rewrite_nodes(sql, |node| {
        if let Node::Collate { name, .. } = node {
            names.insert(unquote_text(name).into_owned());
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
