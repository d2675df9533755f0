//! State that is too large for one message moves ahead of the freeze.

use serde_json::json;

use crate::support::{TestCluster, query_integer};

#[tokio::test]
async fn temp_table_larger_than_a_message_moves_beside_other_handoffs() {
    let cluster = TestCluster::start_with_environment(
        &["--controllers", "1", "--compute", "small=2"],
        &[("TENURE_COMPUTE_THREADS", "1")],
    )
    .await;
    let options = json!({ "session_state": "migrate", "autoscale": false });
    let shop = cluster.create_database("shop", options.clone()).await;
    let neighbour = cluster.create_database("neighbour", options).await;
    let (client, _neighbour_client) = (
        cluster.connect(&shop).await,
        cluster.connect(&neighbour).await,
    );
    let sql = "CREATE TEMP TABLE scratch AS SELECT i, zeroblob(100000) AS body FROM generate_series(1, 3000) AS s(i)";
    client.batch_execute(sql).await.unwrap();
    let move_neighbour = async {
        for _ in 0..4 {
            cluster.move_writer("neighbour").await;
        }
    };
    tokio::join!(cluster.move_writer("shop"), move_neighbour);
    let sql = "SELECT count(*) FROM scratch WHERE length(body) = 100000";
    assert_eq!(query_integer(&client, sql).await.unwrap(), 3000);
}
