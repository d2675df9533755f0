//! Seeded deletions whose cascades reach the parent and the child of a `RESTRICT` key by several paths.

use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::migrations::{Grammar, expand_rules};
use crate::statement::{Protocol, Statement};
use crate::{get_seeds, run_jobs};

#[rustfmt::skip]
const GRAMMAR: Grammar = &[
    ("action", &["CASCADE", "CASCADE", "CASCADE", "SET NULL", "RESTRICT"]),
    ("parent1", &["t0"]),
    ("parent2", &["t0", "t1"]),
    ("parent3", &["t0", "t1", "t2"]),
    ("parent4", &["t1", "t2", "t3"]),
    ("rows", &["(1, {first}, {first}), (2, {second}, {second})"]),
    ("first", &["1", "1", "1", "NULL"]),
    ("second", &["1", "2", "2", "NULL"]),
    ("condition", &["id = 1", "id = 2", "true"]),
];

/// Tenure checks each row before the later actions of its statement, so it may also fail where PostgreSQL does not.
#[tokio::test]
async fn a_deletion_that_postgres_restricts_fails() {
    let restricted_count = std::sync::atomic::AtomicUsize::new(0);
    run_jobs(get_seeds(), |seed, sessions, _| {
        let mut random = SmallRng::seed_from_u64(seed);
        sessions.reset();
        let mut run_rule = |rule: &str| {
            let statement = Statement::new(expand_rules(GRAMMAR, rule, &mut random));
            let (expected, actual) = sessions.run_statement(&statement, Protocol::Simple);
            [expected, actual].map(|outcome| outcome.ok().map(|answer| answer.rows))
        };
        run_rule("CREATE TABLE t0 (id int PRIMARY KEY)");
        run_rule("INSERT INTO t0 VALUES (1), (2)");
        for index in 1..=4 {
            let reference = format!("int REFERENCES {{parent{index}}} ON DELETE {{action}}");
            run_rule(&format!("CREATE TABLE t{index} (id int PRIMARY KEY, a {reference}, b {reference})"));
            assert!(run_rule(&format!("INSERT INTO t{index} VALUES {{rows}}")).iter().all(Option::is_some));
        }
        for _ in 0..4 {
            run_rule("BEGIN");
            match run_rule("DELETE FROM t0 WHERE {condition}") {
                [None, actual] => {
                    assert_eq!(actual, None, "seed {seed}: only PostgreSQL restricts the deletion");
                    restricted_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
                }
                [_, Some(_)] => {
                    let [expected, actual] = run_rule("TABLE t1 UNION ALL TABLE t2 UNION ALL TABLE t3 UNION ALL TABLE t4 ORDER BY 1, 2, 3");
                    assert!(expected.is_some() && actual == expected, "seed {seed}");
                }
                [_, None] => {}
            }
            run_rule("ROLLBACK");
        }
    })
    .await;
    assert!(restricted_count.into_inner() > 0);
}
