//! Seeded sequences of schema changes. A few names are reused without regard to the current schema, so
//! that the statements often meet existing dependencies, and often fail.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::statement::{Expectation, Protocol, Statement};
use crate::verdict::Verdict;
use crate::{get_seeds, run_jobs};

const STATEMENTS_PER_SEED: usize = 40;

/// A word in braces stands for one of that rule's alternatives.
pub type Grammar = &'static [(&'static str, &'static [&'static str])];

/// The column `id` is never dropped, because SQLite has no table without columns.
#[rustfmt::skip]
const GRAMMAR: Grammar = &[
    ("statement", &[
        "ALTER TABLE {table} {action}", "ALTER TABLE {table} {action}", "ALTER TABLE {table} {action}, {action}",
        "ALTER TABLE {table} {action}, {action}, {action}", "{object}", "{object}", "{write}", "{write}", "{write}",
    ]),
    ("object", &[
        "CREATE TABLE IF NOT EXISTS {table} {body}", "CREATE TABLE {table} {body}", "{removal}",
        "CREATE {unique}INDEX {index} ON {table} ({key}){predicate}", "DROP INDEX {index}{cascade}",
        "CREATE VIEW v AS SELECT x.{column} FROM {table} x JOIN {table} y ON x.id = y.{column}",
        "CREATE VIEW w AS SELECT * FROM v", "DROP VIEW v{cascade}", "ALTER TABLE {table} RENAME {column} TO {column}",
    ]),
    ("removal", &["DROP TABLE {table}{cascade}", "TRUNCATE {table}{cascade}", "TRUNCATE p, q"]),
    ("body", &["(id {type} PRIMARY KEY, a {type}{clause}, b {type}{clause}, c {type})", "(id int, a {type} UNIQUE, b {type}, {constraint})"]),
    ("action", &[
        "ADD {column} {type}{default}{clause}", "ADD IF NOT EXISTS {column} {type}{default}", "DROP IF EXISTS {column}{cascade}",
        "ALTER {any} TYPE {type}", "ALTER {any} TYPE {type} USING {any} + {number}", "ALTER {column} SET DEFAULT {number}",
        "ALTER id SET DEFAULT {number}", "ALTER {column} DROP DEFAULT",
        "ALTER {any} SET NOT NULL", "ALTER {any} DROP NOT NULL", "ADD {constraint}",
        "ADD CONSTRAINT k{number} {constraint}", "DROP CONSTRAINT IF EXISTS {name}{cascade}",
        "ADD CONSTRAINT k{number} FOREIGN KEY ({column}) {reference} NOT VALID", "VALIDATE CONSTRAINT {name}",
        "ADD FOREIGN KEY ({column}) REFERENCES {table} NOT VALID",
    ]),
    ("write", &[
        "INSERT INTO {table} (id) VALUES ({number})", "INSERT INTO {table} (id, a, b) VALUES ({number}, {number}, {number})",
        "INSERT INTO {table} (id, {column}) VALUES ({number}, {number}.5)", "INSERT INTO {table} ({column}) VALUES ({number})",
        "UPDATE {table} SET {any} = {number} WHERE id = {number}", "DELETE FROM {table} WHERE id = {number}",
        "DELETE FROM {table} WHERE id <> {number}", "UPDATE {table} SET a = CASE id WHEN {number} THEN a + 10 END WHERE a < 10",
    ]),
    ("constraint", &[
        "PRIMARY KEY ({any})", "UNIQUE ({column})", "UNIQUE (id, {column})", "CHECK ({any} / 2 <> {number})",
        "FOREIGN KEY ({column}) {reference}",
    ]),
    ("reference", &["REFERENCES {table} ON DELETE CASCADE", "REFERENCES {table} ({any}) ON DELETE SET NULL"]),
    ("name", &["k{number}", "{table}_pkey", "{table}_{column}_key", "{table}_{column}_fkey", "{table}_{any}_check"]),
    ("clause", &["", "", " NOT NULL", " UNIQUE", " CHECK ({any} < 6)", " {reference}"]),
    ("default", &["", " DEFAULT {number}", " DEFAULT abs({number})"]),
    ("key", &["{any}", "{any} DESC, {any}", "({any} / 2)"]),
    ("predicate", &["", " WHERE {any} > 2"]),
    ("type", &["int", "int", "bigint", "smallint", "numeric", "numeric(4, 1)"]),
    ("table", &["p", "q"]),
    ("index", &["i", "j"]),
    ("column", &["a", "b", "c", "d"]),
    ("any", &["id", "a", "b", "c"]),
    ("number", &["1", "2", "3", "4", "5"]),
    ("unique", &["", "UNIQUE "]),
    ("cascade", &["", " CASCADE"]),
];

const STATE_QUERIES: [&str; 6] = [
    "TABLE p",
    "TABLE q",
    "TABLE w",
    "SELECT table_name::text, column_name::text, is_nullable::text, data_type::text, column_default::text \
     FROM information_schema.columns WHERE table_schema = 'public'",
    "SELECT conname, convalidated, conrelid::regclass::text FROM pg_constraint WHERE connamespace = 2200",
    "SELECT indexname, tablename FROM pg_indexes WHERE schemaname = 'public'",
];

pub fn expand_rules(grammar: Grammar, text: &str, random: &mut SmallRng) -> String {
    let Some((head, rest)) = text.split_once('{') else {
        return text.to_owned();
    };
    let (name, tail) = rest.split_once('}').unwrap();
    let (_, alternatives) = grammar.iter().find(|(other, _)| *other == name).unwrap();
    let alternative = alternatives.choose(random).unwrap();
    head.to_owned() + &expand_rules(grammar, &format!("{alternative}{tail}"), random)
}

fn generate_migration(seed: u64) -> Vec<(Statement, Protocol)> {
    let (mut random, mut script) = (SmallRng::seed_from_u64(seed), Vec::new());
    for rule in ["CREATE TABLE p {body}", "CREATE TABLE q {body}"]
        .repeat(3)
        .into_iter()
        .chain(["INSERT INTO {table} (id, a, b) VALUES ({number}, {number}, {number})"; 6])
        .chain(["{statement}"; STATEMENTS_PER_SEED])
    {
        script.push(Statement {
            expectation: Expectation::AnyError,
            ..Statement::new(expand_rules(GRAMMAR, rule, &mut random))
        });
        script.extend(
            STATE_QUERIES
                .sample(&mut random, 2)
                .copied()
                .map(Statement::new),
        );
    }
    script.extend(STATE_QUERIES.map(Statement::new));
    script
        .into_iter()
        .map(|statement| (statement, Protocol::Simple))
        .collect()
}

#[tokio::test]
async fn generated_migrations_match() {
    let report = run_jobs(get_seeds(), |seed, sessions, report| {
        report.run_script(
            sessions,
            &format!("migration-{seed}"),
            &generate_migration(seed),
        );
    })
    .await;
    println!("{report}");
    assert_eq!(report.mismatches.len(), 0);
    // A third of the statements are changes.
    assert!(report.get_fraction(Verdict::Refusal) < 0.02 / 3.0);
    assert!(report.get_fraction(Verdict::SameAnswer) > 0.6);
}
