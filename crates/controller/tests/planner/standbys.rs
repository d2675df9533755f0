//! When a database gets a standby, where, and that a failover uses it.

use std::time::Duration;

use tenure_controller::catalog::{
    Command, ComputeShard, DatabaseCommand, Health, SettingsPatch, StandbyPolicy,
};
use tenure_controller::planner::{LoadReports, Placer, StandbyPlanner};
use tenure_protocol::messages::compute_control::{ShardLoad, WriterLoad};
use tenure_protocol::messages::controller::Registration;

use crate::script::{Script, build_registration};

const CACHED_BYTES: u64 = 16 << 20;

struct Leader {
    script: Script,
    planner: StandbyPlanner,
}

impl Leader {
    /// The writer is on `small-1`.
    fn new(policy: StandbyPolicy) -> Self {
        let mut script = Script::create_running();
        let patch = SettingsPatch {
            standby_policy: Some(policy),
            ..SettingsPatch::default()
        };
        (script.edit_database(DatabaseCommand::UpdateSettings(patch))).unwrap();
        Self {
            script,
            planner: StandbyPlanner::default(),
        }
    }

    /// Returns the standby's node afterwards.
    fn run_rounds(
        &mut self,
        round_count: usize,
        request_rate: u64,
        cached_bytes: u64,
    ) -> Option<&str> {
        for _ in 0..round_count {
            let writer = &self.script.get_assignment().writer.location;
            let load = ShardLoad {
                interval: Duration::from_secs(1),
                writers: vec![WriterLoad {
                    database: self.script.id,
                    writer: writer.id,
                    started_request_count: request_rate,
                    cached_size_bytes: cached_bytes,
                    ..WriterLoad::default()
                }],
            };
            let reports = LoadReports::from([((writer.node.id.clone(), writer.shard), load)]);
            self.planner.watch_database(self.script.get_entry());
            for (_, command) in self.planner.plan_round(&self.script.catalog, &reports) {
                self.script.edit_database(command).unwrap();
            }
        }
        Some(self.script.get_assignment().standby.as_ref()?.node.as_str())
    }

    fn run_idle_round(&mut self) -> Option<&str> {
        self.run_rounds(1, 0, 0)
    }

    /// Registers a new node, or one without a writer again.
    fn register_in_zone(&mut self, name: &str, zone: &str) {
        let registration = Registration {
            failure_domain: Some(zone.into()),
            ..build_registration(name, self.script.catalog.get_revision().0)
        };
        (self.script.apply_command(Command::Register(registration))).unwrap();
    }
}

#[test]
fn busy_database_with_a_cache_gets_a_standby_until_it_has_long_been_quiet() {
    let mut leader = Leader::new(StandbyPolicy::Auto);
    assert_eq!(leader.run_rounds(20, 199, CACHED_BYTES), None);
    assert_eq!(leader.run_rounds(20, 5000, 1 << 20), None);
    assert_eq!(leader.run_rounds(9, 200, CACHED_BYTES), None);
    assert_eq!(leader.run_rounds(1, 200, CACHED_BYTES), Some("small-2"));
    assert_eq!(leader.run_rounds(400, 50, CACHED_BYTES), Some("small-2"));
    leader.planner = StandbyPlanner::default();
    assert_eq!(leader.run_rounds(299, 49, CACHED_BYTES), Some("small-2"));
    assert_eq!(leader.run_idle_round(), None);

    let mut leader = Leader::new(StandbyPolicy::Off);
    assert_eq!(leader.run_rounds(20, 5000, CACHED_BYTES), None);
}

#[test]
fn writer_of_a_failover_must_be_busy_again_for_its_standby() {
    let mut leader = Leader::new(StandbyPolicy::Auto);
    assert_eq!(leader.run_rounds(20, 200, CACHED_BYTES), Some("small-2"));
    leader.script.register_node("small-1");
    leader.script.start_writer();
    assert_eq!(leader.run_rounds(9, 200, CACHED_BYTES), None);
    assert_eq!(leader.run_rounds(1, 200, CACHED_BYTES), Some("small-1"));
}

#[test]
fn standby_is_on_a_usable_node_of_the_writers_size_and_in_another_zone_if_possible() {
    let mut leader = Leader::new(StandbyPolicy::On);
    leader.register_in_zone("small-2", "a");
    leader.register_in_zone("small-1", "a");
    leader.script.start_writer();
    assert_eq!(leader.script.get_writer_node(), "small-2");
    assert_eq!(leader.run_idle_round(), Some("small-1"));
    leader.register_in_zone("small-0", "a");
    assert_eq!(leader.run_idle_round(), Some("small-1"));
    leader.register_in_zone("small-3", "b");
    assert_eq!(leader.run_idle_round(), Some("small-3"));
    leader.script.set_draining("small-3", true);
    assert_eq!(leader.run_idle_round(), Some("small-0"));
    leader.script.set_health("small-0", Health::Down);
    leader.script.set_health("small-1", Health::Down);
    assert_eq!(leader.run_idle_round(), None);
}

#[test]
fn failover_chooses_the_standbys_thread_unless_that_is_gone() {
    for (node, shard, is_chosen) in [
        ("small-3", 1, true),
        ("small-3", 2, false),
        ("small-9", 0, false),
    ] {
        let mut script = Script::create_running();
        script.register_node("small-3");
        let standby = ComputeShard {
            node: node.into(),
            shard,
        };
        let command = DatabaseCommand::SetStandby(script.get_writer(), Some(standby.clone()));
        script.edit_database(command.clone()).unwrap();
        let batch = Placer::default().place_failovers(&script.catalog, &[script.id]);
        assert_eq!(batch.groups[0].target == standby, is_chosen);

        script.set_health("small-1", Health::Down);
        let writer = &script.get_assignment().writer.location;
        assert_eq!(
            (writer.node.id.as_str(), writer.shard) == (node, shard),
            is_chosen
        );
        assert_eq!(script.get_assignment().standby, None);
        assert!(script.edit_database(command).is_err());
    }
}
