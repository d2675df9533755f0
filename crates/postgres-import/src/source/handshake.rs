//! Opens a socket in replication mode, which the driver does not offer.
//!
//! This module negotiates TLS and sends the startup message. The driver then authenticates on that socket, as it does
//! for any other session.

use std::cell::Cell;
use std::convert::Infallible;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use anyhow::ensure;
use bytes::BytesMut;
use futures::future::{Ready, ready};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::{TcpStream, UnixStream};
use tokio_postgres::config::{Host, SslMode, SslNegotiation};
use tokio_postgres::tls::{ChannelBinding, MakeTlsConnect, TlsConnect, TlsStream};

use super::Address;

const DEFAULT_PORT: u16 = 5432;

pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Socket for T {}

/// Returns a socket on which the server awaits a replication command.
pub async fn open_replication_socket(address: &Address) -> anyhow::Result<Box<dyn Socket>> {
    let (mut socket, binding) = open_socket(address).await?;
    let mut config = address.config.clone();
    let parameters = [
        ("user", config.get_user()),
        ("database", config.get_dbname()),
        ("options", config.get_options()),
        ("application_name", config.get_application_name()),
        ("client_encoding", Some("UTF8")),
        ("replication", Some("database")),
    ];
    let mut startup = BytesMut::new();
    frontend::startup_message(
        parameters
            .into_iter()
            .filter_map(|(name, value)| Some((name, value?))),
        &mut startup,
    )?;
    socket.write_all(&startup).await?;
    let started = StartedSocket {
        socket: &mut socket,
        binding: Cell::new(Some(binding)),
        is_startup_discarded: false,
    };
    // With these settings, the driver sends no `SSLRequest`.
    config
        .ssl_mode(SslMode::Require)
        .ssl_negotiation(SslNegotiation::Direct);
    drop(config.connect_raw(started, NegotiatedTls).await?);
    Ok(socket)
}

async fn open_socket(
    Address { config, tls }: &Address,
) -> anyhow::Result<(Box<dyn Socket>, ChannelBinding)> {
    let port = config.get_ports().first().copied().unwrap_or(DEFAULT_PORT);
    let host = match &config.get_hosts()[0] {
        Host::Tcp(host) => host,
        Host::Unix(directory) => {
            let socket = UnixStream::connect(directory.join(format!(".s.PGSQL.{port}"))).await?;
            return Ok((Box::new(socket), ChannelBinding::none()));
        }
    };
    let mut socket = match config.get_hostaddrs().first() {
        Some(address) => TcpStream::connect((*address, port)).await?,
        None => TcpStream::connect((&**host, port)).await?,
    };
    socket.set_nodelay(true)?;
    let mut has_tls = config.get_ssl_mode() != SslMode::Disable;
    if has_tls && config.get_ssl_negotiation() == SslNegotiation::Postgres {
        let mut request = BytesMut::new();
        frontend::ssl_request(&mut request);
        socket.write_all(&request).await?;
        has_tls = socket.read_u8().await? == b'S';
    }
    if !has_tls {
        ensure!(
            config.get_ssl_mode() != SslMode::Require,
            "the server does not support TLS"
        );
        return Ok((Box::new(socket), ChannelBinding::none()));
    }
    let connector = MakeTlsConnect::<TcpStream>::make_tls_connect(&mut tls.clone(), host)?;
    let socket = connector.connect(socket).await?;
    let binding = socket.channel_binding();
    Ok((Box::new(socket), binding))
}

/// Discards the driver's first write, which is its own startup message.
struct StartedSocket<'a> {
    socket: &'a mut Box<dyn Socket>,
    binding: Cell<Option<ChannelBinding>>,
    is_startup_discarded: bool,
}

impl AsyncRead for StartedSocket<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for StartedSocket<'_> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        match std::mem::replace(&mut self.is_startup_discarded, true) {
            true => Pin::new(&mut self.socket).poll_write(context, bytes),
            false => Poll::Ready(Ok(bytes.len())),
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl TlsStream for StartedSocket<'_> {
    fn channel_binding(&self) -> ChannelBinding {
        self.binding.take().unwrap_or_else(ChannelBinding::none)
    }
}

struct NegotiatedTls;

impl<'a> TlsConnect<StartedSocket<'a>> for NegotiatedTls {
    type Stream = StartedSocket<'a>;
    type Error = Infallible;
    type Future = Ready<Result<Self::Stream, Infallible>>;

    fn connect(self, socket: StartedSocket<'a>) -> Self::Future {
        ready(Ok(socket))
    }
}
