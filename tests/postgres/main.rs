//! Runs the same statements on Tenure and on PostgreSQL 15, and compares rows, column names, types,
//! tags, SQLSTATEs and the final contents of the tables.
//!
//! Set `TENURE_FIRST_SEED` and `TENURE_SEED_COUNT` for other generated scripts, and `TENURE_WORKER_COUNT`
//! for the number of threads. A script with a mismatch is saved as `target/tmp/mismatch-*.sql`, in the
//! syntax of the files in `cases`.

mod actions;
mod bindings;
mod call_counts;
mod call_order;
mod client;
mod compound_changes;
mod dumps;
mod generated_dumps;
mod generator;
mod handlers;
mod large_copies;
mod legacy_dumps;
mod migrations;
mod pair;
mod plans;
mod report;
mod restrictions;
mod statement;
mod subtransactions;
mod user_types;
mod verdict;
mod write_modes;

use std::ops::Range;
use std::sync::Mutex;

use client::Address;
use generator::{generate_container_script, generate_script, list_overload_scripts};
use pair::{DatabasePair, Mutation, SessionPair};
use report::Report;
use statement::{PROTOCOLS, Statement, parse_script};
use support::{PostgresServer, TestCluster};
use tenure_test_support as support;
use verdict::Verdict;

const DEFAULT_SEED_COUNT: u64 = 100;
const DEFAULT_WORKER_COUNT: u64 = 6;

/// Calls `run_job` for each job, on several threads that each have their own databases.
async fn run_jobs<Job>(
    jobs: impl Iterator<Item = Job> + Send,
    run_job: impl Fn(Job, &mut SessionPair, &mut Report) + Sync,
) -> Report {
    let (cluster, server) = tokio::join!(TestCluster::start(&[]), PostgresServer::start());
    let mut databases = Vec::new();
    let worker_count = read_variable("TENURE_WORKER_COUNT", DEFAULT_WORKER_COUNT);
    for name in (0..worker_count).map(|index| format!("worker{index}")) {
        let (socket, reference) = server.create_database(&name).await;
        let database = cluster
            .create_database(&name, serde_json::json!({ "autoscale": false }))
            .await;
        databases.push(DatabasePair {
            reference: Address::new(socket, reference),
            tenure: Address::new(cluster.manifest.gateways[0].clone(), database),
        });
    }
    let jobs = Mutex::new(jobs);
    let take_job = || jobs.lock().unwrap().next();
    let run_worker = |databases| {
        let (mut sessions, mut report) = (SessionPair::connect(databases), Report::default());
        while let Some(job) = take_job() {
            run_job(job, &mut sessions, &mut report);
        }
        report
    };
    std::thread::scope(|scope| {
        let workers = Vec::from_iter(
            databases
                .iter()
                .map(|databases| scope.spawn(|| run_worker(databases))),
        );
        (workers.into_iter()).fold(Report::default(), |report, worker| {
            report.merge(worker.join().unwrap())
        })
    })
}

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

fn get_seeds() -> Range<u64> {
    let first_seed = read_variable("TENURE_FIRST_SEED", 0);
    first_seed..first_seed + read_variable("TENURE_SEED_COUNT", DEFAULT_SEED_COUNT)
}

#[tokio::test]
async fn generated_statements_match() {
    let report = run_jobs(get_seeds(), |seed, sessions, report| {
        report.run_script(sessions, &format!("seed-{seed}"), &generate_script(seed));
    })
    .await;
    println!("{report}");
    assert_eq!(report.mismatches.len(), 0);
    // Neither refusals, nor errors, nor empty results may pass for agreement.
    assert!(report.get_fraction(Verdict::Refusal) < 0.02);
    assert!(report.get_fraction(Verdict::OtherEvaluationOrder) < 0.01);
    assert!(report.get_fraction(Verdict::SameAnswer) > 0.75);
    assert!(report.row_count > report.get_statement_count());
}

#[tokio::test]
async fn generated_statements_on_containers_match() {
    let report = run_jobs(get_seeds(), |seed, sessions, report| {
        report.run_script(
            sessions,
            &format!("containers-{seed}"),
            &generate_container_script(seed),
        );
    })
    .await;
    println!("{report}");
    assert_eq!(report.mismatches.len(), 0);
    assert!(report.get_fraction(Verdict::SameAnswer) > 0.9);
    assert!(report.row_count > report.get_statement_count());
}

#[tokio::test]
async fn every_combination_of_types_resolves_alike() {
    let scripts = list_overload_scripts().into_iter().enumerate();
    let report = run_jobs(scripts, |(index, script), sessions, report| {
        report.run_script(sessions, &format!("overloads-{index}"), &script);
    })
    .await;
    println!("{report}");
    assert_eq!(report.mismatches.len(), 0);
    assert!(report.get_fraction(Verdict::SameAnswer) > 2.0 * report.get_fraction(Verdict::Refusal));
}

/// A blank line separates the cases of a file. Each starts with empty databases.
fn load_cases() -> Vec<(String, Vec<Statement>)> {
    let mut cases = Vec::new();
    for entry in
        std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/postgres/cases")).unwrap()
    {
        let path = entry.unwrap().path();
        let (name, text) = (
            path.file_stem().unwrap().display(),
            std::fs::read_to_string(&path).unwrap(),
        );
        let scripts = text.split("\n\n").map(parse_script).enumerate();
        cases.extend(scripts.map(|(index, script)| (format!("{name}-{index}"), script)));
    }
    cases
}

#[tokio::test]
async fn fixed_cases_match_in_every_protocol() {
    let cases = load_cases();
    let report = run_jobs(cases.into_iter(), |(name, statements), sessions, report| {
        let mismatch_count = report.mismatches.len();
        for protocol in PROTOCOLS {
            let script = Vec::from_iter(
                statements
                    .iter()
                    .map(|statement| (statement.clone(), protocol)),
            );
            report.run_script(sessions, &name, &script);
            if report.mismatches.len() > mismatch_count {
                break;
            }
        }
    })
    .await;
    println!("{report}");
    assert_eq!(report.mismatches.len(), 0);
    assert!(report.get_statement_count() > 1000);
}

#[tokio::test]
async fn generated_statements_expose_each_planted_difference() {
    const MUTATIONS: [Mutation; 10] = [
        (" LIKE ", " ILIKE "),
        (" NULLS FIRST", " NULLS LAST"),
        (" <= ", " < "),
        ("LEFT JOIN", "JOIN"),
        ("round(", "trunc("),
        (" integer", " bigint"),
        ("char_length(", "length("),
        (" NOT NULL,", ","),
        (" ON DELETE SET NULL", " ON DELETE CASCADE"),
        ("COMMIT", "ROLLBACK"),
    ];
    run_jobs(MUTATIONS.into_iter(), |mutation, sessions, _| {
        sessions.mutation = Some(mutation);
        let is_exposed = (0..DEFAULT_SEED_COUNT).any(|seed| {
            let mut report = Report::default();
            report.run_script(sessions, "planted", &generate_script(seed));
            !report.mismatches.is_empty()
        });
        assert!(is_exposed, "no script exposes {mutation:?}");
    })
    .await;
}
