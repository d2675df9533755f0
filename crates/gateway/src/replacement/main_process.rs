//! Keeps the pid that a service manager knows valid across replacements.
//!
//! The *main process* is the one that the service manager started. Once replaced, it stays until
//! its successors have exited. It holds one end of a socket pair, and every process that serves
//! holds the other, so each side sees the other's exit.

use std::io::{self, Write};
use std::os::unix::net::UnixStream;

use rustix::net::{RecvFlags, recv};
use tokio::io::Interest;

/// One end of the pair.
pub(crate) struct MainProcessLink(pub UnixStream);

impl MainProcessLink {
    pub fn create_pair() -> io::Result<(Self, Self)> {
        let (main_end, serving_end) = UnixStream::pair()?;
        main_end.set_nonblocking(true)?;
        serving_end.set_nonblocking(true)?;
        Ok((Self(main_end), Self(serving_end)))
    }

    /// Passes `SIGTERM` on to the processes that serve.
    pub fn request_stop(&self) {
        // The write fails only if they have exited.
        let _ = (&self.0).write(&[0]);
    }

    /// Returns `true` after [`Self::request_stop`], and `false` if the other side exits first.
    pub async fn wait_for_stop_request(&self) -> io::Result<bool> {
        let socket = tokio::net::UnixStream::from_std(self.0.try_clone()?)?;
        // The byte stays in the socket for the other processes that share this end.
        let peek = || Ok(recv(&socket, &mut [0], RecvFlags::PEEK)?.1);
        Ok(socket.async_io(Interest::READABLE, peek).await? > 0)
    }
}
