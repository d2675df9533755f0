//! The output gate holds each reply until it is safe for a client to see.
//!
//! A reply waits for two things. The log must be committed through the last record that it could
//! have observed, or a failover could take that record back. And a majority must have confirmed the
//! term since the reply's state was read, or a deposed writer could serve old data.
//!
//! Replies leave as soon as their own [`Condition`] holds. Those that leave together keep their order.

use std::collections::VecDeque;

use tenure_protocol::messages::append::Round;
use tenure_protocol::{Lsn, SessionId};

use super::Action;

/// Holds once the log is committed through `lsn`, and `round` is confirmed. The default always holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Condition {
    pub lsn: Lsn,
    pub round: Round,
}

impl Condition {
    /// Returns the condition that holds once both do.
    pub fn combine_with(self, other: Self) -> Self {
        Self {
            lsn: self.lsn.max(other.lsn),
            round: self.round.max(other.round),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Gate {
    /// The commit LSN and the confirmed round at the last release.
    progress: Condition,
    /// The replies that wait for their round, sorted by it.
    unconfirmed_replies: VecDeque<HeldReply>,
    /// The replies that wait only for their LSN, sorted by it.
    uncommitted_replies: VecDeque<HeldReply>,
    reply_count: u64,
}

#[derive(Clone, Debug)]
struct HeldReply {
    sequence: u64,
    condition: Condition,
    /// Boxed, since a reply has hundreds of bytes and moves several times.
    action: Box<Action>,
}

impl Gate {
    /// Holds `action`, or returns it if `condition` held at the last release.
    #[must_use]
    pub fn admit_reply(&mut self, condition: Condition, action: Action) -> Option<Action> {
        self.reply_count += 1;
        let reply = HeldReply {
            sequence: self.reply_count,
            condition,
            action: action.into(),
        };
        Some(*self.hold_unless_safe(reply)?.action)
    }

    /// Moves the replies whose condition `progress` implies to `actions`. Returns whether the longest wait
    /// has advanced: rounds do not count while a reply waits for a commit.
    pub fn release_replies(&mut self, progress: Condition, actions: &mut VecDeque<Action>) -> bool {
        self.progress = progress;
        let is_committed = |reply: &mut HeldReply| reply.condition.lsn <= progress.lsn;
        let is_confirmed = |reply: &mut HeldReply| reply.condition.round <= progress.round;
        let has_advanced = match self.uncommitted_replies.front_mut() {
            Some(reply) => is_committed(reply),
            None => self
                .unconfirmed_replies
                .front_mut()
                .is_some_and(is_confirmed),
        };
        let mut released = Vec::new();
        while let Some(reply) = self.uncommitted_replies.pop_front_if(is_committed) {
            released.push(reply);
        }
        while let Some(reply) = self.unconfirmed_replies.pop_front_if(is_confirmed) {
            released.extend(self.hold_unless_safe(reply));
        }
        released.sort_by_key(|reply| reply.sequence);
        actions.extend(released.into_iter().map(|reply| *reply.action));
        has_advanced
    }

    pub fn has_reply_for(&self, session: SessionId) -> bool {
        let mut replies = self
            .unconfirmed_replies
            .iter()
            .chain(&self.uncommitted_replies);
        replies.any(|reply| reply.action.get_answered_session() == Some(session))
    }

    pub fn count_replies(&self) -> usize {
        self.unconfirmed_replies.len() + self.uncommitted_replies.len()
    }

    pub fn is_empty(&self) -> bool {
        self.unconfirmed_replies.is_empty() && self.uncommitted_replies.is_empty()
    }

    fn hold_unless_safe(&mut self, reply: HeldReply) -> Option<HeldReply> {
        let Condition { lsn, round } = reply.condition;
        if round > self.progress.round {
            insert_sorted(&mut self.unconfirmed_replies, reply, |it| it.round);
        } else if lsn > self.progress.lsn {
            insert_sorted(&mut self.uncommitted_replies, reply, |it| it.lsn);
        } else {
            return Some(reply);
        }
        None
    }
}

/// Inserts `reply` after those with the same or a lower key, which usually are all.
fn insert_sorted<K: Ord>(
    replies: &mut VecDeque<HeldReply>,
    reply: HeldReply,
    get_key: impl Fn(Condition) -> K,
) {
    let key = get_key(reply.condition);
    let is_earlier = |other: &HeldReply| get_key(other.condition) <= key;
    match replies.back().is_none_or(is_earlier) {
        true => replies.push_back(reply),
        false => replies.insert(replies.partition_point(is_earlier), reply),
    }
}
