//! Resizes databases by their load, [balances](balancer) the nodes of each size, and keeps a
//! database's traffic [in one zone](locality).
//!
//! Each round classifies every writer's [demand](demand). A few seconds of high demand move a
//! database up one size, and a quiet period of low demand moves it down one. A move down that has
//! to be undone doubles the next quiet period, so a periodic load settles on the larger size.
//!
//! A writer of a fixed size that an outage or a drain has displaced returns once a node of that size
//! has been available for a quiet period.
//!
//! All of this state is advisory. A new leader starts without it, which only delays its decisions.

mod balancer;
mod demand;
mod locality;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tenure_protocol::messages::compute_control::ShardLoad;
use tenure_protocol::{DatabaseId, HandoffId, NodeId, Revision, Size, WriterId};

use self::balancer::Balancer;
use self::demand::{Demand, ShardSample};
use self::locality::Locality;
use crate::catalog::{
    Catalog, Database, DatabaseCommand, Handoff, HandoffRequest, HandoffRequester, HandoffState,
    NodeEntry,
};

pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const SCALE_UP_AFTER: Duration = Duration::from_secs(3);
/// How long a postponed handoff, whose candidate costs memory and messages, outlasts its reason.
const WITHDRAW_AFTER: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// The number of quiet periods for which an operator's choice stands, and a move down is remembered.
const HOLD_FACTOR: u32 = 10;
const MAX_QUIET_FACTOR: u32 = 64;
/// At most this many writers of a fixed size start their return to it in one round.
const MAX_RETURN_COUNT: usize = 32;

/// The load of each compute shard that answered in one round.
pub type LoadReports = BTreeMap<(NodeId, u16), ShardLoad>;

#[derive(Clone, Debug)]
pub struct Autoscaler {
    quiet_period: Duration,
    /// The catalog has no clock, so the age of an entry is judged by when its revision was seen.
    recent_revisions: VecDeque<(Duration, Revision)>,
    /// Operators' choices through this revision are too old to hold a database at its size.
    settled_revision: Revision,
    /// Omits the databases for which no decision can be due.
    histories: BTreeMap<DatabaseId, History>,
    balancer: Balancer,
    locality: Locality,
}

#[derive(Clone, Debug, Default)]
struct History {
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
}

impl Autoscaler {
    pub fn new(quiet_period: Duration) -> Self {
        Self {
            quiet_period,
            recent_revisions: VecDeque::new(),
            settled_revision: Revision::ZERO,
            histories: BTreeMap::new(),
            balancer: Balancer::default(),
            locality: Locality::default(),
        }
    }

    /// Includes `database` in the next round. Call it for each awake database at the start, and
    /// whenever an entry changes: an idle writer is in no report.
    pub fn watch_database(&mut self, database: &Database) {
        self.histories.entry(database.id).or_insert_with(|| {
            let mut ended = database.handoffs.iter().filter(|it| !it.is_active());
            History {
                last_ended_handoff: ended.next_back().map(|handoff| handoff.id),
                ..History::default()
            }
        });
    }

    /// Call it once for each [`SAMPLE_INTERVAL`]. A command that is lost is planned again later.
    pub fn plan_round(
        &mut self,
        catalog: &Catalog,
        reports: &LoadReports,
        now: Duration,
    ) -> Vec<(DatabaseId, DatabaseCommand)> {
        let hold_time = self.quiet_period * HOLD_FACTOR;
        let revisions = &mut self.recent_revisions;
        revisions.push_back((now, catalog.get_revision()));
        while let Some((_, revision)) = revisions.pop_front_if(|(at, _)| *at + hold_time <= now) {
            self.settled_revision = revision;
        }
        let demands = self.classify_writers(catalog, reports);
        let (mut commands, mut return_count) = (Vec::new(), 0);
        self.histories.retain(|id, history| {
            let Some(database) = catalog.get_database(*id) else {
                return false;
            };
            let Some(writer) = database.get_assignment().map(|it| &it.writer.location) else {
                return false;
            };
            let Some(size) = catalog.get_nodes()[&writer.node.id].registration.size else {
                return false;
            };
            // A shard that did not answer says nothing about its writers.
            if reports.contains_key(&(writer.node.id.clone(), writer.shard)) {
                history.record_demand(writer.id, *demands.get(&writer.id).unwrap_or(&Demand::Low));
            }
            let mut decision = Decision {
                catalog,
                database,
                history,
                size,
                quiet_period: self.quiet_period,
                settled_revision: self.settled_revision,
                return_count: &mut return_count,
                now,
            };
            commands.extend(decision.choose_command().map(|command| (*id, command)));
            decision.needs_history()
        });
        self.locality.record_reports(catalog, reports);
        self.plan_balancing(catalog, reports, now, &mut commands);
        let reader_ids = self.locality.take_remote_readers(catalog).into_iter();
        commands.extend(reader_ids.map(|id| (id, DatabaseCommand::LocalizePageServers)));
        commands
    }

