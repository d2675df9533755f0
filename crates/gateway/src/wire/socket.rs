//! The kinds of stream that a client is reached through, and how each passes to another process.

use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use tokio::io::{
    AsyncRead, AsyncWrite, AsyncWriteExt, DuplexStream, Empty, Join, copy, sink, split,
};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;

/// How long a client has to accept its fatal error.
pub(super) const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) trait Socket: AsyncRead + AsyncWrite + Send + Unpin {
    /// Returns `None` if the stream has state that its descriptor does not carry.
    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

impl Socket for TcpStream {
    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.as_fd())
    }
}

/// Leads to the replaced process that runs [`relay_stream`] for the client.
impl Socket for UnixStream {
    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.as_fd())
    }
}

impl Socket for TlsStream<Box<dyn Socket>> {}

/// Leads to the handler of an HTTP request.
impl Socket for DuplexStream {}

impl Socket for Empty {}

impl<R: AsyncRead + Send + Unpin, W: AsyncWrite + Send + Unpin> Socket for Join<R, W> {}

/// Copies in both directions, until the session has closed and the client has read its last bytes.
pub(super) async fn relay_stream(client: Box<dyn Socket>, mut session: UnixStream) {
    let (mut client_reader, mut client_writer) = split(client);
    let (mut session_reader, mut session_writer) = session.split();
    let mut forward_input = std::pin::pin!(async {
        let _ = copy(&mut client_reader, &mut session_writer).await;
        let _ = session_writer.shutdown().await;
        // Closing a socket with unread input resets it, which could discard a fatal error.
        let _ = copy(&mut client_reader, &mut sink()).await;
    });
    let mut forward_output = std::pin::pin!(async {
        // A session that closes with unread input ends this with an error, after all its output.
        let _ = copy(&mut session_reader, &mut client_writer).await;
        let _ = client_writer.shutdown().await;
    });
    tokio::select! {
        () = &mut forward_input => drop(timeout(CLOSE_TIMEOUT, forward_output).await),
        () = &mut forward_output => drop(timeout(CLOSE_TIMEOUT, forward_input).await),
    }
}
