//! Makes a schema change fail if it would give a name in a routine another object.

use tenure_protocol::SqlError;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::quote_string;
use tenure_sql_core::routines::calls::BINDING_FUNCTION;
use tenure_sql_core::token_stream::TokenCursor;

use super::encode_definition;
use crate::ddl::script::Script;
use crate::routines::BindingCheck;
use crate::schema::Namespace;

/// Returns the lowercase text that a routine must contain for `sql` to affect its names, or `None` if that is impossible.
/// Without this filter, restoring a dump would translate every routine for each statement.
fn find_required_text(sql: &str) -> Option<String> {
    let mut cursor = TokenCursor::new(sql);
    let is_creation = cursor.accept("CREATE");
    if !is_creation && !cursor.accept_any(&["ALTER", "DROP"]) {
        return None;
    }
    while cursor.accept_any(&[
        "OR REPLACE",
        "UNLOGGED",
        "TEMP",
        "TEMPORARY",
        "VIRTUAL",
        "UNIQUE",
        "CONSTRAINT",
    ]) {}
    if cursor.advance()?.is_any(&["INDEX", "TRIGGER", "DATABASE"]) {
        return None;
    } else if !is_creation {
        return Some(String::new());
    }
    cursor.accept("IF NOT EXISTS");
    let mut name = cursor.take_name().unwrap_or_default();
    if cursor.accept(".") {
        name = cursor.take_name().unwrap_or_default();
    }
    // A routine has a long name in full or truncated, and its quotes doubled.
    let characters = name
        .chars()
        .take_while(|it| it.is_alphanumeric() || *it == '_');
    Some(String::from_iter(characters.take(15)).to_ascii_lowercase())
}

/// Returns the lowercase name of the table to which `sql` may add a column.
fn find_extended_table(sql: &str) -> Option<String> {
    let mut cursor = TokenCursor::new(sql);
    cursor.expect("ALTER TABLE").ok()?;
    cursor.accept("IF EXISTS");
    cursor.accept("ONLY");
    let mut name = cursor.take_name().ok()?;
    if cursor.accept(".") {
        name = cursor.take_name().ok()?;
    }
    Lexer::new(sql)
        .any(|it| it.matches_text("ADD"))
        .then(|| name.to_ascii_lowercase())
}

/// `script` has all other statements of `sql`.
pub(in crate::ddl) fn add_binding_check(
    script: &mut Script<'_>,
    sql: &str,
) -> Result<(), SqlError> {
    let Some(required_text) =
        find_required_text(sql).filter(|_| !script.keeps_bindings && !script.is_empty())
    else {
        return Ok(());
    };
    let (mut routines, extended_table) = (Vec::new(), find_extended_table(sql));
    for routine in script.schema.list_all_routines()? {
        let definition = &routine.definition;
        let mut texts =
            (definition.parameters.iter().flat_map(|it| &it.default)).chain([&definition.body]);
        if definition.has_bound_text()
            && !script.dropped_routines.contains(&routine.oid)
            && script.replaced_routine != Some(routine.oid)
            && texts.any(|text| text.to_ascii_lowercase().contains(&required_text))
        {
            let mut new_definition = definition.clone();
            // As in PostgreSQL, a body does not see a later column.
            if routine.get_namespace() == Namespace::Main
                && definition.has_standard_body
                && (extended_table.as_ref())
                    .is_some_and(|it| definition.body.to_ascii_lowercase().contains(it))
            {
                new_definition.expand_names(true, script.schema)?;
            }
            if new_definition != *definition {
                let json = encode_definition(&new_definition);
                script.edit_catalog(
                    Namespace::Main,
                    definition.get_entry_key().render_definition_change(&json),
                );
            }
            let hashes = new_definition.hash_bindings(script.schema)?;
            routines.push((routine.oid, hashes.into_iter().map(Result::ok).collect()));
        }
    }
    if !routines.is_empty() {
        let is_restricted_drop = TokenCursor::new(sql).is_at("DROP")
            && !Lexer::new(sql).any(|it| it.matches_text("CASCADE"));
        let check = serde_json::json!(BindingCheck {
            is_restricted_drop,
            routines
        });
        (script.final_statements).insert(
            0,
            format!(
                "SELECT {BINDING_FUNCTION}({})",
                quote_string(&check.to_string())
            ),
        );
    }
    Ok(())
}
