//! The keys that a cursor has passed in one direction.

use crate::{Direction, Key, KeyRange};

pub struct Scan {
    /// `None` is the end of the tree at which a scan in `direction` starts.
    pub origin: Option<Key>,
    pub direction: Direction,
}

impl Scan {
    /// Returns the keys with `prefix` that the scan has read, if there can be any. `last_key` is that of
    /// its current entry, or `None` if it has found no further one.
    pub fn finish(self, last_key: Option<Key>, prefix: &[u8]) -> Option<KeyRange> {
        let (start, mut end) = match self.direction {
            Direction::Forward => (self.origin, last_key.as_ref().map(Key::to_prefix_end)),
            Direction::Backward => (last_key, self.origin),
        };
        let mut start = start.unwrap_or_default();
        if !prefix.is_empty() {
            let limits = KeyRange::with_prefix(prefix);
            start = start.max(limits.start);
            end = end.into_iter().chain(limits.end).min();
        }
        (end.as_ref().is_none_or(|end| start < *end)).then_some(KeyRange { start, end })
    }
}
