//! Rewrites an `INSERT` so that a function chooses its rowids, for which SQLite has no hook.

use std::borrow::Cow;
use std::ops::Range;

use crate::cursor::Cursor;
use crate::quoting::{quote_name, quote_string, unquote_text};

/// The SQL function that takes the table's largest rowid and the statement's own value for a row's
/// rowid, which may be `NULL`, and returns the value to insert.
pub const CHOOSE_ROWID_FUNCTION: &str = "tenure_choose_rowid";
/// The SQL function that returns what `last_insert_rowid()` did before the statement.
pub const INITIAL_ROWID_FUNCTION: &str = "tenure_initial_rowid";
const ROWID_NAMES: [&str; 3] = ["rowid", "oid", "_rowid_"];

/// A table with an `INTEGER PRIMARY KEY`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowidTable {
    pub name: String,
    /// The columns that an `INSERT` without a column list fills.
    pub column_names: Vec<String>,
    pub rowid_index: usize,
    /// The database has a `sqlite_sequence` table, which remembers the rowids of deleted rows.
    pub has_sequences: bool,
    pub has_triggers: bool,
}

/// An `INSERT` or `REPLACE` in SQLite's syntax.
#[derive(Debug)]
pub struct Insert<'a> {
    pub table: Cow<'a, str>,
    /// An existing row can make it skip, replace or update instead of failing.
    pub has_conflict_clause: bool,
    sql: &'a str,
    /// Empty without a column list.
    column_names: Vec<String>,
    /// The column list and the source, which the rewrite replaces.
    body: Range<usize>,
    source: Source<'a>,
}

