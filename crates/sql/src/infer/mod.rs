//! Infers the types of a statement's parameters and result columns.
//!
//! Types flow up from columns, literals and functions. Where an operand has no type of its own (a
//! parameter, a string literal or NULL), its context then pushes one down: a parameter adopts it, and
//! a string literal is replaced by that type's stored form. Inference never rejects what it does not
//! understand. The type is then unknown, and SQLite reports any mistake.
//!
//! The syntax tree has no source positions. So the parser receives a copy of the statement in which
//! each string and parameter holds its own index into [`Analyzer::operands`].

mod ambiguities;
mod context;
mod expressions;
mod functions;
mod json;
mod lattice;
mod names;
mod prefixes;
mod queries;
mod scope;
mod statements;

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::BTreeMap;

use sqlite3_parser::ast::{Cmd, Stmt};
use sqlite3_parser::lexer::sql::Parser;
use sqlite3_parser::{Bump, FallibleIterator};
use tenure_protocol::statement::{Column, TypeOid};
use tenure_protocol::{SqlError, SqlState};

pub(crate) use self::functions::find_pragma_column_type;
use self::scope::{Columns, Source};
use crate::lexer::{Kind, Lexer, Token};
use crate::quoting::unquote_text;
use crate::rewrite::old_schema::Schema;

/// Bounds the stack. Anything deeper has an unknown type.
const MAX_DEPTH: usize = 128;

/// Inference cannot be interrupted, and a short statement can name wide tables many times. So it may
/// compare or copy this many column names, plus the second constant for each byte of the statement.
const BASE_WORK_LIMIT: usize = 1 << 23;
const WORK_LIMIT_PER_BYTE: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum ResultShape {
    #[default]
    Unknown,
    /// The columns depend on the PRAGMA, and their names tell their types.
    Pragma,
    Inferred(Vec<Column>),
}

/// Fills in the unspecified `parameter_types` and converts the literals of `sql`, which is in SQLite's
/// dialect with parameters `?1` to `?n`.
pub(crate) fn infer_types(
    sql: &mut String,
    parameter_types: &mut [TypeOid],
    schema: &dyn Schema,
) -> Result<ResultShape, SqlError> {
    match Lexer::new(sql).next() {
        Some(command) if command.matches_text("PRAGMA") => return Ok(ResultShape::Pragma),
        Some(command) if !command.is_any(&["DROP", "ALTER"]) => {}
        _ => return Ok(ResultShape::Unknown),
    }
    let arena = Bump::with_capacity(4096);
    let mut analyzer = Analyzer {
        arena: &arena,
        schema,
        parameter_types,
        operands: Vec::new(),
        preceding_starts: Vec::new(),
        editable_operand_count: 0,
        replacements: BTreeMap::new(),
        scopes: Vec::new(),
        common_tables: Vec::new(),
        views: Vec::new(),
        depth: 0,
        remaining_work: Cell::new(BASE_WORK_LIMIT + WORK_LIMIT_PER_BYTE * sql.len()),
        is_stored: false,
        error: None,
    };
    let Some((statement, is_explained)) = analyzer.parse_statement(sql) else {
        return Ok(ResultShape::Unknown);
    };
    analyzer.editable_operand_count = analyzer.operands.len();
    let columns = analyzer
        .analyze_statement(statement)
        .filter(|_| !is_explained);
    if analyzer.remaining_work.get() == 0 {
        let message = "the statement refers to too many tables and columns";
        return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
    }
    if let Some(error) = analyzer.error {
        return Err(error);
    }
    let shape = columns.map_or(ResultShape::Unknown, |columns| {
        ResultShape::Inferred(
            columns
                .into_iter()
                .map(scope::Output::into_column)
                .collect(),
        )
    });
    if let Some(edited) = analyzer.apply_replacements(sql) {
        *sql = edited;
    }
    Ok(shape)
}

struct Analyzer<'a> {
    arena: &'a Bump,
    schema: &'a dyn Schema,
    parameter_types: &'a mut [TypeOid],
    /// The strings and parameters of the statement, then those of the views that it reads.
    operands: Vec<Token<'a>>,
    /// The offset of the token before each of `operands`.
    preceding_starts: Vec<usize>,
    editable_operand_count: usize,
    /// For some of `operands`, by index: an offset, and new text from there to the operand's end.
    replacements: BTreeMap<usize, (usize, String)>,
    /// The FROM clauses of the enclosing queries, innermost last.
    scopes: Vec<Vec<Source<'a>>>,
    common_tables: Vec<(Cow<'a, str>, Columns<'a>)>,
    /// The views analyzed so far, so that nested views cost no more than their total text.
    views: Vec<(Cow<'a, str>, Columns<'a>)>,
    depth: usize,
    remaining_work: Cell<usize>,
    /// The statement becomes part of the schema, so it gains nothing that only makes it faster.
    is_stored: bool,
    /// The first construct that SQLite would misread.
    error: Option<SqlError>,
}

