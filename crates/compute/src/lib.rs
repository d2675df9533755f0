//! The compute role: hosts the writers of many databases.
//!
//! Each [shard](shard) is one thread that owns its writers and its own connections to gateways,
//! acceptors and page servers, so only some reads cross threads. A writer is the
//! [`Writer`](tenure_consensus::writer::Writer) state machine, which makes every decision, joined
//! to a [`Database`](tenure_engine::Database), which runs the SQL. This crate is the I/O between
//! them and the network. It keeps nothing durable.
//!
//! Each layer imports only those below it:
//!
//! | Modules | Job |
//! | --- | --- |
//! | `server`, `control`, `activity` | The shard's tasks and incoming connections |
//! | `shard`, `hosted_writer`, `divided_turn` | Give each writer its turns, and perform its actions |
//! | `execution`, `handoff`, `standby` | Run a request; move an engine's state to a candidate; keep a copy of another node's cache |
//! | `storage`, `prefetch`, `pacer`, `lending`, `load`, `thread_meter` | What the engine reads and writes through, and what it uses |
//! | `context`, the links, `page_client`, `controller_calls`, `usage` | The connections and the usage buffer that a shard's writers share |
//! | `writer_handle`, `wait_meter`, `scheduler`, `coalescing` | Report an event to a writer, and queue its turn |

mod acceptor_connection;
mod acceptor_links;
mod acceptor_rejoins;
mod activity;
mod candidate_links;
mod coalescing;
mod context;
mod control;
mod controller_calls;
mod divided_turn;
mod execution;
mod gateway_links;
mod handoff;
mod hosted_writer;
mod lending;
mod load;
mod offload;
mod pacer;
mod page_client;
mod prefetch;
mod scheduler;
mod server;
mod session_directory;
mod shard;
mod size;
mod spill_options;
mod staging_window;
mod standby;
mod storage;
mod thread_meter;
mod uploader_progress;
mod usage;
mod wait_meter;
mod warming;
mod watchdog;
mod writer_handle;

use std::num::{NonZeroU16, NonZeroU32};
use std::time::Duration;

use tenure_engine::{DatabaseConfig, ExecutorConfig, NodeMemory, WorkerConfig, WorkerPool};
use tenure_node::{
    MemoryOptions, Node, NodeOptions, build_runtime, spawn_shard, spawn_shard_without_io,
};
use tenure_protocol::messages::controller::Registration;
use tenure_protocol::{Role, Size};
use tokio::sync::mpsc;

pub use tenure_node::NodeError as Error;

pub use crate::offload::OffloadMode;
use crate::size::Resources;
use crate::spill_options::SpillOptions;
use crate::watchdog::{CHECK_INTERVAL, Heartbeat};

/// Connections beyond this many, waiting for one shard, are refused.
const MAX_QUEUED_CONNECTIONS: usize = 1024;
/// Repeating this much work on a worker costs little, and a shorter query gains little there.
const MIN_WORKER_QUERY_TIME: Duration = Duration::from_millis(1);
/// A read takes half as much CPU again on a worker, which raises the rate only behind a long queue.
const MIN_WORKER_BATCH_LENGTH: usize = 64;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub node: NodeOptions,
    /// The class of this node: small, medium or large
    #[arg(long)]
    pub size: Size,
    /// The number of threads that host writers [default: one for each core, at most 4, and at least 1, 2 or 4 by size]
    #[arg(long, env = "TENURE_COMPUTE_THREADS", value_name = "N")]
    pub threads: Option<NonZeroU16>,
    /// The number of threads that run long queries. With 0, those run on the writers' threads [default: 2, 4 or 8, by size, and at least twice --threads]
    #[arg(long, env = "TENURE_WORKERS", value_name = "N")]
    pub workers: Option<u16>,
    /// The number of threads that run the statements and apply the commits of writers with a backlog [default: 0, 2 or 6 for each of --threads, by size, and at most the cores less 2]
    #[arg(long, env = "TENURE_EXECUTORS", value_name = "N")]
    pub executors: Option<u16>,
    /// A batch of fewer commits is applied on its writer's thread. Tests set 1, which costs CPU and latency
    #[arg(
        long,
        env = "TENURE_MIN_EXECUTOR_COMMITS",
        value_name = "N",
        hide = true
    )]
    pub min_executor_commits: Option<usize>,
    /// A batch of commits goes to one executor for each this many of its writes. Tests set 1, which costs CPU
    #[arg(long, env = "TENURE_MIN_PART_WRITES", value_name = "N", hide = true)]
    pub min_part_writes: Option<usize>,
    /// The writer's thread repeats the work of its executors, and ends the node if a result differs. It is for tests, and costs all that executors gain
    #[arg(long, env = "TENURE_SHADOW_EXECUTORS", hide = true)]
    pub shadow_executors: bool,
    /// Prefer other nodes beyond this many awake databases [default: 8192, 2048 or 512 for each thread, by size]
    #[arg(long, value_name = "N")]
    pub max_writers: Option<NonZeroU32>,
    /// The least time between the wakeups of a thread whose databases commit often. It saves CPU and adds about as much latency
    #[arg(
        long,
        env = "TENURE_WAKEUP_INTERVAL_US",
        value_name = "MICROSECONDS",
        default_value_t = 500
    )]
    #[arg(value_parser = clap::value_parser!(u64).range(..=5000))]
    pub wakeup_interval_us: u64,
    /// When a writers' thread leaves its network I/O to a second one [default: never]
    #[arg(long, env = "TENURE_LINK_THREAD", value_name = "WHEN", hide = true)]
    pub link_thread: Option<OffloadMode>,
    #[command(flatten)]
    pub memory: MemoryOptions,
    #[command(flatten)]
    pub spill: SpillOptions,
}

