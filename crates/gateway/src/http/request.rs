//! Turns a request's headers into a login, and its body into messages of the extended protocol.

use std::borrow::Cow;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use http_body_util::BodyExt;
use hyper::HeaderMap;
use hyper::body::Incoming;
use percent_encoding::percent_decode_str;
use postgres_protocol::IsNull;
use postgres_protocol::message::frontend::{self, BindError};
use serde::Deserialize;
use serde_json::value::RawValue;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::{Statement, classify_statement, split_statements};
use tokio::time::timeout;
use url::Url;

use super::bounded_list::BoundedList;
use crate::limits::{ALLOWANCE_SIZE, DatabaseLimits, MemoryCharge};
use crate::startup::STARTUP_TIMEOUT;
use crate::startup::negotiation::{MAX_PACKET_SIZE, StartupRequest, parse_options};
use crate::wire::{Interrupt, MAX_MESSAGE_SIZE, Outcome};

const MAX_QUERY_COUNT: usize = 10_000;
/// A `Bind` message cannot count more.
const MAX_PARAMETER_COUNT: usize = u16::MAX as usize;
/// Bounds the size of a statement's messages without its text and its parameters.
const STATEMENT_OVERHEAD: usize = 64;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);

/// The messages of one transaction, up to its `Sync`.
pub(super) struct Pipeline {
    pub messages: BytesMut,
    /// The first and last statements are then a `BEGIN` and a `COMMIT`, which the client did not send.
    pub is_batch: bool,
    _charge: MemoryCharge,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Body<'a> {
    query: Option<String>,
    #[serde(borrow)]
    params: Option<&'a RawValue>,
    queries: Option<BoundedList<Query<'a>, MAX_QUERY_COUNT>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Query<'a> {
    query: String,
    #[serde(borrow)]
    params: Option<&'a RawValue>,
}

/// Charges its messages before it writes them.
struct MessageWriter<'a> {
    messages: BytesMut,
    /// Receives each new capacity of `messages`.
    charge_capacity: &'a mut dyn FnMut(usize) -> Result<(), SqlError>,
}

/// Returns the login and its password.
pub(crate) fn parse_connection_string(
    headers: &HeaderMap,
    is_encrypted: bool,
) -> Outcome<(StartupRequest, String)> {
    let create_error = || {
        Interrupt::create_violation(
            "the header Neon-Connection-String must be postgresql://USER:PASSWORD@HOST/DATABASE",
        )
    };
    let url = (headers.get("neon-connection-string"))
        .filter(|value| value.len() <= MAX_PACKET_SIZE)
        .and_then(|value| Url::parse(value.to_str().ok()?).ok())
        .filter(|url| matches!(url.scheme(), "postgres" | "postgresql"))
        .ok_or_else(create_error)?;
    let decode = |text: Option<&str>| {
        let text = text
            .filter(|text| !text.is_empty())
            .ok_or_else(create_error)?;
        (percent_decode_str(text).decode_utf8().map(String::from)).map_err(|_| create_error())
    };
    let mut settings = Vec::new();
    // The other parameters, such as `sslmode`, configure a client.
    for (name, value) in url.query_pairs() {
        match &*name {
            "options" => settings.extend(parse_options(&value)?),
            "application_name" => settings.push((name.into(), value.into())),
            _ => {}
        }
    }
    let startup = StartupRequest {
        user: decode(Some(url.username()))?,
        database: decode(url.path().strip_prefix('/'))?,
        settings,
        is_encrypted,
    };
    Ok((startup, decode(url.password())?))
}

