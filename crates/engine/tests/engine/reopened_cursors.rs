//! A cursor returns the rows of one execution, also if its query reads what no snapshot fixes.

use tenure_protocol::ClusterVersion;
use tenure_protocol::IsolationLevel;
use tenure_protocol::statement::{CursorId, Output, RowLimit, Step};

use crate::cursor_snapshots::{create_opening, declare_cursor};
use crate::locking_cursors::{fetch_rows, run_step};
use crate::moves::hand_off;
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE item(id int PRIMARY KEY);; CREATE TABLE note(x int);;
    INSERT INTO item SELECT generate_series(1, 200)";
/// Each run selects other rows.
const CLOCK_QUERY: &str = "SELECT id FROM item WHERE hashtext(id || clock_timestamp()::text) > 0 OR id % 10 = 0 ORDER BY id";

#[tokio::test]
async fn clock_makes_a_cursor_neither_skip_nor_repeat_rows() {
    for (prefix, suffix) in [
        ("SELECT 1", ""),
        ("INSERT INTO note VALUES (1)", ""),
        ("SELECT 1", "FOR UPDATE"),
    ] {
        for first_count in (5..=15).step_by(2) {
            let [mut client] = Fixture::create(SCHEMA).await.connect();
            client.query(&format!("BEGIN;; {prefix}")).await;
            let opening = create_opening(1, &format!("{CLOCK_QUERY} {suffix}"), first_count);
            let rows = [
                run_step(&mut client, opening).await,
                fetch_rows(&mut client, 200).await,
            ]
            .join(" ");
            let ids = Vec::from_iter(rows.split(' ').map(|id| id.parse::<u32>().unwrap()));
            assert!(
                ids.is_sorted_by(|left, right| left < right),
                "{prefix}: {rows}"
            );
            assert_eq!(
                ids.iter().filter(|id| *id % 10 == 0).count(),
                20,
                "{prefix}: {rows}"
            );
        }
    }
}

#[tokio::test]
async fn cursor_on_locks_keeps_its_rows_and_postpones_a_handoff() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client, mut holder] = fixture.connect();
    for key in 1..=4 {
        holder
            .query(&format!("SELECT pg_advisory_lock({key})"))
            .await;
    }
    client.query("BEGIN").await;
    let sql = "SELECT objid::int FROM pg_locks WHERE locktype = 'advisory' ORDER BY 1";
    assert_eq!(
        run_step(&mut client, create_opening(1, sql, 2)).await,
        "1 2"
    );
    holder.query("SELECT pg_advisory_unlock_all()").await;
    assert_eq!(fixture.database.list_blockers().len(), 1);
    assert_eq!(fetch_rows(&mut client, 9).await, "3 4");
    assert_eq!(fixture.database.list_blockers(), []);
}

#[tokio::test]
async fn cursor_keeps_its_order_after_a_change_of_statistics() {
    for change in [
        "DELETE FROM sqlite_stat1",
        "DROP TABLE sqlite_stat1",
        "UPDATE sqlite_stat1 SET stat = '100000 1 1'",
    ] {
        check_rows_after_change(change).await;
    }
}

#[tokio::test]
async fn cursor_keeps_its_order_after_a_trigger_changes_statistics() {
    const SQLITE_TRIGGER: &str =
        "CREATE TRIGGER clear AFTER UPDATE ON item BEGIN DELETE FROM sqlite_stat1; END";
    const FUNCTION_TRIGGER: &str = "CREATE FUNCTION clear() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM sqlite_stat1; RETURN NEW; END';;
        CREATE TRIGGER clear BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION clear()";
    const UPDATE: &str = "UPDATE item SET body = 'x' WHERE id < 3";
    for (setup, change) in [
        (SQLITE_TRIGGER, UPDATE.to_owned()),
        (
            SQLITE_TRIGGER,
            format!("DO $$ BEGIN {UPDATE}; {UPDATE}; END $$"),
        ),
        (
            SQLITE_TRIGGER,
            format!("WITH changed AS ({UPDATE}) SELECT 1"),
        ),
        (FUNCTION_TRIGGER, UPDATE.to_owned()),
        (
            "SELECT 1",
            "DO $$ BEGIN DELETE FROM sqlite_stat1; PERFORM count(*) FROM item; END $$".to_owned(),
        ),
    ] {
        let query = "SELECT id FROM item WHERE kind = 1 AND body = 'x'";
        check_rows_after_change(&format!("{setup};; {query};; {change}")).await;
    }
}

async fn check_rows_after_change(change: &str) {
    let fixture = Fixture::create(
        "CREATE TABLE item(id int PRIMARY KEY, kind int, rank int, body text);; CREATE INDEX ON item(kind, rank);;
        INSERT INTO item SELECT i, 1, -i, 'x' FROM generate_series(1, 100) AS i",
    )
    .await;
    // Only this version's `ANALYZE` writes the tables of statistics.
    (fixture.storage.cluster_version).set(Some(ClusterVersion(6)));
    let [mut client] = fixture.connect();
    client.state.isolation.database = IsolationLevel::RepeatableRead;
    let sql = "SELECT id FROM item WHERE kind = 1 AND body = 'x'";
    client
        .query(&format!("ANALYZE;; {sql};; {change};; BEGIN"))
        .await;
    let first_rows = run_step(&mut client, create_opening(1, sql, 10)).await;
    hand_off(&fixture, [&mut client]);
    let rows = format!("{first_rows} {}", fetch_rows(&mut client, 100).await);
    let count = std::collections::BTreeSet::from_iter(rows.split(' ')).len();
    assert_eq!(count, 100, "distinct rows after {change}");
}

