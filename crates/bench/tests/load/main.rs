//! The library and the command against a mock cluster, which shows that each check can fail.

mod server;

use std::ffi::OsStr;
use std::time::Duration;

use serde_json::{Value, json};
use server::{Defect, FREEZE_TIME, start_mock_cluster};
use tenure_bench::cpu::measure_cpu_usage;
use tenure_bench::{Load, LoadOptions, LoadResult, Percentiles, Rate, Target, Wait, Waits};
use tenure_checker::ViolationKind;

async fn run_load(defect: Defect, rate: Rate) -> LoadResult {
    let (directory, _) = start_mock_cluster(defect).await;
    let options = LoadOptions {
        rate,
        session_count: 20,
        key_count: Some(50),
        ..LoadOptions::default()
    };
    let load = Load::start(&Target::from_data_dir(directory.path()).unwrap(), options)
        .await
        .unwrap();
    load.wait_for_commits(500).await.unwrap();
    load.stop().await.unwrap()
}

/// Returns the exit status and the JSON output, or the error message as a JSON string.
async fn run_command(arguments: &str, path: impl AsRef<OsStr>) -> (i32, Value) {
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_tenure-bench"));
    let output = command
        .args(arguments.split(' '))
        .arg(path)
        .arg("--json")
        .output()
        .await
        .unwrap();
    let message = Value::from(String::from_utf8_lossy(&output.stderr));
    (
        output.status.code().unwrap(),
        serde_json::from_slice(&output.stdout).unwrap_or(message),
    )
}

#[tokio::test]
async fn correct_server_passes_in_open_and_closed_loop() {
    for rate in [Rate::PerSecond(3000), Rate::Peak] {
        let result = run_load(Defect::None, rate).await;
        assert!(result.verdict.is_valid(), "{}", result.verdict);
        assert!(result.history.transactions.len() >= 500);
        assert_eq!(result.error_counts, [].into());
    }
}

#[tokio::test]
async fn each_defect_is_reported() {
    for (defect, expected) in [
        (Defect::DropsWrite, ViolationKind::LostWrite),
        (Defect::ConfirmsDroppedWrite, ViolationKind::LostWrite),
        (Defect::RepeatsUpdate, ViolationKind::DuplicatedWrite),
        (Defect::CorruptsPayload, ViolationKind::WrongAnswer),
        (
            Defect::FailsAfterWrite("ERROR", "40001"),
            ViolationKind::AbortedRead,
        ),
    ] {
        let verdict = run_load(defect, Rate::Peak).await.verdict;
        assert!(
            verdict.violation_counts.contains_key(&expected),
            "{defect:?}: {verdict}"
        );
    }
}

/// There are more fatal errors than sessions, so the load finishes only if sessions reconnect.
#[tokio::test]
async fn write_of_unknown_outcome_may_land() {
    for (severity, code) in [("ERROR", "08007"), ("FATAL", "57P02")] {
        let result = run_load(Defect::FailsAfterWrite(severity, code), Rate::Peak).await;
        assert!(result.verdict.is_valid(), "{}", result.verdict);
        assert!(
            result.error_counts.keys().eq([code]),
            "{:?}",
            result.error_counts
        );
        assert!(result.error_counts[code] >= 50);
    }
}

#[tokio::test]
async fn exit_status_tells_violations_from_errors() {
    let arguments = "--sessions 4 --keys 50 --warmup 0 --duration 1 --data-dir";
    for (defect, flags, expected) in [
        (Defect::None, "commit --fail-on-error", 0),
        (Defect::DropsWrite, "commit", 1),
        (Defect::FailsAfterWrite("ERROR", "08007"), "commit", 0),
        (
            Defect::FailsAfterWrite("ERROR", "08007"),
            "commit --fail-on-error",
            1,
        ),
    ] {
        let (directory, _) = start_mock_cluster(defect).await;
        let (status, report) = run_command(&format!("{flags} {arguments}"), directory.path()).await;
        assert_eq!(status, expected, "{defect:?} {flags}: {report}");
        assert!(
            report["commit"]["cpu_us_per_commit_by_role"]["gateway"]
                .as_f64()
                .unwrap()
                > 0.0
        );
    }
    let directory = tempfile::tempdir().unwrap();
    let (status, message) = run_command("commit --data-dir", directory.path()).await;
    assert!(
        status == 2 && message.to_string().contains("cluster.json"),
        "{message}"
    );
}

