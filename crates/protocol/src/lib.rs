//! Identifiers, messages and record formats that all Tenure nodes share.
//!
//! A database is a log of [records](record), each the page deltas of one commit. One writer at a
//! time extends that log, under a [`TermGrant`] from the controller. [`messages`] has one module
//! for each conversation between two roles.

mod cluster;
mod diff;
mod ids;
mod isolation;
mod limits;
mod login;
pub mod messages;
pub mod notification;
pub mod outcome;
pub mod page;
pub mod record;
pub mod schema_pages;
mod service;
mod sql_error;
pub mod staging;
pub mod statement;
mod store_owner;
pub mod version;

pub use cluster::{
    ConcurrencyControl, ConsumedSeal, DatabaseSettings, Membership, Peer, Role, Route, Seal,
    SessionStatePolicy, Size, TermGrant, WriterLocation,
};
pub use ids::{
    CatalogId, DatabaseId, Epoch, HandoffId, Lsn, NodeId, ParseSessionIdError, Revision, SessionId,
    Term, WriterId,
};
pub use isolation::{DefaultIsolation, IsolationLevel, IsolationName, SessionIsolation};
pub use limits::{GatewaySettings, IdleLeaseTimeout, ResourceLimits};
pub use login::{Login, LoginAccess, LoginGrant};
pub use service::{Service, ServiceKind};
pub use sql_error::{ErrorFields, ErrorOrigin, SqlError, SqlState};
pub use store_owner::StoreOwner;
pub use version::{Build, ClusterVersion, UnsupportedVersion, VersionRange};
