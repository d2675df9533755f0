//! Open snapshots, and the superseded page versions that they may still read.
//!
//! The versions are only a cache: a snapshot that finds one missing fetches it at its own LSN. So a
//! transaction can stay open for any length of time within a fixed amount of memory.
//!
//! Most versions are visible only to transactions that end within milliseconds. A version therefore
//! starts in a short *young* queue, and joins the *old* one only if a snapshot can then still read it.
//!
//! A version can depend on the cached page, its `head`. So the cache reports each page that it replaces or drops.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::Lsn;
use tenure_protocol::page::PageNumber;
use tenure_runtime::memory::free_memory;

use crate::stamped_page::StampedPage;
use crate::version_chain::VersionChain;

/// A page and the LSNs at which a version of it was current. The last of those identifies the version.
type VersionKey = (PageNumber, RangeInclusive<Lsn>);

const MAX_YOUNG_COUNT: usize = 256;
/// Enough for the snapshots that a candidate first learns of at the freeze.
const MAX_FOLLOWING_YOUNG_COUNT: usize = 1024;
/// Freeing all versions of a long transaction at once would stall the thread.
const MAX_REMOVAL_COUNT: usize = 8;

/// A superseded page as it is sent to a candidate.
#[derive(Serialize, Deserialize)]
pub struct PageVersion {
    pub number: PageNumber,
    pub lsns: RangeInclusive<Lsn>,
    pub data: Bytes,
}

pub(crate) struct History {
    /// The cache applies another writer's records, and may yet get that writer's snapshots. So young
    /// versions stay even if no snapshot can read them.
    pub is_following: bool,
    /// Each snapshot LSN with its number of readers, in ascending order.
    snapshots: VecDeque<(Lsn, usize)>,
    chains: FxHashMap<PageNumber, VersionChain>,
    /// Each version is in one of the queues.
    young_queue: VecDeque<VersionKey>,
    old_queue: VecDeque<VersionKey>,
    capacity: usize,
}

impl History {
    pub fn new(capacity: usize) -> Self {
        Self {
            is_following: false,
            snapshots: VecDeque::new(),
            chains: FxHashMap::default(),
            young_queue: VecDeque::new(),
            old_queue: VecDeque::new(),
            capacity,
        }
    }

    pub fn get_version_count(&self) -> usize {
        self.young_queue.len() + self.old_queue.len()
    }

    pub fn get_oldest_snapshot_lsn(&self) -> Option<Lsn> {
        self.snapshots.front().map(|(lsn, _)| *lsn)
    }

    /// Returns the LSN of the oldest snapshot that is not before `min_lsn`.
    pub fn find_snapshot_lsn_from(&self, min_lsn: Lsn) -> Option<Lsn> {
        self.snapshots
            .iter()
            .map(|(lsn, _)| *lsn)
            .find(|lsn| *lsn >= min_lsn)
    }

    pub fn iter_snapshot_lsns(&self) -> impl Iterator<Item = Lsn> {
        self.snapshots.iter().map(|(lsn, _)| *lsn)
    }

    /// Returns up to `max_count` versions that an open snapshot can read, starting with the newest.
    pub fn list_visible_versions(&self, max_count: usize) -> Vec<(PageNumber, Lsn)> {
        let keys = self.old_queue.iter().chain(&self.young_queue).rev();
        (keys.take(max_count))
            .filter(|(_, lsns)| self.is_visible(lsns))
            .map(|(number, lsns)| (*number, *lsns.end()))
            .collect()
    }

    pub fn add_snapshot(&mut self, lsn: Lsn) {
        let index = self.snapshots.partition_point(|(other, _)| *other < lsn);
        match self.snapshots.get_mut(index) {
            Some((other, reader_count)) if *other == lsn => *reader_count += 1,
            _ => self.snapshots.insert(index, (lsn, 1)),
        }
    }

    pub fn remove_snapshot(&mut self, lsn: Lsn) {
        let index = self.snapshots.partition_point(|(other, _)| *other < lsn);
        self.snapshots[index].1 -= 1;
        if self.snapshots[index].1 > 0 {
            return;
        }
        self.snapshots.remove(index);
        if self.is_following || self.chains.is_empty() {
            return;
        }
        let Some(oldest_lsn) = self.get_oldest_snapshot_lsn() else {
            return self.discard_versions();
        };
        for queue in [&mut self.young_queue, &mut self.old_queue] {
            let pop_expired = || queue.pop_front_if(|(_, lsns)| *lsns.end() < oldest_lsn);
            for key in std::iter::from_fn(pop_expired).take(MAX_REMOVAL_COUNT) {
                remove_version(&mut self.chains, key);
            }
        }
    }

    /// Returns whether it has the page as of `lsn`, and marks that version as used.
    pub fn mark_used(&self, number: PageNumber, lsn: Lsn) -> bool {
        let version = self.chains.get(&number).and_then(|it| it.find_version(lsn));
        version.inspect(|it| it.is_used.set(true)).is_some()
    }

    pub fn read_page(
        &mut self,
        number: PageNumber,
        lsn: Lsn,
        head: Option<&StampedPage>,
    ) -> Option<&StampedPage> {
        let chain = self.chains.get_mut(&number)?;
        chain.find_version(lsn)?.is_used.set(true);
        Some(chain.read_page(lsn, head))
    }

    pub fn copy_version(
        &self,
        number: PageNumber,
        lsn: Lsn,
        head: Option<&StampedPage>,
    ) -> Option<PageVersion> {
        let chain = self.chains.get(&number)?;
        let lsns = chain.find_version(lsn)?.lsns.clone();
        self.is_visible(&lsns).then(|| PageVersion {
            number,
            lsns,
            data: Bytes::copy_from_slice(&*chain.rebuild_page(lsn, head)),
        })
    }

