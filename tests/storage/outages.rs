//! Page servers and their disks are disposable, and an outage of storage only slows writers down.

use std::fs;
use std::time::Duration;

use serde_json::json;
use tenure_bench::{Load, LoadOptions, Rate, Target};

use super::*;

const PAGE_SERVERS: [&str; 2] = ["page-server-1", "page-server-2"];

/// Starts a page server again, with `flags` added to its command line.
/// Returns once the new process has registered. Before that, a wake can give it its predecessor's
/// generation, under which it uploads but may not trim.
async fn restart_with_flags(cluster: &TestCluster, id: &str, flags: &[&str]) {
    cluster.kill_node(id).await;
    let count_registrations = || {
        cluster
            .read_log(id)
            .matches("registered incarnation")
            .count()
    };
    let previous_count = count_registrations();
    cluster.start_node_with(id, |argv| {
        argv.extend(flags.iter().map(ToString::to_string))
    });
    let is_registered = async || count_registrations() > previous_count;
    wait_until(&format!("{id} has registered"), is_registered).await;
}

async fn get_trim_lsn(cluster: &TestCluster, name: &str) -> u64 {
    let log = cluster
        .get(&format!("/v1/databases/{name}/log"))
        .await
        .expect_status(200);
    let acceptors = log["acceptors"].as_array().unwrap().iter();
    acceptors
        .filter_map(|acceptor| acceptor["trim_lsn"].as_u64())
        .max()
        .unwrap_or(0)
}

#[tokio::test]
async fn wiping_every_page_server_under_load_loses_nothing() {
    let cluster = TestCluster::start(&["--compute", "small=2", "--no-restart"]).await;
    let options = LoadOptions {
        rate: Rate::PerSecond(400),
        session_count: 8,
        database_count: 2,
        key_count: Some(5000),
        ..LoadOptions::default()
    };
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    let load = Load::start(&target, options).await.unwrap();
    let name = &load.get_databases()[0].name;
    let path = format!("/v1/databases/{name}");
    cluster
        .patch(&path, json!({"retention_ms": 2000}))
        .await
        .expect_status(200);
    for _ in 0..3 {
        for id in PAGE_SERVERS {
            cluster.kill_node(id).await;
            cluster.wipe_node(id);
        }
        load.wait_for_commits(100).await.unwrap();
        let commit_lsn = get_commit_lsn(&cluster, name).await;
        for id in PAGE_SERVERS {
            let flags = ["--upload-interval-ms", "100"].map(String::from);
            cluster.start_node_with(id, |argv| argv.extend(flags));
        }
        // From then on, only the object store has the records of the outage.
        let is_trimmed = async || get_trim_lsn(&cluster, name).await >= commit_lsn;
        wait_until("the acceptors have trimmed", is_trimmed).await;
    }
    // The new writers have empty caches, so the final read uses the page servers.
    for id in cluster.list_node_ids("compute") {
        cluster.restart_node(&id).await;
    }
    load.wait_for_commits(100).await.unwrap();
    let result = load.stop().await.unwrap();
    assert!(result.verdict.is_valid(), "{}", result.verdict);
}

