//! Connects transactions to [`crate::id_floors`].

use std::cell::RefMut;
use std::collections::BTreeMap;

use tenure_protocol::statement::{Request, TransactionMode};
use tenure_protocol::{Revision, SessionId, SqlError};
use tenure_sql::schema::Namespace;

use super::RunningRequest;
use super::statement::Effect;
use crate::connection::{Connection, Plan};
use crate::database::Shared;
use crate::id_floors::{FloorMap, ID_FLOOR_VERSION, IdFloors, SEQUENCE_TABLE, SequenceState};
use crate::locks::{LockMode, LockTarget, TableKey};
use crate::task::Task;
use crate::trace::{Footprint, Inputs};
use crate::transaction::{Phase, Transaction, WriteSet};

/// The `DataRow` of a `setval` that has no effect, because an argument is NULL.
pub(super) const NULL_ROW: &[u8] = b"D\0\0\0\x0a\0\x01\xff\xff\xff\xff";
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
    request.prepare_plan(b"", &[], &Default::default()).await?;
    request.buffer_cursors().await?;
    request.begin_transaction(TransactionMode::Deferred).await?;
    request.lower_sequences(None).await?;
    request.store_id_floors().await?;
    request.commit_transaction().await
}

/// Includes those that a running [`commit_all_floors`] has deactivated.
pub fn has_uncommitted_floors(shared: &Shared) -> bool {
    let floors = shared.task_context.id_floors.borrow();
    floors.has_active_floors() || floors.has_schema_change(ENGINE_SESSION)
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
    pub(super) fn apply_assignments(&self, step_writes: &WriteSet, footprint: &Footprint) {
        let mut floors = self.get_id_floors();
        for (&table, ids) in (step_writes.get_generated_ids().iter()).filter(|(_, it)| it.is_shown)
        {
            match footprint.is_setval_lowering {
                Some(true) => floors.assign_floor(table, ids.last, self.id),
                Some(false) => floors.set_floor(table, ids.last),
                None => floors.remove_floor(table),
            }
        }
    }

    /// A replay repeats the changes to the floors that follow a schema change, since that deactivates
    /// them. Repeating earlier ones could overwrite those of other sessions.
    pub(super) fn repeat_assignments(&self, step_writes: &WriteSet, footprint: &Footprint) {
        if self.has_stored_floors() {
            self.apply_assignments(step_writes, footprint);
        }
    }

    fn has_stored_floors(&self) -> bool {
        (self.session.transaction.as_ref()).is_some_and(|it| it.workspace.has_stored_floors)
    }

    /// Takes the place of [`publish_ids`] after the replay of a step with `inputs`.
    pub(super) fn repeat_publication(&mut self, inputs: &Inputs) {
        if let Some(transaction) = &mut self.session.transaction {
            (transaction.workspace.write_set).mark_ids_shown(&inputs.shown_id_tables);
            if transaction.workspace.has_stored_floors {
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
                floors.remove_floor(*table);
            }
        }
        if let Some(transaction) = &mut self.session.transaction {
            transaction.workspace.temp_ids = Default::default();
            if !transaction.workspace.write_set.has_rollback() {
                transaction.workspace.write_set.clear_generated_ids();
            }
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
                if is_uncommitted_setval && plan.table_use.is_insert() {
                    self.task.trace.record_setval(id);
                } else if self.session.transaction.is_none() {
                    self.get_id_floors().remove_floor(table);
                }
            }
        }
        if (plan.table_use.get_cleared_table())
            .is_some_and(|it| it == TableKey::new(SEQUENCE_TABLE))
            && plan.effects.writes_main_database
        {
            if !self.task.trace.is_replay() || self.has_stored_floors() {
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
        self.get_workspace()?.has_stored_floors = true;
        self.raise_stored_sequences(&floors).await
    }

    pub(super) async fn read_sequence_state(
        &mut self,
        namespace: Namespace,
    ) -> Result<SequenceState, SqlError> {
        let read = |connection: &mut Connection, _: &Task| {
            let mut values = read_sequences(connection, namespace)?;
            // The rebuild of an empty table adds a row with 0.
            values.retain(|_, id| *id != 0);
            Ok(SequenceState {
                values,
                definitions: read_table_definitions(connection, namespace)?,
            })
        };
        self.run_in_transaction(Effect::Read, read).await
    }

    async fn raise_stored_sequences(&mut self, floors: &FloorMap) -> Result<(), SqlError> {
        if floors.is_empty() {
            return Ok(());
        }
        let raise = |connection: &mut Connection, _: &Task| {
            write_sequences(connection, Namespace::Main, floors, &FloorMap::new())
        };
        self.run_in_transaction(Effect::Write, raise).await
    }

    pub(super) async fn read_stored_sequences(&mut self) -> Result<FloorMap, SqlError> {
        let read =
            |connection: &mut Connection, _: &Task| read_sequences(connection, Namespace::Main);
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

    /// Returns whether [`Self::commit_rolled_back_sequences`] may have something to write.
    pub(super) fn has_rolled_back_sequences(&self) -> bool {
        self.session.rolled_back_temp_ids.is_some() || self.get_id_floors().has_assignments(None)
    }

    /// Commits the values of sequences that rollbacks have undone. The session must have no transaction.
    /// It waits for no lock, and so leaves the main database to a later step while another transaction writes.
    pub(super) async fn commit_rolled_back_sequences(&mut self) -> Result<(), SqlError> {
        if self.get_id_floors().has_assignments(None)
            && !(self.shared.get_locks()).is_requested(&LockTarget::Schema, LockMode::Shared)
        {
            self.session.write_guard = self.shared.write_lock.try_acquire(self.id);
        }
        let (writes_main, has_committed) = (self.session.write_guard.is_some(), self.has_committed);
        let temp_ids = self.session.rolled_back_temp_ids.clone();
        if !writes_main && temp_ids.is_none() {
            return Ok(());
        }
        let commit = async {
            self.begin_transaction(TransactionMode::Deferred).await?;
            if writes_main {
                self.lower_sequences(None).await?;
            }
            if let Some(ids) = &temp_ids {
                self.write_temp_sequences(ids).await?;
            }
            self.commit_transaction().await
        };
        let result = commit.await;
        self.end_transaction();
        self.has_committed = has_committed;
        // The next step tries again after an interrupt. Any other error must not fail all later steps.
        if result.is_err() {
            self.task.check_interrupt()?;
        }
        self.session.rolled_back_temp_ids = None;
        if writes_main {
            self.get_id_floors().remove_assignments(None);
        }
        Ok(())
    }

    /// Follows `ROLLBACK TO`, and writes the values of sequences again that it must not undo.
    pub(super) async fn rewrite_rolled_back_sequences(&mut self) -> Result<(), SqlError> {
        if !(self.task.trace.exchange_lowered_ids(Vec::new())).is_empty()
            || !self.task.trace.is_replay() && self.get_id_floors().has_assignments(Some(self.id))
        {
            self.lower_sequences(Some(self.id)).await?;
        }
        let temp_ids = &self.get_workspace()?.temp_ids;
        if temp_ids.floors.has_active_floors() {
            let ids = temp_ids.clone();
            self.write_temp_sequences(&ids).await?;
        }
        Ok(())
    }

    /// Writes [`IdFloors::list_assigned_floors`] of `session` to `sqlite_sequence`. A replay skips each
    /// sequence that has changed since the first execution.
    async fn lower_sequences(&mut self, session: Option<SessionId>) -> Result<(), SqlError> {
        self.prepare_plan(b"", &[], &Default::default()).await?;
        self.buffer_cursors().await?;
        let stored_values = self.read_stored_sequences().await?;
        let floors = self.get_id_floors().list_assigned_floors(session);
        let mut changes = Vec::from_iter(floors.into_iter().filter_map(|(table, floor)| {
            let old_id = *stored_values.get(&table)?;
            (old_id > floor).then_some((table, old_id, floor))
        }));
        if session.is_some() {
            changes = self.task.trace.exchange_lowered_ids(changes);
        }
        let values =
            FloorMap::from_iter(changes.into_iter().filter_map(|(table, old_id, new_id)| {
                (stored_values.get(&table) == Some(&old_id)).then_some((table, new_id))
            }));
        let lower = |connection: &mut Connection, _: &Task| {
            write_sequences(connection, Namespace::Main, &FloorMap::new(), &values)
        };
        self.run_in_transaction(Effect::Write, lower).await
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

/// Raises sequences to `floors`, and sets them to `assigned_values`, which take precedence. Ignores tables
/// that do not exist. Runs on a coroutine.
pub(super) fn write_sequences(
    connection: &Connection,
    namespace: Namespace,
    floors: &FloorMap,
    assigned_values: &FloorMap,
) -> Result<(), SqlError> {
    let schema = namespace.get_sqlite_name();
    let tables_sql = format!(
        "SELECT name FROM {schema}.sqlite_schema WHERE type = 'table' AND instr(lower(sql), 'autoincrement') \
         AND EXISTS (SELECT 1 FROM {schema}.sqlite_schema WHERE name = 'sqlite_sequence')"
    );
    let update_sql = format!(
        "UPDATE {schema}.sqlite_sequence SET seq = ?2 WHERE name = ?1 AND (seq < ?2 OR ?3)"
    );
    let insert_sql = format!(
        "INSERT INTO {schema}.sqlite_sequence SELECT ?1, ?2 \
         WHERE NOT EXISTS (SELECT 1 FROM {schema}.sqlite_sequence WHERE name = ?1)"
    );
    connection.handle.run_trusted(|connection| {
        let names: Vec<String> = (connection
            .prepare(&tables_sql)?
            .query_map([], |row| row.get(0))?)
        .collect::<Result<_, _>>()?;
        for name in names {
            let table = TableKey::new(name.as_bytes());
            let assigned_id = assigned_values.get(&table);
            if let Some(id) = assigned_id.or(floors.get(&table)) {
                connection.execute(&update_sql, (&name, id, assigned_id.is_some()))?;
                connection.execute(&insert_sql, (&name, id))?;
            }
        }
        Ok(())
    })
}

/// Runs on a coroutine.
pub(super) fn read_sequences(
    connection: &Connection,
    namespace: Namespace,
) -> Result<FloorMap, SqlError> {
    let schema = namespace.get_sqlite_name();
    let sql = format!(
        "SELECT CAST(name AS BLOB), CAST(seq AS INTEGER) FROM {schema}.sqlite_sequence WHERE name || seq NOT NULL"
    );
    connection.handle.run_trusted(|connection| {
        if !connection.table_exists(Some(schema), "sqlite_sequence")? {
            return Ok(FloorMap::new());
        }
        let mut statement = connection.prepare(&sql)?;
        statement
            .query_map([], |row| {
                Ok((TableKey::new(&row.get::<_, Vec<u8>>(0)?), row.get(1)?))
            })?
            .collect()
    })
}

/// Runs on a coroutine.
fn read_table_definitions(
    connection: &Connection,
    namespace: Namespace,
) -> Result<BTreeMap<TableKey, String>, SqlError> {
    let schema = namespace.get_sqlite_name();
    let sql = format!("SELECT name, sql FROM {schema}.sqlite_schema WHERE type = 'table'");
    connection.handle.run_trusted(|connection| {
        let mut statement = connection.prepare(&sql)?;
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
