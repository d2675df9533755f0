//! Seeded writes to tables whose foreign keys, with every action, share columns and form cycles.

use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::migrations::{Grammar, expand_rules};
use crate::report::Report;
use crate::statement::{Protocol, Statement};
use crate::verdict::Verdict;
use crate::{get_seeds, run_jobs};

/// Runs `setup` and then `round` twelve times for each seed. Every answer and SQLSTATE must be PostgreSQL's.
pub async fn compare_scripts(
    name: &str,
    grammar: Grammar,
    setup: &[&str],
    round: &[&str],
) -> Report {
    let report = run_jobs(get_seeds(), |seed, sessions, report| {
        let mut random = SmallRng::seed_from_u64(seed);
        let script = Vec::from_iter([setup, &round.repeat(12)].concat().into_iter().map(|rule| {
            let sql = expand_rules(grammar, rule, &mut random);
            (Statement::new(sql), Protocol::Simple)
        }));
        report.run_script(sessions, &format!("{name}-{seed}"), &script);
    })
    .await;
    println!("{report}");
    assert_eq!(report.mismatches.len(), 0);
    // Both outcomes of a write must be common.
    assert!(report.get_fraction(Verdict::SameError) > 0.02);
    report
}

/// Each table has one foreign key, since the plan of a subquery decides the order of PostgreSQL's rows.
#[tokio::test]
async fn writes_that_read_what_their_actions_change_match() {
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
        ("action", &["NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT"]),
        ("table", &["p", "q"]),
        ("key", &["id", "u"]),
        ("column", &["id", "a", "b"]),
        ("number", &["1", "2", "3", "4"]),
    ];
    let setup = [
        "CREATE TABLE p (id int PRIMARY KEY, u int UNIQUE, a int, b int)",
        "CREATE TABLE q (id int PRIMARY KEY, u int UNIQUE, a int, b int)",
        "INSERT INTO p VALUES {rows}",
        "INSERT INTO q VALUES {rows}",
        "ALTER TABLE p ADD {reference}",
        "ALTER TABLE q ADD {reference}",
        "CREATE INDEX ON {table} ({column})",
    ];
    let round = [
        "BEGIN",
        "{write}{returning}",
        "TABLE p",
        "TABLE q",
        "ROLLBACK",
    ];
    let report = compare_scripts("actions", GRAMMAR, &setup, &round).await;
    assert!(report.get_fraction(Verdict::SameAnswer) > 0.75);
}

