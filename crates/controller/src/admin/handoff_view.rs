//! Describes a handoff: the catalog's entry, plus the old writer's progress while it lasts.

use std::time::Duration;

use serde::Serialize;
use tenure_protocol::messages::compute_control::{HandoffProgress, WriterStatus};
use tenure_protocol::messages::handoff::PhaseDurations;
use tenure_protocol::messages::session::PinReason;
use tenure_protocol::{HandoffId, NodeId, Size};

use crate::catalog::{Database, Handoff, HandoffReason, HandoffRequester, HandoffState};

const PIN_HINT: &str = "the handoff proceeds when these sessions close; to move their state with them \
    instead, set session_state to \"migrate\" on the database, on the handoff or drain \
    (--migrate-sessions), or as the cluster's default";
const GATEWAY_HINT: &str = "a gateway has not reported its sessions since the last failover; the handoff \
    proceeds when it does or is revoked, or when session_state is \"migrate\"";

#[derive(Serialize)]
pub(super) struct HandoffView {
    id: HandoffId,
    state: &'static str,
    requested_by: HandoffRequester,
    reason: Option<HandoffReason>,
    size: Size,
    from_node: Option<NodeId>,
    to_node: Option<NodeId>,
    blocked_by: Vec<BlockerView>,
    hint: Option<&'static str>,
    requested_at_us: u64,
    ended_at_us: Option<u64>,
    phases: Vec<PhaseView>,
    thaw_count: u32,
    freeze_ms: Option<f64>,
    error: Option<String>,
}

#[derive(Serialize)]
struct BlockerView {
    session_id: String,
    reason: PinReason,
}

#[derive(Serialize)]
struct PhaseView {
    name: &'static str,
    duration_ms: f64,
}

pub(super) fn build_handoff_view(
    database: &Database,
    handoff: &Handoff,
    status: Option<&WriterStatus>,
) -> HandoffView {
    let progress = status
        .and_then(|status| status.handoff.as_ref())
        .and_then(|(id, progress)| (*id == handoff.id).then_some(progress));
    let live_phases = status.filter(|_| handoff.is_active() && progress.is_some());
    let phases = handoff
        .phases
        .or(live_phases.and_then(|status| status.handoff_phases));
    let thawed = phases
        .or(handoff.abandoned_phases)
        .filter(|phases| phases.thaw_count > 0);
    let undone_freeze = thawed.map(|phases| phases.undone_freeze);
    let freeze = handoff
        .phases
        .and_then(|phases| phases.get_freeze())
        .or(undone_freeze);
    let has_term = database
        .get_assignment()
        .and_then(|assignment| assignment.candidate.as_ref())
        .is_some_and(|candidate| candidate.grant.is_some());
    let (state, blockers) = match (&handoff.state, progress) {
        (HandoffState::Completed, _) => ("completed", &[][..]),
        (HandoffState::Cancelled, _) => ("cancelled", &[][..]),
        (HandoffState::Failed, _) => ("failed", &[][..]),
        (_, Some(HandoffProgress::Postponed(blockers))) => ("postponed", &blockers[..]),
        (_, Some(HandoffProgress::AwaitingGateways)) => ("postponed", &[][..]),
        (_, Some(HandoffProgress::Draining)) => ("draining", &[][..]),
        (_, None) if has_term => ("draining", &[][..]),
        (_, Some(HandoffProgress::Preparing) | None) => ("preparing", &[][..]),
    };
    let is_pinned = blockers
        .iter()
        .any(|blocker| blocker.reason != PinReason::OpenTransaction);
    let blocked_by = blockers.iter().map(|blocker| BlockerView {
        session_id: blocker.session.to_string(),
        reason: blocker.reason,
    });
    HandoffView {
        id: handoff.id,
        state,
        requested_by: handoff.request.requester,
        reason: handoff.request.reason,
        size: handoff.size,
        from_node: handoff.from_node.clone(),
        to_node: handoff.to_nodes.last().cloned(),
        blocked_by: blocked_by.collect(),
        hint: match state {
            _ if is_pinned => Some(PIN_HINT),
            "postponed" if blockers.is_empty() => Some(GATEWAY_HINT),
            _ => None,
        },
        requested_at_us: handoff.requested_at_us,
        ended_at_us: handoff.ended_at_us,
        phases: phases.map(list_phases).unwrap_or_default(),
        thaw_count: thawed.map_or(0, |phases| phases.thaw_count),
        freeze_ms: freeze.map(convert_to_milliseconds),
        error: handoff.failure.clone().filter(|_| {
            matches!(
                handoff.state,
                HandoffState::Failed | HandoffState::Completed
            )
        }),
    }
}

fn list_phases(phases: PhaseDurations) -> Vec<PhaseView> {
    let durations = [
        ("prepare", Some(phases.prepare)),
        ("wait", phases.wait),
        ("drain", phases.drain),
        ("elect", phases.elect),
    ];
    let build_view = |(name, duration): (_, Option<_>)| {
        let duration_ms = convert_to_milliseconds(duration?);
        Some(PhaseView { name, duration_ms })
    };
    durations.into_iter().filter_map(build_view).collect()
}

fn convert_to_milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}
