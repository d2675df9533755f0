//! A serializable worker makes progress beside a producer and a monitor, also if it would miss every new job.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tenure_protocol::ConcurrencyControl;
use tokio::time::{Instant, sleep};

use crate::moves::hand_off;
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE job (id serial PRIMARY KEY, is_done bool DEFAULT false);; CREATE TABLE total (n int);;
    INSERT INTO total VALUES (0);; INSERT INTO job (is_done) SELECT false FROM generate_series(1, 5)";
const ADD_JOB: &str = "INSERT INTO job DEFAULT VALUES";
const COUNT_JOBS: &str = "SELECT count(*) FROM job WHERE NOT is_done";
const JOB_DURATION: Duration = Duration::from_millis(300);
const ATTEMPT_COUNT: usize = 12;

async fn claim_job(worker: &mut Client, clauses: &str) -> String {
    let sql =
        format!("BEGIN;; SELECT id FROM job WHERE NOT is_done {clauses} FOR UPDATE SKIP LOCKED");
    let ids = worker.query(&sql).await;
    format!(
        "UPDATE job SET is_done = true WHERE id = ANY ('{{{}}}');; UPDATE total SET n = n + 1;; COMMIT",
        ids.join(",")
    )
}

/// Returns the number of commits of the workers, and the longest time of an insert.
async fn run_queue(
    mode: ConcurrencyControl,
    clauses: &str,
    worker_count: usize,
) -> (usize, Duration) {
    let fixture = Fixture::create(SCHEMA).await;
    fixture.database.set_concurrency_control(mode);
    let (is_running, [mut producer, mut monitor]) = (Cell::new(true), fixture.connect());
    let run_worker = async |index: usize| {
        let (mut worker, mut commit_count) = (Client::new(&fixture.database, 10 + index as u64), 0);
        sleep(Duration::from_millis(70) * index as u32).await;
        for _ in 0..ATTEMPT_COUNT {
            let finish = claim_job(&mut worker, clauses).await;
            sleep(JOB_DURATION).await;
            match worker.try_query(&finish).await {
                Ok(_) => commit_count += 1,
                Err(error) => assert_eq!(error.state.to_string(), "40001"),
            }
            // A delayed insert commits.
            sleep(Duration::from_millis(1)).await;
        }
        commit_count
    };
    let run_workers = async {
        let counts = join_all((0..worker_count).map(run_worker)).await;
        is_running.set(false);
        counts.into_iter().sum()
    };
    let repeat_statement = async |client: &mut Client, sql| {
        let mut max_duration = Duration::ZERO;
        while is_running.get() {
            let started_at = Instant::now();
            client.query(sql).await;
            max_duration = max_duration.max(started_at.elapsed());
            sleep(Duration::from_millis(50)).await;
        }
        max_duration
    };
    let (commit_count, insert_duration, _) = tokio::join!(
        run_workers,
        repeat_statement(&mut producer, ADD_JOB),
        repeat_statement(&mut monitor, COUNT_JOBS)
    );
    (commit_count, insert_duration)
}

