//! Nodes at each other's addresses, two processes with one id, and disks under the wrong id.

use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};
use tenure_protocol::messages::page_server::{
    LogSource, PageServerRequest, PageServerResponse, PageServerService,
};
use tenure_protocol::messages::probe::{Probe, ProbeService};
use tenure_protocol::{DatabaseId, Peer};
use tenure_rpc::{Client, Endpoint};

use crate::disasters::{create_backup, restore_backup, wipe_nodes};
use crate::empty_acceptors::assert_database_waits_for_disks;
use crate::ledger::Ledger;
use crate::nodes::call_leader;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TIMEOUT, TestCluster, get_sqlstate, wait_until};

async fn is_ready(cluster: &TestCluster, id: &str) -> bool {
    let url = format!("{}/ready", cluster.get_node(id).monitoring_url.unwrap());
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    client
        .get(url)
        .send()
        .await
        .is_ok_and(|response| response.status().is_success())
}

fn start_at_address_of(cluster: &TestCluster, id: &str, other_id: &str) {
    let address = get_flag(cluster, other_id, "--listen");
    cluster.start_node_with(id, |argv| set_flag(argv, "--listen", &address));
}

#[tokio::test]
async fn acceptor_at_the_address_of_another_is_no_majority() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let session = ledger.connect(&cluster).await;
    for id in ["acceptor-1", "acceptor-2"] {
        cluster.kill_node(id).await;
        cluster.wait_for_node_state(id, "down").await;
    }
    start_at_address_of(&cluster, "acceptor-2", "acceptor-1");
    cluster.wait_for_node_state("acceptor-2", "up").await;
    ledger.insert_rows(&session, 1).await;
    cluster.kill_node("acceptor-3").await;
    let result = ledger.insert_row(&session).await;
    assert!(
        matches!(get_sqlstate(&result), Some("08007" | "57P03")),
        "{result:?}"
    );

    start_at_address_of(&cluster, "acceptor-1", "acceptor-3");
    start_at_address_of(&cluster, "acceptor-3", "acceptor-2");
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn superseded_acceptor_stops_counting_and_does_not_take_its_id_back() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    cluster.start_duplicate("acceptor-2", "successor", |_| {});
    wait_for_log(&cluster, "successor", "every log counts").await;
    cluster.kill_node("acceptor-3").await;
    let session = ledger.connect(&cluster).await;
    ledger.insert_rows(&session, 5).await;
    let log = cluster
        .get("/v1/databases/ledger/log")
        .await
        .expect_status(200);
    let get_flush_lsn = |id: &str| {
        let mut acceptors = log["acceptors"].as_array().unwrap().iter();
        acceptors.find(|it| it["id"] == id).unwrap()["flush_lsn"]
            .as_u64()
            .unwrap()
    };
    assert_eq!(get_flush_lsn("acceptor-2"), get_flush_lsn("acceptor-1"));

    wait_for_log(&cluster, "acceptor-2", "has registered as acceptor-2").await;
    wait_until("the predecessor is not ready", async || {
        !is_ready(&cluster, "acceptor-2").await
    })
    .await;
    ledger.assert_complete(&cluster).await;
    assert_eq!(
        cluster
            .read_log("acceptor-2")
            .matches("registered incarnation")
            .count(),
        1
    );
}

/// The test sends the probes that a former leader does when it resumes from a pause.
#[tokio::test]
async fn superseded_acceptor_ignores_the_probes_of_a_former_leader() {
    let (cluster, id) = (start_cluster(&[]).await, "acceptor-2");
    let endpoint = Endpoint::new(get_flag(&cluster, id, "--listen"), 0);
    let client = Client::<ProbeService>::new(endpoint, read_secret(&cluster));
    let response = client.call(&Probe::default(), TIMEOUT).await.unwrap();
    let probe = Probe {
        recipient: Some((id.into(), response.incarnation.unwrap())),
        ..Probe::default()
    };
    let count_registrations = || {
        cluster
            .read_log(id)
            .matches("registered incarnation")
            .count()
    };
    cluster.start_duplicate(id, "successor", |_| {});
    wait_for_log(&cluster, id, "stop this one").await;
    let initial_count = count_registrations();
    for _ in 0..300 {
        // The superseded process closes its connections, which can fail a call.
        let _ = client.call(&probe, TIMEOUT).await;
        tokio::time::sleep(TIMEOUT / 300).await;
        let count = count_registrations();
        assert_eq!(
            count, initial_count,
            "the superseded process has taken its id back"
        );
    }
}

