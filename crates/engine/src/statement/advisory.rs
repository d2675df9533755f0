//! The statements that take and release advisory locks.
//!
//! A call first takes its lock for the transaction. Only when it awaits nothing more does a session-level
//! call keep the lock, so one that fails or is suspended has had no effect.

use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use tenure_protocol::statement::{Execution, Format};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::{AdvisoryAction, AdvisoryCall, NoEnvironment, RowWriter, Value};
use tenure_transaction::{AdvisoryKey, LockKind, LockTarget};

use super::scope::TransactionScope;
use super::snapshots::{advance_snapshot, try_advance_reader};
use crate::connection::{Connection, Plan, RunningPlan};
use crate::locks::AdvisoryLock;
use crate::transaction::Portal;

/// For each session.
const MAX_KEY_COUNT: usize = 1000;
const SESSION_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub async fn run_advisory_call(
    scope: &mut TransactionScope<'_>,
    call: AdvisoryCall,
    plan: Rc<Plan>,
    execution: &Execution,
) -> Result<Portal, SqlError> {
    if execution.row_limit.is_some_and(|it| it.row_count == 0) {
        let message = "a portal that calls an advisory lock function cannot outlast a write";
        return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
            .with_hint("Execute the portal first."));
    }
    // The connection, which owns the plan, is given up during a wait.
    let (task, columns) = (&scope.context.task, plan.columns.clone());
    let read_key = |_: &mut Connection| RunningPlan::start(plan, execution)?.read_integer();
    let result = match scope.get_connection().run(task, read_key).await? {
        Some(number) => match apply_call(scope, call, number).await? {
            is_done if call.returns_boolean() => Value::from(is_done),
            _ => Value::from(""),
        },
        None => Value::Null,
    };
    let (mut row, format) = (Vec::new(), Format::select(&execution.result_formats, 0));
    let mut writer = RowWriter::begin(&mut row, 1);
    writer.write_value(&result, &columns[0], format, &NoEnvironment)?;
    writer.finish();
    Ok(Portal::with_rows(row.into(), None))
}

/// Returns whether the lock was taken or released.
pub async fn apply_call(
    scope: &mut TransactionScope<'_>,
    call: AdvisoryCall,
    number: i64,
) -> Result<bool, SqlError> {
    scope.context.suspend_if_frozen()?;
    let (locks, session) = (scope.context.get_locks(), scope.context.session);
    let lock = AdvisoryLock::from_call(call, number);
    match call.action {
        AdvisoryAction::Unlock if !scope.advisory_locks.release_once(locks, session, lock) => {
            return Ok(false);
        }
        AdvisoryAction::Unlock => {}
        AdvisoryAction::UnlockAll => scope.advisory_locks.release_all(locks, session),
        AdvisoryAction::Lock {
            waits,
            is_transactional,
        } => {
            let is_granted = acquire_lock(scope, lock, waits).await?;
            if is_transactional || !is_granted {
                return Ok(is_granted);
            }
            scope.advisory_locks.add_lock(locks, session, lock);
            locks.release_statement_locks(session);
        }
    }
    scope
        .advisory_locks
        .replace_id(scope.context.shared.create_state_id());
    Ok(true)
}

async fn acquire_lock(
    scope: &mut TransactionScope<'_>,
    lock: AdvisoryLock,
    can_wait: bool,
) -> Result<bool, SqlError> {
    check_key_count(scope, lock.key)?;
    scope.release_connection();
    wait_for_lost_holders(scope).await?;
    let (context, request) = (scope.context, lock.to_request(LockKind::Transaction));
    if can_wait {
        context.waiter.acquire(&context.task, &request).await?;
    } else if !context.waiter.try_acquire(&context.task, &request).await? {
        return Ok(false);
    }
    // A serializable holder sees what the previous ones committed, or else gets no lock.
    let required_lsn = context
        .get_locks()
        .advisory_releases
        .borrow()
        .get_required_lsn(lock.key, context.session);
    if !try_advance_reader(scope)
        && scope.transaction.is_serializable()
        && scope.get_snapshot().get_version().lsn < required_lsn
    {
        let hint = "Retry the transaction. Take the advisory lock before its first query.";
        advance_snapshot(scope).map_err(|error| error.with_hint(hint))?;
    }
    Ok(true)
}

fn check_key_count(scope: &TransactionScope<'_>, new_key: AdvisoryKey) -> Result<(), SqlError> {
    let (table, session) = (scope.context.get_locks().get_table(), scope.context.session);
    let transaction_keys = table
        .iter_transaction_locks(session)
        .filter_map(|lock| match lock {
            (LockTarget::Advisory(key), _) => Some(*key),
            _ => None,
        });
    let keys = scope
        .advisory_locks
        .entries
        .iter()
        .map(|(lock, _)| lock.key)
        .chain(transaction_keys);
    if table.count_locks_of(session) >= MAX_KEY_COUNT
        && FxHashSet::from_iter(keys.chain([new_key])).len() > MAX_KEY_COUNT
    {
        let message = format!("a session may hold at most {MAX_KEY_COUNT} advisory locks");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(())
}

/// After a failover, a client may hold a lock of the lost writer until its gateway closes it.
async fn wait_for_lost_holders(scope: &TransactionScope<'_>) -> Result<(), SqlError> {
    let (context, storage) = (scope.context, &scope.context.shared.store.storage);
    let confirmation = async {
        while !storage.confirm_sessions() {
            tokio::time::sleep(SESSION_POLL_INTERVAL).await;
        }
    };
    context
        .waiter
        .wait_within_lock_timeout(&context.task, confirmation)
        .await?;
    context.suspend_if_frozen()
}
