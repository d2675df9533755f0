//! The action of a foreign key changes exactly the children of its row, and leaves no orphan.

use tenure_protocol::SqlState;

use crate::support::*;

#[tokio::test]
async fn child_can_have_the_name_of_a_triggers_row() {
    for name in ["old", "new", "child"] {
        for (action, write, expected) in [
            ("CASCADE", "DELETE FROM p WHERE id = 1", vec!["2|2"]),
            (
                "CASCADE",
                "UPDATE p SET id = 3 WHERE id = 1",
                vec!["2|2", "7|3"],
            ),
            (
                "SET NULL",
                "DELETE FROM p WHERE id = 1",
                vec!["2|2", "7|NULL"],
            ),
        ] {
            let fixture = Fixture::create(&format!(
                "CREATE TABLE p (id int PRIMARY KEY);; INSERT INTO p VALUES (1), (2);;
                CREATE TABLE {name} (id int PRIMARY KEY, parent int REFERENCES p ON DELETE {action} ON UPDATE {action});;
                INSERT INTO {name} VALUES (2, 2), (7, 1)"
            ))
            .await;
            let [mut client] = fixture.connect();
            let rows = client.query(&format!("{write};; TABLE {name}")).await;
            assert_eq!(rows, expected, "{name}, {action}: {write}");
        }
    }
}

#[tokio::test]
async fn value_that_a_trigger_stores_instead_of_null_needs_a_parent() {
    for write in [
        "DELETE FROM p WHERE id = 1",
        "UPDATE p SET id = 3 WHERE id = 1",
    ] {
        let fixture = Fixture::create(
            "CREATE TABLE p (id int PRIMARY KEY);; INSERT INTO p VALUES (1);;
            CREATE TABLE c (parent int REFERENCES p ON DELETE SET NULL ON UPDATE SET NULL);; INSERT INTO c VALUES (1);;
            CREATE FUNCTION replace_null() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.parent := 2; RETURN NEW; END $$;;
            CREATE TRIGGER a BEFORE UPDATE ON c FOR EACH ROW EXECUTE FUNCTION replace_null()",
        )
        .await;
        let [mut client] = fixture.connect();
        client
            .expect_error(write, SqlState::FOREIGN_KEY_VIOLATION)
            .await;
        let script = format!("INSERT INTO p VALUES (2);; {write};; TABLE c");
        assert_eq!(client.query(&script).await, ["2"]);
    }
}
