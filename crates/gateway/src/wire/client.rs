//! A client's socket with its buffers.
//!
//! Reads go through one large buffer for each thread and are then copied, so a single system call
//! takes in a whole pipeline while an idle session keeps only as much as its small messages need.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use tenure_protocol::{SqlError, SqlState};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::{Instant, Sleep, sleep, timeout};

use super::frontend::Message;
use super::socket::{CLOSE_TIMEOUT, DELIVERY_TIMEOUT, Socket, relay_stream, set_delivery_timeout};
use super::{Interrupt, Outcome, backend};
use crate::limits::{ALLOWANCE_SIZE, ConnectionSlot, MemoryCharge};
use crate::tls::Tls;

/// The largest message of an authenticated client.
pub(crate) const MAX_MESSAGE_SIZE: usize = 32 << 20;
/// A type byte and a length that includes itself.
const HEADER_SIZE: usize = 5;
const READ_SIZE: usize = 64 << 10;
/// A buffer that grew past this size is freed once it is empty.
const MAX_RETAINED_CAPACITY: usize = 1 << 10;
/// Room after large rows for the messages that end their result, which would otherwise double the buffer.
const TRAILER_SIZE: usize = 4 << 10;
/// A `ParameterStatus` that repeats a constant. The protocol allows one at any time.
const PROBE: &[u8] = b"S\0\0\0\x19integer_datetimes\0on\0";
/// A `NoticeResponse`, since lib/pq takes a `ParameterStatus` during `COPY FROM` for a broken connection.
const COPY_PROBE: &[u8] = b"N\0\0\0\x2bSDEBUG\0VDEBUG\0C00000\0MCOPY is waiting\0\0";
const MIN_PROBE_DELAY: Duration = Duration::from_millis(5);
const MAX_PROBE_DELAY: Duration = Duration::from_secs(1);
/// How long a client may pause inside a message that has been refused.
const REFUSED_MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A pause of this length between two messages ends the pipeline that follows a refused one.
const PIPELINE_END_DELAY: Duration = Duration::from_millis(200);
/// The first byte of a TLS handshake record. A startup packet that begins with it would be too long.
const TLS_HANDSHAKE_TYPE: u8 = 0x16;

/// Expires at the next probe, and has the delay since the previous one.
type ProbeTimer = (Pin<Box<Sleep>>, Duration);

thread_local! {
    static READ_BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; READ_SIZE].into());
}

pub(crate) struct Client {
    socket: Box<dyn Socket>,
    pub slot: ConnectionSlot,
    pub input: BytesMut,
    /// For the large message that is being read.
    input_charge: Option<MemoryCharge>,
    has_input_grown: bool,
    has_input_ended: bool,
    /// Whether `input` starts with a message of an authenticated client that was refused for its size.
    is_message_refused: bool,
    /// Set from a read until a write blocks. See [`set_delivery_timeout`].
    has_delivery_timeout: bool,
    /// From a `CopyInResponse` to the next `ReadyForQuery`.
    pub is_copying_in: bool,
    /// Goes before `output`, none of which has been written while this is not empty.
    unwritten_probe: &'static [u8],
    pub output: Vec<u8>,
    /// For the capacity of `output`, if that exceeds the allowance.
    output_charge: Option<MemoryCharge>,
    /// The prefix of `output` that the socket has accepted.
    written_size: usize,
}

impl Client {
    pub fn new(socket: impl Socket + 'static, slot: ConnectionSlot) -> Self {
        Self {
            socket: Box::new(socket),
            slot,
            input: BytesMut::new(),
            input_charge: None,
            has_input_grown: false,
            has_input_ended: false,
            is_message_refused: false,
            has_delivery_timeout: false,
            is_copying_in: false,
            unwritten_probe: &[],
            output: Vec::new(),
            output_charge: None,
            written_size: 0,
        }
    }

    /// Waits for the client's first byte, and leaves it unread.
    pub async fn starts_with_tls(&mut self) -> io::Result<bool> {
        let mut first_byte = [0];
        if let Some(stream) = self.socket.get_tcp_stream() {
            stream.peek(&mut first_byte).await?;
        }
        Ok(first_byte == [TLS_HANDSHAKE_TYPE])
    }

