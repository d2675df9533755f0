//! tokio-postgres and deadpool. The driver declares no types and accepts only exact ones.

use std::cell::Cell;
use std::pin::pin;
use std::time::{Duration, UNIX_EPOCH};

use deadpool_postgres::{Manager, Pool};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt};
use serde_json::json;
use tokio_postgres::NoTls;
use tokio_postgres::binary_copy::{BinaryCopyInWriter, BinaryCopyOutStream};
use tokio_postgres::types::{ToSql, Type};

use crate::support::{get_sqlstate, query_integer, wait_until};
use crate::{ENDLESS_QUERY, start_shop};

#[tokio::test]
async fn values_round_trip_through_parameters_and_binary_copy() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let schema = "CREATE TABLE kinds (t timestamptz, u uuid, j jsonb, n integer)";
    client.batch_execute(schema).await.unwrap();
    let time = UNIX_EPOCH + Duration::from_micros(1_714_979_289_123_456);
    let expected = (
        time,
        uuid::Uuid::from_u128(7),
        json!({ "a": [1.5] }),
        None::<i32>,
    );
    let values: [&(dyn ToSql + Sync); 4] = [&expected.0, &expected.1, &expected.2, &expected.3];
    let types = [Type::TIMESTAMPTZ, Type::UUID, Type::JSONB, Type::INT4];
    let insert = client
        .prepare("INSERT INTO kinds VALUES ($1, $2, $3, $4)")
        .await
        .unwrap();
    assert_eq!(insert.params(), types);
    cluster.move_writer("shop").await;
    client.execute(&insert, &values).await.unwrap();
    let sink = client
        .copy_in("COPY kinds FROM STDIN BINARY")
        .await
        .unwrap();
    let mut writer = Box::pin(BinaryCopyInWriter::new(sink, &types));
    writer.as_mut().write(&values).await.unwrap();
    assert_eq!(writer.as_mut().finish().await.unwrap(), 1);
    drop((writer, insert, client));
    cluster.stop_writer("shop").await;

    let client = cluster.connect(&database).await;
    let query = "SELECT * FROM kinds WHERE t = $1 AND u = $2 LIMIT 1";
    let row = client.query_one(query, &values[..2]).await.unwrap();
    assert_eq!((row.get(0), row.get(1), row.get(2), row.get(3)), expected);
    for (table, row_count) in [("kinds", 2), ("(SELECT * FROM kinds LIMIT 0)", 0)] {
        let stream = client
            .copy_out(&format!("COPY {table} TO STDOUT BINARY"))
            .await
            .unwrap();
        let rows = BinaryCopyOutStream::new(stream, &types)
            .map_ok(|row| (row.get(0), row.get(1), row.get(2), row.get(3)));
        let rows: Vec<_> = rows.try_collect().await.unwrap();
        assert_eq!(rows, vec![expected.clone(); row_count]);
    }
}

#[tokio::test]
async fn pipelined_requests_keep_their_order_through_handoffs() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let insert = client
        .prepare("INSERT INTO items (n) VALUES ($1)")
        .await
        .unwrap();
    let insert_item = async |n: i64| client.execute(&insert, &[&n]).await;
    let insert_items = async |is_finished: &Cell<bool>| {
        let mut row_count = 0;
        while !is_finished.get() {
            try_join_all((1..=20).map(|offset| insert_item(row_count + offset)))
                .await
                .unwrap();
            row_count += 20;
        }
        row_count
    };
    let row_count = cluster.run_during_handoffs("shop", 10, insert_items).await;
    let query = "SELECT count(*) FROM items WHERE id = n";
    assert_eq!(query_integer(&client, query).await.unwrap(), row_count);

    // Each request has its own `Sync`, so an error does not skip the next.
    let results = join_all([-1, -1, -2].map(insert_item)).await;
    let states: Vec<_> = results.iter().map(get_sqlstate).collect();
    assert_eq!(states, [None, Some("23505"), None]);
}

