//! Turns a session's output into the JSON of its results. All of it is buffered, because the
//! response's status depends on the commit.

use std::io;

use bytes::{Bytes, BytesMut};
use fallible_iterator::FallibleIterator;
use postgres_protocol::message::backend::{DataRowBody, Message, RowDescriptionBody};
use serde::Serialize;
use tenure_protocol::{SqlError, SqlState};
use tokio::io::{AsyncReadExt, DuplexStream};

use crate::limits::MemoryCharge;

const MAX_RESPONSE_SIZE: usize = 64 << 20;
const MIN_READ_SIZE: usize = 1 << 10;

/// Reads `output` to its end. An error closes it, which ends the session.
pub(super) async fn convert_output(
    mut output: DuplexStream,
    is_batch: bool,
    mut charge: MemoryCharge,
) -> Result<Bytes, SqlError> {
    let (mut messages, mut writer) = (BytesMut::new(), ResultWriter::default());
    loop {
        messages.reserve(MIN_READ_SIZE);
        if output
            .read_buf(&mut messages)
            .await
            .map_err(convert_error)?
            == 0
        {
            return Ok(charge.attach_to(writer.finish_response(is_batch).into()));
        }
        while let Some(message) = Message::parse(&mut messages).map_err(convert_error)? {
            if let Message::DataRow(row) = &message {
                let size = measure_escaped_size(row.buffer());
                check_response_size(writer.json.len() + size)?;
                charge
                    .resize_beyond_allowance(writer.predict_capacity(size) + row.buffer().len())?;
                writer.json.reserve(size);
            }
            writer.write_message(message).map_err(convert_error)?;
        }
        check_response_size(writer.json.len() + messages.len())?;
        charge.resize_beyond_allowance(writer.json.capacity() + messages.capacity())?;
    }
}

fn check_response_size(size: usize) -> Result<(), SqlError> {
    if size > MAX_RESPONSE_SIZE {
        let message = format!("the response exceeds the limit of {MAX_RESPONSE_SIZE} bytes");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(())
}

/// Returns the size of `text` inside a JSON string, where a control character takes up to six bytes.
fn measure_escaped_size(text: &[u8]) -> usize {
    let measure_byte = |byte: &u8| match byte {
        b'"' | b'\\' | b'\x08' | b'\t' | b'\n' | b'\x0c' | b'\r' => 2,
        ..0x20 => 6,
        _ => 1,
    };
    text.iter().map(measure_byte).sum()
}

fn convert_error(error: io::Error) -> SqlError {
    SqlError::new(
        SqlState::CHARACTER_NOT_IN_REPERTOIRE,
        format!("the result cannot be written as JSON: {error}"),
    )
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Field<'a> {
    name: &'a str,
    #[serde(rename = "tableID")]
    table_id: u32,
    #[serde(rename = "columnID")]
    column_id: i16,
    #[serde(rename = "dataTypeID")]
    data_type_id: u32,
    data_type_size: i16,
    data_type_modifier: i32,
    format: &'static str,
}

#[derive(Default)]
struct ResultWriter {
    /// The result objects, separated by commas.
    json: Vec<u8>,
    is_result_open: bool,
    /// Where each finished result ends in `json`.
    end_offsets: Vec<usize>,
}

impl ResultWriter {
    /// Returns the capacity of `json` after a growth by `size` bytes.
    fn predict_capacity(&self, size: usize) -> usize {
        match (self.json.len() + size, self.json.capacity()) {
            (required_size, capacity) if required_size <= capacity => capacity,
            (required_size, capacity) => required_size.max(2 * capacity),
        }
    }

    fn write_message(&mut self, message: Message) -> io::Result<()> {
        match message {
            Message::RowDescription(description) => self.open_result(&list_fields(&description)?),
            Message::DataRow(row) => self.write_row(&row),
            Message::CommandComplete(completion) => self.close_result(completion.tag()?),
            Message::EmptyQueryResponse => self.close_result(""),
            _ => Ok(()),
        }
    }

    fn open_result(&mut self, fields: &[Field]) -> io::Result<()> {
        self.is_result_open = true;
        self.write_separator();
        self.write_value(r#"{"rowAsArray":true,"fields":"#, fields)?;
        self.json.extend(br#","rows":["#);
        Ok(())
    }

    fn write_row(&mut self, row: &DataRowBody) -> io::Result<()> {
        let values = row.ranges().map(|range| {
            let text = range.map(|range| str::from_utf8(&row.buffer()[range]));
            text.transpose().map_err(io::Error::other)
        });
        self.write_separator();
        self.write_value("", values.collect::<Vec<_>>()?)
    }

    /// As in node-postgres, `command` is the tag's first word and `rowCount` its last number.
    fn close_result(&mut self, tag: &str) -> io::Result<()> {
        if !self.is_result_open {
            self.open_result(&[])?;
        }
        let mut words = tag.split_whitespace();
        self.write_value(r#"],"command":"#, words.next())?;
        self.write_value(
            r#","rowCount":"#,
            words.next_back().and_then(|word| word.parse::<u64>().ok()),
        )?;
        self.json.push(b'}');
        self.is_result_open = false;
        self.end_offsets.push(self.json.len());
        Ok(())
    }

    fn finish_response(mut self, is_batch: bool) -> Vec<u8> {
        if let (true, [begin_end, ..], [.., last_end, _]) =
            (is_batch, &self.end_offsets[..], &self.end_offsets[..])
        {
            // The results of `BEGIN` and `COMMIT` are removed, each with its comma.
            self.json.truncate(*last_end);
            self.json
                .splice(..(begin_end + 1).min(*last_end), *br#"{"results":["#);
            self.json.extend(b"]}");
        }
        self.json
    }

    fn write_separator(&mut self) {
        if self.json.last().is_some_and(|byte| *byte != b'[') {
            self.json.push(b',');
        }
    }

    fn write_value(&mut self, prefix: &str, value: impl Serialize) -> io::Result<()> {
        self.json.extend(prefix.as_bytes());
        Ok(serde_json::to_writer(&mut self.json, &value)?)
    }
}

fn list_fields(description: &RowDescriptionBody) -> io::Result<Vec<Field<'_>>> {
    let fields = description.fields().map(|field| {
        Ok(Field {
            name: field.name(),
            table_id: field.table_oid(),
            column_id: field.column_id(),
            data_type_id: field.type_oid(),
            data_type_size: field.type_size(),
            data_type_modifier: field.type_modifier(),
            format: "text",
        })
    });
    fields.collect()
}
