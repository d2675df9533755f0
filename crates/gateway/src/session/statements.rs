//! Runs one classified statement, from a `Query` or from a portal.

use bytes::Bytes;
use tenure_protocol::SqlState;
use tenure_protocol::statement::{Execution, Format, RowLimit, Step, TypeOid};
use tenure_sql_core::directives::{EXPORT_SNAPSHOT_QUERY, IMPORT_SNAPSHOT_PREFIX};
use tenure_sql_core::{
    CommandTag, EngineStatement, SYNTAX_CHECK_DIRECTIVE, Statement, bind_arguments,
    classify_statement, is_grammar_error, may_call_set_config, split_statements,
};

use super::Session;
use super::batch::{Announcement, Response, StepOutput};
use super::portals::Arguments;
use super::transaction::Transaction;
use crate::routing::create_cancel_error;
use crate::wire::backend::Signal;
use crate::wire::{Interrupt, Outcome};

/// How the client expects a statement's rows.
pub(super) struct ResultOptions {
    pub announcement: Announcement,
    pub formats: Vec<Format>,
    /// The column types that the client was told.
    pub types: Option<Vec<TypeOid>>,
    pub row_limit: Option<RowLimit>,
}

impl ResultOptions {
    const SIMPLE_QUERY: Self = Self {
        announcement: Announcement::IfAny,
        formats: Vec::new(),
        types: None,
        row_limit: None,
    };
}

impl Session {
    pub(super) async fn run_query(&mut self, query: Bytes) -> Outcome {
        self.check_unnamed_statement();
        self.close_declared_unnamed_portal();
        // A cancel that arrived earlier was meant for another statement.
        self.handle.take_cancel_request();
        self.wait_to_parse(query.len()).await;
        let script = decode_sql(&query)?;
        let (mut statements, mut is_checked) = (split_statements(script).peekable(), false);
        if statements.peek().is_none() {
            (self.batch).push_response(Response::Signal(Signal::EmptyQueryResponse));
        }
        while let Some(text) = statements.next() {
            self.is_running_script |= statements.peek().is_some();
            // A failed or lost block sends no request, and commits nothing.
            if self.is_running_script
                && !is_checked
                && self.transaction != Transaction::Failed
                && self.transaction_loss.is_none()
            {
                Box::pin(self.check_syntax_after_commit(script)).await?;
                is_checked = true;
            }
            if self.batch.is_full() {
                self.run_batch().await?;
            }
            self.wait_to_parse(text.len()).await;
            let (statement, sql) = (classify_statement(text)?, query.slice_ref(text.as_bytes()));
            // Without its `BEGIN`, a pipelined statement would commit by itself.
            if !matches!(statement, Statement::Begin { .. }) && self.handle.take_cancel_request() {
                return Err(create_cancel_error(false).into());
            }
            (self.run_statement(statement, &sql, ResultOptions::SIMPLE_QUERY)).await?;
        }
        self.end_implicit_transaction(StepOutput::ImplicitCommit);
        Ok(())
    }

    /// PostgreSQL parses a whole `Query` first, so no `COMMIT` in it runs before a syntax error.
    async fn check_syntax_after_commit(&mut self, script: &str) -> Outcome {
        let mut follows_commit = false;
        for text in split_statements(script) {
            self.wait_to_parse(text.len()).await;
            let sql = match classify_statement(text) {
                Ok(Statement::Commit { .. }) => {
                    follows_commit = true;
                    continue;
                }
                _ if !follows_commit => continue,
                Err(error) if is_grammar_error(&error) => return Err(error.into()),
                Ok(Statement::Engine(_)) => text.into(),
                Ok(Statement::Prepare { sql, .. }) => sql,
                Ok(Statement::Declare { sql, .. }) => sql.into(),
                _ => continue,
            };

            let step = Step::describe(format!("{SYNTAX_CHECK_DIRECTIVE}{sql}").into(), Vec::new());
            self.push_step(step, StepOutput::Discard);
            if self.batch.is_full() {
                self.run_batch().await?;
            }
        }
        Ok(())
    }

    pub(super) async fn run_statement(
        &mut self,
        statement: Statement<'_>,
        sql: &Bytes,
        options: ResultOptions,
    ) -> Outcome {
        self.update_transaction_timer();
        self.check_allowed(&statement)?;
        let tag = match statement {
            Statement::Engine(_) if self.is_needless_unlock(sql, &options) => {
                Box::pin(self.answer_needless_unlock()).await?
            }
            Statement::Engine(statement) => {
                let execution =
                    match statement.tag == CommandTag::SELECT && may_call_set_config(sql) {
                        true => Box::pin(self.bind_setting_query(sql)).await?,
                        false => Execution::new(sql.clone()),
                    };
                self.push_execution(execution, statement, options);
                return Ok(());
            }
            Statement::Begin { options, tag } => {
                self.begin_block(options).await?;
                tag
            }
            Statement::Commit { chain } => self.end_block(true, chain).await?,
            // The rarer statements are boxed to keep every session's future small.
            statement => {
                return Box::pin(self.run_session_statement(statement, sql, options)).await;
            }
        };
        self.batch.push_response(Response::Complete(tag));
        Ok(())
    }

