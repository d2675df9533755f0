//! A TCP relay that delays every byte, for clients such as pgbench that cannot wait by themselves.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use crate::delay::Delay;

const MAX_CHUNK_SIZE: usize = 64 << 10;
const MAX_DELAYED_CHUNK_COUNT: usize = 64;

/// Runs until it cannot accept a connection.
pub async fn run_relay(
    listen_address: SocketAddr,
    server_address: SocketAddr,
    round_trip: Duration,
    thread_count: usize,
) -> io::Result<Infallible> {
    let listener = TcpListener::bind(listen_address).await?;
    let delay = Delay::start(round_trip / 2)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .enable_all()
        .build()?;
    let error = loop {
        match (listener.accept().await).and_then(|(client, _)| client.into_std()) {
            Ok(client) => runtime.spawn(relay_connection(client, server_address, delay.clone())),
            Err(error) => break error,
        };
    };
    runtime.shutdown_background();
    Err(error)
}

/// An error closes both connections, which is how the client learns of it.
async fn relay_connection(
    client: std::net::TcpStream,
    server_address: SocketAddr,
    delay: Delay,
) -> io::Result<()> {
    let client = TcpStream::from_std(client)?;
    let server = TcpStream::connect(server_address).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (client, server) = (client.into_split(), server.into_split());
    tokio::try_join!(
        forward_bytes(client.0, server.1, &delay),
        forward_bytes(server.0, client.1, &delay)
    )
    .map(drop)
}

async fn forward_bytes(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    delay: &Delay,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_DELAYED_CHUNK_COUNT);
    let read_chunks = async move {
        let mut buffer = vec![0; MAX_CHUNK_SIZE];
        while let size @ 1.. = reader.read(&mut buffer).await? {
            let _ = (sender.send((delay.wait_for_delay(), buffer[..size].to_vec()))).await;
        }
        Ok(())
    };
    let write_chunks = async {
        while let Some((expiry, chunk)) = receiver.recv().await {
            expiry.await;
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}
