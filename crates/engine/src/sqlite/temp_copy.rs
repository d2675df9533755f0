//! Copies a connection's temp database to pages, or pages to it, in steps of a bounded size.
//!
//! SQLite keeps some committed temp pages only in its cache, and never reads a temp file that it has
//! not written. So both directions go through its backup interface, and a second connection whose
//! file is a [`PageSet`].

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ffi::{CStr, c_int};
use std::ptr::NonNull;
use std::rc::Rc;

use bytes::Bytes;
use rusqlite::{Connection, ffi};
use tenure_pages::File;
use tenure_protocol::page::{PAGE_SIZE, PageImage, PageNumber};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::map_error;

use super::Handle;
use super::handle::{convert_error, open_connection};

/// A database file that holds only the pages which are in transit.
#[derive(Default)]
pub struct PageSet {
    pages: RefCell<BTreeMap<PageNumber, Bytes>>,
    page_count: Cell<u32>,
    is_source: bool,
}

// SAFETY, for all of this file: `backup` is live until the drop, which precedes that of both
// connections. Its owner uses and drops it only while no call into `_handle` is suspended.
pub struct TempCopy {
    backup: NonNull<ffi::sqlite3_backup>,
    pages: Rc<PageSet>,
    _page_connection: Connection,
    _handle: Rc<Handle>,
}

impl TempCopy {
    pub fn start_export(handle: &Rc<Handle>) -> Result<Self, SqlError> {
        Self::start(handle, PageSet::default())
    }

    /// `pages` must be all that an export has produced.
    pub fn start_import(handle: &Rc<Handle>, pages: PageSet) -> Result<Self, SqlError> {
        Self::start(
            handle,
            PageSet {
                is_source: true,
                ..pages
            },
        )
    }

    fn start(handle: &Rc<Handle>, pages: PageSet) -> Result<Self, SqlError> {
        let pages = Rc::new(pages);
        let connection = open_connection(pages.clone()).map_err(convert_error)?;
        let mut ends: [(_, &CStr); 2] = [
            (handle.get_raw(), c"temp"),
            (unsafe { connection.handle() }, c"main"),
        ];
        if pages.is_source {
            ends.reverse();
        } else {
            let sql = "PRAGMA journal_mode = MEMORY; PRAGMA cache_size = 8";
            connection.execute_batch(sql).map_err(convert_error)?;
        }
        let [source, target] = ends;
        let backup = unsafe {
            ffi::sqlite3_backup_init(target.0, target.1.as_ptr(), source.0, source.1.as_ptr())
        };
        let create_error = || create_copy_error(unsafe { ffi::sqlite3_extended_errcode(target.0) });
        Ok(Self {
            backup: NonNull::new(backup).ok_or_else(create_error)?,
            pages,
            _page_connection: connection,
            _handle: handle.clone(),
        })
    }

    /// Copies up to `max_page_count` pages, and returns whether the copy is complete.
    pub fn copy_pages(&mut self, max_page_count: u32) -> Result<bool, SqlError> {
        let count = c_int::try_from(max_page_count).unwrap_or(c_int::MAX);
        match unsafe { ffi::sqlite3_backup_step(self.backup.as_ptr(), count) } {
            ffi::SQLITE_OK => Ok(false),
            ffi::SQLITE_DONE => Ok(true),
            code => Err(create_copy_error(code)),
        }
    }

    pub fn get_page_count(&self) -> u32 {
        self.pages.page_count.get()
    }

    /// Returns what an export has produced since the last call. A page replaces any earlier copy.
    pub fn take_pages(&mut self) -> Vec<PageImage> {
        let pages = self.pages.pages.take().into_iter();
        pages
            .map(|(number, data)| PageImage { number, data })
            .collect()
    }
}

impl Drop for TempCopy {
    fn drop(&mut self) {
        unsafe { ffi::sqlite3_backup_finish(self.backup.as_ptr()) };
    }
}

fn create_copy_error(code: c_int) -> SqlError {
    map_error(
        code,
        &format!("cannot copy the temp database: {}", ffi::code_to_str(code)),
    )
}

impl PageSet {
    pub fn insert_page(&self, PageImage { number, data }: PageImage) {
        self.page_count.update(|count| count.max(number));
        self.pages.borrow_mut().insert(number, data);
    }
}

impl File for PageSet {
    fn read(&self, offset: u64, target: &mut [u8]) -> Result<(), SqlError> {
        let (number, start) = (
            (offset / PAGE_SIZE as u64) as u32 + 1,
            offset as usize % PAGE_SIZE,
        );
        // A backup overwrites every page that it reads from its target.
        if !self.is_source {
            target.fill(0);
            return Ok(());
        }
        // It reads only the header page twice, so the memory of the others can go at once.
        let page = match number {
            1 => self.pages.borrow().get(&number).cloned(),
            _ => self.pages.borrow_mut().remove(&number),
        };
        let bytes = page
            .as_ref()
            .and_then(|page| page.get(start..start + target.len()));
        target.copy_from_slice(bytes.ok_or_else(|| {
            let message = format!("the copy of the temp database lacks page {number}");
            SqlError::new(SqlState::DATA_CORRUPTED, message)
        })?);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), SqlError> {
        let number = (offset / PAGE_SIZE as u64) as u32 + 1;
        self.insert_page(PageImage {
            number,
            data: Bytes::copy_from_slice(data),
        });
        Ok(())
    }

    fn truncate(&self, size: u64) {
        self.page_count.set((size / PAGE_SIZE as u64) as u32);
    }

    fn get_size(&self) -> u64 {
        u64::from(self.page_count.get()) * PAGE_SIZE as u64
    }
}
