//! Finding and stopping a slow statement.

use serde_json::json;
use tokio_postgres::Client;

use crate::start_default_shop;
use crate::support::{get_sqlstate, query_integer, wait_until};

/// Returns the sorted values of the only column of `query`.
async fn query_texts(client: &Client, query: &str) -> Vec<String> {
    let rows = client.query_typed(query, &[]).await.unwrap();
    let mut texts = Vec::from_iter(rows.iter().map(|row| row.get(0)));
    texts.sort();
    texts
}

async fn get_process_id(client: &Client) -> i64 {
    query_integer(client, "SELECT pg_backend_pid()")
        .await
        .unwrap()
}

#[tokio::test]
async fn a_blocked_statement_is_listed_and_cancelled_through_another_gateway_after_a_handoff() {
    let (cluster, database) = start_default_shop().await;
    let connect = async |index| cluster.try_connect(&database, index).await.unwrap();
    let (observer, holder, waiter) = (connect(0).await, connect(1).await, connect(1).await);
    let (holder_id, waiter_id) = (get_process_id(&holder).await, get_process_id(&waiter).await);
    holder
        .batch_execute("BEGIN; SELECT pg_advisory_xact_lock(1, 2)")
        .await
        .unwrap();
    holder
        .batch_execute("INSERT INTO items VALUES (1, 'a')")
        .await
        .unwrap();
    let cancel_waiter = async {
        let query = "SELECT query FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND state = 'active'";
        let is_waiting =
            async || query_texts(&observer, query).await == ["INSERT INTO items VALUES (1, 'b')"];
        wait_until("the wait", is_waiting).await;
        cluster.move_writer("shop").await;
        wait_until("the moved wait", is_waiting).await;
        let query = format!(
            "SELECT concat_ws('|', state, usename, datname, host(client_addr), xact_start BETWEEN backend_start AND query_start)
             FROM pg_stat_activity WHERE pid = {holder_id}"
        );
        assert_eq!(
            query_texts(&observer, &query).await,
            ["idle in transaction|shop|shop|127.0.0.1|t"]
        );
        let query = format!(
            "SELECT concat_ws('|', locktype, relation::regclass, classid, objid, objsubid, mode, granted)
             FROM pg_locks WHERE pid = {holder_id} OR NOT granted"
        );
        let expected = [
            "advisory|1|2|2|ExclusiveLock|t",
            "relation|items|RowExclusiveLock|t",
            "transactionid|ShareLock|f",
        ];
        assert_eq!(query_texts(&observer, &query).await, expected);
        query_texts(
            &observer,
            &format!("SELECT pg_cancel_backend({waiter_id})::text"),
        )
        .await
    };
    let (result, signalled) = tokio::join!(
        waiter.batch_execute("INSERT INTO items VALUES (1, 'b')"),
        cancel_waiter
    );
    assert_eq!(
        (get_sqlstate(&result), &*signalled[0]),
        (Some("57014"), "true")
    );

    // Only the row that the limit keeps is terminated.
    let query =
        "SELECT pg_terminate_backend(pid)::text FROM pg_stat_activity ORDER BY xact_start LIMIT 1";
    assert_eq!(query_texts(&observer, query).await, ["true"]);
    waiter
        .batch_execute("INSERT INTO items VALUES (1, 'c')")
        .await
        .unwrap();
    holder.batch_execute("COMMIT").await.unwrap_err();
    assert_eq!(query_texts(&observer, "SELECT tag FROM items").await, ["c"]);
}

#[tokio::test]
async fn no_other_database_or_read_only_login_interrupts_a_session() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    let query = format!(
        "SELECT pg_terminate_backend({})::text",
        get_process_id(&client).await
    );
    let other = cluster
        .connect(&cluster.create_database("other", json!({})).await)
        .await;
    assert_eq!(
        query_texts(&other, "SELECT usename::text FROM pg_stat_activity").await,
        ["other"]
    );
    assert_eq!(query_texts(&other, &query).await, ["false"]);

    let request = json!({"name": "analyst", "access": "read_only"});
    let login = cluster
        .post("/v1/databases/shop/logins", request)
        .await
        .expect_status(201);
    let (analyst, connection) =
        tokio_postgres::connect(login["uri"].as_str().unwrap(), tokio_postgres::NoTls)
            .await
            .unwrap();
    tokio::spawn(connection);
    assert_eq!(
        get_sqlstate(&analyst.batch_execute(&query).await),
        Some("42501")
    );
    get_process_id(&client).await;
}

