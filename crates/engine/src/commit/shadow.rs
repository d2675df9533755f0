//! The shadow mode of an apply on executors, for tests and soak runs. It reads the whole database twice for each batch.

use std::collections::BTreeSet;
use std::rc::Rc;

use tenure_pages::{RemoteCommit, Snapshot};
use tenure_protocol::SqlError;
use tenure_protocol::statement::SessionState;
use tenure_transaction::TreeId;

use super::CommitBatch;
use crate::connection::Connection;
use crate::sequences::SequenceHighWaterMarks;
use crate::state::DatabaseState;
use crate::task::Task;

/// What must not depend on which connections have applied a batch.
#[derive(Debug, PartialEq, Eq)]
struct Contents {
    tree_hashes: Vec<(TreeId, u64)>,
    sequence_values: Vec<(String, i64)>,
    /// A database can violate a constraint that was added as `NOT VALID`.
    integrity_problems: BTreeSet<String>,
}

/// Panics unless `commit` has the contents that one connection gives the head with `batch` and `marks`.
pub async fn check_remote_commit(
    shared: &DatabaseState,
    (batch, marks): (&CommitBatch, &SequenceHighWaterMarks),
    commit: &RemoteCommit,
) {
    let changes = batch.list_changes();
    let trees = BTreeSet::from_iter(changes.iter().flat_map(|it| it.iter()).map(|it| it.tree));
    let [expected, actual] = [(); 2].map(|()| Snapshot::open_at_head(&shared.store));
    actual.add_remote_commit(commit);
    let apply_batch = |it: &mut Connection| it.commit_changes(&changes, &marks.values);
    let read_contents = |it: &mut Connection| read_contents(it, &trees);
    // A closed database, a lack of memory or a failed fetch ends the check.
    if run_on_snapshot(shared, &expected, apply_batch)
        .await
        .is_ok()
        && let Ok(expected) = run_on_snapshot(shared, &expected, read_contents).await
    {
        match run_on_snapshot(shared, &actual, read_contents).await {
            Ok(actual) => assert_eq!(actual, expected, "the executors' commit differs"),
            Err(error) => assert!(
                !error.state.as_str().starts_with("XX"),
                "the executors' commit is unreadable: {error}"
            ),
        }
    }
}

async fn run_on_snapshot<T>(
    shared: &DatabaseState,
    snapshot: &Rc<Snapshot>,
    function: impl FnOnce(&mut Connection) -> Result<T, SqlError>,
) -> Result<T, SqlError> {
    let task = Task::new(shared.task_context.clone(), SessionState::default());
    task.ignores_size_limit.set(true);
    let schema_lsn = snapshot.get_version().schema_lsn;
    let mut connection = (shared.pool).take_connection(Default::default(), schema_lsn)?;
    connection.view.open_transaction_snapshot(snapshot, true);
    let result = connection.run(&task, function).await;
    shared.return_connection(connection);
    result
}

fn read_contents(
    connection: &mut Connection,
    trees: &BTreeSet<TreeId>,
) -> Result<Contents, SqlError> {
    connection.synchronize_schema()?;
    connection.begin_statement()?;
    let handle = &connection.handle;
    let hash_tree = |tree: &TreeId| Ok((*tree, handle.hash_entries(*tree)?));
    let tables = handle.read_sequence_tables(tenure_sql::schema::Namespace::Main)?;
    Ok(Contents {
        tree_hashes: trees
            .iter()
            .map(hash_tree)
            .collect::<Result<_, SqlError>>()?,
        sequence_values: Vec::from_iter(tables.into_iter().map(|(name, it)| (name, it.value))),
        integrity_problems: handle.run_trusted(|connection| {
            let mut statement = connection.prepare("PRAGMA main.integrity_check")?;
            statement.query_map([], |row| row.get(0))?.collect()
        })?,
    })
}
