//! SQLite's real errors get PostgreSQL's SQLSTATEs.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql::{encode_function_error, map_error};

use crate::database::{Database, check_cases};

#[test]
fn maps_sqlite_errors() {
    let database = Database::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, name text NOT NULL UNIQUE CHECK (name <> ''), parent int REFERENCES t);
         CREATE TABLE strict_table (n INTEGER) STRICT;
         CREATE TRIGGER guard BEFORE DELETE ON t BEGIN SELECT RAISE(ABORT, 'no such table: t'); END;
         INSERT INTO t VALUES (1, 'a', NULL)",
    );
    let cases = [
        ("INSERT INTO t VALUES (1, 'b', NULL)", "23505"),
        ("INSERT INTO t VALUES (2, 'a', NULL)", "23505"),
        ("INSERT INTO t VALUES (2, NULL, NULL)", "23502"),
        ("INSERT INTO t VALUES (2, '', NULL)", "23514"),
        ("INSERT INTO t VALUES (2, 'b', 9)", "23503"),
        ("INSERT INTO t VALUES ('x', 'b', NULL)", "22P02"),
        ("INSERT INTO strict_table VALUES ('x')", "22P02"),
        ("INSERT INTO t (id) VALUES (2, 3)", "42601"),
        ("INSERT INTO t (missing) VALUES (2)", "42703"),
        ("DELETE FROM t", "P0001"),
        ("SELECT * FROM missing", "42P01"),
        ("SELECT \"missing\" FROM t", "42703"),
        ("SELECT id FROM t, t AS u", "42702"),
        ("SELECT missing(1)", "42883"),
        ("SELECT abs(1, 2)", "42883"),
        ("SELECT FROM WHERE", "42601"),
        ("SELECT 1 +", "42601"),
        ("SELECT 'open", "42601"),
        ("SELECT 1 ^", "42601"),
        ("SELECT $0", "42P02"),
        ("SELECT id FROM t WHERE count(*) > 1", "42803"),
        ("SELECT abs(-9223372036854775808)", "22003"),
        ("SELECT 9223372036854775807 + 1", "22003"),
        ("SELECT json('{')", "22P02"),
        ("SELECT 'a' ~ '('", "2201B"),
        ("CREATE TABLE t (a)", "42P07"),
        ("CREATE TABLE u (a, a)", "42701"),
        ("DROP INDEX missing", "42704"),
        ("VACUUM missing", "42P01"),
        ("COPY missing FROM STDIN", "42P01"),
    ];
    check_cases(&cases, |sql| {
        database
            .run_script(sql)
            .map_or_else(|error| error.state.to_string(), |_| "success".into())
    });
    assert_eq!(
        database
            .run_statement("SELECT 1; SELECT 2", &[], &[])
            .unwrap_err()
            .state,
        SqlState::SYNTAX_ERROR
    );
}

#[test]
fn function_errors_survive_sqlite() {
    let error = SqlError::new(SqlState::INVALID_DATETIME_FORMAT, "a: b\nHINT: c").with_hint("d");
    assert_eq!(map_error(1, &encode_function_error(&error)), error);
}

#[test]
fn messages_cannot_select_a_connection_or_transaction_state() {
    let error = SqlError::new(SqlState::CRASH_SHUTDOWN, "text from a user");
    assert_eq!(
        map_error(1, &encode_function_error(&error)).state.as_str(),
        "42000"
    );
}
