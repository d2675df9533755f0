//! SQL reaches no file and no shared setting, and every limit gives an error that loses nothing.

use std::cell::Cell;

use tenure_engine::Limits;
use tenure_protocol::SqlState;
use tenure_protocol::statement::{Execution, Step};

use crate::support::*;

#[tokio::test]
async fn files_and_shared_settings_are_denied() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file.db").display().to_string();
    let fixture = Fixture::create("CREATE TABLE t(x)").await;
    let [mut client] = fixture.connect();
    for sql in [
        &format!("SELECT load_extension('{path}')"),
        &format!(
            "PRAGMA temp_store_directory = '{}'",
            directory.path().display()
        ),
        "SELECT fts3_tokenizer('simple')",
        "CREATE VIRTUAL TABLE v USING dbstat",
        "PRAGMA hard_heap_limit = 1",
        "SELECT * FROM pragma_hard_heap_limit",
        "PRAGMA journal_mode = OFF",
        "PRAGMA locking_mode = EXCLUSIVE",
        "PRAGMA page_size = 512",
        "PRAGMA auto_vacuum = FULL",
        "PRAGMA writable_schema = ON",
        "PRAGMA schema_version = 1",
        "PRAGMA temp.user_version = 1",
        "PRAGMA data_version",
    ] {
        client
            .expect_error(sql, SqlState::INSUFFICIENT_PRIVILEGE)
            .await;
    }
    for sql in [
        &format!("ATTACH '{path}' AS other"),
        &format!("VACUUM INTO '{path}'"),
        "UPDATE sqlite_schema SET sql = ''",
        "BEGIN EXCLUSIVE",
        "SELECT 1; DROP TABLE t",
        "SELECT 1\0 x",
    ] {
        assert!(client.try_query(sql).await.is_err(), "{sql}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    assert_eq!(fixture.storage.records.borrow().len(), 1);
}

#[tokio::test]
async fn allowed_features_work() {
    let fixture = Fixture::create(&format_filled_table("t", 500)).await;
    let [mut client] = fixture.connect();
    let page_count = fixture.database.get_page_count();
    client
        .query("DELETE FROM t WHERE id > 10;; VACUUM;; ANALYZE;; REINDEX;; PRAGMA user_version = 7")
        .await;
    assert!(fixture.database.get_page_count() < page_count / 10);
    client
        .query(
            "CREATE VIRTUAL TABLE words USING fts5(body);; INSERT INTO words VALUES ('page delta')",
        )
        .await;
    client.query("CREATE VIRTUAL TABLE boxes USING rtree(id, low, high);; INSERT INTO boxes VALUES (1, 2, 3)").await;
    let [mut client] = fixture.reopen(8).connect();
    let sql = "PRAGMA user_version;; SELECT body FROM words('delta');; SELECT id FROM boxes WHERE low < 5;;\
               SELECT name FROM pragma_table_info('t') LIMIT 1;; SELECT value FROM json_each('[4]');; PRAGMA integrity_check";
    assert_eq!(
        client.query(sql).await,
        ["7", "page delta", "1", "id", "4", "ok"]
    );
}

#[tokio::test]
async fn size_limits_refuse_the_statement_and_keep_the_data() {
    let default = Limits::default();
    let insert = format!(
        "INSERT INTO t(padding) SELECT zeroblob(900) FROM {}",
        format_series(10_000)
    );
    let temp_table = format!(
        "CREATE TEMP TABLE u AS SELECT zeroblob(900) FROM {}",
        format_series(10_000)
    );
    let sort = format!(
        "SELECT max(x) FROM (SELECT x FROM (SELECT hex(randomblob(450)) x FROM {}) GROUP BY 1)",
        format_series(10_000)
    );
    let wide_row = format!(
        "SELECT length(max({}))",
        ["randomblob(500000)"; 20].join(", ")
    );
    let long_sql = format!("SELECT '{}'", "x".repeat(1 << 20));
    let limit = 1 << 20;
    for (limits, sql, expected_state) in [
        (
            Limits {
                max_database_size_bytes: 1 << 20,
                ..default
            },
            &*insert,
            SqlState::DISK_FULL,
        ),
        (
            Limits {
                max_transaction_size_bytes: limit,
                ..default
            },
            &insert,
            SqlState::PROGRAM_LIMIT_EXCEEDED,
        ),
        (
            Limits {
                max_temp_size_bytes: limit,
                ..default
            },
            &temp_table,
            SqlState::DISK_FULL,
        ),
        (
            Limits {
                max_temp_size_bytes: limit,
                ..default
            },
            &sort,
            SqlState::DISK_FULL,
        ),
        (
            Limits {
                max_memory_bytes: limit,
                ..default
            },
            &wide_row,
            SqlState::OUT_OF_MEMORY,
        ),
        (
            Limits {
                max_value_size_bytes: limit,
                ..default
            },
            "SELECT randomblob(2000000)",
            SqlState::PROGRAM_LIMIT_EXCEEDED,
        ),
        (
            Limits {
                max_sql_size_bytes: limit,
                ..default
            },
            &long_sql,
            SqlState::PROGRAM_LIMIT_EXCEEDED,
        ),
    ] {
        let fixture = Fixture::create_with_limits(limits, &format_filled_table("t", 10)).await;
        let [mut client] = fixture.connect();
        for prefix in ["", "BEGIN;; DELETE FROM t;;"] {
            let error = client
                .expect_error(&format!("{prefix}{sql};; COMMIT"), expected_state)
                .await;
            assert!(format!("{error:?}").contains("1048576"), "{error:?}");
            assert_eq!(client.state.temp_objects, None);
        }
        assert_eq!(
            client
                .query("UPDATE t SET value = 1;; SELECT sum(value) FROM t;; PRAGMA integrity_check")
                .await,
            ["10", "ok"]
        );
        fixture.database.release_memory();
        let statistics = fixture.database.get_statistics();
        assert_eq!(
            (statistics.temp_size_bytes, statistics.memory_bytes),
            (0, 0)
        );
    }
}

/// A commit to the temp database happens after the main database's, so it must not fail then.
#[tokio::test]
async fn full_temp_space_keeps_earlier_temp_rows() {
    let limits = Limits {
        max_temp_size_bytes: 1 << 20,
        ..Limits::default()
    };
    let fixture = Fixture::create_with_limits(limits, "CREATE TABLE t(x)").await;
    let [mut client] = fixture.connect();
    client.query("CREATE TEMP TABLE u(x)").await;
    let sql = format!(
        "BEGIN;; INSERT INTO t VALUES (1);; INSERT INTO u SELECT zeroblob(900) FROM {};; COMMIT",
        format_series(500)
    );
    let mut commit_count = 0;
    while client.try_query(&sql).await.is_ok() {
        commit_count += 1;
        assert!(commit_count < 100);
    }
    let expected_rows = [
        format!("{commit_count}|{}", commit_count * 500),
        "ok".into(),
    ];
    let sql = "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM u);; PRAGMA integrity_check";
    assert_eq!(client.query(sql).await, expected_rows);
}

#[tokio::test]
async fn savepoint_journals_count_against_the_memory_limit() {
    let limits = Limits {
        max_memory_bytes: 4 << 20,
        ..Limits::default()
    };
    let fixture = Fixture::create_with_limits(limits, &format_filled_table("t", 500)).await;
    let [mut client] = fixture.connect();
    let updates = "SAVEPOINT s;; UPDATE t SET value = value + 1;;".repeat(20);
    client
        .expect_error(
            &format!("BEGIN;; {updates} COMMIT"),
            SqlState::OUT_OF_MEMORY,
        )
        .await;
    assert_eq!(
        client
            .query("ROLLBACK;; UPDATE t SET value = value + 1;; SELECT sum(value) FROM t")
            .await,
        ["500"]
    );
}

#[tokio::test]
async fn memory_limit_within_a_function_call_fails_only_the_statement() {
    // rusqlite catches a panic in a function, but the hook of a node would have ended the process.
    thread_local!(static HAS_PANICKED: Cell<bool> = const { Cell::new(false) });
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.set(true);
        print_panic(panic);
    }));
    let limits = Limits {
        max_memory_bytes: 4 << 20,
        ..Limits::default()
    };
    let fixture = Fixture::create_with_limits(limits, "SELECT 1").await;
    let [mut client] = fixture.connect();
    // The parameter fits once, and SQLite may copy it when the function reads it.
    let text = bytes::Bytes::from("1".repeat(3 << 20));
    for call in ["upper($1)", "string_agg($1, '')", "json_patch($1, '1')"] {
        let execution = Execution {
            parameter_types: vec![tenure_sql::oid::TEXT],
            parameters: vec![Some(text.clone())],
            ..create_execution(&format!("SELECT {call}"))
        };
        let step = Step::Execute(execution);
        let error = client.send_steps(vec![step]).await.reply.error.unwrap();
        assert_eq!(error.state, SqlState::OUT_OF_MEMORY, "{call}: {error}");
        assert!(!HAS_PANICKED.get(), "{call} panicked");
    }
}

