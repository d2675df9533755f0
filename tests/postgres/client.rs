//! A blocking client that returns a server's answer byte for byte, which a driver would interpret.

use std::io::{Read, Write};
use std::net::TcpStream;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use postgres_protocol::IsNull;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;

use crate::support::{TIMEOUT, TestDatabase};

#[derive(Clone)]
pub struct Address {
    pub socket: String,
    pub database: String,
    pub user: String,
    pub password: String,
}

impl Address {
    pub fn new(socket: String, database: TestDatabase) -> Self {
        Self {
            socket,
            database: database.name,
            user: database.user,
            password: database.password,
        }
    }
}

pub type Row = Vec<Option<Bytes>>;

/// Everything that a server sent before `ReadyForQuery`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Answer {
    pub parameter_types: Vec<u32>,
    /// Names, type OIDs and type modifiers.
    pub columns: Vec<(String, u32, i32)>,
    /// `DataRow` or `CopyData` messages.
    pub rows: Vec<Row>,
    pub tag: String,
}

#[derive(Clone, Debug, Default)]
pub struct ServerError {
    pub sqlstate: String,
    pub message: String,
    pub hint: String,
    pub context: String,
}

pub type Outcome = Result<Answer, ServerError>;

/// A parameter's value, as `Bind` sends it.
pub struct Argument {
    pub is_binary: bool,
    pub bytes: Option<Bytes>,
}

pub struct Client {
    stream: TcpStream,
    input: BytesMut,
    output: BytesMut,
    /// The last request used the extended protocol.
    needs_sync: bool,
    pub is_in_transaction: bool,
}

impl Client {
    pub fn connect(address: &Address) -> Self {
        let stream = TcpStream::connect(&address.socket).unwrap();
        stream.set_nodelay(true).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let mut client = Self {
            stream,
            input: BytesMut::new(),
            output: BytesMut::new(),
            needs_sync: false,
            is_in_transaction: false,
        };
        let parameters = [("user", &*address.user), ("database", &*address.database)];
        frontend::startup_message(parameters, &mut client.output).unwrap();
        let mut scram =
            ScramSha256::new(address.password.as_bytes(), ChannelBinding::unsupported());
        client.read_authentication();
        frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), &mut client.output)
            .unwrap();
        scram.update(&client.read_authentication()).unwrap();
        frontend::sasl_response(scram.message(), &mut client.output).unwrap();
        scram.finish(&client.read_authentication()).unwrap();
        client.finish_request(&[]).unwrap();
        client
    }

    pub fn run_query(&mut self, sql: &str) -> Outcome {
        self.push_query(sql).finish_request(&[])
    }

    pub fn push_query(&mut self, sql: &str) -> &mut Self {
        frontend::query(sql, &mut self.output).unwrap();
        self
    }

    /// Replaces any statement that is called `name`.
    pub fn push_parse(&mut self, name: &str, sql: &str, types: &[u32]) -> &mut Self {
        frontend::close(b'S', name, &mut self.output).unwrap();
        frontend::parse(name, sql, types.iter().copied(), &mut self.output).unwrap();
        self.needs_sync = true;
        self
    }

    pub fn push_describe(&mut self, name: &str) -> &mut Self {
        frontend::describe(b'S', name, &mut self.output).unwrap();
        self
    }

    pub fn push_execution(
        &mut self,
        name: &str,
        arguments: &[Argument],
        is_binary: bool,
    ) -> &mut Self {
        let formats = arguments.iter().map(|argument| argument.is_binary.into());
        let write_argument = |argument: &Argument, output: &mut BytesMut| {
            output.put_slice(argument.bytes.as_deref().unwrap_or_default());
            Ok(if argument.bytes.is_some() {
                IsNull::No
            } else {
                IsNull::Yes
            })
        };
        let output = &mut self.output;
        assert!(
            frontend::bind(
                "",
                name,
                formats,
                arguments,
                write_argument,
                [is_binary.into()],
                output
            )
            .is_ok()
        );
        frontend::describe(b'P', "", output).unwrap();
        frontend::execute("", 0, output).unwrap();
        self.needs_sync = true;
        self
    }

    /// Sends the pushed messages, and `copy_data` if the server asks for it.
    pub fn finish_request(&mut self, copy_data: &[u8]) -> Outcome {
        let (mut answer, mut error) = (Answer::default(), None);
        self.flush_output();
        loop {
            let (tag, mut body) = self.read_message();
            match tag {
                b't' => answer.parameter_types = take_list(&mut body, Bytes::get_u32),
                b'T' => answer.columns = take_list(&mut body, take_column),
                b'D' => answer.rows.push(take_list(&mut body, take_value)),
                b'd' => answer.rows.push(vec![Some(body)]),
                b'C' => answer.tag = take_string(&mut body),
                b'E' => error = Some(parse_error(body)),
                b'G' => {
                    frontend::CopyData::new(copy_data)
                        .unwrap()
                        .write(&mut self.output);
                    frontend::copy_done(&mut self.output);
                    self.flush_output();
                }
                b'Z' => {
                    (self.is_in_transaction, self.needs_sync) = (body[0] != b'I', false);
                    return error.map_or(Ok(answer), Err);
                }
                _ => {}
            }
        }
    }

    fn flush_output(&mut self) {
        if self.needs_sync {
            frontend::sync(&mut self.output);
        }
        self.stream.write_all(&self.output.split()).unwrap();
    }

    fn read_authentication(&mut self) -> Bytes {
        self.flush_output();
        let (tag, body) = self.read_message();
        assert_eq!(tag, b'R', "{body:?}");
        body.slice(4..)
    }

    fn read_message(&mut self) -> (u8, Bytes) {
        let mut header = self.read_bytes(5);
        (
            header.get_u8(),
            self.read_bytes(header.get_u32() as usize - 4),
        )
    }

    fn read_bytes(&mut self, size: usize) -> Bytes {
        while self.input.len() < size {
            let mut buffer = [0; 8192];
            let read_size = self.stream.read(&mut buffer).unwrap();
            assert_ne!(read_size, 0, "the server closed the connection");
            self.input.put_slice(&buffer[..read_size]);
        }
        self.input.split_to(size).freeze()
    }
}

fn take_list<T>(body: &mut Bytes, take_item: fn(&mut Bytes) -> T) -> Vec<T> {
    (0..body.get_u16()).map(|_| take_item(body)).collect()
}

fn take_string(body: &mut Bytes) -> String {
    let bytes = body.split_to(body.iter().position(|byte| *byte == 0).unwrap());
    body.advance(1);
    String::from_utf8(bytes.into()).unwrap()
}

fn take_column(body: &mut Bytes) -> (String, u32, i32) {
    let (name, fields) = (take_string(body), body.split_to(18));
    (
        name,
        fields.slice(6..).get_u32(),
        fields.slice(12..).get_i32(),
    )
}

fn take_value(body: &mut Bytes) -> Option<Bytes> {
    usize::try_from(body.get_i32())
        .ok()
        .map(|size| body.split_to(size))
}

fn parse_error(mut body: Bytes) -> ServerError {
    let mut error = ServerError::default();
    while let code @ 1.. = body.get_u8() {
        let value = take_string(&mut body);
        match code {
            b'C' => error.sqlstate = value,
            b'M' => error.message = value,
            b'H' => error.hint = value,
            b'W' => error.context = value,
            _ => {}
        }
    }
    error
}
