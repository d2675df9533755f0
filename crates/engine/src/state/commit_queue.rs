//! The commits that wait for the write lock together, or whose batch is being applied.
//!
//! One future, the *driver*, takes them in batches. It has no task of its own: whichever waiter is polled polls it.
//! A commit can leave at any time before its batch is published, which then is not.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tenure_protocol::{Lsn, SessionId};
use tenure_transaction::{CommitReads, ReadSet, RemovedRow, RowWrite};

use crate::task::Task;

/// The score stays the same while a fifth of the commits are those of transactions.
const TRANSACTION_WEIGHT: usize = 4;
const MAX_AUTOCOMMIT_SCORE: usize = 512;

/// The writes of one transaction, or of several autocommit statements that succeed or fail together.
pub struct PendingCommit {
    /// The first has the locks.
    pub sessions: Vec<SessionId>,
    /// Sorted by tree and key.
    pub changes: Arc<Vec<RowWrite>>,
    /// The memory of the buffer that `changes` come from.
    pub buffer_size: usize,
    pub logged_reads: Option<CommitReads>,
    pub removed_rows: Vec<RemovedRow>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitState {
    Waiting,
    /// It is validated, and in the one batch that is being applied.
    Running,
    Committed,
    /// It has had no effect. Its request can still commit by itself, which finds the reason.
    Refused,
}

pub struct QueuedCommit {
    /// The driver takes it. Absent if the request only waits for the marks of sequences.
    pub commit: Cell<Option<PendingCommit>>,
    /// Must be unchanged since `snapshot_lsn`.
    pub reads: RefCell<ReadSet>,
    pub snapshot_lsn: Lsn,
    /// One for each session. An interrupt of any prevents the commit.
    pub tasks: Vec<Rc<Task>>,
    state: Cell<CommitState>,
    waker: Cell<Option<Waker>>,
}

#[derive(Default)]
pub struct CommitQueue {
    /// In order of arrival. Each is waiting or running, except during a poll of the driver.
    commits: RefCell<VecDeque<Rc<QueuedCommit>>>,
    /// Present while there is any commit, except during its poll.
    driver: Cell<Option<LocalBoxFuture<'static, ()>>>,
    /// Rises with each autocommit write, and falls with each transaction that has written.
    autocommit_score: Cell<usize>,
}

impl QueuedCommit {
    pub fn new(
        commit: PendingCommit,
        reads: ReadSet,
        snapshot_lsn: Lsn,
        tasks: Vec<Rc<Task>>,
    ) -> Rc<Self> {
        Self::create(Some(commit), (reads, snapshot_lsn), tasks)
    }

    /// It counts as committed once a batch has stored the marks that were due after its arrival.
    pub fn for_marks() -> Rc<Self> {
        Self::create(None, Default::default(), Vec::new())
    }

    fn create(
        commit: Option<PendingCommit>,
        (reads, snapshot_lsn): (ReadSet, Lsn),
        tasks: Vec<Rc<Task>>,
    ) -> Rc<Self> {
        Rc::new(Self {
            commit: Cell::new(commit),
            reads: RefCell::new(reads),
            snapshot_lsn,
            tasks,
            state: Cell::new(CommitState::Waiting),
            waker: Cell::new(None),
        })
    }

    pub fn get_state(&self) -> CommitState {
        self.state.get()
    }

    fn is_finished(&self) -> bool {
        matches!(
            self.state.get(),
            CommitState::Committed | CommitState::Refused
        )
    }

    pub fn set_state(&self, state: CommitState) {
        use CommitState::{Committed, Refused, Running, Waiting};
        match (self.state.replace(state), state) {
            (Waiting, Running) => {}
            (Running, Committed) | (Waiting | Running | Refused, Refused) => self.wake_waiter(),
            (previous, _) => panic!("a queued commit cannot go from {previous:?} to {state:?}"),
        }
    }

    fn wake_waiter(&self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

impl CommitQueue {
    pub fn count_autocommit_writes(&self, write_count: usize) {
        (self.autocommit_score).update(|it| (it + write_count).min(MAX_AUTOCOMMIT_SCORE));
    }

    pub fn count_writing_transaction(&self) {
        (self.autocommit_score).update(|it| it.saturating_sub(TRANSACTION_WEIGHT));
    }

    pub fn has_mostly_autocommit_writes(&self) -> bool {
        self.autocommit_score.get() > MAX_AUTOCOMMIT_SCORE / 2
    }

    /// Adds `commits`, and returns once each is committed or refused. Dropping the future refuses the others.
    /// The future of `create_driver` must end only once no commit is waiting or running.
    pub async fn wait_for_commits(
        &self,
        commits: &[Rc<QueuedCommit>],
        create_driver: impl Fn() -> LocalBoxFuture<'static, ()>,
    ) {
        struct Membership<'a>(&'a CommitQueue, &'a [Rc<QueuedCommit>]);
        impl Drop for Membership<'_> {
            fn drop(&mut self) {
                self.0.refuse_commits(self.1.iter());
            }
        }

        self.commits.borrow_mut().extend(commits.iter().cloned());
        let _membership = Membership(self, commits);
        let find_unfinished = || commits.iter().rfind(|it| !it.is_finished());
        poll_fn(|context| {
            if find_unfinished().is_some() {
                self.poll_driver(context, &create_driver);
            }
            let Some(last_commit) = find_unfinished() else {
                return Poll::Ready(());
            };
            last_commit.waker.set(Some(context.waker().clone()));
            Poll::Pending
        })
        .await
    }

    fn poll_driver(
        &self,
        context: &mut Context<'_>,
        create_driver: impl Fn() -> LocalBoxFuture<'static, ()>,
    ) {
        let mut driver = self.driver.take().unwrap_or_else(create_driver);
        let is_running = driver.poll_unpin(context).is_pending();
        self.commits.borrow_mut().retain(|it| !it.is_finished());
        assert!(
            is_running || self.commits.borrow().is_empty(),
            "the driver has left a commit"
        );
        self.driver.set(is_running.then_some(driver));
    }

    pub fn list_waiting_commits(&self) -> Vec<Rc<QueuedCommit>> {
        let commits = self.commits.borrow();
        let is_waiting = |commit: &&Rc<QueuedCommit>| commit.get_state() == CommitState::Waiting;
        commits.iter().filter(is_waiting).cloned().collect()
    }

    /// Makes sure that no commit of the queue takes effect. The driver must not call it.
    pub fn refuse_all(&self) {
        self.refuse_commits(self.commits.take().iter());
    }

    /// Refuses those of `commits` that are unfinished. Their waiter may have had the driver's wakeups, so
    /// another one polls the driver.
    fn refuse_commits<'a>(&self, commits: impl Iterator<Item = &'a Rc<QueuedCommit>>) {
        (commits.filter(|it| !it.is_finished())).for_each(|it| it.set_state(CommitState::Refused));
        self.commits.borrow_mut().retain(|it| !it.is_finished());
        let last_commit = self.commits.borrow().back().cloned();
        match last_commit {
            Some(commit) => commit.wake_waiter(),
            None => drop(self.driver.take()),
        }
    }
}
