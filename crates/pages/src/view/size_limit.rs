//! Enforces a database's `max_size_bytes`.
//!
//! The limit applies to the pages in use, so a database that exceeds it can still shrink.

use tenure_protocol::page::{PAGE_SIZE, PageNumber};
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::limits::create_limit_error;

use super::PageView;
use crate::header::COUNTERS;

const FREE_PAGE_COUNT_OFFSET: usize = COUNTERS.end - 4;
/// A deletion may split pages before it frees any.
const MAX_TRANSIENT_PAGE_COUNT: u64 = 256;

#[derive(Clone, Copy)]
pub(super) struct SizeLimit {
    max_size_bytes: u64,
    /// At least the number of pages that were in use before the write.
    max_used_page_count: u64,
}

impl SizeLimit {
    fn check_page_count(self, used_page_count: u64) -> Result<(), SqlError> {
        if used_page_count <= self.max_used_page_count {
            return Ok(());
        }
        let error = create_limit_error(SqlState::DISK_FULL, "the database", self.max_size_bytes);
        Err(error
            .with_hint("Delete rows or drop tables, or ask the operator to raise max_size_bytes."))
    }
}

impl PageView {
    /// Precedes a statement that only drops parts of a table. It may copy that table, and may end with a few more pages.
    pub fn begin_removal(&self) -> Result<(), SqlError> {
        self.removal_start.set(Some(self.count_used_pages()?));
        Ok(())
    }

    /// Exempts the growth since [`Self::begin_removal`]. The pages of that statement must have been written.
    pub fn finish_removal(&self) -> Result<(), SqlError> {
        if let (Some(initial_count), Some(mut limit)) =
            (self.removal_start.take(), self.size_limit.get())
        {
            let growth = self.count_used_pages()?.saturating_sub(initial_count);
            limit.max_used_page_count += growth.min(MAX_TRANSIENT_PAGE_COUNT);
            self.size_limit.set(Some(limit));
        }
        Ok(())
    }

    /// Precedes the write of page `number`, and stops a statement that is far beyond the limit.
    pub(super) fn check_growth(&self, number: PageNumber) -> Result<(), SqlError> {
        if self.added_page_count.get() == 0
            && self.size_limit.get().is_none()
            && let Some(max_size_bytes) = self
                .store
                .with_task(|task| task.get_max_size_bytes())
                .flatten()
        {
            self.size_limit.set(Some(SizeLimit {
                max_size_bytes,
                max_used_page_count: (self.count_used_pages()?)
                    .max(max_size_bytes / PAGE_SIZE as u64),
            }));
        }
        match self.size_limit.get() {
            Some(limit) if number > self.version.get().page_count => {
                let transient_count =
                    MAX_TRANSIENT_PAGE_COUNT + self.removal_start.get().unwrap_or(0);
                limit.check_page_count(u64::from(number).saturating_sub(transient_count))
            }
            _ => Ok(()),
        }
    }

    /// Precedes the commit of the overlay.
    pub(super) fn check_final_size(&self) -> Result<(), SqlError> {
        self.finish_removal()?;
        match self.size_limit.get() {
            Some(limit) => limit.check_page_count(self.count_used_pages()?),
            None => Ok(()),
        }
    }

    fn count_used_pages(&self) -> Result<u64, SqlError> {
        let free_page_count = u32::from_be_bytes(self.read_header_field(FREE_PAGE_COUNT_OFFSET)?);
        Ok((self
            .version
            .get()
            .page_count
            .saturating_sub(free_page_count))
        .into())
    }
}
