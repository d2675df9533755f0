//! Under `READ COMMITTED`, gives each statement of a volatile routine a new snapshot.
//!
//! A connection reads one version of the pages. So it moves to the head together with the statements that are waiting
//! for the routine, which is possible while none of their trees has changed. Otherwise the snapshot is *pinned*, and
//! the routine runs as if it had finished before those commits. Only one that sleeps or polls can observe that, and
//! its statement then restarts.

use std::collections::HashMap;
use std::rc::Rc;

use tenure_pages::Snapshot;
use tenure_protocol::{Lsn, SqlError};
use tenure_sql::Value;
use tenure_sql::routines::create_unsupported_error;
use tenure_sql::schema::Row;
use tenure_transaction::{KeyRange, ReadSet, TreeId};

use super::admission::MAX_REFRESH_COUNT;
use super::{NestedRunner, Prerequisite, Result};
use crate::connection::Plan;
use crate::statement::sequences::enable_sequences;
use crate::transaction::Restart;

/// A routine polls if it runs one statement this often with the same parameters and no write.
const MIN_POLL_COUNT: usize = 10_000;
/// A routine sleeps if this many of its statements read the clock while none uses a table.
const MIN_CLOCK_READ_COUNT: usize = 100;

#[derive(Default)]
pub(super) struct SnapshotState {
    /// Present once the attempt has left its first snapshot.
    newest: Option<Rc<Snapshot>>,
    /// The snapshot is pinned in the routines of this call depth and deeper.
    pinned_depth: Option<usize>,
    /// Present from the first statement of a volatile routine at `pinned_depth`, until the next call at that depth.
    repetitions: Option<HashMap<*const Plan, Repetition>>,
    clock_read_count: usize,
}

#[derive(Default)]
struct Repetition {
    parameters: Row,
    total_change_count: u64,
    run_count: usize,
}

fn uses_table(plan: &Plan) -> bool {
    plan.effects.reads_main_database || plan.effects.writes_rows
}

