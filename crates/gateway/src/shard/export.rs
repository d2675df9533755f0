//! Tells a shard's sessions when to move to the successor.

use std::rc::Rc;
use std::time::Duration;

use tokio::task::{spawn_local, yield_now};
use tokio::time::timeout;

use super::Shard;
use crate::replacement::Channel;

/// A session is not served in transit, so the others keep working here until there is room.
const MAX_SESSIONS_IN_TRANSIT: usize = 16;
/// Sessions whose writer does not answer delay each further batch by this much.
const TRANSIT_TIMEOUT: Duration = Duration::from_millis(20);

impl Shard {
    pub(super) fn set_successor(self: &Rc<Self>, successor: Option<Channel>) {
        if successor.is_some() {
            spawn_local(self.clone().request_exports());
        }
        self.successor.replace(successor);
    }

    pub fn has_successor(&self) -> bool {
        self.successor.borrow().is_some()
    }

    async fn request_exports(self: Rc<Self>) {
        let entries: Vec<_> = self.state.borrow().sessions.values().cloned().collect();
        let mut transit_count = self.transit_count.subscribe();
        for batch in entries.chunks(MAX_SESSIONS_IN_TRANSIT / 2) {
            batch.iter().for_each(|entry| entry.request_export());
            yield_now().await;
            let has_room = transit_count.wait_for(|count| *count <= MAX_SESSIONS_IN_TRANSIT / 2);
            let _ = timeout(TRANSIT_TIMEOUT, has_room).await;
        }
    }
}
