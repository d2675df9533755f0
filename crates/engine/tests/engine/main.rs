//! Tests of the engine through its public interface.

mod caching;
mod connection_reuse;
mod copy;
mod differential;
mod exclusion;
mod functions;
mod handoff;
mod interleaving;
mod interrupts;
mod limits;
mod literals;
mod neighbours;
mod optimistic;
mod rowids;
mod session_state;
mod streaming;
mod support;
mod transactions;
mod write_misses;
