//! Decodes the messages that a client sends after its startup packet.
//!
//! SQL text and parameter values are slices of the input buffer and are never altered. `pgwire`'s
//! decoder would replace invalid UTF-8 in a statement, and so store data that the client never sent.

use bytes::{Buf, Bytes};
use smol_str::SmolStr;
use tenure_protocol::statement::{Format, TypeOid};

use super::{Interrupt, Outcome};

/// The longest name of a statement or portal. PostgreSQL itself compares only 63 bytes.
const MAX_NAME_SIZE: usize = 255;

pub(crate) const DESCRIBE_TAG: u8 = b'D';
pub(crate) const EXECUTE_TAG: u8 = b'E';
pub(crate) const SYNC_TAG: u8 = b'S';

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Message {
    Query(Bytes),
    Parse {
        name: SmolStr,
        sql: Bytes,
        parameter_types: Vec<TypeOid>,
    },
    Bind(Bind),
    Describe(Target),
    /// A `row_count` of zero means no limit.
    Execute {
        portal: SmolStr,
        row_count: u32,
    },
    Close(Target),
    Flush,
    Sync,
    Terminate,
    FunctionCall,
    CopyData(Bytes),
    CopyDone,
    CopyFail(Bytes),
    /// The body of a `SASLInitialResponse` or `SASLResponse`.
    Password(Bytes),
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Bind {
    pub portal: SmolStr,
    pub statement: SmolStr,
    pub parameter_formats: Vec<Format>,
    pub parameters: Vec<Option<Bytes>>,
    pub result_formats: Vec<Format>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Target {
    Statement(SmolStr),
    Portal(SmolStr),
}

impl Message {
    pub fn decode(tag: u8, body: Bytes) -> Outcome<Self> {
        let mut body = Body(body);
        let message = body.read_message(tag).filter(|_| body.0.is_empty());
        message.ok_or_else(|| {
            let tag = tag.escape_ascii();
            Interrupt::create_violation(format!("message of type '{tag}' is unknown or malformed"))
        })
    }
}

/// Splits a `SASLInitialResponse` into its mechanism and its data.
pub(crate) fn decode_sasl_initial_response(body: Bytes) -> Option<(SmolStr, Bytes)> {
    let mut body = Body(body);
    Some((body.read_name()?, body.read_value()??))
}

/// The unread part of a message. Each method returns `None` if it is malformed.
struct Body(Bytes);

impl Body {
    fn read_message(&mut self, tag: u8) -> Option<Message> {
        Some(match tag {
            b'Q' => Message::Query(self.read_string()?),
            b'P' => Message::Parse {
                name: self.read_name()?,
                sql: self.read_string()?,
                parameter_types: self.read_list(|body| body.0.try_get_u32().ok().map(TypeOid))?,
            },
            b'B' => Message::Bind(Bind {
                portal: self.read_name()?,
                statement: self.read_name()?,
                parameter_formats: self.read_formats()?,
                parameters: self.read_list(Self::read_value)?,
                result_formats: self.read_formats()?,
            }),
            DESCRIBE_TAG => Message::Describe(self.read_target()?),
            EXECUTE_TAG => Message::Execute {
                portal: self.read_name()?,
                row_count: self.0.try_get_i32().ok()?.try_into().unwrap_or(0),
            },
            b'C' => Message::Close(self.read_target()?),
            b'H' => Message::Flush,
            SYNC_TAG => Message::Sync,
            b'X' => Message::Terminate,
            b'F' => {
                self.0.clear();
                Message::FunctionCall
            }
            b'd' => Message::CopyData(std::mem::take(&mut self.0)),
            b'c' => Message::CopyDone,
            b'f' => Message::CopyFail(self.read_string()?),
            b'p' => Message::Password(std::mem::take(&mut self.0)),
            _ => return None,
        })
    }

    fn find_terminator(&self) -> Option<usize> {
        let string = std::ffi::CStr::from_bytes_until_nul(&self.0).ok()?;
        Some(string.count_bytes())
    }

    fn read_string(&mut self) -> Option<Bytes> {
        let string = self.0.split_to(self.find_terminator()?);
        self.0.advance(1);
        Some(string)
    }

    fn read_name(&mut self) -> Option<SmolStr> {
        let size = self
            .find_terminator()
            .filter(|size| *size <= MAX_NAME_SIZE)?;
        let name = std::str::from_utf8(&self.0[..size]).ok()?.into();
        self.0.advance(size + 1);
        Some(name)
    }

    fn read_target(&mut self) -> Option<Target> {
        match self.0.try_get_u8().ok()? {
            b'S' => self.read_name().map(Target::Statement),
            b'P' => self.read_name().map(Target::Portal),
            _ => None,
        }
    }

    fn read_list<T>(&mut self, read_item: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let count = usize::from(self.0.try_get_u16().ok()?);
        let mut items = Vec::with_capacity(count.min(self.0.len()));
        for _ in 0..count {
            items.push(read_item(self)?);
        }
        Some(items)
    }

    fn read_formats(&mut self) -> Option<Vec<Format>> {
        self.read_list(|body| match body.0.try_get_u16().ok()? {
            0 => Some(Format::Text),
            1 => Some(Format::Binary),
            _ => None,
        })
    }

    fn read_value(&mut self) -> Option<Option<Bytes>> {
        match self.0.try_get_i32().ok()? {
            -1 => Some(None),
            size => {
                let size = usize::try_from(size).ok()?;
                (size <= self.0.len()).then(|| Some(self.0.split_to(size)))
            }
        }
    }
}