#[derive(Debug)]
enum Source<'a> {
    DefaultValues,
    /// The expressions of a `VALUES` with one row.
    Row(Vec<&'a str>),
    Query(&'a str),
}

impl<'a> Insert<'a> {
    pub fn parse(sql: &'a str) -> Option<Self> {
        let mut cursor = Cursor::new(sql);
        if cursor.is_at("WITH") {
            cursor.take_until(&["INSERT", "REPLACE"]).ok()?;
        }
        let has_resolution = cursor.accept_any(&["REPLACE", "INSERT OR"]);
        if !cursor.is_at("INTO") && !cursor.advance()?.matches_text("INSERT") && !has_resolution {
            return None;
        }
        let table = take_target(&mut cursor)?;
        if cursor.accept("AS") {
            cursor.advance();
        }
        let body_start = cursor.get_consumed_end();
        let column_names = cursor.take_optional_list(Cursor::take_name).ok()?;
        let source = take_source(&mut cursor, sql)?;
        Some(Self {
            table,
            has_conflict_clause: has_resolution || cursor.is_at("ON"),
            sql,
            column_names,
            body: body_start..cursor.get_consumed_end(),
            source,
        })
    }

    /// Returns the statement with [`INITIAL_ROWID_FUNCTION`] for each `last_insert_rowid()` in a source
    /// of several rows, or `None` if it has none. Their value would otherwise depend on whether SQLite
    /// computes all rows first, as it does with `RETURNING`, a trigger or chosen rowids.
    pub fn format_with_initial_rowid(&self) -> Option<String> {
        let Source::Query(query) = self.source else {
            return None;
        };
        let (mut cursor, query_start) = (Cursor::new(query), self.body.end - query.len());
        let (mut sql, mut copied_end) = (String::new(), 0);
        while let Some(token) = cursor.advance() {
            if token.is_name()
                && unquote_text(token.text).eq_ignore_ascii_case("last_insert_rowid")
                && cursor.is_at_phrase("( )")
            {
                sql.extend([
                    &self.sql[copied_end..query_start + token.start],
                    INITIAL_ROWID_FUNCTION,
                ]);
                copied_end = query_start + token.get_end_offset();
            }
        }
        (copied_end > 0).then(|| sql + &self.sql[copied_end..])
    }

    /// Returns an equivalent statement that calls [`CHOOSE_ROWID_FUNCTION`] for each row.
    pub fn format_with_chosen_rowids(&self, table: &RowidTable) -> Option<String> {
        let mut names = match &self.source {
            Source::DefaultValues => Vec::new(),
            _ if self.column_names.is_empty() => table.column_names.clone(),
            _ => self.column_names.clone(),
        };
        let aliases: Vec<_> = (0..names.len()).map(|index| format!("c{index}")).collect();
        let mut values = match &self.source {
            Source::Row(values) => values.iter().map(|value| (*value).to_owned()).collect(),
            Source::DefaultValues | Source::Query(_) => aliases.clone(),
        };
        let rowid_index = names.iter().position(|name| table.is_rowid(name));
        let rowid_index = rowid_index.unwrap_or_else(|| {
            names.push(table.column_names[table.rowid_index].clone());
            values.push("NULL".into());
            names.len() - 1
        });
        let rowid = values.get_mut(rowid_index)?;
        *rowid = format!(
            "{CHOOSE_ROWID_FUNCTION}({}, {rowid})",
            table.format_largest_rowid()
        );
        let (values, aliases) = (values.join(", "), aliases.join(", "));
        let source = match self.source {
            // Without the `WHERE`, a following `ON CONFLICT` would be parsed as part of a join.
            Source::Query(query) => format!(
                "WITH tenure_source({aliases}) AS ({query}) SELECT {values} FROM tenure_source WHERE 1"
            ),
            // SQLite evaluates a single row of `VALUES` again for a `BEFORE` trigger.
            _ if table.has_triggers => format!("SELECT {values} WHERE 1"),
            Source::DefaultValues | Source::Row(_) => format!("VALUES ({values})"),
        };
        let names: Vec<_> = names.iter().map(|name| quote_name(name)).collect();
        let (head, tail) = (&self.sql[..self.body.start], &self.sql[self.body.end..]);
        Some(format!("{head} ({}) {source} {tail}", names.join(", ")))
    }
}

impl RowidTable {
    fn is_rowid(&self, name: &str) -> bool {
        let is_match = |other: &str| other.eq_ignore_ascii_case(name);
        match self.column_names.iter().position(|other| is_match(other)) {
            Some(index) => index == self.rowid_index,
            None => ROWID_NAMES.into_iter().any(is_match),
        }
    }

    /// Returns whether the trigger runs before an insert into this table and reads the new rowid, which
    /// is -1 there unless the statement supplies it.
    pub fn is_rowid_read_early(&self, trigger_sql: &str) -> bool {
        let mut cursor = Cursor::for_stored(trigger_sql);
        let is_before_insert = cursor.take_until(&["AFTER", "INSERT", "ON"]).is_ok()
            && cursor.accept("INSERT ON")
            && take_main_table(&mut cursor).is_some_and(|it| it.eq_ignore_ascii_case(&self.name));
        while is_before_insert && let Some(token) = cursor.advance() {
            if unquote_text(token.text).eq_ignore_ascii_case("new")
                && cursor.accept(".")
                && cursor
                    .peek()
                    .is_some_and(|it| self.is_rowid(&unquote_text(it.text)))
            {
                return true;
            }
        }
        false
    }

    /// Returns a query for the row whose rowid is the parameter.
    pub fn format_rowid_probe(&self) -> String {
        let (table, column) = (
            quote_name(&self.name),
            quote_name(&self.column_names[self.rowid_index]),
        );
        format!("SELECT 1 FROM main.{table} WHERE {column} = ?1")
    }

    fn format_largest_rowid(&self) -> String {
        let largest_rowid = format!(
            "ifnull((SELECT max({}) FROM main.{}), 0)",
            quote_name(&self.column_names[self.rowid_index]),
            quote_name(&self.name)
        );
        if !self.has_sequences {
            return largest_rowid;
        }
        format!(
            "max({largest_rowid}, ifnull((SELECT CAST(seq AS INTEGER) FROM main.sqlite_sequence \
             WHERE name = {}), {}))",
            quote_string(&self.name),
            i64::MIN
        )
    }
}

/// Returns whether a statement in the body of `trigger_sql` inserts into `table`.
pub fn has_insert_into(trigger_sql: &str, table: &str) -> bool {
    let mut cursor = Cursor::for_stored(trigger_sql);
    while cursor.peek().is_some() {
        match take_target(&mut cursor) {
            Some(target) if target.eq_ignore_ascii_case(table) => return true,
            Some(_) => {}
            None => drop(cursor.advance()),
        }
    }
    false
}

fn take_target<'a>(cursor: &mut Cursor<'a>) -> Option<Cow<'a, str>> {
    cursor.accept("INTO").then_some(())?;
    take_main_table(cursor)
}

/// Consumes the name of a table that can be in the main database.
fn take_main_table<'a>(cursor: &mut Cursor<'a>) -> Option<Cow<'a, str>> {
    let name = unquote_text(cursor.advance()?.text);
    if !cursor.accept(".") {
        return Some(name);
    }
    let table = unquote_text(cursor.advance()?.text);
    name.eq_ignore_ascii_case("main").then_some(table)
}

fn take_source<'a>(cursor: &mut Cursor<'a>, sql: &'a str) -> Option<Source<'a>> {
    let is_at_end = |cursor: &Cursor<'_>| {
        cursor.peek().is_none() || cursor.is_at("RETURNING") || cursor.is_at_phrase("ON CONFLICT")
    };
    if cursor.accept("DEFAULT VALUES") {
        return Some(Source::DefaultValues);
    }
    let mut row_cursor = cursor.clone();
    if row_cursor.accept("VALUES")
        && let Ok(values) = row_cursor.take_optional_list(|cursor| cursor.take_until(&[",", ")"]))
        && is_at_end(&row_cursor)
    {
        *cursor = row_cursor;
        return Some(Source::Row(values));
    }
    let start = cursor.get_consumed_end();
    while !is_at_end(cursor) {
        cursor.accept("ON");
        cursor.take_until(&["ON", "RETURNING"]).ok()?;
    }
    Some(Source::Query(&sql[start..cursor.get_consumed_end()]))
}
