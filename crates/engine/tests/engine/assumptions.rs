//! A plan that assumes the values of parameters runs only for those values.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tenure_engine::DatabaseConfig;
use tenure_protocol::ClusterVersion;
use tenure_protocol::statement::{CursorId, RowLimit, Step};

use crate::cursor_snapshots::run_steps;
use crate::locking_cursors::fetch_rows;
use crate::moves::hand_off;
use crate::statistics::{create_bound_step, find_index};
use crate::support::*;

const SETUP: &str = "CREATE TABLE item(id int PRIMARY KEY, owner int, state text, payload jsonb, name text, is_open bool);;
    CREATE INDEX by_owner ON item(owner);; CREATE INDEX by_name ON item(name);;
    CREATE INDEX by_key ON item((payload->>'key'));; CREATE INDEX new_items ON item(id) WHERE state = 'new';;
    CREATE INDEX open_items ON item(state) WHERE is_open = true;;
    INSERT INTO item SELECT i, CASE WHEN i % 7 > 0 THEN i * i % 101 * (i % 2) END, (ARRAY['new', NULL, ''])[1 + i % 100],
        jsonb_build_object('key', i % 500, 'other', i % 3), 'n' || i * 7 % 1000, nullif(i % 50, 1) = 0 FROM generate_series(1, 2000) AS i";

#[tokio::test]
async fn values_select_the_indexes_that_literals_would() {
    let [mut client] = Fixture::create(&format!("{SETUP};; ANALYZE"))
        .await
        .connect();
    let optional = "($1::int IS NULL OR owner = $1) AND (name = $2 OR $2 IS NULL)";
    for (condition, values, expected) in [
        (optional, [Some("5"), None], "by_owner"),
        (optional, [None, Some("n7")], "by_name"),
        (optional, [None, None], "SCAN item"),
        (
            "($1 = '' OR name = $1) AND ($2 = 0 OR owner = $2)",
            [Some("n7"), Some("0")],
            "by_name",
        ),
        (
            "CASE WHEN $1 THEN owner = $2 ELSE true END",
            [Some("t"), Some("5")],
            "by_owner",
        ),
        ("NOT $1 OR owner = $2", [Some("t"), Some("5")], "by_owner"),
        (
            "owner = coalesce($1, owner) AND name = coalesce($2, name)",
            [Some("5"), None],
            "by_owner",
        ),
        (
            "payload->>$1::text = $2",
            [Some("key"), Some("7")],
            "by_key",
        ),
        (
            "payload->>$1::text = $2",
            [Some("other"), Some("7")],
            "SCAN item",
        ),
        ("state = $1 AND $2", [Some("new"), Some("t")], "new_items"),
        ("state = $1 AND $2", [Some("old"), Some("t")], "SCAN item"),
        (
            "is_open = $1 AND state = $2",
            [Some("t"), Some("")],
            "open_items",
        ),
        (
            "name LIKE $1 AND owner > $2",
            [Some("n77%"), Some("3")],
            "by_name",
        ),
        (
            "name LIKE $1 AND owner > $2",
            [Some("%7"), Some("98")],
            "by_owner",
        ),
    ] {
        let sql = format!("SELECT * FROM item WHERE {condition}");
        assert_eq!(
            find_index(&mut client, &sql, &values).await,
            expected,
            "{condition}, {values:?}"
        );
    }
}

fn generate_condition(random: &mut SmallRng, depth: u32) -> String {
    const TERMS: &[&str] = &[
        "$1 IS NULL",
        "$1 IS NOT NULL",
        "$1 = 0",
        "$1 <> 5",
        "$2 IS NULL",
        "$2 = ''",
        "'new' <> $2",
        "$3",
        "NOT $3",
        "$4 IS NULL",
        "a.owner = $1",
        "a.owner > $1",
        "a.owner = coalesce($1, a.owner)",
        "a.state = $2",
        "a.state = coalesce($2, a.state)",
        "a.is_open = $3",
        "a.payload->>$4 = $1::text",
        "a.payload->>$4 IN ('1', '2')",
        "a.name LIKE $2 || '7%'",
        "a.owner IS NULL",
        "a.id < $1",
    ];
    if depth == 0 {
        return TERMS.choose(random).unwrap().to_string();
    }
    let operands = [(); 3].map(|()| {
        let depth = random.random_range(0..depth);
        generate_condition(random, depth)
    });
    let [first, second, third] = operands;
    match random.random_range(0..8) {
        0 => format!("(NOT {first})"),
        1 => format!("CASE WHEN {first} THEN {second} ELSE {third} END"),
        2 => format!("CASE WHEN {first} THEN {second} END"),
        3 | 4 => format!("({first} AND {second})"),
        _ => format!("({first} OR {second})"),
    }
}

