//! What a database and its sessions keep between requests.

mod commit_queue;
mod database;
mod garbage;
mod session;

pub use self::commit_queue::{CommitQueue, CommitState, PendingCommit, QueuedCommit};
pub use self::database::DatabaseState;
pub use self::session::{Session, SessionSlot, SessionTable};
