//! The extended query protocol: `Parse`, `Bind`, `Describe`, `Execute` and `Close`.

use std::mem::{replace, take};
use std::rc::Rc;

use smol_str::SmolStr;
use tenure_protocol::SqlState;
use tenure_protocol::statement::{CursorId, Execution, Format, RowLimit, Step, TypeOid};
use tenure_sql_core::{
    CommandTag, Statement, classify_statement, may_call_set_config, split_statements,
};

use super::Session;
use super::batch::{Announcement, Response, StepOutput};
use super::portals::{Arguments, Portal, Progress, create_time_settings_error};
use super::prepared::Prepared;
use super::statements::{ResultOptions, decode_sql};
use super::transaction::Transaction;
use crate::wire::backend::Signal;
use crate::wire::frontend::{Bind, DESCRIBE_TAG, EXECUTE_TAG, Target};
use crate::wire::{Interrupt, Outcome};

/// SQLite's limit. The check of a portal's values needs one more parameter than the portal has.
const MAX_PARAMETER_COUNT: usize = 32_766;

impl Session {
    pub(super) async fn parse_statement(
        &mut self,
        name: SmolStr,
        sql: &[u8],
        declared_types: Vec<TypeOid>,
    ) -> Outcome {
        self.check_unnamed_statement();
        let is_unnamed = name.is_empty();
        let outcome = self.add_statement(name, sql, declared_types).await;
        // A later `Bind` must not find the statement that this one was to replace.
        if is_unnamed && matches!(outcome, Err(Interrupt::Error(_))) {
            Box::pin(self.run_batch()).await?;
            self.statements.replace(SmolStr::default(), None);
        }
        outcome
    }

    async fn add_statement(
        &mut self,
        name: SmolStr,
        sql: &[u8],
        declared_types: Vec<TypeOid>,
    ) -> Outcome {
        let mut statements = split_statements(decode_sql(sql)?);
        let sql = statements.next().unwrap_or_default();
        if statements.next().is_some() {
            return Err(Interrupt::create_error(
                SqlState::SYNTAX_ERROR,
                "cannot insert multiple commands into a prepared statement",
            ));
        }
        let classified = classify_statement(sql)?;
        self.check_allowed(&classified)?;
        let context = self.get_literal_context();
        let statement = match classified {
            Statement::Engine(engine_statement) => {
                Prepared::new(sql, Some(engine_statement), declared_types, context)
            }
            session_statement => {
                let describe =
                    self.describe_session_statement(&session_statement, declared_types.clone());
                let description = Box::pin(describe).await?;
                let statement = Prepared::new(sql, None, declared_types, context);
                statement.description.get_or_init(|| description);
                statement
            }
        };
        let previous = self.statements.insert(name.clone(), statement.clone())?;
        if name.is_empty() {
            // It is usually executed at once, which checks it without a step of its own.
            self.is_unnamed_statement_unchecked = true;
        } else {
            self.request_description(&statement);
        }
        self.batch.push_response(Response::StatementChanged {
            signal: Signal::ParseComplete,
            name,
            previous,
        });
        Ok(())
    }

    /// Has the writer check an unnamed statement that the client has not executed.
    pub(super) fn check_unnamed_statement(&mut self) {
        if take(&mut self.is_unnamed_statement_unchecked)
            && let Ok(statement) = self.statements.get("")
        {
            self.request_description(&statement);
        }
    }

    pub(super) fn request_description(&mut self, statement: &Rc<Prepared>) {
        self.load_shared_description(statement);
        if statement.description.get().is_none() && !self.batch.is_describing(statement) {
            let step = Step::describe(statement.sql.clone(), statement.declared_types.clone());
            self.push_step(step, StepOutput::Description(statement.clone()));
        }
    }

