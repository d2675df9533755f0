//! Connects transactions to [`crate::id_floors`].

use std::cell::RefMut;
use std::collections::BTreeMap;

use tenure_protocol::statement::{Request, TransactionMode};
use tenure_protocol::{Revision, SessionId, SqlError};

use super::RunningRequest;
use super::statement::Effect;
use crate::connection::{Connection, Plan};
use crate::database::Shared;
use crate::id_floors::{FloorMap, ID_FLOOR_VERSION, IdFloors, SEQUENCE_TABLE, SequenceState};
use crate::locks::TableKey;
use crate::task::Task;
use crate::trace::Inputs;
use crate::transaction::{Phase, Transaction, WriteSet};

/// The `DataRow` of a `setval` that has no effect, because an argument is NULL.
const NULL_ROW: &[u8] = b"D\0\0\0\x0a\0\x01\xff\xff\xff\xff";
/// No gateway has this incarnation.
const ENGINE_SESSION: SessionId = SessionId {
    gateway: Revision(0),
    sequence: 0,
};

/// Writes all floors to `sqlite_sequence`, in a transaction of their own.
pub async fn commit_all_floors(shared: &Shared) -> Result<(), SqlError> {
    let request = Request {
        state: Default::default(),
        timeouts: Default::default(),
        steps: Vec::new(),
    };
    let Some(mut request) = RunningRequest::start(shared, ENGINE_SESSION, &request)? else {
        return Ok(());
    };
    request.wait_for_exclusion().await?;
    request.session.write_guard = Some(request.wait_for_write_lock().await?);
    request.prepare_plan(b"", &[]).await?;
    request.buffer_cursors().await?;
    request.begin_transaction(TransactionMode::Deferred).await?;
    request.store_id_floors().await?;
    request.commit_transaction().await
}

pub fn are_floors_enabled(shared: &Shared) -> bool {
    shared.store.storage.get_cluster_version() >= ID_FLOOR_VERSION
}

/// Raises the floors to the ids that the client of `transaction` may have seen, once a step is kept.
pub(super) fn publish_ids(shared: &Shared, transaction: &Transaction) {
    let writes = &transaction.workspace.write_set;
    for (&table, ids) in writes.get_generated_ids() {
        if (!ids.has_hidden_ids() || transaction.phase == Phase::Exclusive)
            && are_floors_enabled(shared)
        {
            (shared.task_context.id_floors.borrow_mut()).raise_floor(table, ids.last);
        }
    }
}

/// Returns the floors that have passed an id of `writes` which a replay is still free to change.
pub(super) fn list_overtaking_floors(shared: &Shared, writes: &WriteSet) -> FloorMap {
    let floors = shared.task_context.id_floors.borrow();
    (writes.get_generated_ids().iter())
        .filter(|(_, ids)| ids.has_hidden_ids())
        .filter_map(|(table, ids)| {
            let floor = *floors.get_active_floors().get(table)?;
            (floor >= ids.first).then_some((*table, floor))
        })
        .collect()
}

