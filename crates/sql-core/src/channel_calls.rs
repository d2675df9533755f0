//! `LISTEN`, `UNLISTEN`, `NOTIFY` and `pg_notify` become calls of SQLite functions that the engine implements.

/// Takes the channel.
pub const LISTEN_FUNCTION: &str = "tenure_listen";
/// Takes the channel, or NULL for all.
pub const UNLISTEN_FUNCTION: &str = "tenure_unlisten";
/// Takes the channel and the payload.
pub const NOTIFY_FUNCTION: &str = "tenure_notify";
