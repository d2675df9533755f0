//! A shard is one thread with its own runtime. Its tasks share state without locks.

use std::cell::Cell;
use std::thread::JoinHandle;
use std::time::Instant;

use tokio::runtime::{Builder, LocalOptions, LocalRuntime};

use crate::NodeError;

thread_local! {
    static NEXT_POLL_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Once this thread has no runnable task, it sleeps until `time`, whatever arrives or expires meanwhile.
pub fn defer_next_poll(time: Option<Instant>) {
    NEXT_POLL_TIME.set(time);
}

fn sleep_until_next_poll() {
    if let Some(time) = NEXT_POLL_TIME.take() {
        std::thread::sleep(time.saturating_duration_since(Instant::now()));
    }
}

/// Builds a runtime for the current thread, on which `tokio::task::spawn_local` works.
pub fn build_runtime() -> Result<LocalRuntime, NodeError> {
    let mut builder = Builder::new_current_thread();
    builder
        .enable_all()
        .on_thread_park(sleep_until_next_poll)
        .build_local(LocalOptions::default())
        .map_err(NodeError::Runtime)
}

/// Runs the future that `start` returns on a new thread named `name`.
pub fn spawn_shard<F: Future<Output = ()>>(
    name: String,
    start: impl FnOnce() -> F + Send + 'static,
) -> Result<JoinHandle<()>, NodeError> {
    spawn_runtime_thread(name, build_runtime, start)
}

/// Like [`spawn_shard`], for a future that uses no socket. While that thread is busy, waking it needs no system call.
pub fn spawn_shard_without_io<F: Future<Output = ()>>(
    name: String,
    start: impl FnOnce() -> F + Send + 'static,
) -> Result<JoinHandle<()>, NodeError> {
    let build_runtime = || {
        (Builder::new_current_thread().enable_time())
            .build_local(LocalOptions::default())
            .map_err(NodeError::Runtime)
    };
    spawn_runtime_thread(name, build_runtime, start)
}

fn spawn_runtime_thread<F: Future<Output = ()>>(
    name: String,
    build_runtime: fn() -> Result<LocalRuntime, NodeError>,
    start: impl FnOnce() -> F + Send + 'static,
) -> Result<JoinHandle<()>, NodeError> {
    let (error_sender, error_receiver) = std::sync::mpsc::channel();
    let run_shard = move || match build_runtime() {
        Ok(runtime) => {
            drop(error_sender);
            runtime.block_on(async { start().await });
        }
        Err(error) => drop(error_sender.send(error)),
    };
    let thread = std::thread::Builder::new()
        .name(name)
        .spawn(run_shard)
        .map_err(NodeError::Runtime)?;
    error_receiver.recv().map_or(Ok(thread), Err)
}