    /// Runs a TLS handshake, and returns whether the client has named the protocol with ALPN.
    /// Buffered input is discarded, because it was not encrypted.
    pub async fn start_tls(&mut self, tls: &Tls) -> io::Result<bool> {
        let plaintext = std::mem::replace(&mut self.socket, Box::new(tokio::io::empty()));
        self.input.clear();
        let stream = tls.run_handshake(&tls.wire_acceptor, plaintext).await?;
        let has_protocol = stream.get_ref().1.alpn_protocol().is_some();
        self.socket = Box::new(stream);
        Ok(has_protocol)
    }

    /// Returns the descriptor through which another process reaches the client. For a TLS connection
    /// that is one end of a new socket pair, and the other end is for [`Self::relay_to`].
    pub fn export_socket(&self) -> io::Result<(OwnedFd, Option<UnixStream>)> {
        if let Some(descriptor) = self.socket.get_descriptor() {
            return Ok((descriptor.try_clone_to_owned()?, None));
        }
        let (exported, relay_socket) = UnixStream::pair()?;
        Ok((exported.into_std()?.into(), Some(relay_socket)))
    }

    pub fn import_socket(descriptor: OwnedFd, slot: ConnectionSlot) -> io::Result<Self> {
        Ok(
            match socket2::SockRef::from(&descriptor).local_addr()?.is_unix() {
                true => Self::new(UnixStream::from_std(descriptor.into())?, slot),
                false => Self::new(TcpStream::from_std(descriptor.into())?, slot),
            },
        )
    }

    pub fn relay_to(self, session: UnixStream) -> impl Future<Output = ()> + use<> {
        relay_stream(self.socket, session)
    }

    pub fn copy_unwritten_output(&self) -> Vec<u8> {
        [self.unwritten_probe, &self.output[self.written_size..]].concat()
    }

    pub fn restore_buffers(&mut self, input: &[u8], output: &[u8]) {
        (self.input, self.output) = (input.into(), output.into());
        self.has_input_grown = input.len() > MAX_RETAINED_CAPACITY;
    }

