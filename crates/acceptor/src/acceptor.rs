//! The state that the acceptor's tasks share: every log, and the replies that wait for a sync.
//!
//! All tasks run on one thread. State machines run ahead of the disk, so this module enforces their
//! one rule: nothing derived from a log leaves the node before that log's entries are synced. Only the
//! confirmation of a term is exempt.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustc_hash::FxHashMap;
use tenure_consensus::log::{AcceptorLog, JournalEntry, LogMetadata};
use tenure_node::SyncTimer;
use tenure_protocol::messages::append::{AcceptorMessage, Round};
use tenure_protocol::{DatabaseId, Epoch, NodeId, Revision};
use tokio::sync::{Notify, watch};

use crate::delayed_trims::DelayedTrims;
use crate::disk_record::WriterAccess;
use crate::journal::Position;
use crate::services::ChangeSet;
use crate::store::{ReplayedLogs, Store, StoredLog};
use crate::sync_gate::{Reply, ReplySender, SyncGate};

pub struct Log {
    pub machine: AcceptorLog,
    pub stored: StoredLog,
    /// Set while the catalog lists the log and it does not count toward a majority.
    pub is_awaited: bool,
    /// The round of the log's last acknowledgement.
    last_round: Round,
}

pub struct State {
    pub store: Store,
    pub logs: FxHashMap<DatabaseId, Box<Log>>,
    /// The feeds to tell when a log changes. A log need not exist to have one.
    pub subscribers: FxHashMap<DatabaseId, Vec<Rc<ChangeSet>>>,
    pub awaited_count: usize,
}

pub struct Acceptor {
    pub id: NodeId,
    pub state: RefCell<State>,
    pub journal_changed: Notify,
    pub compaction_needed: Notify,
    pub recovery_finished: Notify,
    pub log_removed: Notify,
    pub delayed_trims: DelayedTrims,
    pub sync_gate: Arc<SyncGate>,
    pub sync_timer: SyncTimer,
    /// Whether a writer has asked to confirm its term since the last batch was taken.
    pub has_new_round: Cell<bool>,
    /// Set while a batch waits for disk space.
    pub is_write_blocked: Arc<AtomicBool>,
    /// Set until a directory that started empty has caught up.
    pub is_disk_new: Cell<bool>,
    pub disk_id: u64,
    /// Restricted while the disk may lack its [record](crate::disk_record).
    pub writer_access: watch::Sender<WriterAccess>,
    /// The highest epoch of the logs that are no longer in memory. A restart may replay them.
    pub forgotten_epoch: Cell<Option<Epoch>>,
    /// The newest registration of this process.
    pub node_incarnation: Cell<Revision>,
    /// For a log that is created now. The node has forgotten no term that was issued after it.
    incarnation: Cell<Revision>,
}

impl Log {
    fn new(incarnation: Revision, metadata: LogMetadata, stored: StoredLog) -> Box<Self> {
        Box::new(Self {
            machine: AcceptorLog::new(incarnation, metadata),
            stored,
            is_awaited: false,
            last_round: Round::default(),
        })
    }
}

impl Acceptor {
    pub fn new(
        id: NodeId,
        disk_id: u64,
        incarnation: Revision,
        store: Store,
        replayed: ReplayedLogs,
    ) -> Self {
        let logs = replayed
            .into_iter()
            .map(|(database, replayed)| (database, Log::new(incarnation, replayed.0, replayed.1)));
        let state = State {
            store,
            logs: logs.collect(),
            subscribers: FxHashMap::default(),
            awaited_count: 0,
        };
        Self {
            id,
            sync_gate: SyncGate::new(state.store.journal.get_synced_end()).into(),
            state: state.into(),
            journal_changed: Notify::new(),
            compaction_needed: Notify::new(),
            recovery_finished: Notify::new(),
            has_new_round: Cell::new(false),
            is_write_blocked: Arc::default(),
            is_disk_new: Cell::new(false),
            disk_id,
            writer_access: watch::Sender::new(WriterAccess::Denied),
            forgotten_epoch: Cell::new(None),
            node_incarnation: incarnation.into(),
            incarnation: incarnation.into(),
            sync_timer: SyncTimer::default(),
            log_removed: Notify::new(),
            delayed_trims: DelayedTrims::default(),
        }
    }

