//! Lets a request wait for a change to one database's entry.
//!
//! Tokio's `watch` wakes its receivers in a random order, which the simulator could not replay.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_protocol::{DatabaseId, Route};
use tokio::sync::Notify;

/// Holds a channel only for a database that is being watched.
#[derive(Default)]
pub struct Watchers(Mutex<FxHashMap<DatabaseId, Channel>>);

#[derive(Default)]
struct Channel {
    watcher_count: usize,
    change_count: u64,
    early_route: Option<Route>,
    changed: Arc<Notify>,
}

pub(crate) struct Watcher<'a> {
    watchers: &'a Watchers,
    id: DatabaseId,
    seen_change_count: u64,
    changed: Arc<Notify>,
}

impl Watchers {
    /// Subscribe before reading the entry, so that no change falls in between.
    pub(crate) fn subscribe(&self, id: DatabaseId) -> Watcher<'_> {
        let mut channels = self.0.lock();
        let channel = channels.entry(id).or_default();
        channel.watcher_count += 1;
        Watcher {
            watchers: self,
            id,
            seen_change_count: channel.change_count,
            changed: Arc::clone(&channel.changed),
        }
    }

    /// `early_route` is a route that a writer has reported and the catalog does not show yet.
    pub fn notify(&self, id: DatabaseId, early_route: Option<Route>) {
        if let Some(channel) = self.0.lock().get_mut(&id) {
            channel.notify(early_route);
        }
    }

    pub fn is_watched(&self, id: DatabaseId) -> bool {
        self.0.lock().contains_key(&id)
    }

    pub fn notify_all(&self) {
        for channel in self.0.lock().values_mut() {
            channel.notify(None);
        }
    }
}

impl Channel {
    fn notify(&mut self, early_route: Option<Route>) {
        self.change_count += 1;
        self.early_route = early_route;
        self.changed.notify_waiters();
    }
}

impl Watcher<'_> {
    /// Returns the notification's early route, if it has one.
    pub async fn wait_for_change(&mut self) -> Option<Route> {
        loop {
            let changed = self.changed.notified();
            {
                let channel = &self.watchers.0.lock()[&self.id];
                if channel.change_count != self.seen_change_count {
                    self.seen_change_count = channel.change_count;
                    return channel.early_route.clone();
                }
            }
            changed.await;
        }
    }
}

impl Drop for Watcher<'_> {
    fn drop(&mut self) {
        let mut channels = self.watchers.0.lock();
        match channels.get_mut(&self.id) {
            Some(channel) if channel.watcher_count > 1 => channel.watcher_count -= 1,
            _ => drop(channels.remove(&self.id)),
        }
    }
}
