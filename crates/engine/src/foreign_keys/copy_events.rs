//! The `AFTER` row events of a `COPY`, which wait for its last row and so outlast many requests. [`DeferredChecks`]
//! keeps each trigger's like those of a deferred one that no `SET CONSTRAINTS` affects.

use serde::{Deserialize, Serialize};
use tenure_protocol::SqlError;
use tenure_sql::Value;
use tenure_sql::routines::{TriggerCall, TriggerOperation};
use tenure_sql::schema::Row;

use super::deferred::{DeferredChecks, KeyChanges, KeyDescription};
use super::deferred_triggers::{TRIGGER_INDEX, take_event};

impl KeyChanges {
    fn has_copy_events(&self) -> bool {
        self.key.index == TRIGGER_INDEX && !self.key.is_deferrable
    }
}

/// What all executions of the transaction's last `COPY` share with its first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CopyStart {
    pub time_us: u64,
    /// The length of the write buffer, if the transaction had one.
    pub buffer_length: Option<usize>,
    /// Its last execution inserts the rows of all parts.
    pub postpones_rows: bool,
}

impl DeferredChecks {
    /// Precedes a `COPY`. No savepoint lies within an earlier one, so no rollback needs those events again.
    pub fn clear_copy_events(&mut self) {
        for trigger in self.keys.values_mut().filter(|it| it.has_copy_events()) {
            trigger.changes.clear();
            trigger.checked_length = 0;
        }
    }

    pub fn record_copy_event(&mut self, call: TriggerCall<'_>) -> Result<(), SqlError> {
        let trigger = KeyDescription {
            signature: format!("COPY {}", call.stored_name).into(),
            table_name: call.stored_name.into(),
            name: None,
            index: TRIGGER_INDEX,
            is_deferrable: false,
            is_initially_deferred: false,
        };
        // The size so far orders the events of different triggers.
        let event = (self.get_size(), call.namespace as i64, call.values);
        self.append_entry(&trigger, &event).map(drop)
    }

    /// Removes the oldest event, and returns it in the form that [`TriggerCall::parse`] reads.
    pub fn pop_copy_event(&mut self) -> Result<Option<Row>, SqlError> {
        let triggers =
            (self.keys.values_mut()).filter(|it| it.has_copy_events() && it.is_pending());
        let Some(trigger) = triggers
            .min_by_key(|it| take_event::<usize>(&mut &it.changes[it.checked_length..]).ok())
        else {
            return Ok(None);
        };
        let mut rest = &trigger.changes[trigger.checked_length..];
        let (_, namespace, values): (usize, i64, Row) = take_event(&mut rest)?;
        trigger.checked_length = trigger.changes.len() - rest.len();
        let header = [
            Value::Integer(namespace),
            Value::Text(trigger.key.table_name.clone()),
            Value::Integer(TriggerOperation::Insert as i64),
        ];
        Ok(Some(header.into_iter().chain(values).collect()))
    }
}