    pub(super) async fn bind_portal(&mut self, bind: Bind) -> Outcome {
        let statement = self.statements.get(&bind.statement)?;
        check_counts(&bind, &statement)?;
        self.check_prepared_allowed(&statement)?;
        let has_values = (1..MAX_PARAMETER_COUNT).contains(&bind.parameters.len());
        let arguments = Arguments {
            formats: bind.parameter_formats,
            values: bind.parameters,
        };
        let mut portal = Portal {
            result_formats: bind.result_formats,
            ..Portal::new(statement, arguments, self.parameters.get_settings().clone())
        };
        if !bind.portal.is_empty() {
            self.check_named_portal(&bind.portal, &portal)?;
        }
        if self.check_not_failed().is_ok() && !self.is_executed_after_descriptions(&bind.portal) {
            if has_values {
                Box::pin(self.check_bound_values(&portal)).await?;
            }
            // PostgreSQL takes a query's snapshot at `Bind`.
            if portal.is_query() && self.transaction.is_block() {
                self.push_declaration(&mut portal);
            }
        }
        let previous = self.portals.insert(bind.portal, portal);
        self.close_cursor(previous);
        (self.batch).push_response(Response::Signal(Signal::BindComplete));
        Ok(())
    }

    pub(super) fn describe_target(&mut self, target: Target) -> Outcome {
        let (statement, response) = match target {
            Target::Statement(name) => {
                let statement = self.statements.get(&name)?;
                statement.are_parameters_described.set(true);
                if statement.description.get().is_none()
                    && !self.batch.is_describing(&statement)
                    && self.is_executed_next("")
                    && let Some(portal) = self.portals.get_mut("")
                    && Rc::ptr_eq(&portal.statement, &statement)
                    && !portal.is_started()
                {
                    portal.progress = Progress::StatementDescribeDeferred;
                    return Ok(());
                }
                (statement.clone(), Response::StatementDescription(statement))
            }
            Target::Portal(name) => {
                let is_executed_next = self.is_executed_next(&name);
                let portal = self.get_portal(&name)?;
                let statement = portal.statement.clone();
                if is_executed_next && !portal.is_started() && statement.description.get().is_none()
                {
                    portal.progress = Progress::DescribeDeferred;
                    return Ok(());
                }
                let formats = portal.result_formats.clone();
                (
                    statement.clone(),
                    Response::PortalDescription(statement, formats),
                )
            }
        };
        if statement.engine_statement.is_some() {
            self.check_not_failed()?;
        }
        self.request_description(&statement);
        self.batch.push_response(response);
        Ok(())
    }

    /// Returns whether the next message has arrived and executes the portal `name`.
    fn is_executed_next(&self, name: &str) -> bool {
        (self.client.peek_message()).is_some_and(|message| is_execution_of(message, name))
    }

    /// Like [`Self::is_executed_next`], but passes over the descriptions of the statement and the portal.
    fn is_executed_after_descriptions(&self, name: &str) -> bool {
        let mut messages = self.client.peek_messages().take(3);
        (messages.find(|(tag, _)| *tag != DESCRIBE_TAG)).is_some_and(|it| is_execution_of(it, name))
    }

    /// `tag` replaces the statement's own, when `FETCH` or `MOVE` executes the portal.
    pub(super) async fn execute_portal(
        &mut self,
        name: &str,
        row_count: u32,
        tag: Option<CommandTag>,
    ) -> Outcome {
        let statement = self.get_portal(name)?.statement.clone();
        if self.statements.is_unnamed(&statement) {
            self.is_unnamed_statement_unchecked = false;
        }
        self.check_unnamed_statement();
        self.check_prepared_allowed(&statement)?;
        let time_settings = self.parameters.get_time_settings();
        let portal = self.get_portal(name)?;
        let mut arguments = None;
        let outcome = match (portal.progress, &portal.failure) {
            (_, Some(error)) => return Err(error.clone().into()),
            _ if portal.has_outdated_rows(time_settings) => {
                return Err(create_time_settings_error().into());
            }
            _ if portal.held_rows.is_some() => {
                return Box::pin(self.send_held_rows(name, row_count, tag)).await;
            }
            (Progress::Started(Some(_)), _) if portal.time_settings != time_settings => {
                return Err(create_time_settings_error().into());
            }
            (Progress::Started(cursor), _) => {
                Box::pin(self.resume_portal(&statement, cursor, row_count, tag)).await?;
                Ok(())
            }
            _ => {
                portal.time_settings = time_settings;
                arguments = (!name.is_empty()).then(|| portal.arguments.clone().into());
                self.start_portal(name, statement, row_count, tag).await
            }
        };
        // An error drops the unnamed portal.
        match outcome {
            _ if name.is_empty() => {}
            Ok(()) => (self.batch).push_response(Response::PortalAdvanced(name.into(), arguments)),
            Err(_) => drop(self.get_portal(name).map(|portal| portal.mark_failed(name))),
        }
        outcome
    }

