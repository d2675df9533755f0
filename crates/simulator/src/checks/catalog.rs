//! Checks each committed change of the catalog against what writers and clients have done.

use tenure_controller::catalog::{
    Assignment, Catalog, Command, Database, DatabaseCommand, HandoffRequester, HandoffState,
    LinkFault, LinkFaults,
};
use tenure_protocol::{
    DatabaseId, Lsn, NodeId, Route, SessionId, SessionStatePolicy, Term, WriterId,
};

use super::{ConnectedSession, Oracle};
use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::runtime::check;

impl Oracle {
    pub fn check_catalog_change(&self, previous: &Catalog, catalog: &Catalog, command: &Command) {
        self.snapshots.record_catalog_change(catalog, command);
        self.zones.check_memberships(catalog);
        if let Command::SetLinkFaults(changes) = command {
            check_link_faults(changes);
        }
        if let Command::FailOverWriters(batch) = command {
            record_event(Event::FailedOverInBatch);
            for (id, writer) in batch.groups.iter().flat_map(|it| &it.lost_writers) {
                let command = Command::Database(*id, DatabaseCommand::FailOver(*writer));
                self.check_catalog_change(previous, catalog, &command);
            }
        }
        let Command::Database(id, command) = command else {
            return;
        };
        let Some((before, after)) = previous.get_entry(*id).zip(catalog.get_entry(*id)) else {
            return;
        };
        if let DatabaseCommand::Seal { lsn, .. } = command {
            self.check_seal(catalog, *id, *lsn);
        }
        if previous.get_database(*id).is_some() && catalog.get_database(*id).is_none() {
            self.check_no_session(catalog, *id);
            record_event(Event::Deleted);
        }
        if let Some((old, new)) = before.get_assignment().zip(after.get_assignment()) {
            self.check_candidate(catalog, before, old, new);
        }
        record_changes(before, after, command);
    }

    /// P7, when the writer decides. A writer that the catalog has replaced stops nothing.
    pub fn check_writer_stop(&self, database: DatabaseId, writer: WriterId) {
        record_event(Event::WriterStopped);
        get_cluster().raft.read_catalog(|catalog| {
            if (catalog.get_entry(database))
                .and_then(Database::get_assignment)
                .is_some_and(|it| it.writer.location.id == writer)
            {
                self.check_no_session(catalog, database);
            }
        });
    }

    pub fn record_candidate_elected(&self, route: &Route) {
        let grant = (route.writer.id, route.term);
        self.won_terms.borrow_mut().insert(grant);
        self.check_withdrawn_term(grant);
    }

    /// A cancel, a thaw or a renewal must never depose a successor that is not lost.
    fn check_withdrawn_term(&self, grant: (WriterId, Term)) {
        check!(
            !self.won_terms.borrow().contains(&grant)
                || !self.withdrawn_terms.borrow().contains(&grant),
            "withdrawn term: candidate {} won term {}, which the catalog withdrew",
            grant.0,
            grant.1
        );
    }

    fn check_seal(&self, catalog: &Catalog, database: DatabaseId, lsn: Lsn) {
        self.check_no_session(catalog, database);
        self.check_trim(database, lsn);
        let commit_lsn = self.get_commit_lsn(database);
        check!(
            commit_lsn <= lsn,
            "seal: database {database} is sealed at LSN {lsn}, committed through {commit_lsn}"
        );
    }

    fn check_no_session(&self, catalog: &Catalog, database: DatabaseId) {
        let session = self.find_session(catalog, |it| it.database == database && it.has_lease);
        check!(
            session.is_none(),
            "lease: database {database} stopped under session {session:?}"
        );
    }

    /// Ignores the sessions of revoked gateways, whose leases have expired.
    fn find_session(
        &self,
        catalog: &Catalog,
        is_match: impl Fn(&ConnectedSession) -> bool,
    ) -> Option<SessionId> {
        let (live_gateways, sessions) = (catalog.list_live_gateways(), self.sessions.borrow());
        let mut sessions = sessions.iter();
        let found = sessions.find(|(id, it)| is_match(it) && !live_gateways.is_revoked(id.gateway));
        found.map(|(id, _)| *id)
    }

