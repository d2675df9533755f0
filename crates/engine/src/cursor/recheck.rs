//! Under `READ COMMITTED`, selects the rows again that a portal has locked and found changed.
//!
//! The portal's query cannot restart at a newer snapshot, because its client has some of its rows.

use tenure_pages::Snapshot;
use tenure_protocol::SqlError;
use tenure_transaction::{KeyRange, ReadSet, TreeId};

use crate::connection::Connection;
use crate::row_state::clause_state::ClauseState;
use crate::statement::nested::serve_query_calls;
use crate::statement::scope::TransactionScope;
use crate::task::Task;
use crate::transaction::{AccessOptions, PortalQuery, WriteTarget, create_update_conflict_error};

/// `query` has no stream.
pub async fn recheck_changed_rows(
    scope: &mut TransactionScope<'_>,
    query: &mut PortalQuery,
) -> Result<(), SqlError> {
    let (context, mut connection) = (scope.context, None);
    query.definition.swap_inputs(&context.task);
    context.task.environment.nested.borrow_mut().routine_trees = Some(Vec::new());
    let result = run_recheck_query(scope, query, &mut connection).await;
    let routine_trees = context
        .task
        .environment
        .nested
        .borrow_mut()
        .routine_trees
        .take();
    let result =
        result.and_then(|()| check_routine_reads(scope, query, routine_trees.unwrap_or_default()));
    query.definition.swap_inputs(&context.task);
    connection
        .into_iter()
        .for_each(|it| context.shared.return_connection(it));
    result
}

/// A recheck runs at the head, where PostgreSQL's routines keep the snapshot of `query`. Fails unless the trees that their
/// queries have opened are the same at both.
fn check_routine_reads(
    scope: &TransactionScope<'_>,
    query: &PortalQuery,
    routine_trees: Vec<Option<Vec<TreeId>>>,
) -> Result<(), SqlError> {
    let mut reads = ReadSet::default();
    for trees in routine_trees {
        let trees = trees.ok_or_else(create_update_conflict_error)?;
        (trees.into_iter()).for_each(|tree| reads.add_range(tree, KeyRange::all()));
    }
    let commits = scope.context.get_locks().commits.borrow();
    match !reads.is_empty() && commits.has_changed(&reads, query.snapshot.get_version().lsn) {
        true => Err(create_update_conflict_error()),
        false => Ok(()),
    }
}

async fn run_recheck_query(
    scope: &mut TransactionScope<'_>,
    PortalQuery { definition, .. }: &PortalQuery,
    own_connection: &mut Option<Box<Connection>>,
) -> Result<(), SqlError> {
    let (task, execution) = (&*scope.context.task, &definition.execution);
    let snapshot = Snapshot::open_at_head(&scope.context.shared.store);
    let connection = scope
        .open_portal_connection(&snapshot, definition.is_private, own_connection)
        .await?;
    let plan = connection
        .prepare_plan(
            task,
            &execution.sql,
            &execution.parameter_types,
            &execution.settings,
        )
        .await?;
    let options = AccessOptions {
        snapshot_lsn: snapshot.get_version().lsn,
        write_target: WriteTarget::Buffer { max_size: 0 },
        visible_length: definition.buffer_length,
        ..scope.create_access_options(true)
    };
    let context = scope.context;
    let recheck_rows = |connection: &mut Connection, _: &mut _| {
        connection.apply_execution_path(&execution.settings);
        let mut statement = plan.prepare_recheck(&connection.handle, execution)?;
        for (index, keys) in update_state(task, |state| std::mem::take(&mut state.changed_rows)) {
            update_state(task, |state| state.recheck_keys = Some(keys));
            let row = serve_query_calls(context, connection, || statement.select_row());
            update_state(task, |state| state.recheck_keys = None);
            update_state(task, |state| {
                row.map(|values| state.record_recheck(index, values))
            })?;
        }
        Ok(())
    };
    scope
        .run_with_access(own_connection.as_deref_mut(), options, recheck_rows)
        .await
        .0
}

fn update_state<T>(task: &Task, change: impl FnOnce(&mut ClauseState) -> T) -> T {
    change(
        task.environment
            .inputs
            .borrow_mut()
            .clause_state
            .get_or_insert_default(),
    )
}
