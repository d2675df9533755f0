//! Carries each session's one command from its submission to its outcome.

use std::sync::Arc;
use std::time::Duration;

use tenure_protocol::messages::session::{
    GatewayMessage, Pins, RequestId, SessionCommand, SessionResponse, TransactionVersion,
};
use tenure_protocol::notification::NotificationRead;
use tenure_protocol::outcome::{OutcomeQuery, RequestOutcome};
use tenure_protocol::statement::{Reply, Request, Step};
use tenure_protocol::{SessionId, SqlError, SqlState, WriterId};

use super::attachment::Phase;
use super::first_answer::FirstAnswer;
use super::idle_leases::DeferredRequest;
use super::interrupts::{Interrupt, is_bookkeeping};
use super::partial_results::{DeliveredSteps, may_create_session_state};
use super::timeouts::{HOLD_TIMEOUT, RESEND_DELAY, STALL_TIMEOUT, SUPERSEDED_TIMEOUT};
use super::{Action, Delivery, Envelope, Recipient, Router};

#[derive(Clone, Debug)]
pub(super) struct Session {
    pub has_lease: bool,
    pub pins: Pins,
    /// The transaction that the current or next request continues.
    pub transaction: Option<TransactionVersion>,
    /// False only if that transaction is known to have set none.
    pub may_have_savepoint: bool,
    /// False only if that transaction is known to have created no temp object and no listener.
    pub may_have_uncommitted_state: bool,
    /// The id of the latest transmission. A response with any other is outdated.
    pub request_id: RequestId,
    pub command: Option<Command>,
    pub notification_read: Option<NotificationRead>,
    pub is_listening: bool,
    pub is_lease_retained: bool,
    /// When its last command ended.
    pub idle_since: Duration,
    pub deferred_request: Option<Box<DeferredRequest>>,
    /// Set until the session's first statement is answered or known to run.
    pub first_answer: Option<FirstAnswer>,
}

/// An `Open` until the session has its lease, and an `Execute` afterwards.
#[derive(Clone, Debug)]
pub(super) struct Command {
    pub envelope: Envelope,
    submission_index: u64,
    /// The result of the steps that ran before a handoff suspended the request.
    pub earlier_result: Option<Box<Reply>>,
    /// One of those steps may have committed a transaction.
    pub has_earlier_commit: bool,
    pub delivered_steps: DeliveredSteps,
    /// The writer has handed off and will still answer, so the request is a late read.
    pub is_answer_promised: bool,
    pub sent_at: Duration,
    pub may_commit: bool,
    /// Describes the latest transmission, if it may commit and its writer has stated the end of its log.
    pub outcome_query: Option<OutcomeQuery>,
    pub outcome: RequestOutcome,
    /// Its transaction may outlast its error.
    pub may_have_savepoint: bool,
    /// Its first `Commit` may confirm a temp object or a listener.
    pub may_commit_state: bool,
    pub is_cancelable: bool,
    pub interrupt: Option<Interrupt>,
    /// The writer has been sent a cancel for the expired `statement_timeout`.
    pub is_timeout_forwarded: bool,
    /// The session closes with this error when the request ends.
    pub termination: Option<SqlError>,
    /// How much longer the command may be held. Time at a writer does not count for a request, or
    /// a handoff would fail one that had waited long for the write lock.
    hold_budget: Duration,
    pub stage: Stage,
    /// When it was submitted, or the writer last sent a part of the result. Sending it again is no
    /// progress, or a writer that refuses it forever would never cause a lookup.
    pub since: Duration,
    /// When the stage ends with an error.
    pub deadline: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Held,
    Sent(Recipient),
    /// No answer will come, and the request may still commit. Its error waits until it no longer
    /// can, and a writer has looked it up in the log.
    Unresolved {
        since: Duration,
    },
}

impl Session {
    pub fn new() -> Self {
        Self {
            has_lease: false,
            pins: Pins::default(),
            transaction: None,
            may_have_savepoint: true,
            may_have_uncommitted_state: true,
            request_id: RequestId(0),
            command: None,
            notification_read: None,
            is_listening: false,
            is_lease_retained: false,
            idle_since: Duration::ZERO,
            deferred_request: None,
            first_answer: None,
        }
    }

