//! Locks the row of a read that is usually followed by a write of that row, and learns which those are.

use std::time::Duration;

use tenure_protocol::ConcurrencyControl;
use tenure_protocol::SqlError;
use tenure_protocol::statement::{Execution, Step};

use super::RunningRequest;
use super::admission::Readiness;
use crate::connection::Plan;
use crate::locks::{
    Fingerprint, LockMode, LockPurpose, LockRequest, LockTarget, MIN_PREDICTED_LOCK_TIMEOUT,
    ReadContext,
};
use crate::transaction::{LoggedStep, ObservedRead, Phase, WriteSet};

const MAX_OBSERVED_READ_COUNT: usize = 16;
/// A predicted lock needs a refresh, which must stay cheap for a transaction that only reads.
const MAX_PREDICTING_STEP_COUNT: usize = 32;
const MAX_PREDICTING_CPU_TIME: Duration = Duration::from_millis(50);

impl RunningRequest<'_> {
    /// For a transaction that has only read. It never fails because of another transaction.
    pub(super) async fn take_predicted_lock(
        &mut self,
        plan: &Plan,
        execution: &Execution,
    ) -> Result<Readiness, SqlError> {
        let (locks, id) = (self.shared.get_locks(), self.id);
        let transaction = self.get_transaction()?;
        transaction.has_expired_prediction |= locks.has_expired_prediction(id);
        let can_predict = plan.is_read_only
            && plan.has_unique_scan()
            && transaction.mode != ConcurrencyControl::Lock
            && transaction.observed_reads.len() < MAX_OBSERVED_READ_COUNT
            && !transaction.workspace.needs_connection()
            && !transaction.has_expired_prediction
            && transaction.log.as_ref().is_some_and(|log| {
                log.steps.len() < MAX_PREDICTING_STEP_COUNT
                    && log.cost.cpu_time < MAX_PREDICTING_CPU_TIME
            });
        if !can_predict {
            return Ok(Readiness::Ready);
        }
        let mut scans = plan.list_scan_targets(execution, &self.task).into_iter();
        let observed_reads = &self.get_transaction()?.observed_reads;
        let is_new = |target: &_| !observed_reads.iter().any(|it| it.target == *target);
        let Some(scan) = scans.find(|scan| scan.is_unique && is_new(&scan.target)) else {
            return Ok(Readiness::Ready);
        };
        // An exclusive transaction ignores row locks, and may hold the write lock for long.
        if !self.observe_read(
            Fingerprint::new(&execution.sql, Some(ReadContext::NoWrite)),
            &scan.target,
        ) || locks.is_requested(&LockTarget::Schema, LockMode::Write)
        {
            return Ok(Readiness::Ready);
        }
        let request = LockRequest::new(scan.target, LockMode::Exclusive, LockPurpose::Prediction);
        let result = self.lock_and_refresh(&request).await;
        if let (Err(_), Ok(transaction)) = (&result, self.get_transaction()) {
            // A suspended step must take the lock when it runs again.
            transaction.observed_reads.pop();
        }
        result.map(|()| Readiness::Restart)
    }

    async fn lock_and_refresh(&mut self, request: &LockRequest) -> Result<(), SqlError> {
        self.acquire_lock(request).await?;
        // The holder of the write lock may have checked its rows before this one was locked.
        if self.shared.write_lock.get_holder().is_some() {
            let timeout_ms = MIN_PREDICTED_LOCK_TIMEOUT.as_millis() as u32;
            let session_timeout_ms = std::mem::replace(&mut self.lock_timeout_ms, timeout_ms);
            drop(self.acquire_write_lock().await);
            self.lock_timeout_ms = session_timeout_ms;
            self.task.check_interrupt()?;
        }
        self.is_predicting = true;
        let result = self.try_refresh_snapshot().await;
        self.is_predicting = false;
        if !result? {
            // It can still commit as a reader, but no longer write.
            self.shared.release_all_locks(self.id);
        }
        Ok(())
    }

    /// Returns whether the transaction will probably write to `target`, and notes the read to learn
    /// whether it did.
    pub(super) fn observe_read(&mut self, statement: Fingerprint, target: &LockTarget) -> bool {
        if let Some(transaction) = &mut self.session.transaction
            && transaction.observed_reads.len() < MAX_OBSERVED_READ_COUNT
            && !(transaction.observed_reads.iter()).any(|read| read.target == *target)
        {
            transaction.observed_reads.push(ObservedRead {
                statement,
                target: target.clone(),
                is_followed_by_write: false,
            });
        }
        (self.shared.predictions.borrow()).predicts_write(statement, self.id)
    }

    /// A predicted lock whose row has been written no longer expires.
    pub(super) fn confirm_predictions(&mut self, writes: &WriteSet) {
        let transaction = self.session.transaction.iter_mut();
        for read in transaction.flat_map(|transaction| &mut transaction.observed_reads) {
            if !read.is_followed_by_write && writes.has_write_in(&read.target) {
                read.is_followed_by_write = true;
                (self.shared.get_locks()).confirm_prediction(self.id, &read.target);
                (self.shared.predictions.borrow_mut()).record_read(read.statement, true);
            }
        }
    }

    /// For a transaction that its client has ended.
    pub(super) fn record_observed_reads(&mut self) {
        let Some(transaction) = &mut self.session.transaction else {
            return;
        };
        let mut predictions = self.shared.predictions.borrow_mut();
        // The writes of an exclusive transaction are not recorded.
        let is_exclusive = transaction.phase == Phase::Exclusive;
        for read in transaction.observed_reads.drain(..) {
            if !read.is_followed_by_write {
                predictions.record_read(read.statement, is_exclusive);
            }
        }
        if transaction.phase == Phase::Reading
            && (transaction.has_expired_prediction
                || self.shared.get_locks().has_expired_prediction(self.id))
        {
            predictions.mark_reading_session(self.id);
        }
    }

    /// `logged` gave another result in a replay.
    pub(super) fn record_conflict(&self, logged: &LoggedStep) {
        if let (Step::Execute(execution), Some(transaction)) =
            (&logged.step, &self.session.transaction)
            && transaction.has_locks()
        {
            let mut predictions = self.shared.predictions.borrow_mut();
            if logged.is_query {
                predictions.record_read(
                    Fingerprint::new(&execution.sql, Some(ReadContext::NoWrite)),
                    true,
                );
            }
            if !logged.is_query || transaction.mode == ConcurrencyControl::Optimistic {
                predictions.penalize_statement(&execution.sql);
            }
        }
    }
}