#[tokio::test]
async fn a_corrupt_cache_is_repaired_and_a_corrupt_object_is_never_served() {
    let (cluster, shop, client) =
        start_shop(&["--no-restart", "--page-servers", "1"], json!({})).await;
    insert_items(&client, 2000).await;
    drop(client);
    stop_database(&cluster, "shop").await;
    restart_with_flags(&cluster, PAGE_SERVERS[0], &["--block-cache-mib", "0"]).await;
    let invert_bytes = |path: &Path| {
        let mut contents = fs::read(path).unwrap();
        contents
            .iter_mut()
            .step_by(1024)
            .for_each(|byte| *byte = !*byte);
        fs::write(path, contents).unwrap();
    };
    let directory = get_object_directory_when_up(&cluster).await.join("layers");
    let layers: Vec<_> = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    let cache_directory = cluster.get_node(PAGE_SERVERS[0]).data_dir.unwrap();
    assert_eq!(count_stored_items(&cluster, &shop).await, 2000);
    assert!(measure_directory(&cache_directory) > 1_000_000);

    invert_bytes(&cache_directory.join("block-cache"));
    let size = measure_directory(&cache_directory);
    assert_eq!(count_stored_items(&cluster, &shop).await, 2000);
    assert!(
        measure_directory(&cache_directory) > size,
        "no block was cached again"
    );

    layers.iter().for_each(|path| invert_bytes(path));
    invert_bytes(&cache_directory.join("block-cache"));
    let export_path = cluster.get_data_path().join("shop.db");
    let output = cluster
        .run_cli(&["db", "export", "shop", export_path.to_str().unwrap()])
        .await;
    assert_refusal(&output, "is corrupt");
    assert!(!export_path.exists());
    layers.iter().for_each(|path| invert_bytes(path));
    assert_eq!(count_stored_items(&cluster, &shop).await, 2000);
}

async fn get_object_directory_when_up(cluster: &TestCluster) -> PathBuf {
    let is_readable = async || cluster.get("/v1/databases/shop/snapshot").await.status == 200;
    wait_until("the page server answers", is_readable).await;
    get_object_directory(cluster, "shop").await
}

/// Commits 1 MB at a time until one commit does not return within a second, and returns how many did.
/// Each commit lengthens the pause before the next one, so a slow machine only ends it earlier.
async fn write_until_paced(client: &Client, max_commit_count: u32) -> u32 {
    let sql = "UPDATE items SET payload = randomblob(1000)";
    for commit_count in 0..max_commit_count {
        let commit = tokio::time::timeout(Duration::from_millis(900), client.batch_execute(sql));
        match commit.await {
            Ok(result) => result.unwrap(),
            Err(_) => return commit_count,
        }
    }
    panic!("{max_commit_count} MB were committed, and the writer is not paced");
}

#[tokio::test]
async fn a_writer_slows_down_while_every_page_server_is_down() {
    let (cluster, shop, client) = start_shop(&["--no-restart"], json!({})).await;
    insert_items(&client, 1000).await;
    for id in PAGE_SERVERS {
        cluster.kill_node(id).await;
    }
    write_until_paced(&client, 1000).await;
    PAGE_SERVERS.iter().for_each(|id| cluster.start_node(id));
    insert_items(&client, 1).await;
    drop(client);
    stop_database(&cluster, "shop").await;
    assert_eq!(count_stored_items(&cluster, &shop).await, 1001);
}

#[tokio::test]
async fn a_writer_slows_down_while_the_object_store_fails() {
    let (cluster, shop, client) = start_shop(&["--no-restart"], json!({})).await;
    for id in PAGE_SERVERS {
        restart_with_flags(&cluster, id, &["--memory-limit-mib", "32"]).await;
    }
    insert_items(&client, 1000).await;
    // A file in place of the store's directory fails every operation.
    let (store_path, moved_path) = (
        get_store_path(&cluster),
        cluster.get_data_path().join("moved"),
    );
    get_object_directory_when_up(&cluster).await;
    fs::rename(&store_path, &moved_path).unwrap();
    fs::write(&store_path, "").unwrap();
    write_until_paced(&client, 1000).await;
    assert_eq!(get_trim_lsn(&cluster, "shop").await, 0);

    fs::remove_file(&store_path).unwrap();
    fs::rename(&moved_path, &store_path).unwrap();
    insert_items(&client, 1).await;
    drop(client);
    stop_database(&cluster, "shop").await;
    assert_eq!(count_stored_items(&cluster, &shop).await, 1001);
}

async fn count_databases(cluster: &TestCluster, id: &str) -> u64 {
    let response = cluster.get("/v1/nodes").await.expect_status(200);
    let mut nodes = response["nodes"].as_array().unwrap().iter();
    let node = nodes.find(|node| node["id"] == id).unwrap();
    node["database_count"].as_u64().unwrap()
}

