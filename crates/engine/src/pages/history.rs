//! Open snapshots, and the superseded page versions that they may still read.
//!
//! The versions are only a cache: a snapshot that finds one missing fetches it at its own LSN. So a
//! transaction can stay open for any length of time within a fixed amount of memory.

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

/// Enough for the snapshots that a candidate first learns of at the freeze.
const MAX_UNCLAIMED_VERSION_COUNT: usize = 1024;

/// A superseded page as it is sent to a candidate.
#[derive(Serialize, Deserialize)]
pub struct PageVersion {
    pub number: PageNumber,
    pub lsns: RangeInclusive<Lsn>,
    pub data: Bytes,
}

pub(super) struct History {
    /// Each snapshot LSN with its number of readers, in ascending order.
    snapshots: VecDeque<(Lsn, usize)>,
    /// Each version's contents and the first LSN at which they are known to be current.
    versions: BTreeMap<VersionKey, (Lsn, StampedPage)>,
    insertion_order: VecDeque<VersionKey>,
    capacity: usize,
    /// The newest versions that a candidate has superseded, whether or not it has a snapshot of them.
    unclaimed_versions: VecDeque<(PageNumber, RangeInclusive<Lsn>, StampedPage)>,
}

impl History {
    pub fn new(capacity: usize) -> Self {
        Self {
            snapshots: VecDeque::new(),
            versions: BTreeMap::new(),
            insertion_order: VecDeque::new(),
            capacity,
            unclaimed_versions: VecDeque::new(),
        }
    }

    pub fn get_version_count(&self) -> usize {
        self.versions.len()
    }

    pub fn get_oldest_snapshot_lsn(&self) -> Option<Lsn> {
        self.snapshots.front().map(|(lsn, _)| *lsn)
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
        let oldest_lsn = self
            .snapshots
            .front()
            .map_or(Lsn(u64::MAX), |(lsn, _)| *lsn);
        while let Some(key) = self
            .insertion_order
            .pop_front_if(|(_, last)| *last < oldest_lsn)
        {
            self.versions.remove(&key);
        }
    }

    pub fn get(&self, number: PageNumber, lsn: Lsn) -> Option<&StampedPage> {
        self.find_version(number, lsn).map(|(_, page)| page)
    }

    pub fn copy_version(&self, number: PageNumber, lsn: Lsn) -> Option<PageVersion> {
        let (lsns, page) = self.find_version(number, lsn)?;
        let data = Bytes::copy_from_slice(&**page);
        Some(PageVersion { number, lsns, data })
    }

    fn find_version(
        &self,
        number: PageNumber,
        lsn: Lsn,
    ) -> Option<(RangeInclusive<Lsn>, &StampedPage)> {
        let candidates = (number, lsn)..=(number, Lsn(u64::MAX));
        let ((_, last_lsn), (first_lsn, page)) = self.versions.range(candidates).next()?;
        (*first_lsn <= lsn).then_some((*first_lsn..=*last_lsn, page))
    }

    /// Like [`Self::insert`], but also keeps `page` for a snapshot that opens soon.
    pub fn insert_unclaimed(
        &mut self,
        number: PageNumber,
        lsns: RangeInclusive<Lsn>,
        page: StampedPage,
    ) {
        if self.is_visible(&lsns) {
            return self.insert(number, lsns, page);
        }
        self.unclaimed_versions.push_back((number, lsns, page));
        self.limit_unclaimed_versions(self.capacity.min(MAX_UNCLAIMED_VERSION_COUNT));
    }

    pub fn limit_unclaimed_versions(&mut self, max_count: usize) {
        while self.unclaimed_versions.len() > max_count
            && let Some((number, lsns, page)) = self.unclaimed_versions.pop_front()
        {
            self.insert(number, lsns, page);
        }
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

    /// Keeps `page`, which was current at `lsns`, if an open snapshot can read it.
    pub fn insert(&mut self, number: PageNumber, lsns: RangeInclusive<Lsn>, page: StampedPage) {
        if !self.is_visible(&lsns) {
            return;
        }
        let key = (number, *lsns.end());
        if self.versions.insert(key, (*lsns.start(), page)).is_none() {
            self.insertion_order.push_back(key);
        }
        self.set_capacity(self.capacity);
    }

    pub fn discard_versions(&mut self) {
        let version_count = self.versions.len() + self.unclaimed_versions.len();
        let versions = std::mem::take(&mut self.versions);
        let unclaimed_versions = std::mem::take(&mut self.unclaimed_versions);
        self.insertion_order.clear();
        free_memory((versions, unclaimed_versions), version_count);
    }

    /// Drops the oldest versions beyond `capacity`.
    pub fn set_capacity(&mut self, capacity: usize) {
        self.capacity = capacity;
        while self.versions.len() > capacity
            && let Some(oldest_key) = self.insertion_order.pop_front()
        {
            self.versions.remove(&oldest_key);
        }
    }
}
