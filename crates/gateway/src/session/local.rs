//! The statements about a session's own state: parameters, prepared statements and portals.

use std::time::Instant;

use bytes::Bytes;
use tenure_protocol::statement::{
    Column, Description, Execution, PragmaSet, SessionState, Step, TypeOid,
};
use tenure_protocol::{SessionIsolation, SqlError, SqlState};
use tenure_sql_core::settings::find_definition;
use tenure_sql_core::{
    BOUND_PATH_ENTRY, CommandTag, SEARCH_PATH_PARAMETER, Statement, TransactionOptions,
    classify_statement, list_setting_calls, oid,
};

use super::Session;
use super::batch::{Announcement, StepOutput};
use super::parameters::{self, DEFAULT_ISOLATION, DEFAULT_READ_ONLY, ISOLATION, READ_ONLY};
use super::prepared::Prepared;
use super::statements::ResultOptions;
use super::statements::decode_sql;
use super::transaction::Transaction;
use crate::routing::HOLD_TIMEOUT;
use crate::wire::{Interrupt, Outcome, backend};

pub(super) const UNLOCK_ALL_QUERY: &str = "SELECT pg_advisory_unlock_all()";

impl Session {
    /// Describes a statement that the session runs itself.
    pub(super) async fn describe_session_statement(
        &mut self,
        statement: &Statement<'_>,
        mut parameter_types: Vec<TypeOid>,
    ) -> Outcome<Description> {
        let columns = match statement {
            Statement::Execute { name, .. } => {
                // The statement that it names may still await its description.
                Box::pin(self.run_batch()).await?;
                self.statements.get(name)?.get_columns().to_vec()
            }
            Statement::Declare { sql, .. } => {
                let query = Box::pin(self.describe_query(sql, parameter_types)).await?;
                parameter_types = query.get_parameter_types();
                Vec::new()
            }
            Statement::Fetch(fetch) if fetch.tag == CommandTag::FETCH => {
                Box::pin(self.describe_cursor(&fetch.name))
                    .await?
                    .get_columns()
                    .to_vec()
            }
            _ => list_show_columns(statement),
        };
        Ok(Description {
            parameter_types,
            columns,
        })
    }

    /// Runs a statement about the session's own state. The batch is empty.
    pub(super) async fn run_local_statement(
        &mut self,
        statement: Statement<'_>,
        options: ResultOptions,
    ) -> Outcome<CommandTag> {
        Ok(CommandTag(match statement {
            Statement::Set {
                name,
                value,
                is_local,
            } => {
                if is_local {
                    self.warn_outside_block("SET LOCAL");
                }
                self.set_parameter(&name, value.as_deref(), is_local)
                    .await?;
                "SET"
            }
            Statement::SetConfig {
                ref name,
                ref value,
                is_local,
            } => {
                self.set_parameter(name, Some(value), is_local).await?;
                self.show_parameters(&statement, &options).await?;
                "SELECT 1"
            }
            Statement::SetTransaction(options) => {
                self.set_transaction_options(options).await?;
                "SET"
            }
            Statement::SetSessionCharacteristics(options) => {
                if let Some(name) = options.isolation {
                    self.set_parameter(DEFAULT_ISOLATION, Some(name.as_str()), false)
                        .await?;
                }
                if let Some(is_read_only) = options.is_read_only {
                    let value = parameters::format_boolean(is_read_only);
                    self.set_parameter(DEFAULT_READ_ONLY, Some(value), false)
                        .await?;
                }
                "SET"
            }
            Statement::Reset(name) => {
                self.set_parameter(&name, None, false).await?;
                "RESET"
            }
            Statement::ResetAll => {
                self.parameters.reset_all();
                "RESET"
            }
            Statement::Show(_) | Statement::ShowAll => {
                self.show_parameters(&statement, &options).await?;
                "SHOW"
            }
            Statement::Prepare {
                name,
                parameter_types,
                sql,
            } => {
                self.prepare_statement(&name, &sql, parameter_types).await?;
                "PREPARE"
            }
            Statement::Deallocate(name) => {
                self.statements.get(&name)?;
                self.statements.replace(name.into(), None);
                "DEALLOCATE"
            }
            Statement::DeallocateAll => {
                self.statements.clear_named();
                "DEALLOCATE ALL"
            }
            Statement::DiscardAll => {
                self.discard_all().await?;
                "DISCARD ALL"
            }
            Statement::DiscardSequences => {
                self.run_batch().await?;
                self.state.sequence_use_count = 0;
                "DISCARD SEQUENCES"
            }
            Statement::DiscardTemp => {
                self.discard_temp_objects();
                "DISCARD TEMP"
            }
            Statement::Close(name) => {
                self.close_portals(Some(&name))?;
                "CLOSE CURSOR"
            }
            Statement::CloseAll => {
                self.close_portals(None)?;
                "CLOSE CURSOR ALL"
            }
            _ => unreachable!("{statement:?} is handled before it gets here"),
        }))
    }

