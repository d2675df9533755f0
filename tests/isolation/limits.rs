//! Each limit in `docs/sql.md` gives an error, after which the session and the data are intact.

use tokio_postgres::Error;

use crate::support::{TestCluster, get_sqlstate, wait_for_value};
use crate::{Tenant, limit_memory, restart_with_flags, start_cluster};

const MIB: usize = 1 << 20;

/// The nodes' own budgets are out of reach, so only a database's limits keep them within the cap.
async fn disable_node_budgets(cluster: &TestCluster) {
    limit_memory(cluster, 4096, &[("--memory-limit", "65536")]).await;
}

async fn start_cluster_with_database_limits() -> TestCluster {
    let cluster = start_cluster().await;
    disable_node_budgets(&cluster).await;
    cluster
}

#[track_caller]
fn assert_refused<T>(result: Result<T, Error>, expected_state: &str, expected_text: &str) {
    let error = result
        .err()
        .unwrap_or_else(|| panic!("no error with {expected_text:?}"));
    let error = error.as_db_error().unwrap_or_else(|| panic!("{error:?}"));
    assert_eq!(error.code().code(), expected_state, "{error}");
    assert!(error.to_string().contains(expected_text), "{error}");
}

fn format_rows(row_count: usize, row_size: usize) -> String {
    format!(
        "SELECT zeroblob({row_size} + i % 2) AS body FROM generate_series(1, {row_count}) AS s(i)"
    )
}

#[tokio::test]
async fn size_limits_refuse_the_statement_and_lose_nothing() {
    let cluster = start_cluster_with_database_limits().await;
    let mut tenant = Tenant::create(&cluster, "shop").await;
    let insert = |rows: String| format!("INSERT INTO items (body) {rows}");
    for (sql, expected_state, expected_text) in [
        (insert(format_rows(1, 33 * MIB)), "54000", "33554432"),
        (
            format!("SELECT 1{}", ", zeroblob(30000000)".repeat(10)),
            "54000",
            "a row of the result",
        ),
        (
            format!("SELECT '{}'", "x".repeat(17 * MIB)),
            "54000",
            "16777216",
        ),
        (
            format!("SELECT 1 IN (0{})", ",1".repeat(4_000_000)),
            "54000",
            "1000000 tokens",
        ),
        (
            insert(format_rows(70, MIB)) + " RETURNING body",
            "54000",
            "rows that the write returns",
        ),
        (
            format!("CREATE TEMP TABLE drafts AS {}", format_rows(600, MIB)),
            "53100",
            "temp tables",
        ),
        (
            format!(
                "SELECT length(max('', {}))",
                ["hex(zeroblob(15000000 + random()::int))"; 50].join(", ")
            ),
            "53200",
            "1073741824",
        ),
        (
            format!(
                "SELECT json_extract(zeroblob(30000000){})",
                ", '$[#-1]'".repeat(120)
            ),
            "54000",
            "the number of paths",
        ),
        (
            format!("SELECT 'a' LIKE '{}'", "%".repeat(5000)),
            "54000",
            "4096",
        ),
    ] {
        let result = tenant.session.batch_execute(&sql).await;
        assert_refused(result, expected_state, expected_text);
        tenant.commit_and_check().await;
    }

    let session = cluster.connect(&tenant.database).await;
    let body = vec![0_u8; 33 * MIB];
    let result = session
        .execute("INSERT INTO items (body) VALUES ($1)", &[&body])
        .await;
    assert_refused(result, "54000", "33554432");
    tenant.commit_and_check().await;
}

