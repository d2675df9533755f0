//! The benchmarks that run while nodes fail.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_bench::faults::{self, Fault as BenchmarkFault, FaultOptions};
use tenure_bench::handoff::{self, HandoffOptions};
use tenure_bench::soak::{SoakOptions, run_soak};
use tenure_bench::zones::outages::{ZoneFault, ZoneOutages};
use tenure_bench::{
    AdminClient, COMMITTED_LABEL, Load, LoadOptions, LocalNodes, Rate, Target, Waits, Workload,
};
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use crate::cluster::{Fault, FaultCluster};

fn has_only_known_outcomes(error_counts: &BTreeMap<String, u64>) -> bool {
    !error_counts.is_empty()
        && (error_counts.keys()).all(|it| it == "40001" || it == COMMITTED_LABEL)
}

fn create_options(workload: Workload) -> LoadOptions {
    LoadOptions {
        workload,
        rate: Rate::PerSecond(300),
        session_count: 12,
        key_count: Some(100),
        ..LoadOptions::default()
    }
}

#[tokio::test]
async fn fault_benchmark_attributes_errors_and_waits_to_their_fault() {
    let cluster = FaultCluster::start(&[]).await;
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    let mut nodes = LocalNodes::from_data_dir(cluster.get_data_path()).unwrap();
    let load = Load::start(&target, create_options(Workload::Writes))
        .await
        .unwrap();
    let options = FaultOptions {
        faults: vec![BenchmarkFault::KillController, BenchmarkFault::PauseWriter],
        repeat_count: 2,
        outage: Duration::ZERO,
    };
    let admin = target.get_admin().unwrap();
    let measurements = faults::measure_faults(&load, admin, &mut nodes, &options).await;
    let result = load.stop().await.unwrap();
    assert!(result.verdict.is_valid(), "{}", result.verdict);

    let [controller, writer] = &faults::create_reports(&measurements.unwrap(), &result)[..] else {
        panic!("expected one report for each fault");
    };
    assert!(controller.error_counts.is_empty(), "{controller:?}");
    assert!(has_only_known_outcomes(&writer.error_counts), "{writer:?}");
    assert_eq!(writer.error_counts, result.error_counts);
    assert_eq!(writer.next_commit_ms.len(), 2);
    // The manifest now has the pid of a process that has exited.
    assert!(LocalNodes::from_data_dir(cluster.get_data_path()).is_err());
}

#[tokio::test]
async fn fault_benchmark_cuts_off_the_writer_and_restores_the_acceptors() {
    let cluster = FaultCluster::start(&[]).await;
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    let mut nodes = LocalNodes::from_data_dir(cluster.get_data_path()).unwrap();
    let load = Load::start(&target, create_options(Workload::Writes))
        .await
        .unwrap();
    let options = FaultOptions {
        faults: vec![BenchmarkFault::CutOffWriter],
        repeat_count: 1,
        outage: Duration::ZERO,
    };
    let admin = target.get_admin().unwrap();
    let measurements = faults::measure_faults(&load, admin, &mut nodes, &options).await;
    load.wait_for_commits(50).await.unwrap();
    let result = load.stop().await.unwrap();
    assert!(result.verdict.is_valid(), "{}", result.verdict);
    let [report] = &faults::create_reports(&measurements.unwrap(), &result)[..] else {
        panic!("expected one report");
    };
    assert!(has_only_known_outcomes(&report.error_counts), "{report:?}");
    // So none of the errors is a conflict.
    for (label, outcome) in [("40001", "rolled_back"), (COMMITTED_LABEL, "committed")] {
        let series = format!("tenure_gateway_lost_requests_total{{outcome=\"{outcome}\"}}");
        let mut lost_count = 0;
        for gateway in cluster.list_node_ids("gateway") {
            lost_count += cluster.fetch_metric(&gateway, &series).await as u64;
        }
        let error_count = report.error_counts.get(label).copied().unwrap_or(0);
        assert_eq!(error_count, lost_count, "{label}: {report:?}");
    }
}

