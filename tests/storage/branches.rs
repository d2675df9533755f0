//! A branch holds exactly one state of its ancestor, shares its pages, and is independent of it.

use std::time::{Duration, SystemTime};

use reqwest::Method;
use rustix::process::Signal;
use serde_json::json;

use super::*;

#[tokio::test]
async fn a_branch_holds_the_state_at_an_lsn_a_time_or_the_head() {
    let (cluster, shop, client) = start_shop(&[], json!({})).await;
    insert_items(&client, 2000).await;
    let lsn = get_commit_lsn(&cluster, "shop").await.to_string();
    insert_items(&client, 1).await;
    let time = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
    insert_items(&client, 1).await;

    let at_lsn = create_with_cli(&cluster, &["branch", "shop", "at-lsn", "--lsn", &lsn]).await;
    let at_time = create_with_cli(&cluster, &["branch", "shop", "at-time", "--at", &time]).await;
    let at_head = create_with_cli(&cluster, &["branch", "shop", "at-head"]).await;
    assert!(measure_directory(&get_object_directory(&cluster, "at-head").await) < 1000);
    insert_items(&client, 10).await;
    drop(client);
    stop_database(&cluster, "shop").await;
    let of_stopped = create_branch(&cluster, "of-stopped", json!({"name": "shop"})).await;
    assert_eq!(cluster.get_database("shop").await["state"], "stopped");

    insert_items(&cluster.connect(&at_lsn).await, 100).await;
    let nested = create_branch(&cluster, "nested", json!({"name": "at-lsn"})).await;
    let empty = create_branch(&cluster, "empty", json!({"name": "shop", "lsn": 0})).await;
    for (database, expected) in [
        (&at_lsn, 2100),
        (&nested, 2100),
        (&at_time, 2001),
        (&at_head, 2002),
        (&of_stopped, 2012),
        (&shop, 2012),
    ] {
        assert_eq!(
            count_stored_items(&cluster, database).await,
            expected,
            "{}",
            database.name
        );
    }
    let client = cluster.connect(&empty).await;
    let table_count = query_integer(&client, "SELECT count(*) FROM sqlite_schema").await;
    assert_eq!(table_count.unwrap(), 0);
}

#[tokio::test]
async fn a_branch_at_the_head_has_every_acknowledged_commit_while_the_writer_moves() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    let acknowledged_count = std::cell::Cell::new(0);
    let write_items = async {
        loop {
            insert_items(&client, 1).await;
            acknowledged_count.update(|count| count + 1);
        }
    };
    let create_branches = async {
        for index in 0..8 {
            let handoff = cluster.request_handoff("shop", json!({})).await;
            let min_count = acknowledged_count.get();
            let branch =
                create_branch(&cluster, &format!("b{index}"), json!({"name": "shop"})).await;
            let expected = min_count..=acknowledged_count.get() + 1;
            let actual = count_stored_items(&cluster, &branch).await;
            assert!(
                expected.contains(&actual),
                "{actual} is outside {expected:?}"
            );
            cluster.wait_for_handoff_state(&handoff, "completed").await;
        }
    };
    tokio::select! {
        () = write_items => {}
        () = create_branches => {}
    }
}

#[tokio::test]
async fn an_invalid_position_is_refused() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    insert_items(&client, 1).await;
    for (arguments, expected) in [
        (&["shop", "new", "--lsn", "1000"][..], "log ends at"),
        (
            &["shop", "new", "--at", "25h"],
            "before the retention period",
        ),
        (
            &["shop", "new", "--at", "1h"],
            "before the database's oldest retained commit",
        ),
        (
            &["shop", "new", "--at", "2999-01-01T00:00:00Z"],
            "in the future",
        ),
        (&["shop", "new", "--at", "2027-01-01 00:00"], "UTC offset"),
        (
            &["shop", "new", "--at", "1s", "--lsn", "1"],
            "cannot be used with",
        ),
        (&["missing", "new"], "\"missing\" does not exist"),
        (&["shop", "demo"], "already exists"),
    ] {
        assert_refusal(
            &cluster
                .run_cli(&[&["db", "branch"], arguments].concat())
                .await,
            expected,
        );
    }
    cluster.get("/v1/databases/new").await.expect_status(404);
}

#[tokio::test]
async fn pins_outlast_the_ancestor_and_end_with_the_last_branch() {
    let (mut cluster, _, client) = start_shop(&[], json!({})).await;
    insert_items(&client, 500).await;
    create_branch(&cluster, "child", json!({"name": "shop"})).await;
    let grandchild = create_branch(&cluster, "grandchild", json!({"name": "child"})).await;
    drop(client);
    let ancestor_directory = get_object_directory(&cluster, "shop").await;
    let child_directory = get_object_directory(&cluster, "child").await;
    delete_database(&cluster, "shop").await;
    delete_database(&cluster, "child").await;
    wait_until("both deletions have run", async || {
        !ancestor_directory.join("indexes").exists() && !child_directory.exists()
    })
    .await;

    cluster.stop(Signal::KILL).await;
    cluster.start_again().await;
    assert_eq!(count_stored_items(&cluster, &grandchild).await, 500);
    delete_database(&cluster, "grandchild").await;
    wait_for_empty_store(&cluster).await;
}

