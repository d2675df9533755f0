//! A commit that other threads prepare and the writer's thread publishes.
//!
//! One connection can write all of it. Otherwise several write a [`CommitPart`] each, to different B-trees. Those
//! share only the [`FreeList`], which [`SharedFreeList`] edits for them. The join checks that no two parts have
//! touched one page, and adds page 1 and the trunks.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::page::{PAGE_SIZE, PageNumber};
use tenure_protocol::record::RecordBuilder;
use tenure_protocol::{Lsn, SqlError, SqlState};
use tenure_runtime::clock::get_unix_time_us;
use tenure_runtime::task::create_stop_error;

use crate::free_list::{FreeList, has_plain_free_list};
use crate::header::{HEADER_PAGE, is_equivalent, restore_change_counter};
use crate::{PageStore, RemotePages, Snapshot, StampedPage, Version};

/// It has no effect until [`PageStore::publish_remote_commit`], so any thread may drop it.
pub struct RemoteCommit {
    base_lsn: Lsn,
    record: Bytes,
    page_count: u32,
    /// In ascending order.
    changed_pages: Vec<(PageNumber, StampedPage)>,
    /// How many parts have changed pages.
    pub part_count: usize,
}

/// What one connection has written.
pub struct CommitPart {
    /// A record with the deltas of `changed_pages`.
    record: Bytes,
    /// Each with the range of its delta in `record`.
    changed_pages: Vec<(PageNumber, StampedPage, Range<usize>)>,
    freed_numbers: Vec<PageNumber>,
}

/// Allocates the pages of all parts of one commit. Only executors lock it.
pub struct SharedFreeList {
    base: Version,
    /// `None` until a part needs it. A failure leaves its error.
    list: Mutex<Option<Result<FreeList, SqlError>>>,
}

/// What one connection has taken from a [`SharedFreeList`], and will give to it. A page that it frees could still be
/// among its own changed ones, so no part gets that before the next commit.
pub struct PartAllocations {
    pub(crate) free_list: Arc<SharedFreeList>,
    pub(crate) allocated_numbers: Vec<PageNumber>,
    pub(crate) freed_numbers: Vec<PageNumber>,
}

fn create_join_error(number: PageNumber, problem: &str) -> SqlError {
    let message = format!("cannot join the parts of a commit: page {number} {problem}");
    SqlError::new(SqlState::INTERNAL_ERROR, message)
}

impl CommitPart {
    /// `pages` ascend. It fails if the record would exceed `max_size`.
    fn compare_pages(
        pages: impl Iterator<Item = (PageNumber, StampedPage)>,
        (base, base_pages): (Version, &RemotePages),
        (page_count, max_size): (u32, usize),
    ) -> Result<Self, SqlError> {
        let mut builder = RecordBuilder::new(get_unix_time_us(), page_count);
        let mut changed_pages = Vec::with_capacity(pages.size_hint().1.unwrap_or(0));
        for (number, mut page) in pages {
            let previous = match number {
                HEADER_PAGE => Some(base_pages.read_page(number)?),
                // A page that is not cached is logged whole.
                _ => (base_pages.find_page(number)).filter(|_| number <= base.page_count),
            };
            if let (HEADER_PAGE, Some(header)) = (number, &previous) {
                if is_equivalent(header, &page) {
                    continue;
                }
                let mut data = page.into_data();
                restore_change_counter(header, &mut data);
                page = StampedPage::new(data);
            }
            let start = builder.get_size();
            if builder.add_page(number, previous.as_deref(), &page) {
                changed_pages.push((number, page, start..builder.get_size()));
            }
            if builder.get_size() > max_size {
                return Err(create_stop_error());
            }
        }
        Ok(Self {
            record: builder.finish(),
            changed_pages,
            freed_numbers: Vec::new(),
        })
    }
}

