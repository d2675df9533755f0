//! SQLite's own page cache, wrapped so that emptying it keeps the contents of its buffers.
//!
//! SQLite empties the cache whenever its connection moves to another snapshot, and then reads each page
//! again. Here it gets the page's previous buffer for that, with a [`BufferStamp`] of what it
//! holds. So the file still sees every first read of a page, but copies only the pages that differ.

use std::cell::{Cell, RefCell};
use std::ffi::{c_int, c_uint, c_void};
use std::ptr;
use std::rc::Rc;
use std::sync::OnceLock;

use rusqlite::ffi;
use tenure_pages::BufferStamp;
use tenure_protocol::page::PageNumber;

static DEFAULT_METHODS: OnceLock<Methods> = OnceLock::new();

thread_local! {
    /// Present while [`PagerCache::capture_cache`] runs.
    static CREATED_CACHES: RefCell<Option<Vec<Rc<PagerCache>>>> = const { RefCell::new(None) };
}

struct Methods(ffi::sqlite3_pcache_methods2);

// SAFETY: its only data pointer is null.
unsafe impl Send for Methods {}
unsafe impl Sync for Methods {}

macro_rules! call_default {
    ($method:ident($($argument:expr),*)) => {
        (DEFAULT_METHODS.get().and_then(|methods| methods.0.$method))
            .expect("SQLite's page cache has every method")($($argument),*)
    };
}

pub(super) struct PagerCache {
    /// Null once SQLite has destroyed it.
    inner: Cell<*mut ffi::sqlite3_pcache>,
    /// Where the [`BufferState`] is in the extra bytes of each buffer.
    state_offset: usize,
    /// Counts the times that SQLite has emptied the cache.
    epoch: Cell<u64>,
    stamp_validity: Cell<StampValidity>,
    /// Bit `n` is set if the stamps were valid when the `n`th previous epoch ended.
    valid_epochs: Cell<u128>,
    /// Counts the starts and ends of exclusive locks. Only while it is odd, or in a rollback, does SQLite
    /// unpin a buffer that it has changed. It does not write such a buffer if it has freed the page.
    lock_phase: Cell<u64>,
}

/// SQLite changes a buffer without notice, and its stamp is right again only once it is written.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StampValidity {
    /// The cache is not that of a main database.
    Unused,
    Valid,
    PendingCommit,
    /// A rollback does not restore the buffers of free pages.
    Invalid,
}

struct BufferState {
    /// SQLite knows of the buffer only if this is the cache's epoch.
    epoch: Cell<u64>,
    is_pinned: Cell<bool>,
    stamp: BufferStamp,
    /// The file has read or written the buffer in `epoch`. SQLite has otherwise filled it with zeros.
    is_from_file: Cell<bool>,
    /// The stamp is lost if the buffer is unpinned after this `lock_phase`.
    last_clean_phase: Cell<u64>,
}

impl PagerCache {
    /// Returns the result of `open_connection`, and the cache of that connection's main database.
    /// It must not yield.
    pub fn capture_cache<T>(open_connection: impl FnOnce() -> T) -> (T, Option<Rc<Self>>) {
        CREATED_CACHES.set(Some(Vec::new()));
        let result = open_connection();
        let cache = CREATED_CACHES.take().and_then(|mut caches| caches.pop());
        (
            result,
            cache.inspect(|cache| cache.stamp_validity.set(StampValidity::Valid)),
        )
    }

    pub fn begin_write(&self, is_exclusive: bool) {
        self.lock_phase
            .update(|phase| phase | u64::from(is_exclusive));
        self.change_validity(StampValidity::Valid, StampValidity::PendingCommit);
    }

    pub fn commit_write(&self) {
        self.change_validity(StampValidity::PendingCommit, StampValidity::Valid);
    }

    pub fn end_write(&self) {
        self.lock_phase.update(|phase| phase.next_multiple_of(2));
        self.change_validity(StampValidity::PendingCommit, StampValidity::Invalid);
    }

