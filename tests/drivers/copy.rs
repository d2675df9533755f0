//! What happens to a `COPY FROM` while it waits for its rows.

use std::pin::pin;

use bytes::Bytes;
use futures::SinkExt;
use serde_json::json;

use crate::start_cluster;
use crate::support::{get_sqlstate, query_integer};

#[tokio::test]
async fn copy_fails_only_if_a_migration_changes_its_columns() {
    let cluster = start_cluster().await;
    for mode in ["hybrid", "optimistic", "lock"] {
        let options = json!({ "concurrency_control": mode });
        let database = cluster.create_database(mode, options).await;
        let (loader, migrator) = (
            cluster.connect(&database).await,
            cluster.connect(&database).await,
        );
        (migrator
            .batch_execute("CREATE TABLE users (email text, name text)")
            .await)
            .unwrap();
        for (migration, expected_state) in [
            (
                "CREATE TABLE other (n int); INSERT INTO users VALUES ('email', 'name')",
                None,
            ),
            (
                "ALTER TABLE users DROP email; ALTER TABLE users ADD email text",
                Some("40001"),
            ),
        ] {
            let mut sink = pin!(loader.copy_in("COPY users FROM STDIN").await.unwrap());
            migrator.batch_execute(migration).await.unwrap();
            sink.send(Bytes::from("email\tname\n")).await.unwrap();
            assert_eq!(get_sqlstate(&sink.finish().await), expected_state, "{mode}");
        }
        let count = query_integer(&loader, "SELECT count(*) FROM users").await;
        assert_eq!(count.unwrap(), 2);
    }
}
