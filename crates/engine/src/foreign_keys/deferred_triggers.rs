//! The events of deferred constraint triggers. [`DeferredChecks`] keeps each trigger's like the changes of a key.

use serde::de::DeserializeOwned;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::schema::{ConstraintMode, Row};

use super::deferred::{DeferredChecks, KeyChanges, KeyDescription};

/// The [`KeyDescription::index`] of a trigger.
pub const TRIGGER_INDEX: u32 = u32::MAX;

impl KeyChanges {
    fn is_due_trigger(&self, mode: Option<&ConstraintMode>) -> bool {
        self.key.index == TRIGGER_INDEX
            && self.is_pending()
            && mode.is_none_or(|it| !it.is_deferred && self.key.is_affected_by(it))
    }
}

impl DeferredChecks {
    pub fn record_trigger_event(
        &mut self,
        trigger: &KeyDescription<'_>,
        event: &Row,
    ) -> Result<(), SqlError> {
        let number = match self.next_event_number {
            Some(number) => number,
            None => self.find_next_event_number()?,
        };
        self.next_event_number = Some(number + 1);
        self.append_entry(trigger, &(number, event)).map(drop)
    }

    /// Includes the events that have fired, since a rollback to a savepoint makes them pending again.
    fn find_next_event_number(&self) -> Result<usize, SqlError> {
        let is_trigger = |it: &&KeyChanges| it.key.index == TRIGGER_INDEX && it.key.is_deferrable;
        let mut next_number = 0;
        for trigger in self.keys.values().filter(is_trigger) {
            let mut rest = &trigger.changes[..];
            while !rest.is_empty() {
                tenure_runtime::coroutine::record_instructions(1)?;
                next_number = next_number.max(take_event::<(usize, Row)>(&mut rest)?.0 + 1);
            }
        }
        Ok(next_number)
    }

    pub fn has_trigger_event(&self) -> bool {
        self.keys.values().any(|it| it.is_due_trigger(None))
    }

    /// Returns the stored names of the triggers that have events.
    pub fn list_pending_triggers(&self) -> impl Iterator<Item = &str> {
        (self.keys.values().filter(|it| it.is_due_trigger(None))).map(|it| &*it.key.signature)
    }

    /// Fails if one of the `statements` of a schema change alters a table that has events, or drops their trigger.
    pub fn check_trigger_tables(&self, statements: &[String]) -> Result<(), SqlError> {
        for trigger in self.keys.values().filter(|it| it.is_due_trigger(None)) {
            let name = &trigger.key.table_name;
            let drops_trigger = |sql: &str| {
                sql.starts_with("DROP") && sql.contains(&trigger.key.signature.replace('"', "\"\""))
            };
            if statements
                .iter()
                .any(|sql| tenure_sql::changes_table(sql, name) || drops_trigger(sql))
            {
                let message =
                    format!("cannot change table \"{name}\" because it has pending trigger events");
                return Err(SqlError::new(SqlState::OBJECT_IN_USE, message));
            }
        }
        Ok(())
    }

    /// Returns, from oldest to newest, the events that `mode` makes immediate, or without it all.
    pub fn take_trigger_events(
        &mut self,
        mode: Option<&ConstraintMode>,
    ) -> Result<Vec<Row>, SqlError> {
        let mut events = Vec::<(usize, Row)>::new();
        for trigger in self.keys.values_mut().filter(|it| it.is_due_trigger(mode)) {
            let mut rest = &trigger.changes
                [std::mem::replace(&mut trigger.checked_length, trigger.changes.len())..];
            while !rest.is_empty() {
                tenure_runtime::coroutine::record_instructions(1)?;
                events.push(take_event(&mut rest)?);
            }
        }
        events.sort_by_key(|(order, _)| *order);
        Ok(events.into_iter().map(|(_, event)| event).collect())
    }
}

/// Decodes a value from the start of `bytes`, and advances `bytes` past it.
pub(super) fn take_event<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, SqlError> {
    let event;
    (event, *bytes) = postcard::take_from_bytes(bytes).map_err(|error| {
        SqlError::new(
            SqlState::INTERNAL_ERROR,
            format!("a deferred trigger event is malformed: {error}"),
        )
    })?;
    Ok(event)
}
