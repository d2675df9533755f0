//! A gateway sends a large `COPY FROM` to the writer in batches, which are still one statement.

use std::pin::pin;

use bytes::Bytes;
use futures::SinkExt;

use crate::start_default_shop;
use crate::support::query_integer;

#[tokio::test]
async fn copy_has_one_statement_time() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    let sql = "CREATE TABLE line (body text, at timestamptz DEFAULT statement_timestamp())";
    client.batch_execute(sql).await.unwrap();
    let row = Bytes::from("x".repeat(500) + "\n");
    for row_count in [2, 2000] {
        let mut sink = pin!(client.copy_in("COPY line (body) FROM STDIN").await.unwrap());
        for _ in 0..row_count {
            sink.send(row.clone()).await.unwrap();
        }
        assert_eq!(sink.finish().await.unwrap(), row_count);
        let time_count = query_integer(&client, "SELECT count(DISTINCT at) FROM line").await;
        assert_eq!(
            time_count.unwrap(),
            1,
            "a COPY of {row_count} rows has stored several statement times"
        );
        client.batch_execute("DELETE FROM line").await.unwrap();
    }
}
