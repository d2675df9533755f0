//! The value and the mark of one sequence.

use serde::{Deserialize, Serialize};
use tenure_protocol::Lsn;

/// The loss of a writer skips at most this many values, as a crash of PostgreSQL does.
const MAX_BLOCK_SIZE: i64 = 32;
/// The block grows by one for this many values, so a sequence that is seldom used has no gaps.
const USES_PER_BLOCK_GROWTH: i64 = 4;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Counter {
    /// Identifies the sequence, also after a rename or a restart.
    pub id: u64,
    /// Changes with each restart and each `setval`.
    pub version: u64,
    /// The next value is above it.
    pub value: i64,
    /// The log has at least this mark. `None` while it has an unknown one, which must be replaced.
    pub mark: Option<i64>,
    use_count: i64,
    /// The value and the `is_called` that the last `setval` has left.
    pub assignment: Option<(i64, bool)>,
    /// The commit that has restarted or renamed it. An older snapshot may have other options, or another sequence, under its name.
    pub restart_lsn: Lsn,
}

/// What a row of `sqlite_sequence` must hold.
#[derive(Clone, Copy, Default)]
pub struct StoredValue {
    pub value: i64,
    /// If `None`, a row that already has `value` keeps its own, and any other gets true.
    pub is_called: Option<bool>,
}

impl Counter {
    pub fn new(version: u64, stored_value: i64) -> Self {
        let value = stored_value.max(0);
        Self {
            id: version,
            version,
            value,
            mark: Some(value),
            use_count: 0,
            assignment: None,
            restart_lsn: Lsn::ZERO,
        }
    }

    pub fn advance_to(&mut self, value: i64) {
        if value > self.value {
            (self.value, self.use_count) = (value, self.use_count + 1);
        }
    }

    pub fn assign_value(&mut self, version: u64, value: i64) {
        (self.version, self.value) = (version, value);
        self.discard_mark();
    }

    /// Makes the next mark equal to the value.
    pub fn discard_mark(&mut self) {
        (self.mark, self.use_count) = (None, 0);
    }

    /// `value` is the counter's own or its mark.
    pub fn to_stored_value(self, value: i64) -> StoredValue {
        let is_called = self.assignment.filter(|it| it.0 == value).map(|it| it.1);
        StoredValue { value, is_called }
    }

    pub fn is_logged(&self) -> bool {
        self.mark >= Some(self.value)
    }

    /// A mark is renewed after half of its block, so that commits log it before a statement has to.
    pub fn is_mark_due(&self) -> bool {
        self.mark < Some(self.value.saturating_add(self.get_block_size() / 2))
    }

    /// Returns the mark that a commit would leave.
    pub fn choose_mark(&self) -> i64 {
        (self.mark.filter(|_| !self.is_mark_due()))
            .unwrap_or(self.value.saturating_add(self.get_block_size()))
    }

    fn get_block_size(&self) -> i64 {
        (self.use_count / USES_PER_BLOCK_GROWTH).min(MAX_BLOCK_SIZE)
    }
}