#[tokio::test]
async fn cursor_that_moves_without_a_checksum_continues_after_the_version_has_risen() {
    let setup = "CREATE TABLE item(id int PRIMARY KEY, kind int, tags int[]);;
        INSERT INTO item SELECT i, i % 50, ARRAY[i] FROM generate_series(1, 200) AS i;;
        CREATE VIEW newest AS SELECT * FROM item ORDER BY kind DESC, id;;
        CREATE FUNCTION list_ids() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT id FROM item'";
    for sql in [
        "SELECT * FROM list_ids()",
        "SELECT id FROM item",
        "SELECT id FROM newest",
        "SELECT unnest(tags) FROM item",
        "SELECT a.id FROM item a JOIN item b ON b.id = a.kind",
        "SELECT unnest(tags) FROM newest",
        "SELECT item.id FROM item LEFT JOIN (SELECT max(id) AS last, kind FROM item GROUP BY kind, id % 3) s USING (kind)",
    ] {
        let fixture = Fixture::create(setup).await;
        (fixture.storage.cluster_version).set(Some(ClusterVersion(6)));
        let [mut client] = fixture.connect();
        let expected = client.query(sql).await.join(" ");
        client.query("BEGIN").await;
        declare_cursor(&mut client, 1, sql).await.unwrap();
        assert_eq!(fixture.database.list_sessions_with_started_cursors(), []);
        let mut rows = vec![run_step(&mut client, create_opening(1, sql, 1)).await];
        assert_eq!(
            fixture.database.list_sessions_with_started_cursors(),
            [client.id]
        );
        hand_off(&fixture, [&mut client]);
        fixture.storage.cluster_version.set(None);
        for row_count in [0, 2, 1000] {
            hand_off(&fixture, [&mut client]);
            rows.push(fetch_rows(&mut client, row_count).await);
        }
        rows.retain(|it| !it.is_empty());
        assert_eq!(rows.join(" "), expected, "{sql}");
    }
}

#[tokio::test]
async fn cursor_that_follows_an_undone_change_continues_after_a_handoff() {
    let changes = [
        "CREATE TABLE scratch(x int)",
        "CREATE TEMP TABLE scratch(x int)",
        "DELETE FROM item",
    ];
    for (change, clause) in changes
        .into_iter()
        .flat_map(|it| [(it, ""), (it, "FOR UPDATE")])
    {
        for is_started in [false, true] {
            let setup = "CREATE TABLE item(id int PRIMARY KEY, n int);; INSERT INTO item SELECT generate_series(1, 4)";
            let fixture = Fixture::create(setup).await;
            let [mut client, mut other] = fixture.connect();
            let sql = format!("SELECT id FROM item ORDER BY id {clause}");
            (client.query(&format!("BEGIN;; SAVEPOINT s;; {change};; ROLLBACK TO s"))).await;
            declare_cursor(&mut client, 1, &sql).await.unwrap();
            if is_started {
                run_step(&mut client, create_opening(1, &sql, 1)).await;
            }
            hand_off(&fixture, [&mut client, &mut other]);
            if !is_started {
                run_step(&mut client, create_opening(1, &sql, 1)).await;
            }
            assert_eq!(fetch_rows(&mut client, 1).await, "2", "{change}: {sql}");
            assert_eq!(other.query(&sql.replace(clause, "")).await.len(), 4);
            client.query("UPDATE item SET n = 1 WHERE id = 1").await;
            assert_eq!(fetch_rows(&mut client, 9).await, "3 4", "{change}: {sql}");
            client.query("COMMIT").await;
        }
    }
}

/// Runs `step`, and returns the messages of its notices, none of which may follow its end.
async fn list_notices(client: &mut Client, step: Step) -> String {
    let outputs = client.send_steps(vec![step]).await.reply.outputs;
    let last_output = outputs.last();
    assert!(
        matches!(last_output, Some(Output::Done { .. } | Output::Suspended)),
        "{last_output:?}"
    );
    let messages = outputs.iter().filter_map(|it| match it {
        Output::Notice((_, notice)) => Some(notice.message.to_string()),
        _ => None,
    });
    messages.collect()
}

#[tokio::test]
async fn fetch_sends_the_notice_of_each_row_once_and_before_its_end() {
    let setup = "CREATE TABLE item AS SELECT generate_series(1, 5) AS id;;
        CREATE FUNCTION log_id(id int) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', id; RETURN id; END $$";
    let fetch = |row_count| {
        Step::Fetch(RowLimit {
            cursor: CursorId(1),
            row_count,
        })
    };
    for prefix in ["SELECT 1", "CREATE TEMP TABLE scratch(x int)"] {
        for (clause, is_declared) in [("", false), ("", true), ("FOR UPDATE", true)] {
            let fixture = Fixture::create(setup).await;
            let [mut client] = fixture.connect();
            let sql = format!("SELECT log_id(id) FROM item {clause}");
            client.query(&format!("{prefix};; BEGIN")).await;
            if is_declared {
                declare_cursor(&mut client, 1, &sql).await.unwrap();
            }
            assert_eq!(
                list_notices(&mut client, create_opening(1, &sql, 1)).await,
                "1"
            );
            assert_eq!(list_notices(&mut client, fetch(2)).await, "23");
            hand_off(&fixture, [&mut client]);
            assert_eq!(list_notices(&mut client, fetch(9)).await, "45", "{sql}");
        }
    }
}
