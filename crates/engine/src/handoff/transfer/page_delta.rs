//! The private pages of a transaction that the candidate lacks.
//!
//! A version of a page never changes, and a later one has a greater stamp. So the candidate has all
//! versions up to some stamp, and the final part only arranges stamps.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_pages::{PrivatePages, StampedPage};
use tenure_protocol::page::{PAGE_SIZE, Page};

use crate::interface::{EngineError, create_transfer_error};

#[derive(Default)]
pub(super) struct SentPages {
    last_stamp: u64,
    page_count: usize,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct PageDelta {
    /// If present, the candidate drops its other pages.
    retained_stamps: Option<Vec<u64>>,
    new_pages: Vec<(u64, Bytes)>,
}

#[derive(Default)]
pub(super) struct StagedPages(FxHashMap<u64, StampedPage>);

fn get_stamp(page: &StampedPage) -> u64 {
    page.get_stamp().into()
}

pub(super) fn list_stamps(pages: &PrivatePages) -> PrivatePages<u64> {
    (pages.try_map_pages(|page| Some(get_stamp(page)))).expect("every page has a stamp")
}

impl SentPages {
    pub fn measure_unsent(&self, pages: &PrivatePages) -> usize {
        let is_unsent = |page: &&StampedPage| get_stamp(page) > self.last_stamp;
        pages.iter_versions().filter(is_unsent).count() * PAGE_SIZE
    }

    /// Takes about `remaining_size` bytes, and subtracts them from it.
    pub fn take_delta(&mut self, pages: &PrivatePages, remaining_size: &mut usize) -> PageDelta {
        let (mut new_pages, sent_pages): (Vec<_>, Vec<_>) =
            (pages.iter_versions()).partition(|page| get_stamp(page) > self.last_stamp);
        let max_count = remaining_size.div_ceil(PAGE_SIZE);
        if new_pages.len() > max_count {
            new_pages.select_nth_unstable_by_key(max_count, |page| get_stamp(page));
            new_pages.truncate(max_count);
        }
        let retained_stamps = (self.page_count > 2 * sent_pages.len()).then(|| {
            self.page_count = sent_pages.len();
            sent_pages.into_iter().map(get_stamp).collect()
        });
        *remaining_size = remaining_size.saturating_sub(new_pages.len() * PAGE_SIZE);
        self.page_count += new_pages.len();
        let copy_page = |page: &StampedPage| {
            self.last_stamp = self.last_stamp.max(get_stamp(page));
            (get_stamp(page), Bytes::copy_from_slice(&**page))
        };
        PageDelta {
            retained_stamps,
            new_pages: new_pages.into_iter().map(copy_page).collect(),
        }
    }
}

impl StagedPages {
    pub fn get_size(&self) -> usize {
        self.0.len() * PAGE_SIZE
    }

    pub fn apply_delta(&mut self, delta: PageDelta) -> Result<(), EngineError> {
        if let Some(stamps) = delta.retained_stamps {
            self.0 = stamps
                .iter()
                .filter_map(|stamp| self.0.remove_entry(stamp))
                .collect();
        }
        for (stamp, data) in delta.new_pages {
            let page = <&Page>::try_from(&*data).map_err(|_| {
                create_transfer_error(format!("a private page has {} bytes", data.len()))
            })?;
            self.0.insert(stamp, StampedPage::copy_from(page));
        }
        Ok(())
    }

    pub fn into_pages(mut self, stamps: &PrivatePages<u64>) -> Result<PrivatePages, EngineError> {
        (stamps.try_map_pages(|stamp| self.0.remove(stamp)))
            .ok_or_else(|| create_transfer_error("a private page was not sent"))
    }
}
