//! The catalog's entries, in persistent maps: a clone takes constant time and shares every entry.
//!
//! Snapshots, backups and long scans work on such a clone, so they block no command.

use std::ops::Bound;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use tenure_protocol::DatabaseId;

use super::Database;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct DatabaseTable {
    entries: OrdMap<DatabaseId, Arc<Database>>,
    /// See [`Database::is_active`].
    active_ids: OrdSet<DatabaseId>,
}

impl DatabaseTable {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get(&self, id: &DatabaseId) -> Option<&Database> {
        self.entries.get(id).map(Arc::as_ref)
    }

    pub fn iter_after(&self, after: Option<DatabaseId>) -> impl Iterator<Item = &Database> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        (self.entries.range((start, Bound::Unbounded))).map(|(_, database)| &**database)
    }

    pub fn iter_active(&self) -> impl Iterator<Item = &Database> {
        self.active_ids.iter().map(|id| &*self.entries[id])
    }

    pub fn insert(&mut self, database: Database) {
        let id = database.id;
        self.entries.insert(id, Arc::new(database));
        self.update_entry(id, |_| {});
    }

    pub fn remove(&mut self, id: &DatabaseId) {
        self.entries.remove(id);
        self.active_ids.remove(id);
    }

    /// Does nothing if `id` has no entry.
    pub fn update_entry(&mut self, id: DatabaseId, update: impl FnOnce(&mut Database)) {
        let Some(database) = self.entries.get_mut(&id).map(Arc::make_mut) else {
            return;
        };
        update(database);
        // Spare capacity would be a large part of a stopped database's entry.
        database.acceptors.shrink_to_fit();
        database.page_servers.shrink_to_fit();
        database.cleanups.shrink_to_fit();
        database.handoffs.shrink_to_fit();
        match database.is_active() {
            true => self.active_ids.insert(id),
            false => self.active_ids.remove(&id),
        };
    }

    /// Returns the ids of the entries that it has updated.
    pub fn update_matching(
        &mut self,
        is_match: impl Fn(&Database) -> bool,
        update: impl Fn(&mut Database),
    ) -> Vec<DatabaseId> {
        let ids = Vec::from_iter(
            self.iter_after(None)
                .filter(|database| is_match(database))
                .map(|database| database.id),
        );
        ids.iter().for_each(|id| self.update_entry(*id, &update));
        ids
    }
}

impl FromIterator<(DatabaseId, Database)> for DatabaseTable {
    fn from_iter<I: IntoIterator<Item = (DatabaseId, Database)>>(entries: I) -> Self {
        let mut table = Self::default();
        entries
            .into_iter()
            .for_each(|(_, database)| table.insert(database));
        table
    }
}
