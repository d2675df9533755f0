//! The statement that the engine runs for a `COPY`.

use tenure_protocol::statement::Format;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::classify::{Statement, classify_statement};
use tenure_sql_core::codec::decode_parameter;
use tenure_sql_core::copy::{CopyDirection, CopyRow, parse_copy_statement};
use tenure_sql_core::environment::Environment;
use tenure_sql_core::errors::{abbreviate_text, create_unsupported_error};
use tenure_sql_core::functions::cast_value;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::token_stream::TokenCursor;

use super::Translation;
use crate::schema::{Generation, RelationKind, Schema};

/// The names for an error's context.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct CopyTarget {
    pub table: String,
    pub is_view: bool,
    pub columns: Vec<String>,
}

/// Returns an `INSERT` of one row and its target for `COPY FROM`, and a query for `COPY TO`, in the
/// client's dialect.
pub(crate) fn build_statement(
    sql: &str,
    schema: Schema<'_>,
) -> Result<(String, Option<Box<CopyTarget>>), SqlError> {
    let copy = parse_copy_statement(sql)?;
    let source = copy.source;
    let query = match (copy.direction, &copy.columns[..]) {
        (CopyDirection::In, columns) => {
            let columns = match columns {
                [] => list_stored_columns(source, schema)?,
                _ => columns.iter().copied().map(str::to_owned).collect(),
            };
            let (names, values) = (columns.join(", "), vec!["?"; columns.len()].join(", "));
            let sql =
                format!("INSERT INTO {source} ({names}) OVERRIDING SYSTEM VALUE VALUES ({values})");
            let columns = columns
                .iter()
                .map(|column| TokenCursor::new(column).take_name());
            let target = CopyTarget {
                table: parse_path(source)?.pop().unwrap_or_default().text,
                is_view: (schema.find_relation_by_path(&parse_path(source)?)?)
                    .is_some_and(|it| matches!(it.kind, RelationKind::View { .. })),
                columns: columns.collect::<Result<_, _>>()?,
            };
            return Ok((sql, Some(Box::new(target))));
        }
        _ if copy.is_query => {
            let is_read = !TokenCursor::new(source).is_at("COPY")
                && matches!(classify_statement(source)?, Statement::Engine(it) if !it.can_write);
            if !is_read {
                let feature = "COPY of a statement other than SELECT";
                return Err(create_unsupported_error(
                    feature,
                    "Run the statement by itself.",
                ));
            }
            source.to_owned()
        }
        (_, []) => format!(
            "SELECT {} FROM {source}",
            list_stored_columns(source, schema)?.join(", ")
        ),
        (_, columns) => format!("SELECT {} FROM {source}", columns.join(", ")),
    };
    Ok((query, None))
}

fn parse_path(table: &str) -> Result<Vec<Identifier>, SqlError> {
    let mut cursor = TokenCursor::new(table);
    let mut path = vec![cursor.take_identifier()?];
    while cursor.accept(".") {
        path.push(cursor.take_identifier()?);
    }
    Ok(path)
}

/// Returns the quoted names of the columns that are neither computed nor hidden.
fn list_stored_columns(table: &str, schema: Schema<'_>) -> Result<Vec<String>, SqlError> {
    let path = parse_path(table)?;
    let relation = schema.find_relation_by_path(&path)?;
    let relation = relation.ok_or_else(|| tenure_sql_core::errors::create_relation_error(&path))?;
    let columns = (relation.columns.iter())
        .filter(|it| !it.is_hidden && it.generation != Generation::Computed);
    Ok(columns.map(|column| quote_name(&column.name)).collect())
}

impl Translation {
    /// Adds the line to an error that inserting `row` caused. If converting one of the values causes
    /// the same error, it also adds that column.
    pub fn locate_copy_error(
        &self,
        mut error: SqlError,
        row: &CopyRow<'_>,
        format: Format,
        environment: &dyn Environment,
    ) -> SqlError {
        let Some(target) = &self.copy_target else {
            return error;
        };
        let convert_value = |index: usize, bytes| {
            let value = decode_parameter(self.parameter_types[index], format, bytes, environment)?;
            let mut casts = (self.parameter_casts.iter()).filter(|cast| cast.index == index);
            casts.try_for_each(|cast| {
                cast_value(&value, cast.source, cast.target, false, environment).map(drop)
            })
        };
        let mut context = format!("COPY {}, line {}", target.table, row.line_number);
        let is_cause = |&(index, bytes): &(usize, _)| {
            convert_value(index, bytes).is_err_and(|cause| cause == error)
        };
        if let Some((index, bytes)) = row.iter_values().enumerate().find(is_cause) {
            context += &format!(", column {}", target.columns[index]);
            if let (Format::Text, Some(Ok(text))) = (format, bytes.map(str::from_utf8)) {
                context += &format!(": \"{}\"", abbreviate_text(text));
            }
        } else if error.state == SqlState::FOREIGN_KEY_VIOLATION {
            error = error.with_hint(
                "A row cannot refer to a later row of the same COPY, unless the key is deferred.",
            );
        }
        error.context = Some(context.into());
        error
    }
}
