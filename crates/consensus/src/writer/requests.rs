//! The writer's side of the session protocol: attachments, leases and requests.

use std::collections::BTreeSet;

use bytes::Bytes;
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::messages::session::{
    AttachedSession, GatewayMessage, LeaseHolder, Notice, RequestId, SessionCommand,
    SessionResponse, TransactionVersion, WriterMessage,
};
use tenure_protocol::statement::{Reply, Request, SessionState};
use tenure_protocol::{GatewaySettings, Lsn, SessionId, SqlError, SqlState};

use super::sessions::RunningRequest;
use super::{Action, LinkId, Phase, Timestamp, Writer};

/// Returns a shard's answer to a message for a writer that it does not host.
pub fn answer_for_unknown_writer(message: &GatewayMessage) -> Option<WriterMessage> {
    match message {
        GatewayMessage::Watch | GatewayMessage::Attach { .. } => {
            Some(WriterMessage::Notice(Notice::Gone))
        }
        GatewayMessage::Session(
            session,
            SessionCommand::Open(id) | SessionCommand::Execute { id, .. },
        ) => Some(WriterMessage::Response(
            *session,
            *id,
            SessionResponse::NotExecuted,
        )),
        GatewayMessage::Session(..)
        | GatewayMessage::Detach
        | GatewayMessage::GetSettings(())
        | GatewayMessage::ReplaceLink(_) => None,
    }
}

impl Writer {
    pub fn handle_gateway_message(
        &mut self,
        link: LinkId,
        message: GatewayMessage,
        now: Timestamp,
    ) {
        match message {
            GatewayMessage::Watch => {
                self.sessions.links.entry(link).or_default();
                self.notify_state(link);
            }
            GatewayMessage::Attach { holder, sessions } => {
                self.attach_holder(link, holder, sessions, now)
            }
            GatewayMessage::GetSettings(()) => self.send_settings(link),
            GatewayMessage::ReplaceLink(holder) => {
                if let Some(older_link) = self.sessions.find_link(holder).filter(|it| *it < link) {
                    self.sessions.links.remove(&older_link);
                    self.sessions.links.insert(link, Some(holder));
                }
            }
            GatewayMessage::Detach => {
                if let Some(holder) = self.sessions.links.remove(&link).flatten() {
                    self.close_sessions(self.sessions.list_sessions_of(holder), now);
                }
            }
            GatewayMessage::Session(session, command) => match self.sessions.links.get(&link) {
                Some(&Some(holder)) => {
                    self.handle_session_command(link, holder, session, command, now)
                }
                _ => {
                    let answer =
                        answer_for_unknown_writer(&GatewayMessage::Session(session, command));
                    self.actions
                        .extend(answer.map(|answer| Action::SendToGateway(link, answer)));
                }
            },
        }
    }

    /// Like [`Self::poll_action`], but only if the next action is an [`Action::Execute`].
    pub fn poll_execution(&mut self) -> Option<(SessionId, Request)> {
        match (self.actions).pop_front_if(|action| matches!(action, Action::Execute(..))) {
            Some(Action::Execute(session, request)) => Some((session, request)),
            _ => None,
        }
    }

    pub fn has_link(&self, link: LinkId) -> bool {
        self.sessions.links.contains_key(&link)
    }

    /// Rolls back the link's transactions, so that a silent gateway cannot keep the write lock.
    pub fn handle_link_closed(&mut self, link: LinkId, now: Timestamp) {
        let Some(holder) = self.sessions.links.remove(&link).flatten() else {
            return;
        };
        self.sessions.schedule_verification(now);
        for id in self.sessions.list_sessions_of(holder) {
            self.abort_transaction(id);
        }
    }

