//! The state that the tasks of one standby share, and its part of the node's memory.

use std::cell::{Cell, RefCell, RefMut};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use tenure_engine::{EngineError, StandbyCache};
use tenure_protocol::Lsn;
use tenure_protocol::messages::compute_control::ComputeControlService;
use tenure_protocol::messages::standby::StandbySpec;
use tenure_rpc::{ClientPool, RpcError};
use tokio::sync::Mutex;

use crate::context::ShardContext;
use crate::page_client::ReadError;

/// A standby grows while the node's caches use less than the first fraction of their budget, and shrinks
/// while they use more than the second. So writers have priority.
const MAX_GROWTH_FRACTION: f64 = 0.75;
const MAX_RETAINED_FRACTION: f64 = 0.85;
const MEMORY_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Evicting this much occupies the thread for about a millisecond.
const SHRINK_STEP_BYTES: usize = 8 << 20;

#[derive(Debug, thiserror::Error)]
pub enum StandbyError {
    #[error("the writer does not answer, or does not serve")]
    NoWriter,
    #[error("the standby has no cache yet")]
    NoCache,
    #[error(transparent)]
    PageServer(#[from] ReadError),
    #[error("cannot follow an acceptor: {0}")]
    Acceptor(#[from] RpcError),
    #[error("an acceptor or page server has not answered in time")]
    Stalled,
    #[error("the acceptor has no record after LSN {0}")]
    MissingRecord(Lsn),
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error("the cache differs from the page server's image at LSN {0}")]
    ImageMismatch(Lsn),
}

pub struct Follower {
    pub context: Rc<ShardContext>,
    pub writer_clients: Rc<ClientPool<ComputeControlService>>,
    pub spec: RefCell<StandbySpec>,
    pub cache: RefCell<Option<StandbyCache>>,
    /// Held to apply records, and during a fetch. A page that is written during its fetch cannot be
    /// cached, which would exclude exactly the hottest ones.
    pub head_lock: Mutex<()>,
    /// As the writer last stated it.
    pub commit_lsn: Cell<Lsn>,
    /// This standby's part of the gauge.
    reported_bytes: Cell<usize>,
}

impl Follower {
    pub fn new(
        context: &Rc<ShardContext>,
        writer_clients: &Rc<ClientPool<ComputeControlService>>,
        spec: StandbySpec,
    ) -> Self {
        Self {
            context: Rc::clone(context),
            writer_clients: Rc::clone(writer_clients),
            spec: RefCell::new(spec),
            cache: RefCell::default(),
            head_lock: Mutex::default(),
            commit_lsn: Cell::default(),
            reported_bytes: Cell::new(0),
        }
    }

    pub fn get_spec(&self) -> StandbySpec {
        self.spec.borrow().clone()
    }

    pub fn get_cache(&self) -> Result<RefMut<'_, StandbyCache>, StandbyError> {
        RefMut::filter_map(self.cache.borrow_mut(), Option::as_mut)
            .map_err(|_| StandbyError::NoCache)
    }

    pub fn update_gauge(&self) {
        let used_bytes = self.get_cache().map_or(0, |it| it.get_used_bytes());
        let change = used_bytes as f64 - self.reported_bytes.replace(used_bytes) as f64;
        metrics::gauge!("tenure_compute_standby_cached_bytes").increment(change);
    }

    pub async fn limit_memory(&self) -> Result<Infallible, StandbyError> {
        let node_memory = self.context.engine_config.node_memory;
        loop {
            let used_bytes = self.get_cache()?.get_used_bytes();
            let must_shrink = node_memory.get_spare_cache_bytes(MAX_RETAINED_FRACTION) == 0;
            let size_bytes = match must_shrink {
                true => used_bytes.saturating_sub(SHRINK_STEP_BYTES),
                false => used_bytes + node_memory.get_spare_cache_bytes(MAX_GROWTH_FRACTION),
            };
            (self.get_cache()?)
                .set_size_bytes(size_bytes.min(self.context.resources.cache_size_bytes));
            self.update_gauge();
            match must_shrink && size_bytes > 0 {
                true => tokio::task::yield_now().await,
                false => tokio::time::sleep(MEMORY_CHECK_INTERVAL).await,
            }
        }
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.cache.take();
        self.update_gauge();
    }
}
