//! Rewrites a definition so that plain SQLite can evaluate it, and reverses that at an import.
//!
//! The rewritten text carries the original in a comment. It is restored only if a checksum shows that
//! nobody has changed the definition since.

use std::collections::{BTreeSet, HashMap};

use tenure_protocol::SqlError;
use tenure_sql::schema::definition::{
    ConstraintKind, IndexDefinition, MARKER_PREFIX, Marker, TableDefinition, list_readable_names,
};
use tenure_sql::schema::split_stored_name;
use tenure_sql_core::channel_calls::NOTIFY_FUNCTION;
use tenure_sql_core::functions::{AGGREGATES, FUNCTIONS};
use tenure_sql_core::inverted::TERMS_FUNCTION;
use tenure_sql_core::lexer::{Kind, Lexer, Token};
use tenure_sql_core::quoting::{quote_name, unquote_text};
use tenure_sql_core::sequence_calls::{
    CURRENT_VALUE_FUNCTION, DEFAULT_VALUE_FUNCTION, NEXT_VALUE_FUNCTION, SET_VALUE_FUNCTION,
};
use tenure_sql_core::token_stream::TokenCursor;
use tenure_sql_core::types::{
    INTERVAL_COLLATION, JSONB_COLLATION, NUMERIC_COLLATION, Type, VERSION_5_COLLATION_PREFIX,
};

use super::calls::{Node, rewrite_nodes};
use super::missing_values::remove_missing_values;
use super::substitutes::{find_substitute, render_interval_key};

/// A JSON array with the checksum and the original text follows. This is a stored format.
const COMMENT_PREFIX: &str = "/*tenure:exported ";

/// A level of parentheses takes up to about 8 of the 100 entries in the stack of an older parser.
const MAX_EXPORTED_DEPTH: usize = 8;
const DEEP_EXPRESSION_SUBSTITUTE: &str = "pg_raise('54001', 'an export omitted this expression')";

/// The functions of a stored definition that only the engine implements.
const ENGINE_FUNCTIONS: [&str; 5] = [
    NEXT_VALUE_FUNCTION,
    DEFAULT_VALUE_FUNCTION,
    SET_VALUE_FUNCTION,
    CURRENT_VALUE_FUNCTION,
    NOTIFY_FUNCTION,
];

#[derive(Debug, Default, PartialEq, Eq)]
pub struct PortableSql {
    pub sql: String,
    /// A comparison, or a call other than the check of a column's type, was replaced.
    pub has_substitutes: bool,
    /// The functions that Tenure adds to SQLite and that `sql` still calls.
    pub remaining_functions: BTreeSet<String>,
}

/// `sql` is the text of one row of `sqlite_schema`.
pub fn convert_to_portable_sql(sql: &str) -> PortableSql {
    // SQLite cannot maintain an inverted index. After an import, the writer builds it again.
    let index = sql
        .contains(TERMS_FUNCTION)
        .then(|| IndexDefinition::parse_stored(sql).ok());
    if let Some(mut index) = index.flatten()
        && index.term_kinds.take().is_some()
    {
        return convert_to_portable_sql(&index.render_statement(""));
    }
    convert_definition(sql, sql)
}

/// Like [`convert_to_portable_sql`], but each check of a table accepts the values for which a substitute is inexact:
/// numbers of over 15 digits, and text outside ASCII. An import verifies the original checks.
pub fn convert_with_lenient_checks(sql: &str) -> PortableSql {
    let Ok(Some(mut table)) = TableDefinition::parse_stored(sql) else {
        return convert_to_portable_sql(sql);
    };
    for constraint in &mut table.constraints {
        if let ConstraintKind::Check { condition, .. } = &mut constraint.kind
            && convert_to_portable_sql(&condition.sql).has_substitutes
        {
            let names = list_readable_names(&condition.sql);
            for column in table
                .columns
                .iter()
                .filter(|it| names.contains(&it.name.to_ascii_lowercase()))
            {
                let name = quote_name(&column.name);
                let is_inexact = match column.data_type {
                    Type::Numeric(_) => format!("length({name}) > 15"),
                    other if other.is_string() => {
                        format!("length({name}) < length(CAST({name} AS BLOB))")
                    }
                    _ => continue,
                };
                condition.sql += &format!(" OR ifnull({is_inexact}, 0)");
            }
        }
    }
    convert_definition(&table.render_statement(""), sql)
}

/// Like [`convert_with_lenient_checks`], and an index is not unique if a substitute can make its keys equal.
pub fn convert_with_lenient_indexes(sql: &str) -> PortableSql {
    match sql.strip_prefix("CREATE UNIQUE ") {
        Some(rest) if convert_to_portable_sql(sql).has_substitutes => {
            convert_definition(&format!("CREATE {rest}"), sql)
        }
        _ => convert_with_lenient_checks(sql),
    }
}