impl<'a> RunningRequest<'a> {
    pub(super) fn get_id_floors(&self) -> RefMut<'a, IdFloors> {
        self.shared.task_context.id_floors.borrow_mut()
    }

    /// Makes the next replay replace the hidden ids that another transaction may have shown since.
    pub(super) fn renumber_hidden_ids(&mut self) {
        if let Some(transaction) = &mut self.session.transaction
            && let (Phase::Locking, Some(log)) = (transaction.phase, &mut transaction.log)
            && let floors = list_overtaking_floors(self.shared, &transaction.workspace.write_set)
            && !floors.is_empty()
        {
            for logged in log.steps.iter_mut().filter(|it| !it.is_query) {
                logged.inputs.id_floors.extend(&floors);
            }
            log.revision += 1;
        }
    }

    /// Gives the floors the values that a step has written to `sqlite_sequence`, once that step is kept.
    pub(super) fn apply_assignments(&self, step_writes: &WriteSet) {
        for (table, ids) in step_writes.get_generated_ids() {
            if ids.is_shown {
                self.get_id_floors().set_floor(*table, ids.last);
            }
        }
    }

    /// A replay repeats the changes to the floors that follow a schema change, since that deactivates
    /// them. Repeating earlier ones could overwrite those of other sessions.
    pub(super) fn repeat_assignments(&self, step_writes: &WriteSet) {
        if self.get_id_floors().has_schema_change(self.id) {
            self.apply_assignments(step_writes);
        }
    }

    /// Takes the place of [`publish_ids`] after the replay of a step with `inputs`.
    pub(super) fn repeat_publication(&mut self, inputs: &Inputs) {
        if let Some(transaction) = &mut self.session.transaction {
            (transaction.workspace.write_set).mark_ids_shown(&inputs.shown_id_tables);
            if (self.shared.task_context.id_floors.borrow()).has_schema_change(self.id) {
                publish_ids(self.shared, transaction);
            }
        }
    }

    /// Drops the floors that the commit has made needless.
    pub(super) fn commit_id_floors(&mut self) {
        let mut floors = self.get_id_floors();
        floors.confirm_stored(self.id);
        let writes = (self.session.transaction.iter()).map(|it| &it.workspace.write_set);
        for (table, ids) in writes
            .filter(|it| !it.has_rollback())
            .flat_map(WriteSet::get_generated_ids)
        {
            if floors.get_floor(*table) <= ids.last {
                floors.set_floor(*table, 0);
            }
        }
        if let Some(transaction) = &mut self.session.transaction
            && !transaction.workspace.write_set.has_rollback()
        {
            transaction.workspace.write_set.clear_generated_ids();
        }
    }

    /// Follows a write that has succeeded. `setval` is an insert into `sqlite_sequence` with a result.
    pub(super) fn apply_sequence_writes(&mut self, plan: &Plan, result: &[u8]) {
        for (table, id) in self.task.sequence_writes.take() {
            let is_uncommitted_setval = !result.is_empty()
                && self.session.transaction.is_some()
                && are_floors_enabled(self.shared);
            if result != NULL_ROW {
                (self.task).record_assigned_id(table, if is_uncommitted_setval { id } else { 0 });
                if self.session.transaction.is_none() {
                    self.get_id_floors().set_floor(table, 0);
                }
            }
        }
        if (plan.table_use.get_cleared_table())
            .is_some_and(|it| it == TableKey::new(SEQUENCE_TABLE))
            && plan.effects.writes_main_database
        {
            if !self.task.trace.is_replay() || self.get_id_floors().has_schema_change(self.id) {
                self.get_id_floors().clear_floors();
            }
            self.clear_generated_ids();
        }
    }

    /// Returns the floors that must be stored before a schema change, which may restart, rename or drop
    /// their sequences.
    pub(super) fn list_floors_to_store(&self) -> FloorMap {
        match self.session.write_guard {
            Some(_) => {
                (self.task.trace).exchange_id_floors(self.get_id_floors().get_active_floors())
            }
            None => FloorMap::new(),
        }
    }

    /// Returns whether a schema change must call [`Self::store_id_floors`].
    pub(super) fn can_affect_floors(&self) -> bool {
        self.session.write_guard.is_some()
            && self.session.transaction.is_some()
            && are_floors_enabled(self.shared)
            || !self.list_floors_to_store().is_empty()
    }

    pub(super) async fn store_id_floors(&mut self) -> Result<(), SqlError> {
        // No step may have been kept since the transaction became exclusive.
        if !self.task.trace.is_replay() {
            publish_ids(self.shared, self.get_transaction()?);
        }
        let (floors, savepoint_count) = (
            self.list_floors_to_store(),
            self.get_workspace()?.savepoints.len(),
        );
        self.get_id_floors().mark_stored(self.id, savepoint_count);
        self.raise_stored_sequences(&floors).await
    }

    pub(super) async fn read_sequence_state(&mut self) -> Result<SequenceState, SqlError> {
        let read = |connection: &mut Connection, _: &Task| {
            let mut values = read_sequences(connection)?;
            // The rebuild of an empty table adds a row with 0.
            values.retain(|_, id| *id != 0);
            Ok(SequenceState {
                values,
                definitions: read_table_definitions(connection)?,
            })
        };
        self.run_in_transaction(Effect::Read, read).await
    }

    async fn raise_stored_sequences(&mut self, floors: &FloorMap) -> Result<(), SqlError> {
        if floors.is_empty() {
            return Ok(());
        }
        let raise = |connection: &mut Connection, _: &Task| raise_sequences(connection, floors);
        self.run_in_transaction(Effect::Write, raise).await
    }

    pub(super) async fn read_stored_sequences(&mut self) -> Result<FloorMap, SqlError> {
        let read = |connection: &mut Connection, _: &Task| read_sequences(connection);
        self.run_in_transaction(Effect::Read, read).await
    }

    /// Follows a transaction's `setval`, before which `sqlite_sequence` had `old_values`. In a replay, it
    /// keeps the value of any session that has committed further ids since the first execution.
    pub(super) async fn keep_later_ids(&mut self, old_values: &FloorMap) -> Result<(), SqlError> {
        let writes = self.task.sequence_writes.take();
        if let Some(&table) = writes.keys().next() {
            let old_id = old_values.get(&table).copied().unwrap_or(0);
            if old_id > self.task.trace.exchange_replaced_id(old_id) {
                self.raise_stored_sequences(&FloorMap::from([(table, old_id)]))
                    .await?;
            }
        }
        self.task.sequence_writes.replace(writes);
        Ok(())
    }

    /// Treats [`Task::raised_ids`] as explicit ids. Generated ids follow them, although they change no sequence.
    pub(super) async fn record_raised_ids(&mut self, raised_ids: FloorMap) -> Result<(), SqlError> {
        let last_ids = self.read_stored_sequences().await?;
        for (table, id) in raised_ids {
            if let Some(&last_id) = last_ids.get(&table) {
                self.task.record_explicit_id(table, id, last_id);
            }
        }
        Ok(())
    }

    /// Keeps the transaction's earlier ids from raising a sequence that it may have restarted.
    pub(super) fn clear_generated_ids(&mut self) {
        self.task.trace.clear_ids();
        if let Some(transaction) = &mut self.session.transaction {
            transaction.workspace.write_set.clear_generated_ids();
        }
    }
}

