//! Turns stored definitions into the JSON arrays from which `relations.sql` builds the catalog.

use std::borrow::Cow;

use serde_json::{Value as Json, json};
use tenure_protocol::SqlError;

use crate::codec::{format_text, format_value};
use crate::cursor::Cursor;
use crate::environment::{Environment, NoEnvironment};
use crate::functions::FunctionResult;
use crate::lexer::{Kind, Lexer, Token};
use crate::quoting::{decode_string, quote_string, unquote_text};
use crate::routines::{CastContext, convert_literal, parse_number_literal};
use crate::schema::definition::{
    ColumnDefinition, ConstraintKind, Identity, IndexDefinition, IndexKey, KeyKind, KeyOperand,
    PROVISIONAL_KEY_NAME, TableDefinition, ViewDefinition, format_name, join_items,
};
use crate::schema::{format_stored_name, join_table_schema};
use crate::types::Type;
use crate::value::Value;

/// Parsing a byte costs about as much as scanning this many.
const PARSING_COST: usize = 16;

fn read_definition<'a>(
    value: &'a Value<'_>,
    environment: &dyn Environment,
) -> Result<Cow<'a, str>, SqlError> {
    let sql = format_value(value);
    environment
        .record_work(PARSING_COST * sql.len())
        .map(|()| sql)
}

/// Describes a table or a view. Only SQLite knows the columns of a virtual table or a legacy view.
pub(crate) fn describe_relation(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let sql = &read_definition(&arguments[0], environment)?;
    if let Ok(view) = ViewDefinition::parse_stored(sql) {
        let columns = view.column_types.iter().flatten().zip(&view.column_names).map(|(data_type, name)| {
            json!({ "name": name, "type": data_type.get_oid().0, "modifier": data_type.get_modifier() })
        });
        let columns = view
            .column_types
            .is_some()
            .then(|| Json::from_iter(columns));
        return Ok(
            json!({ "columns": columns, "query": view.query.get_display_text() })
                .to_string()
                .into(),
        );
    }
    let Ok(Some(table)) = TableDefinition::parse_stored(sql) else {
        return Ok(Value::Null);
    };
    let rowid_index = table.find_rowid_column();
    let columns = table.columns.iter().enumerate().map(|(index, column)| {
        json!({
            "name": column.name,
            "type": column.data_type.get_oid().0,
            "modifier": column.data_type.get_modifier(),
            "is_not_null": column.not_null.is_some() || rowid_index == Some(index),
            "default": describe_default(&table, column),
            "default_value": find_session_dependent_default(column),
            "identity": match column.identity {
                Some(Identity::Always) => "a",
                Some(Identity::ByDefault | Identity::Rowid) => "d",
                Some(Identity::Serial) | None => "",
            },
            "is_generated": column.generated.is_some(),
        })
    });
    let sequence = table.find_sequence().map(|(index, sequence)| {
        let column = &table.columns[index];
        json!({
            "name": sequence.name,
            "start": sequence.get_start(),
            "maximum": column.get_max_id(),
            "column_number": index + 1,
            "column_name": column.name,
            "is_identity": matches!(column.identity, Some(Identity::Always | Identity::ByDefault)),
        })
    });
    Ok(
        json!({ "columns": Json::from_iter(columns), "sequence": sequence })
            .to_string()
            .into(),
    )
}

fn describe_default(table: &TableDefinition, column: &ColumnDefinition) -> Option<String> {
    if column.identity == Some(Identity::Serial) {
        let sequence = format_stored_name(&join_table_schema(
            &table.name,
            &column.sequence.as_ref()?.name,
        ));
        return Some(format!("nextval({}::regclass)", quote_string(&sequence)));
    }
    let text = column
        .default
        .as_ref()
        .or(column.generated.as_ref())?
        .get_display_text();
    // ORMs parse a constant, and expect PostgreSQL's spelling.
    let mut tokens = Lexer::new(text).filter(|token| !token.is_any(&["(", ")"]));
    if column.default.is_some() && tokens.all(|token| token.matches_text("NULL")) {
        return None;
    }
    Some(
        format_constant(text, column.data_type.without_modifier())
            .unwrap_or_else(|| text.to_owned()),
    )
}

