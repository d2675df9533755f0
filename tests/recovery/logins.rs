//! A database's logins, through a handoff, a change of leader and a catalog restore.

use reqwest::Method;
use serde_json::json;
use tokio::time::timeout;
use tokio_postgres::NoTls;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TIMEOUT, TestCluster, TestDatabase, get_sqlstate, wait_until};

const LOGINS_PATH: &str = "/v1/databases/shop/logins";

async fn assert_refused(cluster: &TestCluster, credentials: &TestDatabase) {
    let result = cluster.try_connect(credentials, 0).await;
    assert_eq!(get_sqlstate(&result), Some("28P01"));
}

#[tokio::test]
async fn deletion_ends_only_the_sessions_of_that_login() {
    let cluster = TestCluster::start(&["--compute", "small=2"]).await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    let old = cluster.create_login("shop", "old", "read_write").await;
    let new = cluster.create_login("shop", "new", "read_write").await;
    let sessions = [ledger.connect(&cluster).await, cluster.connect(&new).await];
    let (old_session, connection) = tokio_postgres::connect(&old.uri, NoTls).await.unwrap();
    let connection = tokio::spawn(connection);
    (old_session
        .batch_execute("BEGIN; DELETE FROM entries WHERE id = 1")
        .await)
        .unwrap();
    cluster.move_writer("shop").await;
    expect_success(&cluster, &["node", "replace", "gateway-1"]).await;

    expect_success(&cluster, &["db", "login", "delete", "shop", "old"]).await;
    assert_eq!(get_sqlstate(&connection.await.unwrap()), Some("57P01"));
    for session in &sessions {
        ledger.insert_rows(session, 1).await;
    }
    ledger.assert_complete(&cluster).await;
    assert_refused(&cluster, &old).await;
    cluster.create_login("shop", "old", "read_write").await;
    assert_refused(&cluster, &old).await;
    for (name, user) in [("shop", "shop"), ("shop", "old"), ("demo", "new")] {
        let (name, user) = (name.into(), user.into());
        assert_refused(
            &cluster,
            &TestDatabase {
                name,
                user,
                ..new.clone()
            },
        )
        .await;
    }
}

#[tokio::test]
async fn invalid_calls_change_no_login() {
    let cluster = start_cluster(&[]).await;
    cluster.create_database("shop", json!({})).await;
    let create = [
        "db",
        "login",
        "create",
        "shop",
        "analyst",
        "--access",
        "read-only",
    ];
    assert!(
        expect_success(&cluster, &create)
            .await
            .contains("postgresql://analyst:")
    );
    for (request, status) in [
        (json!({"name": "analyst", "access": "read_write"}), 409),
        (json!({"name": "shop", "access": "read_only"}), 409),
        (json!({"name": "a:b", "access": "read_only"}), 400),
        (json!({"name": "app", "access": "all"}), 400),
        (json!({"name": "app"}), 400),
    ] {
        cluster
            .post(LOGINS_PATH, request)
            .await
            .expect_status(status);
    }
    for (login, status) in [("shop", 400), ("missing", 404)] {
        (cluster.delete(&format!("{LOGINS_PATH}/{login}")).await).expect_status(status);
    }
    let table = expect_success(&cluster, &["db", "login", "list", "shop"]).await;
    let expected = [
        "USER",
        "ACCESS",
        "shop",
        "read_write",
        "analyst",
        "read_only",
    ];
    assert_eq!(Vec::from_iter(table.split_whitespace()), expected);
}

#[tokio::test]
async fn next_leader_ends_the_sessions_on_a_gateway_that_was_paused() {
    let cluster = start_cluster(&[]).await;
    cluster.create_database("shop", json!({})).await;
    let login = cluster.create_login("shop", "app", "read_write").await;
    let session = cluster.connect(&login).await;
    cluster.pause_node("gateway-1");
    let path = format!("{LOGINS_PATH}/app");
    let interrupt = async {
        wait_until("the catalog has the deletion", async || {
            cluster.get(LOGINS_PATH).await.body["logins"][1].is_null()
        })
        .await;
        kill_leader(&cluster).await;
    };
    let deletion = cluster.call_controller(0, Method::DELETE, &path, None);
    let (response, ()) = tokio::join!(deletion, interrupt);
    assert!(response.ok().is_none_or(|it| it.status == 503));
    cluster.resume_node("gateway-1");
    wait_until("the session is closed", async || session.is_closed()).await;
    assert_refused(&cluster, &login).await;
}

