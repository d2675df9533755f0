//! The state that one connection keeps for the interception.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString, c_int};
use std::ptr::{self, NonNull};
use std::rc::Rc;
use std::rc::Weak;

use bytes::Bytes;
use rusqlite::ffi::sqlite3;
use rustc_hash::FxHashMap;
use tenure_protocol::{SqlError, SqlState};
use tenure_transaction::{Collation, FieldFormat, Key, Removal, TreeId, TreeSchema};

use super::cte_write_conflicts::TableChanges;
use super::ffi::{self, HookMode, TreeDescription};
use super::{TreeAccess, WritePosition};
use crate::row_state::clause_state::CursorKeys;
use crate::sqlite::Handle;
use crate::sqlite::statement::convert_string;

// SAFETY, for all of this file: the `Handle` that owns the hook keeps `connection` open.
pub struct TreeHook {
    connection: *mut sqlite3,
    /// Present during [`Handle::with_tree_access`].
    access: Cell<Option<NonNull<dyn TreeAccess>>>,
    /// The depth of each open statement journal, and the length of the buffer at its start.
    pub(super) statement_starts: RefCell<Vec<(c_int, usize)>>,
    /// The new key of the row that an update deletes next.
    pub(super) new_key: Cell<Option<Box<Bytes>>>,
    /// The table changes of the innermost running statement with writes inside `WITH`.
    pub(super) earlier_parts: RefCell<Vec<TableChanges>>,
    /// See [`Handle::with_blind_page_writes`].
    pub(super) are_page_writes_blind: Cell<bool>,
    /// The trees that have been used, and the version of the schema that describes them.
    schemas: RefCell<(u64, FxHashMap<TreeId, KnownTree>)>,
}

#[derive(Clone)]
pub(super) struct KnownTree {
    pub schema: Rc<TreeSchema>,
    /// `None` for a rowid table.
    pub index_name: Option<Rc<CStr>>,
}

impl TreeHook {
    pub fn new(connection: *mut sqlite3) -> Self {
        Self {
            connection,
            access: Cell::new(None),
            statement_starts: RefCell::default(),
            new_key: Cell::new(None),
            earlier_parts: RefCell::default(),
            are_page_writes_blind: Cell::new(false),
            schemas: RefCell::default(),
        }
    }

    pub(in crate::sqlite) fn with_access<T>(
        &self,
        function: impl FnOnce(&dyn TreeAccess) -> T,
    ) -> Option<T> {
        // SAFETY: `with_tree_access` clears the pointer before its borrow ends.
        (self.access.get()).map(|access| function(unsafe { access.as_ref() }))
    }

    /// Describes the delete from `tree` that is in progress, unless `tree` is an index.
    pub(super) fn take_removal(&self, tree: &TreeSchema) -> Option<Removal> {
        (tree.id == tree.table)
            .then(|| self.new_key.take().map_or(Removal::Deleted, Removal::Moved))
    }

    pub(super) fn get_tree_schema(&self, tree: TreeId) -> Result<Rc<TreeSchema>, SqlError> {
        self.with_tree(tree, |it| it.schema.clone())
    }

    pub(super) fn with_tree<T>(
        &self,
        tree: TreeId,
        function: impl FnOnce(&KnownTree) -> T,
    ) -> Result<T, SqlError> {
        let (cached_version, schemas) = &mut *self.schemas.borrow_mut();
        let version = unsafe { ffi::tenure_get_schema_version(self.connection) };
        if std::mem::replace(cached_version, version) != version {
            schemas.clear();
        }
        if let Some(known) = schemas.get(&tree) {
            return Ok(function(known));
        }
        let known = self.load_tree(tree).ok_or_else(|| {
            let message = format!(
                "the schema defines no key order for the B-tree at page {}",
                tree.0
            );
            SqlError::new(SqlState::INTERNAL_ERROR, message)
        })?;
        Ok(function(schemas.entry(tree).or_insert(known)))
    }

    pub(super) fn find_table_tree(&self, name: &str) -> Option<TreeId> {
        let name = CString::new(name).ok()?;
        let root = unsafe { ffi::tenure_find_table_root(self.connection, name.as_ptr()) };
        (root != 0).then_some(TreeId(root))
    }

    pub(super) fn find_temp_tree(&self, name: &str) -> Option<TreeId> {
        let name = CString::new(name).ok()?;
        // SAFETY: the connection is open, and `name` is a C string.
        let root = unsafe { ffi::tenure_find_temp_root(self.connection, name.as_ptr()) };
        (root != 0).then_some(TreeId(root))
    }

