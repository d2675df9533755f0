//! The `attnum` that a `RowDescription` reports. pgJDBC caches a column's name by it, and `updateRow` writes to that name.

use tenure_protocol::statement::Output;

use crate::legacy_scans::{edit_file, open_file};
use crate::support::*;

const COLUMNS: [&str; 4] = ["a", "b", "c", "d"];

/// Returns each column of the table `t` as its name and number.
async fn describe_table(client: &mut Client) -> Vec<String> {
    let step = create_describe_step("SELECT * FROM t");
    let reply = client.send_steps(vec![step]).await.reply;
    let [Output::Description(description), ..] = &reply.outputs[..] else {
        panic!("no description: {reply:?}");
    };
    let columns = description.columns.iter();
    Vec::from_iter(columns.map(|it| format!("{}{}", it.name, it.origin.column_number)))
}

#[tokio::test]
async fn no_column_gets_the_number_of_a_dropped_one() {
    let definition = "t (a int, b int, c int, d int); INSERT INTO t VALUES (1, 2, 3, 4)";
    let pairs = COLUMNS
        .iter()
        .flat_map(|it| COLUMNS.map(|other| [*it, other]));
    for dropped in pairs.filter(|[first, second]| first != second) {
        for kind in ["legacy", "TABLE", "TEMP TABLE"] {
            let fixture = match kind {
                "legacy" => open_file(&edit_file(&[], &format!("CREATE TABLE {definition}"))),
                _ => Fixture::create("").await,
            };
            let [mut client] = fixture.connect();
            if kind != "legacy" {
                let sql = format!("CREATE {kind} {definition}");
                client.query(&sql.replace(';', ";;")).await;
            }
            let [first, second] = dropped;
            let changes = format!(
                "ALTER TABLE t DROP {first};; ALTER TABLE t DROP {second}, ADD e int DEFAULT 5;; ALTER TABLE t ALTER e TYPE text"
            );
            client.query(&changes).await;
            let kept = ["a1", "b2", "c3", "d4", "e5"].into_iter();
            let expected = Vec::from_iter(kept.filter(|it| !dropped.contains(&&it[..1])));
            assert_eq!(
                describe_table(&mut client).await,
                expected,
                "{kind}: {changes}"
            );
            let catalog = "SELECT attname || attnum FROM pg_attribute WHERE attrelid = 't'::regclass AND NOT attisdropped ORDER BY attnum";
            assert_eq!(client.query(catalog).await, expected, "{kind}: {changes}");
            let values = Vec::from_iter(expected.iter().map(|it| &it[1..])).join("|");
            assert_eq!(
                client.query_outcome("TABLE t").await,
                values,
                "{kind}: {changes}"
            );
        }
    }
}

#[tokio::test]
async fn dropped_attribute_of_a_type_keeps_its_number() {
    let setup = "CREATE TYPE pair AS (a int, b int);; ALTER TYPE pair DROP ATTRIBUTE a";
    let select =
        "SELECT attnum FROM pg_attribute WHERE attrelid = 'pair'::regclass AND attname = 'b'";
    assert_outcomes(setup, &[(select, "2")]).await;
}
