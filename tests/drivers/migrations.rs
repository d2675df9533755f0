//! The schema changes of migration tools that SQLite has no statement for.

use crate::start_shop;
use crate::support::{get_sqlstate, query_integer};

#[tokio::test]
async fn added_foreign_key_is_validated_enforced_and_transactional() {
    let (cluster, database) = start_shop().await;
    let (client, other) = (
        cluster.connect(&database).await,
        cluster.connect(&database).await,
    );
    let add_key =
        "ALTER TABLE child ADD CONSTRAINT \"it's\" FOREIGN KEY (parent_id) REFERENCES parent";
    let add_orphan = "INSERT INTO child VALUES (9)";
    for (session, sql, expected) in [
        (
            &client,
            "CREATE TABLE parent (id int); ALTER TABLE parent ADD PRIMARY KEY (id)",
            None,
        ),
        (
            &client,
            "CREATE TABLE child (parent_id int); INSERT INTO parent VALUES (1)",
            None,
        ),
        (&client, &format!("BEGIN; {add_key}; ROLLBACK"), None),
        (&client, add_orphan, None),
        (&client, add_key, Some("23503")),
        (
            &client,
            "ALTER TABLE child ADD FOREIGN KEY (missing) REFERENCES parent",
            Some("42703"),
        ),
        (
            &client,
            "ALTER TABLE child ADD FOREIGN KEY (parent_id) REFERENCES missing",
            Some("42P01"),
        ),
        (&other, add_orphan, None),
        (&client, "UPDATE child SET parent_id = 1", None),
        (&client, &format!("{add_key} ON UPDATE CASCADE"), None),
        (&client, add_orphan, Some("23503")),
        (&other, add_orphan, Some("23503")),
        (
            &client,
            "/*schema edit*/ UPDATE main.sqlite_master SET sql = ''",
            Some("42501"),
        ),
        (
            &other,
            &format!("CREATE TEMP TABLE child (parent_id int); {add_key}"),
            Some("42P16"),
        ),
        (
            &client,
            "CREATE TABLE odd (id int /* CONSTRAINT tenure_reload CHECK (1) */);
             ALTER TABLE odd ADD FOREIGN KEY (id) REFERENCES parent",
            None,
        ),
    ] {
        let result = session.batch_execute(sql).await;
        assert_eq!(get_sqlstate(&result), expected, "{sql}: {result:?}");
    }
    cluster.move_writer("shop").await;
    client
        .batch_execute("UPDATE parent SET id = 5")
        .await
        .unwrap();
    let sum = query_integer(&client, "SELECT sum(parent_id) FROM child").await;
    assert_eq!(sum.unwrap(), 10);
    client
        .batch_execute("DROP TABLE parent, child, odd")
        .await
        .unwrap();
}
