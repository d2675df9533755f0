//! A rolling upgrade, a rollback and a second upgrade from the binary of the last release.

use std::num::NonZeroUsize;

use serde_json::json;
use tenure_bench::{Load, LoadOptions, Rate, Statements, Target, Workload};
use tenure_protocol::ClusterVersion;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::{expect_success, wait_for_node_list};
use crate::support::{
    LAST_RELEASE_TENURE, TENURE, TestCluster, query_integer, stop_error_free_load, wait_until,
};
use crate::upgrades::replace_process;

#[tokio::test]
async fn a_cluster_of_the_last_release_is_upgraded_under_load_without_a_client_error() {
    let arguments = ["--no-restart", "--compute", "small=2", "--gateways", "2"];
    let mut cluster = TestCluster::new(&arguments, &[]);
    cluster.install_executable(LAST_RELEASE_TENURE);
    cluster.start_again().await;
    let options = LoadOptions {
        workload: Workload::Transactions,
        statements: Statements::Named,
        key_count: Some(100),
        rate: Rate::PerSecond(100),
        session_count: 8,
        thread_count: NonZeroUsize::MIN,
        ..LoadOptions::default()
    };
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    let load = Load::start(&target, options).await.unwrap();
    let mut stopped = Ledger::create(&cluster, "stopped").await;
    stopped.stop(&cluster).await;
    let mut running = Ledger::create(&cluster, "running").await;

    let mut ids = Vec::from_iter(cluster.manifest.nodes.iter().map(|node| node.id.clone()));
    for executable in [TENURE, LAST_RELEASE_TENURE, TENURE] {
        cluster.install_executable(executable);
        // The gateways go first in an upgrade, and last in a rollback.
        ids.sort_by_key(|id| id.starts_with("gateway") != (executable == TENURE));
        for id in &ids {
            replace_process(&cluster, id, None).await;
            load.wait_for_commits(25).await.unwrap();
            running.assert_complete(&cluster).await;
        }
        running.stop(&cluster).await;
        ids.rotate_left(4);
    }

    expect_success(&cluster, &["cluster", "upgrade"]).await;
    let status = cluster.get("/v1/cluster").await.expect_status(200);
    assert_eq!(status["version"], ClusterVersion::NEWEST.0);
    for id in cluster.list_node_ids("acceptor") {
        let path = cluster.get_node(&id).data_dir.unwrap().join("node.id");
        wait_until("the directory names its node", async || path.exists()).await;
    }
    for id in &ids {
        replace_process(&cluster, id, None).await;
        load.wait_for_commits(25).await.unwrap();
    }
    stop_error_free_load(load).await;
    stopped.assert_complete(&cluster).await;
    running.assert_complete(&cluster).await;
}

#[tokio::test]
async fn handoffs_to_and_from_a_release_repeat_no_id() {
    let mut cluster = TestCluster::new(&["--no-restart", "--compute", "small=2"], &[]);
    cluster.install_executable(LAST_RELEASE_TENURE);
    cluster.start_again().await;
    let database = cluster.create_database("shop", json!({})).await;
    let mut client = cluster.connect(&database).await;
    let mut last_ids = [0; 3];
    for index in 0..last_ids.len() {
        let sql = format!("CREATE TABLE \"T{index}\" (id bigserial PRIMARY KEY)");
        client.batch_execute(&sql).await.unwrap();
    }
    // This build leaves some of the sequences unused, so their floors must pass through it or its stop.
    for (executable, table_count, has_stop) in [
        (LAST_RELEASE_TENURE, 3, false),
        (TENURE, 1, false),
        (LAST_RELEASE_TENURE, 2, false),
        (TENURE, 1, true),
        (TENURE, 3, false),
    ] {
        cluster.install_executable(executable);
        for id in cluster.list_node_ids("compute") {
            replace_process(&cluster, &id, None).await;
        }
        for index in (0..table_count).cycle().take(60) {
            client.batch_execute("BEGIN").await.unwrap();
            let sql = format!("INSERT INTO \"T{index}\" DEFAULT VALUES RETURNING id");
            let id = query_integer(&client, &sql).await.unwrap();
            assert!(
                id > last_ids[index],
                "{executable} gave {id} after {last_ids:?} for table {index}"
            );
            last_ids[index] = id;
            client.batch_execute("ROLLBACK").await.unwrap();
        }
        if has_stop {
            drop(client);
            cluster.stop_writer("shop").await;
            client = cluster.connect(&database).await;
        }
    }
}

/// Loses the catalog while only the controllers are upgraded, and expects their restore to fail.
async fn fail_restore_during_upgrade() -> (TestCluster, Ledger) {
    let arguments = [
        "--no-restart",
        "--compute",
        "small=1",
        "--page-servers",
        "1",
    ];
    let mut cluster = TestCluster::new(&arguments, &[]);
    cluster.install_executable(LAST_RELEASE_TENURE);
    cluster.start_again().await;
    crate::wait_for_disk_records(&cluster).await;
    let ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    cluster.install_executable(TENURE);
    wipe_nodes(&cluster, "controller").await;
    expect_restore_failure(&cluster, "upgrade it").await;
    (cluster, ledger)
}

