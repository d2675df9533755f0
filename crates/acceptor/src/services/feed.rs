//! Sends committed, synced records to a page server.
//!
//! An append only adds its database to the [`ChangeSet`] of each subscribed connection. The
//! connection then makes a *pass*: one batch for each changed database, all in one socket write.
//! A subscription is just a cursor, so a slow page server costs no memory: it is served from disk.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use tenure_protocol::messages::log_feed::{FeedMessage, FeedRequest, LogFeedService};
use tenure_protocol::{DatabaseId, Epoch, Lsn};
use tenure_rpc::{Incoming, Sender};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::ServiceError;
use crate::acceptor::Acceptor;
use crate::delayed_trims::queue_trim;
use crate::journal::{JournalError, Position};
use crate::store::RecordRead;

/// The least time between two passes for new commits. A page server is off the commit path, and
/// waking it costs more CPU than many records do. A new subscription or a backlog does not wait.
const PASS_INTERVAL: Duration = Duration::from_millis(20);
/// The same while reads wait for records, and for [`EXPEDITE_DURATION`] afterwards.
const EXPEDITED_PASS_INTERVAL: Duration = Duration::from_millis(4);
const EXPEDITE_DURATION: Duration = Duration::from_millis(100);
const MAX_UNSENT_SIZE: usize = 1 << 20;
const MAX_CONCURRENT_DISK_READS: usize = 4;
/// Appends get a turn after this many databases of a pass.
const DATABASES_PER_STEP: usize = 64;

/// The databases whose commit position has changed since a connection's last pass.
#[derive(Default)]
pub struct ChangeSet {
    databases: RefCell<FxHashSet<DatabaseId>>,
    became_non_empty: Notify,
}

impl ChangeSet {
    pub fn insert(&self, database: DatabaseId) {
        let mut databases = self.databases.borrow_mut();
        if databases.is_empty() {
            self.became_non_empty.notify_one();
        }
        databases.insert(database);
    }

    async fn wait_until_due(&self, pass_time: Option<Instant>) {
        while self.databases.borrow().is_empty() {
            self.became_non_empty.notified().await;
        }
        if let Some(time) = pass_time.filter(|time| *time > Instant::now()) {
            tokio::time::sleep_until(time).await;
        }
    }
}

struct Subscription {
    sent_lsn: Lsn,
    epoch: Epoch,
    /// Set while a disk read is queued or running. Passes skip the database meanwhile.
    is_reading: bool,
}

struct Feed<'a> {
    acceptor: &'a Acceptor,
    sender: Sender<(DatabaseId, FeedMessage)>,
    subscriptions: FxHashMap<DatabaseId, Subscription>,
    changes: Rc<ChangeSet>,
    /// `None` if the next pass may start at once.
    next_pass_time: Option<Instant>,
    expedited_until: Instant,
    queued_reads: VecDeque<(DatabaseId, Lsn, RecordRead)>,
    running_reads: JoinSet<(DatabaseId, Lsn, Result<Vec<Bytes>, JournalError>)>,
}

pub async fn serve_feed(
    acceptor: &Acceptor,
    incoming: Incoming,
) -> Result<Infallible, ServiceError> {
    let (sender, mut receiver) = incoming.accept_stream::<LogFeedService>().await?;
    let mut feed = Feed {
        acceptor,
        sender,
        subscriptions: FxHashMap::default(),
        changes: Rc::default(),
        next_pass_time: None,
        expedited_until: Instant::now(),
        queued_reads: VecDeque::new(),
        running_reads: JoinSet::new(),
    };
    loop {
        tokio::select! {
            received = receiver.receive() => {
                let mut received = Some(received?);
                while let Some((database, request)) = received {
                    feed.handle_request(database, request);
                    received = receiver.receive_buffered()?;
                }
            }
            Some(finished) = feed.running_reads.join_next() => {
                let (database, after_lsn, records) = finished?;
                feed.send_records(database, after_lsn, records?);
                feed.schedule_pass(database);
                feed.wait_for_capacity().await?;
            }
            () = feed.changes.wait_until_due(feed.next_pass_time) => feed.run_pass().await?,
        }
        feed.start_reads();
    }
}