    /// asyncpg's pool sends this call after each use of a connection, and reports its error as the outcome
    /// of that use. So it must not fail with a writer that it does not need.
    pub(super) fn is_needless_unlock(&self, sql: &[u8], options: &ResultOptions) -> bool {
        sql.eq_ignore_ascii_case(UNLOCK_ALL_QUERY.as_bytes())
            && matches!(options.announcement, Announcement::IfAny)
            && self.transaction == Transaction::Idle
            && self.batch.steps.is_empty()
            && self.state.advisory_locks.is_none()
    }

    pub(super) async fn answer_needless_unlock(&mut self) -> Outcome<CommandTag> {
        self.run_batch().await?;
        let column = Column::new("pg_advisory_unlock_all", tenure_sql_core::VOID);
        backend::write_row_description(&mut self.client.output, &[column], &[]);
        backend::write_text_row(&mut self.client.output, &[""]);
        Ok(CommandTag("SELECT 1"))
    }

    /// Applies the calls of `set_config` with which a simple query starts, and returns its execution. As a portal
    /// does, that has the names and literals of the settings before those calls.
    pub(super) async fn bind_setting_query(&mut self, sql: &Bytes) -> Outcome<Execution> {
        let (settings, time_zone) = (
            self.parameters.get_settings().clone(),
            self.parameters.get_time_zone(),
        );
        self.apply_setting_calls(sql, &[]).await?;
        let path = settings.get(SEARCH_PATH_PARAMETER);
        let has_path_changed = self.parameters.get_settings().get(SEARCH_PATH_PARAMETER) != path;
        let bound_path = path.or_else(|| Some(find_definition(SEARCH_PATH_PARAMETER)?.default));
        let entry = bound_path
            .filter(|_| has_path_changed)
            .map(|it| (BOUND_PATH_ENTRY, it));
        Ok(Execution {
            settings: entry.into_iter().collect(),
            has_time_zone_changed: self.parameters.get_time_zone() != time_zone,
            ..Execution::new(sql.clone())
        })
    }

    /// Applies the calls of `set_config` with which `sql` starts. The writer then only returns their values.
    pub(super) async fn apply_setting_calls(
        &mut self,
        sql: &[u8],
        values: &[Option<Bytes>],
    ) -> Outcome {
        let get_parameter =
            |index: usize| String::from_utf8(values.get(index)?.as_deref()?.to_vec()).ok();
        for call in list_setting_calls(decode_sql(sql)?, &get_parameter) {
            self.run_batch().await?;
            self.set_parameter(&call.name, Some(&call.value), call.is_local)
                .await?;
        }
        Ok(())
    }

    async fn set_parameter(&mut self, name: &str, value: Option<&str>, is_local: bool) -> Outcome {
        let mut options = TransactionOptions::default();
        match (name, value) {
            (READ_ONLY, Some(value)) => {
                options.is_read_only = Some(parameters::parse_boolean(name, value)?);
            }
            (ISOLATION, Some(value)) => {
                options.isolation = Some(parameters::parse_isolation(name, value)?);
            }
            (READ_ONLY | ISOLATION, None) => {}
            _ => {
                let limits = self.handle.get_limits();
                self.parameters.set_value(name, value, is_local, limits)?;
                self.update_transaction_timer();
                return Ok(());
            }
        }
        self.set_transaction_options(options).await
    }

    async fn show_parameters(
        &mut self,
        statement: &Statement<'_>,
        options: &ResultOptions,
    ) -> Outcome {
        let columns = list_show_columns(statement);
        let isolation = match statement {
            Statement::SetConfig { name, value, .. }
                if name == ISOLATION && !self.transaction.is_block() =>
            {
                SessionIsolation {
                    transaction: Some(parameters::parse_isolation(name, value)?),
                    ..SessionIsolation::default()
                }
            }
            Statement::Show(name) | Statement::SetConfig { name, .. }
                if name != ISOLATION && name != DEFAULT_ISOLATION =>
            {
                SessionIsolation::default()
            }
            _ => {
                let isolation = self.fetch_isolation().await?;
                self.retain_shown_isolation(isolation.get_transaction_name());
                isolation
            }
        };
        let is_read_only = match statement {
            // Outside a transaction, the value lasts only for this statement.
            Statement::SetConfig { name, value, .. } if name == READ_ONLY => {
                parameters::parse_boolean(name, value)?
            }
            _ => self.is_read_only(),
        };
        let get_value = |name| match name {
            READ_ONLY => Ok(parameters::format_boolean(is_read_only)),
            _ => {
                (isolation.get_parameter(name)).map_or_else(|| self.parameters.get_value(name), Ok)
            }
        };
        let rows = match statement {
            Statement::Show(name) | Statement::SetConfig { name, .. } => {
                vec![vec![get_value(name)?]]
            }
            _ => parameters::iter_names()
                .map(|name| Ok(vec![name, get_value(name)?, ""]))
                .collect::<Outcome<_>>()?,
        };
        if matches!(options.announcement, Announcement::IfAny) {
            backend::write_row_description(&mut self.client.output, &columns, &[]);
        }
        for row in rows {
            backend::write_text_row(&mut self.client.output, &row);
        }
        Ok(())
    }