    /// Appends what the socket has to `input`.
    pub fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<Outcome> {
        if self.has_input_grown && self.input.is_empty() {
            self.input = BytesMut::new();
            self.has_input_grown = false;
        }
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
            if buffer.filled().is_empty() {
                self.has_input_ended = true;
                return Poll::Ready(Err(Interrupt::Disconnected));
            }
            self.input.extend_from_slice(buffer.filled());
            self.has_input_grown |= self.input.capacity() > MAX_RETAINED_CAPACITY;
            Poll::Ready(self.enable_delivery_timeout(true))
        })
    }

    fn enable_delivery_timeout(&mut self, is_enabled: bool) -> Outcome {
        if std::mem::replace(&mut self.has_delivery_timeout, is_enabled) != is_enabled {
            set_delivery_timeout(&*self.socket, is_enabled.then_some(DELIVERY_TIMEOUT))?;
        }
        Ok(())
    }

    /// Notices a client that disconnects while its request runs. `probe_timer` is `None` at the start of a wait.
    ///
    /// Reading ahead cannot tell that by itself: it has to stop at a limit, and a client may close only its
    /// sending side. In both cases this sends harmless messages, which a closed socket answers with a reset.
    pub fn poll_disconnect(
        &mut self,
        context: &mut Context<'_>,
        probe_timer: &mut Option<ProbeTimer>,
    ) -> Poll<Interrupt> {
        while self.input.len() < READ_SIZE && !self.has_input_ended {
            match ready!(self.poll_read(context)) {
                Err(interrupt) if !self.has_input_ended => return Poll::Ready(interrupt),
                _ => {}
            }
        }
        let first_delay = if self.has_input_ended {
            MIN_PROBE_DELAY
        } else {
            MAX_PROBE_DELAY
        };
        let (timer, delay) =
            probe_timer.get_or_insert_with(|| (Box::pin(sleep(first_delay)), first_delay));
        loop {
            ready!(timer.as_mut().poll(context));
            *delay = (*delay * 2).min(MAX_PROBE_DELAY);
            timer.as_mut().reset(Instant::now() + *delay);
            if self.unwritten_probe.is_empty() {
                self.unwritten_probe = if self.is_copying_in {
                    COPY_PROBE
                } else {
                    PROBE
                };
            }
            if let Poll::Ready(Err(interrupt)) = self.poll_write_probe(context) {
                return Poll::Ready(interrupt);
            }
        }
    }

    fn poll_write_probe(&mut self, context: &mut Context<'_>) -> Poll<Outcome> {
        while !self.unwritten_probe.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, self.unwritten_probe))? {
                0 => return Poll::Ready(Err(Interrupt::Disconnected)),
                size => self.unwritten_probe = &self.unwritten_probe[size..],
            }
        }
        Poll::Ready(Ok(()))
    }

    pub fn poll_message(&mut self, context: &mut Context<'_>) -> Poll<Outcome<Message>> {
        self.poll_limited_message(context, MAX_MESSAGE_SIZE)
    }

    pub fn poll_limited_message(
        &mut self,
        context: &mut Context<'_>,
        max_size: usize,
    ) -> Poll<Outcome<Message>> {
        loop {
            if let Some((tag, length)) = parse_header(&self.input) {
                let Some(body_size) = length.checked_sub(size_of::<u32>()) else {
                    let message = format!("message length {length} is invalid");
                    return Poll::Ready(Err(Interrupt::create_violation(message)));
                };
                if body_size > max_size {
                    self.is_message_refused = max_size == MAX_MESSAGE_SIZE;
                    let message =
                        format!("a message of {body_size} bytes exceeds the limit of {max_size}");
                    let error = SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
                    return Poll::Ready(Err(Interrupt::Fatal(error)));
                }
                if body_size > ALLOWANCE_SIZE && self.input_charge.is_none() {
                    let charge = self.slot.limits.charge_transfer(body_size);
                    self.is_message_refused = charge.is_err();
                    self.input_charge = Some(charge.map_err(Interrupt::Fatal)?);
                    // Growing by doubling would take up to twice the charge.
                    let missing_size = (HEADER_SIZE + body_size).saturating_sub(self.input.len());
                    self.input.reserve(missing_size + READ_SIZE);
                }
                if self.input.len() >= HEADER_SIZE + body_size {
                    self.input.advance(HEADER_SIZE);
                    let mut body = self.input.split_to(body_size).freeze();
                    if let Some(charge) = self.input_charge.take() {
                        body = charge.attach_to(body);
                        // The rest of the input would keep the whole allocation alive.
                        self.input = BytesMut::from(&self.input[..]);
                    } else if self.has_input_grown {
                        // A portal or a batch is charged for its slices, not for the buffer that they keep alive.
                        body = Bytes::copy_from_slice(&body);
                    }
                    return Poll::Ready(Message::decode(tag, body));
                }
            }
            ready!(self.poll_read(context))?;
        }
    }

    /// Returns the type and body of the next message if all of it has been read.
    pub fn peek_message(&self) -> Option<(u8, &[u8])> {
        self.peek_messages().next()
    }

    pub fn peek_messages(&self) -> impl Iterator<Item = (u8, &[u8])> {
        let mut rest = &self.input[..];
        std::iter::from_fn(move || {
            let (tag, length) = parse_header(rest)?;
            Some((tag, rest.split_off(..=length)?.get(HEADER_SIZE..)?))
        })
    }

    pub fn append_rows(&mut self, rows: &[u8]) {
        if rows.len() > ALLOWANCE_SIZE {
            self.output.reserve_exact(rows.len() + TRAILER_SIZE);
        }
        self.output.extend_from_slice(rows);
    }

    /// Removes and returns the last message, if it is an unsent `CommandComplete`.
    pub fn retract_command_complete(&mut self) -> Vec<u8> {
        let offset = backend::find_last_command_complete(&self.output[self.written_size..]);
        offset.map_or_else(Vec::new, |offset| {
            self.output.split_off(self.written_size + offset)
        })
    }

    /// Must precede any wait during which `output` may be large. If memory has no room for the output,
    /// this discards it, and the connection has to close.
    pub fn charge_output(&mut self) -> Outcome {
        let size = self.output.capacity();
        if size <= ALLOWANCE_SIZE {
            return Ok(());
        }
        let charge = (self.output_charge).get_or_insert_with(|| self.slot.limits.create_charge());
        charge.resize(size).map_err(|error| {
            (self.output, self.output_charge) = (Vec::new(), None);
            match std::mem::take(&mut self.written_size) {
                0 => Interrupt::Fatal(error),
                _ => Interrupt::Disconnected,
            }
        })
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<Outcome> {
        let result = self.poll_write_output(context);
        if result.is_pending() {
            self.enable_delivery_timeout(false)?;
        }
        result
    }

    fn poll_write_output(&mut self, context: &mut Context<'_>) -> Poll<Outcome> {
        ready!(self.poll_write_probe(context))?;
        while self.written_size < self.output.len() {
            let unwritten = &self.output[self.written_size..];
            match ready!(Pin::new(&mut self.socket).poll_write(context, unwritten))? {
                0 => return Poll::Ready(Err(Interrupt::Disconnected)),
                size => self.written_size += size,
            }
        }
        self.written_size = 0;
        self.output.clear();
        if self.output.capacity() > MAX_RETAINED_CAPACITY {
            (self.output, self.output_charge) = (Vec::new(), None);
        }
        Poll::Ready(Ok(ready!(Pin::new(&mut self.socket).poll_flush(context))?))
    }

    pub async fn flush(&mut self) -> Outcome {
        poll_fn(|context| self.poll_flush(context)).await
    }

    /// Reports the error in `reason`, if there is one, and closes the connection.
    pub async fn close(mut self, reason: Interrupt) {
        if let Interrupt::Error(error) | Interrupt::Fatal(error) = &reason {
            tracing::debug!(%error, "closing a connection");
            backend::write_error(&mut self.output, backend::Severity::Fatal, error);
            if self.is_message_refused && self.charge_output().is_ok() {
                let _ = timeout(CLOSE_TIMEOUT, self.flush()).await;
                self.discard_pipeline().await;
            }
            let _ = timeout(CLOSE_TIMEOUT, self.shut_down()).await;
        }
    }

    /// Reads until the client has stopped sending. If libpq finds the end of the output while it sends,
    /// it reports a lost connection instead of the error that precedes the end.
    async fn discard_pipeline(&mut self) {
        // The bytes that are missing from the current message.
        let mut remaining_size = 0;
        loop {
            let discarded_size = self.input.len().min(remaining_size);
            self.input.advance(discarded_size);
            remaining_size -= discarded_size;
            if let Some((_, length)) = parse_header(&self.input) {
                remaining_size = length.saturating_add(1);
                continue;
            }
            let max_pause = if remaining_size == 0 && self.input.is_empty() {
                PIPELINE_END_DELAY
            } else {
                REFUSED_MESSAGE_TIMEOUT
            };
            let read = timeout(max_pause, poll_fn(|context| self.poll_read(context)));
            if !matches!(read.await, Ok(Ok(()))) {
                return;
            }
        }
    }

    /// Ends the output in order. libpq reports the end of a TLS connection without `close_notify` as an error.
    pub async fn close_output(&mut self) {
        let shutdown = poll_fn(|context| Pin::new(&mut self.socket).poll_shutdown(context));
        let _ = timeout(CLOSE_TIMEOUT, shutdown).await;
    }

    /// Closing a socket with unread input resets it, which could discard the error on its way.
    async fn shut_down(&mut self) -> Outcome {
        self.charge_output()?;
        self.flush().await?;
        poll_fn(|context| Pin::new(&mut self.socket).poll_shutdown(context)).await?;
        loop {
            self.input.clear();
            poll_fn(|context| self.poll_read(context)).await?;
        }
    }
}

