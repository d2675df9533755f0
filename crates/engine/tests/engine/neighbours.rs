//! Databases that share a thread and a node's memory.

use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::future::join_all;
use tenure_engine::{DatabaseConfig, NodeMemory};
use tenure_protocol::SqlState;
use tenure_protocol::page::PAGE_SIZE;
use tokio::task::{LocalSet, spawn_local, yield_now};

use crate::support::*;

const ENDLESS_QUERY: &str =
    "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s) SELECT count(*) FROM s";

pub async fn create_fixture(node_memory: &'static NodeMemory, sql: &str) -> Fixture {
    let config = DatabaseConfig {
        node_memory,
        ..DatabaseConfig::default()
    };
    Fixture::create_with_config(config, sql).await
}

/// Each of these would take minutes or hours inside one call of SQLite's own function.
#[tokio::test]
async fn long_function_call_yields_and_can_be_canceled() {
    let fixture = Fixture::create("CREATE TABLE t(x)").await;
    let [mut client] = fixture.connect();
    client.timeouts.statement_ms = 300;
    let zeros = |count: usize| format!("hex(zeroblob({}))", count / 2);
    let (text, short_text) = (zeros(16_000_000), zeros(4000));
    let digits = format!("replace({}, '0', '1')", zeros(100_000));
    for call in [
        format!("{text} LIKE '%' || {short_text} || '1'"),
        format!("{text} GLOB '*[1' || {short_text} || ']1'"),
        format!("ltrim({text}, {digits} || '0')"),
        format!("rtrim({text}, {digits} || '0')"),
        format!("{} REGEXP '0{{200}}1'", zeros(1_000_000)),
    ] {
        let sql = format!("SELECT {call}");
        client.expect_error(&sql, SqlState::QUERY_CANCELED).await;
    }

    client.timeouts.statement_ms = 0;
    let needle = format!("{} || '1'", zeros(8_000_000));
    let sql = format!("SELECT instr({text}, {needle}), length(replace({text}, {needle}, ''))");
    assert_eq!(client.query(&sql).await, ["0|16000000"]);
}

