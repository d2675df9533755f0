//! Every version opens the data directories that released builds wrote. See `fixtures/README.md`.
//!
//! If this fails, a stored format has changed. Give the new format a version, and keep reading the old.

use std::collections::BTreeSet;
use std::fs;

use serde_json::json;
use tenure_bench::{Load, LoadOptions, Rate, Target, Workload};
use tokio_postgres::SimpleQueryMessage;

use super::*;

const KILLED_CLUSTER: &str = "23ea805/killed-cluster.tar.xz";
const RELEASES: [&str; 5] = ["23ea805", "deaca46", "48f26e56", "fdb380dc", "92af5969"];
/// The released build reported `ON DELETE RESTRICT` as a trigger's error. PostgreSQL answers this.
const CORRECTED_ANSWER: (&str, Option<&str>) =
    ("DELETE FROM products WHERE sku = 'b'", Some("23503"));

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/storage/fixtures")
        .join(name)
}

pub async fn start_from_fixture(name: &str) -> TestCluster {
    let arguments = [
        "--no-restart",
        "--compute",
        "small=3,large=2",
        NO_GRACE_PERIOD,
    ];
    TestCluster::start_from_archive(&get_fixture_path(name), &arguments).await
}

pub fn read_credentials(cluster: &TestCluster, name: &str) -> TestDatabase {
    let path = cluster.get_data_path().join("passwords").join(name);
    TestDatabase {
        name: name.into(),
        user: name.into(),
        password: fs::read_to_string(path).unwrap().trim().into(),
        uri: String::new(),
    }
}

/// Returns the answer to `sql` in the form of `all-types-answers.jsonl`, without the types.
async fn fetch_answer(client: &Client, sql: &str) -> Value {
    let messages = match client.simple_query(sql).await {
        Ok(messages) => messages,
        Err(error) => return json!({"sql": sql, "sqlstate": error.code().unwrap().code()}),
    };
    let (mut names, mut rows) = (Vec::new(), Vec::new());
    for message in &messages {
        match message {
            SimpleQueryMessage::RowDescription(columns) => {
                names.extend(columns.iter().map(|column| column.name()));
            }
            SimpleQueryMessage::Row(row) => {
                rows.push(Vec::from_iter((0..row.len()).map(|index| row.get(index))));
            }
            _ => {}
        }
    }
    json!({"sql": sql, "names": names, "rows": rows})
}

/// 0.1.0 stored 1.23456 in the `numeric(10, 2)` column, which this release rounds.
const UNROUNDED_INSERT: &str = "INSERT INTO numbers (c_smallint, c_integer, c_float4, c_scaled, c_boolean) \
    VALUES (80000, 6000000000, 0.123456789, 1.23456, 'yes') RETURNING *";