impl<'a> Analyzer<'a> {
    /// Returns the syntax tree of `sql`, and whether it starts with EXPLAIN.
    fn parse_statement(&mut self, sql: &'a str) -> Option<(&'a Stmt<'a>, bool)> {
        let mut indexed =
            sqlite3_parser::Vec::with_capacity_in(sql.len() + sql.len() / 2, self.arena);
        let mut start = 0;
        for token in Lexer::new(sql) {
            let preceding_start = std::mem::replace(&mut start, token.start);
            let (prefix, suffix) = match token.kind {
                Kind::String => (b'\'', b'\''),
                Kind::Parameter => (b':', b' '),
                // The parser would copy the digits, which do not affect the type.
                Kind::Blob => {
                    indexed.extend_from_slice_copy(b"x'' ");
                    continue;
                }
                _ => {
                    indexed.extend_from_slice_copy(token.text.as_bytes());
                    indexed.push(b' ');
                    continue;
                }
            };
            indexed.push(prefix);
            indexed
                .extend_from_slice_copy(itoa::Buffer::new().format(self.operands.len()).as_bytes());
            indexed.extend_from_slice_copy(&[suffix, b' ']);
            self.operands.push(token);
            self.preceding_starts.push(preceding_start);
        }
        // The tree moves into the arena, so that it is freed without recursion.
        Some(
            match Parser::new(self.arena, indexed.into_bump_slice())
                .next()
                .ok()??
            {
                Cmd::Stmt(statement) => (self.arena.alloc(statement), false),
                Cmd::Explain(statement) | Cmd::ExplainQueryPlan(statement) => {
                    (self.arena.alloc(statement), true)
                }
            },
        )
    }

    /// Returns the index and source token of a string or parameter of the syntax tree.
    fn find_operand(&self, text: &str) -> Option<(usize, Token<'a>)> {
        let index: usize = text.trim_matches(['\'', ':']).parse().ok()?;
        Some((index, *self.operands.get(index)?))
    }

    /// Returns the unquoted form of a name of the syntax tree. SQLite accepts a string as a name.
    fn get_name(&self, text: &'a str) -> Cow<'a, str> {
        let string = text
            .starts_with('\'')
            .then(|| self.find_operand(text))
            .flatten();
        unquote_text(string.map_or(text, |(_, token)| token.text))
    }

    fn replace_operand(&mut self, index: usize, replacement: String) {
        if index < self.editable_operand_count {
            let start = self.operands[index].start;
            self.replacements
                .entry(index)
                .or_insert((start, replacement));
        }
    }

    /// Replaces an operand together with the operator before it.
    fn replace_operation(&mut self, index: usize, replacement: String) {
        if index < self.editable_operand_count {
            let start = self.preceding_starts[index];
            self.replacements
                .entry(index)
                .or_insert((start, replacement));
        }
    }

    fn apply_replacements(&self, sql: &str) -> Option<String> {
        self.replacements.first_key_value()?;
        let mut edited = String::with_capacity(sql.len());
        let mut offset = 0;
        for (index, (start, replacement)) in &self.replacements {
            edited.extend([&sql[offset..*start], " ", replacement]);
            offset = self.operands[*index].get_end_offset();
        }
        Some(edited + &sql[offset..])
    }

    /// Accounts for `amount` of work, and returns `None` once the limit is reached.
    fn charge_work(&self, amount: usize) -> Option<()> {
        self.remaining_work
            .update(|remaining| remaining.saturating_sub(amount));
        (self.remaining_work.get() > 0).then_some(())
    }

    /// Runs `analyze` one level deeper, or returns the default at the depth limit.
    fn analyze_nested<T: Default>(&mut self, analyze: impl FnOnce(&mut Self) -> T) -> T {
        if self.depth == MAX_DEPTH {
            return T::default();
        }
        self.depth += 1;
        let result = analyze(self);
        self.depth -= 1;
        result
    }
}
