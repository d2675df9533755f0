//! Opens a connection, agrees on TLS and versions, and proves that both ends know the cluster secret.
//!
//! ```text
//! client: the preamble: magic, version range, cluster, service, shard, caller
//! client: hello (whether it requires TLS, and a nonce)
//! server: version range, hello, identity, HMAC(secret, "server", preamble, both hellos)
//! both:   a TLS handshake, if either hello requires it
//! client: HMAC(secret, "client", preamble, both hellos)
//! ```
//!
//! Both proofs cover both hellos and both ranges, so changing one in transit fails the handshake. The
//! client's proof travels inside TLS, which ties the session to the client and to the preamble.
//!
//! The proofs also cover the server's identity, and the client sends its own only to the process
//! that it means. So no message reaches any other.

use std::io;
use std::time::Duration;

use hmac::{Hmac, Mac};
use sha2::Sha256;
use smol_str::SmolStr;
use tenure_protocol::{Revision, Service, ServiceKind, VersionRange};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::channel::{Receiver, Sender, open_channel};
use crate::relay::connect_through_relay;
use crate::resolver::resolve_address;
use crate::socket::Socket;
use crate::{CallerId, ClusterSecret, Endpoint, ProcessIdentity, RpcError};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const SLOW_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAGIC: [u8; 4] = *b"TNUR";

/// One byte that is nonzero if the sender requires TLS, and a nonce.
type Hello = [u8; 17];
type Proof = [u8; 32];

fn create_hello(socket: &TcpStream, secret: &ClusterSecret) -> io::Result<Hello> {
    let mut hello: Hello = rand::random();
    hello[0] = secret.requires_tls(socket.peer_addr()?).into();
    Ok(hello)
}

fn encode_versions(versions: VersionRange) -> Vec<u8> {
    [versions.oldest.0, versions.newest.0]
        .map(u16::to_le_bytes)
        .concat()
}

async fn read_versions(socket: &mut TcpStream) -> io::Result<VersionRange> {
    match socket.read_u16_le().await? {
        // Version 1 sends one number.
        1 => Ok(VersionRange::new(1, 1)),
        oldest => Ok(VersionRange::new(oldest, socket.read_u16_le().await?)),
    }
}

fn negotiate_versions(
    secret: &ClusterSecret,
    peer: VersionRange,
) -> Result<VersionRange, RpcError> {
    let local = secret.versions;
    (local.intersect(peer)).ok_or(RpcError::NoCommonVersion { local, peer })
}

/// What the proofs cover.
struct Transcript {
    preamble: Preamble,
    server_versions: VersionRange,
    /// The client's, then the server's.
    hellos: [Hello; 2],
    server: ProcessIdentity,
}

impl Transcript {
    fn requires_tls(&self) -> bool {
        self.hellos.iter().any(|hello| hello[0] != 0)
    }

    fn compute_mac(&self, secret: &ClusterSecret, side: &str) -> Hmac<Sha256> {
        let mac = secret.compute_mac(side, &self.preamble.encode());
        mac.chain_update(self.hellos.as_flattened())
            .chain_update(encode_versions(self.server_versions))
            .chain_update(self.server.encode())
    }

    fn compute_proof(&self, secret: &ClusterSecret, side: &str) -> Proof {
        self.compute_mac(secret, side)
            .finalize()
            .into_bytes()
            .into()
    }
}

/// The first bytes of a connection.
#[derive(Clone, Copy, Debug)]
pub struct Preamble {
    pub versions: VersionRange,
    /// 0 if the caller has not registered.
    pub cluster_id: u64,
    pub service: ServiceKind,
    pub shard: u16,
    pub caller: CallerId,
}

