//! The pages that one SQLite database had at each open snapshot, as far as they have changed since.
//!
//! Snapshots nest like their statements. What has changed since one has also changed since all older ones.

use std::collections::hash_map::Entry;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_pages::File;
use tenure_protocol::SqlError;
use tenure_runtime::coroutine::record_uninterruptible_work;
use tenure_sql::routines::create_unsupported_error;
use tenure_transaction::TreeId;

use super::temp_file::TempFile;

/// Mirrors the C enum.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum TreeVersion {
    WithoutSnapshot,
    Current,
    Saved,
}

#[derive(Default)]
struct Snapshot {
    id: u64,
    /// The size of the database, once a page has changed.
    page_count: Option<u32>,
    /// The index in the file of each changed page. Snapshots share the copy if they have the same version.
    slots: FxHashMap<u32, u32>,
    /// Whether a schema change is among the writers of each tree.
    written_trees: FxHashMap<TreeId, bool>,
    /// A tree has been written outside a schema change.
    has_row_change: bool,
    /// By address.
    written_virtual_tables: FxHashSet<usize>,
    /// Why its pages were discarded. Only a read of a written tree fails then.
    error: Option<SqlError>,
}

#[derive(Default)]
pub struct SavedPages {
    /// From the oldest to the newest.
    snapshots: Vec<Snapshot>,
    file: Option<TempFile>,
    slot_count: u32,
    free_slots: Vec<u32>,
    /// How many of the snapshots precede the running schema change.
    pub definition_depth: usize,
}

impl SavedPages {
    pub fn count_snapshots(&self) -> usize {
        self.snapshots.len()
    }

    /// `id` must exceed those of the open snapshots.
    pub fn push_snapshot(&mut self, id: u64) {
        self.snapshots.push(Snapshot {
            id,
            ..Snapshot::default()
        });
    }

    pub fn pop_snapshot(&mut self) {
        let slots = self.snapshots.pop().unwrap_or_default().slots;
        match self.snapshots.last() {
            Some(outer) => self.free_slots.extend(
                (slots.iter())
                    .filter(|(page, slot)| outer.slots.get(page) != Some(slot))
                    .map(|(_, slot)| slot),
            ),
            None => self.close_file(),
        }
    }

    fn close_file(&mut self) {
        (self.file, self.slot_count, self.free_slots) = (None, 0, Vec::new());
    }

    /// Follows a failed write of the file. Most statements never read it, and can go on.
    fn discard_pages(&mut self, error: &SqlError) {
        self.close_file();
        for snapshot in &mut self.snapshots {
            snapshot.slots = FxHashMap::default();
            snapshot.error.get_or_insert_with(|| error.clone());
        }
    }

    fn find_snapshot(&self, id: u64) -> Option<&Snapshot> {
        let index = self.snapshots.binary_search_by_key(&id, |it| it.id).ok()?;
        Some(&self.snapshots[index])
    }

    /// Precedes each change of the page `number`, in a database of `page_count` pages.
    pub fn save_page(&mut self, number: u32, contents: &[u8], page_count: u32) {
        for snapshot in (self.snapshots.iter_mut().rev()).take_while(|it| it.page_count.is_none()) {
            snapshot.page_count = Some(page_count);
        }
        let needs_page = |it: &&Snapshot| {
            it.error.is_none() && Some(number) <= it.page_count && !it.slots.contains_key(&number)
        };
        let snapshot_count = self.snapshots.iter().rev().take_while(needs_page).count();
        if snapshot_count == 0 {
            return;
        }
        record_uninterruptible_work(16 * snapshot_count);
        let slot = self.free_slots.pop().unwrap_or(self.slot_count);
        self.slot_count = self.slot_count.max(slot + 1);
        for snapshot in self.snapshots.iter_mut().rev().take(snapshot_count) {
            snapshot.slots.insert(number, slot);
        }
        let file = self.file.get_or_insert_with(|| TempFile::open(|_| true));
        if let Err(error) = file.write(u64::from(slot) * contents.len() as u64, contents) {
            self.discard_pages(&error);
        }
    }

    /// Returns false if the page `number` has not changed since the snapshot `id`.
    pub fn read_page(&self, id: u64, number: u32, target: &mut [u8]) -> Result<bool, SqlError> {
        let snapshot = self.find_snapshot(id);
        if let Some(error) = snapshot.and_then(|it| it.error.clone()) {
            return Err(error);
        }
        let slot = snapshot.and_then(|it| it.slots.get(&number));
        let Some((slot, file)) = slot.zip(self.file.as_ref()) else {
            return Ok(false);
        };
        (file.read(u64::from(*slot) * target.len() as u64, target)).map(|()| true)
    }

    /// Returns whether this is the first write to `tree` since the newest snapshot.
    pub fn record_tree_write(&mut self, tree: TreeId, is_definition: bool) -> bool {
        let mut is_first_write = false;
        for (depth, snapshot) in self.snapshots.iter_mut().enumerate().rev() {
            let is_definition = is_definition || depth < self.definition_depth;
            let mut is_new =
                !is_definition && !std::mem::replace(&mut snapshot.has_row_change, true);
            match snapshot.written_trees.entry(tree) {
                Entry::Occupied(mut entry) => is_new |= is_definition && !entry.insert(true),
                Entry::Vacant(entry) => {
                    entry.insert(is_definition);
                    (is_new, is_first_write) = (true, true);
                }
            }
            // The older snapshots have the same record, unless they precede the running schema change.
            if !is_new && (is_definition || self.definition_depth == 0) {
                break;
            }
        }
        is_first_write
    }

    /// Precedes the reads of a new cursor on `tree` at the snapshot `id`.
    pub fn choose_tree_version(&self, id: u64, tree: TreeId) -> Result<TreeVersion, SqlError> {
        let Some(snapshot) = self.find_snapshot(id) else {
            return Ok(TreeVersion::WithoutSnapshot);
        };
        match snapshot.written_trees.get(&tree) {
            None => Ok(TreeVersion::Current),
            Some(false) => Ok(TreeVersion::Saved),
            // The saved pages lack a new index, and have the records of a former definition.
            Some(true) if !snapshot.has_row_change => Ok(TreeVersion::WithoutSnapshot),
            Some(true) => Err(create_unsupported_error(
                "reading a table in a statement whose function has changed its definition and has written rows",
                "Use separate statements.",
            )),
        }
    }

    pub fn record_virtual_write(&mut self, address: usize) {
        for snapshot in self.snapshots.iter_mut().rev() {
            if !snapshot.written_virtual_tables.insert(address) {
                break;
            }
        }
    }

    pub fn check_virtual_read(&self, id: u64, address: usize) -> Result<(), SqlError> {
        if !(self.find_snapshot(id)).is_some_and(|it| it.written_virtual_tables.contains(&address))
        {
            return Ok(());
        }
        let feature = "reading a virtual table in a statement whose function or WITH clause has written to it";
        Err(create_unsupported_error(feature, "Use separate statements.").with_detail(
            "This applies to a temp table, and to a transaction that has changed the schema or is very large.",
        ))
    }
}