async fn assert_released_answers(cluster: &TestCluster, release: &str, name: &str) {
    let client = cluster.connect(&read_credentials(cluster, name)).await;
    let mut differences = Vec::new();
    let path = get_fixture_path(release).join("all-types-answers.jsonl");
    for line in fs::read_to_string(path).unwrap().lines() {
        let mut expected: Value = serde_json::from_str(line).unwrap();
        if expected["sql"] == UNROUNDED_INSERT {
            assert_eq!(expected["names"][14], "c_scaled");
            expected["rows"][0][14] = "1.23".into();
        }
        let sql = expected["sql"].as_str().unwrap();
        let mut actual = fetch_answer(&client, sql).await;
        if actual.get("rows").is_some() {
            // The driver shows types only for a prepared statement, where a column without a
            // declared type is `text`. The recorded types of such columns follow their values.
            actual["type_oids"] = match sql.contains("FROM untyped") || sql.starts_with("ALTER") {
                true => expected["type_oids"].clone(),
                false => {
                    let statement = client.prepare(sql).await.unwrap();
                    let columns = statement.columns().iter();
                    columns.map(|column| column.type_().oid()).collect()
                }
            };
        }
        let is_corrected = (sql, actual["sqlstate"].as_str()) == CORRECTED_ANSWER;
        if actual != expected && !is_corrected {
            differences.push(format!("expected {expected}\n  actual {actual}"));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

/// Each session numbered its commits from 1, and had at most one in flight at the kill.
async fn assert_acknowledged_commits(cluster: &TestCluster) {
    let counts = fs::read(cluster.get_data_path().join("acknowledged.json")).unwrap();
    let counts: [i64; 8] = serde_json::from_slice(&counts).unwrap();
    let client = cluster.connect(&read_credentials(cluster, "ledger")).await;
    for (index, acknowledged_count) in counts.into_iter().enumerate() {
        let sql = format!(
            "SELECT sequence::bigint FROM entries WHERE session_index = {index} ORDER BY 1"
        );
        let rows = client.query_typed(&sql, &[]).await.unwrap();
        let mut actual = Vec::from_iter(rows.iter().map(|row| row.get::<_, i64>(0)));
        actual.pop_if(|last| *last == acknowledged_count + 1);
        assert_eq!(actual, Vec::from_iter(1..=acknowledged_count));
    }
}

/// Writes to each small database of the killed cluster, and reads the row back from the store.
async fn assert_databases_writable(cluster: &TestCluster) {
    let names = ["restored", "replayed"]
        .into_iter()
        .flat_map(|prefix| ["0", "1", "2", "orphan"].map(|suffix| format!("{prefix}_{suffix}")));
    for name in names.chain(["ledger", "ledger_branch", "postponed"].map(String::from)) {
        let database = read_credentials(cluster, &name);
        let insert = "INSERT INTO entries VALUES (-1, 1)";
        (cluster.connect(&database).await.batch_execute(insert).await).unwrap();
        stop_database(cluster, &name).await;
        let count = "SELECT count(*) FROM entries WHERE session_index = -1";
        let row_count = query_integer(&cluster.connect(&database).await, count).await;
        assert_eq!(row_count.unwrap(), 1, "{name}");
    }
}

#[tokio::test]
async fn a_released_schema_gives_the_released_answers() {
    for release in RELEASES {
        let cluster = start_from_fixture(&format!("{release}/killed-cluster.tar.xz")).await;
        assert_released_answers(&cluster, release, "all_types").await;
        assert_released_answers(&cluster, release, "all_types_branch").await;
    }
}

#[tokio::test]
async fn a_cluster_that_was_killed_before_its_upgrade_runs_the_main_job() {
    for release in RELEASES {
        let cluster = start_from_fixture(&format!("{release}/killed-cluster.tar.xz")).await;
        assert_acknowledged_commits(&cluster).await;
        let options = LoadOptions {
            workload: Workload::ListAppend,
            rate: Rate::PerSecond(200),
            session_count: 12,
            ..LoadOptions::default()
        };
        let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
        let load = Load::start(&target, options).await.unwrap();
        let name = load.get_databases().remove(0).name;
        let ledger = cluster.connect(&read_credentials(&cluster, "ledger")).await;
        for _ in 0..5 {
            load.wait_for_commits(20).await.unwrap();
            let insert = ledger.batch_execute("INSERT INTO entries VALUES (-2, 1)");
            let handoffs = [name.as_str(), "ledger"].map(|name| cluster.move_writer(name));
            let (result, _) = tokio::join!(insert, futures::future::join_all(handoffs));
            result.unwrap();
        }
        let writer = cluster.get_database("ledger").await["node"].clone();
        drop(ledger);
        cluster.restart_node(writer.as_str().unwrap()).await;
        load.wait_for_commits(50).await.unwrap();
        let verdict = load.stop().await.unwrap().verdict;
        assert!(verdict.is_valid(), "{verdict}");

        assert_databases_writable(&cluster).await;
        assert_acknowledged_commits(&cluster).await;
        let ledger = cluster.connect(&read_credentials(&cluster, "ledger")).await;
        let count = "SELECT count(*) FROM entries WHERE session_index = -2";
        assert_eq!(query_integer(&ledger, count).await.unwrap(), 5);
    }
}

async fn run_restore(cluster: &TestCluster) -> std::process::Output {
    wait_until("a page server has called the controllers", async || {
        let response = cluster.get("/v1/nodes").await.expect_status(200);
        let mut nodes = response["nodes"].as_array().unwrap().iter();
        nodes.any(|node| node["role"] == "page-server")
    })
    .await;
    let path = cluster.get_data_path().join("catalog.backup");
    let acceptors = cluster.list_node_ids("acceptor").join(",");
    let arguments = [
        "catalog",
        "restore",
        path.to_str().unwrap(),
        "--acceptors",
        &acceptors,
        "--ignore-backup-nodes",
    ];
    cluster.run_cli(&arguments).await
}

async fn restore_released_backup(cluster: &TestCluster) {
    let output = run_restore(cluster).await;
    assert!(output.status.success(), "{}", get_stderr(&output));
}

#[tokio::test]
async fn a_released_backup_restores_with_the_commits_that_followed_it() {
    for release in RELEASES {
        let cluster = start_from_fixture(&format!("{release}/killed-cluster.tar.xz")).await;
        let controllers = cluster.list_node_ids("controller");
        for id in &controllers {
            cluster.kill_node(id).await;
            cluster.wipe_node(id);
        }
        controllers.iter().for_each(|id| cluster.start_node(id));
        // The backup has other ports than this cluster, and a restart makes a node report its own.
        for node in (cluster.manifest.nodes.iter()).filter(|node| node.role != "controller") {
            cluster.restart_node(&node.id).await;
        }
        restore_released_backup(&cluster).await;
        assert_acknowledged_commits(&cluster).await;
        assert_databases_writable(&cluster).await;
    }
}

/// Stops every node, and gives the cluster the disks of one fixture and the store of another.
async fn replace_data(cluster: &TestCluster, nodes_fixture: &str, store_fixture: &str) {
    for node in &cluster.manifest.nodes {
        cluster.kill_node(&node.id).await;
    }
    for (fixture, member) in [(nodes_fixture, "nodes"), (store_fixture, "object-store")] {
        fs::remove_dir_all(cluster.get_data_path().join(member)).unwrap();
        cluster.extract_archive(&get_fixture_path(fixture), &[member]);
    }
}

#[tokio::test]
async fn a_released_store_is_adopted_by_its_own_catalog_or_backup_only() {
    let cluster = start_from_fixture(KILLED_CLUSTER).await;
    let start_nodes =
        || (cluster.manifest.nodes.iter()).for_each(|node| cluster.start_node(&node.id));
    let owner_path = get_store_path(&cluster).join("owner");
    assert!(owner_path.exists());

    replace_data(&cluster, KILLED_CLUSTER, "version-1.tar.xz").await;
    start_nodes();
    wait_until("the page servers refuse the store", async || {
        let nodes = cluster.get("/v1/nodes").await.expect_status(200);
        nodes.to_string().matches("correct --object-store").count() == 2
    })
    .await;
    assert!(!owner_path.exists());

    replace_data(&cluster, KILLED_CLUSTER, KILLED_CLUSTER).await;
    (cluster.list_node_ids("controller").iter()).for_each(|id| cluster.wipe_node(id));
    start_nodes();
    restore_released_backup(&cluster).await;
    assert_acknowledged_commits(&cluster).await;
}

/// No check tells the store from that of an identical cluster, or from one that 0.1.0 uses on another machine.
#[tokio::test]
async fn a_store_without_an_owner_is_unchanged_until_the_operator_adopts_it() {
    const FLAG: &str = "--adopt-store";
    let cluster = start_from_fixture(KILLED_CLUSTER).await;
    let list_objects = || {
        let mut find = std::process::Command::new("find");
        find.arg(get_store_path(&cluster));
        let output = find
            .args(["-type", "f", "-not", "-name", "reserve"])
            .output();
        let paths = String::from_utf8(output.unwrap().stdout).unwrap();
        BTreeSet::from_iter(paths.lines().map(String::from))
    };
    for is_restore in [false, true] {
        replace_data(&cluster, KILLED_CLUSTER, KILLED_CLUSTER).await;
        let original_objects = list_objects();
        for node in &cluster.manifest.nodes {
            if is_restore && node.role == "controller" {
                cluster.wipe_node(&node.id);
            }
            cluster.start_node_with(&node.id, |argv| argv.retain(|it| it != FLAG));
        }
        if is_restore {
            let error = get_stderr(&run_restore(&cluster).await);
            assert!(error.contains(FLAG), "{error}");
        } else {
            wait_until("the page servers refuse the store", async || {
                let nodes = cluster.get("/v1/nodes").await.expect_status(200);
                nodes.to_string().matches(FLAG).count() == 2
            })
            .await;
        }
        assert_eq!(list_objects(), original_objects);
        for id in cluster.list_node_ids("page-server") {
            cluster.restart_node(&id).await;
        }
        if is_restore {
            restore_released_backup(&cluster).await;
        }
        assert_acknowledged_commits(&cluster).await;
    }
}

#[tokio::test]
async fn a_data_directory_of_version_1_opens_whole() {
    let cluster = start_from_fixture("version-1.tar.xz").await;
    for (name, expected) in [("shop", 70), ("orphan", 70), ("child", 15)] {
        let database = read_credentials(&cluster, name);
        let client = cluster.connect(&database).await;
        assert_eq!(count_items(&client).await, expected, "{name}");
        insert_items(&client, 1).await;
        drop(client);
        stop_database(&cluster, name).await;
        assert_eq!(
            count_stored_items(&cluster, &database).await,
            expected + 1,
            "{name}"
        );
    }
    let early = create_branch(&cluster, "early", json!({"name": "shop", "lsn": 3})).await;
    assert_eq!(count_stored_items(&cluster, &early).await, 2);
    for name in ["shop", "orphan", "child", "early"] {
        delete_database(&cluster, name).await;
    }
    wait_for_empty_store(&cluster).await;
}
