//! Describes a statement's parameters and columns.

use tenure_protocol::SqlError;
use tenure_protocol::statement::{Description, Output, Settings, TypeOid};

use crate::connection::describe_plan;
use crate::cursor::calls::update_fetch_settings;
use crate::ddl::outdated_definitions::{check_parameter_types, precedes_schema_change};
use crate::statement::preparation::prepare_plan;
use crate::statement::scope::TransactionScope;
use crate::statement::snapshots::try_advance_reader;

pub async fn describe_statement(
    scope: &mut TransactionScope<'_>,
    sql: &[u8],
    parameter_types: &[TypeOid],
    settings: &Settings,
) -> Result<Output, SqlError> {
    // A new snapshot would make the cursor compute and lock its rows early.
    if update_fetch_settings(scope, sql, settings) {
        return Ok(Output::Description(Description {
            parameter_types: Vec::new(),
            columns: Vec::new(),
        }));
    }
    // DDL has the description of an empty statement, and is checked against the schema only when it runs.
    let sql = match str::from_utf8(sql).is_ok_and(tenure_sql::is_definition) {
        true => b"",
        false => sql,
    };
    let had_snapshot = scope.transaction.snapshot.is_some();
    if precedes_schema_change(scope) {
        try_advance_reader(scope);
    }
    let plan = prepare_plan(scope, sql, parameter_types, settings).await?;
    let description = describe_plan(&plan, &plan.columns);
    if had_snapshot {
        check_parameter_types(scope, (sql, parameter_types, settings), plan).await?;
    }
    if !had_snapshot {
        scope.transaction.discard_first_snapshot();
    }
    Ok(description)
}
