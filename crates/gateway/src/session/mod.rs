//! One client's session: it turns protocol messages into requests, and replies into messages.
//!
//! Messages are not run one by one. Each adds its steps and its expected responses to a `Batch`,
//! which goes to the writer as one request when the client asks for results (`Sync`, `Flush`, the
//! end of a `Query`) or the gateway needs them. The session's own state runs ahead as if every step
//! will succeed, and the batch records how to take it back if one does not.

mod batch;
mod bound_settings;
mod copy;
mod cursors;
mod descriptions;
mod error_source;
mod exchange;
mod extended;
mod failures;
mod held_cursors;
mod idle_timeout;
mod image;
mod isolation;
mod leases;
mod local;
mod notifications;
mod parameters;
mod pipeline;
mod pool_reset;
mod portals;
mod prepared;
mod savepoints;
mod statements;
mod transaction;
mod transaction_timeout;
mod transfer;
mod yield_points;

use std::collections::BTreeSet;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use rustc_hash::FxHashMap;
use smol_str::SmolStr;
use tenure_protocol::notification::NotificationRead;
use tenure_protocol::statement::{CursorId, SessionState, Settings};
use tenure_protocol::{IsolationName, SqlError, SqlState};

use self::batch::{Batch, StepOutput};
pub(crate) use self::parameters::Parameters;
use self::pool_reset::PoolReset;
use self::portals::Portal;
use self::prepared::PreparedStatements;
use self::savepoints::Savepoints;
use self::transaction::Transaction;
use self::transaction_timeout::TransactionTimer;
use crate::limits::MemoryCharge;
use crate::shard::SessionHandle;
use crate::wire::backend::{self, Severity};
use crate::wire::frontend::{Message, SYNC_TAG};
use crate::wire::{Client, Interrupt, Outcome};

pub(crate) struct Session {
    client: Client,
    handle: SessionHandle,
    parameters: Parameters,
    /// The state that the writer last reported.
    state: SessionState,
    /// The client has the notifications before its position.
    notification_read: Option<NotificationRead>,
    /// Whether the session may have left a channel since it last wrote notifications.
    has_unlisten: bool,
    /// The channels of the batch that was dropped after an `UNLISTEN`, until the next one is written.
    withheld_channels: BTreeSet<SmolStr>,
    last_reply_at: Instant,
    batch: Batch,
    transaction: Transaction,
    /// Changes whenever a transaction ends.
    transaction_number: u32,
    is_transaction_read_only: bool,
    /// The level that the transaction has named, unless that is its session's.
    transaction_isolation: Option<IsolationName>,
    /// Whether the transaction has a statement that can write.
    has_write: bool,
    /// The settings of its first such statement.
    first_write_settings: Settings,
    savepoints: Savepoints,
    /// The error for the statements and the `COMMIT` of a lost block, which `failures` explains.
    transaction_loss: Option<SqlError>,
    /// Whether a write may have committed since the last `ReadyForQuery` or `08007`.
    has_unreported_commit: bool,
    pool_reset: PoolReset,
    statements: PreparedStatements,
    /// Whether the router counts the session as having a named statement.
    is_prepared_pin_reported: bool,
    /// Whether the unnamed statement was parsed but has not been sent to the writer.
    is_unnamed_statement_unchecked: bool,
    portals: FxHashMap<SmolStr, Portal>,
    /// The savepoints from the first one that followed a named portal.
    portal_savepoints: Vec<String>,
    portal_charge: MemoryCharge,
    /// The cursors that are suspended on the writer, or will be unless their statement finishes.
    open_cursors: Vec<CursorId>,
    cursor_count: u32,
    /// Whether a portal has run with a row limit outside a block, since the last `ReadyForQuery`.
    has_implicit_cursor: bool,
    /// Whether a batch that left its transaction open has requested a lock outside a block, since the last `ReadyForQuery`.
    has_implicit_lock: bool,
    /// Since the session last waited for its turn.
    parsed_size: usize,
    /// Set during a `Query` of several statements, which share a transaction.
    is_running_script: bool,
    /// Set by an error in an extended-protocol message.
    is_skipping_to_sync: bool,
    error_source: error_source::ErrorSource,
    /// Whether the client has started work since the last `ReadyForQuery`.
    is_awaiting_sync: bool,
    /// When the client began a block whose first statement has not come yet.
    block_started_at: Option<std::time::Instant>,
    transaction_timer: Option<TransactionTimer>,
}

