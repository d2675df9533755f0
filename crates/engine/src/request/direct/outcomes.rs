//! The ways in which a request leaves the direct path.

use tenure_protocol::statement::{Reply, Request, SessionState};
use tenure_protocol::{Lsn, SessionId, SqlError};
use tenure_runtime::task::{Interrupt, TaskControl};

use super::statement::DirectStatement;
use crate::state::{DatabaseState, SessionSlot};
use crate::workers::{StatementInput, StatementOutput};
use crate::{Completion, RequestHost};

#[derive(Default)]
pub struct RequestOutcomes {
    completions: Vec<(SessionId, Completion)>,
    returned_requests: Vec<(SessionId, Request)>,
}

impl RequestOutcomes {
    pub fn with_capacity(completion_count: usize) -> Self {
        Self {
            completions: Vec::with_capacity(completion_count),
            returned_requests: Vec::new(),
        }
    }

    pub fn report_to(self, host: &impl RequestHost) {
        if !self.completions.is_empty() {
            host.complete_requests(self.completions);
        }
        if !self.returned_requests.is_empty() {
            host.start_requests(self.returned_requests);
        }
    }

    /// For a request that has not started.
    pub fn return_request(&mut self, session: SessionId, request: Request) {
        self.returned_requests.push((session, request));
    }

    /// For a request that has not started.
    pub fn interrupt_request(
        &mut self,
        shared: &DatabaseState,
        input: &StatementInput,
        interrupt: Interrupt,
    ) {
        let mut sessions = shared.sessions.borrow_mut();
        if let Some(SessionSlot::Idle(session)) = sessions.get_mut(&input.session) {
            shared.end_transaction(session, input.session);
            if !session.has_state() {
                sessions.remove(&input.session);
            }
        }
        let control = TaskControl::default();
        control.interrupt(interrupt);
        let reply = Reply {
            outputs: Vec::new(),
            error: control.check_interrupt().err(),
            state: input.request.state,
        };
        self.complete_without_transaction(input.session, reply, shared.store.get_head().lsn);
    }

    /// For an autocommit query whose reads nobody needs. It never starts, since it has no effect.
    pub fn complete_query(&mut self, input: &StatementInput, output: StatementOutput) {
        let reply = Reply {
            state: output.changes.apply_to(input.request.state),
            outputs: output.outputs,
            error: None,
        };
        self.complete_without_transaction(input.session, reply, input.transaction.version.lsn);
    }

    fn complete_without_transaction(
        &mut self,
        session: SessionId,
        mut reply: Reply,
        gate_lsn: Lsn,
    ) {
        reply.state = SessionState {
            transaction: None,
            step_count: 0,
            schema: None,
            transaction_time_us: None,
            ..reply.state
        };
        let completion = Completion {
            reply,
            gate_lsn: Some(gate_lsn),
            snapshot: None,
            resume_step: None,
        };
        self.completions.push((session, completion));
    }

    /// The statement must be dropped before [`Self::report_to`].
    pub fn complete_statement(
        &mut self,
        statement: &mut DirectStatement<'_>,
        input: &StatementInput,
    ) {
        let completion = statement.complete(&input.request);
        self.completions.push((input.session, completion));
    }

    /// Like [`Self::complete_statement`], with the parameters of [`DirectStatement::undo`].
    pub fn undo_statement(
        &mut self,
        statement: &mut DirectStatement<'_>,
        request: &Request,
        error: Option<SqlError>,
    ) {
        let session = statement.get_context().session;
        match statement.undo(request, error) {
            Some(completion) => self.completions.push((session, completion)),
            None => self.return_request(session, request.clone()),
        }
    }
}
