//! Shows the last hour of a database's load, and the events that explain it.

use std::cmp::Reverse;
use std::iter::successors;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::Serialize;
use serde_json::{Value, json};
use tenure_node::get_unix_time_us;
use tenure_protocol::messages::session::PinReason;

use super::{ApiResult, NamedDatabase};
use crate::catalog::{Handoff, HandoffReason, HandoffRequester, HandoffState};
use crate::driver::Controller;
use crate::load_history::{Cause, Event, EventKind, FailoverCause, Sample};

#[derive(Serialize)]
struct EventView {
    time_us: u64,
    kind: &'static str,
    reason: String,
    /// Of a stall, or of a handoff that has ended.
    duration_ms: Option<u64>,
    blockers: Vec<PinReason>,
}

impl EventView {
    fn new(time_us: u64, kind: &'static str, reason: impl Into<String>) -> Self {
        Self {
            time_us,
            kind,
            reason: reason.into(),
            duration_ms: None,
            blockers: Vec::new(),
        }
    }

    fn with_end(mut self, end_us: Option<u64>) -> Self {
        self.duration_ms = end_us.map(|it| it.saturating_sub(self.time_us) / 1000);
        self
    }
}

pub(super) async fn get_load(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
) -> ApiResult<Json<Value>> {
    let database = controller.read_database(id, |_, database| database.clone())?;
    let samples = controller
        .load_history
        .lock()
        .list_samples(&database)
        .to_vec();
    let now_us = get_unix_time_us();
    let samples = Value::from_iter(samples.iter().map(|it| describe_sample(it, now_us)));
    Ok(Json(json!({"time_us": now_us, "samples": samples})))
}

fn describe_sample(sample: &Sample, now_us: u64) -> Value {
    let time_us = u64::from(sample.start_s) * 1_000_000;
    let elapsed_s = (now_us.saturating_sub(time_us) / 1_000_000).max(1);
    let duration_s = elapsed_s.min(sample.duration_s.into());
    let round = |value: f64| (value * 1000.0).round() / 1000.0;
    let request_count = f64::from(sample.request_count);
    let times_ms =
        (sample.times_s).map(|it| round(f64::from(it) * 1000.0 / request_count.max(1.0)));
    let [cpu, queue, locks, pages, log] = times_ms;
    json!({
        "time_us": time_us,
        "duration_ms": duration_s * 1000,
        "size": sample.size,
        "requests_per_second": round(request_count / duration_s as f64),
        "latency_ms": round(times_ms.iter().sum()),
        "latency_ms_by_cause": {"cpu": cpu, "queue": queue, "locks": locks, "pages": pages, "log": log},
    })
}

pub(super) async fn list_events(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
) -> ApiResult<Json<Value>> {
    let (database, restore_times) = controller.read_database(id, |catalog, database| {
        let predecessors = successors(database.get_lineage().predecessor, |it| {
            catalog.get_entry(it.id)?.get_lineage().predecessor
        });
        (
            database.clone(),
            Vec::from_iter(predecessors.map(|it| it.replaced_at_us)),
        )
    })?;
    let events = Vec::from_iter(
        controller
            .load_history
            .lock()
            .iter_events(&database)
            .cloned(),
    );
    let mut views = Vec::from_iter(events.iter().filter_map(describe_event));
    views.extend(
        database
            .handoffs
            .iter()
            .map(|it| describe_handoff(it, &events)),
    );
    let reason = "an operator restored an earlier state, or undeleted the database";
    views.extend(
        restore_times
            .into_iter()
            .map(|it| EventView::new(it, "restore", reason)),
    );
    // Of two events of one round, the later one then comes first.
    views.reverse();
    views.sort_by_key(|view| Reverse(view.time_us));
    Ok(Json(json!({"events": views})))
}

fn describe_event(Event { time_us, kind }: &Event) -> Option<EventView> {
    let create_view = |kind, reason: &str| EventView::new(*time_us, kind, reason);
    Some(match kind {
        EventKind::Wake(node) => {
            create_view("wake", &format!("it was needed, and started on {node}"))
        }
        EventKind::Stop { is_forced: false } => create_view("stop", "no session held a lease"),
        EventKind::Stop { is_forced: true } => create_view("stop", "it was suspended or restored"),
        EventKind::Failover(node, cause) => {
            let reason = match cause {
                FailoverCause::NodeDown => format!("{node} was down"),
                FailoverCause::NodeRestarted => format!("{node} restarted"),
                FailoverCause::WriterFailed => {
                    format!("the writer on {node} failed or was cut off")
                }
            };
            create_view("failover", &reason)
        }
        EventKind::Stall { cause, end_us } => {
            let reason = match cause {
                Cause::Cpu | Cause::Queue => "requests queued for a thread, or slept",
                Cause::Locks => "requests waited for locks",
                Cause::Pages => "requests waited for page servers",
                Cause::Log => "replies waited for acceptors",
            };
            create_view("stall", reason).with_end(Some(*end_us))
        }
        EventKind::Postponement(..) => return None,
    })
}

fn describe_handoff(handoff: &Handoff, events: &[Event]) -> EventView {
    let cause = match (handoff.request.requester, handoff.request.reason) {
        (HandoffRequester::Operator, _) => "an operator requested it",
        (HandoffRequester::Drain, _) => "its node was draining",
        (HandoffRequester::LinkFault, _) => "its node had faulty links",
        (HandoffRequester::Autoscaler, None) => "the autoscaler requested it",
        (HandoffRequester::Autoscaler, Some(reason)) => match reason {
            HandoffReason::HighCpu => "it needed more CPU",
            HandoffReason::Burst => "a burst of requests queued",
            HandoffReason::CacheMisses => "its cache was too small",
            HandoffReason::Quiet => "it was quiet",
            HandoffReason::PeakSize => "it had needed that size before its stop",
            HandoffReason::FixedSize => "its fixed size had a node again",
            HandoffReason::OverloadedThread => "its thread was overloaded",
            HandoffReason::SlowHost => "its host was slow",
            HandoffReason::WriterCount => "its node had too many writers",
            HandoffReason::ClientZone => "most requests came from another zone",
        },
    };
    let outcome = match handoff.state {
        HandoffState::InProgress | HandoffState::Cancelling => ", in progress",
        HandoffState::Completed => "",
        HandoffState::Cancelled => ", cancelled",
        HandoffState::Failed => ", failed",
    };
    let route = match (&handoff.from_node, handoff.to_nodes.last()) {
        (Some(from), Some(to)) => format!("{from} to {to}"),
        _ => format!("to {}", handoff.size),
    };
    let reason = format!("{cause} ({route}{outcome})");
    let mut view =
        EventView::new(handoff.requested_at_us, "handoff", reason).with_end(handoff.ended_at_us);
    for event in events {
        if let EventKind::Postponement(id, reasons) = &event.kind
            && *id == handoff.id
        {
            view.blockers.clone_from(reasons);
        }
    }
    view
}