    fn adopt_state(&mut self, reply: &Reply) {
        self.pins.has_temp_object = reply.state.temp_objects.is_some();
        self.pins.set_advisory_locks(reply.state.advisory_locks);
        self.pins.has_pragma = reply.state.pragmas.is_pinning();
        self.transaction = TransactionVersion::from_state(&reply.state);
        self.is_listening = reply.state.listener.is_some();
    }

    pub fn get_recipient(&self) -> Option<&Recipient> {
        match &self.command.as_ref()?.stage {
            Stage::Sent(recipient) => Some(recipient),
            Stage::Held | Stage::Unresolved { .. } => None,
        }
    }
}

impl Router {
    /// Adds a session and acquires its lease, or terminates it with `57P03` after `timeout`.
    pub fn open_session(&mut self, id: SessionId, timeout: Duration, now: Duration) {
        self.acquire_lease(id, Session::new(), timeout, now);
    }

    pub(super) fn acquire_lease(
        &mut self,
        id: SessionId,
        mut session: Session,
        timeout: Duration,
        now: Duration,
    ) {
        let deferred = session.deferred_request.as_ref();
        let interrupt = deferred.and_then(|it| Interrupt::from_timeout(&it.request, now));
        session.command = Some(Command {
            is_cancelable: deferred.is_some(),
            interrupt,
            ..self.create_command(id, SessionCommand::Open(RequestId(0)), timeout, now)
        });
        self.sessions.insert(id, session);
        self.dispatch_command(id, now);
        self.check_interrupt(id, now);
        if self.get_phase() == Phase::Detached {
            self.request_lookup(now);
        }
    }

    /// Adds a session whose lease the gateway's previous process holds. Its next request takes that over.
    /// `request_id` is the last one that it used there, which the log may name.
    pub fn adopt_session(
        &mut self,
        id: SessionId,
        request_id: RequestId,
        pins: Pins,
        transaction: Option<TransactionVersion>,
    ) {
        let session = Session {
            has_lease: true,
            pins,
            transaction,
            request_id,
            ..Session::new()
        };
        self.sessions.insert(id, session);
    }

    /// Submits the request of a session that has no other command. `may_commit` says
    /// whether running it can change the database durably.
    pub fn submit_request(
        &mut self,
        id: SessionId,
        mut request: Request,
        has_prepared_statement: bool,
        may_commit: bool,
        now: Duration,
    ) {
        if self.is_lease_released(id) {
            let request = DeferredRequest {
                request,
                has_prepared_statement,
                may_commit,
            };
            return self.reacquire_lease(id, request, now);
        }
        let transaction = TransactionVersion::from_state(&request.state);
        let is_listening = request.state.listener.is_some();
        self.settings.limits.limit_timeouts(&mut request.timeouts);
        let interrupt = Interrupt::from_timeout(&request, now);
        if is_bookkeeping(&request.steps) {
            request.timeouts.statement_ms = 0;
        }
        let is_cancelable = !request.steps.is_empty();
        let may_have_savepoint = (request.steps.iter()).any(|it| matches!(it, Step::Savepoint(_)))
            || transaction.is_some()
                && self
                    .sessions
                    .get(&id)
                    .is_some_and(|it| it.may_have_savepoint);
        let has_earlier_state = transaction.is_some()
            && (self.sessions.get(&id)).is_some_and(|it| it.may_have_uncommitted_state);
        // An autocommit statement needs no analysis.
        let state_index = (request.steps.iter())
            .filter(|_| transaction.is_some() || request.steps.len() > 1)
            .position(|it| may_create_session_state(it, is_listening));
        let commit_index = (request.steps.iter()).position(|it| matches!(it, Step::Commit));
        let may_commit_state =
            has_earlier_state || state_index.is_some() && state_index < commit_index;
        let execute = SessionCommand::Execute {
            id: RequestId(0),
            has_prepared_statement,
            request,
            transaction_image: None,
        };
        let command = Command {
            may_commit,
            may_have_savepoint,
            may_commit_state,
            is_cancelable,
            interrupt,
            ..self.create_command(id, execute, HOLD_TIMEOUT, now)
        };
        let Some(session) = self.sessions.get_mut(&id) else {
            return;
        };
        assert!(session.command.is_none(), "session {id} has two commands");
        session.pins.has_prepared_statement = has_prepared_statement;
        session.transaction = transaction;
        session.may_have_savepoint = may_have_savepoint;
        session.may_have_uncommitted_state = has_earlier_state || state_index.is_some();
        session.is_listening = is_listening;
        session.command = Some(command);
        self.dispatch_command(id, now);
        if interrupt.is_some() {
            self.check_interrupt(id, now);
        }
    }

