//! The fleet scenarios of `tenure-bench`, at a small scale.

use clap::Parser;
use serde_json::Value;
use tenure_bench::fleet::{Scenario, run_scenario};

use crate::support::TestCluster;

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    scenario: Scenario,
}

async fn run_command(cluster: &TestCluster, line: &str) -> Value {
    let arguments = Arguments::parse_from(std::iter::once("fleet").chain(line.split(' ')));
    let report = run_scenario(cluster.get_data_path(), arguments.scenario).await;
    serde_json::to_value(report.unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_survive_each_scenario_and_a_lost_one_is_noticed() {
    let cluster = TestCluster::start(&["--compute", "small=2"]).await;
    run_command(&cluster, "create --databases 60 --filled 40").await;
    let wakes = run_command(&cluster, "wake --wakes 40 --window 1").await;
    assert_eq!(wakes["figures"]["served_databases"], 40.0, "{wakes}");
    let drain = run_command(&cluster, "drain --awake 40").await;
    let path = cluster.get_data_path().join("fleet.json");
    let read_members = || serde_json::from_slice::<Value>(&std::fs::read(&path).unwrap()).unwrap();
    let mut drained_count = 0_u32;
    for member in read_members().as_array().unwrap() {
        let status = cluster.get_database(member["name"].as_str().unwrap()).await;
        drained_count += u32::from(status["handoff"]["requested_by"] == "drain");
    }
    // The fuller node is drained. Placement follows demand and counts stopping writers, so the halves can differ.
    assert!(
        (20..=22).contains(&drained_count),
        "{drained_count}: {drain}"
    );
    assert_eq!(
        drain["figures"]["affected_databases"],
        f64::from(drained_count)
    );
    let line = "scale --settle 0 --rate 200 --sessions 4 --keys 100 --add compute-small-2";
    let scaling = run_command(&cluster, line).await;
    assert!(
        scaling["figures"]["rate_after_per_s"].is_number(),
        "{scaling}"
    );
    for report in [wakes, drain, scaling] {
        assert_eq!(report["error_counts"], serde_json::json!({}), "{report}");
    }
    for line in ["kill --awake 40", "restart --awake 40"] {
        let report = run_command(&cluster, line).await;
        assert!(report["error_counts"]["wrong_answer"].is_null(), "{report}");
    }

    let mut members = read_members();
    members[7]["write_count"] = (members[7]["write_count"].as_i64().unwrap() + 1).into();
    std::fs::write(path, members.to_string()).unwrap();
    let wakes = run_command(&cluster, "wake --wakes 40 --window 0 --warm").await;
    assert_eq!(wakes["error_counts"]["wrong_answer"], 1, "{wakes}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_peak_combines_loads_handoffs_and_wakes() {
    let cluster = TestCluster::start(&["--compute", "small=1,medium=2,large=2"]).await;
    run_command(&cluster, "create --databases 15").await;
    let line =
        "peak --hot 1 --rate 50 --quiet 5 --wakes 10 --baseline 1 --window 2 --handoff-interval 1";
    let report = run_command(&cluster, line).await;
    let figures = &report["figures"];
    assert_eq!(figures["served_databases"], 10.0, "{report}");
    assert!(
        figures["quiet_writes_timeline_ms"][1].as_f64() > Some(0.0),
        "{report}"
    );
    assert_eq!(figures["incomplete_handoffs"], 0.0, "{report}");
    for name in [
        "handoff_freeze",
        "quiet_writes",
        "writes_0_during",
        "application_1_during",
    ] {
        assert!(figures[name]["count"].as_u64() > Some(0), "{report}");
    }
    let mut labels = report["error_counts"].as_object().unwrap().keys();
    assert!(
        labels.all(|label| label.starts_with("application_1_40")),
        "{report}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_writes_of_a_soak_survive_a_restore() {
    let cluster = TestCluster::start(&["--compute", "small=2"]).await;
    run_command(&cluster, "create --databases 60 --filled 40").await;
    let line = "soak --duration 2 --wakes-per-minute 900 --handoff-every 1 --sample-interval 1";
    let report = run_command(&cluster, line).await;
    for name in [
        "handoffs",
        "middle_gateway_descriptors",
        "final_compute_mib",
        "final_logs_disk_kib",
        "final_object-store_disk_kib",
    ] {
        assert!(
            report["figures"][name].as_f64() > Some(0.0),
            "{name}: {report}"
        );
    }
    let mut labels = report["error_counts"].as_object().unwrap().keys();
    assert!(labels.all(|label| label == "not_sent"), "{report}");
    let report = run_command(&cluster, "catalog --restore --checked 40").await;
    assert_eq!(report["figures"]["served_databases"], 40.0, "{report}");
}
