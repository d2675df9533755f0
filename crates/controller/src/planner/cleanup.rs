//! Makes the calls that earlier changes left in the entry. A node that is down gets its calls when
//! it returns; until then they cost no timer and no message.

use std::time::Duration;

use tenure_protocol::messages::acceptor_control::AcceptorRequest;
use tenure_protocol::messages::compute_control::{ComputeRequest, WriterCommand};
use tenure_protocol::messages::gateway_control::GatewayRequest;
use tenure_protocol::messages::page_server::PageServerRequest;
use tenure_protocol::{NodeId, Revision, Role};

use super::Call;
use super::pass::{Pass, Timer, build_compute_call};
use crate::catalog::{Cleanup, DatabaseCommand, NodeEntry};

/// How long a writer that handed off keeps answering requests that were already on their way.
const RETIREMENT_DELAY: Duration = Duration::from_secs(3);
/// How long finished cleanups wait for the others, so that one command usually records them all.
const BATCH_DELAY: Duration = Duration::from_millis(500);
/// How long one page server has to write a tombstone or an access record before all are asked.
const TOMBSTONE_HEDGE_DELAY: Duration = Duration::from_millis(500);

impl Pass<'_> {
    pub(super) fn plan_cleanups(&mut self) {
        let successor = self.catalog.get_successor(self.database);
        if self.database.needs_tombstone()
            && successor.is_none_or(|successor| !successor.get_lineage().is_record_pending)
        {
            self.plan_single_write(|cleanup| matches!(cleanup, Cleanup::DeleteLayers { .. }));
        } else if self.database.needs_access_record() {
            self.plan_single_write(Cleanup::is_access_record);
        }
        let mut finished = Vec::new();
        let mut is_call_pending = false;
        for cleanup in &self.database.cleanups {
            if self.is_obsolete(cleanup) {
                finished.push(cleanup.clone());
            } else if self.is_due(cleanup) {
                match self.call_node(
                    Revision::ZERO,
                    self.build_cleanup_call(cleanup, cleanup.get_node()),
                ) {
                    Some(_) => finished.push(cleanup.clone()),
                    None => {
                        is_call_pending = true;
                        self.configure_late_reader(cleanup);
                    }
                }
            }
        }
        if !finished.is_empty()
            && (!is_call_pending || self.has_elapsed(Timer::CleanupBatch, BATCH_DELAY))
        {
            self.propose_command(DatabaseCommand::FinishCleanups(finished));
        }
    }

    /// A writer that outlasts its removal still has reads, for which it must know the page servers.
    fn configure_late_reader(&mut self, cleanup: &Cleanup) {
        if let Cleanup::RemoveWriter {
            writer,
            is_retiring: true,
        } = cleanup
            && self.has_elapsed(Timer::Retirement(writer.location.id), 2 * RETIREMENT_DELAY)
        {
            let command = WriterCommand::Configure(self.nodes.resolve_config(self.database));
            let request = ComputeRequest::Writer(writer.location.id, command);
            self.call_node(Revision::ZERO, build_compute_call(writer, request));
        }
    }

    /// The first answer finishes the cleanups of all page servers, even that of one which has joined since.
    fn plan_single_write(&mut self, is_included: fn(&Cleanup) -> bool) {
        let mut cleanups = self.database.cleanups.to_vec();
        cleanups.retain(is_included);
        let call_count = match self.has_elapsed(Timer::TombstoneHedge, TOMBSTONE_HEDGE_DELAY) {
            true => usize::MAX,
            false => 1,
        };
        let (nodes, mut is_written) = (self.nodes, false);
        let page_servers = nodes.iter_role(Role::PageServer).filter(|it| it.is_up());
        for id in page_servers.map(NodeEntry::get_id).take(call_count) {
            let own_cleanup = cleanups.iter().find(|it| it.get_node() == id);
            let call = self.build_cleanup_call(own_cleanup.unwrap_or(&cleanups[0]), id);
            is_written |= self.call_node(Revision::ZERO, call).is_some();
        }
        if is_written {
            self.propose_command(DatabaseCommand::FinishCleanups(cleanups));
        }
    }

    fn is_obsolete(&self, cleanup: &Cleanup) -> bool {
        match cleanup {
            Cleanup::RemoveWriter { writer, .. } | Cleanup::CancelHandoff { writer, .. } => {
                self.nodes.has_restarted(writer)
            }
            Cleanup::RevokeSessions { incarnation, .. } => {
                self.catalog.is_gateway_revoked(*incarnation)
            }
            _ => false,
        }
    }

    fn is_due(&mut self, cleanup: &Cleanup) -> bool {
        self.nodes[cleanup.get_node()].is_up()
            && match cleanup {
                Cleanup::RemoveWriter {
                    writer,
                    is_retiring: true,
                } => self.has_elapsed(Timer::Retirement(writer.location.id), RETIREMENT_DELAY),
                Cleanup::DeleteLayers { .. } => !self.database.is_in_grace_period(),
                Cleanup::RecordAccess { .. } => false,
                _ => true,
            }
    }

    fn build_cleanup_call(&self, cleanup: &Cleanup, node: &NodeId) -> Call {
        let database = self.database.id;
        let peer = self.nodes[node].get_peer();
        match *cleanup {
            Cleanup::RemoveWriter { ref writer, .. } => {
                let request = ComputeRequest::Writer(writer.location.id, WriterCommand::Remove);
                build_compute_call(writer, request)
            }
            Cleanup::CancelHandoff {
                ref writer,
                candidate,
            } => {
                let command = WriterCommand::CancelHandoff { candidate };
                build_compute_call(writer, ComputeRequest::Writer(writer.location.id, command))
            }
            Cleanup::AdoptSeal { revision, .. } => {
                let log = self.database.describe_log(revision);
                Call::Acceptor(peer, AcceptorRequest::Adopt(vec![log]))
            }
            Cleanup::RemoveLog { term, .. } => {
                Call::Acceptor(peer, AcceptorRequest::Remove { database, term })
            }
            Cleanup::Detach { revision, .. } => {
                Call::PageServer(peer, PageServerRequest::Detach { database, revision })
            }
            Cleanup::RevokeSessions { revocation, .. } => {
                Call::Gateway(peer, GatewayRequest::RevokeSessions((database, revocation)))
            }
            Cleanup::RecordAccess { revision, .. } => {
                let record = self.catalog.build_access_record(self.database, revision);
                Call::PageServer(peer, PageServerRequest::WriteAccessRecord(record))
            }
            Cleanup::DeleteLayers { revision, .. } if self.database.is_in_grace_period() => {
                let request = PageServerRequest::WriteTombstone {
                    database,
                    name: self.database.name.clone(),
                    access_record: Some(self.catalog.build_access_record(self.database, revision)),
                };
                Call::PageServer(peer, request)
            }
            Cleanup::DeleteLayers { .. } => {
                let pinned_nonces = self.catalog.get_pins(database).nonces;
                Call::PageServer(
                    peer,
                    PageServerRequest::Delete {
                        database,
                        name: self.database.name.clone(),
                        pinned_nonces,
                    },
                )
            }
        }
    }
}
