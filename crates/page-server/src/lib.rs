//! The page-server role: follows committed logs and rebuilds any page at any retained LSN.
//!
//! ```text
//! acceptor ──feed──> memory ──upload──> history layer ──compaction──> summary layer
//!                       │                     └───────── index ───────────┘
//!                       └──────── snapshot ────────────────┘
//! ```
//!
//! A request that names a log loads its database: the newest index from the object store, then the
//! records that follow it from an acceptor. A read takes a snapshot of both and holds no lock. The
//! page server that the controller attached also uploads, and lets acceptors trim. The object store
//! and the acceptors together hold everything, so a page server starts empty every time.
//! `docs/storage.md` gives the formats.

mod background_queue;
mod bundles;
mod capacity;
mod commit_times;
mod config;
mod context;
mod creation;
mod database;
mod error;
mod feed;
#[doc(hidden)]
pub mod fuzz;
mod handler;
mod index;
mod index_extension;
mod ingested_commits;
mod layer;
mod log_tail;
mod memory;
mod options;
mod ownership;
mod policy;
mod read_ahead;
mod reads;
mod registration;
mod registry;
mod restore_veto;
mod scheduler;
mod server;
mod snapshot;
mod startup_image;
mod storage;
mod store_client;
mod store_copies;
mod ticks;
mod upload_check;
mod validator;
mod verifier;
mod write_exchange;

pub use config::Config;
pub use error::{Error, StorageError};
pub use options::{Options, run};
pub use server::PageServer;
pub use store_client::{is_object_store_used, open_object_store};
