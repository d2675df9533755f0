//! Connects through another node, when the direct link is cut or slow.
//!
//! ```text
//! caller: a handshake with the relay, then the target's address, shard, service and identity
//! relay:  a handshake with the target, then the versions that all three support, or a refusal
//! ```
//!
//! The relay then copies frames both ways. It authenticates both ends, so it carries nothing to or
//! from a process without the cluster secret.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tenure_protocol::version::with_message_version;
use tenure_protocol::{NodeId, Revision, ServiceKind, VersionRange};
use tokio::time::timeout;

use crate::handshake::{HANDSHAKE_TIMEOUT, connect_socket};
use crate::socket::{ReadHalf, Socket, WriteHalf};
use crate::{ClusterSecret, Endpoint, RpcError};

const MAX_VALUE_SIZE: usize = 1024;
const COPY_SIZE: usize = 64 << 10;
/// Both ends send a keepalive every second, and each gives up on the other sooner than this.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Target {
    address: SmolStr,
    shard: u16,
    service: ServiceKind,
    node: Option<NodeId>,
    min_incarnation: Revision,
}

/// `None` if the target refused the connection.
type Outcome = Option<VersionRange>;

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
    let target = Target {
        address: endpoint.address.clone(),
        shard: endpoint.shard,
        service,
        node: endpoint.node.clone(),
        min_incarnation: endpoint.min_incarnation,
    };
    write_value(&mut socket, &target).await?;
    let outcome: Outcome = timeout(HANDSHAKE_TIMEOUT, read_value(&mut socket)).await??;
    socket.versions = outcome.ok_or(RpcError::Refused)?;
    Ok(socket)
}

/// Relays one connection until either end closes it.
pub(crate) async fn serve_relay(
    mut caller: Socket,
    secret: &ClusterSecret,
) -> Result<(), RpcError> {
    let target: Target = timeout(HANDSHAKE_TIMEOUT, read_value(&mut caller)).await??;
    let endpoint = Endpoint {
        address: target.address,
        shard: target.shard,
        node: target.node,
        min_incarnation: target.min_incarnation,
    };
    // The link is then monitored, so the leader chooses another relay if it is cut too.
    secret.used_peers.record_attempt(&endpoint, target.service);
    let _session_relay_guard = (target.service == ServiceKind::Session)
        .then(|| Arc::downgrade(&secret.session_relay_token));
    let secret = &secret.clone().with_versions(caller.versions);
    let mut target = match connect_socket(&endpoint, target.service, secret).await {
        Err(RpcError::Refused) => {
            return Ok(write_value(&mut caller, &Outcome::None).await?);
        }
        result => result?,
    };
    write_value(&mut caller, &Some(target.versions)).await?;
    // The caller must have read the outcome before a frame follows it.
    let mut buffer = BytesMut::new();
    copy_chunk(&mut caller.read_half, &mut target.write_half, &mut buffer).await?;
    tokio::try_join!(
        copy_all(caller.read_half, target.write_half),
        copy_all(target.read_half, caller.write_half)
    )?;
    Ok(())
}

async fn write_value(socket: &mut Socket, value: &impl Serialize) -> io::Result<()> {
    let bytes = with_message_version(socket.versions.newest, || postcard::to_vec(value));
    let bytes = bytes.expect("targets and outcomes have a postcard encoding");
    socket.write_half.write_all(&bytes).await
}

async fn read_value<T: DeserializeOwned>(socket: &mut Socket) -> Result<T, RpcError> {
    let mut buffer = BytesMut::new();
    while buffer.len() < MAX_VALUE_SIZE {
        if socket.read_half.read_into(&mut buffer).await? == 0 {
            return Err(RpcError::Closed);
        }
        let decode_value = || postcard::from_bytes_exact(&buffer);
        if let Ok(value) = with_message_version(socket.versions.newest, decode_value) {
            return Ok(value);
        }
    }
    Err(RpcError::Malformed(
        "the target or outcome of a relay is invalid".into(),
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
