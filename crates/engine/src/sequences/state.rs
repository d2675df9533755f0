//! The sequences of one database and of its sessions, which a handoff moves as one value.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::page::PageNumber;
use tenure_protocol::version::FieldSince;
use tenure_protocol::{Lsn, SessionId};
use tenure_sql::schema::Namespace;

use super::changes::SequenceChanges;
use super::counters::{Counters, SequenceHighWaterMarks};
use super::statement::SuspendedValues;

/// For one session.
const MAX_CURRENT_VALUE_COUNT: usize = 10_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SequenceId {
    pub is_temp: bool,
    pub counter_id: u64,
}

impl SequenceId {
    pub fn get_namespace(self) -> Namespace {
        match self.is_temp {
            true => Namespace::Temp,
            false => Namespace::Main,
        }
    }
}

/// What `currval` and `lastval` return.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct CurrentValues {
    /// The session's `sequence_use_count` after the last change.
    pub use_count: u32,
    pub values: BTreeMap<SequenceId, i64>,
    /// The sequence that last gave the session a value.
    pub last_sequence: Option<SequenceId>,
}

impl CurrentValues {
    /// The values of dropped sequences stay, and most of those are of temp tables.
    pub fn evict_oldest_values(&mut self) {
        while self.values.len() > MAX_CURRENT_VALUE_COUNT {
            let first_temp_id = SequenceId {
                is_temp: true,
                counter_id: 0,
            };
            if self
                .values
                .extract_if(first_temp_id.., |_, _| true)
                .next()
                .is_none()
            {
                self.values.pop_first();
            }
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct TransactionChanges {
    main: SequenceChanges,
    temp: SequenceChanges,
}

/// The state of a transaction's changes at a savepoint or before a statement.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SequencePosition {
    main_length: usize,
    temp_length: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sequences {
    pub counters: Counters,
    /// The last commit that took a name away from its counter.
    pub removal_lsn: Lsn,
    /// The last session that has redefined a sequence of the main database. Only one transaction at a time can.
    pub redefining_session: Option<SessionId>,
    /// Its running statement derives a counter from the value that another had at the statement's start.
    #[serde(skip)]
    pub is_converting: bool,
    /// The pages in which marks were logged since a transaction last started to write pages.
    pub mark_pages: BTreeSet<PageNumber>,
    temp_counters: FxHashMap<SessionId, Counters>,
    transactions: FxHashMap<SessionId, TransactionChanges>,
    pub(super) current_values: FxHashMap<SessionId, CurrentValues>,
    #[serde(with = "FieldSince::<7>")]
    suspended_values: FxHashMap<SessionId, SuspendedValues>,
}

impl Sequences {
    /// Returns the changes of the session's transaction, and the counters that they apply to.
    pub fn get_changes(
        &mut self,
        session: SessionId,
        namespace: Namespace,
    ) -> (&mut SequenceChanges, &mut Counters) {
        let changes = self.transactions.entry(session).or_default();
        match namespace {
            Namespace::Main => (&mut changes.main, &mut self.counters),
            Namespace::Temp => (
                &mut changes.temp,
                self.temp_counters.entry(session).or_default(),
            ),
        }
    }

    /// Returns whether another transaction than that of `session` has an uncommitted replacement for the counter of
    /// `table`, which would give the values of the current one again.
    pub fn has_pending_replacement(&self, session: SessionId, table: &str) -> bool {
        (self.redefining_session.filter(|it| *it != session)).is_some_and(|session| {
            self.is_converting
                || (self.transactions.get(&session))
                    .is_some_and(|it| it.main.replaces_counter(table))
        })
    }

    /// Returns the count above which the transaction of `session` would continue, unless `table` has no counter yet.
    pub fn find_last_count(
        &self,
        session: Option<SessionId>,
        is_temp: bool,
        table: &str,
    ) -> Option<i64> {
        let transaction = session.and_then(|it| self.transactions.get(&it));
        let (changes, counters) = match is_temp {
            false => (transaction.map(|it| &it.main), &self.counters),
            true => (
                transaction.map(|it| &it.temp),
                self.temp_counters.get(&session?)?,
            ),
        };
        let counter = match changes {
            Some(changes) => changes.find_final_counter(counters, table),
            None => counters.find_counter(table),
        };
        counter.map(|it| it.value)
    }

    pub fn has_restarted_after(&self, table: &str, lsn: Lsn) -> bool {
        (self.counters.find_counter(table)).is_some_and(|it| it.restart_lsn > lsn)
    }

    /// Invalidates the positions after `last_savepoint`.
    pub fn save_position(
        &mut self,
        session: SessionId,
        last_savepoint: SequencePosition,
    ) -> SequencePosition {
        (self.transactions.get_mut(&session)).map_or_else(Default::default, |changes| {
            SequencePosition {
                main_length: changes.main.save_position(last_savepoint.main_length),
                temp_length: changes.temp.save_position(last_savepoint.temp_length),
            }
        })
    }

    /// Like [`Self::save_position`], and all earlier positions stay valid.
    pub fn save_nested_position(&mut self, session: SessionId) -> SequencePosition {
        self.save_position(
            session,
            SequencePosition {
                main_length: usize::MAX,
                temp_length: usize::MAX,
            },
        )
    }

    pub fn roll_back_to(&mut self, session: SessionId, position: SequencePosition) {
        if let Some(changes) = self.transactions.get_mut(&session) {
            changes.main.roll_back_to(position.main_length);
            changes.temp.roll_back_to(position.temp_length);
        }
    }

    /// Returns the marks that the commit of the buffers of `sessions` must store.
    pub fn list_commit_marks(&self, sessions: &[SessionId]) -> SequenceHighWaterMarks {
        let mut marks = self.counters.list_due_marks();
        for changes in sessions.iter().filter_map(|it| self.transactions.get(it)) {
            changes.main.add_due_marks(&self.counters, &mut marks);
        }
        marks
    }

    /// Follows the commit of the transactions of `sessions`, which has stored `marks` and left the head at `lsn`.
    pub fn confirm_commit(
        &mut self,
        sessions: &[SessionId],
        marks: SequenceHighWaterMarks,
        lsn: Lsn,
    ) {
        for session in sessions {
            let Some(changes) = self.transactions.remove(session) else {
                continue;
            };
            if changes.main.removes_counter() {
                self.removal_lsn = lsn;
            }
            changes.main.commit_to(&mut self.counters, lsn);
            if let Some(counters) = self.temp_counters.get_mut(session) {
                changes.temp.commit_to(counters, Lsn::ZERO);
            }
        }
        self.counters.confirm_marks(marks);
    }

    /// Discards the changes that the session has not committed.
    pub fn end_transaction(&mut self, session: SessionId) {
        self.transactions.remove(&session);
    }

    pub fn remove_temp_counters(&mut self, session: SessionId) {
        self.temp_counters.remove(&session);
    }

    pub fn remove_session(&mut self, session: SessionId) {
        self.end_transaction(session);
        self.remove_temp_counters(session);
        self.current_values.remove(&session);
        self.take_suspended_values(session);
    }

    pub fn keep_suspended_values(&mut self, session: SessionId, values: SuspendedValues) {
        self.suspended_values.insert(session, values);
    }

    pub fn take_suspended_values(&mut self, session: SessionId) -> Option<SuspendedValues> {
        (!self.suspended_values.is_empty()).then(|| self.suspended_values.remove(&session))?
    }

    /// Returns the state for the candidate of a handoff.
    pub fn export_state(&mut self) -> Self {
        let state = self.clone();
        // The candidate may show these values even if the handoff fails.
        self.counters.skip_to_marks();
        self.suspended_values.clear();
        state
    }
}
