//! A restore in place beside each other admin call has the outcome of a serial order.

use reqwest::Method;
use serde_json::{Value, json};

use crate::ledger::Ledger;
use crate::restore_in_place::{RESTORE_PATH, UNDELETE_PATH, create_history, restore_position};
use crate::start_cluster;
use crate::support::TestCluster;

const DATABASE_PATH: &str = "/v1/databases/shop";

#[tokio::test]
async fn deletion_at_each_step_of_a_restore_keeps_the_last_state_reachable() {
    let cluster = start_cluster(&[]).await;
    for (name, expected_statuses) in [
        ("database-named", (404, 204)),
        ("restore-located", (404, 204)),
        ("restore-fenced", (200, 409)),
        ("branch-indexed", (200, 409)),
    ] {
        let (_, lsn, mut later) = create_history(&cluster).await;
        later.stop(&cluster).await;
        let failpoint = cluster.arm_failpoint(name);
        let delete = async {
            failpoint.wait_until_reached().await;
            let status = cluster.delete(DATABASE_PATH).await.status;
            drop(failpoint);
            status
        };
        let restore = cluster.post(RESTORE_PATH, json!({ "lsn": lsn }));
        let (restore, delete_status) = tokio::join!(restore, delete);
        assert_eq!((restore.status, delete_status), expected_statuses, "{name}");
        if restore.status == 200 {
            restore_position(&cluster, json!({"lsn": restore.body["previous_lsn"]})).await;
        } else {
            (cluster.post(UNDELETE_PATH, json!({})).await).expect_status(200);
        }
        later.assert_complete(&cluster).await;
        later.stop(&cluster).await;
        cluster.delete(DATABASE_PATH).await.expect_status(204);
    }
}

/// Returns the status and body of a call that waits at the failpoint `name` during a whole restore.
async fn call_across_restore(
    cluster: &TestCluster,
    name: &str,
    (method, suffix, body): &(Method, &str, Value),
) -> (u16, Value) {
    let lsn = cluster.get_database("shop").await["commit_lsn"].clone();
    let failpoint = cluster.arm_failpoint(name);
    let restore = async {
        failpoint.wait_until_reached().await;
        restore_position(cluster, json!({ "lsn": lsn })).await;
        drop(failpoint);
    };
    let path = format!("{DATABASE_PATH}{suffix}");
    let call = cluster.call_controller(0, method.clone(), &path, Some(body));
    let (response, ()) = tokio::join!(call, restore);
    let response = response.unwrap();
    (response.status, response.body)
}

#[tokio::test]
async fn change_beside_a_restore_is_refused_before_its_commit_and_succeeds_after_it() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    let login = json!({"name": "app", "access": "read_only"});
    for (call, expected_status) in [
        ((Method::PATCH, "", json!({"max_sessions": 7})), 200),
        ((Method::POST, "/logins", login), 201),
        ((Method::DELETE, "/logins/app", json!({})), 204),
        ((Method::POST, "/suspend", json!({})), 200),
        ((Method::POST, "/resume", json!({})), 200),
        ((Method::POST, "/password", json!({})), 200),
    ] {
        let (status, body) = call_across_restore(&cluster, "edit-committed", &call).await;
        assert_eq!(status, expected_status, "{call:?}: {body}");
        if call.1 == "/password" {
            ledger.database = serde_json::from_value(body).unwrap();
        }
        let (_, body) = call_across_restore(&cluster, "database-named", &call).await;
        assert_eq!(body["error"]["code"], "restore_in_progress", "{call:?}");
    }
    assert_eq!(cluster.get_database("shop").await["max_sessions"], 7);
    ledger.assert_complete(&cluster).await;
}
