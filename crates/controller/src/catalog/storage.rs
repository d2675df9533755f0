//! Which acceptors and page servers store a database, and how they are replaced.
//!
//! A log goes from `acceptors`, through a joint membership, to `next_acceptors`, with a term for
//! each step. The last step waits until the new set holds everything that the old one committed:
//! a writer reports that for an awake log, and for a sealed one a majority adopts the seal.

use tenure_protocol::{DatabaseId, Lsn, NodeId, Revision, Seal, Term};

use super::editor::{EditResult, Editor};
use super::placement::NodeChooser;
use super::{
    CatalogError, Cleanup, Database, History, Lifecycle, NewDatabase, Nodes, Uploader, Usage,
    grade_alternative, grade_current,
};

/// Returns the entry of a new database, sealed at term 0 and LSN 0.
pub(super) fn place_database(
    nodes: &Nodes,
    chooser: NodeChooser,
    revision: Revision,
    new_database: NewDatabase,
) -> EditResult<Database> {
    let (acceptors, page_servers) = chooser.choose_replicas(nodes, new_database.acceptor_count)?;
    Ok(Database {
        id: DatabaseId(revision.0),
        name: new_database.name,
        verifier: new_database.verifier,
        size: new_database.size,
        settings: new_database.settings,
        inherits_session_state: new_database.inherits_session_state,
        is_autoscaled: new_database.is_autoscaled,
        rebalancing: new_database.rebalancing,
        standby_policy: new_database.standby_policy,
        is_suspended: false,
        logins: Default::default(),
        lineage: None,
        usage: Usage::default(),
        config_revision: revision,
        newest_term: Term::ZERO,
        acceptors,
        next_acceptors: None,
        leaving_acceptors: Default::default(),
        page_servers,
        uploader: None,
        lifecycle: Lifecycle::Stopped { lsn: Lsn::ZERO },
        history: History::new(new_database.retention_ms),
        handoffs: Default::default(),
        cleanups: Default::default(),
    })
}

