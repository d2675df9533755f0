//! The order in which foreign key actions and checks run, which is PostgreSQL's.
//!
//! Writing a row only queues *events*. They run after the statement's last row, first in, first out, and
//! an action appends the events of the rows that it changes. So a cascade is breadth first. For one row, the
//! keys that reference it come first and then its own, each from the oldest to the newest.
//!
//! SQLite compiles a *handler* for each kind of event into the statement (`patches/foreign_keys`). An event is
//! the index of its handler and a record of values, which this module does not interpret.
//!
//! - [`EventQueue`] holds the events of one running statement.
//! - [`DeferredChecks`] holds the checks that wait for a transaction's commit.
//! - `sqlite/key_hook.rs` connects both to SQLite.

mod copy_events;
mod deferred;
mod deferred_triggers;
mod event_list;
mod memory_charge;
mod postponed_copy;
mod queue;
mod updated_children;

pub use self::copy_events::CopyStart;
pub use self::deferred::{DeferredChecks, DeferredPosition, KeyChecker, KeyChecks, KeyDescription};
pub use self::deferred_triggers::TRIGGER_INDEX;
pub use self::memory_charge::MemoryCharge;
pub use self::queue::{CheckKind, ChildWrite, Event, EventQueue, NextEvent, Violation};
