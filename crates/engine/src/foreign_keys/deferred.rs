//! The checks of deferred keys that a transaction still has to run, and the settings that defer them.

use std::borrow::Cow;
use std::ops::Range;

use hashlink::LinkedHashMap;
use hashlink::linked_hash_map::RawEntryMut;
use serde::{Deserialize, Serialize};
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::coroutine::record_instructions;
use tenure_sql::schema::ConstraintMode;

use super::copy_events::CopyStart;
use super::deferred_triggers::TRIGGER_INDEX;
use super::event_list::append_encoded;
use super::memory_charge::MemoryCharge;
use super::postponed_copy::PostponedParts;
use super::queue::{CheckKind, ChildWrite, Event, EventQueue};
use super::updated_children::UpdatedChildren;

/// The handlers of the program that [`KeyChecker::check_key`] runs.
const CHILD_HANDLER: u32 = 0;
const PARENT_HANDLER: u32 = 1;

pub trait KeyChecker {
    /// Runs the checks in `events`, of the key that has `signature`. Fails with `55006` if no key has it.
    fn check_key(&self, signature: &str, events: &mut EventQueue) -> Result<(), SqlError>;
}

#[derive(Clone, Serialize, Deserialize)]
pub struct KeyDescription<'a> {
    /// Identifies the key on every connection, until one of its tables is renamed or copied.
    pub signature: Cow<'a, str>,
    pub table_name: Cow<'a, str>,
    pub name: Option<Cow<'a, str>>,
    /// Its position among the foreign keys of its table.
    pub index: u32,
    pub is_deferrable: bool,
    pub is_initially_deferred: bool,
}

impl KeyDescription<'_> {
    pub(super) fn is_affected_by(&self, mode: &ConstraintMode) -> bool {
        self.is_deferrable && mode.applies_to(&self.table_name, self.name.as_deref(), self.index)
    }

    fn to_static(&self) -> KeyDescription<'static> {
        let copy_text = |text: &str| Cow::Owned(text.to_owned());
        KeyDescription {
            signature: copy_text(&self.signature),
            table_name: copy_text(&self.table_name),
            name: self.name.as_deref().map(copy_text),
            ..*self
        }
    }
}

