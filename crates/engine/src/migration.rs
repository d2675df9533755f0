//! Migrates what earlier releases stored, in one transaction of the engine's own session.
//!
//! A translation that meets such data requests this, so no other database pays for it. It is an ordinary schema
//! change: readers continue, a handoff waits, and a crash undoes it.

use bytes::Bytes;
use tenure_protocol::statement::{Execution, Output, Request, Step, Timeouts};
use tenure_protocol::{ClusterVersion, Lsn, Revision, SessionId, SqlError};
use tenure_sql::{CONVERTING_MIGRATION, DEFINITION_MIGRATION};

use crate::session::SessionSlot;
use crate::{Database, OutputSink};

/// No gateway has this incarnation.
pub(crate) const MIGRATION_SESSION: SessionId = SessionId {
    gateway: Revision(0),
    sequence: 1,
};
/// Until this version, the cluster can return to the last release with its data unchanged.
const MIGRATION_VERSION: ClusterVersion = ClusterVersion(5);
/// New writers queue behind a migration that waits for an open transaction.
const LOCK_TIMEOUT_MS: u32 = 500;

/// A migration returns no rows.
struct DiscardingSink;

impl OutputSink for DiscardingSink {
    async fn send_partial(&mut self, _: Vec<Output>, _: Lsn) {}
}

impl Database {
    /// Returns true once, when [`Self::migrate`] is due and no open transaction could conflict with it.
    pub fn take_migration_request(&self) -> bool {
        let (shared, request) = (&self.shared, self.shared.pool.get_migration_request());
        let is_idle =
            |slot: &SessionSlot| matches!(slot, SessionSlot::Idle(it) if it.transaction.is_none());
        request.is_made.get()
            && !request.is_taken.get()
            && !shared.is_frozen.get()
            && shared.store.storage.get_cluster_version() >= MIGRATION_VERSION
            && shared.transit_snapshots.borrow().is_empty()
            && shared.sessions.borrow().values().all(is_idle)
            && !request.is_taken.replace(true)
    }

    /// After an error, every row is unchanged. Unless the data has caused it, the next writer tries again.
    pub async fn migrate(&self) -> Result<(), SqlError> {
        let result = self.run_migration(CONVERTING_MIGRATION).await;
        // These classes are a rejected value, a violated constraint, an unusable definition and an exceeded limit.
        if let Err(error) = &result
            && matches!(&error.state.as_str()[..2], "22" | "23" | "42" | "54")
        {
            self.run_migration(DEFINITION_MIGRATION).await?;
        }
        result
    }

    async fn run_migration(&self, sql: &'static str) -> Result<(), SqlError> {
        let request = Request {
            state: Default::default(),
            timeouts: Timeouts {
                lock_ms: LOCK_TIMEOUT_MS,
                ..Timeouts::default()
            },
            steps: vec![Step::Execute(Execution::new(Bytes::from_static(
                sql.as_bytes(),
            )))],
        };
        let completion = self
            .execute(MIGRATION_SESSION, request, &mut DiscardingSink)
            .await;
        self.close_session(MIGRATION_SESSION);
        completion.reply.error.map_or(Ok(()), Err)
    }
}
