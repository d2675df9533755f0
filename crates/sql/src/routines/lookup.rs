//! Finds routines by name or OID, and the types that they declare.
//!
//! The stored catalog has those of the main database, so a wake reads none. A temp routine is a placeholder view.

use std::cell::{OnceCell, RefCell};
use std::collections::HashMap;
use std::sync::Arc;

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::environment::Environment;
use tenure_sql_core::errors::{abbreviate_text, create_relation_error, create_unsupported_error};
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::search_path::PUBLIC_SCHEMA;
use tenure_sql_core::token_stream::TokenCursor;
use tenure_sql_core::types::Type;

use super::definition::FIRST_TEMP_ROUTINE_OID;
use super::{MemoryMeter, StoredRoutine};
use crate::parse::{parse_custom_type, parse_type};
use crate::schema::definition::Placeholder;
use crate::schema::stored_catalog::Entry;
use crate::schema::{Namespace, Schema, join_stored_name, truncate_name};

/// The OID follows it in the name of a temp routine's view.
pub(crate) const TEMP_ROUTINE_PREFIX: &str = "tenure routine ";

/// Any name can be looked up.
const MAX_CACHED_NAME_COUNT: usize = 4096;
/// The directory is emptied when the bodies of its routines would exceed this.
const MAX_CACHED_BODY_SIZE: usize = 4 << 20;

type Routines = Vec<Arc<StoredRoutine>>;

#[derive(Default)]
pub(crate) struct RoutineDirectory {
    by_stored_name: RefCell<HashMap<String, Routines>>,
    by_oid: RefCell<HashMap<u32, Arc<StoredRoutine>>>,
    has_any: OnceCell<bool>,
    memory: RefCell<MemoryMeter>,
}

impl RoutineDirectory {
    fn insert_routines(
        &self,
        routines: &Routines,
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        let size = routines.iter().map(|it| it.definition.body.len()).sum();
        if self.memory.borrow().get_size() + size > MAX_CACHED_BODY_SIZE {
            drop((
                self.by_stored_name.take(),
                self.by_oid.take(),
                self.memory.take(),
            ));
        }
        self.memory.borrow_mut().add_size(size, environment)?;
        (self.by_oid.borrow_mut()).extend(routines.iter().map(|it| (it.oid, it.clone())));
        Ok(())
    }
}

impl StoredRoutine {
    pub(crate) fn from_entry(entry: &Entry) -> Result<Self, SqlError> {
        let definition = serde_json::from_str(entry.definition.as_deref().unwrap_or_default())
            .map_err(|error| {
                SqlError::new(
                    SqlState::DATA_CORRUPTED,
                    format!("invalid definition of function {}: {error}", entry.key.name),
                )
            })?;
        Ok(Self {
            oid: entry.oid,
            definition,
        })
    }
}

