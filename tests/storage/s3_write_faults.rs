//! An S3 server that refuses a page server's writes, and answers its other requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::s3::{SeaweedServer, UP_ARGUMENTS};
use super::*;

const FORBIDDEN: &[u8] =
    b"HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

/// The proxy sends it only until the object `reserve` is deleted.
const QUOTA_EXCEEDED: &[u8] =
    b"HTTP/1.1 403 QuotaExceeded\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

/// Maps the first bytes of a `PUT` request to the proxy's response, or to `None` to forward it.
type Refusal = fn(&str) -> Option<&'static [u8]>;

async fn forward_requests(
    mut client: TcpStream,
    server_address: String,
    refuses_writes: Arc<AtomicBool>,
    refusal: Refusal,
) -> std::io::Result<()> {
    let mut server = TcpStream::connect(server_address).await?;
    let (mut request, mut response) = (vec![0; 65536], vec![0; 65536]);
    let error_response = loop {
        tokio::select! {
            length = client.read(&mut request) => match &request[..length?] {
                [] => return Ok(()),
                bytes if bytes.starts_with(b"PUT /") && refuses_writes.load(Ordering::SeqCst) => {
                    match refusal(&String::from_utf8_lossy(bytes)) {
                        Some(error_response) => break error_response,
                        None => server.write_all(bytes).await?,
                    }
                }
                bytes => {
                    let frees_space = String::from_utf8_lossy(bytes).contains("/reserve</Key>");
                    if frees_space && refusal("") == Some(QUOTA_EXCEEDED) {
                        refuses_writes.store(false, Ordering::SeqCst);
                    }
                    server.write_all(bytes).await?
                }
            },
            length = server.read(&mut response) => match &response[..length?] {
                [] => return Ok(()),
                bytes => client.write_all(bytes).await?,
            },
        }
    };
    client.write_all(error_response).await?;
    tokio::io::copy(&mut client, &mut tokio::io::sink())
        .await
        .map(drop)
}

/// Returns a cluster whose only running page server is `page-server-1`, the URL of its proxy, and the
/// flag that makes the proxy answer writes with `refusal`.
async fn start_proxied_cluster(
    server: &SeaweedServer,
    refusal: Refusal,
) -> (TestCluster, String, Arc<AtomicBool>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_url = format!("http://{}", listener.local_addr().unwrap());
    let refuses_writes = Arc::<AtomicBool>::default();
    let (address, flag) = (
        server.s3_url.replace("http://", ""),
        Arc::clone(&refuses_writes),
    );
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward_requests(
                client,
                address.clone(),
                Arc::clone(&flag),
                refusal,
            ));
        }
    });
    let arguments = [&UP_ARGUMENTS[..], &["--no-restart"]].concat();
    let environment = s3::build_environment(&proxy_url);
    let cluster = TestCluster::start_with_environment(&arguments, &environment).await;
    cluster.kill_node("page-server-2").await;
    cluster.wait_for_node_state("page-server-2", "down").await;
    (cluster, proxy_url, refuses_writes)
}

/// A restarted node does not inherit the cluster's environment, and without credentials the S3 client
/// would call the instance metadata service.
fn start_page_server(cluster: &TestCluster, id: &str, s3_url: &str) {
    let variables = s3::build_environment(s3_url).map(|(name, value)| format!("{name}={value}"));
    cluster.start_node_with(id, |argv| {
        argv.splice(..0, std::iter::once("env".into()).chain(variables));
    });
}

async fn start_s3_server() -> SeaweedServer {
    SeaweedServer::start(&reqwest::Client::builder().no_proxy().build().unwrap()).await
}

