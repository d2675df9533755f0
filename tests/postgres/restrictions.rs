//! Seeded writes whose cascades reach the parent and the child of a `RESTRICT` or `NO ACTION` key by several paths.

use crate::actions::compare_scripts;
use crate::migrations::Grammar;
use crate::verdict::Verdict;

#[rustfmt::skip]
const GRAMMAR: Grammar = &[
    ("delete", &["ON DELETE CASCADE", "ON DELETE CASCADE", "ON DELETE CASCADE", "ON DELETE SET NULL", "ON DELETE {check}"]),
    ("update", &["ON UPDATE CASCADE", "ON UPDATE CASCADE", "ON UPDATE CASCADE", "ON UPDATE {check}"]),
    ("check", &["RESTRICT", "NO ACTION"]),
    ("parent1", &["t0"]),
    ("parent2", &["t0", "t1"]),
    ("parent3", &["t0", "t1", "t2"]),
    ("parent4", &["t1", "t2", "t3"]),
    ("rows", &["(1, {first}, {first}), (2, {second}, {second})"]),
    ("first", &["1", "1", "1", "NULL"]),
    ("second", &["1", "2", "2", "NULL"]),
    ("condition", &["id = 1", "id = 2", "true"]),
];

/// Each table gets two keys with the rule `action`, one on each of `columns`.
async fn compare_writes(action: &str, columns: [&str; 2], write: &str) {
    let render_key = |column: &str, index: usize| {
        format!("FOREIGN KEY ({column}) REFERENCES {{parent{index}}} {{{action}}}")
    };
    let mut setup =
        vec!["CREATE TABLE t0 (id int PRIMARY KEY); INSERT INTO t0 VALUES (1), (2)".to_owned()];
    setup.extend((1..=4).map(|index| {
        let key = render_key(columns[0], index);
        format!("CREATE TABLE t{index} (id int PRIMARY KEY, a int, b int, {key}); INSERT INTO t{index} VALUES {{rows}}")
    }));
    // These keys are not in the order of their tables.
    setup.extend(
        [3, 1, 4, 2]
            .map(|index| format!("ALTER TABLE t{index} ADD {}", render_key(columns[1], index))),
    );
    let query = "SELECT 1, * FROM t1 UNION ALL SELECT 2, * FROM t2 UNION ALL SELECT 3, * FROM t3 UNION ALL SELECT 4, * FROM t4";
    let setup = Vec::from_iter(setup.iter().map(String::as_str));
    let round = ["BEGIN", write, query, "ROLLBACK"];
    let report = compare_scripts(&format!("restricted-{action}"), GRAMMAR, &setup, &round).await;
    assert!(report.get_fraction(Verdict::SameAnswer) > 0.65);
}

#[tokio::test]
async fn restricted_deletions_match() {
    compare_writes("delete", ["a", "b"], "DELETE FROM t0 WHERE {condition}").await;
}

/// Keys on the id make an update cascade, and end each other's references.
#[tokio::test]
async fn restricted_updates_match() {
    compare_writes(
        "update",
        ["id", "id"],
        "UPDATE t0 SET id = id + 10 WHERE {condition}",
    )
    .await;
}
