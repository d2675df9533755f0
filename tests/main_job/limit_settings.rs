//! How the API and the CLI set, show and validate the size limit and the session timeouts.

use serde_json::{Value, json};

use crate::start_default_shop;

const FIELDS: [&str; 4] = [
    "idle_lease_timeout_ms",
    "max_size_bytes",
    "statement_timeout_ms",
    "idle_in_transaction_timeout_ms",
];

#[tokio::test]
async fn limits_are_set_inherited_reset_and_validated() {
    let (cluster, _) = start_default_shop().await;
    let read_limits = async |name: &str| {
        let database = cluster.get_database(name).await;
        Value::from_iter(FIELDS.map(|field| database.get(field).unwrap().clone()))
    };
    let run_cli = async |line: &str| {
        let output = cluster.run_cli(&Vec::from_iter(line.split(' '))).await;
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let defaults = json!([null, null, null, 30_000]);
    assert_eq!(read_limits("shop").await, defaults);
    run_cli("db update shop --idle-lease-timeout 0 --max-size-bytes 2MiB").await;
    run_cli("db update shop --statement-timeout 5m --idle-in-transaction-timeout 0").await;
    assert_eq!(read_limits("shop").await, json!([0, 2 << 20, 300_000, 0]));
    assert!(run_cli("db show shop").await.contains("2.00 MiB"));

    let options = json!({"ancestor": {"name": "shop"}, "statement_timeout_ms": null});
    cluster.create_database("branch", options).await;
    assert_eq!(read_limits("branch").await, json!([0, 2 << 20, null, 0]));

    run_cli("db update shop --idle-lease-timeout default --max-size-bytes none").await;
    run_cli("db update shop --statement-timeout none --idle-in-transaction-timeout default").await;
    assert!(
        run_cli("cluster update --idle-lease-timeout 90s")
            .await
            .contains("1m 30s")
    );
    assert_eq!(read_limits("shop").await, defaults);

    for body in [
        json!({"idle_lease_timeout_ms": -1}),
        json!({"idle_lease_timeout_ms": 1u64 << 31}),
        json!({"max_size_bytes": 0}),
        json!({"max_size_bytes": "1GB"}),
        json!({"statement_timeout_ms": 0}),
        json!({"idle_in_transaction_timeout_ms": 1u64 << 32}),
    ] {
        for path in ["/v1/databases/shop", "/v1/cluster"] {
            cluster.patch(path, body.clone()).await.expect_status(400);
        }
    }
    assert_eq!(read_limits("shop").await, defaults);
}
