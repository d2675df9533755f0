//! Schedules in which a handoff falls between the two sides of a conflict.

use std::pin::pin;
use std::time::Duration;

use futures::future::maybe_done;
use tenure_engine::DatabaseConfig;
use tenure_protocol::IsolationLevel::{self, ReadCommitted, RepeatableRead, Serializable};
use tenure_protocol::{ConcurrencyControl, SqlState};

use crate::moves::{hand_off, open_candidate};
use crate::optimistic::{INCREMENT, SELECT_FIRST, create_fixture};
use crate::support::*;

const CONFLICT: SqlState = SqlState::SERIALIZATION_FAILURE;
const LEVELS: [IsolationLevel; 3] = [Serializable, RepeatableRead, ReadCommitted];
const CLEAR_SECOND: &str = "UPDATE account SET value = 0 WHERE id = 2";
const CLEAR_THIRD: &str = "UPDATE account SET value = 0 WHERE id = 3";

/// Reads take no lock. The first client has `level`.
async fn start_schedule(level: IsolationLevel) -> (Fixture, [Client; 2]) {
    let fixture = create_fixture(ConcurrencyControl::Optimistic).await;
    let mut clients = fixture.connect();
    clients[0].state.isolation.database = level;
    (fixture, clients)
}

async fn find_error(client: &mut Client, sql: &str) -> Option<SqlState> {
    client.try_query(sql).await.err().map(|error| error.state)
}

#[tokio::test]
async fn read_set_is_validated_against_the_commits_of_both_writers() {
    for (write, expected) in [(INCREMENT, Some(CONFLICT)), (CLEAR_THIRD, None)] {
        for write_index in 0..3 {
            let (fixture, [mut client, mut other]) = start_schedule(Serializable).await;
            let read = "SELECT sum(value) FROM account WHERE id < 2";
            client
                .query(&format!("BEGIN;; {read};; {CLEAR_SECOND}"))
                .await;
            for index in 0..3 {
                if index > 0 {
                    hand_off(&fixture, [&mut client, &mut other]);
                }
                if index == write_index {
                    other.query(write).await;
                }
            }
            assert_eq!(
                find_error(&mut client, "COMMIT").await,
                expected,
                "{write} on writer {write_index}"
            );
        }
    }
}

#[tokio::test]
async fn moved_repeatable_read_fails_only_for_a_row_that_the_old_writer_changed() {
    for (level, write, expected) in [
        (RepeatableRead, INCREMENT, Some(CONFLICT)),
        (RepeatableRead, CLEAR_SECOND, None),
        (ReadCommitted, INCREMENT, None),
    ] {
        let (fixture, [mut client, mut other]) = start_schedule(level).await;
        client.query("BEGIN;; SELECT * FROM account").await;
        other.query(INCREMENT).await;
        hand_off(&fixture, [&mut client, &mut other]);
        other.query(CLEAR_THIRD).await;
        assert_eq!(
            find_error(&mut client, &format!("{write};; COMMIT")).await,
            expected
        );
    }
}

#[tokio::test]
async fn transaction_of_a_late_read_is_checked_against_the_commits_during_its_transit() {
    for (write, expected) in [(INCREMENT, Some(CONFLICT)), (CLEAR_SECOND, None)] {
        let (fixture, [mut client, mut other]) = start_schedule(RepeatableRead).await;
        let (id, writer) = (client.id, &fixture.database);
        {
            let (sender, mut sink) = GatedSink::create();
            let steps = parse_steps("BEGIN;; SELECT zeroblob(200000) FROM account");
            let mut request = pin!(client.send_with_sink(steps, &mut sink));
            assert_blocked(request.as_mut()).await;
            assert_eq!(writer.try_freeze(), Ok(vec![id]));
            other.database = open_candidate(&fixture);
            (other
                .database
                .install_transactions(&writer.create_exporter().export_final()))
            .unwrap();
            other.query(&format!("{INCREMENT};; {INCREMENT}")).await;
            hand_off(&fixture, [&mut other]);
            other.query(CLEAR_THIRD).await;
            sender.send_replace(true);
            request.await;
        }
        client.database = other.database.clone();
        (client
            .database
            .install_late_transaction(&writer.export_late_transaction(id).unwrap()))
        .unwrap();
        assert_eq!(
            find_error(&mut client, &format!("{write};; COMMIT")).await,
            expected
        );
    }
}

