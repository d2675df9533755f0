//! sqlx and its pool. The driver declares parameter types and caches named statements.

use std::cell::Cell;

use futures::TryStreamExt;
use futures::future::join_all;
use serde_json::{Value, json};
use sqlx_core::connection::Connection;
use sqlx_core::query::query;
use sqlx_core::query_as::query_as;
use sqlx_core::query_scalar::query_scalar;
use sqlx_postgres::{PgConnection, PgPool, PgPoolCopyExt};
use uuid::Uuid;

use crate::{ENDLESS_QUERY, start_shop};

pub fn get_sqlstate<T>(result: Result<T, sqlx_core::Error>) -> Option<String> {
    Some(result.err()?.as_database_error()?.code()?.into_owned())
}

#[tokio::test]
async fn values_round_trip_through_a_handoff_and_a_wake() {
    let (cluster, database) = start_shop().await;
    let pool = PgPool::connect(&database.uri).await.unwrap();
    let schema = "CREATE TABLE kinds (i int, r real, t text, b bytea, f bool, u uuid, j jsonb)";
    query(schema).execute(&pool).await.unwrap();
    let (id, document) = (Uuid::from_u128(7), json!({ "a": [null, "é"] }));
    for _ in 0..2 {
        let insert = query("INSERT INTO kinds VALUES ($1, $2, $3, $4, $5, $6, $7)");
        let insert = insert.bind(-7i32).bind(0.5f32).bind("007").bind([0u8, 255]);
        insert
            .bind(true)
            .bind(id)
            .bind(&document)
            .execute(&pool)
            .await
            .unwrap();
        cluster.move_writer("shop").await;
    }
    pool.close().await;
    cluster.stop_writer("shop").await;

    let pool = PgPool::connect(&database.uri).await.unwrap();
    let select = query_as("SELECT * FROM kinds WHERE u = ANY($1)").bind([id]);
    type Row = (i32, f32, String, Vec<u8>, bool, Uuid, Value);
    let rows: Vec<Row> = select.fetch_all(&pool).await.unwrap();
    assert_eq!(
        rows,
        vec![(-7, 0.5, "007".into(), vec![0, 255], true, id, document); 2]
    );
}

#[tokio::test]
async fn savepoints_copy_and_timeouts_work() {
    let (cluster, database) = start_shop().await;
    let pool = PgPool::connect(&database.uri).await.unwrap();
    let mut copy = pool.copy_in_raw("COPY items FROM STDIN").await.unwrap();
    copy.send(&b"1\t10\n"[..]).await.unwrap();
    assert_eq!(copy.finish().await.unwrap(), 1);

    let mut connection = PgConnection::connect(&database.uri).await.unwrap();
    let insert_item = |n: i32| query("INSERT INTO items (n) VALUES ($1)").bind(n);
    let mut outer = connection.begin().await.unwrap();
    insert_item(20).execute(&mut *outer).await.unwrap();
    let mut inner = outer.begin().await.unwrap();
    insert_item(30).execute(&mut *inner).await.unwrap();
    assert_eq!(
        get_sqlstate(insert_item(10).execute(&mut *inner).await).unwrap(),
        "23505"
    );
    drop(inner);
    outer.commit().await.unwrap();

    query("SET statement_timeout = 50")
        .execute(&mut connection)
        .await
        .unwrap();
    cluster.move_writer("shop").await;
    connection.ping().await.unwrap();
    let mut rows = query(ENDLESS_QUERY).fetch(&mut connection).map_ok(drop);
    assert_eq!(
        get_sqlstate((&mut rows).try_collect::<()>().await).unwrap(),
        "57014"
    );

    let output = pool.copy_out_raw("COPY items TO STDOUT").await.unwrap();
    let lines: Vec<_> = output.try_collect().await.unwrap();
    assert_eq!(lines, ["1\t10\n", "2\t20\n"]);
}

#[tokio::test]
async fn pool_loses_no_update_through_handoffs() {
    let (cluster, database) = start_shop().await;
    let pool = PgPool::connect(&database.uri).await.unwrap();
    query("INSERT INTO items (n) VALUES (0)")
        .execute(&pool)
        .await
        .unwrap();
    let select = || query_scalar::<_, i64>("SELECT n FROM items FOR UPDATE");
    let increment_counter = async |is_finished: &Cell<bool>| {
        let mut commit_count = 0;
        while !is_finished.get() {
            let mut transaction = pool.begin().await.unwrap();
            let n = select().fetch_one(&mut *transaction).await.unwrap();
            let update = query("UPDATE items SET n = $1").bind(n + 1);
            update.execute(&mut *transaction).await.unwrap();
            transaction.commit().await.unwrap();
            commit_count += 1;
        }
        commit_count
    };
    let run_workers =
        async |is_finished: &_| join_all((0..20).map(|_| increment_counter(is_finished))).await;
    let commit_counts = cluster.run_during_handoffs("shop", 5, run_workers).await;
    let expected: i64 = commit_counts.iter().sum();
    assert_eq!(select().fetch_one(&pool).await.unwrap(), expected);
}
