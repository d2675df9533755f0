//! Transactions that commit in one batch end as they would one after another.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tenure_engine::DatabaseConfig;
use tenure_protocol::statement::{Reply, Request, SessionState, Step};
use tenure_protocol::{ConcurrencyControl, SqlState};

use crate::differential::list_seeds;
use crate::support::*;

const SESSION_COUNT: usize = 6;
const ROUND_COUNT: usize = 800;
const SCHEMA: &str = "\
    CREATE TABLE item(id INTEGER PRIMARY KEY, value INTEGER CHECK (value < 1000));;\
    CREATE TABLE event(id INTEGER PRIMARY KEY, value INTEGER);;\
    CREATE TABLE ticket(id INTEGER PRIMARY KEY AUTOINCREMENT, value INTEGER);;\
    CREATE TABLE child(parent INTEGER REFERENCES item DEFERRABLE INITIALLY DEFERRED);;\
    CREATE VIRTUAL TABLE document USING fts5(body);;\
    CREATE VIEW item_view AS SELECT id, value FROM item;;\
    CREATE TRIGGER edit_item INSTEAD OF UPDATE ON item_view BEGIN UPDATE item SET value = new.value WHERE id = old.id; END;;\
    INSERT INTO item SELECT i, i FROM generate_series(0, 20) AS s(i)";
const TABLES: [&str; 5] = ["item", "event", "ticket", "child", "document"];
/// `#` stands for a random key. These never conflict, and their order shows in the result.
const COMMON_STATEMENTS: [&str; 3] = [
    "UPDATE item SET value = (value * 3 + #) % 1000 WHERE id = # % 10",
    "INSERT INTO event(value) VALUES (#)",
    "INSERT INTO ticket(value) VALUES (#) RETURNING id",
];
const RARE_STATEMENTS: [&str; 26] = [
    "SELECT value FROM item WHERE id = #",
    "SELECT sum(value) FROM item WHERE id < #",
    "UPDATE item SET value = (value + 1) % 1000 WHERE id = # RETURNING value",
    "UPDATE item SET value = value + 400 WHERE id = # % 3",
    "UPDATE item SET value = 1 WHERE id = # % 3 AND value % 2 = 0",
    "DELETE FROM item WHERE id = 10 + # % 3",
    "INSERT INTO item VALUES (10 + # % 3, 0)",
    "INSERT INTO child VALUES (10 + # % 3)",
    "DELETE FROM child",
    "INSERT INTO event(value) VALUES (changes() + total_changes())",
    "INSERT INTO document VALUES ('word#')",
    "SAVEPOINT a;;INSERT INTO event(value) VALUES (-1);;ROLLBACK TO a",
    "SELECT id FROM item WHERE id = # FOR UPDATE",
    "COPY event(value) FROM STDIN #",
    "COPY event(value) FROM STDIN # 1",
    "INSERT INTO item VALUES (10 + # % 3, 0) ON CONFLICT (id) DO UPDATE SET value = #",
    "REPLACE INTO item VALUES (10 + # % 3, #)",
    "UPDATE item_view SET value = 5 WHERE id = #",
    "DELETE FROM document WHERE rowid = #",
    "INSERT INTO document(document) VALUES ('optimize')",
    "SELECT count(*) FROM document WHERE body MATCH 'word#'",
    "SELECT last_insert_rowid(), changes()",
    "TRUNCATE child",
    "EXPLAIN DELETE FROM event",
    "PRAGMA defer_foreign_keys = ON",
    "SELECT pg_try_advisory_xact_lock(# % 2)",
];

/// Omits the transaction's id, which names its writer.
fn normalize_reply(reply: Reply) -> Reply {
    let state = SessionState {
        transaction: None,
        transaction_time_us: None,
        ..reply.state
    };
    Reply { state, ..reply }
}

/// Returns the replies to the commits that ran in the batch, by the index of their client.
fn commit_in_batch(clients: &mut [Client]) -> BTreeMap<usize, Reply> {
    let create_request = |client: &Client| {
        (
            client.id,
            Request {
                state: client.state,
                timeouts: client.timeouts,
                steps: vec![Step::Commit],
            },
        )
    };
    let completions = clients[0]
        .database
        .execute_batch(&Vec::from_iter(clients.iter().map(create_request)));
    let replies = completions
        .into_iter()
        .enumerate()
        .filter_map(|(index, it)| Some((index, it?.reply)));
    replies
        .inspect(|(index, reply)| clients[*index].state = reply.state)
        .collect()
}

