//! What a database and its sessions keep between requests.

mod database;
mod session;

pub use self::database::DatabaseState;
pub use self::session::{Session, SessionSlot, SessionTable};
