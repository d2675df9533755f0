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

/// Every other deletion succeeds, with the same result.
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
        let render_reference = |index: usize| format!("REFERENCES {{parent{index}}} ON DELETE {{action}}");
        for index in 1..=4 {
            run_rule(&format!("CREATE TABLE t{index} (id int PRIMARY KEY, a int {}, b int)", render_reference(index)));
            assert!(run_rule(&format!("INSERT INTO t{index} VALUES {{rows}}")).iter().all(Option::is_some));
        }
        // These keys are not in the order of their tables.
        for index in [3, 1, 4, 2] {
            let rule = format!("ALTER TABLE t{index} ADD FOREIGN KEY (b) {}", render_reference(index));
            assert!(run_rule(&rule).iter().all(Option::is_some));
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
                [_, None] => panic!("seed {seed}: only Tenure restricts the deletion"),
            }
            run_rule("ROLLBACK");
        }
    })
    .await;
    assert!(restricted_count.into_inner() > 0);
}

/// Tenure may succeed alone, since it checks `NO ACTION` at the statement's end.
#[tokio::test]
async fn no_action_allows_each_write_that_postgres_allows() {
    #[rustfmt::skip]
    const ACTIONS: Grammar = &[("action", &["CASCADE", "CASCADE", "CASCADE", "CASCADE", "SET NULL", "NO ACTION", "NO ACTION"])];
    run_jobs(get_seeds(), |seed, sessions, _| {
        let mut random = SmallRng::seed_from_u64(seed);
        sessions.reset();
        let mut setup = vec![
            "CREATE TABLE t0 (id int PRIMARY KEY)".to_owned(),
            "INSERT INTO t0 VALUES (1), (2)".to_owned(),
        ];
        // Keys on the id make an update cascade, and end each other's references.
        let (event, columns, write) = match seed % 2 {
            0 => ("DELETE", ["a", "b"], "DELETE FROM t0 WHERE {condition}"),
            _ => (
                "UPDATE",
                ["id", "id"],
                "UPDATE t0 SET id = id + 10 WHERE {condition}",
            ),
        };
        for index in 1..=4 {
            let keys = columns.map(|name| {
                let action = expand_rules(ACTIONS, "{action}", &mut random);
                format!(
                    "FOREIGN KEY ({name}) REFERENCES {{parent{index}}} ON {event} {}",
                    if name == "id" {
                        action.replace("SET NULL", "CASCADE")
                    } else {
                        action
                    }
                )
            });
            setup.push(format!(
                "CREATE TABLE t{index} (id int PRIMARY KEY, a int, b int, {})",
                keys.join(", ")
            ));
            setup.push(format!("INSERT INTO t{index} VALUES {{rows}}"));
        }
        let mut run_rule = |rule: &str| {
            let statement = Statement::new(expand_rules(GRAMMAR, rule, &mut random));
            let (expected, actual) = sessions.run_statement(&statement, Protocol::Simple);
            [expected, actual].map(|outcome| outcome.is_ok())
        };
        assert!(setup.iter().all(|rule| run_rule(rule) == [true; 2]));
        let [expected, actual] = run_rule(write);
        assert!(actual || !expected, "seed {seed}: only Tenure fails");
    })
    .await;
}
