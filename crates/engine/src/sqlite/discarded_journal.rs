//! The rollback journal of a `VACUUM`, which would be a copy of the database.
//!
//! That statement has no savepoint, and the rollback of a whole transaction needs no journal.

use std::cell::Cell;

use tenure_pages::File;
use tenure_protocol::{SqlError, SqlState};

#[derive(Default)]
pub(super) struct DiscardedJournal {
    size: Cell<u64>,
}

impl File for DiscardedJournal {
    fn read(&self, offset: u64, _target: &mut [u8]) -> Result<(), SqlError> {
        let message = format!("SQLite attempted to read offset {offset} of a discarded journal");
        Err(SqlError::new(SqlState::INTERNAL_ERROR, message))
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), SqlError> {
        self.size
            .update(|size| size.max(offset + data.len() as u64));
        Ok(())
    }

    fn truncate(&self, size: u64) {
        self.size.set(size);
    }

    fn get_size(&self) -> u64 {
        self.size.get()
    }

    fn is_spilled(&self) -> bool {
        true
    }
}
