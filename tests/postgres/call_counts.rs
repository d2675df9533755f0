//! Counts the calls of a volatile function in each operand of an expression, in each clause.

use crate::generator::list_counted_overloads;
use crate::run_jobs;
use crate::statement::{Expectation, Protocol, Statement, parse_script};
use crate::verdict::Verdict;

const CASES: &str = include_str!("call_counts.txt");
const SCHEMA: &str = "CREATE TYPE pair AS (a int, b text);
CREATE TABLE calls (position int);
CREATE FUNCTION take_calls(OUT list int[]) LANGUAGE plpgsql AS 'BEGIN list := ARRAY(TABLE calls ORDER BY 1); DELETE FROM calls; END';
CREATE TABLE results (id int, value text, UNIQUE (id));
INSERT INTO results VALUES (1, 'a'), (2, 'b');
CREATE TABLE t (id int PRIMARY KEY, number int, flag bool, word text, day date, list int[], note text);
INSERT INTO t VALUES (1, 1, true, 'ab', '2024-01-01'), (2, 1, false, 'b', '2024-01-02'), (3, NULL, NULL, NULL, NULL);";

fn list_section(name: &str) -> Vec<&'static str> {
    let (_, section) = CASES.split_once(&format!("[{name}]\n")).unwrap();
    (section.lines().take_while(|line| !line.is_empty())).collect()
}

fn format_function_name(type_name: &str) -> String {
    format!("count_{}", type_name.replace("[]", "_array"))
}

/// Replaces each `{type value}` in `template` with a call, and adds its type to `type_names`.
fn expand_calls(template: &str, type_names: &mut Vec<String>) -> String {
    let (mut sql, mut call_count) = (String::new(), 0);
    let (mut is_in_string, mut call_start) = (false, 0);
    for character in template.chars() {
        is_in_string ^= character == '\'';
        match character {
            '{' if !is_in_string => call_start = sql.len(),
            '}' if !is_in_string => {
                let call = sql.split_off(call_start);
                let (type_name, value) = call.split_once(' ').unwrap();
                let name = format_function_name(type_name);
                call_count += 1;
                sql += &format!("{name}({call_count}, ({value})::{type_name})");
                type_names.push(type_name.to_owned());
            }
            _ => sql.push(character),
        }
    }
    sql
}

/// Returns a script that compares the calls after each of `templates`.
fn create_script(templates: &[String], expectation: Expectation) -> Vec<(Statement, Protocol)> {
    let (mut type_names, mut statements) = (Vec::new(), Vec::new());
    for template in templates {
        let sql = expand_calls(template, &mut type_names);
        statements.extend(sql.split(";; ").map(|sql| Statement {
            expectation,
            ..Statement::new(sql)
        }));
        statements.push(Statement::new(format!(
            "SELECT take_calls() /* {template} */"
        )));
    }
    type_names.sort();
    type_names.dedup();
    let functions = type_names.iter().map(|type_name| {
        Statement::new(format!(
            "CREATE FUNCTION {}(int, {type_name}) RETURNS {type_name} LANGUAGE plpgsql \
             AS 'BEGIN INSERT INTO calls VALUES ($1); RETURN $2; END'",
            format_function_name(type_name)
        ))
    });
    let script = parse_script(SCHEMA)
        .into_iter()
        .chain(functions)
        .chain(statements);
    script.map(|it| (it, Protocol::Simple)).collect()
}

#[tokio::test]
async fn each_clause_makes_the_calls_of_postgresql() {
    let mut jobs = vec![Vec::from_iter(
        list_section("statements").into_iter().map(str::to_owned),
    )];
    for kind in ["expression", "condition"] {
        let values = list_section(&format!("{kind}s"));
        for clause in list_section(&format!("{kind} clauses")) {
            jobs.push(values.iter().map(|it| clause.replace('@', it)).collect());
        }
    }
    let report = run_jobs(
        jobs.iter().enumerate(),
        |(index, templates), sessions, report| {
            let script = create_script(templates, Expectation::Same);
            report.run_script(sessions, &format!("call-counts-{index}"), &script);
        },
    )
    .await;
    println!("{report}");
    assert_eq!(report.mismatches.len(), 0);
    assert_eq!(report.get_fraction(Verdict::SameAnswer), 1.0);
}

#[tokio::test]
async fn each_overload_evaluates_each_operand_once() {
    let jobs = list_counted_overloads().into_iter().enumerate();
    let report = run_jobs(jobs, |(index, templates), sessions, report| {
        let script = create_script(&templates, Expectation::AnyTypeError);
        report.run_script(sessions, &format!("counted-overloads-{index}"), &script);
    })
    .await;
    println!("{report}");
    assert_eq!(report.mismatches.len(), 0);
}
