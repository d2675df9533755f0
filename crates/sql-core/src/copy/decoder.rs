//! Turns the payloads of `CopyData` messages, which may end anywhere, into rows of values.

use bytes::{Buf, Bytes, BytesMut};
use memchr::{memchr, memchr_iter, memchr2, memchr3};
use tenure_protocol::{SqlError, SqlState};

use super::{BINARY_SIGNATURE, CopyFormat, CopyOptions, END_MARKER};
use crate::codec::{decode_text, take_field};
use crate::quoting::take_escaped_byte;

/// The most that the decoder buffers for one row.
const MAX_ROW_LENGTH: usize = 64 << 20;

const BINARY_TRAILER: [u8; 2] = (-1i16).to_be_bytes();

type Row = Vec<Option<Bytes>>;

#[derive(Debug)]
pub struct CopyDecoder {
    options: CopyOptions,
    column_count: usize,
    buffer: BytesMut,
    /// The prefix of `buffer` that is known not to end the row, so that no byte is scanned twice.
    scanned_length: usize,
    /// Whether that prefix ends inside CSV quotes.
    is_in_quotes: bool,
    is_header_pending: bool,
    /// Whether the first line has ended with CRLF.
    uses_crlf: Option<bool>,
    has_seen_end_marker: bool,
    is_input_complete: bool,
    /// The lines consumed so far. In the binary format each row counts as one.
    line_count: u64,
}

impl CopyDecoder {
    pub fn new(options: CopyOptions, column_count: usize) -> Self {
        Self {
            is_header_pending: options.has_header || options.format == CopyFormat::Binary,
            options,
            column_count,
            buffer: BytesMut::new(),
            scanned_length: 0,
            is_in_quotes: false,
            uses_crlf: None,
            has_seen_end_marker: false,
            is_input_complete: false,
            line_count: 0,
        }
    }

    pub fn push(&mut self, data: &[u8]) {
        if !self.has_seen_end_marker || self.options.format == CopyFormat::Binary {
            self.buffer.extend_from_slice(data);
        }
    }

    pub fn get_buffered_size(&self) -> usize {
        self.buffer.len()
    }

    /// Returns the line on which the last row ended.
    pub fn get_line_number(&self) -> u64 {
        self.line_count
    }

    /// Declares the end of the input, which completes a last line that has no line feed.
    pub fn finish(&mut self) {
        self.is_input_complete = true;
    }

    /// Returns the next row, or `None` if the input so far holds no more. Call it until then after
    /// each [`push`](Self::push) and after [`finish`](Self::finish).
    pub fn next_row(&mut self) -> Result<Option<Row>, SqlError> {
        let row = match self.options.format {
            CopyFormat::Binary => self.take_binary_row()?,
            CopyFormat::Text | CopyFormat::Csv => self.take_line_row()?,
        };
        match &row {
            None if self.buffer.len() > MAX_ROW_LENGTH => {
                let message = format!(
                    "COPY line {} exceeds {MAX_ROW_LENGTH} bytes",
                    self.line_count + 1
                );
                return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
            }
            None if self.is_input_complete && !self.buffer.is_empty() => {
                return Err(self.create_error("the data ends inside a value"));
            }
            _ => {}
        }
        Ok(row)
    }

    fn take_binary_row(&mut self) -> Result<Option<Row>, SqlError> {
        if self.is_header_pending {
            let Some((signature, mut rest)) = self.buffer.split_at_checked(BINARY_SIGNATURE.len())
            else {
                return Ok(None);
            };
            // The high 16 bits are flags that a reader must understand.
            let flags = rest.try_get_u32().unwrap_or(0);
            if signature != BINARY_SIGNATURE || flags >> 16 != 0 {
                return Err(self.create_error("the binary header is not recognized"));
            }
            if take_field(&mut rest).is_none() || self.buffer.len() < BINARY_SIGNATURE.len() + 8 {
                return Ok(None);
            }
            self.buffer.advance(self.buffer.len() - rest.len());
            self.is_header_pending = false;
        }
        if !self.has_seen_end_marker && self.buffer.starts_with(&BINARY_TRAILER) {
            self.has_seen_end_marker = true;
            self.buffer.advance(BINARY_TRAILER.len());
        }
        if self.has_seen_end_marker && !self.buffer.is_empty() {
            let error = self.create_error("data follows the trailer of the binary file");
            return Err(error.with_hint("Use one COPY for each file."));
        }
        let mut rest = &self.buffer[..];
        match rest.try_get_i16() {
            Err(_) => return Ok(None),
            Ok(field_count) => self.check_field_count(field_count.cast_unsigned().into())?,
        }
        if !(0..self.column_count).all(|_| take_field(&mut rest).is_some()) {
            return Ok(None);
        }
        let tuple = self
            .buffer
            .split_to(self.buffer.len() - rest.len())
            .freeze();
        self.line_count += 1;
        let mut fields = &tuple[2..];
        let values = std::iter::from_fn(|| take_field(&mut fields));
        Ok(Some(
            values
                .map(|value| value.map(|value| tuple.slice_ref(value)))
                .collect(),
        ))
    }

