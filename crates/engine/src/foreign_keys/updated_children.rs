//! The rows with a `NOT VALID` key that a transaction has updated. As in PostgreSQL, their next update checks that key.

use std::hash::BuildHasher;

use hashlink::LinkedHashSet;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::errors::create_unsupported_error;

/// Further rows are not recorded.
const MAX_ROW_COUNT: usize = 1 << 16;
/// This entry means that the transaction has written rows which the set lacks. Every later update checks its key.
const INCOMPLETE_ENTRY: u64 = 0;
/// This entry means that such a check has run, so a violation may be one that PostgreSQL would not report.
const EXTRA_CHECK_ENTRY: u64 = 1;

/// The hashes of each key's signature and each row's identity, in the order of their first updates.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UpdatedChildren(LinkedHashSet<u64>);

impl UpdatedChildren {
    /// Returns whether the row may have been written before.
    pub fn record_update(&mut self, signature: &str, old_identity: &[u8], identity: &[u8]) -> bool {
        let [old_hash, hash] =
            [old_identity, identity].map(|it| FxBuildHasher.hash_one((signature, it)));
        let was_updated = self.0.contains(&old_hash);
        if self.0.len() < MAX_ROW_COUNT {
            self.0.get_or_insert(hash);
        }
        if was_updated || !self.0.contains(&INCOMPLETE_ENTRY) {
            return was_updated;
        }
        self.0.get_or_insert(EXTRA_CHECK_ENTRY);
        true
    }

    pub fn mark_incomplete(&mut self) {
        self.0.get_or_insert(INCOMPLETE_ENTRY);
    }

    /// A statement updates each row at most once, so the one that fills the set needs no further checks.
    pub fn start_statement(&mut self) {
        if self.0.len() >= MAX_ROW_COUNT {
            self.mark_incomplete();
        }
    }

    /// Returns the error that replaces a violation, if that may come from a check which PostgreSQL would omit.
    pub fn find_refusal(&self) -> Option<SqlError> {
        self.0.contains(&EXTRA_CHECK_ENTRY).then(|| {
            create_unsupported_error(
                "writing a row that violates a foreign key, in a transaction that has written a table before its NOT VALID key or has updated over 65,536 rows with one,",
                "Correct that row, or update it in another transaction.",
            )
        })
    }

    /// Applies [`Self::find_refusal`] to the `error` of a deferred check.
    pub fn convert_violation(&self, error: SqlError) -> SqlError {
        let is_violation = error.state == SqlState::FOREIGN_KEY_VIOLATION;
        (self.find_refusal().filter(|_| is_violation)).unwrap_or(error)
    }

    pub fn count_rows(&self) -> usize {
        self.0.len()
    }

    pub fn truncate(&mut self, row_count: usize) {
        while self.0.len() > row_count {
            self.0.pop_back();
        }
    }
}
