//! Tests of the engine through its public interface.

mod caching;
mod connection_reuse;
mod contention;
mod copy;
mod differential;
mod exclusion;
mod functions;
mod handoff;
mod interleaving;
mod interrupts;
mod limits;
mod literals;
mod locks;
mod many_statements;
mod moves;
mod neighbours;
mod optimistic;
mod predictions;
mod private_pages;
mod rowids;
mod session_state;
mod streaming;
mod support;
mod transactions;
mod values;
mod write_misses;
