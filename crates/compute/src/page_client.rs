//! Reads from a database's page servers, hedging a slow one and retrying a failed one.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{TryFutureExt, select_ok, try_join_all};
use rustc_hash::FxHashSet;
use tenure_engine::Prefetch;
use tenure_node::links::Links;
use tenure_node::{FailureTracker, OperatorChannel};
use tenure_protocol::messages::page_server::{
    LogSource, PageServerError, PageServerRequest, PageServerResponse, PageServerService, ReadClass,
};
use tenure_protocol::page::{PageNumber, StartupImage};
use tenure_protocol::{CatalogId, Lsn, NodeId, Peer, SqlError, SqlState};
use tenure_rpc::{Backoff, ClientPool, ClusterSecret, RpcError};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::writer_handle::WriterHandle;

/// The preferred page server has this many times the usual latency before the others are asked too.
/// With a fixed delay, an overload would hedge every read and so halve the capacity.
const HEDGE_LATENCY_FACTOR: u32 = 3;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(20);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The delay is at least this if the preferred page server answers and has the log. It then waits for the
/// object store, where the other would only repeat its requests.
const STORE_HEDGE_DELAY: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a failover waits for a page server to say how much of the log it has.
const LOG_END_TIMEOUT: Duration = Duration::from_secs(1);
/// A read is repeated for this long before its statement fails.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("cannot reach page server {0}: {1}")]
    Unreachable(NodeId, RpcError),
    #[error("page server {0}: {1}")]
    Refused(NodeId, PageServerError),
    #[error("a page server sent a response of the wrong kind or size")]
    UnexpectedResponse,
    #[error("the database has no page server")]
    NoPageServer,
    #[error("the acceptors' log ends at LSN {1}, but page server {0} has LSN {2}")]
    MissingCommits(NodeId, Lsn, Lsn),
}

impl From<ReadError> for SqlError {
    fn from(error: ReadError) -> Self {
        Self::new(
            SqlState::IO_ERROR,
            format!("cannot read the database: {error}"),
        )
    }
}

pub struct PageClient {
    links: Arc<Links>,
    read_failures: FailureTracker,
    get_catalog_id: Box<dyn Fn() -> Option<CatalogId>>,
    clients: ClientPool<PageServerService>,
    /// Prefetches must not delay misses.
    prefetch_clients: ClientPool<PageServerService>,
    /// Page servers whose last call failed or lost to a hedge. They are asked last.
    suspects: RefCell<FxHashSet<NodeId>>,
    /// Moving averages, kept apart because page servers serve misses first.
    miss_latency: Cell<Duration>,
    wake_latency: Cell<Duration>,
}

impl PageClient {
    pub fn new(
        secret: &ClusterSecret,
        links: Arc<Links>,
        operator: &OperatorChannel,
        get_catalog_id: impl Fn() -> Option<CatalogId> + 'static,
    ) -> Self {
        Self {
            links,
            read_failures: operator.track_failures("read pages"),
            get_catalog_id: Box::new(get_catalog_id),
            clients: ClientPool::new(secret),
            prefetch_clients: ClientPool::new(secret),
            suspects: RefCell::default(),
            miss_latency: Cell::default(),
            wake_latency: Cell::default(),
        }
    }

    pub async fn fetch_startup_image(
        &self,
        writer: &WriterHandle,
        lsn: Lsn,
    ) -> Result<StartupImage, ReadError> {
        // A wake and a candidate load their image before their election.
        let is_log_end = writer.get_machine().get_won_term().is_some();
        if lsn == Lsn::ZERO && !is_log_end {
            return Ok(StartupImage::default());
        }
        let read_image = self.read(writer, || PageServerRequest::GetStartupImage {
            source: writer.get_log_source(),
            lsn,
            is_log_end,
        });
        let verify_log_end = async {
            let (mut backoff, mut failures) =
                (Backoff::default(), self.read_failures.create_sibling());
            while is_log_end && let Err(error) = self.check_log_end(writer, lsn).await {
                if writer.is_engine_closed() {
                    return Err(error);
                }
                failures.record_failure(format!("database {}: {error}", writer.database));
                backoff.wait().await;
            }
            writer.update(|machine, _| machine.handle_log_end_verified());
            Ok(())
        };
        match tokio::try_join!(read_image, verify_log_end)?.0 {
            PageServerResponse::StartupImage(image) if image.lsn == lsn => Ok(image),
            _ => Err(ReadError::UnexpectedResponse),
        }
    }

