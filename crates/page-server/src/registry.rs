//! The loaded databases.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tenure_protocol::messages::page_server::LogSource;
use tenure_protocol::{DatabaseId, Lsn, Revision};

use crate::Config;
use crate::context::Context;
use crate::database::Database;
use crate::index::IndexVersion;

/// Its lock is taken before any database's.
#[derive(Debug, Default)]
pub struct Registry(RwLock<Entries>);

#[derive(Debug, Default)]
struct Entries {
    loaded: FxHashMap<DatabaseId, Arc<Database>>,
    /// The databases that were unloaded for idleness while attached. A load attaches them again.
    unloaded_generations: FxHashMap<DatabaseId, Revision>,
    /// The last index of each unloaded database. A load tries it first, which saves a listing.
    unloaded_versions: FxHashMap<DatabaseId, IndexVersion>,
}

/// Keeps a database loaded while a request uses it.
#[derive(Debug)]
pub struct DatabaseGuard(Arc<Database>);

impl Deref for DatabaseGuard {
    type Target = Database;

    fn deref(&self) -> &Database {
        &self.0
    }
}

impl Drop for DatabaseGuard {
    fn drop(&mut self) {
        self.0.end_request();
    }
}

impl Registry {
    pub fn find_database(&self, id: DatabaseId) -> Option<Arc<Database>> {
        self.0.read().loaded.get(&id).cloned()
    }

    pub fn list_databases(&self) -> Vec<Arc<Database>> {
        self.0.read().loaded.values().cloned().collect()
    }

    pub fn detach_database(&self, id: DatabaseId, revision: Revision) {
        let mut entries = self.0.write();
        if let Some(database) = entries.loaded.get(&id) {
            database.detach(revision);
        } else if entries
            .unloaded_generations
            .get(&id)
            .is_some_and(|generation| *generation <= revision)
        {
            entries.unloaded_generations.remove(&id);
        }
    }

    /// Unloads a database whatever it is doing.
    pub fn remove_database(&self, id: DatabaseId) {
        let mut entries = self.0.write();
        entries.unloaded_generations.remove(&id);
        entries.unloaded_versions.remove(&id);
        if let Some(database) = entries.loaded.remove(&id) {
            database.unload();
        }
    }

    pub fn unload_all(&self) {
        let entries = std::mem::take(&mut *self.0.write());
        (entries.loaded.values()).for_each(|database| database.unload());
    }

    pub fn unload_if_unused(&self, database: &Arc<Database>, now: Instant, config: &Config) {
        let mut entries = self.0.write();
        // Requests begin under the registry's lock, so none can begin between the check and the
        // removal. The lock also orders this `Unsubscribe` before a successor's `Subscribe`.
        let is_current = entries
            .loaded
            .get(&database.id)
            .is_some_and(|loaded| Arc::ptr_eq(loaded, database));
        if is_current && database.is_unused(now, config) {
            entries.loaded.remove(&database.id);
            if let Some(generation) = database.get_generation() {
                entries.unloaded_generations.insert(database.id, generation);
            }
            if let Some(version) = database.get_index_version() {
                entries.unloaded_versions.insert(database.id, version);
            }
            database.unload();
        }
    }
}

/// Returns the database of `source`, and starts to load it if necessary.
pub fn open_database(context: &Arc<Context>, source: &LogSource) -> DatabaseGuard {
    open_database_at(context, source, None)
}

/// Like [`open_database`], for a read that needs the records through `read_lsn`.
pub fn open_database_at(
    context: &Arc<Context>,
    source: &LogSource,
    read_lsn: Option<Lsn>,
) -> DatabaseGuard {
    let create_guard = |database: &Arc<Database>| {
        database.begin_request(&source.acceptors, read_lsn);
        DatabaseGuard(Arc::clone(database))
    };
    if let Some(database) = context.registry.0.read().loaded.get(&source.database) {
        return create_guard(database);
    }
    let mut entries = context.registry.0.write();
    let generation = entries.unloaded_generations.remove(&source.database);
    let last_version = entries.unloaded_versions.remove(&source.database);
    let load_database = || Database::load(context, source, generation, last_version);
    create_guard(
        entries
            .loaded
            .entry(source.database)
            .or_insert_with(load_database),
    )
}
