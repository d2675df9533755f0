use std::process::Output;

use serde_json::json;
use tokio::net::TcpStream;
use tokio::process::Command;

use crate::support::{TestCertificate, TestCluster, get_sqlstate, query_integer, wait_until};
use crate::{restart_with_flags, set_flags, start_cluster};

fn convert_to_wildcard(address: &str) -> String {
    format!("0.0.0.0:{}", address.rsplit_once(':').unwrap().1)
}

fn get_stderr(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned()
}

async fn wait_for_listener(address: &str) {
    let is_listening = async || TcpStream::connect(address).await.is_ok();
    wait_until(&format!("{address} is open"), is_listening).await;
}

#[tokio::test]
async fn gateway_beyond_loopback_serves_only_tls() {
    let cluster = start_cluster().await;
    let database = cluster.create_database("shop", json!({})).await;
    let certificate = TestCertificate::create(&cluster, "gateway");
    let address = &cluster.manifest.gateways[0];
    let wildcard_address = convert_to_wildcard(address);
    let mut flags = certificate.get_flags().to_vec();
    flags.push(("--sql-listen", &wildcard_address));
    restart_with_flags(&cluster, "gateway-1", &flags).await;
    wait_for_listener(address).await;

    let plaintext_result = cluster.try_connect(&database, 0).await;
    assert_eq!(get_sqlstate(&plaintext_result), Some("28000"));

    let session = cluster.connect_over_tls(&database, &certificate).await;
    let value = "x".repeat(3_000_000);
    let row = session.query_one("SELECT $1::text", &[&value]).await;
    assert!(row.unwrap().get::<_, &str>(0) == value);

    let mut psql = Command::new("psql");
    psql.args(["-XAtc", "SELECT 6 * 7", &database.uri])
        .env("PGSSLMODE", "verify-full")
        .env("PGSSLROOTCERT", &certificate.path)
        .env("PGCHANNELBINDING", "require");
    let output = psql.output().await.expect("psql is installed");
    assert_eq!(output.stdout, b"42\n", "{}", get_stderr(&output));
}

#[tokio::test]
async fn libpq_logs_in_with_a_certificate_that_has_no_channel_binding() {
    let cluster = start_cluster().await;
    let database = cluster.create_database("shop", json!({})).await;
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let certificate = TestCertificate::create_with_key(&cluster, "gateway", key);
    assert_libpq_logs_in(&cluster, &certificate, &database.uri, "prefer").await;
}

async fn assert_libpq_logs_in(
    cluster: &TestCluster,
    certificate: &TestCertificate,
    uri: &str,
    channel_binding: &str,
) {
    restart_with_flags(cluster, "gateway-1", &certificate.get_flags()).await;
    wait_for_listener(&cluster.manifest.gateways[0]).await;

    let mut psql = Command::new("psql");
    (psql.args(["-XAtc", "SELECT 6 * 7", uri])).env("PGSSLMODE", "require");
    psql.env("PGCHANNELBINDING", channel_binding);
    let output = psql.output().await.expect("psql is installed");
    assert_eq!(output.stdout, b"42\n", "{}", get_stderr(&output));
}

#[tokio::test]
async fn channel_binding_works_with_a_pss_sha384_certificate() {
    assert_pss_channel_binding("-sha384").await;
}

#[tokio::test]
async fn channel_binding_works_with_a_pss_sha256_certificate() {
    assert_pss_channel_binding("-sha256").await;
}

#[tokio::test]
async fn channel_binding_works_with_a_pss_sha512_certificate() {
    assert_pss_channel_binding("-sha512").await;
}

#[tokio::test]
async fn channel_binding_works_with_a_pss_sha224_certificate() {
    assert_pss_channel_binding("-sha224").await;
}

async fn assert_pss_channel_binding(hash_flag: &str) {
    let cluster = start_cluster().await;
    let database = cluster.create_database("shop", json!({})).await;
    let certificate = TestCertificate::create(&cluster, "gateway");
    let arguments =
        "req -x509 -nodes -subj /CN=gateway -newkey rsa:2048 -sigopt rsa_padding_mode:pss";
    let mut openssl = Command::new("openssl");
    openssl.args(arguments.split(' ')).arg(hash_flag);
    openssl.args(["-out", &certificate.path, "-keyout", &certificate.key_path]);
    let output = openssl.output().await.expect("openssl is installed");
    assert!(output.status.success(), "{}", get_stderr(&output));
    assert_libpq_logs_in(&cluster, &certificate, &database.uri, "require").await;
}

