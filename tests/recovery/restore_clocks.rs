//! A restore in place while the leader's wall clock is wrong.

use std::time::SystemTime;

use serde_json::{Value, json};
use tokio::process::Command;

use crate::start_cluster;
use crate::support::{TestCluster, run_client};

/// A library that moves the wall clock of a process by `OFFSET` seconds.
const CLOCK_SOURCE: &str = "
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += OFFSET;
    return result;
}";

/// Returns the state at the present time, and that time.
async fn record_state(cluster: &TestCluster) -> (Value, u128) {
    let state = cluster.get("/v1/databases/ledger/snapshot").await;
    (
        state.expect_status(200),
        SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros(),
    )
}

/// The clocks of `node_ids` are wrong during the restore.
async fn check_times_around_a_restore(offset_seconds: i32, node_ids: &[&str]) {
    let cluster = start_cluster(&["--controllers", "1", "--page-servers", "1"]).await;
    let [source_path, library_path] =
        ["clock.c", "clock.so"].map(|name| cluster.get_data_path().join(name));
    std::fs::write(&source_path, CLOCK_SOURCE).unwrap();
    let mut compiler = Command::new("cc");
    compiler.args([
        &format!("-DOFFSET={offset_seconds}"),
        "-shared",
        "-fPIC",
        "-o",
    ]);
    run_client(compiler.args([&library_path, &source_path])).await;

    let database = cluster.create_database("ledger", json!({})).await;
    let commit = async |table: &str| {
        let client = cluster.connect(&database).await;
        client
            .batch_execute(&format!("CREATE TABLE {table} (n int)"))
            .await
            .unwrap();
        record_state(&cluster).await
    };
    let [first, last_before] = [commit("a").await, commit("b").await];
    cluster
        .post("/v1/databases/ledger/stop", json!({}))
        .await
        .expect_status(200);
    for id in node_ids {
        cluster.kill_node(id).await;
        cluster.start_node_with(id, |argv| {
            let variable = format!("LD_PRELOAD={}", library_path.display());
            argv.splice(..0, ["env".into(), variable]);
        });
    }
    let request = json!({"lsn": first.0["lsn"]});
    let response = cluster.post("/v1/databases/ledger/restore", request).await;
    response.expect_status(200);
    for id in node_ids {
        cluster.restart_node(id).await;
    }
    let check_state = async |(expected, time_us): (Value, u128), is_decided: bool| {
        let path = format!("/v1/databases/ledger/snapshot?timestamp_us={time_us}");
        let response = cluster.get(&path).await;
        if is_decided && node_ids.len() == 1
            || !response.body.to_string().contains("the clocks disagree")
        {
            assert_eq!(response.body, expected, "the time selects another state");
        }
    };
    let restored = record_state(&cluster).await;
    // No later commit contradicts the wrong clocks yet.
    check_state(restored.clone(), offset_seconds <= 0).await;
    let first_after = commit("c").await;
    commit("d").await;

    // No commit lies between the restore and the other two times, so those may be ambiguous.
    check_state(first, true).await;
    check_state(last_before, offset_seconds >= 0).await;
    check_state(restored, offset_seconds <= 0).await;
    check_state(first_after, true).await;
}

#[tokio::test]
async fn time_selects_its_side_of_a_restore_whose_leader_was_behind() {
    check_times_around_a_restore(-600, &["controller-1"]).await;
}

#[tokio::test]
async fn time_selects_its_side_of_a_restore_whose_leader_was_ahead() {
    check_times_around_a_restore(600, &["controller-1"]).await;
}

#[tokio::test]
async fn every_time_around_a_restore_is_decided_if_the_clocks_agree() {
    check_times_around_a_restore(0, &["controller-1"]).await;
}

/// Only the store's clock then contradicts the leader's.
#[tokio::test]
async fn no_time_selects_the_other_side_of_a_restore_on_a_host_with_a_wrong_clock() {
    for offset_seconds in [-600, 600] {
        check_times_around_a_restore(offset_seconds, &["page-server-1", "controller-1"]).await;
    }
}

#[tokio::test]
async fn no_time_selects_the_other_side_of_a_restore_on_a_host_that_is_far_behind() {
    check_times_around_a_restore(-3600, &["page-server-1", "controller-1"]).await;
}

#[tokio::test]
async fn no_time_selects_the_other_side_of_a_restore_on_a_host_that_is_far_ahead() {
    check_times_around_a_restore(3600, &["page-server-1", "controller-1"]).await;
}
