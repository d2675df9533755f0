//! Finds the objects that a statement names, and checks and chooses the names of new ones.

use std::sync::Arc;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::{abbreviate_text, create_unsupported_error};
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::quoting::quote_name;

use crate::catalog::{find_system_table, find_system_view};
use crate::schema::definition::{Parser, QualifiedName, TableDefinition};
use crate::schema::{
    Namespace, ObjectKind, Relation, Schema, StoredObject, matches_name, split_stored_name,
    truncate_name,
};

/// The name that a `CREATE` statement gives a table, view or trigger.
pub(super) struct NewName {
    pub namespace: Option<Namespace>,
    pub name: Identifier,
    /// The statement has `IF NOT EXISTS`.
    pub is_optional: bool,
}

impl NewName {
    pub fn parse(parser: &mut Parser<'_>, is_temp: bool) -> Result<Self, SqlError> {
        let mut new_name = Self::parse_for_table_member(parser, is_temp)?;
        if let (None, Some(schema)) = (new_name.namespace, parser.session_schema) {
            let name = parser
                .new_relation
                .insert(schema.qualify_new_name(new_name.name)?);
            (new_name.namespace, new_name.name) = (name.namespace, name.name.clone());
        }
        Ok(new_name)
    }

    /// An index or a trigger is created in the schema of its table, whatever the `search_path`.
    pub fn parse_for_table_member(
        parser: &mut Parser<'_>,
        is_temp: bool,
    ) -> Result<Self, SqlError> {
        let is_optional = parser.accept("IF NOT EXISTS");
        let QualifiedName { namespace, name } = parser.take_name_without_search_path()?;
        let mut new_name = Self {
            namespace,
            name: name.into_truncated(),
            is_optional,
        };
        if is_temp {
            new_name.move_to_temp()?;
        }
        Ok(new_name)
    }