/// The statement waits for a row, restarts after its holder's commit, and commits.
#[tokio::test]
async fn freeze_at_any_point_of_a_request_repeats_and_loses_no_write() {
    let config = DatabaseConfig {
        time_slice: Duration::from_nanos(1),
        max_repeated_cpu_time: Duration::MAX,
        ..DatabaseConfig::default()
    };
    let update = "UPDATE account SET value = value + (SELECT count(*) FROM generate_series(1, 100) WHERE id > 0)";
    let scripts = [
        update.to_owned(),
        format!("BEGIN;; {update};; COMMIT"),
        format!("BEGIN;; {update} RETURNING id;; CREATE INDEX by_value ON account(value);; COMMIT"),
    ];
    for (level, sql) in LEVELS
        .iter()
        .flat_map(|level| scripts.iter().map(|sql| (*level, sql)))
    {
        for poll_count in 0.. {
            let storage = create_fixture(ConcurrencyControl::Hybrid).await.storage;
            let fixture = Fixture::open(storage, config);
            let [mut holder, mut client] = fixture.connect();
            client.state.isolation.database = level;
            holder.query(&format!("BEGIN;; {CLEAR_THIRD}")).await;
            // After the holder's commit, `REPEATABLE READ` would fail without a handoff too.
            let (ending, last_value) = match level {
                RepeatableRead => ("ROLLBACK", "130"),
                _ => ("COMMIT", "100"),
            };
            let completion = {
                let mut request = pin!(maybe_done(client.send_sql(sql)));
                assert_blocked(request.as_mut()).await;
                holder.query(ending).await;
                for _ in 0..poll_count {
                    let _ = futures::poll!(&mut request);
                    tokio::task::yield_now().await;
                }
                assert_eq!(fixture.database.try_freeze(), Ok(Vec::new()));
                request.as_mut().await;
                request.take_output().unwrap()
            };
            assert_eq!(completion.reply.error, None);
            hand_off(&fixture, [&mut client]);
            if let Some(index) = completion.resume_step {
                let reply = client
                    .send_steps(parse_steps(sql).split_off(index))
                    .await
                    .reply;
                assert_eq!(reply.error, None);
            }
            let check = "SELECT value FROM account ORDER BY id;; PRAGMA integrity_check";
            assert_eq!(
                client.query(check).await,
                ["110", "120", last_value, "ok"],
                "{level:?}, {poll_count}: {sql}"
            );
            if completion.resume_step.is_none() {
                assert!(poll_count > 0);
                break;
            }
        }
    }
}

#[tokio::test]
async fn commit_that_waits_to_be_applied_moves_with_its_transaction() {
    for begin in ["BEGIN", "BEGIN;; CREATE TABLE other(x)"] {
        let (fixture, [mut client, _]) = start_schedule(Serializable).await;
        client.query(&format!("{begin};; {INCREMENT}")).await;
        fixture.storage.is_log_full.set(true);
        {
            let mut commit = pin!(client.send_sql("COMMIT"));
            assert_blocked(commit.as_mut()).await;
            fixture.database.try_freeze().unwrap();
            assert_eq!(commit.await.resume_step, Some(0));
        }
        fixture.storage.is_log_full.set(false);
        hand_off(&fixture, [&mut client]);
        assert_eq!(
            client.query(&format!("COMMIT;; {SELECT_FIRST}")).await,
            ["11"]
        );
    }
}

