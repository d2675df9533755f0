//! Statements whose work is in one long call. Without a yield, each would hold its thread until the
//! neighbour's transaction fails, which takes five seconds.

use std::cell::Cell;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;
use tokio_postgres::NoTls;

use crate::support::{get_sqlstate, query_integer};
use crate::{Tenant, start_cluster};

/// Keeps a transaction of `neighbour` busy until `work` completes, and then commits it.
async fn run_beside<T>(neighbour: &mut Tenant, work: impl Future<Output = T>) -> T {
    let is_finished = Cell::new(false);
    neighbour.session.batch_execute("BEGIN").await.unwrap();
    let run_work = async { (work.await, is_finished.set(true)).0 };
    let run_neighbour = async {
        while !is_finished.get() {
            neighbour.commit_and_check().await;
            sleep(Duration::from_millis(10)).await;
        }
        neighbour.session.batch_execute("COMMIT").await.unwrap();
    };
    tokio::join!(run_work, run_neighbour).0
}

/// Runs `setup` and then `queries`. Each has its result, or `None` if only its timeout can end it.
async fn check_queries(setup: &[String], queries: &[(String, Option<i64>)]) {
    let cluster = start_cluster().await;
    let tenant = Tenant::create(&cluster, "shop").await;
    let run_queries = async {
        for sql in setup {
            tenant.session.batch_execute(sql).await.unwrap();
        }
        for (index, (sql, expected)) in queries.iter().enumerate() {
            let session = cluster.connect(&tenant.database).await;
            let timeout_ms = if expected.is_some() { 180_000 } else { 500 };
            let set_timeout = format!("SET statement_timeout = {timeout_ms}");
            session.batch_execute(&set_timeout).await.unwrap();
            let result = query_integer(&session, sql).await;
            match expected {
                Some(expected) => assert_eq!(result.unwrap(), *expected, "query {index}"),
                None => assert_eq!(get_sqlstate(&result), Some("57014"), "query {index}"),
            }
        }
    };
    run_beside(&mut Tenant::create(&cluster, "blog").await, run_queries).await;
}

fn format_search(table: &str, text: &str) -> String {
    format!("SELECT rowid::bigint FROM {table} WHERE {table} MATCH '{text}' ORDER BY rank LIMIT 1")
}

#[tokio::test]
async fn full_text_searches_yield_and_obey_their_timeout() {
    let setup = [
        "CREATE VIRTUAL TABLE long USING fts5(body)",
        "INSERT INTO long VALUES (replace(hex(zeroblob(1000000)), '00', 'a ') || replace(hex(zeroblob(20000)), '00', 'b '))",
        "CREATE VIRTUAL TABLE coarse USING fts5(body, detail=none)",
        "INSERT INTO coarse VALUES (replace(hex(zeroblob(1000000)), '00', 'b ') || 'a')",
        "CREATE VIRTUAL TABLE many USING fts5(body)",
        "INSERT INTO many SELECT 'a' FROM generate_series(1, 200000)",
    ];
    let words = "a ".repeat(20_000);
    let queries = [
        (format_search("long", &"b ".repeat(1000)), Some(1)),
        (
            format_search("long", &format!("NEAR({})", &words[..400])),
            None,
        ),
        (format_search("coarse", &words), None),
        (format_search("many", &words), None),
        (format_search("many", &format!("({words}) NOT a")), None),
        (format_search("many", &words.repeat(50)), None),
    ];
    check_queries(&setup.map(String::from), &queries).await;
}

#[tokio::test]
async fn long_tokenizer_option_is_applied() {
    let characters = ["€", "§", "→"].map(|it| it.repeat(400_000)).concat();
    let tokenizer = format!("unicode61 tokenchars '{characters}' separators 'é'");
    let setup = [
        format!("CREATE VIRTUAL TABLE notes USING fts5(body, tokenize=\"{tokenizer}\")"),
        "INSERT INTO notes VALUES ('a€b'), ('a§b'), ('a→b'), ('aéb'), ('a←b')".to_owned(),
    ];
    let sql = "SELECT count(*) FROM notes WHERE notes MATCH 'a'";
    check_queries(&setup, &[(sql.to_owned(), Some(2))]).await;
}

