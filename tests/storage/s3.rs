//! The whole life of a database on a real S3 server, SeaweedFS, which the test starts.

use std::fs::File;
use std::process::{Child, Command, Stdio};

use rustix::process::Signal;
use serde_json::json;
use support::PortRange;

use super::*;

const ACCESS_KEY: &str = "tenure";
const SECRET_KEY: &str = "the-secret-of-this-test";
pub const UP_ARGUMENTS: [&str; 5] = [
    "--compute",
    "small=1",
    "--object-store",
    "s3://pages/cluster",
    NO_GRACE_PERIOD,
];

pub struct SeaweedServer {
    process: Child,
    filer_url: String,
    pub s3_url: String,
    _ports: (PortRange, File),
    _directory: tempfile::TempDir,
}

impl Drop for SeaweedServer {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// The services of SeaweedFS call each other through sockets in `/tmp` that are named after their ports.
/// So the range also needs a lock there, against a test run in another network namespace.
fn reserve_ports() -> (PortRange, File) {
    let mut locked_ranges = Vec::new();
    loop {
        let ports = PortRange::reserve();
        let path = format!("/tmp/tenure-seaweedfs-{}.lock", ports.base_port);
        // The file of another user is only readable.
        let file = File::open(&path).or_else(|_| File::create(&path)).unwrap();
        match file.try_lock() {
            Ok(()) => return (ports, file),
            Err(_) => locked_ranges.push(ports),
        }
    }
}

impl SeaweedServer {
    pub async fn start(http: &reqwest::Client) -> Self {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let ports = reserve_ports();
        let get_port = |offset| ports.0.base_port + offset;
        let executable =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("target/test-clients/seaweedfs/bin/weed");
        let mut command = Command::new(if executable.exists() {
            &executable
        } else {
            Path::new("weed")
        });
        command.args([
            "server",
            "-s3",
            "-dir=.",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
        ]);
        command.args([
            "-master.volumeSizeLimitMB=64",
            "-volume.max=30",
            "-volume.minFreeSpace=0",
        ]);
        command.args(["-s3.port.iceberg=0", "-master.telemetry=false"]);
        command.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        for (offset, service) in (0..).step_by(2).zip(["master", "volume", "filer", "s3"]) {
            command.arg(format!("-{service}.port={}", get_port(offset)));
            command.arg(format!("-{service}.port.grpc={}", get_port(offset + 1)));
        }
        let log = File::create(directory.path().join("log")).unwrap();
        command
            .env("AWS_ACCESS_KEY_ID", ACCESS_KEY)
            .env("AWS_SECRET_ACCESS_KEY", SECRET_KEY);
        command
            .current_dir(&directory)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log);
        let server = Self {
            process: command
                .spawn()
                .expect("cannot run `weed`; scripts/test installs SeaweedFS"),
            filer_url: format!("http://127.0.0.1:{}/buckets/pages/", get_port(4)),
            s3_url: format!("http://127.0.0.1:{}", get_port(6)),
            _ports: ports,
            _directory: directory,
        };
        wait_until("SeaweedFS has a bucket", async || {
            let is_success = |response: reqwest::Response| response.status().is_success();
            http.get(&server.s3_url).send().await.is_ok()
                && http
                    .post(&server.filer_url)
                    .send()
                    .await
                    .is_ok_and(is_success)
        })
        .await;
        server
    }

    /// Returns the number of entries in a directory of the bucket.
    async fn count_objects(&self, http: &reqwest::Client, directory: &str) -> usize {
        let request = http.get(format!("{}{directory}/", self.filer_url));
        let response = request
            .header("Accept", "application/json")
            .send()
            .await
            .unwrap();
        let listing: Value = response.json().await.unwrap_or_default();
        listing["Entries"].as_array().map_or(0, Vec::len)
    }
}

pub fn build_environment(s3_url: &str) -> [(&str, &str); 5] {
    [
        ("AWS_ENDPOINT", s3_url),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", ACCESS_KEY),
        ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
        ("NO_PROXY", "127.0.0.1"),
    ]
}

#[tokio::test]
async fn a_cluster_keeps_its_pages_in_s3() {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let server = SeaweedServer::start(&http).await;
    let environment = build_environment(&server.s3_url);
    let mut cluster = TestCluster::start_with_environment(&UP_ARGUMENTS, &environment).await;

    // 24 MB make a layer of two parts.
    let path = cluster.get_data_path().join("shop.db");
    let sql = "CREATE TABLE items (id INTEGER PRIMARY KEY, payload BLOB); \
               WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 24000) \
               INSERT INTO items (payload) SELECT randomblob(1000) FROM numbers";
    rusqlite::Connection::open(&path)
        .unwrap()
        .execute_batch(sql)
        .unwrap();
    let arguments = [
        "import",
        "shop",
        path.to_str().unwrap(),
        "--retention",
        "1s",
    ];
    let shop = create_with_cli(&cluster, &arguments).await;
    let directory = get_object_directory(&cluster, "shop").await;
    let layers = format!(
        "cluster/{}/layers",
        directory.file_name().unwrap().display()
    );
    let child = create_branch(&cluster, "child", json!({"name": "shop"})).await;
    for _ in 0..5 {
        insert_items(&cluster.connect(&shop).await, 10).await;
        stop_database(&cluster, "shop").await;
    }
    let is_collected = async || server.count_objects(&http, &layers).await <= 4;
    wait_until("the history is merged and collected", is_collected).await;

    // Neither a new cluster nor a restore gets the store of a running cluster.
    let [backup, second] =
        ["backup", "second"].map(|name| cluster.get_data_path().join(name).display().to_string());
    let output = cluster.run_cli(&["catalog", "backup", &backup]).await;
    assert!(output.status.success(), "{}", get_stderr(&output));
    let ports = PortRange::reserve();
    let port = ports.base_port.to_string();
    let mut command = vec!["up", "--data-dir", &second, "--base-port", &port];
    command.extend(UP_ARGUMENTS);
    assert_refusal(
        &cluster.run_cli(&command).await,
        "belongs to another cluster",
    );
    command.extend(["--restore", &backup]);
    assert_refusal(&cluster.run_cli(&command).await, "a running cluster uses");

    cluster.stop(Signal::KILL).await;
    let output = cluster
        .run_cli(&["up", "--object-store", "s3://pages/other"])
        .await;
    assert_refusal(&output, "keeps its pages in s3://pages/cluster");
    cluster.start_again().await;
    assert_eq!(count_stored_items(&cluster, &shop).await, 24_050);
    delete_database(&cluster, "shop").await;
    let is_pinned_only = async || server.count_objects(&http, &layers).await == 2;
    wait_until("only the pinned layer is left", is_pinned_only).await;

    // A cluster with new disks takes the store over, and finds the tombstone.
    cluster.stop(Signal::KILL).await;
    let arguments = [&UP_ARGUMENTS[..], &["--restore", &backup]].concat();
    let cluster = TestCluster::start_with_environment(&arguments, &environment).await;
    cluster.get("/v1/databases/shop").await.expect_status(404);
    assert_eq!(count_stored_items(&cluster, &child).await, 24_000);
    delete_database(&cluster, "child").await;
    let output = cluster.run_cli(&["catalog", "release-history"]).await;
    assert!(output.status.success(), "{}", get_stderr(&output));
    wait_until("no layer is left", async || {
        server.count_objects(&http, &layers).await == 0
    })
    .await;
    assert!(!get_store_path(&cluster).exists());
}
