//! Appends the server's messages to a client's output buffer.

use std::fmt::Display;
use std::io::Write;

use bytes::BufMut;
use tenure_protocol::notification::Notification;
use tenure_protocol::statement::NoticeLevel;
use tenure_protocol::statement::{Column, Format, TypeOid};
use tenure_protocol::{SqlError, SqlState};

/// The messages that have no body, by their type byte.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub(crate) enum Signal {
    ParseComplete = b'1',
    BindComplete = b'2',
    CloseComplete = b'3',
    NoData = b'n',
    PortalSuspended = b's',
    EmptyQueryResponse = b'I',
    CopyDone = b'c',
}

#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub(crate) enum TransactionStatus {
    Idle = b'I',
    Open = b'T',
    Failed = b'E',
}

#[derive(Clone, Copy, Debug)]
#[repr(u32)]
pub(crate) enum Authentication {
    Ok = 0,
    Sasl = 10,
    SaslContinue = 11,
    SaslFinal = 12,
}

#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub(crate) enum CopyDirection {
    In = b'G',
    Out = b'H',
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Severity {
    Notice(NoticeLevel),
    Warning,
    Error,
    Fatal,
}

pub(crate) fn write_signal(output: &mut Vec<u8>, signal: Signal) {
    write_message(output, signal as u8, |_| {});
}

pub(crate) fn write_ready_for_query(output: &mut Vec<u8>, status: TransactionStatus) {
    write_message(output, b'Z', |body| body.put_u8(status as u8));
}

pub(crate) fn write_authentication(output: &mut Vec<u8>, kind: Authentication, data: &str) {
    write_message(output, b'R', |body| {
        body.put_u32(kind as u32);
        body.put_slice(data.as_bytes());
    });
}

pub(crate) fn write_protocol_negotiation(output: &mut Vec<u8>, version: u32, unknown: &[&str]) {
    write_message(output, b'v', |body| {
        body.put_u32(version);
        body.put_u32(unknown.len() as u32);
        unknown.iter().for_each(|name| write_string(body, name));
    });
}

pub(crate) fn write_backend_key(output: &mut Vec<u8>, key: [u8; 8]) {
    write_message(output, b'K', |body| body.put_slice(&key));
}

pub(crate) fn write_parameter_status(output: &mut Vec<u8>, name: &str, value: &str) {
    write_message(output, b'S', |body| {
        write_string(body, name);
        write_string(body, value);
    });
}

pub(crate) fn write_command_complete(output: &mut Vec<u8>, tag: impl Display) {
    write_message(output, b'C', |body| {
        write!(body, "{tag}\0").expect("writing to a Vec cannot fail");
    });
}

/// Returns the offset of the `CommandComplete` that ends `output`.
pub(super) fn find_last_command_complete(output: &[u8]) -> Option<usize> {
    // A tag is shorter than 251 bytes, so its length field has the only other zeros.
    let message = output.strip_suffix(&[0])?;
    let (start, rest) = message.split_at(message.iter().rposition(|byte| *byte == 0)? + 1);
    let (length, tag) = rest.split_first()?;
    let is_match = usize::from(*length) == tag.len() + 5;
    Some(start.strip_suffix(b"C\0\0\0").filter(|_| is_match)?.len())
}

pub(crate) fn write_error(output: &mut Vec<u8>, severity: Severity, error: &SqlError) {
    if !matches!(severity, Severity::Notice(_) | Severity::Warning) {
        count_error(error);
    }
    let (tag, severity) = match severity {
        Severity::Notice(level) => (b'N', level.get_name()),
        Severity::Warning => (b'N', "WARNING"),
        Severity::Error => (b'E', "ERROR"),
        Severity::Fatal => (b'E', "FATAL"),
    };
    let diagnostics = &error.diagnostics;
    let position = diagnostics.position.map(|position| position.to_string());
    let fields = [
        (b'S', Some(severity)),
        (b'V', Some(severity)),
        (b'C', Some(error.state.as_str())),
        (b'M', Some(error.message.as_str())),
        (b'D', diagnostics.detail.as_deref()),
        (b'H', error.hint.as_deref()),
        (b'P', position.as_deref()),
        (b'W', error.context.as_deref()),
        (b's', diagnostics.schema.as_deref()),
        (b't', diagnostics.table.as_deref()),
        (b'c', diagnostics.column.as_deref()),
        (b'd', diagnostics.data_type.as_deref()),
        (b'n', diagnostics.constraint.as_deref()),
        (b'R', error.routine.as_deref()),
    ];
    write_message(output, tag, |body| {
        for (code, value) in fields {
            if let Some(value) = value {
                body.put_u8(code);
                write_string(body, value);
            }
        }
        body.put_u8(0);
    });
}

