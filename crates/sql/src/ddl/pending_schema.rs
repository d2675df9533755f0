//! The schema as the statements that a script has so far will leave it.
//!
//! A script is translated before any of it runs, so [`Schema`] shows none of its edits. An action that started from
//! a stored definition would undo an earlier action's edit, or create a dropped index or trigger again.

use std::collections::{BTreeMap, HashMap, HashSet};

use tenure_protocol::SqlError;

use crate::routines::trigger::is_before_insert_stub;
use crate::schema::definition::{IndexDefinition, TableDefinition};
use crate::schema::{Namespace, ObjectKind, Relation, Schema, StoredObject};

/// Whether it is a temp table, and its lowercase name.
type TableKey = (bool, String);

pub(crate) struct PendingSchema<'a> {
    stored: Schema<'a>,
    tables: BTreeMap<TableKey, TableDefinition>,
    indexes: BTreeMap<TableKey, Vec<IndexDefinition>>,
    /// The text of each view that follows a change of its table's columns.
    view_texts: HashMap<(Namespace, String), String>,
    /// With lowercase names.
    dropped_objects: HashSet<(Namespace, &'static str, String)>,
    /// The tables whose `BEFORE INSERT` functions the script changes: each one's name, and whether it adds one.
    insert_functions: BTreeMap<TableKey, (String, bool)>,
}

fn create_key(namespace: Namespace, table_name: &str) -> TableKey {
    (
        namespace == Namespace::Temp,
        table_name.to_ascii_lowercase(),
    )
}

fn get_namespace((is_temp, _): &TableKey) -> Namespace {
    match is_temp {
        true => Namespace::Temp,
        false => Namespace::Main,
    }
}

impl<'a> PendingSchema<'a> {
    pub fn new(stored: Schema<'a>) -> Self {
        Self {
            stored,
            tables: BTreeMap::new(),
            indexes: BTreeMap::new(),
            view_texts: HashMap::new(),
            dropped_objects: HashSet::new(),
            insert_functions: BTreeMap::new(),
        }
    }

    pub fn set_table(&mut self, namespace: Namespace, table: &TableDefinition) {
        self.tables
            .insert(create_key(namespace, &table.name), table.clone());
    }

    pub fn set_indexes(&mut self, table: &StoredObject, indexes: &[IndexDefinition]) {
        self.indexes
            .insert(create_key(table.namespace, &table.name), indexes.to_vec());
    }

    pub fn set_view_text(&mut self, view: &StoredObject, sql: String) {
        self.view_texts
            .insert((view.namespace, view.name.clone()), sql);
    }

    /// Returns the remaining ones of `views`, with the results of [`Self::set_view_text`].
    pub fn update_views(&self, views: Vec<StoredObject>) -> Vec<StoredObject> {
        let mut views = self.remove_dropped(views);
        for view in &mut views {
            if let Some(sql) = self.view_texts.get(&(view.namespace, view.name.clone())) {
                view.sql.clone_from(sql);
            }
        }
        views
    }

    pub fn set_dropped(&mut self, object: &StoredObject, is_dropped: bool) {
        let key = (
            object.namespace,
            object.kind.get_name(),
            object.name.to_ascii_lowercase(),
        );
        if object.kind == ObjectKind::Trigger && is_before_insert_stub(object) {
            self.record_insert_function(object.namespace, &object.table_name, false);
        }
        match is_dropped {
            true => self.dropped_objects.insert(key),
            false => self.dropped_objects.remove(&key),
        };
    }

    pub fn record_insert_function(
        &mut self,
        namespace: Namespace,
        table_name: &str,
        is_added: bool,
    ) {
        let entry = self
            .insert_functions
            .entry(create_key(namespace, table_name));
        entry.or_insert_with(|| (table_name.to_owned(), false)).1 |= is_added;
    }

    fn list_insert_stubs(
        &self,
        namespace: Namespace,
        table_name: &str,
    ) -> Result<Vec<StoredObject>, SqlError> {
        let condition = "type = 'trigger' AND tbl_name = ?1 COLLATE NOCASE";
        let mut triggers = self
            .stored
            .list_objects_in(namespace, condition, &[table_name])?;
        triggers.retain(is_before_insert_stub);
        Ok(triggers)
    }

