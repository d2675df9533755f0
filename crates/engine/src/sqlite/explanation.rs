//! Connects a statement of `EXPLAIN` to its [`Recorder`]. `patches/explain.c` has the other side.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;

use rusqlite::ffi;
use tenure_sql::ExplainOptions;

use super::Handle;
use crate::explain::{Event, NodeKind, PageCounts, Recorder};

unsafe extern "C" {
    fn tenure_set_explainer(connection: *mut ffi::sqlite3, recorder: *const c_void);
    fn tenure_set_statement_explainer(statement: *mut ffi::sqlite3_stmt, recorder: *const c_void);
}

// SAFETY, for all of this file: SQLite has the recorder's address only during `Explanation::record_compilation`, and in the
// statement that owns the explanation. Its strings are C strings, and its connections are open.
pub struct Explanation {
    pub recorder: RefCell<Recorder>,
    /// The current row of the result and those after it, from the statement's first step on.
    pub(super) rows: Option<VecDeque<String>>,
}

impl Explanation {
    pub fn new(options: ExplainOptions) -> Box<Self> {
        Box::new(Self {
            recorder: RefCell::new(Recorder::new(options)),
            rows: None,
        })
    }

    /// Runs `compile`, which prepares a statement of `handle`.
    pub fn record_compilation<T>(&self, handle: &Handle, compile: impl FnOnce() -> T) -> T {
        struct Removal<'a>(&'a Handle);
        impl Drop for Removal<'_> {
            fn drop(&mut self) {
                unsafe { tenure_set_explainer(self.0.get_raw(), ptr::null()) };
            }
        }

        unsafe { tenure_set_explainer(handle.get_raw(), ptr::from_ref(&self.recorder).cast()) };
        let (_removal, started_at) = (Removal(handle), std::time::Instant::now());
        let output = compile();
        self.recorder.borrow_mut().planning_time += started_at.elapsed();
        output
    }

    /// # Safety
    ///
    /// `self` must not move or end before `statement`.
    pub(super) unsafe fn attach(&self, statement: *mut ffi::sqlite3_stmt) {
        unsafe { tenure_set_statement_explainer(statement, ptr::from_ref(&self.recorder).cast()) };
    }

    /// Runs `run` if the statement has `ANALYZE`. It returns the number of its rows.
    pub(super) fn create_rows<E>(
        &self,
        handle: &Handle,
        run: impl FnOnce() -> Result<u64, E>,
    ) -> Result<VecDeque<String>, E> {
        let get_page_counts = || unsafe { read_page_counts(handle.get_raw()) };
        self.recorder.borrow_mut().start_run(get_page_counts());
        let analyzes = self.recorder.borrow().options.analyzes;
        let row_count = if analyzes { run()? } else { 0 };
        Ok(self
            .recorder
            .borrow_mut()
            .finish(row_count, get_page_counts())
            .into())
    }
}

unsafe fn read_page_counts(connection: *mut ffi::sqlite3) -> PageCounts {
    [
        ffi::SQLITE_DBSTATUS_CACHE_HIT,
        ffi::SQLITE_DBSTATUS_CACHE_MISS,
    ]
    .map(|counter| {
        let (mut count, mut max_count) = (0, 0);
        unsafe { ffi::sqlite3_db_status(connection, counter, &mut count, &mut max_count, 0) };
        count.cast_unsigned()
    })
}

unsafe fn copy_text(text: *const c_char) -> String {
    unsafe { CStr::from_ptr(text) }
        .to_string_lossy()
        .into_owned()
}

#[unsafe(no_mangle)]
extern "C" fn tenure_remove_nodes(recorder: &RefCell<Recorder>) {
    recorder.borrow_mut().remove_nodes();
}

#[unsafe(no_mangle)]
extern "C" fn tenure_add_node(recorder: &RefCell<Recorder>, parent: c_int, kind: c_int) -> c_int {
    let kind = [
        NodeKind::Root,
        NodeKind::Query,
        NodeKind::Loop,
        NodeKind::Sort,
    ][kind as usize];
    recorder.borrow_mut().add_node(parent as usize, kind) as c_int
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_add_node_text(
    recorder: &RefCell<Recorder>,
    node: c_int,
    key: *const c_char,
    text: *const c_char,
) {
    unsafe { (recorder.borrow_mut()).add_text(node as usize, &copy_text(key), copy_text(text)) };
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_set_node_number(
    recorder: &RefCell<Recorder>,
    node: c_int,
    key: *const c_char,
    number: f64,
) {
    (recorder.borrow_mut()).set_number(node as usize, &unsafe { copy_text(key) }, number);
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_record_probe(
    recorder: &RefCell<Recorder>,
    connection: *mut ffi::sqlite3,
    node: c_int,
    event: c_int,
    row_count: i64,
) {
    use Event::{Count, End, Output, Resume, Row, Start, Visit};
    let mut recorder = recorder.borrow_mut();
    let event = [
        Start,
        Visit,
        Row,
        Output,
        Resume,
        End,
        Count(row_count as u64),
    ][event as usize];
    let page_counts = match recorder.options.has_buffers {
        true => unsafe { read_page_counts(connection) },
        false => [0; 2],
    };
    recorder.record_event(node as usize, event, page_counts);
}