fn parse_header(input: &[u8]) -> Option<(u8, usize)> {
    let [tag, length @ ..] = *input.first_chunk::<HEADER_SIZE>()?;
    Some((tag, u32::from_be_bytes(length) as usize))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::Limits;

    #[tokio::test]
    async fn small_message_does_not_keep_a_large_input_buffer() {
        let input = io::Cursor::new(b"Q\0\0\0\x08END\0".repeat(5000));
        let slot = Limits::new(1, 1 << 20).adopt_connection();
        let mut client = Client::new(tokio::io::join(input, tokio::io::sink()), slot);
        let message = std::future::poll_fn(|context| client.poll_message(context)).await;
        assert!(matches!(message, Ok(Message::Query(sql)) if sql.is_unique()));
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn delivery_timeout_applies_unless_a_write_has_blocked() {
        use tokio::io::AsyncWriteExt;

        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut peer = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let slot = Limits::new(1, 1 << 20).adopt_connection();
        let mut client = Client::new(listener.accept().await.unwrap().0, slot);
        let get_timeout = |client: &Client| {
            let stream = client.socket.get_tcp_stream().unwrap();
            socket2::SockRef::from(stream).tcp_user_timeout().unwrap()
        };
        for _ in 0..2 {
            peer.write_all(b"S").await.unwrap();
            poll_fn(|context| client.poll_read(context)).await.unwrap();
            assert_eq!(get_timeout(&client), Some(DELIVERY_TIMEOUT));
            client.output.resize(64 << 20, 0);
            assert!(futures::poll!(std::pin::pin!(client.flush())).is_pending());
            assert_eq!(get_timeout(&client), None);
        }
    }
}
