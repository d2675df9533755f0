//! Frees what a closed or idle database holds, without stalling the other databases of its thread.
//!
//! The connections of a database with hundreds of tables take tens of milliseconds to drop, and
//! cannot move to another thread.

use tenure_runtime::task::Interrupt;
use tokio::task::yield_now;

use crate::Database;
use crate::connection::Connection;
use crate::state::{Session, SessionSlot};

const SESSIONS_PER_STEP: usize = 16;

/// What a database no longer uses. Dropping it frees everything at once.
#[derive(Default)]
pub struct ReleasedMemory {
    sessions: Vec<Session>,
    connections: Vec<Connection>,
}

impl ReleasedMemory {
    /// Yields about every 100 µs, except within one connection's schema.
    pub async fn free_gradually(mut self) {
        for (index, mut session) in self.sessions.into_iter().enumerate() {
            if index % SESSIONS_PER_STEP == 0 {
                yield_now().await;
            }
            session.transaction = None;
            (self.connections).extend(session.connection.map(|connection| *connection));
        }
        for mut connection in self.connections {
            yield_now().await;
            while connection.drop_oldest_plans() {
                yield_now().await;
            }
        }
    }
}

impl Database {
    /// Closes every session. No request commits afterwards, and new ones are refused with `57P03`.
    pub fn close(&self) -> ReleasedMemory {
        self.shared.is_closed.set(true);
        self.shared.commit_queue.refuse_all();
        self.shared.executors.record_stop();
        self.shared.store.is_staging.set(false);
        self.shared.store.cache.borrow_mut().discard_history();
        self.shared.workers.release_worker_databases();
        self.shared.executors.release_worker_databases();
        let mut sessions = Vec::new();
        (self.shared.sessions.borrow_mut()).retain(|_, slot| {
            match slot {
                SessionSlot::Running(task) => task.control.interrupt(Interrupt::Close),
                SessionSlot::Idle(session) => sessions.push(std::mem::take(session)),
            }
            matches!(slot, SessionSlot::Running(_))
        });
        ReleasedMemory {
            sessions,
            connections: self.shared.pool.take_idle_connections(),
        }
    }

    /// Gives up what an idle database can rebuild without reading storage. The cached pages stay.
    pub fn release_memory(&self) -> ReleasedMemory {
        let mut sessions = self.shared.sessions.borrow_mut();
        sessions.shrink_to_fit();
        self.shared.workers.release_worker_databases();
        self.shared.executors.release_worker_databases();
        self.shared.garbage.clear();
        self.shared.store.cache.borrow_mut().stop_publishing();
        for slot in sessions.values_mut() {
            if let SessionSlot::Idle(session) = slot
                && let Some(connection) = &mut session.connection
            {
                connection.clear_plans();
                connection.handle.release_memory();
            }
        }
        ReleasedMemory {
            sessions: Vec::new(),
            connections: self.shared.pool.take_idle_connections(),
        }
    }
}
