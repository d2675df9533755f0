//! Carries the engine's results through the output gate to the gateways.

use std::time::Duration;

use bytes::Bytes;
use tenure_protocol::messages::append::Round;
use tenure_protocol::messages::session::{SessionResponse, Suspension, TransactionVersion};
use tenure_protocol::statement::{Output, Reply, SnapshotId};
use tenure_protocol::{Lsn, SessionId};

use super::gate::Condition;
use super::sessions::RunningRequest;
use super::{Action, Timestamp, Writer};

/// Longer than a gateway holds a request.
const MAX_TRANSIT_TIME: Duration = Duration::from_secs(15);

/// What the engine knows about a request when it produces output.
#[derive(Clone, Copy, Debug)]
pub struct Execution {
    pub session: SessionId,
    /// The last record that the output could have observed. `None` only for output that depends on no
    /// data, such as that of a savepoint. An empty result and a row count do depend on data.
    pub gate_lsn: Option<Lsn>,
    /// Set if the output depends only on this snapshot, and the session neither writes nor holds a lock. Of
    /// consecutive such outputs only the first needs a confirmation of the term, which shows that the snapshot
    /// has every commit that preceded its transaction.
    pub snapshot: Option<SnapshotId>,
    /// The transaction holds the write lock or has written optimistically, so others may wait for it.
    pub is_writing: bool,
}

impl Writer {
    /// The engine has produced part of a large result, and waits for [`Action::Continue`].
    pub fn handle_partial(&mut self, execution: Execution, outputs: Vec<Output>, now: Timestamp) {
        let session = self.sessions.table.get(&execution.session);
        if let Some(request) = session.and_then(|session| session.request) {
            self.send_output(execution, request, SessionResponse::Partial(outputs), now);
        }
    }

    /// Tells the gateway that the engine is reopening a cursor of `id`. That depends on no data.
    pub fn report_reopening(&mut self, id: SessionId) {
        if let Some(request) = self.sessions.table.get(&id).and_then(|it| it.request)
            && let Some(link) = request.link
        {
            let response = SessionResponse::Partial(Vec::new());
            (self.actions).push_back(Action::respond(link, id, request.id, response));
        }
    }

    /// The engine has finished a request, or a freeze has stopped it before `resume_step`.
    /// `export_transaction` is called if the request is a late read that leaves a transaction open.
    pub fn handle_completion(
        &mut self,
        execution: Execution,
        reply: Reply,
        resume_step: Option<usize>,
        export_transaction: impl FnOnce() -> Option<Bytes>,
        now: Timestamp,
    ) {
        let id = execution.session;
        let session = self.sessions.table.get_mut(&id);
        let Some((request, session)) = session.and_then(|it| Some((it.request.take()?, it))) else {
            self.attribution.closed_requests.remove(&id);
            return;
        };
        session.temp_objects = reply.state.temp_objects;
        session.pins.set_advisory_locks(reply.state.advisory_locks);
        if request.link.is_none() {
            self.abort_transaction(id);
            return self.reconcile_advisory_locks(id);
        }
        session.transaction = TransactionVersion::from_state(&reply.state);
        (session.has_lost_lock, session.unchecked_pins) = (false, None);
        session.pins.has_pragma = reply.state.pragmas.is_pinning();
        let mut transaction_image = None;
        if request.late_read_round.is_some() && session.transaction.is_some() {
            transaction_image = export_transaction();
            self.transit_deadline = now + MAX_TRANSIT_TIME;
            self.abort_transaction(id);
        }
        self.record_session_progress(id);
        let response = if resume_step.is_none() && transaction_image.is_none() {
            SessionResponse::Reply(reply)
        } else {
            SessionResponse::Suspended(Box::new(Suspension {
                reply,
                resume_step,
                transaction_image,
            }))
        };
        self.send_output(execution, request, response, now);
    }

    fn send_output(
        &mut self,
        execution: Execution,
        request: RunningRequest,
        response: SessionResponse,
        now: Timestamp,
    ) {
        let Some(link) = request.link else { return };
        let timers = &mut self.sessions.lock_timers;
        if execution.is_writing && request.idle_in_transaction_ms > 0 {
            let timeout = Duration::from_millis(request.idle_in_transaction_ms.into());
            timers.start_timer(execution.session, timeout, now);
        } else {
            timers.stop_timer(execution.session);
        }
        let action = Action::respond(link, execution.session, request.id, response);
        let id = execution.session;
        let is_snapshot_confirmed = self.sessions.table.get_mut(&id).is_some_and(|session| {
            let snapshot = execution.gate_lsn.and(execution.snapshot);
            let previous = std::mem::replace(&mut session.confirmed_snapshot, snapshot);
            previous.is_some() && previous == snapshot
        });
        match (request.late_read_round, execution.gate_lsn) {
            // The final LSN waited for this round, and for all that the read can observe.
            (Some(_), _) if self.has_sent_final_lsn() => self.actions.push_back(action),
            (None, Some(lsn)) if !is_snapshot_confirmed => {
                self.send_after_confirmation(id, lsn, action)
            }
            (round, lsn) => {
                let (lsn, round) = (lsn.unwrap_or_default(), round.unwrap_or_default());
                self.send_through_gate(id, Condition { lsn, round }, action)
            }
        }
    }

    /// Sends `action` once `lsn` is committed, and a majority has confirmed the term after this call.
    pub(super) fn send_after_confirmation(&mut self, id: SessionId, lsn: Lsn, action: Action) {
        let Some(proposer) = &mut self.proposer else {
            return;
        };
        // The commit of a record that has yet to be sent is such a confirmation.
        let round = match self.first_unsent_lsn {
            Some(unsent_lsn) if unsent_lsn <= lsn => Round::default(),
            _ => proposer.request_round(),
        };
        self.send_through_gate(id, Condition { lsn, round }, action);
    }

    fn send_through_gate(&mut self, id: SessionId, condition: Condition, action: Action) {
        if let (Some(session), Some(_)) = (self.sessions.table.get_mut(&id), &self.proposer) {
            session.gate_condition = session.gate_condition.combine_with(condition);
            (self.actions).extend(self.gate.admit_reply(session.gate_condition, action));
        }
    }

    pub(super) fn release_replies(&mut self, now: Timestamp) {
        let Some(proposer) = &self.proposer else {
            return;
        };
        let first_index = self.actions.len();
        let progress = Condition {
            lsn: proposer.get_commit_lsn(),
            round: proposer.get_confirmed_round(),
        };
        if self.gate.release_replies(progress, &mut self.actions) {
            self.stall = None;
        }
        // A session is idle only once it has its reply.
        for session in self
            .actions
            .range(first_index..)
            .filter_map(Action::get_answered_session)
        {
            self.sessions.lock_timers.restart_timer(session, now);
        }
    }
}