    fn check_candidate(
        &self,
        catalog: &Catalog,
        before: &Database,
        old: &Assignment,
        new: &Assignment,
    ) {
        let Some(candidate) = &old.candidate else {
            return;
        };
        let (id, old_writer) = (candidate.instance.location.id, old.writer.location.id);
        let remaining = (new.candidate.as_ref()).filter(|it| it.instance.location.id == id);
        let has_term = remaining.is_some_and(|it| it.grant.is_some());
        let Some(grant) = &candidate.grant else {
            if has_term {
                record_event(Event::HandoffTermIssued);
            } else if remaining.is_none() {
                record_event(Event::CandidateDroppedWithoutTerm);
            }
            return;
        };
        if new.writer.location.id == id {
            record_event(Event::HandoffCompleted);
            // P4.
            let policy = before.get_active_handoff().and_then(|it| it.request.policy);
            let session = self.find_session(catalog, |it| {
                it.pinned_writer.is_some_and(|writer| {
                    writer == old_writer
                        || it.is_pin_inherited && it.database == before.id && writer < id
                })
            });
            check!(
                session.is_none()
                    || policy.unwrap_or(before.settings.session_state) != SessionStatePolicy::Pin,
                "pin: writer {old_writer} handed off although session {session:?} pins it"
            );
        } else if !has_term {
            record_event(match remaining {
                Some(_) => Event::HandoffTermVoided,
                None if new.lost_writer == Some(id) && new.writer == old.writer => {
                    Event::OldWriterResumed
                }
                None => Event::CandidateDroppedWithTerm,
            });
            if !catalog.get_nodes().is_lost(&candidate.instance) {
                self.withdrawn_terms.borrow_mut().insert((id, grant.term));
                self.check_withdrawn_term((id, grant.term));
            }
        }
    }
}

/// A node that is dead, paused or restarting must not make a link look faulty.
fn check_link_faults(changes: &[(NodeId, LinkFaults)]) {
    for (node, faults) in changes {
        for (peer, fault) in faults
            .iter()
            .filter(|(_, fault)| **fault != LinkFault::Recovering)
        {
            check!(
                get_cluster().network.was_impaired(),
                "false link fault: the link of {node} with {peer} is {fault:?}"
            );
            record_event(match fault {
                LinkFault::Cut => Event::LinkCut,
                _ => Event::LinkSlow,
            });
        }
    }
}

fn record_changes(before: &Database, after: &Database, command: &DatabaseCommand) {
    let has_ended = |state| {
        let handoff = before
            .get_active_handoff()
            .and_then(|it| after.find_handoff(it.id));
        handoff.is_some_and(|handoff| handoff.state == state)
    };
    let (was_sealed, is_moved) = (
        before.get_seal().is_some(),
        before.acceptors != after.acceptors && !after.acceptors.is_empty(),
    );
    let is_joint = |database: &Database| database.next_acceptors.is_some();
    let events = [
        (Event::Woken, was_sealed && after.get_assignment().is_some()),
        (
            Event::WokenUnsealed,
            matches!(command, DatabaseCommand::WakeUnsealed { .. }),
        ),
        (
            Event::FailedOver,
            matches!(command, DatabaseCommand::FailOver(_)),
        ),
        (
            Event::StopAbandoned,
            matches!(command, DatabaseCommand::AbandonStop { .. }),
        ),
        (
            Event::Sealed,
            matches!(command, DatabaseCommand::Seal { .. }),
        ),
        (
            Event::WriterEvacuated,
            matches!(command, DatabaseCommand::RequestHandoff(it) if it.requester == HandoffRequester::LinkFault),
        ),
        (Event::HandoffCancelled, has_ended(HandoffState::Cancelled)),
        (Event::HandoffFailed, has_ended(HandoffState::Failed)),
        (
            Event::JointMembershipEntered,
            !is_joint(before) && is_joint(after),
        ),
        (Event::JointMembershipCompleted, is_moved && !was_sealed),
        (Event::SealedMembershipSwapped, is_moved && was_sealed),
    ];
    for (event, has_occurred) in events {
        if has_occurred {
            record_event(event);
        }
    }
}
