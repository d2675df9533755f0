//! Runs the scripts in `cases/`, each on a new database with the tables of `cases/schema.sql`.
//!
//! A script takes one line. The indented line after it has the columns and rows of its last statement,
//! or the SQLSTATE of its error. Except in `sqlite.txt`, those are PostgreSQL 15's.

use crate::database::{Database, check_cases, get_type_name};

fn check_file(text: &str) {
    let lines = Vec::from_iter(text.lines().filter(|line| !line.starts_with('#')));
    let cases = Vec::from_iter(lines.chunks(2).map(|case| (case[0], case[1].trim())));
    check_cases(&cases, |script| {
        match Database::new(include_str!("cases/schema.sql")).run_script(script) {
            Ok(result) => {
                let columns = result.columns.iter();
                let columns =
                    columns.map(|it| format!("{}:{}", it.name, get_type_name(it.type_oid)));
                format!("{} [{}]", Vec::from_iter(columns).join(" "), result.rows)
            }
            Err(error) => {
                println!("{script}: {error}");
                error.state.to_string()
            }
        }
    });
}

#[test]
fn names_bind_as_in_postgresql() {
    check_file(include_str!("cases/names.txt"));
}

#[test]
fn expressions_evaluate_as_in_postgresql() {
    check_file(include_str!("cases/expressions.txt"));
}

#[test]
fn queries_return_postgresqls_rows() {
    check_file(include_str!("cases/queries.txt"));
}

#[test]
fn changes_have_postgresqls_effects() {
    check_file(include_str!("cases/changes.txt"));
}

#[test]
fn sqlite_syntax_keeps_its_meaning() {
    check_file(include_str!("cases/sqlite.txt"));
}
