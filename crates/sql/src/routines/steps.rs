//! A statement with a write inside `WITH`, which SQLite lacks.
//!
//! Each common table becomes a [`Step`]: a statement of its own, whose rows the engine keeps for the later ones. All
//! read the same snapshot. As in PostgreSQL, they run in the order of their first uses, and a write that nothing reads
//! runs after the main statement.

use tenure_protocol::SqlError;
use tenure_sql_core::directives::check_grammar;
use tenure_sql_core::with_statement::{WithStatement, is_write};

use crate::parse::parse_data_statement;
use crate::resolve::Resolver;
use crate::schema::Column;
use crate::translate::{Translation, translate_single_statement};

/// `tenure_find_earlier_change(database_index, table, key, ...)` returns an [`EarlierChange`].
pub const EARLIER_CHANGE_FUNCTION: &str = "tenure_find_earlier_change";

/// What has first written a row during the earlier parts of the running statement.
#[derive(Clone, Copy)]
pub enum EarlierChange {
    None,
    ByPart,
    /// A function or trigger that a part has called.
    ByRoutine,
}

/// What a statement needs beyond its one SQLite statement.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct NestedUse {
    /// It calls a routine that may write, so it must run like a write.
    pub has_volatile_call: bool,
    /// In the order of their execution.
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    /// Its position in `WITH`.
    pub index: usize,
    pub translation: Translation,
    pub follows_main_statement: bool,
}

/// Returns the main statement, which has the steps, and its result columns.
pub(crate) fn translate_steps(
    statement: &WithStatement<'_>,
    resolver: &mut Resolver<'_>,
) -> Result<(Translation, Vec<Column>), SqlError> {
    resolver.nested.has_steps = true;
    let (mut translations, mut dependencies) = (Vec::new(), Vec::new());
    for table in &statement.tables {
        let (translation, columns) = match statement.is_recursive && !is_write(table.sql) {
            true => translate_single_statement(
                &format!(
                    "WITH RECURSIVE {} TABLE {}",
                    table.definition,
                    tenure_sql_core::quoting::quote_name(&table.name)
                ),
                resolver,
            )?,
            false => translate_single_statement(table.sql, resolver)?,
        };
        translations.push(Some(translation));
        dependencies.push(std::mem::take(&mut resolver.nested.read_steps));
        resolver.add_step_table(&table.name, &table.column_names, columns)?;
    }
    let (mut main, columns) = translate_single_statement(statement.main_sql, resolver)?;
    let unread_writes = (0..statement.tables.len())
        .rev()
        .filter(|index| is_write(statement.tables[*index].sql));
    let roots = [(std::mem::take(&mut resolver.nested.read_steps), false)]
        .into_iter()
        .chain(unread_writes.map(|index| (vec![index], true)));
    let steps = &mut main.nested_use.get_or_insert_default().steps;
    for (mut pending, follows_main_statement) in roots {
        pending.reverse();
        while let Some(index) = pending.pop() {
            if !dependencies[index].is_empty() {
                pending.push(index);
                pending.extend(dependencies[index].drain(..).rev());
                continue;
            }
            steps.extend(translations[index].take().map(|translation| Step {
                index,
                translation,
                follows_main_statement,
            }));
        }
    }
    Ok((main, columns))
}

/// Fails only for a syntax error in the query, `INSERT`, `UPDATE` or `DELETE`.
pub(crate) fn check_data_syntax(sql: &str) -> Result<(), SqlError> {
    let parts = match WithStatement::parse_with_write(sql) {
        Some(statement) => statement
            .tables
            .iter()
            .map(|it| it.sql)
            .chain([statement.main_sql])
            .collect(),
        None => vec![sql],
    };
    parts
        .into_iter()
        .try_for_each(|sql| check_grammar(parse_data_statement(sql)))
}
