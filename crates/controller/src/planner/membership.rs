//! Carries out the membership changes that the catalog has chosen.

use tenure_protocol::Revision;
use tenure_protocol::messages::acceptor_control::AcceptorRequest;
use tenure_protocol::messages::compute_control::WriterCommand;

use super::Call;
use super::pass::Pass;
use crate::catalog::{Assignment, DatabaseCommand};

impl Pass<'_> {
    /// A majority of the new set must know where the log ends. Later grants say so too, but a
    /// restored catalog learns it from the acceptors alone.
    pub(super) fn plan_sealed_swap(&mut self) {
        let database = self.database;
        let (Some(seal), Some(next_acceptors)) = (database.get_seal(), &database.next_acceptors)
        else {
            return;
        };
        let mut adopted_count = 0;
        for acceptor in next_acceptors.iter().map(|id| &self.nodes[id]) {
            // The entry was read at or after the acceptor's registration, which is all it checks.
            let request = AcceptorRequest::Adopt(vec![database.describe_log(acceptor.incarnation)]);
            let call = Call::Acceptor(acceptor.get_peer(), request);
            if acceptor.is_up() && self.call_node(Revision::ZERO, call).is_some() {
                adopted_count += 1;
            }
        }
        if adopted_count * 2 > next_acceptors.len() {
            self.propose_command(DatabaseCommand::SwapSealedAcceptors(seal));
        }
    }

    /// A membership, or an acceptor's new address, takes effect with the writer's next term.
    ///
    /// The writer also needs one above the unused term of a dropped candidate. A restarted acceptor
    /// must promise that term, and could then not catch up without an election.
    pub(super) fn renew_for_membership(&mut self, assignment: &Assignment) {
        let has_unused_term =
            assignment.candidate.is_none() && assignment.grant.term < self.database.newest_term;
        if !has_unused_term
            && assignment.grant.membership == self.nodes.resolve_membership(self.database)
        {
            return;
        }
        // The writer ignores the command until it has received that grant, so repeat it.
        let (writer, command) = (
            &assignment.writer,
            WriterCommand::RenewTerm(assignment.grant.term),
        );
        if self
            .send_command(Revision::ZERO, writer, command.clone())
            .is_some()
        {
            self.repeat_command(Revision::ZERO, writer, command);
        }
    }
}