    pub fn move_to_temp(&mut self) -> Result<(), SqlError> {
        if self.namespace.replace(Namespace::Temp) == Some(Namespace::Main) {
            let message = "cannot create temporary relation in non-temporary schema";
            return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        Ok(())
    }

    pub fn get_namespace(&self) -> Namespace {
        self.namespace.unwrap_or(Namespace::Main)
    }

    /// Returns `false` if the name is taken and the statement has `IF NOT EXISTS`.
    pub fn check_available(&self, schema: Schema<'_>) -> Result<bool, SqlError> {
        let (namespace, name) = (self.get_namespace(), &self.name);
        schema.check_schema_exists(split_stored_name(name).0)?;
        let own_name = split_stored_name(name).1;
        // PostgreSQL would read the catalog's relation for the unqualified name.
        if namespace == Namespace::Main
            && (find_system_table(own_name).is_some()
                || find_system_view("pg_catalog", own_name).is_some())
            && !is_name_taken(schema, namespace, name)?
        {
            let feature = format!("a relation with the name of pg_catalog.{own_name}");
            return Err(create_unsupported_error(&feature, "Choose another name."));
        }
        let objects =
            schema.list_objects("name = ?1 COLLATE NOCASE AND type <> 'trigger'", &[name])?;
        match objects.iter().find(|object| object.namespace == namespace) {
            None if !has_key_or_sequence(schema, namespace, name)? => Ok(true),
            Some(object) if !object.matches_name(name) => {
                Err(create_case_error(name, &object.name))
            }
            _ if self.is_optional => Ok(false),
            _ => {
                let message = format!("relation \"{name}\" already exists");
                Err(SqlError::new(SqlState::DUPLICATE_TABLE, message))
            }
        }
    }
}

pub(super) fn get_qualifier(namespace: Namespace) -> String {
    format!("{}.", namespace.get_sqlite_name())
}

pub(super) fn qualify_name(namespace: Namespace, name: &str) -> String {
    get_qualifier(namespace) + &quote_name(name)
}

/// Tables, views, indexes, keys and sequences share one set of names in each schema.
pub(super) fn is_name_taken(
    schema: Schema<'_>,
    namespace: Namespace,
    name: &str,
) -> Result<bool, SqlError> {
    let objects = schema.list_objects("name = ?1 COLLATE NOCASE", &[name])?;
    Ok(objects.iter().any(|object| object.namespace == namespace)
        || has_key_or_sequence(schema, namespace, name)?)
}

fn has_key_or_sequence(
    schema: Schema<'_>,
    namespace: Namespace,
    name: &str,
) -> Result<bool, SqlError> {
    let name = QualifiedName {
        namespace: Some(namespace),
        name: name.to_owned().into(),
    };
    Ok(
        find_key_table(schema, name.namespace, &name.name)?.is_some()
            || schema.find_sequence(&name)?.is_some(),
    )
}

/// Consumes a final `OWNER TO role` if it comes next. The database's one user stands for every role.
pub(super) fn skip_owner(parser: &mut Parser<'_>) -> Result<bool, SqlError> {
    if !parser.accept("OWNER TO") {
        return Ok(false);
    }
    parser.take_name()?;
    parser.expect_end().map(|()| true)
}

/// Returns the table whose definition has a primary key or a unique constraint called `name`.
pub(super) fn find_key_table(
    schema: Schema<'_>,
    namespace: Option<Namespace>,
    name: &str,
) -> Result<Option<StoredObject>, SqlError> {
    let (schema_name, name) = split_stored_name(name);
    for object in schema.list_objects(
        "type = 'table' AND instr(sql, ?1)",
        &[&format!("CONSTRAINT {} ", quote_name(name))],
    )? {
        if namespace.is_none_or(|namespace| namespace == object.namespace)
            && split_stored_name(&object.name).0 == schema_name
            && let Some(table) = TableDefinition::parse_stored(&object.sql)?
            && table
                .list_constraint_indexes()
                .iter()
                .any(|index| index.name == name)
        {
            return Ok(Some(object));
        }
    }
    Ok(None)
}

/// Finds the object of `kind` that `name` denotes. If `is_optional` is false, it must exist.
pub(crate) fn find_object(
    schema: Schema<'_>,
    kind: ObjectKind,
    name: &QualifiedName,
    is_optional: bool,
) -> Result<Option<StoredObject>, SqlError> {
    let names = [&*name.name, truncate_name(&name.name)];
    let mut objects = schema
        .list_objects("name COLLATE NOCASE IN (?1, ?2)", &names)?
        .into_iter();
    let object = objects.find(|object| {
        name.namespace
            .is_none_or(|namespace| namespace == object.namespace)
            && (object.kind == ObjectKind::Trigger) == (kind == ObjectKind::Trigger)
            && object.matches_name(&name.name)
            && object.find_materialized_name().is_none()
    });
    match object {
        Some(object) if object.kind != kind => Err(create_kind_error(&object.name, kind)),
        None if !is_optional => {
            schema.check_schema_exists(split_stored_name(&name.name).0)?;
            let state = match kind {
                ObjectKind::Table | ObjectKind::View => SqlState::UNDEFINED_TABLE,
                ObjectKind::Index | ObjectKind::Trigger => SqlState::UNDEFINED_OBJECT,
            };
            Err(create_missing_error(state, kind.get_name(), &name.name))
        }
        object => Ok(object),
    }
}

pub(crate) fn get_relation(
    schema: Schema<'_>,
    name: &QualifiedName,
) -> Result<Arc<Relation>, SqlError> {
    let relation = schema.find_relation(name.namespace, &name.name)?;
    relation.ok_or_else(|| create_missing_error(SqlState::UNDEFINED_TABLE, "relation", &name.name))
}

/// Fails if SQLite would take `name` for one of `columns`, each a name and whether it ignores case.
pub(super) fn check_column_name<'a>(
    name: &str,
    mut columns: impl Iterator<Item = (&'a str, bool)>,
) -> Result<(), SqlError> {
    match columns.find(|(other, _)| other.eq_ignore_ascii_case(name)) {
        Some((other, ignores_case)) if !matches_name(other, ignores_case, name) => {
            Err(create_case_error(name, other))
        }
        Some(_) => {
            let message = format!("column \"{name}\" already exists");
            Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message))
        }
        None => Ok(()),
    }
}

fn create_case_error(name: &str, existing_name: &str) -> SqlError {
    let feature = format!(
        "a name (\"{name}\") that differs from another (\"{existing_name}\") only in letter case"
    );
    create_unsupported_error(&feature, "Choose another name.")
}

pub(super) fn create_missing_error(state: SqlState, noun: &str, name: &str) -> SqlError {
    SqlError::new(
        state,
        format!("{noun} \"{}\" does not exist", abbreviate_text(name)),
    )
}

pub(super) fn create_kind_error(name: &str, expected_kind: ObjectKind) -> SqlError {
    let noun = match expected_kind {
        ObjectKind::Table => "an ordinary table",
        ObjectKind::Index => "an index",
        ObjectKind::View => "a view",
        ObjectKind::Trigger => "a trigger",
    };
    SqlError::new(
        SqlState::WRONG_OBJECT_TYPE,
        format!("\"{name}\" is not {noun}"),
    )
}
