//! A prepared statement that keeps its connection open, so that a cache or a cursor can own it.

use std::collections::VecDeque;
use std::ffi::{CStr, c_char, c_int};
use std::ptr::{self, NonNull};
use std::rc::Rc;
use std::slice;

use rusqlite::ffi;
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::coroutine::report_failure;
use tenure_sql::{PlanEstimates, Value, describe_violation};
use tenure_transaction::TreeId;

use super::routine_hook::collect_trees;
use super::{Explanation, Handle, StatementSnapshot, SystemEnvironment};
use crate::statistics::{EstimateSource, Estimator};
use crate::task::with_current_task;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepResult {
    Row,
    Done,
}

/// What a failed constraint or `RAISE` undoes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ConflictAction {
    /// The transaction.
    Rollback,
    /// The statement.
    #[default]
    Abort,
    /// Nothing.
    Fail,
}

/// What the instructions of a statement can do. `patches/program_uses.h` has the same fields.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct ProgramUse {
    pub opens_read_cursor: bool,
    pub calls_non_volatile_routine: bool,
    pub calls_stable_routine: bool,
    pub calls_volatile_routine: bool,
    /// A constraint of its own target makes such a call.
    pub has_volatile_check: bool,
    /// It calls a set-returning routine, of any volatility.
    pub calls_set_routine: bool,
    pub has_sort: bool,
}

impl ProgramUse {
    pub fn may_call_volatile_routine(self) -> bool {
        self.calls_volatile_routine || self.calls_set_routine
    }
}

/// See `patches/routine_hooks.h` for both.
const PREPARE_VOLATILE_CALL: u32 = 0x08;
const PREPARE_STORED_CALL: u32 = 0x02;

unsafe extern "C" {
    fn tenure_list_statement_trees(
        statement: *mut ffi::sqlite3_stmt,
        trees: *mut std::ffi::c_void,
    ) -> bool;
    fn tenure_set_statement_snapshot(statement: *mut ffi::sqlite3_stmt, buffer_length: i64);
    fn tenure_set_statement_estimator(
        statement: *mut ffi::sqlite3_stmt,
        estimator: *const std::ffi::c_void,
    );
    fn tenure_set_page_snapshot(statement: *mut ffi::sqlite3_stmt, id: u64);
    fn tenure_find_program_use(statement: *mut ffi::sqlite3_stmt, output: &mut ProgramUse);
    fn tenure_has_held_events(statement: *mut ffi::sqlite3_stmt) -> bool;
    fn tenure_has_indirect_events(statement: *mut ffi::sqlite3_stmt) -> bool;
    fn tenure_hold_events(statement: *mut ffi::sqlite3_stmt);
    fn tenure_release_events(statement: *mut ffi::sqlite3_stmt, is_undone: bool) -> c_int;
    fn tenure_get_conflict_action(statement: *mut ffi::sqlite3_stmt) -> c_int;
}

// SAFETY, for all of this file: `raw` is live until the drop, and is used on one thread. Whatever
// invalidates a column's name or value takes `&mut self`, and SQLite copies what is bound.
pub struct Statement {
    raw: NonNull<ffi::sqlite3_stmt>,
    handle: Rc<Handle>,
    /// SQLite has a pointer to it.
    estimator: Option<Box<Estimator<'static>>>,
    /// Present if its result is its plan. SQLite has a pointer to it too.
    explanation: Option<Box<Explanation>>,
}

impl Statement {
    /// Returns `None` if `sql` has only white space and comments.
    pub(super) fn prepare(
        handle: &Rc<Handle>,
        sql: &str,
        has_volatile_call: bool,
    ) -> Result<Option<Self>, SqlError> {
        if has_volatile_call {
            return Self::prepare_with_flags(handle, sql, PREPARE_VOLATILE_CALL);
        }
        match Self::prepare_with_flags(handle, sql, 0)? {
            // Only the program shows every call, and a write must be compiled for those.
            Some(it) if !it.is_read_only() && it.find_program_use().may_call_volatile_routine() => {
                drop(it);
                Self::prepare_with_flags(handle, sql, PREPARE_STORED_CALL)
            }
            statement => Ok(statement),
        }
    }

