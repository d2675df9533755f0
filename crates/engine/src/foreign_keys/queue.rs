//! The events of one statement, and of the statements in its triggers.
//!
//! Each statement in a trigger has a *scope* of its own, whose events run at its end. Unlike PostgreSQL's,
//! an `AFTER` trigger usually runs before the outer statement's later rows are written. So a check that
//! fails inside a trigger is repeated at the end of the client's statement, unless it is a `RESTRICT`.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use tenure_protocol::SqlError;
use tenure_transaction::{FieldFormat, RecordFields, encode_field};

use super::event_list::{EventList, StoredEvent};
use super::memory_charge::MemoryCharge;

/// A child's handler and its identity.
type RowKey = (u32, SmallVec<[u8; 16]>);
/// The nodes of a B-tree are at least half full.
const ROW_VERSION_SIZE: usize = 2 * size_of::<(RowKey, u64)>();

/// Equal identities have equal keys, although a record can hold a whole number as an integer or as a float.
fn create_row_key(handler: u32, identity: &[u8]) -> RowKey {
    let mut bytes = Vec::new();
    RecordFields::new(identity).for_each(|it| encode_field(&mut bytes, it, FieldFormat::default()));
    (handler, bytes[..].into())
}

#[derive(Clone, Copy)]
pub struct Event<'a> {
    /// How deep its statement is nested in triggers. The client's statement has depth 0.
    pub depth: usize,
    pub handler: u32,
    pub record: &'a [u8],
}

/// An insert or update of a row whose foreign key is not NULL.
pub struct ChildWrite<'a> {
    /// The check of the row, whose record is the row's identity.
    pub check: Event<'a>,
    pub old_identity: &'a [u8],
    pub has_new_value: bool,
    /// The statement may write the row more than once.
    pub is_tracked: bool,
    /// The statement may also remove parents of this key.
    pub can_lose_parent: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CheckKind {
    /// The check of a child row, or of `NO ACTION`.
    Deferrable,
    /// The check that follows `SET DEFAULT`.
    Immediate,
    Restrict,
}

pub struct Violation<'a> {
    pub check: Event<'a>,
    pub kind: CheckKind,
    pub is_child: bool,
    /// The key is deferred, and the statement is the whole transaction.
    pub is_deferred: bool,
}

pub enum NextEvent<'a> {
    None,
    Run(Event<'a>),
    /// The statement violates the key of this handler.
    Violation(u32),
}

/// What a scope is running. Each phase starts when the earlier ones have no events left.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Keys,
    /// Repeats the `NO ACTION` checks that have failed. One that now passes has lost its children to a
    /// later action, from which the key protects them.
    Protection,
    /// The `AFTER` triggers that use a table which the actions can reach.
    Triggers,
    /// The postponed checks, which only the scope of depth 0 has.
    Final,
}

const PHASES: [Phase; 4] = [
    Phase::Keys,
    Phase::Protection,
    Phase::Triggers,
    Phase::Final,
];

#[derive(Default)]
struct Scope {
    lists: [EventList; PHASES.len()],
    /// `None` unless its events are running.
    phase: Option<Phase>,
    is_statement_end: bool,
    can_postpone: bool,
    /// The handler of the running [`Phase::Protection`] check, until that fails again.
    protecting_handler: Option<u32>,
}

impl Scope {
    fn find_next_phase(&self) -> Option<Phase> {
        (PHASES.into_iter())
            .find(|phase| !self.lists[*phase as usize].is_empty())
            .filter(|phase| *phase != Phase::Final || self.is_statement_end)
    }
}

#[derive(Default)]
pub struct EventQueue {
    /// By depth.
    scopes: Vec<Scope>,
    /// As in PostgreSQL, only the check of a row's last version runs.
    row_versions: BTreeMap<RowKey, u64>,
    last_row_version: u64,
    /// The handlers for which [`Self::has_check`] has been called.
    indexed_handlers: BTreeSet<u32>,
    /// The rows whose checks those have queued.
    indexed_rows: BTreeSet<RowKey>,
    size: usize,
    charge: MemoryCharge,
}

impl EventQueue {
    pub fn push_key_event(&mut self, event: Event<'_>) -> Result<(), SqlError> {
        self.push_event(Phase::Keys, event, 0)
    }

    pub fn push_trigger(&mut self, event: Event<'_>) -> Result<(), SqlError> {
        self.push_event(Phase::Triggers, event, 0)
    }

    /// A row needs a check if its key value is new, or if the statement has written it before.
    pub fn record_child_write(&mut self, write: &ChildWrite<'_>) -> Result<(), SqlError> {
        let (check, mut row_version) = (write.check, 0);
        let mut needs_check = write.has_new_value;
        if write.is_tracked {
            let old_key = create_row_key(check.handler, write.old_identity);
            if self.row_versions.remove(&old_key).is_some() {
                self.size -= ROW_VERSION_SIZE + old_key.1.len();
                needs_check = true;
            }
            if needs_check || write.can_lose_parent {
                self.last_row_version += 1;
                row_version = self.last_row_version;
                let key = create_row_key(check.handler, check.record);
                self.size += ROW_VERSION_SIZE + key.1.len();
                self.row_versions.insert(key, row_version);
            }
        }
        match needs_check {
            true => self.push_event(Phase::Keys, check, row_version),
            false => self.charge.grow_to(self.size),
        }
    }