#[tokio::test]
async fn written_history_gets_the_same_verdict() {
    let result = run_load(Defect::DropsWrite, Rate::Peak).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    result
        .history
        .write_json_lines(std::io::BufWriter::new(&file))
        .unwrap();
    assert_eq!(
        run_command("check", file.path()).await,
        (1, json!(result.verdict))
    );
}

/// The mock completes the first handoff and fails the others.
#[tokio::test]
async fn handoff_report_shows_the_freeze_and_the_failures() {
    let (directory, state) = start_mock_cluster(Defect::None).await;
    let arguments = "handoff --workload writes --statements unnamed --handoffs 3 --sessions 4 --keys 50 --warmup 0 --data-dir";
    let (status, report) = run_command(arguments, directory.path()).await;
    assert_eq!(status, 0, "{report}");
    let expected_requests = ["large", "small", "small"].map(|size| json!({ "size": size }));
    assert_eq!(state.lock().await.handoff_requests, expected_requests);
    let report = &report["handoff"];
    assert_eq!(report["state_counts"], json!({"completed": 1, "failed": 2}));
    assert_eq!(report["control_longest_wait"]["count"], 3);
    // A lower bound, which a slow machine cannot break.
    assert!(
        report["longest_wait"]["p50_ms"].as_f64().unwrap() > FREEZE_TIME.as_secs_f64() * 1e3 / 2.0
    );
}

#[test]
fn window_counts_the_whole_wait_of_every_overlapping_request() {
    let create_wait = |(scheduled_ns, complete_ns)| Wait {
        scheduled_ns,
        complete_ns,
        is_committed: true,
        database_index: 0,
    };
    let waits = Waits::new(
        [(200, 290), (0, 100), (110, 115), (140, 170)]
            .map(create_wait)
            .into(),
    );
    for (window, expected_ns) in [(90..120, 100), (101..130, 5), (101..150, 30), (171..200, 0)] {
        assert_eq!(
            waits.get_longest_during(window),
            Duration::from_nanos(expected_ns)
        );
    }
}

#[test]
fn percentiles_use_the_nearest_rank() {
    let actual = Percentiles::from_samples((1..=300).rev().map(Duration::from_millis));
    let expected = Percentiles {
        count: 300,
        p50_ms: 150.0,
        p99_ms: 297.0,
        p999_ms: 300.0,
        max_ms: 300.0,
    };
    assert_eq!(actual, Some(expected));
    assert_eq!(Percentiles::from_samples([]), None);
}

#[tokio::test]
async fn cpu_usage_follows_a_restarted_node() {
    let (directory, _) = start_mock_cluster(Defect::None).await;
    let path = directory.path().join("cluster.json");
    let start_node = |role: &str| {
        let mut command = tokio::process::Command::new("sleep");
        let child = command.arg("600").kill_on_drop(true).spawn().unwrap();
        let mut cluster: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        cluster["nodes"] = json!([{"role": role, "pid": child.id()}]);
        std::fs::write(&path, cluster.to_string()).unwrap();
        child
    };
    let mut first_process = start_node("first");
    let target = Target::from_data_dir(directory.path()).unwrap();
    let restart = async {
        first_process.kill().await.unwrap();
        start_node("second")
    };
    let (_second_process, usage) = measure_cpu_usage(&target, &[], restart).await;
    assert!(usage.keys().eq(["first", "second"]), "{usage:?}");
}