/// An import replaces the result with `original`.
fn convert_definition(sql: &str, original: &str) -> PortableSql {
    let (mut remaining_functions, mut has_substitutes) = (BTreeSet::new(), false);
    if Lexer::for_stored(sql).any(|token| token.matches_text("REGEXP")) {
        remaining_functions.insert("regexp".to_owned());
    }
    let has_query = sql.starts_with("CREATE VIEW") || sql.starts_with("CREATE TRIGGER");
    let complete_sql = remove_missing_values(sql);
    let mut portable = rewrite_nodes(complete_sql.as_deref().unwrap_or(sql), |node| match node {
        Node::Collate {
            name: NUMERIC_COLLATION,
            operand: Some(operand),
        } => {
            has_substitutes = true;
            Some(format!("CAST({operand} AS NUMERIC)"))
        }
        // A query's result columns also have the collation, and must not become seconds.
        Node::Collate {
            name: INTERVAL_COLLATION,
            ..
        } if has_query => {
            remaining_functions.insert(format!("COLLATE {INTERVAL_COLLATION}"));
            None
        }
        Node::Collate {
            name: INTERVAL_COLLATION,
            operand: Some(operand),
        } if let Some(key) = render_interval_key(operand) => {
            has_substitutes = true;
            Some(key)
        }
        Node::Collate {
            name: NUMERIC_COLLATION | JSONB_COLLATION | INTERVAL_COLLATION,
            operand,
        } => Some(operand.unwrap_or_default().to_owned()),
        // Their values are then compared by their text.
        Node::Collate { name, operand } if name.starts_with(VERSION_5_COLLATION_PREFIX) => {
            has_substitutes |= operand.is_some();
            Some(operand.unwrap_or_default().to_owned())
        }
        // Before 3.47, the message must be a literal.
        Node::Call {
            name: "raise",
            arguments: [action, message],
        } if Lexer::for_stored(message).nth(1).is_some() => {
            has_substitutes = true;
            let literal = Lexer::for_stored(message).find(|it| it.is_string());
            Some(format!(
                "RAISE({action}, {})",
                literal.map_or("'a trigger refused the change'", |it| it.text)
            ))
        }
        Node::Call { name, arguments } if is_added_function(name, arguments.len()) => {
            find_substitute(name, arguments).inspect(|_| has_substitutes |= name != "pg_check")
        }
        _ => None,
    });
    portable = rewrite_nodes(&portable, |node| match node {
        Node::Call { name, arguments } if is_added_function(name, arguments.len()) => {
            remaining_functions.insert(name.to_owned());
            // Older versions of SQLite cannot parse a keyword as the name of a function.
            matches!(name, "left" | "right")
                .then(|| format!("{}({})", quote_name(name), arguments.join(", ")))
        }
        _ => None,
    });
    // An import also needs the original to notice the renames that outdate a source.
    if portable != original || sql.starts_with("CREATE TABLE") && sql.contains(MARKER_PREFIX) {
        attach_original(&mut portable, original);
    }
    PortableSql {
        sql: portable,
        has_substitutes,
        remaining_functions,
    }
}

fn attach_original(portable: &mut String, sql: &str) {
    let json = serde_json::json!([crc32fast::hash(portable.as_bytes()), sql]).to_string();
    // `VACUUM` drops what follows the last token.
    let offset = Lexer::for_stored(portable)
        .last()
        .map_or(0, |token| token.start);
    portable.insert_str(
        offset,
        &format!("{COMMENT_PREFIX}{}*/", json.replace('/', "\\u002f")),
    );
}

/// Replaces the most deeply nested operands of the definition `sql` with a call that fails. An older SQLite
/// that cannot parse one definition reads nothing in the file.
pub fn truncate_deep_expressions(sql: &str) -> String {
    let (mut output, mut copied_end, mut depth) = (String::new(), 0, 0_usize);
    // An index is rebuilt with the new text.
    let is_index = TokenCursor::for_stored(sql).accept_any(&["CREATE INDEX", "CREATE UNIQUE"]);
    let value = if is_index {
        "NULL"
    } else {
        DEEP_EXPRESSION_SUBSTITUTE
    };
    let (mut cursor, mut follows_symbol) = (TokenCursor::for_stored(sql), false);
    while let Some(token) = cursor.advance() {
        let is_parenthesis = token.text == "(";
        // Generated text has keywords in upper case.
        let is_function = token.text.starts_with(|it: char| it.is_ascii_lowercase())
            && !token.text.starts_with("tenure_");
        let substitute = match is_parenthesis {
            _ if depth < MAX_EXPORTED_DEPTH => None,
            true if cursor.accept_any(&["SELECT", "WITH"]) => Some(format!("(SELECT {value})")),
            true => (follows_symbol || cursor.accept_any(&["CASE", "NOT"]))
                .then(|| format!("({value})")),
            false => (is_function && cursor.accept("(")).then(|| value.to_owned()),
        };
        follows_symbol =
            (token.kind == Kind::Symbol || token.is_any(&["AND", "OR"])) && substitute.is_none();
        if let Some(substitute) = substitute {
            let _ = cursor.take_until(&[")"]);
            cursor.advance();
            output.extend([&sql[copied_end..token.start], &substitute]);
            copied_end = cursor.get_consumed_end();
        } else {
            depth = (depth + usize::from(is_parenthesis))
                .saturating_sub(usize::from(token.text == ")"));
        }
    }
    output += &sql[copied_end..];
    attach_original(&mut output, sql);
    output
}

