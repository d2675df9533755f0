//! Connects through another node, when the direct link is cut or slow.
//!
//! ```text
//! caller: a handshake with the relay, then the target's address, shard and service
//! relay:  a handshake with the target, then one byte with the outcome
//! ```
//!
//! The relay then copies frames both ways. It authenticates both ends, so it carries nothing to or
//! from a process without the cluster secret.

use std::io;
use std::time::Duration;

use bytes::BytesMut;
use smol_str::SmolStr;
use tenure_protocol::ServiceKind;
use tokio::time::timeout;

use crate::handshake::{HANDSHAKE_TIMEOUT, connect_socket};
use crate::socket::{ReadHalf, Socket, WriteHalf};
use crate::{ClusterSecret, Endpoint, RpcError};

const CONNECTED: u8 = 0;
const REFUSED: u8 = 1;
const MAX_TARGET_SIZE: usize = 1024;
const COPY_SIZE: usize = 64 << 10;
/// Both ends send a keepalive every second, and each gives up on the other sooner than this.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

type Target = (SmolStr, u16, ServiceKind);

pub(crate) async fn connect_through_relay(
    relay_address: &SmolStr,
    endpoint: &Endpoint,
    service: ServiceKind,
    secret: &ClusterSecret,
) -> Result<Socket, RpcError> {
    let relay = Endpoint::new(relay_address.clone(), 0);
    let mut socket = match connect_socket(&relay, ServiceKind::Relay, secret).await {
        // A refusal would say that the target is not running.
        Err(RpcError::Refused) => return Err(RpcError::Closed),
        result => result?,
    };
    let target: Target = (endpoint.address.clone(), endpoint.shard, service);
    let mut bytes = Vec::new();
    postcard::to_extend(&target, &mut bytes).expect("a target has a postcard encoding");
    socket.write_half.write_all(&bytes).await?;
    let mut outcome = BytesMut::new();
    timeout(HANDSHAKE_TIMEOUT, socket.read_half.read_into(&mut outcome)).await??;
    match outcome[..] {
        [CONNECTED] => Ok(socket),
        [REFUSED] => Err(RpcError::Refused),
        _ => Err(RpcError::Closed),
    }
}

/// Relays one connection until either end closes it.
pub(crate) async fn serve_relay(
    mut caller: Socket,
    secret: &ClusterSecret,
) -> Result<(), RpcError> {
    let target = timeout(HANDSHAKE_TIMEOUT, read_target(&mut caller.read_half));
    let (address, shard, service) = target.await??;
    let mut target = match connect_socket(&Endpoint::new(address, shard), service, secret).await {
        Err(RpcError::Refused) => return Ok(caller.write_half.write_all(&[REFUSED]).await?),
        result => result?,
    };
    caller.write_half.write_all(&[CONNECTED]).await?;
    // The caller must have read the outcome before a frame follows it.
    let mut buffer = BytesMut::new();
    copy_chunk(&mut caller.read_half, &mut target.write_half, &mut buffer).await?;
    tokio::try_join!(
        copy_all(caller.read_half, target.write_half),
        copy_all(target.read_half, caller.write_half)
    )?;
    Ok(())
}

async fn read_target(reader: &mut ReadHalf) -> Result<Target, RpcError> {
    let mut buffer = BytesMut::new();
    while buffer.len() < MAX_TARGET_SIZE && reader.read_into(&mut buffer).await? > 0 {
        if let Ok(target) = postcard::from_bytes_exact(&buffer) {
            return Ok(target);
        }
    }
    Err(RpcError::Malformed(
        "the target of a relay is invalid".into(),
    ))
}

async fn copy_all(mut reader: ReadHalf, mut writer: WriteHalf) -> io::Result<()> {
    let mut buffer = BytesMut::with_capacity(COPY_SIZE);
    loop {
        copy_chunk(&mut reader, &mut writer, &mut buffer).await?;
    }
}

async fn copy_chunk(
    reader: &mut ReadHalf,
    writer: &mut WriteHalf,
    buffer: &mut BytesMut,
) -> io::Result<()> {
    buffer.clear();
    match timeout(SILENCE_TIMEOUT, reader.read_into(buffer)).await?? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => writer.write_all(buffer).await,
    }
}
