//! A transaction in staged records takes effect entirely or not at all, whichever node fails and when.

use tokio::task::JoinHandle;
use tokio_postgres::NoTls;

use super::*;

const ROW_COUNT: i64 = 1000;
const UPDATE: &str = "BEGIN; CREATE INDEX items_payload ON items (payload); \
    UPDATE items SET version = version + 1, payload = randomblob(1000); DROP INDEX items_payload";
const STAGING_FAILPOINT: &str = "before-staged-record-20";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Spilled,
    Staging,
    BeforeCommitRecord,
    /// One acceptor has the commit record, and the others are paused.
    CommitRecordSent,
    Committed,
}

const PHASES: [Phase; 5] = [
    Phase::Spilled,
    Phase::Staging,
    Phase::BeforeCommitRecord,
    Phase::CommitRecordSent,
    Phase::Committed,
];

async fn start_filled_shop() -> (TestCluster, TestDatabase) {
    let (arguments, environment) = (
        ["--compute", "small=2", "--no-restart"],
        [("TENURE_SPILL_THRESHOLD_KIB", "128")],
    );
    let cluster = TestCluster::start_with_environment(&arguments, &environment).await;
    let shop = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&shop).await;
    let schema = "CREATE TABLE items (id INTEGER PRIMARY KEY, version INT DEFAULT 0, payload BLOB)";
    client.batch_execute(schema).await.unwrap();
    insert_items(&client, ROW_COUNT as u32).await;
    (cluster, shop)
}

/// Asserts that every row has the same version, and that the pages are consistent.
async fn read_version(cluster: &TestCluster, database: &TestDatabase) -> i64 {
    let client = cluster.connect(database).await;
    assert_eq!(count_items(&client).await, ROW_COUNT);
    let rows = client
        .query_typed("SELECT DISTINCT version::bigint FROM items", &[])
        .await
        .unwrap();
    assert_eq!(rows.len(), 1);
    rows[0].get(0)
}

/// The task returns whether the commit was acknowledged.
async fn start_update(cluster: &TestCluster, shop: &TestDatabase) -> JoinHandle<bool> {
    let client = cluster.connect(shop).await;
    client.batch_execute(UPDATE).await.unwrap();
    tokio::spawn(async move { client.batch_execute("COMMIT").await.is_ok() })
}

async fn list_flush_lsns(cluster: &TestCluster) -> Vec<u64> {
    let log = cluster
        .get("/v1/databases/shop/log")
        .await
        .expect_status(200);
    let acceptors = log["acceptors"].as_array().unwrap().iter();
    acceptors
        .filter_map(|it| it["flush_lsn"].as_u64())
        .collect()
}

/// Runs [`UPDATE`] with `inject_fault` at `phase`. Returns whether it was acknowledged, and whether it took effect.
async fn update_with_fault(
    cluster: &TestCluster,
    shop: &TestDatabase,
    phase: Phase,
    inject_fault: impl AsyncFnOnce(),
) -> (bool, bool) {
    let old_version = read_version(cluster, shop).await;
    let failpoint = cluster.arm_failpoint(match phase {
        Phase::Spilled => "before-staged-record-0",
        Phase::Staging => STAGING_FAILPOINT,
        _ => "before-commit-record",
    });
    let commit = start_update(cluster, shop).await;
    failpoint.wait_until_reached().await;
    assert_eq!(read_version(cluster, shop).await, old_version);
    let mut paused_ids = Vec::new();
    if phase < Phase::CommitRecordSent {
        inject_fault().await;
        drop(failpoint);
    } else {
        if phase == Phase::CommitRecordSent {
            let staged_lsn = list_flush_lsns(cluster).await.into_iter().max();
            paused_ids = cluster.list_node_ids("acceptor").split_off(1);
            paused_ids.iter().for_each(|id| cluster.pause_node(id));
            drop(failpoint);
            let is_sent = async || list_flush_lsns(cluster).await.into_iter().max() > staged_lsn;
            wait_until("an acceptor has the commit record", is_sent).await;
        } else {
            drop(failpoint);
            wait_until("the commit has returned", async || commit.is_finished()).await;
        }
        inject_fault().await;
    }
    paused_ids.iter().for_each(|id| cluster.resume_node(id));
    let is_acknowledged = commit.await.unwrap();
    let version = read_version(cluster, shop).await;
    cluster.stop_writer("shop").await;
    assert_eq!(read_version(cluster, shop).await, version, "{phase:?}");
    assert!(
        [old_version, old_version + 1].contains(&version),
        "{phase:?}"
    );
    (is_acknowledged, version > old_version)
}

#[tokio::test]
async fn killed_writer_leaves_all_or_nothing() {
    let (cluster, shop) = start_filled_shop().await;
    for phase in PHASES {
        let restart_writer = async || {
            cluster
                .restart_node(&cluster.get_writer_node("shop").await)
                .await
        };
        let (is_acknowledged, is_applied) =
            update_with_fault(&cluster, &shop, phase, restart_writer).await;
        assert_eq!(is_acknowledged, phase == Phase::Committed, "{phase:?}");
        assert!(
            is_applied == is_acknowledged || phase == Phase::CommitRecordSent,
            "{phase:?}"
        );
    }
}