    fn check_prepared_allowed(&self, statement: &Prepared) -> Outcome {
        match self.transaction {
            Transaction::Failed => {
                self.check_allowed(&classify_statement(decode_sql(&statement.sql)?)?)
            }
            _ => Ok(()),
        }
    }

    async fn start_portal(
        &mut self,
        name: &str,
        statement: Rc<Prepared>,
        row_count: u32,
        tag: Option<CommandTag>,
    ) -> Outcome {
        // These calls come first, so that the portal's bound settings differ from the current ones.
        if (statement.engine_statement)
            .is_some_and(|it| tag.unwrap_or(it.tag) == CommandTag::SELECT)
            && may_call_set_config(&statement.sql)
        {
            let values = self.get_portal(name)?.arguments.values.clone();
            Box::pin(self.apply_setting_calls(&statement.sql, &values)).await?;
        }
        self.cursor_count = self.cursor_count.wrapping_add(1) % CursorId::UNUSED.0;
        let cursor = (row_count > 0).then_some(CursorId(self.cursor_count));
        self.has_implicit_cursor |= row_count > 0 && tag.is_none() && !self.transaction.is_block();
        let current_settings = self.parameters.get_settings().clone();
        let portal = self.get_portal(name)?;
        let settings = portal.get_setting_overrides(&current_settings)?;
        let cursor = portal.declared_cursor.or(cursor);
        let row_count = if row_count == 0 {
            RowLimit::UNLIMITED
        } else {
            row_count
        };
        let announcement = match replace(&mut portal.progress, Progress::Started(cursor)) {
            Progress::DescribeDeferred => Announcement::Always(portal.result_formats.clone()),
            Progress::StatementDescribeDeferred => Announcement::Statement(statement.clone()),
            _ => Announcement::None,
        };
        let formats = portal.result_formats.clone();
        let arguments = take(&mut portal.arguments);
        // Without result types the writer chooses them by the values, and their binary encoding
        // could contradict the description that an earlier step gives the client.
        if formats.contains(&Format::Binary)
            && !matches!(announcement, Announcement::Always(_))
            && statement.description.get().is_none()
            && self.batch.is_describing(&statement)
        {
            Box::pin(self.run_batch()).await?;
        }
        let options = ResultOptions {
            announcement,
            formats,
            types: statement.get_result_types(),
            row_limit: cursor.map(|cursor| RowLimit { cursor, row_count }),
        };
        let Some(mut engine_statement) = statement.engine_statement else {
            return match classify_statement(decode_sql(&statement.sql)?)? {
                Statement::Declare { name, is_held, sql } => {
                    let parameter_types = statement.get_execution_types();
                    Box::pin(self.declare_cursor(&name, is_held, sql, parameter_types, arguments))
                        .await
                }
                Statement::Fetch(fetch)
                    if fetch.tag == CommandTag::FETCH
                        && row_count != RowLimit::UNLIMITED
                        && fetch.row_count.is_none_or(|it| it.get() >= row_count) =>
                {
                    Box::pin(self.run_limited_fetch(name, fetch, options, row_count)).await
                }
                classified => {
                    self.run_statement(classified, &statement.sql, options)
                        .await
                }
            };
        };
        engine_statement.tag = tag.unwrap_or(engine_statement.tag);
        let execution = Execution {
            settings,
            ..arguments.bind_to(&statement, self.get_literal_context())
        };
        self.push_execution(execution, engine_statement, options);
        Ok(())
    }

