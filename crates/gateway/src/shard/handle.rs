//! A session's connection to its shard: commands go to the router, deliveries come to a mailbox.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tenure_protocol::messages::controller::Credentials;
use tenure_protocol::messages::gateway_control::CancelKey;
use tenure_protocol::messages::session::{LeaseHolder, Pins, RequestId, TransactionVersion};
use tenure_protocol::notification::{NotificationBatch, NotificationRead};
use tenure_protocol::statement::{Output, Request, SessionState};
use tenure_protocol::version::FieldSince;
use tenure_protocol::{
    ClusterVersion, DatabaseId, LoginAccess, LoginGrant, ResourceLimits, Route, SessionId,
    SqlError, SqlState,
};
use tokio::task::AbortHandle;

use super::activity::Activity;
use super::statistics::truncate_text;
use super::{Database, Shard};
use crate::drain::{CountedSession, create_shutdown_error};
use crate::limits::{ALLOWANCE_SIZE, DatabaseLimits, MemoryCharge};
use crate::replacement::{self, ReplacementError};
use crate::routing::{Delivery, Router, create_unknown_outcome_error};
use crate::wire::backend::TransactionStatus;
use crate::wire::{Client, Interrupt, Outcome, abbreviate_error};

const SESSION_GAUGE: &str = "tenure_gateway_sessions";

fn generate_cancel_key(session: SessionId) -> CancelKey {
    let process_id = session.get_process_id() as u64;
    CancelKey((process_id << 32 | u64::from(rand::random::<u32>())).to_be_bytes())
}

/// The part of a session that its shard can reach.
pub(super) struct SessionEntry {
    pub client_address: SocketAddr,
    pub application_name: RefCell<SmolStr>,
    pub cancel_key: CancelKey,
    pub activity: RefCell<Activity>,
    pub login: Option<LoginGrant>,
    limits: Arc<DatabaseLimits>,
    /// Bounded by the writer's window of partial results.
    mailbox: RefCell<VecDeque<(Delivery, Option<MemoryCharge>)>>,
    /// Waits here while the session is in a transaction.
    notifications: RefCell<Option<Box<NotificationBatch>>>,
    waker: Cell<Option<Waker>>,
    may_commit: Cell<bool>,
    is_cancel_requested: Cell<bool>,
    pub cancel_sequence: Cell<u64>,
    is_export_requested: Cell<bool>,
    is_lease_retained: Cell<bool>,
}

impl SessionEntry {
    pub fn deliver(&self, mut delivery: Delivery) {
        self.activity.borrow_mut().record_delivery(&delivery);
        let mut mailbox = self.mailbox.borrow_mut();
        match charge_delivery(&mut delivery, &self.limits) {
            Ok(charge) => mailbox.push_back((delivery, charge)),
            Err(error) => {
                mailbox.push_back((Delivery::Terminated(error), None));
                // The session finds this in `SessionHandle::terminate`, once the outcome is final.
                if self.may_commit.get() {
                    mailbox.push_back((Delivery::Failed(create_unknown_outcome_error()), None));
                }
            }
        }
        self.wake_session();
    }

    pub fn deliver_notifications(&self, batch: NotificationBatch) {
        self.notifications.replace(Some(batch.into()));
        self.wake_session();
    }

    pub fn request_cancel(&self) {
        self.is_cancel_requested.set(true);
        self.wake_session();
    }

    pub fn request_export(&self) {
        self.is_export_requested.set(true);
        self.wake_session();
    }

