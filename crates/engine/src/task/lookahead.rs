//! What a step remembers between the times that it fetches pages ahead.

use std::cell::Cell;

use tenure_protocol::page::PageNumber;

thread_local! {
    /// Makes SQLite call the engine at the next iteration of a loop. It may have been set for another task.
    static FLAG: Cell<bool> = const { Cell::new(false) };
}

/// The result is valid until the thread ends.
pub fn get_lookahead_flag() -> *const bool {
    FLAG.with(|flag| flag.as_ptr().cast_const())
}

#[derive(Clone, Copy, Default)]
pub struct Lookahead {
    pub completed_count: u32,
    /// How many leaves of a scan were last planned, and the first of them.
    pub leaf_count: usize,
    pub next_leaf: Option<PageNumber>,
    /// The last window of lookups: its rows, its predicted seeks, and the connection's count of seeks.
    pub last_lookups: Option<(usize, usize, u32)>,
}

impl Lookahead {
    pub fn clear_flag() {
        FLAG.set(false);
    }
}

#[derive(Default)]
pub struct LookaheadCell {
    is_due: Cell<bool>,
    state: Cell<Lookahead>,
}

impl LookaheadCell {
    pub fn record_miss(&self) {
        self.is_due.set(true);
        FLAG.set(true);
    }

    /// Precedes an attempt, since other tasks may have cleared the flag during the wait.
    pub fn restore_flag(&self) {
        if self.is_due.get() {
            FLAG.set(true);
        }
    }

    pub fn take_if_due(&self) -> Option<Lookahead> {
        self.is_due.take().then(|| self.state.get())
    }

    /// The waits of the lookahead itself call for no further one.
    pub fn finish(&self, state: Lookahead) {
        self.is_due.set(false);
        self.state.set(state);
    }

    pub fn reset(&self) {
        self.finish(Lookahead::default());
    }
}
