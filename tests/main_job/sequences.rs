//! A change of a sequence's increment beside other sessions, and after a failover.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::start_default_shop;
use crate::support::{get_sqlstate, query_integer};

const SCHEMA: &str = "CREATE TABLE t (id serial PRIMARY KEY, n serial)";
/// The first generates rowids, and the second has a counter of its own.
const SEQUENCES: [&str; 2] = ["t_id_seq", "t_n_seq"];

#[tokio::test]
async fn is_called_survives_a_failover() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    client.batch_execute(SCHEMA).await.unwrap();
    for name in SEQUENCES {
        let sql =
            format!("SELECT setval('{name}', 99); COMMIT; SELECT setval('{name}', 100, false)");
        client.batch_execute(&sql).await.unwrap();
    }
    cluster
        .kill_node(&cluster.get_writer_node("shop").await)
        .await;
    let client = cluster.connect(&database).await;
    for name in SEQUENCES {
        let change = format!("ALTER SEQUENCE {name} INCREMENT -7");
        client.batch_execute(&change).await.unwrap();
        for expected in [100, 93] {
            let value = query_integer(&client, &format!("SELECT nextval('{name}')")).await;
            assert_eq!(value.unwrap(), expected, "{name}");
        }
    }
}

#[tokio::test]
async fn nextval_waits_for_a_change_of_the_increment() {
    let (cluster, database) = start_default_shop().await;
    let (client, changer) = tokio::join!(cluster.connect(&database), cluster.connect(&database));
    client.batch_execute(SCHEMA).await.unwrap();
    for name in SEQUENCES {
        let query = format!("SELECT nextval('{name}')");
        client.batch_execute(&query).await.unwrap();
        for (end, expected) in [("ROLLBACK", 2), ("COMMIT", 22)] {
            let change = format!("BEGIN; ALTER SEQUENCE {name} INCREMENT 10; {query}");
            changer.batch_execute(&change).await.unwrap();
            let (value, ()) = tokio::join!(query_integer(&client, &query), async {
                tokio::time::sleep(Duration::from_millis(100)).await;
                changer.batch_execute(end).await.unwrap();
            });
            assert_eq!(value.unwrap(), expected, "{name} after {end}");
        }

        // An older snapshot has the former increment.
        let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t";
        client.batch_execute(begin).await.unwrap();
        let change = format!("ALTER SEQUENCE {name} INCREMENT -1");
        changer.batch_execute(&change).await.unwrap();
        assert_eq!(
            get_sqlstate(&client.batch_execute(&query).await),
            Some("40001")
        );
        client.batch_execute("ROLLBACK").await.unwrap();
        assert_eq!(query_integer(&client, &query).await.unwrap(), 21);
    }
}

#[tokio::test]
async fn changes_of_the_increment_repeat_no_value() {
    let (cluster, database) = start_default_shop().await;
    let (client, changer) = tokio::join!(cluster.connect(&database), cluster.connect(&database));
    client.batch_execute(SCHEMA).await.unwrap();
    for name in SEQUENCES {
        let mut values = BTreeSet::new();
        for increment in [3, 1, 50, 2, 1].repeat(4) {
            let take_values = async {
                for _ in 0..20 {
                    let value = query_integer(&client, &format!("SELECT nextval('{name}')"))
                        .await
                        .unwrap();
                    assert!(values.insert(value), "{name} gave {value} twice");
                }
            };
            let change = format!("ALTER SEQUENCE {name} INCREMENT {increment}");
            tokio::join!(take_values, changer.batch_execute(&change))
                .1
                .unwrap();
        }
    }
}
