//! Chooses each step of a schedule from the state of its sessions.

use std::fmt;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use tenure_bench::Isolation;

use crate::server::{Outcomes, SESSION_COUNT, Status};
use crate::statements::{StatementKind, generate_statement};

/// After this many steps, the open transactions commit.
const STEP_COUNT: usize = 40;

#[derive(Clone, Debug)]
pub struct Step {
    pub session: usize,
    pub sql: String,
}

/// The steps so far, each with what followed it.
#[derive(Default)]
pub struct Transcript(pub Vec<(Step, Outcomes)>);

impl fmt::Display for Transcript {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (Step { session, sql }, outcomes) in &self.0 {
            writeln!(formatter, "{session}: {sql}\n     {outcomes:?}")?;
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Default)]
struct SessionState {
    is_in_transaction: bool,
    has_savepoint: bool,
    has_failed: bool,
    /// The kind of the statement that has not ended.
    pending_kind: Option<StatementKind>,
}

pub struct Generator<'a> {
    random: SmallRng,
    levels: &'a [Isolation],
    sessions: [SessionState; SESSION_COUNT],
    step_count: usize,
}

impl<'a> Generator<'a> {
    /// Each transaction has one of `levels`. The first is also that of autocommit statements.
    pub fn new(seed: u64, levels: &'a [Isolation]) -> Self {
        Self {
            random: SmallRng::seed_from_u64(seed),
            levels,
            sessions: Default::default(),
            step_count: 0,
        }
    }

    /// Returns `None` once every transaction has ended or waits.
    pub fn generate_step(&mut self) -> Option<Step> {
        self.step_count += 1;
        let is_ending = self.step_count > STEP_COUNT;
        let (session, mut state) = (self.sessions.into_iter().enumerate())
            .filter(|(_, state)| {
                state.pending_kind.is_none() && (state.is_in_transaction || !is_ending)
            })
            .choose(&mut self.random)?;
        let mut kind = StatementKind::Query;
        let sql = match (state.is_in_transaction, self.random.random_range(0..100)) {
            (false, ..75) => {
                state.is_in_transaction = true;
                let level = self.levels.choose(&mut self.random).unwrap();
                format!("BEGIN ISOLATION LEVEL {}", level.get_sql_name())
            }
            (true, percent) if state.has_savepoint && (state.has_failed || percent >= 90) => {
                state.has_failed = false;
                "ROLLBACK TO point".into()
            }
            (true, percent) if state.has_failed || is_ending || percent < 18 => {
                let is_rollback = std::mem::take(&mut state).has_failed || percent < 4;
                if is_rollback { "ROLLBACK" } else { "COMMIT" }.into()
            }
            (true, ..30) => {
                state.has_savepoint = true;
                "SAVEPOINT point".into()
            }
            _ => {
                kind = self.choose_kind(state.is_in_transaction);
                generate_statement(&mut self.random, kind, self.levels[0])
            }
        };
        state.pending_kind = Some(kind);
        self.sessions[session] = state;
        Some(Step { session, sql })
    }

    fn choose_kind(&mut self, is_in_transaction: bool) -> StatementKind {
        // Which rows a waiting multi-row write has already locked depends on the server.
        let has_unknown_locks = (self.sessions.iter())
            .any(|state| state.pending_kind == Some(StatementKind::MultiRowWrite));
        // The serial order is that of the `COMMIT` steps.
        let needs_block = self.levels[0] == Isolation::Serializable && !is_in_transaction;
        match self.random.random_range(0..10) {
            _ if has_unknown_locks || needs_block => StatementKind::Query,
            ..3 => StatementKind::Query,
            3..8 => StatementKind::RowWrite,
            _ => StatementKind::MultiRowWrite,
        }
    }

    pub fn record_outcomes(&mut self, outcomes: &Outcomes) {
        for (&session, status) in outcomes
            .iter()
            .filter(|(_, status)| **status != Status::Waiting)
        {
            let state = &mut self.sessions[session];
            state.pending_kind = None;
            state.has_failed |= state.is_in_transaction && matches!(status, Status::Failed(_));
        }
    }
}
