//! Runs seeded schedules of concurrent transactions, and checks each against PostgreSQL.
//!
//! `TENURE_SCHEDULE_SEEDS=100..5000` selects other seeds.

mod generator;
mod lockstep;
mod serial_order;
mod server;
mod statements;

use std::collections::BTreeMap;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tenure_bench::Isolation::{self, ReadCommitted, RepeatableRead, Serializable};
use tenure_test_support::{self as support, PostgresServer, TestCluster};

use crate::generator::{Generator, Step, Transcript};
use crate::server::{Server, Status};

const DATABASE: &str = "schedules";
const DEFAULT_SEEDS: Range<u64> = 0..150;
/// Schedules of every third seed have handoffs, before this fraction of their steps.
const HANDOFF_PROBABILITY: f64 = 0.2;
const MAX_FAILURE_COUNT: usize = 5;

struct Harness {
    tenure: Server,
    reference: Server,
    levels: &'static [Isolation],
    /// How often the checked steps had each SQLSTATE, `waiting` or `done`.
    status_counts: BTreeMap<String, usize>,
    cluster: TestCluster,
    _postgres: PostgresServer,
}

impl Harness {
    async fn start(levels: &'static [Isolation], concurrency_control: &str) -> Self {
        let (cluster, postgres) = tokio::join!(
            TestCluster::start(&["--compute", "small=2"]),
            PostgresServer::start()
        );
        let settings = json!({"concurrency_control": concurrency_control, "autoscale": false});
        let database = cluster.create_database(DATABASE, settings).await;
        let (_, reference) = postgres.create_database(DATABASE).await;
        Self {
            tenure: Server::connect(&database.uri, levels[0], "").await,
            reference: Server::connect(&reference.uri, levels[0], "SET deadlock_timeout = 1").await,
            levels,
            status_counts: BTreeMap::new(),
            cluster,
            _postgres: postgres,
        }
    }

    async fn record_schedule(&mut self, seed: u64) -> Transcript {
        self.tenure.reset_database().await;
        let (mut generator, mut transcript) =
            (Generator::new(seed, self.levels), Transcript::default());
        let mut random = SmallRng::seed_from_u64(!seed);
        while let Some(step) = generator.generate_step() {
            if seed.is_multiple_of(3) && random.random_bool(HANDOFF_PROBABILITY) {
                self.cluster.move_writer(DATABASE).await;
            }
            assert!(
                !self.tenure.is_waiting(step.session),
                "seed {seed}:\n{transcript}"
            );
            let outcomes = self.tenure.run_step(&step).await;
            generator.record_outcomes(&outcomes);
            transcript.0.push((step, outcomes));
        }
        let step = Step {
            session: 0,
            sql: statements::READ_ALL.into(),
        };
        let outcomes = self.tenure.run_step(&step).await;
        transcript.0.push((step, outcomes));
        transcript
    }

    async fn check_schedule(&mut self, transcript: &Transcript) -> Result<(), String> {
        let mut checked_count = transcript.0.len();
        match self.levels {
            [Serializable] => {
                serial_order::check_serial_order(&mut self.reference, transcript).await?
            }
            _ => checked_count = lockstep::compare_steps(&mut self.reference, transcript).await?,
        }
        for status in transcript.0[..checked_count]
            .iter()
            .flat_map(|(_, outcomes)| outcomes.values())
        {
            let label = match status {
                Status::Waiting => "waiting",
                Status::Done(..) => "done",
                Status::Failed(sqlstate) => sqlstate,
            };
            *self.status_counts.entry(label.into()).or_default() += 1;
        }
        Ok(())
    }

    async fn list_failures(&mut self, seeds: Range<u64>, max_count: usize) -> Vec<String> {
        let mut failures = Vec::new();
        for seed in seeds {
            let transcript = self.record_schedule(seed).await;
            if let Err(difference) = self.check_schedule(&transcript).await {
                failures.push(format!("seed {seed}: {difference}\n{transcript}"));
            }
            if failures.len() == max_count {
                break;
            }
        }
        failures
    }
}

