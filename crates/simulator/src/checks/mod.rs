//! The safety checks, which see every node at once, and the [`liveness`] checks after healing.
//! Those that one client can make are in its session.

mod catalog;
pub mod liveness;
mod snapshots;
mod zones;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tenure_checker::{History, Value, check_history};
use tenure_gateway::routing::Delivery;
use tenure_protocol::{
    DatabaseId, Lsn, Role, SessionId, SessionStatePolicy, SqlState, Term, WriterId,
};

use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::nodes::compute::Compute;
use crate::runtime::{check, get_local_time, get_time};
use crate::statement::remove_record_requests;

#[derive(Default)]
pub struct Oracle {
    pub snapshots: snapshots::Snapshots,
    pub zones: zones::Zones,
    histories: RefCell<BTreeMap<DatabaseId, History>>,
    value_count: Cell<Value>,
    executed_values: RefCell<BTreeSet<Value>>,
    /// Each record that some writer or acceptor has held to be committed.
    committed_logs: RefCell<BTreeMap<DatabaseId, BTreeMap<Lsn, Bytes>>>,
    /// The sessions whose client has been told that it is connected.
    sessions: RefCell<BTreeMap<SessionId, ConnectedSession>>,
    /// Since when each session has had neither a transaction nor a request, in its client's view.
    idle_times: RefCell<BTreeMap<SessionId, Duration>>,
    /// The handoff terms that their candidate won.
    won_terms: RefCell<BTreeSet<(WriterId, Term)>>,
    /// The handoff terms that the catalog withdrew from a candidate that was not lost.
    withdrawn_terms: RefCell<BTreeSet<(WriterId, Term)>>,
}

struct ConnectedSession {
    database: DatabaseId,
    /// False from a release until the gateway sends a writer the next request.
    has_lease: bool,
    /// When the last request ended without leaving a transaction, on the gateway's clock.
    idle_since: Option<Duration>,
    has_temp_object: bool,
    /// The writer that has acknowledged state which pins the session.
    pinned_writer: Option<WriterId>,
    /// That state is in the gateway, so it pins later writers too.
    is_pin_inherited: bool,
}

impl Oracle {
    pub fn create_value(&self) -> Value {
        self.value_count.update(|count| count + 1);
        self.value_count.get()
    }

    pub fn update_history<T>(&self, id: DatabaseId, update: impl FnOnce(&mut History) -> T) -> T {
        update(self.histories.borrow_mut().entry(id).or_default())
    }

    /// P1, P2 and P5, as clients see them.
    pub fn check_histories(&self) {
        for (database, history) in self.histories.borrow().iter() {
            let verdict = check_history(history);
            check!(
                verdict.is_valid(),
                "history: database {database} is {verdict}"
            );
        }
    }

    /// P5: each value belongs to one request.
    pub fn check_single_execution(&self, value: Value) {
        check!(
            self.executed_values.borrow_mut().insert(value),
            "single execution: the request that appends {value} ran twice"
        );
    }

    /// P1 and P2: every node that holds an LSN to be committed has the same record there.
    pub fn check_committed_records(&self, database: DatabaseId, after_lsn: Lsn, records: &[Bytes]) {
        let mut logs = self.committed_logs.borrow_mut();
        let log = logs.entry(database).or_default();
        for (lsn, record) in (after_lsn.0 + 1..).map(Lsn).zip(records) {
            let record = &remove_record_requests(record);
            let first = log.entry(lsn).or_insert_with(|| {
                check_durability(database, lsn, record);
                record.clone()
            });
            check!(
                first == record,
                "agreement: database {database} committed {first:?} and {record:?} at LSN {lsn}"
            );
        }
    }

    pub fn get_commit_lsn(&self, database: DatabaseId) -> Lsn {
        let logs = self.committed_logs.borrow();
        let last = logs.get(&database).and_then(BTreeMap::last_key_value);
        last.map_or(Lsn::ZERO, |(lsn, _)| *lsn)
    }

    /// P1 and P2: a reply comes from a committed state, and from none older than `min_lsn`. That is the
    /// commit position before its request, or before its transaction if that has only read.
    pub fn check_observed_lsn(&self, database: DatabaseId, min_lsn: Lsn, lsn: Lsn) {
        let expected = min_lsn..=self.get_commit_lsn(database);
        check!(
            expected.contains(&lsn),
            "output gate: a client saw database {database} at LSN {lsn}, outside {expected:?}"
        );
    }

    /// P1: an acceptor releases only records that are in the object store.
    pub fn check_trim(&self, database: DatabaseId, trim_lsn: Lsn) {
        let cluster = get_cluster();
        let record_count = (cluster.object_store.borrow().get(&database)).map_or(0, Vec::len);
        check!(
            trim_lsn.0 <= record_count as u64,
            "trim: database {database} is trimmed to LSN {trim_lsn}, uploaded to {record_count}"
        );
    }