impl NestedRunner<'_> {
    /// Returns the snapshot that replaces the transaction's.
    pub fn take_newest_snapshot(&mut self) -> Option<Rc<Snapshot>> {
        self.snapshots.newest.take()
    }

    fn get_call_depth(&self) -> usize {
        self.callers.len() + self.trigger_depth
    }

    /// Precedes each call of a function or a trigger.
    pub(super) fn reset_poll_detection(&mut self) {
        if self.snapshots.pinned_depth > Some(self.get_call_depth()) {
            self.snapshots.repetitions = None;
        }
        if self.statement.plan.as_deref().is_none_or(uses_table) {
            self.snapshots.clock_read_count = 0;
        }
    }

    fn detect_clock_loop(&mut self, plan: &Plan) {
        let count = &mut self.snapshots.clock_read_count;
        if uses_table(plan) {
            *count = 0;
        } else if plan.effects.reads_clock {
            *count += 1;
            self.context.task.environment.nested.borrow_mut().has_slept |=
                *count >= MIN_CLOCK_READ_COUNT;
        }
    }

    /// `trees` is `None` if they are unknown.
    fn have_trees_changed(&self, trees: Option<Vec<TreeId>>, since: Lsn) -> bool {
        trees.is_none_or(|trees| {
            let mut reads = ReadSet::default();
            (trees.into_iter()).for_each(|tree| reads.add_range(tree, KeyRange::all()));
            (self.context.get_locks().commits.borrow()).has_changed(&reads, since)
        })
    }

    /// Precedes each statement of a routine.
    pub(super) fn choose_snapshot(&mut self, plan: &Plan, parameters: &[Value<'_>]) -> Result<()> {
        if self.read_only_depth > 0 {
            self.check_outer_snapshot(plan)?;
        } else if !self.try_advance_snapshot()? {
            self.snapshots.repetitions.get_or_insert_default();
            let required_lsn = self.context.task.environment.nested.borrow().required_lsn;
            if self.prerequisite.is_none()
                && uses_table(plan)
                && required_lsn > self.connection.view.get_lsn()
            {
                self.repeat_at_newer_snapshot();
            }
        }
        self.detect_clock_loop(plan);
        self.check_polling(plan, parameters)
    }

    /// Returns false if a new statement should see a commit that the pinned snapshot lacks.
    pub(super) fn try_advance_snapshot(&mut self) -> Result<bool> {
        if !self.connection.handle.is_read_committed() {
            return Ok(true);
        }
        let (store, task) = (&self.context.shared.store, &self.context.task);
        let (handle, view) = (&self.connection.handle, &self.connection.view);
        let (head, depth) = (store.get_head(), self.get_call_depth());
        // No other transaction commits beside one that writes pages.
        if head.content_lsn <= view.get_lsn() || handle.find_buffer_length().is_none() {
            return Ok(true);
        } else if self.snapshots.pinned_depth.is_some_and(|it| it <= depth) {
            return Ok(false);
        }
        let is_pinned = head.schema_lsn != view.get_schema_lsn()
            || self.permission.is_none()
            || self.prerequisite.is_some()
            || task.failure.has_error()
            || self.with_depth > 0
            || task.environment.nested.borrow().keeps_snapshot
            || self.have_trees_changed(handle.list_running_trees(), view.get_lsn())
            || !handle.try_set_snapshot_lsn(head.lsn);
        self.snapshots.pinned_depth = is_pinned.then_some(depth);
        self.snapshots.repetitions = None;
        if is_pinned {
            return Ok(false);
        }
        view.replace_snapshot(self.snapshots.newest.insert(Snapshot::open(store, head)));
        enable_sequences(task, self.context.session, head.lsn);
        // The reply must now wait for the whole log.
        task.progress.count_access();
        if handle.try_reload_pages() {
            return Ok(true);
        }
        Err(match task.failure.take_error() {
            Some(error) if task.has_deferred_miss() => error,
            Some(error) => self.stop_for(Prerequisite::Failure(error)),
            None => self.restart_with_one_snapshot(),
        })
    }

    fn restart_with_one_snapshot(&mut self) -> SqlError {
        let record = &self.context.task.environment.nested;
        record.borrow_mut().keeps_snapshot = true;
        self.stop_for(Prerequisite::Restart(Restart::Stale))
    }

    /// A statement of a routine that is not volatile must see the snapshot of its caller.
    fn check_outer_snapshot(&mut self, plan: &Plan) -> Result<()> {
        let Some(permission) = self.permission.filter(|_| self.snapshots.newest.is_some()) else {
            return Ok(());
        };
        let lsn = self.statement.lsn.unwrap_or(permission.snapshot_lsn);
        if lsn == self.connection.view.get_lsn() || !self.have_trees_changed(plan.list_trees(), lsn)
        {
            return Ok(());
        }
        Err(self.restart_with_one_snapshot())
    }

    /// Ends the attempt if the routine is waiting for a commit that its pinned snapshot lacks.
    fn check_polling(&mut self, plan: &Plan, parameters: &[Value<'_>]) -> Result<()> {
        let (Some(repetitions), true) = (
            &mut self.snapshots.repetitions,
            plan.effects.reads_main_database,
        ) else {
            return Ok(());
        };
        let total_change_count = self.connection.handle.get_total_change_count();
        let repetition = repetitions.entry(plan).or_default();
        if repetition.parameters != parameters
            || repetition.total_change_count != total_change_count
        {
            *repetition = Repetition {
                parameters: Row::from_iter(parameters.iter().map(|it| it.clone().into_owned())),
                total_change_count,
                run_count: 0,
            };
        }
        repetition.run_count += 1;
        let mut record = self.context.task.environment.nested.borrow_mut();
        let is_waiting = record.has_slept || repetition.run_count >= MIN_POLL_COUNT;
        let (view, head) = (&self.connection.view, self.context.shared.store.get_head());
        if !is_waiting
            || view.get_schema_lsn() == head.schema_lsn
                && !self.have_trees_changed(plan.list_trees(), view.get_lsn())
        {
            return Ok(());
        }
        if self.permission.is_none() {
            let feature =
                "waiting for another transaction's commit in a function that a view calls";
            return Err(create_unsupported_error(
                feature,
                "Call the function directly.",
            ));
        }
        record.refresh_count += 1;
        Err(self.stop_for(match record.refresh_count < MAX_REFRESH_COUNT {
            true => Prerequisite::Restart(Restart::Stale),
            false => Prerequisite::Failure(create_unsupported_error(
                "waiting for another transaction's commit in a routine whose calling statement uses a table that keeps changing",
                "Call the routine from a statement without a table.",
            )),
        }))
    }
}