#[tokio::test(start_paused = true)]
async fn workers_that_miss_no_job_neither_fail_nor_delay_a_producer() {
    for clauses in ["LIMIT 1", "ORDER BY is_done, id LIMIT 1"] {
        for worker_count in [1, 4] {
            let (commit_count, insert_duration) =
                run_queue(ConcurrencyControl::Hybrid, clauses, worker_count).await;
            assert_eq!(commit_count, worker_count * ATTEMPT_COUNT, "{clauses}");
            assert!(insert_duration < JOB_DURATION / 2, "{clauses}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn workers_that_would_miss_every_job_commit_at_their_third_attempt() {
    for mode in [ConcurrencyControl::Hybrid, ConcurrencyControl::Optimistic] {
        for clauses in ["ORDER BY id DESC LIMIT 1", "ORDER BY id + 0 LIMIT 1", ""] {
            for worker_count in [1, 4] {
                let (commit_count, _) = run_queue(mode, clauses, worker_count).await;
                assert!(
                    commit_count >= ATTEMPT_COUNT / 3,
                    "{clauses}, {worker_count} workers: {commit_count}"
                );
            }
        }
    }
}

/// Returns the statements that finish the third attempt.
async fn lock_scans(worker: &mut Client, producer: &mut Client) -> String {
    for _ in 0..2 {
        let finish = claim_job(worker, "").await;
        producer.query(&format!("{ADD_JOB};; {COUNT_JOBS}")).await;
        assert_eq!(worker.query_outcome(&finish).await, "40001");
    }
    claim_job(worker, "").await
}

#[tokio::test(start_paused = true)]
async fn locked_scan_causes_no_error_and_no_endless_wait() {
    let counted_job = format!("BEGIN;; UPDATE total SET n = n + 1;; {ADD_JOB};; COMMIT");
    for case in ["expiry", "lock_timeout", "deadlock", "handoff"] {
        let fixture = Fixture::create(SCHEMA).await;
        let [mut worker, mut producer] = fixture.connect();
        let finish = lock_scans(&mut worker, &mut producer).await;
        match case {
            "lock_timeout" => producer.timeouts.lock_ms = 10,
            "handoff" => drop(hand_off(&fixture, [&mut worker, &mut producer])),
            _ => {}
        }
        let finish_job = async {
            sleep(Duration::from_millis(if case == "deadlock" {
                100
            } else {
                60_000
            }))
            .await;
            worker.query_outcome(&finish).await
        };
        let (_, outcome) = tokio::join!(producer.query(&counted_job), finish_job);
        assert_eq!(outcome, "40001", "{case}");
        assert_eq!(producer.query("TABLE total").await, ["1"], "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_job_locks_its_scan_although_other_jobs_commit() {
    let [mut worker, mut other, mut producer] = Fixture::create(SCHEMA).await.connect();
    let clauses = "ORDER BY id + 0 LIMIT 1";
    for _ in 0..2 {
        let finish = claim_job(&mut worker, clauses).await;
        producer.query(&format!("{ADD_JOB};; {COUNT_JOBS}")).await;
        assert_eq!(worker.query_outcome(&finish).await, "40001");
        // It has the same statement, apart from a value.
        let finish = claim_job(&mut other, "ORDER BY id * -1 LIMIT 1").await;
        other.query(&finish).await;
    }
    let finish = claim_job(&mut worker, clauses).await;
    let finish_job = async {
        sleep(JOB_DURATION).await;
        worker.query(&finish).await
    };
    let sql = format!("{ADD_JOB};; {COUNT_JOBS}");
    assert_eq!(tokio::join!(producer.query(&sql), finish_job).0, ["5"]);
}

/// Asserts that one of six attempts commits, each of which runs `job` while a producer runs `change`.
async fn assert_progress(setup: &str, (claim, job): (&str, &str), change: &str) {
    let [mut worker, mut producer] = Fixture::create(&format!("{SCHEMA};; {setup}"))
        .await
        .connect();
    let mut outcomes = Vec::new();
    for _ in 0..6 {
        worker.query(&format!("BEGIN;; {claim}")).await;
        let produce_job = async {
            sleep(JOB_DURATION / 3).await;
            producer.query(&format!("{change};; {COUNT_JOBS}")).await
        };
        let finish = format!("{job};; COMMIT");
        outcomes.push(
            tokio::join!(worker.try_query(&finish), produce_job)
                .0
                .is_ok(),
        );
    }
    assert!(outcomes.contains(&true), "no attempt has committed");
}

const CLAIM_ALL: &str = "SELECT id FROM job WHERE NOT is_done FOR UPDATE SKIP LOCKED";
const FINISH_JOB: &str = "UPDATE job SET is_done = true WHERE id = 1";

#[tokio::test(start_paused = true)]
async fn worker_commits_if_the_sort_key_follows_a_very_large_payload() {
    let setup = "ALTER TABLE job ADD payload text;; ALTER TABLE job ADD priority int DEFAULT 0";
    let claim = CLAIM_ALL.replace("FOR", "ORDER BY priority, id LIMIT 1 FOR");
    let job = format!("SELECT pg_sleep(0.3);; {FINISH_JOB}");
    let change = "INSERT INTO job (payload) VALUES (repeat('x', 100000))";
    assert_progress(setup, (&claim, &job), change).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "no attempt has committed")]
async fn known_issue_worker_without_a_bound_commits_beside_a_counting_producer() {
    let count_job = "UPDATE total SET n = n + 1";
    let job = format!("SELECT pg_sleep(0.3);; {FINISH_JOB};; {count_job}");
    let change = format!("BEGIN;; {count_job};; {ADD_JOB};; COMMIT");
    assert_progress("SELECT 1", (CLAIM_ALL, &job), &change).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "no attempt has committed")]
async fn known_issue_routine_without_a_bound_commits_its_job_in_a_block() {
    let claim = CLAIM_ALL.replace("SELECT", "PERFORM");
    let setup = format!(
        "CREATE FUNCTION run_job() RETURNS void LANGUAGE plpgsql AS $$ BEGIN {claim}; PERFORM pg_sleep(0.3); {FINISH_JOB}; END $$"
    );
    assert_progress(&setup, ("SELECT 1", "SELECT run_job()"), ADD_JOB).await;
}