pub(crate) fn count_error(error: &SqlError) {
    // A series is never removed, and `RAISE` accepts millions of codes.
    let state = Some(error.state).filter(|it| it.is_predefined());
    let label = state.unwrap_or(SqlState::RAISE_EXCEPTION).to_string();
    metrics::counter!("tenure_gateway_errors_total", "sqlstate" => label).increment(1);
    if let Some(outcome) = crate::routing::find_outcome_label(error) {
        metrics::counter!("tenure_gateway_lost_requests_total", "outcome" => outcome).increment(1);
    }
}

pub(crate) fn write_parameter_description(output: &mut Vec<u8>, types: &[TypeOid]) {
    write_message(output, b't', |body| {
        body.put_u16(types.len() as u16);
        types.iter().for_each(|type_oid| body.put_u32(type_oid.0));
    });
}

/// Writes a `RowDescription`, or `NoData` if there is no column.
pub(crate) fn write_row_description(output: &mut Vec<u8>, columns: &[Column], formats: &[Format]) {
    if columns.is_empty() {
        return write_signal(output, Signal::NoData);
    }
    write_message(output, b'T', |body| {
        body.put_u16(columns.len() as u16);
        for (index, column) in columns.iter().enumerate() {
            write_string(body, &column.name);
            body.put_u32(column.origin.table_oid);
            body.put_u16(column.origin.column_number);
            body.put_u32(column.type_oid.0);
            body.put_i16(tenure_sql_core::get_type_size(column.type_oid));
            body.put_i32(column.type_modifier);
            body.put_u16(encode_format(Format::select(formats, index)).into());
        }
    });
}

/// Writes a `DataRow` of `text` values, whose two formats are the same.
pub(crate) fn write_text_row(output: &mut Vec<u8>, values: &[&str]) {
    write_message(output, b'D', |body| {
        body.put_u16(values.len() as u16);
        for value in values {
            body.put_u32(value.len() as u32);
            body.put_slice(value.as_bytes());
        }
    });
}

pub(crate) fn write_copy_response(
    output: &mut Vec<u8>,
    direction: CopyDirection,
    format: Format,
    column_count: usize,
) {
    write_message(output, direction as u8, |body| {
        body.put_u8(encode_format(format));
        body.put_u16(column_count as u16);
        (0..column_count).for_each(|_| body.put_u16(encode_format(format).into()));
    });
}

fn encode_format(format: Format) -> u8 {
    (format == Format::Binary).into()
}

/// Omits NUL bytes, with which a value quoted in an error could forge further fields.
fn write_string(body: &mut Vec<u8>, text: &str) {
    text.split('\0')
        .for_each(|part| body.put_slice(part.as_bytes()));
    body.put_u8(0);
}

pub(crate) fn write_notification(output: &mut Vec<u8>, notification: &Notification) {
    write_message(output, b'A', |body| {
        body.put_i32(notification.process_id);
        write_string(body, &notification.channel);
        write_string(body, &notification.payload);
    });
}

fn write_message(output: &mut Vec<u8>, tag: u8, write_body: impl FnOnce(&mut Vec<u8>)) {
    output.put_u8(tag);
    let start = output.len();
    output.put_u32(0);
    write_body(output);
    let length = (output.len() - start) as u32;
    output[start..][..size_of::<u32>()].copy_from_slice(&length.to_be_bytes());
}
