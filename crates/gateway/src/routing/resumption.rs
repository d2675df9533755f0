//! Resumes a request that a handoff stopped between two steps.
//!
//! The session sees one request and one reply. The output of the steps that ran waits here for that
//! of the remaining ones.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tenure_protocol::SqlError;
use tenure_protocol::messages::session::{GatewayMessage, SessionCommand, Suspension};
use tenure_protocol::statement::{Output, Reply, Request, SessionState, Step};

use super::Delivery;
use super::commands::Command;

impl Command {
    /// Replaces the request with what remains of it after `run_time` at a writer.
    pub(super) fn apply_suspension(&mut self, suspension: Suspension, run_time: Duration) {
        let Suspension {
            mut reply,
            resume_step,
            transaction_image,
        } = suspension;
        self.delivered_steps = Default::default();
        self.has_earlier_commit |= self.count_commit_steps(resume_step.unwrap_or(usize::MAX)) > 0;
        let (request, image) = self.get_request_mut();
        shorten_statement_timeout(request, run_time);
        let step_count = request.steps.len();
        let finished_count = resume_step.map_or(step_count, |index| index.min(step_count));
        request.steps.drain(..finished_count);
        (request.state, *image) = (reply.state, transaction_image);
        if finished_count > 0 || image.is_some() {
            self.prepend_earlier_result(&mut reply);
            self.earlier_result = Some(Box::new(reply));
        }
    }

    /// Keeps the remaining steps of a held request from running. Returns `false` if it must still
    /// be sent, because it carries its transaction.
    pub(super) fn cancel_steps(&mut self, error: &SqlError) -> bool {
        let (request, Some(_)) = self.get_request_mut() else {
            return true;
        };
        if !std::mem::take(&mut request.steps).is_empty()
            && let Some(earlier) = &mut self.earlier_result
        {
            earlier.error = Some(error.clone());
        }
        false
    }

    pub(super) fn is_rollback(&mut self) -> bool {
        matches!(self.get_request_mut().0.steps[..], [Step::Rollback])
    }

    pub(super) fn prepend_earlier_outputs(&mut self, outputs: &mut Vec<Output>) {
        if let Some(earlier) = &mut self.earlier_result {
            outputs.splice(..0, earlier.outputs.drain(..));
        }
    }

    pub(super) fn prepend_earlier_result(&mut self, reply: &mut Reply) {
        self.prepend_earlier_outputs(&mut reply.outputs);
        if let Some(error) = self.earlier_result.take().and_then(|earlier| earlier.error) {
            reply.error = Some(error);
        }
    }

    /// Returns `error` as the outcome of the first step that has not run.
    pub(super) fn into_failure(mut self, error: SqlError, is_transaction_open: bool) -> Delivery {
        if let Some(state) = self.get_request().map(|request| request.state) {
            let pragmas = self.apply_confirmed_pragmas(state.pragmas);
            if pragmas != state.pragmas {
                let empty_result = Reply {
                    outputs: Vec::new(),
                    error: None,
                    state,
                };
                let earlier = self.earlier_result.get_or_insert(Box::new(empty_result));
                earlier.state.pragmas = pragmas;
            }
        }
        let Some(earlier) = self.earlier_result else {
            return Delivery::Failed(error);
        };
        Delivery::Reply(Reply {
            outputs: earlier.outputs,
            error: earlier.error.or(Some(error)),
            state: SessionState {
                transaction: earlier.state.transaction.filter(|_| is_transaction_open),
                ..earlier.state
            },
        })
    }

    pub(super) fn get_steps(&self) -> &[Step] {
        self.get_request().map_or(&[], |request| &request.steps)
    }

    pub(super) fn get_request(&self) -> Option<&Request> {
        match &self.envelope.1 {
            GatewayMessage::Session(_, SessionCommand::Execute { request, .. }) => Some(request),
            _ => None,
        }
    }

    fn get_request_mut(&mut self) -> (&mut Request, &mut Option<Bytes>) {
        match &mut Arc::make_mut(&mut self.envelope).1 {
            GatewayMessage::Session(
                _,
                SessionCommand::Execute {
                    request,
                    transaction_image,
                    ..
                },
            ) => (request, transaction_image),
            _ => unreachable!("a session with a lease submits only requests"),
        }
    }
}

/// Charges `run_time` to `statement_timeout`, which starts again with the step. It applies to each
/// statement separately, so a request with several keeps it. The engine charges `lock_timeout`.
fn shorten_statement_timeout(request: &mut Request, run_time: Duration) {
    let statements = request
        .steps
        .iter()
        .filter(|step| matches!(step, Step::Execute(_) | Step::Fetch(_)));
    if statements.count() > 1 {
        return;
    }
    let run_time_ms = u32::try_from(run_time.as_millis()).unwrap_or(u32::MAX);
    let timeout_ms = &mut request.timeouts.statement_ms;
    // Zero disables the timeout.
    *timeout_ms = timeout_ms
        .saturating_sub(run_time_ms)
        .max((*timeout_ms).min(1));
}