pub(super) async fn read_pipeline(
    headers: &HeaderMap,
    body: &mut Incoming,
    limits: &Arc<DatabaseLimits>,
) -> Outcome<Pipeline> {
    for name in ["Neon-Raw-Text-Output", "Neon-Array-Mode"] {
        translate_header(headers, name, &[("true", "")])?;
    }
    let mut charge = limits.create_charge();
    let json = timeout(STARTUP_TIMEOUT, read_body(body, &mut charge)).await;
    let json =
        json.map_err(|_| create_body_error(format!("it took longer than {STARTUP_TIMEOUT:?}")))??;
    if json.len() > ALLOWANCE_SIZE {
        limits.wait_for_turn().await;
    }
    let mut charge_capacity = |size| charge.resize_beyond_allowance(json.capacity() + size);
    let (messages, is_batch) = translate_body(headers, &json, &mut charge_capacity)?;
    charge.resize_beyond_allowance(messages.capacity())?;
    Ok(Pipeline {
        messages,
        is_batch,
        _charge: charge,
    })
}

/// Returns [`Pipeline::messages`] and [`Pipeline::is_batch`].
pub(crate) fn translate_body(
    headers: &HeaderMap,
    json: &[u8],
    charge_capacity: &mut dyn FnMut(usize) -> Result<(), SqlError>,
) -> Outcome<(BytesMut, bool)> {
    let mut writer = MessageWriter {
        messages: BytesMut::new(),
        charge_capacity,
    };
    let is_batch = match serde_json::from_slice(json).map_err(create_body_error)? {
        Body {
            query: Some(sql),
            params,
            queries: None,
        } => {
            check_statement(&sql)?;
            write_statement(&sql, params, &mut writer)?;
            false
        }
        Body {
            query: None,
            params: None,
            queries: Some(queries),
        } => {
            write_batch(headers, &queries, &mut writer)?;
            true
        }
        _ => {
            return Err(create_body_error(
                "it needs either query and params, or queries",
            ));
        }
    };
    frontend::sync(&mut writer.messages);
    Ok((writer.messages, is_batch))
}

/// Closing a socket with unread input resets it, which could discard the error on its way.
pub(super) async fn discard_body(mut body: Incoming) {
    let _ = timeout(DISCARD_TIMEOUT, async {
        while let Some(Ok(_)) = body.frame().await {}
    })
    .await;
}

async fn read_body(body: &mut Incoming, charge: &mut MemoryCharge) -> Outcome<Vec<u8>> {
    let mut json = Vec::new();
    while let Some(frame) = body.frame().await {
        let data = frame
            .map_err(create_body_error)?
            .into_data()
            .unwrap_or_default();
        if json.len() + data.len() > MAX_MESSAGE_SIZE {
            let message =
                format!("the request's body exceeds the limit of {MAX_MESSAGE_SIZE} bytes");
            return Err(Interrupt::create_error(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                message,
            ));
        }
        json.extend_from_slice(&data);
        charge.resize_beyond_allowance(json.capacity())?;
    }
    Ok(json)
}

fn write_batch(
    headers: &HeaderMap,
    queries: &BoundedList<Query, MAX_QUERY_COUNT>,
    writer: &mut MessageWriter,
) -> Outcome {
    if queries.length > MAX_QUERY_COUNT {
        let message = format!(
            "a batch of {} queries exceeds the limit of {MAX_QUERY_COUNT}",
            queries.length
        );
        return Err(Interrupt::create_error(
            SqlState::PROGRAM_LIMIT_EXCEEDED,
            message,
        ));
    }
    let levels = [
        ("Serializable", " ISOLATION LEVEL SERIALIZABLE"),
        ("RepeatableRead", " ISOLATION LEVEL REPEATABLE READ"),
        ("ReadCommitted", " ISOLATION LEVEL READ COMMITTED"),
        ("ReadUncommitted", " ISOLATION LEVEL READ UNCOMMITTED"),
    ];
    let begin = [
        "BEGIN",
        translate_header(headers, "Neon-Batch-Isolation-Level", &levels)?,
        translate_header(
            headers,
            "Neon-Batch-Read-Only",
            &[("true", " READ ONLY"), ("false", "")],
        )?,
        translate_header(
            headers,
            "Neon-Batch-Deferrable",
            &[("true", " DEFERRABLE"), ("false", "")],
        )?,
    ];
    write_statement(&begin.concat(), None, writer)?;
    for Query { query, params } in &queries.items {
        check_statement(query)?;
        write_statement(query, *params, writer)?;
    }
    write_statement("COMMIT", None, writer)
}

