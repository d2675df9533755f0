//! Finds the statements whose work the engine can do beside other commits.

use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::routines::calls::iter_routine_ids;
use tenure_sql_core::token_stream::TokenCursor;

use super::migration::MIGRATION_STATEMENT;
use super::script::is_catalog_update;
use crate::schema::definition::TableDefinition;
use crate::translate::Translation;

/// A `CREATE INDEX` or `DROP INDEX` in the main database. Its names are SQLite's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexChange {
    pub has_concurrently: bool,
    pub action: IndexAction,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IndexAction {
    Create {
        index_name: String,
        table_name: String,
        /// One of the translation's, except perhaps for the index's name.
        statement: String,
        calls_routine: bool,
    },
    Drop {
        index_names: Vec<String>,
    },
}

/// `translation` is that of the client's statement `sql`.
pub fn find_index_change(sql: &str, translation: &Translation) -> Option<IndexChange> {
    let mut cursor = TokenCursor::new(sql);
    let mut statements = (translation.statements.iter()).filter(|it| !is_catalog_update(it));
    let action = if cursor.accept_any(CREATE_PHRASES) {
        // Any earlier statement could change the table.
        let statement = statements.next()?.clone();
        let (index_name, mut rest) = take_index_name(&statement, CREATE_PHRASES)?;
        let table_name = rest.accept("ON").then(|| rest.take_name().ok())??;
        IndexAction::Create {
            index_name,
            table_name,
            calls_routine: iter_routine_ids(&statement).count() > 0,
            statement,
        }
    } else if cursor.accept(MIGRATION_STATEMENT) && cursor.accept("INDEX") {
        // The name is in use until the script drops the empty index.
        let old_statement = statements.find(|it| it.starts_with("CREATE INDEX"))?;
        let (_, mut rest) = take_index_name(old_statement, CREATE_PHRASES)?;
        let body = &old_statement[rest.get_consumed_end()..];
        let action = IndexAction::Create {
            index_name: REPLACEMENT_NAME.to_owned(),
            table_name: rest.accept("ON").then(|| rest.take_name().ok())??,
            calls_routine: iter_routine_ids(body).count() > 0,
            statement: format!("CREATE INDEX main.\"{REPLACEMENT_NAME}\"{body}"),
        };
        return Some(IndexChange {
            has_concurrently: true,
            action,
        });
    } else if cursor.accept("DROP INDEX") {
        let names = statements.filter_map(|it| Some(take_index_name(it, &["DROP INDEX"])?.0));
        let index_names = Vec::from_iter(names);
        (!index_names.is_empty()).then_some(IndexAction::Drop { index_names })?
    } else {
        return None;
    };
    Some(IndexChange {
        has_concurrently: cursor.accept("CONCURRENTLY"),
        action,
    })
}

/// Returns whether a virtual column of the table with the stored text `table_sql` calls a routine.
pub fn has_generated_call(table_sql: &str) -> bool {
    let table = TableDefinition::parse_stored(table_sql).ok().flatten();
    let columns = table
        .iter()
        .flat_map(|it| &it.columns)
        .filter(|it| !it.is_stored);
    columns
        .flat_map(|it| &it.generated)
        .any(|it| iter_routine_ids(&it.sql).next().is_some())
}

/// Returns whether two stored definitions of indexes differ at most in their names and comments.
pub fn have_same_entries(left: &str, right: &str) -> bool {
    let list_tokens = |sql| {
        let mut tokens = Vec::from_iter(Lexer::for_stored(sql).map(|it| it.text));
        let name_index = tokens.iter().position(|it| *it == "INDEX").map(|it| it + 1);
        name_index
            .filter(|it| *it < tokens.len())
            .map(|it| tokens.remove(it));
        tokens
    };
    list_tokens(left) == list_tokens(right)
}

const REPLACEMENT_NAME: &str = "tenure replacement";
const CREATE_PHRASES: &[&str] = &["CREATE INDEX", "CREATE UNIQUE INDEX"];

fn take_index_name<'a>(statement: &'a str, phrases: &[&str]) -> Option<(String, TokenCursor<'a>)> {
    let mut cursor = TokenCursor::for_stored(statement);
    (cursor.accept_any(phrases) && cursor.accept("main .")).then_some(())?;
    Some((cursor.take_name().ok()?, cursor))
}
