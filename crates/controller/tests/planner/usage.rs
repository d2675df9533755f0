//! The cumulative counters count everything once, whatever the reports and the clocks do.

use std::time::Duration;

use tenure_controller::catalog::{Command, DatabaseCommand, ShardUsage, Usage};
use tenure_protocol::messages::usage::{DataSize, UsageChange, UsageReport, UsageReportId};
use tenure_protocol::{Lsn, NodeId, Term};

use crate::script::Script;

/// The report has one second of CPU time.
fn build_report(script: &Script, node: &str, sequence: u64, term: u64, page_count: u32) -> Command {
    let node = NodeId::from(node);
    let node_incarnation = script.catalog.get_nodes()[&node].incarnation;
    let change = UsageChange {
        cpu_time: Duration::from_secs(1),
        data_size: Some(DataSize {
            term: Term(term),
            page_count,
        }),
    };
    let report = UsageReport {
        id: UsageReportId {
            node_incarnation,
            sequence,
        },
        changes: vec![(script.id, change)],
    };
    Command::RecordUsage(vec![ShardUsage {
        node,
        shard: 0,
        report,
    }])
}

fn get_usage(script: &Script) -> Usage {
    script.catalog.get_usage(script.get_entry())
}

#[test]
fn repeated_and_late_reports_count_once_and_keep_the_newest_size() {
    let mut script = Script::create_running();
    let first = build_report(&script, "small-1", 1, 1, 10);
    let second = build_report(&script, "small-1", 2, 1, 5);
    let successor = build_report(&script, "small-2", 1, 2, 7);
    let late = build_report(&script, "small-1", 3, 1, 6);
    let initial_size = Command::Database(script.id, DatabaseCommand::SetInitialPageCount(1));
    let cases = [
        (&first, 1, 10),
        (&first, 1, 10),
        (&second, 2, 5),
        (&first, 2, 5),
        (&successor, 3, 7),
        (&late, 4, 7),
        (&initial_size, 4, 7),
    ];
    for (command, expected_seconds, expected_page_count) in cases {
        script.apply_command(command.clone()).unwrap();
        let total = get_usage(&script).reported;
        assert_eq!(total.cpu_time.as_secs(), expected_seconds);
        assert_eq!(total.data_size.unwrap().page_count, expected_page_count);
    }

    let outdated = build_report(&script, "small-1", 4, 1, 6);
    script.register_node("small-1");
    let restarted = build_report(&script, "small-1", 1, 3, 8);
    for (command, expected_seconds) in [(outdated, 4), (restarted, 5)] {
        script.apply_command(command).unwrap();
        let cpu_time = get_usage(&script).reported.cpu_time;
        assert_eq!(cpu_time.as_secs(), expected_seconds);
    }
}

#[test]
fn awake_time_and_storage_follow_the_state_and_ignore_clock_steps() {
    let mut script = Script::create_running();
    let set_time = |script: &mut Script, unix_seconds: u64| {
        script.catalog.set_time(unix_seconds * 1_000_000, None);
        let usage = get_usage(script);
        (usage.awake_time.as_secs(), usage.page_time.as_secs())
    };
    set_time(&mut script, 1000);
    let report = build_report(&script, "small-1", 1, 1, 10);
    script.apply_command(report).unwrap();
    assert_eq!(set_time(&mut script, 1005), (5, 50));
    // A leader whose clock is 3 s behind, then a day ahead, then corrected.
    assert_eq!(set_time(&mut script, 1002), (5, 50));
    assert_eq!(set_time(&mut script, 1006), (6, 60));
    assert_eq!(set_time(&mut script, 87_406), (6, 60));
    assert_eq!(set_time(&mut script, 87_407), (7, 70));
    assert_eq!(set_time(&mut script, 1007), (7, 70));
    assert_eq!(set_time(&mut script, 1008), (8, 80));

    let report = build_report(&script, "small-1", 2, 1, 100);
    script.apply_command(report).unwrap();
    assert_eq!(set_time(&mut script, 1009), (9, 180));
    script.stop_writer(Lsn(7));
    script.acknowledge_all();
    assert_eq!(set_time(&mut script, 1019), (9, 1180));
    script.edit_database(DatabaseCommand::Wake).unwrap();
    assert_eq!(set_time(&mut script, 1020), (9, 1280));
    script.start_writer();
    assert_eq!(set_time(&mut script, 1021), (10, 1380));
}
