//! One statement's use of sequences, through all of its attempts.

use std::cell::Cell;
use std::rc::Weak;

use serde::{Deserialize, Serialize};
use tenure_protocol::{Lsn, SessionId, SqlError};
use tenure_sql::schema::Namespace;
use tenure_transaction::LockPosition;

use super::counter::Counter;
use super::read_order::ReadOrder;
use super::redefinition::StoredTables;
use super::rowids::find_free_rowid;
use super::state::{CurrentValues, SequenceId, Sequences};
use super::usage::Usage;
use crate::task::with_current_task;

/// See [`is_sentinel_id`].
const MIN_SENTINEL_DISTANCE: i64 = 10_000;

/// A sequence's row of `sqlite_sequence`, as a statement sees it.
#[derive(Clone, Copy)]
pub struct SequenceRow<'a> {
    pub namespace: Namespace,
    pub table: &'a str,
    /// 0 if the row is missing.
    pub stored_value: i64,
}

struct SequenceUse {
    id: SequenceId,
    usage: Usage,
    /// The `currval` that the attempt has set.
    current_value: Option<i64>,
}

/// The values that a suspended statement could not return to their counters. It takes them again when it resumes.
#[derive(Clone, Serialize, Deserialize)]
pub struct SuspendedValues {
    usages: Vec<(SequenceId, Usage)>,
    has_value_under_lock: bool,
}

pub struct StatementSequences {
    pub session: SessionId,
    /// The snapshot LSN of the running attempt.
    pub snapshot_lsn: Lsn,
    /// The attempt may redefine their sequences, so SQLite generates their ids from `sqlite_sequence`.
    pub redefined_namespaces: &'static [Namespace],
    /// The tables at the start of the running redefinition, or when its changes were last recorded.
    pub recorded_tables: Weak<Cell<Vec<(Namespace, StoredTables)>>>,
    /// A value that it has taken or assigned may be above the logged mark.
    pub has_unlogged_value: bool,
    pub read_order: ReadOrder,
    /// The position of the session's locks when the attempt last took a new value.
    pub lock_position: Option<LockPosition>,
    /// An undone attempt has taken a value after a lock, which may be meant to order the values.
    pub has_value_under_lock: bool,
    /// It has given up the locks of an undone attempt.
    pub has_lost_locks: bool,
    /// The counter whose pending replacement has stopped the attempt.
    pub awaited_counter: Option<String>,
    uses: Vec<SequenceUse>,
    last_sequence: Option<SequenceId>,
}

/// Returns whether `id` is far above `counter_value` and near the maximum of an integer type. A sequence that
/// continued there would be exhausted, even if the row is rolled back.
fn is_sentinel_id(id: i64, counter_value: i64) -> bool {
    let is_near = |max_id: i64| (max_id - max_id / 16..=max_id).contains(&id);
    id.saturating_sub(counter_value) > MIN_SENTINEL_DISTANCE
        && [i16::MAX.into(), i32::MAX.into(), i64::MAX]
            .into_iter()
            .any(is_near)
}

impl SequenceRow<'_> {
    fn get_id(&self, counter: &Counter) -> SequenceId {
        SequenceId {
            is_temp: self.namespace == Namespace::Temp,
            counter_id: counter.id,
        }
    }
}

impl StatementSequences {
    pub fn new(session: SessionId) -> Self {
        Self {
            session,
            snapshot_lsn: Lsn::ZERO,
            redefined_namespaces: &[],
            recorded_tables: Weak::new(),
            has_unlogged_value: false,
            read_order: ReadOrder::default(),
            lock_position: None,
            has_value_under_lock: false,
            has_lost_locks: false,
            awaited_counter: None,
            uses: Vec::new(),
            last_sequence: None,
        }
    }

    /// Returns the next value that is above `largest_id` and not `is_taken`, or `None` past `max_value`. A value
    /// can be below `largest_id` if that is a sentinel, or if an undone attempt had taken the value.
    pub fn take_value(
        &mut self,
        sequences: &mut Sequences,
        row: SequenceRow<'_>,
        (largest_id, max_value): (i64, i64),
        is_taken: impl Fn(i64) -> bool,
    ) -> Option<i64> {
        self.take_value_with_step(sequences, row, (largest_id, max_value), 1, is_taken)
    }

