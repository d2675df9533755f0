//! Connects the two ends of a [feed](tenure_consensus::feed) to engines and the network.
//!
//! | End | Drives the protocol | Reads or writes the engine |
//! | --- | --- | --- |
//! | Old writer | `feed` | `source` |
//! | Candidate | `follow` | `target` |

mod feed;
mod final_part;
mod follow;
mod page_copy;
mod source;
mod target;

pub use feed::HostedFeed;
pub use follow::{Candidacy, serve_predecessor};
