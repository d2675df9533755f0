//! Takes a node out of service while a sync of its disk hangs, although it still answers probes.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::sleep;

use super::Node;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Counting checks instead of time keeps a pause of the process from counting as a hang.
const MAX_CHECK_COUNT: u32 = 20;

/// Counts the starts and ends of syncs, so it is odd during one. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct SyncTimer(Arc<AtomicU64>);

impl SyncTimer {
    pub fn time_sync<T>(&self, sync: impl FnOnce() -> T) -> T {
        self.0.fetch_add(1, Ordering::Relaxed);
        let result = sync();
        self.0.fetch_add(1, Ordering::Relaxed);
        result
    }

    fn get_current_sync(&self) -> Option<u64> {
        Some(self.0.load(Ordering::Relaxed)).filter(|count| count % 2 == 1)
    }

    /// Returns whether `sync` is still in progress after `check_count` checks.
    async fn outlasts_checks(&self, sync: Option<u64>, check_count: u32) -> bool {
        for _ in 0..check_count {
            sleep(CHECK_INTERVAL).await;
            if sync.is_none() || self.get_current_sync() != sync {
                return false;
            }
        }
        true
    }
}

impl Node {
    /// While a sync hangs, the node counts as down, with a notice. It keeps its incarnation.
    pub async fn report_hung_syncs(&self, timer: &SyncTimer) -> Infallible {
        loop {
            let sync = timer.get_current_sync();
            if timer.outlasts_checks(sync, MAX_CHECK_COUNT).await {
                let timeout = CHECK_INTERVAL * MAX_CHECK_COUNT;
                let reason = format!("a sync of its disk has taken over {timeout:?}");
                self.shared.is_disk_hung.store(true, Ordering::SeqCst);
                tokio::select! {
                    _ = timer.outlasts_checks(sync, u32::MAX) => {}
                    never = self.send_refusals(reason) => return never,
                }
                self.shared.is_disk_hung.store(false, Ordering::SeqCst);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tenure_protocol::messages::probe::Probe;
    use tenure_protocol::{Revision, Role};

    use super::*;
    use crate::NodeOptions;

    #[tokio::test]
    async fn node_counts_as_down_for_as_long_as_a_sync_hangs() {
        let secret_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&secret_file, "the secret of the test of hung syncs").unwrap();
        let controller = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let options = NodeOptions {
            node_id: "acceptor-1".into(),
            listen: "127.0.0.1:0".into(),
            advertise: None,
            controllers: vec![controller.local_addr().unwrap().to_string()],
            secret_file: secret_file.path().into(),
            node_tls: Default::default(),
            failure_domain: None,
            monitoring_listen: None,
        };
        let (node, _listener) = Node::bind(&options, Role::Acceptor).await.unwrap();
        node.set_incarnation(Some(Revision(5)));
        let (timer, (sync_end, sync)) = (SyncTimer::default(), std::sync::mpsc::channel::<()>());
        let thread_timer = timer.clone();
        std::thread::spawn(move || thread_timer.time_sync(|| sync.recv()));
        let wait_for_answer = async |expected| {
            while node.answer_probe(Probe::default()).incarnation != expected {
                sleep(CHECK_INTERVAL).await;
            }
        };
        let observe_answers = async {
            wait_for_answer(None).await;
            drop(sync_end);
            wait_for_answer(Some(Revision(5))).await;
        };
        tokio::select! {
            never = node.report_hung_syncs(&timer) => match never {},
            result = tokio::time::timeout(Duration::from_secs(60), observe_answers) => result.unwrap(),
        }
    }
}
