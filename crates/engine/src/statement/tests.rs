//! Admits a statement and applies its outcome without a future or a connection.

use std::rc::Rc;

use bytes::Bytes;
use tenure_pages::{PageCache, PageStore};
use tenure_protocol::statement::{Execution, SessionState};
use tenure_protocol::{ConcurrencyControl, IsolationLevel, Lsn, Revision, SessionId};
use tenure_transaction::{Key, RowWrite, TreeId, TreeSchema};

use super::admission::{AdmissionTables, admit_statement};
use super::attempts::{AttemptFailure, Attempts};
use super::outcome::{AttemptOutcome, PlannedStatement, apply_outcome};
use super::scope::{RequestContext, TransactionScope};
use crate::DatabaseConfig;
use crate::connection::{DatabaseLock, PlanDescriptor, ResultDependency, StatementKind};
use crate::locks::LockWaiter;
use crate::sqlite::TreeAccess;
use crate::state::DatabaseState;
use crate::task::{Task, with_page_task};
use crate::transaction::{Restart, StatementAccess, Transaction};
use crate::workers::NoStorage;

const TABLE: TreeId = TreeId(2);
const INSERT: PlanDescriptor = PlanDescriptor {
    kind: StatementKind::Write,
    database_lock: DatabaseLock::Shared {
        may_generate_ids: false,
    },
    is_write: true,
    writes_pages: false,
    checks_integrity: false,
    is_definition: false,
    may_have_nested_write: false,
    has_skipping_clause: false,
    dependency: ResultDependency::RowCount,
};

/// Runs one attempt that inserts `rowids`, as the first statement of the session `sequence`. Returns its result and
/// the length of the buffer afterwards.
fn insert_rows(
    shared: &DatabaseState,
    sequence: u64,
    rowids: &[i64],
) -> (Result<(), AttemptFailure>, usize) {
    let session = SessionId {
        gateway: Revision(1),
        sequence,
    };
    let context = &RequestContext {
        shared,
        session,
        task: Rc::new(Task::new(
            shared.task_context.clone(),
            SessionState::default(),
        )),
        waiter: LockWaiter::new(shared.get_locks(), session, 0, None),
    };
    let scope = &mut TransactionScope {
        context,
        transaction: &mut Transaction::new(
            shared.create_state_id(),
            IsolationLevel::Serializable,
            ConcurrencyControl::Hybrid,
        ),
        connection: &mut None,
        advisory_locks: &mut Default::default(),
        later_steps: &[],
    };
    let mut attempts = Attempts::start(scope);
    assert!(admit_statement(scope, &attempts, &INSERT, &AdmissionTables::default()).is_ok());
    let options = scope.create_access_options(false);
    let transaction = &mut *scope.transaction;
    let access = StatementAccess::new(
        &context.task,
        &context.waiter,
        session,
        options,
        std::mem::take(&mut transaction.buffer),
        (&transaction.page_rows, &transaction.read_tables),
        None,
    );
    let tree = TreeSchema {
        id: TABLE,
        table: TABLE,
        key_fields: Vec::new(),
        unique_field_count: 0,
    };
    let result = rowids.iter().try_for_each(|&rowid| {
        let write = RowWrite {
            tree: TABLE,
            key: Key::from_rowid(rowid),
            old_record: None,
            new_record: Some(Bytes::from_static(&[1])),
            removal: None,
        };
        access.write_entry(&tree, write)
    });
    let (buffer, mut access) = access.finish();
    scope.end_access(options, buffer, &mut access, result.as_ref().err());
    let statement = PlannedStatement {
        descriptor: &INSERT,
        execution: &Execution::new("INSERT".into()),
    };
    let outcome = AttemptOutcome {
        result,
        options,
        access,
        miss: None,
    };
    let result = apply_outcome(scope, &attempts, Some(statement), outcome);
    if let Err(failure) = &result {
        attempts.undo_attempt(scope, failure).unwrap();
    }
    (result, scope.transaction.buffer.len())
}

#[test]
fn attempt_is_applied_or_undone_without_a_connection() {
    let config = DatabaseConfig::default();
    let cache = PageCache::new(Lsn::ZERO, 0, config.cache_size_bytes, config.node_memory);
    let store = PageStore::new(cache, Rc::new(NoStorage), &config.limits, with_page_task);
    let shared = DatabaseState::new(config, Rc::new(store));
    assert!(matches!(insert_rows(&shared, 1, &[1, 2]), (Ok(()), 2)));
    assert!(matches!(
        insert_rows(&shared, 2, &[3, 2]),
        (Err(AttemptFailure::Restart(Restart::Wait(_))), 0)
    ));
    assert!(matches!(insert_rows(&shared, 3, &[4]), (Ok(()), 1)));
}
