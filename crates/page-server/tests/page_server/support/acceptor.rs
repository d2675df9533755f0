//! The log feed of an acceptor whose committed records the test supplies. It obeys every `Trim`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use tenure_protocol::messages::log_feed::{FeedMessage, FeedRequest, LogFeedService};
use tenure_protocol::{DatabaseId, Lsn, Peer};
use tenure_rpc::{Incoming, Listener, Sender};

const MAX_BATCH_SIZE: usize = 64;

pub struct ScriptedAcceptor {
    pub peer: Peer,
    state: Arc<Mutex<State>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Health {
    #[default]
    Up,
    /// Connections stay open, but no records are sent.
    Stalled,
    Down,
}

#[derive(Default)]
struct State {
    health: Health,
    logs: BTreeMap<DatabaseId, Log>,
    connections: Vec<Sender<(DatabaseId, FeedMessage)>>,
}

#[derive(Default)]
struct Log {
    trim_lsn: Lsn,
    end_lsn: Lsn,
    /// The records after `trim_lsn`.
    records: VecDeque<Bytes>,
    /// The last LSN sent, by connection index.
    subscriptions: BTreeMap<usize, Lsn>,
    subscription_times: Vec<Instant>,
}

impl State {
    fn send_records(&mut self, database: DatabaseId) {
        if self.health != Health::Up {
            return;
        }
        let log = self.logs.entry(database).or_default();
        log.subscriptions.retain(|&connection_index, sent_lsn| {
            let sender = &self.connections[connection_index];
            if *sent_lsn < log.trim_lsn {
                sender.send(&(database, FeedMessage::Trimmed(log.trim_lsn)));
                return false;
            }
            while *sent_lsn < log.end_lsn {
                let unsent = log.records.range((sent_lsn.0 - log.trim_lsn.0) as usize..);
                let records: Vec<_> = unsent.take(MAX_BATCH_SIZE).cloned().collect();
                let after_lsn = std::mem::replace(sent_lsn, Lsn(sent_lsn.0 + records.len() as u64));
                sender.send(&(database, FeedMessage::Records { after_lsn, records }));
            }
            true
        });
    }

    fn handle_request(
        &mut self,
        connection_index: usize,
        database: DatabaseId,
        request: FeedRequest,
    ) {
        let log = self.logs.entry(database).or_default();
        match request {
            FeedRequest::Subscribe { after_lsn, .. } => {
                log.subscriptions.insert(connection_index, after_lsn);
                log.subscription_times.push(Instant::now());
            }
            FeedRequest::Expedite => {}
            FeedRequest::Unsubscribe => _ = log.subscriptions.remove(&connection_index),
            FeedRequest::Trim(lsn) => {
                log.trim_lsn = log.trim_lsn.max(lsn);
                let retained_count = log.end_lsn.0.saturating_sub(log.trim_lsn.0) as usize;
                log.records.drain(..log.records.len() - retained_count);
            }
        }
        self.send_records(database);
    }
}

impl ScriptedAcceptor {
    pub async fn start(number: usize) -> Self {
        let id = tenure_protocol::NodeId::from(format!("acceptor-{number}").as_str());
        let secret = super::create_secret().with_caller((&id).into());
        let mut listener = Listener::bind("127.0.0.1:0", secret).await.unwrap();
        let address = listener.get_local_address().unwrap().to_string().into();
        let state = Arc::<Mutex<State>>::default();
        let task_state = Arc::clone(&state);
        tokio::spawn(async move {
            loop {
                tokio::spawn(serve_feed(listener.accept().await, Arc::clone(&task_state)));
            }
        });
        Self {
            peer: Peer { id, address },
            state,
        }
    }

    /// Starts an empty log after `lsn`, as a seal does.
    pub fn adopt_seal(&self, database: DatabaseId, lsn: Lsn) {
        let mut state = self.state.lock();
        let log = state.logs.entry(database).or_default();
        (log.trim_lsn, log.end_lsn) = (lsn, lsn);
    }

    pub fn commit_records(&self, database: DatabaseId, records: &[Bytes]) {
        let mut state = self.state.lock();
        let log = state.logs.entry(database).or_default();
        for record in records {
            log.end_lsn = log.end_lsn.next();
            if log.end_lsn > log.trim_lsn {
                log.records.push_back(record.clone());
            }
        }
        state.send_records(database);
    }

    /// Sends the answer to a subscription that has since been replaced.
    pub fn send_late_trimmed(&self, database: DatabaseId, lsn: Lsn) {
        for sender in &self.state.lock().connections {
            sender.send(&(database, FeedMessage::Trimmed(lsn)));
        }
    }

    pub fn set_health(&self, health: Health) {
        let mut state = self.state.lock();
        state.health = health;
        if health == Health::Down {
            state.connections.iter().for_each(Sender::close);
        }
        for database in Vec::from_iter(state.logs.keys().copied()) {
            state.send_records(database);
        }
    }

    pub fn get_trim_lsn(&self, database: DatabaseId) -> Lsn {
        self.state
            .lock()
            .logs
            .get(&database)
            .map_or(Lsn::ZERO, |log| log.trim_lsn)
    }

    pub fn count_subscriptions(&self) -> usize {
        self.state
            .lock()
            .logs
            .values()
            .map(|log| log.subscriptions.len())
            .sum()
    }

    pub fn list_subscription_times(&self, database: DatabaseId) -> Vec<Instant> {
        let mut state = self.state.lock();
        state
            .logs
            .entry(database)
            .or_default()
            .subscription_times
            .clone()
    }

    pub fn count_connections(&self) -> usize {
        self.state.lock().connections.len()
    }
}

async fn serve_feed(incoming: Incoming, state: Arc<Mutex<State>>) {
    let Ok((sender, mut receiver)) = incoming.accept_stream::<LogFeedService>().await else {
        return;
    };
    let connection_index = {
        let mut state = state.lock();
        if state.health == Health::Down {
            return;
        }
        state.connections.push(sender);
        state.connections.len() - 1
    };
    while let Ok((database, request)) = receiver.receive().await {
        state
            .lock()
            .handle_request(connection_index, database, request);
    }
    for log in state.lock().logs.values_mut() {
        log.subscriptions.remove(&connection_index);
    }
}