#[tokio::test]
async fn a_branch_that_has_merged_its_ancestors_layers_releases_them() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    insert_items(&client, 100).await;
    let request = json!({"ancestor": {"name": "shop"}, "retention_ms": 1000});
    let child = cluster.create_database("child", request).await;
    drop(client);
    let ancestor_directory = get_object_directory(&cluster, "shop").await;
    delete_database(&cluster, "shop").await;
    // Each stop uploads one layer, and four layers are merged.
    for _ in 0..4 {
        insert_items(&cluster.connect(&child).await, 100).await;
        stop_database(&cluster, "child").await;
    }
    wait_until("the ancestor's objects are gone", async || {
        !ancestor_directory.exists()
    })
    .await;
    assert_eq!(count_stored_items(&cluster, &child).await, 500);
}

/// Sends the call for the branch `child` of `shop`, and runs `inject_fault` at `failpoint`. Returns
/// the call's status, or `None` if it got no answer.
async fn interrupt_branch(
    cluster: &TestCluster,
    failpoint: &str,
    inject_fault: impl AsyncFnOnce(),
) -> Option<u16> {
    let armed_path = cluster.get_data_path().join(failpoint);
    let reached_path = armed_path.with_extension("reached");
    std::fs::write(armed_path, "").unwrap();
    let request = json!({"name": "child", "ancestor": {"name": "shop"}});
    let call = cluster.call_controller(0, Method::POST, "/v1/databases", Some(&request));
    let interrupt = async {
        wait_until("the failpoint is reached", async || reached_path.exists()).await;
        inject_fault().await;
        std::fs::remove_file(&reached_path).unwrap();
    };
    let (response, ()) = tokio::join!(call, interrupt);
    response.ok().map(|response| response.status)
}

#[tokio::test]
async fn a_crash_of_the_controllers_at_any_step_leaves_nothing() {
    let (cluster, _, client) = start_shop(&["--no-restart"], json!({})).await;
    insert_items(&client, 10).await;
    drop(client);
    for failpoint in ["branch-pending", "branch-indexed"] {
        stop_database(&cluster, "shop").await;
        let restart_controllers = async || {
            let ids = cluster.list_node_ids("controller");
            futures::future::join_all(ids.iter().map(|id| cluster.restart_node(id))).await;
        };
        assert_ne!(
            interrupt_branch(&cluster, failpoint, restart_controllers).await,
            Some(201)
        );
        cluster.get("/v1/databases/child").await.expect_status(404);
    }
    assert_eq!(count_stored_databases(&cluster), 2);
    let child = create_branch(&cluster, "child", json!({"name": "shop"})).await;
    assert_eq!(count_stored_items(&cluster, &child).await, 10);
    delete_database(&cluster, "child").await;
    delete_database(&cluster, "shop").await;
    wait_for_empty_store(&cluster).await;
}

#[tokio::test]
async fn the_state_of_a_pending_branch_does_not_expire() {
    let (cluster, shop, client) = start_shop(&[], json!({"retention_ms": 1000})).await;
    insert_items(&client, 10).await;
    drop(client);
    let supersede_state = async || {
        insert_items(&cluster.connect(&shop).await, 1).await;
        stop_database(&cluster, "shop").await;
        // The retention period and two collection intervals.
        tokio::time::sleep(Duration::from_secs(3)).await;
    };
    let status = interrupt_branch(&cluster, "branch-pending", supersede_state).await;
    assert_eq!(status, Some(201));
    assert_eq!(
        get_commit_lsn(&cluster, "child").await + 1,
        get_commit_lsn(&cluster, "shop").await
    );
}

#[tokio::test]
async fn a_branch_outlasts_a_paused_page_server() {
    let (cluster, _, client) = start_shop(&[], json!({"retention_ms": 1000})).await;
    for (item_count, id) in (1..).zip(cluster.list_node_ids("page-server")) {
        insert_items(&client, 1).await;
        cluster.pause_node(&id);
        let child = create_branch(
            &cluster,
            &format!("child_{item_count}"),
            json!({"name": "shop"}),
        )
        .await;
        cluster.resume_node(&id);
        assert_eq!(count_stored_items(&cluster, &child).await, item_count);
    }
}

#[tokio::test]
async fn a_pending_branch_fails_if_its_ancestor_is_deleted() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    drop(client);
    let delete_ancestor = async || delete_database(&cluster, "shop").await;
    assert_eq!(
        interrupt_branch(&cluster, "branch-indexed", delete_ancestor).await,
        Some(404)
    );
    cluster.get("/v1/databases/child").await.expect_status(404);
    wait_for_empty_store(&cluster).await;
}

