//! The schemas other than `public`, whose objects have a [stored name](tenure_sql_core::stored_name) with a prefix.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::abbreviate_text;
use tenure_sql_core::identifier::Identifier;

use super::definition::QualifiedName;
use super::{Namespace, Schema, StoredObject, join_stored_name};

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
