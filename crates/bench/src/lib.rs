//! An open-loop load generator for the PostgreSQL protocol that checks every answer.
//!
//! A [`Load`] creates its own databases on a [`Target`] and runs in background threads until it is
//! stopped. It records each transaction for the checker, and times it from its scheduled arrival, so
//! a stalled server cannot hide by slowing the generator. The measurements, [`commit`], [`handoff`]
//! and [`faults`], only mark windows of time in that record. A fault test does the same:
//!
//! ```no_run
//! # async fn run_test() -> Result<(), tenure_bench::Error> {
//! use tenure_bench::{Load, LoadOptions, Target, Workload};
//!
//! let target = Target::from_data_dir(".tenure".as_ref())?;
//! let options = LoadOptions { workload: Workload::ListAppend, ..LoadOptions::default() };
//! let load = Load::start(&target, options).await?;
//! load.wait_for_commits(1000).await?;
//! // Inject a fault here.
//! load.wait_for_commits(1000).await?;
//! let result = load.stop().await?;
//! assert!(result.verdict.is_valid(), "{}", result.verdict);
//! # Ok(())
//! # }
//! ```

mod admin;
mod application;
mod arrivals;
mod cluster_load;
pub mod commit;
mod connection;
pub mod cpu;
mod delay;
mod error;
mod failovers;
pub mod faults;
pub mod fleet;
pub mod handoff;
pub mod interactive;
pub mod link_faults;
mod load;
mod local_nodes;
pub mod long_queries;
pub mod neighbours;
mod options;
pub mod postponed;
mod proxies;
mod resources;
pub mod runaway;
mod session;
pub mod soak;
mod tables;
mod target;
mod waits;
mod workload;
pub mod zones;

pub use admin::AdminClient;
pub use error::{COMMITTED_LABEL, Error, is_commit_confirmed};
pub use load::{Load, LoadResult};
pub use local_nodes::{LocalNodes, pause_process};
pub use options::{LoadOptions, Rate, Statements, Workload};
pub use proxies::{Impairment, Proxies};
pub use session::ClientError;
pub use target::{Database, Process, Target};
pub use tenure_checker::Isolation;
pub use waits::{Percentiles, Wait, Waits};