    fn take_line_row(&mut self) -> Result<Option<Row>, SqlError> {
        while let Some((mut line, has_line_feed)) = self.take_line() {
            let is_first = self.line_count == 0;
            if is_first && line.starts_with("\u{feff}".as_bytes()) {
                line.advance(3);
            }
            if is_first {
                self.check_first_line(&line)?;
            }
            self.strip_line_ending(&mut line, has_line_feed)?;
            if line == END_MARKER && has_line_feed {
                return Ok(self.end_data());
            }
            let is_row = !std::mem::take(&mut self.is_header_pending) && !self.is_blank(&line);
            let row = is_row.then(|| self.split_line(&line)).transpose()?;
            self.line_count += 1 + memchr_iter(b'\n', &line).count() as u64;
            if is_row {
                return Ok(row);
            }
        }
        Ok(None)
    }

    /// A file in UTF-16 can look like a single line, which HEADER would silently skip.
    fn check_first_line(&self, line: &[u8]) -> Result<(), SqlError> {
        if let Err(error) = decode_text(line) {
            let mut located_error = self
                .create_error(&error.message)
                .with_hint("Save the file as UTF-8.");
            located_error.state = error.state;
            return Err(located_error);
        }
        Ok(())
    }

    /// Removes the CR of a CRLF, or a backslash that ends the data.
    fn strip_line_ending(&mut self, line: &mut Bytes, has_line_feed: bool) -> Result<(), SqlError> {
        let has_crlf = has_line_feed
            && (line.strip_suffix(b"\r")).is_some_and(|rest| !self.ends_with_escape(rest));
        if has_crlf || self.ends_with_escape(line) {
            line.truncate(line.len() - 1);
        }
        let problem = if memchr(b'\r', line).is_some() && self.has_unquoted_carriage_return(line) {
            "the line contains a carriage return outside a value"
        } else if has_line_feed
            && !self.is_blank(line)
            && *self.uses_crlf.get_or_insert(has_crlf) != has_crlf
        {
            "the line ending differs from that of the first line"
        } else {
            return Ok(());
        };
        Err(self
            .create_error(problem)
            .with_hint("End all lines with LF, or all with CRLF."))
    }

    /// With one column, a blank line is a value.
    fn is_blank(&self, line: &[u8]) -> bool {
        self.column_count > 1
            && !line.contains(&self.options.delimiter)
            && line.trim_ascii().is_empty()
    }

    fn ends_with_escape(&self, bytes: &[u8]) -> bool {
        let backslashes = bytes.iter().rev().take_while(|byte| **byte == b'\\');
        self.options.format == CopyFormat::Text && backslashes.count() % 2 == 1
    }

    fn has_unquoted_carriage_return(&self, line: &[u8]) -> bool {
        let CopyOptions { quote, escape, .. } = self.options;
        let is_csv = self.options.format == CopyFormat::Csv;
        let (mut bytes, mut is_in_quotes) = (line.iter(), false);
        while let Some(&byte) = bytes.next() {
            match byte {
                b'\r' if !is_in_quotes => return true,
                _ if is_csv && byte == quote => is_in_quotes = !is_in_quotes,
                b'\\' if !is_csv => _ = bytes.next(),
                _ if is_in_quotes && byte == escape => _ = bytes.next(),
                _ => {}
            }
        }
        false
    }

    /// Returns the next complete line without its LF, and whether it had one.
    fn take_line(&mut self) -> Option<(Bytes, bool)> {
        let length = self.find_line_end().or_else(|| {
            (self.is_input_complete && !self.is_in_quotes && !self.buffer.is_empty())
                .then_some(self.buffer.len())
        })?;
        self.scanned_length = 0;
        let line = self.buffer.split_to(length).freeze();
        Some((line, self.buffer.try_get_u8().is_ok()))
    }

