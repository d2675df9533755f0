//! Takes a transaction to the head: for its commit, or earlier to become exclusive.
//!
//! A transaction that has written no row is serialized at its snapshot. Any other is serialized at its
//! commit, so all that it has read must be unchanged when it gets the write lock.

use tenure_protocol::{SqlError, SqlState};

use super::RunningRequest;
use super::replay::ReplayBase;
use super::waits::MAX_COMMIT_WAIT_COUNT;
use crate::coroutine;
use crate::foreign_keys::DeferredChecks;
use crate::locks::{LockMode, LockTarget};
use crate::pages::Staleness;
use crate::transaction::{Phase, Residence};

impl RunningRequest<'_> {
    /// Leaves any writes at the head, under the write lock.
    pub(super) async fn validate_for_commit(&mut self) -> Result<(), SqlError> {
        self.get_transaction()?.cursor_checks.clear();
        if !self.writes_privately() {
            return self.rebuild_workspace_if_needed().await;
        } else if !self.get_workspace()?.may_have_writes() {
            return Ok(());
        }
        self.rebuild_workspace_if_needed().await?;
        self.close_cursors()?;
        let (mut blocking_targets, mut wait_count) = (self.list_blocking_targets()?, 0);
        loop {
            let excludes_others = wait_count == MAX_COMMIT_WAIT_COUNT;
            match excludes_others {
                true => self.wait_for_exclusion().await?,
                false => self.wait_to_write(blocking_targets).await?,
            }
            let guard = self.wait_for_write_lock().await?;
            // Only on private pages can a replay tell whether its writes affect a query.
            if self.get_log().is_some_and(|log| log.has_expensive_query()) {
                self.refresh_snapshot().await?;
                self.close_cursors()?;
            }
            self.session.write_guard = Some(guard);
            let workspace = self.get_workspace()?;
            let mut previous_workspace = None;
            if workspace.residence == Residence::Unbuilt
                || workspace.has_unchecked_foreign_key
                || !self.try_advance_snapshot()?
            {
                let previous = self.replay_log(ReplayBase::Head).await?;
                previous_workspace = Some(previous.ok_or_else(|| self.abort_for_conflict())?);
            }
            // Others may have locked rows meanwhile, and the replay may have written other rows.
            blocking_targets = self.list_blocking_targets()?;
            if blocking_targets.is_empty() || excludes_others {
                return Ok(());
            }
            if let Some(workspace) = previous_workspace {
                self.session.replace_workspace(self.shared, workspace);
            }
            self.session.write_guard = None;
            wait_count += 1;
        }
    }

    /// Ends the transaction, unless it fails.
    pub(super) async fn commit_transaction(&mut self) -> Result<(), SqlError> {
        let mut private_snapshot = None;
        if let Some(transaction) = &mut self.session.transaction {
            transaction.workspace.cursors.clear();
            private_snapshot = transaction.workspace.snapshot.clone();
        }
        let result = match private_snapshot.filter(|it| it.get_private_page_count() > 0) {
            Some(snapshot) => coroutine::run(&self.task, || snapshot.commit()).await,
            None => match self.run_deferred_checks(DeferredChecks::check_all).await {
                Ok(()) => self.execute_if_attached("COMMIT").await,
                failure => failure,
            },
        };
        match result {
            Ok(()) => {
                self.commit_id_floors();
                self.end_transaction()
            }
            Err(_) => self.session.discard_workspace(self.shared),
        }
        result
    }

    /// Takes the write lock for the rest of the transaction, which may then have to be rebuilt.
    pub(super) async fn become_exclusive(&mut self) -> Result<(), SqlError> {
        if self.get_phase() == Some(Phase::ReadOnly) {
            let message = "cannot write in a read-only transaction";
            return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
        } else if self.get_log().is_none() {
            self.buffer_cursors().await?;
        }
        if !self.record_cursor_digests().await? {
            return Err(self.abort_for_conflict());
        }
        let acquire = async {
            self.wait_for_exclusion().await?;
            self.wait_for_write_lock().await
        };
        let result = acquire.await;
        let unneeded_mode = match result {
            Ok(_) => LockMode::Shared,
            Err(_) => LockMode::Write,
        };
        self.shared.release_schema_lock(self.id, unneeded_mode);
        self.session.write_guard = Some(result?);
        self.renumber_hidden_ids();
        let is_snapshot_in_use = self.session.is_snapshot_in_use();
        let transaction = self.get_transaction()?;
        transaction.phase = Phase::Exclusive;
        let workspace = &mut transaction.workspace;
        let has_private_pages = workspace.get_private_page_count() > 0;
        let can_continue = match workspace.snapshot.take().map(|it| it.check_reads()) {
            _ if has_private_pages => false,
            None | Some(Staleness::Current) => true,
            // SQLite reads the page count and the free list only when it starts a transaction.
            Some(Staleness::CountersChanged) => !is_snapshot_in_use,
            Some(Staleness::Conflict) => false,
        };
        match &self.session.connection {
            _ if !can_continue => self.session.discard_workspace(self.shared),
            Some(connection) => connection.view.allow_writes(),
            None => {}
        }
        self.publish_mobility();
        Ok(())
    }

    /// A cursor would keep the snapshot from moving to the head without a replay.
    fn close_cursors(&mut self) -> Result<(), SqlError> {
        if !std::mem::take(&mut self.get_workspace()?.cursors).is_empty() {
            self.session.release_connection(self.shared);
        }
        Ok(())
    }

    fn list_blocking_targets(&mut self) -> Result<Vec<LockTarget>, SqlError> {
        let (locks, id) = (self.shared.get_locks(), self.id);
        Ok((self.get_workspace()?.write_set).list_blocking_targets(locks, id))
    }
}