    pub(super) fn push_execution(
        &mut self,
        execution: Execution,
        statement: EngineStatement,
        options: ResultOptions,
    ) {
        let is_standalone = self.transaction == Transaction::Idle
            && !self.is_read_only()
            && is_refused_in_transaction(statement, &execution.sql);
        self.open_cursors
            .extend(options.row_limit.map(|limit| limit.cursor));
        let output = StepOutput::Rows {
            tag: statement.tag,
            announcement: options.announcement,
            row_limit: options.row_limit,
        };
        let step = Step::Execute(Execution {
            result_formats: options.formats,
            result_types: options.types,
            row_limit: options.row_limit,
            ..execution
        });
        self.push_transactional_step(step, output, statement.can_write);
        if is_standalone {
            self.end_implicit_transaction(StepOutput::Discard);
        }
    }

    async fn run_session_statement(
        &mut self,
        statement: Statement<'_>,
        sql: &Bytes,
        options: ResultOptions,
    ) -> Outcome {
        let tag = match statement {
            Statement::Empty => {
                (self.batch).push_response(Response::Signal(Signal::EmptyQueryResponse));
                return Ok(());
            }
            Statement::Execute { name, arguments } => {
                return self.execute_prepared(&name, &arguments, options).await;
            }
            Statement::Declare { name, is_held, sql } => {
                return self
                    .declare_cursor(&name, is_held, sql, Vec::new(), Arguments::default())
                    .await;
            }
            Statement::Fetch(fetch) => return self.fetch_from_cursor(fetch, options).await,
            Statement::CopyIn(copy) => {
                let is_extended_protocol = !matches!(options.announcement, Announcement::IfAny);
                return self.copy_from_client(sql, copy, is_extended_protocol).await;
            }
            Statement::CopyOut(copy) => {
                self.copy_to_client(sql, copy);
                return Ok(());
            }
            Statement::Rollback { chain } => self.end_block(false, chain).await?,
            Statement::Savepoint(name) => {
                self.run_savepoint_step(Step::Savepoint(name)).await?;
                CommandTag("SAVEPOINT")
            }
            Statement::ReleaseSavepoint(name) => {
                (self.run_savepoint_step(Step::ReleaseSavepoint(name))).await?;
                CommandTag("RELEASE")
            }
            Statement::RollbackToSavepoint(name) => {
                (self.run_savepoint_step(Step::RollbackToSavepoint(name))).await?;
                CommandTag("ROLLBACK")
            }
            Statement::ExportSnapshot => {
                self.push_snapshot_command(
                    EXPORT_SNAPSHOT_QUERY.into(),
                    CommandTag::SELECT,
                    options,
                );
                return Ok(());
            }
            Statement::ImportSnapshot(identifier) => {
                let sql = [IMPORT_SNAPSHOT_PREFIX, &identifier].concat();
                self.push_snapshot_command(sql.into(), CommandTag("SET"), options);
                return Ok(());
            }
            Statement::Unlisten if self.may_be_listening() => {
                let statement = EngineStatement {
                    tag: CommandTag::UNLISTEN,
                    can_write: true,
                };
                self.push_execution(Execution::new(sql.clone()), statement, options);
                return Ok(());
            }
            Statement::Unlisten => CommandTag::UNLISTEN,
            Statement::Privilege(statement) => {
                self.push_execution(Execution::new(sql.clone()), statement, options);
                return Ok(());
            }
            Statement::NoOp(tag) => {
                if tag == CommandTag("REVOKE") {
                    let message = "REVOKE has no effect: only CONNECT and EXECUTE restrict a \
                        read-only login";
                    self.push_warning(SqlState::PRIVILEGE_NOT_REVOKED, message);
                }
                tag
            }
            statement => {
                // These change or read state for which the batch has no undo.
                self.run_batch().await?;
                self.run_local_statement(statement, options).await?
            }
        };
        self.batch.push_response(Response::Complete(tag));
        Ok(())
    }

    fn push_snapshot_command(&mut self, sql: Bytes, tag: CommandTag, options: ResultOptions) {
        let statement = EngineStatement {
            tag,
            can_write: false,
        };
        self.push_execution(Execution::new(sql), statement, options);
    }

    async fn execute_prepared(
        &mut self,
        name: &str,
        arguments: &[&str],
        options: ResultOptions,
    ) -> Outcome {
        let statement = self.statements.get(name)?;
        let Some(engine_statement) = statement.engine_statement else {
            let message = format!("EXECUTE cannot run \"{name}\", which is a session statement");
            return Err(Interrupt::create_error(
                SqlState::FEATURE_NOT_SUPPORTED,
                message,
            ));
        };
        self.wait_to_parse(statement.sql.len()).await;
        let execution =
            bind_arguments(&statement.sql, &statement.get_execution_types(), arguments)?;
        let execution = statement.guard_execution(execution, self.get_literal_context());
        self.push_execution(execution, engine_statement, options);
        Ok(())
    }
}

pub(super) fn decode_sql(sql: &[u8]) -> Outcome<&str> {
    std::str::from_utf8(sql).map_err(|error| {
        let offset = error.valid_up_to();
        let message = format!("invalid byte sequence for encoding \"UTF8\" at offset {offset}");
        Interrupt::create_error(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message)
    })
}

/// Returns whether SQLite runs the statement only outside a transaction. At the start of a script,
/// it then commits by itself and does not join the script's implicit transaction.
fn is_refused_in_transaction(statement: EngineStatement, sql: &[u8]) -> bool {
    const NAME: &[u8] = b"foreign_keys";
    statement.tag == CommandTag::VACUUM
        || statement.tag == CommandTag::PRAGMA
            && (sql.windows(NAME.len())).any(|window| window.eq_ignore_ascii_case(NAME))
}
