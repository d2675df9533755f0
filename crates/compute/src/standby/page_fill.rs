//! Gives a standby the pages that its writer has cached.
//!
//! The writer's own copies may be uncommitted, so it only names the pages, and a page server sends them.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use futures::future::try_join_all;
use tenure_engine::StandbyCache;
use tenure_node::wait_at_failpoint;
use tenure_protocol::Lsn;
use tenure_protocol::messages::compute_control::{ComputeRequest, ComputeResponse};
use tenure_protocol::messages::page_server::{
    MAX_PAGES_PER_REQUEST, PageServerRequest, PageServerResponse,
};
use tenure_protocol::messages::standby::{CachedPages, MAX_LISTED_PAGE_COUNT};
use tenure_protocol::page::{PageNumber, StartupImage};
use tenure_rpc::Endpoint;
use tokio::time::{sleep, timeout};

use super::follower::{Follower, StandbyError};
use crate::page_client::ReadError;
use crate::prefetch::pace_prefetch;
use crate::writer_handle::WriterHandle;

const WRITER_CALL_TIMEOUT: Duration = Duration::from_secs(2);
const WRITER_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a pass over all page numbers grows with their ranges, so that listing them takes about a
/// thousandth of the writer's thread.
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(2);
const PASS_INTERVAL_PER_RANGE: Duration = Duration::from_millis(200);
const RANGE_INTERVAL: Duration = Duration::from_millis(5);
const MAX_CONCURRENT_FETCH_COUNT: usize = 2;
/// Records wait during a fetch, so this is far below the time for which acceptors keep them.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);

/// Answers a standby, unless `writer` does not know the committed end of its log yet.
pub fn list_cached_pages(writer: &WriterHandle, range: Range<PageNumber>) -> Option<CachedPages> {
    let engine = writer.get_engine()?;
    let commit_lsn = writer.get_machine().get_commit_lsn();
    (commit_lsn > Lsn::ZERO || engine.get_head_lsn() == Lsn::ZERO).then(|| CachedPages {
        commit_lsn,
        page_count: engine.get_page_count(),
        page_numbers: engine.list_cached_pages(range.take(MAX_LISTED_PAGE_COUNT as usize)),
    })
}

impl Follower {
    /// Starts the cache at the writer's latest commit.
    pub async fn open_cache(&self) -> Result<(), StandbyError> {
        let (lsn, spec) = (self.call_writer(0..0).await?.commit_lsn, self.get_spec());
        let mut image = StartupImage::default();
        if lsn > Lsn::ZERO {
            let request = PageServerRequest::GetStartupImage {
                source: spec.source,
                lsn,
                is_log_end: false,
            };
            image = match (self.context.pages.call_once(spec.page_servers, &request)).await? {
                PageServerResponse::StartupImage(image) if image.lsn == lsn => image,
                _ => return Err(ReadError::UnexpectedResponse.into()),
            };
        }
        let cache = StandbyCache::new(&self.context.engine_config, image);
        self.cache.replace(Some(cache));
        Ok(())
    }

    /// Keeps `commit_lsn` current, which tells a stalled acceptor from an idle log.
    pub async fn watch_writer(&self) -> Result<Infallible, StandbyError> {
        loop {
            sleep(WRITER_POLL_INTERVAL).await;
            drop(self.call_writer(0..0).await);
        }
    }

    pub async fn fill_cache(&self) -> Result<Infallible, StandbyError> {
        loop {
            let range_count = match self.run_pass().await {
                Ok(range_count) => range_count,
                Err(error @ StandbyError::Engine(_)) => return Err(error),
                Err(error) => {
                    let database = self.get_spec().source.database;
                    tracing::debug!(%database, %error, "cannot fill a standby's cache");
                    0
                }
            };
            sleep(MIN_PASS_INTERVAL.max(PASS_INTERVAL_PER_RANGE * range_count)).await;
        }
    }

    /// Compares the two caches range by range, and returns the number of ranges.
    async fn run_pass(&self) -> Result<u32, StandbyError> {
        let (mut range, mut range_count): (Range<PageNumber>, _) = (0..1, 0);
        loop {
            range = range.end..range.end.saturating_add(MAX_LISTED_PAGE_COUNT);
            range_count += 1;
            let listing = self.call_writer(range.clone()).await?;
            (self.get_cache()?).evict_other_pages(range.clone(), &listing.page_numbers);
            let mut candidates = listing.page_numbers.into_iter();
            while let page_count @ 1.. = self.fetch_next_pages(&mut candidates).await? {
                pace_prefetch(&self.context, page_count).await;
            }
            if range.end > listing.page_count || range.is_empty() {
                return Ok(range_count);
            }
            sleep(RANGE_INTERVAL).await;
        }
    }

    /// Returns the number of fetched pages, which is 0 if the cache is full or has all `candidates`.
    async fn fetch_next_pages(
        &self,
        candidates: &mut impl Iterator<Item = PageNumber>,
    ) -> Result<usize, StandbyError> {
        let (_head, spec) = (self.head_lock.lock().await, self.get_spec());
        let mut prefetches = Vec::new();
        for _ in 0..MAX_CONCURRENT_FETCH_COUNT {
            let cache = self.get_cache()?;
            prefetches.extend(cache.plan_prefetch(&mut *candidates, MAX_PAGES_PER_REQUEST));
        }
        let fetches = try_join_all(prefetches.iter().map(|prefetch| {
            let (source, peers) = (spec.source.clone(), spec.page_servers.clone());
            self.context.pages.prefetch_pages(source, peers, prefetch)
        }));
        let results = timeout(FETCH_TIMEOUT, fetches).await;
        let results = results.map_err(|_| StandbyError::Stalled)??;
        for (prefetch, pages) in prefetches.iter().zip(&results) {
            wait_at_failpoint("after-standby-fetch").await;
            self.get_cache()?.complete_prefetch(prefetch, pages)?;
        }
        Ok(results.iter().map(Vec::len).sum())
    }

    async fn call_writer(&self, range: Range<PageNumber>) -> Result<CachedPages, StandbyError> {
        let writer = self.get_spec().writer;
        let endpoint = Endpoint::from_peer(&writer.node, writer.shard);
        let relay = self
            .context
            .node
            .get_links()
            .get_path(&writer.node.address)
            .relay;
        let request = ComputeRequest::ListCachedPages((writer.id, range));
        match (self
            .writer_clients
            .call(endpoint, relay, &request, WRITER_CALL_TIMEOUT))
        .await
        {
            Ok(ComputeResponse::CachedPages(listing)) => {
                self.commit_lsn.set(listing.commit_lsn);
                Ok(listing)
            }
            _ => Err(StandbyError::NoWriter),
        }
    }
}
