//! Lets a view write one part of a commit, whose pages a [`SharedFreeList`] allocates instead of SQLite.

use std::sync::Arc;

use tenure_protocol::SqlError;
use tenure_protocol::page::PageNumber;
use tenure_runtime::task::create_stop_error;

use super::PageView;
use crate::{PartAllocations, SharedFreeList};

impl PageView {
    /// Lasts until [`Self::finish_part`]. The view's task must have remote pages.
    pub fn begin_part(&self, free_list: Arc<SharedFreeList>) {
        self.part.replace(Some(PartAllocations {
            free_list,
            allocated_numbers: Vec::new(),
            freed_numbers: Vec::new(),
        }));
    }

    pub fn finish_part(&self) -> Option<PartAllocations> {
        self.part.take()
    }

    /// Returns `None` if SQLite must allocate the page. Runs on a coroutine.
    pub fn allocate_page(&self, nearby_number: PageNumber) -> Option<Result<PageNumber, SqlError>> {
        let mut part = self.part.borrow_mut();
        let part = part.as_mut()?;
        let result = (self.get_remote_pages().ok_or_else(create_stop_error))
            .and_then(|pages| part.free_list.allocate_page(nearby_number, &pages));
        Some(result.inspect(|number| part.allocated_numbers.push(*number)))
    }

    /// Returns false if SQLite must free the page.
    pub fn try_free_page(&self, number: PageNumber) -> bool {
        let mut part = self.part.borrow_mut();
        (part.as_mut().map(|it| it.freed_numbers.push(number))).is_some()
    }
}
