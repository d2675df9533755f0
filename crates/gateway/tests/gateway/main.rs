//! Runs a gateway against a scripted controller and scripted writers, over real sockets.

mod cluster;
mod extended;
mod faults;
mod outcomes;
mod raw_client;
mod simple;
mod startup;
mod writer;