    fn find_line_end(&mut self) -> Option<usize> {
        let CopyOptions { quote, escape, .. } = self.options;
        let is_csv = self.options.format == CopyFormat::Csv;
        let special_bytes = if is_csv { [quote, escape] } else { [b'\\'; 2] };
        while let Some(rest) = self.buffer.get(self.scanned_length..) {
            let index = memchr3(b'\n', special_bytes[0], special_bytes[1], rest);
            self.scanned_length += index.unwrap_or(rest.len());
            let byte = rest[index?];
            if byte == b'\n' && !self.is_in_quotes {
                return Some(self.scanned_length);
            }
            let is_escape = if is_csv {
                self.is_in_quotes && byte == escape
            } else {
                byte == b'\\'
            };
            if is_csv && byte == quote {
                self.is_in_quotes = !self.is_in_quotes;
            } else if is_escape {
                // The escaped byte is skipped, even if it has yet to arrive.
                self.scanned_length += 1;
            }
            self.scanned_length += 1;
        }
        None
    }

    fn split_line(&self, line: &Bytes) -> Result<Row, SqlError> {
        let mut row = Vec::with_capacity(self.column_count);
        let mut rest = &line[..];
        loop {
            let (raw, decoded) = match self.options.format {
                CopyFormat::Csv => take_csv_field(&mut rest, &self.options),
                _ => take_text_field(&mut rest, self.options.delimiter),
            };
            if decoded.is_some() && self.options.format == CopyFormat::Text && has_end_marker(raw) {
                return Err(self.create_error("the end marker \\. must be alone on its line"));
            }
            let is_null = raw == self.options.null.as_bytes();
            row.push((!is_null).then(|| decoded.map_or_else(|| line.slice_ref(raw), Bytes::from)));
            if rest.split_off_first().is_none() {
                return self.check_field_count(row.len()).map(|()| row);
            }
            if row.len() >= self.column_count {
                return Err(
                    self.create_error(&format!("expected {} values, got more", self.column_count))
                );
            }
        }
    }

    fn end_data(&mut self) -> Option<Row> {
        self.has_seen_end_marker = true;
        self.buffer.clear();
        None
    }

    fn check_field_count(&self, field_count: usize) -> Result<(), SqlError> {
        if field_count == self.column_count {
            return Ok(());
        }
        let problem = format!("expected {} values, got {field_count}", self.column_count);
        Err(self.create_error(&problem).with_hint(
            "Check FORMAT and DELIMITER, or list the file's columns after the table's name.",
        ))
    }

    fn create_error(&self, problem: &str) -> SqlError {
        SqlError::new(
            SqlState::BAD_COPY_FILE_FORMAT,
            format!("COPY line {}: {problem}", self.line_count + 1),
        )
    }
}

fn has_end_marker(field: &[u8]) -> bool {
    let mut bytes = field.iter();
    while bytes.any(|byte| *byte == b'\\') {
        if bytes.next() == Some(&b'.') {
            return true;
        }
    }
    false
}

/// Consumes a field and returns its source, with its value if that differs.
fn take_text_field<'a>(rest: &mut &'a [u8], delimiter: u8) -> (&'a [u8], Option<Vec<u8>>) {
    let source = *rest;
    *rest = &source[memchr2(delimiter, b'\\', source).unwrap_or(source.len())..];
    let mut decoded: Option<Vec<u8>> = None;
    while let Some(&byte) = rest.first().filter(|byte| **byte != delimiter) {
        let prefix = &source[..source.len() - rest.len()];
        *rest = &rest[1..];
        if byte == b'\\' {
            decoded
                .get_or_insert_with(|| prefix.to_vec())
                .push(take_escaped_byte(rest).unwrap_or(byte));
        } else if let Some(decoded) = &mut decoded {
            decoded.push(byte);
        }
    }
    (&source[..source.len() - rest.len()], decoded)
}

/// Consumes a field and returns its source, with its value if that differs.
fn take_csv_field<'a>(rest: &mut &'a [u8], options: &CopyOptions) -> (&'a [u8], Option<Vec<u8>>) {
    let source = *rest;
    *rest = &source[memchr2(options.delimiter, options.quote, source).unwrap_or(source.len())..];
    let mut decoded: Option<Vec<u8>> = None;
    let mut is_in_quotes = false;
    while let Some(&byte) = rest
        .first()
        .filter(|byte| is_in_quotes || **byte != options.delimiter)
    {
        let prefix = &source[..source.len() - rest.len()];
        *rest = &rest[1..];
        let is_escape = is_in_quotes
            && byte == options.escape
            && rest
                .first()
                .is_some_and(|next| [options.quote, options.escape].contains(next));
        if is_escape {
            decoded
                .get_or_insert_default()
                .extend(rest.split_off_first());
        } else if byte == options.quote {
            is_in_quotes = !is_in_quotes;
            decoded.get_or_insert_with(|| prefix.to_vec());
        } else if let Some(decoded) = &mut decoded {
            decoded.push(byte);
        }
    }
    (&source[..source.len() - rest.len()], decoded)
}
