//! Loops of SQLite that must yield, or end early. Work is counted in yields, so no timing is asserted.

use std::pin::pin;
use std::time::Duration;

use tenure_engine::{DatabaseConfig, NodeMemory};

use crate::support::*;

/// Its statements yield at every progress check.
async fn create_yielding_fixture(sql: &str) -> Fixture {
    let config = DatabaseConfig {
        time_slice: Duration::from_nanos(1),
        ..DatabaseConfig::default()
    };
    Fixture::create_with_config(config, sql).await
}

/// Passes the count so far to `handle_yield` at each yield of `future`.
async fn count_yields<T>(
    future: impl Future<Output = T>,
    handle_yield: impl Fn(usize),
) -> (T, usize) {
    let (mut future, mut yield_count) = (pin!(future), 0);
    let output = std::future::poll_fn(|context| {
        let poll = future.as_mut().poll(context);
        if poll.is_pending() {
            yield_count += 1;
            handle_yield(yield_count);
        }
        poll
    })
    .await;
    (output, yield_count)
}

#[tokio::test]
async fn secure_delete_takes_linear_work_and_keeps_the_index_valid() {
    let mut yield_counts = Vec::new();
    for word_count in [2000, 8000] {
        let words = String::from_iter((0..word_count).map(|index| format!("w{index} ")));
        // The rate of progress checks depends on the largest value, so the padding makes it equal.
        let words = words + &" ".repeat(1 << 20);
        let fixture = create_yielding_fixture(&format!(
            "CREATE VIRTUAL TABLE d USING fts5(body);; \
             INSERT INTO d(d, rank) VALUES ('secure-delete', 1), ('pgsz', 64);; \
             INSERT INTO d VALUES ('{words}'), ('w7 w1234 w1999')"
        ))
        .await;
        let [mut client] = fixture.connect();
        let deletion = client.query("DELETE FROM d WHERE rowid = 1");
        yield_counts.push(count_yields(deletion, drop).await.1);
        (client.query("INSERT INTO d(d) VALUES ('integrity-check')")).await;
        let sql = "SELECT rowid FROM d WHERE d MATCH 'w8 OR (w7 w1234 w1999)'";
        assert_eq!(client.query(sql).await, ["2"]);
    }
    assert!(yield_counts[1] < 8 * yield_counts[0], "{yield_counts:?}");
}

#[tokio::test]
async fn cancel_ends_the_quadratic_searches_of_a_compilation() {
    let format_case = |suffix: &str, count: usize| {
        let format_branch = |index| format!("WHEN max(x + {index}) {suffix} = 0 THEN 1 ");
        let branches = String::from_iter((0..count).map(format_branch));
        format!("SELECT CASE {branches} END FROM t")
    };
    let terms = format!("({})", ["id > 1"; 100].join(" AND "));
    let filter = format!("SELECT x FROM t WHERE {}", vec![terms; 100].join(" AND "));
    for sql in [
        format_case("", 1900),
        format_case("OVER ()", 10_000),
        filter,
    ] {
        let run_query = async |cancel_count| {
            let fixture =
                create_yielding_fixture("CREATE TABLE t(id bigint PRIMARY KEY, x bigint)").await;
            let [mut client] = fixture.connect();
            let session = client.id;
            let cancel_query = |count| {
                if count == cancel_count {
                    fixture.database.cancel(session);
                }
            };
            count_yields(client.try_query(&sql), cancel_query).await.1
        };
        let full_count = run_query(usize::MAX).await;
        let canceled_count = run_query(full_count / 2).await;
        assert!(
            full_count > 1000 && canceled_count < full_count * 2 / 3,
            "{canceled_count} of {full_count} yields for {}",
            &sql[..60]
        );
    }
}

#[tokio::test]
async fn freeing_the_pending_terms_of_a_huge_document_yields() {
    static MEMORY: NodeMemory = NodeMemory::new(usize::MAX, usize::MAX);
    let config = DatabaseConfig {
        time_slice: Duration::from_nanos(1),
        node_memory: &MEMORY,
        ..DatabaseConfig::default()
    };
    let fixture =
        Fixture::create_with_config(config, "CREATE VIRTUAL TABLE d USING fts5(body)").await;
    let [mut client] = fixture.connect();
    let words = String::from_iter((0..200_000).map(|index| format!("w{index} ")));
    let sizes = std::cell::RefCell::new(Vec::new());
    let record_size = |_| sizes.borrow_mut().push(MEMORY.get_working_bytes());
    let sql = format!("INSERT INTO d VALUES ('{words}')");
    count_yields(client.query(&sql), record_size).await;
    record_size(0);
    let sizes = sizes.into_inner();
    let peak_index = (0..sizes.len()).max_by_key(|index| sizes[*index]).unwrap();
    let freed_sizes = sizes[peak_index..]
        .windows(2)
        .map(|pair| pair[0].saturating_sub(pair[1]));
    // Each term has a block of 128 bytes. The statement's few large blocks are freed at once.
    let freed_size: usize = freed_sizes.filter(|size| *size <= 2 << 20).sum();
    assert!(
        freed_size > 200_000 * 100,
        "only {freed_size} bytes were freed in small steps"
    );
}
