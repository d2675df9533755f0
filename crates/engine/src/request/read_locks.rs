//! The locks on what a statement reads, once its transaction has written or has asked for a lock.

use std::rc::Rc;

use rustc_hash::FxHashSet;
use tenure_protocol::statement::Execution;
use tenure_protocol::{ClusterVersion, SqlError, SqlState};
use tenure_sql::{LockingClause, WaitPolicy};

use super::RunningRequest;
use super::admission::{Admission, Readiness};
use super::replay::is_transient;
use crate::connection::{Plan, ScanTarget};
use crate::locks::{
    Fingerprint, LockMode, LockPurpose, LockRequest, LockTarget, RangeRows, ReadContext, RowKey,
    TableKey,
};
use crate::task::SkipFilter;
use crate::trace::{SkipDigests, TraceOptions};

/// A locking clause or a write with more rows locks their key range instead.
const MAX_LOCKED_ROW_COUNT: usize = 10_000;
/// The range of a locking clause with more rows includes every row that its filters do not rule out.
const MAX_RANGE_ROW_COUNT: usize = 250_000;
/// The same for the ranges of all sessions together. Each row takes 8 bytes.
const MAX_DATABASE_RANGE_ROW_COUNT: usize = 1_000_000;
/// Large writes add no row locks beyond this. Each takes about 500 bytes, and 1 µs of a freeze.
const MAX_DATABASE_LOCK_COUNT: usize = 50_000;
/// A query that reads more of its transaction's writes locks only their key range.
const MAX_REREAD_ROW_COUNT: usize = 64;
/// Adds [`crate::trace::Inputs::has_unlocked_rows`].
const UNLOCKED_ROWS_VERSION: ClusterVersion = ClusterVersion(4);

/// The result of a locking clause's query.
struct ClauseRows {
    rows: Vec<RowKey>,
    /// How many random bytes the query drew.
    random_size: usize,
    /// Present if `SKIP LOCKED` selects `rows` again only from among all of these.
    available_rows: Option<Vec<RowKey>>,
    /// The statement selects `rows` if it has the same.
    skip_digests: SkipDigests,
}

