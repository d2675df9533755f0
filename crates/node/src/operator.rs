//! How a node tells the operator what it is waiting for, and learns that its disk is trusted.
//!
//! Trust is a call to a running process that is waiting for it. It is stored nowhere, so it cannot
//! apply to a later start, whose disk may be outdated.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tenure_protocol::messages::probe::TrustDiskResponse;
use tokio::sync::watch;

use crate::failures::{FailureList, FailureTracker};

/// An ordinary restart ends its wait sooner than this, and is not reported.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const REPORTS_PER_WARNING: usize = 10;

/// A line that `tenure node list` shows for the node until this value is dropped.
#[derive(Debug)]
#[must_use]
pub struct Notice {
    _text: Arc<str>,
}

#[derive(Debug, Default)]
pub struct OperatorChannel {
    notices: Mutex<Vec<Weak<str>>>,
    failures: Arc<FailureList>,
    trust: watch::Sender<()>,
}

impl OperatorChannel {
    pub fn post_notice(&self, text: &str) -> Notice {
        let text = Arc::from(text);
        self.lock_notices().push(Arc::downgrade(&text));
        Notice { _text: text }
    }

    /// `action` completes the phrase "cannot ...".
    pub fn track_failures(&self, action: &'static str) -> FailureTracker {
        FailureTracker::new(&self.failures, action)
    }

    /// Keeps the result of `describe_wait` posted as a notice, and logs it now and then.
    pub async fn report_wait(&self, describe_wait: impl Fn() -> String) -> Infallible {
        tokio::time::sleep(REPORT_INTERVAL).await;
        loop {
            tracing::warn!("{}", describe_wait());
            for _ in 0..REPORTS_PER_WARNING {
                let _notice = self.post_notice(&describe_wait());
                tokio::time::sleep(REPORT_INTERVAL).await;
            }
        }
    }

    /// Returns once the operator runs `tenure node trust-disk`, which is refused at any other time.
    pub async fn wait_for_trust(&self) {
        // The wait fails only without a sender, which `self` holds.
        let _ = self.trust.subscribe().changed().await;
        tracing::warn!("the operator vouches for this disk; proceeding without the missing nodes");
    }

    pub(crate) fn trust_disk(&self) -> TrustDiskResponse {
        match self.trust.send(()) {
            Ok(()) => TrustDiskResponse::Trusted,
            Err(_) => TrustDiskResponse::NotWaiting,
        }
    }

    pub fn list_notices(&self) -> Vec<String> {
        let notices = self.lock_notices();
        let texts = notices.iter().filter_map(Weak::upgrade);
        let texts = texts.map(|text| text.to_string());
        texts.chain(self.failures.list_notices()).collect()
    }

    fn lock_notices(&self) -> MutexGuard<'_, Vec<Weak<str>>> {
        let mut notices = self.notices.lock();
        notices.retain(|notice| notice.strong_count() > 0);
        notices
    }
}