#[tokio::test]
async fn buffer_that_was_sent_ahead_can_still_be_rolled_back_or_committed() {
    let insert = |first: u32, last: u32| {
        format!("INSERT INTO file(id) SELECT i FROM generate_series({first}, {last}) i")
    };
    for begin in ["BEGIN", "BEGIN;; CREATE TABLE other(x)"] {
        for (ending, expected) in [
            (
                format!("ROLLBACK TO s;; {}", insert(5001, 6500)),
                "2501|6500",
            ),
            (
                "COMMIT;; BEGIN;; DELETE FROM file WHERE id > 1400".into(),
                "1401|1500",
            ),
            (format!("ROLLBACK;; BEGIN;; {}", insert(1, 10)), "11|1500"),
        ] {
            for part_count in [20, usize::MAX] {
                let (fixture, [mut client, mut other]) = start_schedule(Serializable).await;
                client
                    .query(&format!(
                        "{begin};; {};; SAVEPOINT s;; {}",
                        insert(1, 1000),
                        insert(1001, 2000)
                    ))
                    .await;
                let (successor, mut exporter) =
                    (open_candidate(&fixture), fixture.database.create_exporter());
                assert!(send_ahead(&mut exporter, &successor, part_count) > 16_000);
                client.query(&ending).await;
                fixture.database.try_freeze().unwrap();
                fixture.storage.apply_new_records(&successor);
                successor
                    .install_transactions(&exporter.export_final())
                    .unwrap();
                assert_eq!(
                    successor.get_statistics().lock_count,
                    fixture.database.get_statistics().lock_count
                );
                (client.database, other.database) = (successor.clone(), successor);
                client.query("COMMIT").await;
                let check =
                    "INSERT INTO file(id) VALUES (1500);; SELECT count(*), max(id) FROM file";
                assert_eq!(other.query(check).await, [expected], "{begin};; {ending}");
            }
        }
    }
}

#[tokio::test]
async fn id_of_a_candidate_that_dies_is_not_given_again() {
    let (fixture, [mut client, mut other]) = start_schedule(Serializable).await;
    let insert = "BEGIN;; INSERT INTO event DEFAULT VALUES RETURNING id;; ROLLBACK";
    let draw_id = async |client: &mut Client| client.query(insert).await[0].parse::<i64>().unwrap();
    // This commit logs a mark above the last id.
    client
        .query("INSERT INTO event(body) SELECT NULL FROM generate_series(1, 200)")
        .await;
    assert_eq!(draw_id(&mut client).await, 201);
    hand_off(&fixture, [&mut client]);
    assert_eq!(draw_id(&mut client).await, 202);
    // The old writer can resume only if the candidate has not extended the log.
    assert_eq!(
        fixture.storage.get_head_lsn(),
        fixture.database.get_head_lsn()
    );
    fixture.database.append_empty_record();
    fixture.database.thaw();
    assert!(draw_id(&mut other).await > 202);
}