enum Event {
    Message(Message),
    Notifications,
    /// The session should move to another process.
    Export,
}

impl Session {
    pub fn new(client: Client, handle: SessionHandle, mut parameters: Parameters) -> Self {
        parameters.add_database_defaults(handle.get_resource_limits(), handle.is_login_read_only());
        let limits = handle.get_limits();
        Self {
            statements: PreparedStatements::new(limits.create_charge()),
            portal_charge: limits.create_charge(),
            savepoints: Savepoints::new(Vec::new(), limits.create_charge()),
            client,
            handle,
            parameters,
            state: SessionState::default(),
            notification_read: None,
            has_unlisten: false,
            withheld_channels: BTreeSet::new(),
            last_reply_at: Instant::now(),
            batch: Batch::default(),
            transaction: Transaction::Idle,
            transaction_number: 0,
            is_transaction_read_only: false,
            transaction_isolation: None,
            has_write: false,
            first_write_settings: Settings::default(),
            transaction_loss: None,
            has_unreported_commit: false,
            is_prepared_pin_reported: false,
            is_unnamed_statement_unchecked: false,
            portals: FxHashMap::default(),
            portal_savepoints: Vec::new(),
            open_cursors: Vec::new(),
            cursor_count: 0,
            parsed_size: 0,
            has_implicit_cursor: false,
            has_implicit_lock: false,
            pool_reset: PoolReset::default(),
            is_running_script: false,
            is_skipping_to_sync: false,
            error_source: Default::default(),
            is_awaiting_sync: false,
            block_started_at: None,
            transaction_timer: None,
        }
    }

    pub async fn run(mut self: Box<Self>) {
        let outcome = self.report_ready().await;
        self.serve(outcome).await;
    }

    /// Serves the client until `outcome` or a later one is an error, or the session has moved.
    async fn serve(mut self: Box<Self>, mut outcome: Outcome) {
        let reason = loop {
            if let Err(reason) = outcome {
                break reason;
            }
            outcome = match self.wait_for_event().await {
                Ok(Event::Notifications) => match self.write_notifications() {
                    Ok(()) => self.flush_output().await,
                    error => error,
                },
                Ok(Event::Message(message)) => self.serve_messages(message).await,
                Ok(Event::Export) => match Box::pin(self.export()).await {
                    Some((session, outcome)) => {
                        self = session;
                        self.update_lease_retention();
                        outcome
                    }
                    None => return,
                },
                Err(reason) => Err(reason),
            };
        };
        if let Interrupt::Error(error) | Interrupt::Fatal(error) = &reason {
            Box::pin(self.report_interrupted_commit(error)).await;
        }
        // The lease is released first, however slowly the client takes its error.
        drop(self.handle);
        Box::pin(self.client.close(reason)).await;
    }

