//! What a database has learned about which statements should lock their rows exclusively.
//!
//! A read is assumed to precede a write until it has been seen not to. So a writer that has just
//! woken, and knows nothing, makes some readers wait but no transaction fail.

use std::hash::Hasher;

use hashlink::LinkedHashMap;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHasher};
use serde::{Deserialize, Serialize};
use tenure_protocol::SessionId;

const MAX_STATEMENT_COUNT: usize = 1024;
/// A read locks while its score is positive. It gains this much when its transaction writes the row,
/// and loses 1 when it does not, because an abort costs far more than a wait.
const SCORE_PER_WRITE: u32 = 16;
const INITIAL_SCORE: u32 = 4;
const MAX_SCORE: u32 = 64;
/// After each conflict, a statement locks its rows this many times. So however hot its rows are, about one
/// execution in this many can fail.
const PENALTY_PER_CONFLICT: u32 = 100;
const MAX_PENALTY: u32 = 100_000;

/// What a transaction has done before a read. One text is often used to load a row for its update, and
/// to look up another row afterwards.
#[derive(Clone, Copy)]
pub enum ReadContext {
    NoWrite = 1,
    OnlyInserts,
    ChangedRow,
}

/// Identifies a statement regardless of its values, and for a read also its context.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint(u64);

impl Fingerprint {
    /// Hashes the letters outside string literals, since many drivers put the values in the text.
    pub fn new(sql: &[u8], context: Option<ReadContext>) -> Self {
        let mut hasher = FxHasher::with_seed(context.map_or(0, |context| context as usize));
        let unquoted = sql.split(|byte| *byte == b'\'').step_by(2).flatten();
        for letter in unquoted.filter(|byte| byte.is_ascii_alphabetic()) {
            hasher.write_u8(*letter);
        }
        Self(hasher.finish())
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum SessionRole {
    /// It has held a predicted lock past its timeout, and none of its transactions has written.
    Reading,
    Writing,
}

/// From least to most recently changed.
type Counters = LinkedHashMap<Fingerprint, u32, FxBuildHasher>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Predictions {
    read_scores: Counters,
    penalties: Counters,
    session_roles: FxHashMap<SessionId, SessionRole>,
}

impl Predictions {
    pub fn predicts_write(&self, read: Fingerprint, session: SessionId) -> bool {
        self.read_scores.get(&read) != Some(&0)
            && self.session_roles.get(&session) != Some(&SessionRole::Reading)
    }

    pub fn record_read(&mut self, read: Fingerprint, is_followed_by_write: bool) {
        update_counter(&mut self.read_scores, read, |score| {
            let score = score.unwrap_or(INITIAL_SCORE);
            match is_followed_by_write {
                true => (score + SCORE_PER_WRITE).min(MAX_SCORE),
                false => score.saturating_sub(1),
            }
        });
    }

    pub fn mark_reading_session(&mut self, session: SessionId) {
        self.session_roles
            .entry(session)
            .or_insert(SessionRole::Reading);
    }

    pub fn mark_writing_session(&mut self, session: SessionId) {
        self.session_roles.insert(session, SessionRole::Writing);
    }

    pub fn remove_session(&mut self, session: SessionId) {
        self.session_roles.remove(&session);
    }

    pub fn penalize_statement(&mut self, sql: &[u8]) {
        let add_penalty =
            |penalty: Option<u32>| (penalty.unwrap_or(0) + PENALTY_PER_CONFLICT).min(MAX_PENALTY);
        let statement = Fingerprint::new(sql, None);
        update_counter(&mut self.penalties, statement, add_penalty);
    }

    /// Returns whether this execution of `sql` must lock its rows, and counts it if so.
    pub fn consume_penalty(&mut self, sql: &[u8]) -> bool {
        if self.penalties.is_empty() {
            return false;
        }
        let statement = Fingerprint::new(sql, None);
        let Some(penalty) = self.penalties.get_mut(&statement) else {
            return false;
        };
        *penalty = penalty.saturating_sub(1);
        if *penalty == 0 {
            self.penalties.remove(&statement);
        }
        true
    }
}

fn update_counter(
    counters: &mut Counters,
    statement: Fingerprint,
    update: impl FnOnce(Option<u32>) -> u32,
) {
    counters.insert(statement, update(counters.get(&statement).copied()));
    if counters.len() > MAX_STATEMENT_COUNT {
        counters.pop_front();
    }
}
