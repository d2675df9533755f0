//! The ids that a rollback must not free.
//!
//! The last id of an `AUTOINCREMENT` table is a row of `sqlite_sequence`, which is part of each
//! transaction. A table's *floor* is outside transactions: the largest id that a client may have seen
//! before its commit, or the value of an uncommitted `setval`. New ids are above both.
//!
//! A floor cannot lower a sequence. So after the rollback of a `setval` that did, the floor replaces the row.
//!
//! Floors move with a handoff, and are written to `sqlite_sequence` before a stop or a schema change. A
//! crash loses them, as PostgreSQL's can lose the values that no committed transaction has used.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tenure_protocol::{ClusterVersion, SessionId};
use tenure_sql::schema::parse_max_id;

use crate::locks::TableKey;
use crate::task::Task;

/// An earlier version cannot move a floor, and so could not rebuild a transaction that has used one.
pub const ID_FLOOR_VERSION: ClusterVersion = ClusterVersion(4);
pub const SEQUENCE_TABLE: &[u8] = b"sqlite_sequence";

/// See [`GeneratedIds::has_jump`].
pub const MAX_JUMP_SIZE: i64 = 10_000;

pub type FloorMap = BTreeMap<TableKey, i64>;
/// The tables whose floors replace their rows of `sqlite_sequence` after a rollback, each with the session
/// that called `setval`. That is `None` once its transaction has rolled back.
type AssignmentMap = BTreeMap<TableKey, Option<SessionId>>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct IdFloors {
    active: FloorMap,
    assignments: AssignmentMap,
    stored: Vec<StoredFloors>,
}

/// Floors that an exclusive transaction has written to `sqlite_sequence`, where it may lower them.
#[derive(Clone, Serialize, Deserialize)]
struct StoredFloors {
    session: SessionId,
    /// How many of the transaction's savepoints precede that write.
    savepoint_count: usize,
    floors: FloorMap,
    assignments: AssignmentMap,
    /// The schema change has given these names other sequences, whose floors must end with it.
    redefined_tables: Vec<TableKey>,
    /// Those of them that continue an earlier sequence.
    continued_sequences: Vec<ContinuedSequence>,
}

/// A sequence whose table has got another name or id type.
#[derive(Clone, Serialize, Deserialize)]
struct ContinuedSequence {
    old_table: TableKey,
    new_table: TableKey,
    /// A floor from here on would exhaust the old sequence.
    old_max_id: i64,
}

/// What tells whether a schema change has replaced a table's sequence.
pub struct SequenceState {
    /// The contents of `sqlite_sequence`, where a sequence has no row before its first id.
    pub values: FloorMap,
    /// The stored text of each table.
    pub definitions: BTreeMap<TableKey, String>,
}

impl SequenceState {
    /// Returns a table with a sequence whose name is not in `other`.
    fn find_missing_table(&self, other: &Self) -> Option<TableKey> {
        (self.definitions.keys().copied()).find(|table| {
            !other.definitions.contains_key(table) && self.get_max_id(table).is_some()
        })
    }

    fn get_max_id(&self, table: &TableKey) -> Option<i64> {
        parse_max_id(self.definitions.get(table)?)
    }
}

/// Yields the keys whose entries were added, changed or removed.
fn iter_changed_tables<'a, T: PartialEq>(
    old: &'a BTreeMap<TableKey, T>,
    new: &'a BTreeMap<TableKey, T>,
) -> impl Iterator<Item = &'a TableKey> {
    let changed_tables = new.keys().filter(|table| old.get(table) != new.get(table));
    changed_tables.chain(old.keys().filter(|table| !new.contains_key(table)))
}

/// The ids that a step or a transaction has generated for one table.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct GeneratedIds {
    /// The smallest id of a row that a replay may renumber, or else `i64::MAX`.
    pub first: i64,
    /// Or the value of a later `setval`.
    pub last: i64,
    /// A client may have seen them. In a step's footprint: `last` was assigned.
    pub is_shown: bool,
    /// An explicit id is far above the sequence. The ids after it are left out, since their floor could
    /// exhaust the sequence.
    pub has_jump: bool,
}

impl IdFloors {
    pub fn get_active_floors(&self) -> &FloorMap {
        &self.active
    }