impl Schema<'_> {
    /// Returns the routines of the main database whose entries satisfy `condition`.
    pub(crate) fn load_routines(
        &self,
        condition: &str,
        parameters: &[&str],
    ) -> Result<Routines, SqlError> {
        let entries = self.list_entries(
            &format!("kind = 'routine' AND relation = '' AND {condition}"),
            parameters,
        )?;
        entries
            .iter()
            .map(|it| StoredRoutine::from_entry(it).map(Arc::new))
            .collect()
    }

    pub(crate) fn list_temp_routines(&self) -> Result<Routines, SqlError> {
        let views = self.list_objects_in(
            Namespace::Temp,
            "type = 'view' AND instr(name, ?1) = 1",
            &[TEMP_ROUTINE_PREFIX],
        )?;
        Ok(Vec::from_iter(views.iter().filter_map(
            |view| match view.find_marker()?.placeholder? {
                Placeholder::Routine(routine) => Some(routine.into()),
                _ => None,
            },
        )))
    }

    pub(crate) fn list_all_routines(&self) -> Result<Routines, SqlError> {
        Ok([self.load_routines("true", &[])?, self.list_temp_routines()?].concat())
    }

    /// Returns the overloads of `name` in one schema.
    pub(crate) fn list_overloads(&self, schema: &str, name: &str) -> Result<Routines, SqlError> {
        let (directory, name) = (self.get_routine_directory(), truncate_name(name));
        if Namespace::from_name(schema) == Some(Namespace::Temp) {
            return Ok(self
                .list_temp_routines()?
                .into_iter()
                .filter(|it| it.definition.name == name)
                .collect());
        }
        if directory.has_any.get().is_none() {
            let _ = directory
                .has_any
                .set(!self.load_routines("true LIMIT 1", &[])?.is_empty());
        }
        if directory.has_any.get() == Some(&false) {
            return Ok(Vec::new());
        }
        let stored_name = join_stored_name(Some(schema).filter(|it| *it != PUBLIC_SCHEMA), name);
        if let Some(routines) = directory.by_stored_name.borrow().get(&stored_name) {
            return Ok(routines.clone());
        }
        // The list of the input types follows the name in the key, and `\` follows its bracket in ASCII.
        let mut routines =
            self.load_routines(r"name > ?1 || '[' AND name < ?1 || '\'", &[&stored_name])?;
        routines.retain(|it| it.definition.name == name);
        directory.insert_routines(&routines, self.get_source().get_environment())?;
        let mut cached = directory.by_stored_name.borrow_mut();
        if cached.len() < MAX_CACHED_NAME_COUNT {
            cached.insert(stored_name, routines.clone());
        }
        Ok(routines)
    }

    /// Returns the routines that `path`, which is `name` or `schema.name`, can denote. One that is earlier in the
    /// `search_path` hides another with the same input types. As in PostgreSQL, a temp routine needs its schema.
    pub(crate) fn list_visible_routines(&self, path: &[Identifier]) -> Result<Routines, SqlError> {
        let name = match path {
            [name] => name,
            [schema, name] if schema.text != "pg_catalog" => {
                return self.list_overloads(schema, name);
            }
            _ => return Ok(Vec::new()),
        };
        let mut routines = Routines::new();
        for schema in self
            .search_path
            .iter_schemas()
            .filter(|it| Namespace::from_name(it) != Some(Namespace::Temp))
        {
            let mut overloads = self.list_overloads(schema, name)?;
            overloads.retain(|it| {
                routines.iter().all(|other| {
                    other.definition.list_input_oids() != it.definition.list_input_oids()
                })
            });
            routines.append(&mut overloads);
        }
        Ok(routines)
    }

    pub fn get_routine(&self, oid: u32) -> Result<Arc<StoredRoutine>, SqlError> {
        let cached = self
            .get_routine_directory()
            .by_oid
            .borrow()
            .get(&oid)
            .cloned();
        let routine = match oid {
            _ if cached.is_some() => cached,
            FIRST_TEMP_ROUTINE_OID.. => self
                .list_temp_routines()?
                .into_iter()
                .find(|it| it.oid == oid),
            _ => self.load_routines(&format!("oid = {oid}"), &[])?.pop(),
        };
        routine.ok_or_else(|| {
            SqlError::new(
                SqlState::UNDEFINED_FUNCTION,
                format!("function with OID {oid} does not exist"),
            )
        })
    }

    /// Resolves the type of a parameter or a result, and its domain. As in PostgreSQL, it keeps only a domain's modifier.
    pub fn resolve_signature_type(&self, text: &str) -> Result<(Type, Option<TypeOid>), SqlError> {
        match self.resolve_variable_type(text)? {
            (data_type, None) => Ok((data_type.without_modifier(), None)),
            resolved => Ok(resolved),
        }
    }

    /// Resolves the name of a type, `table.column%TYPE` or `table%ROWTYPE`. Also returns its domain.
    pub fn resolve_variable_type(&self, text: &str) -> Result<(Type, Option<TypeOid>), SqlError> {
        let mut cursor = TokenCursor::new(text);
        let mut path = take_type_path(&mut cursor)?;
        if cursor.accept("% TYPE")
            && let Some(column_name) = path.pop()
        {
            let relation = self
                .find_relation_by_path(&path)?
                .ok_or_else(|| create_relation_error(&path))?;
            return relation
                .find_column(&column_name)
                .map(|index| &relation.columns[index])
                .map(|column| (column.data_type, column.domain_oid))
                .ok_or_else(|| {
                    let message = format!(
                        "column \"{}\" of relation \"{}\" does not exist",
                        abbreviate_text(&column_name),
                        relation.name
                    );
                    SqlError::new(SqlState::UNDEFINED_COLUMN, message)
                });
        }
        self.resolve_named_type(text, &path, cursor)
    }

    /// `cursor` has consumed `path` from `text`.
    fn resolve_named_type(
        &self,
        text: &str,
        path: &[Identifier],
        mut cursor: TokenCursor<'_>,
    ) -> Result<(Type, Option<TypeOid>), SqlError> {
        let user_type =
            self.find_user_type(&Vec::from_iter(path.iter().map(|it| it.text.clone())))?;
        if cursor.accept("% ROWTYPE") {
            return user_type
                .map(|it| (it.get_type(), None))
                .ok_or_else(|| create_relation_error(path));
        }
        match &*path[path.len() - 1].text {
            "record" if user_type.is_none() && cursor.peek().is_none() => Ok((Type::RECORD, None)),
            name if user_type.is_none() && name.len() > 3 && name.starts_with("any") => {
                Err(create_unsupported_error(
                    "a polymorphic type",
                    "Create one function for each type.",
                ))
            }
            name => {
                let syntax = parse_type(text)?;
                // A table's column would get a type from a part of any name, as in SQLite.
                if user_type.is_none()
                    && parse_custom_type(&syntax).is_some()
                    && Type::from_catalog_name(name).is_none()
                {
                    Type::from_name(name, &[])?;
                }
                let domain_oid = user_type.and_then(|it| it.get_domain_oid());
                Ok((self.resolve_type(&syntax)?, domain_oid))
            }
        }
    }
}

fn take_type_path(cursor: &mut TokenCursor<'_>) -> Result<Vec<Identifier>, SqlError> {
    let mut path = vec![cursor.take_identifier()?];
    while cursor.accept(".") {
        path.push(cursor.take_identifier()?);
    }
    Ok(path)
}