impl Feed<'_> {
    fn handle_request(&mut self, database: DatabaseId, request: FeedRequest) {
        match request {
            FeedRequest::Subscribe { after_lsn, epoch } => {
                let subscription = Subscription {
                    sent_lsn: after_lsn,
                    epoch,
                    is_reading: false,
                };
                if self.subscriptions.insert(database, subscription).is_none() {
                    let mut state = self.acceptor.state.borrow_mut();
                    state
                        .subscribers
                        .entry(database)
                        .or_default()
                        .push(self.changes.clone());
                }
                self.schedule_pass(database);
            }
            FeedRequest::Unsubscribe => self.unsubscribe(database),
            FeedRequest::Expedite => {
                let now = Instant::now();
                if std::mem::replace(&mut self.expedited_until, now + EXPEDITE_DURATION) <= now {
                    self.next_pass_time = None;
                }
            }
            FeedRequest::Trim(lsn) => queue_trim(self.acceptor, database, lsn),
        }
    }

    fn schedule_pass(&mut self, database: DatabaseId) {
        self.changes.insert(database);
        self.next_pass_time = None;
    }

    fn unsubscribe(&mut self, database: DatabaseId) {
        self.subscriptions.remove(&database);
        let subscribers = &mut self.acceptor.state.borrow_mut().subscribers;
        if let Some(change_sets) = subscribers.get_mut(&database) {
            change_sets.retain(|changes| !Rc::ptr_eq(changes, &self.changes));
            if change_sets.is_empty() {
                subscribers.remove(&database);
            }
        }
    }

    async fn run_pass(&mut self) -> Result<(), ServiceError> {
        let now = Instant::now();
        self.next_pass_time = Some(match now < self.expedited_until {
            true => now + EXPEDITED_PASS_INTERVAL,
            false => now + PASS_INTERVAL,
        });
        let mut newest_entry = Position::default();
        let commits: Vec<(DatabaseId, Lsn)> = {
            let state = self.acceptor.state.borrow();
            let get_commit = |database| {
                let log = state.logs.get(&database)?;
                newest_entry = newest_entry.max(log.stored.get_newest_entry());
                Some((database, log.machine.get_commit_lsn()))
            };
            self.changes
                .databases
                .take()
                .into_iter()
                .filter_map(get_commit)
                .collect()
        };
        self.acceptor.wait_until_synced(newest_entry).await;
        for (index, (database, commit_lsn)) in commits.into_iter().enumerate() {
            if index % DATABASES_PER_STEP == DATABASES_PER_STEP - 1 {
                tokio::task::yield_now().await;
            }
            self.send_batch(database, commit_lsn)?;
            self.wait_for_capacity().await?;
        }
        Ok(())
    }

    /// A page server that reads nothing must not keep segments pinned through queued reads.
    async fn wait_for_capacity(&self) -> Result<(), ServiceError> {
        const STALL_TIMEOUT: Duration = Duration::from_secs(30);
        while let queued_size = self.sender.get_queued_size()
            && queued_size > MAX_UNSENT_SIZE
        {
            let capacity = self.sender.wait_for_capacity(MAX_UNSENT_SIZE);
            if tokio::time::timeout(STALL_TIMEOUT, capacity).await.is_ok() {
                break;
            } else if self.sender.get_queued_size() >= queued_size {
                return Err(tenure_rpc::RpcError::Timeout.into());
            }
        }
        Ok(())
    }

    /// Sends the subscription's next records up to the synced `commit_lsn`, or queues their read.
    fn send_batch(&mut self, database: DatabaseId, commit_lsn: Lsn) -> Result<(), JournalError> {
        let subscription = self.subscriptions.get_mut(&database);
        let Some(subscription) = subscription.filter(|subscription| !subscription.is_reading)
        else {
            return Ok(());
        };
        let after_lsn = subscription.sent_lsn;
        let state = self.acceptor.state.borrow();
        let Some(log) = state.logs.get(&database) else {
            return Ok(());
        };
        let metadata = log.machine.get_metadata();
        if database.get_term_epoch(metadata.get_announced_term()) < subscription.epoch {
            return Ok(());
        }
        let trim_lsn = metadata.log.trim_lsn;
        // The log may have been removed during the wait for the sync.
        let through_lsn = commit_lsn.min(log.machine.get_commit_lsn());
        if after_lsn < trim_lsn {
            drop(state);
            self.sender
                .send(&(database, FeedMessage::Trimmed(trim_lsn)));
            self.unsubscribe(database);
        } else if after_lsn < through_lsn {
            let read = state
                .store
                .read_records(database, &log.stored, after_lsn, through_lsn)?;
            drop(state);
            if let RecordRead::Memory(records) = read {
                if after_lsn.0 + (records.len() as u64) < through_lsn.0 {
                    self.schedule_pass(database);
                }
                self.send_records(database, after_lsn, records);
            } else {
                subscription.is_reading = true;
                self.queued_reads.push_back((database, after_lsn, read));
            }
        }
        Ok(())
    }

    fn start_reads(&mut self) {
        while self.running_reads.len() < MAX_CONCURRENT_DISK_READS
            && let Some((database, after_lsn, read)) = self.queued_reads.pop_front()
        {
            let finish_read = async move { (database, after_lsn, read.finish().await) };
            self.running_reads.spawn_local(finish_read);
        }
    }

    /// Drops `records` if the subscription was replaced while they were being read.
    fn send_records(&mut self, database: DatabaseId, after_lsn: Lsn, records: Vec<Bytes>) {
        if let Some(subscription) = self.subscriptions.get_mut(&database)
            && subscription.sent_lsn == after_lsn
        {
            subscription.sent_lsn.0 += records.len() as u64;
            subscription.is_reading = false;
            let message = (database, FeedMessage::Records { after_lsn, records });
            if let (_, FeedMessage::Records { records, .. }) = &message {
                self.sender.send_sharing(&message, records);
            }
        }
    }
}

impl Drop for Feed<'_> {
    fn drop(&mut self) {
        for database in std::mem::take(&mut self.subscriptions).into_keys() {
            self.unsubscribe(database);
        }
    }
}
