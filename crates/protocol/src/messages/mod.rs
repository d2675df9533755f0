//! The messages between nodes, one module for each conversation.
//!
//! | Module | From | To | Kind |
//! | --- | --- | --- | --- |
//! | [`session`] | gateway | compute | stream |
//! | [`append`] | compute | acceptor | stream |
//! | [`handoff`] | compute | compute | stream |
//! | [`log_feed`] | page server | acceptor | stream |
//! | [`page_server`] | compute, controller | page server | calls |
//! | [`controller`] | any node | controller | calls |
//! | [`probe`] | controller | any node | calls |
//! | [`compute_control`], [`gateway_control`], [`acceptor_control`] | controller | that role | calls |
//!
//! Every call is idempotent: a caller that gets no response repeats it.

pub mod acceptor_control;
pub mod activity;
pub mod append;
pub mod compute_control;
pub mod controller;
pub mod gateway_control;
pub mod handoff;
pub mod links;
pub mod log_feed;
pub mod page_server;
pub mod probe;
pub mod session;
pub mod standby;
pub mod thread_load;
pub mod usage;
