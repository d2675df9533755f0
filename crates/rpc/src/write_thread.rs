//! A second thread that writes the sockets of a thread which has more work than time.
//!
//! A write costs as much as a short statement, and passing it on costs a wakeup. So this saves the calling thread's
//! time, and adds to the process's. `journal/decisions/engine/write-thread.md` has the measurements.

use std::cell::{Cell, LazyCell};
use std::sync::{Arc, mpsc};
use std::thread;

use crate::channel::Shared;

thread_local! {
    static IS_ENABLED: Cell<bool> = const { Cell::new(false) };
    /// A connection is queued once for each batch of frames. The thread ends with its owner.
    static QUEUE: LazyCell<Option<mpsc::Sender<Arc<Shared>>>> = LazyCell::new(start_thread);
}

/// Sets whether the connection tasks of the calling thread pass small batches to its write thread.
pub fn use_write_thread(is_enabled: bool) {
    IS_ENABLED.set(is_enabled);
}

/// Returns false if the caller has to write the frames of `connection` itself.
pub(crate) fn try_queue_write(connection: &Arc<Shared>) -> bool {
    let send = |queue: &mpsc::Sender<_>| queue.send(Arc::clone(connection)).is_ok();
    IS_ENABLED.get() && QUEUE.with(|queue| queue.as_ref().is_some_and(send))
}

fn start_thread() -> Option<mpsc::Sender<Arc<Shared>>> {
    let (queue, connections) = mpsc::channel::<Arc<Shared>>();
    let name = format!("write-{}", thread::current().name().unwrap_or_default());
    let run = move || connections.iter().for_each(|it| it.write_without_waiting());
    thread::Builder::new().name(name).spawn(run).ok()?;
    Some(queue)
}
