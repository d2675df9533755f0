//! SQLite's allocator: Rust's global allocator, with a limit for each database.
//!
//! SQLite's own heap limit is process-wide, so one database could exhaust it for all others. Here
//! each block records the [`SqliteAccount`] of the task that allocated it.
//!
//! An allocation is also a point at which the task can yield. SQLite checks for progress only at
//! jumps, which a long chain of function calls does not have.

use std::alloc::{self, Layout};
use std::ffi::{c_int, c_void};
use std::ptr;
use std::rc::Rc;

use rusqlite::ffi;
use rusqlite::functions::Context;
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::coroutine::{is_stack_exhausted, record_allocation};
use tenure_runtime::memory::SqliteAccount;
use tenure_runtime::task::create_stop_error;

use super::pager_cache::install_pager_cache;
use crate::EngineError;
use crate::task::{Task, with_current_task};

/// A rollback needs no block larger than a cached page with its headers.
const MAX_ROLLBACK_BLOCK_SIZE: usize = PAGE_SIZE + 1024;

/// Precedes each block. Its alignment is the 8 bytes that SQLite requires.
#[repr(align(8))]
struct Header {
    size: usize,
    account: Option<Rc<SqliteAccount>>,
}

/// Also ensures that SQLite holds no mutex when it allocates, whatever flags it was built with.
/// Another coroutine of the thread would otherwise enter that mutex, or wait for it for ever.
pub(super) fn install_allocator() -> Result<(), EngineError> {
    let methods = ffi::sqlite3_mem_methods {
        xMalloc: Some(allocate_block),
        xFree: Some(free_block),
        xRealloc: Some(resize_block),
        xSize: Some(get_block_size),
        xRoundup: Some(round_size),
        xInit: Some(initialize_heap),
        xShutdown: None,
        pAppData: ptr::null_mut(),
    };
    let no_buffer = ptr::null_mut::<c_void>();
    // SAFETY: the arguments have the types that these options take, and SQLite copies `methods`.
    unsafe {
        // With this option all page caches share a mutex, which SQLite holds while it allocates.
        if ffi::sqlite3_compileoption_used(c"ENABLE_MEMORY_MANAGEMENT".as_ptr()) != 0 {
            return Err(EngineError::SharedPageCache);
        }
        let codes = [
            // No connection has a mutex. This fails in a build that is not thread-safe.
            (
                "MULTITHREAD",
                ffi::sqlite3_config(ffi::SQLITE_CONFIG_MULTITHREAD),
            ),
            // Statistics would take a process-wide mutex at every allocation.
            (
                "MEMSTATUS",
                ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0 as c_int),
            ),
            (
                "MALLOC",
                ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods),
            ),
            ("PCACHE2", install_pager_cache()),
            // By default each connection allocates 20 pages at once, which most never use.
            (
                "PAGECACHE",
                ffi::sqlite3_config(
                    ffi::SQLITE_CONFIG_PAGECACHE,
                    no_buffer,
                    0 as c_int,
                    0 as c_int,
                ),
            ),
        ];
        match codes.into_iter().find(|(_, code)| *code != ffi::SQLITE_OK) {
            Some((option, code)) => Err(EngineError::SqliteConfiguration { option, code }),
            None => Ok(()),
        }
    }
}

/// Returns false if the task may not allocate `size` more bytes, and then reports why.
#[inline]
fn can_grow(task: &Task, size: usize) -> bool {
    !is_stack_exhausted()
        && !task.usage.must_refuse_allocation(size)
        && task.context.sqlite_account.has_capacity_for(size)
        || handle_shortage(task, size)
}

#[cold]
fn handle_shortage(task: &Task, size: usize) -> bool {
    // SQLite limits each kind of nesting, but their product can exceed any stack. It allocates at each
    // level of a view, subquery or trigger, so a failure here ends the recursion.
    let result = if is_stack_exhausted() {
        let message =
            "the statement's expressions, subqueries, views and triggers are nested too deeply";
        Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message))
    } else if task.is_committing() || task.failure.has_error() && size <= MAX_ROLLBACK_BLOCK_SIZE {
        // A commit, or the rollback after a failure, must be able to finish.
        Ok(())
    } else if task.usage.must_refuse_allocation(size) {
        Err(create_stop_error())
    } else {
        task.context.sqlite_account.check_growth(size)
    };
    result
        .map_err(|error| task.failure.report_refused_allocation(error))
        .is_ok()
        || task.usage.is_loading_values.get()
        || task.usage.is_running_trusted_sql.get() && !is_stack_exhausted()
}

