//! Judges a recorded run against the promises, given the faults that were injected.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tenure_bench::ClientError;
use tenure_checker::{History, Outcome, Verdict};

use crate::cluster::GATEWAY_COUNT;
use crate::fault_intervals::{Outage, Request};
use crate::support::is_real_deadlock;

pub const MAX_CONNECT_TIME: Duration = Duration::from_secs(15);
pub const MAX_HANDOFF_DELAY: Duration = Duration::from_secs(10);
/// Begins the one `40001` that needs no fault: a conflict with another transaction.
pub const CONFLICT_MESSAGE: &str = "could not serialize access";
const PRINTED_VIOLATION_COUNT: usize = 10;

/// The faults that excuse something. The default excuses nothing, which is right for a handoff and
/// for the loss of one acceptor, page server or controller. A fault excuses a request only if one of
/// the record's outages can have caused it, and covers the request.
#[derive(Clone, Debug, Default)]
pub struct Faults {
    pub is_writer_lost: bool,
    /// The database may have had no writer for longer than a request is held.
    pub is_unavailable: bool,
    /// The controllers had no majority, so a connect could be refused.
    pub are_controllers_lost: bool,
    pub killed_gateways: BTreeSet<usize>,
    pub paused_gateways: BTreeSet<usize>,
}

/// What became of a session that was idle throughout the faults.
#[derive(Clone, Debug)]
pub struct IdleSession {
    pub gateway_index: usize,
    pub has_temp_table: bool,
    pub outcome: SessionOutcome,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SessionOutcome {
    Intact,
    /// It answered, but with this state instead of its own.
    Changed(String),
    /// It got this SQLSTATE, or `connection_failed`.
    Failed(String),
}

#[derive(Clone, Debug)]
pub struct ConnectAttempt {
    pub gateway_index: usize,
    pub started_at: Instant,
    pub duration: Duration,
    /// An SQLSTATE, or `connection_failed`.
    pub error_label: Option<String>,
}

/// Everything that the clients of one database saw.
#[derive(Clone, Debug)]
pub struct Record {
    /// A request that got `40001` or `57P03` counts as aborted in it, so any effect of that request
    /// is a violation.
    pub history: History,
    /// Of `history`, at the load's isolation level.
    pub verdict: Verdict,
    pub errors: Vec<ClientError>,
    /// The origin of the times in `errors`.
    pub epoch: Instant,
    /// Each from its first request to its last reply.
    pub transactions: Vec<Request>,
    pub outages: Vec<Outage>,
    pub idle_sessions: Vec<IdleSession>,
    pub connect_attempts: Vec<ConnectAttempt>,
    /// Whether the admin API showed `stopped` while the idle sessions were connected.
    pub was_stopped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1, P2 and P5.
    StrictSerializability,
    /// P3 and P5.
    PermittedErrors,
    /// P3.
    BoundedDelay,
    /// P3.
    IdleSessionSurvives,
    /// P4.
    StateIsNeverSilentlyLost,
    /// P6.
    ConnectIsAnswered,
    /// P7.
    NoStopUnderLease,
}

impl Faults {
    pub fn lose_writer() -> Self {
        Self {
            is_writer_lost: true,
            ..Self::default()
        }
    }

    pub fn lose_database() -> Self {
        Self {
            is_unavailable: true,
            ..Self::lose_writer()
        }
    }

    /// Excuses every error that the interface lists, and no wrong answer.
    pub fn lose_everything() -> Self {
        Self {
            killed_gateways: (0..GATEWAY_COUNT).collect(),
            paused_gateways: (0..GATEWAY_COUNT).collect(),
            ..Self::lose_database()
        }
    }

    fn may_prevent_start(&self, outage: &Outage) -> bool {
        self.is_unavailable && outage.get_gateway_index().is_none()
    }

    fn may_lose_writer(&self, outage: &Outage) -> bool {
        self.is_writer_lost && outage.may_depose_writer() || self.may_prevent_start(outage)
    }

    /// Returns whether `outage` may fail a request of the load with `label` through this gateway.
    fn permits_error(&self, outage: &Outage, gateway_index: usize, label: &str) -> bool {
        let is_own_gateway = outage.get_gateway_index() == Some(gateway_index);
        // A writer rolls back the transactions of a silent gateway, and drops its connection.
        let is_gateway_paused = self.get_paused_gateway(outage) == Some(gateway_index);
        match label {
            "40001" | tenure_bench::COMMITTED_LABEL => {
                self.may_lose_writer(outage) || is_gateway_paused
            }
            // The outcome stays unknown only if the gateway cannot ask a writer in time.
            "08007" => self.may_prevent_start(outage) || is_gateway_paused,
            "57P03" => self.may_prevent_start(outage),
            "connection_failed" => is_own_gateway && self.killed_gateways.contains(&gateway_index),
            _ => false,
        }
    }

    fn get_paused_gateway(&self, outage: &Outage) -> Option<usize> {
        let gateway_index = outage.get_gateway_index();
        gateway_index.filter(|index| self.paused_gateways.contains(index))
    }
}

impl ConnectAttempt {
    fn to_request(&self) -> Request {
        Request {
            client_index: self.gateway_index,
            started_at: self.started_at,
            ended_at: self.started_at + self.duration,
            is_successful: self.error_label.is_none(),
        }
    }
}

impl Record {
    /// Returns a record without outages, idle sessions or connects.
    pub fn new(
        epoch: Instant,
        history: &History,
        verdict: Verdict,
        errors: Vec<ClientError>,
    ) -> Self {
        let transactions = history.transactions.iter().map(|transaction| Request {
            client_index: transaction.session as usize,
            started_at: epoch + Duration::from_nanos(transaction.invoke_ns),
            ended_at: epoch + Duration::from_nanos(transaction.complete_ns),
            is_successful: transaction.outcome == Outcome::Committed,
        });
        Self {
            history: history.clone(),
            verdict,
            errors,
            epoch,
            transactions: transactions.collect(),
            outages: Vec::new(),
            idle_sessions: Vec::new(),
            connect_attempts: Vec::new(),
            was_stopped: false,
        }
    }

