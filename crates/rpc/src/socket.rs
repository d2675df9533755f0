//! An authenticated socket, with or without TLS, as two halves that different tasks own.

use std::future::poll_fn;
use std::io;
use std::net::Shutdown;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::BytesMut;
use parking_lot::Mutex;
use socket2::SockRef;
use tenure_protocol::VersionRange;
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::tls::TlsStream;

pub(crate) struct Socket {
    pub read_half: ReadHalf,
    pub write_half: WriteHalf,
    /// The versions that both ends support.
    pub versions: VersionRange,
}

impl Socket {
    pub fn from_tcp(stream: TcpStream, versions: VersionRange) -> Self {
        let (read_half, write_half) = stream.into_split();
        Self {
            read_half: ReadHalf::Plaintext(read_half),
            write_half: WriteHalf::Plaintext(write_half.into()),
            versions,
        }
    }

    pub fn from_tls(stream: TlsStream, versions: VersionRange) -> Self {
        let stream = SharedTlsStream(Arc::new(Mutex::new(stream)));
        Self {
            read_half: ReadHalf::Tls(stream.clone()),
            write_half: WriteHalf::Tls(stream),
            versions,
        }
    }
}

/// Each half locks it for one poll at a time.
#[derive(Clone, Debug)]
pub(crate) struct SharedTlsStream(Arc<Mutex<TlsStream>>);

#[derive(Debug)]
pub(crate) enum ReadHalf {
    Plaintext(OwnedReadHalf),
    Tls(SharedTlsStream),
}

impl ReadHalf {
    /// Appends to `buffer`, and returns the number of bytes read. Cancellation loses none.
    pub async fn read_into(&mut self, buffer: &mut BytesMut) -> io::Result<usize> {
        match self {
            Self::Plaintext(half) => half.read_buf(buffer).await,
            Self::Tls(stream) => {
                poll_fn(|context| pin!(stream.0.lock().read_buf(buffer)).poll(context)).await
            }
        }
    }

    /// Registers the socket with the current runtime instead of its previous one. An error changes nothing.
    pub fn register_again(&mut self, write_half: &WriteHalf) -> io::Result<()> {
        let duplicate = |it: &TcpStream| TcpStream::from_std(SockRef::from(it).try_clone()?.into());
        match (self, write_half) {
            (Self::Plaintext(half), WriteHalf::Plaintext(write_half)) => {
                let new_halves = duplicate(half.as_ref())?.into_split();
                *half = new_halves.0;
                // Dropping it would shut the socket down.
                std::mem::replace(&mut *write_half.lock(), new_halves.1).forget();
            }
            (Self::Tls(stream), _) => {
                let mut stream = stream.0.lock();
                let socket = stream.get_mut().0.get_mut();
                *socket = duplicate(socket)?;
            }
            (Self::Plaintext(_), WriteHalf::Tls(_)) => unreachable!("the halves are of one socket"),
        }
        Ok(())
    }
}

pub(crate) enum WriteHalf {
    Plaintext(Mutex<OwnedWriteHalf>),
    Tls(SharedTlsStream),
}

impl WriteHalf {
    /// Returns how many of `bytes` the stream has taken.
    fn poll_write(&self, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        match self {
            Self::Plaintext(half) => Pin::new(&mut *half.lock()).poll_write(context, bytes),
            Self::Tls(stream) => Pin::new(&mut *stream.0.lock()).poll_write(context, bytes),
        }
    }

    /// Is ready once the kernel has accepted all that the stream has taken.
    pub fn poll_flush(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self {
            Self::Plaintext(_) => Poll::Ready(Ok(())),
            Self::Tls(stream) => Pin::new(&mut *stream.0.lock()).poll_flush(context),
        }
    }

    /// Returns how many of `bytes` the stream takes without a wait. An error recurs at the next write.
    pub fn try_write(&self, bytes: &[u8]) -> usize {
        match self.poll_write(&mut Context::from_waker(Waker::noop()), bytes) {
            Poll::Ready(Ok(size)) => size,
            Poll::Ready(Err(_)) | Poll::Pending => 0,
        }
    }

    /// Returns whether the kernel has accepted all that the stream has taken.
    pub fn try_flush(&self) -> bool {
        let context = &mut Context::from_waker(Waker::noop());
        matches!(self.poll_flush(context), Poll::Ready(Ok(())))
    }

    /// Returns once the kernel has accepted all of `bytes`.
    pub async fn write_all(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match poll_fn(|context| self.poll_write(context, bytes)).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written_size => bytes = &bytes[written_size..],
            }
        }
        poll_fn(|context| self.poll_flush(context)).await
    }

    /// Shuts down both directions, which also ends a pending read.
    pub fn shut_down(&self) {
        let shut_down = |socket: &TcpStream| drop(SockRef::from(socket).shutdown(Shutdown::Both));
        match self {
            Self::Plaintext(half) => shut_down(half.lock().as_ref()),
            Self::Tls(stream) => shut_down(stream.0.lock().get_ref().0.get_ref()),
        }
    }
}
