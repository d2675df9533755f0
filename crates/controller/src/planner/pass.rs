//! One planning pass over one database, and the operations that its steps are written in.

use std::time::Duration;

use tenure_protocol::messages::compute_control::{ComputeRequest, ComputeResponse, WriterCommand};
use tenure_protocol::messages::page_server::LogSource;
use tenure_protocol::{HandoffId, Revision, WriterId};

use super::calls::CallEntry;
use super::{Call, Plan, Planner, Reply, has_effect};
use crate::catalog::{Catalog, Database, DatabaseCommand, Instance, Nodes};

/// A timer starts at the first pass that asks about it, and ends at the first that does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Timer {
    FailoverBackoff(WriterId),
    EvacuationBackoff(HandoffId),
    CutOff(WriterId),
    StateMigration(WriterId),
    GatewayPoll(Revision),
    WakeDuringFlush(Revision),
    Retirement(WriterId),
    LeaseRelease,
    CleanupBatch,
    TombstoneHedge,
}

pub(super) struct Pass<'a> {
    pub catalog: &'a Catalog,
    pub nodes: &'a Nodes,
    pub database: &'a Database,
    pub now: Duration,
    pub previous_timers: Vec<(Timer, Duration)>,
    pub planner: &'a mut Planner,
    pub plan: &'a mut Plan,
}

impl Plan {
    pub(super) fn limit_deadline(&mut self, time: Duration) {
        self.deadline = Some(self.deadline.map_or(time, |deadline| deadline.min(time)));
    }
}

impl Pass<'_> {
    /// The steps run in order of urgency, because only the first command of a pass is proposed.
    pub fn plan_database(&mut self) {
        if let Some(assignment) = self.database.get_assignment() {
            self.plan_assignment(assignment);
            self.plan_suspension(assignment);
        }
        self.propose_command(DatabaseCommand::RepairStorage);
        self.plan_sealed_swap();
        self.plan_cleanups();
    }

    /// Proposes `command`, unless the catalog would reject or ignore it. What a command requires
    /// is thus written once, in the catalog.
    pub fn propose_command(&mut self, command: DatabaseCommand) {
        if !self.planner.is_command_in_flight && has_effect(self.catalog, self.database, &command) {
            self.planner.is_command_in_flight = true;
            self.plan.command = Some(command);
        }
    }

    /// Returns the reply to `call` once there is one. See `CallTable::state_call` for `scope`.
    pub fn call_node(&mut self, scope: Revision, call: Call) -> Option<Reply> {
        let entry = self.planner.calls.declare_call(scope, call);
        entry.get_reply().cloned()
    }

    /// Like `call_node`, but marks `instance` lost if its node does not have it.
    pub fn call_instance(
        &mut self,
        scope: Revision,
        instance: &Instance,
        request: ComputeRequest,
    ) -> Option<ComputeResponse> {
        match self.call_node(scope, build_compute_call(instance, request))? {
            Reply::Compute(ComputeResponse::Unknown) => {
                self.propose_command(DatabaseCommand::MarkLost(instance.location.id));
                None
            }
            Reply::Compute(response) => Some(response),
            _ => None,
        }
    }

    pub fn send_command(
        &mut self,
        scope: Revision,
        instance: &Instance,
        command: WriterCommand,
    ) -> Option<ComputeResponse> {
        let request = ComputeRequest::Writer(instance.location.id, command);
        self.call_instance(scope, instance, request)
    }

    /// Discards the response to `command`, which is sent again after a backoff.
    pub fn repeat_command(&mut self, scope: Revision, instance: &Instance, command: WriterCommand) {
        let now = self.now;
        self.get_command_entry(scope, instance, command)
            .schedule_retry(now);
    }

    pub fn get_command_entry(
        &mut self,
        scope: Revision,
        instance: &Instance,
        command: WriterCommand,
    ) -> &mut CallEntry {
        let request = ComputeRequest::Writer(instance.location.id, command);
        self.planner
            .calls
            .declare_call(scope, build_compute_call(instance, request))
    }

    pub fn has_elapsed(&mut self, timer: Timer, duration: Duration) -> bool {
        let running = self.previous_timers.iter().find(|(key, _)| *key == timer);
        let start_time = running.map_or(self.now, |(_, start_time)| *start_time);
        self.planner.timers.push((timer, start_time));
        let has_elapsed = self.now >= start_time + duration;
        if !has_elapsed {
            self.plan.limit_deadline(start_time + duration);
        }
        has_elapsed
    }

    pub fn build_log_source(&self) -> LogSource {
        self.nodes.resolve_log_source(self.database)
    }
}

pub(super) fn build_compute_call(instance: &Instance, request: ComputeRequest) -> Call {
    let location = &instance.location;
    Call::Compute(location.node.clone(), location.shard, request)
}
