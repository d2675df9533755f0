//! A SQLite VFS that opens no file by name.
//!
//! Every file starts as a [`TempFile`]. A connection then replaces its main file with
//! [`attach_main_file`].

use std::ffi::{CStr, c_char, c_int, c_void};
use std::rc::Rc;
use std::{ptr, slice};

use rusqlite::ffi;
use tenure_pages::{BufferStamp, File, PageView};
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::clock::get_unix_time_us;
use tenure_runtime::coroutine::report_failure;

use super::discarded_journal::DiscardedJournal;
use super::lookahead::enable_lookahead;
use super::pager_cache::PagerCache;
use super::temp_file::TempFile;
use crate::task::{Task, with_current_task};

pub const VFS_NAME: &CStr = c"tenure";
/// The result of a read in a probe whose page is not cached. The pager only passes it on.
pub(super) const SKIPPED_READ_CODE: c_int = ffi::SQLITE_NOTFOUND;
const UNIX_EPOCH_JULIAN_MS: i64 = 210_866_760_000_000;
const SECTOR_SIZE: c_int = 512;

#[repr(C)]
struct OpenFile {
    base: ffi::sqlite3_file,
    file: Rc<dyn File>,
    /// Present for a main file.
    cache: Option<Rc<PagerCache>>,
    is_main_journal: bool,
    is_temp_database: bool,
}

/// Registers the VFS. The default VFS supplies random numbers.
pub(super) fn register_vfs() {
    // SAFETY: the default VFS is static, and the functions copied from it ignore their VFS argument.
    unsafe {
        let vfs = ffi::sqlite3_vfs {
            iVersion: 2,
            szOsFile: size_of::<OpenFile>() as c_int,
            pNext: ptr::null_mut(),
            zName: VFS_NAME.as_ptr(),
            xOpen: Some(open_file),
            xDelete: Some(delete_file),
            xAccess: Some(check_access),
            xFullPathname: Some(get_full_path),
            xCurrentTimeInt64: Some(get_current_time),
            ..*ffi::sqlite3_vfs_find(ptr::null())
        };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0);
    }
}

/// Makes `file` the main database of a `connection` that has just been opened with this VFS.
pub(super) fn attach_main_file(
    connection: &rusqlite::Connection,
    file: Rc<dyn File>,
    cache: Option<Rc<PagerCache>>,
) {
    // SAFETY: the connection is open, and the `Rc` of its file keeps it on this thread.
    unsafe {
        let main_file = find_main_file(connection.handle());
        ((*main_file).file, (*main_file).cache) = (file, cache);
        enable_lookahead(connection.handle());
    }
}

/// # Safety
///
/// `connection` must be open.
pub(super) unsafe fn get_main_file(connection: *mut ffi::sqlite3) -> Rc<dyn File> {
    unsafe { (*find_main_file(connection)).file.clone() }
}

unsafe fn find_main_file(connection: *mut ffi::sqlite3) -> *mut OpenFile {
    let mut main_file: *mut OpenFile = ptr::null_mut();
    // SAFETY: the file control stores a pointer to the open main file, whose type the assertion checks.
    unsafe {
        let argument = (&raw mut main_file).cast();
        ffi::sqlite3_file_control(
            connection,
            ptr::null(),
            ffi::SQLITE_FCNTL_FILE_POINTER,
            argument,
        );
        assert!(ptr::eq((*main_file).base.pMethods, &METHODS));
    }
    main_file
}

static METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close_file),
    xRead: Some(read_file),
    xWrite: Some(write_file),
    xTruncate: Some(truncate_file),
    xSync: Some(sync_file),
    xFileSize: Some(get_file_size),
    xLock: Some(lock_file),
    xUnlock: Some(unlock_file),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(control_file),
    xSectorSize: Some(get_sector_size),
    xDeviceCharacteristics: Some(get_device_characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

// SAFETY, for all callbacks below: SQLite passes a file that `open_file` initialized and `close_file`
// has not dropped, and buffers of the stated sizes.

unsafe fn get_file<'a>(file: *mut ffi::sqlite3_file) -> &'a dyn File {
    unsafe { &*(*file.cast::<OpenFile>()).file }
}

unsafe fn get_cache<'a>(file: *mut ffi::sqlite3_file) -> Option<&'a PagerCache> {
    unsafe { (*file.cast::<OpenFile>()).cache.as_deref() }
}

unsafe fn find_stamp<'a>(
    file: *mut ffi::sqlite3_file,
    buffer: *const c_void,
    offset: i64,
    is_written: bool,
) -> Option<&'a BufferStamp> {
    unsafe {
        get_cache(file)?.find_stamp((offset / PAGE_SIZE as i64) as u32 + 1, buffer, is_written)
    }
}