impl Snapshot {
    fn compare_private_pages(
        &self,
        base_pages: &RemotePages,
        is_kept: impl Fn(PageNumber) -> bool,
    ) -> Result<CommitPart, SqlError> {
        let limits = (self.get_page_count(), self.get_store().max_record_size);
        let pages = self.take_private_pages();
        if pages.is_spilled() {
            return Err(create_stop_error());
        }
        let pages = pages.into_pages().filter(|(number, _)| is_kept(*number));
        CommitPart::compare_pages(pages, (self.get_version(), base_pages), limits)
    }

    /// Turns its private pages into a commit. `base_pages` are those of its version. It fails if the commit would
    /// have to be staged.
    pub fn prepare_remote_commit(
        &self,
        base_pages: &RemotePages,
    ) -> Result<RemoteCommit, SqlError> {
        let page_count = self.get_page_count();
        let part = self.compare_private_pages(base_pages, |_| true)?;
        let changed_pages = part.changed_pages.into_iter();
        Ok(RemoteCommit {
            base_lsn: self.get_version().lsn,
            record: part.record,
            page_count,
            changed_pages: Vec::from_iter(changed_pages.map(|(number, page, _)| (number, page))),
            part_count: 1,
        })
    }

    /// Like [`Self::prepare_remote_commit`], for private pages that were written with `allocations`.
    pub fn prepare_commit_part(
        &self,
        base_pages: &RemotePages,
        allocations: PartAllocations,
    ) -> Result<CommitPart, SqlError> {
        let mut freed_numbers = allocations.freed_numbers;
        freed_numbers.sort_unstable();
        let is_kept = |number| freed_numbers.binary_search(&number).is_err();
        if let Some(number) = (allocations.allocated_numbers.iter())
            .find(|it| is_kept(**it) && !self.get_private_pages().has_page(**it))
        {
            return Err(create_join_error(*number, "is allocated and not written"));
        }
        let part = self.compare_private_pages(base_pages, is_kept)?;
        if (part.changed_pages.first()).is_some_and(|it| it.0 == HEADER_PAGE) {
            return Err(create_join_error(HEADER_PAGE, "is in a part"));
        }
        Ok(CommitPart {
            freed_numbers,
            ..part
        })
    }

    /// Makes its private pages those of `commit`, which must be based on its version.
    pub fn add_remote_commit(&self, commit: &RemoteCommit) {
        let pages = commit.changed_pages.iter().cloned().collect();
        self.add_private_pages(None, pages, commit.page_count);
    }
}

impl SharedFreeList {
    pub fn new(base: Version) -> Self {
        Self {
            base,
            list: Mutex::new(None),
        }
    }

    /// `base_pages` must fail at once on a miss, since other threads wait for the lock.
    pub(crate) fn allocate_page(
        &self,
        nearby_number: PageNumber,
        base_pages: &RemotePages,
    ) -> Result<PageNumber, SqlError> {
        let read_page = |number| base_pages.read_page(number);
        let mut state = self.list.lock().map_err(|_| create_stop_error())?;
        let list = state.get_or_insert_with(|| FreeList::open(self.base.page_count, &read_page));
        let result = (list.as_mut().map_err(|error| error.clone()))
            .and_then(|list| list.allocate_page(nearby_number, &read_page));
        result.inspect_err(|error| *list = Err(error.clone()))
    }

