//! Keeps a forwarded admin call from taking effect after its sender has given up on it.
//!
//! The sender names a deadline on the leader's monotonic clock, and answers 503 only once that has
//! passed. The leader *admits* the call before its first proposal, and only within the deadline and
//! the Raft term. So the call is either refused, or precedes any that follows its 503.

use std::cell::Cell;
use std::time::Duration;

use tenure_protocol::messages::controller::{ControllerError, ControllerResponse, LeaderTime};

use super::Controller;
use crate::requests::RequestError;

const TERM_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Admission {
    Pending(LeaderTime),
    Admitted,
    Expired,
}

tokio::task_local! {
    /// It is task-local so that no handler can propose without the check.
    static ADMISSION: Cell<Admission>;
}

impl Controller {
    pub async fn answer_time_request(&self) -> Result<ControllerResponse, ControllerError> {
        // A new leader answers reads just before its term is published.
        if self.get_leader_time().is_none() && self.confirm_leadership().await.is_ok() {
            let mut leadership = self.replica.watch_leadership();
            let wait_for_term = leadership.wait_for(|current| current.local_term.is_some());
            drop(tokio::time::timeout(TERM_TIMEOUT, wait_for_term).await);
        }
        let time = self.get_leader_time().map(ControllerResponse::LeaderTime);
        time.ok_or(ControllerError::NotLeader {
            leader_address: None,
        })
    }

    /// Returns `None` unless this controller leads.
    fn get_leader_time(&self) -> Option<LeaderTime> {
        let term = self.replica.watch_leadership().borrow().local_term?;
        Some(LeaderTime {
            process_nonce: self.process_nonce,
            term,
            uptime: self.started_at.elapsed(),
        })
    }

    /// Fails with [`ControllerError::Unavailable`] if `call` has had no effect because of `deadline`.
    pub async fn run_before_deadline(
        &self,
        deadline: Option<LeaderTime>,
        call: impl Future<Output = Result<ControllerResponse, ControllerError>>,
    ) -> Result<ControllerResponse, ControllerError> {
        let run_call = async {
            let result = call.await;
            match ADMISSION.with(Cell::get) {
                Admission::Expired => {
                    tracing::warn!("refusing a forwarded call after its deadline");
                    Err(ControllerError::Unavailable(
                        "the call's deadline has passed".into(),
                    ))
                }
                _ => result,
            }
        };
        let admission = deadline.map_or(Admission::Admitted, Admission::Pending);
        ADMISSION.scope(Cell::new(admission), run_call).await
    }

    /// Every proposal calls this. So does a handler that acts without one, or that may wait long
    /// before its first and has resolved the id of its target.
    pub fn admit_call(&self) -> Result<(), RequestError> {
        let admission = ADMISSION.try_with(|admission| {
            if let Admission::Pending(deadline) = admission.get() {
                admission.set(match self.is_before(deadline) {
                    true => Admission::Admitted,
                    false => Admission::Expired,
                });
            }
            admission.get()
        });
        match admission {
            Ok(Admission::Expired) => Err(RequestError::Timeout("a forwarded call to start")),
            _ => Ok(()),
        }
    }

    fn is_before(&self, deadline: LeaderTime) -> bool {
        self.get_leader_time().is_some_and(|now| {
            (now.process_nonce, now.term) == (deadline.process_nonce, deadline.term)
                && now.uptime < deadline.uptime
        })
    }
}