#[tokio::test]
async fn statement_totals_have_no_values_and_survive_a_handoff() {
    let (cluster, database) = start_default_shop().await;
    for index in 0..2 {
        let client = cluster.try_connect(&database, index).await.unwrap();
        let sql = format!(
            "INSERT INTO items (tag) SELECT 'secret' /* secret */ FROM generate_series({index}, 2)"
        );
        client.batch_execute(&sql).await.unwrap();
        cluster.move_writer("shop").await;
    }
    let response = cluster
        .get("/v1/databases/shop/statements")
        .await
        .expect_status(200);
    let query = "INSERT INTO items (tag) SELECT ? FROM generate_series(?)";
    let totals = response["statements"]
        .as_array()
        .unwrap()
        .iter()
        .find(|it| it["query"] == query)
        .unwrap();
    assert_eq!([&totals["call_count"], &totals["row_count"]], [2, 5]);
    let table =
        String::from_utf8(cluster.run_cli(&["db", "statements", "shop"]).await.stdout).unwrap();
    assert!(
        table.contains(query) && !table.contains("secret"),
        "{table}"
    );
}

#[tokio::test]
async fn statement_totals_show_no_text_that_may_have_misplaced_quotes() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    let values = [
        "O'Brien",
        r"O\'Brien",
        "Chris' ",
        "a', secret, 'b",
        "a' secret '",
    ];
    for (prefix, suffix) in [("", ""), ("SELECT 1; ", ""), ("BEGIN; ", "ROLLBACK")] {
        for value in values {
            let sql = format!("{prefix}SELECT '{value}', 'secret', '{value}', 'secret'");
            // The second attempt in a block gets 25P02.
            for _ in 0..2 {
                client.batch_execute(&sql).await.unwrap_err();
                client.query_typed(&sql, &[]).await.unwrap_err();
            }
            client.batch_execute(suffix).await.unwrap();
        }
    }
    for sql in [
        "SELECT ARRAY[['secret']]",
        "SELECT (ARRAY [7654321])[1:7654321]",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    client.batch_execute("SELECT 1 / 0").await.unwrap_err();
    let response = cluster.get("/v1/databases/shop/statements").await;
    let text = response.expect_status(200).to_string();
    for value in ["secret", "Brien", "7654321"] {
        assert!(!text.contains(value), "{text}");
    }
    for expected in ["SELECT ARRAY[[?]]", "SELECT ? / ?", "<invalid statement>"] {
        assert!(text.contains(expected), "{text}");
    }
}

#[tokio::test]
async fn statement_totals_name_a_refused_write_and_have_one_row_for_long_inserts() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    for first in 0..20_u32 {
        let rows = Vec::from_iter((0..200).map(|index| format!("('{}')", (first + index).pow(3))));
        let sql = format!("INSERT INTO items (tag) VALUES {}", rows.join(", "));
        client.batch_execute(&sql).await.unwrap();
    }
    let patch = cluster.patch("/v1/databases/shop", json!({"max_size_bytes": 1}));
    patch.await.expect_status(200);
    let sql = "INSERT INTO items (tag) SELECT repeat('a', 100000)";
    assert_eq!(
        get_sqlstate(&client.batch_execute(sql).await),
        Some("53100")
    );
    let response = cluster.get("/v1/databases/shop/statements").await;
    let response = response.expect_status(200);
    let statements = response["statements"].as_array().unwrap().iter();
    let mut inserts = Vec::from_iter(statements.filter_map(|it| {
        let query = it["query"].as_str()?.strip_prefix("INSERT INTO items ")?;
        Some((query, it["call_count"].as_u64()?))
    }));
    inserts.sort_unstable();
    assert_eq!(
        inserts,
        [("(?) SELECT repeat(?)", 1), ("(tag) VALUES (?)", 20)]
    );
}

#[tokio::test]
async fn a_copy_is_active_before_its_first_row() {
    let (cluster, database) = start_default_shop().await;
    let (observer, loader) = tokio::join!(cluster.connect(&database), cluster.connect(&database));
    let statement = "COPY items FROM STDIN";
    let mut sink = std::pin::pin!(loader.copy_in::<_, &[u8]>(statement).await.unwrap());
    let query =
        "SELECT query FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid()";
    assert_eq!(query_texts(&observer, query).await, [statement]);
    sink.as_mut().finish().await.unwrap();
    wait_until("the idle state", async || {
        query_texts(&observer, query).await.is_empty()
    })
    .await;
}
