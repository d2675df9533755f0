//! Decodes version 1 of PostgreSQL's logical replication protocol, with values in text format.

use bytes::{Buf, TryGetError};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("a replication message is truncated")]
    Truncated,
    #[error("a replication message has the unknown tag {0:#04x}")]
    UnknownTag(u8),
    #[error("a replication message has text that is not UTF-8")]
    InvalidText,
}

impl From<TryGetError> for DecodeError {
    fn from(_: TryGetError) -> Self {
        Self::Truncated
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    Null,
    /// A value in TOAST storage that an update has kept.
    Unchanged,
    Text(&'a str),
}

pub type Row<'a> = Vec<Value<'a>>;

#[derive(Debug, PartialEq, Eq)]
pub enum Change<'a> {
    Insert {
        table_oid: u32,
        new: Row<'a>,
    },
    /// `old` is absent if the replica identity is a key that the update has kept.
    Update {
        table_oid: u32,
        old: Option<Row<'a>>,
        new: Row<'a>,
    },
    Delete {
        table_oid: u32,
        old: Row<'a>,
    },
    Truncate {
        table_oids: Vec<u32>,
    },
}

#[derive(Debug, PartialEq, Eq)]
pub enum Message<'a> {
    Begin {
        commit_lsn: u64,
    },
    Commit {
        end_lsn: u64,
    },
    /// Precedes a table's first change in a stream, and its first one after a schema change.
    Relation {
        table_oid: u32,
        column_names: Vec<&'a str>,
    },
    Change(Change<'a>),
    /// From `pg_logical_emit_message`.
    Custom {
        prefix: &'a str,
        content: &'a [u8],
    },
    /// A keepalive, an origin or a type.
    Other,
}

/// `input` is the body of a `CopyData` message that follows `START_REPLICATION`.
pub fn decode_message(mut input: &[u8]) -> Result<Message<'_>, DecodeError> {
    let input = &mut input;
    match input.try_get_u8()? {
        b'k' => return Ok(Message::Other),
        // Two LSNs and the time of sending.
        b'w' => take_bytes(input, 24)?,
        tag => return Err(DecodeError::UnknownTag(tag)),
    };
    Ok(match input.try_get_u8()? {
        b'B' => Message::Begin {
            commit_lsn: input.try_get_u64()?,
        },
        b'C' => {
            // The flags and the LSN of the commit record.
            take_bytes(input, 9)?;
            Message::Commit {
                end_lsn: input.try_get_u64()?,
            }
        }
        b'R' => take_relation(input)?,
        b'M' => {
            // The flags and the LSN.
            take_bytes(input, 9)?;
            Message::Custom {
                prefix: take_name(input)?,
                content: take_counted_bytes(input)?,
            }
        }
        b'O' | b'Y' => Message::Other,
        tag => Message::Change(take_change(tag, input)?),
    })
}

fn take_change<'a>(tag: u8, input: &mut &'a [u8]) -> Result<Change<'a>, DecodeError> {
    const OLD_TAGS: &[u8] = b"KO";
    Ok(match tag {
        b'I' => Change::Insert {
            table_oid: input.try_get_u32()?,
            new: take_row(input, b"N")?,
        },
        b'U' => Change::Update {
            table_oid: input.try_get_u32()?,
            old: (!input.starts_with(b"N"))
                .then(|| take_row(input, OLD_TAGS))
                .transpose()?,
            new: take_row(input, b"N")?,
        },
        b'D' => Change::Delete {
            table_oid: input.try_get_u32()?,
            old: take_row(input, OLD_TAGS)?,
        },
        b'T' => {
            let (table_count, _options) = (input.try_get_u32()?, input.try_get_u8()?);
            let table_oids = (0..table_count).map(|_| input.try_get_u32());
            Change::Truncate {
                table_oids: table_oids.collect::<Result<_, _>>()?,
            }
        }
        _ => return Err(DecodeError::UnknownTag(tag)),
    })
}

fn take_relation<'a>(input: &mut &'a [u8]) -> Result<Message<'a>, DecodeError> {
    let table_oid = input.try_get_u32()?;
    let (_schema, _name, _identity) = (take_name(input)?, take_name(input)?, input.try_get_u8()?);
    let column_names = (0..input.try_get_u16()?).map(|_| {
        let (_flags, name) = (input.try_get_u8()?, take_name(input)?);
        // The type and its modifier.
        take_bytes(input, 8).map(|_| name)
    });
    Ok(Message::Relation {
        table_oid,
        column_names: column_names.collect::<Result<_, _>>()?,
    })
}

fn take_row<'a>(input: &mut &'a [u8], expected_tags: &[u8]) -> Result<Row<'a>, DecodeError> {
    let tag = input.try_get_u8()?;
    if !expected_tags.contains(&tag) {
        return Err(DecodeError::UnknownTag(tag));
    }
    let values = (0..input.try_get_u16()?).map(|_| match input.try_get_u8()? {
        b'n' => Ok(Value::Null),
        b'u' => Ok(Value::Unchanged),
        b't' => decode_text(take_counted_bytes(input)?).map(Value::Text),
        tag => Err(DecodeError::UnknownTag(tag)),
    });
    values.collect()
}

fn take_bytes<'a>(input: &mut &'a [u8], size: usize) -> Result<&'a [u8], DecodeError> {
    input.split_off(..size).ok_or(DecodeError::Truncated)
}

fn take_counted_bytes<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], DecodeError> {
    let size = input.try_get_u32()?;
    take_bytes(input, size as usize)
}

fn take_name<'a>(input: &mut &'a [u8]) -> Result<&'a str, DecodeError> {
    let size = memchr::memchr(0, input).ok_or(DecodeError::Truncated)?;
    decode_text(&take_bytes(input, size + 1)?[..size])
}

fn decode_text(bytes: &[u8]) -> Result<&str, DecodeError> {
    str::from_utf8(bytes).map_err(|_| DecodeError::InvalidText)
}
