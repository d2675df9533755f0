//! The log and handoff protocols as state machines without I/O.

pub mod feed;
pub mod log;
pub mod writer;