    /// Passes an input to a log, which is created if it is unknown, and journals the resulting
    /// entry. Returns the other result of `update`, and the entry that must be synced before that
    /// result leaves the node.
    pub fn update_log<T>(
        &self,
        database: DatabaseId,
        update: impl FnOnce(&mut AcceptorLog) -> (Option<JournalEntry>, T),
    ) -> (T, Position) {
        let state = &mut *self.state.borrow_mut();
        let log = state.logs.entry(database).or_insert_with(|| {
            Log::new(
                self.incarnation.get(),
                LogMetadata::default(),
                StoredLog::default(),
            )
        });
        let previous_commit_lsn = log.machine.get_commit_lsn();
        let (entry, result) = update(&mut log.machine);
        if let Some(entry) = entry {
            state.store.write_change(database, &mut log.stored, entry);
            self.journal_changed.notify_one();
        }
        if log.machine.get_commit_lsn() != previous_commit_lsn {
            for changes in state.subscribers.get(&database).into_iter().flatten() {
                changes.insert(database);
            }
        }
        if log.is_awaited && !log.machine.is_recovering() {
            self.stop_awaiting(log, &mut state.awaited_count);
        }
        (result, log.stored.get_newest_entry())
    }

    /// Returns the highest epoch of the logs that the journal may have.
    pub fn find_log_epoch(&self) -> Option<Epoch> {
        (self.state.borrow().logs.iter())
            .map(|(id, log)| id.get_term_epoch(log.machine.get_metadata().promised_term))
            .chain(self.forgotten_epoch.get())
            .max()
    }

    /// Makes every log recover, as if the process had started at `incarnation`.
    pub fn restart_logs(&self, incarnation: Revision) {
        self.incarnation.set(incarnation);
        for log in self.state.borrow_mut().logs.values_mut() {
            log.machine = AcceptorLog::new(incarnation, log.machine.get_metadata().clone());
        }
    }

    pub fn raise_incarnation(&self, revision: Revision) {
        self.incarnation.update(|current| current.max(revision));
    }

    pub fn stop_awaiting(&self, log: &mut Log, awaited_count: &mut usize) {
        *awaited_count -= usize::from(std::mem::take(&mut log.is_awaited));
        if *awaited_count == 0 {
            self.recovery_finished.notify_one();
        }
    }

    pub fn is_disk_full(&self) -> bool {
        self.is_write_blocked.load(Ordering::Relaxed)
            || self.state.borrow().store.journal.is_disk_full()
    }

    pub fn lacks_space(&self) -> bool {
        self.is_disk_full() || self.state.borrow().store.journal.lacks_space()
    }

    /// Sends `message` once `entry` is synced. A log's entries only advance, so its replies stay
    /// in order. If an acknowledgement has to wait, its new round is confirmed at once.
    pub fn send_reply(
        &self,
        entry: Position,
        sender: &ReplySender,
        message: (DatabaseId, AcceptorMessage),
    ) {
        let mut confirmation = None;
        if let (database, AcceptorMessage::Acknowledge(reply)) = message
            && let Some(log) = self.state.borrow_mut().logs.get_mut(&database)
            && std::mem::replace(&mut log.last_round, reply.round) != reply.round
        {
            self.has_new_round.set(true);
            confirmation = reply.to_confirmation().map(AcceptorMessage::Confirm);
        }
        let reply = Reply {
            entry,
            sender: sender.clone(),
            message,
        };
        self.sync_gate.send_reply(reply, confirmation);
    }

    /// Tells the journal how far it is synced, and returns that position.
    pub fn update_synced_end(&self) -> Position {
        let synced_end = self.sync_gate.get_synced_end();
        self.state
            .borrow_mut()
            .store
            .journal
            .mark_synced(synced_end);
        synced_end
    }

    pub async fn wait_until_synced(&self, entry: Position) {
        self.wait_for_journal(|state| entry < state.store.journal.get_synced_end())
            .await;
    }

    /// Waits until every entry appended so far is synced.
    pub async fn sync_journal(&self) {
        let end = self.state.borrow().store.journal.get_end();
        self.wait_for_journal(|state| end <= state.store.journal.get_synced_end())
            .await;
    }

    /// Waits until at most `max_size` bytes, and a bounded number of replies, wait for a sync.
    pub async fn wait_for_capacity(&self, max_size: usize) {
        const MAX_PENDING_REPLY_COUNT: usize = 1 << 16;
        self.wait_for_journal(|state| {
            state.store.journal.get_unsynced_size() <= max_size
                && self.sync_gate.count_held_replies() <= MAX_PENDING_REPLY_COUNT
        })
        .await;
    }

    async fn wait_for_journal(&self, is_ready: impl Fn(&State) -> bool) {
        loop {
            let journal_synced = self.sync_gate.journal_synced.notified();
            self.update_synced_end();
            if is_ready(&self.state.borrow()) {
                return;
            }
            journal_synced.await;
        }
    }
}