    pub fn get_floor(&self, table: TableKey) -> i64 {
        self.active.get(&table).copied().unwrap_or(0)
    }

    pub fn set_floor(&mut self, table: TableKey, id: i64) {
        match id {
            1.. => self.active.insert(table, id),
            _ => self.active.remove(&table),
        };
    }

    pub fn raise_floor(&mut self, table: TableKey, id: i64) {
        if id > self.get_floor(table) {
            self.set_floor(table, id);
        }
    }

    /// Sets a floor that also replaces a larger value in `sqlite_sequence` if `session` rolls back.
    pub fn assign_floor(&mut self, table: TableKey, id: i64, session: SessionId) {
        self.set_floor(table, id);
        self.assignments.insert(table, Some(session));
    }

    /// Returns the floors that the open transaction of `session` has assigned, or for `None` those of
    /// transactions that have rolled back.
    pub fn list_assigned_floors(&self, session: Option<SessionId>) -> FloorMap {
        (self.assignments.iter())
            .filter(|(_, owner)| **owner == session)
            .map(|(table, _)| (*table, self.get_floor(*table)))
            .collect()
    }

    /// `session` has the same meaning as for [`Self::list_assigned_floors`].
    pub fn has_assignments(&self, session: Option<SessionId>) -> bool {
        self.assignments.values().any(|owner| *owner == session)
    }

    /// Keeps their floors.
    pub fn remove_assignments(&mut self, session: Option<SessionId>) {
        self.assignments.retain(|_, owner| *owner != session);
    }

    pub fn remove_floor(&mut self, table: TableKey) {
        self.active.remove(&table);
        self.assignments.remove(&table);
    }

    pub fn clear_floors(&mut self) {
        self.active.clear();
        self.assignments.clear();
    }

    pub fn has_active_floors(&self) -> bool {
        !self.active.is_empty() || !self.assignments.is_empty()
    }

    /// Follows the end of the transaction of `session`. After [`Self::confirm_stored`], it has no effect.
    pub fn roll_back_transaction(&mut self, session: SessionId) {
        self.restore_floors(session, 0);
        for owner in self.assignments.values_mut() {
            owner.take_if(|owner| *owner == session);
        }
    }

    /// Makes all floors inactive, unless `session` rolls back to before this call.
    pub fn mark_stored(&mut self, session: SessionId, savepoint_count: usize) {
        let floors = std::mem::take(&mut self.active);
        self.stored.push(StoredFloors {
            redefined_tables: Vec::new(),
            continued_sequences: Vec::new(),
            session,
            savepoint_count,
            floors,
            assignments: std::mem::take(&mut self.assignments),
        });
    }

    /// Activates what `session` stored while it had at least `savepoint_count` savepoints.
    pub fn restore_floors(&mut self, session: SessionId, savepoint_count: usize) {
        let is_undone =
            |it: &mut StoredFloors| it.session == session && it.savepoint_count >= savepoint_count;
        while let Some(mut stored) = self.stored.pop_if(is_undone) {
            let continued_floors =
                Vec::from_iter(stored.continued_sequences.iter().filter_map(|it| {
                    let floor = self.get_floor(it.new_table);
                    (floor < it.old_max_id).then_some((it.old_table, floor))
                }));
            let continued_assignments = Vec::from_iter(
                (stored.continued_sequences.iter())
                    .filter(|it| self.get_floor(it.new_table) < it.old_max_id)
                    .filter_map(|it| Some((it.old_table, *self.assignments.get(&it.new_table)?))),
            );
            for table in stored.redefined_tables {
                self.remove_floor(table);
            }
            self.assignments.extend(continued_assignments);
            (stored.floors).retain(|table, _| !self.assignments.contains_key(table));
            for (table, id) in stored.floors.into_iter().chain(continued_floors) {
                self.raise_floor(table, id);
            }
            for (table, owner) in stored.assignments {
                self.assignments.entry(table).or_insert(owner);
            }
        }
    }

    /// `session` has released all but its first `savepoint_count` savepoints.
    pub fn release_savepoints(&mut self, session: SessionId, savepoint_count: usize) {
        for stored in self.stored.iter_mut().filter(|it| it.session == session) {
            stored.savepoint_count = stored.savepoint_count.min(savepoint_count);
        }
    }