fn convert_result(result: Result<(), SqlError>, failure_code: c_int) -> c_int {
    result
        .map_err(report_failure)
        .map_or(failure_code, |()| ffi::SQLITE_OK)
}

unsafe extern "C" fn open_file(
    _: *mut ffi::sqlite3_vfs,
    _name: *const c_char,
    file: *mut ffi::sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    let base = ffi::sqlite3_file { pMethods: &METHODS };
    let is_main_journal = flags & ffi::SQLITE_OPEN_MAIN_JOURNAL != 0;
    // Temp objects move in a handoff, and so stay in memory.
    let can_spill = |task: &Task| match flags & ffi::SQLITE_OPEN_TEMP_DB {
        0 => is_main_journal || task.progress.is_writing.get(),
        _ => task.progress.is_vacuum.get(),
    };
    let contents: Rc<dyn File> = match with_current_task(|task| task.progress.is_vacuum.get()) {
        Some(true) if is_main_journal => Rc::new(DiscardedJournal::default()),
        _ => Rc::new(TempFile::open(can_spill)),
    };
    unsafe {
        file.cast::<OpenFile>().write(OpenFile {
            base,
            file: contents,
            cache: None,
            is_main_journal,
            is_temp_database: flags & ffi::SQLITE_OPEN_TEMP_DB != 0,
        });
        if !output_flags.is_null() {
            output_flags.write(flags);
        }
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn delete_file(_: *mut ffi::sqlite3_vfs, _: *const c_char, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

/// No journal or write-ahead log ever exists.
unsafe extern "C" fn check_access(
    _: *mut ffi::sqlite3_vfs,
    _: *const c_char,
    _: c_int,
    exists: *mut c_int,
) -> c_int {
    unsafe { exists.write(0) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn get_full_path(
    _: *mut ffi::sqlite3_vfs,
    name: *const c_char,
    capacity: c_int,
    output: *mut c_char,
) -> c_int {
    let size = unsafe { CStr::from_ptr(name) }.count_bytes() + 1;
    if size > capacity as usize {
        return ffi::SQLITE_CANTOPEN;
    }
    unsafe { output.copy_from(name, size) };
    ffi::SQLITE_OK
}

/// SQLite's date functions see the step's time, which a restart repeats.
unsafe extern "C" fn get_current_time(_: *mut ffi::sqlite3_vfs, julian_ms: *mut i64) -> c_int {
    let time_us = with_current_task(|task| task.environment.get_step_time_us())
        .unwrap_or_else(get_unix_time_us);
    unsafe { julian_ms.write(UNIX_EPOCH_JULIAN_MS + (time_us / 1000) as i64) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn close_file(file: *mut ffi::sqlite3_file) -> c_int {
    unsafe { file.cast::<OpenFile>().drop_in_place() };
    ffi::SQLITE_OK
}

unsafe extern "C" fn read_file(
    file: *mut ffi::sqlite3_file,
    buffer: *mut c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    // Only the rollback of a whole transaction reads the journal's first header. The main file drops its
    // writes by itself then, and an error makes SQLite drop its cache instead of restoring every page.
    if offset < SECTOR_SIZE.into()
        && unsafe { (*file.cast::<OpenFile>()).is_main_journal && get_file(file).is_spilled() }
    {
        return ffi::SQLITE_IOERR_READ;
    }
    let no_stamp = BufferStamp::default();
    let stamp = unsafe { find_stamp(file, buffer, offset, false) }.unwrap_or(&no_stamp);
    let (file, target) = unsafe {
        // SQLite's buffer may be uninitialized, which a slice must not be.
        if stamp.get().is_none() {
            buffer.cast::<u8>().write_bytes(0, size as usize);
        }
        (
            get_file(file),
            slice::from_raw_parts_mut(buffer.cast(), size as usize),
        )
    };
    let result = file.read_stamped(offset as u64, target, stamp);
    if result.is_err() && file.as_page_view().is_some_and(PageView::take_skipped_read) {
        return SKIPPED_READ_CODE;
    }
    // An I/O error would roll back the whole transaction, even in a statement that only reads.
    let is_canceled = result
        .as_ref()
        .is_err_and(|error| error.state == SqlState::QUERY_CANCELED);
    match convert_result(
        result,
        if is_canceled {
            ffi::SQLITE_INTERRUPT
        } else {
            ffi::SQLITE_IOERR_READ
        },
    ) {
        ffi::SQLITE_OK if offset as u64 + size as u64 > file.get_size() => {
            ffi::SQLITE_IOERR_SHORT_READ
        }
        code => code,
    }
}

unsafe extern "C" fn write_file(
    file: *mut ffi::sqlite3_file,
    buffer: *const c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    let no_stamp = BufferStamp::default();
    let stamp = unsafe { find_stamp(file, buffer, offset, true) }.unwrap_or(&no_stamp);
    let (is_database, file, data) = unsafe {
        (
            (*file.cast::<OpenFile>()).is_temp_database || get_cache(file).is_some(),
            get_file(file),
            slice::from_raw_parts(buffer.cast(), size as usize),
        )
    };
    // After `SQLITE_FULL` the pager can roll back only the whole transaction. A page that a running statement
    // has failed to append stays in SQLite's cache, so a savepoint remains valid.
    let is_append = is_database
        && offset as u64 >= file.get_size()
        && with_current_task(|task| !task.failure.has_error() && !task.is_committing())
            == Some(true);
    convert_result(
        file.write_stamped(offset as u64, data, stamp),
        if is_append {
            ffi::SQLITE_INTERRUPT
        } else {
            ffi::SQLITE_FULL
        },
    )
}

unsafe extern "C" fn truncate_file(file: *mut ffi::sqlite3_file, size: i64) -> c_int {
    unsafe { get_file(file) }.truncate(size as u64);
    ffi::SQLITE_OK
}

unsafe extern "C" fn sync_file(_: *mut ffi::sqlite3_file, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn get_file_size(file: *mut ffi::sqlite3_file, size: *mut i64) -> c_int {
    unsafe { size.write(get_file(file).get_size() as i64) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn lock_file(file: *mut ffi::sqlite3_file, level: c_int) -> c_int {
    let (file, cache) = unsafe { (get_file(file), get_cache(file)) };
    if level == ffi::SQLITE_LOCK_SHARED {
        file.begin_read();
    } else if !file.try_begin_write() {
        return ffi::SQLITE_BUSY;
    } else if let Some(cache) = cache {
        cache.begin_write(level == ffi::SQLITE_LOCK_EXCLUSIVE);
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn unlock_file(file: *mut ffi::sqlite3_file, level: c_int) -> c_int {
    let (file, cache) = unsafe { (get_file(file), get_cache(file)) };
    cache.inspect(|cache| cache.end_write());
    file.end_write();
    if level == ffi::SQLITE_LOCK_NONE {
        file.end_read();
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn check_reserved_lock(
    _: *mut ffi::sqlite3_file,
    is_locked: *mut c_int,
) -> c_int {
    unsafe { is_locked.write(0) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn control_file(
    file: *mut ffi::sqlite3_file,
    operation: c_int,
    argument: *mut c_void,
) -> c_int {
    /// From `patches/index_builds.c`. Its argument points to a page number.
    const TEST_RESERVED_TRUNK: c_int = 0x7E01;
    /// From `patches/341-shared-free-list.patch`. So do their arguments, and the first replaces that number.
    const ALLOCATE_PAGE: c_int = 0x7E02;
    const FREE_PAGE: c_int = 0x7E03;
    let get_view = || unsafe { get_file(file) }.as_page_view();
    match operation {
        ALLOCATE_PAGE => {
            let number = unsafe { &mut *argument.cast() };
            match get_view().and_then(|view| view.allocate_page(*number)) {
                Some(result) => convert_result(result.map(|it| *number = it), ffi::SQLITE_IOERR),
                None => ffi::SQLITE_NOTFOUND,
            }
        }
        FREE_PAGE if get_view().is_some_and(|it| it.try_free_page(unsafe { *argument.cast() })) => {
            ffi::SQLITE_OK
        }
        TEST_RESERVED_TRUNK if unsafe { get_file(file).is_trunk_reserved(*argument.cast()) } => {
            ffi::SQLITE_OK
        }
        // An I/O error makes SQLite discard its cache, which holds the uncommitted pages.
        ffi::SQLITE_FCNTL_COMMIT_PHASETWO => {
            let result = unsafe { get_file(file) }.commit();
            if let (Ok(()), Some(cache)) = (&result, unsafe { get_cache(file) }) {
                cache.commit_write();
            }
            convert_result(result, ffi::SQLITE_IOERR)
        }
        _ => ffi::SQLITE_NOTFOUND,
    }
}

unsafe extern "C" fn get_sector_size(_: *mut ffi::sqlite3_file) -> c_int {
    SECTOR_SIZE
}

unsafe extern "C" fn get_device_characteristics(_: *mut ffi::sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}
