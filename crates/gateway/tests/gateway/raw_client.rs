//! A client that sends exactly the messages it is told to, and prints what it receives.
//!
//! A transcript has one word for each message: its type byte and, in parentheses, its SQLSTATE,
//! command tag, transaction status, first value or parameter. `EOF` is the end of the connection.

use std::net::SocketAddr;

use bytes::{BufMut, BytesMut};
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::cluster::TIMEOUT;

pub struct RawClient<S = TcpStream> {
    pub socket: BufReader<S>,
    pub output: BytesMut,
    pub cancel_key: Vec<u8>,
    /// The `M` field of the last error.
    pub error_message: String,
}

impl RawClient {
    pub async fn connect(address: SocketAddr) -> Self {
        Self::new(TcpStream::connect(address).await.unwrap())
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> RawClient<S> {
    pub fn new(socket: S) -> Self {
        Self {
            socket: BufReader::new(socket),
            output: BytesMut::new(),
            cancel_key: Vec::new(),
            error_message: String::new(),
        }
    }

    /// Returns the transcript from the end of the SCRAM exchange on.
    pub async fn log_in(&mut self, parameters: &[(&str, &str)], password: &str) -> String {
        frontend::startup_message(parameters.iter().copied(), &mut self.output).unwrap();
        match self.read_message().await.unwrap() {
            (b'R', _) => self.authenticate(password).await,
            (tag, body) => self.format_message(tag, &body),
        }
    }

    pub async fn push_scram_proof(&mut self, password: &str) -> ScramSha256 {
        let mut scram = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
        frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), &mut self.output).unwrap();
        scram
            .update(&self.read_message().await.unwrap().1[4..])
            .unwrap();
        frontend::sasl_response(scram.message(), &mut self.output).unwrap();
        scram
    }

    pub async fn authenticate(&mut self, password: &str) -> String {
        let mut scram = self.push_scram_proof(password).await;
        match self.read_message().await.unwrap() {
            (b'R', body) => scram.finish(&body[4..]).unwrap(),
            (tag, body) => return self.format_message(tag, &body),
        }
        self.read_until('Z').await
    }

    pub async fn run_query(&mut self, sql: &str) -> String {
        self.push_query(sql).read_until('Z').await
    }

    pub async fn run_sync(&mut self) -> String {
        self.push_message(b'S', &[]).read_until('Z').await
    }

    pub fn push_query(&mut self, sql: &str) -> &mut Self {
        self.push_message(b'Q', &[sql.as_bytes(), b"\0"])
    }

    pub fn push_parse(&mut self, name: &str, sql: &str) -> &mut Self {
        self.push_message(b'P', &[name.as_bytes(), b"\0", sql.as_bytes(), b"\0\0\0"])
    }

    pub fn push_bind(&mut self, portal: &str, statement: &str, values: &[&str]) -> &mut Self {
        let mut body = format!("{portal}\0{statement}\0\0\0").into_bytes();
        body.put_u16(values.len() as u16);
        for value in values {
            body.put_u32(value.len() as u32);
            body.put_slice(value.as_bytes());
        }
        self.push_message(b'B', &[&body, b"\0\0"])
    }

    /// `target` is `S` or `P`, followed by the name.
    pub fn push_describe(&mut self, target: &str) -> &mut Self {
        self.push_message(b'D', &[target.as_bytes(), b"\0"])
    }

    pub fn push_close(&mut self, target: &str) -> &mut Self {
        self.push_message(b'C', &[target.as_bytes(), b"\0"])
    }

    pub fn push_execute(&mut self, portal: &str, row_count: u32) -> &mut Self {
        self.push_message(b'E', &[portal.as_bytes(), b"\0", &row_count.to_be_bytes()])
    }

    /// Queues `Parse`, `Bind` and `Execute` of the unnamed statement.
    pub fn push_statement(&mut self, sql: &str) -> &mut Self {
        self.push_parse("", sql)
            .push_bind("", "", &[])
            .push_execute("", 0)
    }

    pub fn push_message(&mut self, tag: u8, parts: &[&[u8]]) -> &mut Self {
        let body = parts.concat();
        self.output.put_u8(tag);
        self.output.put_u32(body.len() as u32 + 4);
        self.output.put_slice(&body);
        self
    }

    pub async fn send_messages(&mut self) {
        if !self.output.is_empty() {
            self.socket.write_all(&self.output.split()).await.unwrap();
            self.socket.flush().await.unwrap();
        }
    }

    /// Sends what is queued, and returns the transcript through the first message of type `last`.
    pub async fn read_until(&mut self, last: char) -> String {
        let mut words = Vec::new();
        loop {
            let Some((tag, body)) = self.read_message().await else {
                words.push("EOF".to_owned());
                return words.join(" ");
            };
            words.push(self.format_message(tag, &body));
            if char::from(tag) == last {
                return words.join(" ");
            }
        }
    }

    pub async fn read_message(&mut self) -> Option<(u8, Vec<u8>)> {
        self.send_messages().await;
        let read = async {
            let tag = self.socket.read_u8().await.ok()?;
            let mut body = vec![0; self.socket.read_u32().await.ok()? as usize - 4];
            self.socket.read_exact(&mut body).await.ok()?;
            Some((tag, body))
        };
        (tokio::time::timeout(TIMEOUT, read).await).expect("the gateway sent nothing")
    }

    fn format_message(&mut self, tag: u8, body: &[u8]) -> String {
        let text = String::from_utf8_lossy(body);
        let get_field = |code| (text.split('\0').find_map(|it| it.strip_prefix(code))).unwrap();
        let detail = match tag {
            b'E' | b'N' => {
                self.error_message = get_field('M').to_owned();
                match get_field('S') {
                    "FATAL" => format!("FATAL {}", get_field('C')),
                    _ => get_field('C').to_owned(),
                }
            }
            b'C' | b'Z' | b'd' => text.trim_end_matches('\0').to_owned(),
            b'S' => text[..text.len() - 1].replace('\0', "="),
            b'D' => String::from_utf8_lossy(&body[6..]).into_owned(),
            _ => {
                if tag == b'K' {
                    self.cancel_key = body.to_vec();
                }
                return char::from(tag).to_string();
            }
        };
        format!("{}({detail})", char::from(tag))
    }
}