    /// Fails if a page server has a record after `lsn`, which the acceptors have therefore lost.
    async fn check_log_end(&self, writer: &WriterHandle, lsn: Lsn) -> Result<(), ReadError> {
        let request = &PageServerRequest::GetProgress(vec![writer.get_log_source()]);
        let check_peer = async |peer: Peer| {
            // A page server in the lost writer's zone may be found silent only during the call.
            let response = tokio::select! {
                biased;
                () = self.links.wait_until_unresponsive(&peer.id) => return Ok(()),
                response = self.call(&peer, request, LOG_END_TIMEOUT) => response,
            };
            if let Ok(PageServerResponse::Progress(reports)) = response
                && let Some(progress) = reports.first().filter(|it| it.ingested_lsn > lsn)
            {
                return Err(ReadError::MissingCommits(
                    peer.id,
                    lsn,
                    progress.ingested_lsn,
                ));
            }
            Ok(())
        };
        let peers = writer.get_page_servers().into_iter();
        try_join_all(peers.map(&check_peer)).await.map(drop)
    }

    pub async fn fetch_pages(
        &self,
        writer: &WriterHandle,
        page_numbers: &[PageNumber],
        lsn: Lsn,
        last_written_lsn: Lsn,
    ) -> Result<Vec<Bytes>, ReadError> {
        let create_request = || PageServerRequest::GetPages {
            source: writer.get_log_source(),
            lsn,
            last_written_lsn,
            page_numbers: page_numbers.to_vec(),
            class: ReadClass::Miss,
        };
        let started_at = Instant::now();
        let response = self.read(writer, create_request).await;
        metrics::histogram!("tenure_compute_page_fetch_seconds").record(started_at.elapsed());
        extract_pages(response?, page_numbers)
    }

    /// Asks one page server, once.
    pub async fn prefetch_pages(
        &self,
        source: LogSource,
        peers: Vec<Peer>,
        prefetch: &Prefetch,
    ) -> Result<Vec<Bytes>, ReadError> {
        let request = PageServerRequest::GetPages {
            source,
            lsn: prefetch.lsn,
            last_written_lsn: prefetch.last_written_lsn,
            page_numbers: prefetch.page_numbers.clone(),
            class: ReadClass::Prefetch,
        };
        extract_pages(
            self.call_once(peers, &request).await?,
            &prefetch.page_numbers,
        )
    }

    /// Sends `request` to the best of `peers`.
    pub async fn call_once(
        &self,
        peers: Vec<Peer>,
        request: &PageServerRequest,
    ) -> Result<PageServerResponse, ReadError> {
        let peer = peers.into_iter().min_by_key(|peer| self.rank_peer(peer));
        let peer = peer.ok_or(ReadError::NoPageServer)?;
        self.call(&peer, request, CALL_TIMEOUT).await
    }

    pub async fn call(
        &self,
        peer: &Peer,
        request: &PageServerRequest,
        timeout: Duration,
    ) -> Result<PageServerResponse, ReadError> {
        let clients = match request {
            PageServerRequest::GetPages {
                class: ReadClass::Prefetch,
                ..
            } => &self.prefetch_clients,
            _ => &self.clients,
        };
        let call = ((self.get_catalog_id)(), request.clone());
        let path = self.links.get_path(&peer.address);
        let result = tokio::select! {
            biased;
            result = clients.call(peer.into(), path.relay.clone(), &call, timeout) => result,
            () = self.links.wait_for_other_path(&path) => Err(RpcError::Closed),
        };
        match result {
            Ok(response) => {
                self.suspects.borrow_mut().remove(&peer.id);
                response.map_err(|error| ReadError::Refused(peer.id.clone(), error))
            }
            Err(error) => {
                self.suspects.borrow_mut().insert(peer.id.clone());
                Err(ReadError::Unreachable(peer.id.clone(), error))
            }
        }
    }

