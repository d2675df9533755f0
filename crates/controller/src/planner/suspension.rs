//! Closes the sessions of a database that is suspended or being restored, and stops it.
//!
//! A client that authenticated before the suspension can get its lease after its gateway has answered.
//! The writer then refuses the stop, and these steps start over.

use std::time::Duration;

use tenure_protocol::messages::gateway_control::{GatewayRequest, Revocation};
use tenure_protocol::{Revision, Role};

use super::Call;
use super::pass::{Pass, Timer};
use crate::catalog::{Assignment, DatabaseCommand, Health};

/// Lets the releases of the leases reach the writer before the stop does.
const LEASE_RELEASE_DELAY: Duration = Duration::from_millis(100);

impl Pass<'_> {
    pub(super) fn plan_suspension(&mut self, assignment: &Assignment) {
        if !self.database.must_stop() || assignment.stop.is_some() {
            return;
        }
        // A late session could postpone a handoff, and with it the stop, without end.
        if let Some(handoff) = self.database.get_active_handoff() {
            self.propose_command(DatabaseCommand::CancelHandoff(handoff.id));
        }
        if self.terminate_sessions() && self.has_elapsed(Timer::LeaseRelease, LEASE_RELEASE_DELAY) {
            self.propose_command(DatabaseCommand::BeginStop(assignment.writer.location.id));
        }
    }

    /// Returns whether every unrevoked gateway has answered.
    fn terminate_sessions(&mut self) -> bool {
        let mut is_complete = true;
        for gateway in self.nodes.iter_role(Role::Gateway) {
            if gateway.health != Health::Expired {
                let request = match self.database.has_successor() {
                    true => GatewayRequest::RevokeSessions((self.database.id, Revocation::Restore)),
                    false => GatewayRequest::TerminateAllSessions(self.database.id),
                };
                let call = Call::Gateway(gateway.get_peer(), request);
                is_complete &= self.call_node(Revision::ZERO, call).is_some();
            }
        }
        is_complete
    }
}