#[tokio::test]
async fn chain_of_calls_without_a_jump_yields() {
    let config = DatabaseConfig {
        time_slice: Duration::from_nanos(1),
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::create_with_config(config, "CREATE TABLE t(x)").await;
    let [mut client] = fixture.connect();
    let calls =
        "upper(lower(".repeat(40) + "hex(zeroblob(50000 + random()::int))" + &"))".repeat(40);
    let sql = format!("SELECT length({calls})");
    let mut query = pin!(client.query(&sql));
    let mut poll_count = 0;
    while futures::poll!(&mut query).is_pending() {
        poll_count += 1;
    }
    assert!(poll_count >= 80, "{poll_count}");
}

/// Slices are counted by the changes of each database's CPU time, so no timing is asserted.
#[tokio::test]
async fn databases_take_turns_whatever_their_session_counts() {
    let session_counts = [50, 1];
    let fixtures = join_all(session_counts.map(|_| Fixture::create("CREATE TABLE t(x)"))).await;
    let tasks = LocalSet::new();
    let count_slices = async {
        for (fixture, session_count) in fixtures.iter().zip(session_counts) {
            for sequence in 0..session_count {
                let mut client = Client::new(&fixture.database, sequence);
                spawn_local(async move { client.try_query(ENDLESS_QUERY).await });
            }
        }
        let get_cpu_times =
            || [0, 1].map(|index| fixtures[index].database.get_statistics().cpu_time);
        let (mut slice_counts, mut cpu_times) = ([0_usize; 2], get_cpu_times());
        while slice_counts.iter().sum::<usize>() < 400 {
            yield_now().await;
            let previous_times = std::mem::replace(&mut cpu_times, get_cpu_times());
            let has_run = [0, 1].map(|index| cpu_times[index] > previous_times[index]);
            let is_starting = slice_counts.iter().sum::<usize>() < 20;
            assert!(
                is_starting || has_run != [true; 2],
                "two slices ran between two polls"
            );
            for index in 0..2 {
                slice_counts[index] += usize::from(has_run[index]);
            }
        }
        slice_counts
    };
    let slice_counts = tasks.run_until(count_slices).await;
    assert!(
        slice_counts[0].abs_diff(slice_counts[1]) < 20,
        "{slice_counts:?}"
    );
}

#[tokio::test]
async fn node_memory_refuses_large_users_and_serves_small_ones() {
    static MEMORY: NodeMemory = NodeMemory::new(64 << 20, usize::MAX);
    let [holder, other] = [
        create_fixture(&MEMORY, "CREATE TABLE t(x)").await,
        create_fixture(&MEMORY, "CREATE TABLE t(x)").await,
    ];
    let ([mut holding_client], [mut client]) = (holder.connect(), other.connect());
    let rows = format!("SELECT randomblob(10000) FROM {}", format_series(3000));
    let hold_memory = format!("CREATE TEMP TABLE held AS {rows}");
    holding_client.query(&hold_memory).await;

    for sql in [
        &hold_memory,
        &format!("SELECT count(*) FROM ({rows} ORDER BY 1 LIMIT 2999)"),
        "SELECT length(randomblob(30000000))",
        "SELECT zeroblob(9000000)",
    ] {
        let error = client.expect_error(sql, SqlState::OUT_OF_MEMORY).await;
        assert!(error.message.contains("compute node"), "{sql}: {error}");
        let small_write = "INSERT INTO t VALUES (randomblob(100000));; DELETE FROM t RETURNING 1";
        assert_eq!(client.query(small_write).await, ["1"]);
    }
    client.query(&format!("BEGIN;; INSERT INTO t {rows}")).await;
    assert!(other.database.get_statistics().spill_size_bytes > 20 << 20);
    assert!(MEMORY.get_working_bytes() < 48 << 20);
    client.query("COMMIT").await;

    holder.database.close_session(holding_client.id);
    client.query(&hold_memory).await;
    drop((holding_client, client, holder, other));
    assert_eq!(MEMORY.get_working_bytes(), 0);
}

#[tokio::test]
async fn page_caches_share_the_node_budget() {
    static MEMORY: NodeMemory = NodeMemory::new(usize::MAX, 400 * PAGE_SIZE);
    let get_page_count = |fixture: &Fixture| fixture.database.get_statistics().cached_page_count;
    let first = create_fixture(&MEMORY, &format_filled_table("t", 4000)).await;
    assert_eq!(get_page_count(&first), 400);

    let second = create_fixture(&MEMORY, &format_filled_table("t", 4000)).await;
    first.database.trim_cache();
    assert_eq!([&first, &second].map(get_page_count), [200, 200]);
    let [mut client] = first.connect();
    assert_eq!(client.query("PRAGMA integrity_check").await, ["ok"]);
    drop((client, first, second));
    assert_eq!(MEMORY.get_cached_page_count(), 0);
}

#[tokio::test]
async fn result_row_is_limited() {
    let fixture = Fixture::create("CREATE TABLE t(x)").await;
    let [mut client] = fixture.connect();
    let sql = format!("SELECT 1{}", ", zeroblob(30000000)".repeat(10));
    let error = client
        .expect_error(&sql, SqlState::PROGRAM_LIMIT_EXCEEDED)
        .await;
    assert!(error.message.contains("a row of the result"), "{error}");
}

/// Interrupts the commit later and later, until it completes first.
#[tokio::test]
async fn large_commit_yields_and_is_atomic() {
    let config = DatabaseConfig {
        time_slice: Duration::from_nanos(1),
        cache_size_bytes: 100 * PAGE_SIZE,
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::create_with_config(config, &format_filled_table("t", 8000)).await;
    let (database, [mut client]) = (&fixture.database, fixture.connect());
    let id = client.id;
    client.query("CREATE TEMP TABLE notes(x)").await;
    let state_sql = "SELECT sum(value), (SELECT count(*) FROM notes), \
        (SELECT count(*) FROM sqlite_schema) FROM t";
    for attempt in 0.. {
        let writes = "UPDATE t SET value = 1;; INSERT INTO notes VALUES (1);; CREATE TABLE u(x)";
        client.query(&format!("BEGIN;; {writes}")).await;
        let lsn = database.get_head_lsn();
        let result = 'commit: {
            let mut commit = pin!(client.try_query("COMMIT"));
            for _ in 0..4 << attempt {
                if let Poll::Ready(result) = futures::poll!(&mut commit) {
                    break 'commit result;
                }
            }
            assert_eq!(database.get_head_lsn(), lsn);
            match attempt % 2 {
                0 => database.cancel(id),
                _ => database.abort_transaction(id),
            }
            let result = commit.await;
            assert!(result.is_err() && database.get_head_lsn() == lsn);
            result
        };
        if result.is_ok() {
            assert!(attempt >= 4, "the commit completed in attempt {attempt}");
            break;
        }
        assert_eq!(client.query(state_sql).await, ["0|0|1"]);
    }
    assert_eq!(client.query(state_sql).await, ["8000|1|2"]);

    // A thaw record needs no write lock, so it can precede a commit that has started.
    client.query("BEGIN;; UPDATE t SET value = 2").await;
    {
        let mut commit = pin!(client.try_query("COMMIT"));
        while futures::poll!(&mut commit).is_pending() {
            database.append_empty_record();
        }
    }
    assert_eq!(database.get_head_lsn(), fixture.storage.get_head_lsn());
    let [reopened_client] = fixture.reopen(100).connect();
    for mut client in [client, reopened_client] {
        assert_eq!(client.query("SELECT sum(value) FROM t").await, ["16000"]);
        assert_eq!(client.query("PRAGMA integrity_check").await, ["ok"]);
    }
}

#[tokio::test]
async fn long_statement_is_translated_with_the_schema_and_can_be_canceled() {
    let fixture =
        Fixture::create("CREATE TABLE t(flag boolean);; INSERT INTO t VALUES (true)").await;
    let [mut client] = fixture.reopen(100).connect();
    let (database, id) = (client.database.clone(), client.id);
    let sql = format!("SELECT flag FROM t WHERE 1 IN (0{})", ",1".repeat(100_000));
    client.query("SELECT 1").await;
    {
        let mut query = pin!(client.expect_error(&sql, SqlState::QUERY_CANCELED));
        assert!(futures::poll!(&mut query).is_pending());
        database.cancel(id);
        query.await;
    }
    assert_eq!(client.query(&sql).await, ["t"]);
}

/// The clock is paused and the thread is never idle, so a sort that sleeps once never continues.
#[tokio::test(start_paused = true)]
async fn sort_of_small_rows_does_not_sleep_for_a_neighbour() {
    let config = DatabaseConfig {
        time_slice: Duration::from_millis(5),
        ..DatabaseConfig::default()
    };
    let other = Fixture::create("CREATE TABLE t(x)").await;
    let fixture = Fixture::create_with_config(config, "CREATE TABLE t(x)").await;
    let ([mut client], [mut neighbour]) = (fixture.connect(), other.connect());
    let sql = format!(
        "SELECT count(*) FROM (SELECT md5(i::text) FROM {} GROUP BY 1)",
        format_series(150_000)
    );
    let get_cpu_time = || fixture.database.get_statistics().cpu_time;
    for has_neighbour in [false, true] {
        let mut sort = pin!(client.query(&sql));
        let (mut cpu_time, mut idle_poll_count) = (get_cpu_time(), 0);
        while futures::poll!(&mut sort).is_pending() {
            let has_run = std::mem::replace(&mut cpu_time, get_cpu_time()) < cpu_time;
            idle_poll_count = if has_run { 0 } else { idle_poll_count + 1 };
            assert!(
                idle_poll_count < 1000,
                "the sort sleeps, with has_neighbour = {has_neighbour}"
            );
            if has_neighbour && has_run {
                // It may wait for its turn behind the sort, which then needs another poll.
                let mut query = pin!(neighbour.query("SELECT count(*) FROM t"));
                while futures::poll!(&mut query).is_pending() {
                    if futures::poll!(&mut sort).is_ready() {
                        return;
                    }
                    yield_now().await;
                }
            }
            yield_now().await;
        }
    }
}

/// The rows fit in the sorter's memory, so one instruction sorts all of them.
#[tokio::test]
async fn sort_yields_between_its_comparisons() {
    let config = DatabaseConfig {
        time_slice: Duration::from_nanos(1),
        ..DatabaseConfig::default()
    };
    let setup = format!(
        "CREATE TABLE t AS SELECT md5(i::text) AS x FROM {}",
        format_series(8000)
    );
    let fixture = Fixture::create_with_config(config, &setup).await;
    let [mut client] = fixture.connect();
    let mut poll_counts = [0; 2];
    // Sorted input needs half as many comparisons, and the same instructions.
    client
        .query("CREATE TABLE u AS SELECT x FROM t ORDER BY x")
        .await;
    for (table, poll_count) in ["u", "t"].into_iter().zip(&mut poll_counts) {
        let sql = format!("SELECT count(*) FROM (SELECT x FROM {table} GROUP BY x)");
        client.query(&sql).await;
        let mut query = pin!(client.query(&sql));
        while futures::poll!(&mut query).is_pending() {
            *poll_count += 1;
        }
    }
    assert!(poll_counts[1] > poll_counts[0] + 40, "{poll_counts:?}");
}

/// Each statement fails at the check of `last`, so its polls are those of its translation.
#[tokio::test]
async fn translation_of_alter_table_yields_after_each_action() {
    let config = DatabaseConfig {
        time_slice: Duration::from_nanos(1),
        ..DatabaseConfig::default()
    };
    let format_list = |count, template: &str| {
        Vec::from_iter((0..count).map(|index: usize| template.replace('#', &index.to_string())))
            .join(", ")
    };
    let columns = format_list(150, "c# int CHECK (c# > 0)");
    let setup = format!("CREATE TABLE t ({columns}, last int CHECK (last > 0))");
    let fixture = Fixture::create_with_config(config, &setup).await;
    let [mut client] = fixture.connect();
    let invalid_action = "ALTER last TYPE text";
    let [type_changes, other_changes] =
        ["ALTER c# TYPE int8", "ALTER c# DROP NOT NULL"].map(|it| format_list(120, it));
    // All types change before the first check is translated again.
    for (short_list, actions) in [
        (format!("{invalid_action}, {type_changes}"), &type_changes),
        (invalid_action.to_owned(), &other_changes),
    ] {
        for (prefix, suffix) in [("", ""), ("DO $$ BEGIN ", "; END $$")] {
            let mut poll_counts = Vec::new();
            // The first run loads the schema.
            for list in [
                &short_list,
                &short_list,
                &format!("{actions}, {invalid_action}"),
            ] {
                let sql = format!("{prefix}ALTER TABLE t {list}{suffix}");
                let mut query = pin!(client.expect_error(&sql, SqlState::UNDEFINED_FUNCTION));
                let mut poll_count = 0;
                while futures::poll!(&mut query).is_pending() {
                    poll_count += 1;
                }
                poll_counts.push(poll_count);
            }
            assert!(
                poll_counts[2] >= poll_counts[1] + 120,
                "{prefix}{actions:.25}: {poll_counts:?}"
            );
        }
    }
}
