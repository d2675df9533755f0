//! The views, checks and triggers that a released build stored give PostgreSQL's result or an error.

use super::formats::{read_credentials, start_from_fixture};
use crate::support::{TestCluster, get_sqlstate, query_integer};

const FIXTURE: &str = "deaca46/killed-cluster.tar.xz";

#[tokio::test]
async fn corrections_reach_released_definitions() {
    let cluster = start_from_fixture(FIXTURE).await;
    let client = (cluster.connect(&read_credentials(&cluster, "all_types"))).await;
    (client
        .batch_execute("INSERT INTO discounts VALUES (1)")
        .await)
        .unwrap();
    for (sql, expected) in [
        ("SELECT count(*) FROM products WHERE price = 0", 2),
        ("SELECT count(*) FROM live_leases", 1),
        (
            "SELECT count(DISTINCT a) + count(DISTINCT b) FROM sampled_pairs",
            200,
        ),
    ] {
        assert_eq!(
            query_integer(&client, sql).await.unwrap(),
            expected,
            "{sql}"
        );
    }
    let insert = "INSERT INTO leases SELECT 9, expires_at, checked_at FROM leases";
    assert_eq!(
        get_sqlstate(&client.batch_execute(insert).await),
        Some("23514")
    );
}

#[tokio::test]
async fn a_definition_with_incorrect_text_is_refused_until_it_is_created_again() {
    let cluster = start_from_fixture(FIXTURE).await;
    let client = (cluster.connect(&read_credentials(&cluster, "all_types"))).await;
    for sql in [
        "TABLE levels",
        "TABLE level_count",
        "TABLE codes",
        "TABLE lone_elements",
        "INSERT INTO imports VALUES (1)",
    ] {
        let result = client.batch_execute(sql).await;
        assert_eq!(get_sqlstate(&result), Some("0A000"), "{sql}");
    }
    let sql = "DROP VIEW codes; CREATE VIEW codes AS SELECT char 'abc' AS code; \
        DROP TRIGGER import_items; INSERT INTO imports VALUES (1); DROP VIEW levels CASCADE";
    client.batch_execute(sql).await.unwrap();
    let length = query_integer(&client, "SELECT length(code)::bigint FROM codes").await;
    assert_eq!(length.unwrap(), 3);
}

#[tokio::test]
async fn imported_views_keep_their_sqlite_meaning() {
    let cluster = TestCluster::start(&[]).await;
    let path = cluster.get_data_path().join("legacy.db");
    let sql = format!(
        "CREATE VIEW numbers AS SELECT 0 {}; CREATE TABLE t (id INTEGER PRIMARY KEY); \
         INSERT INTO t SELECT NULL FROM numbers; \
         CREATE VIEW sample AS SELECT id FROM t WHERE id = abs(random() % 600) + 1",
        "UNION ALL VALUES (1) ".repeat(600)
    );
    (rusqlite::Connection::open(&path)
        .unwrap()
        .execute_batch(&sql))
    .unwrap();
    let output = cluster
        .run_cli(&["db", "import", "legacy", path.to_str().unwrap()])
        .await;
    assert!(output.status.success(), "{output:?}");
    let client = cluster.connect(&read_credentials(&cluster, "legacy")).await;
    for _ in 0..30 {
        let row_count = query_integer(&client, "SELECT count(*) FROM sample").await;
        assert_eq!(row_count.unwrap(), 1);
    }
}

#[tokio::test]
async fn dumped_view_qualifies_a_table_with_the_name_of_its_common_table() {
    let (_cluster, _, client) = crate::start_shop(&[], serde_json::json!({})).await;
    let view = "CREATE VIEW ids AS WITH items AS (SELECT id FROM items) SELECT id FROM items";
    for sql in [view, "SET search_path = ''"] {
        client.batch_execute(sql).await.unwrap();
    }
    let query = crate::query_text(&client, "SELECT pg_get_viewdef('public.ids'::regclass)").await;
    let copy = format!("CREATE VIEW public.restored_ids AS {query}");
    client.batch_execute(&copy).await.unwrap();
}
