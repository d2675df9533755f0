//! The kinds of stream that a client is reached through, and how each passes to another process.

use std::io;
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
/// A vanished client's session ends after this long, whether or not it was sent anything.
pub(super) const DELIVERY_TIMEOUT: Duration = Duration::from_secs(150);

pub(crate) trait Socket: AsyncRead + AsyncWrite + Send + Unpin {
    /// Returns `None` if the stream has state that its descriptor does not carry.
    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    /// Returns the connection to the client, also from beneath TLS.
    fn get_tcp_stream(&self) -> Option<&TcpStream> {
        None
    }
}

/// Sets how long the bytes that were sent to `socket` may stay unacknowledged. The kernel sends no keepalive meanwhile.
/// It applies the same limit to a live client whose receive window is full, so a blocked session passes `None`.
pub(super) fn set_delivery_timeout(
    socket: &dyn Socket,
    timeout: Option<Duration>,
) -> io::Result<()> {
    match socket.get_tcp_stream() {
        #[cfg(target_os = "linux")]
        Some(stream) => socket2::SockRef::from(stream).set_tcp_user_timeout(timeout),
        _ => Ok(()),
    }
}

impl Socket for TcpStream {
    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.as_fd())
    }

    fn get_tcp_stream(&self) -> Option<&TcpStream> {
        Some(self)
    }
}

/// Leads to the replaced process that runs [`relay_stream`] for the client.
impl Socket for UnixStream {
    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.as_fd())
    }
}

impl Socket for TlsStream<Box<dyn Socket>> {
    fn get_tcp_stream(&self) -> Option<&TcpStream> {
        self.get_ref().0.get_tcp_stream()
    }
}

/// Leads to the handler of an HTTP request.
impl Socket for DuplexStream {}

impl Socket for Empty {}

impl<R: AsyncRead + Send + Unpin, W: AsyncWrite + Send + Unpin> Socket for Join<R, W> {}

/// Copies in both directions, until the session has closed and the client has read its last bytes.
pub(super) async fn relay_stream(client: Box<dyn Socket>, mut session: UnixStream) {
    // A blocked write does not show here.
    let _ = set_delivery_timeout(&*client, None);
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
