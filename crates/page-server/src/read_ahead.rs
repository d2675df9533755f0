//! Rebuilds the pages that a scan will ask for next, while its writer is busy with the previous ones.
//!
//! A writer has one request of a scan in flight, so without this the object store's latency would
//! bound its rate. Pages are rebuilt in aligned windows. A window's key includes the LSN, so it is
//! immutable, and a request that needs one that is being read waits for that read.

use std::sync::Arc;

use bytes::Bytes;
use quick_cache::sync::Cache;
use tenure_protocol::messages::page_server::MAX_PAGES_PER_REQUEST;
use tenure_protocol::page::PageNumber;
use tenure_protocol::{DatabaseId, Lsn};

use crate::StorageError;
use crate::snapshot::Snapshot;
use crate::storage::Storage;

const WINDOW_SIZE: u32 = MAX_PAGES_PER_REQUEST as u32;
/// How many windows are read ahead of a scan. It leaves the database turns for its other reads.
const WINDOW_DISTANCE: u32 = 6;
/// The limit across all scans. A window takes 1 MiB.
const MAX_WINDOW_COUNT: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Window {
    database: DatabaseId,
    lsn: Lsn,
    index: u32,
}

impl Window {
    /// Returns the window of the first page, if `page_numbers` look like a request of a scan.
    pub fn detect_scan(
        database: DatabaseId,
        lsn: Lsn,
        page_numbers: &[PageNumber],
    ) -> Option<Self> {
        let (&first, &last) = page_numbers.first().zip(page_numbers.last())?;
        let is_scan = page_numbers.len() > MAX_PAGES_PER_REQUEST * 3 / 4
            && page_numbers.is_sorted()
            && last - first < WINDOW_SIZE;
        is_scan.then_some(Self {
            database,
            lsn,
            index: first.checked_sub(1)? / WINDOW_SIZE,
        })
    }

    pub fn get_lsn(&self) -> Lsn {
        self.lsn
    }

    /// Returns the window to read ahead of this one, unless it is past `page_count`.
    pub fn find_window_ahead(self, page_count: u32) -> Option<Self> {
        let index = self.index + WINDOW_DISTANCE;
        (index < page_count.div_ceil(WINDOW_SIZE)).then_some(Self { index, ..self })
    }
}

#[derive(Debug)]
pub struct ReadAhead(Cache<Window, Arc<[Bytes]>>);

impl Default for ReadAhead {
    fn default() -> Self {
        Self(Cache::new(MAX_WINDOW_COUNT))
    }
}

impl ReadAhead {
    pub async fn load_window(
        &self,
        snapshot: &Snapshot,
        storage: &Storage,
        window: Window,
        page_count: u32,
    ) -> Result<Arc<[Bytes]>, StorageError> {
        let read_window = async {
            let page_numbers =
                (window.index * WINDOW_SIZE + 1..=page_count).take(WINDOW_SIZE as usize);
            let page_numbers = Vec::from_iter(page_numbers);
            let pages = snapshot.read_pages(storage, &page_numbers, window.lsn);
            Ok::<Arc<[Bytes]>, StorageError>(pages.await?.into())
        };
        if storage.check_store_access().is_ok() {
            return self.0.get_or_insert_async(&window, read_window).await;
        }
        // It must not wait for another read of the window, which may be waiting for the store.
        match self.0.get(&window) {
            Some(pages) => Ok(pages),
            None => (read_window.await).inspect(|pages| self.0.insert(window, Arc::clone(pages))),
        }
    }

    /// `page_numbers` exist, and [`Window::detect_scan`] returned `first_window` for them.
    pub async fn read_pages(
        &self,
        snapshot: &Snapshot,
        storage: &Storage,
        first_window: Window,
        page_numbers: &[PageNumber],
        page_count: u32,
    ) -> Result<Vec<Bytes>, StorageError> {
        let get_index = |number: &PageNumber| (number - 1) / WINDOW_SIZE;
        let mut pages = Vec::with_capacity(page_numbers.len());
        for numbers in page_numbers.chunk_by(|left, right| get_index(left) == get_index(right)) {
            let index = get_index(&numbers[0]);
            let window = Window {
                index,
                ..first_window
            };
            let window = self
                .load_window(snapshot, storage, window, page_count)
                .await?;
            let get_page = |number| window[((number - 1) % WINDOW_SIZE) as usize].clone();
            pages.extend(numbers.iter().map(get_page));
        }
        // The scan's next request starts after it.
        self.0.remove(&first_window);
        Ok(pages)
    }
}
