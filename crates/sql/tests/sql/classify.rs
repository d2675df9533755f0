use tenure_sql::{Statement, classify_statement, split_statements};

use crate::database::check_cases;

#[test]
fn splits_statements() {
    let cases = [
        ("", ""),
        (" ;; -- a\n /* ; */ ", ""),
        (
            "SELECT ARRAY[['a]']] -- it's; DELETE FROM t",
            "SELECT ARRAY[['a]']]",
        ),
        (
            "SELECT a[f(']')], ARRAY [[1], ['];']]; END",
            "SELECT a[f(']')], ARRAY [[1], ['];']]|END",
        ),
        (
            "SELECT [it's], a AS[b's], t.[c's] FROM[d's]; END",
            "SELECT [it's], a AS[b's], t.[c's] FROM[d's]|END",
        ),
        ("SELECT 1; ; -- second\nSELECT 2;\n", "SELECT 1|SELECT 2"),
        (
            "SELECT ';', \";\", [;], `;`, E'\\';', $$;$$, $a$;$$;$a$; END",
            "SELECT ';', \";\", [;], `;`, E'\\';', $$;$$, $a$;$$;$a$|END",
        ),
        (
            "SELECT 'a\\'; SELECT 'open; SELECT 3",
            "SELECT 'a\\'|SELECT 'open; SELECT 3",
        ),
        (
            "BEGIN; create temp trigger g after insert on t begin select case when 1 then 2 end; delete from u; end; END",
            "BEGIN|create temp trigger g after insert on t begin select case when 1 then 2 end; delete from u; end|END",
        ),
        (
            "CREATE TRIGGER g AFTER INSERT ON t EXECUTE FUNCTION f(); SELECT 1",
            "CREATE TRIGGER g AFTER INSERT ON t EXECUTE FUNCTION f()|SELECT 1",
        ),
    ];
    check_cases(&cases, |sql| {
        split_statements(sql).collect::<Vec<_>>().join("|")
    });
}

#[test]
fn classifies_engine_statements() {
    let cases = [
        ("/* c */ select 1;", "read SELECT 3"),
        ("VALUES (1)", "read SELECT 3"),
        ("EXPLAIN DELETE FROM t", "read EXPLAIN"),
        ("REPLACE INTO t VALUES (1)", "write INSERT 0 3"),
        (
            "WITH a(x) AS (SELECT 1), b AS MATERIALIZED (VALUES (')')) SELECT * FROM a",
            "read SELECT 3",
        ),
        (
            "WITH RECURSIVE replace(x) AS (SELECT (1)) UPDATE t SET a = (SELECT 1)",
            "write UPDATE 3",
        ),
        (
            "WITH a AS (SELECT 1) INSERT INTO t (x) SELECT * FROM a",
            "write INSERT 0 3",
        ),
        ("PRAGMA user_version", "write PRAGMA"),
        ("CREATE UNIQUE INDEX i ON t (a)", "write CREATE INDEX"),
        ("create temp table t (a)", "write CREATE TABLE"),
        ("TRUNCATE t", "write TRUNCATE TABLE"),
    ];
    check_cases(&cases, |sql| match classify_statement(sql) {
        Ok(Statement::Engine(statement)) => {
            format!(
                "{} {}",
                if statement.can_write { "write" } else { "read" },
                statement.tag.with_row_count(3)
            )
        }
        other => format!("{other:?}"),
    });
}

#[test]
fn classifies_transaction_modes() {
    let cases = [
        ("BEGIN", "Deferred"),
        ("begin immediate transaction", "Immediate"),
        ("BEGIN EXCLUSIVE", "Immediate"),
        (
            "BEGIN WORK ISOLATION LEVEL REPEATABLE READ, READ ONLY DEFERRABLE",
            "ReadOnly",
        ),
        ("START TRANSACTION READ WRITE", "Deferred"),
        ("SET TRANSACTION READ ONLY", "ReadOnly"),
        (
            "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED",
            "Deferred",
        ),
    ];
    check_cases(&cases, |sql| match classify_statement(sql) {
        Ok(
            Statement::Begin { options, .. }
            | Statement::SetTransaction(options)
            | Statement::SetSessionCharacteristics(options),
        ) => {
            format!("{:?}", options.to_mode(false))
        }
        other => format!("{other:?}"),
    });
}