    fn attach_holder(
        &mut self,
        link: LinkId,
        holder: LeaseHolder,
        sessions: Vec<AttachedSession>,
        now: Timestamp,
    ) {
        match self.sessions.find_link(holder) {
            _ if self.resolution.is_link_fenced(holder, link) => return,
            Some(newer_link) if newer_link > link => return,
            Some(older_link) if older_link < link => self.handle_link_closed(older_link, now),
            _ => {}
        }
        if self
            .sessions
            .links
            .insert(link, Some(holder))
            .flatten()
            .is_some_and(|old| old != holder)
        {
            self.sessions.schedule_verification(now);
        }
        self.sessions.unconfirmed_links.remove(&link);
        self.sessions.attach_deadlines.remove(&holder);
        let ids: BTreeSet<_> = sessions.iter().map(|session| session.id).collect();
        let mut closed_sessions = self.sessions.list_sessions_of(holder);
        closed_sessions.retain(|id| !ids.contains(id));
        self.close_sessions(closed_sessions, now);
        for session in sessions {
            let lease = self.sessions.open(session.id, holder);
            // A replaced gateway process lists a session until it learns that its successor has it.
            if lease.holder > holder {
                continue;
            }
            lease.holder = holder;
            lease.update_pins(session.pins);
            if !session.is_awaiting_reply {
                self.abort_unexpected_work(session.id, session.transaction);
                self.handle_stated_pins(session.id, session.pins);
            }
        }
        if self.config.settings.to_gateway_settings() != GatewaySettings::default() {
            self.send_settings(link);
        }
        self.notify_state(link);
    }

    pub(super) fn send_settings(&mut self, link: LinkId) {
        let message = WriterMessage::Settings(self.config.settings.to_gateway_settings());
        self.actions.push_back(Action::SendToGateway(link, message));
    }

    fn notify_state(&mut self, link: LinkId) {
        self.send_log_end(link, Vec::new());
        let successor = self
            .handoff
            .as_ref()
            .map(|handoff| Notice::Successor(handoff.candidate.clone()));
        let notices = self.get_notice().into_iter().chain(successor);
        self.actions
            .extend(notices.map(|notice| Action::notify(link, notice)));
    }

    fn handle_session_command(
        &mut self,
        link: LinkId,
        holder: LeaseHolder,
        session_id: SessionId,
        command: SessionCommand,
        now: Timestamp,
    ) {
        let is_running = |writer: &Self, id| {
            let request = writer
                .sessions
                .table
                .get(&session_id)
                .and_then(|session| session.request);
            request.is_some_and(|request| request.id == id)
        };
        // The gateway's previous process has released this lease, and its `Close` is late or lost.
        if matches!(command, SessionCommand::Open(_))
            && (self.sessions.table.get(&session_id)).is_some_and(|it| it.holder < holder)
        {
            self.close_sessions([session_id], now);
        }
        // An `Execute` takes the lease for its holder below. Another holder's other commands are outdated.
        if !matches!(command, SessionCommand::Execute { .. })
            && (self.sessions.table.get(&session_id)).is_some_and(|it| it.holder != holder)
        {
            return;
        }
        match command {
            SessionCommand::Open(id) => self.open_session(link, holder, session_id, id, now),
            SessionCommand::Close => self.close_sessions([session_id], now),
            SessionCommand::Execute {
                id,
                has_prepared_statement,
                request,
                transaction_image,
            } => {
                if let Some(blockers) = self.get_blockers_mut()
                    && blockers.is_holding(session_id)
                    && request.state.transaction.is_none()
                {
                    let refusal =
                        Action::respond(link, session_id, id, SessionResponse::NotExecuted);
                    return blockers.hold_refusal(session_id, refusal);
                }
                if let Some(image) = transaction_image {
                    self.install_transaction(session_id, &request.state, image);
                }
                if let Some(refusal) = self.check_admission(session_id, holder, request.state) {
                    return self
                        .actions
                        .push_back(Action::respond(link, session_id, id, refusal));
                }
                self.sessions
                    .open(session_id, holder)
                    .pins
                    .has_prepared_statement = has_prepared_statement;
                self.start_request(link, session_id, id, request);
            }
            SessionCommand::Continue(id) if is_running(self, id) => {
                self.sessions.lock_timers.stop_timer(session_id);
                self.actions.push_back(Action::Continue(session_id));
            }
            SessionCommand::Cancel(id) if is_running(self, id) => {
                self.actions.push_back(Action::Cancel(session_id))
            }
            SessionCommand::Cancel(_) => {
                let refusal = self
                    .get_blockers_mut()
                    .and_then(|it| it.release_refusal(session_id));
                self.actions.extend(refusal);
            }
            SessionCommand::ReadNotifications(read) if self.is_admitting() => self
                .actions
                .push_back(Action::ReadNotifications(session_id, read)),
            SessionCommand::CheckProgress(id) if is_running(self, id) => {
                let response = SessionResponse::Running(());
                (self.actions).push_back(Action::respond(link, session_id, id, response));
            }
            SessionCommand::CheckProgress(_)
            | SessionCommand::Continue(_)
            | SessionCommand::ReadNotifications(_) => {}
            SessionCommand::ExpectTransaction(expected) => {
                self.abort_unexpected_work(session_id, expected)
            }
            SessionCommand::UpdatePins(pins) => self.handle_stated_pins(session_id, pins),
            SessionCommand::ResolveOutcome(query) => {
                self.handle_outcome_query(link, holder, session_id, query)
            }
        }
    }

