//! The cursor that a buffered statement has on one tree. It merges the tree with the buffer, and reports
//! the keys that it passes and the entries that it writes.

use std::cmp::Ordering;
use std::ffi::c_int;

use bytes::Bytes;
use rusqlite::ffi::{SQLITE_CORRUPT, SQLITE_LOCKED};
use tenure_protocol::SqlError;
use tenure_runtime::coroutine::report_failure;
use tenure_transaction::{
    Direction, FieldSet, Key, KeyRange, KeyValue, MergingCursor, Position, Read, RecordFields,
    Removal, RowWrite, Scan, TreeId, TreeSchema, TreeWrites,
};

use super::filter::CursorFilter;
use super::hook::TreeHook;
use super::stored::{CodeResult, SearchFields, StoredTree};
use super::{KeyLookup, TreeAccess};

/// Gives `error` to the task, and returns a code at which SQLite fails only the running statement.
pub fn report_access_error(error: SqlError) -> c_int {
    report_failure(error);
    SQLITE_LOCKED
}

pub struct TreeCursor {
    stored: StoredTree,
    merged: MergingCursor,
    /// The keys that the cursor has passed and not reported.
    scan: Option<Scan>,
    /// The statement ignores the entries whose keys do not start with this.
    prefix: Key,
    pub filter: CursorFilter,
    /// How many writes of the buffer it sees at most.
    pub visible_length: usize,
    pub is_write: bool,
}

impl TreeCursor {
    pub fn new(stored: StoredTree) -> Self {
        Self {
            stored,
            merged: MergingCursor::default(),
            scan: None,
            prefix: Key::default(),
            filter: CursorFilter::default(),
            visible_length: usize::MAX,
            is_write: false,
        }
    }

    pub fn get_position(&self) -> &Position {
        self.merged.get_position()
    }

    pub fn get_table(&self) -> TreeId {
        self.stored.schema.table
    }

    pub fn count_key_fields(&self) -> usize {
        self.stored.schema.key_fields.len()
    }

