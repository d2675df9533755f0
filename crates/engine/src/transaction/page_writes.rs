//! A transaction that writes pages, because it changes the schema or has outgrown its buffer.
//!
//! It has no list of the keys that it has changed, so its commit counts as a change of whole trees.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::rc::Rc;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use tenure_protocol::version::FieldSince;
use tenure_protocol::{Lsn, SqlError};
use tenure_transaction::TreeId;

use super::PageRemovals;
use crate::locks::WriteGuard;
use crate::sqlite::{Handle, VIEW_AND_TRIGGER_TREE};

pub struct PageWrites {
    pub changes: PageChanges,
    /// Keeps the head at the version from which the pages were derived.
    pub _write_guard: WriteGuard,
}

/// A row of `sqlite_schema`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct SchemaObject {
    /// In lowercase. An index or a trigger has the name of its table.
    table_name: String,
    tree: TreeId,
    definition_hash: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct PageChanges {
    pub written_trees: BTreeSet<TreeId>,
    pub removals: PageRemovals,
    /// `VACUUM` moves every tree and can renumber rows.
    pub has_rewritten_database: bool,
    initial_objects: Rc<BTreeSet<SchemaObject>>,
    /// The snapshot that a `REPEATABLE READ` transaction has left for the head. Only its schema changes can read a table
    /// that differs there, and no later parent is visible.
    pub original_lsn: Option<Lsn>,
    /// The tables that its schema changes have copied from one that differs at `original_lsn`.
    #[serde(with = "FieldSince::<7>")]
    pub newer_copies: Vec<TreeId>,
}

/// These run on a coroutine.
impl PageChanges {
    pub fn start(handle: &Handle) -> Result<Self, SqlError> {
        Ok(Self {
            written_trees: BTreeSet::new(),
            removals: PageRemovals::default(),
            has_rewritten_database: false,
            initial_objects: read_schema_objects(handle)?.into(),
            original_lsn: None,
            newer_copies: Vec::new(),
        })
    }

    /// Returns whether `table` is a client's, and is older than the page writes.
    pub fn is_initial_table(&self, table: TreeId) -> bool {
        (self.initial_objects.iter())
            .any(|it| it.tree == table && !it.table_name.starts_with("sqlite_"))
    }

    /// Returns the trees that are new, dropped or redefined.
    pub fn list_redefined_trees(&self, handle: &Handle) -> Result<BTreeSet<TreeId>, SqlError> {
        let objects = read_schema_objects(handle)?;
        Ok((objects.symmetric_difference(&self.initial_objects))
            .map(|it| it.tree)
            .collect())
    }

    /// Returns the trees from before the transaction that it has dropped or redefined, and the lock ids of such views.
    pub fn list_altered_trees(&self, handle: &Handle) -> Result<Vec<TreeId>, SqlError> {
        let objects = read_schema_objects(handle)?;
        Ok((self.initial_objects.difference(&objects))
            .map(|it| match it.tree {
                VIEW_AND_TRIGGER_TREE => compute_view_lock_id(&it.table_name),
                tree => tree,
            })
            .collect())
    }

    /// Returns the trees that a transaction with an older snapshot can neither write nor have read. They
    /// include the parents of foreign keys, whose rows may have new children.
    pub fn list_changed_trees(&self, handle: &Handle) -> Result<BTreeSet<TreeId>, SqlError> {
        let objects = read_schema_objects(handle)?;
        let written_objects = objects
            .iter()
            .filter(|it| self.written_trees.contains(&it.tree));
        let changed_objects = objects
            .symmetric_difference(&self.initial_objects)
            .chain(written_objects);
        let mut names = BTreeSet::from_iter(changed_objects.map(|it| it.table_name.clone()));
        handle.run_trusted(|connection| {
            let sql = "SELECT lower(\"table\") FROM builtin.pragma_foreign_key_list(?1, 'main')";
            let mut statement = connection.prepare(sql)?;
            for name in names.clone() {
                for parent_name in statement.query_map([name], |row| row.get(0))? {
                    names.insert(parent_name?);
                }
            }
            Ok(())
        })?;
        let is_changed = |it: &&SchemaObject| match it.tree {
            VIEW_AND_TRIGGER_TREE => objects.contains(it) != self.initial_objects.contains(it),
            _ => self.has_rewritten_database || names.contains(&it.table_name),
        };
        let objects = objects.union(&self.initial_objects).filter(is_changed);
        Ok((objects
            .map(|it| it.tree)
            .chain(self.written_trees.iter().copied()))
        .collect())
    }
}

/// Returns the id under which a view or a virtual table is locked. No tree has such a root.
pub fn compute_view_lock_id(name: &str) -> TreeId {
    TreeId(FxBuildHasher.hash_one(name.to_ascii_lowercase()) as u32 | 1 << 31)
}

fn read_schema_objects(handle: &Handle) -> Result<BTreeSet<SchemaObject>, SqlError> {
    let read_object = |row: &rusqlite::Row<'_>| {
        Ok(SchemaObject {
            table_name: String::from_utf8_lossy(row.get_ref(0)?.as_bytes()?).into_owned(),
            tree: TreeId(row.get(1)?),
            definition_hash: FxBuildHasher.hash_one(row.get_ref(2)?.as_bytes_or_null()?),
        })
    };
    handle.run_trusted(|connection| {
        let sql = "SELECT lower(tbl_name), coalesce(rootpage, 0), sql FROM main.sqlite_schema";
        connection
            .prepare(sql)?
            .query_map([], read_object)?
            .collect()
    })
}
