//! Decides on one database's size.
//!
//! A few seconds of high [demand](super::demand) move it to the size that it needs, and a quiet period
//! of low demand moves it down one. A move down that has to be undone doubles the next quiet period, so a
//! periodic load settles on the larger size. A database that stops gets the largest size that it needed.
//!
//! A writer of a fixed size that an outage or a drain has displaced returns once a node of that size
//! has been available for a quiet period.

use std::time::Duration;

use tenure_protocol::{HandoffId, Revision, Role, Size, WriterId};

use super::demand::Demand;
use super::reservations::{Reservations, choose_target};
use super::threads::Hosts;
use super::{
    SAMPLE_INTERVAL, build_request, find_smaller_size, is_balancing_move, is_operator_choice,
};
use crate::catalog::{
    Catalog, Database, DatabaseCommand, Handoff, HandoffReason, HandoffRequester, HandoffState,
    NodeEntry,
};
use crate::planner::has_effect;

const SCALE_UP_AFTER: Duration = Duration::from_secs(3);
/// How long a postponed handoff, whose candidate costs memory and messages, outlasts its reason.
const WITHDRAW_AFTER: Duration = Duration::from_secs(5);
/// How long a request may take to reach the catalog, during which the other kind of round may run.
const PROPOSAL_TIME: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// The number of quiet periods for which an operator's choice stands, and a move down is remembered.
pub(super) const HOLD_FACTOR: u32 = 10;
const MAX_QUIET_FACTOR: u32 = 64;
/// At most this many writers of a fixed size start their return to it in one round.
const MAX_RETURN_COUNT: usize = 32;

#[derive(Clone, Debug, Default)]
pub(super) struct History {
    writer: WriterId,
    /// How long demand has been high, low, and anything but high, without interruption.
    high_time: Duration,
    low_time: Duration,
    non_high_time: Duration,
    /// How long a displaced writer of a fixed size has had a node to return to.
    returnable_time: Duration,
    /// The quiet period is doubled this often.
    backoff_count: u32,
    /// A move up before this time undoes a move down.
    flap_window_end: Duration,
    paused_until: Duration,
    requested_at: Duration,
    is_withdrawing: bool,
    last_ended_handoff: Option<HandoffId>,
    /// The latest high demand.
    need: Option<(Size, HandoffReason)>,
    /// The largest size that it has needed since its wake.
    peak_size: Option<Size>,
}

impl History {
    pub fn new(database: &Database) -> Self {
        let mut ended = database.handoffs.iter().filter(|it| !it.is_active());
        Self {
            last_ended_handoff: ended.next_back().map(|handoff| handoff.id),
            ..Self::default()
        }
    }

    pub fn record_demand(&mut self, writer: WriterId, demand: Demand) {
        if std::mem::replace(&mut self.writer, writer) != writer {
            (self.high_time, self.low_time, self.non_high_time) = Default::default();
        }
        let extend_if = |condition, time: &mut Duration| match condition {
            true => *time += SAMPLE_INTERVAL,
            false => *time = Duration::ZERO,
        };
        let is_high = matches!(demand, Demand::High(..));
        extend_if(is_high, &mut self.high_time);
        extend_if(demand == Demand::Low, &mut self.low_time);
        extend_if(!is_high, &mut self.non_high_time);
        if let Demand::High(size, reason) = demand {
            self.need = Some((size, reason));
            if self.high_time >= SCALE_UP_AFTER {
                self.record_needed_size(size);
            }
        }
    }

    /// A handoff that has failed or been cancelled may start a pause, once a round has seen its end.
    pub fn is_paused(&self, database: &Database, now: Duration) -> bool {
        let is_unseen = |handoff: &Handoff| {
            handoff.state != HandoffState::Completed && self.last_ended_handoff != Some(handoff.id)
        };
        now < self.paused_until
            || self.is_proposing(now)
            || database.handoffs.last().is_some_and(is_unseen)
    }

    fn is_proposing(&self, now: Duration) -> bool {
        now < self.requested_at + PROPOSAL_TIME
    }

    pub fn record_needed_size(&mut self, size: Size) {
        self.peak_size = self
            .peak_size
            .max(Some(size).filter(|it| *it > Size::Small));
    }

    pub fn record_request(&mut self, is_move_up: bool, now: Duration) {
        (self.requested_at, self.is_withdrawing) = (now, false);
        if is_move_up {
            self.non_high_time = Duration::ZERO;
            if now < std::mem::take(&mut self.flap_window_end) {
                self.double_quiet_period();
            }
        }
    }

