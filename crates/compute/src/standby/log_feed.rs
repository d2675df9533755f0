//! Applies the committed log to a standby's cache.
//!
//! Each standby has its own connection, so one that falls behind just stops reading. The acceptor then
//! serves it from disk, until the log is trimmed.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select_ok;
use tenure_protocol::messages::log_feed::{FeedMessage, FeedRequest, LogFeedService};
use tenure_protocol::{Lsn, Peer};
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use super::follower::{Follower, StandbyError};

/// An acceptor is left if it sends nothing for this long, although the writer has reported later commits.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECTION_DELAY: Duration = Duration::from_millis(100);
/// Applying this many small records takes about 0.1 ms.
const RECORDS_PER_YIELD: u64 = 16;

impl Follower {
    /// Follows one acceptor after another. It fails only if the cache cannot continue.
    pub async fn follow_log(&self) -> Result<Infallible, StandbyError> {
        let mut switch_count = 0;
        loop {
            let spec = self.get_spec();
            let acceptors = spec.source.acceptors.iter().cycle();
            if let Some(peer) = acceptors.skip(spec.acceptor_index).nth(switch_count) {
                match self.follow_acceptor(peer, None).await {
                    Ok(()) | Err(StandbyError::Acceptor(_) | StandbyError::Stalled) => {}
                    Err(error) => return Err(error),
                }
                switch_count = (switch_count + 1) % spec.source.acceptors.len();
            }
            sleep(RECONNECTION_DELAY).await;
        }
    }

    /// Applies the log through `end_lsn`, from whichever of `acceptors` sends it first.
    pub async fn catch_up(&self, acceptors: &[Peer], end_lsn: Lsn) -> Result<(), StandbyError> {
        if self.get_cache()?.get_head_lsn() < end_lsn && !acceptors.is_empty() {
            let follow = |peer| Box::pin(self.follow_acceptor(peer, Some(end_lsn)));
            select_ok(acceptors.iter().map(follow)).await?;
        }
        Ok(())
    }

    /// Returns once the head is at `end_lsn`.
    async fn follow_acceptor(&self, peer: &Peer, end_lsn: Option<Lsn>) -> Result<(), StandbyError> {
        let (spec, endpoint) = (self.get_spec(), peer.into());
        let connection =
            tenure_rpc::connect::<LogFeedService>(&endpoint, self.context.node.get_secret());
        let connection = timeout(STALL_TIMEOUT, connection).await;
        let (sender, mut receiver) = connection.map_err(|_| StandbyError::Stalled)??;
        let (after_lsn, epoch) = (self.get_cache()?.get_head_lsn(), spec.epoch);
        sender.send(&(
            spec.source.database,
            FeedRequest::Subscribe { after_lsn, epoch },
        ));
        if end_lsn.is_some() {
            sender.send(&(spec.source.database, FeedRequest::Expedite));
        }
        let end_lsn = end_lsn.unwrap_or(Lsn(u64::MAX));
        loop {
            let head_lsn = self.get_cache()?.get_head_lsn();
            if head_lsn >= end_lsn {
                return Ok(());
            }
            let is_behind = head_lsn < self.commit_lsn.get();
            let mut received = match timeout(STALL_TIMEOUT, receiver.receive()).await {
                Ok(result) => Some(result?),
                Err(_) if is_behind => return Err(StandbyError::Stalled),
                Err(_) => continue,
            };
            let _head = self.head_lock.lock().await;
            while let Some((_, message)) = received {
                let FeedMessage::Records { after_lsn, records } = message else {
                    return Err(StandbyError::MissingRecord(head_lsn));
                };
                self.apply_records(after_lsn, &records, end_lsn).await?;
                received = receiver.receive_buffered()?;
            }
        }
    }

    /// Skips the records that another acceptor's feed has already applied, and those after `end_lsn`.
    async fn apply_records(
        &self,
        after_lsn: Lsn,
        records: &[Bytes],
        end_lsn: Lsn,
    ) -> Result<(), StandbyError> {
        metrics::counter!("tenure_compute_standby_records_total").increment(records.len() as u64);
        for (previous_lsn, record) in (after_lsn.0..end_lsn.0).map(Lsn).zip(records) {
            let head_lsn = self.get_cache()?.get_head_lsn();
            if head_lsn < previous_lsn {
                return Err(StandbyError::MissingRecord(head_lsn));
            } else if head_lsn == previous_lsn {
                self.get_cache()?.apply_record(record)?;
                if previous_lsn.0.is_multiple_of(RECORDS_PER_YIELD) {
                    yield_now().await;
                }
            }
        }
        Ok(())
    }
}
