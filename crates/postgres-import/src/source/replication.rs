//! A session in replication mode, which creates the slot and streams its changes.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::{BufMut, Bytes, BytesMut};
use postgres_protocol::message::backend::{COPY_DATA_TAG, Header, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio_postgres::fallible_iterator::FallibleIterator;
use tokio_postgres::types::PgLsn;

use super::Address;
use super::address::{CONNECT_TIMEOUT, SESSION_SETUP};
use super::handshake::{Socket, open_replication_socket};

/// `postgres_protocol` does not know this message.
const COPY_BOTH_RESPONSE_TAG: u8 = b'W';
const READ_SIZE: usize = 256 << 10;
/// A server that has nothing to send still answers each status update, unless it is decoding a large transaction.
const STREAM_TIMEOUT: Duration = Duration::from_secs(300);

pub struct Receiver {
    socket: ReadHalf<Box<dyn Socket>>,
    buffer: BytesMut,
}

pub struct Sender(WriteHalf<Box<dyn Socket>>);

pub struct ReplicationSession {
    pub receiver: Receiver,
    pub sender: Sender,
}

pub fn parse_lsn(text: &str) -> anyhow::Result<u64> {
    Ok(text
        .parse::<PgLsn>()
        .ok()
        .with_context(|| format!("{text:?} is not an LSN"))?
        .into())
}

impl ReplicationSession {
    pub async fn open(address: &Address) -> anyhow::Result<Self> {
        let opening = async {
            tokio::time::timeout(CONNECT_TIMEOUT, open_replication_socket(address)).await?
        };
        let socket = opening
            .await
            .context("cannot open a replication connection to the source")?;
        let (socket, writer) = tokio::io::split(socket);
        let mut session = Self {
            receiver: Receiver {
                socket,
                buffer: BytesMut::new(),
            },
            sender: Sender(writer),
        };
        session.run_command(SESSION_SETUP).await?;
        Ok(session)
    }

    /// Returns the LSN from which the slot has all commits, and the name of a snapshot with all earlier ones.
    /// That name is valid until the session's next command.
    pub async fn create_slot(&mut self, name: &str) -> anyhow::Result<(u64, String)> {
        let command = format!("CREATE_REPLICATION_SLOT {name} LOGICAL pgoutput EXPORT_SNAPSHOT");
        match &self
            .run_command(&command)
            .await
            .context("cannot create the replication slot")?[..]
        {
            [_, lsn, snapshot_name, ..] => Ok((parse_lsn(lsn)?, snapshot_name.clone())),
            _ => bail!("CREATE_REPLICATION_SLOT has returned no snapshot"),
        }
    }

    /// Requests the transactions whose commit records start at or after `lsn`. `name` is the slot's and the publication's.
    pub async fn start_stream(&mut self, name: &str, lsn: u64) -> anyhow::Result<()> {
        let options = format!("proto_version '1', publication_names '{name}', messages 'true'");
        let command = format!(
            "START_REPLICATION SLOT {name} LOGICAL {} ({options})",
            PgLsn::from(lsn)
        );
        self.run_command(&command).await.map(drop)
    }

    /// Returns the values of all rows.
    async fn run_command(&mut self, command: &str) -> anyhow::Result<Vec<String>> {
        let (mut query, mut values) = (BytesMut::new(), Vec::new());
        frontend::query(command, &mut query)?;
        self.sender.send_bytes(&query).await?;
        loop {
            match self.receiver.receive_message().await? {
                None | Some(Message::ReadyForQuery(_)) => return Ok(values),
                Some(Message::DataRow(row)) => row.ranges().for_each(|range| {
                    values
                        .push(String::from_utf8_lossy(&row.buffer()[range.unwrap_or(0..0)]).into());
                    Ok(())
                })?,
                Some(_) => {}
            }
        }
    }
}

impl Receiver {
    /// Returns the body of the next `CopyData`. Dropping the future loses nothing.
    pub async fn receive_data(&mut self) -> anyhow::Result<Bytes> {
        loop {
            let receiving = tokio::time::timeout(STREAM_TIMEOUT, self.receive_message());
            match receiving
                .await
                .context("the source's replication stream has stalled")??
            {
                Some(Message::CopyData(body)) => return Ok(body.into_bytes()),
                Some(Message::NoticeResponse(_) | Message::ParameterStatus(_)) => {}
                _ => bail!("the source has ended the replication stream"),
            }
        }
    }

    /// Returns `None` for `CopyBothResponse`.
    async fn receive_message(&mut self) -> anyhow::Result<Option<Message>> {
        let header = loop {
            match Header::parse(&self.buffer)? {
                Some(header) if self.buffer.len() > header.len() as usize => break header,
                _ => self.buffer.reserve(READ_SIZE),
            }
            let size = self
                .socket
                .read_buf(&mut self.buffer)
                .await
                .context("cannot read from the source")?;
            ensure!(size > 0, "the source has closed the replication connection");
        };
        if header.tag() == COPY_BOTH_RESPONSE_TAG {
            drop(self.buffer.split_to(header.len() as usize + 1));
            return Ok(None);
        }
        match Message::parse(&mut self.buffer)? {
            Some(Message::ErrorResponse(error)) => {
                let texts = error.fields().filter(|it| Ok(b"MDH".contains(&it.type_())));
                let texts: Vec<_> = texts
                    .map(|it| Ok(String::from_utf8_lossy(it.value_bytes()).into_owned()))
                    .collect()?;
                bail!("the source reports: {}", texts.join("; "))
            }
            message => Ok(message),
        }
    }
}

impl Sender {
    /// Lets the slot discard the commits before `lsn`, and requests a reply.
    pub async fn send_status(&mut self, lsn: u64) -> anyhow::Result<()> {
        const MESSAGE_LENGTH: u32 = 38;
        let mut message = vec![COPY_DATA_TAG];
        message.put_u32(MESSAGE_LENGTH);
        message.put_u8(b'r');
        // The LSNs that are written, flushed and applied, and a time that the server only displays.
        [lsn, lsn, lsn, 0]
            .into_iter()
            .for_each(|field| message.put_u64(field));
        message.put_u8(1);
        self.send_bytes(&message).await
    }

    async fn send_bytes(&mut self, bytes: &[u8]) -> anyhow::Result<()> {
        let sending = async {
            self.0.write_all(bytes).await?;
            self.0.flush().await
        };
        sending
            .await
            .context("cannot write to the source's replication connection")
    }
}
