//! Adds a foreign key to an existing table, and orders tables by their foreign keys.
//!
//! SQLite has no `ADD FOREIGN KEY`, but a foreign key changes no stored row, so editing the table's
//! definition is enough. A placeholder `CHECK` marks where the key goes. Adding it takes the write
//! lock, and dropping it makes SQLite parse the edited definition.

use super::statements::TableName;
use super::{RewriteResult, Rewriter};
use crate::cursor::Cursor;
use crate::ddl::SCHEMA_EDIT_PREFIX;
use crate::errors::create_unsupported_error;
use crate::functions::{REFUSE_FUNCTION, REFUSE_VIOLATION_FUNCTION};
use crate::lexer::Token;
use crate::quoting::{quote_name, quote_string};
use crate::rewrite::old_schema::Schema;

const PLACEHOLDER: &str = "CONSTRAINT tenure_placeholder CHECK (1)";
const TEMP_FEATURE: &str = "adding a foreign key to a temp table";
const TEMP_HINT: &str = "Declare the key in CREATE TEMP TABLE.";
/// The only text that reaches the definition unquoted.
const CLAUSES: [&str; 12] = [
    "ON DELETE",
    "ON UPDATE",
    "SET NULL",
    "SET DEFAULT",
    "CASCADE",
    "RESTRICT",
    "NO ACTION",
    "MATCH SIMPLE",
    "NOT DEFERRABLE",
    "DEFERRABLE",
    "INITIALLY DEFERRED",
    "INITIALLY IMMEDIATE",
];

impl Rewriter<'_> {
    /// Translates what follows `ADD [CONSTRAINT name] FOREIGN KEY`.
    pub(super) fn rewrite_added_foreign_key(
        &mut self,
        table: &TableName,
        name: Option<&str>,
    ) -> RewriteResult<Vec<String>> {
        if table.qualified.starts_with("temp.") {
            return Err(create_unsupported_error(TEMP_FEATURE, TEMP_HINT));
        }
        let columns = take_column_list(&mut self.cursor)?;
        self.cursor.expect("REFERENCES")?;
        let parent = self.take_table_name(false)?;
        self.get_insertable_columns(&parent)?;
        let parent_columns = match self.cursor.is_at("(") {
            true => quote_string(&take_column_list(&mut self.cursor)?),
            // To SQLite, a primary key that ALTER TABLE added is only an index.
            false => format!(
                "(SELECT ifnull('(' || group_concat(format('\"%w\"', name), ', ' ORDER BY seqno) || ')', '') \
                 FROM pragma_index_info({}))",
                quote_string(&format!("{}_pkey", parent.bare))
            ),
        };
        let mut clauses = String::new();
        while let Some(clause) = CLAUSES.iter().find(|clause| self.cursor.accept(clause)) {
            clauses.extend([" ", clause]);
        }
        let is_validated = !self.cursor.accept("NOT VALID");

        let name = name.map_or_else(String::new, |name| format!("CONSTRAINT {name} "));
        let parent = quote_name(&parent.bare);
        let head = quote_string(&format!("{name}FOREIGN KEY {columns} REFERENCES {parent} "));
        let tail = quote_string(&format!("{clauses}, {PLACEHOLDER}"));
        let bare = quote_string(&table.bare);
        let qualified = format!("main.{}", quote_name(&table.bare));
        let mut statements = vec![
            format!(
                "SELECT {REFUSE_FUNCTION}('{TEMP_FEATURE}', '{TEMP_HINT}') FROM temp.sqlite_schema \
                 WHERE name = {bare} COLLATE NOCASE"
            ),
            // The edit must find nothing but the placeholder itself.
            format!(
                "SELECT {REFUSE_FUNCTION}('a definition that contains tenure_placeholder', 'Remove that text.') \
                 FROM main.sqlite_schema WHERE name = {bare} COLLATE NOCASE AND instr(sql, '{PLACEHOLDER}')"
            ),
            format!("ALTER TABLE {qualified} ADD {PLACEHOLDER}"),
        ];
        statements.push(format!(
            "{SCHEMA_EDIT_PREFIX}main.sqlite_master \
             SET sql = replace(sql, '{PLACEHOLDER}', {head} || {parent_columns} || {tail}) \
             WHERE type = 'table' AND name = {bare} COLLATE NOCASE"
        ));
        statements.push(format!(
            "ALTER TABLE {qualified} DROP CONSTRAINT tenure_placeholder"
        ));
        // SQLite numbers a table's foreign keys from the last one.
        statements.extend(is_validated.then(|| {
            format!(
                "SELECT {REFUSE_VIOLATION_FUNCTION}(\"table\", parent) \
                 FROM pragma_foreign_key_check({bare}) WHERE fkid = 0"
            )
        }));
        Ok(statements)
    }
}

fn take_column_list(cursor: &mut Cursor<'_>) -> RewriteResult<String> {
    cursor.expect("(")?;
    let columns = cursor.take_list(|cursor| Ok(cursor.take_if(Token::is_name)?.text))?;
    cursor.expect(")")?;
    Ok(format!("({})", columns.join(", ")))
}

/// Puts each table before those that it references, except in a cycle. SQLite empties one table at a
/// time, and checks the foreign keys after each.
pub(super) fn sort_children_first(tables: &mut Vec<TableName>, schema: &dyn Schema) {
    if tables.len() < 2 {
        return;
    }
    let find_index = |name: &String| {
        let mut names = tables.iter().map(|table| &table.bare);
        names.position(|other| other.eq_ignore_ascii_case(name))
    };
    let list_parents = |(index, table): (usize, &TableName)| {
        let names = schema.list_referenced_tables(&table.bare);
        let indexes = names.iter().filter_map(find_index);
        Vec::from_iter(indexes.filter(|parent| *parent != index))
    };
    let parents = Vec::from_iter(tables.iter().enumerate().map(list_parents));
    let mut child_counts = vec![0_usize; tables.len()];
    (parents.iter().flatten()).for_each(|parent| child_counts[*parent] += 1);
    let mut remaining = Vec::from_iter(tables.drain(..).enumerate());
    while !remaining.is_empty() {
        let childless = remaining
            .iter()
            .position(|(index, _)| child_counts[*index] == 0);
        let (index, table) = remaining.remove(childless.unwrap_or(0));
        (parents[index].iter()).for_each(|parent| child_counts[*parent] -= 1);
        tables.push(table);
    }
}
