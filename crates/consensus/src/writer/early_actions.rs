//! The actions that a host may perform ahead of queued requests.
//!
//! Its action only starts a request, so to overtake it has the same effect as a slow execution. Requests, replies and
//! appends may do that. Any other action keeps its position, and nothing overtakes it.

use tenure_protocol::SessionId;
use tenure_protocol::messages::session::WriterMessage;
use tenure_protocol::statement::Request;

use super::{Action, Timestamp, Writer};

impl Writer {
    /// Returns the replies that can leave.
    pub fn take_safe_replies(&mut self, now: Timestamp) -> Vec<Action> {
        self.take_early_messages(|writer| writer.release_replies(now))
    }

    /// Returns the messages that are due to acceptors.
    pub fn take_appends(&mut self, now: Timestamp) -> Vec<Action> {
        self.take_early_messages(|writer| writer.flush_proposer(now))
    }

    /// Returns the queued requests that may run early.
    pub fn iter_early_requests(&self) -> impl Iterator<Item = &Request> {
        let actions = self.actions.iter().take_while(|it| is_reorderable(it));
        actions.filter_map(|action| match action {
            Action::Execute(_, request) => Some(request),
            _ => None,
        })
    }

    /// Removes those of [`Self::iter_early_requests`] that `is_selected`, and returns them in order.
    pub fn take_early_requests(
        &mut self,
        mut is_selected: impl FnMut(SessionId, &Request) -> bool,
    ) -> Vec<(SessionId, Request)> {
        let actions = self.take_reorderable_actions(|action| match action {
            Action::Execute(session, request) => is_selected(*session, request),
            _ => false,
        });
        let into_request = |action| match action {
            Action::Execute(session, request) => Some((session, request)),
            _ => None,
        };
        actions.into_iter().filter_map(into_request).collect()
    }

    /// Without a queued request, the next flush is as early.
    fn take_early_messages(&mut self, queue_messages: impl FnOnce(&mut Self)) -> Vec<Action> {
        if self.iter_early_requests().next().is_none() || !self.actions.iter().all(is_reorderable) {
            return Vec::new();
        }
        let mut messages = self.take_reorderable_actions(|it| !matches!(it, Action::Execute(..)));
        let request_count = self.actions.len();
        queue_messages(self);
        messages.extend(self.actions.drain(request_count..));
        messages
    }

    fn take_reorderable_actions(
        &mut self,
        mut is_selected: impl FnMut(&Action) -> bool,
    ) -> Vec<Action> {
        let (mut selected, mut index) = (Vec::new(), 0);
        while let Some(action) = self.actions.get(index).filter(|it| is_reorderable(it)) {
            if is_selected(action) {
                selected.extend(self.actions.remove(index));
            } else {
                index += 1;
            }
        }
        selected
    }
}

fn is_reorderable(action: &Action) -> bool {
    use WriterMessage::{Notifications, Response};
    matches!(
        action,
        Action::Execute(..)
            | Action::SendToAcceptor(..)
            | Action::SendToGateway(_, Response(..) | Notifications(..))
    )
}
