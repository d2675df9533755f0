//! A session's connection to its shard: commands go to the router, deliveries come to a mailbox.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use smol_str::SmolStr;
use tenure_protocol::messages::controller::Credentials;
use tenure_protocol::messages::gateway_control::CancelKey;
use tenure_protocol::messages::session::LeaseHolder;
use tenure_protocol::statement::{Output, Request};
use tenure_protocol::{DatabaseId, SessionId, SqlError, SqlState};

use super::{Database, Shard};
use crate::drain::CountedSession;
use crate::limits::{ALLOWANCE_SIZE, Limits};
use crate::routing::{Delivery, Router};
use crate::wire::{Client, Interrupt, Outcome};

const SESSION_GAUGE: &str = "tenure_gateway_sessions";

fn generate_cancel_key(sequence: u64) -> CancelKey {
    let process_id = sequence & i32::MAX as u64;
    CancelKey((process_id << 32 | u64::from(rand::random::<u32>())).to_be_bytes())
}

/// The part of a session that its shard can reach.
pub(super) struct SessionEntry {
    pub client_address: SocketAddr,
    pub application_name: RefCell<SmolStr>,
    /// Bounded by the writer's window of partial results.
    mailbox: RefCell<VecDeque<Delivery>>,
    waker: Cell<Option<Waker>>,
    may_commit: Cell<bool>,
}

impl SessionEntry {
    pub fn deliver(&self, mut delivery: Delivery, limits: &Arc<Limits>) {
        let mut mailbox = self.mailbox.borrow_mut();
        if let Some(Delivery::Terminated(_)) = mailbox.back() {
            return;
        }
        if let Delivery::Partial(outputs) = &mut delivery
            && let Err(mut error) = charge_rows(outputs, limits)
        {
            if self.may_commit.get() {
                error.state = SqlState::TRANSACTION_RESOLUTION_UNKNOWN;
            }
            delivery = Delivery::Terminated(error);
        }
        mailbox.push_back(delivery);
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

/// The charge is doubled, because a client that does not read also has the previous partial result
/// in its output buffer.
fn charge_rows(outputs: &mut [Output], limits: &Arc<Limits>) -> Result<(), SqlError> {
    for output in outputs {
        if let Output::Rows(rows) = output
            && rows.len() > ALLOWANCE_SIZE
        {
            *rows = limits
                .charge_transfer(2 * rows.len())?
                .attach_to(rows.clone());
        }
    }
    Ok(())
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
    ) -> Option<Self> {
        let gateway = (*shard.incarnation.borrow())?;
        let handle = Self {
            shard: shard.clone(),
            database: credentials.database,
            id: SessionId { gateway, sequence },
            cancel_key: generate_cancel_key(sequence),
            _counted: counted,
            entry: Rc::new(SessionEntry {
                client_address,
                application_name: RefCell::default(),
                mailbox: RefCell::new(VecDeque::with_capacity(1)),
                waker: Cell::new(None),
                may_commit: Cell::new(false),
            }),
        };
        let holder = LeaseHolder {
            gateway,
            shard: shard.index.into(),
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
        shard.update_router(handle.database, |router, now| {
            if let Some(route) = credentials.route {
                router.handle_route(route, now);
            }
            router.open_session(handle.id, timeout, now);
        });
        Some(handle)
    }

    pub fn get_limits(&self) -> &Arc<Limits> {
        &self.shard.limits
    }

    pub fn get_cancel_key(&self) -> CancelKey {
        self.cancel_key
    }

    pub fn set_application_name(&self, name: &str) {
        self.entry.application_name.replace(name.into());
    }

    pub fn submit_request(&self, request: Request, has_prepared_statement: bool, may_commit: bool) {
        self.entry.may_commit.set(may_commit);
        self.shard.update_router(self.database, |router, now| {
            router.submit_request(self.id, request, has_prepared_statement, may_commit, now);
        });
    }

    pub fn continue_request(&self) {
        (self.shard).update_router(self.database, |router, _| router.continue_request(self.id));
    }

    pub fn update_prepared_pin(&self, has_prepared_statement: bool) {
        self.shard.update_router(self.database, |router, _| {
            router.update_prepared_pin(self.id, has_prepared_statement);
        });
    }

    /// Returns the next delivery, unless `client` disconnects first.
    pub async fn wait_for_delivery(&self, client: &mut Client) -> Outcome<Delivery> {
        poll_fn(|context| {
            if let Some(delivery) = self.entry.mailbox.borrow_mut().pop_front() {
                return Poll::Ready(Ok(delivery));
            }
            self.register_waker(context);
            client.poll_disconnect(context).map(Err)
        })
        .await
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
            if let Some(Delivery::Terminated(error)) = self.entry.mailbox.borrow().back() {
                return Poll::Ready(Err(Interrupt::Fatal(error.clone())));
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
        self.shard.update_router(self.database, |router, now| {
            router.close_session(self.id, now);
        });
        let mut state = self.shard.state.borrow_mut();
        state.sessions.remove(&self.id);
        state.cancel_keys.remove(&self.cancel_key);
        metrics::gauge!(SESSION_GAUGE).decrement(1);
    }
}
