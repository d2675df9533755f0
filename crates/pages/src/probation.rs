//! Keeps the pages that were read ahead from evicting the working set.
//!
//! Such a page is on *probation* until its second read. Beyond a share of the cache, these pages are evicted
//! first, in the order of their arrival. One that is fetched again soon afterwards is exempt, so a table that
//! fits the cache and is scanned repeatedly stays there.

use std::collections::VecDeque;

use hashlink::LinkedHashSet;
use rustc_hash::FxBuildHasher;
use tenure_protocol::page::PageNumber;

/// The share is twice what one statement reads ahead.
const CAPACITY_DIVISOR: usize = 4;

#[derive(Default)]
pub(crate) struct Probation {
    /// It includes pages that have since left probation or the cache.
    queue: VecDeque<PageNumber>,
    evicted_pages: LinkedHashSet<PageNumber, FxBuildHasher>,
}

impl Probation {
    /// Returns false if the page is exempt. `capacity` is that of the cache.
    pub fn try_add_page(&mut self, number: PageNumber, capacity: usize) -> bool {
        if self.evicted_pages.remove(&number) {
            return false;
        }
        if self.queue.len() >= capacity {
            self.queue.pop_front();
        }
        self.queue.push_back(number);
        true
    }

    /// Returns the next page to evict, unless the pages on probation are within their share.
    pub fn take_victim(
        &mut self,
        capacity: usize,
        is_on_probation: impl Fn(PageNumber) -> bool,
    ) -> Option<PageNumber> {
        while self.queue.len() > capacity / CAPACITY_DIVISOR {
            if let Some(number) = self.queue.pop_front().filter(|it| is_on_probation(*it)) {
                self.evicted_pages.insert(number);
                while self.evicted_pages.len() > capacity {
                    self.evicted_pages.pop_front();
                }
                return Some(number);
            }
        }
        None
    }
}
