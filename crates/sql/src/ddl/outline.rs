//! The queries, relations and aliases in the stored text of a view or trigger.

use std::collections::{HashMap, HashSet};
use std::iter::successors;

use tenure_sql_core::lexer::{Kind, Lexer, Token};
use tenure_sql_core::quoting::unquote_text;

use crate::schema::definition::list_operand_indexes;
use crate::schema::{Namespace, ObjectKind, StoredObject};

/// The keywords that end a `FROM` clause.
const CLAUSE_KEYWORDS: [&str; 14] = [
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
];
/// The other keywords that can follow a relation.
const RELATION_SUFFIXES: [&str; 13] = [
    "CROSS", "DEFAULT", "FULL", "INDEXED", "INNER", "JOIN", "LEFT", "NATURAL", "NOT", "ON",
    "OUTER", "RIGHT", "USING",
];

pub(crate) struct Outline<'a> {
    pub tokens: Vec<Token<'a>>,
    /// The first of a trigger is the relation that it is on.
    pub sources: Vec<Source>,
    /// The group of each common table, and its lowercase name.
    pub common_tables: HashSet<(usize, String)>,
    /// The query to which each token belongs. Query 0 is a trigger's header.
    token_queries: Vec<usize>,
    queries: Vec<Query>,
    /// For each statement or pair of parentheses, the one around it.
    group_parents: Vec<Option<usize>>,
}

/// A relation, common table or subquery that a statement reads or writes.
pub(crate) struct Source {
    pub namespace: Option<Namespace>,
    /// An index into the tokens. A subquery has none.
    pub name_index: Option<usize>,
    pub alias_index: Option<usize>,
    position: Position,
    /// A common table cannot hide it.
    is_target: bool,
}

#[derive(Default)]
struct Query {
    parent: Option<usize>,
    is_existence_test: bool,
    has_natural_join: bool,
}

#[derive(Clone, Copy, Default)]
struct Position {
    query: usize,
    group: usize,
    is_in_from: bool,
}

/// Whether a definition reads a column.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ColumnUse {
    None,
    /// The name may also denote another relation's column.
    Possible,
    Certain,
}

impl<'a> Outline<'a> {
    pub fn parse(object: &'a StoredObject) -> Self {
        let mut outline = Self {
            tokens: Lexer::for_stored(&object.sql).collect(),
            sources: Vec::new(),
            common_tables: HashSet::new(),
            token_queries: Vec::new(),
            queries: vec![Query::default()],
            group_parents: vec![None],
        };
        let is_trigger = object.kind == ObjectKind::Trigger;
        let header_end = if is_trigger { "ON" } else { "AS" };
        let start = (outline
            .tokens
            .iter()
            .position(|it| it.matches_text(header_end)))
        .unwrap_or(0)
            + 1;
        if is_trigger {
            outline.add_named_source(start, Position::default(), true, false);
        }
        outline.token_queries.resize(start, 0);
        outline.read_statements(start);
        outline
    }

    fn read_statements(&mut self, start: usize) {
        // For each open parenthesis, the position outside it and whether it encloses a source.
        let (mut position, mut enclosing) = (Position::default(), Vec::<(Position, bool)>::new());
        for index in start..self.tokens.len() {
            let token = self.tokens[index];
            let follows =
                |distance, texts: &[&str]| index >= distance && self.is_at(index - distance, texts);
            let is_target = follows(1, &["INTO", "UPDATE"]) && !token.matches_text("OR")
                || follows(3, &["UPDATE"]) && follows(2, &["OR"])
                || follows(2, &["DELETE"]);
            let is_from_item = position.is_in_from && follows(1, &["FROM", "JOIN", ",", "("]);
            let (is_in_operand, is_existence_test) = (follows(1, &["IN"]), follows(2, &["EXISTS"]));
            if token.matches_text("FROM") {
                position.is_in_from |= !follows(1, &["DISTINCT"]);
            } else if token.is_any(&["(", ";"]) {
                enclosing.extend(token.matches_text("(").then_some((position, is_from_item)));
                self.group_parents
                    .push(enclosing.last().map(|(it, _)| it.group));
                (position.group, position.is_in_from) =
                    (self.group_parents.len() - 1, is_from_item);
            } else if token.matches_text(")") {
                let is_source;
                (position, is_source) = enclosing.pop().unwrap_or_default();
                // A table-valued function also has its alias after a parenthesis.
                if is_source || position.is_in_from && self.is_at(index + 1, &["AS"]) {
                    self.sources.push(Source {
                        namespace: None,
                        name_index: None,
                        alias_index: self.find_alias(index + 1),
                        position,
                        is_target: false,
                    });
                }
            } else if token.is_any(&["SELECT", "VALUES", "INTO", "UPDATE", "DELETE"]) {
                self.queries.push(Query {
                    parent: Some(enclosing.last().map_or(0, |(it, _)| it.query)),
                    is_existence_test,
                    has_natural_join: false,
                });
                (position.query, position.is_in_from) = (self.queries.len() - 1, false);
            } else if self.is_at_clause(index) {
                position.is_in_from = false;
            } else if token.matches_text("NATURAL") {
                self.queries[position.query].has_natural_join = true;
            } else if is_target || is_from_item || is_in_operand {
                self.add_named_source(index, position, is_target, !is_in_operand);
            } else if follows(1, &["WITH", "RECURSIVE", ","]) && self.is_at_common_table(index) {
                self.common_tables
                    .insert((position.group, self.get_name(index)));
            }
            self.token_queries.push(position.query);
        }
    }

