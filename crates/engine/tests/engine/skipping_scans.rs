//! `SKIP LOCKED` under `SERIALIZABLE` finds write skews, and fails no worker for a new job alone.

use std::pin::pin;
use std::time::Duration;

use tenure_engine::{DatabaseConfig, TransferFormat};
use tenure_protocol::statement::Request;
use tenure_protocol::{ClusterVersion, ConcurrencyControl};

use crate::cursor_snapshots::create_opening;
use crate::locking_cursors::{fetch_rows, run_step};
use crate::moves::{hand_off, open_candidate};
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE queue (is_open boolean, job_count int);; INSERT INTO queue VALUES (true, 0);;
    CREATE TABLE job (id serial PRIMARY KEY, state text, priority int DEFAULT 0);; INSERT INTO job (state) VALUES ('paused');;
    CREATE TABLE log (n int);;
    CREATE FUNCTION claim_job() RETURNS SETOF int LANGUAGE sql AS $$SELECT id FROM job WHERE state = 'new' FOR UPDATE SKIP LOCKED$$";
const INDEXES: [&str; 2] = ["SELECT 1", "CREATE INDEX ON job (state, priority)"];
/// Each passes the key of a further job.
const QUERIES: [&str; 4] = [
    "SELECT id FROM job WHERE state = 'new' LIMIT 10 FOR UPDATE SKIP LOCKED",
    "SELECT id FROM job WHERE state = 'new' ORDER BY -priority, id LIMIT 1 FOR UPDATE SKIP LOCKED",
    "UPDATE job SET state = 'done' WHERE id IN (SELECT id FROM job WHERE state = 'new' FOR UPDATE SKIP LOCKED)",
    "SELECT claim_job()",
];
const SORTED_CLAIM: &str =
    "SELECT id FROM job WHERE state = 'new' ORDER BY priority, id LIMIT 1 FOR UPDATE SKIP LOCKED";
const ADD_JOB: &str = "INSERT INTO job (state) VALUES ('new')";
const ADD_IF_OPEN: &str = "INSERT INTO job (state) SELECT 'new' FROM queue WHERE is_open";
const CLOSE_QUEUE: &str = "UPDATE queue SET is_open = false";
const COUNT_JOB: &str = "UPDATE queue SET job_count = job_count + 1";

/// Asserts the outcome of a worker that runs a query, and `write` after another session's `change`.
async fn assert_worker_outcome(job_count: usize, change: &str, write: &str, expected: &str) {
    assert_outcome_of_queries(&QUERIES, job_count, (change, write), expected).await;
}

