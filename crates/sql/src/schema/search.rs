//! Applies the `search_path` to a name without a schema.

use std::sync::Arc;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::search_path::{PUBLIC_SCHEMA, SearchPath};
use tenure_sql_core::sequence_calls::COUNTER_NAME_PREFIX;

use super::definition::QualifiedName;
use super::stored_catalog::{EntryKey, EntryKind};
use super::{Relation, Schema, join_stored_name, split_stored_name};

const TEMP_SCHEMA: &str = "pg_temp";

impl Schema<'_> {
    /// Returns the schemas of the `search_path` that exist and can have a client's objects.
    pub(crate) fn list_path_schemas(&self) -> Result<Vec<&str>, SqlError> {
        let mut names = Vec::new();
        for name in self.search_path.iter_schemas() {
            let find_placeholder = || {
                self.find_relation_oid(super::Namespace::Main, &join_stored_name(Some(name), ""))
            };
            if matches!(name, PUBLIC_SCHEMA | TEMP_SCHEMA) || find_placeholder()?.is_some() {
                names.push(name);
            }
        }
        Ok(names)
    }

    /// Returns `name` in each schema that is searched. The temp schema comes first, unless the path places it.
    fn list_candidates(&self, name: &Identifier) -> Result<Vec<QualifiedName>, SqlError> {
        let mut schemas = self.list_path_schemas()?;
        if !schemas.contains(&TEMP_SCHEMA) {
            schemas.insert(0, TEMP_SCHEMA);
        }
        schemas.retain(|schema| {
            *schema != TEMP_SCHEMA || self.searches_temp && self.source.has_temp_database()
        });
        Ok(schemas
            .into_iter()
            .map(|schema| QualifiedName::new(Some(schema), name.clone()))
            .collect())
    }

    /// `path` is `name` or `schema.name`.
    pub(crate) fn find_relation_by_path(
        &self,
        path: &[Identifier],
    ) -> Result<Option<Arc<Relation>>, SqlError> {
        let candidates = match path {
            [name] if *self.search_path == SearchPath::DEFAULT => {
                return self.find_relation(None, name);
            }
            [name] => self.list_candidates(name)?,
            [schema, name] => vec![QualifiedName::new(Some(schema), name.clone())],
            _ => Vec::new(),
        };
        for candidate in candidates {
            if let Some(relation) = self.find_relation(candidate.namespace, &candidate.name)? {
                return Ok(Some(relation));
            }
        }
        // Like the catalog's relations, SQLite's own are found under any path.
        let is_builtin = |name: &str| {
            ["sqlite_", "pragma_"].iter().any(|it| name.starts_with(it))
                || matches!(name, "json_each" | "json_tree")
        };
        match path {
            [name] if is_builtin(name) => self.find_relation(None, name),
            _ => Ok(None),
        }
    }

    /// Qualifies the name of an existing relation, index or sequence. If there is none, the result is in the schema
    /// that a new one would be in.
    pub(crate) fn qualify_existing_name(
        &self,
        name: Identifier,
    ) -> Result<QualifiedName, SqlError> {
        // A stored default names its sequence by the counter, which belongs to no schema.
        if *self.search_path == SearchPath::DEFAULT || name.starts_with(COUNTER_NAME_PREFIX) {
            return Ok(QualifiedName::new(None, name));
        }
        for candidate in self.list_candidates(&name)? {
            if self.has_object(&candidate)? {
                return Ok(candidate);
            }
        }
        Ok(QualifiedName::new(
            self.list_path_schemas()?
                .first()
                .copied()
                .or(Some(TEMP_SCHEMA)),
            name,
        ))
    }

    fn has_object(&self, name: &QualifiedName) -> Result<bool, SqlError> {
        let (schema, own_name) = split_stored_name(super::truncate_name(&name.name));
        // A key's or a sequence's name is a part of its table's definition.
        for object in self.list_objects(
            "name = ?1 COLLATE NOCASE OR instr(sql, ?2)",
            &[&name.name, own_name],
        )? {
            let has_member = |kind| {
                self.has_member(
                    object.namespace,
                    &EntryKey::new(kind, &object.table_name, own_name),
                )
            };
            if Some(object.namespace) == name.namespace
                && object.kind != super::ObjectKind::Trigger
                && split_stored_name(&object.table_name).0 == schema
                && (object.matches_name(&name.name)
                    || has_member(EntryKind::Index)?
                    || has_member(EntryKind::Sequence)?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn qualify_new_name(&self, name: Identifier) -> Result<QualifiedName, SqlError> {
        let schemas = self.list_path_schemas()?;
        let schema = schemas.first().ok_or_else(|| {
            SqlError::new(
                SqlState::INVALID_SCHEMA_NAME,
                "no schema has been selected to create in",
            )
        })?;
        Ok(QualifiedName::new(
            Some(*schema).filter(|schema| *schema != PUBLIC_SCHEMA),
            name,
        ))
    }
}