    pub fn continue_request(&mut self, id: SessionId, now: Duration) {
        self.send_to_recipient(id, SessionCommand::Continue);
        if let Some(command) = self
            .sessions
            .get_mut(&id)
            .and_then(|it| it.command.as_mut())
        {
            command.delivered_steps.record_consumption(now);
            if let Some(deadline) = command.get_interrupt_deadline() {
                self.schedule_timeout(deadline);
            }
        }
    }

    /// Records whether the session has a named statement, after a change without a request.
    pub fn update_prepared_pin(&mut self, id: SessionId, has_prepared_statement: bool) {
        if let Some(session) = self.released_sessions.get_mut(&id) {
            session.pins.has_prepared_statement = has_prepared_statement;
        }
        let Some(session) = self.sessions.get_mut(&id) else {
            return;
        };
        session.pins.has_prepared_statement = has_prepared_statement;
        self.state_pins(id);
        self.schedule_release(id);
    }

    /// Removes a session and releases its lease.
    pub fn close_session(&mut self, id: SessionId, now: Duration) {
        let Some(session) = self.sessions.remove(&id) else {
            self.released_sessions.remove(&id);
            return;
        };
        if let Some(command) = &session.command {
            self.held.remove(&command.submission_index);
        }
        let current = self.get_attached_recipient();
        let superseded = session.get_recipient().cloned();
        let superseded = superseded.filter(|recipient| Some(recipient) != current.as_ref());
        for recipient in current.into_iter().chain(superseded) {
            self.send_message(
                recipient,
                GatewayMessage::Session(id, SessionCommand::Close),
            );
        }
        self.last_close_at = now;
        if self.sessions.is_empty() {
            self.handle_timeout(now);
        }
    }

