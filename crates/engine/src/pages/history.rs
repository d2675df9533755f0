//! Open snapshots, and the superseded page versions that they may still read.
//!
//! The versions are only a cache: a snapshot that finds one missing fetches it at its own LSN. So a
//! transaction can stay open for any length of time within a fixed amount of memory.
//!
//! Most versions are visible only to transactions that end within milliseconds. A version therefore
//! starts in a short *young* queue, and joins the *old* one only if a snapshot can then still read it.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tenure_protocol::Lsn;
use tenure_protocol::page::PageNumber;

use super::stamped_page::StampedPage;
use crate::memory::free_memory;

/// A page and the last LSN at which a version of it was current.
type VersionKey = (PageNumber, Lsn);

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

struct StoredVersion {
    /// The first LSN at which `page` is known to be current.
    first_lsn: Lsn,
    page: StampedPage,
    /// It has been read since it joined the old queue, or last passed its front.
    is_used: Cell<bool>,
}

pub(super) struct History {
    /// The cache applies another writer's records, and may yet get that writer's snapshots. So young
    /// versions stay even if no snapshot can read them.
    pub is_following: bool,
    /// Each snapshot LSN with its number of readers, in ascending order.
    snapshots: VecDeque<(Lsn, usize)>,
    versions: BTreeMap<VersionKey, StoredVersion>,
    young_queue: VecDeque<VersionKey>,
    old_queue: VecDeque<VersionKey>,
    capacity: usize,
}

impl History {
    pub fn new(capacity: usize) -> Self {
        Self {
            is_following: false,
            snapshots: VecDeque::new(),
            versions: BTreeMap::new(),
            young_queue: VecDeque::new(),
            old_queue: VecDeque::new(),
            capacity,
        }
    }

    pub fn get_version_count(&self) -> usize {
        self.versions.len()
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
        let keys = self
            .old_queue
            .iter()
            .chain(&self.young_queue)
            .rev()
            .copied();
        (keys.take(max_count))
            .filter(|key| self.is_visible(&(self.versions[key].first_lsn..=key.1)))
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
        if self.is_following || self.versions.is_empty() {
            return;
        }
        let Some(oldest_lsn) = self.get_oldest_snapshot_lsn() else {
            return self.discard_versions();
        };
        for queue in [&mut self.young_queue, &mut self.old_queue] {
            let pop_expired = || queue.pop_front_if(|(_, last_lsn)| *last_lsn < oldest_lsn);
            for key in std::iter::from_fn(pop_expired).take(MAX_REMOVAL_COUNT) {
                self.versions.remove(&key);
            }
        }
    }

    pub fn get(&self, number: PageNumber, lsn: Lsn) -> Option<&StampedPage> {
        let (_, version) = self.find_version(number, lsn)?;
        version.is_used.set(true);
        Some(&version.page)
    }

    pub fn copy_version(&self, number: PageNumber, lsn: Lsn) -> Option<PageVersion> {
        let (last_lsn, version) = self.find_version(number, lsn)?;
        let lsns = version.first_lsn..=last_lsn;
        self.is_visible(&lsns).then(|| PageVersion {
            number,
            lsns,
            data: Bytes::copy_from_slice(&*version.page),
        })
    }

    fn find_version(&self, number: PageNumber, lsn: Lsn) -> Option<(Lsn, &StoredVersion)> {
        let candidates = (number, lsn)..=(number, Lsn(u64::MAX));
        let ((_, last_lsn), version) = self.versions.range(candidates).next()?;
        (version.first_lsn <= lsn).then_some((*last_lsn, version))
    }

    /// Returns whether an open snapshot has one of `lsns`.
    fn is_visible(&self, lsns: &RangeInclusive<Lsn>) -> bool {
        let index = self
            .snapshots
            .partition_point(|(lsn, _)| lsn < lsns.start());
        self.snapshots
            .get(index)
            .is_some_and(|(lsn, _)| lsns.contains(lsn))
    }

    /// Keeps `page`, which was current at `lsns`, if a snapshot may read it.
    pub fn insert(&mut self, number: PageNumber, lsns: RangeInclusive<Lsn>, page: StampedPage) {
        if !self.is_following && !self.is_visible(&lsns) {
            return;
        }
        let key = (number, *lsns.end());
        let version = StoredVersion {
            first_lsn: *lsns.start(),
            page,
            is_used: Cell::new(false),
        };
        if self.versions.insert(key, version).is_none() {
            self.young_queue.push_back(key);
        }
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
        let version = &self.versions[&key];
        if (version.is_used.take() || !requires_use)
            && self.is_visible(&(version.first_lsn..=key.1))
        {
            self.old_queue.push_back(key);
        } else {
            self.versions.remove(&key);
        }
    }

    pub fn discard_versions(&mut self) {
        let version_count = self.versions.len();
        self.young_queue.clear();
        self.old_queue.clear();
        free_memory(std::mem::take(&mut self.versions), version_count);
    }

    /// Drops the oldest unused versions beyond `capacity`.
    pub fn set_capacity(&mut self, capacity: usize) {
        self.capacity = capacity;
        while self.versions.len() > capacity
            && let Some(key) = (self.old_queue.pop_front()).or_else(|| self.young_queue.pop_front())
        {
            self.requeue_or_remove(key, true);
        }
    }
}

#[cfg(test)]
mod tests {
    use tenure_protocol::page::ZERO_PAGE;

    use super::*;

    fn insert_version(history: &mut History, number: PageNumber, first_lsn: u64, last_lsn: u64) {
        let lsns = Lsn(first_lsn)..=Lsn(last_lsn);
        history.insert(number, lsns, StampedPage::copy_from(&ZERO_PAGE));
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
        assert!(history.get(7, Lsn(1)).is_some());
        history.remove_snapshot(Lsn(1));
        assert_eq!(history.get_version_count(), 0);
    }

    #[test]
    fn used_version_outlasts_unused_ones() {
        let mut history = History::new(16);
        history.add_snapshot(Lsn(1));
        for number in 1..100 {
            insert_version(&mut history, number, 1, number.into());
            assert!(history.get(1, Lsn(1)).is_some() && history.get_version_count() <= 16);
        }
        assert!(history.get(2, Lsn(1)).is_none());
    }
}