#[tokio::test]
async fn plaintext_listener_beyond_loopback_needs_a_flag() {
    let cluster = start_cluster().await;
    let database = cluster.create_database("shop", json!({})).await;
    for (id, flag, address) in [
        (
            "gateway-1",
            "--sql-listen",
            &cluster.manifest.gateways[0][..],
        ),
        (
            "controller-1",
            "--admin-listen",
            cluster.manifest.admin_urls[0].trim_start_matches("http://"),
        ),
    ] {
        let wildcard_address = convert_to_wildcard(address);
        let flags = [(flag, &wildcard_address[..]), ("--allow-plaintext", "")];
        cluster.kill_node(id).await;
        let mut argv = cluster.get_node(id).argv;
        set_flags(&mut argv, &flags[..1]);
        let arguments: Vec<_> = argv[1..].iter().map(String::as_str).collect();
        let output = cluster.run_cli(&arguments).await;
        let message = get_stderr(&output);
        assert!(!output.status.success());
        assert!(message.contains(flag) && message.contains("--allow-plaintext"));

        cluster.start_node_with(id, |argv| set_flags(argv, &flags));
        wait_for_listener(address).await;
    }
    cluster.get_database("shop").await;
    cluster.connect(&database).await;
}

#[tokio::test]
async fn admin_api_serves_the_cli_over_tls_on_every_controller() {
    let cluster = TestCluster::start(&["--compute", "small=1", "--no-restart"]).await;
    let certificate = TestCertificate::create(&cluster, "admin");
    let other_certificate = TestCertificate::create(&cluster, "other");
    let mut flags = certificate.get_flags().to_vec();
    flags.push(("--node-tls", "always"));
    for id in cluster.list_node_ids("controller") {
        restart_with_flags(&cluster, &id, &flags).await;
    }
    let run_cli = async |url: &str, ca_path: &str, command: &[&str]| {
        let token = &cluster.manifest.admin_token;
        let options = ["--admin-url", url, "--admin-token", token];
        let arguments = [command, &options, &["--admin-ca-file", ca_path]].concat();
        cluster.run_cli(&arguments).await
    };

    // Two of the three controllers forward the call to the leader.
    for (index, url) in cluster.manifest.admin_urls.iter().enumerate() {
        let (url, name) = (url.replace("http:", "https:"), format!("shop{index}"));
        wait_until("the controllers have a leader", async || {
            let output = run_cli(&url, &certificate.path, &["db", "list"]).await;
            output.status.success()
        })
        .await;
        let output = run_cli(&url, &certificate.path, &["db", "create", &name]).await;
        assert!(output.status.success(), "{}", get_stderr(&output));
    }

    let plaintext_url = &cluster.manifest.admin_urls[0];
    let url = plaintext_url.replace("http:", "https:");
    let (untrusted, plaintext) = tokio::join!(
        run_cli(&url, &other_certificate.path, &["db", "list"]),
        run_cli(plaintext_url, &certificate.path, &["db", "list"]),
    );
    assert!(!untrusted.status.success() && !plaintext.status.success());
    let message = get_stderr(&untrusted);
    assert!(message.contains("certificate"), "{message}");
}

#[tokio::test]
async fn cluster_commits_and_hands_off_with_tls_between_all_nodes() {
    let cluster = TestCluster::start(&["--compute", "small=2", "--no-restart"]).await;
    for node in &cluster.manifest.nodes {
        restart_with_flags(&cluster, &node.id, &[("--node-tls", "always")]).await;
    }
    let database = cluster.create_database("shop", json!({})).await;
    wait_until("the gateway admits a client", async || {
        cluster.try_connect(&database, 0).await.is_ok()
    })
    .await;
    let session = cluster.connect(&database).await;
    let insert = "CREATE TABLE files (body BLOB); INSERT INTO files VALUES (randomblob(5000000))";
    session.batch_execute(insert).await.unwrap();

    let handoff = cluster.request_handoff("shop", json!({})).await;
    cluster.wait_for_handoff_state(&handoff, "completed").await;
    let size = query_integer(&session, "SELECT length(hex(body)) FROM files").await;
    assert_eq!(size.unwrap(), 10_000_000);
}

#[tokio::test]
async fn migration_names_the_flag_for_an_untrusted_certificate() {
    let cluster = start_cluster().await;
    cluster.create_database("shop", json!({})).await;
    let [certificate, other] = ["gateway", "other"].map(|it| TestCertificate::create(&cluster, it));
    restart_with_flags(&cluster, "gateway-1", &certificate.get_flags()).await;
    wait_for_listener(&cluster.manifest.gateways[0]).await;
    let path = cluster.get_data_path().join("change.sql");
    std::fs::write(&path, "CREATE TABLE t (id int)").unwrap();
    let run_migration = async |ca_path| {
        let path = path.to_str().unwrap();
        let arguments = [
            "db",
            "migrate",
            path,
            "--prefix",
            "shop",
            "--gateway-ca-file",
            ca_path,
        ];
        cluster.run_cli(&arguments).await
    };

    let report = String::from_utf8(run_migration(&other.path).await.stdout).unwrap();
    assert!(report.contains("check --gateway-ca-file"), "{report}");
    let output = run_migration(&certificate.path).await;
    assert!(output.status.success(), "{}", get_stderr(&output));
}
