//! The steps of a login that do not depend on how the client proves its password.

use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse, Credentials,
};
use tenure_protocol::{SqlError, SqlState};
use tokio::time::{Instant, sleep, timeout_at};

use super::StartupConfig;
use super::authentication::create_password_error;
use super::negotiation::StartupRequest;
use crate::drain::CountedSession;
use crate::limits::ConnectionSlot;
use crate::routing::{Delivery, HOLD_TIMEOUT};
use crate::session::Parameters;
use crate::shard::{SessionHandle, Shard};
use crate::wire::{Client, Interrupt, Outcome};

/// What is left for the gateway's side, however long the client has taken.
const MIN_ADMISSION_TIMEOUT: Duration = Duration::from_millis(500);
/// With [`HOLD_TIMEOUT`], this leaves time to refuse both the description and the execution of a first statement.
const FIRST_ANSWER_MARGIN: Duration = Duration::from_millis(500);
/// From its connection to its first answer, a client waits this often for the shard's thread while no timeout
/// runs: before the login begins, between requests, and after a timeout has expired.
const UNTIMED_WAIT_COUNT: u32 = 10;
const MAX_UNTIMED_DURATION: Duration = Duration::from_secs(8);

pub(crate) struct LoginAttempt<'a> {
    shard: &'a Rc<Shard>,
    config: &'a StartupConfig,
    startup: &'a StartupRequest,
    address: SocketAddr,
    started_at: Instant,
    /// The deadline is no earlier, however overloaded the shard is.
    min_deadline: Instant,
    counted: CountedSession,
}

impl<'a> LoginAttempt<'a> {
    pub fn begin(
        shard: &'a Rc<Shard>,
        config: &'a StartupConfig,
        slot: &ConnectionSlot,
        startup: &'a StartupRequest,
        address: SocketAddr,
    ) -> Outcome<Self> {
        slot.check_admission()?;
        let counted = config.session_counter.admit_session(&shard.node)?;
        let now = Instant::now();
        (config.login_throttle).check_delay(address.ip(), &startup.database, now.into_std())?;
        Ok(Self {
            shard,
            config,
            startup,
            address,
            started_at: now,
            min_deadline: now,
            counted,
        })
    }

    fn get_deadline(&self) -> Instant {
        compute_deadline(self.shard, self.started_at).max(self.min_deadline)
    }

    pub async fn fetch_credentials(&self) -> Outcome<Option<Credentials>> {
        fetch_credentials(
            self.shard,
            &self.startup.database,
            &self.startup.user,
            self.get_deadline(),
        )
        .await
    }

    /// Throttles the answer to `proof`, and returns credentials that are current. `has_waited` says whether the
    /// task has waited since it fetched those in `proof`, so that the catalog may have changed.
    pub async fn confirm_credentials(
        &mut self,
        proof: Outcome<Credentials>,
        has_waited: bool,
    ) -> Outcome<Credentials> {
        if let Err(Interrupt::Disconnected) = proof {
            return proof;
        }
        let (throttle, now) = (&self.config.login_throttle, Instant::now().into_std());
        let delay = throttle.record_attempt(
            self.address.ip(),
            &self.startup.database,
            proof.is_ok(),
            now,
        )?;
        if !delay.is_zero() {
            sleep(delay).await;
        } else if !has_waited {
            return proof;
        }
        let verifier = proof?.verifier;
        self.min_deadline = Instant::now() + MIN_ADMISSION_TIMEOUT;
        (self.fetch_credentials().await?)
            .filter(|credentials| credentials.verifier == verifier)
            .ok_or_else(|| create_password_error(self.startup))
    }

    /// Must follow [`Self::confirm_credentials`] without an `await` in between.
    pub async fn open_session(
        self,
        client: &mut Client,
        credentials: Credentials,
        sequence: u64,
    ) -> Outcome<(SessionHandle, Parameters)> {
        let lease_timeout = self
            .get_deadline()
            .saturating_duration_since(Instant::now());
        let Self {
            shard,
            startup,
            address,
            started_at,
            min_deadline,
            counted,
            ..
        } = self;
        client.slot.assign_database(credentials.database);
        if credentials.is_suspended {
            let message = format!("database {:?} is suspended", startup.database);
            return Err(Interrupt::create_error(
                SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                message,
            ));
        }
        let parameters = Parameters::new(&startup.user, &startup.settings, &client.slot.limits)?;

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
        handle.set_user(&startup.user);
        // The wait may send a probe, which must not precede the end of the authentication.
        client.flush().await?;
        match handle.wait_for_delivery(client).await? {
            Delivery::Opened if handle.can_release_lease() => client.slot.check_database_share()?,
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
        let deadline = compute_deadline(shard, started_at).max(min_deadline);
        handle.limit_first_answer(deadline.saturating_duration_since(Instant::now()));
        Ok((handle, parameters))
    }
}

/// Returns when a login that began at `started_at` must be refused, for its client to hear that within 15 s.
fn compute_deadline(shard: &Shard, started_at: Instant) -> Instant {
    let untimed_duration =
        (shard.loop_lag.get_lag() * UNTIMED_WAIT_COUNT).min(MAX_UNTIMED_DURATION);
    started_at + (HOLD_TIMEOUT - FIRST_ANSWER_MARGIN - untimed_duration)
}

/// Returns `None` if there is no such database or login. A session that opens before the caller's next
/// `await` misses no revocation.
async fn fetch_credentials(
    shard: &Shard,
    database_name: &str,
    user: &str,
    deadline: Instant,
) -> Outcome<Option<Credentials>> {
    let mut revoked_incarnation = None;
    loop {
        let gateway = timeout_at(deadline, shard.wait_for_incarnation(revoked_incarnation));
        let gateway = gateway
            .await
            .map_err(|_| create_refusal("no controller is reachable"))?;
        let request = ControllerRequest::GetCredentials {
            database_name: database_name.to_owned(),
            gateway,
            user: user.to_owned(),
        };
        let revocation_count = shard.revocation_count.get();
        match shard.controller.call_until(&request, deadline).await {
            // The response may be older than that revocation.
            Ok(_) if shard.revocation_count.get() != revocation_count => {}
            Ok(ControllerResponse::Credentials(credentials)) => {
                shard.node.bind_to_cluster();
                return Ok((credentials.user == user).then_some(credentials));
            }
            Ok(_) => return Err(create_refusal("the controller sent no credentials")),
            Err(ControllerError::GatewayRevoked) => revoked_incarnation = gateway,
            Err(ControllerError::UnknownDatabase) => return Ok(None),
            Err(ControllerError::Unavailable(reason)) => return Err(create_refusal(reason)),
            Err(error) => return Err(create_refusal(error.to_string())),
        }
    }
}

fn create_refusal(reason: impl Into<String>) -> Interrupt {
    Interrupt::Fatal(
        SqlError::new(SqlState::CANNOT_CONNECT_NOW, reason).with_hint("Retry shortly."),
    )
}