#[tokio::test]
async fn acceptor_under_another_id_keeps_its_logs() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let acceptors = cluster.list_node_ids("acceptor");
    cluster.kill_node("compute-small-1").await;
    for id in &acceptors {
        cluster.kill_node(id).await;
    }
    for id in &acceptors {
        let other_id = format!("renamed-{id}");
        let start_renamed =
            || cluster.start_node_with(id, |argv| set_flag(argv, "--node-id", &other_id));
        start_renamed();
        wait_for_log(&cluster, id, &format!("has the logs of {id}")).await;
        cluster.kill_node(id).await;
        // A directory of an earlier release does not name its node.
        std::fs::remove_file(cluster.get_node(id).data_dir.unwrap().join("node.id")).unwrap();
        start_renamed();
        wait_for_log(&cluster, id, "keeping logs that the catalog does not list").await;
        cluster.kill_node(id).await;
    }
    acceptors.iter().for_each(|id| cluster.start_node(id));
    cluster.start_node("compute-small-1");
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn empty_acceptor_is_not_trusted_after_another_restart() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    cluster.kill_node("compute-small-1").await;
    for is_wiped in [true, false] {
        cluster.kill_node("acceptor-1").await;
        cluster.wait_for_node_state("acceptor-1", "down").await;
        if is_wiped {
            cluster.wipe_node("acceptor-1");
        }
        cluster.start_node("acceptor-1");
        wait_for_node_list(&cluster, "acceptor-1: waiting for the writers").await;
        expect_failure(&cluster, &["node", "trust-disk", "acceptor-1"], "was empty").await;
    }
    cluster.start_node("compute-small-1");
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn gateway_at_the_address_of_another_gets_none_of_its_calls() {
    let cluster = start_cluster(&["--gateways", "2"]).await;
    expect_success(&cluster, &["node", "drain", "gateway-2"]).await;
    for id in ["gateway-1", "gateway-2"] {
        cluster.kill_node(id).await;
        cluster.wait_for_node_state(id, "down").await;
    }
    start_at_address_of(&cluster, "gateway-1", "gateway-2");
    cluster.wait_for_node_state("gateway-1", "up").await;
    expect_failure(
        &cluster,
        &["node", "replace", "gateway-2"],
        "did not answer",
    )
    .await;
    // A drain would arrive with a change of the catalog.
    for index in 0..10 {
        Ledger::create(&cluster, &format!("ledger-{index}")).await;
        assert!(is_ready(&cluster, "gateway-1").await);
    }
}

#[tokio::test]
async fn gateway_that_was_removed_while_paused_closes_its_sessions_and_rejoins() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let session = ledger.connect(&cluster).await;
    cluster.pause_node("gateway-1");
    cluster.wait_for_node_state("gateway-1", "down").await;
    expect_success(&cluster, &["node", "remove", "gateway-1"]).await;
    cluster.resume_node("gateway-1");
    wait_until("the session closes", async || session.is_closed()).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn database_whose_acceptors_all_start_empty_waits_until_a_disk_returns() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    cluster.kill_node("compute-small-1").await;
    let start_writer = async { cluster.start_node("compute-small-1") };
    assert_database_waits_for_disks(&cluster, &mut ledger, start_writer).await;
}

