//! A write to a view runs an `INSTEAD OF` trigger, or fails.

use crate::support::*;

const SETUP: &str =
    "CREATE TABLE t (a int, b int);; INSERT INTO t VALUES (1, 1);; CREATE VIEW v AS TABLE t;;
    CREATE TABLE calls (n int);;
    CREATE FUNCTION record_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF TG_LEVEL = 'ROW' THEN INSERT INTO calls VALUES (1); END IF;
        RETURN coalesce(NEW, OLD);
    END $$";
/// Each follows the event that serves it.
const WRITES: [(&str, &str); 3] = [
    ("INSERT", "INSERT INTO v VALUES (2, 2)"),
    ("UPDATE", "UPDATE v SET a = 2"),
    ("DELETE", "DELETE FROM v"),
];

#[tokio::test]
async fn write_succeeds_only_with_an_instead_of_trigger_for_its_operation() {
    let body = "BEGIN INSERT INTO calls VALUES (1); END";
    let mut triggers = vec![(
        None,
        format!("TRIGGER g INSTEAD OF UPDATE OF b ON v {body}"),
    )];
    for (event, _) in WRITES {
        let action = "EXECUTE FUNCTION record_call()";
        triggers.extend([
            (
                Some(event),
                format!("TRIGGER g INSTEAD OF {event} ON v FOR EACH ROW {action}"),
            ),
            (
                Some(event),
                format!("TRIGGER g INSTEAD OF {event} ON v {body}"),
            ),
            (
                Some(event),
                format!("TEMP TRIGGER g INSTEAD OF {event} ON v {body}"),
            ),
            (
                None,
                format!("TRIGGER g BEFORE {event} ON v FOR EACH STATEMENT {action}"),
            ),
            (
                None,
                format!("TRIGGER g AFTER {event} ON v FOR EACH STATEMENT {action}"),
            ),
        ]);
    }
    for (served_event, trigger) in triggers {
        let [mut client] = Fixture::create(SETUP).await.connect();
        client.query(&format!("CREATE {trigger}")).await;
        for (event, write) in WRITES {
            for sql in [
                write.to_owned(),
                format!("{write} RETURNING a"),
                format!("WITH w AS ({write} RETURNING a) TABLE w"),
            ] {
                let is_served = served_event == Some(event);
                let result = client.try_query(&sql).await;
                assert_eq!(result.is_ok(), is_served, "{trigger}: {sql}: {result:?}");
                let calls = client.query("DELETE FROM calls RETURNING n").await;
                assert_eq!(calls.len(), usize::from(is_served), "{trigger}: {sql}");
            }
        }
    }
}