impl RunningRequest<'_> {
    pub(super) async fn lock_reads(
        &mut self,
        plan: &Plan,
        execution: &Execution,
        admission: &mut Admission,
    ) -> Result<Readiness, SqlError> {
        let consume_penalty =
            || (self.shared.predictions.borrow_mut()).consume_penalty(&execution.sql);
        let is_penalized = *admission.is_penalized.get_or_insert_with(consume_penalty);
        if !plan.is_read_only && !plan.reads_other_rows() {
            return Ok(Readiness::Ready);
        }
        let clauses = &plan.translation.row_access.locking_clauses;
        self.get_transaction()?.has_locking_clause |= !clauses.is_empty();
        if !clauses.is_empty()
            && Box::pin(self.lock_clause_rows(plan, execution, admission)).await?
                == Readiness::Restart
        {
            return Ok(Readiness::Restart);
        }
        let locks_key_ranges = self.get_transaction()?.locks_key_ranges();
        let context = match self.get_workspace()?.write_set.has_changed_row() {
            true => ReadContext::ChangedRow,
            false => ReadContext::OnlyInserts,
        };
        let mut requests = Vec::new();
        admission.read_targets.clear();
        for scan in plan.list_scan_targets(execution, &self.task) {
            if scan.is_written {
                continue;
            }
            admission.read_targets.push(scan.target.clone());
            let mut matching_clauses = (clauses.iter().enumerate())
                .filter(|(_, clause)| !scan.is_in_trigger && locks_table_of(plan, clause, &scan))
                .peekable();
            match matching_clauses.peek() {
                Some(_) => {
                    for clause in matching_clauses {
                        requests.extend(self.choose_clause_lock(clause, &scan, admission)?);
                    }
                }
                None if plan.translation.needs_write_lock
                    && clauses
                        .iter()
                        .all(|it| it.tables.is_empty() && it.wait_policy == WaitPolicy::Wait) =>
                {
                    let purpose = LockPurpose::LockingClause;
                    requests.push(LockRequest::new(scan.target, LockMode::Exclusive, purpose))
                }
                None => {
                    let statement = (locks_key_ranges || is_penalized)
                        .then(|| Fingerprint::new(&execution.sql, Some(context)));
                    self.choose_read_locks(scan, statement, &mut requests)?
                }
            }
        }
        admission.large_clause_rows.clear();
        // The holder of a clause's range may be waiting for the rows in it.
        let must_wait = |request: &LockRequest| {
            request.purpose == LockPurpose::LockingClause
                && !matches!(request.target, LockTarget::Row(_))
                && self.shared.get_locks().must_queue(self.id, request)
        };
        if !admission.clause_locks.is_empty() && requests.iter().any(must_wait) {
            self.release_clause_locks(admission);
        }
        self.acquire_step_locks(requests, admission).await
    }

    /// Returns how many rows the next write may lock one by one.
    pub(super) fn compute_row_lock_budget(&self) -> usize {
        let locks = self.shared.get_locks();
        (MAX_LOCKED_ROW_COUNT.saturating_sub(locks.count_locks_of(self.id)))
            .min(MAX_DATABASE_LOCK_COUNT.saturating_sub(locks.count_locks()))
            .max(MAX_REREAD_ROW_COUNT)
    }

    /// Without `statement`, it locks only the rows that the transaction has written.
    fn choose_read_locks(
        &mut self,
        scan: ScanTarget,
        statement: Option<Fingerprint>,
        requests: &mut Vec<LockRequest>,
    ) -> Result<(), SqlError> {
        let (target, write_set) = (scan.target, &self.get_workspace()?.write_set);
        // Two transactions that shared this lock would each wait for the other at their commits.
        if write_set.has_write_in(&target) {
            let rows = write_set.list_changed_rows(&target, MAX_REREAD_ROW_COUNT);
            let targets = rows.into_iter().flatten().map(LockTarget::Row);
            requests.extend(
                targets
                    .chain(statement.map(|_| target))
                    .map(LockRequest::for_own_write),
            );
        } else if let Some(statement) = statement {
            // A deadlock may have made it settle for sharing the lock.
            let is_shared =
                (self.shared.get_locks()).holds_lock(self.id, &target, LockMode::Shared);
            let mode = match self.observe_read(statement, &target) && !is_shared {
                true => LockMode::Exclusive,
                false => LockMode::Shared,
            };
            requests.push(LockRequest::new(target, mode, LockPurpose::Read));
        }
        Ok(())
    }

    /// Returns the lock that keeps other rows from entering the clause's result.
    fn choose_clause_lock(
        &self,
        (index, clause): (usize, &LockingClause),
        scan: &ScanTarget,
        admission: &Admission,
    ) -> Result<Option<LockRequest>, SqlError> {
        let (locks, mode) = (self.shared.get_locks(), get_clause_mode(clause));
        let is_needed = match clause.wait_policy {
            WaitPolicy::Wait => true,
            WaitPolicy::SkipLocked => admission.clause_inputs.locked_rows.is_none(),
            WaitPolicy::NoWait if locks.make_available(self.id, &scan.target, mode) => true,
            WaitPolicy::NoWait if scan.is_unique => return Err(create_unavailable_error(clause)),
            WaitPolicy::NoWait => false,
        };
        let mut request = LockRequest::new(scan.target.clone(), mode, LockPurpose::LockingClause);
        if let Some(rows) = admission.large_clause_rows.get(&index)
            && !matches!(scan.target, LockTarget::Row(_))
            && locks.count_range_rowids() + rows.len() <= MAX_DATABASE_RANGE_ROW_COUNT
        {
            let rows = rows
                .iter()
                .filter(|row| Some(row.table) == scan.target.get_table());
            request.rows = RangeRows::from(Some(rows.map(|row| row.rowid).collect()));
        }
        Ok(is_needed
            .then(|| request.with_unlisted_rows(admission.clause_random_sizes[index].is_none())))
    }

    /// Returns whether another session has any lock on a table of `clause`.
    fn has_locked_table(&self, clause: &LockingClause) -> bool {
        let mut tables = (clause.tables.iter()).map(|name| TableKey::new(name.as_bytes()));
        tables.any(|table| {
            !(self.shared.get_locks())
                .list_blocking_targets(self.id, table)
                .is_empty()
        })
    }

    /// After a wait, `rows` can have a new one before those that the statement has locked. It must
    /// release those and lock them again, or it would deadlock with another execution of itself.
    fn restore_lock_order(&self, rows: &[RowKey], mode: LockMode, admission: &mut Admission) {
        let locks = self.shared.get_locks();
        let is_held = |row: &RowKey| locks.holds_lock(self.id, &LockTarget::Row(*row), mode);
        for row in rows.iter().copied().skip_while(is_held) {
            if !is_held(&row) {
                admission.clause_locks.insert(row, mode);
            } else if admission.clause_locks.get(&row) == Some(&mode) {
                locks.release_lock(self.id, &LockTarget::Row(row), mode);
            }
        }
    }

    /// A step that runs again after a freeze could not tell these locks from those of earlier steps.
    pub(super) fn release_clause_locks(&self, admission: &Admission) {
        for (row, mode) in &admission.clause_locks {
            (self.shared.get_locks()).release_lock(self.id, &LockTarget::Row(*row), *mode);
        }
    }

    /// Returns `None` if the rows of the clause at `index` cannot be listed. `inserted_rows` is present
    /// if the statement has `SKIP LOCKED`.
    async fn select_clause_rows(
        &mut self,
        statement: (&Plan, &Execution),
        index: usize,
        inserted_rows: Option<&Rc<FxHashSet<RowKey>>>,
        admission: &mut Admission,
    ) -> Result<Option<ClauseRows>, SqlError> {
        if admission.has_unpredictable_rows {
            return Ok(None);
        }
        let clause = &statement.0.translation.row_access.locking_clauses[index];
        let max_row_count = match clause.wait_policy {
            WaitPolicy::Wait => MAX_RANGE_ROW_COUNT,
            _ => MAX_LOCKED_ROW_COUNT,
        };
        let locker = (self.id, get_clause_mode(clause));
        let create_filter = |locked_rows| {
            Some(Rc::new(SkipFilter {
                inserted_rows: inserted_rows?.clone(),
                locked_rows,
                has_unchosen_rows: false.into(),
                available_rows: Some(Vec::new()).into(),
            }))
        };
        let can_list_available_rows = !admission.selects_only_locked_rows
            && self.shared.store.storage.get_cluster_version() >= UNLOCKED_ROWS_VERSION;
        let (connection, task) = self.get_connection();
        let mut run_query = async |filter| {
            task.skipping_locker.set(Some(locker));
            task.skip_filter.replace(filter);
            (task.trace).start(admission.clause_inputs.clone(), TraceOptions::default());
            let result =
                (connection.query_clause_rows(task, statement, index, max_row_count)).await;
            let footprint = task.trace.finish();
            admission.clause_inputs.random_seed = footprint.inputs.random_seed;
            task.skipping_locker.set(None);
            task.skip_filter.take();
            result.map(|rows| (rows, footprint.random_size, footprint.skip_digests))
        };
        let filter = create_filter(None);
        let (Some(rows), random_size, mut skip_digests) = run_query(filter.clone()).await? else {
            return Ok(None);
        };
        let mut available_rows = None;
        // The statement skips every other row, which can shift the random values of a condition.
        if can_list_available_rows
            && random_size > 0
            && clause.wait_policy == WaitPolicy::SkipLocked
        {
            let sort_rows = |mut rows: Vec<RowKey>| {
                rows.sort_unstable();
                rows
            };
            let expected = Some(sort_rows(rows.clone()));
            let (repeated_rows, _, repeated_digests) =
                run_query(create_filter(expected.clone())).await?;
            if repeated_rows.map(sort_rows) == expected {
                skip_digests = repeated_digests;
            } else {
                available_rows = filter.and_then(|filter| filter.available_rows.take());
            }
        }
        Ok(Some(ClauseRows {
            rows,
            random_size,
            available_rows,
            skip_digests,
        }))
    }

    /// All clauses share `filter`. Fails if that makes an exclusive one select a row that it should skip.
    async fn check_exclusive_clauses(
        &mut self,
        statement: (&Plan, &Execution),
        filter: Rc<SkipFilter>,
        admission: &Admission,
    ) -> Result<(), SqlError> {
        let (locks, id) = (self.shared.get_locks(), self.id);
        let is_unavailable = |row: RowKey| {
            !filter.inserted_rows.contains(&row)
                && !locks.make_available(id, &LockTarget::Row(row), LockMode::Exclusive)
        };
        let clauses = statement
            .0
            .translation
            .row_access
            .locking_clauses
            .iter()
            .enumerate();
        for (index, clause) in
            clauses.filter(|(_, it)| it.is_exclusive && it.wait_policy == WaitPolicy::SkipLocked)
        {
            let (connection, task) = self.get_connection();
            task.skip_filter.replace(Some(filter.clone()));
            (task.trace).start(admission.clause_inputs.clone(), TraceOptions::default());
            let result =
                (connection.query_clause_rows(task, statement, index, MAX_LOCKED_ROW_COUNT)).await;
            task.trace.finish();
            task.skip_filter.take();
            if result?.into_iter().flatten().any(is_unavailable) {
                return Err(create_unavailable_error(clause).with_hint(
                    "Use FOR SHARE and FOR UPDATE SKIP LOCKED on one table in separate statements.",
                ));
            }
        }
        Ok(())
    }

    /// Locks the rows that the statement's locking clauses select.
    async fn lock_clause_rows(
        &mut self,
        plan: &Plan,
        execution: &Execution,
        admission: &mut Admission,
    ) -> Result<Readiness, SqlError> {
        let (locks, id) = (self.shared.get_locks(), self.id);
        let clauses = &plan.translation.row_access.locking_clauses;
        let mut locked_rows = Some(Vec::<RowKey>::new());
        admission.has_locks = true;
        if let Some(inputs) = self.get_transaction()?.find_declared_rows(execution) {
            admission.clause_inputs = inputs;
            if admission.clause_inputs.locked_rows.is_some() {
                return Ok(Readiness::Ready);
            }
        }
        let workspace = self.get_workspace()?;
        workspace.start_step();
        let skips_rows = (clauses.iter()).any(|it| it.wait_policy == WaitPolicy::SkipLocked);
        let inserted_rows = skips_rows.then(|| workspace.write_set.get_inserted_rows());
        let is_inserted = |row: &RowKey| inserted_rows.as_ref().is_some_and(|it| it.contains(row));
        admission.clause_random_sizes = vec![None; clauses.len()];
        admission.large_clause_rows.clear();
        admission.required_digests.clear();
        admission.needs_same_random_values = false;
        self.task.replace_step_time_us(None);
        for (index, clause) in clauses.iter().enumerate() {
            let mode = get_clause_mode(clause);
            let selection = self.select_clause_rows(
                (plan, execution),
                index,
                inserted_rows.as_ref(),
                admission,
            );
            let ClauseRows {
                mut rows,
                random_size,
                available_rows,
                skip_digests,
            } = match selection.await {
                Ok(Some(selected)) if selected.rows.len() > MAX_LOCKED_ROW_COUNT => {
                    if selected.random_size == 0 {
                        admission.large_clause_rows.insert(index, selected.rows);
                    }
                    locked_rows = None;
                    continue;
                }
                Ok(Some(selected)) => selected,
                Err(error) if is_transient(&error) => return Err(error),
                Ok(None)
                    if clause.wait_policy != WaitPolicy::Wait && self.has_locked_table(clause) =>
                {
                    return Err(create_unavailable_error(clause).with_hint(format!(
                        "Select at most {MAX_LOCKED_ROW_COUNT} rows with NOWAIT or SKIP LOCKED, \
                         and use random values only in the query that has the clause."
                    )));
                }
                // The statement itself reports any other error.
                Ok(None) | Err(_) => {
                    locked_rows = None;
                    continue;
                }
            };
            if self.get_workspace()?.is_step_outdated()
                && self.get_snapshot_version().lsn < admission.required_lsn
            {
                return self.refresh_snapshot().await.map(|()| Readiness::Restart);
            }
            // Another session's lock on the rowid of a new row is for a row of its own.
            rows.retain(|row| {
                !is_inserted(row) || locks.make_available(id, &LockTarget::Row(*row), mode)
            });
            let targets = rows.iter().copied().map(LockTarget::Row);
            if clause.wait_policy != WaitPolicy::Wait
                && !(targets.clone()).all(|target| locks.make_available(id, &target, mode))
            {
                return match clause.wait_policy {
                    WaitPolicy::NoWait => Err(create_unavailable_error(clause)),
                    // Another session locked one of the rows while the query was suspended.
                    _ => Ok(Readiness::Restart),
                };
            }
            self.restore_lock_order(&rows, mode, admission);
            let requests = targets.map(|it| LockRequest::new(it, mode, LockPurpose::LockingClause));
            if self
                .acquire_step_locks(requests.collect(), admission)
                .await?
                == Readiness::Restart
            {
                return Ok(Readiness::Restart);
            }
            admission.clause_random_sizes[index] = Some(random_size);
            if random_size > 0
                && (clause.has_random_condition
                    || clause.has_exempt_condition && plan.has_repeated_locked_table())
            {
                admission.required_digests.push(skip_digests);
            }
            admission.needs_same_random_values |= available_rows.is_some();
            let mut rows = available_rows.unwrap_or(rows);
            rows.retain(|row| !is_inserted(row));
            locked_rows.iter_mut().for_each(|all| all.extend(&rows));
        }
        if let (Some(rows), Some(inserted_rows)) = (&locked_rows, &inserted_rows)
            && clauses.iter().any(|it| !it.is_exclusive)
            && plan.has_repeated_locked_table()
        {
            let mut rows = rows.clone();
            rows.sort_unstable();
            let filter = SkipFilter {
                inserted_rows: inserted_rows.clone(),
                locked_rows: Some(rows),
                has_unchosen_rows: admission.needs_same_random_values.into(),
                ..SkipFilter::default()
            };
            self.check_exclusive_clauses((plan, execution), filter.into(), admission)
                .await?;
        }
        admission.clause_inputs.time_us = self.task.replace_step_time_us(None);
        admission.clause_inputs.locked_rows = locked_rows.filter(|_| skips_rows);
        admission.clause_inputs.has_unlocked_rows = admission.needs_same_random_values;
        admission.needs_same_random_values |= admission.clause_inputs.locked_rows.is_none();
        (admission.clause_inputs.locked_rows.iter_mut()).for_each(|rows| rows.sort_unstable());
        Ok(Readiness::Ready)
    }
}

fn locks_table_of(plan: &Plan, clause: &LockingClause, scan: &ScanTarget) -> bool {
    let tables = (clause.tables.iter()).map(|name| TableKey::new(name.as_bytes()));
    let view_tables = (plan.table_use.nested_read_tables.iter()).filter(|_| clause.has_view);
    (tables.chain(view_tables.copied())).any(|table| Some(table) == scan.target.get_table())
}

fn get_clause_mode(clause: &LockingClause) -> LockMode {
    match clause.is_exclusive {
        true => LockMode::Exclusive,
        false => LockMode::Shared,
    }
}

fn create_unavailable_error(clause: &LockingClause) -> SqlError {
    let tables = clause.tables.join("\" or \"");
    let message = format!("could not obtain lock on row in relation \"{tables}\"");
    SqlError::new(SqlState::LOCK_NOT_AVAILABLE, message)
}