    async fn prepare_statement(&mut self, name: &str, sql: &str, types: Vec<TypeOid>) -> Outcome {
        let (Statement::Engine(engine_statement), false) =
            (classify_statement(sql)?, name.is_empty())
        else {
            let message = "PREPARE takes a name and a SELECT, INSERT, UPDATE, DELETE or VALUES";
            return Err(Interrupt::create_error(SqlState::SYNTAX_ERROR, message));
        };
        let statement = Prepared::new(
            sql,
            Some(engine_statement),
            types,
            self.get_literal_context(),
        );
        self.statements.insert(name.into(), statement.clone())?;
        self.request_description(&statement);
        let outcome = self.run_batch().await;
        if outcome.is_err() {
            self.statements.replace(name.into(), None);
        }
        outcome
    }

    async fn discard_all(&mut self) -> Outcome {
        if self.transaction != Transaction::Idle || self.is_running_script {
            let message = "DISCARD ALL cannot run inside a transaction block";
            return Err(Interrupt::create_error(
                SqlState::ACTIVE_SQL_TRANSACTION,
                message,
            ));
        }
        let previous_state = self.state;
        self.state = SessionState {
            temp_objects: previous_state.temp_objects,
            advisory_locks: previous_state.advisory_locks,
            listener: previous_state.listener,
            ..Default::default()
        };
        self.statements.clear_named();
        self.parameters.reset_all();
        self.parameters.commit_changes();
        self.portals.clear();
        self.drop_portals();
        // A pooler ignores an error of this statement, and would give the remaining state to its next client.
        let deadline = Instant::now() + HOLD_TIMEOUT;
        loop {
            self.push_discard_steps(previous_state.pragmas);
            match self.run_batch().await {
                Err(Interrupt::Error(error))
                    if error.state == SqlState::QUERY_CANCELED && Instant::now() < deadline => {}
                Err(Interrupt::Error(error)) => {
                    let message =
                        format!("terminating connection because DISCARD ALL failed ({error})");
                    return Err(SqlError::new(SqlState::CRASH_SHUTDOWN, message).into());
                }
                outcome => return outcome,
            }
        }
    }

    fn push_discard_steps(&mut self, previous_pragmas: PragmaSet) {
        if self.state.advisory_locks.is_some() {
            let execution = Execution::new(UNLOCK_ALL_QUERY.into());
            self.push_step(Step::Execute(execution), StepOutput::Discard);
        }
        if self.state.listener.is_some() {
            self.push_step(
                Step::Execute(Execution::new("UNLISTEN *".into())),
                StepOutput::Discard,
            );
        }
        // The request also tells the writer that no PRAGMA pins the session any more.
        if self.state.temp_objects.is_some() || previous_pragmas != PragmaSet::default() {
            self.push_step(Step::DiscardTempObjects, StepOutput::Discard);
        }
    }

    fn discard_temp_objects(&mut self) {
        // The state names temp objects only once the reply to their commit has arrived.
        if self.state.temp_objects.is_some()
            || self.state.transaction.is_some()
            || !self.batch.steps.is_empty()
        {
            self.push_transactional_step(Step::DiscardTempObjects, StepOutput::Discard, true);
        }
    }
}

/// Returns no columns for a statement other than `SHOW`, `set_config` and `pg_export_snapshot`.
fn list_show_columns(statement: &Statement) -> Vec<Column> {
    let names = match statement {
        Statement::Show(name) => vec![parameters::get_canonical_name(name)],
        Statement::SetConfig { .. } => vec!["set_config"],
        Statement::ExportSnapshot => vec!["pg_export_snapshot"],
        Statement::ShowAll => vec!["name", "setting", "description"],
        _ => Vec::new(),
    };
    let create_column = |name: &str| Column::new(name, oid::TEXT);
    names.into_iter().map(create_column).collect()
}
