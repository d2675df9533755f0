//! The names under which the objects of a schema other than `public` are stored.
//!
//! SQLite's main database has one set of names, so the schema's name is a prefix of each. A view whose
//! name is that prefix alone shows that the schema exists.

use tenure_protocol::{SqlError, SqlState};

use super::definition::QualifiedName;
use super::{Namespace, Schema, StoredObject, truncate_name};
use crate::errors::abbreviate_text;
use crate::identifier::Identifier;
use crate::quoting::format_name;

/// A message that puts quotes around a stored name then shows `"schema"."name"`. This is a stored format.
const SEPARATOR: &str = "\".\"";

/// Returns the schema, unless that is `public` or `pg_temp`, and the object's own name.
pub(crate) fn split_stored_name(stored_name: &str) -> (Option<&str>, &str) {
    match stored_name.contains('"') {
        true if let Some((schema, name)) = stored_name.split_once(SEPARATOR) => {
            (Some(schema), name)
        }
        _ => (None, stored_name),
    }
}

pub(crate) fn join_stored_name(schema: Option<&str>, name: &str) -> String {
    match schema {
        Some(schema) => [truncate_name(schema), SEPARATOR, name].concat(),
        None => name.to_owned(),
    }
}

/// Returns the stored name of the object `name` in the schema of the table `table_name`.
pub(crate) fn join_table_schema(table_name: &str, name: &str) -> String {
    join_stored_name(split_stored_name(table_name).0, name)
}

/// Returns the name as a statement writes it.
pub(crate) fn format_stored_name(stored_name: &str) -> String {
    match split_stored_name(stored_name) {
        (Some(schema), name) => format!("{}.{}", format_name(schema), format_name(name)),
        (None, name) => format_name(name),
    }
}

impl QualifiedName {
    pub fn new(schema: Option<&str>, mut name: Identifier) -> Self {
        let namespace = schema.map(|schema| {
            Namespace::from_name(schema).unwrap_or_else(|| {
                name.text = join_stored_name(Some(schema), &name);
                Namespace::Main
            })
        });
        Self { namespace, name }
    }
}

impl Schema<'_> {
    /// Returns the view that stands for the schema, and then the schema's objects.
    pub(crate) fn list_schema_objects(&self, name: &str) -> Result<Vec<StoredObject>, SqlError> {
        let prefix = join_stored_name(Some(name), "");
        let mut objects = self.list_objects("instr(name, ?1) = 1", &[&prefix])?;
        objects.sort_by_key(|object| object.name != prefix);
        Ok(objects)
    }

    pub(crate) fn check_schema_exists(&self, name: Option<&str>) -> Result<(), SqlError> {
        match name {
            Some(name) if self.list_schema_objects(name)?.is_empty() => {
                let message = format!("schema \"{}\" does not exist", abbreviate_text(name));
                Err(SqlError::new(SqlState::INVALID_SCHEMA_NAME, message))
            }
            _ => Ok(()),
        }
    }
}