fn is_added_function(name: &str, argument_count: usize) -> bool {
    let has_signature =
        |other_name, count| other_name == name && [-1, argument_count as i32].contains(&count);
    FUNCTIONS
        .iter()
        .any(|function| has_signature(function.name, function.argument_count))
        || AGGREGATES.iter().any(|aggregate| aggregate.name == name)
        || ENGINE_FUNCTIONS.contains(&name)
}

/// Reverses [`convert_to_portable_sql`]. A table that was changed since keeps its expressions as
/// they are, and regains only the collations and checks of its columns' types.
pub fn restore_exported_sql(sql: &str) -> Result<String, SqlError> {
    Ok(match parse_comment(sql) {
        None => sql.to_owned(),
        Some((portable, checksum, original))
            if crc32fast::hash(portable.as_bytes()) == checksum =>
        {
            original
        }
        Some((portable, ..)) if portable.starts_with("CREATE TABLE") => {
            TableDefinition::parse_stored(&portable)?
                .map_or(portable, |table| table.render_statement(""))
        }
        Some((portable, _, original)) => apply_renames(&original, &portable).unwrap_or(portable),
    })
}

/// Returns `original` with the names of `current`, if that is its portable form after renames in SQLite.
fn apply_renames(original: &str, current: &str) -> Option<String> {
    let replace_names = |get_name: &dyn Fn(&Token<'_>) -> String| {
        let (mut sql, mut copied_end) = (String::new(), 0);
        for token in Lexer::for_stored(original).filter(|it| it.kind == Kind::QuotedName) {
            sql.extend([&original[copied_end..token.start], &get_name(&token)]);
            copied_end = token.get_end_offset();
        }
        sql + &original[copied_end..]
    };
    // A substitute repeats and reorders its operands, so each name is traced by its offset.
    let format_offset = |token: &Token<'_>| format!("\"{}\"", token.start);
    let traced = convert_to_portable_sql(&replace_names(&format_offset)).sql;
    let list_texts = |sql| Lexer::for_stored(sql).map(|token| token.text);
    let names: HashMap<_, _> = list_texts(&traced).zip(list_texts(current)).collect();
    let renamed = replace_names(&|token| {
        (*names.get(&*format_offset(token)).unwrap_or(&token.text)).to_owned()
    });
    let portable = convert_to_portable_sql(&renamed).sql;
    list_texts(&portable)
        .eq(list_texts(current))
        .then_some(renamed)
}

/// Returns `sql` without its comment, and the checksum and the original text from that comment.
fn parse_comment(sql: &str) -> Option<(String, u32, String)> {
    let (head, rest) = sql.rsplit_once(COMMENT_PREFIX)?;
    let (json, tail) = rest.split_once("*/")?;
    let is_in_token = Lexer::for_stored(sql)
        .any(|token| (token.start..token.get_end_offset()).contains(&head.len()));
    let (checksum, original) = serde_json::from_str(json).ok().filter(|_| !is_in_token)?;
    Some(([head, tail].concat(), checksum, original))
}

/// Returns the former lowercase names of the exported table `sql` and of its columns, if they may have changed.
pub fn list_changed_names(sql: &str) -> Vec<String> {
    let list_names = |sql: &str| {
        let table = TableDefinition::parse_stored(sql).ok()??;
        let columns = table.columns.iter().map(|it| &*it.name);
        let names = std::iter::once(split_stored_name(&table.name).1).chain(columns);
        Some(Vec::from_iter(names.map(str::to_ascii_lowercase)))
    };
    let names = parse_comment(sql)
        .and_then(|(current, _, original)| list_names(&original).zip(list_names(&current)));
    let (old_names, new_names) = names.unwrap_or_default();
    let changes = old_names
        .into_iter()
        .enumerate()
        .filter(|(index, name)| new_names.get(*index) != Some(name));
    changes.map(|(_, name)| name).collect()
}

/// Removes each source that has one of `names` from the definition `sql`. SQLite's renames skip comments.
pub fn remove_outdated_sources(sql: &str, names: &BTreeSet<String>) -> String {
    let is_outdated = |source: String| {
        Lexer::new(&source)
            .any(|it| it.is_name() && names.contains(&unquote_text(it.text).to_ascii_lowercase()))
    };
    let (mut output, mut copied_end) = (String::new(), 0);
    for token in Lexer::for_stored(sql) {
        let gap = &sql[copied_end..token.start];
        let source = Marker::find_in(gap).and_then(|marker| marker.source);
        output.extend([
            if source.is_some_and(is_outdated) {
                " "
            } else {
                gap
            },
            token.text,
        ]);
        copied_end = token.get_end_offset();
    }
    output + &sql[copied_end..]
}