#[tokio::test]
async fn catalog_is_restored_while_the_bucket_is_full() {
    let server = start_s3_server().await;
    let (cluster, _, refuses_writes) =
        start_proxied_cluster(&server, |_| Some(QUOTA_EXCEEDED)).await;
    let backup = cluster.get_data_path().join("backup").display().to_string();
    let output = cluster.run_cli(&["catalog", "backup", &backup]).await;
    assert!(output.status.success(), "{}", get_stderr(&output));
    let ids = cluster.list_node_ids("controller");
    for id in &ids {
        cluster.kill_node(id).await;
        cluster.wipe_node(id);
    }
    refuses_writes.store(true, Ordering::SeqCst);
    ids.iter().for_each(|id| cluster.start_node(id));
    cluster.get("/v1/nodes").await.expect_status(200);
    let acceptors = cluster.list_node_ids("acceptor").join(",");
    let output = cluster
        .run_cli(&["catalog", "restore", &backup, "--acceptors", &acceptors])
        .await;
    assert!(output.status.success(), "{}", get_stderr(&output));
}

#[tokio::test]
async fn restarted_page_server_joins_while_the_bucket_is_full() {
    let server = start_s3_server().await;
    let (cluster, proxy_url, refuses_writes) =
        start_proxied_cluster(&server, |_| Some(FORBIDDEN)).await;
    cluster.kill_node("page-server-1").await;
    cluster.wait_for_node_state("page-server-1", "down").await;
    refuses_writes.store(true, Ordering::SeqCst);
    start_page_server(&cluster, "page-server-1", &proxy_url);
    cluster.wait_for_node_state("page-server-1", "up").await;
}

#[tokio::test]
async fn page_server_whose_writes_fail_stops_being_the_uploader() {
    check_uploader_change(|_| Some(FORBIDDEN)).await;
}

#[tokio::test]
async fn page_server_whose_writes_hang_stops_being_the_uploader() {
    check_uploader_change(|_| Some(b"")).await;
}

#[tokio::test]
async fn page_server_that_can_write_only_empty_objects_stops_being_the_uploader() {
    check_uploader_change(|request| {
        (!request.contains("content-length: 0\r\n")).then_some(FORBIDDEN)
    })
    .await;
}

#[tokio::test]
async fn page_server_that_can_write_only_probes_stops_being_the_uploader() {
    // A stall of the S3 server can also move the uploads, so one success proves nothing.
    for _ in 0..3 {
        check_uploader_change(|request| (!request.contains("/probe-")).then_some(FORBIDDEN)).await;
    }
}

#[tokio::test]
async fn page_server_that_cannot_write_indexes_stops_being_the_uploader() {
    check_uploader_change(|request| request.contains("/indexes/").then_some(FORBIDDEN)).await;
}

#[tokio::test]
async fn page_server_whose_nonempty_writes_hang_stops_being_the_uploader() {
    // A stall of the S3 server can also move the uploads.
    for _ in 0..3 {
        check_uploader_change(|request| {
            (!request.contains("content-length: 0\r\n")).then_some(b"")
        })
        .await;
    }
}

async fn check_uploader_change(refusal: Refusal) {
    let server = start_s3_server().await;
    let (cluster, _, refuses_writes) = start_proxied_cluster(&server, refusal).await;
    let shop = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&shop).await;
    client
        .batch_execute("CREATE TABLE items (id INTEGER)")
        .await
        .unwrap();
    start_page_server(&cluster, "page-server-2", &server.s3_url);
    cluster.wait_for_node_state("page-server-2", "up").await;
    refuses_writes.store(true, Ordering::SeqCst);
    client
        .batch_execute("INSERT INTO items VALUES (1)")
        .await
        .unwrap();
    // A branch needs an upload. The timeout is several times that of a link fault's verdict.
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(20);
    let request = json!({"name": "child", "ancestor": {"name": "shop"}});
    loop {
        let response = cluster.post("/v1/databases", request.clone()).await;
        if response.status != 503 {
            response.expect_status(201);
            break;
        }
        assert!(
            std::time::Instant::now() < deadline,
            "the page server whose writes fail is still the uploader"
        );
    }
}
