//! Moves a session to the gateway's next process, between two messages.

use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_protocol::{SqlError, SqlState};
use tokio::time::{Instant, sleep};

use super::Session;
use super::image::SessionImage;
use crate::drain::CountedSession;
use crate::limits::ConnectionSlot;
use crate::replacement::{ReplacementError, Responder, Response, decode, encode};
use crate::routing::HOLD_TIMEOUT;
use crate::shard::Shard;
use crate::wire::{Client, Outcome};

const LEASE_RETRY_DELAY: Duration = Duration::from_millis(50);

impl Session {
    /// Returns the session if it stays with this process, and whether it can go on.
    pub(super) async fn export(mut self: Box<Self>) -> Option<(Box<Self>, Outcome)> {
        // The successor takes over the lease that the image states.
        self.handle.set_lease_retained(true);
        let send = async {
            let (descriptor, relay_socket) = self.client.export_socket()?;
            let image = encode(&self.create_image());
            self.handle.send_to_successor(image, descriptor).await?;
            Ok(relay_socket)
        };
        match send.await {
            Ok(Some(relay_socket)) => self.handle.spawn_relay(self.client.relay_to(relay_socket)),
            // After a response that cannot be decoded, the successor may be using the socket.
            Ok(None) | Err(ReplacementError::Malformed(_)) => drop(self.client),
            Err(ReplacementError::Closed) => {
                // The successor may have taken the lease before it ended.
                let outcome = self.take_lease().await;
                return Some((self, outcome));
            }
            Err(error) => {
                tracing::warn!(%error, "a session cannot move, and stays with this process");
                return Some((self, Ok(())));
            }
        }
        tenure_node::wait_at_failpoint("gateway-exported-session").await;
        None
    }

    /// Continues a session of the predecessor, which may serve it again until it has the response.
    /// So the socket is not used before then.
    pub async fn adopt(
        shard: Rc<Shard>,
        image: Bytes,
        socket: OwnedFd,
        slot: ConnectionSlot,
        counted: CountedSession,
        responder: Responder,
    ) {
        let restore = || -> Result<_, ReplacementError> {
            let image: SessionImage = decode(&image)?;
            image.restore(&shard, Client::import_socket(socket, slot)?, counted)
        };
        let mut session = match restore() {
            Ok(session) => Box::new(session),
            Err(error) => return responder.refuse(error).await,
        };
        session.update_lease_retention();
        let outcome = session.take_lease().await;
        tenure_node::wait_at_failpoint("gateway-adopt-session").await;
        responder.respond(&Response::Done).await;
        // A separate task does not keep the memory of this one.
        tokio::task::spawn_local(session.serve(outcome));
    }

    /// Any request moves the lease to the shard that sends it, so this sends an empty one.
    ///
    /// The other process then closes the session, which drops its temp objects, advisory locks and channels if the
    /// lease has not moved. So a session with those continues only after a writer's reply.
    async fn take_lease(&mut self) -> Outcome {
        if self.handle.is_lease_released() {
            return Ok(());
        }
        let deadline = Instant::now() + HOLD_TIMEOUT;
        let has_state = self.state.temp_objects.is_some()
            || self.state.advisory_locks.is_some()
            || self.state.listener.is_some();
        while Instant::now() < deadline {
            self.submit_request();
            if self.receive_empty_reply().await? || !has_state {
                // The writer answers a read only to the lease's holder.
                self.handle.read_notifications(self.notification_read);
                return Ok(());
            }
            sleep(LEASE_RETRY_DELAY).await;
        }
        let message = "during its replacement, the gateway cannot reach the writer that holds this \
            session's temp objects, advisory locks or notifications";
        Err(SqlError::new(SqlState::CRASH_SHUTDOWN, message).into())
    }
}
