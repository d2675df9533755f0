//! No mix of triggers, routines and keys crashes the engine, damages an index, commits an orphan or keeps a part of a
//! failed statement. `scripts/check-assertions` also runs this with SQLite's assertions.
//!
//! `TENURE_TRIGGER_SEEDS=0..5000` selects other seeds, and `TENURE_TRIGGER_TRACE=1` prints each statement before it runs.

mod generator;

use std::env;
use std::ops::Range;

use tenure_protocol::{SqlError, SqlState};

use self::generator::{Generator, TABLES};
use crate::support::*;

const TRANSACTION_COUNT: usize = 25;

/// Records its statements, so that a failure can print them.
struct Run {
    client: Client,
    seed: u64,
    history: Vec<String>,
}

impl Run {
    async fn try_run(&mut self, sql: &str) -> Result<Vec<String>, SqlError> {
        if env::var_os("TENURE_TRIGGER_TRACE").is_some() {
            eprintln!("{sql};");
        }
        let result = self.client.try_query(sql).await;
        let outcome = result.as_ref().err().map(|it| format!(" -- {it}"));
        (self.history).push(format!("{sql};{}", outcome.unwrap_or_default()));
        if let Err(error) = &result {
            // These classes are internal errors and invalid statements. An update of a rowid to NULL can be a mismatch.
            let is_expected = !["XX", "42"].contains(&&error.state.as_str()[..2])
                || error.state == SqlState::DATATYPE_MISMATCH;
            self.assert_true(is_expected, "the error is unexpected");
        }
        result
    }

    /// A trigger and a cascade can fire each other for ever.
    async fn run_write(&mut self, sql: &str) -> Result<Vec<String>, SqlError> {
        self.run("UPDATE budget SET call_count = 2").await;
        self.client.timeouts.statement_ms = 5000;
        let result = self.try_run(sql).await;
        self.client.timeouts.statement_ms = 0;
        result
    }

    async fn run(&mut self, sql: &str) {
        let is_ok = self.try_run(sql).await.is_ok();
        self.assert_true(is_ok, "the statement failed");
    }

    fn assert_true(&self, condition: bool, message: &str) {
        assert!(
            condition,
            "{}\nseed {}: {message}",
            self.history.join("\n"),
            self.seed
        );
    }

    async fn list_rows(&mut self) -> Vec<String> {
        let queries = TABLES.map(|it| format!("SELECT '{it}', * FROM {it}"));
        let mut rows = self.client.query(&queries.join(";;")).await;
        rows.sort();
        rows
    }

    /// A transaction can have orphans until it commits.
    async fn check_tables(&mut self, schema: &str, checks_keys: bool) {
        // This runs the functions of `CHECK` constraints, which then must not write.
        self.client.query("UPDATE budget SET call_count = 0").await;
        let mut sql = format!("PRAGMA {schema}.integrity_check");
        if checks_keys {
            sql += &format!(";; PRAGMA {schema}.foreign_key_check");
        }
        let problems = self.client.try_query(&sql).await;
        let is_intact = problems.as_ref().is_ok_and(|it| it == &["ok"]);
        self.assert_true(is_intact, &format!("{problems:?}"));
    }
}

/// Returns how many statements changed rows.
async fn run_seed(seed: u64) -> usize {
    let fixture = Fixture::create("SELECT 1").await;
    let [client] = fixture.connect();
    let (mut run, mut generator) = (
        Run {
            client,
            seed,
            history: Vec::new(),
        },
        Generator::new(seed),
    );
    for sql in generator.create_schema() {
        run.run(&sql).await;
    }
    if generator.choose(&[true, false, false, false]) {
        run.run("PRAGMA recursive_triggers = ON").await;
    }
    let (schema, mut change_count) = (if generator.is_temp { "temp" } else { "main" }, 0);
    for _ in 0..TRANSACTION_COUNT {
        let initial_rows = run.list_rows().await;
        // A schema change makes the transaction write pages.
        let prelude = generator.choose(&[
            "",
            "",
            "BEGIN",
            "BEGIN;; SET CONSTRAINTS ALL IMMEDIATE",
            "BEGIN;; PRAGMA defer_foreign_keys = ON",
            "BEGIN;; CREATE TABLE other (n int);; DROP TABLE other",
        ]);
        let mut last_statement = generator.create_statement();
        // The two executions of a `COPY` need one transaction.
        let prelude = if prelude.is_empty() && last_statement.starts_with("COPY") {
            "BEGIN"
        } else {
            prelude
        };
        if !prelude.is_empty() {
            run.run(prelude).await;
            for sql in [last_statement, generator.create_statement()] {
                run.run("SAVEPOINT start").await;
                let rows = run.list_rows().await;
                if run.run_write(&sql).await.is_err() {
                    run.run("ROLLBACK TO start").await;
                    let is_undone = run.list_rows().await == rows;
                    run.assert_true(is_undone, "the rollback left changes");
                }
                run.check_tables(schema, false).await;
            }
            last_statement = "COMMIT".into();
        }
        let result = run.run_write(&last_statement).await;
        let is_changed = run.list_rows().await != initial_rows;
        let can_keep_rows = result.is_ok() || generator.has_fail_clause && prelude.is_empty();
        run.assert_true(
            can_keep_rows || !is_changed,
            "the failed statement left changes",
        );
        run.check_tables(schema, true).await;
        change_count += usize::from(is_changed);
    }
    change_count
}

fn get_seeds() -> Range<u64> {
    let text = env::var("TENURE_TRIGGER_SEEDS").unwrap_or("0..60".into());
    let (start, end) = text.split_once("..").expect("the seeds are a range");
    start.parse().unwrap()..end.parse().unwrap()
}

#[tokio::test]
async fn generated_writes_keep_indexes_and_foreign_keys_intact() {
    let mut change_count = 0;
    for seed in get_seeds() {
        change_count += run_seed(seed).await;
    }
    let transaction_count = get_seeds().count() * TRANSACTION_COUNT;
    assert!(
        change_count * 5 > transaction_count,
        "only {change_count} of {transaction_count} transactions changed rows"
    );
}

#[tokio::test]
#[should_panic(expected = "seed 0: Ok([\"ok\", \"child|")]
async fn check_reports_an_orphan() {
    let fixture = Fixture::create(
        "CREATE TABLE budget (call_count int);; CREATE TABLE child (id int PRIMARY KEY, parent int);; INSERT INTO child VALUES (1, 2);;
        ALTER TABLE child ADD FOREIGN KEY (parent) REFERENCES child NOT VALID",
    )
    .await;
    let [client] = fixture.connect();
    let mut run = Run {
        client,
        seed: 0,
        history: Vec::new(),
    };
    run.check_tables("main", true).await;
}
