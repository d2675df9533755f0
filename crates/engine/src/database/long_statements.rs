//! Reports the progress of the statements that have run for a long time.

use std::cmp::Reverse;
use std::time::Duration;

use tenure_protocol::messages::compute_control::LongStatement;

use crate::Database;
use crate::state::SessionSlot;

const MIN_RUN_TIME: Duration = Duration::from_secs(1);
const MAX_STATEMENT_COUNT: usize = 16;

impl Database {
    /// Returns a staged commit first, however short, and then the longest ones.
    pub fn list_long_statements(&self) -> Vec<LongStatement> {
        let mut statements = Vec::new();
        for (&session, slot) in self.shared.sessions.borrow().iter() {
            let SessionSlot::Running(task) = slot else {
                continue;
            };
            let progress = &task.progress;
            let (run_time, commit) = (progress.get_run_time(), progress.commit.get());
            let index = progress.index.get();
            if run_time >= MIN_RUN_TIME || commit.is_some() || index.is_some() {
                statements.push(LongStatement {
                    session,
                    run_time,
                    read_page_count: progress.read_page_count.get(),
                    changed_page_count: progress.changed_page_count.get(),
                    commit,
                    index,
                });
            }
        }
        statements.sort_by_key(|it| Reverse((it.commit.is_some(), it.run_time)));
        statements.truncate(MAX_STATEMENT_COUNT);
        statements
    }
}
