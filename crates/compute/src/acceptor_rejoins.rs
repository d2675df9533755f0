//! Tells a shard's writers of a new connection to an acceptor, a few at a time.
//!
//! Each then catches that acceptor up with reads from the others, on the connections that carry every
//! commit, and asks for a term if it has restarted. Thousands at once would delay commits for seconds.

use std::rc::Rc;
use std::time::Duration;

use tenure_protocol::Peer;
use tokio::time::{Instant, sleep};

use crate::writer_handle::WriterHandle;

const MAX_RUNNING_COUNT: usize = 64;
/// A writer that takes longer has a large backlog or waits for another node, and no longer counts.
const REJOIN_TIMEOUT: Duration = Duration::from_secs(1);
const STEP_INTERVAL: Duration = Duration::from_millis(5);
/// The search for blocked writers visits every waiting one, so it runs once in this many steps.
const SEARCH_PERIOD: u32 = 10;

pub trait AcceptorUser {
    fn connect_acceptor(&self, acceptor: &Peer);
    fn is_catching_up(&self, acceptor: &Peer) -> bool;
    /// Returns whether it may need this acceptor for a majority.
    fn is_blocked(&self) -> bool;
}

impl AcceptorUser for Rc<WriterHandle> {
    fn connect_acceptor(&self, acceptor: &Peer) {
        // An election since the connection opened has connected it already, or changed the membership.
        if self.uses_acceptor(acceptor) && !self.get_machine().is_connected_to(&acceptor.id) {
            self.update(|machine, _| machine.handle_acceptor_connected(&acceptor.id));
        }
    }

    fn is_catching_up(&self, acceptor: &Peer) -> bool {
        self.get_machine().is_acceptor_behind(&acceptor.id)
    }

    fn is_blocked(&self) -> bool {
        self.get_machine().is_blocked_by_acceptors()
    }
}

/// Drop it when the connection closes.
pub async fn rejoin_acceptor<W: AcceptorUser>(acceptor: &Peer, mut waiting: Vec<W>) {
    let mut running: Vec<(W, Instant)> = Vec::new();
    for step in (0..SEARCH_PERIOD).cycle() {
        let now = Instant::now();
        running.retain(|(writer, deadline)| now < *deadline && writer.is_catching_up(acceptor));
        if step == 0 {
            let blocked = waiting.extract_if(.., |writer| writer.is_blocked());
            blocked.for_each(|writer| writer.connect_acceptor(acceptor));
        }
        while running.len() < MAX_RUNNING_COUNT
            && let Some(writer) = waiting.pop()
        {
            writer.connect_acceptor(acceptor);
            running.push((writer, now + REJOIN_TIMEOUT));
        }
        if waiting.is_empty() {
            return;
        }
        sleep(STEP_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::pin::pin;

    use tokio::time::timeout;

    use super::*;

    #[derive(Default)]
    struct MockWriter {
        connection_count: Cell<usize>,
        has_caught_up: Cell<bool>,
        is_blocked: Cell<bool>,
    }

    impl AcceptorUser for &MockWriter {
        fn connect_acceptor(&self, _: &Peer) {
            self.connection_count.update(|count| count + 1);
        }

        fn is_catching_up(&self, _: &Peer) -> bool {
            !self.has_caught_up.get()
        }

        fn is_blocked(&self) -> bool {
            self.is_blocked.get()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn writers_rejoin_a_few_at_a_time_and_a_blocked_one_at_once() {
        let writers = Vec::from_iter((0..1000).map(|_| MockWriter::default()));
        let count_connected = || {
            writers
                .iter()
                .map(|it| it.connection_count.get())
                .sum::<usize>()
        };
        let acceptor = Peer {
            id: "acceptor".into(),
            address: "acceptor:1".into(),
        };
        let mut rejoin = pin!(rejoin_acceptor(&acceptor, writers.iter().collect()));
        let mut run_for = async |milliseconds| {
            timeout(Duration::from_millis(milliseconds), &mut rejoin)
                .await
                .is_ok()
        };
        run_for(100).await;
        assert_eq!(count_connected(), MAX_RUNNING_COUNT);

        writers[0].is_blocked.set(true);
        writers[999].has_caught_up.set(true);
        run_for(100).await;
        assert_eq!(writers[0].connection_count.get(), 1);
        assert_eq!(count_connected(), MAX_RUNNING_COUNT + 2);

        assert!(run_for(60_000).await);
        assert!(writers.iter().all(|it| it.connection_count.get() == 1));
    }
}
