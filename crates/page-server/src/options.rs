//! The command line and the process's entry point.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tenure_node::{Node, NodeError, NodeOptions};
use tenure_protocol::Role;

use crate::{Config, Error, PageServer, open_object_store};

const MAX_DEFAULT_THREAD_COUNT: usize = 4;
/// A thread that writes a layer waits for file operations on this pool. Uploads, merges, imports, the disk cache
/// and the recovery of a bundle take at most 112 threads together, so they cannot exhaust it.
const MAX_BLOCKING_THREAD_COUNT: usize = 128;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub node: NodeOptions,
    /// The directory of the block cache. Its contents may be lost at any time
    #[arg(long = "data-dir", value_name = "DIR")]
    pub data_directory: PathBuf,
    /// A directory or an s3://bucket/prefix URL, the same for every page server
    #[arg(long, value_name = "DIR|URL")]
    pub object_store: String,
    /// Simulate a remote store, for benchmarks: each request takes this much longer, and transfers
    /// at most 100 MB/s
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub store_delay_ms: u16,
    /// Declare that a store of version 0.1.0, which names no cluster, is this cluster's or a copy
    /// of it, and that no node of 0.1.0 uses it
    #[arg(long)]
    pub adopt_store: bool,
    /// The size of a database's new records at which they are uploaded
    #[arg(long, value_name = "MIB", default_value_t = (Config::default().upload_size >> 20) as u32,
          value_parser = clap::value_parser!(u32).range(1..=64))]
    pub upload_size_mib: u32,
    /// The longest time until a record is uploaded
    #[arg(long, value_name = "MS", default_value_t = Config::default().upload_interval.as_millis() as u64)]
    pub upload_interval_ms: u64,
    /// The time without a request or record after which a database is unloaded. It exists for tests
    #[arg(long, hide = true, default_value_t = Config::default().idle_timeout.as_millis() as u64)]
    pub idle_timeout_ms: u64,
    /// The limit on records in memory, across all databases
    #[arg(long, value_name = "MIB", default_value_t = (Config::default().memory_limit >> 20) as u32,
          value_parser = clap::value_parser!(u32).range(1..))]
    pub memory_limit_mib: u32,
    /// The size of the block cache in memory
    #[arg(long, value_name = "MIB", default_value_t = (Config::default().block_cache_size >> 20) as u32)]
    pub block_cache_mib: u32,
    /// The size of the block cache in the data directory; 0 disables it
    #[arg(long, value_name = "MIB", default_value_t = (Config::default().disk_cache_size >> 20) as u32)]
    pub disk_cache_mib: u32,
    /// A limit on read requests, for an object store with a request quota [default: none]
    // Off by default because it only removes capacity. See journal/decisions/control-plane/fleet.md.
    #[arg(long, value_name = "COUNT", env = "TENURE_MAX_READS_PER_SECOND")]
    pub max_reads_per_second: Option<NonZeroU32>,
    /// The number of threads that ingest and serve reads [default: the core count, at most 4]
    #[arg(long, value_name = "COUNT")]
    pub threads: Option<NonZeroUsize>,
}

impl Options {
    fn build_config(&self) -> Config {
        let object_directory =
            (!self.object_store.contains("://")).then(|| PathBuf::from(&self.object_store));
        Config {
            object_location: match object_directory.as_ref().map(|path| path.canonicalize()) {
                Some(Ok(path)) => path.display().to_string(),
                _ => self.object_store.trim_end_matches('/').to_owned(),
            },
            object_directory,
            store_delay: Duration::from_millis(self.store_delay_ms.into()),
            adopts_store: self.adopt_store,
            upload_size: (self.upload_size_mib as usize) << 20,
            upload_interval: Duration::from_millis(self.upload_interval_ms),
            idle_timeout: Duration::from_millis(self.idle_timeout_ms),
            memory_limit: (self.memory_limit_mib as usize) << 20,
            block_cache_size: u64::from(self.block_cache_mib) << 20,
            disk_cache_size: u64::from(self.disk_cache_mib) << 20,
            max_reads_per_second: self.max_reads_per_second,
            ..Config::default()
        }
    }
}

/// Runs a page server until it fails.
pub fn run(options: Options) -> Result<(), Error> {
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let thread_count = options
        .threads
        .map_or(core_count.min(MAX_DEFAULT_THREAD_COUNT), NonZeroUsize::get);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .thread_name("page-server")
        .enable_all()
        .build()
        .map_err(NodeError::Runtime)?;
    runtime.block_on(async {
        let (node, listener) = Node::bind(&options.node, Role::PageServer).await?;
        let object_store = open_object_store(&options.object_store)?;
        let server = PageServer::start(
            &node,
            object_store,
            &options.data_directory,
            options.build_config(),
        )?;
        // Reads need no controller, so they are served before the registration completes.
        let serving = tokio::spawn(Arc::clone(&server).serve(listener));
        tokio::select! {
            Err(error) = server.maintain_registration() => Err(error.into()),
            never = server.veto_restores() => match never {},
            result = serving => result.map_err(|error| NodeError::Runtime(error.into()).into()),
        }
    })
}