/// Runs a compute node until the process ends.
pub fn run(options: Options) -> Result<(), Error> {
    let resources = Resources::for_size(options.size);
    let shard_count = options
        .threads
        .map_or(resources.default_shard_count, NonZeroU16::get);
    let wakeup_interval = Duration::from_micros(options.wakeup_interval_us);
    let offload_mode = (options.link_thread).unwrap_or(OffloadMode::Never);
    // The last quarter is for messages in transit, the log's tail and the allocator's overhead.
    let limit_bytes = options.memory.get_limit_bytes();
    let budget = limit_bytes / 8 * 3;
    let node_memory = NodeMemory::new(budget, budget).with_heap_limit(limit_bytes);
    let mut engine_config = DatabaseConfig {
        cache_size_bytes: resources.cache_size_bytes,
        node_memory: Box::leak(Box::new(node_memory)),
        time_slice: resources.time_slice,
        ..DatabaseConfig::default()
    };
    options.spill.apply_to(&mut engine_config);
    let worker_count = options
        .workers
        .unwrap_or(resources.get_default_worker_count(shard_count));
    let (pool, workers) = WorkerPool::new(worker_count.into());
    engine_config.workers = (worker_count > 0).then(|| WorkerConfig {
        pool: Box::leak(Box::new(pool)),
        max_worker_count: resources.max_workers_per_database.into(),
        min_query_time: MIN_WORKER_QUERY_TIME,
        min_batch_length: MIN_WORKER_BATCH_LENGTH,
    });
    let executor_count =
        (options.executors).unwrap_or(resources.get_default_executor_count(shard_count));
    let (pool, executors) = WorkerPool::new(executor_count.into());
    let defaults = ExecutorConfig::new(Box::leak(Box::new(pool)));
    engine_config.executors = (executor_count > 0).then_some(ExecutorConfig {
        min_commit_count: options
            .min_executor_commits
            .unwrap_or(defaults.min_commit_count),
        min_request_count: options
            .min_executor_commits
            .unwrap_or(defaults.min_request_count),
        // A size without executors of its own uses all that the operator has asked for.
        max_executor_count: match resources.executors_per_database {
            0 => defaults.max_executor_count,
            count => count.into(),
        },
        min_part_write_count: (options.min_part_writes).unwrap_or(defaults.min_part_write_count),
        has_shadow_mode: options.shadow_executors,
        ..defaults
    });
    let feed_runtime = (tokio::runtime::Builder::new_multi_thread())
        .worker_threads(shard_count.into())
        .thread_name("feeds")
        .enable_all()
        .build()
        .map_err(Error::Runtime)?;
    build_runtime()?.block_on(async {
        let (node, mut listener) = Node::bind(&options.node, Role::Compute).await?;
        let (mut shards, mut heartbeats, mut thread_names) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..shard_count {
            let (sender, connections) = mpsc::channel(MAX_QUEUED_CONNECTIONS);
            let (node, heartbeat) = (node.clone(), Heartbeat::default());
            let feed_runtime = feed_runtime.handle().clone();
            heartbeats.push(heartbeat.clone());
            thread_names.push(format!("shard-{index}"));
            spawn_shard(format!("shard-{index}"), move || {
                tokio::task::spawn_local(heartbeat.run(CHECK_INTERVAL));
                server::run_shard(node, resources, engine_config, feed_runtime, wakeup_interval, offload_mode, connections)
            })?;
            shards.push(sender);
        }
        for (kind, threads, has_low_priority) in [("worker", workers, true), ("executor", executors, false)] {
            for (index, worker) in threads.into_iter().enumerate() {
                let heartbeat = Heartbeat::default();
                heartbeats.push(heartbeat.clone());
                thread_names.push(format!("{kind}-{index}"));
                spawn_shard_without_io(format!("{kind}-{index}"), move || async move {
                    tokio::task::spawn_local(heartbeat.run(CHECK_INTERVAL));
                    match has_low_priority {
                        true => worker.run_queries().await,
                        false => worker.run_jobs().await,
                    }
                })?;
            }
        }
        // This thread only accepts connections and answers probes, so load cannot delay those.
        let accept_connections = async {
            loop {
                let incoming = listener.accept().await;
                if let Some(shard) = shards.get(usize::from(incoming.get_shard())) {
                    let _ = shard.try_send(incoming);
                }
            }
        };
        let default_max_writers = resources.default_max_writers_per_shard * u32::from(shard_count);
        let create_registration = || Registration {
            max_writer_count: options.max_writers.or(NonZeroU32::new(default_max_writers)),
            size: Some(options.size),
            shard_count,
            ..node.create_registration()
        };
        tokio::select! {
            Err(error) = node.maintain_registration(create_registration) => Err(error),
            () = accept_connections => Ok(()),
            index = watchdog::wait_for_stall(&heartbeats, CHECK_INTERVAL) => Err(Error::StalledThread(thread_names[index].clone())),
        }
    })
}