impl Editor<'_> {
    pub(super) fn repair_storage(&mut self) -> EditResult {
        self.repair_page_servers()?;
        if self.database.get_assignment().is_some() {
            self.repair_uploader();
        }
        self.repair_acceptors()
    }

    pub(super) fn localize_page_servers(&mut self) -> EditResult {
        self.get_assignment_mut()?;
        self.repair_page_servers()?;
        if self.database.config_revision == self.revision {
            // The first page server gets the generation, unless it has become unusable.
            let previous_uploader = self.database.uploader.take();
            self.repair_uploader();
            self.database.uploader = self.database.uploader.take().or(previous_uploader);
        }
        Ok(())
    }

    fn repair_acceptors(&mut self) -> EditResult {
        let database = &self.database;
        // Every term of a joint membership needs a majority of `acceptors`, so the other set may
        // change at any time. A new change waits for the previous one's last term to be won.
        let is_sealed = database.get_seal().is_some();
        if database.next_acceptors.is_none() && !is_sealed && !self.is_membership_elected() {
            return Ok(());
        }
        let next_acceptors = self.chooser.choose_next_acceptors(self.nodes, database)?;
        let next_acceptors = Some(next_acceptors).filter(|next| *next != database.acceptors);
        if next_acceptors != database.next_acceptors {
            self.set_membership(database.acceptors.clone(), next_acceptors);
        }
        Ok(())
    }

    pub(super) fn swap_sealed_acceptors(&mut self, seal: Seal) -> EditResult {
        let next_acceptors = self.database.next_acceptors.clone();
        let next_acceptors = next_acceptors.filter(|_| self.database.get_seal() == Some(seal));
        self.set_membership(next_acceptors.ok_or(CatalogError::Stale)?, None);
        Ok(())
    }

    pub(super) fn leave_joint_membership(&mut self, term: Term) -> EditResult {
        let membership = self.nodes.resolve_membership(&self.database);
        let grant = &self.get_assignment_mut()?.grant;
        if (grant.term, &grant.membership) == (term, &membership)
            && let Some(next_acceptors) = self.database.next_acceptors.clone()
        {
            self.set_membership(next_acceptors, None);
        }
        Ok(())
    }

    /// Returns whether the writer has won a term with the membership that the entry now has.
    fn is_membership_elected(&self) -> bool {
        self.database.get_assignment().is_some_and(|assignment| {
            assignment.serving_term == Some(assignment.grant.term)
                && assignment.grant.membership == self.nodes.resolve_membership(&self.database)
        })
    }

    fn set_membership(&mut self, acceptors: Vec<NodeId>, next_acceptors: Option<Vec<NodeId>>) {
        let is_member = |id: &NodeId| {
            acceptors.contains(id) || next_acceptors.iter().flatten().any(|n| n == id)
        };
        let database = &mut self.database;
        let former_members = database.iter_acceptors().filter(|id| !is_member(id));
        database.leaving_acceptors = former_members.cloned().collect();
        database.cleanups.retain(|cleanup| match cleanup {
            Cleanup::RemoveLog { acceptor, .. } => !is_member(acceptor),
            Cleanup::AdoptSeal { acceptor, .. } => is_member(acceptor),
            _ => true,
        });
        database.acceptors = acceptors;
        database.next_acceptors = next_acceptors;
        if database.get_seal().is_some() {
            self.advance_seal();
        } else {
            // A change that is undone before its joint term needs no further term.
            self.release_leaving_acceptors();
        }
    }

    /// Moves the seal to a term that nobody holds, so that a term still has one membership.
    fn advance_seal(&mut self) {
        self.database.newest_term = self.database.newest_term.next();
        self.release_leaving_acceptors();
    }

    /// Schedules the removal of the log from former members, once no usable term counts on them.
    pub(super) fn release_leaving_acceptors(&mut self) {
        if self.database.leaving_acceptors.is_empty() {
            return;
        }
        let term = match self.database.get_assignment() {
            None => self.database.newest_term,
            Some(assignment) if self.is_membership_elected() => assignment.grant.term,
            Some(_) => return,
        };
        let database = &mut self.database;
        let leaving = database.leaving_acceptors.drain(..);
        database
            .cleanups
            .extend(leaving.map(|acceptor| Cleanup::RemoveLog { acceptor, term }));
    }

    /// Schedules the calls that let the storage nodes forget a log that has just been sealed.
    pub(super) fn release_storage(&mut self) {
        if !self.database.leaving_acceptors.is_empty() {
            self.advance_seal();
        }
        let revision = self.revision;
        let acceptors = self.database.acceptors.iter().cloned();
        let adoptions = acceptors.map(|acceptor| Cleanup::AdoptSeal { acceptor, revision });
        self.database.cleanups.extend(adoptions);
        for page_server in self.database.page_servers.clone() {
            self.detach_page_server(page_server);
        }
    }

    fn detach_page_server(&mut self, page_server: NodeId) {
        let cleanups = &mut self.database.cleanups;
        cleanups.retain(|cleanup| cleanup.get_node() != &page_server || cleanup.is_access_record());
        cleanups.push(Cleanup::Detach {
            page_server,
            // A wake in this same command attaches at `self.revision`, and must stay attached.
            revision: Revision(self.revision.0 - 1),
        });
    }

    /// Page servers hold only a cache, so they are replaced without copying anything.
    fn repair_page_servers(&mut self) -> EditResult {
        let Some(chosen) = (self.chooser).choose_page_servers(self.nodes, &self.database)? else {
            return Ok(());
        };
        let mut replaced = std::mem::take(&mut self.database.page_servers);
        replaced.retain(|id| !chosen.contains(id));
        self.database.page_servers = chosen;
        self.database.config_revision = self.revision;
        if self.database.get_assignment().is_some() {
            for page_server in replaced {
                self.detach_page_server(page_server);
            }
        }
        Ok(())
    }

    /// Each page server process that uploads gets its own generation, even after a restart.
    pub(super) fn repair_uploader(&mut self) {
        let (nodes, version, database) = (self.nodes, self.version, &mut self.database);
        let grade_feed = |node| nodes.grade_log_feed(node, database, version);
        let page_servers = database.page_servers.iter().map(|id| &nodes[id]);
        let best = page_servers
            .filter(|node| node.is_up())
            .min_by_key(|node| grade_feed(node));
        let is_usable = |uploader: &Uploader| {
            let node = &nodes[&uploader.node];
            let is_better =
                |best| grade_alternative(grade_feed(best)) < grade_current(grade_feed(node));
            node.is_up()
                && node.incarnation == uploader.node_incarnation
                && database.page_servers.contains(&uploader.node)
                && !best.is_some_and(is_better)
        };
        if database.uploader.as_ref().is_some_and(is_usable) {
            return;
        }
        if let Some(node) = best {
            database.uploader = Some(Uploader {
                node: node.get_id().clone(),
                node_incarnation: node.incarnation,
                generation: self.revision,
            });
            database.config_revision = self.revision;
        }
    }
}