    /// Like [`Self::take_value`], but the value is `step` above the last one, unless that is 0.
    pub fn take_value_with_step(
        &mut self,
        sequences: &mut Sequences,
        row: SequenceRow<'_>,
        (largest_id, max_value): (i64, i64),
        step: i64,
        is_taken: impl Fn(i64) -> bool,
    ) -> Option<i64> {
        let (changes, counters) = sequences.get_changes(self.session, row.namespace);
        let mut counter = changes.load_counter(counters, row.table, row.stored_value);
        let (session, mut lock_position) = (self.session, self.lock_position);
        let can_be_overtaken = self.has_lost_locks && self.has_value_under_lock;
        let sequence_use = self.get_use(row, &counter);
        if can_be_overtaken {
            sequence_use.usage.discard_overtaken_values(counter.value);
        }
        let value = match sequence_use
            .usage
            .reuse_value()
            .filter(|value| !is_taken(*value))
        {
            Some(value) => value,
            None => {
                let ids = [largest_id, changes.get_last_id(row.table, &counter)].into_iter();
                let last_id = ids
                    .filter(|id| !is_sentinel_id(*id, counter.value))
                    .fold(counter.value, i64::max);
                let value = Some(find_free_rowid(
                    last_id.checked_add(if last_id == 0 { 1 } else { step })?,
                    is_taken,
                ))
                .filter(|it| *it <= max_value)?;
                counter.advance_to(value);
                // A writer that continued at a mark between two steps would give other values.
                if step > 1 {
                    counter.discard_mark();
                }
                changes.update_counter(counters, row.table, counter);
                lock_position = with_current_task(|it| it.context.locks.get_position(session));
                value
            }
        };
        sequence_use.usage.skipped_count = step - 1;
        sequence_use.usage.record_value(value);
        sequence_use.current_value = Some(value);
        self.last_sequence = Some(sequence_use.id);
        self.lock_position = lock_position;
        self.read_order.record_value(row.table);
        self.has_unlogged_value |= row.namespace == Namespace::Main && !counter.is_logged();
        Some(value)
    }

    /// Precedes a call of `currval` for `row`, or else of `lastval`.
    pub fn check_read(
        &mut self,
        sequences: &mut Sequences,
        row: Option<SequenceRow<'_>>,
    ) -> Result<(), SqlError> {
        let has_own_value = row.map_or(self.last_sequence.is_some(), |row| {
            let (changes, counters) = sequences.get_changes(self.session, row.namespace);
            let id = row.get_id(&changes.load_counter(counters, row.table, row.stored_value));
            self.uses
                .iter()
                .any(|it| it.id == id && it.current_value.is_some())
        });
        (self.read_order).check_read(row.map(|it| it.table), !has_own_value)
    }

    pub fn has_counter(&self, sequences: &mut Sequences, row: SequenceRow<'_>) -> bool {
        let (changes, counters) = sequences.get_changes(self.session, row.namespace);
        changes.find_counter(counters, row.table).is_some()
    }

    /// Implements `setval`. Without `is_called`, the counter becomes `value - 1`.
    pub fn assign_value(
        &mut self,
        sequences: &mut Sequences,
        row: SequenceRow<'_>,
        value: i64,
        is_called: bool,
    ) {
        let (changes, counters) = sequences.get_changes(self.session, row.namespace);
        let mut counter = changes.load_counter(counters, row.table, row.stored_value);
        let (sequence_use, last_value) =
            (self.get_use(row, &counter), value - i64::from(!is_called));
        if is_called {
            sequence_use.current_value = Some(value);
        }
        if !sequence_use
            .usage
            .record_assignment(last_value, counter.value)
        {
            counter.assign_value(counters.create_version(), last_value);
            counter.assignment = Some((last_value, is_called));
            sequence_use.usage.counter_version = counter.version;
            changes.update_counter(counters, row.table, counter);
            self.has_unlogged_value |= row.namespace == Namespace::Main;
        }
    }

    /// Returns the count that an undone attempt has replaced with `setval`, from which the next one computes the same argument.
    pub fn find_replaced_count(
        &self,
        sequences: &mut Sequences,
        namespace: Namespace,
        table: &str,
    ) -> Option<i64> {
        let (changes, counters) = sequences.get_changes(self.session, namespace);
        let (counter, is_temp) = (
            changes.find_counter(counters, table)?,
            namespace == Namespace::Temp,
        );
        let id = SequenceId {
            is_temp,
            counter_id: counter.id,
        };
        let usage = &self.uses.iter().find(|it| it.id == id)?.usage;
        usage
            .find_replaced_value()
            .filter(|_| usage.counter_version == counter.version)
    }

    /// Replaces the `currval` of a sequence whose values differ from its counter's.
    pub fn set_current_value(
        &mut self,
        sequences: &mut Sequences,
        row: SequenceRow<'_>,
        value: i64,
    ) {
        let (changes, counters) = sequences.get_changes(self.session, row.namespace);
        let counter = changes.load_counter(counters, row.table, row.stored_value);
        self.get_use(row, &counter).current_value = Some(value);
    }

    /// Follows the insert of a row with `id`, whether or not that was generated.
    pub fn record_id(&self, sequences: &mut Sequences, row: SequenceRow<'_>, id: i64) {
        let (changes, counters) = sequences.get_changes(self.session, row.namespace);
        let counter = changes.load_counter(counters, row.table, row.stored_value);
        changes.record_explicit_id(row.table, &counter, id);
    }

