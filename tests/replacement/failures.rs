//! Successors that fail, and the main process that stands for them.

use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixStream;
use std::process::Command;

use rustix::process::Signal;

use crate::support::{TENURE, TestCluster, query_integer, send_signal, wait_until};
use crate::{
    CLUSTER_ARGUMENTS, GATEWAY, create_shop, replace_gateway, restart_gateway, try_replace_gateway,
    wait_for_exit,
};

#[tokio::test]
async fn old_process_serves_on_if_the_new_one_cannot_start() {
    let cluster = TestCluster::start(CLUSTER_ARGUMENTS).await;
    let program = cluster.get_data_path().join("tenure");
    symlink(TENURE, &program).unwrap();
    restart_gateway(&cluster, |argv| argv[0] = program.display().to_string()).await;
    let database = create_shop(&cluster).await;
    let client = cluster.connect(&database).await;
    client
        .batch_execute("CREATE TEMP TABLE notes AS SELECT 7 AS n")
        .await
        .unwrap();
    let expect_failure = async |expected: &str| {
        let error = try_replace_gateway(&cluster).await.unwrap_err();
        assert!(error.contains(expected), "{error}");
        cluster.connect(&database).await;
    };

    let secret_path = cluster.get_data_path().join("cluster-secret");
    let secret = std::fs::read(&secret_path).unwrap();
    std::fs::remove_file(&secret_path).unwrap();
    expect_failure("--secret-file").await;
    std::fs::write(&secret_path, "another cluster's secret, of a valid length").unwrap();
    expect_failure("cannot reach a controller").await;
    std::fs::write(&secret_path, secret).unwrap();

    std::fs::remove_file(&program).unwrap();
    expect_failure("cannot run").await;
    symlink("/usr/bin/false", &program).unwrap();
    expect_failure("exit status: 1").await;
    std::fs::remove_file(&program).unwrap();
    symlink(TENURE, &program).unwrap();
    replace_gateway(&cluster).await;
    assert_eq!(
        query_integer(&client, "SELECT n FROM notes").await.unwrap(),
        7
    );

    let output = cluster.run_cli(&["node", "replace", "acceptor-1"]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("is not a gateway"));
}

/// The failpoint is after the successor has taken the session's lease, and before it confirms that.
#[cfg(debug_assertions)]
#[tokio::test]
async fn old_process_resumes_an_unconfirmed_session_if_the_new_one_dies_or_hangs() {
    let (cluster, database) = crate::start_shop().await;
    let client = cluster.connect(&database).await;
    client
        .batch_execute("CREATE TEMP TABLE notes AS SELECT 7 AS n")
        .await
        .unwrap();
    let failpoint = cluster.get_data_path().join("gateway-adopt-session");
    for signal in [Signal::KILL, Signal::STOP] {
        crate::wait_for_session_count(&cluster, 1).await;
        std::fs::write(&failpoint, "").unwrap();
        let inject_fault = async {
            let is_reached = async || failpoint.with_extension("reached").exists();
            wait_until("the successor has the lease", is_reached).await;
            signal_successor(&cluster, signal);
        };
        // The operator gets an error only if the fault comes within a second.
        let _ = tokio::join!(try_replace_gateway(&cluster), inject_fault);
        assert_eq!(
            query_integer(&client, "SELECT n FROM notes").await.unwrap(),
            7
        );
        cluster.connect(&database).await;
        std::fs::remove_file(failpoint.with_extension("reached")).unwrap();
    }
    replace_gateway(&cluster).await;
    assert_eq!(
        query_integer(&client, "SELECT n FROM notes").await.unwrap(),
        7
    );
}

#[cfg(debug_assertions)]
#[tokio::test]
async fn resumed_listener_gets_notifications_after_the_new_process_dies() {
    let (cluster, database) = crate::start_shop().await;
    let mut listener = cluster.connect_listener(&database).await;
    crate::wait_for_session_count(&cluster, 1).await;
    let failpoint = cluster.arm_failpoint("gateway-adopt-session");
    let kill_successor = async {
        failpoint.wait_until_reached().await;
        signal_successor(&cluster, Signal::KILL);
    };
    let _ = tokio::join!(try_replace_gateway(&cluster), kill_successor);
    let sender = cluster.connect(&database).await;
    sender
        .batch_execute("NOTIFY events, 'a'; NOTIFY events, 'end'")
        .await
        .unwrap();
    wait_until("a notification arrives", async || {
        !listener.notifications.is_empty()
    })
    .await;
    assert_eq!(listener.receive_until_end().await.unwrap(), ["a"]);
}

#[cfg(debug_assertions)]
fn signal_successor(cluster: &TestCluster, signal: Signal) {
    let pid = cluster.get_node(GATEWAY).pid;
    let children = std::fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"));
    send_signal(children.unwrap().trim().parse().unwrap(), signal);
}

#[tokio::test]
async fn supervisor_restarts_a_replaced_gateway_when_either_process_dies() {
    let mut cluster = TestCluster::start(&["--controllers", "1", "--compute", "small=1"]).await;
    let database = create_shop(&cluster).await;
    for is_main_process_killed in [true, false] {
        let main_pid = cluster.get_node(GATEWAY).pid;
        let middle = replace_gateway(&cluster).await;
        let pid = replace_gateway(&cluster).await.pid;
        wait_for_exit(middle.pid).await;
        send_signal(
            if is_main_process_killed {
                main_pid
            } else {
                pid
            },
            Signal::KILL,
        );
        wait_for_exit(main_pid).await;
        wait_for_exit(pid).await;
        wait_until("the gateway has restarted", async || {
            cluster.get_node(GATEWAY).pid != main_pid
                && cluster.try_connect(&database, 0).await.is_ok()
        })
        .await;
    }
    let pid = replace_gateway(&cluster).await.pid;
    cluster.stop(Signal::TERM).await;
    wait_for_exit(pid).await;
}

/// The frame is written out because every build must understand it.
#[test]
fn successor_refuses_another_transfer_version() {
    let message = b"\x81\xacCheckVersion\x00";
    let header = [0, 0, 0, message.len() as u8, 0, 0, 0, 0, 0, 0, 0, 1, 0];
    let (mut socket, successor_socket) = UnixStream::pair().unwrap();
    socket.write_all(&[&header[..], message].concat()).unwrap();
    let flags = "--node-id=gateway-1 --listen=127.0.0.1:0 --sql-listen=127.0.0.1:0 \
        --controllers=127.0.0.1:0 --secret-file=unread --successor";
    let output = Command::new(TENURE)
        .arg("gateway")
        .args(flags.split(' '))
        .stdin(OwnedFd::from(successor_socket))
        .output();
    assert_eq!(output.unwrap().status.code(), Some(1));
    let mut response = Vec::new();
    socket.read_to_end(&mut response).unwrap();
    let response = String::from_utf8_lossy(&response);
    assert!(
        response.contains("Refused") && response.contains("transfer version 0"),
        "{response}"
    );
}

#[tokio::test]
async fn old_process_reports_success_while_it_still_counts_a_moved_session() {
    let (cluster, database) = crate::start_shop().await;
    let client = cluster.connect(&database).await;
    crate::wait_for_session_count(&cluster, 1).await;
    let failpoint = cluster.arm_failpoint("gateway-exported-session");
    replace_gateway(&cluster).await;
    failpoint.wait_until_reached().await;
    assert_eq!(
        query_integer(&client, "SELECT count(*) FROM items")
            .await
            .unwrap(),
        3
    );
}