#[tokio::test]
async fn a_pending_branch_survives_its_ancestors_garbage_collection() {
    let (cluster, shop, client) = start_shop(&[], json!({"retention_ms": 1000})).await;
    insert_items(&client, 10).await;
    let snapshot_path = format!(
        "/v1/databases/shop/snapshot?lsn={}",
        get_commit_lsn(&cluster, "shop").await
    );
    drop(client);
    stop_database(&cluster, "shop").await;
    let run_collections = async || {
        for _ in 0..4 {
            insert_items(&cluster.connect(&shop).await, 10).await;
            stop_database(&cluster, "shop").await;
        }
        // Only a collection replaces the index of a stopped database.
        let directory = get_object_directory(&cluster, "shop").await.join("indexes");
        for _ in 0..2 {
            let entry = std::fs::read_dir(&directory).unwrap().next().unwrap();
            let path = entry.unwrap().path();
            wait_until("a collection has run", async || !path.exists()).await;
        }
    };
    assert_eq!(
        interrupt_branch(&cluster, "branch-indexed", run_collections).await,
        Some(201)
    );
    let has_expired = async || cluster.get(&snapshot_path).await.status == 410;
    wait_until("the branch's LSN has expired in its ancestor", has_expired).await;
    let response = cluster
        .post("/v1/databases/child/password", json!({}))
        .await;
    let child = serde_json::from_value(response.expect_status(200)).unwrap();
    assert_eq!(count_stored_items(&cluster, &child).await, 10);
}

#[tokio::test]
async fn a_branch_has_the_settings_of_its_ancestor_unless_it_names_its_own() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let settings = json!({
        "size": "medium", "idle_timeout_ms": 1234, "session_state": "migrate", "autoscale": false,
        "max_sessions": 7, "concurrency_control": "lock", "retention_ms": 5_000_000,
    });
    let overrides = json!({
        "size": "small", "idle_timeout_ms": 99, "session_state": "pin", "autoscale": true,
        "max_sessions": 8, "concurrency_control": "hybrid", "retention_ms": 6_000_000,
    });
    cluster.create_database("shop", settings.clone()).await;
    for (name, mut request, expected) in [
        ("inheriting", json!({}), &settings),
        ("overriding", overrides.clone(), &overrides),
    ] {
        request["ancestor"] = json!({"name": "shop"});
        cluster.create_database(name, request).await;
        let branch = cluster.get_database(name).await;
        for (field, value) in expected.as_object().unwrap() {
            assert_eq!(branch[field], *value, "{field} of {name}");
        }
    }

    cluster.create_database("plain", json!({})).await;
    create_branch(&cluster, "following", json!({"name": "plain"})).await;
    let request = json!({"default_session_state": "migrate"});
    cluster
        .patch("/v1/cluster", request)
        .await
        .expect_status(200);
    assert_eq!(
        cluster.get_database("following").await["session_state"],
        "migrate"
    );
}

#[tokio::test]
async fn a_postponed_handoff_whose_candidate_has_a_term_permits_a_branch() {
    let cluster = TestCluster::start(&["--compute", "small=2"]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;
    let schema = "CREATE TABLE items (id INTEGER PRIMARY KEY, payload BLOB)";
    client.batch_execute(schema).await.unwrap();

    let armed_path = cluster.get_data_path().join("after-handoff-term");
    let reached_path = armed_path.with_extension("reached");
    std::fs::write(armed_path, "").unwrap();
    let handoff = cluster.request_handoff("shop", json!({})).await;
    wait_until("the candidate has a term", async || reached_path.exists()).await;
    client
        .batch_execute("CREATE TEMP TABLE scratch (id INTEGER)")
        .await
        .unwrap();
    std::fs::remove_file(reached_path).unwrap();
    cluster.wait_for_handoff_state(&handoff, "postponed").await;

    insert_items(&client, 3).await;
    let branch = create_branch(&cluster, "copy", json!({"name": "shop"})).await;
    assert_eq!(count_stored_items(&cluster, &branch).await, 3);
}

#[tokio::test]
async fn a_past_state_needs_no_writer() {
    let (cluster, _, client) = start_shop(&["--no-restart"], json!({})).await;
    insert_items(&client, 3).await;
    let lsn = get_commit_lsn(&cluster, "shop").await;
    insert_items(&client, 1).await;
    let compute_ids = cluster.list_node_ids("compute");
    for id in &compute_ids {
        cluster.kill_node(id).await;
    }
    let branch = create_branch(&cluster, "copy", json!({"name": "shop", "lsn": lsn})).await;
    cluster.start_node(&compute_ids[0]);
    cluster.wait_for_node_state(&compute_ids[0], "up").await;
    assert_eq!(count_items(&cluster.connect(&branch).await).await, 3);
}
