//! The acceptor role: stores the logs of many databases in one journal.
//!
//! The decisions are [`tenure_consensus::log::AcceptorLog`]'s. This crate gives them a disk and a
//! network, in three layers:
//!
//! - `journal`: checksummed entries in pre-written segments, with one sync for a whole batch.
//! - `store`: which entries make up each log, and how to read its records back.
//! - `acceptor` and `services`: the state machines, and replies that leave only after their sync.

mod acceptor;
mod cluster_id;
mod compaction;
mod delayed_trims;
mod disk_identity;
mod disk_record;
mod group_sync;
mod journal;
mod obsolete_logs;
mod recovery;
mod services;
mod store;
mod sync_gate;
mod sync_thread;
mod tombstones;

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};

use tenure_node::{Node, NodeError, NodeListener, NodeOptions};
use tenure_protocol::outcome::TRIM_DELAY;
use tenure_protocol::{Epoch, NodeId, Revision, Role};
use tokio::task::JoinSet;

use crate::acceptor::Acceptor;
use crate::disk_record::WriterAccess;
pub use crate::journal::{JournalError, Position};
use crate::store::Store;
#[doc(hidden)]
pub use crate::store::fuzz;

const DISK_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub node: NodeOptions,
    /// The directory of the journal. It is created if it does not exist
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// The size of a journal segment. The newest four are also kept in memory
    #[arg(long, value_name = "KIB", default_value_t = 8192)]
    #[arg(value_parser = clap::value_parser!(u32).range(16..=1 << 20))]
    pub segment_size_kib: u32,
    /// How long records stay after their upload. A failover needs them to tell clients whether they committed
    #[arg(long, value_name = "MS", default_value_t = TRIM_DELAY.as_millis() as u32)]
    pub trim_delay_ms: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error(transparent)]
    Journal(#[from] JournalError),
    #[error(
        "{} has the logs of {stored_id}; pass that as --node-id, or use another --data-dir. If that id is \
         wrong, delete the file node.id there",
        directory.display()
    )]
    OtherNode {
        directory: PathBuf,
        stored_id: NodeId,
    },
}

/// Runs an acceptor on the current thread. Returns only on an error.
pub fn run(options: Options) -> Result<(), Error> {
    let runtime = tenure_node::build_runtime()?;
    let Err(error) = runtime.block_on(serve_acceptor(options));
    // A blocking thread may be waiting for a disk that is full or has failed.
    runtime.shutdown_background();
    Err(error)
}

/// Runs an acceptor on the current local runtime, whose thread it blocks during replay. Dropping
/// the future has the effect of a crash.
pub async fn serve_acceptor(options: Options) -> Result<Infallible, Error> {
    // The lock comes first, so that a second process on the directory ends no incarnation.
    let started_at = Instant::now();
    let segment_size = options.segment_size_kib.next_multiple_of(4) << 10;
    let (mut store, logs, writer) = Store::open(&options.data_dir, segment_size)?;
    store.journal.has_torn_tail |= disk_identity::has_torn_marker(&options.data_dir);
    tracing::info!(log_count = logs.len(), elapsed = ?started_at.elapsed(), "replayed the journal");

    let id = NodeId::from(options.node.node_id.as_str());
    disk_identity::claim_directory(&options.data_dir, &id, !logs.is_empty())?;
    let (node, mut listener) = Node::bind(&options.node, Role::Acceptor).await?;
    let log_epoch = logs
        .iter()
        .map(|(id, log)| id.get_term_epoch(log.0.promised_term))
        .max();
    let registration = tokio::select! {
        result = register_acceptor(&node, &options.data_dir, log_epoch) => result?,
        never = refuse_connections(&mut listener) => match never {},
    };
    let disk_id = disk_record::ensure_disk_id(&options.data_dir);
    let acceptor = Rc::new(Acceptor::new(
        id,
        disk_id,
        registration.incarnation,
        store,
        logs,
    ));
    acceptor
        .is_disk_new
        .set(!disk_identity::is_complete(&options.data_dir));
    let mut tasks = JoinSet::new();
    let shared = acceptor.clone();
    tasks.spawn_local(async move { group_sync::sync_batches(&shared, writer).await.map(drop) });
    let shared = acceptor.clone();
    tasks.spawn_local(async move { compaction::compact_journal(&shared).await.map(drop) });
    let trim_delay = Duration::from_millis(options.trim_delay_ms.into());
    let serve_connections = async {
        loop {
            tokio::select! {
                incoming = listener.accept() => {
                    tasks.spawn_local(services::serve_connection(acceptor.clone(), incoming));
                }
                Some(result) = tasks.join_next() => result.or(Err(JournalError::ThreadStopped))??,
            }
        }
    };
    tokio::select! {
        result = serve_connections => result,
        result = follow_catalog(&acceptor, &node, &options.data_dir, registration) => result,
        never = node.report_hung_syncs(&acceptor.sync_timer) => Ok(never),
        never = delayed_trims::apply_trims(&acceptor, trim_delay) => Ok(never),
        never = report_full_disk(&acceptor, &node) => Ok(never),
    }
}