#[tokio::test]
async fn catalog_restore_undoes_no_creation_or_deletion() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    let unchanged = cluster.create_login("demo", "app", "read_write").await;
    let deleted = cluster.create_login("shop", "deleted", "read_write").await;
    create_backup(&cluster).await;
    ledger.database = cluster.create_login("shop", "app", "read_write").await;
    let analyst = cluster.create_login("shop", "analyst", "read_only").await;
    expect_success(&cluster, &["db", "login", "delete", "shop", "deleted"]).await;

    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
    cluster.connect(&unchanged).await;
    assert_refused(&cluster, &deleted).await;
    let result = (cluster
        .connect(&analyst)
        .await
        .batch_execute("DELETE FROM entries"))
    .await;
    assert_eq!(get_sqlstate(&result), Some("25006"));
}

#[tokio::test]
async fn each_revocation_ends_a_session_that_has_released_its_lease() {
    let cluster = start_cluster(&[]).await;
    for (name, command, sqlstate, reason) in [
        (
            "first",
            "login delete first app",
            "57P01",
            "login was deleted",
        ),
        ("second", "restore second --lsn 0", "57P01", "restored"),
        ("third", "suspend third", "57P01", "suspended"),
        (
            "fourth",
            "delete fourth --yes",
            "3D000",
            "database was deleted",
        ),
    ] {
        cluster
            .create_database(name, json!({"idle_lease_timeout_ms": 10}))
            .await;
        let login = cluster.create_login(name, "app", "read_only").await;
        let (session, connection) = tokio_postgres::connect(&login.uri, NoTls).await.unwrap();
        let connection = tokio::spawn(connection);
        (session
            .batch_execute("SET default_transaction_read_only = off")
            .await)
            .unwrap();
        cluster.stop_writer(name).await;
        let result = session
            .batch_execute("CREATE TABLE items (id integer)")
            .await;
        assert_eq!(get_sqlstate(&result), Some("25006"));
        cluster.stop_writer(name).await;

        let arguments = Vec::from_iter(["db"].into_iter().chain(command.split(' ')));
        expect_success(&cluster, &arguments).await;
        let result = timeout(TIMEOUT, connection).await.unwrap().unwrap();
        assert_eq!(get_sqlstate(&result), Some(sqlstate));
        assert!(format!("{result:?}").contains(reason), "{result:?}");
    }
}

#[tokio::test]
async fn change_of_the_admin_token_ends_its_operator_logins() {
    let mut cluster = start_cluster(&[]).await;
    let create_login = async |cluster: &TestCluster| {
        let response = cluster.post("/v1/operator-logins", json!({})).await;
        let mut login = response.expect_status(201);
        (login["name"], login["uri"]) = ("demo".into(), "".into());
        serde_json::from_value::<TestDatabase>(login).unwrap()
    };
    let earlier_login = create_login(&cluster).await;
    cluster.connect(&earlier_login).await;

    let ids = cluster.list_node_ids("controller");
    let argv = cluster.get_node(&ids[0]).argv;
    let token_index = argv.iter().position(|it| it == "--admin-token-file");
    cluster.manifest.admin_token = "a-token-that-replaces-the-first".into();
    let token_path = &argv[token_index.unwrap() + 1];
    std::fs::write(token_path, &cluster.manifest.admin_token).unwrap();
    for id in &ids {
        cluster.kill_node(id).await;
    }
    ids.iter().for_each(|id| cluster.start_node(id));
    cluster.get("/v1/nodes").await.expect_status(200);
    assert_refused(&cluster, &earlier_login).await;
    cluster.connect(&create_login(&cluster).await).await;
}
