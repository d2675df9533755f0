//! The actions that a host may perform before the queued requests run. None overtakes any other action.

use tenure_protocol::SessionId;
use tenure_protocol::statement::Request;

use super::{Action, Timestamp, Writer};

impl Writer {
    /// Returns the replies that can leave.
    pub fn take_safe_replies(&mut self, now: Timestamp) -> Vec<Action> {
        self.take_early_actions(|writer| writer.release_replies(now))
    }

    /// Returns the messages that are due to acceptors.
    pub fn take_appends(&mut self, now: Timestamp) -> Vec<Action> {
        self.take_early_actions(|writer| writer.flush_proposer(now))
    }

    /// Returns the queued requests that continue a transaction of a session that `has_priority`.
    pub fn take_priority_requests(
        &mut self,
        mut has_priority: impl FnMut(SessionId) -> bool,
    ) -> Vec<(SessionId, Request)> {
        let (mut requests, mut index) = (Vec::new(), 0);
        while let Some(Action::Execute(session, request)) = self.actions.get(index) {
            if request.state.transaction.is_none() || !has_priority(*session) {
                index += 1;
            } else if let Some(Action::Execute(session, request)) = self.actions.remove(index) {
                requests.push((session, request));
            }
        }
        requests
    }

    fn take_early_actions(&mut self, queue_actions: impl FnOnce(&mut Self)) -> Vec<Action> {
        let is_request = |action: &Action| matches!(action, Action::Execute(..));
        if self.actions.is_empty() || !self.actions.iter().all(is_request) {
            return Vec::new();
        }
        let request_count = self.actions.len();
        queue_actions(self);
        self.actions.drain(request_count..).collect()
    }
}
