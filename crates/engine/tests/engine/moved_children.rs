//! The pending check of a foreign key follows a child whose primary key changes.

use tenure_protocol::SqlState;

use crate::support::*;

const PARENT: &str = "CREATE TABLE p (id int PRIMARY KEY);; INSERT INTO p VALUES (1)";

/// `script` writes the value `$parent` to `c (parent)`, and must fail only if that has no parent.
async fn check_script(setup: &str, script: &str) {
    let fixture = Fixture::create(&format!("{PARENT};; {setup}")).await;
    let [mut client] = fixture.connect();
    let result = client.try_query(&script.replace("$parent", "9")).await;
    let state = result.map_err(|error| error.state);
    assert_eq!(
        state,
        Err(SqlState::FOREIGN_KEY_VIOLATION),
        "{setup}: {script}"
    );
    client.query("ROLLBACK").await;
    client.query(&script.replace("$parent", "1")).await;
}

#[tokio::test]
async fn routine_moves_a_child_of_its_calling_statement() {
    const TRIGGER_BODY: &str = "UPDATE c SET id = id + 100 WHERE id < 100";
    for key in [
        "(id int PRIMARY KEY, $key)",
        "(id real PRIMARY KEY, $key) WITHOUT ROWID",
    ] {
        let table = format!(
            "CREATE TABLE c {}",
            key.replace("$key", "parent int REFERENCES p")
        );
        for trigger in ["a BEFORE INSERT", "a AFTER INSERT", "\"A\" AFTER INSERT"] {
            let setup = format!(
                "{table};; CREATE FUNCTION move_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {TRIGGER_BODY}; RETURN NEW; END $$;;
                CREATE TRIGGER {trigger} ON c FOR EACH ROW EXECUTE FUNCTION move_rows()"
            );
            check_script(&setup, "INSERT INTO c VALUES (1, 1), (2, $parent), (3, 1)").await;
        }
        let setup = format!(
            "{table};; CREATE FUNCTION move_rows() RETURNS int LANGUAGE sql AS '{TRIGGER_BODY}; SELECT 1'"
        );
        check_script(
            &setup,
            "INSERT INTO c VALUES (1, $parent), (2, move_rows())",
        )
        .await;
    }
}

#[tokio::test]
async fn cascade_of_one_part_moves_a_child_of_another() {
    let setup = "CREATE TABLE owner (id int PRIMARY KEY);; INSERT INTO owner VALUES (1);;
        CREATE TABLE c (id int PRIMARY KEY REFERENCES owner ON UPDATE CASCADE, parent int REFERENCES p);; INSERT INTO c VALUES (1)";
    let (move_owner, write_child) = ("UPDATE owner SET id = 2", "UPDATE c SET parent = $parent");
    check_script(setup, &format!("WITH part AS ({move_owner}) {write_child}")).await;
    check_script(setup, &format!("WITH part AS ({write_child}) {move_owner}")).await;
}

#[tokio::test]
async fn update_visits_a_child_again_at_its_new_key() {
    let setup = "CREATE TABLE c (id int PRIMARY KEY, parent int REFERENCES p);; INSERT INTO c VALUES (1), (2)";
    check_script(
        setup,
        "UPDATE OR REPLACE c SET id = id + 1, parent = $parent",
    )
    .await;
}

#[tokio::test]
async fn whole_number_identifies_a_child_as_an_integer_and_as_a_float() {
    for (timing, trigger, update) in [
        (
            "DEFERRABLE INITIALLY DEFERRED",
            "",
            "UPDATE c SET id = 0.5;;",
        ),
        (
            "",
            ";; CREATE TRIGGER move_row AFTER INSERT ON c BEGIN UPDATE c SET id = 0.5; END",
            "",
        ),
    ] {
        let setup = format!(
            "CREATE TABLE c (id float8 PRIMARY KEY, parent int REFERENCES p {timing}) WITHOUT ROWID{trigger}"
        );
        for id in ["1", "-0.0", "1e15", "1e30"] {
            let script = format!("BEGIN;; INSERT INTO c VALUES ({id}, $parent);; {update} COMMIT");
            check_script(&setup, &script).await;
        }
    }
}

#[tokio::test]
async fn check_that_a_rollback_restores_follows_a_child() {
    let setup = "CREATE TABLE c (id int PRIMARY KEY, parent int REFERENCES p)";
    let script = "BEGIN;; PRAGMA defer_foreign_keys = ON;; INSERT INTO c VALUES (1, $parent);; SAVEPOINT s;; DELETE FROM c;;
        PRAGMA defer_foreign_keys = OFF;; ROLLBACK TO s;; UPDATE c SET id = 2;; COMMIT";
    check_script(setup, script).await;
}

#[tokio::test]
async fn routine_moves_an_earlier_orphan_without_a_check() {
    let fixture = Fixture::create(
        "CREATE TABLE c (id int PRIMARY KEY, parent int);; INSERT INTO c VALUES (1, 9);;
        ALTER TABLE c ADD FOREIGN KEY (parent) REFERENCES c NOT VALID;;
        CREATE FUNCTION move_orphan() RETURNS int LANGUAGE sql AS 'UPDATE c SET id = 100 WHERE id = 1; SELECT 3'",
    )
    .await;
    let [mut client] = fixture.connect();
    let script = "INSERT INTO c VALUES (2, 3), (move_orphan(), NULL);; TABLE c";
    assert_eq!(client.query(script).await, ["2|3", "3|NULL", "100|9"]);
}