    pub fn wake_session(&self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

/// Returns the charge for the time that `delivery` spends in the mailbox.
fn charge_delivery(
    delivery: &mut Delivery,
    limits: &Arc<DatabaseLimits>,
) -> Result<Option<MemoryCharge>, SqlError> {
    let outputs = match delivery {
        Delivery::Partial(outputs) => outputs,
        Delivery::Reply(reply) => {
            reply.error = reply.error.take().map(abbreviate_error);
            &mut reply.outputs
        }
        _ => return Ok(None),
    };
    let size = outputs.iter().map(Output::get_size).sum();
    (size > ALLOWANCE_SIZE)
        .then(|| limits.charge_transfer(size))
        .transpose()
}

/// What another process's shard needs to take over a [`SessionHandle`].
#[derive(Serialize, Deserialize)]
pub(crate) struct HandleImage {
    pub database: DatabaseId,
    id: SessionId,
    cancel_key: CancelKey,
    client_address: SocketAddr,
    pins: Pins,
    route: Option<Route>,
    #[serde(default)]
    is_lease_released: bool,
    #[serde(default)]
    login: Option<LoginGrant>,
    #[serde(default, with = "FieldSince::<7>")]
    request_id: RequestId,
}

/// Dropping it releases the session's lease.
pub(crate) struct SessionHandle {
    shard: Rc<Shard>,
    database: DatabaseId,
    id: SessionId,
    cancel_key: CancelKey,
    entry: Rc<SessionEntry>,
    _counted: CountedSession,
}

impl SessionHandle {
    /// Starts acquiring a lease, whose outcome is the first delivery. Returns `None` if the gateway
    /// has no incarnation.
    pub fn open(
        shard: &Rc<Shard>,
        credentials: Credentials,
        sequence: u64,
        client_address: SocketAddr,
        timeout: Duration,
        counted: CountedSession,
        limits: &Arc<DatabaseLimits>,
    ) -> Option<Self> {
        let gateway = (*shard.incarnation.borrow())?;
        let image = HandleImage {
            database: credentials.database,
            id: SessionId { gateway, sequence },
            cancel_key: generate_cancel_key(SessionId { gateway, sequence }),
            client_address,
            pins: Pins::default(),
            route: credentials.route,
            login: credentials.login,
            is_lease_released: false,
            request_id: RequestId::default(),
        };
        let handle = Self::register(shard, &image, counted, limits);
        shard.update_router(handle.database, |router, now| {
            if let Some(route) = image.route {
                router.handle_route(route, now);
            }
            router.open_session(handle.id, timeout, now);
        });
        Some(handle)
    }

    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.shard.node.get_secret().get_cluster_version()
    }

    /// See [`Router::limit_first_answer`].
    pub fn limit_first_answer(&self, remaining_login_time: Duration) {
        if self.get_cluster_version() >= ClusterVersion(7) {
            self.shard.update_router(self.database, |router, _| {
                router.limit_first_answer(self.id, remaining_login_time)
            });
        }
    }

    pub fn adopt(
        shard: &Rc<Shard>,
        image: HandleImage,
        state: &SessionState,
        counted: CountedSession,
        limits: &Arc<DatabaseLimits>,
    ) -> Result<Self, ReplacementError> {
        if *shard.incarnation.borrow() != Some(image.id.gateway) {
            return Err(ReplacementError::Refused(
                "the session's incarnation is revoked".into(),
            ));
        }
        let handle = Self::register(shard, &image, counted, limits);
        shard.update_router(handle.database, |router, now| {
            if image.is_lease_released {
                return router.adopt_released_session(
                    image.id,
                    image.request_id,
                    image.pins,
                    image.route,
                );
            }
            let transaction = TransactionVersion::from_state(state);
            router.adopt_session(image.id, image.request_id, image.pins, transaction);
            if let Some(route) = image.route {
                router.handle_route(route, now);
            }
        });
        Ok(handle)
    }

    /// Enters the session in the shard's tables, and gives its database a router.
    fn register(
        shard: &Rc<Shard>,
        image: &HandleImage,
        counted: CountedSession,
        limits: &Arc<DatabaseLimits>,
    ) -> Self {
        let handle = Self {
            shard: shard.clone(),
            database: image.database,
            id: image.id,
            cancel_key: image.cancel_key,
            _counted: counted,
            entry: Rc::new(SessionEntry {
                client_address: image.client_address,
                application_name: RefCell::default(),
                cancel_key: image.cancel_key,
                activity: Activity::new().into(),
                login: image.login,
                limits: limits.clone(),
                mailbox: RefCell::new(VecDeque::with_capacity(1)),
                notifications: RefCell::default(),
                waker: Cell::new(None),
                may_commit: Cell::new(false),
                is_cancel_requested: Cell::new(false),
                cancel_sequence: Cell::new(0),
                is_lease_retained: Cell::new(false),
                is_export_requested: Cell::new(shard.successor.borrow().is_some()),
            }),
        };
        let holder = LeaseHolder {
            gateway: image.id.gateway,
            shard: shard.number,
        };
        let mut state = shard.state.borrow_mut();
        state.sessions.insert(handle.id, handle.entry.clone());
        (state.cancel_keys).insert(handle.cancel_key, (handle.database, handle.id));
        (state.databases.entry(handle.database)).or_insert_with(|| Database {
            router: Router::new(holder),
            writers: Vec::new(),
            deadline: None,
        });
        drop(state);
        metrics::gauge!(SESSION_GAUGE).increment(1);
        handle
    }

    pub fn create_image(&self) -> HandleImage {
        let state = self.shard.state.borrow();
        let router = state.databases.get(&self.database).map(|it| &it.router);
        HandleImage {
            database: self.database,
            id: self.id,
            cancel_key: self.cancel_key,
            client_address: self.entry.client_address,
            pins: router.map(|it| it.get_pins(self.id)).unwrap_or_default(),
            route: router.and_then(Router::get_route).cloned(),
            login: self.entry.login,
            is_lease_released: self.is_lease_released(),
            request_id: router
                .map(|it| it.get_request_id(self.id))
                .unwrap_or_default(),
        }
    }

    pub fn is_lease_released(&self) -> bool {
        let state = self.shard.state.borrow();
        (state.databases.get(&self.database)).is_some_and(|it| it.router.is_lease_released(self.id))
    }

    pub fn has_transaction(&self) -> bool {
        let state = self.shard.state.borrow();
        (state.databases.get(&self.database)).is_some_and(|it| it.router.has_transaction(self.id))
    }

    pub fn set_lease_retained(&self, is_retained: bool) {
        if self.entry.is_lease_retained.replace(is_retained) == is_retained {
            return;
        }
        let has_new_deadline = (self
            .shard
            .state
            .borrow_mut()
            .databases
            .get_mut(&self.database))
        .is_some_and(|database| {
            database.router.set_lease_retained(self.id, is_retained);
            database.router.get_deadline() != database.deadline
        });
        if has_new_deadline {
            self.shard.update_router(self.database, |_, _| {});
        }
    }

    /// Returns whether the session should move to the successor now. A terminated one closes here.
    pub fn take_export_request(&self) -> bool {
        self.entry.is_export_requested.take() && self.entry.mailbox.borrow().is_empty()
    }

    pub async fn send_to_successor(
        &self,
        image: Bytes,
        socket: OwnedFd,
    ) -> Result<(), ReplacementError> {
        let successor = self.shard.successor.borrow().clone();
        let successor = successor.ok_or(ReplacementError::Closed)?;
        self.shard.transit_count.send_modify(|count| *count += 1);
        let response = successor.call(&replacement::Request::AdoptSession(image), vec![socket]);
        let result = response.await;
        self.shard.transit_count.send_modify(|count| *count -= 1);
        result.map(drop)
    }

    /// Keeps the shard's thread until `relay` has ended.
    pub fn spawn_relay(&self, relay: impl Future<Output = ()> + 'static) {
        self.shard.relays.borrow_mut().spawn_local(relay);
    }

    /// Fails if a session that is between transactions must close.
    pub fn check_not_closing(&self) -> Outcome {
        match self.shard.is_closing.get() {
            true => Err(Interrupt::Fatal(create_shutdown_error(&self.shard.node))),
            false => Ok(()),
        }
    }

    pub fn get_limits(&self) -> &Arc<DatabaseLimits> {
        &self.entry.limits
    }

    /// Precedes new messages of the client, which no earlier cancel request may affect.
    pub fn advance_cancel_sequence(&self) {
        self.entry.cancel_sequence.update(|sequence| sequence + 1);
    }

    pub fn get_resource_limits(&self) -> ResourceLimits {
        let state = self.shard.state.borrow();
        let database = state.databases.get(&self.database);
        database.map_or(ResourceLimits::DEFAULT, |it| {
            it.router.get_settings().limits
        })
    }

    pub fn can_release_lease(&self) -> bool {
        let state = self.shard.state.borrow();
        let database = state.databases.get(&self.database);
        database.is_some_and(|it| it.router.get_settings().idle_lease_timeout_ms > 0)
    }

    pub fn is_login_read_only(&self) -> bool {
        (self.entry.login).is_some_and(|login| login.access == LoginAccess::ReadOnly)
    }

    pub fn get_cancel_key(&self) -> CancelKey {
        self.cancel_key
    }

    pub fn set_user(&self, user: &str) {
        self.entry.activity.borrow_mut().user = user.into();
    }

    pub fn set_transaction_status(&self, status: TransactionStatus) {
        self.entry.activity.borrow_mut().set_status(status);
    }

    /// Shows `sql` as active before any request executes it.
    pub fn start_statement(&self, sql: &[u8]) {
        self.entry
            .activity
            .borrow_mut()
            .start_statements([truncate_text(sql)]);
    }

    pub fn record_copied_rows(&self, sql: &[u8], row_count: u64) {
        (self.shard.statistics.borrow_mut()).add_rows(self.database, sql, row_count);
    }

    pub fn set_application_name(&self, name: &str) {
        self.entry.application_name.replace(name.into());
    }

    /// Returns the database's limits, which the router applies to `request`.
    pub fn submit_request(
        &self,
        mut request: Request,
        has_prepared_statement: bool,
        may_commit: bool,
    ) -> ResourceLimits {
        let mut limits = ResourceLimits::DEFAULT;
        request.state.is_login_read_only = self.is_login_read_only();
        self.entry.may_commit.set(may_commit);
        (self.entry.activity.borrow_mut()).start_request(
            &mut self.shard.statistics.borrow_mut(),
            self.database,
            &request,
        );
        self.shard.update_router(self.database, |router, now| {
            limits = router.get_settings().limits;
            router.submit_request(self.id, request, has_prepared_statement, may_commit, now);
        });
        limits
    }

    pub fn continue_request(&self) {
        (self.shard).update_router(self.database, |router, now| {
            router.continue_request(self.id, now)
        });
    }

    pub fn read_notifications(&self, read: Option<NotificationRead>) {
        (self.shard).update_router(self.database, |router, _| {
            router.read_notifications(self.id, read)
        });
    }

    pub fn has_notifications(&self) -> bool {
        self.entry.notifications.borrow().is_some()
    }

    pub fn take_notifications(&self) -> Option<Box<NotificationBatch>> {
        self.entry.notifications.take()
    }

    pub fn abandon_transaction(&self) {
        (self.shard).update_router(self.database, |router, _| {
            router.abandon_transaction(self.id)
        });
    }

    /// Returns whether a cancel request has arrived since the last call.
    pub fn take_cancel_request(&self) -> bool {
        self.entry.is_cancel_requested.take()
    }

    pub fn enable_interrupts(&self) {
        (self.shard).update_router(self.database, |router, now| {
            router.enable_interrupts(self.id, now)
        });
    }

    pub fn cancel_request(&self) {
        (self.shard).update_router(self.database, |router, now| {
            router.cancel_request(self.id, now)
        });
    }

    pub fn update_prepared_pin(&self, has_prepared_statement: bool) {
        self.shard.update_router(self.database, |router, _| {
            router.update_prepared_pin(self.id, has_prepared_statement);
        });
    }

    /// Returns the next delivery, unless `client` disconnects first.
    pub async fn wait_for_delivery(&self, client: &mut Client) -> Outcome<Delivery> {
        let mut probe_timer = None;
        poll_fn(|context| match self.poll_delivery(context) {
            Poll::Ready(delivery) => Poll::Ready(Ok(delivery)),
            Poll::Pending => client.poll_disconnect(context, &mut probe_timer).map(Err),
        })
        .await
    }

    pub async fn receive_delivery(&self) -> Delivery {
        poll_fn(|context| self.poll_delivery(context)).await
    }

    /// Closes the session with `error` at `deadline`, unless the returned task is aborted first.
    pub fn schedule_termination(&self, deadline: Instant, error: SqlError) -> AbortHandle {
        let (shard, database, id) = (self.shard.clone(), self.database, self.id);
        let task = tokio::task::spawn_local(async move {
            tokio::time::sleep_until(deadline.into()).await;
            shard.update_router(database, |router, now| {
                router.request_termination(id, error, now)
            });
        });
        task.abort_handle()
    }

    /// Releases the lease once no request can commit any more, and discards the remaining deliveries.
    /// Returns whether one of them belonged to a request that may have committed.
    pub async fn terminate(&self, error: &SqlError) -> bool {
        let mut may_have_committed = false;
        poll_fn(|context| {
            let mut is_open = false;
            self.shard.update_router(self.database, |router, now| {
                router.request_termination(self.id, error.clone(), now);
                is_open = router.has_session(self.id);
            });
            while let Poll::Ready(delivery) = self.poll_delivery(context) {
                may_have_committed |= match delivery {
                    Delivery::Partial(_) | Delivery::Reply(_) => self.entry.may_commit.get(),
                    Delivery::Failed(error) => {
                        error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN
                    }
                    Delivery::Opened | Delivery::Terminated(_) => false,
                };
            }
            match is_open {
                true => Poll::Pending,
                false => Poll::Ready(may_have_committed),
            }
        })
        .await
    }

    fn poll_delivery(&self, context: &Context<'_>) -> Poll<Delivery> {
        if let Some((delivery, _)) = self.entry.mailbox.borrow_mut().pop_front() {
            return Poll::Ready(delivery);
        }
        self.register_waker(context);
        Poll::Pending
    }

    /// Runs an operation on the client's socket. If it has to wait, the session's termination ends
    /// it, so a client that is idle or has stopped reading can still be closed.
    pub async fn guard_io<T>(
        &self,
        mut poll_io: impl FnMut(&mut Context<'_>) -> Poll<Outcome<T>>,
    ) -> Outcome<T> {
        poll_fn(|context| {
            if let Poll::Ready(outcome) = poll_io(context) {
                return Poll::Ready(outcome);
            }
            for (delivery, _) in self.entry.mailbox.borrow().iter() {
                if let Delivery::Terminated(error) = delivery {
                    return Poll::Ready(Err(Interrupt::Fatal(error.clone())));
                }
            }
            self.register_waker(context);
            Poll::Pending
        })
        .await
    }

    fn register_waker(&self, context: &Context<'_>) {
        let waker = self.entry.waker.take();
        let waker = waker.filter(|waker| waker.will_wake(context.waker()));
        (self.entry.waker).set(Some(waker.unwrap_or_else(|| context.waker().clone())));
    }
}

impl Drop for SessionHandle {
    fn drop(&mut self) {
        self.entry.activity.borrow_mut().finish_session();
        self.shard.update_router(self.database, |router, now| {
            router.close_session(self.id, now);
        });
        let mut state = self.shard.state.borrow_mut();
        state.sessions.remove(&self.id);
        state.cancel_keys.remove(&self.cancel_key);
        metrics::gauge!(SESSION_GAUGE).decrement(1);
    }
}
