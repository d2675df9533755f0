//! Turns `DataRow` messages into `CopyData` messages, one for each row.

use bytes::{Buf, BufMut};
use tenure_protocol::statement::Column;
use tenure_protocol::{SqlError, SqlState};

use super::{BINARY_SIGNATURE, CopyFormat, CopyOptions, END_MARKER};
use crate::codec::take_field;

#[derive(Debug)]
pub struct CopyEncoder {
    options: CopyOptions,
    /// The binary header shares a message with what follows it: drivers parse one tuple from each.
    is_binary_header_pending: bool,
    /// The next line is the first, at whose start a reader skips a byte order mark.
    is_at_start: bool,
}

impl CopyEncoder {
    pub fn new(options: CopyOptions) -> Self {
        Self {
            is_binary_header_pending: options.format == CopyFormat::Binary,
            is_at_start: !options.has_header,
            options,
        }
    }

    pub fn write_header(&self, columns: &[Column], output: &mut Vec<u8>) {
        if self.options.has_header && self.options.format != CopyFormat::Binary {
            let names = columns.iter().map(|column| Some(column.name.as_bytes()));
            write_message(output, |output| self.write_line(names, false, output));
        }
    }

    /// Converts whole `DataRow` messages whose values have [`CopyOptions::value_format`].
    pub fn write_rows(
        &mut self,
        mut data_rows: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), SqlError> {
        while !data_rows.is_empty() {
            let body = take_data_row(&mut data_rows).ok_or_else(|| {
                SqlError::new(
                    SqlState::INTERNAL_ERROR,
                    "truncated DataRow message in COPY",
                )
            })?;
            write_message(output, |output| {
                if self.options.format == CopyFormat::Binary {
                    // A binary tuple has the layout of a DataRow's body.
                    self.write_binary(body, output);
                } else {
                    let mut fields = &body[2..];
                    let values = std::iter::from_fn(|| take_field(&mut fields));
                    self.write_line(values, self.options.quotes_all_values, output);
                }
            });
            self.is_at_start = false;
        }
        Ok(())
    }

    pub fn write_trailer(&mut self, output: &mut Vec<u8>) {
        if self.options.format == CopyFormat::Binary {
            write_message(output, |output| {
                self.write_binary(&(-1_i16).to_be_bytes(), output)
            });
        }
    }

    fn write_binary(&mut self, bytes: &[u8], output: &mut Vec<u8>) {
        if std::mem::take(&mut self.is_binary_header_pending) {
            output.put_slice(BINARY_SIGNATURE);
            output.put_u64(0);
        }
        output.put_slice(bytes);
    }

    fn write_line<'a>(
        &self,
        values: impl Iterator<Item = Option<&'a [u8]>>,
        forces_quotes: bool,
        output: &mut Vec<u8>,
    ) {
        let mut values = values.enumerate().peekable();
        while let Some((index, value)) = values.next() {
            let is_end_marker = index == 0 && value == Some(END_MARKER) && values.peek().is_none();
            if index > 0 {
                output.push(self.options.delimiter);
            }
            match (value, self.options.format) {
                (None, _) => output.put_slice(self.options.null.as_bytes()),
                (Some(value), format)
                    if index == 0
                        && self.is_at_start
                        && let Some(rest) = value.strip_prefix("\u{feff}".as_bytes()) =>
                {
                    if format == CopyFormat::Csv {
                        self.write_csv_value(value, true, output);
                    } else {
                        output.put_slice(br"\357\273\277");
                        self.write_text_value(rest, output);
                    }
                }
                (Some(value), CopyFormat::Csv) => {
                    self.write_csv_value(value, forces_quotes || is_end_marker, output)
                }
                (Some(value), _) => self.write_text_value(value, output),
            }
        }
        output.push(b'\n');
    }

    fn write_text_value(&self, value: &[u8], output: &mut Vec<u8>) {
        if !contains_any(
            value,
            [
                0x08,
                b'\t',
                b'\n',
                0x0b,
                0x0c,
                b'\r',
                b'\\',
                self.options.delimiter,
            ],
        ) {
            return output.put_slice(value);
        }
        for &byte in value {
            match byte {
                0x08..=b'\r' => output.put_slice(&[b'\\', b"btnvfr"[usize::from(byte - 0x08)]]),
                _ if byte == b'\\' || byte == self.options.delimiter => {
                    output.put_slice(&[b'\\', byte])
                }
                _ => output.push(byte),
            }
        }
    }

    fn write_csv_value(&self, value: &[u8], forces_quotes: bool, output: &mut Vec<u8>) {
        let CopyOptions {
            delimiter,
            quote,
            escape,
            ..
        } = self.options;
        let needs_quotes = forces_quotes
            || value == self.options.null.as_bytes()
            || contains_any(value, [delimiter, quote, b'\n', b'\r']);
        if !needs_quotes {
            return output.put_slice(value);
        }
        output.push(quote);
        for &byte in value {
            if byte == quote || byte == escape {
                output.push(escape);
            }
            output.push(byte);
        }
        output.push(quote);
    }
}

/// Has no early exit, so that it compiles to vector instructions.
fn contains_any<const COUNT: usize>(value: &[u8], bytes: [u8; COUNT]) -> bool {
    let is_match = |byte| (bytes.iter()).fold(false, |is_match, other| is_match | (other == byte));
    (value.iter()).fold(false, |has_match, byte| has_match | is_match(byte))
}

/// Consumes a `DataRow` message and returns its body: a 16-bit field count, then the fields.
fn take_data_row<'a>(messages: &mut &'a [u8]) -> Option<&'a [u8]> {
    messages.try_get_u8().ok()?;
    let length = messages.try_get_u32().ok().filter(|length| *length >= 6)?;
    messages.split_off(..length as usize - 4)
}

fn write_message(output: &mut Vec<u8>, write_body: impl FnOnce(&mut Vec<u8>)) {
    output.push(b'd');
    let start = output.len();
    output.put_u32(0);
    write_body(output);
    let length = output.len() - start;
    (&mut output[start..]).put_u32(length as u32);
}
