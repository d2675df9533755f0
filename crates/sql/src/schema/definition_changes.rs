//! Decides whether a statement would have another meaning under a later schema.

use std::cell::LazyCell;
use std::collections::{BTreeSet, HashSet};

use tenure_protocol::SqlError;
use tenure_sql_core::routines::calls::iter_routine_ids;
use tenure_sql_core::search_path::SearchPath;
use tenure_sql_core::types::iter_used_types;

use super::stored_catalog::{EntryKind, INTERNAL_NAME_PREFIX, ROW_TYPE_OFFSET};
use super::{Namespace, Schema, get_text, split_stored_name};

#[derive(PartialEq, Eq, Hash)]
struct Definition {
    /// The stored name by which a statement reaches it. For a trigger, that of its relation.
    name: String,
    /// The name that SQLite reports if a statement uses this view or trigger.
    nested_name: Option<String>,
    /// Tells apart two tables that have swapped their names.
    root_page: i64,
    type_oid: Option<u32>,
    routine_oid: Option<u32>,
    text: String,
}

/// The tables, views, triggers, types and routines of the main database.
pub struct DefinitionSet {
    definitions: HashSet<Definition>,
    /// The session has a temp view, trigger or routine, which may use any definition.
    has_temp_code: bool,
}

/// What a statement's plan shows of its dependencies.
pub struct DefinitionUse<'a> {
    pub sql: &'a str,
    pub search_path: &'a SearchPath,
    /// The views and triggers that it uses, directly or not.
    pub nested_names: &'a BTreeSet<String>,
    pub calls_routine: bool,
    pub may_write: bool,
    /// Their definitions are unknown, and may use any other.
    pub has_temp_objects: bool,
}

fn iter_words(text: &str) -> impl Iterator<Item = String> {
    let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    words
        .filter(|it| !it.is_empty())
        .map(|it| super::truncate_name(it).to_ascii_lowercase())
}

/// Returns whether `text` may look an object up by a name that it computes.
fn has_computed_lookup(text: &str) -> bool {
    const LOOKUP_TYPES: [&str; 4] = ["regclass", "regproc", "regprocedure", "regtype"];
    // The cast of a literal has its name as a word, and `tg_relid` is the OID of a table that the statement writes.
    let text = text.to_ascii_lowercase().replace("tg_relid::regclass", "");
    iter_words(&text.replace("'::", "_"))
        .any(|word| LOOKUP_TYPES.contains(&word.trim_start_matches("to_")))
}

impl Definition {
    /// Returns its text without the escapes that JSON has for the white space of a body.
    fn unescape_text(&self) -> String {
        ["\\n", "\\r", "\\t", "\\f"]
            .iter()
            .fold(self.text.clone(), |text, it| text.replace(it, " "))
    }

    fn collect_words(&self) -> HashSet<String> {
        iter_words(&self.text)
            .chain(iter_words(&self.unescape_text()))
            .collect()
    }

    /// Returns whether a text with `words` may name it, with or without its schema.
    fn is_mentioned(&self, words: &HashSet<String>) -> bool {
        iter_words(split_stored_name(&self.name).1).all(|word| words.contains(&word))
            || self
                .routine_oid
                .is_some_and(|oid| words.contains(&oid.to_string()))
    }
}

impl DefinitionSet {
    /// Extends a statement's `words` by those of each definition that it may use, directly or not. Returns `None` if it
    /// may run dynamic SQL or compute a name.
    fn collect_reachable_words(&self, mut words: HashSet<String>) -> Option<HashSet<String>> {
        const DYNAMIC_SQL_KEYWORD: &str = "execute";
        if words.contains(DYNAMIC_SQL_KEYWORD) {
            return None;
        }
        let mut unreached =
            Vec::from_iter(self.definitions.iter().map(|it| (it, it.collect_words())));
        let mut table_words = HashSet::new();
        loop {
            let is_reached = |(it, own_words): &mut (&Definition, HashSet<String>)| {
                // A write of a table runs the actions of the keys that refer to it.
                let has_action = it.root_page != 0
                    && own_words.contains("references")
                    && (own_words.contains("cascade") || own_words.contains("set"));
                it.type_oid.is_some()
                    || it.is_mentioned(&words)
                    || has_action && !own_words.is_disjoint(&table_words)
            };
            let reached = Vec::from_iter(unreached.extract_if(.., is_reached));
            if reached.is_empty() {
                return Some(words);
            }
            for (definition, own_words) in reached {
                if definition.routine_oid.is_some()
                    && (own_words.contains(DYNAMIC_SQL_KEYWORD)
                        || has_computed_lookup(&definition.unescape_text()))
                {
                    return None;
                }
                let name_words = || iter_words(split_stored_name(&definition.name).1);
                table_words.extend(name_words().filter(|_| definition.root_page != 0));
                words.extend(own_words.into_iter().chain(name_words()));
            }
        }
    }