    /// Returns true if the child's `check` is queued, and may if it has already run.
    pub fn has_check(&mut self, check: Event<'_>) -> Result<bool, SqlError> {
        if self.indexed_handlers.insert(check.handler) {
            let lists = self.scopes.iter().flat_map(|scope| &scope.lists);
            for event in lists.flat_map(EventList::iter_events) {
                if event.handler == check.handler {
                    self.size += index_row(&mut self.indexed_rows, event);
                    self.charge.grow_to(self.size)?;
                }
            }
        }
        Ok((self.indexed_rows).contains(&create_row_key(check.handler, check.record)))
    }

    /// Returns whether the statement at `depth` has events to run. `is_statement_end` is set for the last
    /// call, and `has_triggers` if the program can queue a trigger.
    pub fn start_dispatch(
        &mut self,
        depth: usize,
        is_statement_end: bool,
        has_triggers: bool,
    ) -> bool {
        let Some([scope, inner_scopes @ ..]) = self.scopes.get_mut(depth..) else {
            return false;
        };
        // `RAISE(IGNORE)` can end a statement in a trigger before its events have run.
        for inner_scope in inner_scopes {
            for (list, inner_list) in scope.lists.iter_mut().zip(&mut inner_scope.lists) {
                while let Some(event) = inner_list.pop() {
                    self.size += list.push(event);
                }
            }
        }
        scope.is_statement_end = is_statement_end;
        scope.can_postpone = has_triggers || !is_statement_end;
        scope.find_next_phase().is_some()
    }

    /// Follows [`Self::start_dispatch`] for `depth`, or the end of the previous event's handler.
    pub fn pop_event(&mut self, depth: usize) -> NextEvent<'_> {
        let scope = &mut self.scopes[depth];
        if let Some(handler) = scope.protecting_handler {
            return NextEvent::Violation(handler);
        }
        let phase = loop {
            scope.phase = scope.find_next_phase();
            let Some(phase) = scope.phase else {
                return NextEvent::None;
            };
            let is_current = |event: StoredEvent<'_>| {
                event.row_version == 0
                    || (self.row_versions).get(&create_row_key(event.handler, event.record))
                        == Some(&event.row_version)
            };
            if scope.lists[phase as usize].pop().is_some_and(is_current) {
                break phase;
            }
        };
        let event = scope.lists[phase as usize].get_current();
        scope.protecting_handler = (phase == Phase::Protection).then_some(event.handler);
        NextEvent::Run(Event {
            depth,
            handler: event.handler,
            record: event.record,
        })
    }

    /// Returns false if `violation` must fail the statement now.
    pub fn try_postpone(&mut self, violation: &Violation<'_>) -> Result<bool, SqlError> {
        let check = violation.check;
        let Some(scope) = self.scopes.get_mut(check.depth) else {
            return Ok(false);
        };
        if violation.kind == CheckKind::Restrict
            || scope.phase == Some(Phase::Final)
            || !scope.can_postpone && !violation.is_deferred
        {
            return Ok(false);
        }
        let final_check = Event { depth: 0, ..check };
        if violation.is_child {
            let row_version = scope.lists[Phase::Keys as usize].get_current().row_version;
            self.push_event(Phase::Final, final_check, row_version)?;
        } else if violation.is_deferred || scope.protecting_handler.take().is_some() {
            self.push_event(Phase::Final, final_check, 0)?;
        } else {
            self.push_event(Phase::Protection, check, 0)?;
        }
        Ok(true)
    }

    /// Returns whether every event has run to its end.
    pub fn is_complete(&self) -> bool {
        (self.scopes.iter())
            .all(|scope| scope.phase.is_none() && scope.lists.iter().all(EventList::is_empty))
    }

    fn push_event(
        &mut self,
        phase: Phase,
        event: Event<'_>,
        row_version: u64,
    ) -> Result<(), SqlError> {
        if self.scopes.len() <= event.depth {
            self.scopes
                .reserve_exact(event.depth + 1 - self.scopes.len());
            self.scopes.resize_with(event.depth + 1, Scope::default);
        }
        let stored_event = StoredEvent {
            handler: event.handler,
            row_version,
            record: event.record,
        };
        self.size += self.scopes[event.depth].lists[phase as usize].push(stored_event);
        if self.indexed_handlers.contains(&event.handler) {
            self.size += index_row(&mut self.indexed_rows, stored_event);
        }
        self.charge.grow_to(self.size)
    }
}

/// Adds the row of `check` to `rows`, and returns the size of its entry.
fn index_row(rows: &mut BTreeSet<RowKey>, check: StoredEvent<'_>) -> usize {
    let key = create_row_key(check.handler, check.record);
    let size = ROW_VERSION_SIZE + key.1.len();
    rows.insert(key);
    size
}
