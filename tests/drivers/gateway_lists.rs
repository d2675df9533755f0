//! With the settings of `docs/fleet.md`, drivers leave a gateway that is paused or dead.

use futures::future::join_all;
use serde_json::json;
use tokio::process::Command;

use crate::support::{
    PortRange, TestCluster, TestDatabase, query_integer, run_client, run_command, wait_until,
};

async fn start_two_gateways() -> (TestCluster, TestDatabase, tokio_postgres::Client, String) {
    let cluster =
        TestCluster::start(&["--no-restart", "--controllers", "1", "--gateways", "2"]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.try_connect(&database, 1).await.unwrap();
    let hosts = Vec::from_iter(cluster.manifest.gateways.iter().map(ToString::to_string)).join(",");
    (cluster, database, client, hosts)
}

async fn wait_for_queries(client: &tokio_postgres::Client, text: &str, expected: i64) {
    let sql = format!(
        "SELECT count(*) FROM pg_stat_activity WHERE query LIKE '%{text}%' AND pid <> pg_backend_pid()"
    );
    let have_started = async || query_integer(client, &sql).await.unwrap() == expected;
    wait_until("the clients have sent their queries", have_started).await;
}

#[tokio::test]
async fn drivers_connect_through_the_next_listed_gateway() {
    let (cluster, database, _lease, hosts) = start_two_gateways().await;
    let location = format!(
        "postgresql://{hosts}/shop?user=shop&password={}",
        database.password
    );
    let assert_drivers_connect = async || {
        let (mut psql, mut java) = (Command::new("psql"), Command::new("java"));
        psql.args([
            "-XAtc",
            "SELECT 1",
            &format!("{location}&connect_timeout=10"),
        ]);
        java.args([
            "-cp",
            "/usr/share/java/postgresql.jar",
            "tests/drivers/java/SelectOne.java",
        ]);
        java.arg(format!(
            "jdbc:{location}&connectTimeout=10&socketTimeout=20"
        ));
        let (psql_output, java_output) = tokio::join!(run_client(&mut psql), run_client(&mut java));
        assert_eq!([psql_output, java_output], ["1\n"; 2]);
    };
    cluster.pause_node("gateway-1");
    assert_drivers_connect().await;
    cluster.kill_node("gateway-1").await;
    assert_drivers_connect().await;
}

#[tokio::test]
async fn open_sessions_leave_a_paused_gateway_after_their_timeouts() {
    let (cluster, database, client, hosts) = start_two_gateways().await;
    client
        .batch_execute("CREATE TABLE phase (id int)")
        .await
        .unwrap();
    let password = &database.password;
    let url = format!(
        "jdbc:postgresql://{hosts}/shop?user=shop&password={password}&connectTimeout=2&socketTimeout=20"
    );
    let scripts = [
        format!("python tests/drivers/python/leave_gateway.py psycopg {hosts} {password}"),
        format!("python tests/drivers/python/leave_gateway.py asyncpg {hosts} {password}"),
        format!(
            "java -cp /usr/share/java/postgresql.jar tests/drivers/java/LeaveGateway.java '{url}'"
        ),
    ];
    let run_script =
        async |script: &String| run_client(&mut cluster.create_shell_command(script)).await;
    let pause_gateway = async {
        wait_for_queries(&client, "FROM phase", 3).await;
        cluster.pause_node("gateway-1");
        client
            .batch_execute("INSERT INTO phase VALUES (1)")
            .await
            .unwrap();
    };
    let (outputs, ()) = tokio::join!(join_all(scripts.iter().map(run_script)), pause_gateway);
    for (script, output) in scripts.iter().zip(outputs) {
        assert!(
            output.trim().parse::<u32>().unwrap() > 0,
            "{script} used the second gateway"
        );
    }
}

#[tokio::test]
async fn load_balancer_ends_the_statement_of_a_libpq_client_at_a_paused_gateway() {
    let (cluster, database, client, _) = start_two_gateways().await;
    let ports = PortRange::reserve();
    let mut config = format!(
        "listen tenure
           bind 127.0.0.1:{}
           timeout connect 1s
           option httpchk GET /health
           default-server check inter 1s fall 2 on-marked-down shutdown-sessions\n",
        ports.base_port
    );
    for (index, (id, flag)) in [("gateway-1", ""), ("gateway-2", "backup")]
        .iter()
        .enumerate()
    {
        let url = cluster.get_node(id).monitoring_url.unwrap();
        let (address, port) = (
            &cluster.manifest.gateways[index],
            url.rsplit(':').next().unwrap(),
        );
        config += &format!("server {id} {address} port {port} {flag}\n");
    }
    let config_path = cluster.get_data_path().join("haproxy.cfg");
    std::fs::write(&config_path, config).unwrap();
    let mut haproxy = Command::new("/usr/sbin/haproxy");
    haproxy
        .args(["-db", "-n", "100", "-f"])
        .arg(config_path)
        .kill_on_drop(true);
    let _haproxy = haproxy.spawn().unwrap();

    let uri = format!(
        "postgresql://shop:{}@127.0.0.1:{}/shop",
        database.password, ports.base_port
    );
    let run_psql = async |sql| run_command(Command::new("psql").args(["-XAtc", sql, &uri])).await;
    wait_until("HAProxy listens", async || {
        run_psql("SELECT 1").await.status.success()
    })
    .await;
    let pause_gateway = async {
        wait_for_queries(&client, "pg_sleep", 1).await;
        cluster.pause_node("gateway-1");
    };
    let (output, ()) = tokio::join!(run_psql("SELECT pg_sleep(3600)"), pause_gateway);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        message.contains("connection to server was lost"),
        "{message}"
    );
    assert_eq!(run_psql("SELECT 1").await.stdout, b"1\n");
}