/// Until a record follows the run, a stop must upload all of it, and its layers stay.
#[tokio::test]
async fn next_writer_discards_the_staged_records_of_a_lost_one() {
    for is_uploaded in [false, true] {
        let (cluster, shop) = start_filled_shop().await;
        let failpoint = cluster.arm_failpoint(STAGING_FAILPOINT);
        let commit = start_update(&cluster, &shop).await;
        failpoint.wait_until_reached().await;
        assert_eq!(read_version(&cluster, &shop).await, 0);
        let mut staged_lsn = 0;
        wait_until("all acceptors have the staged records", async || {
            let lsns = list_flush_lsns(&cluster).await;
            staged_lsn = lsns[0];
            lsns == [staged_lsn; 3]
        })
        .await;
        if is_uploaded {
            create_branch(&cluster, "head", json!({"name": "shop"})).await;
        }
        let node = cluster.get_writer_node("shop").await;
        cluster.restart_node(&node).await;
        drop(failpoint);
        assert!(!commit.await.unwrap());
        assert_eq!(read_version(&cluster, &shop).await, 0);
        wait_until("a record follows the run", async || {
            list_flush_lsns(&cluster).await.into_iter().max() > Some(staged_lsn)
        })
        .await;
        cluster.stop_writer("shop").await;
        assert_eq!(read_version(&cluster, &shop).await, 0);
    }
}

#[tokio::test]
async fn killed_acceptor_only_delays_the_commit() {
    let (cluster, shop) = start_filled_shop().await;
    for phase in PHASES {
        let restart_acceptor = async || cluster.restart_node("acceptor-1").await;
        let outcome = update_with_fault(&cluster, &shop, phase, restart_acceptor).await;
        assert_eq!(outcome, (true, true), "{phase:?}");
    }
}

#[tokio::test]
async fn killed_and_wiped_page_servers_only_delay_the_commit() {
    let (cluster, shop) = start_filled_shop().await;
    for phase in PHASES {
        let replace_page_servers = async || {
            for id in cluster.list_node_ids("page-server") {
                cluster.kill_node(&id).await;
                cluster.wipe_node(&id);
                cluster.start_node_with(&id, |argv| argv.push("--upload-interval-ms=50".into()));
            }
        };
        let outcome = update_with_fault(&cluster, &shop, phase, replace_page_servers).await;
        assert_eq!(outcome, (true, true), "{phase:?}");
    }
}

#[tokio::test]
async fn branches_and_a_handoff_see_no_staged_record_without_its_commit() {
    let (cluster, shop) = start_filled_shop().await;
    let failpoint = cluster.arm_failpoint(STAGING_FAILPOINT);
    let commit = start_update(&cluster, &shop).await;
    failpoint.wait_until_reached().await;
    assert_eq!(read_version(&cluster, &shop).await, 0);
    let staged_lsn = list_flush_lsns(&cluster).await.into_iter().max().unwrap();
    let head_branch = create_branch(&cluster, "head", json!({"name": "shop"})).await;
    let handoff = cluster.request_handoff("shop", json!({})).await;
    cluster.wait_for_handoff_state(&handoff, "postponed").await;
    assert_eq!(read_version(&cluster, &shop).await, 0);
    drop(failpoint);
    assert!(commit.await.unwrap());
    cluster.wait_for_handoff_state(&handoff, "completed").await;
    assert_eq!(read_version(&cluster, &shop).await, 1);

    let past_branch = create_branch(
        &cluster,
        "past",
        json!({"name": "shop", "lsn": staged_lsn - 5}),
    )
    .await;
    for branch in [head_branch, past_branch] {
        assert_eq!(read_version(&cluster, &branch).await, 0);
        assert!(start_update(&cluster, &branch).await.await.unwrap());
        cluster.stop_writer(&branch.name).await;
        assert_eq!(read_version(&cluster, &branch).await, 1);
    }
}

#[tokio::test]
async fn commit_shows_its_progress_and_can_be_cancelled() {
    let (cluster, shop) = start_filled_shop().await;
    let (client, failpoint) = (
        cluster.connect(&shop).await,
        cluster.arm_failpoint(STAGING_FAILPOINT),
    );
    client.batch_execute(UPDATE).await.unwrap();
    let show_and_cancel = async {
        failpoint.wait_until_reached().await;
        let statement = &cluster.get_database("shop").await["long_statements"][0];
        let percent = statement["commit_percent"].as_u64().unwrap();
        assert!(
            (1..50).contains(&percent) && statement["changed_bytes"].as_u64() > Some(1 << 20),
            "{statement}"
        );
        let text =
            String::from_utf8(cluster.run_cli(&["db", "show", "shop"]).await.stdout).unwrap();
        assert!(text.ends_with(&format!(" MiB  {percent}%\n")), "{text}");
        client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let (result, ()) = tokio::join!(client.batch_execute("COMMIT"), show_and_cancel);
    assert_eq!(support::get_sqlstate(&result), Some("57014"));
    assert_eq!(
        cluster.get_database("shop").await["long_statements"],
        json!([])
    );
    assert_eq!(read_version(&cluster, &shop).await, 0);
}

#[tokio::test]
async fn spilled_statement_shows_its_progress_and_can_be_cancelled() {
    let (cluster, shop) = start_filled_shop().await;
    let client = cluster.connect(&shop).await;
    let endless_insert = "INSERT INTO items (payload) SELECT randomblob(1000) \
        FROM generate_series(1, 1000000000000) AS s(i) WHERE i < 12000 OR i % 2 = 2";
    let show_and_cancel = async {
        let has_progress = async || {
            cluster.get_database("shop").await["long_statements"][0]["changed_bytes"].as_u64()
                > Some(1 << 20)
        };
        wait_until("the statement is shown", has_progress).await;
        assert_eq!(read_version(&cluster, &shop).await, 0);
        client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let (result, ()) = tokio::join!(client.batch_execute(endless_insert), show_and_cancel);
    assert_eq!(support::get_sqlstate(&result), Some("57014"));
    assert_eq!(read_version(&cluster, &shop).await, 0);
}
