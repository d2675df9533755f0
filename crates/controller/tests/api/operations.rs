//! Operations from request to completion, through the driver.

use futures::future::join_all;
use serde_json::json;
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse, WriterRequest,
};
use tenure_protocol::{SessionId, Term, WriterId};

use crate::cluster::{CONTROLLER_COUNT, Cluster, wait_until};
use crate::mock_node::{COMMIT_LSN, MockWriter};

const SHOW: &str = "GET /v1/databases/main";
const REQUEST_HANDOFF: &str = "POST /v1/databases/main/handoffs";

#[tokio::test]
async fn database_wakes_once_hands_off_stops_and_is_deleted() {
    let cluster = Cluster::start().await;
    let database = cluster.create_database("main").await;
    let routes = join_all((0..20).map(|_| cluster.get_route(database, None))).await;
    assert!(routes.iter().all(|route| route.term == Term(1)));
    assert_eq!(cluster.get_route(database, Some(Term(1))).await, routes[0]);

    let handoff = cluster
        .call_api(REQUEST_HANDOFF, r#"{"size": "large"}"#, 202)
        .await;
    let path = format!("/v1/databases/main/handoffs/{}", handoff["id"]);
    let handoff = cluster
        .wait_for_state(&format!("GET {path}"), "completed")
        .await;
    assert_eq!(
        (&handoff["to_node"], &handoff["freeze_ms"]),
        (&json!("large-1"), &json!(1.5))
    );
    cluster.call_api(&format!("DELETE {path}"), "", 409).await;
    for index in 0..CONTROLLER_COUNT {
        let (_, shown) = cluster.call_controller(index, SHOW, "").await;
        assert_eq!(
            [&shown["node"], &shown["size"], &shown["term"]],
            [&json!("large-1"), &json!("large"), &json!(2)]
        );
    }

    let stopped = cluster
        .call_api("POST /v1/databases/main/stop", "", 200)
        .await;
    assert_eq!(
        (&stopped["state"], &stopped["commit_lsn"]),
        (&json!("stopped"), &json!(COMMIT_LSN))
    );
    let request = ControllerRequest::ListLogs {
        acceptor: "acceptor-1".into(),
        after: None,
    };
    let response = cluster.call_leader(request).await;
    assert!(
        matches!(response, ControllerResponse::Logs { logs, .. } if logs[0].seal.unwrap().lsn == COMMIT_LSN)
    );

    assert_eq!(cluster.get_route(database, None).await.term, Term(3));
    cluster.call_api("DELETE /v1/databases/main", "", 204).await;
    cluster.call_api(SHOW, "", 404).await;
    let request = ControllerRequest::GetRoute {
        database,
        unreachable_term: None,
        gateway: "gateway-1".into(),
    };
    assert_eq!(
        cluster.client.call(&request).await,
        Err(ControllerError::UnknownDatabase)
    );
    let has_no_writer = async || {
        cluster
            .state
            .lock()
            .unwrap()
            .writers
            .is_empty()
            .then_some(())
    };
    wait_until("the removal of every writer", has_no_writer).await;
}

#[tokio::test]
async fn session_postpones_a_handoff_and_refuses_a_stop() {
    let cluster = Cluster::start().await;
    let database = cluster.create_database("main").await;
    let writer = cluster.get_route(database, None).await.writer.id;
    let session = SessionId {
        gateway: cluster.state.lock().unwrap().gateway,
        sequence: 1,
    };
    cluster.state.lock().unwrap().session = Some(session);
    cluster
        .call_api("POST /v1/databases/main/stop", "", 409)
        .await;
    cluster.call_api("DELETE /v1/databases/main", "", 409).await;

    let handoff = cluster.call_api(REQUEST_HANDOFF, "", 202).await;
    let path = format!("/v1/databases/main/handoffs/{}", handoff["id"]);
    let handoff = cluster
        .wait_for_state(&format!("GET {path}"), "postponed")
        .await;
    let expected = json!([{"session_id": session.to_string(), "reason": "temp_object"}]);
    assert_eq!(handoff["blocked_by"], expected);
    assert!(handoff["hint"].as_str().unwrap().contains("migrate"));
    cluster.call_api(REQUEST_HANDOFF, "", 409).await;
    assert_eq!(
        cluster.call_api(&format!("DELETE {path}"), "", 200).await["state"],
        "cancelled"
    );

    let listed = cluster
        .call_api("GET /v1/databases/main/sessions", "", 200)
        .await;
    assert_eq!(listed["sessions"][0]["pins"], json!(["temp_object"]));
    let request = WriterRequest::ListSessions;
    let response = cluster
        .call_leader(ControllerRequest::Writer {
            database,
            writer,
            request,
        })
        .await;
    let expected = ControllerResponse::Sessions {
        down_gateways: Vec::new(),
        sessions_without_locks: vec![session],
        sessions: vec![session],
        unreachable_gateways: Vec::new(),
    };
    assert_eq!(response, expected);
    cluster
        .call_api(
            &format!("DELETE /v1/databases/main/sessions/{session}"),
            "",
            204,
        )
        .await;
    cluster
        .call_api("POST /v1/databases/main/stop", "", 200)
        .await;
}

#[tokio::test]
async fn killed_compute_node_fails_over_without_a_request() {
    let mut cluster = Cluster::start().await;
    let database = cluster.create_database("main").await;
    let old_writer = cluster.get_route(database, None).await.writer;
    cluster.wait_for_state(SHOW, "running").await;
    cluster.nodes.remove(old_writer.node.id.as_str());
    let find_route = async || cluster.state.lock().unwrap().pushed_routes.first().cloned();
    let route = wait_until("a pushed route", find_route).await;
    assert_eq!(
        (route.term, route.lost_writer),
        (Term(2), Some(old_writer.id))
    );
    assert_eq!(cluster.get_route(database, Some(Term(1))).await, route);
}

#[tokio::test]
async fn drain_moves_every_writer() {
    let cluster = Cluster::start().await;
    for index in 0..10 {
        let database = cluster.create_database(&format!("database-{index}")).await;
        cluster.get_route(database, None).await;
    }
    let node = cluster
        .call_api("POST /v1/nodes/small-1/drain", "", 202)
        .await;
    assert_eq!(node["state"], "draining");
    wait_until("the drain", async || {
        let page = cluster.call_api("GET /v1/databases", "", 200).await;
        let mut databases = page["databases"].as_array()?.iter();
        databases
            .all(|database| database["node"] == "small-2")
            .then_some(())
    })
    .await;
    assert_eq!(
        cluster
            .call_api("DELETE /v1/nodes/small-1/drain", "", 200)
            .await["database_count"],
        0
    );
}

#[tokio::test]
async fn new_leader_keeps_the_writer_and_removes_a_stale_one() {
    let mut cluster = Cluster::start().await;
    let database = cluster.create_database("main").await;
    let route = cluster.get_route(database, None).await;
    for index in 0..CONTROLLER_COUNT {
        cluster.kill_controller(index);
        cluster.wait_for_nodes().await;
        assert_eq!(cluster.get_route(database, None).await, route);
        cluster.start_controller(index);
        cluster.wait_for_nodes().await;
    }

    (0..CONTROLLER_COUNT).for_each(|index| cluster.kill_controller(index));
    // The second id is one that the catalog has not reached, so that writer may be legitimate.
    for id in [WriterId(1), WriterId(u64::MAX)] {
        let writer = MockWriter {
            node: "large-1".to_owned(),
            database,
            term: Term(1),
            postponed_handoff: None,
        };
        cluster.state.lock().unwrap().writers.insert(id, writer);
    }
    (0..CONTROLLER_COUNT).for_each(|index| cluster.start_controller(index));
    let writers = wait_until("the sweep", async || {
        let writers: Vec<_> = cluster
            .state
            .lock()
            .unwrap()
            .writers
            .keys()
            .copied()
            .collect();
        (writers.len() < 3).then_some(writers)
    })
    .await;
    assert_eq!(writers, [route.writer.id, WriterId(u64::MAX)]);
}

#[tokio::test]
async fn branch_follows_the_uploads_to_another_page_server() {
    let mut cluster = Cluster::start().await;
    let database = cluster.create_database("main").await;
    cluster.get_route(database, None).await;
    cluster.wait_for_state(SHOW, "running").await;
    cluster.start_node("pages-2").await;
    cluster.wait_for_nodes().await;
    let create_branch = async |name| {
        let body = json!({"name": name, "ancestor": {"name": "main"}}).to_string();
        cluster.call_api("POST /v1/databases", &body, 201).await
    };
    create_branch("first").await;
    cluster.state.lock().unwrap().ignores_next_flush = true;
    let move_uploads = async {
        let has_flush = async || (!cluster.state.lock().unwrap().ignores_next_flush).then_some(());
        wait_until("the uploader to get a flush", has_flush).await;
        cluster
            .call_api("POST /v1/nodes/pages-1/drain", "{}", 202)
            .await;
    };
    tokio::join!(create_branch("second"), move_uploads);
}
