//! The savepoints that the client knows of. They outlive the writer's if the transaction is lost.

use smol_str::SmolStr;
use tenure_protocol::statement::Step;
use tenure_protocol::{SqlError, SqlState};

use crate::limits::MemoryCharge;

/// Covers a name of 63 bytes here and in `Session::portal_savepoints`, with the lists' spare capacity.
const SAVEPOINT_SIZE: usize = 256;

pub(super) struct Savepoints {
    pub names: Vec<SmolStr>,
    charge: MemoryCharge,
}

impl Savepoints {
    pub fn new(names: Vec<SmolStr>, charge: MemoryCharge) -> Self {
        Self { names, charge }
    }

    /// Charges for the savepoints and for `pending_count` more.
    pub fn reserve_memory(&mut self, pending_count: usize) -> Result<(), SqlError> {
        (self.charge).resize_beyond_allowance((self.names.len() + pending_count) * SAVEPOINT_SIZE)
    }

    pub fn clear(&mut self) {
        self.names = Vec::new();
        self.charge.shrink_to(0);
    }

    /// Fails if `step` names a savepoint that does not exist.
    pub fn check_step(&self, step: &Step) -> Result<(), SqlError> {
        match step {
            Step::ReleaseSavepoint(name) | Step::RollbackToSavepoint(name)
                if self.find_index(name).is_none() =>
            {
                let message = format!("savepoint \"{name}\" does not exist");
                Err(SqlError::new(
                    SqlState::INVALID_SAVEPOINT_SPECIFICATION,
                    message,
                ))
            }
            _ => Ok(()),
        }
    }

    /// Follows a step that has succeeded.
    pub fn apply_step(&mut self, step: &Step) {
        match step {
            Step::Savepoint(name) => self.names.push(name.into()),
            Step::ReleaseSavepoint(name) => self.names.truncate(self.find_index(name).unwrap_or(0)),
            Step::RollbackToSavepoint(name) => {
                (self.names).truncate(self.find_index(name).map_or(0, |index| index + 1));
            }
            _ => {}
        }
    }

    fn find_index(&self, name: &str) -> Option<usize> {
        self.names.iter().rposition(|other| other == name)
    }
}