    fn change_validity(&self, expected: StampValidity, validity: StampValidity) {
        if self.stamp_validity.get() == expected {
            self.stamp_validity.set(validity);
        }
    }

    /// Returns the stamp of `buffer`, if SQLite has it pinned as page `number`. The result must not be
    /// used after control has returned to SQLite.
    pub unsafe fn find_stamp(
        &self,
        number: PageNumber,
        buffer: *const c_void,
        is_written: bool,
    ) -> Option<&BufferStamp> {
        let inner = Some(self.inner.get()).filter(|inner| !inner.is_null())?;
        // SAFETY: `fetch_page` has initialized the state of every page in the cache.
        unsafe {
            let page = call_default!(xFetch(inner, number, 0));
            let state = &*self.locate_state(page.as_ref()?);
            if !state.is_pinned.get() {
                call_default!(xUnpin(inner, page, 0));
                return None;
            }
            ptr::eq((*page).pBuf, buffer).then(|| {
                state.is_from_file.set(true);
                if is_written {
                    state
                        .last_clean_phase
                        .set(self.lock_phase.get().next_multiple_of(2));
                }
                &state.stamp
            })
        }
    }

    fn is_valid_epoch(&self, epoch: u64) -> bool {
        let age = self.epoch.get() - epoch;
        age < u128::BITS.into() && self.valid_epochs.get() >> age & 1 == 1
    }

    fn locate_state(&self, page: &ffi::sqlite3_pcache_page) -> *mut BufferState {
        page.pExtra.wrapping_byte_add(self.state_offset).cast()
    }
}

/// Returns SQLite's result code.
pub(super) fn install_pager_cache() -> c_int {
    // SAFETY: both options take a pointer to these methods, all of which may be null, and copy them.
    unsafe {
        let mut methods: ffi::sqlite3_pcache_methods2 = std::mem::zeroed();
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETPCACHE2, &raw mut methods);
        let wrapper = ffi::sqlite3_pcache_methods2 {
            xCreate: Some(create_cache),
            xCachesize: Some(set_capacity),
            xPagecount: Some(count_pages),
            xFetch: Some(fetch_page),
            xUnpin: Some(unpin_page),
            xRekey: Some(renumber_page),
            xTruncate: Some(truncate_cache),
            xDestroy: Some(destroy_cache),
            xShrink: Some(shrink_cache),
            ..DEFAULT_METHODS.get_or_init(|| Methods(methods)).0
        };
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_PCACHE2, &raw const wrapper)
    }
}

// SAFETY, for all callbacks below: SQLite passes a cache that `create_cache` returned and
// `destroy_cache` has not dropped, and pinned pages of that cache. It uses a cache on one thread at a
// time, and only connections that never change threads share theirs with a file.

unsafe fn get_cache<'a>(cache: *mut ffi::sqlite3_pcache) -> &'a PagerCache {
    unsafe { &*cache.cast() }
}

unsafe extern "C" fn create_cache(
    page_size: c_int,
    extra_size: c_int,
    is_purgeable: c_int,
) -> *mut ffi::sqlite3_pcache {
    let state_offset = (extra_size as usize).next_multiple_of(align_of::<BufferState>());
    let extra_size = (state_offset + size_of::<BufferState>()) as c_int;
    let inner = unsafe { call_default!(xCreate(page_size, extra_size, is_purgeable)) };
    if inner.is_null() {
        return ptr::null_mut();
    }
    let cache = Rc::new(PagerCache {
        inner: Cell::new(inner),
        state_offset,
        epoch: Cell::new(0),
        valid_epochs: Cell::new(0),
        lock_phase: Cell::new(0),
        stamp_validity: Cell::new(StampValidity::Unused),
    });
    let _ = CREATED_CACHES.try_with(|it| it.borrow_mut().as_mut().map(|it| it.push(cache.clone())));
    Rc::into_raw(cache).cast_mut().cast()
}