    fn is_admitting(&self) -> bool {
        self.phase == Phase::Serving && !self.is_frozen()
    }

    /// The lease passes the gate, so a deposed writer cannot grant one that its successor lacks.
    fn open_session(
        &mut self,
        link: LinkId,
        holder: LeaseHolder,
        session: SessionId,
        id: RequestId,
        now: Timestamp,
    ) {
        let max_sessions = self.config.settings.max_sessions;
        let refusal = if !self.is_admitting() {
            SessionResponse::NotExecuted
        } else if !self.sessions.check_limit(session, max_sessions, now) {
            SessionResponse::TooManySessions { max_sessions }
        } else {
            self.sessions.open(session, holder);
            if let Some(blockers) = self.get_blockers_mut() {
                blockers.record_open(session);
            }
            return self.send_after_confirmation(
                session,
                Lsn::ZERO,
                Action::respond(link, session, id, SessionResponse::Opened),
            );
        };
        self.actions
            .push_back(Action::respond(link, session, id, refusal));
    }

    /// Adopts the transaction of a read that outlasted a freeze, if its request will be admitted.
    fn install_transaction(&mut self, id: SessionId, state: &SessionState, image: Bytes) {
        if self.is_admitting()
            && let Some(session) = self.sessions.table.get_mut(&id)
            && session.request.is_none()
            && session.transaction.is_none()
        {
            session.transaction = TransactionVersion::from_state(state);
            self.actions
                .push_back(Action::InstallTransaction(id, image));
        }
    }

    /// Returns the answer to a request that must not reach the engine.
    fn check_admission(
        &mut self,
        id: SessionId,
        holder: LeaseHolder,
        state: SessionState,
    ) -> Option<SessionResponse> {
        if !self.is_admitting() {
            return Some(SessionResponse::NotExecuted);
        }
        let session = self.sessions.table.get_mut(&id).map(|session| {
            session.holder = holder;
            &*session
        });
        let is_running = session.is_some_and(|session| session.request.is_some());
        let message = if is_running {
            "the session's previous request was abandoned and has not ended"
        } else if state.transaction.is_none() {
            if session.is_some_and(|session| session.transaction.is_some()) {
                self.abort_transaction(id);
            }
            return None;
        } else if session
            .is_none_or(|session| session.transaction != TransactionVersion::from_state(&state))
        {
            "the transaction was rolled back because the connection to its writer was lost"
        } else {
            return None;
        };
        self.abort_transaction(id);
        Some(SessionResponse::Reply(Reply {
            outputs: Vec::new(),
            error: Some(SqlError::new(SqlState::SERIALIZATION_FAILURE, message)),
            state: SessionState {
                transaction: None,
                ..state
            },
        }))
    }