/// Returns PostgreSQL's spelling of `source` if that is a constant for a column of `column_type`.
fn format_constant(source: &str, column_type: Type) -> Option<String> {
    let tokens = Vec::from_iter(Lexer::new(source).filter(|token| !token.is_any(&["(", ")"])));
    let has_column_type = |cast: &Token<'_>| {
        let mut cursor = Cursor::new(&source[cast.start..]);
        // A modifier can change the value.
        !source[cast.start..].contains('(')
            && cursor.accept("::")
            && cursor
                .take_type()
                .is_ok_and(|it| it == column_type.get_oid())
            && cursor.peek().is_none()
    };
    let (data_type, value) = match &tokens[..] {
        [token] if token.is_any(&["TRUE", "FALSE"]) => {
            return Some(token.text.to_ascii_lowercase());
        }
        [number] if number.kind == Kind::Number => parse_number_literal(number.text).ok()?,
        [sign, number] if sign.text == "-" && number.kind == Kind::Number => {
            parse_number_literal(&format!("-{}", number.text)).ok()?
        }
        [string, rest @ ..] if string.is_string() && rest.first().is_none_or(has_column_type) => {
            let text = decode_string(string).ok()?;
            match convert_literal(&text, column_type, CastContext::Implicit) {
                Ok(Some(value)) => (column_type, value),
                _ => return Some(format!("{}::{column_type}", quote_string(&text))),
            }
        }
        _ => return None,
    };
    // PostgreSQL omits the quotes and the cast if the constant has its type without them.
    Some(match (data_type, value) {
        (Type::Bool, Value::Integer(flag)) => (flag != 0).to_string(),
        (Type::Char(_), Value::Text(text)) => format!("{}::bpchar", quote_string(&text)),
        (Type::Int4, Value::Integer(number @ 0..)) => number.to_string(),
        (Type::NUMERIC, Value::Text(number))
            if number.contains('.') && !number.starts_with('-') =>
        {
            number.into()
        }
        (_, value) => format!(
            "{}::{data_type}",
            quote_string(&format_text(&value, data_type, &NoEnvironment).ok()?)
        ),
    })
}

/// Returns the stored form of a constant default whose text depends on `TimeZone` or `IntervalStyle`.
fn find_session_dependent_default(column: &ColumnDefinition) -> Option<String> {
    let mut cursor = Cursor::for_stored(&column.default.as_ref()?.sql);
    let literal = cursor.take_if(|it| it.kind == Kind::String).ok()?;
    (cursor.peek().is_none()
        && !column.is_legacy
        && matches!(column.data_type, Type::Interval | Type::Timestamptz(_)))
    .then(|| unquote_text(literal.text).into_owned())
}

/// Describes the checks and the foreign keys of a table.
pub(crate) fn describe_constraints(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let table_sql = &read_definition(&arguments[0], environment)?;
    let Ok(Some(table)) = TableDefinition::parse_stored(table_sql) else {
        return Ok(Value::Null);
    };
    let constraints = table.constraints.iter().filter_map(|constraint| {
        let mut description = match &constraint.kind {
            ConstraintKind::Key(_) => return None,
            ConstraintKind::Check { condition, is_validated } => {
                let suffix = if *is_validated { "" } else { " NOT VALID" };
                json!({ "kind": "c", "is_validated": is_validated, "definition": format!("CHECK ({}){suffix}", condition.get_display_text()) })
            }
            ConstraintKind::Foreign(key) => {
                let [columns, parent_columns] = [&key.columns, &key.parent_columns].map(|names| match names.is_empty() {
                    true => String::new(),
                    false => format!("({})", join_items(names.iter().map(|name| format_name(name)))),
                });
                let (parent, mut clauses) = (format_stored_name(&key.parent), key.render_clauses());
                clauses.extend((key.is_validated == Some(false)).then_some(" NOT VALID"));
                json!({
                    "kind": "f",
                    "definition": format!("FOREIGN KEY {columns} REFERENCES {parent}{parent_columns}"),
                    "clauses": clauses,
                    "columns": key.columns,
                    "parent": key.parent,
                    "parent_columns": key.parent_columns,
                    "on_update": key.on_update,
                    "on_delete": key.on_delete,
                    "is_deferrable": key.is_deferrable,
                    "is_deferred": key.is_deferred,
                    "is_validated": key.is_validated,
                })
            }
        };
        let indexes = table.list_constraint_columns(&constraint.kind).into_iter();
        description["numbers"] = indexes.map(|index| index + 1).collect();
        description["name"] = constraint.name.as_str().into();
        Some(description)
    });
    Ok(Json::from_iter(constraints).to_string().into())
}

