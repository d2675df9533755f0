//! Seeded statements that drop or change several objects at once, in tables that depend on all of them.

use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::migrations::{Grammar, expand_rules};
use crate::statement::{Expectation, Protocol, Statement};
use crate::verdict::Verdict;
use crate::{get_seeds, run_jobs};

const SETUP: [&str; 22] = [
    "CREATE SCHEMA s",
    "CREATE DOMAIN s.d AS text CHECK (VALUE <> '')",
    "CREATE TYPE s.e AS ENUM ('1', '2', '3', '4')",
    "CREATE SEQUENCE n1",
    "CREATE SEQUENCE n2 START 100",
    "CREATE FUNCTION s.f(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + 1'",
    "CREATE FUNCTION s.g(s.e) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 7'",
    "CREATE FUNCTION s.t() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.z := 9; RETURN NEW; END'",
    "CREATE TABLE p ({ids}, a {column}, b {column}, c {column}, z int{number clause}, y int{number clause})",
    "CREATE TABLE q ({ids}, a {column}, b {column}, c {column}, z int{number clause}, y int{number clause}, r int{reference})",
    "INSERT INTO p (a, b, c, y) VALUES ('1', '2', '3', 5), ('2', '3', '4', 6)",
    "INSERT INTO q (a, b, c, y) VALUES ('3', '2', '1', 7)",
    "SELECT setval('p_j_seq', 40), setval('q_i_seq', 60)",
    "{dependent}",
    "{dependent}",
    "{dependent}",
    "{change}",
    "INSERT INTO {table} (y) VALUES (20) RETURNING *",
    "{change}",
    "INSERT INTO p (y) VALUES (21) RETURNING *",
    "INSERT INTO q (y) VALUES (22) RETURNING *",
    "INSERT INTO q (y, r) VALUES (23, 999) RETURNING *",
];

#[rustfmt::skip]
const GRAMMAR: Grammar = &[
    ("ids", &["i serial PRIMARY KEY, j serial", "i serial, j serial PRIMARY KEY"]),
    ("column", &["text", "s.d", "s.e", "s.d UNIQUE", "s.e UNIQUE", "text DEFAULT s.f(1)"]),
    ("number clause", &["", " DEFAULT s.f(2)", " DEFAULT s.g('1')", " CHECK (s.f(y) > 0)", " DEFAULT nextval('n1')", " DEFAULT nextval('n2')"]),
    ("reference", &["", " REFERENCES p"]),
    ("dependent", &[
        "CREATE INDEX ON {table} (s.f(y))", "CREATE INDEX ON {table} ({name}, y)", "CREATE INDEX ON {table} ((y + s.g('2')))",
        "CREATE OR REPLACE TRIGGER t BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION s.t()",
        "CREATE TABLE IF NOT EXISTS s.child (k int REFERENCES {table})", "CREATE VIEW v AS SELECT {name}, s.f(y) FROM {table}",
    ]),
    ("change", &[
        "DROP SCHEMA s CASCADE", "DROP SCHEMA s CASCADE", "DROP TYPE s.e, s.d CASCADE", "DROP TYPE s.e CASCADE",
        "DROP FUNCTION s.f, s.t, s.g CASCADE", "DROP SEQUENCE n1, n2 CASCADE",
        "ALTER TABLE p DROP CONSTRAINT p_pkey CASCADE, ADD PRIMARY KEY ({id})",
        "ALTER TABLE q DROP {name} CASCADE, DROP CONSTRAINT q_pkey CASCADE, ADD x int DEFAULT 8, ADD PRIMARY KEY ({id})",
        "ALTER TABLE {table} DROP a CASCADE, DROP c CASCADE, ADD a text DEFAULT 'new', ALTER z TYPE numeric",
    ]),
    ("table", &["p", "q"]),
    ("name", &["a", "b", "c"]),
    ("id", &["i", "j"]),
];

const STATE_QUERIES: [&str; 4] = [
    "SELECT table_name::text, column_name::text, column_default IS NULL FROM information_schema.columns WHERE table_schema = 'public'",
    "SELECT conname, conrelid::regclass::text FROM pg_constraint WHERE connamespace = 2200",
    "SELECT indexname, tablename FROM pg_indexes WHERE schemaname = 'public'",
    "SELECT tgname, tgrelid::regclass::text FROM pg_trigger WHERE NOT tgisinternal",
];

#[tokio::test]
async fn compound_changes_alter_only_what_they_name() {
    let report = run_jobs(get_seeds(), |seed, sessions, report| {
        let mut random = SmallRng::seed_from_u64(seed);
        let statements = SETUP.into_iter().map(|rule| Statement {
            expectation: Expectation::AnyError,
            ..Statement::new(expand_rules(GRAMMAR, rule, &mut random))
        });
        let statements = statements.chain(STATE_QUERIES.map(Statement::new));
        let script = Vec::from_iter(statements.map(|it| (it, Protocol::Simple)));
        report.run_script(sessions, &format!("compound-{seed}"), &script);
    })
    .await;
    println!("{report}");
    assert_eq!(report.mismatches.len(), 0);
    assert!(report.get_fraction(Verdict::Refusal) < 0.005);
    assert!(report.get_fraction(Verdict::SameAnswer) > 0.85);
}