#[derive(Clone, Copy)]
struct Registration {
    incarnation: Revision,
    /// Whether the data directory already belonged to this catalog.
    is_cluster_verified: bool,
    /// Whether the catalog had this node's id at another address, so that the id may be a mistake.
    has_moved: bool,
}

async fn register_acceptor(
    node: &Node,
    directory: &Path,
    log_epoch: Option<Epoch>,
) -> Result<Registration, Error> {
    let stored_id = cluster_id::read_cluster_id(directory);
    loop {
        let catalog = cluster_id::join_cluster(node, directory, log_epoch).await;
        // Without logs, the node may be leaving a catalog, and the new one would not answer.
        let has_moved = log_epoch.is_some() && node.has_other_registered_address().await;
        if has_moved {
            disk_identity::record_moved_id(directory, &node.get_peer().id);
        }
        let registration = node.register_with_catalog(node.create_registration(), catalog);
        if let Some(incarnation) = registration.await? {
            return Ok(Registration {
                incarnation,
                has_moved,
                is_cluster_verified: stored_id == Some(catalog.cluster_id),
            });
        }
    }
}

/// Recovers the logs after each registration.
async fn follow_catalog(
    acceptor: &Acceptor,
    node: &Node,
    directory: &Path,
    mut registration: Registration,
) -> Result<Infallible, Error> {
    loop {
        let recover = async {
            let is_verified = registration.is_cluster_verified;
            let is_trustable = is_verified
                && disk_identity::is_trustable(directory)
                && !acceptor.state.borrow().store.journal.has_torn_tail;
            let recover_logs = recovery::recover_logs(acceptor, node, is_trustable);
            // Another catalog would know other databases under the same ids.
            let ((), has_unlisted_log) = tokio::join!(
                disk_record::admit_writers(acceptor, node, recover_logs),
                async { is_verified && obsolete_logs::remove_obsolete_logs(acceptor, node).await },
            );
            let path = directory.to_owned();
            let _ = tokio::task::spawn_blocking(move || disk_identity::mark_complete(&path)).await;
            let is_id_confirmed = is_verified && !has_unlisted_log && !registration.has_moved;
            acceptor.is_disk_new.set(false);
            acceptor.state.borrow_mut().store.journal.has_torn_tail = false;
            node.set_recovering(false);
            tokio::join!(
                tombstones::forget_tombstones(acceptor, node),
                obsolete_logs::retry_removal(acceptor, node, has_unlisted_log),
                async {
                    disk_record::wait_for_sole_ownership(acceptor, node).await;
                    if is_id_confirmed {
                        disk_identity::record_confirmed_id(node, directory).await
                    }
                },
            )
        };
        tokio::select! {
            (never, (), ()) = recover => match never {},
            () = node.wait_until_superseded(registration.incarnation) => {}
            () = node.wait_for_other_cluster(|| acceptor.find_log_epoch().is_some()) => {}
        }
        node.set_recovering(true);
        acceptor.writer_access.send_replace(WriterAccess::Denied);
        let log_epoch = acceptor.find_log_epoch();
        registration = register_acceptor(node, directory, log_epoch).await?;
        (acceptor.is_disk_new).set(!disk_identity::is_complete(directory));
        let previous = acceptor.node_incarnation.replace(registration.incarnation);
        // Within one epoch, another process may have counted as this node meanwhile. A restore has
        // fenced the logs instead. In another cluster, an earlier process may have had logs.
        if previous.get_epoch() == registration.incarnation.get_epoch()
            || (log_epoch.is_none() && !registration.is_cluster_verified)
        {
            acceptor.restart_logs(registration.incarnation);
            node.get_secret().close_connections();
        }
    }
}

async fn report_full_disk(acceptor: &Acceptor, node: &Node) -> Infallible {
    loop {
        node.set_disk_full(acceptor.is_disk_full());
        let text = "the disk is full; appends are refused until it has space";
        let _notice = acceptor
            .lacks_space()
            .then(|| node.get_operator_channel().post_notice(text));
        tokio::time::sleep(DISK_CHECK_INTERVAL).await;
    }
}

/// Answers only probes. Without an incarnation, no log can tell what followed the restart.
async fn refuse_connections(listener: &mut NodeListener) -> Infallible {
    loop {
        drop(listener.accept().await);
    }
}
