//! Suspending and resuming a database.

use futures::future::join_all;
use serde_json::json;
use tokio_postgres::NoTls;

use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TestDatabase, get_sqlstate};

#[tokio::test]
async fn suspension_closes_sessions_and_refuses_logins_until_the_database_is_resumed() {
    let cluster = start_cluster(&["--gateways", "2"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let mut neighbor = Ledger::create(&cluster, "neighbor").await;
    let neighbor_session = neighbor.connect(&cluster).await;
    let config = cluster.get_connection_config(&ledger.database, 1);
    let (idle_session, connection) = config.connect(NoTls).await.unwrap();
    let idle_connection = tokio::spawn(connection);
    let sql = "CREATE TEMP TABLE pin (x INTEGER); BEGIN; INSERT INTO entries VALUES (-1, NULL)";
    idle_session.batch_execute(sql).await.unwrap();
    let busy_session = ledger.connect(&cluster).await;
    let endless_query =
        "WITH RECURSIVE n(x) AS (SELECT 1 UNION ALL SELECT x FROM n) SELECT count(*) FROM n";

    let (busy_result, _) = tokio::join!(
        busy_session.batch_execute(endless_query),
        expect_success(&cluster, &["db", "suspend", "ledger"])
    );
    assert_eq!(get_sqlstate(&busy_result), Some("57P01"));
    assert_eq!(get_sqlstate(&idle_connection.await.unwrap()), Some("57P01"));
    let listing = expect_success(&cluster, &["db", "list", "--state", "suspended"]).await;
    assert!(listing.contains("ledger") && !listing.contains("neighbor"));
    let wrong_login = TestDatabase {
        password: "wrong".into(),
        ..ledger.database.clone()
    };
    for (database, expected) in [(&ledger.database, "55000"), (&wrong_login, "28P01")] {
        assert_eq!(
            get_sqlstate(&cluster.try_connect(database, 1).await),
            Some(expected)
        );
    }
    neighbor.insert_rows(&neighbor_session, 1).await;
    let mut branch = ledger.clone();
    let request = json!({"ancestor": {"name": "ledger"}});
    branch.database = cluster.create_database("branch", request).await;
    branch.assert_complete(&cluster).await;

    for command in ["suspend", "resume", "resume"] {
        expect_success(&cluster, &["db", command, "ledger"]).await;
    }
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn no_login_that_races_with_a_suspension_keeps_its_session() {
    let cluster = &start_cluster(&[]).await;
    let ledger = &Ledger::create(cluster, "ledger").await;
    let connect_until_refused = async |_| {
        let mut sessions = Vec::new();
        loop {
            let result = cluster.try_connect(&ledger.database, 0).await;
            match get_sqlstate(&result) {
                Some("55000") => return sessions,
                Some("57P01" | "57P03") => {}
                _ => sessions.push(result.unwrap()),
            }
        }
    };
    for _ in 0..5 {
        let (sessions, _) = tokio::join!(
            join_all((0..8).map(connect_until_refused)),
            expect_success(cluster, &["db", "suspend", "ledger"])
        );
        for session in sessions.iter().flatten() {
            assert!(
                session
                    .batch_execute("SELECT * FROM entries")
                    .await
                    .is_err()
            );
        }
        assert_eq!(cluster.get_database("ledger").await["state"], "suspended");
        expect_success(cluster, &["db", "resume", "ledger"]).await;
    }
}
