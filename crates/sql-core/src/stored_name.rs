//! The names under which the objects of a schema other than `public` are stored.
//!
//! SQLite's main database has one set of names, so the schema's name is a prefix of each. A view whose
//! name is that prefix alone shows that the schema exists.

use crate::identifier::MAX_NAME_LENGTH;
use crate::quoting::format_name;

/// A message that puts quotes around a stored name then shows `"schema"."name"`. This is a stored format.
const SEPARATOR: &str = "\".\"";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Namespace {
    Main,
    Temp,
}

impl Namespace {
    /// Accepts PostgreSQL's and SQLite's schema names.
    pub fn from_name(name: &str) -> Option<Self> {
        match name {
            "public" | "main" => Some(Self::Main),
            "pg_temp" | "temp" => Some(Self::Temp),
            _ => None,
        }
    }

    pub fn get_sqlite_name(self) -> &'static str {
        match self {
            Self::Main => "main",
            Self::Temp => "temp",
        }
    }
}

/// Returns the schema, unless that is `public` or `pg_temp`, and the object's own name.
pub fn split_stored_name(stored_name: &str) -> (Option<&str>, &str) {
    match stored_name.contains('"') {
        true if let Some((schema, name)) = stored_name.split_once(SEPARATOR) => {
            (Some(schema), name)
        }
        _ => (None, stored_name),
    }
}

pub fn join_stored_name(schema: Option<&str>, name: &str) -> String {
    match schema {
        Some(schema) => [truncate_name(schema), SEPARATOR, name].concat(),
        None => name.to_owned(),
    }
}

/// Returns the stored name of the object `name` in the schema of the table `table_name`.
pub fn join_table_schema(table_name: &str, name: &str) -> String {
    join_stored_name(split_stored_name(table_name).0, name)
}

/// Returns the name as a statement writes it.
pub fn format_stored_name(stored_name: &str) -> String {
    match split_stored_name(stored_name) {
        (Some(schema), name) => format!("{}.{}", format_name(schema), format_name(name)),
        (None, name) => format_name(name),
    }
}

/// The schema's part of a stored name does not count.
pub fn truncate_name(name: &str) -> &str {
    if name.len() <= MAX_NAME_LENGTH {
        return name;
    }
    let start = name.len() - split_stored_name(name).1.len();
    &name[..name.floor_char_boundary(start + MAX_NAME_LENGTH)]
}
