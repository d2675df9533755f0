//! An index that is built beside writes exists entirely or not at all, whichever node fails and when.

use std::sync::Arc;

use tokio_postgres::NoTls;

use super::*;

const ROW_COUNT: i64 = 2000;
const CREATE_INDEX: &str = "CREATE UNIQUE INDEX CONCURRENTLY items_payload ON items (payload)";
const UPDATE: &str = "UPDATE items SET payload = randomblob(900) WHERE id % 5 = 0";
const PHASES: [&str; 4] = ["sorting", "loading", "catching_up", "waiting_for_writers"];

async fn start_filled_shop() -> (TestCluster, TestDatabase) {
    let (cluster, shop, client) = start_shop(&["--no-restart"], json!({})).await;
    insert_items(&client, ROW_COUNT as u32).await;
    (cluster, shop)
}

/// Also asserts that the pages are consistent.
async fn has_index(cluster: &TestCluster, database: &TestDatabase) -> bool {
    let client = cluster.connect(database).await;
    assert_eq!(count_items(&client).await, ROW_COUNT);
    let sql = "SELECT count(*) FROM pg_indexes WHERE indexname = 'items_payload'";
    query_integer(&client, sql).await.unwrap() == 1
}

/// Runs [`CREATE_INDEX`] beside an update, and calls `interfere` with its client in `phase`.
async fn build_index(
    cluster: &TestCluster,
    shop: &TestDatabase,
    phase: &str,
    interfere: impl AsyncFnOnce(&Client),
) -> Result<(), tokio_postgres::Error> {
    let (builder, writer) = (
        Arc::new(cluster.connect(shop).await),
        cluster.connect(shop).await,
    );
    writer
        .batch_execute("DROP INDEX CONCURRENTLY IF EXISTS items_payload")
        .await
        .unwrap();
    let mut failpoints = ["Sorting", "Loading", "CatchingUp"]
        .map(|name| cluster.arm_failpoint(&format!("before-index-commit-{name}")))
        .into_iter();
    let client = builder.clone();
    let build = tokio::spawn(async move { client.batch_execute(CREATE_INDEX).await });
    for current_phase in PHASES {
        let failpoint = failpoints.next();
        if let Some(failpoint) = &failpoint {
            failpoint.wait_until_reached().await;
        }
        let is_shown = async || {
            cluster.get_database("shop").await["long_statements"][0]["index_build"]["phase"]
                == current_phase
        };
        wait_until("the phase is shown", is_shown).await;
        match current_phase {
            _ if current_phase == phase => {
                interfere(&builder).await;
                break;
            }
            "catching_up" => writer
                .batch_execute(&format!("BEGIN; {UPDATE}"))
                .await
                .unwrap(),
            _ => writer.batch_execute(UPDATE).await.unwrap(),
        }
    }
    drop(failpoints);
    // This fails if the transaction's writer was lost.
    let _ = writer.batch_execute("COMMIT").await;
    build.await.unwrap()
}

#[tokio::test]
async fn killed_writer_leaves_only_free_pages() {
    let (cluster, shop) = start_filled_shop().await;
    let count_pages = async || {
        let client = cluster.connect(&shop).await;
        query_integer(
            &client,
            "SELECT page_count::bigint FROM pragma_page_count()",
        )
        .await
        .unwrap()
    };
    build_index(&cluster, &shop, PHASES[3], async |_| {})
        .await
        .unwrap();
    let page_count = count_pages().await;
    for phase in PHASES {
        let restart_writer = async |_: &Client| {
            cluster
                .restart_node(&cluster.get_writer_node("shop").await)
                .await
        };
        build_index(&cluster, &shop, phase, restart_writer)
            .await
            .unwrap_err();
        assert!(!has_index(&cluster, &shop).await, "{phase}");
    }
    assert!(count_pages().await < page_count * 11 / 10);
}

#[tokio::test]
async fn killed_acceptor_and_page_servers_only_delay_the_build() {
    let (cluster, shop) = start_filled_shop().await;
    for phase in PHASES {
        let restart_nodes = async |_: &Client| {
            cluster.restart_node("acceptor-1").await;
            for id in cluster.list_node_ids("page-server") {
                cluster.restart_node(&id).await;
            }
        };
        build_index(&cluster, &shop, phase, restart_nodes)
            .await
            .unwrap();
        cluster.stop_writer("shop").await;
        assert!(has_index(&cluster, &shop).await, "{phase}");
    }
}

#[tokio::test]
async fn branches_exports_and_a_handoff_see_no_part_of_a_build() {
    let (cluster, shop) = start_filled_shop().await;
    let (mut copies, mut handoff) = (Vec::new(), None);
    let copy_database = async |_: &Client| {
        let past = json!({"name": "shop", "lsn": get_commit_lsn(&cluster, "shop").await - 3});
        copies.push(create_branch(&cluster, "past", past).await);
        copies.push(create_branch(&cluster, "head", json!({"name": "shop"})).await);
        let path = cluster.get_data_path().join("export.db");
        let path = path.to_str().unwrap();
        assert!(
            cluster
                .run_cli(&["db", "export", "shop", path])
                .await
                .status
                .success()
        );
        copies.push(create_with_cli(&cluster, &["import", "imported", path]).await);
        let handoff = handoff.insert(cluster.request_handoff("shop", json!({})).await);
        cluster.wait_for_handoff_state(handoff, "postponed").await;
        cluster
            .connect(&shop)
            .await
            .batch_execute(UPDATE)
            .await
            .unwrap();
    };
    build_index(&cluster, &shop, "catching_up", copy_database)
        .await
        .unwrap();
    cluster
        .wait_for_handoff_state(&handoff.unwrap(), "completed")
        .await;
    assert!(has_index(&cluster, &shop).await);
    for copy in copies {
        assert!(!has_index(&cluster, &copy).await);
        cluster
            .connect(&copy)
            .await
            .batch_execute(CREATE_INDEX)
            .await
            .unwrap();
        assert!(has_index(&cluster, &copy).await);
    }
}

#[tokio::test]
async fn build_shows_its_progress_and_can_be_cancelled() {
    let (cluster, shop) = start_filled_shop().await;
    for phase in PHASES {
        let show_and_cancel = async |builder: &Client| {
            let text =
                String::from_utf8(cluster.run_cli(&["db", "show", "shop"]).await.stdout).unwrap();
            assert!(
                text.contains(&format!("{}, ", phase.replace('_', " "))),
                "{text}"
            );
            builder.cancel_token().cancel_query(NoTls).await.unwrap();
            let has_ended =
                async || cluster.get_database("shop").await["long_statements"] == json!([]);
            wait_until("the statement has ended", has_ended).await;
        };
        let result = build_index(&cluster, &shop, phase, show_and_cancel).await;
        assert_eq!(support::get_sqlstate(&result), Some("57014"));
        assert!(!has_index(&cluster, &shop).await, "{phase}");
    }
}