    fn plan_balancing(
        &mut self,
        catalog: &Catalog,
        reports: &LoadReports,
        now: Duration,
        commands: &mut Vec<(DatabaseId, DatabaseCommand)>,
    ) {
        // An attempt counts whatever its outcome, so a pinned database does not block the others.
        let is_recent_placement = |handoff: &Handoff| {
            handoff.id.0 > self.settled_revision.0
                && (is_operator_choice(handoff) || is_balancing_move(handoff))
        };
        let is_movable = |database: &Database| {
            database.is_autoscaled
                && database.get_active_handoff().is_none()
                && !database.handoffs.iter().any(is_recent_placement)
                && (self.histories.get(&database.id)).is_none_or(|it| now >= it.paused_until)
                && commands.iter().all(|(id, _)| *id != database.id)
        };
        for (id, node) in self
            .balancer
            .plan_moves(catalog, reports, &self.locality, is_movable)
        {
            let history = self.histories.entry(id).or_default();
            (history.requested_at, history.is_withdrawing) = (now, false);
            let request = HandoffRequest {
                requester: HandoffRequester::Autoscaler,
                size: None,
                node: Some(node),
                policy: None,
            };
            commands.push((id, DatabaseCommand::RequestHandoff(request)));
        }
    }

    fn classify_writers(
        &mut self,
        catalog: &Catalog,
        reports: &LoadReports,
    ) -> BTreeMap<WriterId, Demand> {
        let mut demands = BTreeMap::new();
        for ((node, _), report) in reports {
            let Some(size) = catalog.get_nodes()[node].registration.size else {
                continue;
            };
            let (sample, smaller_size) =
                (ShardSample::new(report), find_smaller_size(catalog, size));
            for load in &report.writers {
                let demand = sample.classify_demand(load, size, smaller_size);
                if demand != Demand::Low {
                    demands.insert(load.writer, demand);
                }
                if demand == Demand::High
                    && let Some(database) = catalog.get_database(load.database)
                {
                    self.watch_database(database);
                }
            }
        }
        demands
    }
}

impl History {
    fn record_demand(&mut self, writer: WriterId, demand: Demand) {
        if std::mem::replace(&mut self.writer, writer) != writer {
            (self.high_time, self.low_time, self.non_high_time) = Default::default();
        }
        let extend_if = |condition, time: &mut Duration| match condition {
            true => *time += SAMPLE_INTERVAL,
            false => *time = Duration::ZERO,
        };
        extend_if(demand == Demand::High, &mut self.high_time);
        extend_if(demand == Demand::Low, &mut self.low_time);
        extend_if(demand != Demand::High, &mut self.non_high_time);
    }

    fn double_quiet_period(&mut self) {
        self.backoff_count = (self.backoff_count + 1).min(MAX_QUIET_FACTOR.ilog2());
    }
}

/// One round's decision for one awake database.
struct Decision<'a> {
    catalog: &'a Catalog,
    database: &'a Database,
    history: &'a mut History,
    /// The size of the writer's node, which is not the database's if no such node had room.
    size: Size,
    quiet_period: Duration,
    settled_revision: Revision,
    /// The returns to a fixed size that this round has requested.
    return_count: &'a mut usize,
    now: Duration,
}