fn get_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("TENURE_SCHEDULE_SEEDS") else {
        return DEFAULT_SEEDS;
    };
    let (start, end) = text
        .split_once("..")
        .expect("TENURE_SCHEDULE_SEEDS is START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

async fn assert_schedules_valid(levels: &'static [Isolation], concurrency_control: &str) {
    let mut harness = Harness::start(levels, concurrency_control).await;
    let failures = harness.list_failures(get_seeds(), MAX_FAILURE_COUNT).await;
    let counts = &harness.status_counts;
    println!("{counts:?}");
    // Dropping the cluster first keeps its logs out of the report.
    let has_conflicts = ["waiting", "23503", "23505"]
        .iter()
        .all(|label| counts.contains_key(*label));
    drop(harness);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(has_conflicts);
}

#[tokio::test]
async fn read_committed_matches_postgres() {
    assert_schedules_valid(&[ReadCommitted], "hybrid").await;
}

#[tokio::test]
async fn repeatable_read_matches_postgres() {
    assert_schedules_valid(&[RepeatableRead], "hybrid").await;
}

#[tokio::test]
async fn mixed_levels_match_postgres() {
    assert_schedules_valid(&[ReadCommitted, RepeatableRead], "hybrid").await;
}

#[tokio::test]
async fn hybrid_transactions_have_a_serial_order() {
    assert_schedules_valid(&[Serializable], "hybrid").await;
}

#[tokio::test]
async fn optimistic_transactions_have_a_serial_order() {
    assert_schedules_valid(&[Serializable], "optimistic").await;
}

#[tokio::test]
async fn locking_transactions_have_a_serial_order() {
    assert_schedules_valid(&[Serializable], "lock").await;
}

#[tokio::test]
async fn checks_detect_a_wrong_level_or_lock() {
    let cases: [(&[Isolation], &[_]); 3] = [
        (
            &[ReadCommitted],
            &[
                ("read committed", "repeatable read"),
                ("FOR SHARE", "FOR KEY SHARE"),
            ],
        ),
        (
            &[RepeatableRead],
            &[
                ("repeatable read", "read committed"),
                ("NO KEY UPDATE", "UPDATE"),
            ],
        ),
        (&[Serializable], &[("serializable", "repeatable read")]),
    ];
    for (levels, mutations) in cases {
        let mut harness = Harness::start(levels, "hybrid").await;
        for &mutation in mutations {
            harness.tenure.mutation = Some(mutation);
            assert_eq!(
                harness.list_failures(DEFAULT_SEEDS, 1).await.len(),
                1,
                "{mutation:?}"
            );
        }
    }
}

#[tokio::test]
async fn key_reuse_failure_is_accepted_only_after_a_reused_key() {
    let mut harness = Harness::start(&[RepeatableRead], "hybrid").await;
    for (inserted_id, is_accepted) in [(1, true), (2, false)] {
        harness.tenure.reset_database().await;
        let mut transcript = Transcript::default();
        for (session, sql) in [
            (0, "BEGIN"),
            (0, "SELECT * FROM card"),
            (1, "DELETE FROM card WHERE id = 1"),
            (0, &format!("INSERT INTO card VALUES ({inserted_id}, 2)")),
        ] {
            let sql = sql.into();
            let step = Step { session, sql };
            let outcomes = harness.tenure.run_step(&step).await;
            transcript.0.push((step, outcomes));
        }
        let failure = Status::Failed(server::KEY_REUSE_FAILURE.into());
        let query = transcript.0[1].0.clone();
        transcript.0.push((query, [(0, failure)].into()));
        let result = harness.check_schedule(&transcript).await;
        assert_eq!(result.is_ok(), is_accepted, "{result:?}");
    }
}
