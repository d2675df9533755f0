//! Counts a growing collection of events against the memory of the running task's database.

use tenure_protocol::SqlError;
use tenure_runtime::memory::{MIN_RESERVED_SIZE, Reservation};

use crate::task::with_current_task;

#[derive(Default)]
pub struct MemoryCharge {
    reserved_size: usize,
    reservation: Option<Reservation>,
}

impl MemoryCharge {
    /// Fails if the node has no room for the collection, which now has `size` bytes.
    pub fn grow_to(&mut self, size: usize) -> Result<(), SqlError> {
        if size < self.reserved_size + MIN_RESERVED_SIZE {
            return Ok(());
        }
        if self.reservation.is_none() {
            self.reservation =
                with_current_task(|task| Reservation::new(&task.context.memory_account, 0));
        }
        if let Some(reservation) = &mut self.reservation {
            reservation.check_growth(size - self.reserved_size)?;
            reservation.resize(size);
        }
        self.reserved_size = size;
        Ok(())
    }
}

/// A copy is charged when it next grows.
impl Clone for MemoryCharge {
    fn clone(&self) -> Self {
        Self::default()
    }
}