    pub fn has_schema_change(&self, session: SessionId) -> bool {
        self.stored.iter().any(|it| it.session == session)
    }

    /// Takes the states before and after the change that followed [`Self::mark_stored`].
    pub fn record_redefinitions(&mut self, old: &SequenceState, new: &SequenceState) {
        if let Some(stored) = self.stored.last_mut() {
            let retyped_tables: Vec<_> = iter_changed_tables(&old.definitions, &new.definitions)
                .filter(|table| old.get_max_id(table) != new.get_max_id(table))
                .copied()
                .collect();
            let reset_tables = iter_changed_tables(&old.values, &new.values);
            (stored.redefined_tables).extend(reset_tables.chain(&retyped_tables));
            let renamed_table = old.find_missing_table(new).zip(new.find_missing_table(old));
            for (old_table, new_table) in retyped_tables
                .iter()
                .map(|it| (*it, *it))
                .chain(renamed_table)
            {
                if let (Some(old_max_id), Some(_)) =
                    (old.get_max_id(&old_table), new.get_max_id(&new_table))
                {
                    stored.continued_sequences.push(ContinuedSequence {
                        old_table,
                        new_table,
                        old_max_id,
                    });
                }
            }
        }
    }

    pub fn confirm_stored(&mut self, session: SessionId) {
        self.stored.retain(|it| it.session != session);
        self.remove_assignments(Some(session));
    }
}

impl GeneratedIds {
    const NONE: Self = Self {
        first: i64::MAX,
        last: 0,
        is_shown: false,
        has_jump: false,
    };

    pub const JUMP: Self = Self {
        has_jump: true,
        ..Self::NONE
    };

    /// Returns whether a replay is still free to change some of the ids.
    pub fn has_hidden_ids(&self) -> bool {
        !self.is_shown && self.first != i64::MAX
    }

    pub fn append(&mut self, later: Self) {
        if self.has_jump && !later.is_shown {
            return;
        }
        self.has_jump = later.has_jump;
        self.first = self.first.min(later.first);
        self.last = if later.is_shown {
            later.last
        } else {
            self.last.max(later.last)
        };
        self.is_shown |= later.is_shown;
    }
}

impl Task {
    /// Returns `next_id`, or the first id above the floor of `table`. `None` is past `i64::MAX`.
    pub fn apply_id_floor(&self, table: TableKey, next_id: i64) -> Option<i64> {
        let floor = self.context.id_floors.borrow().active.get(&table).copied();
        match (self.trace).exchange_id_floor(table, floor.filter(|floor| *floor >= next_id)) {
            Some(floor) => Some(next_id.max(floor.checked_add(1)?)),
            None => Some(next_id),
        }
    }

    /// Keeps the rollback of another transaction's `setval` from freeing an id that is generated now.
    fn cancel_foreign_assignment(&self, table: TableKey) {
        let assignments = &mut self.context.id_floors.borrow_mut().assignments;
        if (assignments.get(&table)).is_some_and(|it| it.is_none() || *it != self.session.get()) {
            assignments.remove(&table);
        }
    }

    pub fn record_generated_id(&self, table: TableKey, id: i64) {
        self.cancel_foreign_assignment(table);
        self.trace.record_ids(
            table,
            GeneratedIds {
                first: id,
                last: id,
                ..GeneratedIds::NONE
            },
        );
    }

    /// `last_id` is the value of the table's sequence.
    pub fn record_explicit_id(&self, table: TableKey, id: i64, last_id: i64) {
        let last_id = last_id.max(self.context.id_floors.borrow().get_floor(table));
        if id > last_id.saturating_add(MAX_JUMP_SIZE) {
            self.trace.record_ids(table, GeneratedIds::JUMP);
        }
    }

    /// Follows a statement's own write to the row of `table` in `sqlite_sequence`.
    pub fn record_assigned_id(&self, table: TableKey, id: i64) {
        self.trace.record_ids(
            table,
            GeneratedIds {
                last: id,
                is_shown: true,
                ..GeneratedIds::NONE
            },
        );
    }
}
