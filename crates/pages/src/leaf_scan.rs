//! Finds the leaves of indexes that have no overflow pages, so that `DROP INDEX` need not read them.

use std::cell::RefCell;
use std::rc::Rc;

use futures::future::try_join_all;
use tenure_protocol::SqlError;
use tenure_protocol::page::{PAGE_SIZE, PageNumber};
use tenure_protocol::staging::PageBitmap;
use tenure_runtime::coroutine::{record_work, suspend_until};

use crate::{PageMiss, PageStore, Snapshot};

// See https://www.sqlite.org/fileformat2.html#b_tree_pages.
const INTERIOR_TYPE: u8 = 0x02;
const LEAF_TYPE: u8 = 0x0A;
/// An imported file may reserve up to 255 bytes of each page.
const MIN_USABLE_SIZE: usize = PAGE_SIZE - u8::MAX as usize;
/// An entry of at most this size overflows in no file.
const MAX_LOCAL_SIZE: usize = (MIN_USABLE_SIZE - 12) * 64 / 255 - 23;

const MAX_FETCH_PAGE_COUNT: usize = 128;

pub struct LeafScan {
    store: Rc<PageStore>,
    /// As of the last snapshot that was scanned.
    plain_leaves: RefCell<PageBitmap>,
    /// Since that snapshot.
    written_pages: Rc<RefCell<PageBitmap>>,
}

impl LeafScan {
    pub fn new(store: &Rc<PageStore>) -> Self {
        Self {
            store: store.clone(),
            plain_leaves: RefCell::default(),
            written_pages: store.index_pages.track_writes(),
        }
    }

    /// Reads the trees at `roots` as of the head, except for the leaves that it knows. Returns how many it has
    /// added. Its result is a property of each page alone, so a root may be outdated. Runs on a coroutine.
    pub fn scan_trees(&self, roots: &[PageNumber]) -> Result<usize, SqlError> {
        let (snapshot, written_pages) = (
            Snapshot::open_at_head(&self.store),
            self.written_pages.take(),
        );
        let (version, old_leaves) = (snapshot.get_version(), self.plain_leaves.take());
        let (mut leaves, mut visited_pages) = (PageBitmap::default(), PageBitmap::default());
        let (mut pending_pages, mut added_count) = (roots.to_vec(), 0);
        while !pending_pages.is_empty() {
            let start = pending_pages.len().saturating_sub(MAX_FETCH_PAGE_COUNT);
            let mut numbers = pending_pages.split_off(start);
            record_work(numbers.len() * size_of::<PageNumber>())?;
            numbers.retain(|&number| {
                let is_known = old_leaves.contains(number) && !written_pages.contains(number);
                let is_new =
                    (1..=version.page_count).contains(&number) && !visited_pages.contains(number);
                if is_known {
                    leaves.insert(number);
                } else if is_new {
                    visited_pages.insert(number);
                }
                is_new && !is_known
            });
            let mut visit_page = |number, page: &[u8]| match page[0] {
                INTERIOR_TYPE => pending_pages.extend(iter_children(page)),
                LEAF_TYPE if iter_cells(page, 8).all(is_local_entry) => {
                    leaves.insert(number);
                    added_count += 1;
                }
                _ => {}
            };
            let mut misses = Vec::new();
            for number in numbers {
                record_work(PAGE_SIZE)?;
                if !(self.store)
                    .read_cached(number, version.lsn, |page| visit_page(number, &page[..]))
                {
                    misses.push(number);
                }
            }
            if !misses.is_empty() {
                let fetches = Vec::from_iter(
                    misses
                        .iter()
                        .map(|it| self.store.load_page(PageMiss::new(*it, version))),
                );
                let pages = suspend_until(try_join_all(fetches))??;
                (misses.iter().zip(pages)).for_each(|(number, page)| visit_page(*number, &page));
            }
        }
        self.plain_leaves.replace(leaves);
        Ok(added_count)
    }

    /// Returns true, once, if the page is known to be an index leaf without overflow pages.
    pub fn take_plain_leaf(&self, number: PageNumber) -> bool {
        let mut written_pages = self.written_pages.borrow_mut();
        let is_plain =
            self.plain_leaves.borrow().contains(number) && !written_pages.contains(number);
        // The statement may use the page again.
        written_pages.insert(number);
        is_plain
    }
}

/// Returns the rest of `page` from the start of each cell.
fn iter_cells(page: &[u8], header_size: usize) -> impl Iterator<Item = &[u8]> {
    let (pointers, _) = page[header_size..].as_chunks();
    let pointers = pointers
        .iter()
        .take(u16::from_be_bytes([page[3], page[4]]).into());
    pointers.map(|pointer| {
        page.get(usize::from(u16::from_be_bytes(*pointer))..)
            .unwrap_or_default()
    })
}

fn iter_children(page: &[u8]) -> impl Iterator<Item = PageNumber> {
    (iter_cells(page, 12).chain([&page[8..]]))
        .filter_map(|cell| Some(PageNumber::from_be_bytes(*cell.first_chunk()?)))
}

/// A leaf's cell starts with the size of its entry, as a varint.
fn is_local_entry(cell: &[u8]) -> bool {
    match *cell {
        [0..0x80, ..] => true,
        [high, low @ 0..0x80, ..] => {
            usize::from(high & 0x7F) << 7 | usize::from(low) <= MAX_LOCAL_SIZE
        }
        _ => false,
    }
}