impl Preamble {
    pub fn encode(self) -> Vec<u8> {
        [
            &MAGIC[..],
            &encode_versions(self.versions),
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
        let versions = read_versions(socket).await?;
        let cluster_id = socket.read_u64_le().await?;
        let service = postcard::from_bytes(&[socket.read_u8().await?])
            .map_err(|_| RpcError::UnknownProtocol)?;
        Ok(Self {
            versions,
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

async fn read_identity(socket: &mut TcpStream) -> Result<ProcessIdentity, RpcError> {
    Ok(ProcessIdentity {
        node: CallerId(read_array(socket).await?),
        cluster_id: socket.read_u64_le().await?,
        incarnation: Revision(socket.read_u64_le().await?),
    })
}

/// Opens a connection for the stream service `S`.
pub async fn connect<S: Service>(
    endpoint: &Endpoint,
    secret: &ClusterSecret,
) -> Result<(Sender<S::Request>, Receiver<S::Response>), RpcError> {
    connect_with_relay::<S>(endpoint, None, secret).await
}

/// Like [`connect`], but through the node at address `relay`, if there is one.
pub async fn connect_with_relay<S: Service>(
    endpoint: &Endpoint,
    relay: Option<&SmolStr>,
    secret: &ClusterSecret,
) -> Result<(Sender<S::Request>, Receiver<S::Response>), RpcError> {
    connect_channel(endpoint, relay, S::KIND, secret).await
}

pub(crate) async fn connect_channel<Out, In>(
    endpoint: &Endpoint,
    relay: Option<&SmolStr>,
    service: ServiceKind,
    secret: &ClusterSecret,
) -> Result<(Sender<Out>, Receiver<In>), RpcError> {
    let use_flag = secret.used_peers.record_attempt(endpoint, service);
    let socket = match relay {
        Some(relay) => Box::pin(connect_through_relay(relay, endpoint, service, secret)).await?,
        None => connect_socket(endpoint, service, secret).await?,
    };
    Ok(open_channel(socket, secret, use_flag))
}

pub(crate) async fn connect_socket(
    endpoint: &Endpoint,
    service: ServiceKind,
    secret: &ClusterSecret,
) -> Result<Socket, RpcError> {
    let preamble = Preamble {
        versions: secret.versions,
        cluster_id: secret.get_cluster_id(),
        service,
        shard: endpoint.shard,
        caller: secret.caller,
    };
    let handshake = async {
        let addresses = resolve_address(&endpoint.address).await?;
        let mut socket = TcpStream::connect(&addresses[..]).await?;
        socket.set_nodelay(true)?;
        let client_hello = create_hello(&socket, secret)?;
        socket
            .write_all(&[&preamble.encode()[..], &client_hello].concat())
            .await?;
        let server_versions = read_versions(&mut socket).await?;
        let versions = negotiate_versions(secret, server_versions)?;
        let hellos = [client_hello, read_array(&mut socket).await?];
        let server = read_identity(&mut socket).await?;
        let transcript = Transcript {
            preamble,
            server_versions,
            hellos,
            server,
        };
        verify_proof(&mut socket, transcript.compute_mac(secret, "server")).await?;
        endpoint.check_server(server, service, preamble.cluster_id)?;
        // Every current process supports the committed version.
        if endpoint.node.is_some() && server_versions.newest < secret.get_cluster_version() {
            return Err(RpcError::OutdatedBuild(secret.get_cluster_version()));
        }
        let socket = if transcript.requires_tls() {
            Socket::from_tls(
                Box::pin(secret.tls_identity.connect(socket)).await?,
                versions,
            )
        } else {
            Socket::from_tcp(socket, versions)
        };
        let proof = transcript.compute_proof(secret, "client");
        socket.write_half.write_all(&proof).await?;
        Ok(socket)
    };
    tokio::time::timeout(get_handshake_timeout(service), handshake).await?
}

/// A handshake takes up to three round trips. No failover avoids a slow link between all controllers.
fn get_handshake_timeout(service: ServiceKind) -> Duration {
    match service {
        ServiceKind::Raft | ServiceKind::Ping => SLOW_HANDSHAKE_TIMEOUT,
        _ => HANDSHAKE_TIMEOUT,
    }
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
        let transcript = Transcript {
            preamble,
            server_versions: secret.versions,
            hellos,
            server: secret.get_identity(),
        };
        let proof = transcript.compute_proof(secret, "server");
        let (range, identity) = (encode_versions(secret.versions), transcript.server.encode());
        socket
            .write_all(&[&range[..], &server_hello, &identity, &proof].concat())
            .await?;
        let versions = negotiate_versions(secret, preamble.versions)?;
        let expected = transcript.compute_mac(secret, "client");
        if !transcript.requires_tls() {
            verify_proof(&mut socket, expected).await?;
            return Ok(Socket::from_tcp(socket, versions));
        }
        let accept_tls = async {
            let mut stream = secret.tls_identity.accept(socket).await?;
            verify_proof(&mut stream, expected).await?;
            Ok(Socket::from_tls(stream, versions))
        };
        Box::pin(accept_tls).await
    };
    tokio::time::timeout(get_handshake_timeout(preamble.service), handshake).await?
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
