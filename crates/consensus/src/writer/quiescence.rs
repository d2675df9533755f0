//! A candidate's wait until no transaction is open, because it cannot take those of its predecessor.
//!
//! A writer of the last release freezes as soon as its candidate is ready, whatever is open. So the
//! candidate withholds its readiness, and uses messages that cluster version 4 already has:
//!
//! 1. It sends [`Notice::Frozen`] to the upgraded gateways that watch it. They hold new transactions
//!    for [`QUIESCENCE_HOLD_TIME`].
//! 2. Each repeats its `Watch` once the transactions that were open at the notice have ended.
//! 3. If all have done so while the holds last, the candidate is ready. Otherwise it starts again.
//!
//! No safety rule depends on this. A candidate that gets a transaction all the same gives up.

use std::collections::BTreeSet;
use std::time::Duration;

use tenure_protocol::messages::session::{Notice, QUIESCENCE_HOLD_TIME};

use super::{Action, LinkId, Timestamp, Writer};

/// Lets the gateways connect, which learn of the candidate when its feed starts.
const FIRST_ROUND_DELAY: Duration = Duration::from_millis(100);
/// What must remain of the holds for the predecessor to get a term and freeze.
const FREEZE_MARGIN: Duration = Duration::from_secs(1);
/// Sessions are served for at least as long as they are held.
const ROUND_INTERVAL: Duration = QUIESCENCE_HOLD_TIME.saturating_mul(2);

#[derive(Clone, Debug, Default)]
pub(super) struct Quiescence {
    upgraded_links: BTreeSet<LinkId>,
    /// Those that have not answered the current round's notice.
    pending_links: BTreeSet<LinkId>,
    round_started_at: Option<Timestamp>,
    next_round_at: Option<Timestamp>,
}

impl Writer {
    /// Follows each `Watch` of a gateway that can hold new transactions.
    pub fn handle_upgraded_watch(&mut self, link: LinkId) {
        if !self.is_following() {
            return;
        }
        let state = &mut self.quiescence;
        if !state.upgraded_links.insert(link) {
            state.pending_links.remove(&link);
        } else if state.round_started_at.is_some() {
            state.pending_links.insert(link);
            self.actions.push_back(Action::notify(link, Notice::Frozen));
        }
    }

    /// Returns whether no upgraded gateway has or will begin a transaction. The host repeats the call until then.
    pub fn poll_quiescence(&mut self, now: Timestamp) -> bool {
        let state = &mut self.quiescence;
        for links in [&mut state.upgraded_links, &mut state.pending_links] {
            links.retain(|link| self.sessions.links.contains_key(link));
        }
        if !state.pending_links.is_empty() {
            return false;
        }
        let are_holds_active = |since| now + FREEZE_MARGIN <= since + QUIESCENCE_HOLD_TIME;
        if state.round_started_at.is_some_and(are_holds_active) {
            return true;
        }
        if *state.next_round_at.get_or_insert(now + FIRST_ROUND_DELAY) <= now {
            (state.round_started_at, state.next_round_at) = (Some(now), Some(now + ROUND_INTERVAL));
            state.pending_links = state.upgraded_links.clone();
            let notify = |link: &LinkId| Action::notify(*link, Notice::Frozen);
            self.actions.extend(state.pending_links.iter().map(notify));
        }
        false
    }
}
