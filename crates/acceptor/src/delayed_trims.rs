//! Keeps uploaded records for a while, since only they name the requests that they commit.
//!
//! A new writer reads them to [resolve outcomes](tenure_protocol::outcome). A restart forgets the
//! pending trims, which page servers then send again.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use tenure_protocol::{DatabaseId, Epoch, Lsn};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use crate::DISK_CHECK_INTERVAL;
use crate::acceptor::Acceptor;

#[derive(Default)]
pub struct DelayedTrims {
    queue: RefCell<VecDeque<Trim>>,
    trim_queued: Notify,
}

struct Trim {
    database: DatabaseId,
    lsn: Lsn,
    /// After a restore, the log may have other records at the same LSNs.
    epoch: Epoch,
    received_at: Instant,
}

fn find_epoch(acceptor: &Acceptor, database: DatabaseId) -> Option<Epoch> {
    let state = acceptor.state.borrow();
    let promised_term = state
        .logs
        .get(&database)?
        .machine
        .get_metadata()
        .promised_term;
    Some(database.get_term_epoch(promised_term))
}

pub fn queue_trim(acceptor: &Acceptor, database: DatabaseId, lsn: Lsn) {
    if let Some(epoch) = find_epoch(acceptor, database) {
        acceptor.delayed_trims.queue.borrow_mut().push_back(Trim {
            database,
            lsn,
            epoch,
            received_at: Instant::now(),
        });
        acceptor.delayed_trims.trim_queued.notify_one();
    }
}

/// Applies each trim after `delay`, or as soon as the disk lacks space.
pub async fn apply_trims(acceptor: &Acceptor, delay: Duration) -> Infallible {
    loop {
        let trim = acceptor.delayed_trims.queue.borrow_mut().pop_front();
        let Some(trim) = trim else {
            acceptor.delayed_trims.trim_queued.notified().await;
            continue;
        };
        let due_at = trim.received_at + delay;
        while Instant::now() < due_at && !acceptor.lacks_space() {
            sleep_until(due_at.min(Instant::now() + DISK_CHECK_INTERVAL)).await;
        }
        if find_epoch(acceptor, trim.database) == Some(trim.epoch) {
            acceptor.update_log(trim.database, |log| (log.trim(trim.lsn), ()));
        }
        tokio::task::coop::consume_budget().await;
    }
}
