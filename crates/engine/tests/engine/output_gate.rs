//! The commits for which a reply must wait, and the replies that depend only on a snapshot.

use tenure_protocol::{IsolationLevel, Lsn};

use crate::support::*;

const SCHEMA: &str = "CREATE TABLE parent(id int PRIMARY KEY, name text UNIQUE, value int);;\
    CREATE TABLE child(id int PRIMARY KEY, parent int REFERENCES parent);;\
    CREATE SEQUENCE counter;; CREATE VIEW total AS SELECT sum(value) FROM parent;;\
    INSERT INTO parent VALUES (1, 'a', 0), (2, 'b', 0), (3, 'c', 0);; INSERT INTO child VALUES (1, 1)";
const COMMITS: [&str; 11] = [
    "UPDATE parent SET value = 5 WHERE id = 2",
    "UPDATE parent SET name = 'd' WHERE id = 2",
    "INSERT INTO parent VALUES (4, 'd', 1)",
    "DELETE FROM parent WHERE id = 2",
    "DELETE FROM child WHERE id = 1",
    "DELETE FROM child",
    "BEGIN IMMEDIATE;; UPDATE parent SET value = 6;; COMMIT",
    "ALTER TABLE parent ADD COLUMN extra int",
    "CREATE TABLE other(id int)",
    "SELECT setval('counter', 5000)",
    "INSERT INTO child SELECT i + 9, 1 FROM generate_series(1, 2000) i",
];
const STATEMENTS: [&str; 24] = [
    "SELECT * FROM parent WHERE id = 2",
    "SELECT * FROM parent WHERE id = 4",
    "SELECT * FROM parent WHERE id = 2 FOR UPDATE",
    "SELECT id FROM parent WHERE name = 'd'",
    "SELECT count(*) FROM child",
    "SELECT max(id) FROM parent",
    "SELECT * FROM total",
    "SELECT * FROM other",
    "SELECT count(*) FROM sqlite_schema",
    "SELECT * FROM pragma_page_count",
    "SELECT pg_database_size(oid) FROM pg_database",
    "SELECT pg_relation_size('child')",
    "SELECT last_value FROM counter",
    "SELECT last_value FROM pg_sequences",
    "UPDATE parent SET value = value + 1 WHERE id = 2 RETURNING value",
    "UPDATE parent SET value = 1 WHERE id = 4",
    "UPDATE parent SET name = 'b' WHERE id = 3",
    "UPDATE parent SET id = 9 WHERE id = 1",
    "INSERT INTO parent(id, name) VALUES (2, 'x')",
    "INSERT INTO parent(id, name) VALUES (9, 'b')",
    "INSERT INTO parent(id, name) VALUES (9, 'd') ON CONFLICT DO NOTHING",
    "INSERT INTO parent(id) VALUES (2) ON CONFLICT (id) DO UPDATE SET name = 'x' RETURNING value",
    "INSERT INTO child VALUES (2, 4)",
    "DELETE FROM parent WHERE id = 1",
];

/// Makes every later commit undurable.
fn stop_syncs(fixture: &Fixture) -> Lsn {
    let lsn = fixture.database.get_head_lsn();
    fixture.storage.durable_lsn.set(Some(lsn));
    lsn
}

#[tokio::test]
async fn reply_waits_for_each_commit_that_changes_it() {
    use IsolationLevel::*;
    for level in [Serializable, RepeatableRead, ReadCommitted] {
        let mut unaffected_statements = STATEMENTS.to_vec();
        for commit in COMMITS {
            let fixture = Fixture::create(SCHEMA).await;
            let [mut client, mut writer] = fixture.connect();
            client.state.isolation.database = level;
            let mut run_statements = async || {
                let mut results = Vec::new();
                for sql in STATEMENTS {
                    let completion = client.send_sql(&format!("BEGIN;; {sql}")).await;
                    results.push((
                        completion.gate_lsn,
                        (completion.reply.outputs, completion.reply.error),
                    ));
                    client.send_sql("ROLLBACK").await;
                }
                results
            };
            let earlier_results = run_statements().await;
            let durable_lsn = stop_syncs(&fixture);
            writer.query(commit).await;
            for (index, (gate_lsn, result)) in run_statements().await.into_iter().enumerate() {
                if result != earlier_results[index].1 {
                    let sql = STATEMENTS[index];
                    assert!(
                        gate_lsn > Some(durable_lsn),
                        "{level:?}: {sql} after {commit}"
                    );
                    unaffected_statements.retain(|it| *it != sql);
                }
            }
        }
        assert!(
            unaffected_statements.is_empty(),
            "{unaffected_statements:?}"
        );
    }
}