    fn with_writes<T>(
        &mut self,
        access: &dyn TreeAccess,
        function: impl FnOnce(&mut Self, TreeWrites<'_>) -> T,
    ) -> T {
        let buffer = access.get_buffer().borrow();
        function(
            self,
            buffer.view_tree(
                self.stored.schema.id,
                access.get_visible_length().min(self.visible_length),
            ),
        )
    }

    /// Must precede any jump of the cursor, and its end.
    pub fn report_scan(&mut self, access: &dyn TreeAccess) {
        if let Some(scan) = self.scan.take() {
            // If the key is unreadable, the range extends to the end of the tree.
            let last_key = self.merged.read_key(&mut self.stored).ok().flatten();
            if let Some(range) = scan.finish(last_key, &self.prefix) {
                self.filter
                    .record_read(access, self.stored.schema.id, range);
            }
        }
    }

    pub fn clear(&mut self, access: &dyn TreeAccess) {
        self.report_scan(access);
        self.merged.clear();
        self.prefix = Key::default();
    }

    /// Moves to the entry at which a scan in `direction` starts, without counting that as a read.
    pub fn peek_end(&mut self, access: &dyn TreeAccess, direction: Direction) -> CodeResult<()> {
        self.clear(access);
        self.with_writes(access, |it, writes| {
            it.merged.rewind(direction, &mut it.stored, writes)
        })
    }

    pub fn rewind(&mut self, access: &dyn TreeAccess, direction: Direction) -> CodeResult<()> {
        self.peek_end(access, direction)?;
        self.scan = Some(Scan {
            origin: None,
            direction,
        });
        Ok(())
    }

    /// SQLite skips a join with an empty table. Any other outcome has no effect on the result.
    pub fn test_emptiness(&mut self, access: &dyn TreeAccess) -> CodeResult<()> {
        self.peek_end(access, Direction::Forward)?;
        if !self.merged.has_entry() {
            self.filter
                .record_read(access, self.stored.schema.id, KeyRange::all());
        }
        Ok(())
    }

    pub fn step(&mut self, access: &dyn TreeAccess, direction: Direction) -> CodeResult<()> {
        if (self.scan.as_ref()).is_none_or(|scan| scan.direction != direction) {
            self.report_scan(access);
            let origin = self.merged.read_key(&mut self.stored)?;
            self.scan = origin.is_some().then_some(Scan { origin, direction });
        }
        self.with_writes(access, |it, writes| {
            (it.merged).step(direction, &it.prefix, &mut it.stored, writes)
        })
    }

    pub fn refresh_entry(&mut self, access: &dyn TreeAccess) -> CodeResult<()> {
        self.with_writes(access, |it, writes| {
            it.merged.refresh_entry(&mut it.stored, writes)
        })
    }

    /// Returns the number of entries minus that of the stored ones.
    pub fn count_added_entries(&mut self, access: &dyn TreeAccess) -> i64 {
        self.filter.rows.fields = FieldSet::NONE;
        // An update can move an index entry, but does not change the count.
        self.filter
            .record_read(access, self.stored.schema.table, KeyRange::all());
        self.with_writes(access, |_, writes| writes.count_added_keys())
    }

    fn move_to_key(&mut self, access: &dyn TreeAccess, key: &Key, stored_order: Option<Ordering>) {
        self.with_writes(access, |it, writes| {
            it.merged.seek_key(key.clone(), stored_order, writes)
        });
    }

    pub fn seek_rowid(
        &mut self,
        access: &dyn TreeAccess,
        rowid: i64,
        is_parent_lookup: bool,
    ) -> CodeResult<()> {
        self.clear(access);
        let key = Key::from_rowid(rowid);
        let stored_order = self.stored.seek_entry(&key, &[])?;
        self.move_to_key(access, &key, stored_order);
        let table = is_parent_lookup.then(|| self.stored.schema.clone());
        self.finish_lookup(access, &key, table.as_deref())
    }

    /// Moves to an entry that starts with `fields`, if there is one.
    pub fn find_fields(
        &mut self,
        access: &dyn TreeAccess,
        fields: &SearchFields,
        parent_table: Option<&TreeSchema>,
    ) -> CodeResult<()> {
        if fields.count == self.count_key_fields() {
            self.clear(access);
            let key = self.stored.encode_search_key(fields);
            let stored_order = self.stored.seek_fields(fields, Ordering::Equal)?;
            self.move_to_key(access, &key, stored_order);
            return self.finish_lookup(access, &key, parent_table);
        }
        self.start_equality_scan(access, fields, Direction::Forward)?;
        self.scan = None;
        // The statement can continue a longer scan from here.
        let key = std::mem::take(&mut self.prefix);
        self.finish_lookup(access, &key, parent_table)
    }

    /// A parent's lock protects its key, and the child depends on no other column.
    fn finish_lookup(
        &mut self,
        access: &dyn TreeAccess,
        key: &Key,
        parent_table: Option<&TreeSchema>,
    ) -> CodeResult<()> {
        if let Some(table) = parent_table.filter(|_| self.merged.has_entry()) {
            let mut read = Read::new(self.stored.schema.id, KeyRange::with_prefix(key));
            read.filter.fields = FieldSet::NONE;
            access.record_check_read(read);
            self.lock_row(access, table, KeyLookup::ForeignKeyParent)?;
            if (access.is_parent_hidden(self.stored.schema.id, key)).map_err(report_access_error)? {
                self.merged.clear();
            }
            return Ok(());
        } else if self.is_write && !self.merged.has_entry() {
            access.record_absent_key(&self.stored.schema, key);
        }
        self.filter
            .record_read(access, self.stored.schema.id, KeyRange::with_prefix(key));
        Ok(())
    }

    /// Moves to where a scan in `direction` next visits the entries that start with `fields`, and returns
    /// their key.
    pub fn seek_bound(
        &mut self,
        access: &dyn TreeAccess,
        fields: &SearchFields,
        direction: Direction,
    ) -> CodeResult<Key> {
        self.clear(access);
        let key = self.stored.encode_search_key(fields);
        let (bound, bias) = match direction {
            Direction::Forward => (key.clone(), Ordering::Greater),
            Direction::Backward => (key.to_prefix_end(), Ordering::Less),
        };
        (self.merged).seek_before(bound, self.stored.seek_fields(fields, bias)?);
        Ok(key)
    }

    /// Follows a seek. The statement ignores the entries that do not start with `fields`.
    pub fn limit_scan(&mut self, fields: &SearchFields) {
        self.prefix = self.stored.encode_search_key(fields);
    }

    /// Moves to the first entry in `direction` that starts with `fields`, if there is one.
    pub fn start_equality_scan(
        &mut self,
        access: &dyn TreeAccess,
        fields: &SearchFields,
        direction: Direction,
    ) -> CodeResult<()> {
        self.prefix = self.seek_bound(access, fields, direction)?;
        self.step(access, direction)?;
        let key = self.merged.read_key(&mut self.stored)?;
        if key.is_some_and(|key| !key.starts_with(&self.prefix)) {
            self.merged.clear();
        }
        Ok(())
    }

    fn copy_record(&self) -> CodeResult<Option<Bytes>> {
        Ok(match self.merged.get_position() {
            Position::Stored => Some(self.stored.read_record()?.into_owned().into()),
            Position::Buffered(_, record) => Some(record.clone()),
            Position::Unset | Position::Before(_) | Position::Absent(_) => None,
        })
    }

    fn copy_entry(&mut self) -> CodeResult<Option<(Key, Bytes)>> {
        Ok((self.merged.read_key(&mut self.stored)?).zip(self.copy_record()?))
    }

    pub fn lock_entry(&mut self, access: &dyn TreeAccess, lookup: KeyLookup) -> CodeResult<()> {
        // A row's record can be large, and its key is its lock key.
        let key = match self.stored.schema.id == self.stored.schema.table {
            true if !self.merged.has_entry() => None,
            true => self.merged.read_key(&mut self.stored)?,
            false => (self.copy_entry()?)
                .and_then(|(key, record)| self.stored.schema.find_lock_key(&key, &record)),
        };
        let schema = &self.stored.schema;
        match key {
            Some(key) => (access.lock_found_key(schema, key, lookup)).map_err(report_access_error),
            None => Ok(()),
        }
    }

    /// Locks the row of the entry, as locking clauses and updates do. For a secondary index of a table
    /// without rowids, a parent lookup itself seeks that row.
    pub fn lock_row(
        &mut self,
        access: &dyn TreeAccess,
        table: &TreeSchema,
        lookup: KeyLookup,
    ) -> CodeResult<()> {
        if table.id == self.stored.schema.id {
            return self.lock_entry(access, lookup);
        }
        let (key, record) = self.copy_entry()?.ok_or(SQLITE_CORRUPT)?;
        if table.has_rowid_keys() {
            let Some(KeyValue::Integer(rowid)) = RecordFields::new(&record).last() else {
                return Err(SQLITE_CORRUPT);
            };
            (access.lock_found_key(table, Key::from_rowid(rowid), lookup))
                .map_err(report_access_error)?;
        }
        let index = &self.stored.schema;
        let key = index.find_lock_key(&key, &record).ok_or(SQLITE_CORRUPT)?;
        match lookup {
            KeyLookup::ForeignKeyParent => access.check_parent_key(index.id, &key),
            _ => access.lock_found_key(index, key, lookup),
        }
        .map_err(report_access_error)
    }

    /// `rowid` counts only in a rowid table. The seek also brings the entry's page into the cache, so the
    /// commit does not wait for it.
    pub fn insert_entry(
        &mut self,
        access: &dyn TreeAccess,
        rowid: i64,
        record: Bytes,
    ) -> CodeResult<()> {
        let key = match self.stored.schema.has_rowid_keys() {
            true => Key::from_rowid(rowid),
            false => self.stored.encode_record_key(&record)?,
        };
        let is_at_key = !matches!(self.merged.get_position(), Position::Before(_))
            && self.merged.read_key(&mut self.stored)?.as_ref() == Some(&key);
        if is_at_key {
            self.refresh_entry(access)?;
        } else {
            self.clear(access);
            let stored_order = self.stored.seek_entry(&key, &record)?;
            self.move_to_key(access, &key, stored_order);
        }
        self.write_entry(access, key, self.copy_record()?, Some(record), None)
    }

    pub fn delete_entry(&mut self, access: &dyn TreeAccess, hook: &TreeHook) -> CodeResult<()> {
        let removal = hook.take_removal(&self.stored.schema);
        self.refresh_entry(access)?;
        match self.copy_entry()? {
            Some((key, record)) => self.write_entry(access, key, Some(record), None, removal),
            None => Ok(()),
        }
    }

    fn write_entry(
        &mut self,
        access: &dyn TreeAccess,
        key: Key,
        old_record: Option<Bytes>,
        new_record: Option<Bytes>,
        removal: Option<Removal>,
    ) -> CodeResult<()> {
        let schema = &self.stored.schema;
        let write = RowWrite {
            tree: schema.id,
            key: key.clone(),
            old_record,
            new_record: new_record.clone(),
            removal,
        };
        access
            .write_entry(schema, write)
            .map_err(report_access_error)?;
        self.merged.replace_entry(key, new_record);
        Ok(())
    }
}
