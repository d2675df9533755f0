//! Fetches the pages that a statement is about to need in one round trip, instead of one for each.
//!
//! After a miss, `patches/lookahead.h` calls the engine at the next iteration of a loop or change of an index. If that is a scan which
//! has just entered a leaf, the parent page names the next leaves. For lookups, the [`Interpreter`] runs ahead in a
//! *probe*, in which the file only records the pages that it lacks. Both go further for as long as that pays.
//! A statement that misses no page never gets here.

mod ffi;
mod interpreter;
mod program;

use std::cmp::Ordering;
use std::ffi::c_int;

use rusqlite::ffi::{SQLITE_INTERRUPT, SQLITE_OK, sqlite3};
use tenure_pages::{PageView, Retention};
use tenure_protocol::SqlError;
use tenure_runtime::coroutine::report_failure;

pub(super) use self::ffi::Vdbe;
use self::ffi::{Instruction, Operation};
use self::interpreter::{Budget, Interpreter};
use self::program::{Cursor, Program, Value};
use super::trees::stored::CodeResult;
use super::vfs::get_main_file;
use crate::task::{Lookahead, get_lookahead_flag, with_current_task};

const GROWTH_FACTOR: usize = 4;
const MIN_LEAF_COUNT: usize = 4;
const MAX_LEAF_COUNT: usize = 512;
const INITIAL_ROW_COUNT: usize = 64;
const MIN_ROW_COUNT: usize = 8;
/// Each probe gets one level further in each tree.
const MAX_PROBE_COUNT: usize = 12;
/// The first lookaheads of a step assume that every row counts toward its `LIMIT`.
const EXACT_LIMIT_COUNT: u32 = 2;

/// # Safety
///
/// `connection` must be open, and stay on this thread.
pub(super) unsafe fn enable_lookahead(connection: *mut sqlite3) {
    unsafe { ffi::tenure_set_lookahead_flag(connection, get_lookahead_flag()) };
}

/// Calls `read` with the task's state if it has waited for a page since the last call, and with the view of
/// `connection`, which must be open. Runs on a coroutine.
pub(super) unsafe fn run_if_due(
    connection: *mut sqlite3,
    read: impl FnOnce(&PageView, &mut Lookahead) -> CodeResult<()>,
) -> CodeResult<()> {
    let Some(mut state) = with_current_task(|task| task.progress.lookahead.take_if_due()).flatten()
    else {
        return Ok(());
    };
    let file = unsafe { get_main_file(connection) };
    let result = file
        .as_page_view()
        .map_or(Ok(()), |view| read(view, &mut state));
    with_current_task(|task| task.progress.lookahead.finish(state));
    result
}

/// Repeats `probe` and fetches the pages that it lacked, until there are none. Returns its last result.
pub(super) fn load_probed_pages<T>(
    view: &PageView,
    mut probe: impl FnMut() -> CodeResult<T>,
) -> CodeResult<T> {
    let mut probe_count = 0;
    loop {
        let (result, page_numbers) = view.run_probe(&mut probe);
        probe_count += 1;
        // A single page takes no longer as a miss, and the statement may not need it.
        let min_count = if probe_count == 1 { 2 } else { 1 };
        if result.is_err() || page_numbers.len() < min_count || probe_count == MAX_PROBE_COUNT {
            return result;
        }
        let retention = if probe_count == 1 {
            Retention::NewLookups
        } else {
            Retention::FurtherLookups
        };
        view.load_pages(page_numbers, retention)
            .map_err(convert_failure)?;
    }
}

/// Fetches the pages with `rowids` in the table of that cursor of `program`, which is in a call of a function.
pub(super) unsafe fn load_rows(
    connection: *mut sqlite3,
    program: *mut Vdbe,
    cursor_number: c_int,
    rowids: impl Iterator<Item = i64> + Clone,
) -> CodeResult<()> {
    Lookahead::clear_flag();
    let program = unsafe { Program::new(program, 0) };
    let load = |view: &PageView, _: &mut Lookahead| {
        load_probed_pages(view, || {
            let Some(mut cursor) = program.copy_cursor(cursor_number).filter(Cursor::is_main)
            else {
                return Ok(());
            };
            (rowids.clone().take(view.get_max_lookahead_count())).try_for_each(|it| {
                cursor
                    .seek_key(&[Value::Integer(it)], Ordering::Equal)
                    .map(drop)
            })
        })
    };
    unsafe { run_if_due(connection, load) }
}

