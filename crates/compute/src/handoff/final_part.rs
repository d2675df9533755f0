//! Installs the open transactions while the acceptors sync the candidate's votes.
//!
//! The turn after the final state requests the votes. The installation precedes the next turn, which is
//! the first that can count one, and any use of the engine. So the state machine cannot tell the difference,
//! except that a failure is that of a candidate which is lost during its election.

use std::cell::Cell;

use bytes::Bytes;

use crate::writer_handle::WriterHandle;

/// A larger part may exceed the candidate's memory. It is installed first, so that a refusal needs no new term.
pub const MAX_POSTPONED_SIZE: usize = 256 << 10;

#[derive(Default)]
pub struct PostponedPart {
    part: Cell<Option<Bytes>>,
    stage: Cell<Stage>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Absent,
    Received,
    VotesRequested,
}

impl PostponedPart {
    pub fn set_part(&self, part: Bytes) {
        self.part.set(Some(part));
        self.stage.set(Stage::Received);
    }

    /// Precedes each turn. Returns whether another is needed once the connections have been written.
    pub fn start_turn(&self, writer: &WriterHandle) -> bool {
        match self.stage.get() {
            Stage::Received => self.stage.set(Stage::VotesRequested),
            Stage::Absent | Stage::VotesRequested => self.install_part(writer),
        }
        self.stage.get() == Stage::VotesRequested
    }

    pub fn install_part(&self, writer: &WriterHandle) {
        if self.stage.take() != Stage::Absent
            && let Some((part, engine)) = self.part.take().zip(writer.get_engine())
            && let Err(error) = engine.install_transactions(&part)
        {
            writer.fail(error.to_string());
        }
    }
}