    pub fn has_before_insert_function(
        &self,
        namespace: Namespace,
        table_name: &str,
    ) -> Result<bool, SqlError> {
        let change = self
            .insert_functions
            .get(&create_key(namespace, table_name));
        Ok(change.is_some_and(|(_, is_added)| *is_added)
            || !self
                .remove_dropped(self.list_insert_stubs(namespace, table_name)?)
                .is_empty())
    }

    /// Returns the remaining, unedited tables that get their first `BEFORE INSERT` function or lose their last.
    pub fn list_insert_function_changes(&self) -> Result<Vec<(Namespace, String)>, SqlError> {
        let mut tables = Vec::new();
        for (key, (name, _)) in &self.insert_functions {
            let namespace = get_namespace(key);
            if !self.tables.contains_key(key)
                && !self.has_dropped(namespace, ObjectKind::Table, name)
                && self.has_before_insert_function(namespace, name)?
                    == self.list_insert_stubs(namespace, name)?.is_empty()
            {
                tables.push((namespace, name.clone()));
            }
        }
        Ok(tables)
    }

    pub fn has_dropped(&self, namespace: Namespace, kind: ObjectKind, name: &str) -> bool {
        (self.dropped_objects).contains(&(namespace, kind.get_name(), name.to_ascii_lowercase()))
    }

    /// Returns whether `object` is dropped, by itself or with its relation.
    pub fn is_dropped(&self, object: &StoredObject) -> bool {
        self.has_dropped(object.namespace, object.kind, &object.name)
            || [ObjectKind::Table, ObjectKind::View]
                .into_iter()
                .any(|kind| self.has_dropped(object.namespace, kind, &object.table_name))
    }

    pub fn remove_dropped(&self, mut objects: Vec<StoredObject>) -> Vec<StoredObject> {
        objects.retain(|object| !self.is_dropped(object));
        objects
    }

    /// Returns the remaining objects whose stored rows satisfy `condition`. Their `sql` lacks the script's edits.
    pub fn list_objects(
        &self,
        condition: &str,
        parameters: &[&str],
    ) -> Result<Vec<StoredObject>, SqlError> {
        Ok(self.remove_dropped(self.stored.list_objects(condition, parameters)?))
    }

    pub fn find_edited_table(&self, namespace: Namespace, name: &str) -> Option<&TableDefinition> {
        self.tables.get(&create_key(namespace, name))
    }

    /// Returns `None` for a virtual table.
    pub fn load_table(&self, table: &StoredObject) -> Result<Option<TableDefinition>, SqlError> {
        match self.find_edited_table(table.namespace, &table.name) {
            Some(definition) => Ok(Some(definition.clone())),
            None => TableDefinition::parse_stored(&table.sql),
        }
    }

    pub fn load_indexes(
        &self,
        namespace: Namespace,
        table_name: &str,
    ) -> Result<Vec<IndexDefinition>, SqlError> {
        let mut indexes = match self.indexes.get(&create_key(namespace, table_name)) {
            Some(indexes) => indexes.clone(),
            None => {
                let condition = "type = 'index' AND tbl_name = ?1 COLLATE NOCASE";
                let objects = self
                    .stored
                    .list_objects_in(namespace, condition, &[table_name])?;
                objects
                    .iter()
                    .map(|it| IndexDefinition::parse_stored(&it.sql))
                    .collect::<Result<_, _>>()?
            }
        };
        indexes.retain(|it| !self.has_dropped(namespace, ObjectKind::Index, &it.get_stored_name()));
        Ok(indexes)
    }

    pub fn list_edited_relations(&self) -> Result<Vec<Relation>, SqlError> {
        let mut relations = Vec::new();
        for (key, table) in &self.tables {
            let (namespace, name) = (get_namespace(key), &key.1);
            if !self.has_dropped(namespace, ObjectKind::Table, name) {
                relations.push(Relation::from_table(
                    namespace,
                    table,
                    &self.load_indexes(namespace, name)?,
                ));
            }
        }
        Ok(relations)
    }
}
