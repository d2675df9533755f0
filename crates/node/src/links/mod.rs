//! How well this node reaches the nodes that it sends requests to.
//!
//! [`LinkEstimate`], [`LinkMonitor`] and [`LeaderSearch`] do no I/O and read no clock, so the
//! simulator runs them too. [`Links`] connects the monitor to the network.

mod driver;
mod estimate;
mod leader_search;
mod monitor;
mod relay_choice;
mod round_timer;

pub use driver::Links;
pub use estimate::{LinkEstimate, ROUND_INTERVAL, RoundTrip, SLOW_ROUND_TRIP};
pub use leader_search::LeaderSearch;
pub use monitor::{LinkMonitor, PING_TIMEOUT};
pub use relay_choice::choose_relay;
