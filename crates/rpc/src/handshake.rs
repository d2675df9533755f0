//! Opens a connection, agrees on TLS, and proves that both ends know the cluster secret.
//!
//! ```text
//! client: the preamble: magic, wire version, cluster, service, shard, caller
//! client: hello (whether it requires TLS, and a nonce)
//! server: wire version, hello, HMAC(secret, "server", preamble, both hellos)
//! both:   a TLS handshake, if either hello requires it
//! client: HMAC(secret, "client", preamble, both hellos)
//! ```
//!
//! Both proofs cover both hellos, so removing the requirement in transit fails the handshake. The
//! client's proof travels inside TLS, which ties the session to the client and to the preamble.

use std::io;
use std::time::Duration;

use hmac::{Hmac, Mac};
use sha2::Sha256;
use smol_str::SmolStr;
use tenure_protocol::{Peer, Service, ServiceKind, WIRE_VERSION, WriterLocation};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::channel::{Receiver, Sender, open_channel};
use crate::socket::Socket;
use crate::{CallerId, ClusterSecret, RpcError};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const MAGIC: [u8; 4] = *b"TNUR";

/// One byte that is nonzero if the sender requires TLS, and a nonce.
type Hello = [u8; 17];
type Proof = [u8; 32];

fn create_hello(socket: &TcpStream, secret: &ClusterSecret) -> io::Result<Hello> {
    let mut hello: Hello = rand::random();
    hello[0] = secret.requires_tls(socket.peer_addr()?).into();
    Ok(hello)
}

/// What the proofs cover.
struct Transcript {
    preamble: Preamble,
    /// The client's, then the server's.
    hellos: [Hello; 2],
}

impl Transcript {
    fn requires_tls(&self) -> bool {
        self.hellos.iter().any(|hello| hello[0] != 0)
    }

    fn compute_mac(&self, secret: &ClusterSecret, side: &str) -> Hmac<Sha256> {
        let mac = secret.compute_mac(side, &self.preamble.encode());
        mac.chain_update(self.hellos.as_flattened())
    }

    fn compute_proof(&self, secret: &ClusterSecret, side: &str) -> Proof {
        self.compute_mac(secret, side)
            .finalize()
            .into_bytes()
            .into()
    }
}

/// A node's `host:port` and one of its shards. A role with one thread has only shard 0.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Endpoint {
    pub address: SmolStr,
    pub shard: u16,
}

impl Endpoint {
    pub fn new(address: impl Into<SmolStr>, shard: u16) -> Self {
        Self {
            address: address.into(),
            shard,
        }
    }
}

impl From<&Peer> for Endpoint {
    fn from(peer: &Peer) -> Self {
        Self::new(peer.address.clone(), 0)
    }
}

impl From<&WriterLocation> for Endpoint {
    fn from(location: &WriterLocation) -> Self {
        Self::new(location.node.address.clone(), location.shard)
    }
}

/// The first bytes of a connection.
#[derive(Clone, Copy, Debug)]
pub struct Preamble {
    /// 0 if the caller has not registered.
    pub cluster_id: u64,
    pub service: ServiceKind,
    pub shard: u16,
    pub caller: CallerId,
}

impl Preamble {
    pub fn encode(self) -> Vec<u8> {
        let version = WIRE_VERSION.to_le_bytes();
        [
            &MAGIC[..],
            &version,
            &self.cluster_id.to_le_bytes(),
            &[self.service as u8],
            &self.shard.to_le_bytes(),
            &self.caller.0,
        ]
        .concat()
    }

    pub async fn read(socket: &mut TcpStream) -> Result<Self, RpcError> {
        if read_array(socket).await? != MAGIC {
            return Err(RpcError::UnknownProtocol);
        }
        let version = socket.read_u16_le().await?;
        if version != WIRE_VERSION {
            socket.write_u16_le(WIRE_VERSION).await?;
            return Err(RpcError::VersionMismatch(version));
        }
        let cluster_id = socket.read_u64_le().await?;
        let service = postcard::from_bytes(&[socket.read_u8().await?])
            .map_err(|_| RpcError::UnknownProtocol)?;
        Ok(Self {
            cluster_id,
            service,
            shard: socket.read_u16_le().await?,
            caller: CallerId(read_array(socket).await?),
        })
    }
}

async fn read_array<const N: usize>(
    socket: &mut (impl AsyncRead + Unpin),
) -> Result<[u8; N], RpcError> {
    let mut bytes = [0; N];
    socket.read_exact(&mut bytes).await?;
    Ok(bytes)
}

/// Opens a connection for the stream service `S`.
pub async fn connect<S: Service>(
    endpoint: &Endpoint,
    secret: &ClusterSecret,
) -> Result<(Sender<S::Request>, Receiver<S::Response>), RpcError> {
    Ok(open_channel(
        connect_socket(endpoint, S::KIND, secret).await?,
    ))
}

pub(crate) async fn connect_socket(
    endpoint: &Endpoint,
    service: ServiceKind,
    secret: &ClusterSecret,
) -> Result<Socket, RpcError> {
    let preamble = Preamble {
        cluster_id: secret.get_cluster_id(),
        service,
        shard: endpoint.shard,
        caller: secret.caller,
    };
    let handshake = async {
        let mut socket = TcpStream::connect(endpoint.address.as_str()).await?;
        socket.set_nodelay(true)?;
        let client_hello = create_hello(&socket, secret)?;
        socket
            .write_all(&[&preamble.encode()[..], &client_hello].concat())
            .await?;
        let version = socket.read_u16_le().await?;
        if version != WIRE_VERSION {
            return Err(RpcError::VersionMismatch(version));
        }
        let hellos = [client_hello, read_array(&mut socket).await?];
        let transcript = Transcript { preamble, hellos };
        verify_proof(&mut socket, transcript.compute_mac(secret, "server")).await?;
        let mut socket: Socket = if transcript.requires_tls() {
            Box::pin(secret.tls_identity.connect(socket)).await?.into()
        } else {
            socket.into()
        };
        let proof = transcript.compute_proof(secret, "client");
        socket.write_half.write_all(&proof).await?;
        Ok(socket)
    };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

/// Runs the server's side of the handshake, after the preamble.
pub(crate) async fn authenticate_client(
    mut socket: TcpStream,
    preamble: Preamble,
    secret: &ClusterSecret,
) -> Result<Socket, RpcError> {
    let handshake = async {
        socket.set_nodelay(true)?;
        let server_hello = create_hello(&socket, secret)?;
        let hellos = [read_array(&mut socket).await?, server_hello];
        let transcript = Transcript { preamble, hellos };
        let proof = transcript.compute_proof(secret, "server");
        socket
            .write_all(&[&WIRE_VERSION.to_le_bytes()[..], &server_hello, &proof].concat())
            .await?;
        let expected = transcript.compute_mac(secret, "client");
        if !transcript.requires_tls() {
            verify_proof(&mut socket, expected).await?;
            return Ok(socket.into());
        }
        let accept_tls = async {
            let mut stream = secret.tls_identity.accept(socket).await?;
            verify_proof(&mut stream, expected).await?;
            Ok(stream.into())
        };
        Box::pin(accept_tls).await
    };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

async fn verify_proof(
    socket: &mut (impl AsyncRead + Unpin),
    expected: Hmac<Sha256>,
) -> Result<(), RpcError> {
    let proof: Proof = read_array(socket).await?;
    expected
        .verify_slice(&proof)
        .map_err(|_| RpcError::Unauthenticated)
}
