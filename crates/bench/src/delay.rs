//! Stands in for a network between the client and the writer.
//!
//! A session waits one round trip before each statement. For a server that is the same as a delay on
//! the wire: the time from a reply to the next request. The timer has its own thread, because Tokio's
//! round to a millisecond.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

#[derive(Clone)]
pub struct Delay {
    duration: Duration,
    /// Every wait is equally long, so deadlines arrive in order. Each caller bounds its own.
    deadlines: mpsc::Sender<(Instant, oneshot::Sender<()>)>,
}

impl Delay {
    /// The thread ends with the last clone.
    pub fn start(duration: Duration) -> std::io::Result<Self> {
        let (deadlines, receiver) = mpsc::channel::<(Instant, oneshot::Sender<()>)>();
        std::thread::Builder::new().spawn(move || {
            let _ = nix::sys::prctl::set_timerslack(1);
            for (deadline, waiter) in receiver {
                std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
                let _ = waiter.send(());
            }
        })?;
        Ok(Self {
            duration,
            deadlines,
        })
    }

    /// The delay starts with the call, not with the first poll.
    pub fn wait_for_delay(&self) -> impl Future<Output = ()> + use<> {
        let (waiter, expiry) = oneshot::channel();
        let _ = self
            .deadlines
            .send((Instant::now() + self.duration, waiter));
        async { drop(expiry.await) }
    }
}
