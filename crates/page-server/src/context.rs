//! What all databases of a page server share, for as long as its object store keeps its owner.

use std::sync::Arc;

use tenure_node::Node;
use tenure_protocol::StoreOwner;
use tokio::sync::{Semaphore, watch};

use crate::Config;
use crate::background_queue::BackgroundQueue;
use crate::bundles::{BundleWriter, HeaderCache};
use crate::creation::Imports;
use crate::feed::Feed;
use crate::read_ahead::ReadAhead;
use crate::registry::Registry;
use crate::storage::Storage;
use crate::ticks::TickQueue;
use crate::validator::Validator;
use crate::verifier::Verifier;
use crate::write_exchange::WriteExchange;

/// Uploads mostly wait for the object store, so many run at once.
const MAX_UPLOAD_COUNT: usize = 16;
const MAX_SMALL_COMPACTION_COUNT: usize = 4;
const MAX_LARGE_COMPACTION_COUNT: usize = 2;
const MAX_QUIET_LOAD_COUNT: usize = 8;

#[derive(Debug)]
pub struct Context {
    pub config: Config,
    pub owner: StoreOwner,
    pub shutdown: Shutdown,
    pub storage: Arc<Storage>,
    /// Reads only from the caches.
    pub cached_storage: Arc<Storage>,
    pub feed: Feed,
    pub validator: Validator,
    pub verifier: Verifier,
    pub write_exchange: Arc<WriteExchange>,
    pub registry: Registry,
    pub tick_queue: Arc<TickQueue>,
    pub permits: Permits,
    pub bundle_writer: BundleWriter,
    pub bundle_headers: HeaderCache,
    pub node: Node,
    pub imports: Imports,
    pub read_ahead: ReadAhead,
}

/// Ends the tasks of a context, once every clone of its sender is dropped.
#[derive(Clone, Debug)]
pub struct Shutdown(watch::Receiver<()>);

impl Shutdown {
    pub fn create() -> (watch::Sender<()>, Self) {
        let (sender, receiver) = watch::channel(());
        (sender, Self(receiver))
    }

    /// Returns `None` if the shutdown comes first.
    pub async fn run_until<T>(mut self, future: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            _ = self.0.changed() => None,
            value = future => Some(value),
        }
    }
}

/// Bounds the background work. Each kind has its own limit, so that a long merge delays no `Flush`
/// and no short merge.
#[derive(Debug)]
pub struct Permits {
    pub index_loads: BackgroundQueue,
    pub quiet_uploads: BackgroundQueue,
    /// For the parts that quiet databases load into the disk cache.
    pub quiet_loads: Semaphore,
    pub uploads: Semaphore,
    pub small_compactions: Semaphore,
    pub large_compactions: Semaphore,
}

impl Default for Permits {
    fn default() -> Self {
        Self {
            index_loads: BackgroundQueue::default(),
            quiet_uploads: BackgroundQueue::default(),
            quiet_loads: Semaphore::new(MAX_QUIET_LOAD_COUNT),
            uploads: Semaphore::new(MAX_UPLOAD_COUNT),
            small_compactions: Semaphore::new(MAX_SMALL_COMPACTION_COUNT),
            large_compactions: Semaphore::new(MAX_LARGE_COMPACTION_COUNT),
        }
    }
}