/// Each field is the record of an [`Event`].
#[derive(Serialize, Deserialize)]
enum Change<'a> {
    ChildWritten(&'a [u8]),
    /// Holds the old and the new identity of a row whose key value is unchanged.
    ChildMoved(&'a [u8], &'a [u8]),
    ParentRemoved(&'a [u8]),
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct KeyChanges {
    pub key: KeyDescription<'static>,
    /// A sequence of encoded [`Change`]s.
    pub changes: Vec<u8>,
    /// The length of those that have passed their check. A rollback to a savepoint can need them again.
    pub checked_length: usize,
    has_moved_child: bool,
}

impl KeyChanges {
    pub fn is_pending(&self) -> bool {
        self.checked_length < self.changes.len()
    }

    fn check_changes(&mut self, checker: &impl KeyChecker) -> Result<(), SqlError> {
        let mut events = EventQueue::default();
        let mut rest = &self.changes[self.checked_length..];
        let create_event = |handler, record| Event {
            depth: 0,
            handler,
            record,
        };
        while !rest.is_empty() {
            record_instructions(1)?;
            let change;
            (change, rest) = postcard::take_from_bytes(rest).map_err(|error| {
                let message = format!("a deferred foreign key check is malformed: {error}");
                SqlError::new(SqlState::INTERNAL_ERROR, message)
            })?;
            let (old_identity, identity, has_new_value) = match change {
                Change::ChildWritten(identity) => (identity, identity, true),
                Change::ChildMoved(old_identity, identity) => (old_identity, identity, false),
                Change::ParentRemoved(value) => {
                    events.push_key_event(create_event(PARENT_HANDLER, value))?;
                    continue;
                }
            };
            events.record_child_write(&ChildWrite {
                check: create_event(CHILD_HANDLER, identity),
                old_identity,
                has_new_value,
                is_tracked: self.has_moved_child,
                can_lose_parent: false,
            })?;
        }
        checker.check_key(&self.key.signature, &mut events)?;
        self.checked_length = self.changes.len();
        Ok(())
    }
}

/// Plain data, which is valid on any connection and any node that has the transaction's schema.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DeferredChecks {
    /// By signature, in the order of their first changes.
    pub(super) keys: LinkedHashMap<String, KeyChanges>,
    /// The transaction's `SET CONSTRAINTS` statements.
    modes: Vec<ConstraintMode>,
    /// `PRAGMA defer_foreign_keys`. As in SQLite, a rollback to a savepoint keeps it.
    defers_all: bool,
    size: usize,
    #[serde(default)]
    pub updated_children: UpdatedChildren,
    /// The table into which a part of a `COPY` is inserting. A later part can supply a row's missing parent.
    #[serde(skip)]
    pub copy_table: Option<String>,
    #[serde(default)]
    pub copy_start: Option<CopyStart>,
    #[serde(default)]
    pub copy_parts: PostponedParts,
    #[serde(skip)]
    charge: MemoryCharge,
    /// Orders the events of different triggers. `None` until it is derived from the stored ones.
    #[serde(skip)]
    pub(super) next_event_number: Option<usize>,
}

/// The part of [`DeferredChecks`] that a plain write uses. It can cross threads.
#[derive(Clone)]
pub struct KeyChecks {
    keys: LinkedHashMap<String, KeyChanges>,
    modes: Vec<ConstraintMode>,
    defers_all: bool,
    size: usize,
    updated_children: UpdatedChildren,
}

impl DeferredChecks {
    /// Returns whether it has no more than a small [`KeyChecks`].
    pub fn has_only_key_checks(&self) -> bool {
        const MAX_COPIED_SIZE: usize = 4096;
        self.size + self.updated_children.count_rows() * size_of::<u64>() <= MAX_COPIED_SIZE
            && self.copy_table.is_none()
            && self.copy_start.is_none()
            && self.copy_parts.count_parts() == 0
            && !self.has_trigger_event()
    }

    /// Returns `None` if they are those of a new transaction.
    pub fn copy_key_checks(&self) -> Option<Box<KeyChecks>> {
        let is_new = self.keys.is_empty()
            && self.modes.is_empty()
            && !self.defers_all
            && self.updated_children.count_rows() == 0;
        (!is_new).then(|| {
            Box::new(KeyChecks {
                keys: self.keys.clone(),
                modes: self.modes.clone(),
                defers_all: self.defers_all,
                size: self.size,
                updated_children: self.updated_children.clone(),
            })
        })
    }

    pub fn set_key_checks(&mut self, checks: KeyChecks) {
        KeyChecks {
            keys: self.keys,
            modes: self.modes,
            defers_all: self.defers_all,
            size: self.size,
            updated_children: self.updated_children,
        } = checks;
    }
}

/// A savepoint of [`DeferredChecks`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeferredPosition {
    pending_ranges: Vec<Range<usize>>,
    #[serde(default)]
    updated_child_count: usize,
    mode_count: usize,
    /// 0 at a client's savepoint, which is the only position that moves.
    #[serde(skip)]
    copy_part_count: usize,
}

/// The methods that take a [`KeyChecker`] run on a coroutine.
impl DeferredChecks {
    /// Returns whether [`Self::check_all`] has nothing to do.
    pub fn is_empty(&self) -> bool {
        !self.keys.values().any(KeyChanges::is_pending)
    }

    pub fn get_size(&self) -> usize {
        self.keys.values().map(|key| key.changes.len()).sum()
    }

    pub fn defers_all(&self) -> bool {
        self.defers_all
    }

    pub fn get_position(&self) -> DeferredPosition {
        let ranges = (self.keys.values()).map(|it| it.checked_length..it.changes.len());
        DeferredPosition {
            pending_ranges: ranges.collect(),
            updated_child_count: self.updated_children.count_rows(),
            mode_count: self.modes.len(),
            copy_part_count: self.copy_parts.count_parts(),
        }
    }

    pub fn roll_back_to(&mut self, position: &DeferredPosition) {
        self.updated_children.truncate(position.updated_child_count);
        let mut ranges = position.pending_ranges.iter().cloned();
        for key in self.keys.values_mut() {
            let range = ranges.next().unwrap_or_default();
            key.changes.truncate(range.end);
            key.checked_length = range.start.min(key.changes.len());
        }
        self.modes.truncate(position.mode_count);
        self.copy_parts.truncate_parts(position.copy_part_count);
    }

    /// Precedes the commit.
    pub fn check_all(&mut self, checker: &impl KeyChecker) -> Result<(), SqlError> {
        let result = (self.iter_pending_keys()).try_for_each(|key| key.check_changes(checker));
        result.map_err(|error| self.updated_children.convert_violation(error))
    }

    /// Runs `SET CONSTRAINTS`.
    pub fn set_mode(
        &mut self,
        checker: &impl KeyChecker,
        mode: &ConstraintMode,
    ) -> Result<(), SqlError> {
        let result = (self.iter_pending_keys())
            .filter(|it| !mode.is_deferred && it.key.is_affected_by(mode))
            .try_for_each(|key| key.check_changes(checker));
        result.map_err(|error| self.updated_children.convert_violation(error))?;
        if self.modes.last() != Some(mode) {
            self.size += mode.get_size();
            self.charge.grow_to(self.size)?;
            self.modes.push(mode.clone());
        }
        Ok(())
    }

