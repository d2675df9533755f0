//! Scripts that drive the catalog and a planner through each operation, with no I/O.

mod admission;
mod autoscaler;
mod balancer;
mod clock_steps;
mod deferred_seals;
mod deletion;
mod failure_detector;
mod handoff;
mod history;
mod lifecycle;
mod link_faults;
mod link_plans;
mod ownership;
mod placement;
mod proposed_placements;
mod random_schedules;
mod requests;
mod restoration;
mod restore_in_place;
mod script;
mod storage;
mod suspension;
mod usage;
mod versions;
mod zone_balance;
mod zones;
