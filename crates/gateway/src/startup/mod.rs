//! Takes a connection from its first byte to a session that holds a lease.
//!
//! The order is encryption, the startup packet, authentication, and only then the lease, so a
//! client without valid credentials wakes nothing.

pub(crate) mod authentication;
pub(crate) mod negotiation;
pub(crate) mod throttle;

use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse, Credentials,
};
use tenure_protocol::{SqlError, SqlState};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::throttle::LoginThrottle;
use crate::cancel::CancelRequest;
use crate::drain::SessionCounter;
use crate::limits::{ConnectionSlot, Limits};
use crate::routing::{Delivery, HOLD_TIMEOUT};
use crate::session::{Parameters, Session};
use crate::shard::{SessionHandle, Shard};
use crate::tls::Tls;
use crate::wire::backend::{self, Authentication};
use crate::wire::{Client, Interrupt, Outcome};

/// How long a client may take for its side of the startup.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(30);
/// What is left for the gateway's side, however long the client has taken.
const MIN_ADMISSION_TIMEOUT: Duration = Duration::from_millis(500);

/// What all shards need to admit a client.
pub(crate) struct StartupConfig {
    pub session_counter: Arc<SessionCounter>,
    pub limits: Arc<Limits>,
    pub login_throttle: LoginThrottle,
    pub tls: Option<Tls>,
    pub is_tls_required: bool,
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
    client.slot.check_admission()?;
    let counted = config.session_counter.admit_session(&shard.node)?;
    let deadline = Instant::now() + HOLD_TIMEOUT;
    let (throttle, host) = (&config.login_throttle, address.ip());
    throttle.check_delay(host, &startup.database, Instant::now().into_std())?;
    let credentials = fetch_credentials(shard, &startup.database, &startup.user, deadline).await?;
    let outcome = authentication::authenticate_client(client, config, &startup, credentials).await;
    if let Err(Interrupt::Disconnected) = outcome {
        return Err(Interrupt::Disconnected);
    }
    let now = Instant::now().into_std();
    let delay = throttle.record_attempt(host, &startup.database, outcome.is_ok(), now)?;
    if !delay.is_zero() {
        sleep(delay).await;
    }
    let (proven_credentials, server_final) = outcome?;
    // The client chooses when it sends its proof, and the catalog may have changed until then.
    let deadline = deadline.max(Instant::now() + MIN_ADMISSION_TIMEOUT);
    let credentials = (fetch_credentials(shard, &startup.database, &startup.user, deadline)
        .await?)
        .filter(|credentials| credentials.verifier == proven_credentials.verifier)
        .ok_or_else(|| authentication::create_password_error(&startup))?;
    client.slot.assign_database(credentials.database);
    backend::write_authentication(&mut client.output, Authentication::SaslFinal, &server_final);
    backend::write_authentication(&mut client.output, Authentication::Ok, "");
    if credentials.is_suspended {
        let message = format!("database {:?} is suspended", startup.database);
        return Err(Interrupt::create_error(
            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
            message,
        ));
    }
    let parameters = Parameters::new(&startup.user, &startup.settings, &client.slot.limits)?;
    parameters.check_search_path(shard.node.get_secret().get_cluster_version())?;

    let lease_timeout = deadline.saturating_duration_since(Instant::now());
    let handle = SessionHandle::open(
        shard,
        credentials,
        sequence,
        address,
        lease_timeout,
        counted,
        &client.slot.limits,
    )
    .ok_or_else(|| create_refusal("the gateway is not registered with the controller"))?;
    // The wait may send a probe, which must not precede the end of the authentication.
    client.flush().await?;
    match handle.wait_for_delivery(client).await? {
        Delivery::Opened => {}
        // The gateway's leases were revoked, but a client without a session has lost nothing.
        Delivery::Terminated(error) if error.state == SqlState::CRASH_SHUTDOWN => {
            return Err(create_refusal(error.into_fields().message));
        }
        Delivery::Terminated(error) | Delivery::Failed(error) => return Err(error.into()),
        Delivery::Partial(_) | Delivery::Reply(_) => {
            return Err(create_refusal("the writer did not grant a lease"));
        }
    }
    backend::write_backend_key(&mut client.output, handle.get_cancel_key().0);
    Ok((handle, parameters))
}

/// Returns `None` if there is no such database or login. A session that opens before the caller's next
/// `await` misses no revocation.
async fn fetch_credentials(
    shard: &Shard,
    database_name: &str,
    user: &str,
    deadline: Instant,
) -> Outcome<Option<Credentials>> {
    let create_timeout_error = |_| create_refusal("no controller is reachable");
    let mut revoked_incarnation = None;
    loop {
        let gateway = timeout_at(deadline, shard.wait_for_incarnation(revoked_incarnation));
        let gateway = gateway.await.map_err(create_timeout_error)?;
        let request = ControllerRequest::GetCredentials {
            database_name: database_name.to_owned(),
            gateway,
            user: user.to_owned(),
        };
        let revocation_count = shard.revocation_count.get();
        let response = timeout_at(deadline, shard.controller.call(&request)).await;
        match response.map_err(create_timeout_error)? {
            // The response may be older than that revocation.
            Ok(_) if shard.revocation_count.get() != revocation_count => {}
            Ok(ControllerResponse::Credentials(credentials)) => {
                shard.node.bind_to_cluster();
                return Ok((credentials.user == user).then_some(credentials));
            }
            Ok(_) => return Err(create_refusal("the controller sent no credentials")),
            Err(ControllerError::GatewayRevoked) => revoked_incarnation = gateway,
            Err(ControllerError::UnknownDatabase) => return Ok(None),
            Err(error) => return Err(create_refusal(error.to_string())),
        }
    }
}

fn create_refusal(reason: impl Into<String>) -> Interrupt {
    Interrupt::Fatal(
        SqlError::new(SqlState::CANNOT_CONNECT_NOW, reason).with_hint("Retry shortly."),
    )
}
