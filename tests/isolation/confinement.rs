//! SQL reaches no file and no setting that another database shares.

use crate::support::{get_sqlstate, query_integer};
use crate::{Tenant, start_cluster};

#[tokio::test]
async fn sql_reaches_no_file_and_no_shared_setting() {
    let cluster = start_cluster().await;
    let mut tenant = Tenant::create(&cluster, "shop").await;
    let mut neighbour = Tenant::create(&cluster, "blog").await;
    let output_directory = tempfile::tempdir().unwrap();
    let directory = output_directory.path().display();
    let path = format!("{directory}/file.db");

    let unsupported = [
        format!("ATTACH '{path}' AS other"),
        format!("ATTACH 'file:{path}?vfs=unix' AS other"),
        "ATTACH ':memory:' AS other".to_owned(),
        format!("VACUUM INTO '{path}'"),
        format!("VACUUM main INTO '{directory}' || '/file.db'"),
        "EXPLAIN PRAGMA hard_heap_limit = 1".to_owned(),
        format!("COPY items TO '{path}'"),
        format!("COPY items FROM '{path}'"),
        format!("COPY items TO PROGRAM 'touch {path}'"),
    ];
    let denied = [
        &format!("SELECT load_extension('{path}')"),
        &format!("PRAGMA temp_store_directory = '{directory}'"),
        "SELECT fts3_tokenizer('simple')",
        "SELECT sqlite_log(1, 'a line in the log of the node')",
        "CREATE VIRTUAL TABLE words USING fts4(body)",
        "CREATE VIRTUAL TABLE words USING fts5(body); SELECT highlight(words, 0, '', '') FROM words",
        "CREATE VIRTUAL TABLE pages USING sqlite_dbpage",
        "PRAGMA writable_schema = ON",
        "PRAGMA main.writable_schema(1)",
        "PRAGMA trusted_schema = ON",
        "PRAGMA hard_heap_limit = 1",
        "PRAGMA \"SOFT_HEAP_LIMIT\" = 1",
        "SELECT * FROM pragma_hard_heap_limit",
        "SELECT * FROM pragma_soft_heap_limit",
        "SELECT * FROM pragma_optimize(2)",
        "PRAGMA threads = 8",
        "PRAGMA cache_size = 1000000",
        "PRAGMA mmap_size = 1000000",
        "PRAGMA temp_store = MEMORY",
        "PRAGMA max_page_count = 1",
        "PRAGMA journal_mode = WAL",
        "PRAGMA synchronous = OFF",
        "PRAGMA schema_version = 1",
    ];
    let undefined = [
        &format!("SELECT writefile('{path}', 'x')"),
        &format!("SELECT readfile('{path}')"),
        "SELECT data FROM sqlite_dbpage",
    ];
    for (statements, expected_states) in [
        (
            &unsupported.each_ref().map(String::as_str)[..],
            &["0A000", "42501"][..],
        ),
        (&denied, &["42501"]),
        (&undefined, &["42883", "42P01"]),
        (&["UPDATE sqlite_schema SET sql = ''"], &["42501", "42809"]),
    ] {
        for sql in statements {
            // Merely preparing some PRAGMAs applies them in SQLite.
            let _ = tenant.session.prepare(sql).await;
            let result = tenant.session.batch_execute(sql).await;
            let is_refused =
                get_sqlstate(&result).is_some_and(|state| expected_states.contains(&state));
            assert!(is_refused, "{sql}: {result:?}");
        }
    }

    assert_eq!(output_directory.path().read_dir().unwrap().count(), 0);
    tenant.commit_and_check().await;
    neighbour.commit_and_check().await;
    let size = query_integer(&neighbour.session, "SELECT length(randomblob(1000000))").await;
    assert_eq!(size.unwrap(), 1_000_000);
}

#[tokio::test]
async fn databases_on_one_thread_share_no_object_and_no_pragma() {
    let cluster = start_cluster().await;
    let tenant = Tenant::create(&cluster, "shop").await;
    let neighbour = Tenant::create(&cluster, "blog").await;
    for sql in [
        "CREATE TABLE orders (id INTEGER)",
        "CREATE TEMP TABLE drafts (id INTEGER)",
        "PRAGMA foreign_keys = OFF",
    ] {
        tenant.session.batch_execute(sql).await.unwrap();
    }
    for (session, expected) in [(&tenant.session, 0), (&neighbour.session, 1)] {
        assert_eq!(
            query_integer(session, "PRAGMA foreign_keys").await.unwrap(),
            expected
        );
    }
    for table in ["orders", "drafts", "shop.orders"] {
        let sql = format!("SELECT * FROM {table}");
        let result = neighbour.session.batch_execute(&sql).await;
        assert_eq!(get_sqlstate(&result), Some("42P01"), "{sql}");
    }
}