    /// Returns the command that gives the stopped `database` the size for its next wake.
    pub fn plan_next_wake(
        &self,
        catalog: &Catalog,
        database: &Database,
        settled_revision: Revision,
    ) -> Option<DatabaseCommand> {
        let is_free = database.is_autoscaled && !is_held(database, settled_revision);
        let size = self.peak_size.filter(|it| is_free && *it > database.size)?;
        let size = find_available_size(catalog, size).filter(|it| *it > database.size)?;
        Some(build_request(
            catalog,
            HandoffReason::PeakSize,
            Some(size),
            None,
        ))
    }

    fn double_quiet_period(&mut self) {
        self.backoff_count = (self.backoff_count + 1).min(MAX_QUIET_FACTOR.ilog2());
    }
}

/// One round's decision for one awake database.
pub(super) struct Decision<'a> {
    pub catalog: &'a Catalog,
    pub database: &'a Database,
    pub hosts: &'a Hosts,
    pub reservations: &'a mut Reservations,
    pub history: &'a mut History,
    /// The size of the writer's node, which is not the database's if no such node had room.
    pub size: Size,
    pub quiet_period: Duration,
    pub settled_revision: Revision,
    /// The returns to a fixed size that this round has requested.
    pub return_count: &'a mut usize,
    pub now: Duration,
}

