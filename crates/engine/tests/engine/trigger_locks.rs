//! A row is locked before its `BEFORE` triggers run, so they decide on its newest version.

use crate::support::*;

const TABLES: [&str; 2] = ["", "WITHOUT ROWID"];

/// Returns schemas whose triggers skip each write of a row of `t` that has the value 0, except an update to 1.
fn list_setups() -> Vec<String> {
    let triggers = [
        "CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF OLD.value = 0 AND NEW.value IS DISTINCT FROM 1 THEN RETURN NULL; ELSIF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$;;
        CREATE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION skip_row()",
        "CREATE TRIGGER a BEFORE UPDATE ON t WHEN OLD.value = 0 AND NEW.value <> 1 BEGIN SELECT RAISE(IGNORE); END;;
        CREATE TRIGGER b BEFORE DELETE ON t WHEN OLD.value = 0 BEGIN SELECT RAISE(IGNORE); END",
    ];
    let create_setup = |(option, trigger): (&str, &str)| {
        format!(
            "CREATE TABLE p (id int PRIMARY KEY);; INSERT INTO p VALUES (1);;
            CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES p ON DELETE CASCADE ON UPDATE CASCADE, value int) {option};;
            CREATE INDEX ON t (parent);; INSERT INTO t VALUES (1, 1, 0);; CREATE TABLE c (id int REFERENCES t);; {trigger}"
        )
    };
    (TABLES.iter())
        .flat_map(|option| triggers.map(|trigger| create_setup((option, trigger))))
        .collect()
}

#[tokio::test(start_paused = true)]
async fn trigger_waits_for_the_newest_version_of_its_row() {
    for setup in list_setups() {
        for (write, rows) in [
            ("UPDATE t SET value = 5", "1|1|5"),
            ("UPDATE t SET value = 5 WHERE parent = 1", "1|1|5"),
            ("UPDATE t SET value = 5 FROM p WHERE p.id = parent", "1|1|5"),
            (
                "INSERT INTO t VALUES (1, 1, 7) ON CONFLICT (id) DO UPDATE SET value = 5",
                "1|1|5",
            ),
            ("DELETE FROM t WHERE id = 1", "ok"),
            ("DELETE FROM t", "ok"),
            ("DELETE FROM p", "ok"),
            ("UPDATE p SET id = 2", "1|2|1"),
        ] {
            let script = format!(
                "a: BEGIN;; UPDATE t SET value = 1
                 b: BEGIN;; {write};; COMMIT -> waits
                 a: COMMIT
                 b: -> ok / 40001 / ok
                 a: TABLE t -> {rows} / 1|1|1 / {rows}"
            );
            run_schedule(&setup, &script).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn skipped_row_stays_locked_as_strongly_as_in_postgresql() {
    for setup in list_setups() {
        for (write, outcome, resumption) in [
            ("UPDATE t SET value = 5", "ok", "skip"),
            ("UPDATE t SET id = 1", "waits", "ok"),
            ("DELETE FROM t", "waits", "ok"),
        ] {
            let script = format!(
                "a: BEGIN;; {write}
                 b: SELECT id FROM t FOR SHARE NOWAIT -> 55P03
                 b: INSERT INTO c VALUES (1) -> {outcome}
                 a: COMMIT
                 b: -> {resumption}"
            );
            run_schedule(&setup, &script).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn trigger_waits_only_for_a_conflicting_lock() {
    for setup in list_setups() {
        for prelude in ["BEGIN;;", ""] {
            let script = format!(
                "a: BEGIN;; SELECT id FROM t FOR KEY SHARE -> 1
                 b: {prelude} UPDATE t SET value = 5
                 b: DELETE FROM t -> waits
                 a: COMMIT
                 b:"
            );
            run_schedule(&setup, &script).await;
        }
    }
}