    /// Sets `PRAGMA defer_foreign_keys`.
    pub fn set_defers_all(
        &mut self,
        checker: &impl KeyChecker,
        defers_all: bool,
    ) -> Result<(), SqlError> {
        if !defers_all {
            self.check_all(checker)?;
        }
        self.defers_all = defers_all;
        Ok(())
    }

    /// Like [`Self::set_defers_all`], without any check. Returns the previous value.
    pub fn replace_defers_all(&mut self, defers_all: bool) -> bool {
        std::mem::replace(&mut self.defers_all, defers_all)
    }

    /// Checks the keys that are no longer deferred.
    pub fn check_immediate_keys(&mut self, checker: &impl KeyChecker) -> Result<(), SqlError> {
        let immediate_keys = self
            .keys
            .values()
            .filter(|it| !self.is_deferred(&it.key, CheckKind::Deferrable));
        let signatures = Vec::from_iter(immediate_keys.map(|it| it.key.signature.clone()));
        self.iter_pending_keys()
            .filter(|it| signatures.contains(&it.key.signature))
            .try_for_each(|key| key.check_changes(checker))
    }

    /// Precedes and follows a schema change. The first call completes the checks of each key that is not
    /// violated. The second fails if the change has affected the tables of a key that is.
    pub fn check_schema_change(&mut self, checker: &impl KeyChecker) -> Result<(), SqlError> {
        (self.iter_pending_keys()).try_for_each(|key| match key.check_changes(checker) {
            Err(error) if error.state == SqlState::FOREIGN_KEY_VIOLATION => Ok(()),
            result => result,
        })
    }

    pub fn is_deferred(&self, key: &KeyDescription<'_>, kind: CheckKind) -> bool {
        let find_mode = || self.modes.iter().rfind(|mode| key.is_affected_by(mode));
        self.defers_all
            || kind == CheckKind::Deferrable
                && key.is_deferrable
                && find_mode().map_or(key.is_initially_deferred, |mode| mode.is_deferred)
    }

    pub fn record_child_write(
        &mut self,
        key: &KeyDescription<'_>,
        write: &ChildWrite<'_>,
    ) -> Result<(), SqlError> {
        match write.has_new_value {
            true => self.record_change(key, &Change::ChildWritten(write.check.record)),
            false => self.record_child_move(key, write),
        }
    }

    /// Makes a pending check of the row follow it to its new identity.
    pub fn record_child_move(
        &mut self,
        key: &KeyDescription<'_>,
        write: &ChildWrite<'_>,
    ) -> Result<(), SqlError> {
        let (old_identity, identity) = (write.old_identity, write.check.record);
        if old_identity != identity
            && (self.keys.get(&*key.signature)).is_some_and(KeyChanges::is_pending)
        {
            self.record_change(key, &Change::ChildMoved(old_identity, identity))
        } else {
            Ok(())
        }
    }

    pub fn record_parent_removal(
        &mut self,
        key: &KeyDescription<'_>,
        value: &[u8],
    ) -> Result<(), SqlError> {
        self.record_change(key, &Change::ParentRemoved(value))
    }

    fn record_change(
        &mut self,
        key: &KeyDescription<'_>,
        change: &Change<'_>,
    ) -> Result<(), SqlError> {
        self.append_entry(key, change)?.has_moved_child |= matches!(change, Change::ChildMoved(..));
        Ok(())
    }

    pub(super) fn append_entry(
        &mut self,
        key: &KeyDescription<'_>,
        change: &impl Serialize,
    ) -> Result<&mut KeyChanges, SqlError> {
        let entry = self.keys.raw_entry_mut().from_key(&*key.signature);
        let changes = match entry {
            RawEntryMut::Occupied(entry) => entry.into_mut(),
            RawEntryMut::Vacant(entry) => {
                let changes = KeyChanges {
                    key: key.to_static(),
                    changes: Vec::new(),
                    checked_length: 0,
                    has_moved_child: false,
                };
                entry.insert(key.signature.to_string(), changes).1
            }
        };
        self.size += append_encoded(&mut changes.changes, change);
        self.charge.grow_to(self.size).map(|()| changes)
    }

    fn iter_pending_keys(&mut self) -> impl Iterator<Item = &mut KeyChanges> {
        self.keys
            .values_mut()
            .filter(|it| it.is_pending() && it.key.index != TRIGGER_INDEX)
    }
}
