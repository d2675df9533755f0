//! Upper bounds on when pages were last written.
//!
//! A miss tells the page server how far its ingest must be, and a conflict check asks whether a page
//! changed after a snapshot. A bound that is too high is safe for both: it costs a wait or a retry.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::Lsn;
use tenure_protocol::page::PageNumber;

/// At this size the older half of the entries is folded into the floor.
const MAX_ENTRY_COUNT: usize = 14_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct LastWrittenLsns {
    /// Only LSNs above `floor`.
    entries: FxHashMap<PageNumber, Lsn>,
    floor: Lsn,
}

impl LastWrittenLsns {
    pub fn new(floor: Lsn) -> Self {
        Self {
            entries: FxHashMap::default(),
            floor,
        }
    }

    pub fn get_floor(&self) -> Lsn {
        self.floor
    }

    pub fn get(&self, number: PageNumber) -> Lsn {
        self.entries.get(&number).copied().unwrap_or(self.floor)
    }

    /// Forgets all writes, none of which is after `floor`.
    pub fn reset(&mut self, floor: Lsn) {
        self.floor = floor;
        if !self.entries.is_empty() {
            self.entries = FxHashMap::default();
        }
    }

    /// Lowers the floor to that of `older`, which has the writes through `older_lsn`.
    pub fn add_older_writes(&mut self, mut older: Self, older_lsn: Lsn) {
        if older.floor < self.floor && self.floor <= older_lsn {
            for (&number, &lsn) in &self.entries {
                older.insert(number, lsn);
            }
            *self = older;
        }
    }

    pub fn insert(&mut self, number: PageNumber, lsn: Lsn) {
        if lsn <= self.floor {
            return;
        }
        self.entries.insert(number, lsn);
        if self.entries.len() >= MAX_ENTRY_COUNT {
            let mut lsns: Vec<Lsn> = self.entries.values().copied().collect();
            let median = *lsns.select_nth_unstable(MAX_ENTRY_COUNT / 2).1;
            self.floor = median;
            self.entries = self
                .entries
                .drain()
                .filter(|(_, lsn)| *lsn > median)
                .collect();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_stay_valid_and_recent_ones_stay_exact() {
        let mut lsns = LastWrittenLsns::new(Lsn::ZERO);
        for number in 1..=100_000 {
            lsns.insert(number, Lsn(number.into()));
            assert!(lsns.entries.len() < MAX_ENTRY_COUNT);
        }
        assert!((1..=100_000).all(|number| lsns.get(number) >= Lsn(number.into())));
        assert!((95_000..=100_000).all(|number| lsns.get(number) == Lsn(number.into())));
    }
}