    async fn wait_for_event(&mut self) -> Outcome<Event> {
        let is_between_transactions =
            self.transaction == Transaction::Idle && !self.is_awaiting_sync;
        let poll_message = |context: &mut Context<'_>| {
            let mut closing_outcome = Ok(());
            if self.batch.responses.is_empty() {
                if self.handle.take_export_request() {
                    return Poll::Ready(Ok(Event::Export));
                }
                if is_between_transactions {
                    closing_outcome = self.handle.check_not_closing();
                }
            }
            if closing_outcome.is_err()
                && !self.pool_reset.poll_is_expected(context)
                && let Err(reason) = closing_outcome
            {
                return Poll::Ready(Err(reason));
            }
            let message = match self.client.poll_message(context) {
                Poll::Pending if is_between_transactions && self.handle.has_notifications() => {
                    return Poll::Ready(Ok(Event::Notifications));
                }
                poll => ready!(poll)?,
            };
            if !self.pool_reset.record_message(&message) {
                closing_outcome?;
            }
            Poll::Ready(Ok(Event::Message(message)))
        };
        self.handle.guard_io(poll_message).await
    }

    /// Processes `first_message` with those that arrived together with it, up to a `Sync`.
    async fn serve_messages(&mut self, first_message: Message) -> Outcome {
        self.handle.advance_cancel_sequence();
        // This future is large and seldom waits, so all sessions reuse one block that stays in the CPU's cache.
        let is_at_sync_point = Box::pin(self.plan_messages(first_message)).await?;
        if self.is_idle_timer_outdated()
            && (!is_at_sync_point || self.batch.steps.is_empty())
            && let Err(interrupt) = Box::pin(self.restart_idle_timer()).await
        {
            Box::pin(self.handle_interrupt(interrupt)).await?;
        }
        if is_at_sync_point {
            if !self.is_skipping_to_sync
                && let Err(interrupt) = self.run_batch().await
            {
                Box::pin(self.handle_interrupt(interrupt)).await?;
            }
            self.is_running_script = false;
            self.is_skipping_to_sync = false;
            self.is_awaiting_sync = false;
            self.report_ready().await?;
        }
        Ok(())
    }

    /// Returns `true` after a message that `ReadyForQuery` answers, and `false` at the end of the input.
    async fn plan_messages(&mut self, mut message: Message) -> Outcome<bool> {
        loop {
            // An error of the earlier messages skips a `Query` too, and all others up to the `Sync`.
            if self.is_awaiting_sync
                && !self.is_skipping_to_sync
                && matches!(message, Message::Query(_) | Message::FunctionCall)
            {
                self.check_unnamed_statement();
                if let Err(interrupt) = Box::pin(self.run_batch()).await {
                    Box::pin(self.handle_interrupt(interrupt)).await?;
                }
            }
            self.is_awaiting_sync |= !matches!(
                message,
                Message::Flush | Message::CopyData(_) | Message::CopyDone | Message::CopyFail(_)
            );
            let is_skipped =
                self.is_skipping_to_sync && !matches!(message, Message::Sync | Message::Terminate);
            if !is_skipped {
                let is_sync_point = matches!(
                    message,
                    Message::Sync | Message::Query(_) | Message::FunctionCall
                );
                if let Err(interrupt) = self.plan_next_message(message, is_sync_point).await {
                    Box::pin(self.handle_interrupt(interrupt)).await?;
                }
                if is_sync_point {
                    return Ok(true);
                }
            }
            if self.client.peek_message().is_none() {
                return Ok(false);
            }
            message = self.read_message().await?;
        }
    }

    async fn plan_next_message(&mut self, message: Message, is_sync_point: bool) -> Outcome {
        if self.is_awaiting_sync {
            self.update_transaction_timer();
        }
        // A full batch waits for the next message, since a `Sync` lets a lone statement commit by itself.
        if !is_sync_point && self.batch.is_full() {
            self.run_batch().await?;
        }
        self.plan_message(message).await
    }

    async fn handle_interrupt(&mut self, interrupt: Interrupt) -> Outcome {
        let Interrupt::Error(error) = interrupt else {
            return Err(interrupt);
        };
        self.report_error(error).await?;
        self.is_skipping_to_sync = true;
        Ok(())
    }

    async fn plan_message(&mut self, message: Message) -> Outcome {
        self.error_source.record_message(&message);
        match message {
            Message::Query(sql) => self.run_query(sql).await,
            Message::Parse {
                name,
                sql,
                parameter_types,
            } => {
                self.wait_to_parse(sql.len()).await;
                self.parse_statement(name, &sql, parameter_types).await
            }
            Message::Bind(bind) => self.bind_portal(bind).await,
            Message::Describe(target) => self.describe_target(target),
            Message::Execute { portal, row_count } => {
                self.execute_portal(&portal, row_count, None).await
            }
            Message::Close(target) => {
                self.close_target(target);
                Ok(())
            }
            // Leaving the work to the `Sync` saves a lone statement the round trip of a `Commit`.
            Message::Flush if matches!(self.client.peek_message(), Some((SYNC_TAG, _))) => Ok(()),
            Message::Flush => {
                self.check_unnamed_statement();
                self.declare_implicit_portals();
                self.run_batch().await?;
                self.flush_output().await
            }
            Message::Sync => {
                self.check_unnamed_statement();
                self.end_implicit_transaction(StepOutput::ImplicitCommit);
                Ok(())
            }
            Message::FunctionCall => Err(Interrupt::create_error(
                SqlState::FEATURE_NOT_SUPPORTED,
                "the function call protocol is not supported",
            )),
            // A client may still be sending these when its COPY has failed.
            Message::CopyData(_) | Message::CopyDone | Message::CopyFail(_) => Ok(()),
            Message::Terminate => Err(Interrupt::Disconnected),
            Message::Password(_) => Err(Interrupt::create_violation("unexpected password message")),
        }
    }

    /// Writes the responses that precede `error`, and returns it, or an earlier error in its place.
    async fn find_first_error(&mut self, error: SqlError) -> Outcome<SqlError> {
        let mut error = match self.run_batch().await {
            Ok(()) => error,
            Err(Interrupt::Error(earlier_error)) => earlier_error,
            Err(interrupt) => return Err(interrupt),
        };
        self.error_source.add_position(&mut error);
        Ok(error)
    }

    async fn report_error(&mut self, error: SqlError) -> Outcome {
        let error = self.find_first_error(error).await?;
        backend::write_error(&mut self.client.output, Severity::Error, &error);
        self.client.charge_output()?;
        self.has_unreported_commit &= error.state != SqlState::TRANSACTION_RESOLUTION_UNKNOWN;
        self.is_unnamed_statement_unchecked = false;
        self.abort_transaction(error.state).await?;
        self.flush_output().await
    }

    async fn report_ready(&mut self) -> Outcome {
        // The client learns the outcome of its transaction before it is closed for a lost notification.
        let mut notification_outcome = Ok(());
        if self.transaction == Transaction::Idle {
            self.transaction_isolation = None;
            self.parameters.commit_changes();
            self.drop_portals();
            self.transaction_timer = None;
            notification_outcome = self.write_notifications();
        } else {
            self.update_transaction_timer();
        }
        if self.parameters.report_changes(&mut self.client.output) {
            (self.handle).set_application_name(self.parameters.get_application_name());
        }
        if self.is_prepared_pin_reported != self.has_prepared_pin() {
            self.is_prepared_pin_reported = self.has_prepared_pin();
            (self.handle).update_prepared_pin(self.is_prepared_pin_reported);
        }
        self.update_lease_retention();
        self.discard_cancel_of_begin();
        self.client.is_copying_in = false;
        self.error_source = Default::default();
        (self.has_implicit_cursor, self.has_implicit_lock) = (false, false);
        self.handle
            .set_transaction_status(self.transaction.get_status());
        backend::write_ready_for_query(&mut self.client.output, self.transaction.get_status());
        self.client.charge_output()?;
        if std::mem::take(&mut self.has_unreported_commit) {
            self.pool_reset.record_commit();
        }
        notification_outcome?;
        self.flush_output().await
    }

    /// The driver of an import names a statement for each `COPY`. That moves as under the policy `migrate`.
    fn has_prepared_pin(&self) -> bool {
        self.statements.has_named() && !self.state.pragmas.is_import_mode()
    }

    async fn read_message(&mut self) -> Outcome<Message> {
        (self
            .handle
            .guard_io(|context| self.client.poll_message(context)))
        .await
    }

    async fn flush_output(&mut self) -> Outcome {
        self.client.charge_output()?;
        (self
            .handle
            .guard_io(|context| self.client.poll_flush(context)))
        .await
    }
}
