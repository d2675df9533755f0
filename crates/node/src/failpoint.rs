//! Lets a test hold a task at a named point, to inject a fault at an exact protocol step.
//!
//! A test arms a failpoint by creating a file of that name in `TENURE_FAILPOINT_DIR`. The first task
//! of any process to get there renames the file to `<name>.reached`, and waits until the test deletes
//! it. A build without debug assertions, such as a release build, has no failpoints.

/// Waits here if the failpoint `name` is armed. The node's other tasks keep running.
#[cfg(debug_assertions)]
pub async fn wait_at_failpoint(name: &str) {
    const POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(2);

    let Some(directory) = std::env::var_os("TENURE_FAILPOINT_DIR") else {
        return;
    };
    let armed_path = std::path::Path::new(&directory).join(name);
    let reached_path = armed_path.with_extension("reached");
    if std::fs::rename(armed_path, &reached_path).is_ok() {
        tracing::warn!(name, "waiting at a failpoint");
        while reached_path.exists() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Does nothing in this build.
#[cfg(not(debug_assertions))]
pub async fn wait_at_failpoint(_name: &str) {}

/// Blocks the thread for `delay` while a test has armed the failpoint `name`, which it does not consume.
pub fn delay_at_failpoint(name: &str, delay: std::time::Duration) {
    if cfg!(debug_assertions)
        && let Some(directory) = std::env::var_os("TENURE_FAILPOINT_DIR")
        && std::path::Path::new(&directory).join(name).exists()
    {
        std::thread::sleep(delay);
    }
}
