//! The lock under which a session changes the head. Its holder waits for no other lock.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

use tenure_protocol::SessionId;

use super::Ticket;

#[derive(Default)]
pub struct WriteLock {
    holder: Cell<Option<SessionId>>,
    waiters: RefCell<BTreeMap<(Ticket, SessionId), Waker>>,
}

/// Holds the lock, or during [`WriteLock::acquire`] a position in its queue.
pub struct WriteGuard {
    lock: Rc<WriteLock>,
    session: SessionId,
    ticket: Ticket,
}

impl WriteLock {
    pub fn get_holder(&self) -> Option<SessionId> {
        self.holder.get()
    }

    pub fn list_waiters(&self) -> Vec<SessionId> {
        self.waiters
            .borrow()
            .keys()
            .map(|(_, session)| *session)
            .collect()
    }

    pub fn try_acquire(self: &Rc<Self>, session: SessionId) -> Option<WriteGuard> {
        self.holder.get().is_none().then(|| {
            self.holder.set(Some(session));
            self.create_guard(session, Ticket::default())
        })
    }

    /// Waiters get the lock in the order of their tickets.
    pub async fn acquire(self: &Rc<Self>, session: SessionId, ticket: Ticket) -> WriteGuard {
        let guard = self.create_guard(session, ticket);
        self.holder.update(|holder| holder.or(Some(session)));
        poll_fn(|context| {
            if self.holder.get() == Some(session) {
                return Poll::Ready(());
            }
            (self.waiters.borrow_mut()).insert((ticket, session), context.waker().clone());
            Poll::Pending
        })
        .await;
        guard
    }

    fn create_guard(self: &Rc<Self>, session: SessionId, ticket: Ticket) -> WriteGuard {
        WriteGuard {
            lock: self.clone(),
            session,
            ticket,
        }
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        let mut waiters = self.lock.waiters.borrow_mut();
        if self.lock.holder.get() != Some(self.session) {
            waiters.remove(&(self.ticket, self.session));
        } else if let Some(((_, session), waker)) = waiters.pop_first() {
            self.lock.holder.set(Some(session));
            waker.wake();
        } else {
            self.lock.holder.set(None);
        }
    }
}