/// Unlike an I/O error, an interrupt leaves the transaction open.
pub(super) fn convert_failure(error: SqlError) -> c_int {
    report_failure(error);
    SQLITE_INTERRUPT
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_look_ahead(
    connection: *mut sqlite3,
    program: *mut Vdbe,
    address: c_int,
    instruction_count: c_int,
) -> c_int {
    Lookahead::clear_flag();
    // SAFETY: SQLite is about to run that instruction of a program of this open connection.
    let program = unsafe { Program::new(program, instruction_count) };
    let count_lookups = || unsafe { ffi::tenure_count_lookups(connection) };
    let look_ahead = |view: &PageView, state: &mut Lookahead| {
        if let Some(instruction) = program
            .read_instruction(address)
            .filter(|it| it.operation == Operation::Step)
        {
            plan_scan(view, state, &program, instruction);
        }
        let budget = plan_budget(state, count_lookups(), view.get_max_lookahead_count());
        let seek_count = load_probed_pages(view, || {
            Interpreter::new(&program, view, budget).run_from(address)
        })?;
        state.completed_count += 1;
        state.last_lookups = Some((budget.row_count, seek_count, count_lookups()));
        Ok(())
    };
    unsafe { run_if_due(connection, look_ahead) }
        .err()
        .unwrap_or(SQLITE_OK)
}

/// Tells `view` which leaves to fetch with the next one that the scan of `step` misses.
fn plan_scan(view: &PageView, state: &mut Lookahead, program: &Program, step: Instruction) {
    let has_entered_leaf = |cursor: &Cursor| {
        cursor.is_main() && matches!(cursor.locate_entry(step.is_forward), Some((0, _)))
    };
    let Some(cursor) = program.copy_cursor(step.p1).filter(has_entered_leaf) else {
        return;
    };
    let mut leaves = cursor.iter_sibling_pages(step.is_forward);
    let current = leaves.next();
    let is_continued = state.next_leaf.is_none() || state.next_leaf == current;
    let count = if is_continued {
        state.leaf_count * GROWTH_FACTOR
    } else {
        0
    };
    state.leaf_count = count.clamp(MIN_LEAF_COUNT, MAX_LEAF_COUNT);
    let count = state.leaf_count.min(view.get_max_lookahead_count());
    let leaves = Vec::from_iter(leaves.filter(|number| !view.has_page(*number)).take(count));
    state.next_leaf = leaves.first().copied();
    view.set_scanned_leaves(leaves);
}

/// The window grows while the statement makes most of the seeks that were predicted. A selective filter shrinks it.
fn plan_budget(state: &Lookahead, lookup_count: u32, max_count: usize) -> Budget {
    let row_count = match state.last_lookups {
        None => INITIAL_ROW_COUNT,
        Some((row_count, 0, _)) => row_count,
        Some((row_count, predicted_count, previous_count)) => {
            match lookup_count.wrapping_sub(previous_count) as usize >= predicted_count / 2 {
                true => row_count * GROWTH_FACTOR,
                false => MIN_ROW_COUNT.max(row_count / GROWTH_FACTOR),
            }
        }
    };
    let is_mispredicted = row_count < INITIAL_ROW_COUNT;
    Budget {
        row_count: row_count.min(max_count),
        seek_count: if is_mispredicted {
            max_count.min(row_count * GROWTH_FACTOR)
        } else {
            max_count
        },
        limit_factor: (GROWTH_FACTOR as i64)
            .saturating_pow((state.completed_count + 1).saturating_sub(EXACT_LIMIT_COUNT)),
    }
}