#[tokio::test]
async fn portals_interleave_and_end_with_their_transaction() {
    let (cluster, database) = start_shop().await;
    let mut client = cluster.connect(&database).await;
    let transaction = client.transaction().await.unwrap();
    let statement = transaction.prepare(ENDLESS_QUERY).await.unwrap();
    let portals = [
        transaction.bind(&statement, &[]).await.unwrap(),
        transaction.bind(&statement, &[]).await.unwrap(),
    ];
    for (index, expected) in [(0, [1i64, 2]), (1, [1, 2]), (0, [3, 4])] {
        let rows = transaction.query_portal(&portals[index], 2).await.unwrap();
        assert_eq!(
            rows.iter().map(|row| row.get(0)).collect::<Vec<i64>>(),
            expected
        );
    }
    transaction.commit().await.unwrap();
    cluster.move_writer("shop").await;
    let transaction = client.transaction().await.unwrap();
    let result = transaction.query_portal(&portals[0], 2).await;
    assert_eq!(get_sqlstate(&result), Some("34000"));
}

#[tokio::test]
async fn endless_result_follows_its_reader_until_it_is_canceled() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let query = format!("SELECT n, zeroblob(1000) FROM ({ENDLESS_QUERY})");
    let rows = client.query_raw(&query, [0i64; 0]).await.unwrap();
    let mut rows = pin!(rows.map_ok(|row| row.get::<_, i64>(0)));
    assert_eq!(rows.next().await.unwrap().unwrap(), 1);

    // The query waits for its reader without holding back other sessions.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let other = cluster.connect(&database).await;
    other
        .batch_execute("INSERT INTO items (n) VALUES (1)")
        .await
        .unwrap();
    client.cancel_token().cancel_query(NoTls).await.unwrap();
    let mut row_count = 1;
    let result = loop {
        match rows.next().await.unwrap() {
            Ok(n) => assert_eq!(n, row_count + 1),
            error => break error,
        }
        row_count += 1;
    };
    assert_eq!(get_sqlstate(&result), Some("57014"));
    assert!(
        row_count < 100_000,
        "{row_count} rows of 1 KB were buffered"
    );
    cluster.move_writer("shop").await;
    assert_eq!(
        query_integer(&client, "SELECT n FROM items").await.unwrap(),
        1
    );
}

/// Each connection has a named statement, a PRAGMA and a temp table that it keeps changing.
#[tokio::test]
async fn pool_of_300_with_session_state_is_resized_without_postponement() {
    const POOL_SIZE: usize = 300;
    let (cluster, database) = start_shop().await;
    let manager = Manager::new(cluster.get_connection_config(&database, 0), NoTls);
    let pool = Pool::builder(manager).max_size(POOL_SIZE).build().unwrap();
    let clients = try_join_all((0..POOL_SIZE).map(|_| pool.get()))
        .await
        .unwrap();
    let set_up = clients.iter().enumerate().map(async |(index, client)| {
        let script = format!(
            "PRAGMA recursive_triggers = {}; CREATE TEMP TABLE own AS SELECT {index}::bigint AS n",
            index % 2
        );
        client.batch_execute(&script).await
    });
    try_join_all(set_up).await.unwrap();

    let is_finished = Cell::new(false);
    let use_session = async |(index, client): (usize, &deadpool_postgres::Object)| {
        let query =
            "UPDATE own SET n = n + $1 RETURNING n, (SELECT * FROM pragma_recursive_triggers)";
        let update = client.prepare_cached(query).await.unwrap();
        for expected in (index as i64..).step_by(1000).skip(1) {
            let is_last = is_finished.get();
            let row = client.query_one(&update, &[&1000i64]).await.unwrap();
            assert_eq!((row.get(0), row.get(1)), (expected, index as i64 % 2));
            if is_last {
                break;
            }
            tokio::time::sleep(Duration::from_millis(50 + index as u64)).await;
        }
    };
    let resize = async {
        for size in ["large", "small", "large", "small"] {
            tokio::time::sleep(Duration::from_millis(200)).await;
            let path = cluster
                .request_handoff("shop", json!({ "size": size }))
                .await;
            crate::support::wait_until("the resize completes", async || {
                let handoff = cluster.get(&path).await.expect_status(200);
                let state = handoff["state"].as_str().unwrap();
                assert!(
                    matches!(state, "preparing" | "draining" | "completed"),
                    "{handoff}"
                );
                state == "completed"
            })
            .await;
        }
        is_finished.set(true);
    };
    tokio::join!(
        join_all(clients.iter().enumerate().map(use_session)),
        resize
    );
}

