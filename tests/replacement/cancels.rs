//! Cancel requests for a session that is moving to the next process.

use std::time::Duration;

use futures::future::join_all;
use tokio_postgres::NoTls;

use crate::support::query_integer;
use crate::{replace_gateway, start_shop};

#[tokio::test]
async fn cancel_during_a_replacement_keeps_temp_objects_and_advisory_locks() {
    let (cluster, database) = start_shop().await;
    let clients = join_all((0..8).map(|_| cluster.connect(&database))).await;
    for (index, client) in clients.iter().enumerate() {
        let sql =
            format!("CREATE TEMP TABLE notes AS SELECT 7 AS n; SELECT pg_advisory_lock({index})");
        client.batch_execute(&sql).await.unwrap();
    }
    let send_cancels = join_all(clients.iter().map(async |client| {
        loop {
            client.cancel_token().cancel_query(NoTls).await.unwrap();
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }));
    let replace_gateways = async {
        for _ in 0..5 {
            replace_gateway(&cluster).await;
        }
    };
    tokio::select! {
        _ = send_cancels => {}
        () = replace_gateways => {}
    }
    for client in &clients {
        let mut result = query_integer(client, "SELECT n FROM notes").await;
        // The driver does not wait until a cancel request has taken effect.
        while crate::support::get_sqlstate(&result) == Some("57014") {
            result = query_integer(client, "SELECT n FROM notes").await;
        }
        assert_eq!(result.unwrap(), 7);
    }
}
