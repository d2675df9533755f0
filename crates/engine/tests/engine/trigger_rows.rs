//! The `OLD` and `NEW` rows of triggers in SQLite's syntax, where the patches change how a statement is compiled.

use crate::support::*;

#[tokio::test]
async fn before_insert_trigger_sees_the_key_of_each_row_beside_a_volatile_call() {
    for (source, expected) in [
        (
            "VALUES (count_call(1), 0), (count_call(2), 0)",
            vec!["1", "2"],
        ),
        (
            "SELECT count_call(i), 0 FROM generate_series(3, 4) AS i",
            vec!["3", "4"],
        ),
        (
            "VALUES (5, 0), (6, 0) RETURNING count_call(id)",
            vec!["5", "6"],
        ),
        ("VALUES (count_call(7), 0)", vec!["7"]),
    ] {
        let fixture = Fixture::create(
            "CREATE TABLE t (id int PRIMARY KEY, value int);; CREATE TABLE keys (id int);; CREATE TABLE calls (id int);;
            CREATE TRIGGER log_key BEFORE INSERT ON t BEGIN INSERT INTO keys VALUES (NEW.id); END;;
            CREATE FUNCTION count_call(int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES ($1) RETURNING id'",
        )
        .await;
        let [mut client] = fixture.connect();
        client.query(&format!("INSERT INTO t {source}")).await;
        for table in ["t", "keys", "calls"] {
            let ids = client.query(&format!("SELECT id FROM {table}")).await;
            assert_eq!(ids, expected, "{table} after {source}");
        }
    }
}

#[tokio::test]
async fn queued_delete_trigger_needs_no_primary_key_of_a_table_without_rowids() {
    for filter in ["", "WHERE number = 1", "WHERE name = 'x'"] {
        let fixture = Fixture::create(
            "CREATE TABLE team (number int PRIMARY KEY, name text UNIQUE) WITHOUT ROWID;;
            CREATE TABLE member (team text REFERENCES team (name) ON DELETE SET NULL, former_team text);;
            INSERT INTO team VALUES (1, 'x');; INSERT INTO member VALUES ('x');;
            CREATE TRIGGER keep_name AFTER DELETE ON team BEGIN UPDATE member SET former_team = OLD.name WHERE team IS NULL; END",
        )
        .await;
        let [mut client] = fixture.connect();
        let script = format!("DELETE FROM team {filter};; TABLE member");
        assert_eq!(client.query(&script).await, ["NULL|x"]);
    }
}