    /// Returns whether an open snapshot has one of `lsns`.
    pub fn is_visible(&self, lsns: &RangeInclusive<Lsn>) -> bool {
        let index = self
            .snapshots
            .partition_point(|(lsn, _)| lsn < lsns.start());
        self.snapshots
            .get(index)
            .is_some_and(|(lsn, _)| lsns.contains(lsn))
    }

    /// Keeps `page`, which was current at `lsns`, if a snapshot may read it.
    pub fn insert(
        &mut self,
        number: PageNumber,
        lsns: RangeInclusive<Lsn>,
        page: StampedPage,
        head: Option<&StampedPage>,
    ) {
        let key = (number, lsns.clone());
        if self.is_needed(&lsns)
            && (self.chains.entry(number).or_default()).insert_page(lsns, page, head)
        {
            self.enqueue_version(key);
        }
    }

    /// Like [`Self::insert`], for the cached page that a commit has superseded. Without `new_head`, no
    /// version depends on the cache afterwards.
    pub fn replace_head(
        &mut self,
        number: PageNumber,
        lsns: RangeInclusive<Lsn>,
        old_head: StampedPage,
        new_head: Option<&StampedPage>,
    ) {
        let key = (number, lsns.clone());
        let lsns = Some(lsns).filter(|it| self.is_needed(it));
        let chain = match lsns {
            Some(_) => Some(self.chains.entry(number).or_default()),
            None => self.chains.get_mut(&number),
        };
        if chain.is_some_and(|it| it.replace_head(old_head, lsns, new_head)) {
            self.enqueue_version(key);
        }
    }

    /// Follows the removal of `head` from the cache.
    pub fn remove_head(&mut self, number: PageNumber, head: &StampedPage) {
        if let Some(chain) = self.chains.get_mut(&number) {
            chain.replace_head(head.clone(), None, None);
        }
    }

    fn is_needed(&self, lsns: &RangeInclusive<Lsn>) -> bool {
        self.is_following && !lsns.is_empty() || self.is_visible(lsns)
    }

    fn enqueue_version(&mut self, key: VersionKey) {
        self.young_queue.push_back(key);
        let max_young_count = match self.is_following {
            true => MAX_FOLLOWING_YOUNG_COUNT,
            false => MAX_YOUNG_COUNT,
        };
        let excess_count =
            (self.young_queue.len()).saturating_sub(max_young_count.min(self.capacity / 2));
        for _ in 0..excess_count.min(MAX_REMOVAL_COUNT) {
            let key = self
                .young_queue
                .pop_front()
                .expect("the queue has an excess");
            self.requeue_or_remove(key, false);
        }
        self.set_capacity(self.capacity);
    }

    fn requeue_or_remove(&mut self, key: VersionKey, requires_use: bool) {
        let (number, lsns) = &key;
        let take_use =
            || (self.chains[number].find_version(*lsns.end())).is_some_and(|it| it.is_used.take());
        if self.is_visible(lsns) && (!requires_use || take_use()) {
            self.old_queue.push_back(key);
        } else {
            remove_version(&mut self.chains, key);
        }
    }

    pub fn discard_versions(&mut self) {
        let version_count = self.get_version_count();
        self.young_queue.clear();
        self.old_queue.clear();
        free_memory(std::mem::take(&mut self.chains), version_count);
    }

    /// Drops the oldest unused versions beyond `capacity`.
    pub fn set_capacity(&mut self, capacity: usize) {
        self.capacity = capacity;
        while self.get_version_count() > capacity
            && let Some(key) = (self.old_queue.pop_front()).or_else(|| self.young_queue.pop_front())
        {
            self.requeue_or_remove(key, true);
        }
    }
}

fn remove_version(chains: &mut FxHashMap<PageNumber, VersionChain>, (number, lsns): VersionKey) {
    let chain = chains.get_mut(&number).expect("a queued version is stored");
    chain.remove_version(*lsns.end());
    if chain.is_empty() {
        chains.remove(&number);
    }
}

#[cfg(test)]
mod tests {
    use tenure_protocol::page::ZERO_PAGE;

    use super::*;

    fn insert_version(history: &mut History, number: PageNumber, first_lsn: u64, last_lsn: u64) {
        let lsns = Lsn(first_lsn)..=Lsn(last_lsn);
        history.insert(number, lsns, StampedPage::copy_from(&ZERO_PAGE), None);
    }

    #[test]
    fn short_transactions_evict_no_version_of_a_long_one() {
        let mut history = History::new(16);
        history.add_snapshot(Lsn(1));
        insert_version(&mut history, 7, 1, 1);
        for lsn in 2..100 {
            history.add_snapshot(Lsn(lsn));
            insert_version(&mut history, 7, lsn, lsn);
            history.remove_snapshot(Lsn(lsn));
        }
        assert!(history.mark_used(7, Lsn(1)));
        history.remove_snapshot(Lsn(1));
        assert_eq!(history.get_version_count(), 0);
    }

    #[test]
    fn used_version_outlasts_unused_ones() {
        let mut history = History::new(16);
        history.add_snapshot(Lsn(1));
        for number in 1..100 {
            insert_version(&mut history, number, 1, number.into());
            assert!(history.mark_used(1, Lsn(1)) && history.get_version_count() <= 16);
        }
        assert!(!history.mark_used(2, Lsn(1)));
    }
}