    fn list_covering_outages(
        &self,
        request: &Request,
        requests: &[Request],
    ) -> impl Iterator<Item = &Outage> {
        (self.outages.iter()).filter(|outage| outage.covers_request(request, requests))
    }

    pub fn assert_promises(&self, faults: &Faults) {
        let durations = self
            .transactions
            .iter()
            .map(|it| it.ended_at - it.started_at);
        let longest_connect = self.connect_attempts.iter().map(|it| it.duration).max();
        eprintln!(
            "{}; {} errors; longest transaction {:.0?}, connect {:.0?}",
            self.verdict,
            self.errors.len(),
            durations.max().unwrap_or_default(),
            longest_connect.unwrap_or_default()
        );
        let violations = check_record(self, faults);
        let count = violations.len();
        let printed = &violations[..count.min(PRINTED_VIOLATION_COUNT)];
        assert!(
            count == 0,
            "{count} violations under {faults:?}: {printed:#?}"
        );
    }
}

/// Returns each broken promise with its evidence.
pub fn check_record(record: &Record, faults: &Faults) -> Vec<(Promise, String)> {
    let mut violations = Vec::new();
    if !record.verdict.is_valid() {
        violations.push((Promise::StrictSerializability, record.verdict.to_string()));
    }
    for error in &record.errors {
        if !is_error_permitted(error, record, faults) {
            violations.push((Promise::PermittedErrors, format!("{error:?}")));
        }
    }
    for transaction in &record.transactions {
        let duration = transaction.ended_at - transaction.started_at;
        let mut outages = record.list_covering_outages(transaction, &record.transactions);
        // The sessions of any paused gateway may hold locks.
        if duration > MAX_HANDOFF_DELAY
            && !outages
                .any(|it| faults.may_lose_writer(it) || faults.get_paused_gateway(it).is_some())
        {
            violations.push((
                Promise::BoundedDelay,
                format!("a transaction took {duration:?}"),
            ));
        }
    }
    for session in &record.idle_sessions {
        if let Some(promise) = check_idle_session(session, faults) {
            violations.push((promise, format!("{session:?}")));
        }
    }
    let connects = Vec::from_iter(
        record
            .connect_attempts
            .iter()
            .map(ConnectAttempt::to_request),
    );
    for attempt in &record.connect_attempts {
        let outages =
            Vec::from_iter(record.list_covering_outages(&attempt.to_request(), &connects));
        if !is_connect_answered(attempt, &outages, faults) {
            violations.push((Promise::ConnectIsAnswered, format!("{attempt:?}")));
        }
    }
    let is_intact = |session: &&IdleSession| session.outcome == SessionOutcome::Intact;
    if record.was_stopped
        && let Some(session) = record.idle_sessions.iter().find(is_intact)
    {
        let evidence = format!("the database stopped under {session:?}");
        violations.push((Promise::NoStopUnderLease, evidence));
    }
    violations
}

fn is_error_permitted(error: &ClientError, record: &Record, faults: &Faults) -> bool {
    let time = record.epoch + Duration::from_nanos(error.time_ns);
    let request = Request {
        client_index: error.session as usize,
        started_at: time,
        ended_at: time,
        is_successful: false,
    };
    let mut outages = record.list_covering_outages(&request, &record.transactions);
    error.label == "40001" && error.message.contains(CONFLICT_MESSAGE)
        || is_real_deadlock(error, &record.history)
        || outages.any(|outage| faults.permits_error(outage, error.endpoint_index, &error.label))
}

fn check_idle_session(session: &IdleSession, faults: &Faults) -> Option<Promise> {
    let label = match &session.outcome {
        SessionOutcome::Intact => return None,
        SessionOutcome::Changed(_) => return Some(Promise::StateIsNeverSilentlyLost),
        SessionOutcome::Failed(label) => label.as_str(),
    };
    let is_permitted = match label {
        "57P02" => session.has_temp_table && faults.is_writer_lost,
        "connection_failed" => faults.killed_gateways.contains(&session.gateway_index),
        _ => false,
    };
    (!is_permitted).then_some(Promise::IdleSessionSurvives)
}

fn is_connect_answered(attempt: &ConnectAttempt, outages: &[&Outage], faults: &Faults) -> bool {
    let gateway_index = attempt.gateway_index;
    let permits_label = |outage: &Outage, label| match label {
        "57P03" if faults.are_controllers_lost => outage.get_gateway_index().is_none(),
        "57P03" | "connection_failed" => faults.permits_error(outage, gateway_index, label),
        _ => false,
    };
    let label = attempt.error_label.as_deref();
    let is_answer_permitted =
        label.is_none_or(|label| outages.iter().any(|it| permits_label(it, label)));
    let is_in_time = attempt.duration <= MAX_CONNECT_TIME
        || (outages.iter()).any(|it| faults.get_paused_gateway(it) == Some(gateway_index));
    is_answer_permitted && is_in_time
}
