//! Reads the packets that open a connection: encryption requests, a cancel request or the startup.

use std::future::poll_fn;

use bytes::{Buf, BytesMut};
use pgwire::messages::startup::{GssEncRequest, SslRequest, Startup};
use pgwire::messages::{DecodeContext, Message};
use tenure_protocol::SqlState;
use tenure_protocol::messages::gateway_control::CancelKey;
use tokio::sync::oneshot;

use super::StartupConfig;
use crate::cancel::CancelRequest;
use crate::wire::{Client, Interrupt, Outcome, backend};

/// PostgreSQL's limit for a message from a client that has not authenticated.
pub(crate) const MAX_PACKET_SIZE: usize = 10_000;
/// A length, and a protocol version or a request code.
const HEADER_SIZE: usize = 8;
const PROTOCOL_VERSION: i32 = Startup::PROTOCOL_VERSION_3_0;
const CANCEL_REQUEST_CODE: i32 = 80_877_102;

pub(crate) struct StartupRequest {
    pub user: String,
    pub database: String,
    /// Initial values of session parameters. A later one overrides an earlier one.
    pub settings: Vec<(String, String)>,
    pub is_encrypted: bool,
}

pub(crate) async fn read_startup(
    client: &mut Client,
    config: &StartupConfig,
) -> Outcome<StartupRequest> {
    let mut is_encrypted = false;
    if let Some(tls) = &config.tls
        && client.starts_with_tls().await?
    {
        // As in PostgreSQL, which thus keeps another protocol's client from being redirected here.
        if !client.start_tls(tls).await? {
            let message = "a direct TLS connection needs the ALPN protocol \"postgresql\"";
            return Err(Interrupt::create_violation(message));
        }
        is_encrypted = true;
    }
    loop {
        let (code, packet) = read_packet(client).await?;
        match (code, &config.tls) {
            (SslRequest::BODY_MAGIC_NUMBER, Some(tls)) if !is_encrypted => {
                if !client.input.is_empty() {
                    let message = "received unencrypted data after the SSLRequest";
                    return Err(Interrupt::create_violation(message));
                }
                client.output.push(b'S');
                client.flush().await?;
                client.start_tls(tls).await?;
                is_encrypted = true;
            }
            (SslRequest::BODY_MAGIC_NUMBER | GssEncRequest::BODY_MAGIC_NUMBER, _) => {
                client.output.push(b'N');
                client.flush().await?;
            }
            (CANCEL_REQUEST_CODE, _) => {
                if let Ok(key) = packet[HEADER_SIZE..].try_into() {
                    let (key, (completion, completed)) = (CancelKey(key), oneshot::channel());
                    let _ = config
                        .cancel_requests
                        .send(CancelRequest { key, completion })
                        .await;
                    let _ = completed.await;
                }
                client.close_output().await;
                return Err(Interrupt::Disconnected);
            }
            _ if config.is_tls_required && !is_encrypted => {
                return Err(Interrupt::create_error(
                    SqlState::INVALID_AUTHORIZATION_SPECIFICATION,
                    "this gateway requires TLS; connect with sslmode=require",
                ));
            }
            _ => return decode_startup(client, code, packet, is_encrypted),
        }
    }
}

/// Returns the next packet, with its header, and the code in that header.
async fn read_packet(client: &mut Client) -> Outcome<(i32, BytesMut)> {
    loop {
        if let Some(mut header) = client.input.get(..HEADER_SIZE) {
            let (size, code) = (header.get_u32() as usize, header.get_i32());
            if !(HEADER_SIZE..=MAX_PACKET_SIZE).contains(&size) {
                let message = format!("startup packet length {size} is invalid");
                return Err(Interrupt::create_violation(message));
            }
            if client.input.len() >= size {
                return Ok((code, client.input.split_to(size)));
            }
        }
        poll_fn(|context| client.poll_read(context)).await?;
    }
}

fn decode_startup(
    client: &mut Client,
    version: i32,
    mut packet: BytesMut,
    is_encrypted: bool,
) -> Outcome<StartupRequest> {
    let (major, minor) = (version >> 16, version & 0xffff);
    if major != PROTOCOL_VERSION >> 16 {
        return Err(Interrupt::create_error(
            SqlState::FEATURE_NOT_SUPPORTED,
            format!("protocol version {major}.{minor} is not supported; the server speaks 3.0"),
        ));
    }
    let Ok(Some(startup)) = Startup::decode(&mut packet, &DecodeContext::default()) else {
        return Err(Interrupt::create_violation(
            "the startup packet is malformed",
        ));
    };
    let mut parameters = startup.parameters;
    let is_extension = |name: &str| name.starts_with("_pq_.");
    let names = parameters.keys().map(String::as_str);
    let extensions: Vec<_> = names.filter(|name| is_extension(name)).collect();
    if version != PROTOCOL_VERSION || !extensions.is_empty() {
        let version = PROTOCOL_VERSION as u32;
        backend::write_protocol_negotiation(&mut client.output, version, &extensions);
    }
    let mut take_parameter = |name| parameters.remove(name).filter(|value| !value.is_empty());
    let user = take_parameter("user").ok_or_else(|| {
        Interrupt::create_error(
            SqlState::INVALID_AUTHORIZATION_SPECIFICATION,
            "the startup packet has no user name",
        )
    })?;
    let database = take_parameter("database").unwrap_or_else(|| user.clone());
    let mut settings = parse_options(&take_parameter("options").unwrap_or_default())?;
    settings.extend(
        parameters
            .into_iter()
            .filter(|(name, _)| !is_extension(name)),
    );
    Ok(StartupRequest {
        user,
        database,
        settings,
        is_encrypted,
    })
}

/// Parses the `options` parameter, which has `-c name=value` and `--name=value` arguments.
pub(crate) fn parse_options(options: &str) -> Outcome<Vec<(String, String)>> {
    let mut arguments = split_arguments(options).into_iter();
    let mut settings = Vec::new();
    while let Some(argument) = arguments.next() {
        let setting = match argument.as_str() {
            "-c" => arguments.next(),
            text => (text.strip_prefix("--").or(text.strip_prefix("-c"))).map(str::to_owned),
        };
        let Some((name, value)) = setting.as_ref().and_then(|text| text.split_once('=')) else {
            return Err(Interrupt::create_error(
                SqlState::SYNTAX_ERROR,
                format!("argument {argument:?} of \"options\" is not of the form -c name=value"),
            ));
        };
        settings.push((name.replace('-', "_"), value.to_owned()));
    }
    Ok(settings)
}

/// Splits at whitespace. A backslash makes the next character literal.
fn split_arguments(options: &str) -> Vec<String> {
    let mut arguments = Vec::new();
    let mut argument = String::new();
    let mut characters = options.chars();
    while let Some(character) = characters.next() {
        match character {
            '\\' => argument.extend(characters.next()),
            _ if character.is_ascii_whitespace() => arguments.push(std::mem::take(&mut argument)),
            _ => argument.push(character),
        }
    }
    arguments.push(argument);
    arguments.retain(|argument| !argument.is_empty());
    arguments
}
