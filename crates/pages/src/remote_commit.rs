//! A commit that one thread prepares and the writer's thread publishes.

use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::page::PageNumber;
use tenure_protocol::record::RecordBuilder;
use tenure_protocol::{Lsn, SqlError};
use tenure_runtime::clock::get_unix_time_us;
use tenure_runtime::task::create_stop_error;

use crate::header::{HEADER_PAGE, is_equivalent, restore_change_counter};
use crate::store::PreparedCommit;
use crate::{PageStore, RemotePages, Snapshot, StampedPage};

/// It has no effect until [`PageStore::publish_remote_commit`], so any thread may drop it.
pub struct RemoteCommit {
    base_lsn: Lsn,
    builder: RecordBuilder,
    page_count: u32,
    /// In ascending order.
    changed_pages: Vec<(PageNumber, StampedPage)>,
}

impl Snapshot {
    /// Turns its private pages into a commit. `base_pages` are those of its version. It fails if the commit would
    /// have to be staged. Runs on a coroutine.
    pub fn prepare_remote_commit(
        &self,
        base_pages: &RemotePages,
    ) -> Result<RemoteCommit, SqlError> {
        let (base, page_count) = (self.get_version(), self.get_page_count());
        let pages = self.take_private_pages();
        if pages.is_spilled() {
            return Err(create_stop_error());
        }
        let mut builder = RecordBuilder::new(get_unix_time_us(), page_count);
        let mut changed_pages = Vec::with_capacity(pages.count_pages());
        for (number, mut page) in pages.into_pages() {
            let previous = if number == HEADER_PAGE {
                let header = base_pages.read_page(number)?;
                if is_equivalent(&header, &page) {
                    continue;
                }
                let mut data = page.into_data();
                restore_change_counter(&header, &mut data);
                page = StampedPage::new(data);
                Some(header)
            } else {
                // A page that is not cached is logged whole.
                (number <= base.page_count)
                    .then(|| base_pages.find_page(number))
                    .flatten()
            };
            if builder.add_page(number, previous.as_deref(), &page) {
                changed_pages.push((number, page));
            }
            if builder.get_size() > self.get_store().max_record_size {
                return Err(create_stop_error());
            }
        }
        Ok(RemoteCommit {
            base_lsn: base.lsn,
            builder,
            page_count,
            changed_pages,
        })
    }
}

impl PageStore {
    /// Like [`Self::publish_commit`]. The caller has held the write lock since the base of `commit` was the head.
    pub fn publish_remote_commit(
        &self,
        commit: RemoteCommit,
        origin: RecordOrigin,
    ) -> Result<(), SqlError> {
        let prepared_commit = PreparedCommit {
            base_lsn: commit.base_lsn,
            builder: commit.builder,
            changed_pages: commit.changed_pages.iter().map(|it| it.0).collect(),
            page_count: commit.page_count,
            staged_run: None,
        };
        self.publish_commit(prepared_commit, commit.changed_pages, || origin)
    }
}