#[tokio::test]
async fn restore_during_an_upgrade_succeeds_once_every_node_is_upgraded() {
    let (cluster, mut ledger) = fail_restore_during_upgrade().await;
    for node in cluster
        .manifest
        .nodes
        .iter()
        .filter(|node| node.role != "controller")
    {
        cluster.restart_node(&node.id).await;
    }
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn restore_during_an_upgrade_succeeds_with_controllers_of_the_last_release() {
    let (mut cluster, mut ledger) = fail_restore_during_upgrade().await;
    for id in ["acceptor-1", "page-server-1"] {
        cluster.restart_node(id).await;
        wait_for_node_list(&cluster, &format!("{id}: ")).await;
    }
    cluster.install_executable(LAST_RELEASE_TENURE);
    wipe_nodes(&cluster, "controller").await;
    restore_and_hold_history(&cluster, &["--acceptors", ACCEPTORS]).await;
    ledger.assert_complete(&cluster).await;
    for id in ["acceptor-1", "page-server-1"] {
        cluster.wait_for_node_state(id, "up").await;
        assert!(
            !cluster.read_log(id).contains("cannot encode"),
            "{id} sent a request of the newest cluster version"
        );
    }
}

#[tokio::test]
async fn reader_from_the_last_release_cannot_overwrite_an_exclusive_change() {
    let mut cluster = TestCluster::new(&["--no-restart", "--compute", "small=2"], &[]);
    cluster.install_executable(LAST_RELEASE_TENURE);
    cluster.start_again().await;
    let database = cluster.create_database("shop", json!({})).await;
    let (reader, other) = tokio::join!(cluster.connect(&database), cluster.connect(&database));
    for (session, sql) in [
        (&other, "CREATE TABLE item AS SELECT 1 AS price"),
        (&reader, "BEGIN ISOLATION LEVEL READ COMMITTED; TABLE item"),
        (&other, "LOCK TABLE item; UPDATE item SET price = 100"),
    ] {
        session.batch_execute(sql).await.unwrap();
    }
    cluster.install_executable(TENURE);
    for id in cluster.list_node_ids("compute") {
        replace_process(&cluster, &id, None).await;
    }
    let result = reader.batch_execute("UPDATE item SET price = 2").await;
    assert!(
        result.is_err(),
        "the update has replaced the converted price"
    );
}

#[tokio::test]
async fn cursor_from_the_last_release_continues_after_its_fetched_rows() {
    let mut cluster = TestCluster::new(&["--no-restart", "--compute", "small=2"], &[]);
    cluster.install_executable(LAST_RELEASE_TENURE);
    cluster.start_again().await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;
    for sql in [
        "CREATE TABLE item(id bigint PRIMARY KEY, tag text); INSERT INTO item VALUES (1, NULL), (2, 'a'), (3, 'b')",
        "BEGIN; DECLARE items CURSOR FOR SELECT id FROM item WHERE ROW(tag) IS DISTINCT FROM NULL ORDER BY id",
        "DECLARE tagged CURSOR FOR SELECT id FROM item WHERE ROW(tag) IS DISTINCT FROM NULL AND id > 1 ORDER BY id",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    for (sql, expected) in [("FETCH items", 1), ("FETCH tagged", 2)] {
        assert_eq!(query_integer(&client, sql).await.unwrap(), expected);
    }
    cluster.install_executable(TENURE);
    for id in cluster.list_node_ids("compute") {
        replace_process(&cluster, &id, None).await;
    }
    assert_eq!(query_integer(&client, "FETCH tagged").await.unwrap(), 3);
    assert_eq!(query_integer(&client, "FETCH items").await.unwrap(), 2);
}

#[tokio::test]
async fn import_of_a_file_that_needs_version_7_is_refused() {
    let source = TestCluster::start(&[]).await;
    let target = TestCluster::start_old_build(&[]).await;
    let function =
        "CREATE FUNCTION to_upper(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1)'";
    let scripts = [
        "CREATE TABLE t (word text CHECK (to_upper(word) = word))",
        r#"CREATE TABLE t (word text COLLATE "C" CHECK (to_upper(word) = word))"#,
        r#"CREATE VIEW v AS SELECT to_upper('a' COLLATE "C")"#,
    ];
    for (index, script) in scripts.into_iter().enumerate() {
        let name = format!("shop{index}");
        let database = source.create_database(&name, json!({})).await;
        let client = source.connect(&database).await;
        let sql = format!("{function}; {script}");
        client.batch_execute(&sql).await.unwrap();
        let path = source.get_data_path().join(&name);
        let path = path.to_str().unwrap();
        expect_success(&source, &["db", "export", &name, path]).await;
        let output = target.run_cli(&["db", "import", &name, path]).await;
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.success(), index == 0, "{script}: {stderr}");
        assert_eq!(stderr.contains("needs cluster version 7"), index > 0);
    }
}
