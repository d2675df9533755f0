//! Serves the catalog that owns the object store, and no other caller.
//!
//! Database ids repeat across clusters, and a restore can give an LSN another record. So all that
//! is known about databases belongs to one [`Handler`], which is replaced when the store's owner
//! changes, or a copy takes the store's place. Each call names its catalog, so this check needs no
//! controller.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use object_store::ObjectStore;
use tenure_node::{Node, NodeListener};
use tenure_protocol::messages::page_server::{
    PageServerError, PageServerRequest, PageServerResponse, PageServerService,
};
use tenure_protocol::{CatalogId, StoreOwner};
use tokio::sync::{Mutex, MutexGuard, watch};

use crate::handler::Handler;
use crate::ingested_commits::IngestedCommits;
use crate::reads::ReadSchedulers;
use crate::storage::Storage;
use crate::store_copies::{PeerFilter, check_store_is_shared};
use crate::{Config, Error, StorageError};

/// The calls of another catalog cause at most one read of the owner in this time.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(200);

/// Its tasks run until the runtime shuts down.
#[derive(Debug)]
pub struct PageServer {
    pub(crate) node: Node,
    pub(crate) config: Config,
    pub(crate) schedulers: ReadSchedulers,
    /// It accepts any owner.
    pub(crate) storage: Arc<Storage>,
    /// The handler for the last owner that the store was seen to have.
    pub(crate) handler: watch::Sender<Option<Handler>>,
    /// When a restore last asked for a description of the store.
    pub(crate) described_at: parking_lot::Mutex<Option<Instant>>,
    ingested_commits: IngestedCommits,
    /// Held during each read of the owner, so that an older result never replaces a newer one.
    refreshed_at: Mutex<Option<Instant>>,
}

impl PageServer {
    /// Starts a page server on the current runtime, with no database loaded.
    pub fn start(
        node: &Node,
        object_store: Arc<dyn ObjectStore>,
        data_directory: &Path,
        config: Config,
    ) -> Result<Arc<Self>, Error> {
        let schedulers = ReadSchedulers::new(&config);
        node.set_load_source(Arc::new(schedulers.clone()));
        Ok(Arc::new(Self {
            node: node.clone(),
            storage: Storage::open(object_store, data_directory, &config)?,
            config,
            schedulers,
            handler: watch::Sender::default(),
            described_at: parking_lot::Mutex::default(),
            ingested_commits: IngestedCommits::default(),
            refreshed_at: Mutex::default(),
        }))
    }

    /// Serves the connections of `listener`. It does not return.
    pub async fn serve(self: Arc<Self>, mut listener: NodeListener) {
        loop {
            let (incoming, server) = (listener.accept().await, Arc::clone(&self));
            tokio::spawn(async move {
                let route_call = |(caller, request)| server.route_request(caller, request);
                incoming
                    .serve_calls::<PageServerService, _>(route_call)
                    .await;
            });
        }
    }

