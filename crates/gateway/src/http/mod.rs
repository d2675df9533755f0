//! `POST /sql`, as the HTTP mode of npm's `@neondatabase/serverless` speaks it.
//!
//! Each request logs in and runs as a [`Session`] of its own, so it has the rules and limits of the wire
//! protocol and shares no state with another. `request` turns its JSON into that session's input, and
//! `results` turns the session's output into JSON.

mod bounded_list;
mod connection;
mod passwords;
pub(crate) mod request;
mod results;

use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{self, HeaderMap, HeaderValue};
use hyper::{Method, Request, Response, StatusCode};
use serde_json::json;
use tenure_protocol::{SqlError, SqlState};

pub(crate) use self::connection::serve_connection;
use self::passwords::PasswordChecker;
use crate::limits::{ALLOWANCE_SIZE, ConnectionSlot};
use crate::listeners::SEQUENCES_PER_GENERATION;
use crate::routing::create_unknown_outcome_error;
use crate::session::Session;
use crate::shard::Shard;
use crate::startup::authentication::create_password_error;
use crate::startup::{LoginAttempt, StartupConfig};
use crate::wire::{Client, Interrupt, Outcome, backend};

pub(crate) struct HttpConfig {
    is_tls_required: bool,
    passwords: PasswordChecker,
    next_sequence: AtomicU64,
}

impl HttpConfig {
    pub fn new(is_tls_required: bool, generation: u32, thread_count: u16) -> Self {
        // Connections number their sessions in the lower half of the generation's range.
        let first_sequence =
            u64::from(generation) * SEQUENCES_PER_GENERATION + SEQUENCES_PER_GENERATION / 2;
        Self {
            is_tls_required,
            passwords: PasswordChecker::new(thread_count.into()),
            next_sequence: first_sequence.into(),
        }
    }
}

struct Connection {
    shard: Rc<Shard>,
    config: Arc<StartupConfig>,
    slot: ConnectionSlot,
    address: SocketAddr,
    is_encrypted: bool,
}

impl Connection {
    async fn answer_request(&self, request: Request<Incoming>) -> Response<Full<Bytes>> {
        let (parts, mut body) = request.into_parts();
        let create_usage_error = || {
            Err(Interrupt::create_violation(
                "this listener serves only POST /sql",
            ))
        };
        // The driver reads an error's fields only under 400, and no proxy retries that.
        let (error_status, outcome) = match (parts.method, parts.uri.path()) {
            (Method::POST, "/sql") => (
                StatusCode::BAD_REQUEST,
                Box::pin(self.run_request(&parts.headers, &mut body)).await,
            ),
            (_, "/sql") => (StatusCode::METHOD_NOT_ALLOWED, create_usage_error()),
            _ => (StatusCode::NOT_FOUND, create_usage_error()),
        };
        let error = match outcome {
            Ok(json) => return build_response(StatusCode::OK, json),
            Err(Interrupt::Error(error) | Interrupt::Fatal(error)) => error,
            Err(Interrupt::Disconnected) => create_unknown_outcome_error(),
        };
        request::discard_body(body).await;
        backend::count_error(&error);
        build_response(error_status, format_error(&error).into())
    }

    async fn run_request(&self, headers: &HeaderMap, body: &mut Incoming) -> Outcome<Bytes> {
        let config = &self.config.http;
        if config.is_tls_required && !self.is_encrypted {
            return Err(Interrupt::create_error(
                SqlState::INVALID_AUTHORIZATION_SPECIFICATION,
                "this gateway requires TLS; use https",
            ));
        }
        let (startup, password) = request::parse_connection_string(headers, self.is_encrypted)?;
        let mut login = LoginAttempt::begin(
            &self.shard,
            &self.config,
            &self.slot,
            &startup,
            self.address,
        )?;
        let credentials = login.fetch_credentials().await?;
        let verifier = credentials.as_ref().map(|it| &it.verifier);
        let is_cached = verifier.is_some_and(|it| config.passwords.is_cached(it, &password));
        let is_valid = is_cached || config.passwords.check_password(verifier, password).await;
        let proof = credentials
            .filter(|_| is_valid)
            .ok_or_else(|| create_password_error(&startup));
        let credentials = login.confirm_credentials(proof, !is_cached).await?;

        let (socket, output) = tokio::io::duplex(ALLOWANCE_SIZE);
        let mut client = Client::new(socket, self.slot.create_request_slot());
        let sequence = config.next_sequence.fetch_add(1, Relaxed);
        let (handle, parameters) = login
            .open_session(&mut client, credentials, sequence)
            .await?;
        let limits = client.slot.limits.clone();
        let pipeline = request::read_pipeline(headers, body, &limits).await?;
        client.input = pipeline.messages;
        let session = Box::new(Session::new(client, handle, parameters));
        let results = results::convert_output(output, pipeline.is_batch, limits.create_charge());
        match tokio::join!(session.run_pipeline(), results) {
            ((Ok(()), _), Ok(json)) => Ok(json),
            ((Err(error @ Interrupt::Error(_)), _), _) => Err(error),
            ((_, true), cause) => {
                let mut error = create_unknown_outcome_error();
                error.diagnostics.detail = cause.err().map(|cause| cause.into_fields().message);
                Err(error.into())
            }
            (_, Err(error)) => Err(error.into()),
            ((Err(interrupt), _), _) => Err(interrupt),
        }
    }
}

fn build_response(status: StatusCode, json: Bytes) -> Response<Full<Bytes>> {
    let mut response = Response::new(json.into());
    *response.status_mut() = status;
    let headers = response.headers_mut();
    headers.insert(
        header::CONTENT_TYPE,
        HeaderValue::from_static("application/json"),
    );
    if status == StatusCode::METHOD_NOT_ALLOWED {
        headers.insert(header::ALLOW, HeaderValue::from_static("POST"));
    }
    response
}

fn format_error(error: &SqlError) -> String {
    let diagnostics = &error.diagnostics;
    let fields = json!({
        "severity": "ERROR",
        "code": error.state.as_str(),
        "message": error.message,
        "detail": diagnostics.detail,
        "hint": error.hint,
        "position": diagnostics.position.map(|position| position.to_string()),
        "where": error.context,
        "schema": diagnostics.schema,
        "table": diagnostics.table,
        "column": diagnostics.column,
        "dataType": diagnostics.data_type,
        "constraint": diagnostics.constraint,
        "routine": error.routine,
    });
    fields.to_string()
}