    async fn read(
        &self,
        writer: &WriterHandle,
        create_request: impl Fn() -> PageServerRequest,
    ) -> Result<PageServerResponse, ReadError> {
        let deadline = Instant::now() + READ_TIMEOUT;
        let mut backoff = Backoff::default();
        let mut failures = self.read_failures.create_sibling();
        loop {
            match self
                .read_hedged(writer.get_page_servers(), &create_request())
                .await
            {
                Err(
                    error @ ReadError::Refused(
                        _,
                        PageServerError::NotRetained { .. } | PageServerError::InvalidRequest(_),
                    ),
                ) => {
                    return Err(error);
                }
                Err(error) if Instant::now() < deadline && !writer.is_engine_closed() => {
                    failures.record_failure(format!("database {}: {error}", writer.database));
                    backoff.wait().await
                }
                result => return result,
            }
        }
    }

    /// The lowest rank is asked first.
    fn rank_peer(&self, peer: &Peer) -> (bool, bool) {
        (
            !self.links.is_responsive(&peer.id),
            self.suspects.borrow().contains(&peer.id),
        )
    }

    async fn wait_before_hedge(
        &self,
        peer: &Peer,
        request: &PageServerRequest,
        mut delay: Duration,
    ) {
        let started_at = Instant::now();
        sleep(delay / 2).await;
        if delay < STORE_HEDGE_DELAY
            && timeout(delay / 2, Box::pin(self.has_required_log(peer, request))).await == Ok(true)
        {
            delay = STORE_HEDGE_DELAY;
        }
        sleep_until(started_at + delay).await;
    }

    /// Returns whether `request` is for pages, and `peer` answers that it has ingested enough for it.
    async fn has_required_log(&self, peer: &Peer, request: &PageServerRequest) -> bool {
        let PageServerRequest::GetPages {
            source,
            last_written_lsn,
            ..
        } = request
        else {
            return false;
        };
        let request = PageServerRequest::GetProgress(vec![source.clone()]);
        let Ok(PageServerResponse::Progress(reports)) =
            self.call(peer, &request, CALL_TIMEOUT).await
        else {
            return false;
        };
        (reports.first()).is_some_and(|it| it.ingested_lsn >= *last_written_lsn)
    }

    async fn read_hedged(
        &self,
        mut peers: Vec<Peer>,
        request: &PageServerRequest,
    ) -> Result<PageServerResponse, ReadError> {
        if peers.is_empty() {
            return Err(ReadError::NoPageServer);
        }
        peers.sort_by_key(|peer| self.rank_peer(peer));
        let usual_latency = match request {
            PageServerRequest::GetStartupImage { .. } => &self.wake_latency,
            _ => &self.miss_latency,
        };
        let hedge_delay =
            (usual_latency.get() * HEDGE_LATENCY_FACTOR).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
        let (call_failed, preferred_peer) = (&Notify::new(), &peers[0]);
        let calls = peers.iter().enumerate().map(|(index, peer)| {
            Box::pin(async move {
                if index > 0 {
                    tokio::select! {
                        () = self.wait_before_hedge(preferred_peer, request, hedge_delay) => {}
                        () = call_failed.notified() => {}
                    }
                }
                // Timing the call and not the read keeps a silent page server out of the average.
                let sent_at = Instant::now();
                let response = self.call(peer, request, CALL_TIMEOUT).await;
                let response = response.inspect_err(|_| call_failed.notify_one())?;
                usual_latency.update(|usual| (usual * 7 + sent_at.elapsed()) / 8);
                Ok(response)
            })
        });
        let indexed_calls = (0..)
            .zip(calls)
            .map(|(index, call)| call.map_ok(move |response| (index, response)));
        let ((winner_index, response), _) = select_ok(indexed_calls).await?;
        // A dropped call never fails, so a silent page server would otherwise delay every read.
        let overtaken = peers[..winner_index].iter().map(|peer| peer.id.clone());
        self.suspects.borrow_mut().extend(overtaken);
        Ok(response)
    }
}

fn extract_pages(
    response: PageServerResponse,
    page_numbers: &[PageNumber],
) -> Result<Vec<Bytes>, ReadError> {
    match response {
        PageServerResponse::Pages(pages) if pages.len() == page_numbers.len() => Ok(pages),
        _ => Err(ReadError::UnexpectedResponse),
    }
}

#[cfg(test)]
mod tests;