    fn start_request(
        &mut self,
        link: LinkId,
        session_id: SessionId,
        id: RequestId,
        mut request: Request,
    ) {
        if request.state.transaction.is_none() {
            request.state.isolation.database = self.config.settings.default_isolation.level;
        }
        self.sessions.lock_timers.stop_timer(session_id);
        let session = self
            .sessions
            .table
            .get_mut(&session_id)
            .expect("an admitted request has a lease");
        assert!(
            session.request.is_none(),
            "session {session_id} has two requests"
        );
        let idle_in_transaction_ms = request.timeouts.idle_in_transaction_ms;
        session.request = Some(RunningRequest {
            id,
            link: Some(link),
            idle_in_transaction_ms,
            late_read_round: None,
            has_commit: false,
        });
        self.actions.push_back(Action::Execute(session_id, request));
    }

    /// Rolls back whatever the session has here besides the idle transaction `expected`, such as the
    /// copy of a transaction that has gone on at another writer.
    fn abort_unexpected_work(&mut self, id: SessionId, expected: Option<TransactionVersion>) {
        if let Some(session) = self.sessions.table.get(&id)
            && (session.request.is_some()
                || session.transaction.is_some_and(|it| Some(it) != expected))
        {
            self.abort_transaction(id);
        }
    }

    pub(super) fn abort_transaction(&mut self, id: SessionId) {
        self.sessions.lock_timers.stop_timer(id);
        let Some(session) = self.sessions.table.get_mut(&id) else {
            return;
        };
        session.transaction = None;
        if let Some(request) = &mut session.request {
            request.link = None;
        }
        self.actions.push_back(Action::AbortTransaction(id));
        self.record_session_progress(id);
    }

    pub(super) fn close_sessions(
        &mut self,
        ids: impl IntoIterator<Item = SessionId>,
        now: Timestamp,
    ) {
        for id in ids {
            if let Some(session) = self.sessions.remove(id, now) {
                (self.attribution.closed_requests).extend(session.request.map(|it| (id, it.id)));
                self.actions.push_back(Action::CloseSession(id));
                if let Some(blockers) = self.get_blockers_mut() {
                    blockers.record_close(id);
                }
            }
        }
    }

    pub(super) fn expire_session_timers(&mut self, now: Timestamp) {
        while let Some(id) = self.sessions.lock_timers.find_expired_timer(now) {
            if self.gate.has_reply_for(id) {
                self.sessions.lock_timers.suspend_timer(id);
                continue;
            }
            let link = self
                .sessions
                .table
                .get(&id)
                .and_then(|session| self.sessions.find_link(session.holder))
                // A holder that has not attached again may have ended the transaction elsewhere.
                .filter(|link| {
                    !self.sessions.unconfirmed_links.contains(link)
                        || self.sessions.table[&id].request.is_some()
                });
            let error = SqlError::new(
                SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                "terminating connection due to idle-in-transaction timeout",
            );
            self.actions.extend(
                link.map(|link| Action::SendToGateway(link, WriterMessage::Terminated(id, error))),
            );
            self.abort_transaction(id);
        }
        for id in self.sessions.poll_attach_timeout(now) {
            self.abort_transaction(id);
        }
        if self.sessions.poll_idle_report(self.get_idle_timeout(), now) {
            self.actions
                .push_back(Action::CallController(WriterRequest::ReportIdle));
        }
        if self
            .sessions
            .poll_verification(self.get_stable_term().is_some(), now)
        {
            self.actions
                .push_back(Action::CallController(WriterRequest::ListSessions));
        }
    }
}
