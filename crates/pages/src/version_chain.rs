//! The superseded versions of one page.
//!
//! Most are never read, and differ from the next one in a few blocks. So a version is stored as a delta until
//! it is read. Its base is the next version of the chain, or after the last one the page's *head* version.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::RangeInclusive;

use tenure_protocol::Lsn;

use crate::block_delta::BlockDelta;
use crate::stamped_page::{PageStamp, StampedPage, copy_page};

/// Bounds the deltas that one read applies.
const MAX_DELTA_RUN_LENGTH: usize = 64;

enum Contents {
    Whole(StampedPage),
    Delta(BlockDelta),
}

pub(crate) struct StoredVersion {
    /// The LSNs at which it is known to have been current.
    pub lsns: RangeInclusive<Lsn>,
    pub is_used: Cell<bool>,
    contents: Contents,
}

#[derive(Default)]
pub(crate) struct VersionChain {
    /// In ascending order of their last LSNs.
    versions: VecDeque<StoredVersion>,
    /// The stamp of the head, if the last version is a delta.
    head_stamp: Option<PageStamp>,
    /// At least the number of deltas after the last whole version.
    delta_run_length: usize,
}

impl VersionChain {
    pub fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }

    /// Returns the index of the first version that was current at or after `lsn`.
    fn find_index(&self, lsn: Lsn) -> usize {
        // It is usually among the last, and the others are not in the processor's cache.
        let is_older = |version: &StoredVersion| *version.lsns.end() < lsn;
        match self.versions.iter().rev().take(4).position(is_older) {
            Some(newer_count) => self.versions.len() - newer_count,
            None => self.versions.partition_point(is_older),
        }
    }

    pub fn find_version(&self, lsn: Lsn) -> Option<&StoredVersion> {
        (self.versions.get(self.find_index(lsn))).filter(|it| *it.lsns.start() <= lsn)
    }

    /// The chain must have a version for `lsn`.
    pub fn rebuild_page(&self, lsn: Lsn, head: Option<&StampedPage>) -> StampedPage {
        let mut deltas = Vec::new();
        let whole_page =
            (self.versions.range(self.find_index(lsn)..)).find_map(|it| match &it.contents {
                Contents::Whole(page) => Some(page),
                Contents::Delta(delta) => {
                    deltas.push(delta);
                    None
                }
            });
        let base = (whole_page.or(head.filter(|it| self.is_head(it))))
            .expect("the last delta's base is the head");
        if deltas.is_empty() {
            return base.clone();
        }
        let mut page = copy_page(base);
        deltas.iter().rev().for_each(|it| it.apply_to(&mut page));
        StampedPage::new(page)
    }

    /// Like [`Self::rebuild_page`], and stores the version whole from now on.
    pub fn read_page(&mut self, lsn: Lsn, head: Option<&StampedPage>) -> &StampedPage {
        let index = self.find_index(lsn);
        if let Contents::Delta(_) = self.versions[index].contents {
            self.versions[index].contents = Contents::Whole(self.rebuild_page(lsn, head));
        }
        match &self.versions[index].contents {
            Contents::Whole(page) => page,
            Contents::Delta(_) => unreachable!("the version has been rebuilt"),
        }
    }

    fn is_head(&self, page: &StampedPage) -> bool {
        self.head_stamp == Some(page.get_stamp())
    }

    fn depends_on_head(&self) -> bool {
        (self.versions.back()).is_some_and(|it| matches!(it.contents, Contents::Delta(_)))
    }

    /// Returns false if `page` has replaced a version with the same last LSN.
    pub fn insert_page(
        &mut self,
        lsns: RangeInclusive<Lsn>,
        page: StampedPage,
        head: Option<&StampedPage>,
    ) -> bool {
        let index = self.find_index(*lsns.end());
        if index > 0 {
            self.read_page(*self.versions[index - 1].lsns.end(), head);
        }
        let is_new = (self.versions.get(index)).is_none_or(|it| it.lsns.end() != lsns.end());
        if !is_new {
            self.versions.remove(index);
        }
        self.insert_version(index, lsns, Contents::Whole(page));
        is_new
    }

    fn insert_version(&mut self, index: usize, lsns: RangeInclusive<Lsn>, contents: Contents) {
        let is_used = Cell::new(false);
        self.versions.insert(
            index,
            StoredVersion {
                lsns,
                is_used,
                contents,
            },
        );
    }

    /// Makes the chain depend on `new_head` instead of `old_head`, or else on no page. With `lsns`, it
    /// keeps `old_head` as a version. Returns whether it has grown.
    pub fn replace_head(
        &mut self,
        old_head: StampedPage,
        lsns: Option<RangeInclusive<Lsn>>,
        new_head: Option<&StampedPage>,
    ) -> bool {
        if self.depends_on_head() {
            assert!(self.is_head(&old_head), "the head changed without notice");
        } else if lsns.is_none() {
            return false;
        }
        // A candidate can get versions from its predecessor before it applies their records.
        if let (Some(lsns), Some(last)) = (&lsns, self.versions.back())
            && lsns.end() <= last.lsns.end()
        {
            self.remove_base(self.versions.len(), Contents::Whole(old_head.clone()));
            return self.insert_page(lsns.clone(), old_head, None);
        }
        let delta = (new_head.filter(|_| self.delta_run_length < MAX_DELTA_RUN_LENGTH))
            .and_then(|new_head| BlockDelta::compute(&old_head, new_head));
        self.delta_run_length = match delta {
            Some(_) => self.delta_run_length + usize::from(lsns.is_some()),
            None => 0,
        };
        self.head_stamp = new_head.map(StampedPage::get_stamp);
        let contents = delta.map_or(Contents::Whole(old_head), Contents::Delta);
        let Some(lsns) = lsns else {
            self.remove_base(self.versions.len(), contents);
            return false;
        };
        self.insert_version(self.versions.len(), lsns, contents);
        true
    }

    /// The chain must have a version that ends at `last_lsn`.
    pub fn remove_version(&mut self, last_lsn: Lsn) {
        let index = self.find_index(last_lsn);
        let version = self.versions.remove(index).expect("the version exists");
        self.remove_base(index, version.contents);
    }

    /// Makes the version before `base_index` independent of `base`.
    fn remove_base(&mut self, base_index: usize, base: Contents) {
        if let Some(version) = self.versions.range_mut(..base_index).next_back()
            && let Contents::Delta(delta) = &mut version.contents
        {
            match base {
                Contents::Delta(base_delta) => delta.skip_base(&base_delta),
                Contents::Whole(base) => {
                    let mut page = base.into_data();
                    delta.apply_to(&mut page);
                    version.contents = Contents::Whole(StampedPage::new(page));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use tenure_protocol::page::{PAGE_SIZE, ZERO_PAGE};

    use super::*;

    fn change_page(page: &StampedPage, byte_count: usize, random: &mut SmallRng) -> StampedPage {
        let mut page = copy_page(page);
        (0..byte_count).for_each(|_| page[random.random_range(0..PAGE_SIZE)] = random.random());
        StampedPage::new(page)
    }

    #[test]
    fn every_version_equals_its_original() {
        for seed in 0..40 {
            let (random, mut chain) = (&mut SmallRng::seed_from_u64(seed), VersionChain::default());
            // The page at each LSN, and the LSNs of the stored versions.
            let (mut pages, mut stored) = (vec![StampedPage::copy_from(&ZERO_PAGE)], Vec::new());
            for _ in 0..400 {
                let (head, head_lsn) =
                    (pages[pages.len() - 1].clone(), Lsn(pages.len() as u64 - 1));
                let lsn = Lsn(random.random_range(0..=head_lsn.0));
                let is_stored = stored.contains(&lsn);
                assert_eq!(chain.find_version(lsn).is_some(), is_stored);
                match random.random_range(0..10) {
                    0 => {
                        let page = pages[lsn.0 as usize].clone();
                        assert_ne!(chain.insert_page(lsn..=lsn, page, Some(&head)), is_stored);
                        stored.push(lsn);
                    }
                    1 if is_stored => {
                        assert!(**chain.read_page(lsn, Some(&head)) == *pages[lsn.0 as usize]);
                    }
                    2..5 if is_stored => {
                        chain.remove_version(lsn);
                        stored.retain(|it| *it != lsn);
                    }
                    choice => {
                        let new_head = change_page(&head, if choice == 5 { 60 } else { 3 }, random);
                        let (is_kept, is_cached) =
                            (random.random_bool(0.7), random.random_bool(0.9));
                        let lsns = is_kept.then_some(head_lsn..=head_lsn);
                        let has_grown =
                            chain.replace_head(head, lsns, is_cached.then_some(&new_head));
                        assert_eq!(has_grown, is_kept && !stored.contains(&head_lsn));
                        assert!(is_cached || !chain.depends_on_head());
                        stored.extend(is_kept.then_some(head_lsn));
                        pages.push(new_head);
                    }
                }
                for lsn in &stored {
                    assert!(*chain.rebuild_page(*lsn, pages.last()) == *pages[lsn.0 as usize]);
                }
            }
        }
    }

    #[test]
    fn small_changes_are_stored_as_bounded_runs_of_deltas() {
        let (random, mut chain) = (&mut SmallRng::seed_from_u64(0), VersionChain::default());
        let mut head = StampedPage::copy_from(&ZERO_PAGE);
        for lsn in (0..2 * MAX_DELTA_RUN_LENGTH as u64 + 5).map(Lsn) {
            let new_head = change_page(&head, 3, random);
            chain.replace_head(head, Some(lsn..=lsn), Some(&new_head));
            head = new_head;
        }
        let runs = (chain.versions.make_contiguous())
            .split(|it| matches!(it.contents, Contents::Whole(_)));
        let expected = [MAX_DELTA_RUN_LENGTH, MAX_DELTA_RUN_LENGTH, 3];
        assert_eq!(Vec::from_iter(runs.map(<[_]>::len)), expected);
    }
}