/// Runs `load`, which reads values through rusqlite. That may copy them, and panics if the allocation fails.
/// So here an allocation beyond a limit succeeds, and the next progress check fails instead.
pub(super) fn load_values<T>(load: impl FnOnce() -> T) -> T {
    with_current_task(|task| task.usage.is_loading_values.set(true));
    let output = load();
    with_current_task(|task| task.usage.is_loading_values.set(false));
    output
}

/// Must precede any use of a function's arguments.
pub(super) fn load_arguments(context: &Context<'_>) -> rusqlite::Result<()> {
    let has_failure = with_current_task(|task| {
        load_values(|| {
            (0..context.len()).any(|index| {
                let _ = context.get_raw(index);
                task.failure.has_error()
            })
        })
    });
    match has_failure {
        Some(true) => Err(rusqlite::Error::SqliteFailure(
            ffi::Error::new(ffi::SQLITE_ERROR),
            None,
        )),
        _ => Ok(()),
    }
}

fn get_layout(size: usize) -> Layout {
    Layout::from_size_align(size_of::<Header>() + size, align_of::<Header>())
        .expect("SQLite requests less than 2 GiB")
}

// SAFETY, for all callbacks below: SQLite passes positive sizes, and only live blocks of this allocator.
// A block with an account belongs to a connection that a task used, which never leaves its thread.

unsafe extern "C" fn allocate_block(size: c_int) -> *mut c_void {
    let size = size as usize;
    let find_account =
        |task: &Task| can_grow(task, size).then(|| task.context.sqlite_account.clone());
    let account = match with_current_task(find_account) {
        Some(None) => return ptr::null_mut(),
        account => account.flatten(),
    };
    let header: *mut Header = unsafe { alloc::alloc(get_layout(size)) }.cast();
    if header.is_null() {
        return ptr::null_mut();
    }
    if let Some(account) = &account {
        account.resize_block(0, size);
    }
    // The yield follows the accounting, so a suspended function holds no more than it was granted.
    record_allocation(size);
    unsafe {
        header.write(Header { size, account });
        header.add(1).cast()
    }
}

unsafe extern "C" fn free_block(block: *mut c_void) {
    let header = unsafe { block.cast::<Header>().sub(1) };
    let Header { size, account } = unsafe { header.read() };
    if let Some(account) = account {
        account.resize_block(size, 0);
    }
    unsafe { alloc::dealloc(header.cast(), get_layout(size)) };
}

unsafe extern "C" fn resize_block(block: *mut c_void, size: c_int) -> *mut c_void {
    let (header, size) = (unsafe { block.cast::<Header>().sub(1) }, size as usize);
    let old_size = unsafe { (*header).size };
    if size > old_size && with_current_task(|task| can_grow(task, size - old_size)) == Some(false) {
        return ptr::null_mut();
    }
    let header: *mut Header =
        unsafe { alloc::realloc(header.cast(), get_layout(old_size), get_layout(size).size()) }
            .cast();
    if header.is_null() {
        return ptr::null_mut();
    }
    unsafe {
        (*header).size = size;
        if let Some(account) = &(*header).account {
            account.resize_block(old_size, size);
        }
        record_allocation(size);
        header.add(1).cast()
    }
}

/// `patches/110-sorter-progress.patch` calls this around the allocation of a sorter's buffer.
#[unsafe(no_mangle)]
extern "C" fn tenure_set_allocating_row_buffer(is_allocating: c_int) {
    with_current_task(|task| task.usage.is_allocating_row_buffer.set(is_allocating != 0));
}

/// `group_table.c` stops growing when this returns 0, and sorts the remaining groups.
#[unsafe(no_mangle)]
extern "C" fn tenure_has_spare_memory(size: u64) -> c_int {
    let has_capacity =
        with_current_task(|task| task.context.sqlite_account.has_capacity_for(size as usize));
    (has_capacity != Some(false)).into()
}

unsafe extern "C" fn get_block_size(block: *mut c_void) -> c_int {
    if block.is_null() {
        return 0;
    }
    unsafe { (*block.cast::<Header>().sub(1)).size as c_int }
}

extern "C" fn round_size(size: c_int) -> c_int {
    (size as usize).next_multiple_of(align_of::<Header>()) as c_int
}

extern "C" fn initialize_heap(_: *mut c_void) -> c_int {
    ffi::SQLITE_OK
}