    fn add_named_source(
        &mut self,
        index: usize,
        position: Position,
        is_target: bool,
        allows_alias: bool,
    ) {
        let is_qualified = self.is_at(index + 1, &["."]);
        let name_index = if is_qualified { index + 2 } else { index };
        if self.is_at_name(name_index) {
            self.sources.push(Source {
                namespace: Namespace::from_name(&self.get_name(index)).filter(|_| is_qualified),
                name_index: Some(name_index),
                alias_index: self.find_alias(name_index + 1).filter(|_| allows_alias),
                position,
                is_target,
            });
        }
    }

    fn find_alias(&self, index: usize) -> Option<usize> {
        match self.is_at(index, &["AS"]) {
            true => Some(index + 1),
            false => (!self.is_at_clause(index) && !self.is_at(index, &RELATION_SUFFIXES))
                .then_some(index),
        }
        .filter(|index| self.is_at_name(*index))
    }

    pub fn is_at(&self, index: usize, texts: &[&str]) -> bool {
        self.tokens.get(index).is_some_and(|it| it.is_any(texts))
    }

    /// `WINDOW` is also a valid name.
    fn is_at_clause(&self, index: usize) -> bool {
        self.is_at(index, &CLAUSE_KEYWORDS)
            && (!self.is_at(index, &["WINDOW"]) || self.is_at(index + 2, &["AS"]))
    }

    fn is_at_name(&self, index: usize) -> bool {
        (self.tokens.get(index)).is_some_and(|it| it.is_name() || it.kind == Kind::String)
    }

    fn is_at_common_table(&self, index: usize) -> bool {
        let mut end = index + 1;
        if self.is_at(end, &["("]) {
            end += 1;
            while self.is_at_name(end) && self.is_at(end + 1, &[","]) {
                end += 2;
            }
            end += 2;
        }
        let body_start = match self.is_at(end + 1, &["("]) {
            true => self.is_at(end + 2, &["SELECT", "VALUES", "WITH"]),
            false => self.is_at(end + 1, &["MATERIALIZED", "NOT"]),
        };
        self.is_at(end, &["AS"]) && body_start
    }

    /// Returns the token at `index` without quotes and in lower case.
    pub fn get_name(&self, index: usize) -> String {
        unquote_text(self.tokens[index].text).to_ascii_lowercase()
    }

    pub fn has_name(&self, index: usize, name: &str) -> bool {
        self.is_at_name(index) && unquote_text(self.tokens[index].text).eq_ignore_ascii_case(name)
    }

    /// Returns whether `source` is a table or view called `name`.
    pub fn is_relation(&self, source: &Source, name: &str) -> bool {
        let mut groups = successors(Some(source.position.group), |it| self.group_parents[*it]);
        source.name_index.is_some_and(|it| self.has_name(it, name))
            && (source.is_target
                || source.namespace.is_some()
                || !groups.any(|it| {
                    self.common_tables
                        .contains(&(it, name.to_ascii_lowercase()))
                }))
    }

    /// Applies to a view. `has_bare_columns` is false for generated text, which qualifies every column.
    pub fn find_column_use(
        &self,
        table_name: &str,
        column_name: &str,
        has_bare_columns: bool,
    ) -> ColumnUse {
        // Whether each qualifier of each query denotes the table.
        let (mut qualifiers, mut reading_queries) = (HashMap::new(), HashSet::new());
        let name_indexes: HashSet<_> = self.sources.iter().filter_map(|it| it.name_index).collect();
        for source in &self.sources {
            let (query, is_table) = (source.position.query, self.is_relation(source, table_name));
            reading_queries.extend(is_table.then_some(query));
            if let Some(index) = source.alias_index.or(source.name_index) {
                *qualifiers.entry((query, self.get_name(index))).or_default() |= is_table;
            }
        }
        let is_alias =
            |index: usize| self.has_name(index, column_name) && self.is_at(index - 1, &["AS"]);
        let has_alias = (1..self.tokens.len()).any(is_alias);
        let classify = |index: usize| {
            let (query, is_star) = (self.token_queries[index], self.is_at(index, &["*"]));
            let mut queries = successors(Some(query), |it| self.queries[*it].parent);
            let is_operand = match is_star {
                true => !self.is_at(index - 1, &["("]) && !self.queries[query].is_existence_test,
                false => self.has_name(index, column_name) && !name_indexes.contains(&index),
            };
            if !is_operand {
                ColumnUse::None
            } else if self.is_at(index - 1, &["."]) {
                match queries.find_map(|it| qualifiers.get(&(it, self.get_name(index - 2)))) {
                    Some(true) => ColumnUse::Certain,
                    _ => ColumnUse::None,
                }
            } else if !has_bare_columns {
                ColumnUse::None
            } else if reading_queries.contains(&query) && (is_star || !has_alias) {
                ColumnUse::Certain
            } else if !is_star && queries.any(|it| reading_queries.contains(&it)) {
                ColumnUse::Possible
            } else {
                ColumnUse::None
            }
        };
        let may_join = reading_queries
            .iter()
            .any(|it| self.queries[*it].has_natural_join);
        let uses = list_operand_indexes(&self.tokens)
            .into_iter()
            .filter(|index| *index >= 2)
            .map(classify);
        (uses.chain(may_join.then_some(ColumnUse::Possible)).max()).unwrap_or(ColumnUse::None)
    }
}
