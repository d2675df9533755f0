//! Resolves host names in the background, so that a slow resolver delays only a name's first use.
//!
//! Every connection starts a lookup, unless one is in progress. If the lookup is slow or fails, the
//! connection uses the previous result.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smol_str::SmolStr;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// A lookup that has taken this long is not awaited if there is a previous result.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(50);

#[derive(Default)]
struct Entry {
    /// The latest success, or the latest failure if there has been none.
    result: Option<Result<Vec<SocketAddr>, Arc<io::Error>>>,
    lookup_started_at: Option<Instant>,
}

#[derive(Default)]
struct Resolver(Mutex<FxHashMap<SmolStr, watch::Sender<Entry>>>);

pub(crate) async fn resolve_address(address: &SmolStr) -> io::Result<Vec<SocketAddr>> {
    static RESOLVER: LazyLock<Resolver> = LazyLock::new(Resolver::default);
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let name = address.clone();
    let look_up = move || Ok(name.to_socket_addrs()?.collect());
    RESOLVER.resolve_name(address, look_up).await
}

impl Resolver {
    async fn resolve_name(
        &self,
        name: &SmolStr,
        look_up: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let (mut entry, started_at) = self.start_lookup(name, look_up)?;
        let has_addresses = matches!(entry.borrow().result, Some(Ok(_)));
        // The wait fails only without a sender, which `self` holds.
        let lookup = async { drop(entry.wait_for(|it| it.lookup_started_at.is_none()).await) };
        match has_addresses {
            true => drop(timeout_at(started_at + REFRESH_TIMEOUT, lookup).await),
            false => lookup.await,
        }
        let result = entry.borrow().result.clone();
        (result.expect("a lookup has finished")).map_err(io::Error::other)
    }

    /// Also returns when the lookup in progress started.
    fn start_lookup(
        &self,
        name: &SmolStr,
        look_up: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<(watch::Receiver<Entry>, Instant)> {
        let mut entries = self.0.lock();
        let entry = entries.entry(name.clone()).or_default();
        if let Some(started_at) = entry.borrow().lookup_started_at {
            return Ok((entry.subscribe(), started_at));
        }
        let (sender, now) = (entry.clone(), Instant::now());
        let run_lookup = move || {
            let result = look_up().map_err(Arc::new);
            sender.send_modify(|entry| {
                entry.lookup_started_at = None;
                if result.is_ok() || !matches!(entry.result, Some(Ok(_))) {
                    entry.result = Some(result);
                }
            });
        };
        entry.send_modify(|entry| entry.lookup_started_at = Some(now));
        let builder = std::thread::Builder::new().name("resolver".into());
        (builder.spawn(run_lookup))
            .inspect_err(|_| entry.send_modify(|entry| entry.lookup_started_at = None))?;
        Ok((entry.subscribe(), now))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn lookup_outlives_its_caller_and_serves_while_the_next_one_hangs() {
        let (resolver, name) = (Resolver::default(), SmolStr::from("controller:7000"));
        let addresses = vec![SocketAddr::from(([127, 0, 0, 1], 7000))];
        let create_lookup = || {
            let (sender, receiver) = mpsc::channel();
            (sender, move || receiver.recv().map_err(io::Error::other))
        };
        let (first_result, look_up) = create_lookup();
        let first_use = resolver.resolve_name(&name, look_up);
        assert!(timeout_at(Instant::now(), first_use).await.is_err());
        first_result.send(addresses.clone()).unwrap();
        for _ in 0..3 {
            // The lookup hangs until the end of the iteration, and then fails.
            let (_result, look_up) = create_lookup();
            assert_eq!(
                resolver.resolve_name(&name, look_up).await.unwrap(),
                addresses
            );
        }
    }
}
