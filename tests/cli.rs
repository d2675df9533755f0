//! `tenure db` and `tenure node` against a running cluster.

use std::process::{Command, Stdio};

use serde_json::{Value, json};
use support::{TENURE, TestCluster, TestDatabase, query_integer, wait_until};
use tenure_test_support as support;
use tokio::io::{AsyncBufReadExt, BufReader};

const SMALL_CLUSTER: &[&str] = &["--compute", "small=2,large=1", "--page-servers", "1"];

async fn run_command(cluster: &TestCluster, line: &str) -> Result<String, String> {
    let output = cluster.run_cli(&line.split(' ').collect::<Vec<_>>()).await;
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

async fn get_json(cluster: &TestCluster, line: &str) -> Value {
    serde_json::from_str(
        &run_command(cluster, &format!("{line} --json"))
            .await
            .unwrap(),
    )
    .unwrap()
}

async fn assert_prints(cluster: &TestCluster, line: &str, expected: &str) {
    let output = run_command(cluster, line).await.unwrap();
    let words = output.split_whitespace().collect::<Vec<_>>().join(" ");
    assert!(words.contains(expected), "`{line}` printed:\n{output}");
}

async fn assert_fails(cluster: &TestCluster, line: &str, expected: &str) {
    let message = run_command(cluster, line).await.unwrap_err();
    assert!(message.contains(expected), "`{line}` printed:\n{message}");
}

#[tokio::test]
async fn database_lifecycle() {
    let cluster = &TestCluster::start(SMALL_CLUSTER).await;
    let created = get_json(
        cluster,
        "db create shop --idle-timeout 1h --autoscale false",
    )
    .await;
    let database: TestDatabase = serde_json::from_value(created).unwrap();
    assert_fails(cluster, "db create shop", "exists").await;
    assert_prints(cluster, "db url shop", &database.uri).await;
    assert_prints(
        cluster,
        "db list",
        "demo stopped small - 0 0 0 0 0.0% 0 B - shop stopped small",
    )
    .await;
    assert_prints(cluster, "db list --search HO", "HANDOFF shop stopped").await;
    assert_prints(cluster, "db update shop --max-sessions 7", "Updated").await;
    let settings = "Idle timeout 1h Session state pin Autoscale false Max sessions 7";
    assert_prints(cluster, "db show shop", settings).await;
    for (value, expected) in [("true", "Rebalance true"), ("default", "Rebalance -")] {
        assert_prints(
            cluster,
            &format!("db update shop --rebalance {value}"),
            "Updated",
        )
        .await;
        assert_prints(cluster, "db show shop", expected).await;
    }

    let session = cluster.connect(&database).await;
    session.batch_execute("CREATE TABLE t (x)").await.unwrap();
    let running = get_json(cluster, "db list --state running").await;
    assert_eq!(running["databases"].as_array().unwrap().len(), 1);
    assert_prints(cluster, "db log shop", "acceptor-1 1").await;
    assert_fails(cluster, "db stop shop", "session").await;
    assert_fails(cluster, "db delete shop", "session").await;
    let sessions = get_json(cluster, "db sessions shop").await;
    let id = sessions["sessions"][0]["id"].as_str().unwrap();
    assert_prints(cluster, "db sessions shop", &format!("{id} 127.0.0.1:")).await;
    assert_prints(cluster, &format!("db end-session shop {id}"), "Ended").await;
    wait_until("the session is closed", async || session.is_closed()).await;
    wait_until("shop stops", async || {
        run_command(cluster, "db stop shop").await.is_ok()
    })
    .await;

    let reset: TestDatabase =
        serde_json::from_value(get_json(cluster, "db reset-password shop").await).unwrap();
    assert_prints(cluster, "db url shop", &reset.uri).await;
    assert!(cluster.try_connect(&database, 0).await.is_err());
    assert_prints(cluster, "db delete shop", "Deleted").await;
    assert_fails(cluster, "db show shop", "does not exist").await;
    assert_fails(cluster, "db show ../nodes", "does not exist").await;
}

#[tokio::test]
async fn resize_explains_its_blockers_and_completes_after_the_remedy() {
    let cluster = &TestCluster::start(SMALL_CLUSTER).await;
    let database = cluster
        .create_database("shop", json!({ "autoscale": false }))
        .await;
    let session = cluster.connect(&database).await;
    assert_prints(cluster, "db move shop", "completed: compute-small-").await;
    session
        .batch_execute("CREATE TEMP TABLE t (x INTEGER); INSERT INTO t VALUES (7)")
        .await
        .unwrap();
    assert_prints(cluster, "db resize shop large --no-wait", "Handoff").await;
    assert_prints(cluster, "db cancel-handoff shop", "Cancelled").await;
    assert_fails(cluster, "db cancel-handoff shop", "no handoff in progress").await;

    let command = cluster.create_command(&["db", "resize", "shop", "large"]);
    let mut command = tokio::process::Command::from(command);
    command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true);
    let mut resize = command.spawn().unwrap();
    let mut lines = BufReader::new(resize.stderr.take().unwrap()).lines();
    let mut progress = String::new();
    while !progress.contains("Waiting.") {
        let line = tokio::time::timeout(support::TIMEOUT, lines.next_line())
            .await
            .unwrap();
        progress += &line
            .unwrap()
            .unwrap_or_else(|| panic!("resize ended after: {progress}"));
    }
    let remedy = "db update shop --session-state migrate";
    assert!(
        progress.contains("temp_object") && progress.contains(remedy),
        "{progress}"
    );
    assert_prints(cluster, "db show shop", remedy).await;
    let diagnostics = get_json(cluster, "diagnostics").await;
    let sessions = &diagnostics["databases"][1]["details"]["sessions"]["sessions"];
    assert_eq!(sessions[0]["pins"], json!(["temp_object"]));
    assert!(!diagnostics.to_string().contains(&database.password));

    assert_prints(cluster, remedy, "Updated").await;
    let output = tokio::time::timeout(support::TIMEOUT, resize.wait_with_output()).await;
    let output = output.unwrap().unwrap();
    assert!(output.status.success());
    assert!(String::from_utf8_lossy(&output.stdout).contains("-> compute-large-1"));
    assert_eq!(query_integer(&session, "SELECT x FROM t").await.unwrap(), 7);
    while let Some(line) = lines.next_line().await.unwrap() {
        progress += &line;
    }
    for phase in [
        "copied the cache",
        "term is issued",
        "the log committed",
        "won its term",
    ] {
        assert!(progress.contains(phase), "{progress}");
    }
    assert_prints(cluster, "db handoffs shop", "operator cancelled").await;

    assert_prints(cluster, "node drain compute-large-1 --wait", "is empty").await;
    assert_ne!(cluster.get_writer_node("shop").await, "compute-large-1");
}

