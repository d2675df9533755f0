//! Runs the fixed cases without a write buffer: after a schema change, and on temp tables.

use crate::statement::{Protocol, Statement};
use crate::{load_cases, run_jobs};

/// Makes the rest of its transaction write pages.
const SCHEMA_CHANGE: &str = "CREATE TABLE public.marker (id int); DROP TABLE public.marker";
const DATA_COMMANDS: [&str; 8] = [
    "SELECT", "INSERT", "UPDATE", "DELETE", "WITH", "DO", "CALL", "COPY",
];
/// A case with one of these depends on the schema of its tables, or needs what a temp table cannot have.
const PERMANENT_TABLE_PHRASES: [&str; 9] = [
    "TEMP",
    "SCHEMA",
    "PUBLIC",
    "SEARCH_PATH",
    "OTHER.",
    "COMMENT ON",
    "RETURN (SELECT",
    "BEGIN ATOMIC",
    "ADD GENERATED",
];

async fn compare_cases(mode: &str, cases: impl Iterator<Item = (String, Vec<Statement>)> + Send) {
    let report = run_jobs(cases, |(name, statements), sessions, report| {
        let script = Vec::from_iter(statements.into_iter().map(|it| (it, Protocol::Simple)));
        report.run_script(sessions, &format!("{mode}-{name}"), &script);
    })
    .await;
    println!("{report}");
    // Only a statement that its case marks as refused may be refused.
    assert_eq!(report.mismatches.len(), 0);
    assert!(report.get_statement_count() > 1000);
}

/// Puts a schema change before the first query or write of each transaction of `statements`.
fn add_schema_changes(statements: Vec<Statement>) -> Vec<Statement> {
    let (mut script, mut is_in_transaction, mut has_change) = (Vec::new(), false, false);
    for statement in statements {
        let command = statement.sql.split([' ', '\n']).next().unwrap_or_default();
        // Some settings of a transaction must precede its first statement.
        let is_data_statement =
            DATA_COMMANDS.contains(&command) && !statement.sql.contains("set_config(");
        if ["BEGIN", "START"].contains(&command) {
            (is_in_transaction, has_change) = (true, false);
        }
        let last_sql = statement.sql.rsplit("; ").next().unwrap_or_default();
        is_in_transaction &= !["COMMIT", "ROLLBACK"].contains(&last_sql);
        if is_data_statement && !is_in_transaction {
            let start = Statement::new(format!("BEGIN; {SCHEMA_CHANGE}"));
            script.extend([start, statement, Statement::new("COMMIT")]);
        } else if is_data_statement && !std::mem::replace(&mut has_change, true) {
            script.extend([Statement::new(SCHEMA_CHANGE), statement]);
        } else {
            script.push(statement);
        }
    }
    script
}

#[tokio::test]
async fn fixed_cases_match_after_a_schema_change() {
    let cases = (load_cases().into_iter()).map(|(name, it)| (name, add_schema_changes(it)));
    compare_cases("pages", cases).await;
}

#[tokio::test]
async fn fixed_cases_match_on_temp_tables() {
    let mut cases = load_cases();
    let names_schema = |it: &Statement| {
        let sql = it.sql.to_uppercase();
        PERMANENT_TABLE_PHRASES.iter().any(|it| sql.contains(it))
    };
    cases.retain(|(_, statements)| !statements.iter().any(names_schema));
    for statement in cases.iter_mut().flat_map(|it| &mut it.1) {
        statement.sql = (statement.sql.replace("CREATE TABLE", "CREATE TEMP TABLE"))
            .replace("CREATE VIEW", "CREATE TEMP VIEW");
    }
    compare_cases("temp", cases.into_iter()).await;
}
