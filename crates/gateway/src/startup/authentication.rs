//! Runs the server's side of SCRAM-SHA-256.
//!
//! An unknown database, a wrong user and a wrong password all go through the whole exchange and end
//! with the same error, so a client cannot tell them apart.

use std::future::poll_fn;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use sha2::{Digest, Sha256};
use tenure_node::SCRAM_ITERATION_COUNT;
use tenure_protocol::SqlState;
use tenure_protocol::messages::controller::{Credentials, ScramVerifier};

use super::StartupConfig;
use super::negotiation::{MAX_PACKET_SIZE, StartupRequest};
use super::scram::ScramExchange;
use crate::wire::backend::{self, Authentication};
use crate::wire::frontend::{self, Message};
use crate::wire::{Client, Interrupt, Outcome};

const MECHANISM: &str = "SCRAM-SHA-256";
const CHANNEL_BINDING_MECHANISM: &str = "SCRAM-SHA-256-PLUS";

/// Succeeds if the client proves that it knows `credentials`, and returns them with the server's final
/// message. The client has not yet been told either outcome.
pub(crate) async fn authenticate_client(
    client: &mut Client,
    config: &StartupConfig,
    startup: &StartupRequest,
    credentials: Option<Credentials>,
) -> Outcome<(Credentials, String)> {
    let tls = config.tls.as_ref().filter(|_| startup.is_encrypted);
    let certificate_hash = tls.and_then(|tls| tls.certificate_hash.as_deref());
    let mechanisms = match certificate_hash {
        Some(_) => &[CHANNEL_BINDING_MECHANISM, MECHANISM][..],
        None => &[MECHANISM][..],
    };
    let offer = mechanisms.join("\0") + "\0\0";
    let response = exchange_messages(client, Authentication::Sasl, &offer).await?;
    let (mechanism, client_first) = frontend::decode_sasl_initial_response(response)
        .filter(|(mechanism, _)| mechanisms.contains(&mechanism.as_str()))
        .ok_or_else(|| Interrupt::create_violation("the client chose no offered SASL mechanism"))?;

    let verifier = match &credentials {
        Some(credentials) => credentials.verifier.clone(),
        None => create_mock_verifier(config, startup),
    };
    let binding = (certificate_hash, mechanism == CHANNEL_BINDING_MECHANISM);
    let nonce = STANDARD.encode(rand::random::<[u8; 18]>());
    let exchange = ScramExchange::start(&client_first, verifier, binding, &nonce)
        .map_err(Interrupt::create_violation)?;
    let client_final =
        exchange_messages(client, Authentication::SaslContinue, &exchange.server_first).await?;
    (credentials.zip(exchange.finish(&client_final))).ok_or_else(|| create_password_error(startup))
}

pub(crate) fn create_password_error(startup: &StartupRequest) -> Interrupt {
    let message = format!(
        "password authentication failed for user {:?} of database {:?}",
        startup.user, startup.database
    );
    Interrupt::create_error(SqlState::INVALID_PASSWORD, message)
}

async fn exchange_messages(
    client: &mut Client,
    kind: Authentication,
    data: &str,
) -> Outcome<Bytes> {
    backend::write_authentication(&mut client.output, kind, data);
    client.flush().await?;
    match poll_fn(|context| client.poll_limited_message(context, MAX_PACKET_SIZE)).await? {
        Message::Password(body) => Ok(body),
        Message::Terminate => Err(Interrupt::Disconnected),
        _ => Err(Interrupt::create_violation("expected a SASL response")),
    }
}

fn create_mock_verifier(config: &StartupConfig, startup: &StartupRequest) -> ScramVerifier {
    let hasher = Sha256::new_with_prefix(config.mock_salt_key);
    let digest = hasher
        .chain_update(format!("{}\0{}", startup.database, startup.user))
        .finalize();
    ScramVerifier {
        salt: std::array::from_fn(|index| digest[index]),
        iteration_count: SCRAM_ITERATION_COUNT,
        stored_key: rand::random(),
        server_key: rand::random(),
    }
}