    async fn route_request(
        &self,
        caller: Option<CatalogId>,
        request: PageServerRequest,
    ) -> Result<PageServerResponse, PageServerError> {
        match request {
            PageServerRequest::DescribeStore => {
                *self.described_at.lock() = Some(Instant::now());
                let status = self.storage.describe_store(self.refresh_owner().await?);
                Ok(PageServerResponse::Store(status.await?))
            }
            PageServerRequest::FindProbe { owner, nonce } => {
                let is_accepted = (self.handler.borrow().as_ref())
                    .is_some_and(|handler| handler.context.verifier.is_accepted());
                Ok(
                    match self.storage.ownership.locate_probe(owner, nonce).await? {
                        Some(location) => PageServerResponse::FoundProbe(location),
                        None => PageServerResponse::MissingProbe { is_accepted },
                    },
                )
            }
            PageServerRequest::TakeOverStore {
                owner,
                above,
                peers,
            } => {
                if let Some(owner) = owner {
                    check_store_is_shared(
                        &self.node,
                        &self.storage,
                        owner,
                        &peers,
                        PeerFilter::All,
                    )
                    .await
                    .map_err(|error| PageServerError::Storage(error.to_string()))?;
                } else if !self.config.adopts_store {
                    // A page server of 0.1.0 vetoes no restore.
                    return Err(StorageError::UnconfirmedAdoption.into());
                }
                // A catalog that repeats a failed restore owns the store already.
                if owner.is_some_and(|owner| Some(owner.catalog) != caller) {
                    self.storage.ownership.wait_for_veto().await?;
                }
                let owner = (self.storage.ownership.replace_owner(owner, above).await)
                    .inspect_err(
                        |error| tracing::warn!(%error, "cannot take the object store over"),
                    )?;
                self.refresh_owner().await?;
                Ok(PageServerResponse::Owner(owner))
            }
            PageServerRequest::FindIngestedCommit((id, epoch, max_lsn)) => {
                // This page server may not have noticed the restore yet, or may have another store.
                let _ = self.find_handler(caller).await;
                let find_commit = |caller| {
                    self.ingested_commits
                        .find_commit(CatalogId { epoch, ..caller }, id, max_lsn)
                };
                Ok(PageServerResponse::IngestedCommit(
                    caller.and_then(find_commit),
                ))
            }
            request => {
                let handler = self.find_handler(caller).await?;
                // A catalog attaches no database before its restore has ended.
                if matches!(request, PageServerRequest::Attach { .. }) {
                    self.ingested_commits.clear();
                }
                handler.handle_request(request).await
            }
        }
    }

    async fn find_handler(&self, caller: Option<CatalogId>) -> Result<Handler, PageServerError> {
        let get_handler = || {
            let handler = self.handler.borrow().clone();
            handler.filter(|handler| Some(handler.context.owner.catalog) == caller)
        };
        if let Some(handler) = get_handler() {
            return Ok(handler);
        }
        let refresh = async {
            let refreshed_at = self.refreshed_at.lock().await;
            if refreshed_at.is_none_or(|time| time.elapsed() >= MIN_REFRESH_INTERVAL) {
                self.update_handler(refreshed_at).await?;
            }
            get_handler().ok_or(PageServerError::OtherOwner)
        };
        let result = tokio::time::timeout(self.config.wait_timeout, refresh).await;
        result
            .map_err(|_| PageServerError::Storage("timed out reading the store's owner".into()))?
    }

    /// Refreshes the owner whenever a check has found another than the handler's.
    pub(crate) async fn follow_owner(&self) -> Infallible {
        loop {
            self.storage.ownership.wait_for_owner_mismatch().await;
            // The next check repeats the notification.
            let _ = self.refresh_owner().await;
            tokio::time::sleep(MIN_REFRESH_INTERVAL).await;
        }
    }

    /// Ends every upload. The next handler writes only once it has verified the store.
    pub(crate) fn discard_handler(&self) {
        self.handler.send_replace(None);
    }

    /// Reads the store's owner, and replaces the handler if that has changed.
    pub(crate) async fn refresh_owner(&self) -> Result<Option<StoreOwner>, StorageError> {
        self.update_handler(self.refreshed_at.lock().await).await
    }

    async fn update_handler(
        &self,
        mut refreshed_at: MutexGuard<'_, Option<Instant>>,
    ) -> Result<Option<StoreOwner>, StorageError> {
        let result = self.storage.ownership.read_owner_object().await;
        *refreshed_at = Some(Instant::now());
        // A store without an owner may only be unmounted, which the handler treats as an outage.
        let Some(object) = result? else {
            return Ok(None);
        };
        let owner = object.owner;
        let is_current = (self.handler.borrow().as_ref())
            .map(|handler| &handler.context.storage)
            .is_some_and(|storage| {
                storage.ownership.has_owner_object(&object) && !storage.has_lost_write()
            });
        if !is_current {
            tracing::info!("the object store belongs to {}", owner.catalog);
            let previous = self.handler.borrow().clone();
            if let Some(previous) = previous.filter(|it| it.context.owner.catalog != owner.catalog)
            {
                self.ingested_commits.save_commits(&previous.context);
            }
            self.handler
                .send_replace(Some(Handler::start(self, object)));
        }
        Ok(Some(owner))
    }
}