/// Ignores the floors of tables that do not exist. Runs on a coroutine.
fn raise_sequences(connection: &Connection, floors: &FloorMap) -> Result<(), SqlError> {
    const TABLES_SQL: &str = "SELECT name FROM main.sqlite_schema WHERE type = 'table' \
        AND instr(lower(sql), 'autoincrement') \
        AND EXISTS (SELECT 1 FROM main.sqlite_schema WHERE name = 'sqlite_sequence')";
    const RAISE_SQL: [&str; 2] = [
        "UPDATE main.sqlite_sequence SET seq = ?2 WHERE name = ?1 AND seq < ?2",
        "INSERT INTO main.sqlite_sequence SELECT ?1, ?2 \
         WHERE NOT EXISTS (SELECT 1 FROM main.sqlite_sequence WHERE name = ?1)",
    ];
    connection.handle.run_trusted(|connection| {
        let names: Vec<String> = (connection
            .prepare(TABLES_SQL)?
            .query_map([], |row| row.get(0))?)
        .collect::<Result<_, _>>()?;
        for name in names {
            if let Some(floor) = floors.get(&TableKey::new(name.as_bytes())) {
                for sql in RAISE_SQL {
                    connection.execute(sql, (&name, floor))?;
                }
            }
        }
        Ok(())
    })
}

/// Runs on a coroutine.
fn read_sequences(connection: &Connection) -> Result<FloorMap, SqlError> {
    const SQL: &str = "SELECT CAST(name AS BLOB), CAST(seq AS INTEGER) FROM main.sqlite_sequence WHERE name || seq NOT NULL";
    connection.handle.run_trusted(|connection| {
        if !connection.table_exists(Some("main"), "sqlite_sequence")? {
            return Ok(FloorMap::new());
        }
        let mut statement = connection.prepare(SQL)?;
        statement
            .query_map([], |row| {
                Ok((TableKey::new(&row.get::<_, Vec<u8>>(0)?), row.get(1)?))
            })?
            .collect()
    })
}

/// Runs on a coroutine.
fn read_table_definitions(connection: &Connection) -> Result<BTreeMap<TableKey, String>, SqlError> {
    const SQL: &str = "SELECT name, sql FROM main.sqlite_schema WHERE type = 'table'";
    connection.handle.run_trusted(|connection| {
        let mut statement = connection.prepare(SQL)?;
        statement
            .query_map([], |row| {
                let [name, sql] = [row.get_ref(0)?, row.get_ref(1)?]
                    .map(|value| value.as_bytes().unwrap_or_default());
                Ok((
                    TableKey::new(name),
                    String::from_utf8_lossy(sql).into_owned(),
                ))
            })?
            .collect()
    })
}
