//! Deletes a database in two steps.
//!
//! The first frees the name, removes the log, and has one page server write a tombstone. After the
//! *grace period*, the second releases the database's pins and has its objects deleted. Both steps
//! wait for page servers in [`Cleanup::DeleteLayers`].

use tenure_protocol::messages::gateway_control::Revocation;
use tenure_protocol::{ClusterVersion, WriterId};

use super::editor::{EditResult, Editor};
use super::{CatalogError, Cleanup, Database, Effect, Lifecycle, Outcome};

impl Database {
    pub fn is_in_grace_period(&self) -> bool {
        self.history.deleted_at_us.is_some()
    }

    pub fn needs_tombstone(&self) -> bool {
        let is_pending = |cleanup| matches!(cleanup, &Cleanup::DeleteLayers { .. });
        self.is_in_grace_period() && self.cleanups.iter().any(is_pending)
    }
}

impl Editor<'_> {
    pub(super) fn mark_deleted(&mut self, stalled_writer: Option<WriterId>) -> EditResult {
        if self.database.is_in_replacement() {
            return Err(CatalogError::ReplacementInProgress);
        }
        if let Some(writer) = stalled_writer {
            self.abandon_stalled_writer(writer)?;
        }
        if self.version >= ClusterVersion(5) {
            let lsn = self.database.get_last_sealed_lsn();
            (self.database).update_lineage(|lineage| lineage.deleted_lsn = Some(lsn));
            self.revoke_sessions(Revocation::Deletion);
        }
        self.begin_grace_period()
    }

    pub(super) fn begin_grace_period(&mut self) -> EditResult {
        let borrowed_objects = self.database.history.borrowed_objects.clone();
        self.delete_database()?;
        self.database.history.borrowed_objects = borrowed_objects;
        self.database.history.deleted_at_us = Some(self.time_us);
        Ok(())
    }

    /// Gives up the records after the last seal.
    fn abandon_stalled_writer(&mut self, writer: WriterId) -> EditResult {
        let assignment = self.get_assignment_mut()?.clone();
        let is_serving = assignment.serving_term.is_some() && assignment.stop.is_none();
        if is_serving || assignment.candidate.is_some() || assignment.writer.location.id != writer {
            return Err(CatalogError::Stale);
        }
        self.remove_instance(assignment.writer, false);
        let lsn = self.database.get_last_sealed_lsn();
        self.database.lifecycle = Lifecycle::Stopped { lsn };
        self.release_storage();
        Ok(())
    }

    pub(super) fn end_grace_period(&mut self) -> Outcome {
        if self.database.needs_tombstone() {
            return Err(CatalogError::Stale);
        }
        self.database.history.deleted_at_us = None;
        self.database.history.borrowed_objects.clear();
        (self.database).schedule_layer_deletion(self.nodes, self.revision);
        Ok(Effect::Done)
    }

    pub(super) fn delete_database(&mut self) -> EditResult {
        self.database.get_seal().ok_or(CatalogError::Stale)?;
        let database = &mut self.database;
        database.lifecycle = Lifecycle::Deleted;
        database.newest_term = database.newest_term.next();
        database
            .cleanups
            .retain(|cleanup| !matches!(cleanup, Cleanup::AdoptSeal { .. }));
        let term = database.newest_term;
        let acceptors: Vec<_> = database.iter_acceptors().cloned().collect();
        (database.acceptors, database.next_acceptors) = (Vec::new(), None);
        database.history.borrowed_objects.clear();
        database.page_servers.clear();
        let logs = acceptors.into_iter();
        (database.cleanups).extend(logs.map(|acceptor| Cleanup::RemoveLog { acceptor, term }));
        database.schedule_layer_deletion(self.nodes, self.revision);
        Ok(())
    }
}