/// Returns the numbers of commits that shared a record, and of conflicts.
async fn compare_with_single_commits(seed: u64, mode: ConcurrencyControl) -> [usize; 2] {
    let config = DatabaseConfig {
        time_slice: Duration::MAX,
        concurrency_control: mode,
        ..DatabaseConfig::default()
    };
    let fixtures = [(); 2].map(|()| Fixture::open(Default::default(), config));
    let [mut actual, mut expected] = fixtures.each_ref().map(Fixture::connect::<SESSION_COUNT>);
    for clients in [&mut actual, &mut expected] {
        clients[0].query(SCHEMA).await;
        clients
            .iter_mut()
            .for_each(|client| client.timeouts.lock_ms = 1);
    }
    let (mut random, mut shared_count, mut conflict_count) = (SmallRng::seed_from_u64(seed), 0, 0);
    for _ in 0..ROUND_COUNT {
        for _ in 0..2 * SESSION_COUNT {
            let index = random.random_range(0..SESSION_COUNT);
            let statements = if random.random_bool(0.2) {
                &RARE_STATEMENTS[..]
            } else {
                &COMMON_STATEMENTS
            };
            let key = random.random_range(0..20).to_string();
            let mut sql = statements.choose(&mut random).unwrap().replace('#', &key);
            if actual[index].state.transaction.is_none() && random.random_bool(0.8) {
                sql.insert_str(0, "BEGIN;;");
            }
            let reply = normalize_reply(actual[index].send_sql(&sql).await.reply);
            assert_eq!(
                reply,
                normalize_reply(expected[index].send_sql(&sql).await.reply),
                "seed {seed}: {sql}"
            );
        }
        // The last sessions keep their transactions and locks in some rounds.
        let count = SESSION_COUNT - random.random_range(0..3);
        let initial_lsn = fixtures[0].database.get_head_lsn();
        let batched_replies = commit_in_batch(&mut actual[..count]);
        assert!(fixtures[0].database.get_head_lsn() <= initial_lsn.next());
        shared_count += batched_replies.len().saturating_sub(1);
        let mut replies = Vec::from_iter(batched_replies.clone());
        for index in (0..count).filter(|index| !batched_replies.contains_key(index)) {
            replies.push((index, actual[index].send_sql("COMMIT").await.reply));
        }
        for (index, reply) in replies {
            conflict_count += usize::from(
                reply
                    .error
                    .as_ref()
                    .is_some_and(|it| it.state == SqlState::SERIALIZATION_FAILURE),
            );
            let expected_reply = expected[index].send_sql("COMMIT").await.reply;
            assert_eq!(
                normalize_reply(reply),
                normalize_reply(expected_reply),
                "seed {seed}"
            );
        }
    }
    for table in TABLES {
        let sql = format!("SELECT * FROM {table} ORDER BY 1");
        let [mut actual, mut expected] =
            fixtures.each_ref().map(|it| Client::new(&it.database, 100));
        assert_eq!(
            actual.query(&sql).await,
            expected.query(&sql).await,
            "seed {seed}: {table}"
        );
    }
    [shared_count, conflict_count]
}

#[tokio::test(start_paused = true)]
async fn random_batches_equal_single_commits() {
    // Under `Hybrid`, locks prevent most conflicts.
    for (mode, min_conflict_count) in [
        (ConcurrencyControl::Optimistic, 80),
        (ConcurrencyControl::Hybrid, 20),
    ] {
        let (mut shared_count, mut conflict_count) = (0, 0);
        for seed in list_seeds(12) {
            let counts = compare_with_single_commits(seed, mode).await;
            shared_count += counts[0];
            conflict_count += counts[1];
        }
        assert!(
            shared_count > 400 && conflict_count > min_conflict_count,
            "{mode:?}: {shared_count} shared, {conflict_count} conflicts"
        );
    }
}

#[tokio::test]
async fn commit_whose_reads_an_earlier_member_changes_leaves_its_batch() {
    let fixture = Fixture::create(SCHEMA).await;
    fixture
        .database
        .set_concurrency_control(ConcurrencyControl::Optimistic);
    let mut clients: [Client; 2] = fixture.connect();
    clients[0]
        .query("BEGIN;;UPDATE item SET value = 500 WHERE id = 0")
        .await;
    clients[1]
        .query("BEGIN;;INSERT INTO event VALUES (1, 1);;SELECT id FROM item WHERE value = 500")
        .await;
    assert_eq!(
        Vec::from_iter(commit_in_batch(&mut clients).into_keys()),
        [0]
    );
    clients[1]
        .expect_error("COMMIT", SqlState::SERIALIZATION_FAILURE)
        .await;
    assert_eq!(
        clients[1]
            .query("SELECT id FROM item WHERE value = 500")
            .await,
        ["0"]
    );
}

#[tokio::test]
async fn commit_with_another_step_count_leaves_its_batch() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut writer, mut other] = fixture.connect();
    writer
        .query("BEGIN;;INSERT INTO event(value) VALUES (1)")
        .await;
    other.query("INSERT INTO event(value) VALUES (2)").await;
    writer.state.step_count += 1;
    assert!(commit_in_batch(std::slice::from_mut(&mut writer)).is_empty());
    writer
        .expect_error("COMMIT", SqlState::SERIALIZATION_FAILURE)
        .await;
}

#[tokio::test]
async fn batch_repeats_the_times_random_values_and_ids_that_the_client_saw() {
    let fixture = Fixture::create("CREATE TABLE note(id INTEGER PRIMARY KEY, body TEXT)").await;
    let mut clients: [Client; 3] = fixture.connect();
    let sql =
        "BEGIN;;INSERT INTO note(body) VALUES (hex(randomblob(4)) || strftime('%f')) RETURNING *";
    let mut shown_rows = Vec::new();
    // A batch may also end because its thread was preempted.
    for _ in 0..200 {
        for client in &mut clients {
            shown_rows.extend(client.query(sql).await);
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
        clients[2].query("COMMIT").await;
        if commit_in_batch(&mut clients[..2]).len() == 2 {
            return assert_eq!(
                clients[2].query("SELECT * FROM note ORDER BY id").await,
                shown_rows
            );
        }
        for client in &mut clients {
            client.query("COMMIT").await;
        }
    }
    panic!("no batch committed both transactions");
}
