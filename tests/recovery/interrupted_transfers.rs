//! The connection to an acceptor is reset repeatedly during the transfer of a large commit.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use crate::ledger::Ledger;
use crate::operator::{get_flag, set_flag};
use crate::start_cluster;
use crate::support::{TestCluster, wait_until};

const RESET_COUNT: usize = 8;
const RESET_OFFSET: u64 = 8 << 20;
/// Together, these delays exceed the 10 s for which a writer waits without progress.
const RESET_DELAY: Duration = Duration::from_millis(2500);

/// Each of `resets` ends one connection after `reset_offset` bytes from the client.
async fn relay_connection(
    mut client: TcpStream,
    address: &str,
    resets: &Semaphore,
    reset_offset: u64,
) -> std::io::Result<u64> {
    let mut server = TcpStream::connect(address).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (mut client_reader, mut client_writer) = client.split();
    let (mut server_reader, mut server_writer) = server.split();
    let relay_requests = async {
        let size = copy(
            &mut (&mut client_reader).take(reset_offset),
            &mut server_writer,
        )
        .await?;
        if size == reset_offset && resets.forget_permits(1) == 1 {
            tokio::time::sleep(RESET_DELAY).await;
            return Ok(size);
        }
        copy(&mut client_reader, &mut server_writer).await
    };
    tokio::select! {
        result = relay_requests => result,
        result = copy(&mut server_reader, &mut client_writer) => result,
    }
}

/// Its staged records make progress between the resets, so they must exceed `RESET_COUNT * RESET_OFFSET`.
#[tokio::test]
async fn large_commit_outlasts_eight_connection_resets() {
    commit_through_resets(start_cluster(&[]).await, 720, RESET_OFFSET).await;
}

/// It is too small to be staged, so each reset starts its transfer again.
#[tokio::test]
async fn large_record_outlasts_eight_connection_resets() {
    commit_through_resets(start_cluster(&[]).await, 80, RESET_OFFSET / 8).await;
}

async fn commit_through_resets(cluster: TestCluster, row_count: usize, reset_offset: u64) {
    let id = "acceptor-2";
    let address = get_flag(&cluster, id, "--listen");
    let hidden_address = address.replace("127.0.0.1", "127.0.0.2");
    cluster.kill_node(id).await;
    let listener = TcpListener::bind(&address).await.unwrap();
    cluster.start_node_with(id, |argv| {
        set_flag(argv, "--listen", &hidden_address);
        argv.push(format!("--advertise={address}"));
    });
    let resets = Arc::new(Semaphore::new(RESET_COUNT));
    let proxy_resets = resets.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (address, resets) = (hidden_address.clone(), proxy_resets.clone());
            tokio::spawn(
                async move { relay_connection(client, &address, &resets, reset_offset).await },
            );
        }
    });
    let has_recovered = async || cluster.read_log(id).matches("every log counts").count() > 1;
    wait_until("the acceptor has recovered", has_recovered).await;
    cluster.wait_for_node_state(id, "up").await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let session = ledger.connect(&cluster).await;
    session
        .batch_execute("CREATE TABLE blobs (data bytea)")
        .await
        .unwrap();
    cluster.kill_node("acceptor-1").await;

    let insert =
        format!("INSERT INTO blobs SELECT randomblob(100000) FROM generate_series(1, {row_count})");
    session.batch_execute(&insert).await.unwrap();
    assert_eq!(resets.available_permits(), 0);
    ledger.assert_complete(&cluster).await;
}
