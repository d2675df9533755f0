//! Keeps the interrupts of requests that have no task in the session table.

use std::cell::{Cell, RefCell};

use rustc_hash::FxHashMap;
use tenure_protocol::SessionId;
use tenure_runtime::task::Interrupt;
use tokio::sync::Notify;

/// See [`Dispatcher::open_interrupt_log`](super::Dispatcher::open_interrupt_log).
#[derive(Default)]
pub struct InterruptLog {
    interrupts: RefCell<FxHashMap<SessionId, Interrupt>>,
    /// The database has been frozen or closed.
    is_stopped: Cell<bool>,
    changed: Notify,
}

impl InterruptLog {
    pub(super) fn record_interrupt(&self, session: SessionId, interrupt: Interrupt) {
        (self.interrupts.borrow_mut().entry(session))
            .and_modify(|it| *it = interrupt.max(*it))
            .or_insert(interrupt);
        self.changed.notify_waiters();
    }

    pub(super) fn record_stop(&self) {
        self.is_stopped.set(true);
        self.changed.notify_waiters();
    }

    pub fn find_interrupt(&self, session: SessionId) -> Option<Interrupt> {
        self.interrupts.borrow().get(&session).copied()
    }

    /// Returns once one of `sessions` has an interrupt, or the database has stopped.
    pub async fn wait_for_interrupt(&self, sessions: impl Iterator<Item = SessionId> + Clone) {
        let is_interrupted = |session| self.find_interrupt(session).is_some();
        while !self.is_stopped.get() && !sessions.clone().any(is_interrupted) {
            self.changed.notified().await;
        }
    }
}
