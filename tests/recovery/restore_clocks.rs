//! A restore in place while the leader's wall clock is wrong.

use std::time::SystemTime;

use serde_json::json;
use tokio::process::Command;

use crate::ledger::Ledger;
use crate::start_cluster;
use crate::support::run_client;

/// A library that sets the wall clock of a process back by ten minutes.
const CLOCK_SOURCE: &str = "
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec -= 600;
    return result;
}";

#[tokio::test]
#[should_panic(expected = "the time selects the restored state")]
async fn known_issue_time_before_a_restore_with_a_wrong_clock_selects_the_replaced_state() {
    let cluster = start_cluster(&["--controllers", "1"]).await;
    let [source_path, library_path] =
        ["clock.c", "clock.so"].map(|name| cluster.get_data_path().join(name));
    std::fs::write(&source_path, CLOCK_SOURCE).unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]);
    run_client(compiler.args([&library_path, &source_path])).await;
    let get_snapshot = async |query: &str| {
        let path = format!("/v1/databases/ledger/snapshot{query}");
        cluster.get(&path).await
    };

    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let restored = get_snapshot("").await.expect_status(200);
    ledger.assert_complete(&cluster).await;
    let time_us = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros();
    ledger.stop(&cluster).await;
    cluster.kill_node("controller-1").await;
    cluster.start_node_with("controller-1", |argv| {
        let variable = format!("LD_PRELOAD={}", library_path.display());
        argv.splice(..0, ["env".into(), variable]);
    });
    let request = json!({"lsn": restored["lsn"]});
    let response = cluster.post("/v1/databases/ledger/restore", request).await;
    response.expect_status(200);
    cluster.restart_node("controller-1").await;

    let response = get_snapshot(&format!("?timestamp_us={time_us}")).await;
    assert!(
        response.status != 200 || response.body["database_id"] == restored["database_id"],
        "the time selects the restored state: {}",
        response.body
    );
}
