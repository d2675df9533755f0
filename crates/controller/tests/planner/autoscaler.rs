//! Feeds the autoscaler one load sample a second, and carries out its handoffs.

use std::time::Duration;

use tenure_controller::catalog::{DatabaseCommand, HandoffState, Health, SettingsPatch};
use tenure_controller::planner::{Autoscaler, LoadReports, SAMPLE_INTERVAL};
use tenure_protocol::Size;
use tenure_protocol::messages::compute_control::{ShardLoad, WriterLoad};
use tenure_protocol::messages::controller::WriterRequest;

use crate::script::{Script, build_handoff_command, unwrap_grant};

/// CPU milliseconds, cache hits, fetched pages and cached MiB in one second.
type Load = (u64, u64, u64, u64);
const IDLE: Load = (0, 0, 0, 0);
const BUSY: Load = (900, 0, 0, 1);
const SMALL_WRITES: Load = (100, 9000, 30, 32);

struct Scaler {
    script: Script,
    autoscaler: Autoscaler,
    now: Duration,
    is_pinned: bool,
}

impl Scaler {
    fn new() -> Self {
        Self {
            script: Script::create_running(),
            autoscaler: Autoscaler::new(Duration::from_secs(60)),
            now: Duration::ZERO,
            is_pinned: false,
        }
    }

    /// Returns each change of size, with the number of seconds after which it happened.
    fn run_load(&mut self, seconds: u64, load: Load) -> Vec<(u64, Size)> {
        let run_second = |second| {
            let size = self.script.get_entry().size;
            self.run_round(load);
            Some((second, self.script.get_entry().size)).filter(|it| it.1 != size)
        };
        (1..=seconds).filter_map(run_second).collect()
    }

    fn build_reports(
        &self,
        (cpu_ms, hit_count, fetched_page_count, cached_mib): Load,
    ) -> LoadReports {
        let location = &self.script.get_assignment().writer.location;
        let own = WriterLoad {
            database: self.script.id,
            writer: location.id,
            cpu_time: Duration::from_millis(cpu_ms),
            hit_count,
            fetched_page_count,
            cached_size_bytes: cached_mib << 20,
            ..WriterLoad::default()
        };
        let report = ShardLoad {
            interval: SAMPLE_INTERVAL,
            writers: Vec::from_iter((cpu_ms > 0).then_some(own)),
        };
        LoadReports::from([((location.node.id.clone(), location.shard), report)])
    }

    fn run_round(&mut self, load: Load) {
        let reports = self.build_reports(load);
        self.now += SAMPLE_INTERVAL;
        for (_, command) in (self.autoscaler).plan_round(&self.script.catalog, &reports, self.now) {
            self.edit_database(command);
        }
    }

    fn edit_database(&mut self, command: DatabaseCommand) {
        let script = &mut self.script;
        script.edit_database(command).unwrap();
        script.acknowledge_all();
        if let Some(candidate) = script.get_candidate().filter(|_| !self.is_pinned) {
            let request = WriterRequest::IssueHandoffTerm {
                held_term: script.get_assignment().grant.term,
                candidate,
            };
            let grant = unwrap_grant(script.send_writer_request(script.get_writer(), request));
            script.report_serving(candidate, grant.term).unwrap();
        }
        self.autoscaler.watch_database(script.get_entry());
    }
}

#[test]
fn sustained_cpu_moves_to_the_size_that_it_needs_and_quiet_moves_down() {
    let create_scaler = || {
        let mut scaler = Scaler::new();
        scaler.script.register_node("medium-1");
        scaler
    };
    assert_eq!(create_scaler().run_load(100, BUSY), [(3, Size::Medium)]);
    let mut scaler = create_scaler();
    assert_eq!(scaler.run_load(100, (1700, 0, 0, 1)), [(3, Size::Large)]);
    assert_eq!(
        scaler.run_load(999, IDLE),
        [(60, Size::Medium), (120, Size::Small)]
    );
}

#[test]
fn spikes_small_writes_and_a_warming_cache_move_nothing() {
    let mut scaler = Scaler::new();
    for _ in 0..100 {
        assert_eq!(scaler.run_load(2, BUSY), []);
        assert_eq!(scaler.run_load(1, IDLE), []);
    }
    assert_eq!(scaler.run_load(3600, SMALL_WRITES), []);
    assert_eq!(scaler.run_load(60, (10, 100, 2000, 20)), []);
}

#[test]
fn thrashing_cache_moves_up_and_stays_while_its_pages_are_in_use() {
    let mut scaler = Scaler::new();
    assert_eq!(scaler.run_load(3, (10, 600, 400, 32)), [(3, Size::Large)]);
    assert_eq!(scaler.run_load(3600, (10, 1000, 0, 100)), []);
    assert_eq!(scaler.run_load(60, (10, 1000, 0, 10)), [(60, Size::Small)]);
}

#[test]
fn periodic_load_settles_on_the_larger_size() {
    let mut scaler = Scaler::new();
    let mut run_period = || scaler.run_load(10, BUSY).len() + scaler.run_load(200, IDLE).len();
    let move_counts: Vec<_> = (0..6).map(|_| run_period()).collect();
    assert_eq!(move_counts, [2, 2, 1, 0, 0, 0]);
}