    fn load_tree(&self, tree: TreeId) -> Option<KnownTree> {
        let mut description = TreeDescription::default();
        if unsafe { ffi::tenure_describe_tree(self.connection, tree.0, &mut description) } == 0 {
            return None;
        }
        // SAFETY: both arrays have an element for each key field.
        let read_format = |index| unsafe {
            Some(FieldFormat {
                collation: find_collation(convert_string(*description.collations.add(index))?)?,
                is_descending: *description.sort_orders.add(index) != 0,
            })
        };
        let indexes = 0..description.key_field_count as usize;
        let schema = Rc::new(TreeSchema {
            id: tree,
            table: TreeId(description.table_root),
            key_fields: indexes.map(read_format).collect::<Option<_>>()?,
            unique_field_count: description.unique_field_count as usize,
        });
        let index_name = (!description.index_name.is_null())
            .then(|| unsafe { CStr::from_ptr(description.index_name) }.into());
        Some(KnownTree { schema, index_name })
    }
}

pub fn find_collation(name: &str) -> Option<Collation> {
    let mut collations = tenure_sql::COLLATIONS.iter();
    let custom = collations.find(|it| it.name.eq_ignore_ascii_case(name));
    (custom.map(|it| Collation::Custom(it.create_sort_key))).or(Collation::find_built_in(name))
}

impl Handle {
    /// Runs a statement whose outcome depends on no row that its write cursors pass, so they count as no read.
    pub fn with_blind_page_writes<T>(&self, function: impl FnOnce() -> T) -> T {
        self.get_tree_hook().are_page_writes_blind.set(true);
        let result = function();
        self.get_tree_hook().are_page_writes_blind.set(false);
        result
    }

    /// Fails, so that the statement restarts, if its writes go to a buffer.
    pub fn require_page_writes(&self) -> Result<(), SqlError> {
        let check = |access: &dyn TreeAccess| match access.is_buffered() {
            true => access.prepare_page_write(super::SCHEMA_TREE, false),
            false => Ok(()),
        };
        self.get_tree_hook().with_access(check).unwrap_or(Ok(()))
    }

    /// Runs `function`, whose statements use the main database through `access`.
    pub fn with_tree_access<T>(&self, access: &dyn TreeAccess, function: impl FnOnce() -> T) -> T {
        struct Attachment<'a>(&'a TreeHook);
        impl Drop for Attachment<'_> {
            fn drop(&mut self) {
                unsafe {
                    ffi::tenure_report_open_scans(self.0.connection);
                    ffi::tenure_set_tree_hook(self.0.connection, ptr::null(), HookMode::None);
                }
                self.0.access.set(None);
                self.0.new_key.set(None);
                self.0.are_page_writes_blind.set(false);
                self.0.statement_starts.borrow_mut().clear();
            }
        }

        let hook = self.get_tree_hook();
        let mode = if access.is_buffered() {
            HookMode::Buffer
        } else if access.checks_page_entries() {
            HookMode::CheckedPages
        } else {
            HookMode::Pages
        };
        // SAFETY: this only erases the lifetime, and `Attachment` removes the pointer within it.
        let access = unsafe {
            std::mem::transmute::<NonNull<dyn TreeAccess + '_>, NonNull<dyn TreeAccess>>(
                access.into(),
            )
        };
        assert!(
            hook.access.replace(Some(access)).is_none(),
            "accesses cannot nest"
        );
        let _attachment = Attachment(hook);
        unsafe { ffi::tenure_set_tree_hook(hook.connection, ptr::from_ref(hook).cast(), mode) };
        function()
    }

    /// See [`TreeAccess::track_writes`].
    pub fn track_writes(&self, cursor: Weak<CursorKeys>) -> Option<WritePosition> {
        let hook = self.get_tree_hook();
        unsafe { ffi::tenure_check_page_entries(hook.connection) };
        hook.with_access(|access| access.track_writes(cursor))?
    }

    /// `position` comes from [`Self::track_writes`].
    pub fn has_tracked_write(
        &self,
        position: WritePosition,
        table: TreeId,
        key: &Key,
    ) -> Result<bool, SqlError> {
        (self
            .get_tree_hook()
            .with_access(|access| access.has_tracked_write(position, table, key)))
        .unwrap_or(Ok(false))
    }

    /// Returns a number that changes with the loaded schema of the main database.
    pub fn get_schema_version(&self) -> u64 {
        unsafe { ffi::tenure_get_schema_version(self.get_tree_hook().connection) }
    }

    /// Returns the table of the index `tree`, or else `tree`, if the loaded schema has it.
    pub fn find_table_of_tree(&self, tree: TreeId) -> Option<TreeId> {
        self.get_tree_hook()
            .with_tree(tree, |it| it.schema.table)
            .ok()
    }

    pub fn find_tree_schema(&self, tree: TreeId) -> Option<Rc<TreeSchema>> {
        self.get_tree_hook().get_tree_schema(tree).ok()
    }

    /// Returns the tree of the ordinary table `name` in the loaded schema of the main database.
    pub fn find_table_tree(&self, name: &str) -> Option<TreeId> {
        self.get_tree_hook().find_table_tree(name)
    }
}
