//! Runs the acceptor's tests in the cluster versions that precede `tenure cluster upgrade`.

#![allow(
    clippy::duplicate_mod,
    reason = "a test's module path selects its cluster version"
)]

macro_rules! include_tests {
    ($name:ident) => {
        #[path = "."]
        mod $name {
            #[path = "disk_faults.rs"]
            mod disk_faults;
            #[path = "registration.rs"]
            mod registration;
            #[path = "removal.rs"]
            mod removal;
            #[path = "replication.rs"]
            mod replication;
            #[path = "restart.rs"]
            mod restart;
        }
    };
}

include_tests!(version_2);
include_tests!(version_3);