    pub fn record_delivery(&self, database: DatabaseId, session: SessionId, delivery: &Delivery) {
        match delivery {
            Delivery::Opened => {
                let entry = ConnectedSession {
                    database,
                    has_lease: true,
                    idle_since: Some(get_local_time()),
                    has_temp_object: false,
                    pinned_writer: None,
                    is_pin_inherited: false,
                };
                self.sessions.borrow_mut().insert(session, entry);
            }
            Delivery::Terminated(error) => {
                check!(
                    error.state != SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT
                        || !self.idle_times.borrow().contains_key(&session),
                    "stale copy: session {session} timed out in a transaction that it had ended"
                );
                self.remove_session(session)
            }
            // The request may have changed the temp objects, which the next one then finds lost.
            Delivery::Failed(_) => {
                self.set_pin(session, None, false);
                self.update_session(session, |it| {
                    (it.idle_since, it.has_temp_object) = (Some(get_local_time()), false);
                });
            }
            Delivery::Reply(reply) => self.update_session(session, |it| {
                it.idle_since = reply.state.transaction.is_none().then(get_local_time);
                it.has_temp_object = reply.state.temp_objects.is_some();
            }),
            Delivery::Partial(_) => {}
        }
    }

    fn update_session(&self, id: SessionId, update: impl FnOnce(&mut ConnectedSession)) {
        self.sessions.borrow_mut().get_mut(&id).map(update);
    }

    pub fn record_sent_request(&self, id: SessionId) {
        self.update_session(id, |it| (it.has_lease, it.idle_since) = (true, None));
    }

    pub fn record_lease_release(&self, id: SessionId) {
        if let Some(session) = self.sessions.borrow_mut().get_mut(&id)
            && std::mem::take(&mut session.has_lease)
        {
            record_event(Event::IdleLeaseReleased);
            let settings = get_cluster().scenario.settings;
            let timeout = Duration::from_millis(settings.idle_lease_timeout.timeout_ms.into());
            check!(
                !timeout.is_zero()
                    && (session.idle_since).is_some_and(|time| time + timeout <= get_local_time())
                    && !session.has_temp_object
                    && (session.pinned_writer.take().is_none()
                        || settings.session_state == SessionStatePolicy::Migrate),
                "lease: session {id} released a lease that it must keep"
            );
        }
    }

    pub fn set_pin(&self, session: SessionId, writer: Option<WriterId>, is_inherited: bool) {
        if let Some(session) = self.sessions.borrow_mut().get_mut(&session) {
            (session.pinned_writer, session.is_pin_inherited) = (writer, is_inherited);
        }
    }

    pub fn set_idle(&self, session: SessionId, is_idle: bool) {
        let mut idle_times = self.idle_times.borrow_mut();
        match is_idle {
            true => idle_times.insert(session, get_time()),
            false => idle_times.remove(&session),
        };
    }

    /// `writer` has run a request that `session` submitted at `submitted_at`, so it has heard of
    /// every transaction that had ended on the same gateway by then.
    pub fn check_ended_transactions(
        &self,
        writer: WriterId,
        session: SessionId,
        submitted_at: Duration,
    ) {
        let nodes = get_cluster().list_nodes(Role::Compute).into_iter();
        let computes = nodes.filter_map(|node| node.get_server::<Compute>());
        for id in computes.flat_map(|compute| compute.list_idle_transactions(writer)) {
            let idle_since = self.idle_times.borrow().get(&id).copied();
            check!(
                id.gateway != session.gateway || idle_since.is_none_or(|time| time >= submitted_at),
                "stale copy: writer {writer} keeps a transaction that session {id} has ended"
            );
        }
    }

    pub fn remove_session(&self, session: SessionId) {
        self.set_idle(session, true);
        self.sessions.borrow_mut().remove(&session);
    }
}

/// P1: a record commits only once a majority has synced it. A disk may have been damaged since.
fn check_durability(database: DatabaseId, lsn: Lsn, record: &Bytes) {
    let cluster = get_cluster();
    let (disks, damaged) = (
        cluster.disks.borrow(),
        cluster.faults.damaged_acceptors.borrow(),
    );
    let intact_copies = disks.iter().filter(|(node, disk)| {
        !damaged.contains(node)
            && (disk.logs.get(&database)).is_some_and(|log| log.has_record(lsn, record))
    });
    // The damaged disks are in one zone, which has one member of the log.
    let holders = Vec::from_iter(
        intact_copies
            .map(|(node, _)| node)
            .chain(damaged.first())
            .copied(),
    );
    check!(
        holders.len() >= 2,
        "durability: database {database} committed LSN {lsn} without two synced copies"
    );
    cluster.oracle.zones.check_copies(database, lsn, holders);
}