/// Restarts the acceptors on copies that lack five commits. `after_commits` runs while all nodes are
/// up, and `after_crash` while the acceptors and the writer are down.
async fn assert_outdated_disks_start_no_writer(
    cluster: &TestCluster,
    after_commits: impl Future<Output = ()>,
    after_crash: impl Future<Output = ()>,
) {
    let mut ledger = Ledger::create(cluster, "ledger").await;
    let acceptors = cluster.list_node_ids("acceptor");
    let get_path = |id| cluster.get_node(id).data_dir.unwrap();
    for id in &acceptors {
        cluster.pause_node(id);
        let mut command = std::process::Command::new("cp");
        command
            .arg("-R")
            .args([get_path(id), get_path(id).with_extension("outdated")]);
        assert!(command.status().unwrap().success());
        cluster.resume_node(id);
    }
    let session = ledger.connect(cluster).await;
    ledger.insert_rows(&session, 5).await;
    drop(session);
    after_commits.await;
    cluster.kill_node("compute-small-1").await;
    for id in &acceptors {
        cluster.kill_node(id).await;
        cluster.wipe_node(id);
        std::fs::rename(get_path(id).with_extension("outdated"), get_path(id)).unwrap();
    }
    acceptors.iter().for_each(|id| cluster.start_node(id));
    after_crash.await;
    cluster.start_node("compute-small-1");
    wait_for_node_list(cluster, "the acceptors' log ends at LSN").await;
    assert_ne!(cluster.get_database("ledger").await["state"], "running");
    // A stop would seal the shorter log, and the next wake would serve it.
    let stop = cluster.post("/v1/databases/ledger/stop", serde_json::json!({}));
    let _ = tokio::time::timeout(std::time::Duration::from_secs(8), stop).await;
    assert_ne!(cluster.get_database("ledger").await["state"], "stopped");
}

#[tokio::test]
async fn writer_does_not_start_below_what_page_servers_have() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    // A branch uploads its source.
    let upload =
        async { drop(expect_success(&cluster, &["db", "branch", "ledger", "copy"]).await) };
    assert_outdated_disks_start_no_writer(&cluster, upload, async {}).await;
}

#[tokio::test]
async fn writer_does_not_start_below_what_only_its_second_page_server_has() {
    let cluster = start_cluster(&[]).await;
    let id = "page-server-2";
    let ingest_commits = async {
        let snapshot = cluster
            .get("/v1/databases/ledger/snapshot")
            .await
            .expect_status(200);
        let build_peer = |id: &String| Peer {
            id: id.as_str().into(),
            address: get_flag(&cluster, id, "--listen").into(),
        };
        let source = LogSource {
            database: DatabaseId(snapshot["database_id"].as_u64().unwrap()),
            acceptors: cluster
                .list_node_ids("acceptor")
                .iter()
                .map(build_peer)
                .collect(),
        };
        let endpoint = Endpoint::new(get_flag(&cluster, id, "--listen"), 0);
        let client = Client::<PageServerService>::new(endpoint, read_secret(&cluster));
        let ControllerResponse::CatalogId(catalog) =
            call_leader(&cluster, ControllerRequest::GetCatalogId).await
        else {
            panic!("expected the catalog's id");
        };
        let call = (Some(catalog), PageServerRequest::GetProgress(vec![source]));
        wait_until("the page server has the commits", async || {
            matches!(client.call(&call, TIMEOUT).await.unwrap().unwrap(),
                PageServerResponse::Progress(reports) if snapshot["lsn"] == reports[0].ingested_lsn.0)
        })
        .await;
    };
    // The writer prefers the uploader, which then is the one without the commits.
    let replace_uploader = async {
        cluster.kill_node("page-server-1").await;
        cluster.wait_for_node_state("page-server-1", "down").await;
        cluster.start_node("page-server-1");
        cluster.wait_for_node_state("page-server-1", "up").await;
        cluster.pause_node(id);
        cluster.wait_for_node_state(id, "down").await;
        cluster.resume_node(id);
        cluster.wait_for_node_state(id, "up").await;
    };
    assert_outdated_disks_start_no_writer(&cluster, ingest_commits, replace_uploader).await;
}

#[tokio::test]
async fn controller_that_raft_refuses_does_not_register() {
    let cluster = start_cluster(&[]).await;
    let id = "controller-2";
    let old_address = get_flag(&cluster, id, "--listen");
    // The refused process gets no calls, so its advertised address only has to be reserved.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let members = get_flag(&cluster, id, "--controllers").replace(&old_address, &address);
    cluster.start_duplicate(id, "replacement", |argv| {
        set_flag(argv, "--controllers", &members);
        argv.extend(["--advertise".into(), address]);
    });
    wait_for_log(
        &cluster,
        "replacement",
        "stop that process before replacing it",
    )
    .await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    ledger.assert_complete(&cluster).await;
    let log = cluster.read_log("replacement");
    assert!(!log.contains("registered incarnation"), "{log}");
}