impl Decision<'_> {
    fn choose_command(&mut self) -> Option<DatabaseCommand> {
        match self.database.handoffs.last() {
            Some(handoff) if handoff.is_active() => return self.evaluate_active_handoff(handoff),
            Some(handoff) => self.record_ended_handoff(handoff),
            None => {}
        }
        if !self.database.is_autoscaled {
            return self.plan_return();
        }
        if self.now < self.history.paused_until || self.is_held() {
            return None;
        }
        let current_size = self.size;
        if self.history.high_time >= SCALE_UP_AFTER {
            let mut larger_sizes = Size::ALL.into_iter().filter(|size| *size > current_size);
            let command = larger_sizes.find_map(|size| self.request_size(size))?;
            if self.now < std::mem::take(&mut self.history.flap_window_end) {
                self.history.double_quiet_period();
            }
            return Some(command);
        }
        // The size at creation is an operator's choice too, but only a guess at the load.
        let is_new =
            self.database.handoffs.is_empty() && self.database.id.0 > self.settled_revision.0;
        if self.history.low_time < self.get_quiet_period() || is_new {
            return None;
        }
        let command = self.request_size(find_smaller_size(self.catalog, self.size)?)?;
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
        self.request_size(database.size)
    }

    fn get_quiet_period(&self) -> Duration {
        self.quiet_period * (1 << self.history.backoff_count)
    }

    /// Returns whether an operator has chosen the database's size or node recently.
    fn is_held(&self) -> bool {
        self.database.handoffs.iter().any(|handoff| {
            is_operator_choice(handoff)
                && handoff.state == HandoffState::Completed
                && handoff.id.0 > self.settled_revision.0
        })
    }

    fn request_size(&mut self, size: Size) -> Option<DatabaseCommand> {
        let command = DatabaseCommand::RequestHandoff(HandoffRequest {
            requester: HandoffRequester::Autoscaler,
            size: Some(size),
            node: None,
            policy: None,
        });
        self.history.requested_at = self.now;
        self.history.is_withdrawing = false;
        super::has_effect(self.catalog, self.database, &command).then_some(command)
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
        if !self.database.is_autoscaled && handoff.request.restores_size(self.database) {
            history.is_withdrawing |= self.now >= history.requested_at + WITHDRAW_AFTER;
            return (history.is_withdrawing).then_some(DatabaseCommand::CancelHandoff(handoff.id));
        }
        let is_move_up = handoff.size > self.size;
        let is_move_down = !is_move_up && !is_balancing_move(handoff);
        let is_obsolete = match is_move_up {
            true => history.non_high_time >= WITHDRAW_AFTER,
            false => {
                (is_move_down && history.low_time.is_zero())
                    || self.now >= history.requested_at + WITHDRAW_AFTER
            }
        };
        if !is_obsolete && self.database.is_autoscaled {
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

    fn needs_history(&self) -> bool {
        let history = &*self.history;
        let is_pending = self.size > Size::Small
            || !history.high_time.is_zero()
            || self.now < history.paused_until.max(history.flap_window_end);
        let is_due = match self.database.is_autoscaled {
            true => is_pending,
            false => self.size != self.database.size,
        };
        is_due || self.database.get_active_handoff().is_some()
    }
}

/// Returns the largest size below `size` that has a node to move to.
fn find_smaller_size(catalog: &Catalog, size: Size) -> Option<Size> {
    let nodes = catalog.get_nodes().iter();
    let targets = nodes.filter(|node| node.is_eligible() && node.has_writer_capacity());
    targets
        .filter_map(|node| node.registration.size)
        .filter(|other| *other < size)
        .max()
}

fn is_operator_choice(handoff: &Handoff) -> bool {
    let request = &handoff.request;
    request.requester == HandoffRequester::Operator
        && (request.size.is_some() || request.node.is_some())
}

fn is_balancing_move(handoff: &Handoff) -> bool {
    handoff.request.requester == HandoffRequester::Autoscaler && handoff.request.node.is_some()
}