impl Decision<'_> {
    pub fn choose_command(&mut self) -> Option<DatabaseCommand> {
        match self.database.handoffs.last() {
            Some(handoff) if handoff.is_active() => return self.evaluate_active_handoff(handoff),
            Some(handoff) => self.record_ended_handoff(handoff),
            None => {}
        }
        if self.history.is_proposing(self.now) {
            return None;
        }
        if !self.database.is_autoscaled {
            return self.plan_return();
        }
        if self.now < self.history.paused_until || is_held(self.database, self.settled_revision) {
            return None;
        }
        let need = (self.history.need).filter(|_| self.history.high_time >= SCALE_UP_AFTER);
        if let Some((needed_size, reason)) = need {
            let mut sizes = iter_larger_sizes(self.size, needed_size);
            return sizes.find_map(|size| self.request_size(size, reason));
        }
        // The size at creation is an operator's choice too, but only a guess at the load.
        let is_new =
            self.database.handoffs.is_empty() && self.database.id.0 > self.settled_revision.0;
        if self.history.low_time < self.get_quiet_period() || is_new {
            return None;
        }
        let command = self.request_size(
            find_smaller_size(self.catalog, self.size)?,
            HandoffReason::Quiet,
        )?;
        self.history.flap_window_end = self.now + self.get_quiet_period() * HOLD_FACTOR;
        Some(command)
    }

    /// Moves a writer without autoscaling back to the database's size.
    fn plan_return(&mut self) -> Option<DatabaseCommand> {
        let (nodes, database) = (self.catalog.get_nodes(), self.database);
        let source = &nodes[&database.get_assignment()?.writer.location.node.id];
        // A link that is still recovering counts, or the writer would follow each of its faults.
        let grade_links = |node: &NodeEntry| {
            nodes
                .get_connectivity(&node.link_faults, database)
                .sort_grades()
        };
        let is_target = |node: &NodeEntry| {
            node.registration.size == Some(database.size)
                && node.is_eligible()
                && node.has_writer_capacity()
                && grade_links(node) <= grade_links(source)
        };
        let history = &mut *self.history;
        match self.size != database.size && nodes.iter().any(is_target) {
            true => history.returnable_time += SAMPLE_INTERVAL,
            false => history.returnable_time = Duration::ZERO,
        }
        if history.returnable_time < self.quiet_period.max(SAMPLE_INTERVAL)
            || self.now < history.paused_until
            || *self.return_count >= MAX_RETURN_COUNT
        {
            return None;
        }
        history.returnable_time = Duration::ZERO;
        *self.return_count += 1;
        self.request_size(database.size, HandoffReason::FixedSize)
    }

    fn get_quiet_period(&self) -> Duration {
        self.quiet_period * (1 << self.history.backoff_count)
    }

    /// A busy writer moves only to a thread that has room for it.
    fn request_size(&mut self, size: Size, reason: HandoffReason) -> Option<DatabaseCommand> {
        let (catalog, database) = (self.catalog, self.database);
        let location = &database.get_assignment()?.writer.location;
        let mut reservation = None;
        if let Some((thread, writer)) = self.hosts.find_writer(location) {
            let targets =
                (self.reservations).iter_targets(catalog, self.hosts, database, size, writer.share);
            let target = choose_target(catalog, location, targets.filter(|it| it.slowdown <= 1.0))?;
            reservation = Some((target, writer.share * thread.get_demand_factor()));
        }
        let thread = (reservation.as_ref()).map(|(it, _)| (it.thread.0.clone(), Some(it.thread.1)));
        let command = build_request(catalog, reason, Some(size), thread);
        if !has_effect(catalog, database, &command) {
            return None;
        }
        if let Some((target, demand)) = reservation {
            (self.reservations).reserve_thread(database.id, location, &target, demand, self.now);
        }
        self.history.record_request(size > self.size, self.now);
        Some(command)
    }

    fn evaluate_active_handoff(&mut self, handoff: &Handoff) -> Option<DatabaseCommand> {
        let history = &mut *self.history;
        if is_operator_choice(handoff) {
            // However long it is postponed, the hold counts from its end.
            history.paused_until = self.now + self.quiet_period * HOLD_FACTOR;
        }
        if handoff.request.requester != HandoffRequester::Autoscaler {
            return None;
        }
        if !self.database.is_autoscaled && handoff.request.size == Some(self.database.size) {
            history.is_withdrawing |= self.now >= history.requested_at + WITHDRAW_AFTER;
            return (history.is_withdrawing).then_some(DatabaseCommand::CancelHandoff(handoff.id));
        }
        let is_move_up = handoff.size > self.size && !is_balancing_move(handoff);
        let is_move_down = !is_move_up && !is_balancing_move(handoff);
        let is_obsolete = match is_move_up {
            true => history.non_high_time >= WITHDRAW_AFTER,
            false => {
                (is_move_down && history.low_time.is_zero())
                    || self.now >= history.requested_at + WITHDRAW_AFTER
            }
        };
        let is_permitted = match handoff.size == self.database.size && is_balancing_move(handoff) {
            true => self.database.is_rebalanced(),
            false => self.database.is_autoscaled,
        };
        if !is_obsolete && is_permitted {
            return None;
        }
        if !std::mem::replace(&mut history.is_withdrawing, true) && is_move_down {
            history.low_time = Duration::ZERO;
            history.double_quiet_period();
        }
        Some(DatabaseCommand::CancelHandoff(handoff.id))
    }

    fn record_ended_handoff(&mut self, handoff: &Handoff) {
        let history = &mut *self.history;
        if history.last_ended_handoff.replace(handoff.id) == Some(handoff.id)
            || handoff.request.requester != HandoffRequester::Autoscaler
        {
            return;
        }
        match handoff.state {
            HandoffState::Failed => history.paused_until = self.now + RETRY_DELAY,
            // An operator cancelled it.
            HandoffState::Cancelled if !history.is_withdrawing => {
                history.paused_until = self.now + self.quiet_period * HOLD_FACTOR;
            }
            _ => {}
        }
    }

    pub fn needs_history(&self) -> bool {
        let history = &*self.history;
        let is_pending = self.size > Size::Small
            || !history.high_time.is_zero()
            || history.peak_size.is_some()
            || self.now < history.paused_until.max(history.flap_window_end);
        let is_due = match self.database.is_autoscaled {
            true => is_pending,
            false => self.size != self.database.size || self.now < history.paused_until,
        };
        is_due || history.is_proposing(self.now) || self.database.get_active_handoff().is_some()
    }
}

/// Iterates over the sizes above `size`: `needed_size`, the larger ones, and then the others.
pub(super) fn iter_larger_sizes(size: Size, needed_size: Size) -> impl Iterator<Item = Size> {
    let mut sizes = Size::ALL;
    sizes.sort_by_key(|it| (*it < needed_size, (*it as u8).abs_diff(needed_size as u8)));
    sizes.into_iter().filter(move |it| *it > size)
}

/// Returns the size nearest to `size` that has a node.
fn find_available_size(catalog: &Catalog, size: Size) -> Option<Size> {
    let nodes = catalog
        .get_nodes()
        .iter_role(Role::Compute)
        .filter(|node| node.is_eligible());
    nodes
        .min_by_key(|node| node.rank_size(size))?
        .registration
        .size
}

/// Returns whether an operator has chosen the database's size or node recently.
pub(super) fn is_held(database: &Database, settled_revision: Revision) -> bool {
    database.handoffs.iter().any(|handoff| {
        is_operator_choice(handoff)
            && handoff.state == HandoffState::Completed
            && handoff.id.0 > settled_revision.0
    })
}