unsafe extern "C" fn fetch_page(
    cache: *mut ffi::sqlite3_pcache,
    number: c_uint,
    creation_mode: c_int,
) -> *mut ffi::sqlite3_pcache_page {
    unsafe {
        let cache = get_cache(cache);
        let (inner, epoch) = (cache.inner.get(), cache.epoch.get());
        let page = call_default!(xFetch(inner, number, creation_mode));
        if page.is_null() {
            return page;
        }
        // A page is new to SQLite if its extra bytes start with a null pointer.
        let marker = (*page).pExtra.cast::<*mut c_void>();
        let (state, clean_phase) = (cache.locate_state(&*page), cache.lock_phase.get() & !1);
        let stamp = if marker.read().is_null() {
            None
        } else if (*state).epoch.get() == epoch {
            let was_pinned = (*state).is_pinned.replace(true);
            (*state).last_clean_phase.update(|phase| match was_pinned {
                true => phase.min(clean_phase),
                false => clean_phase,
            });
            return page;
        } else if creation_mode == 0 {
            call_default!(xUnpin(inner, page, 1));
            return ptr::null_mut();
        } else {
            marker.write(ptr::null_mut());
            (*state).stamp.get().filter(|_| {
                (*state).is_from_file.get() && cache.is_valid_epoch((*state).epoch.get())
            })
        };
        state.write(BufferState {
            epoch: Cell::new(epoch),
            is_pinned: Cell::new(true),
            stamp: Cell::new(stamp),
            is_from_file: Cell::new(false),
            last_clean_phase: Cell::new(clean_phase),
        });
        page
    }
}

unsafe extern "C" fn unpin_page(
    cache: *mut ffi::sqlite3_pcache,
    page: *mut ffi::sqlite3_pcache_page,
    is_discarded: c_int,
) {
    unsafe {
        let cache = get_cache(cache);
        let state = &*cache.locate_state(&*page);
        state.is_pinned.set(false);
        if cache.lock_phase.get() > state.last_clean_phase.get() {
            state.stamp.set(None);
        }
        call_default!(xUnpin(cache.inner.get(), page, is_discarded));
    }
}

unsafe extern "C" fn renumber_page(
    cache: *mut ffi::sqlite3_pcache,
    page: *mut ffi::sqlite3_pcache_page,
    old_number: c_uint,
    new_number: c_uint,
) {
    // SQLite has fetched `new_number` without creating it, which has discarded any retained buffer.
    unsafe {
        call_default!(xRekey(
            get_cache(cache).inner.get(),
            page,
            old_number,
            new_number
        ))
    }
}

unsafe extern "C" fn truncate_cache(cache: *mut ffi::sqlite3_pcache, first_number: c_uint) {
    let cache = unsafe { get_cache(cache) };
    // SQLite keeps page 1 for as long as any page is pinned.
    if first_number > 1 || cache.stamp_validity.get() == StampValidity::Unused {
        return unsafe { call_default!(xTruncate(cache.inner.get(), first_number)) };
    }
    let is_valid = cache.stamp_validity.get() == StampValidity::Valid;
    cache
        .valid_epochs
        .update(|bits| (bits | u128::from(is_valid)) << 1);
    cache.epoch.update(|epoch| epoch + 1);
    cache.change_validity(StampValidity::Invalid, StampValidity::Valid);
}

unsafe extern "C" fn destroy_cache(cache: *mut ffi::sqlite3_pcache) {
    unsafe {
        let cache = Rc::from_raw(cache.cast::<PagerCache>());
        call_default!(xDestroy(cache.inner.replace(ptr::null_mut())));
    }
}

unsafe extern "C" fn set_capacity(cache: *mut ffi::sqlite3_pcache, page_count: c_int) {
    unsafe { call_default!(xCachesize(get_cache(cache).inner.get(), page_count)) }
}

unsafe extern "C" fn count_pages(cache: *mut ffi::sqlite3_pcache) -> c_int {
    unsafe { call_default!(xPagecount(get_cache(cache).inner.get())) }
}

unsafe extern "C" fn shrink_cache(cache: *mut ffi::sqlite3_pcache) {
    unsafe { call_default!(xShrink(get_cache(cache).inner.get())) }
}