/// Returns the SQL that `choices` has for the header's value, or none if the header is absent.
fn translate_header(
    headers: &HeaderMap,
    name: &str,
    choices: &[(&str, &'static str)],
) -> Outcome<&'static str> {
    let Some(value) = headers.get(name) else {
        return Ok("");
    };
    let choice = choices
        .iter()
        .find(|(text, _)| text.as_bytes().eq_ignore_ascii_case(value.as_bytes()));
    choice.map(|(_, sql)| *sql).ok_or_else(|| {
        let values = Vec::from_iter(choices.iter().map(|(text, _)| *text)).join(" or ");
        Interrupt::create_violation(format!("the header {name} must be {values}"))
    })
}

/// An error must mean that nothing committed, and a success that everything did.
fn check_statement(sql: &str) -> Outcome {
    let message = match classify_statement(split_statements(sql).next().unwrap_or_default()) {
        Ok(Statement::Begin { .. } | Statement::Commit { .. } | Statement::Rollback { .. }) => {
            "an HTTP request is one transaction, so it cannot contain BEGIN, COMMIT or ROLLBACK; send the statements as a batch"
        }
        Ok(Statement::CopyIn(_) | Statement::CopyOut(_)) => "COPY is not supported over HTTP",
        _ => return Ok(()),
    };
    Err(Interrupt::create_error(
        SqlState::FEATURE_NOT_SUPPORTED,
        message,
    ))
}

impl MessageWriter<'_> {
    fn reserve_capacity(&mut self, size: usize) -> Outcome<&mut BytesMut> {
        let required_size = self.messages.len() + size;
        if required_size > self.messages.capacity() {
            (self.charge_capacity)(required_size.max(2 * self.messages.capacity()))?;
            self.messages.reserve(size);
        }
        Ok(&mut self.messages)
    }
}

fn write_statement(sql: &str, list: Option<&RawValue>, writer: &mut MessageWriter) -> Outcome {
    let list = list.map_or("[]", RawValue::get);
    let parameters: BoundedList<&RawValue, MAX_PARAMETER_COUNT> =
        serde_json::from_str(list).map_err(create_body_error)?;
    let create_count_error = || create_body_error("a query has too many parameters");
    if parameters.length > MAX_PARAMETER_COUNT {
        return Err(create_count_error());
    }
    let size = STATEMENT_OVERHEAD + sql.len() + list.len() + size_of::<i32>() * parameters.length;
    let (parameters, messages) = (&parameters.items, writer.reserve_capacity(size)?);
    // A number keeps its digits, which a conversion to `f64` would round.
    let write_value = |value: &&RawValue, buffer: &mut BytesMut| {
        let text: Cow<str> = match value.get() {
            "null" => return Ok(IsNull::Yes),
            json if json.starts_with('"') => serde_json::from_str(json)?,
            json if json.starts_with(['[', '{']) => {
                return Err("a parameter must be a string, a number, a boolean or null".into());
            }
            json => json.into(),
        };
        buffer.extend_from_slice(text.as_bytes());
        Ok(IsNull::No)
    };
    frontend::parse("", sql, [], messages).map_err(create_body_error)?;
    frontend::bind("", "", [], parameters, write_value, [], messages).map_err(
        |error| match error {
            BindError::Conversion(error) => create_body_error(error),
            BindError::Serialization(_) => create_count_error(),
        },
    )?;
    frontend::describe(b'P', "", messages).map_err(create_body_error)?;
    frontend::execute("", 0, messages).map_err(create_body_error)
}

fn create_body_error(reason: impl Display) -> Interrupt {
    let message = format!("the request's body is invalid: {reason}");
    Interrupt::create_error(SqlState::PROTOCOL_VIOLATION, message)
}
