//! libpq and pgJDBC pass over a gateway that is paused or dead.

use serde_json::json;
use tokio::process::Command;

use crate::support::{TestCluster, run_client};

#[tokio::test]
async fn drivers_connect_through_the_next_listed_gateway() {
    let cluster =
        TestCluster::start(&["--no-restart", "--controllers", "1", "--gateways", "2"]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let _lease = cluster.try_connect(&database, 1).await.unwrap();
    let hosts = Vec::from_iter(cluster.manifest.gateways.iter().map(ToString::to_string)).join(",");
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
