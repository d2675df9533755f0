//! The lock under which a session changes the head. Nobody waits for it while its holder
//! waits for a client or another lock, since that holder also has the database exclusively.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

use tenure_protocol::SessionId;

#[derive(Default)]
pub struct WriteLock {
    holder: Cell<Option<SessionId>>,
    /// The holder, once it has started to commit a buffer.
    committer: Cell<Option<SessionId>>,
    can_be_bypassed: Cell<bool>,
    waiters: RefCell<VecDeque<(SessionId, Waker)>>,
}

/// Holds the lock, or during [`WriteLock::acquire`] a position in its queue.
pub struct WriteGuard {
    lock: Rc<WriteLock>,
    session: SessionId,
}

impl WriteLock {
    pub fn get_holder(&self) -> Option<SessionId> {
        self.holder.get()
    }

    /// Returns whether the holder writes private pages, beside which the marks of sequences can be logged.
    pub fn can_be_bypassed(&self) -> bool {
        self.can_be_bypassed.get()
    }

    pub(super) fn start_commit(&self, session: SessionId) {
        self.committer
            .update(|it| it.or(self.holder.get().filter(|holder| *holder == session)));
    }

    pub(super) fn get_committer(&self) -> Option<SessionId> {
        self.committer.get()
    }

    pub fn try_acquire(self: &Rc<Self>, session: SessionId) -> Option<WriteGuard> {
        self.holder.get().is_none().then(|| {
            self.holder.set(Some(session));
            self.create_guard(session)
        })
    }

    /// Waiters get the lock in order of arrival.
    pub async fn acquire(self: &Rc<Self>, session: SessionId) -> WriteGuard {
        let guard = self.create_guard(session);
        self.holder.update(|holder| holder.or(Some(session)));
        poll_fn(|context| {
            if self.holder.get() == Some(session) {
                return Poll::Ready(());
            }
            let (mut waiters, waker) = (self.waiters.borrow_mut(), context.waker().clone());
            match waiters.iter_mut().rfind(|(waiter, _)| *waiter == session) {
                Some(waiter) => waiter.1 = waker,
                None => waiters.push_back((session, waker)),
            }
            Poll::Pending
        })
        .await;
        guard
    }

    fn create_guard(self: &Rc<Self>, session: SessionId) -> WriteGuard {
        WriteGuard {
            lock: self.clone(),
            session,
        }
    }
}

impl WriteGuard {
    pub fn allow_bypass(&self) {
        self.lock.can_be_bypassed.set(true);
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        self.lock
            .committer
            .update(|it| it.filter(|session| *session != self.session));
        let mut waiters = self.lock.waiters.borrow_mut();
        if self.lock.holder.get() != Some(self.session) {
            return waiters.retain(|(session, _)| *session != self.session);
        }
        self.lock.can_be_bypassed.set(false);
        if let Some((session, waker)) = waiters.pop_front() {
            self.lock.holder.set(Some(session));
            waker.wake();
        } else {
            self.lock.holder.set(None);
        }
    }
}