#[tokio::test]
async fn commands_reach_a_remote_cluster_with_a_controller_down() {
    let cluster = &TestCluster::start(&[SMALL_CLUSTER, &["--no-restart"]].concat()).await;
    cluster.kill_node("controller-1").await;
    cluster.wait_for_node_state("controller-1", "down").await;
    let remote = format!("--admin-url {}", cluster.manifest.admin_urls.join(","));
    assert_fails(cluster, &format!("node list {remote}"), "needs a token").await;
    assert_fails(
        cluster,
        &format!("node list {remote} --admin-token wrong"),
        "token",
    )
    .await;
    let remote = format!("{remote} --admin-token {}", cluster.manifest.admin_token);
    assert_prints(
        cluster,
        &format!("node drain compute-large-1 {remote}"),
        "Draining",
    )
    .await;
    assert_prints(
        cluster,
        "node list",
        "compute-large-1 compute draining large",
    )
    .await;
    assert_prints(cluster, "node drain compute-large-1 --cancel", "again").await;
    assert_prints(cluster, "node list", "compute-large-1 compute up large").await;
    assert_fails(cluster, "node drain compute-huge-1", "compute-huge-1").await;
}

#[tokio::test]
async fn commands_find_a_local_cluster() {
    let cluster = TestCluster::start(SMALL_CLUSTER).await;
    let project = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(cluster.get_data_path(), project.path().join(".tenure")).unwrap();
    let subdirectory = project.path().join("src");
    std::fs::create_dir(&subdirectory).unwrap();
    let mut command = tokio::process::Command::new(TENURE);
    command
        .args(["db", "list"])
        .env_clear()
        .current_dir(subdirectory);
    assert!(support::run_client(&mut command).await.contains("demo"));

    // A flag overrides the variable, whose URL would be refused.
    command.env("TENURE_ADMIN_URL", "invalid");
    assert!(!support::run_command(&mut command).await.status.success());
    command.arg("--data-dir").arg(cluster.get_data_path());
    assert!(support::run_client(&mut command).await.contains("demo"));
}

#[test]
fn secret_file_is_one_line_as_any_editor_saves_it() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let read_secret = |text: &str| {
        std::fs::write(&file, text).unwrap();
        tenure_node::read_secret_file(file.path()).map_err(|error| error.to_string())
    };
    let secret = "0123456789abcdef";
    assert_eq!(
        read_secret(&format!("\u{feff}\r\n{secret} \r\n")).unwrap(),
        secret
    );
    assert!(
        read_secret(&format!("# token\n{secret}"))
            .unwrap_err()
            .contains("one line")
    );
    assert!(
        read_secret(&secret[1..])
            .unwrap_err()
            .contains("shorter than 16")
    );
}

#[test]
fn commands_without_a_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let run_tenure = |arguments: &[&str]| {
        let mut command = Command::new(TENURE);
        command
            .args(arguments)
            .env_clear()
            .current_dir(&directory)
            .output()
            .unwrap()
    };
    let listed = run_tenure(&["db", "list"]);
    assert!(!listed.status.success());
    assert!(String::from_utf8_lossy(&listed.stderr).contains("start one with `tenure up`"));
    // Generating completions also makes clap check every subcommand's definition.
    let completions = run_tenure(&["completions", "bash"]);
    assert!(String::from_utf8_lossy(&completions.stdout).contains("--session-state"));
}
