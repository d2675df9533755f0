//! The other side of `patches/index_builds.c`. Everything here runs on a coroutine.

use std::ffi::{CStr, CString, c_char, c_int};
use std::ptr::{self, NonNull};
use std::rc::Rc;

use rusqlite::ffi::{SQLITE_CONSTRAINT, SQLITE_NOMEM, SQLITE_OK, sqlite3, sqlite3_errstr};
use tenure_pages::LeafScan;
use tenure_protocol::page::PageNumber;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::map_error;
use tenure_transaction::{FieldFormat, FieldSet, TreeId};

use super::statement::convert_string;
use super::trees::find_collation;
use super::{Handle, Statement};
use crate::task::with_current_task;

/// What a statement has done before it excludes other commits.
pub trait PreparedIndexChange {
    /// Returns, once, a tree with the entries that the index `definition` has for the current rows of `table`.
    fn take_built_tree(&self, _table: TreeId, _definition: &CStr) -> Option<&IndexTree> {
        None
    }

    /// Returns true, once, if the page is known to be an index leaf without overflow pages.
    fn take_plain_leaf(&self, _number: PageNumber) -> bool {
        false
    }
}

impl PreparedIndexChange for LeafScan {
    fn take_plain_leaf(&self, number: PageNumber) -> bool {
        LeafScan::take_plain_leaf(self, number)
    }
}

/// A query that the text of a `CREATE INDEX` compiles to. Its one column is an index record.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum IndexQuery {
    /// In the order of their rows.
    AllEntries,
    /// Only an inverted index has several for one row. Its parameter is a row's rowid, or its record in a table without rowids.
    RowEntry,
    /// Always fails as at a duplicate.
    Violation,
}

#[repr(C)]
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EntryOperation {
    /// The entry must follow all others.
    Append,
    Insert,
    Delete,
    /// Only reads the pages that lead to the entry, and those that a split would need.
    Seek,
}

#[repr(C)]
struct RawQuery {
    kind: IndexQuery,
    unique_field_count: c_int,
    fields: u64,
    key_info: *mut u8,
    definition: *const c_char,
}

#[repr(C)]
struct RawTree([u8; 0]);

unsafe extern "C" {
    fn tenure_set_index_query(connection: *mut sqlite3, query: *mut RawQuery);
    fn tenure_measure_tree(
        connection: *mut sqlite3,
        root: u32,
        entry_overhead: u64,
        max_size: u64,
        size: &mut u64,
    ) -> c_int;
    fn tenure_read_free_list(connection: *mut sqlite3) -> c_int;
    fn tenure_create_index_tree(connection: *mut sqlite3) -> *mut RawTree;
    fn tenure_describe_index_field(
        tree: *mut RawTree,
        index: c_int,
        is_descending: &mut c_int,
    ) -> *const c_char;
    fn tenure_free_index_tree(tree: *mut RawTree);
    fn tenure_add_first_trunk(tree: *mut RawTree, trunk: &mut u32) -> c_int;
    fn tenure_open_index_tree(tree: *mut RawTree, is_write: c_int) -> c_int;
    fn tenure_close_index_tree(tree: *mut RawTree);
    fn tenure_change_index_tree(
        tree: *mut RawTree,
        operation: EntryOperation,
        record: *const u8,
        size: c_int,
    ) -> c_int;
}

#[derive(Clone)]
pub struct IndexOrder {
    pub fields: Vec<FieldFormat>,
    /// How many of `fields` are unique unless one is NULL. Zero if there is no such constraint.
    pub unique_field_count: usize,
}

/// A B-tree whose pages are on the free list. Each use of its pages starts a transaction on the main database, which
/// the caller must end. After a rollback of any write, it must not be used again.
// SAFETY, for all of this file: `raw` is live until the drop, and `handle` keeps its connection open.
pub struct IndexTree {
    raw: NonNull<RawTree>,
    _handle: Rc<Handle>,
    /// As in `sqlite_schema`.
    pub definition: CString,
    /// The fields of a row's record on which its entry depends.
    pub fields: FieldSet,
    unique_field_count: usize,
}

impl Handle {
    /// `statement` is a `CREATE INDEX` in the main database. The schema must not change while the result exists.
    pub fn prepare_index_query(
        self: &Rc<Self>,
        statement: &str,
        kind: IndexQuery,
    ) -> Result<Statement, SqlError> {
        self.compile_index_query(statement, kind, |query, _| Ok(query))
    }

    pub fn create_index_tree(self: &Rc<Self>, statement: &str) -> Result<IndexTree, SqlError> {
        self.compile_index_query(statement, IndexQuery::RowEntry, |_, query| {
            let raw = NonNull::new(unsafe { tenure_create_index_tree(self.get_raw()) });
            Ok(IndexTree {
                raw: raw.ok_or_else(|| convert_code(SQLITE_NOMEM))?,
                _handle: self.clone(),
                definition: unsafe { CStr::from_ptr(query.definition) }.into(),
                fields: FieldSet(query.fields),
                unique_field_count: query.unique_field_count as usize,
            })
        })
    }

