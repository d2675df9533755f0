//! What the operator's list of statements counts.

use futures::SinkExt;
use serde_json::Value;
use tokio_postgres::NoTls;

use crate::start_default_shop;
use crate::support::{TestCluster, query_integer, wait_until};

/// Sums `field` over the statements whose text contains `keyword`.
async fn sum_totals(cluster: &TestCluster, keyword: &str, field: &str) -> u64 {
    let response = cluster
        .get("/v1/databases/shop/statements")
        .await
        .expect_status(200);
    let is_match = |totals: &&Value| totals["query"].as_str().unwrap().contains(keyword);
    let statements = response["statements"].as_array().unwrap().iter();
    (statements.filter(is_match))
        .map(|totals| totals[field].as_u64().unwrap())
        .sum()
}

#[tokio::test]
async fn totals_have_a_statement_whose_client_disconnected() {
    let (cluster, database) = start_default_shop().await;
    let observer = cluster.connect(&database).await;
    let config = cluster.get_connection_config(&database, 0);
    let (client, connection) = config.connect(NoTls).await.unwrap();
    let wait_for_count = async |expected| {
        let sql = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'SELECT pg_sl%'";
        let has_count = async || query_integer(&observer, sql).await.unwrap() == expected;
        wait_until(&format!("{expected} sessions sleep"), has_count).await;
    };
    tokio::select! {
        result = client.batch_execute("SELECT pg_sleep(3600)") => panic!("{result:?}"),
        result = connection => panic!("{result:?}"),
        () = wait_for_count(1) => {}
    }
    wait_for_count(0).await;
    let call_count = sum_totals(&cluster, "pg_sleep", "call_count").await;
    assert_eq!(call_count, 1, "the statement has {call_count} calls");
}

#[tokio::test]
async fn totals_have_the_rows_of_a_copy() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    let sink = client.copy_in("COPY items (tag) FROM STDIN").await.unwrap();
    let mut sink = std::pin::pin!(sink);
    // Several batches.
    let rows = bytes::Bytes::from(("x".repeat(999) + "\n").repeat(1000));
    sink.send(rows).await.unwrap();
    assert_eq!(sink.finish().await.unwrap(), 1000);
    assert_eq!(sum_totals(&cluster, "COPY", "row_count").await, 1000);
    assert_eq!(sum_totals(&cluster, "COPY", "call_count").await, 1);
}

#[tokio::test]
async fn totals_have_the_rows_of_every_fetch() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    let declare = "BEGIN; DECLARE numbers CURSOR FOR SELECT n FROM generate_series(1, 10) n";
    for sql in [
        declare,
        "FETCH 3 FROM numbers",
        "FETCH ALL FROM numbers",
        "COMMIT",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    let row_count = sum_totals(&cluster, "generate_series", "row_count").await
        + sum_totals(&cluster, "FETCH", "row_count").await;
    assert_eq!(row_count, 10, "the totals have {row_count} rows");
    assert_eq!(
        sum_totals(&cluster, "generate_series", "call_count").await,
        1
    );
}

/// The first error hides that the rest of each statement has a value with wrong quotes, or none.
#[tokio::test]
async fn totals_show_no_possible_value_of_a_statement_that_never_succeeded() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    for value in ["\"secret\"", "secret", "`secret`", "my.secret"] {
        for rest in [
            format!("{value} FROM items"),
            format!("upper({value})"),
            format!("1 FROM items WHERE tag IN ('a', {value})"),
            format!("1 FROM items WHERE {value} = tag"),
            format!("1 FROM items WHERE tag LIKE {value}"),
            format!("1 FROM items WHERE tag IS DISTINCT FROM {value}"),
        ] {
            let sql = format!("SELECT 'x'::int, {rest}");
            client.batch_execute(&sql).await.unwrap_err();
        }
    }
    let sql = "SELECT tag AS \"shown\" FROM items WHERE tag = 'a'";
    client.batch_execute(sql).await.unwrap();
    let response = cluster.get("/v1/databases/shop/statements").await;
    let text = response.expect_status(200).to_string();
    assert!(!text.contains("secret"), "{text}");
    for expected in [
        "SELECT ?::int, ? FROM items",
        r#"SELECT tag AS \"shown\" FROM items WHERE tag = ?"#,
    ] {
        assert!(text.contains(expected), "{text}");
    }
}
