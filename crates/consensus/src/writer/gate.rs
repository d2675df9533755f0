//! The output gate holds each reply until it is safe for a client to see.
//!
//! A reply waits for two things. The log must be committed through the last record that it could
//! have observed, or a failover could take that record back. And a majority must have confirmed the
//! term in a round that began after the request arrived, or a deposed writer could serve old data.
//! A commit's own append is such a round, so a write pays for one round trip and not two.

use std::collections::VecDeque;

use tenure_protocol::messages::append::Round;
use tenure_protocol::{Lsn, SessionId};

use super::Action;

#[derive(Clone, Debug, Default)]
pub(super) struct Gate {
    replies: VecDeque<HeldReply>,
}

#[derive(Clone, Debug)]
struct HeldReply {
    lsn: Lsn,
    round: Round,
    action: Action,
}

impl Gate {
    pub fn hold_reply(&mut self, lsn: Lsn, round: Round, action: Action) {
        self.replies.push_back(HeldReply { lsn, round, action });
    }

    /// Moves the replies that are safe to `actions`, in order, and returns whether there were any.
    pub fn release_replies(
        &mut self,
        commit_lsn: Lsn,
        confirmed_round: Round,
        actions: &mut VecDeque<Action>,
    ) -> bool {
        let held_count = self.replies.len();
        let is_safe =
            |reply: &mut HeldReply| reply.lsn <= commit_lsn && reply.round <= confirmed_round;
        while let Some(reply) = self.replies.pop_front_if(is_safe) {
            actions.push_back(reply.action);
        }
        self.replies.len() < held_count
    }

    pub fn has_reply_for(&self, session: SessionId) -> bool {
        (self.replies.iter()).any(|reply| reply.action.get_answered_session() == Some(session))
    }

    pub fn is_empty(&self) -> bool {
        self.replies.is_empty()
    }
}
