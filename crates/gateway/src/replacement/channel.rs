//! Calls in both directions over a Unix socket, with file descriptors.
//!
//! A frame is a header and a message. Its descriptors go with the header, which is read by itself,
//! so they cannot be attributed to another frame.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use super::{ReplacementError, Request, Response, Result, decode, encode};

/// The message's size, the call's id, and whether the message is a response.
const HEADER_SIZE: usize = 4 + 8 + 1;
const MAX_DESCRIPTOR_COUNT: usize = 8;
const ANCILLARY_SIZE: usize = rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT));

struct Frame {
    call_id: u64,
    is_response: bool,
    message: Bytes,
    descriptors: Vec<OwnedFd>,
}

/// The `oneshot::Sender` is dropped once its frame has been written, or cannot be.
type FrameSender = mpsc::UnboundedSender<(Frame, Option<oneshot::Sender<()>>)>;

#[derive(Default)]
struct PendingCalls {
    responses: FxHashMap<u64, oneshot::Sender<Bytes>>,
    call_count: u64,
    is_closed: bool,
}

/// Makes calls. Clones share the socket, on any thread.
#[derive(Clone)]
pub(crate) struct Channel {
    frames: FrameSender,
    pending_calls: Arc<Mutex<PendingCalls>>,
}

/// The other process's calls. Dropping it closes the socket.
pub(crate) struct IncomingCalls {
    requests: mpsc::UnboundedReceiver<Frame>,
    channel: Channel,
    _tasks: JoinSet<()>,
}

pub(crate) struct Responder {
    frames: FrameSender,
    call_id: u64,
}

impl Channel {
    pub fn open(socket: std::os::unix::net::UnixStream) -> io::Result<(Self, IncomingCalls)> {
        socket.set_nonblocking(true)?;
        let (mut reader, mut writer) = UnixStream::from_std(socket)?.into_split();
        let (frames, mut queued_frames) = mpsc::unbounded_channel();
        let (request_sender, requests) = mpsc::unbounded_channel();
        let channel = Self {
            frames,
            pending_calls: Arc::default(),
        };
        let mut tasks = JoinSet::new();
        tasks.spawn(async move {
            while let Some((frame, _completion)) = queued_frames.recv().await
                && write_frame(&mut writer, frame).await.is_ok()
            {}
        });
        let receiving_channel = channel.clone();
        tasks.spawn(async move {
            while let Ok(frame) = read_frame(&mut reader).await {
                match frame.is_response {
                    true => receiving_channel.complete_call(frame),
                    false => drop(request_sender.send(frame)),
                }
            }
            receiving_channel.fail_calls();
        });
        Ok((
            channel.clone(),
            IncomingCalls {
                requests,
                channel,
                _tasks: tasks,
            },
        ))
    }

    /// Sends `request` even if the result is not awaited. [`ReplacementError::Closed`] means that
    /// the other process wrote no response.
    pub fn call(
        &self,
        request: &Request,
        descriptors: Vec<OwnedFd>,
    ) -> impl Future<Output = Result<Response>> + use<> {
        let (response_sender, response) = oneshot::channel();
        let mut pending_calls = self.pending_calls.lock();
        if !pending_calls.is_closed {
            pending_calls.call_count += 1;
            let call_id = pending_calls.call_count;
            pending_calls.responses.insert(call_id, response_sender);
            let frame = Frame {
                call_id,
                is_response: false,
                message: encode(request),
                descriptors,
            };
            let _ = self.frames.send((frame, None));
        }
        async move {
            match decode(&response.await.map_err(|_| ReplacementError::Closed)?)? {
                Response::Refused(reason) => Err(ReplacementError::Refused(reason)),
                response => Ok(response),
            }
        }
    }

    fn complete_call(&self, frame: Frame) {
        if let Some(response) = self.pending_calls.lock().responses.remove(&frame.call_id) {
            let _ = response.send(frame.message);
        }
    }

