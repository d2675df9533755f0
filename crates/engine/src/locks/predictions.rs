//! What a database has learned about which statements should lock their rows exclusively.
//!
//! A lookup by key is assumed to precede a write until it has been seen not to, and any other read the
//! other way around. The most recently changed counters outlast a stop, as *hints* that the page servers store.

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
/// Hints of another version are ignored. Raise it when their encoding or a fingerprint's meaning changes.
const HINTS_VERSION: u8 = 1;
/// These keep the hints within 4 KiB, the limit of a page server in cluster version 6.
const MAX_STORED_SCORE_COUNT: usize = 320;
const MAX_STORED_PENALTY_COUNT: usize = 32;

/// What a transaction has done before a read. One text is often used to load a row for its update, and
/// to look up another row afterwards.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadContext {
    NoWrite = 1,
    OnlyInserts,
    ChangedRow,
}

/// Identifies a statement regardless of its values, together with its context.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint(u64);

impl Fingerprint {
    /// Hashes the letters outside string literals, since many drivers put the values in the text.
    pub fn new(sql: &[u8], context: ReadContext) -> Self {
        let mut hasher = FxHasher::with_seed(context as usize);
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

#[derive(Serialize, Deserialize)]
struct Hints {
    version: u8,
    read_scores: Counters,
    penalties: Counters,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Predictions {
    read_scores: Counters,
    penalties: Counters,
    session_roles: FxHashMap<SessionId, SessionRole>,
    /// A counter has changed by more than the usual fluctuation since the last hints were taken.
    pub has_new_hints: bool,
}

impl Predictions {
    /// Also returns the bytes that follow those of [`Self::encode_hints`].
    pub fn from_hints(hints: &[u8]) -> (Self, &[u8]) {
        match postcard::take_from_bytes(hints) {
            Ok((
                Hints {
                    version: HINTS_VERSION,
                    read_scores,
                    penalties,
                },
                rest,
            )) => (
                Self {
                    read_scores,
                    penalties,
                    ..Self::default()
                },
                rest,
            ),
            _ => Default::default(),
        }
    }

    pub fn encode_hints(&self) -> Vec<u8> {
        let copy_newest = |counters: &Counters, max_count| {
            let newest = counters
                .iter()
                .skip(counters.len().saturating_sub(max_count));
            newest
                .map(|(statement, count)| (*statement, *count))
                .collect()
        };
        let hints = postcard::to_vec(&Hints {
            version: HINTS_VERSION,
            read_scores: copy_newest(&self.read_scores, MAX_STORED_SCORE_COUNT),
            penalties: copy_newest(&self.penalties, MAX_STORED_PENALTY_COUNT),
        });
        hints.expect("hints have a postcard encoding")
    }

    pub fn predicts_write(&self, read: Fingerprint, is_lookup: bool, session: SessionId) -> bool {
        self.read_scores
            .get(&read)
            .map_or(is_lookup, |score| *score > 0)
            && self.session_roles.get(&session) != Some(&SessionRole::Reading)
    }

    pub fn record_read(&mut self, read: Fingerprint, is_lookup: bool, is_followed_by_write: bool) {
        if !is_lookup && !is_followed_by_write && !self.read_scores.contains_key(&read) {
            return;
        }
        update_counter(&mut self.read_scores, read, |score| {
            let score = score.unwrap_or(INITIAL_SCORE);
            let new_score = match is_followed_by_write {
                true => score.saturating_add(SCORE_PER_WRITE).min(MAX_SCORE),
                false => score.saturating_sub(1),
            };
            let classify_score = |score| (score == 0, score > INITIAL_SCORE);
            self.has_new_hints |= classify_score(score) != classify_score(new_score);
            new_score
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

    pub fn penalize_statement(&mut self, statement: Fingerprint) {
        let add_penalty = |penalty: Option<u32>| {
            penalty
                .unwrap_or(0)
                .saturating_add(PENALTY_PER_CONFLICT)
                .min(MAX_PENALTY)
        };
        update_counter(&mut self.penalties, statement, add_penalty);
        self.has_new_hints = true;
    }

    pub fn is_penalized(&self, statement: Fingerprint) -> bool {
        self.penalties.contains_key(&statement)
    }

    /// Counts one execution of `statement`.
    pub fn reduce_penalty(&mut self, statement: Fingerprint) {
        match self.penalties.get_mut(&statement) {
            Some(penalty @ 2..) => *penalty -= 1,
            Some(_) => self.has_new_hints = self.penalties.remove(&statement).is_some(),
            None => {}
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hints_keep_the_newest_counters_within_their_size_limit() {
        let mut predictions = Predictions::default();
        for statement in (u64::MAX - 2000..=u64::MAX).map(Fingerprint) {
            predictions.record_read(statement, true, true);
            predictions.penalties.insert(statement, MAX_PENALTY);
        }
        let (hints, newest) = (predictions.encode_hints(), Fingerprint(u64::MAX));
        assert!(hints.len() <= 4096);
        let (restored, _) = Predictions::from_hints(&hints);
        assert_eq!(
            restored.read_scores[&newest],
            INITIAL_SCORE + SCORE_PER_WRITE
        );
        assert_eq!(restored.penalties[&newest], MAX_PENALTY);
        predictions.record_read(newest, true, false);
        for invalid_hints in [&[][..], &hints[..100], &[&[2], &hints[1..]].concat()] {
            assert!(
                Predictions::from_hints(invalid_hints)
                    .0
                    .read_scores
                    .is_empty()
            );
        }
    }
}
