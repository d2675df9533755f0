//! What the engine needs from its host.

use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use tenure_protocol::messages::activity::SessionActivity;
use tenure_protocol::messages::compute_control::IndexPhase;
use tenure_protocol::notification::NotificationBatch;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::page::PageNumber;
use tenure_protocol::staging::RecordKind;
use tenure_protocol::{ClusterVersion, Lsn, SessionId, SqlError};
use tenure_sql::SessionSignal;
use tenure_sql::schema::Migration;

/// The log and the pages of one database. No method may call back into the engine.
pub trait Storage: 'static {
    /// Returns the pages as of `lsn`, in the order of `page_numbers`, which has at most
    /// [`MAX_PAGES_PER_REQUEST`](tenure_protocol::messages::page_server::MAX_PAGES_PER_REQUEST)
    /// entries. None of them changed after `last_written_lsn`, which may not be durable yet.
    fn fetch_pages(
        &self,
        page_numbers: Vec<PageNumber>,
        lsn: Lsn,
        last_written_lsn: Lsn,
    ) -> LocalBoxFuture<'static, Result<Vec<Bytes>, SqlError>>;

    /// Appends the record at the next LSN. It is called at each local commit, and for each staged record.
    fn append_record(&self, record: Bytes, origin: RecordOrigin);

    /// Precedes a commit that only notifies while a staged run is open, which a record of its own would discard.
    fn report_unlogged_commit(&self) {}

    /// Returns an LSN through which the log is durable. A higher one only makes replies wait longer.
    fn get_durable_lsn(&self) -> Lsn {
        Lsn(u64::MAX)
    }

    /// Polled by the holder of the write lock before it starts writing.
    fn poll_write_capacity(&self, context: &mut Context<'_>) -> Poll<()>;

    /// Precedes each record of a staged commit.
    fn wait_for_staging_capacity(self: Rc<Self>, _kind: RecordKind) -> LocalBoxFuture<'static, ()> {
        Box::pin(poll_fn(move |context| self.poll_write_capacity(context)))
    }

    /// Precedes each turn of an index build, whose previous commit has `lsn`.
    fn wait_for_index_turn(
        self: Rc<Self>,
        lsn: Lsn,
        _phase: Option<IndexPhase>,
    ) -> LocalBoxFuture<'static, ()> {
        Box::pin(async move {
            while self.get_durable_lsn() < lsn {
                tokio::task::yield_now().await;
            }
        })
    }

    /// Returns whether every gateway has closed the sessions whose advisory locks a lost writer held.
    /// Otherwise it starts to find out.
    fn confirm_sessions(&self) -> bool {
        true
    }

    /// Answers `Database::read_notifications`. The batch may reach the client once `gate_lsn` is durable.
    fn send_notifications(&self, _session: SessionId, _batch: NotificationBatch, _gate_lsn: Lsn) {}

    /// Asks the gateways for the database's sessions.
    fn list_sessions(self: Rc<Self>) -> LocalBoxFuture<'static, Vec<SessionActivity>> {
        Box::pin(async { Vec::new() })
    }

    /// Returns false if no session of the database has `process_id`. It has no effect before it is polled.
    fn signal_session(
        self: Rc<Self>,
        _process_id: i32,
        _signal: SessionSignal,
    ) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// Returns the version whose formats every other writer can read. It never falls.
    fn get_cluster_version(&self) -> ClusterVersion {
        ClusterVersion::NEWEST
    }

    /// Asks the host to run `Database::migrate` in a task. It must not call the engine.
    fn request_migration(&self, _migration: Migration) {}

    /// Asks the host to run `Database::refresh_statistics` in a task.
    fn request_statistics(&self) {}

    /// Follows the commits of `sessions`, in that order, by the records after `base_lsn`. It is called for the batches
    /// of the commit queue, which any request may publish, so that a test can find their serial order.
    fn record_queued_commits(&self, _base_lsn: Lsn, _sessions: &[SessionId]) {}
}