#[tokio::test]
async fn restore_does_not_return_an_id_to_a_superseded_acceptor() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    cluster.start_duplicate("acceptor-1", "successor", |_| {});
    wait_for_log(&cluster, "successor", "every log counts").await;
    wait_for_log(&cluster, "acceptor-1", "has registered as acceptor-1").await;
    cluster.kill_node("acceptor-3").await;
    ledger.insert_rows(&ledger.connect(&cluster).await, 5).await;
    cluster.kill_node("acceptor-2").await;
    cluster.kill_node("compute-small-1").await;
    wipe_nodes(&cluster, "controller").await;
    cluster.start_node("acceptor-3");
    cluster.start_node("compute-small-1");
    cluster.wait_for_node_state("compute-small-1", "up").await;
    restore_backup(&cluster, "acceptor-1,acceptor-3").await;
    let log = cluster.read_log("acceptor-1");
    assert_eq!(log.matches("registered incarnation").count(), 1, "{log}");

    cluster.wipe_node("acceptor-2");
    cluster.start_node("acceptor-2");
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn nodes_leave_an_empty_catalog_when_the_disks_return() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let controllers = cluster.list_node_ids("controller");
    let ids = ["compute-small-1", "gateway-1", "acceptor-1"];
    let get_path = |id| cluster.get_node(id).data_dir.unwrap();
    let list_incarnations = |id| {
        let log = cluster.read_log(id);
        let suffixes = log.split("registered incarnation=").skip(1);
        Vec::from_iter(suffixes.filter_map(|it| it.split_once(' ')?.0.parse::<u64>().ok()))
    };
    for id in &controllers {
        cluster.kill_node(id).await;
        std::fs::rename(get_path(id), get_path(id).with_extension("unmounted")).unwrap();
    }
    controllers.iter().for_each(|id| cluster.start_node(id));
    for id in ids {
        let incarnation = list_incarnations(id).pop();
        // A probe with a higher incarnation would make it register again.
        while list_incarnations(id).pop() <= incarnation {
            let count = list_incarnations(id).len();
            cluster.kill_node(id).await;
            if id == "acceptor-1" {
                cluster.wipe_node(id);
            }
            cluster.start_node(id);
            wait_until("it has registered", async || {
                list_incarnations(id).len() > count
            })
            .await;
        }
    }
    for id in &controllers {
        cluster.kill_node(id).await;
        cluster.wipe_node(id);
        std::fs::rename(get_path(id).with_extension("unmounted"), get_path(id)).unwrap();
    }
    controllers.iter().for_each(|id| cluster.start_node(id));
    for id in ids {
        cluster.wait_for_node_state(id, "up").await;
    }
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn earlier_releases_directory_is_not_labeled_with_a_peers_id() {
    let (cluster, id) = (start_cluster(&[]).await, "acceptor-1");
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    cluster.kill_node(id).await;
    cluster.kill_node("acceptor-2").await;
    let path = cluster.get_node(id).data_dir.unwrap().join("node.id");
    std::fs::remove_file(&path).unwrap();
    cluster.start_node_with(id, |argv| set_flag(argv, "--node-id", "acceptor-2"));
    wait_until("it has recovered", async || is_ready(&cluster, id).await).await;
    ledger.stop(&cluster).await;
    assert!(!path.exists(), "node.id names acceptor-2");

    cluster.restart_node(id).await;
    cluster.start_node("acceptor-2");
    wait_until("node.id names acceptor-1", async || {
        std::fs::read_to_string(&path).is_ok_and(|text| text.contains(id))
    })
    .await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn acceptor_that_restarts_in_a_handoff_recovers_while_another_is_down() {
    for step in ["after-handoff-term", "after-final-lsn"] {
        let cluster = TestCluster::start(&["--no-restart", "--compute", "small=3"]).await;
        let mut ledger = Ledger::create(&cluster, "ledger").await;
        cluster.kill_node("acceptor-3").await;
        let failpoint = cluster.arm_failpoint(step);
        let path = cluster
            .request_handoff("ledger", serde_json::json!({}))
            .await;
        failpoint.wait_until_reached().await;
        cluster.restart_node("acceptor-1").await;
        wait_until("the acceptor has the catalog's term", async || {
            cluster
                .read_log("acceptor-1")
                .matches("adopted the catalog")
                .count()
                >= 2
        })
        .await;
        drop(failpoint);
        cluster.wait_for_node_state("acceptor-1", "up").await;
        cluster.wait_for_handoff_state(&path, "completed").await;
        ledger.assert_complete(&cluster).await;
    }
}

#[tokio::test]
async fn unlabeled_directory_survives_two_starts_with_a_peers_id() {
    let (cluster, id) = (start_cluster(&[]).await, "acceptor-1");
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    cluster.kill_node("acceptor-2").await;
    let path = cluster.get_node(id).data_dir.unwrap().join("node.id");
    std::fs::remove_file(&path).unwrap();
    for start_count in 1..=2 {
        cluster.kill_node(id).await;
        cluster.start_node_with(id, |argv| set_flag(argv, "--node-id", "acceptor-2"));
        wait_until("it has recovered", async || is_ready(&cluster, id).await).await;
        ledger.assert_complete(&cluster).await;
        ledger.stop(&cluster).await;
        if start_count == 2 {
            let wait_for_label = wait_until("node.id exists", async || path.exists());
            let _ = tokio::time::timeout(TIMEOUT / 2, wait_for_label).await;
        }
        assert!(
            !path.exists(),
            "node.id names acceptor-2 after start {start_count}"
        );
    }
    cluster.restart_node(id).await;
    cluster.start_node("acceptor-2");
    wait_until("node.id exists", async || path.exists()).await;
    assert!(std::fs::read_to_string(&path).unwrap().contains(id));
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn unlabeled_directory_survives_a_peers_id_and_address() {
    let (cluster, id) = (start_cluster(&[]).await, "acceptor-1");
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    cluster.kill_node("acceptor-2").await;
    cluster.kill_node(id).await;
    let path = cluster.get_node(id).data_dir.unwrap().join("node.id");
    std::fs::remove_file(&path).unwrap();
    let address = get_flag(&cluster, "acceptor-2", "--listen");
    cluster.start_node_with(id, |argv| {
        set_flag(argv, "--node-id", "acceptor-2");
        set_flag(argv, "--listen", &address);
    });
    let wait_for_label = wait_until("node.id exists", async || path.exists());
    let _ = tokio::time::timeout(TIMEOUT / 2, wait_for_label).await;
    assert!(!path.exists(), "node.id names acceptor-2");

    cluster.restart_node(id).await;
    cluster.start_node("acceptor-2");
    wait_until("node.id exists", async || path.exists()).await;
    assert!(std::fs::read_to_string(&path).unwrap().contains(id));
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn wake_during_an_acceptors_restart_needs_only_a_majority() {
    let cluster = start_cluster(&[]).await;
    let ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    for id in ["acceptor-1", "acceptor-2"] {
        cluster.kill_node(id).await;
        cluster.wait_for_node_state(id, "down").await;
    }
    let restart_acceptor = async {
        cluster.wait_for_database_state("ledger", "starting").await;
        cluster.start_node("acceptor-2");
        wait_until("the acceptor has registered again", async || {
            let log = cluster.read_log("acceptor-2");
            log.matches("registered incarnation").count() > 1
        })
        .await;
    };
    let request_wake = async {
        loop {
            cluster.try_connect(&ledger.database, 0).await.ok();
        }
    };
    tokio::select! {
        () = restart_acceptor => {}
        () = request_wake => {}
    }
    let result = cluster.try_connect(&ledger.database, 0).await;
    let sqlstate = get_sqlstate(&result);
    assert_ne!(
        sqlstate,
        Some("57P03"),
        "the wake waits for the third acceptor"
    );
    result.unwrap();
}
