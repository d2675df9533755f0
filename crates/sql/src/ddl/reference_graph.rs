//! Which tables have a foreign key to which.

use std::collections::{BTreeSet, HashMap, HashSet};

use tenure_protocol::SqlError;

use super::dependencies::list_candidates;
use super::script::Script;
use crate::schema::definition::{Constraint, TableDefinition};
use crate::schema::{Namespace, ObjectKind, StoredObject};

/// The database and the lowercase name of a table.
type TableKey = (Namespace, String);

#[derive(Default)]
pub(super) struct ReferenceGraph {
    children: Vec<(StoredObject, TableDefinition)>,
    /// For each parent, indexes into `children`.
    child_indexes: HashMap<TableKey, Vec<usize>>,
}

impl ReferenceGraph {
    pub fn load_all(script: &Script<'_>) -> Result<Self, SqlError> {
        Self::load_matching(script, "references")
    }

    /// The result has at least the foreign keys to `parents`.
    pub fn load_for(script: &Script<'_>, parents: &[StoredObject]) -> Result<Self, SqlError> {
        match parents {
            [parent] => Self::load_matching(script, &parent.name),
            _ => Self::load_all(script),
        }
    }

    fn load_matching(script: &Script<'_>, name: &str) -> Result<Self, SqlError> {
        let mut graph = Self::default();
        for object in
            script
                .pending
                .remove_dropped(list_candidates(script.schema, ObjectKind::Table, name)?)
        {
            let Some(table) = script.pending.load_table(&object)? else {
                continue;
            };
            for key in table
                .constraints
                .iter()
                .filter_map(Constraint::get_foreign_key)
            {
                let parent = (object.namespace, key.parent.to_ascii_lowercase());
                graph
                    .child_indexes
                    .entry(parent)
                    .or_default()
                    .push(graph.children.len());
            }
            graph.children.push((object, table));
        }
        Ok(graph)
    }

    fn get_child_indexes(&self, parent: &StoredObject) -> &[usize] {
        self.child_indexes
            .get(&get_key(parent))
            .map_or(&[], Vec::as_slice)
    }

    /// Returns each table with a foreign key to one of `parents` once. It may be one of them.
    pub fn list_children<'a>(
        &self,
        parents: impl IntoIterator<Item = &'a StoredObject>,
    ) -> Vec<TableDefinition> {
        let indexes = BTreeSet::from_iter(
            parents
                .into_iter()
                .flat_map(|it| self.get_child_indexes(it)),
        );
        Vec::from_iter(indexes.into_iter().map(|it| self.children[*it].1.clone()))
    }

    /// Extends `tables` with those that reference them, directly or through others.
    pub fn add_descendants(&self, tables: &mut Vec<StoredObject>) {
        let (mut keys, mut index) = (HashSet::<_>::from_iter(tables.iter().map(get_key)), 0);
        while let Some(parent) = tables.get(index) {
            let children = self
                .get_child_indexes(parent)
                .iter()
                .map(|it| &self.children[*it].0);
            tables.extend(children.filter(|it| keys.insert(get_key(it))).cloned());
            index += 1;
        }
    }

    /// Returns one of `tables`, a table outside them that references it, and that foreign key.
    pub fn find_outside_reference<'a>(
        &'a self,
        tables: &'a [StoredObject],
    ) -> Option<(&'a StoredObject, &'a StoredObject, &'a Constraint)> {
        let keys: HashSet<_> = tables.iter().map(get_key).collect();
        tables.iter().find_map(|parent| {
            let mut children = self
                .get_child_indexes(parent)
                .iter()
                .map(|it| &self.children[*it]);
            let (child, table) = children.find(|(it, _)| !keys.contains(&get_key(it)))?;
            let mut constraints = table.constraints.iter();
            Some((
                parent,
                child,
                constraints.find(|it| it.get_reference_to(&parent.name).is_some())?,
            ))
        })
    }
}

fn get_key(table: &StoredObject) -> TableKey {
    (table.namespace, table.name.to_ascii_lowercase())
}