#[test]
fn operators_resize_stands_for_ten_quiet_periods() {
    let mut scaler = Scaler::new();
    scaler.edit_database(build_handoff_command(Some(Size::Large), None));
    assert_eq!(scaler.run_load(601, IDLE), [(601, Size::Small)]);
    scaler.edit_database(build_handoff_command(Some(Size::Small), None));
    assert_eq!(scaler.run_load(601, BUSY), [(601, Size::Large)]);
}

#[test]
fn postponed_handoff_is_withdrawn_when_its_reason_ends() {
    let mut scaler = Scaler::new();
    scaler.is_pinned = true;
    scaler.run_load(100, BUSY);
    scaler.run_load(4, IDLE);
    assert_eq!(scaler.script.get_handoff().state, HandoffState::InProgress);
    scaler.run_load(1, IDLE);
    assert_eq!(scaler.script.get_handoff().state, HandoffState::Cancelled);

    scaler.is_pinned = false;
    assert_eq!(scaler.run_load(3, BUSY), [(3, Size::Large)]);
    scaler.is_pinned = true;
    scaler.run_load(65, IDLE);
    assert_eq!(scaler.script.get_handoff().size, Size::Small);
    assert_eq!(scaler.script.get_handoff().state, HandoffState::Cancelled);
}

#[test]
fn operator_overrules_by_cancelling_or_by_the_setting() {
    let mut scaler = Scaler::new();
    scaler.is_pinned = true;
    scaler.run_load(3, BUSY);
    scaler.edit_database(DatabaseCommand::CancelHandoff(
        scaler.script.get_handoff().id,
    ));
    scaler.run_load(600, BUSY);
    assert_eq!(scaler.script.get_entry().handoffs.len(), 1);
    scaler.run_load(1, BUSY);
    assert_eq!(scaler.script.get_handoff().state, HandoffState::InProgress);

    scaler.edit_database(DatabaseCommand::UpdateSettings(SettingsPatch {
        is_autoscaled: Some(false),
        ..SettingsPatch::default()
    }));
    scaler.run_load(3600, BUSY);
    assert_eq!(scaler.script.get_entry().handoffs.len(), 2);
    assert_eq!(scaler.script.get_handoff().state, HandoffState::Cancelled);
}

#[test]
fn request_is_not_repeated_while_it_is_on_its_way_to_the_catalog() {
    let mut scaler = Scaler::new();
    scaler.run_load(2, BUSY);
    let (catalog, reports) = (&scaler.script.catalog, scaler.build_reports(BUSY));
    let mut count_commands = |time_ms| {
        let now = Duration::from_millis(time_ms);
        scaler.autoscaler.plan_round(catalog, &reports, now).len()
    };
    assert_eq!([3000, 3010, 4000].map(&mut count_commands), [1, 0, 1]);
}

#[test]
fn silent_shard_is_not_taken_for_a_quiet_one() {
    let mut scaler = Scaler::new();
    scaler.run_load(3, BUSY);
    for second in 4..1000 {
        let (catalog, now) = (&scaler.script.catalog, Duration::from_secs(second));
        assert_eq!(
            scaler
                .autoscaler
                .plan_round(catalog, &LoadReports::new(), now),
            []
        );
    }
}

/// Returns a `small` database without autoscaling on `large-1`, after `small-1` has returned.
fn create_displaced_writer() -> Scaler {
    let mut scaler = Scaler::new();
    scaler.edit_database(DatabaseCommand::UpdateSettings(SettingsPatch {
        is_autoscaled: Some(false),
        ..SettingsPatch::default()
    }));
    for node in ["small-2", "small-1"] {
        scaler.script.set_health(node, Health::Down);
    }
    scaler.script.start_writer();
    scaler.script.register_node("small-1");
    scaler.autoscaler.watch_database(scaler.script.get_entry());
    scaler
}

#[test]
fn return_to_a_fixed_size_waits_for_a_stable_node_and_is_withdrawn_while_pinned() {
    let mut scaler = create_displaced_writer();
    for _ in 0..3 {
        scaler.run_load(59, BUSY);
        scaler.script.set_draining("small-1", true);
        scaler.run_load(1, BUSY);
        scaler.script.set_draining("small-1", false);
    }
    assert!(scaler.script.get_entry().handoffs.is_empty());
    scaler.is_pinned = true;
    scaler.run_load(100, BUSY);
    assert_eq!(scaler.script.get_handoff().state, HandoffState::Cancelled);
    scaler.is_pinned = false;
    scaler.run_load(1000, BUSY);
    let (script, entry) = (&scaler.script, scaler.script.get_entry());
    assert_eq!(
        (script.get_writer_node(), entry.size, entry.handoffs.len()),
        ("small-1", Size::Small, 2)
    );
}

#[test]
fn writer_with_a_fixed_size_returns_to_it() {
    let mut scaler = create_displaced_writer();
    scaler.run_load(3600, IDLE);
    scaler.script.advance_time(3_600_000);
    let node = scaler.script.get_writer_node();
    let has_handoff = scaler.script.get_entry().get_active_handoff().is_some();
    assert!(
        node == "small-1" || has_handoff,
        "the writer stays on {node}"
    );
}
