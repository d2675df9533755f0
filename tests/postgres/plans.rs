//! Seeded queries and writes whose plans depend on indexes, on views and on the statistics of `ANALYZE`.

use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::migrations::{Grammar, expand_rules};
use crate::statement::{Protocol, Statement};
use crate::verdict::Verdict;
use crate::{get_seeds, run_jobs};

/// Conditions read the row `t`, and subqueries call their own row `s`. No expression can fail.
#[rustfmt::skip]
const GRAMMAR: Grammar = &[
    ("columns", &["(id int PRIMARY KEY, a int, b int, c int, n numeric(10, 1), ts timestamp)"]),
    ("rows", &["SELECT i, i / 6, i % {modulus}, nullif(i * 7 % {modulus}, 1), nullif(i * 3 % {modulus}, 2) * 1.5, \
        {time} + i % 5 * interval '6 h' FROM generate_series(1, {row_count}) i"]),
    ("row_count", &["8", "30", "300"]),
    ("modulus", &["2", "3", "5", "11"]),
    ("index", &[
        "({column})", "({column})", "({column}{direction}, {column})", "(a, b, {column})", "(ts)", "(a, ts)",
        "({column}) WHERE {column} {operator} {number}", "(({column} + 1))",
    ]),
    ("statistics", &["ANALYZE", "ANALYZE", "SELECT 1"]),
    ("view", &[
        "SELECT id, a, b, {scalar} AS c, n, ts FROM {table} t", "SELECT * FROM {table} t WHERE {condition}",
        "SELECT id, a, {number} AS b, coalesce(c, 1) AS c, n + 1 AS n, ts FROM {table}",
        "SELECT * FROM p WHERE id % 2 = 0 UNION ALL SELECT * FROM q WHERE id % 2 = 1",
        "SELECT min(id) AS id, a, b, max(c) AS c, sum(n) AS n, min(ts) AS ts FROM {table} GROUP BY a, b",
        "SELECT t.id, t.a, u.b, u.c, u.n, t.ts FROM p t LEFT JOIN q u ON u.id = t.{integer}",
    ]),
    ("query", &[
        "SELECT t.* FROM {source} t WHERE {condition} ORDER BY {order}{limit}",
        "SELECT t.* FROM {table} t WHERE t.a = {number} AND t.b IN (0, 1) ORDER BY t.b, {order}{limit}",
        "SELECT u.id, t.id, t.{column} FROM {source} u {join} {source} t ON {link} WHERE u.id {operator} {number} AND u.id < 9",
        "SELECT u.id, t.id, u.{column} FROM {source} u {outer_join} {source} t ON t.id = u.{integer} AND {term} WHERE {condition}",
        "SELECT u.id FROM {source} u WHERE u.id < 20 AND {exists} (SELECT 1 FROM {source} t WHERE {link})",
        "SELECT t.{column}, count(*), min(t.{column}), sum(t.{column}) FROM {source} t WHERE {condition} GROUP BY 1 ORDER BY 1{direction}",
        "SELECT DISTINCT t.{column}, t.{column} FROM {source} t WHERE {condition} ORDER BY 1{direction}, 2{direction}{limit}",
        "SELECT {aggregate}(t.{column}) FROM {source} t WHERE {condition}",
        "SELECT t.id, row_number() OVER (PARTITION BY t.{column} ORDER BY {order}) FROM {source} t WHERE {condition}",
    ]),
    ("write", &[
        "UPDATE {table} t SET {assignment} WHERE {condition}", "UPDATE {table} t SET {assignment} WHERE {subquery_term}",
        "DELETE FROM {table} t WHERE {condition}", "DELETE FROM {table} u WHERE u.id < 20 AND {exists} (SELECT 1 FROM {source} t WHERE {link})",
        "DELETE FROM {table} WHERE id IN (SELECT id FROM {source} t WHERE {condition} ORDER BY {order} LIMIT 2)",
    ]),
    ("assignment", &["{column} = {number}", "{column} = {scalar}", "a = a + 1, b = 0, c = c + 3, n = 0"]),
    ("link", &[
        "t.{column} = u.{column} AND {term}", "t.{column} = u.id AND t.{column} {operator} u.{column}",
        "(t.{column} = u.id OR t.{column} = u.id) AND {scalar} {operator} u.{column}",
        "(t.{column} = u.id OR t.{column} = u.id) AND t.c {operator} u.{column}",
    ]),
    ("condition", &["{term}", "{term} AND {term}", "({term} OR {term})", "({term} OR {term}) AND {term}", "t.a = {number} AND {term}"]),
    ("term", &[
        "t.{column} = {number}", "t.{column} {operator} {constant}", "t.{column} IN ({number}, {constant})", "t.{column} IS NULL",
        "t.{column} + 1 {operator} {number}", "t.{column} BETWEEN {number} AND t.{column}", "t.ts {operator} {time}", "NOT ({term})",
        "(t.{column}, t.{column}) {operator} ({number}, {constant})", "{subquery_term}", "{subquery_term}",
    ]),
    ("subquery_term", &[
        "t.{column} {operator} {scalar}", "t.{column} {operator} {scalar}",
        "t.{column} IN (SELECT s.{column} FROM {table} s WHERE s.{column} {operator} {number})",
        "{exists} (SELECT 1 FROM {table} s WHERE s.{column} = t.{column} AND s.id < t.id)",
    ]),
    ("scalar", &[
        "(SELECT {aggregate}(s.{column}) FROM {table} s WHERE s.{column} = t.{column})",
        "(SELECT s.{column} FROM {table} s WHERE s.a = t.a ORDER BY s.{column}{direction}, s.id LIMIT 1)",
    ]),
    ("order", &["t.{column}{direction}, t.id", "t.{column}{direction}, t.{column}{direction}, t.id{direction}"]),
    ("direction", &["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"]),
    ("limit", &["", " LIMIT 2", " LIMIT 3 OFFSET 1"]),
    ("time", &[
        "'2024-05-06'::date", "timestamp '2024-05-06 06:00'", "timestamptz '2024-05-06 00:00:00.25Z'",
        "date_trunc('day', timestamp '2024-05-07 03:00')",
    ]),
    ("constant", &["{number}", "{number}", "1.5", "round(2.96, 1)", "greatest(1, {number})"]),
    ("number", &["0", "1", "2", "3", "4"]),
    ("operator", &["=", "<", ">", ">=", "<>"]),
    ("aggregate", &["min", "max", "sum", "count"]),
    ("exists", &["EXISTS", "NOT EXISTS"]),
    ("join", &["JOIN", "LEFT JOIN"]),
    ("outer_join", &["LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]),
    ("source", &["p", "q", "v"]),
    ("table", &["p", "q"]),
    ("column", &["a", "b", "c", "n"]),
    ("integer", &["a", "b", "c"]),
];

const SETUP: [&str; 12] = [
    "CREATE TABLE p {columns}",
    "CREATE TABLE q {columns}",
    "INSERT INTO p {rows}",
    "INSERT INTO q {rows}",
    "CREATE INDEX ON p {index}",
    "CREATE INDEX ON p {index}",
    "CREATE INDEX ON p {index}",
    "CREATE INDEX ON q {index}",
    "CREATE INDEX ON q {index}",
    "CREATE INDEX ON q {index}",
    "CREATE VIEW v AS {view}",
    "{statistics}",
];
const ROUND: [&str; 9] = [
    "{query}", "{query}", "{query}", "{query}", "BEGIN", "{write}", "TABLE p", "TABLE q",
    "ROLLBACK",
];

#[tokio::test]
async fn generated_plans_match() {
    let report = run_jobs(get_seeds(), |seed, sessions, report| {
        let mut random = SmallRng::seed_from_u64(seed);
        let script = Vec::from_iter(SETUP.into_iter().chain(ROUND.repeat(10)).map(|rule| {
            let sql = expand_rules(GRAMMAR, rule, &mut random);
            (Statement::new(sql), Protocol::Simple)
        }));
        report.run_script(sessions, &format!("plans-{seed}"), &script);
    })
    .await;
    println!("{report}");
    assert_eq!(report.mismatches.len(), 0);
    assert!(report.get_fraction(Verdict::SameAnswer) > 0.99);
}
