//! Seeded writes to two tables whose foreign keys, with every action, may form cycles.

use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::migrations::{Grammar, expand_rules};
use crate::statement::{Expectation, Protocol, Statement};
use crate::verdict::Verdict;
use crate::{get_seeds, run_jobs};

/// Each table has one foreign key, and no key takes another row's value. Otherwise PostgreSQL's result
/// would depend on the order of its rows and constraints.
#[rustfmt::skip]
const GRAMMAR: Grammar = &[
    ("write", &[
        "DELETE FROM {table} t WHERE {condition}", "UPDATE {table} t SET {assignments} WHERE {condition}",
        "INSERT INTO {table} AS t (id) VALUES (1), (3) ON CONFLICT (id) DO UPDATE SET u = t.u + 10, b = t.{column}",
    ]),
    ("assignments", &["{key} = {key} + 10", "{key} = {key} + 10, b = {value}", "a = {value}", "b = {value}"]),
    ("condition", &[
        "true", "{column} = {number}", "{column} <> {number}", "{column} IN (SELECT {column} FROM {table})",
        "EXISTS (SELECT 1 FROM {table} o WHERE o.{column} = t.{column})",
    ]),
    ("value", &["{number}", "{column}", "(SELECT max(o.{column}) FROM {table} o WHERE o.id <> t.id)"]),
    ("returning", &["", "", " RETURNING {column}", " RETURNING *"]),
    ("rows", &["(1, 1, {number}, {number}), (2, 2, {number}, {number}), (3, 3, {number}, 1), (4, 4, {number}, NULL)"]),
    ("reference", &["FOREIGN KEY (a) REFERENCES {table} ({key}) ON DELETE {action} ON UPDATE {action}"]),
    ("action", &["NO ACTION", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT"]),
    ("table", &["p", "q"]),
    ("key", &["id", "u"]),
    ("column", &["id", "a", "b"]),
    ("number", &["1", "2", "3", "4"]),
];

const SETUP: [&str; 7] = [
    "CREATE TABLE p (id int PRIMARY KEY, u int UNIQUE, a int, b int)",
    "CREATE TABLE q (id int PRIMARY KEY, u int UNIQUE, a int, b int)",
    "INSERT INTO p VALUES {rows}",
    "INSERT INTO q VALUES {rows}",
    "ALTER TABLE p ADD {reference}",
    "ALTER TABLE q ADD {reference}",
    "CREATE INDEX ON {table} ({column})",
];
const ROUND: [&str; 5] = [
    "BEGIN",
    "{write}{returning}",
    "TABLE p",
    "TABLE q",
    "ROLLBACK",
];

#[tokio::test]
async fn generated_actions_match() {
    let report = run_jobs(get_seeds(), |seed, sessions, report| {
        let mut random = SmallRng::seed_from_u64(seed);
        let script = Vec::from_iter(SETUP.into_iter().chain(ROUND.repeat(12)).map(|rule| {
            let statement = Statement {
                expectation: Expectation::AnyError,
                ..Statement::new(expand_rules(GRAMMAR, rule, &mut random))
            };
            (statement, Protocol::Simple)
        }));
        report.run_script(sessions, &format!("actions-{seed}"), &script);
    })
    .await;
    println!("{report}");
    assert_eq!(report.mismatches.len(), 0);
    // A fifth of the statements are writes, and most schemas have a cycle.
    assert!(report.get_fraction(Verdict::Refusal) < 0.15 / 5.0);
    assert!(report.get_fraction(Verdict::SameAnswer) > 0.75);
}