#[tokio::test]
async fn moved_transaction_writes_no_table_that_has_reused_a_root_page() {
    let replacements = [
        "DROP TABLE account;; CREATE TABLE account(id INTEGER PRIMARY KEY, value TEXT);; INSERT INTO account VALUES (1, '10')",
        "ALTER TABLE account ALTER COLUMN value TYPE numeric",
    ];
    for (level, replace) in [Serializable, RepeatableRead]
        .iter()
        .flat_map(|level| replacements.map(|sql| (*level, sql)))
    {
        for is_replaced_first in [true, false] {
            let (fixture, [mut client, mut other]) = start_schedule(level).await;
            client.query("BEGIN;; SELECT * FROM account").await;
            if !is_replaced_first {
                hand_off(&fixture, [&mut client, &mut other]);
            }
            other.query(replace).await;
            hand_off(&fixture, [&mut client, &mut other]);
            assert_eq!(client.query("SELECT count(*) FROM account").await, ["3"]);
            client
                .expect_error(&format!("{INCREMENT};; COMMIT"), CONFLICT)
                .await;
            assert_eq!(
                other
                    .query(&format!("{SELECT_FIRST};; PRAGMA integrity_check"))
                    .await,
                ["10", "ok"]
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn moved_buffer_keeps_its_table_from_being_dropped() {
    for level in LEVELS {
        let (fixture, [mut client, mut other]) = start_schedule(level).await;
        client.query(&format!("BEGIN;; {INCREMENT}")).await;
        hand_off(&fixture, [&mut client, &mut other]);
        other.timeouts.lock_ms = 5000;
        other
            .expect_error("DROP TABLE account", SqlState::LOCK_NOT_AVAILABLE)
            .await;
        assert_eq!(
            client.query(&format!("COMMIT;; {SELECT_FIRST}")).await,
            ["11"]
        );
    }
}

#[tokio::test]
async fn deferred_check_moves_with_its_savepoints() {
    for (ending, expected) in [
        ("COMMIT", Some(SqlState::FOREIGN_KEY_VIOLATION)),
        ("ROLLBACK TO s;; COMMIT", None),
        ("INSERT INTO account VALUES (9, 0);; COMMIT", None),
    ] {
        let (fixture, [mut client, _]) = start_schedule(ReadCommitted).await;
        let sql = "CREATE TABLE card(owner INTEGER REFERENCES account DEFERRABLE);; BEGIN;; \
                   SET CONSTRAINTS ALL DEFERRED;; SAVEPOINT s;; INSERT INTO card VALUES (9)";
        client.query(sql).await;
        hand_off(&fixture, [&mut client]);
        assert_eq!(find_error(&mut client, ending).await, expected);
    }
}

#[tokio::test]
async fn suspended_first_statement_leaves_no_snapshot() {
    let config = DatabaseConfig {
        max_repeated_cpu_time: Duration::MAX,
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::open(
        create_fixture(ConcurrencyControl::Hybrid).await.storage,
        config,
    );
    let [mut other, mut client] = fixture.connect();
    client.state.isolation.database = RepeatableRead;
    client.query("BEGIN").await;
    {
        let sql = format!(
            "{INCREMENT} AND (SELECT count(*) FROM {}) > 0",
            format_series(1_000_000)
        );
        let mut request = pin!(client.send_sql(&sql));
        assert!(futures::poll!(&mut request).is_pending());
        assert_eq!(fixture.database.try_freeze(), Ok(Vec::new()));
        assert_eq!(request.await.resume_step, Some(0));
    }
    hand_off(&fixture, [&mut other, &mut client]);
    other.query(INCREMENT).await;
    client.query(INCREMENT).await;
    assert_eq!(client.query(SELECT_FIRST).await, ["12"]);
}

#[tokio::test(start_paused = true)]
async fn moved_transaction_that_has_reused_a_key_sees_no_later_commit() {
    let (fixture, [mut client, mut other]) = start_schedule(RepeatableRead).await;
    let select_value = |id| format!("SELECT value FROM account WHERE id = {id}");
    client
        .query("BEGIN;; SELECT * FROM account;; SAVEPOINT before_reuse")
        .await;
    other
        .query(&format!("DELETE FROM account WHERE id = 3;; {INCREMENT}"))
        .await;
    let insert = "INSERT INTO account VALUES (3, 7)";
    client
        .query(&format!("{insert};; SAVEPOINT after_reuse"))
        .await;
    hand_off(&fixture, [&mut client, &mut other]);
    assert_eq!(client.query(&select_value(2)).await, ["20"]);
    for sql in [SELECT_FIRST, INCREMENT, "SELECT count(*) FROM account"] {
        client.expect_error(sql, CONFLICT).await;
        client.query("ROLLBACK TO after_reuse").await;
    }
    client.query("ROLLBACK TO before_reuse").await;
    assert_eq!(client.query(&select_value(3)).await, ["30"]);
    client.query(&format!("{insert};; COMMIT")).await;
    assert_eq!(other.query(&select_value(3)).await, ["7"]);
}
