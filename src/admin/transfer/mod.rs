//! `tenure db import` and `tenure db export`: SQLite files, streamed through the admin API as pages.

mod export;
mod import;
mod imported_schema;
mod imported_values;
mod portable_schema;
mod schema_edit;
mod source_file;

use anyhow::anyhow;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::signal::unix::{SignalKind, signal};

pub use self::export::export_database;
pub use self::import::import_database;

const PROGRESS_TEMPLATE: &str =
    "{msg} [{wide_bar}] {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left";

/// It is drawn only if stderr is a terminal.
fn create_progress_bar(message: &'static str, size: u64) -> anyhow::Result<ProgressBar> {
    let style = ProgressStyle::with_template(PROGRESS_TEMPLATE)?.progress_chars("=> ");
    let bar = ProgressBar::new(size)
        .with_style(style)
        .with_message(message);
    Ok(bar.with_finish(ProgressFinish::AndClear))
}

/// Turns a signal into an error, so that the caller removes what `work` has left.
async fn run_until_signal<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        result = work => result,
        _ = interrupt.recv() => Err(anyhow!("interrupted")),
        _ = terminate.recv() => Err(anyhow!("terminated")),
    }
}

/// Unlike `spawn_blocking`, it does not keep the process from exiting after an error.
async fn run_in_thread<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().spawn(move || sender.send(work()).is_ok())?;
    receiver.await?
}
