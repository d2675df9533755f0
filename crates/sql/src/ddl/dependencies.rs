//! Which views, triggers and foreign keys depend on a relation.
//!
//! Dependencies are read from the stored text, so they hold for legacy objects and follow renames.

use tenure_protocol::{SqlError, SqlState};

use crate::lexer::{Lexer, Token};
use crate::quoting::unquote_text;
use crate::schema::definition::{Parser, TableDefinition};
use crate::schema::{Namespace, ObjectKind, Schema, StoredObject};

/// The keywords that end a `FROM` clause.
const CLAUSE_KEYWORDS: [&str; 15] = [
    "SELECT",
    "VALUES",
    "WITH",
    "WHERE",
    "GROUP",
    "HAVING",
    "WINDOW",
    "ORDER",
    "LIMIT",
    "UNION",
    "INTERSECT",
    "EXCEPT",
    "SET",
    "RETURNING",
    ";",
];

/// A place where a statement reads or writes a relation.
struct Reference {
    namespace: Option<Namespace>,
    name: String,
    /// The name that qualifies its columns. If it has no alias, this may be the next keyword.
    alias: Option<String>,
}

/// Returns the objects of `kind` whose text may contain `name`.
fn list_candidates(
    schema: Schema<'_>,
    kind: ObjectKind,
    name: &str,
) -> Result<Vec<StoredObject>, SqlError> {
    // The text has each quote of the name doubled or not, depending on the quotes around it.
    let prefix = name.split(['"', '\'', '`']).next().unwrap_or_default();
    schema.list_objects(
        "type = ?1 AND instr(lower(sql), lower(?2))",
        &[kind.get_name(), prefix],
    )
}

/// Returns the views or the triggers that read or write `relation`, and the triggers on it.
pub(super) fn list_dependents(
    schema: Schema<'_>,
    kind: ObjectKind,
    relation: &StoredObject,
) -> Result<Vec<StoredObject>, SqlError> {
    let condition = "name = ?1 COLLATE NOCASE AND type IN ('table', 'view')";
    let first_namespace = (schema.list_objects(condition, &[&relation.name])?.first())
        .map_or(Namespace::Main, |object| object.namespace);
    let mut objects = list_candidates(schema, kind, &relation.name)?;
    objects.retain(|object| {
        let default_namespace = match object.namespace {
            Namespace::Main => Namespace::Main,
            Namespace::Temp => first_namespace,
        };
        (list_references(object, &relation.name).iter())
            .any(|reference| reference.namespace.unwrap_or(default_namespace) == relation.namespace)
    });
    Ok(objects)
}

/// Returns the triggers that SQLite drops together with `relation`.
pub(super) fn list_own_triggers(
    schema: Schema<'_>,
    relation: &StoredObject,
) -> Result<Vec<StoredObject>, SqlError> {
    let mut triggers = list_dependents(schema, ObjectKind::Trigger, relation)?;
    triggers.retain(|trigger| trigger.table_name.eq_ignore_ascii_case(&relation.name));
    Ok(triggers)
}

/// Returns the tables with a foreign key to `parent`, which may be one of them.
pub(super) fn list_referencing_tables(
    schema: Schema<'_>,
    parent: &StoredObject,
) -> Result<Vec<TableDefinition>, SqlError> {
    let mut tables = Vec::new();
    for object in list_candidates(schema, ObjectKind::Table, &parent.name)? {
        if object.namespace == parent.namespace
            && let Some(table) = TableDefinition::parse_stored(&object.sql)?
            && table
                .constraints
                .iter()
                .any(|it| it.get_reference_to(&parent.name).is_some())
        {
            tables.push(table);
        }
    }
    Ok(tables)
}

