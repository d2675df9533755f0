//! Starts a query again, and skips the rows that it has produced.
//!
//! A portal needs that after it has given up its connection, or has moved to another writer. The same snapshot, writes,
//! inputs and plan give the same rows. A checksum confirms it, since another order would skip or repeat rows.

use std::rc::Rc;

use tenure_protocol::statement::Execution;
use tenure_protocol::{ClusterVersion, SqlError, SqlState, VersionRange};
use tenure_sql::routines::create_unsupported_error;

use super::portal::continue_query;
use crate::connection::{Connection, Plan, Progress, RunningPlan};
use crate::statement::scope::TransactionScope;
use crate::transaction::{LocalStream, PortalQuery, extend_row_checksum};

/// How many bytes of skipped rows are encoded at a time.
const SKIPPED_PART_SIZE: usize = 32 << 10;
/// Only a handoff in this cluster version brings produced rows without their checksum.
const UNCHECKED_VERSION: ClusterVersion = ClusterVersion(6);

/// Starts `query` in the state of its first start, and skips the rows that it has produced.
pub async fn open_stream(
    scope: &mut TransactionScope<'_>,
    query: &mut PortalQuery,
) -> Result<LocalStream, SqlError> {
    let context = scope.context;
    let state = context
        .task
        .environment
        .state
        .replace(query.definition.state);
    let mut connection = None;
    let result = restart_query(scope, query, &mut connection).await;
    context.task.environment.state.set(state);
    match result {
        Ok(plan) => Ok(LocalStream { plan, connection }),
        Err(error) => {
            connection
                .into_iter()
                .for_each(|it| context.shared.return_connection(it));
            Err(error)
        }
    }
}

/// Fills `own_connection`, unless the query uses the session's.
async fn restart_query(
    scope: &mut TransactionScope<'_>,
    query: &mut PortalQuery,
    own_connection: &mut Option<Box<Connection>>,
) -> Result<RunningPlan, SqlError> {
    let (context, execution) = (scope.context, query.definition.execution.clone());
    let Execution {
        sql,
        parameter_types,
        settings,
        ..
    } = &execution;
    (scope.open_portal_connection(&query.snapshot, query.definition.is_private, own_connection))
        .await?;
    // With the same estimates, a plan changes only with the cluster version, which may have risen since the query started.
    let is_unchecked =
        query.definition.produced_row_count > 0 && query.definition.row_checksum.is_none();
    query.definition.inputs.estimates.has_no_statistics |= is_unchecked;
    let VersionRange { oldest, newest } = VersionRange::SUPPORTED;
    let versions = match is_unchecked {
        true => vec![Some(UNCHECKED_VERSION)],
        false => Vec::from_iter(
            [None].into_iter().chain(
                (oldest.0..=newest.0)
                    .rev()
                    .map(|it| Some(ClusterVersion(it))),
            ),
        ),
    };
    for version in versions {
        let connection = match own_connection {
            Some(connection) => connection,
            None => scope.get_connection(),
        };
        let task = &context.task;
        let result = match version {
            None => {
                connection
                    .prepare_plan(task, sql, parameter_types, settings)
                    .await
            }
            Some(version) => {
                Box::pin(connection.prepare_plan_at_version(task, &execution, version)).await
            }
        };
        // That version may lack a feature of the query.
        if result.is_err() && version.is_some() && !is_unchecked {
            task.check_interrupt()?;
            continue;
        }
        let plan = result?;
        let estimates = query.definition.inputs.estimates.query.clone();
        let plan = match plan.get_estimates() {
            Some(_) => {
                let repeat_plan =
                    |it: &mut Connection| it.repeat_plan(&plan, estimates.unwrap_or_default());
                Box::pin(connection.run(task, repeat_plan)).await?
            }
            None => plan,
        };
        plan.check_execution(&execution)?;
        if is_unchecked && may_read_ctid(&plan, sql) {
            break;
        }
        if let Some(plan) = skip_produced_rows(
            scope,
            query,
            own_connection.as_deref_mut(),
            plan,
            &execution,
        )
        .await?
        {
            return Ok(plan);
        }
    }
    let message =
        "could not continue the cursor: its query has started again, and has returned other rows";
    Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Retry the transaction."))
}

/// Returns `None` if the first rows of `plan` differ from those that `query` has produced.
async fn skip_produced_rows(
    scope: &mut TransactionScope<'_>,
    query: &mut PortalQuery,
    connection: Option<&mut Connection>,
    plan: Rc<Plan>,
    execution: &Execution,
) -> Result<Option<RunningPlan>, SqlError> {
    let (task, definition) = (&scope.context.task, &mut query.definition);
    let skipped_count = definition.produced_row_count;
    definition.inputs.rewind();
    match skipped_count {
        0 => definition.inputs.external_reads = Default::default(),
        _ => definition.inputs.external_reads.start_replay(),
    }
    let start = || {
        let mut plan = RunningPlan::start(plan, execution)?;
        if skipped_count > 0 {
            plan.discard_meter();
        }
        let (mut rows, mut row_count, mut checksum) = (Vec::new(), 0, 0);
        while row_count < skipped_count {
            rows.clear();
            if plan.write_rows(&mut rows, SKIPPED_PART_SIZE, &mut row_count, skipped_count)?
                == Progress::Done
            {
                return Ok(None);
            }
            checksum = extend_row_checksum(checksum, &rows);
        }
        Ok(Some((plan, checksum)))
    };
    let record = &task.environment.nested;
    let notice_count = record.borrow().count_notices();
    let result = continue_query(scope, query, connection, start).await;
    let definition = &mut query.definition;
    if skipped_count > 0 {
        // The client has got those of the skipped rows.
        record.borrow_mut().truncate_notices(notice_count);
        if task.check_interrupt().is_ok() && !definition.inputs.external_reads.finish_replay() {
            return Err(create_unsupported_error(
                "restarting a cursor that has read other sessions or their locks, or the clock over 65,536 times,",
                "Fetch all its rows at once.",
            ));
        }
    }
    Ok(result?.and_then(|(plan, checksum)| {
        (*definition.row_checksum.get_or_insert(checksum) == checksum).then_some(plan)
    }))
}

/// 92af5969 reads all columns for a `ctid`, so its plan may use no covering index, and give another order.
fn may_read_ctid(plan: &Plan, sql: &[u8]) -> bool {
    plan.effects.reads_rowid
        && sql
            .windows(4)
            .any(|word| word.eq_ignore_ascii_case(b"ctid"))
}