#[test]
fn classifies_session_statements() {
    let cases = [
        ("-- ping", "Empty"),
        ("END TRANSACTION;", "Commit { chain: false }"),
        ("COMMIT AND CHAIN", "Commit { chain: true }"),
        ("ABORT WORK AND NO CHAIN", "Rollback { chain: false }"),
        ("SAVEPOINT \"A b\"", "Savepoint(A b)"),
        ("RELEASE SAVEPOINT A", "ReleaseSavepoint(a)"),
        (
            "ROLLBACK TRANSACTION TO SAVEPOINT a",
            "RollbackToSavepoint(a)",
        ),
        (
            "SET DateStyle TO 'ISO', MDY",
            "Set { name: datestyle, value: Some(ISO, mdy), is_local: false }",
        ),
        (
            "SET LOCAL app.limit = -5",
            "Set { name: app.limit, value: Some(-5), is_local: true }",
        ),
        (
            "SET SESSION TIME ZONE LOCAL",
            "Set { name: timezone, value: None, is_local: false }",
        ),
        (
            "SET NAMES 'UTF8'",
            "Set { name: client_encoding, value: Some(UTF8), is_local: false }",
        ),
        (
            "SHOW TRANSACTION ISOLATION LEVEL",
            "Show(transaction_isolation)",
        ),
        ("RESET ALL", "ResetAll"),
        (
            "PREPARE p (int, character varying(3)) AS SELECT $1, $2;",
            "Prepare { name: p, parameter_types: [TypeOid(23), TypeOid(1043)], sql: SELECT $1, $2 }",
        ),
        (
            "EXECUTE p (f(1, 2), ',')",
            "Execute { name: p, arguments: [f(1, 2), ','] }",
        ),
        ("DEALLOCATE PREPARE ALL", "DeallocateAll"),
        ("DEALLOCATE _pg3_0", "Deallocate(_pg3_0)"),
        ("DISCARD ALL", "DiscardAll"),
        ("CLOSE ALL", "CloseAll"),
        ("UNLISTEN *", "Unlisten"),
    ];
    check_cases(&cases, |sql| {
        classify_statement(sql).map_or_else(
            |error| error.to_string(),
            |statement| format!("{statement:?}").replace('"', ""),
        )
    });
}

#[test]
fn refuses_unsupported_and_malformed_statements() {
    let cases = [
        ("CHECKPOINT", "0A000"),
        ("DECLARE c SCROLL CURSOR FOR SELECT 1", "0A000"),
        ("DECLARE c CURSOR FOR SELECT setval(1)", "0A000"),
        (
            "DECLARE c CURSOR FOR WITH w AS (SELECT 1) DELETE FROM t",
            "42601",
        ),
        ("FETCH BACKWARD 1 FROM c", "0A000"),
        ("FETCH 0 FROM c", "0A000"),
        ("MOVE 1.5 IN c", "42601"),
        ("CREATE OR REPLACE AGGREGATE f()", "0A000"),
        ("ATTACH 'other.db' AS other", "0A000"),
        ("PREPARE TRANSACTION 'id'", "0A000"),
        ("COPY t FROM 'rows.csv'", "0A000"),
        ("COPY t FROM STDIN (FORMAT xml)", "22023"),
        ("SELEC 1", "42601"),
        ("CREATE TABEL t (a)", "42601"),
        ("COMMIT now", "42601"),
        ("SET a 1", "42601"),
        ("PREPARE p AS COMMIT", "42601"),
        ("EXECUTE p (1", "42601"),
        ("WITH a AS (SELECT 1", "42601"),
    ];
    check_cases(&cases, |sql| {
        classify_statement(sql).map_or_else(
            |error| error.state.to_string(),
            |statement| format!("{statement:?}"),
        )
    });
}
