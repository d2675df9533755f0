//! Takes a connection from its first byte to a session that holds a lease.
//!
//! The order is encryption, the startup packet, authentication, and only then the lease, so a
//! client without valid credentials wakes nothing.

pub(crate) mod authentication;
mod login;
pub(crate) mod negotiation;
mod scram;
pub(crate) mod throttle;

use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::timeout;

pub(crate) use self::login::LoginAttempt;
use self::throttle::LoginThrottle;
use crate::cancel::CancelRequest;
use crate::drain::SessionCounter;
use crate::http::HttpConfig;
use crate::limits::{ConnectionSlot, Limits};
use crate::session::{Parameters, Session};
use crate::shard::{SessionHandle, Shard};
use crate::tls::Tls;
use crate::wire::backend::{self, Authentication};
use crate::wire::{Client, Interrupt, Outcome};

/// How long a client may take for its side of the startup.
pub(crate) const STARTUP_TIMEOUT: Duration = Duration::from_secs(30);

/// What all shards need to admit a client.
pub(crate) struct StartupConfig {
    pub session_counter: Arc<SessionCounter>,
    pub limits: Arc<Limits>,
    pub login_throttle: LoginThrottle,
    pub tls: Option<Tls>,
    pub is_tls_required: bool,
    pub http: HttpConfig,
    /// Derives a stable salt for a database or login that does not exist.
    pub mock_salt_key: [u8; 32],
    pub cancel_requests: mpsc::Sender<CancelRequest>,
}

/// Admits a client and spawns its session. The session is a separate task so that it does not keep
/// the memory of this future, which has room for a TLS handshake.
pub(crate) async fn start_session(
    shard: Rc<Shard>,
    config: Arc<StartupConfig>,
    socket: TcpStream,
    slot: ConnectionSlot,
    address: SocketAddr,
    sequence: u64,
) {
    let mut client = Client::new(socket, slot);
    let admission = admit_client(&mut client, &shard, &config, address, sequence);
    match timeout(STARTUP_TIMEOUT, admission).await {
        Ok(Ok((handle, parameters))) => {
            tokio::task::spawn_local(Box::new(Session::new(client, handle, parameters)).run());
        }
        Ok(Err(interrupt)) => client.close(interrupt).await,
        Err(_) => {
            let message = format!("the startup took longer than {STARTUP_TIMEOUT:?}");
            client.close(Interrupt::create_violation(message)).await;
        }
    }
}

async fn admit_client(
    client: &mut Client,
    shard: &Rc<Shard>,
    config: &StartupConfig,
    address: SocketAddr,
    sequence: u64,
) -> Outcome<(SessionHandle, Parameters)> {
    let startup = negotiation::read_startup(client, config).await?;
    let mut login = LoginAttempt::begin(shard, config, &client.slot, &startup, address)?;
    let credentials = login.fetch_credentials().await?;
    let (proof, server_final) =
        match authentication::authenticate_client(client, config, &startup, credentials).await {
            Ok((credentials, server_final)) => (Ok(credentials), server_final),
            Err(interrupt) => (Err(interrupt), String::new()),
        };
    let credentials = login.confirm_credentials(proof, true).await?;
    backend::write_authentication(&mut client.output, Authentication::SaslFinal, &server_final);
    backend::write_authentication(&mut client.output, Authentication::Ok, "");
    let (handle, parameters) = login.open_session(client, credentials, sequence).await?;
    backend::write_backend_key(&mut client.output, handle.get_cancel_key().0);
    Ok((handle, parameters))
}
