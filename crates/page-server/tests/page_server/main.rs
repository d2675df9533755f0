//! Page servers behind real sockets, with scripted acceptors, a scripted controller and an object
//! store whose faults the tests control.

mod bundles;
mod clocks;
mod compaction;
mod feed;
mod generations;
mod random_branches;
mod random_faults;
mod reads;
mod retries;
mod staged_records;
mod startup_image;
mod store_faults;
mod support;
mod uploads;
mod verification;

// Links SQLite for rusqlite.
use tenure_engine as _;
mod warm_caches;
