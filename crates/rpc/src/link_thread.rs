//! A second thread that does the network I/O of a thread which has more work than time.
//!
//! Passing work on costs a wakeup and cache misses. So this saves the calling thread's time, and adds to the
//! process's. `journal/decisions/engine/link-thread.md` has the measurements.

use std::cell::{Cell, LazyCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;

type Job = Box<dyn FnOnce() + Send>;

thread_local! {
    static IS_ENABLED: Cell<bool> = const { Cell::new(false) };
    /// The thread starts at its first use, and ends with its owner.
    static LINK_THREAD: LazyCell<Option<LinkThread>> = LazyCell::new(LinkThread::start);
}

#[derive(Clone)]
pub(crate) struct LinkThread {
    pub runtime: Handle,
    /// Its users bound the jobs in it.
    jobs: mpsc::UnboundedSender<Job>,
    is_enabled: Arc<AtomicBool>,
}

/// Sets whether the calling thread leaves its connections' writes to its link thread, and also the reads and the
/// codec of each [`OffloadReceiver`](crate::OffloadReceiver) and [`OffloadSender`](crate::OffloadSender).
pub fn use_link_thread(is_enabled: bool) {
    if IS_ENABLED.replace(is_enabled) != is_enabled {
        let store = |it: &LinkThread| it.is_enabled.store(is_enabled, Ordering::Relaxed);
        LINK_THREAD.with(|thread| thread.as_ref().map(store));
    }
}

/// Calls `operation` with the link thread of the calling thread, if that is in use.
pub(crate) fn with_link_thread<T>(operation: impl FnOnce(&LinkThread) -> T) -> Option<T> {
    IS_ENABLED.get().then_some(())?;
    LINK_THREAD.with(|thread| thread.as_ref().map(operation))
}

impl LinkThread {
    fn start() -> Option<Self> {
        let runtime = Builder::new_current_thread().enable_all().build().ok()?;
        let (jobs, mut queue) = mpsc::unbounded_channel::<Job>();
        let link_thread = Self {
            runtime: runtime.handle().clone(),
            jobs,
            is_enabled: Arc::default(),
        };
        let run_jobs = async move {
            while let Some(job) = queue.recv().await {
                job();
            }
        };
        let name = format!("link-{}", thread::current().name().unwrap_or_default());
        let builder = thread::Builder::new().name(name);
        builder.spawn(move || runtime.block_on(run_jobs)).ok()?;
        Some(link_thread)
    }

    /// Jobs run in order, inside the thread's runtime.
    pub fn queue_job(&self, job: impl FnOnce() + Send + 'static) {
        let result = self.jobs.send(Box::new(job));
        assert!(result.is_ok(), "the link thread has ended");
    }

    /// Returns a function that tells any thread whether the owner still uses this one.
    pub fn watch_use(&self) -> impl Fn() -> bool + Send + use<> {
        let is_enabled = Arc::clone(&self.is_enabled);
        move || is_enabled.load(Ordering::Relaxed)
    }
}