async fn assert_outcome_of_queries(
    queries: &[&str],
    job_count: usize,
    (change, write): (&str, &str),
    expected: &str,
) {
    for (index, query) in INDEXES
        .iter()
        .flat_map(|index| queries.iter().map(move |query| (index, query)))
    {
        for move_index in 0..3 {
            let jobs = format!(
                "INSERT INTO job (state) SELECT 'new' FROM generate_series(1, {job_count})"
            );
            let fixture = Fixture::create(&format!("{SCHEMA};; {index};; {jobs}")).await;
            let [mut worker, mut other] = fixture.connect();
            other.timeouts.lock_ms = 1000;
            worker.query(&format!("BEGIN;; {query}")).await;
            if move_index == 1 {
                hand_off(&fixture, [&mut worker, &mut other]);
            }
            other.query(change).await;
            if move_index == 2 {
                worker.query("INSERT INTO log VALUES (0)").await;
                hand_off(&fixture, [&mut worker, &mut other]);
            }
            let result = worker.try_query(&format!("{write};; COMMIT")).await;
            let outcome = result.map_or_else(|error| error.state.to_string(), |_| "ok".into());
            assert_eq!(
                outcome, expected,
                "{index}; {query}; {change}; {write}; {move_index}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn worker_cannot_close_a_queue_whose_new_job_it_has_missed() {
    let resume_job = "UPDATE job SET state = 'new' WHERE id = 1 AND (SELECT is_open FROM queue)";
    for job_count in [0, 1] {
        for change in [
            ADD_IF_OPEN,
            &format!("BEGIN;; TABLE queue;; {ADD_JOB};; COMMIT"),
        ] {
            assert_worker_outcome(job_count, change, CLOSE_QUEUE, "40001").await;
        }
        assert_worker_outcome(job_count, resume_job, CLOSE_QUEUE, "40001").await;
    }
    let write = format!("CREATE TABLE extra (n int);; {CLOSE_QUEUE}");
    assert_worker_outcome(0, ADD_IF_OPEN, &write, "40001").await;
}

#[tokio::test(start_paused = true)]
async fn worker_without_a_job_cannot_follow_a_missed_commit() {
    let change = format!("BEGIN;; {COUNT_JOB} WHERE is_open;; {ADD_JOB};; COMMIT");
    for write in [CLOSE_QUEUE, "INSERT INTO log SELECT job_count FROM queue"] {
        assert_worker_outcome(0, &change, write, "40001").await;
    }
    let change = format!("BEGIN;; {};; {ADD_JOB};; COMMIT", QUERIES[0]);
    assert_worker_outcome(0, &change, ADD_JOB, "40001").await;
}

#[tokio::test(start_paused = true)]
async fn worker_commits_beside_producers_and_other_workers() {
    let log = "INSERT INTO log VALUES (1)";
    let other_job = "INSERT INTO job (state) SELECT 'later' FROM queue";
    for job_count in [0, 1] {
        assert_worker_outcome(job_count, ADD_IF_OPEN, log, "ok").await;
        assert_worker_outcome(job_count, ADD_JOB, CLOSE_QUEUE, "ok").await;
        assert_worker_outcome(job_count, other_job, CLOSE_QUEUE, "ok").await;
    }
}

#[tokio::test(start_paused = true)]
async fn worker_fails_as_soon_as_it_claims_a_job_that_it_has_missed() {
    for query in QUERIES {
        let [mut worker, mut producer] = Fixture::create(SCHEMA).await.connect();
        worker.query(&format!("BEGIN;; {query};; {query}")).await;
        producer.query(ADD_JOB).await;
        assert_eq!(worker.query_outcome(query).await, "40001", "{query}");
        let retry = format!("BEGIN;; {query};; {CLOSE_QUEUE};; COMMIT");
        worker.query(&retry).await;
    }
    assert_worker_outcome(0, ADD_JOB, QUERIES[2], "40001").await;
}

#[tokio::test(start_paused = true)]
async fn worker_cannot_write_a_row_that_has_changed_since_a_missed_commit() {
    for job_count in [0, 1] {
        assert_worker_outcome(
            job_count,
            &format!("{ADD_JOB};; {COUNT_JOB}"),
            COUNT_JOB,
            "40001",
        )
        .await;
        assert_worker_outcome(
            job_count,
            &format!("{COUNT_JOB};; {ADD_JOB}"),
            COUNT_JOB,
            "ok",
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn worker_of_a_sorted_queue_commits_beside_counters_and_monitors() {
    let producer = format!("BEGIN;; {ADD_JOB};; {COUNT_JOB};; COMMIT");
    let claim = QUERIES[2].replace("'new'", "'paused'");
    let worker = format!("BEGIN;; {claim};; {ADD_JOB};; {COUNT_JOB};; COMMIT");
    let monitor = format!("{ADD_JOB};; SELECT count(*) FROM job WHERE state = 'new';; TABLE log");
    let finish = "DELETE FROM job WHERE id = 2;; INSERT INTO log VALUES (2)";
    for (change, write) in [
        (&*producer, COUNT_JOB),
        (&producer, CLOSE_QUEUE),
        (&worker, &format!("{ADD_JOB};; {COUNT_JOB}")),
        (&monitor, finish),
    ] {
        assert_outcome_of_queries(&[SORTED_CLAIM], 1, (change, write), "ok").await;
        // These queries have no bound, and so count every new job as missed.
        assert_worker_outcome(1, change, write, "40001").await;
    }
}

#[tokio::test(start_paused = true)]
async fn worker_with_a_job_cannot_close_a_cycle_through_a_third_transaction() {
    let observer = "INSERT INTO log SELECT count(*) FROM job, queue WHERE is_open";
    assert_worker_outcome(1, &format!("{ADD_JOB};; {observer}"), CLOSE_QUEUE, "40001").await;
}

#[tokio::test(start_paused = true)]
async fn worker_with_a_job_cannot_write_what_an_update_has_returned() {
    let change = format!("BEGIN;; {COUNT_JOB} RETURNING is_open;; {ADD_JOB};; COMMIT");
    assert_worker_outcome(1, &change, CLOSE_QUEUE, "40001").await;
}

#[tokio::test(start_paused = true)]
async fn other_worker_that_finishes_its_job_is_not_missed() {
    let claim =
        "SELECT id FROM job WHERE priority IS NULL ORDER BY -id LIMIT 1 FOR UPDATE SKIP LOCKED";
    let script = format!(
        "a: BEGIN;; {claim} -> 3
        b: BEGIN;; {claim} -> 2
        b: UPDATE job SET priority = (SELECT job_count FROM queue) WHERE id = 2;; COMMIT
        a: {COUNT_JOB};; COMMIT"
    );
    run_schedule(
        &format!("{SCHEMA};; INSERT INTO job (priority) VALUES (NULL), (NULL)"),
        &script,
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn producer_that_commits_between_a_write_and_its_commit_is_missed() {
    for version in [None, Some(6), Some(7)] {
        let fixture = Fixture::create(SCHEMA).await;
        (fixture.database).set_concurrency_control(ConcurrencyControl::Optimistic);
        (fixture.storage.cluster_version).set(version.map(ClusterVersion));
        let [mut worker, mut producer] = fixture.connect();
        worker
            .query(&format!("BEGIN;; {};; {CLOSE_QUEUE}", QUERIES[0]))
            .await;
        if version.is_some() {
            hand_off(&fixture, [&mut worker, &mut producer]);
        }
        producer.query(ADD_IF_OPEN).await;
        assert_eq!(worker.query_outcome("COMMIT").await, "40001", "{version:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn batches_have_the_same_conflicts() {
    for (change, expected) in [(ADD_IF_OPEN, "40001"), (ADD_JOB, "ok")] {
        let fixture = Fixture::create(SCHEMA).await;
        (fixture.database).set_concurrency_control(ConcurrencyControl::Optimistic);
        let [mut worker, mut producer] = fixture.connect();
        producer.query(&format!("{change};; DELETE FROM job")).await;
        worker
            .query(&format!("BEGIN;; {};; {CLOSE_QUEUE}", QUERIES[0]))
            .await;
        let try_batch = |client: &Client, sql| {
            let request = Request {
                state: client.state,
                timeouts: client.timeouts,
                steps: parse_steps(sql),
            };
            fixture.database.execute_batch(&[(client.id, request)])[0].is_some()
        };
        // A preempted statement leaves its batch, and keeps its plan out of the next ones.
        assert!((0..10_000).any(|_| try_batch(&producer, change)));
        assert!(!try_batch(&worker, "COMMIT"));
        assert_eq!(worker.query_outcome("COMMIT").await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn worker_cannot_close_a_cycle_through_a_third_transaction() {
    let observer = "INSERT INTO log SELECT count(*) FROM job, queue WHERE is_open";
    assert_worker_outcome(0, &format!("{ADD_JOB};; {observer}"), CLOSE_QUEUE, "40001").await;
}

#[tokio::test(start_paused = true)]
async fn worker_cannot_close_a_queue_whose_row_the_producer_has_updated() {
    let producer = format!("BEGIN;; {COUNT_JOB} WHERE is_open;; {ADD_JOB};; COMMIT");
    assert_worker_outcome(1, &producer, CLOSE_QUEUE, "40001").await;
}

#[tokio::test(start_paused = true)]
async fn worker_cannot_change_what_a_query_has_read_after_a_missed_commit() {
    for (queries, expected) in [
        (format!("{ADD_JOB};; SELECT is_open FROM queue"), "40001"),
        (
            format!("{ADD_JOB};; BEGIN;; TABLE queue;; ROLLBACK"),
            "40001",
        ),
        (
            format!("{ADD_JOB};; UPDATE queue SET job_count = 0 WHERE NOT is_open"),
            "40001",
        ),
        (
            format!("{ADD_JOB};; BEGIN READ ONLY;; TABLE queue"),
            "40001",
        ),
        (format!("{ADD_JOB};; SELECT job_count FROM queue"), "ok"),
        (format!("TABLE queue;; {ADD_JOB}"), "ok"),
    ] {
        assert_worker_outcome(0, &queries, CLOSE_QUEUE, expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn worker_cannot_depend_on_a_key_that_follows_a_missed_commit() {
    let keys = "CREATE TABLE parent (id int PRIMARY KEY, name text UNIQUE);; INSERT INTO parent VALUES (1, 'a'), (2, 'b');;
        CREATE TABLE child (id int REFERENCES parent);; INSERT INTO child VALUES (1)";
    for (change, write) in [
        (
            "INSERT INTO parent VALUES (3)",
            "INSERT INTO child VALUES (3)",
        ),
        ("DELETE FROM child", "DELETE FROM parent WHERE id = 1"),
        (
            "DELETE FROM parent WHERE id = 2",
            "INSERT INTO parent VALUES (4, 'b')",
        ),
    ] {
        for (changes, expected) in [([ADD_JOB, change], "40001"), ([change, ADD_JOB], "ok")] {
            let [mut worker, mut other] = Fixture::create(&format!("{SCHEMA};; {keys}"))
                .await
                .connect();
            worker.query(&format!("BEGIN;; {}", QUERIES[0])).await;
            other.query(&changes.join(";; ")).await;
            assert_eq!(
                worker.query_outcome(&format!("{write};; COMMIT")).await,
                expected,
                "{changes:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reader_of_a_missed_commit_sees_the_worker_that_precedes_it() {
    let [mut worker, mut reader] = Fixture::create(SCHEMA).await.connect();
    worker.query(&format!("BEGIN;; {}", QUERIES[0])).await;
    reader
        .query(&format!("{ADD_JOB};; BEGIN READ ONLY;; TABLE job"))
        .await;
    worker.query(&format!("{CLOSE_QUEUE};; COMMIT")).await;
    assert_eq!(
        reader
            .query("SELECT is_open::int FROM queue;; COMMIT")
            .await,
        ["0"]
    );
}

#[tokio::test(start_paused = true)]
async fn worker_without_a_write_keeps_the_snapshot_of_its_query() {
    let [mut worker, mut producer] = Fixture::create(SCHEMA).await.connect();
    worker.query(&format!("BEGIN;; {}", QUERIES[0])).await;
    producer.query(ADD_JOB).await;
    assert_eq!(
        worker.query("SELECT count(*) FROM job;; COMMIT").await,
        ["1"]
    );
}

#[tokio::test]
async fn worker_cannot_change_a_table_of_a_running_query() {
    for workers in [None, Some(start_workers(1))] {
        for (table, expected) in [("queue", "40001"), ("job", "ok")] {
            let config = DatabaseConfig {
                workers,
                ..DatabaseConfig::default()
            };
            let [mut worker, mut reader] =
                Fixture::create_with_config(config, SCHEMA).await.connect();
            worker.query(&format!("BEGIN;; {}", QUERIES[0])).await;
            reader.query(ADD_JOB).await;
            let sql = format!(
                "SELECT repeat('x', 1000), t.* FROM {} AS s, {table} AS t",
                format_series(5000)
            );
            let mut sink = BlockedSink;
            let mut query = pin!(reader.send_with_sink(parse_steps(&sql), &mut sink));
            assert_blocked(query.as_mut()).await;
            assert_eq!(
                worker
                    .query_outcome(&format!("{CLOSE_QUEUE};; COMMIT"))
                    .await,
                expected,
                "{table}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn handoff_within_a_release_keeps_the_scans_before_the_cluster_is_upgraded() {
    for (change, expected) in [(ADD_IF_OPEN, "40001"), (ADD_JOB, "ok")] {
        let fixture = Fixture::create(SCHEMA).await;
        (fixture.storage.cluster_version).set(Some(ClusterVersion(6)));
        let [mut worker, mut producer] = fixture.connect();
        worker.query(&format!("BEGIN;; {}", QUERIES[0])).await;
        producer.query(change).await;
        worker.query(CLOSE_QUEUE).await;
        let successor = open_candidate(&fixture);
        assert_eq!(fixture.database.try_freeze(), Ok(Vec::new()));
        let mut exporter =
            (fixture.database.create_exporter()).with_format(TransferFormat::Current);
        (successor.install_transactions(&exporter.export_final())).unwrap();
        worker.database = successor;
        assert_eq!(worker.query_outcome("COMMIT").await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_text_that_selects_other_rows_keeps_its_earlier_scan() {
    for condition in [
        "queue_id = next_id",
        "queue_id + 0 = next_id",
        "id = next_id",
    ] {
        let setup = format!(
            "CREATE TABLE queue (id int PRIMARY KEY, is_open bool);; INSERT INTO queue VALUES (1, true), (2, true);;
            CREATE TABLE job (id int PRIMARY KEY, queue_id int);;
            CREATE FUNCTION close_next_queue() RETURNS void LANGUAGE plpgsql AS $$ DECLARE next_id int; BEGIN
                SELECT min(id) INTO next_id FROM queue WHERE is_open;
                PERFORM 1 FROM job WHERE {condition} FOR UPDATE SKIP LOCKED;
                IF NOT FOUND THEN UPDATE queue SET is_open = false WHERE id = next_id; END IF; END $$"
        );
        let [mut worker, mut producer] = Fixture::create(&setup).await.connect();
        worker
            .query("BEGIN;; SELECT close_next_queue();; SELECT close_next_queue()")
            .await;
        producer
            .query("INSERT INTO job SELECT id, id FROM queue WHERE id = 1 AND is_open")
            .await;
        assert_eq!(worker.query_outcome("COMMIT").await, "40001", "{condition}");
    }
}

#[tokio::test(start_paused = true)]
async fn worker_drains_a_sorted_queue_beside_a_producer() {
    let [mut worker, mut producer] = Fixture::create(SCHEMA).await.connect();
    worker.query("BEGIN").await;
    producer.query(ADD_JOB).await;
    // The scans of the first claims are merged.
    for _ in 0..40 {
        producer.query(&format!("{ADD_JOB};; TABLE job")).await;
        let id = worker.query(SORTED_CLAIM).await.remove(0);
        worker
            .query(&format!(
                "DELETE FROM job WHERE id = {id};; INSERT INTO log VALUES ({id})"
            ))
            .await;
    }
    worker.query("COMMIT").await;
}

#[tokio::test(start_paused = true)]
async fn worker_waits_for_the_end_of_a_reader_that_cannot_advance() {
    for (last_query, expected) in [("SELECT 1", "ok"), ("TABLE queue", "40001")] {
        let [mut worker, mut reader, mut producer] = Fixture::create(SCHEMA).await.connect();
        worker
            .query(&format!("BEGIN;; {};; {CLOSE_QUEUE}", QUERIES[0]))
            .await;
        producer.query(ADD_JOB).await;
        reader.query("BEGIN READ ONLY;; TABLE log").await;
        producer.query("INSERT INTO log VALUES (1)").await;
        let finish_reader = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            reader.query(&format!("{last_query};; COMMIT")).await
        };
        let (outcome, _) = tokio::join!(worker.query_outcome("COMMIT"), finish_reader);
        assert_eq!(outcome, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn worker_without_a_job_misses_one_that_another_worker_makes_ready() {
    let setup = format!("{SCHEMA};; INSERT INTO job (state, priority) VALUES ('new', 1)");
    let [mut worker, mut other] = Fixture::create(&setup).await.connect();
    worker.query("BEGIN;; SELECT id FROM job WHERE state = 'new' AND priority % 2 = 0 FOR UPDATE SKIP LOCKED").await;
    let claim = "SELECT id FROM job WHERE state = 'paused' FOR UPDATE SKIP LOCKED";
    let release = "UPDATE job SET priority = 0 WHERE id = 2 AND (SELECT is_open FROM queue)";
    other
        .query(&format!("BEGIN;; {claim};; {release};; COMMIT"))
        .await;
    assert_eq!(
        worker
            .query_outcome(&format!("{CLOSE_QUEUE};; COMMIT"))
            .await,
        "40001"
    );
}

#[tokio::test(start_paused = true)]
async fn empty_scan_counts_after_a_repetition_or_beside_a_claim() {
    let (poll, claim) = (QUERIES[0], QUERIES[0].replace("'new'", "'paused'"));
    let counted_job = format!("BEGIN;; {ADD_JOB};; {COUNT_JOB};; COMMIT");
    let both_queues = format!("SELECT ({claim}), ({poll})");
    let undone_poll = format!(
        "SAVEPOINT a;; INSERT INTO log VALUES (1);; {poll};; ROLLBACK TO a;; {CLOSE_QUEUE}"
    );
    for (start, change, end) in [
        (format!("{poll};; {CLOSE_QUEUE}"), ADD_IF_OPEN, poll),
        (undone_poll, ADD_IF_OPEN, poll),
        (both_queues, &counted_job, "UPDATE queue SET job_count = 0"),
        (
            format!("{claim};; {poll}"),
            &counted_job,
            "UPDATE queue SET job_count = 0",
        ),
    ] {
        let fixture = Fixture::create(SCHEMA).await;
        (fixture.database).set_concurrency_control(ConcurrencyControl::Optimistic);
        let [mut worker, mut producer] = fixture.connect();
        worker.query(&format!("BEGIN;; {start}")).await;
        producer.query(change).await;
        assert_eq!(
            worker.query_outcome(&format!("{end};; COMMIT")).await,
            "40001",
            "{start}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn delete_from_the_nullable_side_of_a_join_can_add_a_job() {
    for source in ["log", "(SELECT * FROM log) AS log"] {
        let setup = format!("{SCHEMA};; INSERT INTO log VALUES (1)");
        let [mut worker, mut other] = Fixture::create(&setup).await.connect();
        let sql = format!(
            "BEGIN;; SELECT id FROM job LEFT JOIN {source} ON n = id WHERE n IS NULL FOR UPDATE SKIP LOCKED"
        );
        worker.query(&sql).await;
        other.timeouts.lock_ms = 1000;
        let delete = other
            .query_outcome("DELETE FROM log WHERE (SELECT is_open FROM queue)")
            .await;
        let close = worker
            .query_outcome(&format!("{CLOSE_QUEUE};; COMMIT"))
            .await;
        assert_eq!((&*delete, &*close), ("55P03", "ok"), "{source}");
    }
}

#[tokio::test(start_paused = true)]
async fn delete_under_a_window_can_add_a_job() {
    for query in [
        "SELECT n FROM (SELECT n, row_number() OVER (ORDER BY n) AS rank FROM log) AS ranked WHERE rank = 1 AND n = 2",
        "SELECT count(*) OVER () FROM log LIMIT 1",
    ] {
        let setup = format!("{SCHEMA};; INSERT INTO log VALUES (1), (2), (3)");
        let [mut worker, mut other] = Fixture::create(&setup).await.connect();
        worker
            .query(&format!("BEGIN;; {query} FOR UPDATE SKIP LOCKED"))
            .await;
        other.timeouts.lock_ms = 1000;
        let delete = other.query_outcome("DELETE FROM log WHERE n = 3").await;
        assert_eq!(delete, "55P03", "{query}");
    }
}

#[tokio::test(start_paused = true)]
async fn new_job_with_the_key_of_a_skipped_one_is_missed() {
    let add_job = "INSERT INTO job SELECT 1, 'new' FROM queue WHERE is_open";
    let resume_job = "INSERT INTO job VALUES (1, 'paused');; UPDATE job SET state = 'new' FROM queue WHERE is_open";
    for change in [add_job, resume_job] {
        let setup = format!("{SCHEMA};; UPDATE job SET state = 'new'");
        let [mut worker, mut other] = Fixture::create(&setup).await.connect();
        for client in [&mut other, &mut worker] {
            client.query(&format!("BEGIN;; {}", QUERIES[0])).await;
        }
        other
            .query(&format!("DELETE FROM job WHERE id = 1;; COMMIT;; {change}"))
            .await;
        let outcome = worker
            .query_outcome(&format!("{CLOSE_QUEUE};; COMMIT"))
            .await;
        assert_eq!(outcome, "40001", "{change}");
    }
}

#[tokio::test(start_paused = true)]
async fn serializable_cursor_omits_no_row_that_is_unlocked_at_its_fetch() {
    let setup = format!("{SCHEMA};; {ADD_JOB};; {ADD_JOB}");
    let [mut worker, mut other] = Fixture::create(&setup).await.connect();
    worker.query("BEGIN").await;
    let query = "SELECT id FROM job ORDER BY id FOR UPDATE SKIP LOCKED";
    assert_eq!(
        run_step(&mut worker, create_opening(1, query, 1)).await,
        "1"
    );
    other
        .query("UPDATE job SET priority = 1 WHERE id = 2")
        .await;
    assert_eq!(fetch_rows(&mut worker, 1).await, "40001");
}
