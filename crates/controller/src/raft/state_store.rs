//! Applies committed entries to the in-memory state that [`Replica`](super::Replica) reads.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EntryPayload, OptionalSend, StoredMembership};
use tenure_protocol::Revision;
use tokio::sync::watch;

use super::snapshot::{SnapshotBuilder, SnapshotFile};
use super::types::{Entry, LocalOutcome, LogId, Snapshot, SnapshotData, SnapshotMeta, Types};
use super::{Payload, StateMachine};

/// A command that waits for the lock or holds it for longer than this is logged.
const MAX_EXPECTED_UPDATE_TIME: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct AppliedState<S> {
    state: RwLock<(Revision, S)>,
    revision: watch::Sender<Revision>,
    last_slow_revision: AtomicU64,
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

    /// See [`StateMachine::is_slow`].
    pub fn get_last_slow_revision(&self) -> Revision {
        Revision(self.last_slow_revision.load(Ordering::Relaxed))
    }

    fn replace_state(&self, revision: Revision, state: S) {
        // The previous state is dropped after the lock is released.
        drop(self.update(revision, |previous| std::mem::replace(previous, state)));
    }

    fn update<T>(&self, revision: Revision, updater: impl FnOnce(&mut S) -> T) -> T {
        let started_at = Instant::now();
        let result = {
            let mut guard = self
                .state
                .write()
                .expect("applying a command does not panic");
            guard.0 = revision;
            updater(&mut guard.1)
        };
        let duration = started_at.elapsed();
        if duration > MAX_EXPECTED_UPDATE_TIME {
            tracing::info!(%revision, ?duration, "the catalog was blocked");
        }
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
            tenure_node::wait_at_failpoint("before-slow-command").await;
            let applied = self.applied.clone();
            let apply_to_clone = move || {
                let (_, mut state) = applied.read(S::clone);
                let outcome = state.apply(revision, command);
                applied.replace_state(revision, state);
                applied
                    .last_slow_revision
                    .store(revision.0, Ordering::Relaxed);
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
    type SnapshotData = SnapshotData;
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

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        data: SnapshotData,
    ) -> io::Result<()> {
        let (applied, file) = (self.applied.clone(), self.snapshot_file.clone());
        let (revision, snapshot_meta) = (get_revision(meta.last_log_id), meta.clone());
        let install = move || -> io::Result<()> {
            let state = S::decode(&data.into_bytes())?;
            file.save_if_newer(snapshot_meta, state.clone())?;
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