    pub fn load(schema: Schema<'_>) -> Result<Self, SqlError> {
        let sql = format!(
            "SELECT tbl_name, name, rootpage, sql FROM main.sqlite_schema WHERE type <> 'index' AND name NOT GLOB '{INTERNAL_NAME_PREFIX}*' AND name NOT GLOB 'sqlite_stat[1-4]'"
        );
        let mut definitions = HashSet::new();
        for row in schema.query_rows(&sql, &[])? {
            let root_page = row[2].to_exact_integer().unwrap_or_default();
            definitions.insert(Definition {
                name: get_text(&row[0]).to_owned(),
                nested_name: (root_page == 0).then(|| get_text(&row[1]).to_owned()),
                root_page,
                type_oid: None,
                routine_oid: None,
                text: get_text(&row[3]).to_owned(),
            });
        }
        let kinds = [EntryKind::Type, EntryKind::Routine].map(EntryKind::get_name);
        for entry in schema.list_entries("kind IN (?1, ?2)", &kinds)? {
            definitions.insert(Definition {
                // The input types follow the name of a routine.
                name: entry
                    .key
                    .name
                    .split('[')
                    .next()
                    .unwrap_or_default()
                    .to_owned(),
                nested_name: None,
                root_page: 0,
                type_oid: (entry.key.kind == EntryKind::Type)
                    .then_some(entry.oid + ROW_TYPE_OFFSET),
                routine_oid: (entry.key.kind == EntryKind::Routine).then_some(entry.oid),
                text: entry.definition.unwrap_or_default(),
            });
        }
        let temp_objects =
            schema.list_objects_in(Namespace::Temp, "type IN ('view', 'trigger')", &[])?;
        Ok(Self {
            definitions,
            has_temp_code: !temp_objects.is_empty(),
        })
    }

    /// Returns the words of all names, and of the texts of all definitions but tables.
    fn collect_known_words(&self) -> HashSet<String> {
        let names = self
            .definitions
            .iter()
            .map(|it| split_stored_name(&it.name).1);
        let texts = (self.definitions.iter().filter(|it| it.root_page == 0))
            .flat_map(Definition::collect_words);
        names.flat_map(iter_words).chain(texts).collect()
    }

    /// Returns whether `newer` adds, changes or lacks a definition that `statement` may use.
    /// Dynamic SQL and temp code may use any. A temp table may use any existing one, and an added one whose name those have or mention.
    pub fn has_relevant_change(&self, newer: &Self, statement: &DefinitionUse<'_>) -> bool {
        let is_nested = |it: &&Definition| {
            let mut names = statement.nested_names.iter();
            (it.nested_name.as_ref())
                .is_some_and(|name| names.any(|it| it.eq_ignore_ascii_case(name)))
        };
        let nested_texts = self
            .definitions
            .iter()
            .filter(is_nested)
            .map(|it| &*it.text);
        let texts = nested_texts
            .chain([statement.sql])
            .chain(statement.search_path.iter_schemas());
        let words: HashSet<_> = texts.flat_map(iter_words).collect();
        let is_named = |it: &&Definition| {
            let (schema_name, name) = split_stored_name(&it.name);
            !name.is_empty()
                && schema_name
                    .into_iter()
                    .chain([name])
                    .flat_map(iter_words)
                    .all(|word| words.contains(&word))
        };
        let used_types = self
            .definitions
            .iter()
            .filter(is_named)
            .flat_map(|it| iter_used_types(&it.text));
        let type_oids: HashSet<_> = used_types.map(|it| it.0).collect();
        // The plan does not show the calls in the checks of a table.
        let has_call =
            |it: &Definition| it.root_page != 0 && iter_routine_ids(&it.text).next().is_some();
        let calls_routine = statement.calls_routine
            || statement.may_write && self.definitions.iter().filter(is_named).any(has_call);
        let known_words = LazyCell::new(|| self.collect_known_words());
        let has_known_name = |it: &Definition| {
            iter_words(split_stored_name(&it.name).1)
                .all(|word| known_words.contains(&word) || words.contains(&word))
        };
        let reachable_words = LazyCell::new(|| self.collect_reachable_words(words.clone()));
        let is_reachable = |it: &Definition| match &*reachable_words {
            None => true,
            Some(_) if self.has_temp_code => true,
            Some(_) if statement.has_temp_objects => {
                self.definitions.contains(it) || has_known_name(it)
            }
            Some(words) => it.is_mentioned(words),
        };
        let computes_name = has_computed_lookup(statement.sql);
        self.definitions
            .symmetric_difference(&newer.definitions)
            .any(|it| {
                computes_name
                    || calls_routine && is_reachable(it)
                    || is_named(&it)
                    || is_nested(&it)
                    || it.type_oid.is_some_and(|oid| type_oids.contains(&oid))
            })
    }
}