#[tokio::test]
async fn databases_rebalance_when_a_page_server_leaves_and_joins() {
    const JOINING: &str = "page-server-3";
    let arguments = [
        "--compute",
        "small=2",
        "--page-servers",
        "3",
        "--no-restart",
    ];
    let cluster = TestCluster::start(&arguments).await;
    let mut databases = Vec::new();
    for index in 0..20 {
        let database = cluster
            .create_database(&format!("shop{index}"), json!({}))
            .await;
        let client = cluster.connect(&database).await;
        let schema = "CREATE TABLE items (id INTEGER PRIMARY KEY, payload BLOB)";
        client.batch_execute(schema).await.unwrap();
        databases.push((database, client));
    }
    let (stopped, _) = databases.pop().unwrap();
    stop_database(&cluster, &stopped.name).await;
    let insert_everywhere = async || {
        for (_, client) in &databases {
            insert_items(client, 5).await;
        }
    };

    insert_everywhere().await;
    cluster.kill_node(JOINING).await;
    cluster.wipe_node(JOINING);
    wait_until("its databases have left", async || {
        count_databases(&cluster, JOINING).await == 0
    })
    .await;
    insert_everywhere().await;
    cluster.start_node(JOINING);
    // An even share is 14 of the 42 replicas.
    wait_until("it has a share again", async || {
        count_databases(&cluster, JOINING).await >= 6
    })
    .await;
    insert_everywhere().await;
    assert!(count_databases(&cluster, JOINING).await <= 14);
    for (database, client) in databases {
        drop(client);
        stop_database(&cluster, &database.name).await;
        assert_eq!(count_stored_items(&cluster, &database).await, 15);
    }
    assert_eq!(count_stored_items(&cluster, &stopped).await, 0);
}

#[tokio::test]
async fn reads_and_feeds_that_keep_failing_post_notices_until_they_succeed() {
    let (cluster, shop, client) = start_shop(&["--no-restart"], json!({})).await;
    let wait_for_notice = async |text: &str, is_expected| {
        wait_until(
            &format!("the notice {text:?} is {is_expected}"),
            async || {
                let nodes = cluster.get("/v1/nodes").await.expect_status(200);
                nodes.to_string().contains(text) == is_expected
            },
        )
        .await;
    };
    // A branch causes an upload, whose trim goes to every acceptor.
    cluster.kill_node("acceptor-1").await;
    create_branch(&cluster, "child", json!({"name": "shop"})).await;
    wait_for_notice("cannot reach an acceptor: acceptor-1", true).await;
    cluster.start_node("acceptor-1");
    wait_for_notice("cannot reach an acceptor", false).await;

    drop(client);
    stop_database(&cluster, "shop").await;
    let directory = get_object_directory(&cluster, "shop").await;
    let (path, moved_path) = (directory.join("indexes"), directory.join("moved"));
    std::fs::rename(&path, &moved_path).unwrap();
    for id in cluster.list_node_ids("page-server") {
        cluster.restart_node(&id).await;
    }
    let restore_index = async {
        wait_for_notice("cannot read pages: database", true).await;
        std::fs::rename(&moved_path, &path).unwrap();
    };
    // The wake is refused if the index returns after its deadline.
    drop(tokio::join!(cluster.try_connect(&shop, 0), restore_index));
    wait_for_notice("cannot ", false).await;
    assert_eq!(count_stored_items(&cluster, &shop).await, 0);
}