    pub(super) fn handle_response(
        &mut self,
        writer: WriterId,
        id: SessionId,
        request_id: RequestId,
        response: SessionResponse,
        now: Duration,
    ) {
        let Some(session) = self.sessions.get_mut(&id).filter(|session| {
            session.request_id == request_id
                && session
                    .get_recipient()
                    .is_some_and(|at| at.writer == writer)
        }) else {
            return;
        };
        if let Some(error) = session
            .command
            .as_ref()
            .and_then(|it| it.termination.clone())
        {
            return self.advance_termination(id, error, &response, now);
        }
        if !matches!(
            response,
            SessionResponse::Reply(_) | SessionResponse::NotExecuted
        ) {
            session.first_answer = None;
        }
        match response {
            SessionResponse::Running(()) => {}
            SessionResponse::Opened => self.finish_acquisition(id, now),
            SessionResponse::TooManySessions { max_sessions } => {
                let message = format!("the database has reached max_sessions ({max_sessions})");
                let error = SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message);
                self.fail_acquisition(id, error, now);
            }
            SessionResponse::Partial(outputs) if outputs.is_empty() => {
                if let Some(command) = &mut session.command {
                    command.restart_statement_timeout(now);
                }
            }
            SessionResponse::Partial(mut outputs) => {
                if let Some(command) = &mut session.command {
                    command.delivered_steps.record_outputs(&outputs);
                    command.prepend_earlier_outputs(&mut outputs);
                    command.since = now;
                    command.deadline = command.deadline.map(|_| now + SUPERSEDED_TIMEOUT);
                }
                self.actions
                    .push_back(Action::Deliver(id, Delivery::Partial(outputs)));
            }
            SessionResponse::Reply(mut reply) => {
                let previous_transaction = session.transaction;
                let involves_lock =
                    session.pins.has_advisory_lock || reply.state.advisory_locks.is_some();
                session.adopt_state(&reply);
                session.charge_first_answer(now);
                if let Some(command) = &mut session.command {
                    (reply.error.iter_mut()).for_each(|error| command.correct_cancel_error(error));
                    command.prepend_earlier_result(&mut reply);
                }
                self.finish_command(id, Delivery::Reply(reply), now);
                if previous_transaction.is_some() && self.get_writer() != Some(writer) {
                    self.state_transaction(id);
                }
                if involves_lock && self.get_writer() != Some(writer) {
                    self.state_pins(id);
                }
            }
            SessionResponse::Suspended(suspension) => {
                session.adopt_state(&suspension.reply);
                if let Some(command) = session.command.as_mut().filter(|_| session.has_lease) {
                    command.apply_suspension(*suspension, now.saturating_sub(command.sent_at));
                    // A writer has run it since the last hold, so this is another handoff.
                    command.hold_budget = HOLD_TIMEOUT;
                }
                self.resend_command(id, writer, now);
            }
            SessionResponse::NotExecuted => self.resend_command(id, writer, now),
        }
    }

    /// Takes back a command that `writer` has returned.
    fn resend_command(&mut self, id: SessionId, writer: WriterId, now: Duration) {
        if self.get_writer() != Some(writer) && self.sessions[&id].pins.has_advisory_lock {
            self.state_pins(id);
        }
        self.hold_command(id, now);
        self.check_interrupt(id, now);
        if self.get_writer() != Some(writer) {
            self.dispatch_command(id, now);
        } else if self.get_phase() == Phase::Serving {
            self.schedule_timeout(now + RESEND_DELAY);
        }
    }

    /// Tells the current writer which transaction the session has, so that it frees any other's locks.
    pub(super) fn state_transaction(&mut self, id: SessionId) {
        if let Some(recipient) = self.get_attached_recipient() {
            let command = SessionCommand::ExpectTransaction(self.sessions[&id].transaction);
            self.send_message(recipient, GatewayMessage::Session(id, command));
        }
    }

    pub(super) fn release_held_commands(&mut self, now: Duration) {
        for id in std::mem::take(&mut self.held).into_values() {
            self.dispatch_command(id, now);
        }
    }

    pub(super) fn send_unanswered_opens(&mut self, now: Duration) {
        for id in self.find_sessions(|session| !session.has_lease) {
            self.dispatch_command(id, now);
        }
    }

    pub(super) fn find_sessions(&self, is_match: impl Fn(&Session) -> bool) -> Vec<SessionId> {
        let matches = self.sessions.iter().filter(|(_, it)| is_match(it));
        matches.map(|(id, _)| *id).collect()
    }

    fn create_command(
        &mut self,
        id: SessionId,
        command: SessionCommand,
        hold_budget: Duration,
        now: Duration,
    ) -> Command {
        self.submission_count += 1;
        Command {
            envelope: Arc::new((WriterId::ZERO, GatewayMessage::Session(id, command))),
            submission_index: self.submission_count,
            earlier_result: None,
            has_earlier_commit: false,
            delivered_steps: DeliveredSteps::default(),
            is_answer_promised: false,
            sent_at: now,
            may_commit: false,
            outcome_query: None,
            outcome: RequestOutcome::Unknown,
            may_have_savepoint: false,
            may_commit_state: false,
            is_cancelable: false,
            interrupt: None,
            is_timeout_forwarded: false,
            termination: None,
            hold_budget,
            stage: Stage::Held,
            since: now,
            deadline: Some(now + hold_budget),
        }
    }

    /// Sends a held command if the writer takes it now, fails it if its transaction has ended, and
    /// otherwise queues it.
    fn dispatch_command(&mut self, id: SessionId, now: Duration) {
        let (phase, recipient) = (self.get_phase(), self.get_attached_recipient());
        let has_lost_transactions = self.has_lost_transactions();
        let is_admitted = phase == Phase::Serving
            && self.pending_writer.is_none()
            && !self.check_reconnection_hold(id, now);
        let Some(session) = self.sessions.get_mut(&id) else {
            return;
        };
        let Some(command) = &mut session.command else {
            return;
        };
        if session.transaction.is_some() && has_lost_transactions {
            return self.fail_command(id, now);
        }
        let (deadline, awaits_first_answer) = (command.deadline, session.first_answer.is_some());
        // An `Open` right behind the `Attach` saves a round trip, and a writer can always refuse it.
        let is_early_open = !session.has_lease && matches!(phase, Phase::Attaching { .. });
        if let Some(recipient) = recipient.filter(|_| is_admitted || is_early_open) {
            session.request_id.0 = session.request_id.0.wrapping_add(1);
            set_destination(&mut command.envelope, recipient.writer, session.request_id);
            let send = Action::Send(recipient.endpoint.clone(), command.envelope.clone());
            self.actions.push_back(send);
            self.held.remove(&command.submission_index);
            command.hold_budget = deadline.unwrap_or(now).saturating_sub(now);
            command.deadline = deadline.filter(|_| !session.has_lease);
            command.outcome_query = (self.log_end.zip(self.attachment.as_ref()))
                .filter(|((writer, _), _)| command.may_commit && *writer == recipient.writer)
                .map(|((writer, after_lsn), attachment)| OutcomeQuery {
                    id: session.request_id,
                    writer,
                    term: attachment.route.term,
                    after_lsn,
                });
            command.stage = Stage::Sent(recipient);
            (command.sent_at, command.is_answer_promised) = (now, false);
            if command.interrupt.is_some() && session.has_lease {
                self.check_interrupt(id, now);
            }
        } else {
            self.held.insert(command.submission_index, id);
            self.request_deferred_lookup(now);
        }
        if awaits_first_answer {
            self.check_first_answer(id, now);
        }
        self.watch_pending_writer(now);
        let stall_at = now + STALL_TIMEOUT;
        self.schedule_timeout(deadline.map_or(stall_at, |deadline| deadline.min(stall_at)));
    }

    /// Returns a sent command to the queue, at its original position.
    pub(super) fn hold_command(&mut self, id: SessionId, now: Duration) {
        let Some(session) = self.sessions.get_mut(&id) else {
            return;
        };
        let Some(command) = &mut session.command else {
            return;
        };
        if session.has_lease {
            command.deadline = Some(now + command.hold_budget);
        }
        command.stage = Stage::Held;
        self.held.insert(command.submission_index, id);
        let deadline = command.deadline.unwrap_or(now);
        self.schedule_timeout(deadline.min(now + STALL_TIMEOUT));
        self.request_deferred_lookup(now);
    }

    pub(super) fn deliver_failure(&mut self, id: SessionId, error: SqlError, now: Duration) {
        if let Some(termination) = self.find_termination(id) {
            self.terminate_session(id, termination, now);
        } else if let Some(session) = self.sessions.get_mut(&id)
            && let Some(command) = session.command.take()
        {
            self.held.remove(&command.submission_index);
            (session.idle_since, session.first_answer) = (now, None);
            let delivery = command.into_failure(error, session.transaction.is_some());
            self.actions.push_back(Action::Deliver(id, delivery));
            self.schedule_release(id);
        }
    }

    pub(super) fn finish_command(&mut self, id: SessionId, delivery: Delivery, now: Duration) {
        if let Some(session) = self.sessions.get_mut(&id)
            && let Some(command) = session.command.take()
        {
            session.idle_since = now;
            self.held.remove(&command.submission_index);
            self.actions.push_back(Action::Deliver(id, delivery));
            self.schedule_release(id);
        }
    }

    pub(super) fn send_to_recipient(
        &mut self,
        id: SessionId,
        create: fn(RequestId) -> SessionCommand,
    ) {
        if let Some(session) = self.sessions.get(&id)
            && let Some(recipient) = session.get_recipient()
        {
            let message = GatewayMessage::Session(id, create(session.request_id));
            self.send_message(recipient.clone(), message);
        }
    }
}

fn set_destination(envelope: &mut Envelope, writer: WriterId, request_id: RequestId) {
    let (destination, message) = Arc::make_mut(envelope);
    *destination = writer;
    if let GatewayMessage::Session(
        _,
        SessionCommand::Open(id) | SessionCommand::Execute { id, .. },
    ) = message
    {
        *id = request_id;
    }
}