#[tokio::test]
async fn column_with_many_references_is_renamed() {
    let branches = "WHEN amount=0 THEN \"amount\" ".repeat(50_000);
    let setup = [
        "CREATE TABLE t (amount bigint); INSERT INTO t VALUES (7)".to_owned(),
        format!("CREATE VIEW v AS SELECT CASE {branches} ELSE amount END AS x FROM t"),
        "ALTER TABLE t RENAME amount TO a".to_owned(),
        "ALTER TABLE t RENAME a TO \"Total\"".to_owned(),
    ];
    check_queries(&setup, &[("SELECT x FROM v".to_owned(), Some(7))]).await;
}

#[tokio::test]
async fn large_case_is_compiled() {
    let format_case = |format_branch: fn(usize) -> String| {
        let branches = String::from_iter((0..100_000).map(format_branch));
        format!("SELECT (CASE {branches} END)::bigint FROM items")
    };
    let setup = ["INSERT INTO items (id) VALUES (99999)".to_owned()];
    let constants = format_case(|index| format!("WHEN id = {index} THEN {} ", index + 1));
    check_queries(&setup, &[(constants, Some(100_000))]).await;
}

#[tokio::test]
async fn long_session_statements_take_turns_on_the_gateway() {
    let cluster = start_cluster().await;
    let tenant = Tenant::create(&cluster, "shop").await;
    let mut neighbour = Tenant::create(&cluster, "blog").await;
    let sessions = join_all((0..200).map(|_| cluster.connect(&tenant.database))).await;
    let sql = format!("SET app.value = {}a", "a,".repeat(490_000));
    let statements = join_all(sessions.iter().map(|it| it.batch_execute(&sql)));
    for result in run_beside(&mut neighbour, statements).await {
        assert_eq!(get_sqlstate(&result), Some("54000"));
    }
}

#[tokio::test]
async fn cancel_ends_a_script_that_never_reaches_the_writer() {
    let cluster = start_cluster().await;
    let session = Tenant::create(&cluster, "shop").await.session;
    let script = "SET a.b=1;".repeat(3_000_000);
    let send_cancels = async {
        while session.cancel_token().cancel_query(NoTls).await.is_ok() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        result = session.batch_execute(&script) => assert_eq!(get_sqlstate(&result), Some("57014")),
        () = send_cancels => panic!("a cancel request failed"),
    }
}

/// The neighbour's text is too long for a match in place.
#[tokio::test]
async fn regular_expressions_of_another_database_do_not_queue() {
    let cluster = start_cluster().await;
    let tenant = Tenant::create(&cluster, "shop").await;
    let neighbour = Tenant::create(&cluster, "blog").await;
    let sessions = join_all((0..10).map(|_| cluster.connect(&tenant.database))).await;
    let slow_sql = "SELECT replace(hex(zeroblob(300000)), '00', 'a') ~ '(?:[a-z]?){200}@'";
    let mut slow_matches =
        FuturesUnordered::from_iter(sessions.iter().map(|it| it.batch_execute(slow_sql)));
    // The others are queued by the time that one ends.
    slow_matches.next().await.unwrap().unwrap();
    let match_short_texts = async {
        for _ in 0..20 {
            let sql =
                "SELECT count(*) WHERE replace(hex(zeroblob(10000)), '00', '1') ~ '^[0-9]{5}'";
            assert_eq!(query_integer(&neighbour.session, sql).await.unwrap(), 1);
        }
    };
    tokio::select! {
        biased;
        results = slow_matches.collect::<Vec<_>>() => {
            panic!("the neighbour waited for all slow matches: {results:?}")
        }
        () = match_short_texts => {}
    }
}
