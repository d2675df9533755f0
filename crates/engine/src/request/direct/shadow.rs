//! Repeats an executor's run on the writer's thread, over its own cache and plan.

use tenure_pages::Snapshot;
use tenure_protocol::statement::{PragmaSet, SessionState};

use crate::connection::Connection;
use crate::state::DatabaseState;
use crate::task::Task;
use crate::workers::{StatementInput, StatementOutput};

/// Panics if the writer's thread gets another trace or other outputs. It checks nothing if that would have to wait.
pub fn check_output(shared: &DatabaseState, input: &StatementInput, actual: &StatementOutput) {
    if !actual.is_repeatable {
        return;
    }
    let Some(mut connection) = shared.take_idle_connection(PragmaSet::default()) else {
        return;
    };
    let expected = repeat_statement(shared, &mut connection, input);
    shared.return_connection(connection);
    if let Some(expected) = expected {
        shared.shadowed_statement_count.update(|count| count + 1);
        assert_eq!(
            (&actual.outputs, &actual.trace, actual.changes),
            (&expected.outputs, &expected.trace, expected.changes),
            "an executor and the writer differ at {:?}",
            input.get_execution().sql
        );
    }
}

fn repeat_statement(
    shared: &DatabaseState,
    connection: &mut Connection,
    input: &StatementInput,
) -> Option<StatementOutput> {
    let (snapshot, execution) = (
        Snapshot::open(&shared.store, input.transaction.version),
        input.get_execution(),
    );
    connection.view.open_transaction_snapshot(&snapshot, false);
    let plan = connection.find_execution_plan(&input.request.state, execution)?;
    // A sample since the dispatch may have changed the plan.
    let estimates = input.plan.translation.estimates.as_ref();
    (plan.get_estimates().is_none_or(|it| Some(it) == estimates)).then_some(())?;
    connection.begin_statement().ok()?;
    let parent = Task::new(shared.task_context.clone(), SessionState::default());
    let task = input.create_task(&parent);
    task.set_miss_deferral(true);
    input.run_statement(connection, &task, &plan).ok()
}