#[tokio::test]
async fn one_round_trip_query_encodes_an_untyped_column_as_it_is_described() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let schema = "CREATE TABLE untyped (value); INSERT INTO untyped VALUES (7)";
    client.batch_execute(schema).await.unwrap();
    let rows = client.query_typed("SELECT value FROM untyped", &[]).await;
    assert_eq!(rows.unwrap()[0].get::<_, i64>(0), 7);
}

#[tokio::test]
async fn schema_that_would_precede_public_is_refused() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    assert_eq!(
        get_sqlstate(&client.batch_execute("CREATE SCHEMA shop").await),
        Some("0A000")
    );
    client.batch_execute("CREATE SCHEMA other").await.unwrap();
}

#[tokio::test]
async fn prepared_query_fails_once_a_column_has_another_type_modifier() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let schema = "CREATE TABLE prices (amount numeric, code varchar(5), other varchar(5))";
    client.batch_execute(schema).await.unwrap();
    let sql = "SELECT amount, code, coalesce(other, $1) FROM prices";
    for (change, expected) in [
        ("amount TYPE numeric(10, 2)", Some("0A000")),
        ("amount TYPE numeric(12, 4)", Some("0A000")),
        ("amount TYPE numeric(12, 4)", None),
        ("code TYPE varchar", Some("0A000")),
        ("other TYPE varchar(9)", None),
    ] {
        let query = client.prepare(sql).await.unwrap();
        client.query(&query, &[&"x"]).await.unwrap();
        let change = format!("ALTER TABLE prices ALTER {change}");
        client.batch_execute(&change).await.unwrap();
        let result = client.query(&query, &[&"x"]).await;
        assert_eq!(get_sqlstate(&result), expected, "{change}");
    }
}

/// Asserts that a prepared `sql` with these `parameters` gets `0A000` after its column's scale has changed.
async fn assert_fails_after_scale_change(
    sql: &str,
    parameters: &[&(dyn tokio_postgres::types::ToSql + Sync)],
) {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let schema = "CREATE TABLE prices (id int, amount numeric(10, 2))";
    client.batch_execute(schema).await.unwrap();
    let query = client.prepare(sql).await.unwrap();
    client.query(&query, parameters).await.unwrap();
    let change = "ALTER TABLE prices ALTER amount TYPE numeric(12, 4)";
    client.batch_execute(change).await.unwrap();
    let result = client.query(&query, parameters).await;
    assert!(result.is_err(), "the query has kept its former modifier");
    assert_eq!(get_sqlstate(&result), Some("0A000"));
}

#[tokio::test]
async fn prepared_union_fails_once_its_column_has_another_type_modifier() {
    let sql = "SELECT amount FROM prices UNION ALL SELECT amount FROM prices";
    assert_fails_after_scale_change(sql, &[]).await;
}

#[tokio::test]
async fn prepared_union_with_an_inferred_parameter_follows_a_type_modifier() {
    let sql = "SELECT amount FROM prices UNION ALL SELECT amount FROM prices WHERE id = $1";
    assert_fails_after_scale_change(sql, &[&1]).await;
}

#[tokio::test]
#[should_panic(expected = "0A000")]
async fn known_issue_locking_cursor_is_declared_after_a_type_change_that_it_waits_for() {
    let (cluster, database) = start_shop().await;
    let (migration, client) = (
        cluster.connect(&database).await,
        cluster.connect(&database).await,
    );
    migration
        .batch_execute("CREATE TABLE counts AS SELECT 1 AS n")
        .await
        .unwrap();
    let process_id = query_integer(&client, "SELECT pg_backend_pid()::bigint")
        .await
        .unwrap();
    migration
        .batch_execute("BEGIN; ALTER TABLE counts ALTER n TYPE bigint")
        .await
        .unwrap();
    let declaration = "BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR SELECT n FROM counts FOR UPDATE; FETCH c";
    let commit_migration = async {
        let sql = format!("SELECT cardinality(pg_blocking_pids({process_id}))::bigint");
        wait_until("the cursor waits", async || {
            query_integer(&migration, &sql).await.unwrap() > 0
        })
        .await;
        migration.batch_execute("COMMIT").await.unwrap();
    };
    let (result, ()) = tokio::join!(client.batch_execute(declaration), commit_migration);
    assert_eq!(get_sqlstate(&result), None);
}
