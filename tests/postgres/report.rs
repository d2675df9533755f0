//! Runs scripts on a pair of sessions and counts the verdicts.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use crate::client::Outcome;
use crate::pair::SessionPair;
use crate::statement::{Protocol, Statement};
use crate::verdict::{Verdict, judge_outcomes};

const MAX_PRINTED_MISMATCH_COUNT: usize = 40;

#[derive(Default)]
pub struct Report {
    verdict_counts: BTreeMap<Verdict, usize>,
    shared_error_counts: BTreeMap<String, usize>,
    /// The number of refusals with each message, and the shortest such statement.
    refusals: BTreeMap<String, (usize, String)>,
    pub row_count: usize,
    pub mismatches: Vec<String>,
}

impl Report {
    /// Runs `script` on empty databases, and then compares the contents of all tables.
    pub fn run_script(
        &mut self,
        sessions: &mut SessionPair,
        name: &str,
        script: &[(Statement, Protocol)],
    ) {
        let mismatch_count = self.mismatches.len();
        let mut is_same_state = true;
        for (statement, protocol) in script {
            let is_match = self.run_statement(sessions, name, statement, *protocol);
            is_same_state = is_match || statement.sql.starts_with("SELECT");
            if !is_same_state {
                break;
            }
        }
        sessions.end_transaction();
        for table in sessions.list_tables().iter().filter(|_| is_same_state) {
            self.run_statement(
                sessions,
                name,
                &Statement::new(format!("TABLE {table}")),
                Protocol::Simple,
            );
        }
        sessions.reset();
        if self.mismatches.len() > mismatch_count && sessions.mutation.is_none() {
            let text =
                String::from_iter(script.iter().map(|(statement, _)| format!("{statement}\n")));
            let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("mismatch-{name}.sql"));
            std::fs::write(path, text).unwrap();
        }
    }

    fn run_statement(
        &mut self,
        sessions: &mut SessionPair,
        name: &str,
        statement: &Statement,
        protocol: Protocol,
    ) -> bool {
        let (expected, actual) = sessions.run_statement(statement, protocol);
        let verdict = judge_outcomes(statement, &expected, &actual);
        *self.verdict_counts.entry(verdict).or_default() += 1;
        match (verdict, &actual) {
            (Verdict::SameAnswer, Ok(answer)) => self.row_count += answer.rows.len(),
            (Verdict::SameError, Err(error)) => {
                *self
                    .shared_error_counts
                    .entry(error.sqlstate.clone())
                    .or_default() += 1
            }
            (Verdict::Refusal, Err(error)) => self.add_refusals(
                format!("{} {:.60}", error.sqlstate, error.message),
                1,
                &statement.sql,
            ),
            (Verdict::Mismatch, _) => {
                let difference = describe_difference(expected, actual);
                self.mismatches
                    .push(format!("{name}, {protocol:?}:\n{statement}\n{difference}"));
            }
            _ => {}
        }
        verdict != Verdict::Mismatch
    }

    fn add_refusals(&mut self, message: String, count: usize, sql: &str) {
        let (total_count, example) = self.refusals.entry(message).or_insert((0, sql.to_owned()));
        *total_count += count;
        if sql.len() < example.len() {
            *example = sql.to_owned();
        }
    }

    pub fn merge(mut self, other: Self) -> Self {
        for (verdict, count) in other.verdict_counts {
            *self.verdict_counts.entry(verdict).or_default() += count;
        }
        for (sqlstate, count) in other.shared_error_counts {
            *self.shared_error_counts.entry(sqlstate).or_default() += count;
        }
        for (message, (count, sql)) in other.refusals {
            self.add_refusals(message, count, &sql);
        }
        self.row_count += other.row_count;
        self.mismatches.extend(other.mismatches);
        self
    }

    pub fn get_statement_count(&self) -> usize {
        self.verdict_counts.values().sum()
    }

    pub fn get_fraction(&self, verdict: Verdict) -> f64 {
        *self.verdict_counts.get(&verdict).unwrap_or(&0) as f64 / self.get_statement_count() as f64
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut mismatches = Vec::from_iter(&self.mismatches);
        mismatches.sort_by_key(|mismatch| mismatch.len());
        for mismatch in mismatches.iter().take(MAX_PRINTED_MISMATCH_COUNT) {
            writeln!(formatter, "{mismatch}\n")?;
        }
        for (message, (count, sql)) in &self.refusals {
            writeln!(
                formatter,
                "refused {count} times: {message}\n    {sql:.400}"
            )?;
        }
        writeln!(formatter, "errors of both: {:?}", self.shared_error_counts)?;
        let statement_count = self.get_statement_count();
        write!(
            formatter,
            "{statement_count} statements, {} rows: {:?}",
            self.row_count, self.verdict_counts
        )
    }
}

/// Omits the leading rows, and the lists of types, that are the same.
fn describe_difference(expected: Outcome, actual: Outcome) -> String {
    let [expected, actual] = match (expected, actual) {
        (Ok(expected), Ok(actual)) => {
            let same_row_count = expected
                .rows
                .iter()
                .zip(&actual.rows)
                .take_while(|(left, right)| left == right)
                .count();
            [&expected, &actual].map(|answer| match answer {
                _ if expected.parameter_types != actual.parameter_types => {
                    format!("parameters {:?}", answer.parameter_types)
                }
                _ if expected.columns != actual.columns => format!("columns {:?}", answer.columns),
                _ => format!(
                    "{}, row {same_row_count}: {:?}",
                    answer.tag,
                    answer.rows.get(same_row_count)
                ),
            })
        }
        (expected, actual) => [expected, actual].map(|outcome| match outcome {
            Ok(answer) => format!("{}, row 0: {:?}", answer.tag, answer.rows.first()),
            Err(error) => format!("{} {} {}", error.sqlstate, error.message, error.context),
        }),
    };
    format!("  PostgreSQL: {expected:.600}\n  Tenure:     {actual:.600}")
}