    fn fail_calls(&self) {
        let mut pending_calls = self.pending_calls.lock();
        pending_calls.is_closed = true;
        pending_calls.responses.clear();
    }
}

impl IncomingCalls {
    /// Returns `None` once the socket has closed. A request that cannot be decoded is refused.
    pub async fn receive(&mut self) -> Option<(Request, Vec<OwnedFd>, Responder)> {
        loop {
            let frame = self.requests.recv().await?;
            let responder = Responder {
                frames: self.channel.frames.clone(),
                call_id: frame.call_id,
            };
            match decode(&frame.message) {
                Ok(request) => return Some((request, frame.descriptors, responder)),
                Err(error) => drop(responder.refuse(error)),
            }
        }
    }
}

impl Drop for IncomingCalls {
    fn drop(&mut self) {
        self.channel.fail_calls();
    }
}

impl Responder {
    /// Sends `response` even if the result is not awaited. Once the result is ready, the caller
    /// gets the response even if this process dies.
    pub fn respond(self, response: &Response) -> impl Future<Output = ()> + use<> {
        let frame = Frame {
            call_id: self.call_id,
            is_response: true,
            message: encode(response),
            descriptors: Vec::new(),
        };
        let (completion, completed) = oneshot::channel();
        let _ = self.frames.send((frame, Some(completion)));
        async { completed.await.unwrap_or_default() }
    }

    pub fn refuse<R: ToString>(self, reason: R) -> impl Future<Output = ()> + use<R> {
        self.respond(&Response::Refused(reason.to_string()))
    }
}

async fn write_frame(writer: &mut OwnedWriteHalf, frame: Frame) -> io::Result<()> {
    let mut header = Vec::with_capacity(HEADER_SIZE);
    header.put_u32(frame.message.len().try_into().map_err(io::Error::other)?);
    header.put_u64(frame.call_id);
    header.put_u8(frame.is_response.into());
    let socket: &UnixStream = writer.as_ref();
    let send_start = || {
        let descriptors: Vec<_> = frame.descriptors.iter().map(AsFd::as_fd).collect();
        let mut space = [MaybeUninit::uninit(); ANCILLARY_SIZE];
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        assert!(
            descriptors.is_empty() || ancillary.push(SendAncillaryMessage::ScmRights(&descriptors))
        );
        let parts = [IoSlice::new(&header), IoSlice::new(&frame.message)];
        Ok(sendmsg(socket, &parts, &mut ancillary, SendFlags::empty())?)
    };
    let sent_size = socket.async_io(Interest::WRITABLE, send_start).await?;
    let mut rest = Buf::chain(&header[..], &frame.message[..]);
    rest.advance(sent_size);
    writer.write_all_buf(&mut rest).await
}

/// The frame lacks the descriptors that exceed the process's limit on open files.
async fn read_frame(reader: &mut OwnedReadHalf) -> io::Result<Frame> {
    let (mut header, mut descriptors) = ([0; HEADER_SIZE], Vec::new());
    let socket: &UnixStream = reader.as_ref();
    let receive_start = || {
        let mut space = [MaybeUninit::uninit(); ANCILLARY_SIZE];
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        let parts = &mut [IoSliceMut::new(&mut header)];
        let received = recvmsg(socket, parts, &mut ancillary, RecvFlags::empty())?;
        for message in ancillary.drain() {
            if let RecvAncillaryMessage::ScmRights(received) = message {
                descriptors.extend(received);
            }
        }
        Ok(received.bytes)
    };
    let received_size = socket.async_io(Interest::READABLE, receive_start).await?;
    for descriptor in &descriptors {
        fcntl_setfd(descriptor, FdFlags::CLOEXEC)?;
    }
    reader.read_exact(&mut header[received_size..]).await?;
    let mut header = &header[..];
    let mut message = vec![0; header.get_u32() as usize];
    reader.read_exact(&mut message).await?;
    Ok(Frame {
        call_id: header.get_u64(),
        is_response: header.get_u8() != 0,
        message: message.into(),
        descriptors,
    })
}
