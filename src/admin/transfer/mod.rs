//! `tenure db import` and `tenure db export`: SQLite files, streamed through the admin API as pages.

mod export;
mod import;
mod imported_comparisons;
mod imported_indexes;
mod imported_schema;
mod imported_values;
mod live_content;
mod old_parser;
mod portable_schema;
mod schema_edit;
mod source_file;

use std::io::ErrorKind;
use std::path::Path;

use anyhow::anyhow;
use futures::future::OptionFuture;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::signal::unix::{Signal, SignalKind, signal};

pub use self::export::export_database;
pub use self::import::import_database;

const PROGRESS_TEMPLATE: &str =
    "{msg} [{wide_bar}] {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left";

/// An export has this in the header's field for the version of the SQLite library that last wrote the
/// file. Any write by SQLite replaces it.
const EXPORT_STAMP: &[u8; 4] = b"TENU";
const EXPORT_STAMP_OFFSET: usize = 96;

/// A temporary directory, in which the thread of an interrupted transfer may still create files.
struct WorkDirectory(tempfile::TempDir);

impl WorkDirectory {
    fn get_path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for WorkDirectory {
    fn drop(&mut self) {
        while std::fs::remove_dir_all(self.get_path())
            .is_err_and(|error| error.kind() == ErrorKind::DirectoryNotEmpty)
        {}
    }
}

/// It is drawn only if stderr is a terminal.
pub fn create_progress_bar(message: &'static str, size: u64) -> anyhow::Result<ProgressBar> {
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
    let hangup = reacts_to_hangup().then(|| signal(SignalKind::hangup()));
    let mut hangup = hangup.transpose()?;
    tokio::select! {
        Some(_) = OptionFuture::from(hangup.as_mut().map(Signal::recv)) => Err(anyhow!("hung up")),
        result = work => result,
        _ = interrupt.recv() => Err(anyhow!("interrupted")),
        _ = terminate.recv() => Err(anyhow!("terminated")),
    }
}

/// Returns false under `nohup`, whose effect a handler would undo, and if that is unknown.
fn reacts_to_hangup() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|it| it.strip_prefix("SigIgn:"));
    (mask.and_then(|it| u128::from_str_radix(it.trim(), 16).ok()))
        .is_some_and(|mask| mask >> (SignalKind::hangup().as_raw_value() - 1) & 1 == 0)
}

/// Unlike `spawn_blocking`, it does not keep the process from exiting after an error.
async fn run_in_thread<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().spawn(move || sender.send(work()).is_ok())?;
    receiver.await?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_work_directory_is_removed_while_a_thread_creates_files() {
        let parent = tempfile::tempdir().unwrap();
        for _ in 0..100 {
            let directory = WorkDirectory(tempfile::tempdir_in(&parent).unwrap());
            let path = directory.get_path().join("export");
            std::thread::scope(|scope| {
                scope.spawn(|| (0..1000).all(|_| std::fs::File::create(&path).is_ok()));
                while !path.exists() {
                    std::thread::yield_now();
                }
                drop(directory);
            });
            assert_eq!(std::fs::read_dir(&parent).unwrap().count(), 0);
        }
    }
}