    fn prepare_with_flags(
        handle: &Rc<Handle>,
        sql: &str,
        flags: u32,
    ) -> Result<Option<Self>, SqlError> {
        let (mut raw, mut tail) = (ptr::null_mut(), ptr::null());
        let length = c_int::try_from(sql.len()).unwrap_or(c_int::MAX);
        let code = unsafe {
            ffi::sqlite3_prepare_v3(
                handle.get_raw(),
                sql.as_ptr().cast(),
                length,
                // Cached plans would otherwise occupy the lookaside slots that running ones need.
                ffi::SQLITE_PREPARE_PERSISTENT | flags,
                &mut raw,
                &mut tail,
            )
        };
        handle.check_result(code)?;
        let Some(raw) = NonNull::new(raw) else {
            return Ok(None);
        };
        let statement = Self {
            raw,
            handle: handle.clone(),
            estimator: None,
            explanation: None,
        };
        let remainder = sql
            .get(tail.addr() - sql.as_ptr().addr()..)
            .unwrap_or_default();
        let mut next = ptr::null_mut();
        let is_last = remainder.is_empty()
            || unsafe {
                let length = c_int::try_from(remainder.len()).unwrap_or(c_int::MAX);
                let code = ffi::sqlite3_prepare_v3(
                    handle.get_raw(),
                    tail,
                    length,
                    0,
                    &mut next,
                    ptr::null_mut(),
                );
                ffi::sqlite3_finalize(next);
                code == ffi::SQLITE_OK && next.is_null() && !remainder.contains('\0')
            };
        if !is_last {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
        Ok(Some(statement))
    }

    /// Returns the trees of the main database that it can use, unless some are unknown.
    pub fn list_trees(&self) -> Option<Vec<TreeId>> {
        collect_trees(|trees| unsafe { tenure_list_statement_trees(self.raw.as_ptr(), trees) })
    }

    /// Makes it keep its plan if SQLite compiles it again.
    pub fn keep_estimates(&mut self, estimates: PlanEstimates) {
        let estimator =
            (self.estimator).insert(Estimator::new(EstimateSource::Recorded(estimates)).into());
        unsafe {
            tenure_set_statement_estimator(self.raw.as_ptr(), ptr::from_ref(&**estimator).cast())
        };
    }

    /// Makes it return its plan, which `explanation` has recorded.
    pub fn set_explanation(&mut self, explanation: Box<Explanation>) {
        unsafe {
            self.explanation
                .insert(explanation)
                .attach(self.raw.as_ptr())
        };
    }

    /// Returns whether it only describes a program, which never runs.
    pub fn is_explain(&self) -> bool {
        (self.explanation.as_ref()).is_some_and(|it| !it.recorder.borrow().options.analyzes)
            || unsafe { ffi::sqlite3_stmt_isexplain(self.raw.as_ptr()) != 0 }
    }

    /// Follows the end of a write.
    pub fn get_change_count(&self) -> u64 {
        self.handle.get_change_count()
    }

    pub fn is_read_only(&self) -> bool {
        self.is_explain() || unsafe { ffi::sqlite3_stmt_readonly(self.raw.as_ptr()) != 0 }
    }

    /// Returns the bytes that SQLite has allocated for it. Takes time linear in the program's length.
    pub fn measure_memory(&self) -> usize {
        let counter = ffi::SQLITE_STMTSTATUS_MEMUSED;
        unsafe { ffi::sqlite3_stmt_status(self.raw.as_ptr(), counter, 0) as u32 as usize }
    }

    pub fn get_parameter_count(&self) -> usize {
        unsafe { ffi::sqlite3_bind_parameter_count(self.raw.as_ptr()) as usize }
    }

    pub fn list_column_names(&self) -> Vec<&str> {
        let raw = self.raw.as_ptr();
        let get_name = |index| unsafe {
            convert_string(ffi::sqlite3_column_name(raw, index)).unwrap_or_default()
        };
        (0..unsafe { ffi::sqlite3_column_count(raw) })
            .map(get_name)
            .collect()
    }

    /// The first parameter has `index` 0.
    pub fn bind_parameter(&mut self, index: usize, value: &Value<'_>) -> Result<(), SqlError> {
        let (raw, number, copy) = (
            self.raw.as_ptr(),
            index as c_int + 1,
            ffi::SQLITE_TRANSIENT(),
        );
        let code = unsafe {
            match value {
                Value::Null => ffi::sqlite3_bind_null(raw, number),
                Value::Integer(integer) => ffi::sqlite3_bind_int64(raw, number, *integer),
                Value::Real(real) => ffi::sqlite3_bind_double(raw, number, *real),
                Value::Text(text) => {
                    let encoding = ffi::SQLITE_UTF8 as u8;
                    ffi::sqlite3_bind_text64(
                        raw,
                        number,
                        text.as_ptr().cast(),
                        text.len() as u64,
                        copy,
                        encoding,
                    )
                }
                Value::Blob(blob) => ffi::sqlite3_bind_blob64(
                    raw,
                    number,
                    blob.as_ptr().cast(),
                    blob.len() as u64,
                    copy,
                ),
            }
        };
        self.handle.check_result(code)
    }

    /// Applies to its later runs.
    pub fn set_snapshot(&mut self, snapshot: StatementSnapshot) {
        let buffer_length = snapshot.buffer_length.map_or(-1, |it| it as i64);
        unsafe {
            tenure_set_statement_snapshot(self.raw.as_ptr(), buffer_length);
            tenure_set_page_snapshot(self.raw.as_ptr(), snapshot.page_snapshot_id);
        }
    }

    /// Takes time linear in the program's length.
    pub fn find_program_use(&self) -> ProgramUse {
        let mut program_use = ProgramUse::default();
        unsafe { tenure_find_program_use(self.raw.as_ptr(), &mut program_use) };
        program_use
    }

    /// Its next run keeps the events that are due at its end, until [`Self::release_events`].
    pub fn hold_events(&mut self) {
        unsafe { tenure_hold_events(self.raw.as_ptr()) };
    }

    /// Follows the reset. Runs the held events, or discards them if the statement `is_undone`.
    pub fn release_events(&mut self, is_undone: bool) -> Result<(), SqlError> {
        let result =
            self.convert_step_code(unsafe { tenure_release_events(self.raw.as_ptr(), is_undone) });
        self.reset();
        result.map(drop)
    }

    pub fn has_held_events(&self) -> bool {
        unsafe { tenure_has_held_events(self.raw.as_ptr()) }
    }

    /// Follows [`Self::release_events`], and returns whether an action has caused a further one or a trigger.
    pub fn has_indirect_events(&self) -> bool {
        unsafe { tenure_has_indirect_events(self.raw.as_ptr()) }
    }

    pub fn step(&mut self) -> Result<StepResult, SqlError> {
        match self.explanation {
            None => self.step_program(),
            Some(_) => self.step_explanation(),
        }
    }

    fn step_program(&self) -> Result<StepResult, SqlError> {
        self.convert_step_code(unsafe { ffi::sqlite3_step(self.raw.as_ptr()) })
    }

    #[cold]
    fn step_explanation(&mut self) -> Result<StepResult, SqlError> {
        let count_rows = || {
            let mut row_count = 0;
            while self.step_program()? == StepResult::Row {
                row_count += 1;
            }
            Ok::<_, SqlError>(row_count)
        };
        let unstarted = self.explanation.as_ref().filter(|it| it.rows.is_none());
        let new_rows = unstarted
            .map(|it| it.create_rows(&self.handle, count_rows))
            .transpose()?;
        let rows = &mut self
            .explanation
            .as_mut()
            .expect("the caller has checked it")
            .rows;
        match new_rows {
            Some(_) => *rows = new_rows,
            None => drop(rows.as_mut().and_then(VecDeque::pop_front)),
        }
        Ok(match rows.as_ref().is_some_and(|it| !it.is_empty()) {
            true => StepResult::Row,
            false => StepResult::Done,
        })
    }

    fn convert_step_code(&self, code: c_int) -> Result<StepResult, SqlError> {
        match code {
            ffi::SQLITE_ROW => Ok(StepResult::Row),
            ffi::SQLITE_DONE => Ok(StepResult::Done),
            _ => {
                let action = match unsafe { tenure_get_conflict_action(self.raw.as_ptr()) } {
                    1 => ConflictAction::Rollback,
                    3 => ConflictAction::Fail,
                    _ => ConflictAction::Abort,
                };
                self.handle.conflict_action.set(action);
                let describe = |error| describe_violation(error, &*self.handle, &SystemEnvironment);
                let error = self.handle.get_error();
                // A function's error, such as that of a domain's check, replaces SQLite's.
                let Some(failure) =
                    with_current_task(|task| task.failure.take_violation()).flatten()
                else {
                    return Err(describe(error));
                };
                let failure = describe(failure);
                report_failure(failure.clone());
                Err(failure)
            }
        }
    }

    pub fn get_value(&mut self, index: usize) -> Result<Value<'_>, SqlError> {
        if let Some(explanation) = &self.explanation {
            let row = explanation.rows.as_ref().and_then(VecDeque::front);
            return Ok(row.map_or(Value::Null, |it| it.as_str().into()));
        }
        let (raw, index) = (self.raw.as_ptr(), index as c_int);
        let read_bytes = |data: *const u8| match unsafe { ffi::sqlite3_column_bytes(raw, index) }
            as usize
        {
            // An empty blob is null too, but leaves no error.
            _ if data.is_null() && self.handle.is_out_of_memory() => Err(self.handle.get_error()),
            length if length > 0 && !data.is_null() => {
                Ok(unsafe { slice::from_raw_parts(data, length) })
            }
            _ => Ok(&[][..]),
        };
        Ok(unsafe {
            match ffi::sqlite3_column_type(raw, index) {
                ffi::SQLITE_INTEGER => Value::Integer(ffi::sqlite3_column_int64(raw, index)),
                ffi::SQLITE_FLOAT => Value::Real(ffi::sqlite3_column_double(raw, index)),
                ffi::SQLITE_TEXT => {
                    Value::from_utf8(read_bytes(ffi::sqlite3_column_text(raw, index))?)?
                }
                ffi::SQLITE_BLOB => {
                    Value::Blob(read_bytes(ffi::sqlite3_column_blob(raw, index).cast())?.into())
                }
                _ => Value::Null,
            }
        })
    }

    /// Ends the statement and frees its parameters. An unfinished autocommit write commits here,
    /// unless its task has a failure.
    pub fn reset(&mut self) {
        self.explanation.iter_mut().for_each(|it| it.rows = None);
        unsafe {
            ffi::sqlite3_reset(self.raw.as_ptr());
            ffi::sqlite3_clear_bindings(self.raw.as_ptr());
        }
    }
}

impl Drop for Statement {
    fn drop(&mut self) {
        unsafe { ffi::sqlite3_finalize(self.raw.as_ptr()) };
    }
}

/// # Safety
///
/// `text` must be null, or a C string that lives for `'a`.
pub(super) unsafe fn convert_string<'a>(text: *const c_char) -> Option<&'a str> {
    (!text.is_null())
        .then(|| unsafe { CStr::from_ptr(text) }.to_str().ok())
        .flatten()
}
