//! Entry points for `tenure-fuzz`, which run the decoders on bytes instead of a socket.

use std::future::poll_fn;
use std::io::Cursor;
use std::sync::Arc;

use hyper::header::{HeaderMap, HeaderValue};
use tenure_protocol::SqlState;
use tokio::io::AsyncReadExt;

use crate::http::request::{parse_connection_string, translate_body};
use crate::limits::Limits;
use crate::session::Parameters;
use crate::startup::throttle::LoginThrottle;
use crate::startup::{StartupConfig, authentication, negotiation};
use crate::wire::{Client, Interrupt};

fn create_client(input: &[u8], limits: &Arc<Limits>) -> Client {
    // A short first read also exercises the paths for a partial message.
    let (head, tail) = input.split_at(input.len() / 3);
    let reader = Cursor::new(head.to_vec()).chain(Cursor::new(tail.to_vec()));
    let slot = limits.open_connection().expect("there is one connection");
    Client::new(tokio::io::join(reader, tokio::io::sink()), slot)
}

/// Returns whether `input` is a startup that fails only for its password.
pub async fn read_startup(input: &[u8]) -> bool {
    let config = StartupConfig {
        http: crate::http::HttpConfig::new(false, 0, 1),
        login_throttle: LoginThrottle::new(),
        session_counter: Arc::default(),
        limits: Limits::new(1, 1 << 20),
        tls: None,
        is_tls_required: false,
        mock_salt_key: [0; 32],
        cancel_requests: tokio::sync::mpsc::channel(1).0,
    };
    let mut client = create_client(input, &config.limits);
    let Ok(startup) = negotiation::read_startup(&mut client, &config).await else {
        return false;
    };
    let has_valid_settings =
        Parameters::new(&startup.user, &startup.settings, &client.slot.limits).is_ok();
    match authentication::authenticate_client(&mut client, &config, &startup, None).await {
        Ok(_) => panic!("a client logged in to a database that does not exist"),
        Err(Interrupt::Error(error)) => {
            has_valid_settings && error.state == SqlState::INVALID_PASSWORD
        }
        Err(_) => false,
    }
}

/// Returns whether `input` consists of whole, valid messages.
pub async fn read_messages(input: &[u8]) -> bool {
    let mut client = create_client(input, &Limits::new(1, 1 << 20));
    loop {
        if let Err(interrupt) = poll_fn(|context| client.poll_message(context)).await {
            return matches!(interrupt, Interrupt::Disconnected) && client.input.is_empty();
        }
    }
}

/// Returns whether the login and the body of a `POST /sql` are valid.
pub async fn read_http_request(connection_string: &[u8], body: &[u8]) -> bool {
    let mut headers = HeaderMap::new();
    if let Ok(value) = HeaderValue::from_bytes(connection_string) {
        headers.insert("neon-connection-string", value);
    }
    let has_valid_login = parse_connection_string(&headers, false).is_ok();
    match translate_body(&headers, body, &mut |_| Ok(())) {
        Ok((messages, _)) => read_messages(&messages).await && has_valid_login,
        Err(_) => false,
    }
}
