//! The lock under which a session changes the head. Nobody waits for it while its holder
//! waits for a client or another lock, since that holder also has the database exclusively.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Poll, Waker};

use tenure_protocol::SessionId;
use tenure_transaction::{ReadSet, RowWrite, WriteFilter};

/// A larger commit counts as a change of its whole trees.
const MAX_COMPARED_CHANGE_COUNT: usize = 256;

#[derive(Default)]
pub struct WriteLock {
    holder: Cell<Option<SessionId>>,
    /// The buffers that the holder has started to commit, each with the session that has its locks.
    running_commits: RefCell<Vec<(SessionId, Arc<Vec<RowWrite>>)>>,
    /// Has the writes of `running_commits`, if those are several and none is too large to be compared.
    running_writes: RefCell<Option<WriteFilter>>,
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

    pub fn has_waiters(&self) -> bool {
        !self.waiters.borrow().is_empty()
    }

    /// Returns whether the holder writes private pages, beside which the marks of sequences can be logged.
    pub fn can_be_bypassed(&self) -> bool {
        self.can_be_bypassed.get()
    }

    /// Returns the session of a running commit that may affect `reads`.
    pub(super) fn find_running_commit(&self, reads: &ReadSet) -> Option<SessionId> {
        let affects_reads = |changes: &[RowWrite]| match changes.len() <= MAX_COMPARED_CHANGE_COUNT
        {
            true => changes.iter().any(|change| reads.is_affected_by(change)),
            false => (reads.iter())
                .any(|read| (changes.binary_search_by_key(&read.tree, |it| it.tree)).is_ok()),
        };
        if (self.running_writes.borrow().as_ref()).is_some_and(|it| !it.may_affect(reads)) {
            return None;
        }
        let commits = self.running_commits.borrow();
        let (session, _) = commits.iter().find(|(_, changes)| affects_reads(changes))?;
        Some(*session)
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
    /// `changes` are sorted by tree. Until the guard is dropped, a statement that would lock a read of them waits
    /// for the locks of `session`.
    pub fn add_running_commit(&self, session: SessionId, changes: Arc<Vec<RowWrite>>) {
        let mut commits = self.lock.running_commits.borrow_mut();
        let mut filter = self.lock.running_writes.borrow_mut();
        match &mut *filter {
            _ if changes.len() > MAX_COMPARED_CHANGE_COUNT => *filter = None,
            Some(filter) => filter.add_writes(&changes),
            // A single commit needs none.
            None if matches!(&commits[..], [(_, it)] if it.len() <= MAX_COMPARED_CHANGE_COUNT) => {
                let filter = filter.insert(WriteFilter::default());
                filter.add_writes(&commits[0].1);
                filter.add_writes(&changes);
            }
            None => {}
        }
        commits.push((session, changes));
    }

    pub fn clear_running_commits(&self) {
        self.lock.running_writes.take();
        self.lock.running_commits.borrow_mut().clear();
    }

    pub fn allow_bypass(&self) {
        self.lock.can_be_bypassed.set(true);
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        let mut waiters = self.lock.waiters.borrow_mut();
        if self.lock.holder.get() != Some(self.session) {
            return waiters.retain(|(session, _)| *session != self.session);
        }
        self.lock.can_be_bypassed.set(false);
        self.clear_running_commits();
        if let Some((session, waker)) = waiters.pop_front() {
            self.lock.holder.set(Some(session));
            waker.wake();
        } else {
            self.lock.holder.set(None);
        }
    }
}
