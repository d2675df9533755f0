//! Describing and executing one statement.

use std::rc::Rc;

use tenure_protocol::statement::{
    Column, Description, Execution, Output, SessionState, Settings, TransactionMode, TypeOid,
};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::schema::{ConstraintMode, Namespace};
use tenure_sql::{CommandTag, ParameterSource};

use super::RunningRequest;
use super::admission::is_replayable;
use super::autocommit::{check_table_locks, get_skipping_mode};
use super::cursor::create_buffer_error;
use super::reservation::choose_plan;
use crate::OutputSink;
use crate::connection::{Connection, InsertForm, Plan, Progress, RunningPlan};
use crate::coroutine::report_failure;
use crate::foreign_keys::DeferredChecks;
use crate::id_floors::SEQUENCE_TABLE;
use crate::locks::TableKey;
use crate::pages::Snapshot;
use crate::sqlite::PragmaAssignment;
use crate::task::Task;
use crate::trace::create_stop_error;
use crate::transaction::Cursor;
use crate::transaction::Phase;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Effect {
    Read,
    Write,
    SchemaChange,
}

impl RunningRequest<'_> {
    pub(super) async fn describe_statement(
        &mut self,
        sql: &[u8],
        parameter_types: &[TypeOid],
        settings: &Settings,
    ) -> Result<(), SqlError> {
        // DDL has the description of an empty statement, and is checked against the schema only when it runs.
        let sql = match str::from_utf8(sql).is_ok_and(tenure_sql::is_definition) {
            true => b"",
            false => sql,
        };
        let plan = self.prepare_plan(sql, parameter_types, settings).await?;
        self.outputs.push(describe_plan(&plan, &plan.columns));
        Ok(())
    }

    pub(super) async fn execute_statement(
        &mut self,
        execution: &Execution,
        sink: &mut impl OutputSink,
    ) -> Result<(), SqlError> {
        if let Some(limit) = execution.row_limit {
            self.remove_cursor(limit.cursor);
        }
        // The schema may change during the wait for the lock, so the plan is looked up again after it.
        let (plan, (cursor, columns)) = loop {
            let plan = match self.prepared_plan.take() {
                Some(plan) => plan,
                None => {
                    (self.prepare_plan(
                        &execution.sql,
                        &execution.parameter_types,
                        &execution.settings,
                    ))
                    .await?
                }
            };
            plan.check_execution(execution)?;
            if let Some(call) = plan.translation.advisory_call {
                return Box::pin(self.run_advisory_call(call, plan, execution)).await;
            }
            let can_write = self.session.write_guard.is_some() || self.writes_privately();
            let old_temp_sequences = match self.can_redefine_temp_sequences(&plan) {
                true => Some(Box::pin(self.start_temp_redefinition()).await?),
                false => None,
            };
            if plan.translation.is_definition {
                self.run_deferred_checks(DeferredChecks::check_schema_change)
                    .await?;
            }
            let result = if plan.translation.constraint_mode.is_some()
                && self.get_phase() == Some(Phase::ReadOnly)
            {
                Some((Cursor::create_empty(), Rc::default()))
            } else if (plan.needs_write_lock || plan.is_script()) && !can_write {
                None
            } else if plan.translation.is_definition && plan.translation.statements.is_empty() {
                let cursor = Cursor::Buffered {
                    rows: Default::default(),
                    change_count: Some(CommandTag::SKIPPED_ROW_COUNT),
                };
                Some((cursor, Rc::default()))
            } else if let Some(mode) = &plan.translation.constraint_mode {
                (Box::pin(self.set_constraint_mode(mode)).await?).map(|it| (it, Rc::default()))
            } else if let Some(assignment) = plan.effects.assignment {
                Some((
                    Box::pin(self.assign_pragma(assignment)).await?,
                    Rc::default(),
                ))
            } else if plan.is_script()
                || plan.translation.is_definition
                    && !is_replayable(&plan)
                    && self.can_affect_floors()
            {
                Some((
                    Box::pin(self.run_script(&plan, execution)).await?,
                    Rc::default(),
                ))
            } else if plan.is_row_change()
                && (self.session.transaction.is_some() || !self.shared.rowid_sequences.is_empty())
            {
                let (shared, id) = (self.shared, self.id);
                let form = (self.session.transaction.as_ref())
                    .map_or(InsertForm::Select, |it| it.insert_form);
                let (connection, task) = self.get_connection();
                let chosen_plan =
                    choose_plan(shared, id, connection, task, plan.clone(), form).await?;
                let result = self.start_plan(chosen_plan, execution).await;
                self.task.rowid_source.take();
                result?
            } else {
                self.start_plan(plan.clone(), execution).await?
            };
            if plan.translation.is_definition {
                self.run_deferred_checks(DeferredChecks::check_schema_change)
                    .await?;
            }
            if let Some(old_sequences) = old_temp_sequences {
                Box::pin(self.finish_temp_redefinition(&old_sequences)).await?;
            }
            match result {
                Some(result) => break (plan, result),
                None if self.session.write_guard.is_some() => return Err(create_busy_error()),
                None if self.session.transaction.is_some()
                    || self.needs_implicit_transaction(&plan) =>
                {
                    self.is_lock_missing = true;
                    return Err(create_stop_error());
                }
                None => self.lock_for_autocommit(&plan).await?,
            }
        };
        if self.session.transaction.is_none() && matches!(cursor, Cursor::Buffered { .. }) {
            self.end_transaction();
        }
        if execution.result_types.is_none() {
            self.outputs.push(describe_plan(&plan, &columns));
        }
        // Its rows depend on the connection, so a replay must not compare them.
        if self.session.transaction.is_some() && plan.describes_connection() {
            self.outputs.finish_digest();
        }
        self.send_rows(cursor, execution.row_limit, sink).await
    }

    pub(super) async fn prepare_plan(
        &mut self,
        sql: &[u8],
        parameter_types: &[TypeOid],
        settings: &Settings,
    ) -> Result<Rc<Plan>, SqlError> {
        let (connection, task) = self.open_view().await?;
        connection
            .prepare_plan(task, sql, parameter_types, settings)
            .await
    }

    /// Gives the session a connection, at the head unless its transaction has a snapshot already.
    async fn open_view(&mut self) -> Result<(&mut Connection, &Task), SqlError> {
        let (store, can_write) = (&self.shared.store, self.writes_privately());
        let connection = match self.session.connection.take() {
            Some(connection) => connection,
            None => self.take_connection().await?,
        };
        let connection = self.session.connection.insert(connection);
        if self.session.write_guard.is_some() {
            connection.view.allow_writes();
        } else if let Some(transaction) = &mut self.session.transaction {
            let snapshot = &mut transaction.workspace.snapshot;
            let snapshot = snapshot.get_or_insert_with(|| Snapshot::open_at_head(store));
            (connection.view).open_transaction_snapshot(snapshot, can_write);
        } else if !connection.has_main_transaction() {
            connection.view.open_snapshot();
        }
        Ok((connection, &self.task))
    }

    async fn take_connection(&self) -> Result<Box<Connection>, SqlError> {
        let (pool, pragmas) = (&self.shared.pool, self.task.state.get().pragmas);
        let cpu_share = &self.task.context.cpu_share;
        // A preempted request keeps its connection. Taking a colder one would compile the statement again,
        // which spends the slice and so preempts the next request.
        if cpu_share.has_unfinished_short_request()
            && !self.task.has_priority.get()
            && pool.has_many_statements()
        {
            Box::pin(self.task.wait(cpu_share.wait_for_short_requests())).await?;
        }
        let schema_lsn = self.get_snapshot_version().schema_lsn;
        match pool.try_take_connection(pragmas, schema_lsn)? {
            Some(connection) => Ok(connection),
            None => {
                Box::pin(
                    self.task
                        .wait(pool.wait_for_connection(pragmas, schema_lsn)),
                )
                .await?
            }
        }
    }

    pub(super) fn get_connection(&mut self) -> (&mut Connection, &Task) {
        let connection = self.session.connection.as_mut();
        (connection.expect("the step has opened a view"), &self.task)
    }

    /// Runs `function` on a coroutine, in the session's transaction if it has one. A transaction that
    /// only reads, and lacks the write lock, needs none in SQLite.
    pub(super) async fn run_in_transaction<T>(
        &mut self,
        effect: Effect,
        function: impl FnOnce(&mut Connection, &Task) -> Result<T, SqlError>,
    ) -> Result<T, SqlError> {
        let is_private = self.writes_privately();
        let (session, task) = (&mut self.session, &*self.task);
        let must_attach = effect != Effect::Read || session.write_guard.is_some();
        let changes_schema = effect == Effect::SchemaChange;
        let connection = session
            .connection
            .as_mut()
            .expect("the step has opened a view");
        let run_statement = |connection: &mut Connection| {
            if let Some(transaction) = session.transaction.as_mut().filter(|_| must_attach) {
                transaction.workspace.attach(connection, is_private)?;
            }
            if changes_schema {
                connection.begin_schema_change();
                return connection.track_temp_objects(|it| function(it, task));
            }
            function(connection, task)
        };
        connection.run(task, run_statement).await
    }

    /// Returns the rows and their columns, or `None` if the statement turns out to need the write lock.
    async fn start_plan(
        &mut self,
        plan: Rc<Plan>,
        execution: &Execution,
    ) -> Result<Option<(Cursor, Rc<[Column]>)>, SqlError> {
        // Outside a transaction, `FOR UPDATE` is buffered like a write, to release the lock sooner.
        if plan.is_read_only && (self.session.transaction.is_some() || !plan.needs_write_lock) {
            let bind_plan = |_: &mut Connection, _: &Task| RunningPlan::start(plan, execution);
            let running_plan = self.run_in_transaction(Effect::Read, bind_plan).await?;
            let columns = running_plan.get_columns();
            return Ok(Some((Cursor::Streaming(running_plan), columns)));
        }
        self.buffer_cursors().await?;
        let is_setval = !plan.columns.is_empty()
            && plan.table_use.written_tables == [TableKey::new(SEQUENCE_TABLE)];
        let old_sequences = match is_setval && self.session.transaction.is_some() {
            true => Some(Box::pin(self.read_stored_sequences()).await?),
            false => None,
        };
        let max_size = self.get_free_buffer_size();
        let (mut rows, limits) = (Vec::new(), &self.shared.config.limits);
        let mut columns = plan.columns.clone();
        let mut write = |connection: &Connection, task: &Task| {
            count_changes(connection, task, plan.is_row_change(), || {
                let mut running_plan = RunningPlan::start(plan.clone(), execution)?;
                if plan.translation.parameter_source == ParameterSource::CopyRows {
                    return running_plan.copy_rows(execution, connection, &mut rows);
                }
                columns = running_plan.get_columns();
                let result = match running_plan.write_rows(&mut rows, max_size, &mut 0, u64::MAX) {
                    Ok(Progress::Paused) => Err(create_buffer_error(
                        limits,
                        "the size of the rows that the write returns",
                    )),
                    result => result,
                };
                // Resetting a write whose rows could not be encoded would otherwise commit it.
                result.inspect_err(|error| report_failure(error.clone()))
            })
        };
        let run_plan = |connection: &mut Connection, task: &Task| {
            if connection.handle.is_autocommit() || plan.translation.is_definition {
                return write(connection, task);
            }
            let mut checks = std::mem::take(&mut connection.deferred_checks);
            let result = (connection.handle)
                .collect_deferred_checks(&mut checks, || write(connection, task));
            connection.deferred_checks = checks;
            result
        };
        let effect = match plan.effects.changes_schema {
            true => Effect::SchemaChange,
            false => Effect::Write,
        };
        check_table_locks(&self.task, &plan)?;
        self.task.sequence_writes.take();
        self.task.temp_sequence_writes.take();
        self.task.temp_sequence_use.take();
        self.task.raised_ids.take();
        self.task.set_miss_deferral(self.should_defer_misses(&plan));
        let locker = self
            .task
            .autocommit_session
            .get()
            .zip(Some(get_skipping_mode(&plan)));
        self.task.skipping_locker.set(locker);
        let result = (self.run_in_transaction(effect, run_plan)).await;
        self.task.skipping_locker.set(None);
        self.task.set_miss_deferral(false);
        if result? == Progress::NeedsWriteLock {
            return Ok(None);
        }
        if let Some(old_sequences) = old_sequences {
            Box::pin(self.keep_later_ids(&old_sequences)).await?;
        }
        self.apply_sequence_writes(&plan, &rows);
        self.record_temp_ids(&plan, &rows);
        let raised_ids = self.task.raised_ids.take();
        if !raised_ids.is_empty() && self.session.transaction.is_some() {
            Box::pin(self.record_raised_ids(raised_ids)).await?;
        }
        let change_count = plan
            .is_row_change()
            .then(|| self.task.state.get().change_count);
        Ok(Some((
            Cursor::Buffered {
                rows: self.reserve_rows(rows),
                change_count,
            },
            columns,
        )))
    }

    /// Runs the statements of a script atomically, under the write lock.
    async fn run_script(
        &mut self,
        script: &Plan,
        execution: &Execution,
    ) -> Result<Cursor, SqlError> {
        // An edit of `sqlite_schema` is a change that no plan runs.
        self.buffer_cursors().await?;
        let is_autocommit = self.session.transaction.is_none();
        self.begin_transaction(TransactionMode::Deferred).await?;
        self.store_id_floors().await?;
        let old_sequences = match is_autocommit {
            true => None,
            false => Some(self.read_sequence_state(Namespace::Main).await?),
        };
        let mut cursor = Cursor::create_empty();
        for index in 0..script.translation.statements.len() {
            let compile = |connection: &mut Connection, _: &Task| {
                connection.compile_script_statement(&script.translation, index)
            };
            let plan = self.run_in_transaction(Effect::Read, compile).await?;
            (cursor, _) = self
                .start_plan(plan, execution)
                .await?
                .ok_or_else(create_busy_error)?;
            // A script returns no rows.
            match &mut cursor {
                Cursor::Buffered { rows, .. } => rows.clear(),
                Cursor::Evicted(_) => {}
                Cursor::Streaming(plan) => {
                    let drain = |_: &mut Connection, _: &Task| {
                        plan.write_rows(&mut Vec::new(), usize::MAX, &mut 0, u64::MAX)
                    };
                    self.run_in_transaction(Effect::Read, drain).await?;
                    cursor = Cursor::create_empty();
                }
            }
        }
        self.clear_generated_ids();
        if let Some(old_sequences) = old_sequences {
            let new_sequences = self.read_sequence_state(Namespace::Main).await?;
            self.get_id_floors()
                .record_redefinitions(&old_sequences, &new_sequences);
        } else {
            self.commit_transaction().await?;
        }
        Ok(cursor)
    }

    /// Returns `None` if the session lacks the write lock. The mode is a part of SQLite's transaction,
    /// which only the holder of that lock keeps open.
    async fn set_constraint_mode(
        &mut self,
        mode: &ConstraintMode,
    ) -> Result<Option<Cursor>, SqlError> {
        if self.session.write_guard.is_none() {
            return Ok(None);
        } else if self.session.transaction.is_some() {
            let set_mode = |connection: &mut Connection, _: &Task| {
                connection
                    .deferred_checks
                    .set_mode(&*connection.handle, mode)
            };
            self.run_in_transaction(Effect::Write, set_mode).await?;
        }
        Ok(Some(Cursor::create_empty()))
    }

    async fn assign_pragma(&mut self, assignment: PragmaAssignment) -> Result<Cursor, SqlError> {
        // SQLite does not apply some settings while a statement is running.
        self.buffer_cursors().await?;
        if let PragmaAssignment::DeferForeignKeys(is_deferred) = assignment {
            let (connection, task) = self.get_connection();
            if !connection.handle.is_autocommit() {
                let set_deferral = |it: &mut Connection| {
                    it.deferred_checks
                        .set_defers_all(&*it.handle, is_deferred)?;
                    it.handle.set_foreign_key_deferral(is_deferred)
                };
                connection.run(task, set_deferral).await?;
            }
            if let Some(transaction) = &mut self.session.transaction {
                transaction.workspace.defers_foreign_keys = is_deferred;
            }
        }
        let state = self.task.state.get();
        let pragmas = assignment.apply(state.pragmas, self.session.transaction.is_some())?;
        self.task.state.set(SessionState { pragmas, ..state });
        Ok(Cursor::create_empty())
    }

    pub(super) async fn discard_temp_objects(&mut self) -> Result<(), SqlError> {
        if self.session.transaction.is_none() {
            self.session.discard_temp_objects();
        } else if self.session.temp_objects.is_some() || self.session.has_uncommitted_temp_writes()
        {
            self.buffer_cursors().await?;
            let (connection, task) = self.open_view().await?;
            connection
                .run(task, |connection| {
                    connection.synchronize(task.state.get().pragmas)
                })
                .await?;
            self.run_in_transaction(Effect::SchemaChange, |connection, _| {
                connection.drop_temp_objects()
            })
            .await?;
        }
        Ok(())
    }
}