    fn compile_index_query<T>(
        self: &Rc<Self>,
        statement: &str,
        kind: IndexQuery,
        use_query: impl FnOnce(Statement, &RawQuery) -> Result<T, SqlError>,
    ) -> Result<T, SqlError> {
        let mut query = RawQuery {
            kind,
            unique_field_count: 0,
            fields: 0,
            key_info: ptr::null_mut(),
            definition: ptr::null(),
        };
        let query = &raw mut query;
        // SAFETY: SQLite writes to `query` only while it compiles, and the second call removes its pointer.
        unsafe {
            tenure_set_index_query(self.get_raw(), query);
            let result = match self.prepare_client_statement(statement, false) {
                Ok((Some(compiled), _)) if !(*query).definition.is_null() => {
                    use_query(compiled, &*query)
                }
                Ok(_) => {
                    let message = format!("{statement} creates no index in the main database");
                    Err(SqlError::new(SqlState::INTERNAL_ERROR, message))
                }
                Err(error) => Err(error),
            };
            tenure_set_index_query(self.get_raw(), ptr::null_mut());
            result
        }
    }

    /// Returns whether the entries of `tree` exceed `max_size`, if each has `entry_overhead` more bytes.
    /// It starts a read transaction.
    pub fn is_tree_larger_than(
        &self,
        tree: TreeId,
        max_size: u64,
        entry_overhead: u64,
    ) -> Result<bool, SqlError> {
        let mut size = 0;
        check_code(unsafe {
            tenure_measure_tree(self.get_raw(), tree.0, entry_overhead, max_size, &mut size)
        })?;
        Ok(size > max_size)
    }

    /// Reads the pages that [`IndexTree::add_first_trunk`] needs. It starts a read transaction.
    pub fn read_free_list(&self) -> Result<(), SqlError> {
        check_code(unsafe { tenure_read_free_list(self.get_raw()) })
    }
}

impl IndexTree {
    pub fn describe_order(&self) -> Result<IndexOrder, SqlError> {
        let (raw, mut fields, mut is_descending) = (self.raw.as_ptr(), Vec::new(), 0);
        while let Some(name) = unsafe {
            convert_string(tenure_describe_index_field(
                raw,
                fields.len() as c_int,
                &mut is_descending,
            ))
        } {
            let create_error = || {
                SqlError::new(
                    SqlState::INTERNAL_ERROR,
                    format!("collation {name} has no sort key"),
                )
            };
            fields.push(FieldFormat {
                collation: find_collation(name).ok_or_else(create_error)?,
                is_descending: is_descending != 0,
            });
        }
        Ok(IndexOrder {
            fields,
            unique_field_count: self.unique_field_count,
        })
    }

    /// Precedes any other use. The file must report the result as reserved from then on.
    pub fn add_first_trunk(&self) -> Result<PageNumber, SqlError> {
        let mut trunk = 0;
        check_code(unsafe { tenure_add_first_trunk(self.raw.as_ptr(), &mut trunk) })?;
        Ok(trunk)
    }

    /// Returns false at an insert that would repeat a unique key.
    pub fn apply_operation<'a>(
        &self,
        operation: EntryOperation,
        records: impl IntoIterator<Item = Result<&'a [u8], SqlError>>,
    ) -> Result<bool, SqlError> {
        let (raw, is_write) = (self.raw.as_ptr(), operation != EntryOperation::Seek);
        let apply_to_records = |()| {
            for record in records {
                let (data, size) = record.map(|it| (it.as_ptr(), it.len() as c_int))?;
                match unsafe { tenure_change_index_tree(raw, operation, data, size) } {
                    SQLITE_CONSTRAINT => return Ok(false),
                    code => check_code(code)?,
                }
            }
            Ok(true)
        };
        let result = check_code(unsafe { tenure_open_index_tree(raw, is_write.into()) })
            .and_then(apply_to_records);
        unsafe { tenure_close_index_tree(raw) };
        result
    }
}

impl Drop for IndexTree {
    fn drop(&mut self) {
        unsafe { tenure_free_index_tree(self.raw.as_ptr()) };
    }
}

fn get_prepared_change() -> Option<Rc<dyn PreparedIndexChange>> {
    with_current_task(|task| task.environment.index_change.borrow().as_ref()?.upgrade()).flatten()
}

/// The result stays valid, since the running statement owns its prepared change.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_take_built_tree(
    table_root: u32,
    definition: *const c_char,
) -> Option<NonNull<RawTree>> {
    let (change, definition) = (get_prepared_change()?, unsafe {
        CStr::from_ptr(definition)
    });
    Some(change.take_built_tree(TreeId(table_root), definition)?.raw)
}

#[unsafe(no_mangle)]
extern "C" fn tenure_take_plain_leaf(number: PageNumber) -> c_int {
    (get_prepared_change().is_some_and(|it| it.take_plain_leaf(number))).into()
}

fn check_code(code: c_int) -> Result<(), SqlError> {
    match code {
        SQLITE_OK => Ok(()),
        _ => Err(convert_code(code)),
    }
}

fn convert_code(code: c_int) -> SqlError {
    // SAFETY: SQLite returns a static string for any code.
    let cause = unsafe { convert_string(sqlite3_errstr(code)) }.unwrap_or_default();
    map_error(code, &format!("cannot build the index: {cause}"))
}
