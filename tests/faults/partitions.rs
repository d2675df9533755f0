//! Writers and acceptors that do not hear from each other.

use std::time::Duration;

use tenure_bench::Impairment;

use crate::cluster::{Fault, FaultCluster};
use crate::fault_intervals::Subject;
use crate::promises::Faults;
use crate::quiet_database::QuietDatabase;
use crate::run::Run;
use crate::support::{get_sqlstate, wait_until};

/// Twice what a writer takes to find itself cut off.
const ACCEPTOR_PAUSE: Duration = Duration::from_millis(2_500);

#[tokio::test]
async fn writer_that_is_cut_off_from_two_acceptors_is_replaced() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let run = Run::start(&cluster).await;
    let old_node = run.get_writer_node().await;
    cluster.begin_outage(Subject::Failover);
    proxies.impair_links(&[&old_node], &["acceptor-1", "acceptor-2"], Impairment::Cut);
    let has_moved = async || run.get_writer_node().await != old_node;
    wait_until("the writer is replaced", has_moved).await;
    cluster.end_outages(&Subject::Failover);
    run.wait_for_progress().await;
    cluster
        .wait_for_notice(&format!("the link from {old_node} to acceptor-1 is cut"))
        .await;
    run.check_promises(&Faults::lose_writer()).await;
}

#[tokio::test]
async fn writer_outlasts_a_short_pause_of_two_acceptors() {
    let cluster = FaultCluster::start(&[]).await;
    let run = Run::start(&cluster).await;
    let ids = ["acceptor-1", "acceptor-2"];
    ids.iter().for_each(|id| cluster.pause_node(id));
    tokio::time::sleep(ACCEPTOR_PAUSE).await;
    ids.iter().for_each(|id| cluster.resume_node(id));
    cluster.wait_until_healthy().await;
    run.check_promises(&Faults::default()).await;
}

/// A write waits before it executes while 16 MiB of log are uncommitted.
#[tokio::test]
async fn write_that_waits_for_log_capacity_ends_with_its_writer() {
    let cluster = FaultCluster::start(&[]).await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let (bulk, waiter) = (quiet.connect().await, quiet.connect().await);
    bulk.batch_execute("CREATE TABLE blobs (value BLOB)")
        .await
        .unwrap();
    let status = cluster.get_database("quiet").await;
    let writer_node = cluster.get_writer_node("quiet").await;
    let ids = ["acceptor-1", "acceptor-2"];
    ids.iter().for_each(|id| cluster.pause_node(id));

    let insert_blobs = "WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series \
                        WHERE n < 18) INSERT INTO blobs SELECT randomblob(1 << 20) FROM series";
    let has_given_up = async || {
        cluster
            .read_log(&writer_node)
            .contains("no majority of acceptors")
    };
    let has_record = async || {
        let log = cluster
            .get("/v1/databases/quiet/log")
            .await
            .expect_status(200);
        let mut acceptors = log["acceptors"].as_array().unwrap().iter();
        acceptors.any(|it| it["flush_lsn"].as_u64() > status["commit_lsn"].as_u64())
    };
    let insert_item = async {
        wait_until("an acceptor has the large record", has_record).await;
        waiter
            .batch_execute("INSERT INTO items DEFAULT VALUES")
            .await
    };
    let (blobs, item, ()) = tokio::join!(bulk.batch_execute(insert_blobs), insert_item, async {
        wait_until("the writer gives up", has_given_up).await;
        ids.iter().for_each(|id| cluster.resume_node(id));
    });
    // The large commit may have survived on one acceptor, but the write behind it never ran.
    let is_committed = blobs.as_ref().is_err_and(tenure_bench::is_commit_confirmed);
    assert!(is_committed || get_sqlstate(&blobs) == Some("40001"));
    assert_eq!(get_sqlstate(&item), Some("40001"));
    let client = quiet.connect().await;
    let row_count = crate::support::query_integer(&client, "SELECT count(*) FROM blobs").await;
    assert_eq!(row_count.unwrap(), 18 * i64::from(is_committed));
    quiet.check_and_insert(&client).await;
}

#[tokio::test]
async fn acceptor_that_never_saw_a_log_votes_after_another_is_lost() {
    let cluster = FaultCluster::start(&[]).await;
    cluster.inject_fault(Fault::Pause, "acceptor-1").await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let client = quiet.connect().await;
    quiet.check_and_insert(&client).await;
    let writer_node = cluster.get_writer_node("quiet").await;
    cluster.kill_nodes(&["acceptor-2", &writer_node]).await;
    cluster.heal_fault(Fault::Pause, "acceptor-1").await;
    quiet.check_and_insert(&quiet.connect().await).await;
}