#[tokio::test]
async fn savepoints_are_limited() {
    let limits = Limits {
        max_savepoint_count: 2,
        ..Limits::default()
    };
    let [mut client] = Fixture::create_with_limits(limits, "SELECT 1")
        .await
        .connect();
    client
        .expect_error(
            "BEGIN;; SAVEPOINT a;; SAVEPOINT a;; SAVEPOINT a",
            SqlState::PROGRAM_LIMIT_EXCEEDED,
        )
        .await;
    client.query("RELEASE a;; SAVEPOINT b").await;
}

#[tokio::test]
async fn deep_nesting_gives_an_error_and_no_stack_overflow() {
    let fixture = Fixture::create("CREATE TABLE t(x);; PRAGMA user_version = 1").await;
    let [mut client] = fixture.connect();
    assert_eq!(
        client
            .query(&format!("SELECT 0{}", " + 1".repeat(450)))
            .await,
        ["450"]
    );
    let chain: String = (1..30_000)
        .map(|index| format!(", c{index} AS (SELECT * FROM c{})", index - 1))
        .collect();
    for sql in [
        format!("SELECT 0{}", " + 1".repeat(100_000)),
        format!("SELECT {}1{}", "(".repeat(100_000), ")".repeat(100_000)),
        format!("SELECT 1{}", " UNION SELECT 1".repeat(100_000)),
        format!("WITH c0 AS (SELECT 1){chain} SELECT * FROM c29999"),
        format!(
            "SELECT '{0}' GLOB '{1}'",
            "a".repeat(50_000),
            "*a".repeat(20_000)
        ),
        format!("SELECT json('{}')", "[".repeat(100_000)),
    ] {
        assert!(client.try_query(&sql).await.is_err(), "{sql:.50}");
    }
    // Each of these is within SQLite's limits on expression depth and on subquery depth.
    let terms = " + 1".repeat(450);
    let mut result = client.try_query("CREATE VIEW v0 AS SELECT 1").await;
    for index in 1..400 {
        let view = format!(
            "CREATE VIEW v{index} AS SELECT (SELECT * FROM v{}){terms}",
            index - 1
        );
        if result.is_ok() {
            result = client.try_query(&view).await;
        }
    }
    let error = match result {
        Ok(_) => client.try_query("SELECT * FROM v399").await.unwrap_err(),
        Err(error) => error,
    };
    assert!(
        error.message.contains("views and triggers are nested"),
        "{error}"
    );
    client.query("PRAGMA recursive_triggers = ON;; CREATE TRIGGER again AFTER INSERT ON t BEGIN INSERT INTO t VALUES (1); END").await;
    let error = client
        .try_query("INSERT INTO t VALUES (1)")
        .await
        .unwrap_err();
    assert!(error.message.contains("nested too deep"), "{error}");
}
