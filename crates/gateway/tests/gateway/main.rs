//! Runs a gateway against a scripted controller and scripted writers, over real sockets.

mod cluster;
mod disconnects;
mod extended;
mod faults;
mod held_cleanup;
mod interrupts;
mod outcomes;
mod pending_logins;
mod pipelines;
mod portals;
mod raw_client;
mod simple;
mod startup;
mod writer;
