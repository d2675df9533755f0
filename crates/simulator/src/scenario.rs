//! The parameters that a seed draws before its run. Each seed enables only some kinds of fault, so
//! that a rare combination is not always masked by a more disruptive one.

use std::time::Duration;

use tenure_protocol::outcome::TRIM_DELAY;
use tenure_protocol::{ClusterVersion, DatabaseSettings, SessionStatePolicy};

use crate::faults::FaultKind;
use crate::runtime::random::{choose, draw_bool, draw_duration, draw_integer};
use crate::workload::OperationKind;

#[derive(Clone, Debug)]
pub struct Scenario {
    /// How long the faults, the operator and the clients run.
    pub duration: Duration,
    pub database_count: u64,
    pub compute_count: u64,
    pub acceptor_count: u64,
    /// If 0, no node has a failure domain.
    pub zone_count: u64,
    /// Whether the acceptors of the third zone start only after the databases have been created.
    pub has_late_zone: bool,
    pub settings: DatabaseSettings,
    pub replace_after: Duration,
    pub latency_us: u64,
    pub max_sync_time_us: u64,
    pub max_execution_time_us: u64,
    /// Without a delay, trims meet the scans for requests' outcomes.
    pub trim_delay: Duration,
    /// The percentage of commits whose record does not name its request.
    pub unknown_origin_percent: u64,

    pub clients_per_gateway: u64,
    pub max_think_time_us: u64,
    pub max_session_time_us: u64,
    /// The percentage of sessions that create session state.
    pub stateful_session_percent: u64,
    pub operations: Vec<OperationKind>,
    pub max_operation_interval_us: u64,

    /// If empty, no client may get an error.
    pub faults: Vec<FaultKind>,
    pub max_fault_interval_us: u64,
    pub max_fault_duration_us: u64,
    /// The percentage of protocol steps that a fault follows within a few message delays.
    pub targeted_fault_percent: u64,
    /// A planted bug: in a transaction with writes, an append to an empty list skips the output gate.
    pub has_ungated_results: bool,
    /// A planted bug: a transaction's first read reuses the confirmation of the session's previous transaction.
    pub has_unconfirmed_first_reads: bool,
    /// A planted bug: a transaction's writes reuse the confirmation of its snapshot.
    pub has_unconfirmed_writes: bool,
    /// A planted bug: the staged records at the end of an elected log take effect.
    pub keeps_inherited_staged_records: bool,
    /// A planted bug: the record of a commit states that it has none.
    pub has_unattributed_commits: bool,
    /// A planted bug: a staged record states that it commits its request.
    pub attributes_staged_records: bool,
    /// Version 4 is a planted bug: it replaces an acceptor with a spare of any zone.
    pub cluster_version: ClusterVersion,
}

impl Scenario {
    /// Returns a fast cluster without random clients or faults, for a run that brings its own.
    pub fn build_quiet() -> Self {
        Self {
            database_count: 1,
            compute_count: 3,
            acceptor_count: 3,
            zone_count: 0,
            has_late_zone: false,
            settings: build_settings(100, SessionStatePolicy::Pin),
            latency_us: 200,
            max_sync_time_us: 400,
            max_execution_time_us: 1_000,
            trim_delay: TRIM_DELAY,
            unknown_origin_percent: 0,
            clients_per_gateway: 0,
            faults: Vec::new(),
            targeted_fault_percent: 0,
            ..Self::draw()
        }
    }

    pub fn draw() -> Self {
        fn draw_subset<T: Copy>(items: &[T], percent: u64) -> Vec<T> {
            let items = items.iter().copied();
            items.filter(|_| draw_bool(percent)).collect()
        }
        let fault_percent = choose(&[0, 15, 15, 30, 30, 50, 50, 100]);
        let mut operations = draw_subset(OperationKind::ALL, 50);
        operations.push(OperationKind::RequestHandoff);
        let (acceptor_count, zone_count) =
            (draw_integer(3..=6), choose(&[0, 0, 0, 1, 2, 3, 3, 3, 3, 4]));
        Self {
            duration: Duration::from_secs(draw_integer(4..=16)),
            database_count: choose(&[1, 1, 2]),
            compute_count: draw_integer(2..=3),
            acceptor_count,
            zone_count,
            has_late_zone: zone_count == 3 && acceptor_count > 3 && draw_bool(30),
            settings: draw_settings(),
            replace_after: Duration::from_secs(choose(&[2, 10])),
            latency_us: choose(&[50, 200, 1_500]),
            max_sync_time_us: choose(&[400, 4_000, 20_000]),
            max_execution_time_us: 20_000,
            trim_delay: choose(&[Duration::ZERO, Duration::ZERO, TRIM_DELAY]),
            unknown_origin_percent: choose(&[0, 0, 0, 10]),
            clients_per_gateway: draw_integer(1..=3),
            max_think_time_us: choose(&[100_000, 400_000, 2_000_000]),
            max_session_time_us: choose(&[100_000, 2_000_000, 16_000_000]),
            stateful_session_percent: choose(&[0, 20, 60]),
            operations,
            max_operation_interval_us: choose(&[500_000, 4_000_000]),
            faults: draw_subset(FaultKind::ALL, fault_percent),
            max_fault_interval_us: choose(&[1_000_000, 4_000_000, 16_000_000]),
            max_fault_duration_us: choose(&[200_000, 3_000_000, 8_000_000]),
            targeted_fault_percent: choose(&[0, 3, 10, 30]),
            has_ungated_results: false,
            has_unconfirmed_first_reads: false,
            has_unconfirmed_writes: false,
            keeps_inherited_staged_records: false,
            has_unattributed_commits: false,
            attributes_staged_records: false,
            cluster_version: ClusterVersion::NEWEST,
        }
    }
}

fn draw_settings() -> DatabaseSettings {
    let mut settings = build_settings(
        draw_duration(10_000, 3_000_000).as_millis() as u64,
        choose(&[SessionStatePolicy::Pin, SessionStatePolicy::Migrate]),
    );
    if settings.idle_timeout_ms.is_multiple_of(4) {
        settings.idle_lease_timeout.is_explicit = true;
        settings.idle_lease_timeout.timeout_ms = settings.idle_timeout_ms as u32 / 8;
    }
    settings
}

pub fn build_settings(idle_timeout_ms: u64, session_state: SessionStatePolicy) -> DatabaseSettings {
    DatabaseSettings {
        concurrency_control: Default::default(),
        default_isolation: Default::default(),
        idle_lease_timeout: Default::default(),
        limits: Default::default(),
        idle_timeout_ms,
        session_state,
        max_sessions: 100,
    }
}