#[tokio::test]
async fn a_quiet_commit_is_uploaded_although_the_first_polls_are_lost() {
    let arguments = ["--compute", "small=1", "--no-restart"];
    let cluster = TestCluster::start(&arguments).await;
    for id in PAGE_SERVERS {
        let flags = ["--upload-interval-ms=20", "--idle-timeout-ms=300"];
        restart_with_flags(&cluster, id, &flags).await;
    }
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;
    let create_table = async |name: &str| {
        let sql = format!("CREATE TABLE \"{name}\" (id INTEGER)");
        client.batch_execute(&sql).await.unwrap();
    };
    let is_uploaded =
        async || get_trim_lsn(&cluster, "shop").await >= get_commit_lsn(&cluster, "shop").await;
    create_table("first").await;
    wait_until("the first commit is uploaded", is_uploaded).await;
    // One of them is the uploader.
    for id in PAGE_SERVERS {
        // It unloads the database meanwhile.
        tokio::time::sleep(Duration::from_secs(1)).await;
        let path = cluster.get_data_path().join(format!("before-poll-of-{id}"));
        fs::write(&path, "").unwrap();
        create_table(id).await;
        // No poll that reaches the failpoint is ever released.
        for _ in 0..100 {
            fs::write(&path, "").unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        wait_until("the quiet commit is uploaded", is_uploaded).await;
    }
}

#[tokio::test]
async fn a_database_whose_writer_cannot_start_can_be_stopped() {
    assert_eq!(stop_damaged_database(&["layers"]).await, [200, 200]);
}

#[tokio::test]
async fn a_database_with_a_damaged_index_can_be_stopped() {
    let statuses = stop_damaged_database(&["layers", "indexes"]).await;
    assert_eq!(statuses, [200, 200]);
}

/// Damages each object under `directory_names`, fails the writer over, and returns the HTTP statuses
/// of a stop and a suspension. Asserts that no row is missing once the objects are repaired.
async fn stop_damaged_database(directory_names: &[&str]) -> [u16; 2] {
    let (cluster, shop, client) = start_shop(&["--no-restart"], json!({})).await;
    let directory = get_object_directory(&cluster, "shop").await;
    for id in PAGE_SERVERS {
        restart_with_flags(&cluster, id, &["--upload-interval-ms=20"]).await;
    }
    // A trim that a restart has interrupted is repeated only by the next upload.
    let row_count = std::cell::Cell::new(0);
    let commit_lsn = get_commit_lsn(&cluster, "shop").await;
    wait_until("the log is uploaded", async || {
        insert_items(&client, 1).await;
        row_count.update(|count| count + 1);
        get_trim_lsn(&cluster, "shop").await >= commit_lsn
    })
    .await;
    for id in PAGE_SERVERS {
        cluster.kill_node(id).await;
    }
    let mut objects = Vec::new();
    let list_entries = |name| fs::read_dir(directory.join(name)).unwrap();
    for entry in directory_names.iter().flat_map(list_entries) {
        let path = entry.unwrap().path();
        objects.push((path.clone(), fs::read(&path).unwrap()));
        fs::write(path, "damaged").unwrap();
    }
    for id in PAGE_SERVERS {
        cluster.start_node(id);
    }
    let node = cluster.get_writer_node("shop").await;
    cluster.kill_node(&node).await;
    cluster.wait_for_node_state(&node, "down").await;
    let send_request = async |action: &str| {
        let path = format!("/v1/databases/shop/{action}");
        cluster.post(&path, json!({})).await
    };
    let is_stopped = async || cluster.get_database("shop").await["state"] == "stopped";
    send_request("stop").await.expect_status(409);
    drop(client);
    let stop_status = send_request("stop").await.status;
    assert_eq!(is_stopped().await, stop_status == 200);
    cluster.start_node(&node);
    if let Some(node) = cluster.get_database("shop").await["node"].as_str() {
        cluster.kill_node(node).await;
        let has_failed_over = async || cluster.get_database("shop").await["node"] != node;
        wait_until("the stopped writer has failed over", has_failed_over).await;
        assert!(is_stopped().await);
    }
    let suspension_status = send_request("suspend").await.status;

    for (path, contents) in objects {
        fs::write(path, contents).unwrap();
    }
    send_request("resume").await.expect_status(200);
    wait_until("the database has stopped", is_stopped).await;
    let is_sealed = async || cluster.get_database("shop").await["node"].is_null();
    wait_until("the log is sealed", is_sealed).await;
    assert_eq!(count_stored_items(&cluster, &shop).await, row_count.get());
    [stop_status, suspension_status]
}
