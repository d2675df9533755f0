//! Writes SQLite's text for a typed tree.
//!
//! Every expression comes out as one operand, so SQLite's precedence never applies. Every column is
//! qualified by a name that is unique in the statement, so SQLite's scoping never applies either.

mod changes;
mod expressions;
mod queries;
mod stages;

use std::cell::{Cell, OnceCell};

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::quoting::quote_name;

pub(crate) use self::expressions::OMITTED_NULL_ORDER;
pub(crate) use self::queries::Naming;
use crate::schema::{Namespace, Schema};
use crate::tree::{ColumnReference, ROWID_NAMES, Source, SourceId, Statement};

/// Each level of a tree copies the text of the levels below it. This bounds the sum of those copies,
/// with the second constant for each byte of the statement.
const BASE_COPY_LIMIT: usize = 64 << 20;
const COPY_LIMIT_PER_BYTE: usize = 64;

pub(crate) struct Generator<'a> {
    pub(crate) schema: Schema<'a>,
    pub(crate) sources: &'a [Source],
    /// The database whose schema will hold the text, as part of a view or trigger.
    pub(crate) stored_in: Option<Namespace>,
    /// The statement's rows go to a routine or to another part of it. Only the encoder for clients accepts every
    /// form of a legacy value.
    pub converts_results: bool,
    remaining_size: Cell<usize>,
    /// The first failure, after which the text is discarded.
    pub(crate) error: OnceCell<SqlError>,
}

impl<'a> Generator<'a> {
    pub fn new(
        schema: Schema<'a>,
        sources: &'a [Source],
        stored_in: Option<Namespace>,
        source_size: usize,
    ) -> Self {
        Self {
            schema,
            sources,
            error: OnceCell::new(),
            stored_in,
            converts_results: false,
            remaining_size: Cell::new(BASE_COPY_LIMIT + COPY_LIMIT_PER_BYTE * source_size),
        }
    }

    /// Returns the text that `render` produces, unless that exceeded the limit.
    pub fn generate_sql(&self, render: impl FnOnce(&Self) -> String) -> Result<String, SqlError> {
        let sql = render(self);
        if let Some(error) = self.error.get() {
            return Err(error.clone());
        }
        if self.remaining_size.get() == 0 {
            let message = "the statement nests too much text too deeply";
            return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
        }
        Ok(sql)
    }

    pub fn render_statement(&self, statement: &Statement) -> String {
        match statement {
            Statement::Query(query) if self.converts_results => {
                self.render_query(query, Naming::Unnamed)
            }
            Statement::Query(query) => self.render_query(query, Naming::Result),
            Statement::Change(change) => self.render_change(change),
        }
    }

    /// Accounts for `sql`, and discards it once the limit is reached.
    pub(crate) fn charge_text(&self, sql: String) -> String {
        (self.remaining_size).update(|size| size.saturating_sub(sql.len()));
        match self.remaining_size.get() {
            0 => String::new(),
            _ => sql,
        }
    }

    pub(crate) fn render_relation_name(&self, source: SourceId) -> String {
        let relation = &self.sources[source].relation;
        let name = quote_name(&relation.name);
        match self.stored_in {
            // An exported file can be attached under another name.
            Some(Namespace::Main) => name,
            _ => format!("{}.{name}", relation.namespace.get_sqlite_name()),
        }
    }

    fn render_column_name(&self, ColumnReference { source, index }: ColumnReference) -> String {
        let source = &self.sources[source];
        let columns = &source.relation.columns;
        match columns.get(index) {
            Some(_) if source.is_derived => format_derived_name(index),
            Some(column) => quote_name(column.get_stored_name()),
            None => {
                let is_free = |name: &&str| {
                    !(columns.iter()).any(|it| it.get_stored_name().eq_ignore_ascii_case(name))
                };
                ROWID_NAMES
                    .into_iter()
                    .find(is_free)
                    .unwrap_or_default()
                    .to_owned()
            }
        }
    }
}

/// SQLite gives these names to the columns of `VALUES`.
fn format_derived_name(index: usize) -> String {
    format!("column{}", index + 1)
}

pub(crate) fn join_list<T>(
    items: impl IntoIterator<Item = T>,
    render: impl FnMut(T) -> String,
) -> String {
    let texts = items.into_iter().map(render);
    texts
        .reduce(|list, text| list + ", " + &text)
        .unwrap_or_default()
}

/// Appends `keyword` and `clause`, unless `clause` is empty.
fn append_clause(sql: &mut String, keyword: &str, clause: &str) {
    if !clause.is_empty() {
        sql.extend([" ", keyword, " ", clause]);
    }
}
