//! Holds clusters of real processes to the promises of `docs/guarantees.md` while nodes fail.
//!
//! Every scenario has the same shape. A [`run::Run`] starts a load and some observer sessions on a
//! new database; the scenario injects faults, declares them as [`promises::Faults`] and heals the
//! cluster; and [`promises::check_record`] judges everything that the clients saw.

// Only a build with debug assertions has failpoints.
#![cfg(debug_assertions)]

mod churn;
mod cluster;
mod disk_damage;
mod fault_intervals;
mod handoff_step;
mod moving_transactions;
mod observers;
mod promises;
mod quiet_database;
mod run;
mod zone_layout;

mod benchmark;
mod controllers;
mod disks;
mod fencing;
mod handoffs;
mod isolation_levels;
mod leases;
mod link_matrix;
mod links;
mod outages;
mod outcomes;
mod partitions;
mod planted_violations;
mod random_mix;
mod restarts;
mod standbys;
mod zones;

use tenure_test_support as support;
