//! The time, the random values and the decisions of the locking clauses of one step.
//!
//! A statement that restarts, and a portal that is opened again, get the same ones. They therefore choose
//! the rows whose locks and pages they have waited for.

use chacha20::ChaCha12Rng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::clause_state::ClauseState;

#[derive(Default, Serialize, Deserialize)]
pub struct StepInputs {
    /// A Unix time.
    pub time_us: Option<u64>,
    /// Present for a statement with a locking clause.
    pub clause_state: Option<Box<ClauseState>>,
    /// Running the step again sets it again.
    #[serde(skip)]
    pub has_read_setting: bool,
    random_seed: Option<[u8; 32]>,
    /// A named algorithm, which gives the same values in every build.
    #[serde(skip)]
    generator: Option<Box<ChaCha12Rng>>,
}

impl StepInputs {
    pub fn fill_random(&mut self, target: &mut [u8]) {
        let seed = *self.random_seed.get_or_insert_with(rand::random);
        (self.generator)
            .get_or_insert_with(|| Box::new(ChaCha12Rng::from_seed(seed)))
            .fill_bytes(target);
    }

    /// Makes the random values start again.
    pub fn rewind(&mut self) {
        self.generator = None;
    }
}

/// A clone is rewound.
impl Clone for StepInputs {
    fn clone(&self) -> Self {
        Self {
            clause_state: self.clause_state.clone(),
            generator: None,
            ..*self
        }
    }
}