#[tokio::test]
async fn actions_of_keys_with_shared_columns_match() {
    #[rustfmt::skip]
    const GRAMMAR: Grammar = &[
        ("write", &[
            "DELETE FROM {table} WHERE {condition}", "DELETE FROM {table} WHERE {condition} RETURNING *",
            "UPDATE {table} SET {assignments} WHERE {condition}", "UPDATE {table} SET {assignments} WHERE {condition} RETURNING *",
            "INSERT INTO {table} VALUES (4, 1, {value}, 5), (5, 1, 4, {value})",
            "INSERT INTO {table} VALUES ({number}) ON CONFLICT (id) DO UPDATE SET id = 11, a = {value}",
        ]),
        ("assignments", &["id = id + 10", "id = id + 10", "id = id - 1", "org = 2", "id = id + 10, {column} = {value}", "id = id, a = b"]),
        ("condition", &["true", "id = {number}", "id = {number}", "id <> {number}"]),
        ("columns", &["(id int PRIMARY KEY, org int DEFAULT 1, a int DEFAULT {value}, b int, UNIQUE (org, id))"]),
        ("rows", &["(1, 1, {value}, {value}), (2, 1, {value}, {value}), (3, 1, {value}, {value})"]),
        ("key", &["ALTER TABLE {table} ADD FOREIGN KEY {reference} ON DELETE {action} ON UPDATE {action}{timing}"]),
        ("reference", &[
            "({column}) REFERENCES {table}", "({column}) REFERENCES {table}", "(org, {column}) REFERENCES {table} (org, id)",
            "(org, {column}) REFERENCES {table} (org, id)", "({column}, org) REFERENCES {table} (id, org)",
        ]),
        ("action", &["NO ACTION", "RESTRICT", "SET DEFAULT", "{common}", "{common}", "{common}", "{common}", "{common}", "{common}", "{common}"]),
        ("common", &["CASCADE", "CASCADE", "SET NULL"]),
        ("timing", &["", "", "", " DEFERRABLE INITIALLY DEFERRED"]),
        ("table", &["p", "q", "r"]),
        ("column", &["a", "b"]),
        ("value", &["{number}", "{number}", "NULL"]),
        ("number", &["1", "2", "3"]),
    ];
    let setup = [
        "CREATE TABLE p {columns}; CREATE TABLE q {columns}; CREATE TABLE r {columns}",
        "INSERT INTO p VALUES {rows}; INSERT INTO q VALUES {rows}; INSERT INTO r VALUES {rows}",
        "{key}; {key}; {key}",
        "ALTER TABLE {table} ADD FOREIGN KEY (id) REFERENCES {table} ON DELETE CASCADE ON UPDATE CASCADE",
        "{key}; {key}; {key}",
    ];
    let round = [
        "BEGIN",
        "{write}",
        "SELECT 1, * FROM p UNION ALL SELECT 2, * FROM q UNION ALL SELECT 3, * FROM r",
        "SET CONSTRAINTS ALL IMMEDIATE",
        "ROLLBACK",
    ];
    let report = compare_scripts("shared-columns", GRAMMAR, &setup, &round).await;
    assert!(report.get_fraction(Verdict::SameAnswer) > 0.6);
}

#[tokio::test]
async fn deferred_checks_follow_savepoints_and_modes() {
    #[rustfmt::skip]
    const GRAMMAR: Grammar = &[
        ("step", &["{write}", "{write}", "{write}", "SET CONSTRAINTS {name} {mode}", "SAVEPOINT s", "ROLLBACK TO s"]),
        ("write", &[
            "INSERT INTO p VALUES ({number}) ON CONFLICT DO NOTHING", "DELETE FROM p WHERE id = {number}",
            "INSERT INTO c VALUES ({number}, {number}, {number}) ON CONFLICT (id) DO UPDATE SET a = excluded.a",
            "UPDATE p SET id = -id WHERE abs(id) = {number} AND -id NOT IN (SELECT id FROM p)",
            "UPDATE c SET id = -id WHERE abs(id) = {number} AND -id NOT IN (SELECT id FROM c)",
            "UPDATE c SET b = {number} WHERE abs(id) = {number}", "DELETE FROM c WHERE abs(id) = {number}",
        ]),
        ("reference", &["REFERENCES p ON DELETE {action} ON UPDATE {action} DEFERRABLE INITIALLY {mode}"]),
        ("action", &["NO ACTION", "NO ACTION", "NO ACTION", "NO ACTION", "RESTRICT", "CASCADE", "SET NULL", "SET DEFAULT"]),
        ("name", &["ALL", "a", "b"]),
        ("mode", &["DEFERRED", "DEFERRED", "DEFERRED", "IMMEDIATE"]),
        ("number", &["1", "2", "3"]),
    ];
    let setup = [
        "CREATE TABLE p (id int PRIMARY KEY)",
        "CREATE TABLE c (id int PRIMARY KEY, a int DEFAULT 1 CONSTRAINT a {reference}, b int CONSTRAINT b {reference})",
        "INSERT INTO p VALUES (1), (2); INSERT INTO c VALUES (1, 1, 2)",
    ];
    let round = [
        &["BEGIN", "SAVEPOINT s"][..],
        &["{step}"; 8],
        &["COMMIT", "TABLE p", "TABLE c"],
    ];
    let report = compare_scripts("deferred-checks", GRAMMAR, &setup, &round.concat()).await;
    assert!(report.get_fraction(Verdict::SameAnswer) > 0.75);
}