/// In cluster version 6, each statement has only its generic plan, and no table has statistics.
#[tokio::test]
async fn generated_statements_have_the_results_of_their_generic_plans() {
    const FORMS: &[&str] = &[
        "SELECT a.id FROM item a WHERE #",
        "SELECT b.id, a.id FROM item b LEFT JOIN item a ON a.id = b.id + 100 AND # WHERE b.id % 50 = 0",
        "SELECT b.id, a.id FROM item b LEFT JOIN item a ON a.id = b.owner WHERE #",
        "SELECT b.id, a.id FROM (SELECT * FROM item WHERE id % 100 = 0) b FULL JOIN item a ON a.id = b.id AND #",
        "SELECT b.id FROM item b WHERE NOT EXISTS (SELECT FROM item a WHERE a.id = b.id AND #)",
        "SELECT a.state, count(*) FROM item a WHERE # GROUP BY 1",
        "SELECT a.id FROM item a WHERE # ORDER BY a.name DESC, a.id LIMIT abs($1)",
        "UPDATE item a SET owner = owner WHERE # RETURNING id",
    ];
    const VALUES: [&[Option<&str>]; 4] = [
        &[None, Some("0"), Some("1"), Some("5"), Some("100")],
        &[None, Some(""), Some("new"), Some("n")],
        &[None, Some("t"), Some("f")],
        &[None, Some("key"), Some("other")],
    ];
    let reference = Fixture::create(SETUP).await;
    (reference.storage.cluster_version).set(Some(ClusterVersion(6)));
    let [mut reference] = reference.connect();
    for (seed, workers) in [(1, None), (2, Some(start_workers(1)))] {
        let config = DatabaseConfig {
            workers,
            ..DatabaseConfig::default()
        };
        let [mut client] = Fixture::create_with_config(config, &format!("{SETUP};; ANALYZE"))
            .await
            .connect();
        let mut random = SmallRng::seed_from_u64(seed);
        for _ in 0..120 {
            let terms = [2, 3].map(|depth| generate_condition(&mut random, depth));
            let sql = FORMS
                .choose(&mut random)
                .unwrap()
                .replace('#', &terms.join(" AND "));
            for _ in 0..12 {
                let values = VALUES.map(|it| *it.choose(&mut random).unwrap());
                let Step::Execute(mut execution) = create_bound_step(&sql, &values) else {
                    unreachable!()
                };
                execution.parameter_types = [23, 25, 16, 25]
                    .map(tenure_protocol::statement::TypeOid)
                    .into();
                let mut results = Vec::new();
                for client in [&mut client, &mut reference] {
                    let mut rows = run_steps(client, vec![Step::Execute(execution.clone())])
                        .await
                        .unwrap();
                    rows.sort();
                    results.push(rows);
                }
                assert!(results[0] == results[1], "{sql}, {values:?}");
            }
        }
    }
}

#[tokio::test]
async fn cursor_keeps_its_assumptions_through_a_handoff() {
    let fixture = Fixture::create(&format!("{SETUP};; ANALYZE")).await;
    let [mut client] = fixture.connect();
    let step = create_bound_step(
        "SELECT * FROM item WHERE $1::int IS NULL OR owner > $1",
        &[Some("90")],
    );
    let expected = run_steps(&mut client, vec![step.clone()]).await.unwrap();
    assert!(!expected.is_sorted_by_key(|it| it.split('|').next().unwrap().parse::<u32>().unwrap()));
    let Step::Execute(mut execution) = step else {
        unreachable!()
    };
    execution.row_limit = Some(RowLimit {
        cursor: CursorId(1),
        row_count: 5,
    });
    client.query("BEGIN").await;
    let first_rows = run_steps(&mut client, vec![Step::Execute(execution)])
        .await
        .unwrap()
        .join(" ");
    hand_off(&fixture, [&mut client]);
    assert_eq!(
        format!("{first_rows} {}", fetch_rows(&mut client, 2000).await),
        expected.join(" ")
    );
}