    async fn resume_portal(
        &mut self,
        statement: &Prepared,
        cursor: Option<CursorId>,
        row_count: u32,
        tag: Option<CommandTag>,
    ) -> Outcome {
        // Only the reply to the previous `Execute` tells whether rows remain.
        self.run_batch().await?;
        let tag = tag.map_or_else(|| self.find_resumed_tag(statement), Ok)?;
        match cursor.filter(|cursor| self.open_cursors.contains(cursor)) {
            Some(cursor) => {
                let row_count = if row_count == 0 {
                    RowLimit::UNLIMITED
                } else {
                    row_count
                };
                let limit = RowLimit { cursor, row_count };
                let output = StepOutput::Rows {
                    tag,
                    announcement: Announcement::None,
                    row_limit: Some(limit),
                };
                self.push_fetch_settings(statement);
                self.push_step(Step::Fetch(limit), output);
            }
            None if statement.sql.is_empty() => {
                (self.batch).push_response(Response::Signal(Signal::EmptyQueryResponse));
            }
            None if tag == CommandTag::SELECT || !statement.get_columns().is_empty() => {
                self.batch.push_response(Response::Complete(tag));
            }
            None => {
                let state = SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE;
                return Err(Interrupt::create_error(state, "the portal has already run"));
            }
        }
        Ok(())
    }

    /// Returns the tag that ends the rows of `statement`, if it has any.
    fn find_resumed_tag(&self, statement: &Prepared) -> Outcome<CommandTag> {
        if let Some(engine_statement) = statement.engine_statement {
            return Ok(engine_statement.tag);
        }
        Ok(match classify_statement(decode_sql(&statement.sql)?)? {
            Statement::Execute { name, .. } => {
                // The portal outlasts a `DEALLOCATE`.
                let executed = self.statements.get(&name).ok();
                (executed.and_then(|it| it.engine_statement))
                    .map_or(CommandTag::SELECT, |it| it.tag)
            }
            Statement::Fetch(fetch) => fetch.tag,
            Statement::SetConfig { .. } | Statement::ExportSnapshot => CommandTag::SELECT,
            _ => CommandTag("SHOW"),
        })
    }

    pub(super) fn close_target(&mut self, target: Target) {
        if matches!(&target, Target::Statement(name) if name.is_empty()) {
            self.check_unnamed_statement();
        }
        let signal = Signal::CloseComplete;
        let response = match target {
            Target::Statement(name) => Response::StatementChanged {
                signal,
                previous: self.statements.replace(name.clone(), None),
                name,
            },
            Target::Portal(name) => {
                let portal = self.portals.remove(&name);
                self.close_cursor(portal);
                Response::Signal(signal)
            }
        };
        self.batch.push_response(response);
    }
}

fn is_execution_of((tag, body): (u8, &[u8]), portal_name: &str) -> bool {
    let rest = body.strip_prefix(portal_name.as_bytes());
    tag == EXECUTE_TAG && rest.is_some_and(|rest| rest.starts_with(&[0]))
}

/// Checks the lengths of a `Bind`'s lists against each other and any known description.
fn check_counts(bind: &Bind, statement: &Prepared) -> Outcome {
    let check_count = |subject: &str, count: usize, expected: usize| {
        if count == expected {
            return Ok(());
        }
        let message = format!("bind message has {count} {subject}, but {expected} are required");
        Err(Interrupt::create_error(
            SqlState::PROTOCOL_VIOLATION,
            message,
        ))
    };
    let parameter_count = bind.parameters.len();
    if bind.parameter_formats.len() > 1 {
        check_count(
            "parameter formats",
            bind.parameter_formats.len(),
            parameter_count,
        )?;
    }
    if let Some(description) = statement.description.get() {
        check_count(
            "parameters",
            parameter_count,
            description.parameter_types.len(),
        )?;
        if bind.result_formats.len() > 1 {
            check_count(
                "result formats",
                bind.result_formats.len(),
                description.columns.len(),
            )?;
        }
    }
    Ok(())
}