/// Returns whether `dependent`, one of [`list_dependents`], names a column of that relation.
pub(super) fn has_column_reference(
    dependent: &StoredObject,
    table_name: &str,
    column_name: &str,
) -> bool {
    let references = list_references(dependent, table_name).into_iter();
    let mut qualifiers = Vec::from_iter(references.filter_map(|reference| reference.alias));
    qualifiers.push(table_name.to_owned());
    if dependent.table_name.eq_ignore_ascii_case(table_name) {
        qualifiers.extend(["new".to_owned(), "old".to_owned()]);
    }
    // Generated queries qualify every column. Triggers also name the columns that they write.
    let has_bare_columns = dependent.is_legacy();
    let tokens = Vec::from_iter(Lexer::for_stored(&dependent.sql));
    tokens.windows(3).any(|window| {
        // Only a legacy view has a star that is not expanded.
        let is_star =
            window[2].matches_text("*") && window[1].is_any(&["SELECT", "DISTINCT", ",", "."]);
        (is_identifier(&window[2], column_name) || is_star && dependent.kind == ObjectKind::View)
            && match window[1].matches_text(".") {
                true => qualifiers
                    .iter()
                    .any(|name| is_identifier(&window[0], name)),
                false => has_bare_columns && !window[1].matches_text("AS"),
            }
    })
}

fn is_identifier(token: &Token<'_>, name: &str) -> bool {
    token.is_name() && unquote_text(token.text).eq_ignore_ascii_case(name)
}

/// Returns the references of a view or a trigger to relations called `name`.
fn list_references(object: &StoredObject, name: &str) -> Vec<Reference> {
    let (mut parser, mut references) = (Parser::for_stored(&object.sql), Vec::new());
    if object.kind == ObjectKind::Trigger && parser.take_until(&["ON"]).is_ok() {
        parser.advance();
        references.extend(peek_reference(&parser));
    }
    // Whether the parser is in a `FROM` clause, and the same for each enclosing parenthesis.
    let (mut is_in_from, mut enclosing_states) = (false, Vec::new());
    let mut is_common_table = false;
    while let Some(token) = parser.advance() {
        if token.matches_text("DISTINCT") {
            parser.accept("FROM");
        } else if token.matches_text("(") {
            enclosing_states.push(is_in_from);
        } else if token.matches_text(")") {
            is_in_from = enclosing_states.pop().unwrap_or_default();
        } else if token.is_any(&["FROM", "JOIN"]) || token.is_any(&CLAUSE_KEYWORDS) {
            is_in_from = token.is_any(&["FROM", "JOIN"]);
        } else if !token.matches_text(",") {
            is_common_table |= is_identifier(&token, name) && is_at_common_table_body(&parser);
            // A parenthesis after anything else holds expressions or column names.
            if parser.accept("(") {
                enclosing_states.push(std::mem::take(&mut is_in_from));
            }
        }
        let is_target = token.is_any(&["INTO", "UPDATE"]);
        if is_target && parser.accept("OR") {
            parser.advance();
        }
        if is_target || is_in_from && token.is_any(&["FROM", "JOIN", ",", "("]) {
            references.extend(peek_reference(&parser));
        }
    }
    references.retain(|reference| {
        reference.name.eq_ignore_ascii_case(name)
            && (reference.namespace.is_some() || !is_common_table)
    });
    references
}

fn is_at_common_table_body(parser: &Parser<'_>) -> bool {
    let mut parser = parser.clone();
    parser.take_optional_names().is_ok()
        && parser.accept_any(&["AS (", "AS MATERIALIZED", "AS NOT"])
}

fn peek_reference(parser: &Parser<'_>) -> Option<Reference> {
    let mut parser = parser.clone();
    parser
        .peek()
        .filter(|token| !token.is_any(&CLAUSE_KEYWORDS))?;
    let name = parser.take_qualified_name().ok()?;
    parser.accept("AS");
    Some(Reference {
        namespace: name.namespace,
        name: name.name.text,
        alias: parser.take_name().ok().map(|alias| alias.text),
    })
}

/// `target` and `dependent` each start with a noun, as in `table "t"`.
pub(super) fn create_dependency_error(target: &str, dependent: &str) -> SqlError {
    let message = format!("cannot drop {target} because {dependent} depends on it");
    SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
        .with_hint("Use DROP ... CASCADE to drop the dependent objects too.")
}

pub(super) fn describe_constraint(constraint_name: &str, table_name: &str) -> String {
    format!("constraint \"{constraint_name}\" on table \"{table_name}\"")
}
