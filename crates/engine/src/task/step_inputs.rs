//! The time, the random values, the estimates of the plans and the decisions of the locking clauses of one step.
//!
//! A statement that restarts, and a portal that is opened again, get the same ones. They therefore choose
//! the rows whose locks and pages they have waited for.

use chacha20::ChaCha12Rng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use tenure_protocol::version::FieldSince;

use crate::row_state::clause_state::ClauseState;
use crate::statistics::PinnedEstimates;

/// A query that has read the clock more often cannot be opened again past that point.
const MAX_CLOCK_READING_COUNT: usize = 64 << 10;

/// What a query has read from the clock and from other sessions, which no snapshot fixes.
#[derive(Clone, Default)]
pub struct ExternalReads {
    clock_readings_us: Vec<i64>,
    last_reading_us: i64,
    /// It has read a list of sessions or locks, or more than `clock_readings_us` holds.
    is_incomplete: bool,
    /// The next reading, while the query repeats the rows that it has produced.
    replay_index: Option<usize>,
}

impl ExternalReads {
    /// Returns `now_us`, or else the reading of the first run. The readings increase strictly, which orders `uuidv7`.
    pub fn read_clock(&mut self, now_us: i64) -> i64 {
        let now_us = now_us.max(self.last_reading_us + 1);
        if let Some(index) = &mut self.replay_index
            && let Some(reading_us) = self.clock_readings_us.get(*index)
        {
            *index += 1;
            return *reading_us;
        } else if self.replay_index.is_some()
            || self.clock_readings_us.len() == MAX_CLOCK_READING_COUNT
        {
            self.is_incomplete = true;
        } else {
            self.clock_readings_us.push(now_us);
        }
        self.last_reading_us = now_us;
        now_us
    }

    pub fn record_session_read(&mut self) {
        self.is_incomplete = true;
    }

    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    pub fn is_empty(&self) -> bool {
        !self.is_incomplete && self.clock_readings_us.is_empty()
    }

    pub fn get_size(&self) -> usize {
        self.clock_readings_us.capacity() * size_of::<i64>()
    }

    pub fn start_replay(&mut self) {
        (self.replay_index, self.is_incomplete) = (Some(0), false);
    }

    /// Returns whether all reads since [`Self::start_replay`] had their first results. It discards the later readings.
    pub fn finish_replay(&mut self) -> bool {
        if let Some(index) = self.replay_index.take() {
            self.clock_readings_us.truncate(index);
        }
        !self.is_incomplete
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct StepInputs {
    /// A Unix time.
    pub time_us: Option<u64>,
    /// Present for a statement with a locking clause.
    pub clause_state: Option<Box<ClauseState>>,
    /// Running the step again sets it again.
    #[serde(skip)]
    pub has_read_setting: bool,
    /// A portal that needs them postpones a handoff.
    #[serde(skip)]
    pub external_reads: ExternalReads,
    random_seed: Option<[u8; 32]>,
    /// A named algorithm, which gives the same values in every build.
    #[serde(skip)]
    generator: Option<Box<ChaCha12Rng>>,
    #[serde(with = "FieldSince::<7>")]
    pub estimates: PinnedEstimates,
}

impl StepInputs {
    pub fn fill_random(&mut self, target: &mut [u8]) {
        let seed = *self.random_seed.get_or_insert_with(rand::random);
        (self.generator)
            .get_or_insert_with(|| Box::new(ChaCha12Rng::from_seed(seed)))
            .fill_bytes(target);
    }

    /// Returns whether another run with only the same `time_us` would have the same inputs.
    pub fn is_repeatable(&self) -> bool {
        self.random_seed.is_none() && self.external_reads.is_empty()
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
            external_reads: self.external_reads.clone(),
            generator: None,
            estimates: self.estimates.clone(),
            ..*self
        }
    }
}
