//! Routines, triggers and writes inside `WITH` get a legacy column's value, whatever form the row has.

use crate::legacy_scans::{edit_file, open_file};

/// The type, a value in another form, and the same as a literal.
const VALUES: [(&str, &str, &str); 5] = [
    (
        "timestamp",
        "'2031-03-04T05:06:07.000Z'",
        "'2031-03-04 05:06:07'",
    ),
    ("timestamp", "'2031-03-04'", "'2031-03-04 00:00'"),
    (
        "uuid",
        "'0123456789ABCDEF0123456789ABCDEF'",
        "'01234567-89ab-cdef-0123-456789abcdef'",
    ),
    ("boolean", "'true'", "true"),
    ("bytea", "'ab'", "'ab'"),
];

/// Each inserts one row into `matches` if it finds that `t.v` equals `{value}`.
const READERS: [&str; 9] = [
    "DO $$ DECLARE r record; BEGIN FOR r IN TABLE t LOOP INSERT INTO matches SELECT 1 WHERE r.v = {value}; END LOOP; END $$",
    "DO $$ DECLARE x {type}; BEGIN EXECUTE 'SELECT v FROM t' INTO x; INSERT INTO matches SELECT 1 WHERE x = {value}; END $$",
    "DO $$ DECLARE x {type}; BEGIN DELETE FROM t RETURNING v INTO x; INSERT INTO matches SELECT 1 WHERE x = {value}; END $$",
    "WITH d AS (DELETE FROM t RETURNING v) INSERT INTO matches SELECT 1 FROM d WHERE v = {value}",
    "WITH q AS (SELECT v FROM t), d AS (DELETE FROM t) INSERT INTO matches SELECT 1 FROM q WHERE v = {value}",
    "CREATE FUNCTION f() RETURNS SETOF t LANGUAGE sql AS 'TABLE t';; INSERT INTO matches SELECT 1 FROM f() WHERE v = {value}",
    "CREATE TRIGGER g BEFORE DELETE ON t FOR EACH ROW EXECUTE FUNCTION compare_row();; DELETE FROM t",
    "CREATE TRIGGER g AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION compare_row();; UPDATE t SET n = 1",
    "CREATE VIEW w AS TABLE t;; CREATE TRIGGER g INSTEAD OF UPDATE ON w FOR EACH ROW EXECUTE FUNCTION compare_row();; UPDATE w SET n = 1",
];

const TRIGGER_FUNCTION: &str = "CREATE TABLE matches (n int);;
    CREATE FUNCTION compare_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO matches SELECT 1 WHERE OLD.v = {value} AND (TG_OP = 'DELETE' OR NEW.v = {value});
        NEW.n := 2;
        RETURN CASE WHEN TG_OP = 'DELETE' THEN OLD ELSE NEW END;
    END $$";

fn create_file(type_name: &str, form: &str) -> Vec<u8> {
    edit_file(
        &[],
        &format!("CREATE TABLE t (v {type_name}, n int); INSERT INTO t VALUES ({form}, 0)"),
    )
}

#[tokio::test]
async fn every_reader_gets_the_value_of_another_form() {
    for (type_name, form, literal) in VALUES {
        let file = create_file(type_name, form);
        for reader in READERS {
            let [mut client] = open_file(&file).connect();
            let sql = format!("{TRIGGER_FUNCTION};; {reader}");
            client
                .query(&sql.replace("{type}", type_name).replace("{value}", literal))
                .await;
            assert_eq!(
                client.query("TABLE matches").await,
                ["1"],
                "{form}: {reader}"
            );
        }
    }
}

#[tokio::test]
async fn trigger_that_changes_another_column_keeps_the_form() {
    let (type_name, form, literal) = VALUES[0];
    let [mut client] = open_file(&create_file(type_name, form)).connect();
    client
        .query(&TRIGGER_FUNCTION.replace("{value}", literal))
        .await;
    let update = "CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION compare_row();;
        UPDATE t SET n = 1 RETURNING n;; SELECT quote(v) FROM t";
    assert_eq!(client.query(update).await, ["2", form]);
}

#[tokio::test]
async fn new_trigger_compares_a_column_with_another_form() {
    for (type_name, form, literal) in VALUES {
        for condition in [
            "OLD.v IS DISTINCT FROM NEW.v",
            "OLD.* IS DISTINCT FROM NEW.*",
            "(OLD.v = NEW.v) IS NOT TRUE",
        ] {
            let [mut client] = open_file(&create_file(type_name, form)).connect();
            let script = format!(
                "CREATE FUNCTION mark_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := 1; RETURN NEW; END';;
                CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW WHEN ({condition}) EXECUTE FUNCTION mark_row();;
                UPDATE t SET v = {literal} RETURNING n;; UPDATE t SET v = NULL RETURNING n"
            );
            assert_eq!(
                client.query(&script).await,
                ["0", "1"],
                "{form}: {condition}"
            );
        }
    }
}

#[tokio::test]
async fn field_of_a_legacy_row_matches_in_any_letter_case() {
    let file = edit_file(
        &[],
        "CREATE TABLE t (ItemCount int); INSERT INTO t VALUES (7)",
    );
    let [mut client] = open_file(&file).connect();
    for (index, body) in [
        "DECLARE r record; BEGIN SELECT * INTO r FROM t; RETURN r.ItemCount; END",
        "DECLARE r record; BEGIN FOR r IN SELECT itemcount FROM t LOOP RETURN r.ITEMCOUNT; END LOOP; END",
        "DECLARE r t%ROWTYPE; BEGIN r.ItemCount := 7; RETURN r.\"ItemCount\"; END",
        "DECLARE r t; BEGIN SELECT 7 INTO r.ItemCount; RETURN (r).ItemCount; END",
    ].iter().enumerate() {
        let script = format!("CREATE FUNCTION f{index}() RETURNS int LANGUAGE plpgsql AS '{body}';; SELECT f{index}()");
        assert_eq!(client.query(&script).await, ["7"], "{body}");
    }
    let script = "CREATE FUNCTION double_count() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.ItemCount := 2 * NEW.ItemCount; RETURN NEW; END';;
        CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION double_count();; INSERT INTO t VALUES (4) RETURNING ItemCount";
    assert_eq!(client.query(script).await, ["8"]);
}

#[tokio::test]
async fn field_of_a_quoted_column_keeps_its_letter_case() {
    let [mut client] = open_file(&edit_file(&[], "CREATE TABLE t (n int)")).connect();
    client
        .query("CREATE TABLE quoted (\"ItemCount\" int)")
        .await;
    let block = "DO 'DECLARE r quoted; BEGIN r.ItemCount := 1; END'";
    client
        .expect_error(block, tenure_protocol::SqlState::UNDEFINED_COLUMN)
        .await;
}

#[tokio::test]
async fn new_trigger_fires_if_a_value_in_another_form_changes() {
    let (type_name, form, _) = VALUES[0];
    let [mut client] = open_file(&create_file(type_name, form)).connect();
    let script = "CREATE FUNCTION mark_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := 1; RETURN NEW; END';;
        CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW WHEN (OLD.v IS DISTINCT FROM NEW.v) EXECUTE FUNCTION mark_row();;
        UPDATE t SET v = '2032-01-01' RETURNING n";
    assert_eq!(client.query(script).await, ["1"]);
}