#[tokio::test]
async fn deep_nesting_gives_an_error() {
    let cluster = start_cluster_with_database_limits().await;
    let mut tenant = Tenant::create(&cluster, "shop").await;
    let repeat_levels = |count, format_level: fn(usize, usize) -> String| -> String {
        (1..count)
            .map(|level| format_level(level, level - 1))
            .collect()
    };
    let nest = |prefix: &str, suffix: &str| {
        format!("SELECT {}1{}", prefix.repeat(50_000), suffix.repeat(50_000))
    };
    let expressions = repeat_levels(30_000, |level, inner| {
        format!(", c{level} AS (SELECT * FROM c{inner})")
    });
    let views = repeat_levels(400, |level, inner| {
        format!(
            "CREATE VIEW v{level} AS SELECT (SELECT * FROM v{inner}){};",
            " + 1".repeat(900)
        )
    });
    let doubling = repeat_levels(60, |level, inner| {
        format!(", c{level} AS (SELECT * FROM c{inner} UNION ALL SELECT * FROM c{inner})")
    });
    for sql in [
        nest("(", ")"),
        nest("(SELECT ", ")"),
        nest("abs(", ")"),
        nest("CASE WHEN 1 THEN ", " END"),
        nest("- ", ""),
        format!("SELECT max(0{})", ", 1".repeat(127)),
        nest("NOT ", ""),
        nest("", " + 1"),
        nest("", " OR 1"),
        nest("", "::int"),
        nest("", " COLLATE nocase"),
        nest("", " ->> 0"),
        nest("", " UNION SELECT 1"),
        format!(
            "SELECT 1 FROM items{}",
            " JOIN items USING (id)".repeat(50_000)
        ),
        format!(
            "SELECT 1 FROM {}items{}",
            "(".repeat(50_000),
            ")".repeat(50_000)
        ),
        format!("WITH c0 AS (SELECT 1){expressions} SELECT * FROM c29999"),
        format!("WITH c0 AS (SELECT 1){doubling} SELECT * FROM c59"),
        format!("CREATE VIEW v0 AS SELECT 1; {views} SELECT * FROM v399"),
        format!("SELECT json('{}')", "[".repeat(500_000)),
        format!(
            "SELECT json_patch('{{}}', '{}1{}')",
            r#"{"a":"#.repeat(5000),
            "}".repeat(5000)
        ),
        format!("SELECT json_set('{{}}', '${}', 1)", ".a".repeat(2_000_000)),
        format!(
            "SELECT 'a' ~ '{}a{}'",
            "(".repeat(50_000),
            ")".repeat(50_000)
        ),
        format!(
            "CREATE VIRTUAL TABLE words USING fts5(body); SELECT * FROM words('{}')",
            "a NOT ".repeat(100_000) + "a"
        ),
        "PRAGMA recursive_triggers = ON;
         CREATE TRIGGER again AFTER INSERT ON items BEGIN INSERT INTO items (body) VALUES (1); END;
         INSERT INTO items (body) VALUES (1)"
            .to_owned(),
    ] {
        let result = tenant.session.batch_execute(&sql).await;
        let state = get_sqlstate(&result).unwrap_or_default();
        assert!(
            matches!(state.get(..2), Some("22" | "42" | "53" | "54")),
            "{sql:.80}: {result:?}"
        );
        tenant.commit_and_check().await;
    }
}

#[tokio::test]
async fn statements_of_a_session_are_limited() {
    let cluster = start_cluster_with_database_limits().await;
    let mut tenant = Tenant::create(&cluster, "shop").await;
    let session = cluster.connect(&tenant.database).await;
    let prepare = |index| format!("PREPARE p{index} AS SELECT 1;");
    let script: String = (0..10_001).map(prepare).collect();
    assert_refused(
        session.batch_execute(&script).await,
        "54000",
        "10000 prepared statements",
    );
    session.batch_execute("DEALLOCATE ALL").await.unwrap();
    session.batch_execute(&prepare(0)).await.unwrap();
    tenant.commit_and_check().await;
}

#[tokio::test]
async fn full_gateway_refuses_connections_until_one_closes() {
    let cluster = start_cluster().await;
    restart_with_flags(&cluster, "gateway-1", &[("--max-connections", "3")]).await;
    let mut tenant = Tenant::create(&cluster, "shop").await;
    let connect = async || cluster.try_connect(&tenant.database, 0).await;
    let mut sessions = vec![connect().await.unwrap(), connect().await.unwrap()];
    assert_refused(connect().await, "53300", "limit of 3 connections");

    sessions.pop();
    wait_for_value("a connection has closed", async || connect().await.ok()).await;
    tenant.commit_and_check().await;
}

#[tokio::test]
async fn sessions_that_release_leases_leave_connections_to_other_databases() {
    let cluster = start_cluster().await;
    restart_with_flags(&cluster, "gateway-1", &[("--max-connections", "5")]).await;
    let settings = serde_json::json!({"idle_lease_timeout_ms": 1, "max_sessions": 2});
    let pooled = cluster.create_database("pooled", settings).await;
    let connect = async |database| cluster.try_connect(database, 0).await.ok();
    let mut sessions = Vec::new();
    for _ in 0..4 {
        sessions.push(wait_for_value("the gateway is up", async || connect(&pooled).await).await);
        cluster.stop_writer("pooled").await;
    }
    let result = cluster.try_connect(&pooled, 0).await;
    assert_refused(result, "53300", "4 of the gateway's 5 connections");

    let other = cluster
        .create_database("other", serde_json::json!({}))
        .await;
    wait_for_value("another database connects", async || connect(&other).await).await;
    sessions.pop();
    wait_for_value("a connection has closed", async || connect(&pooled).await).await;
}

#[tokio::test]
async fn expressions_at_their_documented_limits_succeed() {
    let cluster = crate::start_cluster().await;
    let session = Tenant::create(&cluster, "shop").await.session;
    let mut errors = Vec::new();
    for expression in [
        ["id = 1"; 1000].join(" OR "),
        format!("{}1{}", "(SELECT ".repeat(100), ")".repeat(100)),
        format!(
            "{}id{}",
            "(SELECT 1 + ".repeat(100),
            " FROM items WHERE id = 1)".repeat(100)
        ),
        ["id = 1"; 1000].join(" AND "),
        format!("greatest({})", ["id"; 127].join(", ")),
        format!("id IN ({})", ["id + 1"; 2000].join(", ")),
    ] {
        let sql = format!(
            "SELECT {expression} FROM items; SELECT 1 FROM items WHERE {expression} IS NOT NULL"
        );
        errors.extend(session.batch_execute(&sql).await.err());
    }
    assert!(
        errors.is_empty(),
        "statements within the documented limits were refused: {errors:?}"
    );
}