#[tokio::test]
async fn load_that_knows_only_addresses_outlasts_silent_and_dead_nodes() {
    let cluster = FaultCluster::start(&[]).await;
    let manifest = cluster.manifest.clone();
    let admin = AdminClient::new(manifest.admin_urls, manifest.admin_token).unwrap();
    let target = Target::from_addresses(admin, &manifest.gateways, None).unwrap();
    cluster.inject_fault(Fault::Pause, "controller-1").await;
    let load = Load::start(&target, create_options(Workload::ListAppend))
        .await
        .unwrap();
    let database = load.get_databases().remove(0);

    cluster.heal_fault(Fault::Pause, "controller-1").await;
    cluster.inject_fault(Fault::Pause, "controller-2").await;
    cluster.inject_fault(Fault::Kill, "gateway-1").await;
    load.wait_for_commits(50).await.unwrap();
    // The final read tries this gateway first.
    cluster.heal_fault(Fault::Kill, "gateway-1").await;
    cluster.inject_fault(Fault::Pause, "gateway-1").await;
    let result = load.stop().await.unwrap();
    assert!(result.verdict.is_valid(), "{}", result.verdict);
    cluster.heal_fault(Fault::Pause, "gateway-1").await;
    target.delete_database(&database).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn soak_reports_a_replaced_writer() {
    let cluster = FaultCluster::start(&[]).await;
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    let load_options = LoadOptions {
        rate: Rate::Peak,
        session_count: 2,
        ..create_options(Workload::Writes)
    };
    let options = SoakOptions {
        window: Duration::from_millis(200),
        window_count: 1,
        retention: Duration::from_secs(60),
        object_directory: None,
    };
    let restart_compute_nodes = |_: &_| {
        for id in cluster.list_node_ids("compute") {
            block_in_place(|| Handle::current().block_on(cluster.restart_node(&id)));
        }
    };
    let soak = run_soak(&target, load_options, &options, restart_compute_nodes);
    let (report, _) = soak.await.unwrap();
    assert_eq!(report.violations, [""; 0]);
    let is_writer = |change: &String| change.starts_with("the writer of");
    assert!(report.failovers.iter().any(is_writer), "{report:?}");
}

#[tokio::test]
async fn zone_benchmark_checks_consecutive_outages_of_the_leaders_zone() {
    let cluster = FaultCluster::start(&["--zones=3"]).await;
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    let nodes = LocalNodes::from_data_dir(cluster.get_data_path()).unwrap();
    let outages = ZoneOutages::prepare(target.get_admin().unwrap(), nodes, ZoneFault::Kill);
    let mut outages = outages.await.unwrap();
    let options = LoadOptions {
        database_count: 3,
        ..create_options(Workload::ListAppend)
    };
    let load = Load::start(&target, options).await.unwrap();
    let mut measurements = Vec::new();
    for _ in 0..3 {
        measurements.push(outages.measure_outage(&load, Duration::ZERO).await.unwrap());
        load.wait_for_commits(100).await.unwrap();
    }
    let result = load.stop().await.unwrap();
    assert!(result.verdict.is_valid(), "{}", result.verdict);
    assert!(result.error_counts.contains_key("connection_failed"));
    for measurement in measurements {
        assert_eq!(
            measurement.create_report(&result).commit_gap.unwrap().count,
            3
        );
    }
}

#[tokio::test]
async fn handoff_benchmark_reports_the_cluster_load_of_each_handoff() {
    let cluster = FaultCluster::start(&[]).await;
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    let load_options = create_options(Workload::Writes);
    let options = HandoffOptions {
        handoff_count: 2,
        database_count: 1,
        sizes: [load_options.size; 2],
        timeout: Duration::from_secs(60),
        has_control_windows: true,
        temp_table_mib: 0,
    };
    let load = Load::start(&target, load_options).await.unwrap();
    let admin = target.get_admin().unwrap();
    let measurements = handoff::measure_handoffs(&load, &target, admin, &options).await;
    let result = load.stop().await.unwrap();
    let report = handoff::create_report(&measurements.unwrap(), &result, &Waits::new(Vec::new()));

    let [first, second] = &report.time_series[..] else {
        panic!("expected one sample for each handoff");
    };
    assert!(first.start_s < second.start_s);
    assert!(second.control_longest_wait_ms.is_some() && second.probe_longest_wait_ms.is_none());
    let loads = [&first.cluster_load, &second.cluster_load];
    assert!(
        loads
            .iter()
            .any(|it| it.syncs.is_some() && it.cpu_us_per_commit_by_role.contains_key("compute")),
        "{loads:?}"
    );
}
