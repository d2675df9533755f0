//! Finds the relations that the text of a view names.

use std::collections::{HashMap, HashSet};

use crate::lexer::{Lexer, Token};
use crate::quoting::{format_name, unquote_text};
use crate::schema::definition::{Expression, join_items};
use crate::schema::split_stored_name;
use crate::search_path::PUBLIC_SCHEMA;

/// The keywords after which a comma no longer precedes a relation.
const CLAUSE_KEYWORDS: [&str; 7] = [
    "SELECT", "VALUES", "WITH", "GROUP", "WINDOW", "ORDER", "LIMIT",
];

pub(super) struct ViewText {
    pub query: String,
    pub references: Vec<Reference>,
}

pub(super) struct Reference {
    /// In lower case.
    pub stored_name: String,
    /// The offset of the name in the query, if it has no schema there.
    pub unqualified_offset: Option<usize>,
    /// The index in the catalog's relations, once all are loaded.
    pub relation_index: Option<usize>,
}

/// The state within one pair of parentheses.
#[derive(Default)]
struct Group {
    has_select: bool,
    is_in_from: bool,
}

impl ViewText {
    pub fn new(query: &Expression, column_names: &[&str]) -> Self {
        let mut text = query.get_display_text().to_owned();
        // `*` may have gained columns since, or the view had a list of names.
        let mut tokens = Lexer::new(&text);
        if !column_names
            .iter()
            .all(|name| tokens.any(|token| fold_name(token).eq_ignore_ascii_case(name)))
        {
            let names = join_items(column_names.iter().map(|name| format_name(name)));
            text = format!("SELECT {names} FROM ({text}) AS query ({names})");
        }
        Self {
            references: list_references(&text, &query.sql),
            query: text,
        }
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
    let references = sources.into_iter().filter_map(|(schema, token)| {
        let key = (schema, fold_name(token));
        let public_name = key
            .0
            .as_ref()
            .is_none_or(|schema| schema == PUBLIC_SCHEMA)
            .then_some(&key.1);
        Some(Reference {
            stored_name: stored_names.get(&key).or(public_name)?.clone(),
            unqualified_offset: key.0.is_none().then_some(token.start),
            relation_index: None,
        })
    });
    references.collect()
}
