//! Compares each structure with SQLite or with a simple model.

mod intention_locks;
mod key_order;
mod lock_model;
mod lock_schedules;
mod notifications;
mod removals;
mod validation;

use tenure_engine as _;
