//! Applies committed entries to the in-memory state that [`Replica`](super::Replica) reads.

use std::io;
use std::sync::{Arc, RwLock};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EntryPayload, OptionalSend, StoredMembership};
use tenure_protocol::Revision;
use tokio::sync::watch;

use super::snapshot::{SnapshotBuilder, SnapshotFile};
use super::types::{Entry, LocalOutcome, LogId, Snapshot, SnapshotMeta, Types};
use super::{Payload, StateMachine};

#[derive(Default)]
pub struct AppliedState<S> {
    state: RwLock<(Revision, S)>,
    revision: watch::Sender<Revision>,
}

impl<S> AppliedState<S> {
    pub fn read<T>(&self, reader: impl FnOnce(&S) -> T) -> (Revision, T) {
        let guard = self
            .state
            .read()
            .expect("applying a command does not panic");
        (guard.0, reader(&guard.1))
    }

    pub fn watch_revision(&self) -> watch::Receiver<Revision> {
        self.revision.subscribe()
    }

    fn replace_state(&self, revision: Revision, state: S) {
        // The previous state is dropped after the lock is released.
        drop(self.update(revision, |previous| std::mem::replace(previous, state)));
    }

    fn update<T>(&self, revision: Revision, updater: impl FnOnce(&mut S) -> T) -> T {
        let result = {
            let mut guard = self
                .state
                .write()
                .expect("applying a command does not panic");
            guard.0 = revision;
            updater(&mut guard.1)
        };
        self.revision.send_replace(revision);
        result
    }
}

pub struct StateStore<S> {
    applied: Arc<AppliedState<S>>,
    meta: SnapshotMeta,
    snapshot_file: Arc<SnapshotFile>,
}

impl<S: StateMachine> StateStore<S> {
    /// Starts from the default state; `openraft` installs the stored snapshot when it starts.
    pub fn new(applied: Arc<AppliedState<S>>, snapshot_file: SnapshotFile) -> Self {
        let snapshot_file = Arc::new(snapshot_file);
        Self {
            applied,
            meta: SnapshotMeta::default(),
            snapshot_file,
        }
    }

    async fn apply_entry(&mut self, entry: Entry) -> io::Result<Option<S::Outcome>> {
        let revision = get_revision(Some(entry.log_id));
        let mut command = None;
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Normal(encoded) => {
                command = Some(Payload::decode(&encoded.0)?);
            }
            EntryPayload::Membership(membership) => {
                self.meta.last_membership = StoredMembership::new(Some(entry.log_id), membership);
            }
        }
        self.meta.last_log_id = Some(entry.log_id);
        if let Some(command) = command.take_if(|command| S::is_slow(command)) {
            let applied = self.applied.clone();
            let apply_to_clone = move || {
                let (_, mut state) = applied.read(S::clone);
                let outcome = state.apply(revision, command);
                applied.replace_state(revision, state);
                Some(outcome)
            };
            return Ok(tokio::task::spawn_blocking(apply_to_clone).await?);
        }
        Ok(self.applied.update(revision, |state| {
            command.map(|command| state.apply(revision, command))
        }))
    }
}

/// Index 0 holds the membership, so no command has revision zero.
pub fn get_revision(log_id: Option<LogId>) -> Revision {
    log_id.map_or(Revision::ZERO, |log_id| Revision(log_id.index))
}

impl<S: StateMachine> RaftStateMachine<Types> for StateStore<S> {
    type SnapshotData = Bytes;
    type SnapshotBuilder = SnapshotBuilder<S>;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<Entries>(&mut self, mut entries: Entries) -> io::Result<()>
    where
        Entries: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + OptionalSend,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let outcome = self.apply_entry(entry).await?;
            if let Some(responder) = responder {
                responder.send(LocalOutcome {
                    value: outcome.map(|outcome| Box::new(outcome) as _),
                });
            }
            // A long replay must not keep heartbeats off this thread.
            tokio::task::consume_budget().await;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder<S> {
        SnapshotBuilder {
            file: self.snapshot_file.clone(),
            state: self.applied.read(S::clone).1,
            meta: self.meta.clone(),
        }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, encoded: Bytes) -> io::Result<()> {
        let snapshot = Snapshot {
            meta: meta.clone(),
            snapshot: encoded,
        };
        let (applied, file) = (self.applied.clone(), self.snapshot_file.clone());
        let install = move || -> io::Result<()> {
            let state = S::decode(&snapshot.snapshot)?;
            file.save_if_newer(&snapshot)?;
            let revision = get_revision(snapshot.meta.last_log_id);
            applied.replace_state(revision, state);
            Ok(())
        };
        tokio::task::spawn_blocking(install).await??;
        self.meta = meta.clone();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.snapshot_file.get_current())
    }
}
