//! Counts the gateway's sessions, and ends them for a drain or `SIGTERM`.
//!
//! The readiness check fails from the start, and the [`Stage`]s follow. The port stays open: cancel
//! requests for the remaining sessions arrive on new connections, and drivers take `57P03` as the
//! cue to try their next host.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use tenure_node::{LoadSource, Node};
use tenure_protocol::messages::probe::NodeLoad;
use tenure_protocol::{SqlError, SqlState};
use tokio::time::{Instant, sleep};

use crate::DrainOptions;
use crate::process::{Process, Termination};
use crate::shard::ShardCommand;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a stopping process without sessions waits for clients to read their errors.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Accepting,
    RefusingSessions,
    ClosingIdleSessions,
    ClosingAllSessions,
}

impl DrainOptions {
    /// The arguments are the times since the start of the drain and since `SIGTERM`.
    fn get_stage(&self, drain_time: Option<Duration>, stop_time: Option<Duration>) -> Stage {
        let subtract =
            |time: Duration, seconds: u32| time.checked_sub(Duration::from_secs(seconds.into()));
        let refusal_time = drain_time.and_then(|it| subtract(it, self.drain_delay_seconds));
        let closing_time = refusal_time.and_then(|it| subtract(it, self.drain_timeout_seconds));
        match closing_time.max(stop_time) {
            Some(time) if subtract(time, self.shutdown_timeout_seconds).is_some() => {
                Stage::ClosingAllSessions
            }
            Some(_) => Stage::ClosingIdleSessions,
            None if refusal_time.is_some() => Stage::RefusingSessions,
            None => Stage::Accepting,
        }
    }
}

/// Returns when the process is stopping and its sessions have closed.
pub(crate) async fn run_drains(process: &Process, options: &DrainOptions) {
    let (node, counter) = (&process.node, &process.config.session_counter);
    let [mut draining_since, mut stopping_since, mut empty_since] = [None; 3];
    let mut previous_stage = Stage::Accepting;
    loop {
        // A replaced process gets no probes, so it would not learn of a cancelled drain.
        let is_draining = node.is_draining() && *process.is_accepting.borrow();
        let stage = options.get_stage(
            measure_duration(&mut draining_since, is_draining),
            measure_duration(&mut stopping_since, node.is_stopping()),
        );
        if stage != std::mem::replace(&mut previous_stage, stage) {
            tracing::info!(
                ?stage,
                session_count = counter.get_count(),
                "the drain stage has changed"
            );
            counter
                .is_refusing
                .store(stage >= Stage::RefusingSessions, SeqCst);
            let is_closing = stage >= Stage::ClosingIdleSessions;
            (process.shards)
                .broadcast(|| ShardCommand::SetClosing(is_closing))
                .await;
        }
        if stage == Stage::ClosingAllSessions && counter.get_count() > 0 {
            process
                .terminate_sessions(Termination::Shutdown(create_shutdown_error(node)))
                .await;
        }
        let is_empty = stopping_since.is_some() && counter.get_count() == 0;
        if measure_duration(&mut empty_since, is_empty)
            .is_some_and(|time| time >= EXIT_TIMEOUT || !process.has_connections())
        {
            return;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns for how long `condition` has held, and keeps its start in `since`.
fn measure_duration(since: &mut Option<Instant>, condition: bool) -> Option<Duration> {
    *since = condition.then(|| since.unwrap_or_else(Instant::now));
    since.map(|start| start.elapsed())
}

pub(crate) fn create_shutdown_error(node: &Node) -> SqlError {
    let message = format!(
        "terminating connection because gateway {} is shutting down",
        node.get_peer().id
    );
    SqlError::new(SqlState::ADMIN_SHUTDOWN, message).with_hint("Reconnect.")
}

#[derive(Debug, Default)]
pub(crate) struct SessionCounter {
    own_count: AtomicU32,
    /// The sessions that a replaced process has yet to pass on.
    predecessor_count: AtomicU32,
    is_refusing: AtomicBool,
}

/// Keeps one session in the count until it is dropped.
pub(crate) struct CountedSession(Arc<SessionCounter>);

impl SessionCounter {
    /// The count rises before the check, so a refusing gateway that reports zero stays empty.
    pub fn admit_session(self: &Arc<Self>, node: &Node) -> Result<CountedSession, SqlError> {
        let session = self.count_session();
        if self.is_refusing() {
            let message = format!("gateway {} is draining", node.get_peer().id);
            return Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, message)
                .with_hint("Connect through another gateway."));
        }
        Ok(session)
    }

    pub fn is_refusing(&self) -> bool {
        self.is_refusing.load(SeqCst)
    }

    pub fn count_session(self: &Arc<Self>) -> CountedSession {
        self.own_count.fetch_add(1, SeqCst);
        CountedSession(Arc::clone(self))
    }

    pub fn set_predecessor_count(&self, count: u32) {
        self.predecessor_count.store(count, SeqCst);
    }

    pub fn get_count(&self) -> u32 {
        self.predecessor_count.load(SeqCst) + self.own_count.load(SeqCst)
    }
}

impl Drop for CountedSession {
    fn drop(&mut self) {
        self.0.own_count.fetch_sub(1, SeqCst);
    }
}

impl LoadSource for SessionCounter {
    fn measure_load(&self) -> NodeLoad {
        NodeLoad::Gateway {
            is_accepting: !self.is_refusing.load(SeqCst),
            session_count: self.get_count(),
        }
    }
}