    /// Follows the last allocation. Fails if the commit increases the pages in use beyond `max_size_bytes`, or its
    /// record exceeds what `store` appends at once.
    pub fn join_parts(
        &self,
        mut parts: Vec<CommitPart>,
        (store, base_pages): (&PageStore, &RemotePages),
        max_size_bytes: Option<u64>,
    ) -> Result<RemoteCommit, SqlError> {
        let part_count = (parts.iter().filter(|it| !it.changed_pages.is_empty())).count();
        let mut page_count = self.base.page_count;
        if let Some(list) = self.finish_list(&parts, base_pages, max_size_bytes)? {
            page_count = list.get_page_count();
            let (base, limits) = ((self.base, base_pages), (page_count, usize::MAX));
            parts.push(CommitPart::compare_pages(list.into_pages(), base, limits)?);
        }
        let mut pages = Vec::with_capacity(parts.iter().map(|it| it.changed_pages.len()).sum());
        let header = RecordBuilder::new(get_unix_time_us(), page_count).finish();
        let mut record = Vec::with_capacity(parts.iter().map(|it| it.record.len()).sum());
        record.extend_from_slice(&header);
        for part in &mut parts {
            let changes = part.changed_pages.drain(..);
            pages.extend(changes.map(|(number, page, range)| (number, page, &part.record[range])));
        }
        pages.sort_unstable_by_key(|it| it.0);
        if let Some(pair) = pages.windows(2).find(|it| it[0].0 == it[1].0) {
            return Err(create_join_error(pair[0].0, "is in two parts"));
        }
        let new_pages = &pages[pages.partition_point(|it| it.0 <= self.base.page_count)..];
        if !(new_pages.iter().map(|it| it.0)).eq(self.base.page_count + 1..=page_count) {
            return Err(create_join_error(page_count, "follows a missing one"));
        }
        pages.iter().for_each(|it| record.extend_from_slice(it.2));
        if record.len() > store.max_record_size {
            return Err(create_stop_error());
        }
        Ok(RemoteCommit {
            base_lsn: self.base.lsn,
            record: record.into(),
            page_count,
            changed_pages: Vec::from_iter(pages.into_iter().map(|it| (it.0, it.1))),
            part_count,
        })
    }

    /// Adds the pages that `parts` have freed. Returns `None` if they have neither freed nor allocated any.
    fn finish_list(
        &self,
        parts: &[CommitPart],
        base_pages: &RemotePages,
        max_size_bytes: Option<u64>,
    ) -> Result<Option<FreeList>, SqlError> {
        let read_page = |number| base_pages.read_page(number);
        let mut freed_numbers = Vec::from_iter(parts.iter().flat_map(|it| &it.freed_numbers));
        let list = self.list.lock().map_err(|_| create_stop_error())?.take();
        if list.is_none() && freed_numbers.is_empty() {
            return Ok(None);
        }
        freed_numbers.sort_unstable();
        let mut changed_pages = parts.iter().flat_map(|it| &it.changed_pages);
        if let Some(pair) = freed_numbers.windows(2).find(|it| it[0] == it[1]) {
            return Err(create_join_error(*pair[0], "is freed twice"));
        } else if let Some(page) =
            changed_pages.find(|it| freed_numbers.binary_search(&&it.0).is_ok())
        {
            return Err(create_join_error(page.0, "is freed and written"));
        }
        let open_base_list = || FreeList::open(self.base.page_count, &read_page);
        let mut list = list.unwrap_or_else(open_base_list)?;
        (freed_numbers.into_iter()).try_for_each(|number| list.free_page(*number, &read_page))?;
        let used_count = list.count_used_pages();
        if max_size_bytes.is_some_and(|size| u64::from(used_count) > size / PAGE_SIZE as u64)
            && used_count > open_base_list()?.count_used_pages()
        {
            return Err(create_stop_error());
        }
        Ok(Some(list))
    }
}

impl PageStore {
    /// Returns whether a commit on the head may consist of parts.
    pub fn accepts_commit_parts(&self) -> bool {
        (self.cache.borrow().get_head_page(HEADER_PAGE)).is_some_and(has_plain_free_list)
    }

    /// Like [`Self::publish_commit`]. The caller has held the write lock since the base of `commit` was the head.
    pub fn publish_remote_commit(
        &self,
        commit: RemoteCommit,
        origin: RecordOrigin,
    ) -> Result<(), SqlError> {
        let head = self.get_head();
        head.check_base(commit.base_lsn)?;
        if commit.changed_pages.is_empty() && commit.page_count == head.page_count {
            return Ok(());
        }
        self.cache.borrow().prefetch_changes(&commit.changed_pages);
        (self.index_pages).record_writes(|| commit.changed_pages.iter().map(|it| it.0));
        let changes = (commit.changed_pages.into_iter()).map(|(number, page)| (number, Some(page)));
        self.cache.borrow_mut().stop_following();
        (self.cache.borrow_mut()).advance(head.lsn.next(), commit.page_count, changes);
        self.storage.append_record(commit.record, origin);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