/// Runs a write with the session's `last_insert_rowid()`, and updates the session's counters.
pub(super) fn count_changes(
    connection: &Connection,
    task: &Task,
    is_row_change: bool,
    write: impl FnOnce() -> Result<Progress, SqlError>,
) -> Result<Progress, SqlError> {
    let (handle, mut state) = (&connection.handle, task.state.get());
    handle.set_last_insert_rowid(state.last_insert_rowid);
    let previous_total = handle.get_total_change_count();
    let result = write();
    if result != Ok(Progress::NeedsWriteLock) {
        let added_count = handle.get_total_change_count().wrapping_sub(previous_total);
        state.last_insert_rowid = handle.get_last_insert_rowid();
        state.total_change_count = state.total_change_count.wrapping_add(added_count);
        if is_row_change {
            // A statement that fails before it starts leaves another session's count in SQLite.
            state.change_count = handle.get_change_count().min(added_count);
        }
        task.state.set(state);
    }
    result
}

pub(super) fn describe_plan(plan: &Plan, columns: &[Column]) -> Output {
    Output::Description(Description {
        parameter_types: plan.translation.describe_parameters(),
        columns: columns.to_vec(),
    })
}

fn create_busy_error() -> SqlError {
    SqlError::new(
        SqlState::INTERNAL_ERROR,
        "SQLite reported a busy database to the holder of the write lock",
    )
}
