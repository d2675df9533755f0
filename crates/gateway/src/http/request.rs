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
use tenure_protocol::SqlState;
use tenure_sql::{Statement, classify_statement, split_statements};
use tokio::time::timeout;
use url::Url;

use crate::limits::{ALLOWANCE_SIZE, DatabaseLimits, MemoryCharge};
use crate::startup::STARTUP_TIMEOUT;
use crate::startup::negotiation::{MAX_PACKET_SIZE, StartupRequest, parse_options};
use crate::wire::{Interrupt, MAX_MESSAGE_SIZE, Outcome};

const MAX_QUERY_COUNT: usize = 10_000;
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
    params: Option<Vec<&'a RawValue>>,
    queries: Option<Vec<Query<'a>>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Query<'a> {
    query: String,
    #[serde(default, borrow)]
    params: Vec<&'a RawValue>,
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
    let (messages, is_batch) = translate_body(headers, &json)?;
    charge.resize_beyond_allowance(messages.capacity())?;
    Ok(Pipeline {
        messages,
        is_batch,
        _charge: charge,
    })
}

/// Returns [`Pipeline::messages`] and [`Pipeline::is_batch`].
pub(crate) fn translate_body(headers: &HeaderMap, json: &[u8]) -> Outcome<(BytesMut, bool)> {
    let mut messages = BytesMut::new();
    let is_batch = match serde_json::from_slice(json).map_err(create_body_error)? {
        Body {
            query: Some(sql),
            params,
            queries: None,
        } => {
            check_statement(&sql)?;
            write_statement(&sql, &params.unwrap_or_default(), &mut messages)?;
            false
        }
        Body {
            query: None,
            params: None,
            queries: Some(queries),
        } => {
            write_batch(headers, &queries, &mut messages)?;
            true
        }
        _ => {
            return Err(create_body_error(
                "it needs either query and params, or queries",
            ));
        }
    };
    frontend::sync(&mut messages);
    Ok((messages, is_batch))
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

fn write_batch(headers: &HeaderMap, queries: &[Query], messages: &mut BytesMut) -> Outcome {
    if queries.len() > MAX_QUERY_COUNT {
        let message = format!(
            "a batch of {} queries exceeds the limit of {MAX_QUERY_COUNT}",
            queries.len()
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
    write_statement(&begin.concat(), &[], messages)?;
    for Query { query, params } in queries {
        check_statement(query)?;
        write_statement(query, params, messages)?;
    }
    write_statement("COMMIT", &[], messages)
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

fn write_statement(sql: &str, parameters: &[&RawValue], messages: &mut BytesMut) -> Outcome {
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
            BindError::Serialization(_) => create_body_error("a query has too many parameters"),
        },
    )?;
    frontend::describe(b'P', "", messages).map_err(create_body_error)?;
    frontend::execute("", 0, messages).map_err(create_body_error)
}

fn create_body_error(reason: impl Display) -> Interrupt {
    let message = format!("the request's body is invalid: {reason}");
    Interrupt::create_error(SqlState::PROTOCOL_VIOLATION, message)
}