#[tokio::test]
async fn reply_does_not_wait_for_a_commit_of_other_rows() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client, mut writer] = fixture.connect();
    let durable_lsn = stop_syncs(&fixture);
    for commit in [COMMITS[0], COMMITS[2]] {
        writer.query(commit).await;
    }
    for sql in [
        "BEGIN;; SELECT * FROM parent WHERE id = 3",
        "UPDATE parent SET value = value + 1 WHERE id = 3 RETURNING value",
        "INSERT INTO child VALUES (2, 1)",
    ] {
        assert_eq!(
            client.send_sql(sql).await.gate_lsn,
            Some(durable_lsn),
            "{sql}"
        );
    }
    let gate_lsn = client.send_sql("COMMIT").await.gate_lsn;
    assert_eq!(gate_lsn, Some(fixture.database.get_head_lsn()));
}

#[tokio::test]
async fn reply_that_shows_a_sequence_value_waits_for_its_mark() {
    for sql in [
        "INSERT INTO event DEFAULT VALUES RETURNING id",
        "INSERT INTO event DEFAULT VALUES;; SELECT id FROM event",
        "SAVEPOINT s;; INSERT INTO event DEFAULT VALUES;; ROLLBACK TO s;; SELECT last_insert_rowid()",
        "SELECT nextval('event_id_seq')",
    ] {
        let fixture = Fixture::create("CREATE TABLE event(id serial PRIMARY KEY)").await;
        let [mut client] = fixture.connect();
        let durable_lsn = stop_syncs(&fixture);
        let completion = client.send_sql(&format!("BEGIN;; {sql}")).await;
        assert_eq!(completion.reply.error, None, "{sql}");
        assert_eq!(completion.gate_lsn, Some(durable_lsn.next()), "{sql}");
    }
}

#[tokio::test]
async fn only_reads_without_a_write_or_lock_depend_on_one_snapshot() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client, mut writer] = fixture.connect();
    let snapshot = client
        .send_sql("BEGIN;; SELECT * FROM parent")
        .await
        .snapshot;
    assert!(snapshot.is_some());
    writer.query(COMMITS[0]).await;
    for sql in ["SELECT * FROM total", "SAVEPOINT s", "COMMIT"] {
        let completion = client.send_sql(sql).await;
        assert_eq!(completion.snapshot, snapshot, "{sql}");
        assert!(completion.gate_lsn <= snapshot.map(|it| it.lsn), "{sql}");
    }
    for sql in [
        "UPDATE parent SET value = 1 WHERE id = 9",
        "SELECT * FROM parent WHERE id = 9 FOR SHARE",
        "SELECT pg_try_advisory_xact_lock(1)",
        "SELECT pg_try_advisory_lock(1)",
        "SELECT * FROM missing",
    ] {
        client.query("BEGIN;; SELECT * FROM child").await;
        assert_eq!(client.send_sql(sql).await.snapshot, None, "{sql}");
        assert_eq!(
            client.send_sql("SELECT * FROM child").await.snapshot,
            None,
            "after {sql}"
        );
        client
            .query("ROLLBACK;; SELECT pg_advisory_unlock_all()")
            .await;
    }
    client.state.isolation.database = IsolationLevel::ReadCommitted;
    assert_eq!(
        client
            .send_sql("BEGIN;; SELECT * FROM child")
            .await
            .snapshot,
        None
    );
}
