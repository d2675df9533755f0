//! Scripted schedules for the writer state machine, on production acceptors.

mod acceptor_restarts;
mod advisory_locks;
mod feed;
mod handoff;
mod host;
mod leases;
mod outcomes;
mod output_gate;
mod stalls;
mod standby;
mod transactions;