    /// Implements `currval`, or `lastval` without `row`. `use_count` is that of the session's state.
    pub fn find_current_value(
        &self,
        sequences: &mut Sequences,
        row: Option<SequenceRow<'_>>,
        use_count: u32,
    ) -> Option<i64> {
        let id = row.map(|row| {
            let (changes, counters) = sequences.get_changes(self.session, row.namespace);
            row.get_id(&changes.load_counter(counters, row.table, row.stored_value))
        });
        let earlier =
            (sequences.current_values.get(&self.session)).filter(|it| it.use_count == use_count);
        let id = (id.or(self.last_sequence)).or_else(|| earlier?.last_sequence)?;
        let own_value = self
            .uses
            .iter()
            .find(|it| it.id == id)
            .and_then(|it| it.current_value);
        let value = own_value.or_else(|| earlier?.values.get(&id).copied());
        let (changes, counters) = sequences.get_changes(self.session, id.get_namespace());
        value.filter(|_| row.is_some() || changes.has_counter_id(counters, id.counter_id))
    }

    /// Clears `has_unlogged_value` if the log now has a mark above each value that the attempt has taken, and returns it.
    pub fn refresh_unlogged_state(&mut self, sequences: &mut Sequences) -> bool {
        let is_unlogged = |it: &SequenceUse| {
            (sequences.counters).is_value_unlogged(it.usage.counter_version, it.current_value)
        };
        self.has_unlogged_value = self.has_unlogged_value && self.uses.iter().any(is_unlogged);
        self.has_unlogged_value
    }

    pub fn undo_attempt(&mut self) {
        self.read_order = ReadOrder::default();
        self.last_sequence = None;
        for sequence_use in &mut self.uses {
            sequence_use.usage.undo_attempt();
            sequence_use.current_value = None;
        }
    }

    /// Ends a statement that has shown nothing and will be sent again. Its values return to their counters,
    /// unless another statement has taken later ones. The result has those others.
    pub fn release_values(self, sequences: &mut Sequences) -> Option<SuspendedValues> {
        let mut usages = Vec::new();
        for SequenceUse { id, mut usage, .. } in self.uses {
            let (changes, counters) = sequences.get_changes(self.session, id.get_namespace());
            let Some(counter) = changes.find_version(counters, usage.counter_version) else {
                continue;
            };
            usage.undo_attempt();
            if let Some(value) = usage.find_previous_value(counter.value) {
                counter.value = value;
                usage.discard_last_values();
            }
            // No other session takes values of a temp table.
            if !id.is_temp && usage.has_only_undone_values() {
                usages.push((id, usage));
            }
        }
        (!usages.is_empty()).then_some(SuspendedValues {
            usages,
            has_value_under_lock: self.has_value_under_lock,
        })
    }

    /// Returns the state of a statement whose first attempt reuses `values`.
    pub fn resume(session: SessionId, values: SuspendedValues) -> Self {
        let create_use = |(id, usage)| SequenceUse {
            id,
            usage,
            current_value: None,
        };
        Self {
            uses: values.usages.into_iter().map(create_use).collect(),
            has_value_under_lock: values.has_value_under_lock,
            // A deadlock may have released them while it was suspended.
            has_lost_locks: true,
            ..Self::new(session)
        }
    }

    /// Ends any other statement, once its values are logged. Takes and returns the session's `sequence_use_count`.
    pub fn keep_current_values(self, sequences: &mut Sequences, use_count: u32) -> u32 {
        if self.uses.is_empty() {
            return use_count;
        }
        let current = sequences.current_values.entry(self.session).or_default();
        if current.use_count != use_count {
            *current = CurrentValues::default();
        }
        (current.values).extend(
            self.uses
                .iter()
                .filter_map(|it| Some((it.id, it.current_value?))),
        );
        current.evict_oldest_values();
        current.last_sequence = self.last_sequence.or(current.last_sequence);
        current.use_count = use_count.wrapping_add(1);
        current.use_count
    }

    /// Leaves `currval` undefined for each sequence from which the attempt has taken a value.
    pub fn forget_current_values(&mut self, sequences: &mut Sequences) {
        for sequence_use in self.uses.iter_mut() {
            if sequence_use.current_value.take().is_some()
                && let Some(current) = sequences.current_values.get_mut(&self.session)
            {
                current.values.remove(&sequence_use.id);
            }
        }
    }

    fn get_use(&mut self, row: SequenceRow<'_>, counter: &Counter) -> &mut SequenceUse {
        let id = row.get_id(counter);
        let index = self
            .uses
            .iter()
            .position(|it| it.id == id)
            .unwrap_or_else(|| {
                self.uses.push(SequenceUse {
                    id,
                    usage: Usage::default(),
                    current_value: None,
                });
                self.uses.len() - 1
            });
        self.uses[index].usage.check_version(counter.version);
        &mut self.uses[index]
    }
}