/// The arguments are the definitions of an index and of its table, or the table's twice for its keys.
pub(crate) fn describe_indexes(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let sql = &read_definition(&arguments[0], environment)?;
    let table_sql = &read_definition(&arguments[1], environment)?;
    let Ok(Some(table)) = TableDefinition::parse_stored(table_sql) else {
        return Ok(Value::Null);
    };
    let indexes = match sql == table_sql {
        true => table.list_constraint_indexes(),
        false => Vec::from_iter(IndexDefinition::parse_stored(sql)),
    };
    let descriptions = indexes
        .iter()
        .filter(|index| index.name != PROVISIONAL_KEY_NAME)
        .map(|index| describe_index(index, &table));
    Ok(Json::from_iter(descriptions).to_string().into())
}

fn describe_index(index: &IndexDefinition, table: &TableDefinition) -> Json {
    let describe_key = |key: &IndexKey| match &key.operand {
        KeyOperand::Column(name) => {
            let index = table.find_stored_column(name);
            let name = index.map_or(&name.text, |index| &table.columns[index].name);
            json!([index.map_or(0, |index| index + 1), name, key.is_descending])
        }
        KeyOperand::Expression(expression) => {
            json!([0, expression.get_display_text(), key.is_descending])
        }
    };
    let keys = join_items(index.keys.iter().map(|key| {
        let text = match &key.operand {
            KeyOperand::Column(name) => format_name(name),
            KeyOperand::Expression(expression) => expression.get_display_text().to_owned(),
        };
        text + if key.is_descending { " DESC" } else { "" }
    }));
    let predicate = index
        .predicate
        .as_ref()
        .map(|predicate| predicate.get_display_text());
    let included = Vec::from_iter(
        index
            .included_columns
            .iter()
            .map(|it| IndexKey::for_column(it)),
    );
    let include_clause = match included.is_empty() {
        true => String::new(),
        false => format!(
            " INCLUDE ({})",
            join_items(index.included_columns.iter().map(|it| format_name(it)))
        ),
    };
    json!({
        "name": index.name,
        "kind": index.constraint.map(|kind| if kind == KeyKind::Primary { "p" } else { "u" }),
        "is_unique": index.is_unique,
        "keys": Json::from_iter(index.keys.iter().map(describe_key)),
        "attributes": Json::from_iter(index.keys.iter().chain(&included).map(describe_key)),
        "predicate": predicate,
        "constraint": index.constraint.map(|kind| format!("{} ({keys}){include_clause}", kind.get_keywords())),
        "definition": format!(
            "CREATE {}INDEX {} ON {} USING btree ({keys}){include_clause}{}",
            if index.is_unique { "UNIQUE " } else { "" },
            format_name(&index.name),
            format_stored_name(&table.name),
            predicate.map_or_else(String::new, |predicate| format!(" WHERE {predicate}"))
        ),
    })
}

/// Converts the text of a `regclass` to its schema, which may be empty, a dot and its name.
pub(crate) fn fold_name(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let text = format_value(&arguments[0]);
    let mut cursor = Cursor::new(&text);
    let name = match (
        cursor.take_name(),
        cursor.accept(".").then(|| cursor.take_name()),
    ) {
        (Ok(schema), Some(Ok(name))) => format!("{schema}.{name}"),
        (Ok(name), None) => format!(".{name}"),
        _ => format!(".{text}"),
    };
    Ok(name.into())
}
