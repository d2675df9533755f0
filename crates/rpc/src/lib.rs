//! Multiplexed, authenticated transport between nodes, encrypted beyond loopback.
//!
//! A connection carries one [`Service`](tenure_protocol::Service) for any number of databases, so
//! bulk traffic on one service never queues ahead of another's messages. [`Sender::send`] only
//! serializes into a buffer. A background task writes whatever has accumulated when it next runs,
//! which batches messages under load and adds no delay otherwise. A thread with a backlog can leave
//! its I/O to [another](use_link_thread).
//!
//! Stream services use [`connect`] and [`Incoming::accept_stream`]. Call services use [`Client`]
//! and [`Incoming::serve_calls`].

mod backoff;
mod call;
mod caller;
mod channel;
mod endpoint;
mod error;
mod fair_sender;
mod frames;
mod handshake;
mod known_versions;
mod link_thread;
mod listener;
mod offload_receiver;
mod offload_sender;
mod pool;
mod relay;
mod resolver;
mod secret;
mod socket;
mod tls;
mod used_peers;

pub use backoff::Backoff;
pub use call::Client;
pub use caller::CallerId;
pub use channel::{MAX_MESSAGE_SIZE, Receiver, Sender};
pub use endpoint::{Endpoint, ProcessIdentity};
pub use error::RpcError;
pub use fair_sender::FairSender;
pub use handshake::{Preamble, connect, connect_with_relay};
pub use link_thread::use_link_thread;
pub use listener::{Incoming, Listener};
pub use offload_receiver::OffloadReceiver;
pub use offload_sender::OffloadSender;
pub use pool::ClientPool;
pub use secret::{ClusterSecret, TlsPolicy};
