//! Tests of the log protocol. Scripts, the model checker and random schedules all drive the
//! production state machines through one [`cluster::Cluster`], under the same invariants.

mod acceptor_node;
mod cluster;
mod controller;
mod invariants;
mod network;

mod election;
mod fencing;
mod flow_control;
mod malformed_messages;
mod membership;
mod model;
mod random;
mod recovery;
mod trimming;
