//! Cuts or delays the connections between chosen nodes on this machine, without privileges.
//!
//! A proxy listens at a node's advertised address, and reads from each connection's handshake which
//! node opened it. So a link has the direction in which connections are opened, as a firewall rule
//! does.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tenure_protocol::NodeId;
use tenure_rpc::{CallerId, Preamble, RpcError};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, watch};

use crate::delay::Delay;

/// On a contended host, one thread would use up its share of a core and delay every link.
const THREAD_COUNT: usize = 8;
const MAX_CHUNK_SIZE: usize = 64 << 10;
const MAX_DELAYED_CHUNK_COUNT: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Impairment {
    /// No byte passes and no connection closes, as when packets are dropped.
    Cut,
    /// Added to each round trip.
    Delay(Duration),
}

/// The caller, and the id of the node that it connects to.
type Link = (CallerId, String);
type Impairments = BTreeMap<Link, LinkState>;

#[derive(Clone)]
enum LinkState {
    Cut,
    /// Delays each direction.
    Delayed(Delay),
}

/// Dropping it closes the proxies.
pub struct Proxies {
    impairments: watch::Sender<Impairments>,
    /// The caller's runtime may be blocked, which would delay every link.
    runtime: Option<Runtime>,
}

impl Proxies {
    /// Each entry has a node's id, its advertised address, and the address at which it listens.
    pub(crate) fn start(nodes: Vec<(String, SocketAddr, SocketAddr)>) -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(THREAD_COUNT).enable_all().build()?;
        let handle = runtime.handle().clone();
        let proxies = Self {
            impairments: watch::Sender::default(),
            runtime: Some(runtime),
        };
        let _context = handle.enter();
        for (id, advertised_address, node_address) in nodes {
            let listener = std::net::TcpListener::bind(advertised_address)?;
            listener.set_nonblocking(true)?;
            let listener = TcpListener::from_std(listener)?;
            let impairments = proxies.impairments.subscribe();
            tokio::spawn(async move {
                while let Ok((caller, _)) = listener.accept().await {
                    let (id, impairments) = (id.clone(), impairments.clone());
                    tokio::spawn(forward_connection(caller, id, node_address, impairments));
                }
            });
        }
        Ok(proxies)
    }

    /// Impairs the connections that any of `callers` opens to any of `callees`.
    pub fn impair_links(
        &self,
        callers: &[impl AsRef<str>],
        callees: &[impl AsRef<str>],
        impairment: Impairment,
    ) {
        let state = match impairment {
            Impairment::Cut => LinkState::Cut,
            Impairment::Delay(round_trip) => {
                LinkState::Delayed(Delay::start(round_trip / 2).expect("a timer thread can start"))
            }
        };
        self.impairments.send_modify(|impairments| {
            for caller in callers {
                let caller = CallerId::from(&NodeId::from(caller.as_ref()));
                let links = callees.iter().map(|id| (caller, id.as_ref().to_owned()));
                impairments.extend(links.map(|link| (link, state.clone())));
            }
        });
    }

    pub fn heal_links(&self) {
        self.impairments.send_replace(Impairments::new());
    }
}

impl Drop for Proxies {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            // Only another thread may wait until the listeners have closed.
            let _ = std::thread::spawn(move || drop(runtime)).join();
        }
    }
}

async fn forward_connection(
    mut caller: TcpStream,
    node_id: String,
    node_address: SocketAddr,
    impairments: watch::Receiver<Impairments>,
) -> Result<(), RpcError> {
    let preamble = Preamble::read(&mut caller).await?;
    let mut node = TcpStream::connect(node_address).await?;
    caller.set_nodelay(true)?;
    node.set_nodelay(true)?;
    let (link, preamble) = ((preamble.caller, node_id), preamble.encode());
    let ((from_caller, to_caller), (from_node, to_node)) = (caller.split(), node.split());
    let from_caller = preamble.as_slice().chain(from_caller);
    tokio::try_join!(
        forward_bytes(from_caller, to_node, &link, impairments.clone()),
        forward_bytes(from_node, to_caller, &link, impairments)
    )?;
    Ok(())
}

async fn forward_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    link: &Link,
    mut impairments: watch::Receiver<Impairments>,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_DELAYED_CHUNK_COUNT);
    let current_impairments = impairments.clone();
    let read_chunks = async move {
        let mut buffer = vec![0; MAX_CHUNK_SIZE];
        while let Ok(size @ 1..) = reader.read(&mut buffer).await {
            let expiry = match current_impairments.borrow().get(link) {
                Some(LinkState::Delayed(delay)) => Some(delay.wait_for_delay()),
                _ => None,
            };
            let _ = sender.send((expiry, buffer[..size].to_vec())).await;
        }
        Ok(())
    };
    let write_chunks = async {
        loop {
            let chunk = receiver.recv().await;
            let is_open =
                |current: &Impairments| !matches!(current.get(link), Some(LinkState::Cut));
            impairments
                .wait_for(is_open)
                .await
                .map_err(io::Error::other)?;
            let Some((expiry, bytes)) = chunk else {
                return writer.shutdown().await;
            };
            if let Some(expiry) = expiry {
                expiry.await;
            }
            writer.write_all(&bytes).await?;
        }
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}
