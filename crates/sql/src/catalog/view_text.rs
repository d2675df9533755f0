//! Adds the schemas of its relations to the text of a view that the resolver cannot read, such as a legacy one.

use std::collections::{HashMap, HashSet};

use tenure_sql_core::lexer::{Lexer, Token};
use tenure_sql_core::quoting::{format_name, unquote_text};
use tenure_sql_core::token_stream::TokenCursor;

use super::bound_text::rename_result_columns;
use super::builtins::{PUBLIC_SCHEMA_OID, TEMP_SCHEMA_OID};
use super::names::Names;
use super::objects::RelationEntry;
use crate::schema::definition::ViewDefinition;
use crate::schema::{Namespace, split_stored_name};

/// The keywords after which a comma no longer precedes a relation.
const CLAUSE_KEYWORDS: [&str; 7] = [
    "SELECT", "VALUES", "WITH", "GROUP", "WINDOW", "ORDER", "LIMIT",
];

pub(super) struct ViewText {
    query: String,
    references: Vec<Reference>,
}

/// The name of a relation without its schema.
struct Reference {
    /// In lower case.
    stored_name: String,
    /// In the query.
    offset: usize,
}

/// The state within one pair of parentheses.
#[derive(Default)]
struct Group {
    has_select: bool,
    is_in_from: bool,
}

impl ViewText {
    /// `relation` is the entry of `view`.
    pub fn new(view: &ViewDefinition, relation: &RelationEntry) -> Self {
        let mut text = view.query.get_display_text().to_owned();
        let (mut tokens, names) = (
            Lexer::new(&text),
            relation.columns.iter().map(|it| &*it.name),
        );
        // SQLite has other names than PostgreSQL for the columns without an alias.
        if !view.column_names.is_empty()
            || !(names.clone()).all(|name| {
                tokens.any(|token| {
                    TokenCursor::new(token.text)
                        .take_identifier()
                        .is_ok_and(|it| it.text == name)
                })
            })
        {
            text = rename_result_columns(&text, names);
        }
        Self {
            references: list_references(&text, &view.query.sql),
            query: text,
        }
    }
}

impl Names<'_> {
    /// Adds the schema of each relation that the `search_path` does not find. The view is in `namespace`.
    pub fn qualify_view_text(&self, view: &ViewText, namespace: Namespace) -> String {
        let mut text = view.query.clone();
        for reference in view.references.iter().rev() {
            let (schema, name) = split_stored_name(&reference.stored_name);
            let schema_oid =
                schema.map_or(Some(PUBLIC_SCHEMA_OID), |it| self.catalog.find_schema(it));
            let schema_oids = (namespace == Namespace::Temp)
                .then_some(TEMP_SCHEMA_OID)
                .into_iter()
                .chain(schema_oid);
            if let Some(relation) = schema_oids
                .filter_map(|it| self.catalog.find_relation(it, name))
                .next()
                && let Some(schema) = self.catalog.find_schema_name(relation.schema_oid)
                && !self.is_relation_visible(relation)
            {
                text.insert_str(reference.offset, &(format_name(schema) + "."));
            }
        }
        text
    }
}

fn fold_name(token: Token<'_>) -> String {
    unquote_text(token.text).to_ascii_lowercase()
}

/// Returns each name in a `FROM` clause, with its schema. A name that may be a common table's is left out.
fn list_sources<'a>(tokens: &[Token<'a>]) -> Vec<(Option<String>, Token<'a>)> {
    let is_at =
        |index: usize, texts: &[&str]| tokens.get(index).is_some_and(|token| token.is_any(texts));
    let (mut group, mut outer_groups, mut expects_source) = (Group::default(), Vec::new(), false);
    let (mut sources, mut common_tables) = (Vec::new(), HashSet::new());
    for (index, &token) in tokens.iter().enumerate() {
        let (previous, is_source) = (index.wrapping_sub(1), std::mem::take(&mut expects_source));
        if token.is_any(&["(", "[", "ARRAY["]) {
            outer_groups.push(std::mem::replace(
                &mut group,
                Group {
                    has_select: false,
                    is_in_from: is_source,
                },
            ));
            expects_source = is_source;
        } else if token.is_any(&[")", "]"]) {
            group = outer_groups.pop().unwrap_or_default();
        } else if token.is_any(&CLAUSE_KEYWORDS) {
            group = Group {
                has_select: token.matches_text("SELECT"),
                is_in_from: false,
            };
        } else if token.matches_text("FROM") && group.has_select && !is_at(previous, &["DISTINCT"])
        {
            (group.is_in_from, expects_source) = (true, true);
        } else if token.is_any(&["JOIN", "TABLE"])
            || group.is_in_from && token.is_any(&[",", "ONLY"])
        {
            expects_source = true;
        } else if is_source && is_at(index + 1, &["."]) {
            sources.extend(
                tokens
                    .get(index + 2)
                    .map(|name| (Some(fold_name(token)), *name)),
            );
        } else if is_source && !is_at(index + 1, &["("]) {
            sources.push((None, token));
        } else if !group.has_select
            && is_at(previous, &["WITH", "RECURSIVE", ","])
            && is_at(index + 1, &["AS", "("])
        {
            common_tables.insert(fold_name(token));
        }
    }
    sources.retain(|(schema, name)| schema.is_some() || !common_tables.contains(&fold_name(*name)));
    sources
}

/// Only `stored_sql` tells in which schema the `search_path` found an unqualified name.
fn list_references(text: &str, stored_sql: &str) -> Vec<Reference> {
    let sources = list_sources(&Vec::from_iter(Lexer::new(text)));
    let qualified_names = HashSet::<_>::from_iter(
        sources
            .iter()
            .filter_map(|(schema, name)| Some((schema.clone()?, fold_name(*name)))),
    );
    let mut stored_names = HashMap::new();
    for stored_name in Lexer::for_stored(stored_sql)
        .filter(Token::is_name)
        .map(fold_name)
    {
        if let (Some(schema), name) = split_stored_name(&stored_name) {
            let (schema, name) = (schema.to_owned(), name.to_owned());
            let is_qualified = qualified_names.contains(&(schema.clone(), name.clone()));
            stored_names.insert((is_qualified.then_some(schema), name), stored_name);
        }
    }
    let references = sources.into_iter().filter(|(schema, _)| schema.is_none());
    Vec::from_iter(references.map(|(_, token)| {
        let key = (None, fold_name(token));
        Reference {
            stored_name: stored_names.get(&key).unwrap_or(&key.1).clone(),
            offset: token.start,
        }
    }))
}
