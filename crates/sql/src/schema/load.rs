//! Builds relations from the rows of `sqlite_schema`.

use std::collections::HashMap;
use std::sync::Arc;

use tenure_protocol::SqlError;
use tenure_sql_core::datetime::has_unmarked_zone_call;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::definition::{IndexDefinition, TableDefinition, ViewDefinition};
use super::stored_catalog::INTERNAL_NAME_PREFIX;
use super::{
    Column, Migration, Namespace, ObjectKind, Relation, RelationKind, Row, Schema, StoredObject,
    get_text,
};
use crate::legacy::view_types::infer_view_types;
use crate::routines::trigger::is_before_insert_stub;

/// Reading all of `sqlite_schema` costs about as much as scanning it for this many relations.
const MAX_SCAN_COUNT: usize = 8;

impl Schema<'_> {
    /// Returns the relation that `name` denotes in SQLite's dialect, which ignores letter case.
    pub fn find_sqlite_relation(&self, name: &str) -> Result<Option<Arc<Relation>>, SqlError> {
        let name = Identifier {
            text: name.to_owned(),
            ignores_case: true,
        };
        self.find_relation(None, &name)
    }

    /// Returns the relations that SQLite knows as `name`, the temp one first.
    pub(super) fn load_relations(&self, name: &str) -> Result<Vec<Arc<Relation>>, SqlError> {
        let objects = self.take_objects_of(name)?;
        let has_triggers = (objects.iter()).any(|object| object.kind == ObjectKind::Trigger);
        let mut relations = Vec::new();
        for object in &objects {
            let relation = match object.kind {
                ObjectKind::Table => self.load_table(object, &objects)?,
                ObjectKind::View => {
                    let mut view = self.load_view(object)?;
                    for column in &mut view.columns {
                        column.set_origin(object.namespace, &object.name, true);
                    }
                    view
                }
                ObjectKind::Index | ObjectKind::Trigger => continue,
            };
            relations.push(Arc::new(Relation {
                has_triggers,
                has_before_insert_function: objects
                    .iter()
                    .any(|it| it.namespace == object.namespace && is_before_insert_stub(it)),
                ..relation
            }));
        }
        if relations.is_empty() && !name.starts_with(INTERNAL_NAME_PREFIX) {
            // `sqlite_schema` and the table-valued functions have no row.
            let (namespace, kind) = match name.strip_prefix("sqlite_") {
                Some("temp_schema" | "temp_master") => (Namespace::Temp, RelationKind::Table),
                Some(_) => (Namespace::Main, RelationKind::Table),
                None => (Namespace::Main, RelationKind::Virtual),
            };
            let relation = self.load_from_pragma(namespace, name, kind)?;
            let temp_alias = matches!(name, "sqlite_schema" | "sqlite_master").then(|| Relation {
                namespace: Namespace::Temp,
                ..relation.clone()
            });
            relations.extend((!relation.columns.is_empty()).then(|| Arc::new(relation)));
            relations.extend(temp_alias.map(Arc::new));
        }
        Ok(relations)
    }

    /// Returns whether translating `sql` may resolve a view whose stored text has at least `min_size` bytes.
    pub fn may_resolve_view(self, sql: &str, min_size: usize) -> Result<bool, SqlError> {
        if !tenure_sql_core::token_stream::TokenCursor::new(sql).accept("ALTER") {
            return Ok(false);
        }
        let query = format!(
            "SELECT 1 FROM main.sqlite_schema WHERE type = 'view' AND octet_length(sql) >= {min_size} LIMIT 1"
        );
        Ok(!self.source.query_rows(&query, &[])?.is_empty())
    }

    /// Reads `sqlite_schema` into the cache, so that loading a relation needs no query.
    pub fn read_all_objects(&self) -> Result<(), SqlError> {
        let mut objects = HashMap::<_, Vec<_>>::new();
        for object in self.list_objects("true", &[])? {
            let key = object.table_name.to_ascii_lowercase();
            objects.entry(key).or_default().push(object);
        }
        self.cache.unloaded_objects.replace(Some(objects));
        Ok(())
    }

    /// Returns the relation with the lowercase `name`, and its indexes and triggers. `sqlite_schema`
    /// has no index, so a scan for each relation would take quadratic time.
    fn take_objects_of(&self, name: &str) -> Result<Vec<StoredObject>, SqlError> {
        let unloaded_objects = &self.cache.unloaded_objects;
        if self.cache.relations.borrow().len() >= MAX_SCAN_COUNT
            && unloaded_objects.borrow().is_none()
        {
            self.read_all_objects()?;
        }
        let objects = (unloaded_objects.borrow_mut().as_mut()).and_then(|it| it.remove(name));
        objects.map_or_else(
            || self.list_objects("tbl_name = ?1 COLLATE NOCASE", &[name]),
            Ok,
        )
    }

    fn load_table(
        &self,
        object: &StoredObject,
        related_objects: &[StoredObject],
    ) -> Result<Relation, SqlError> {
        let table = match TableDefinition::parse_stored(&object.sql) {
            Ok(Some(table)) => table,
            Ok(None) => {
                return self.load_from_pragma(
                    object.namespace,
                    &object.name,
                    RelationKind::Virtual,
                );
            }
            // A gap in the grammar must not make stored rows unreadable.
            Err(_) if object.is_legacy() => {
                return self.load_from_pragma(object.namespace, &object.name, RelationKind::Table);
            }
            Err(error) => return Err(error),
        };
        if table
            .iter_checks()
            .any(|it| has_unmarked_zone_call(&it.sql))
        {
            self.source
                .request_migration(Migration::ZoneChecks(table.name.clone()))?;
        }
        let indexes: Vec<IndexDefinition> = (related_objects.iter())
            .filter(|index| index.kind == ObjectKind::Index && index.namespace == object.namespace)
            .filter_map(|index| IndexDefinition::parse_stored(&index.sql).ok())
            .collect();
        for index in indexes
            .iter()
            .filter(|it| it.is_unbuilt_inverted() && object.namespace == Namespace::Main)
        {
            (self.source).request_migration(Migration::InvertedIndex(index.get_stored_name()))?;
        }
        Ok(Relation::from_table(object.namespace, &table, &indexes))
    }

    /// Returns the query of `view` as its client wrote it.
    pub(crate) fn find_view_source(&self, view: &Relation) -> Result<Option<String>, SqlError> {
        let objects =
            self.list_objects_in(view.namespace, "type = 'view' AND name = ?1", &[&view.name])?;
        let definition = objects
            .first()
            .map(|object| ViewDefinition::parse_stored(&object.sql));
        Ok(definition
            .transpose()?
            .and_then(|definition| definition.query.source))
    }

    pub(crate) fn load_view(&self, object: &StoredObject) -> Result<Relation, SqlError> {
        let view = ViewDefinition::parse_stored(&object.sql)?;
        let kind = RelationKind::View {
            query_sql: view.query.sql.clone(),
            source_sql: view.query.source.clone(),
        };
        let Some(types) = view.column_types else {
            let mut relation = self.load_from_pragma(object.namespace, &object.name, kind)?;
            let schema = match object.namespace {
                Namespace::Main => self.without_temp(),
                Namespace::Temp => *self,
            };
            let types = infer_view_types(&view.query.sql, schema)?
                .filter(|types| types.len() == relation.columns.len());
            for (column, data_type) in relation.columns.iter_mut().zip(types.into_iter().flatten())
            {
                column.data_type = data_type;
            }
            return Ok(relation);
        };
        let columns = view.column_names.into_iter().zip(types);
        let columns = Column::list_for_view(
            columns,
            &view.ascii_columns,
            &view.domain_oids,
            &view.element_domain_oids,
        );
        Ok(Relation {
            ignores_case: view.name.ignores_case,
            ..Relation::new(object.namespace, &object.name, kind, columns)
        })
    }

    fn load_from_pragma(
        &self,
        namespace: Namespace,
        name: &str,
        kind: RelationKind,
    ) -> Result<Relation, SqlError> {
        let sql = "SELECT name, type, hidden FROM builtin.pragma_table_xinfo(?1, ?2)";
        let rows = self.query_rows(sql, &[name, namespace.get_sqlite_name()])?;
        let create_column = |row: &Row| Column {
            is_legacy: true,
            ignores_case: true,
            is_hidden: row[2] == Value::Integer(1),
            ..Column::new(
                get_text(&row[0]),
                match kind == RelationKind::Virtual && name.starts_with("pragma_") {
                    true => crate::pragma::find_pragma_column_type(get_text(&row[0])),
                    false => Type::from_legacy_declaration(get_text(&row[1])),
                },
            )
        };
        let columns = rows.iter().map(create_column).collect();
        Ok(Relation {
            is_legacy: true,
            ignores_case: true,
            has_rowid: !matches!(kind, RelationKind::View { .. }),
            ..Relation::new(namespace, name, kind, columns)
        })
    }
}
