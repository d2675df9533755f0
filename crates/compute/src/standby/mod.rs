//! Keeps copies of the page caches of other nodes' writers, so that a failover to this shard starts warm.
//!
//! A standby gets its records from the acceptors' feed and its pages from a page server, so it holds only
//! what is committed. Every later writer's log therefore extends its head, and it needs no term. The writer
//! only tells it which pages to keep, and never waits for it. After any inconsistency it starts again, empty.

mod follower;
mod log_feed;
mod page_fill;

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_engine::StandbyCache;
use tenure_protocol::messages::compute_control::{ComputeControlService, WriterSpec, WriterStart};
use tenure_protocol::messages::page_server::LogSource;
use tenure_protocol::messages::standby::StandbySpec;
use tenure_protocol::page::StartupImage;
use tenure_protocol::{DatabaseId, Lsn};
use tenure_rpc::{Backoff, ClientPool, ClusterSecret};
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::follower::{Follower, StandbyError};
pub use self::page_fill::list_cached_pages;
use crate::context::ShardContext;

/// The list that omits a standby because of its failover can overtake the new writer's creation.
const MAX_OMISSION_COUNT: u8 = 2;
const RESTART_BACKOFF: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(10));
/// How long a new writer that has its startup image still waits for the standby's last records.
const PROMOTION_TIMEOUT: Duration = Duration::from_millis(500);

pub struct Standbys {
    writer_clients: Rc<ClientPool<ComputeControlService>>,
    /// Each with the number of lists in a row that have omitted it.
    standbys: RefCell<FxHashMap<DatabaseId, (Standby, u8)>>,
}

/// Dropping it ends its task and frees its cache.
pub struct Standby {
    follower: Rc<Follower>,
    _task: JoinSet<()>,
}

/// A standby that is applying the rest of the log for a new writer.
pub struct Promotion {
    follower: Rc<Follower>,
    task: JoinSet<Result<(), StandbyError>>,
}

impl Standbys {
    pub fn new(secret: &ClusterSecret) -> Self {
        Self {
            writer_clients: Rc::new(ClientPool::new(secret)),
            standbys: RefCell::default(),
        }
    }

    pub fn set_standbys(&self, context: &Rc<ShardContext>, specs: Vec<StandbySpec>) {
        let mut standbys = self.standbys.borrow_mut();
        (standbys.values_mut()).for_each(|(_, omission_count)| *omission_count += 1);
        for spec in specs {
            match standbys.entry(spec.source.database) {
                Entry::Occupied(mut entry)
                    if entry.get().0.follower.get_spec().epoch == spec.epoch =>
                {
                    let (standby, omission_count) = entry.get_mut();
                    standby.follower.spec.replace(spec);
                    *omission_count = 0;
                }
                entry => {
                    context.node.bind_to_cluster();
                    let follower = Follower::new(context, &self.writer_clients, spec);
                    entry.insert_entry((Standby::start(follower), 0));
                }
            }
        }
        standbys.retain(|_, (_, omission_count)| *omission_count <= MAX_OMISSION_COUNT);
    }

    /// Returns the standby of the writer that `spec` replaces in a failover, if this shard has it.
    pub fn take_standby(&self, spec: &WriterSpec) -> Option<Standby> {
        let WriterStart::Elect { grant, lost_writer } = &spec.start else {
            return None;
        };
        let (standby, _) = self.standbys.borrow_mut().remove(&spec.database)?;
        let followed = standby.follower.get_spec();
        (Some(followed.writer.id) == *lost_writer
            && followed.epoch == spec.database.get_term_epoch(grant.term))
        .then_some(standby)
    }
}

impl Standby {
    fn start(follower: Follower) -> Self {
        let (follower, mut task) = (Rc::new(follower), JoinSet::new());
        task.spawn_local(maintain_cache(Rc::clone(&follower)));
        Self {
            follower,
            _task: task,
        }
    }

    /// `lsn` is the end of the log that the new writer's election has found on `source`.
    pub fn start_promotion(self, source: LogSource, lsn: Lsn) -> Promotion {
        let (follower, mut task) = (Rc::clone(&self.follower), JoinSet::new());
        task.spawn_local(async move { follower.catch_up(&source.acceptors, lsn).await });
        Promotion {
            follower: self.follower,
            task,
        }
    }
}

impl Promotion {
    /// Returns `None` unless the cache reaches `image` in time and agrees with it.
    pub async fn take_cache(mut self, image: &StartupImage) -> Option<StandbyCache> {
        let database = self.follower.get_spec().source.database;
        let result = match timeout(PROMOTION_TIMEOUT, self.task.join_next()).await {
            Ok(Some(Ok(result))) => result,
            _ => Err(StandbyError::Stalled),
        };
        let result = result.and_then(|()| {
            let cache = (self.follower.cache.take()).filter(|it| it.matches_image(image));
            cache.ok_or(StandbyError::ImageMismatch(image.lsn))
        });
        match &result {
            Ok(cache) => {
                let cached_bytes = cache.get_used_bytes();
                tracing::info!(%database, cached_bytes, "taking over a standby's cache")
            }
            Err(error) => tracing::warn!(%database, %error, "cannot use a standby's cache"),
        }
        let outcome = if result.is_ok() { "used" } else { "discarded" };
        metrics::counter!("tenure_compute_standby_promotions_total", "outcome" => outcome)
            .increment(1);
        result.ok()
    }
}

async fn maintain_cache(follower: Rc<Follower>) {
    let mut backoff = RESTART_BACKOFF;
    loop {
        let follow = async {
            follower.open_cache().await?;
            tokio::try_join!(
                follower.follow_log(),
                follower.fill_cache(),
                follower.watch_writer(),
                follower.limit_memory()
            )
        };
        let Err(error) = follow.await;
        let database = follower.get_spec().source.database;
        match follower.cache.take() {
            Some(_) => tracing::warn!(%database, %error, "discarding a standby's cache"),
            None => tracing::debug!(%database, %error, "cannot start a standby"),
        }
        follower.update_gauge();
        backoff.wait().await;
    }
}
