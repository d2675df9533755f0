//! Chooses the acceptors of a log, and keeps promise P8: no zone has a majority of them.
//!
//! The limit for one zone follows from the registered acceptors, whatever their health, so no outage
//! or drain relaxes it. A member without a spare within the limit stays, and the log runs on the
//! others. A commit of a joint membership needs a majority of both sets, so the limit holds during
//! a change if it holds for either set.

use std::cmp::Reverse;

use tenure_protocol::Role;

use super::loads::Fleet;
use super::replicas::{build_change, has_node};
use crate::catalog::{
    CatalogError, Database, Health, LinkFault, NodeEntry, ReplicaChange, RestoredDatabase,
    RestoredLog,
};
use crate::planner::zones::{count_in_zone, count_max_in_zone, find_zone_limit, resolve_entries};

fn has_unexpired_majority(members: &[&NodeEntry]) -> bool {
    let unexpired = members.iter().filter(|node| node.health != Health::Expired);
    unexpired.count() * 2 > members.len()
}

impl<'a> Fleet<'a> {
    fn get_zone_limit(self, member_count: usize) -> usize {
        find_zone_limit(self.nodes.iter_role(Role::Acceptor), member_count).unwrap_or(member_count)
    }

    /// While a zone is down, a new log gets a member there, which catches up when it returns.
    pub(super) fn choose_new_acceptors(
        self,
        member_count: usize,
    ) -> Result<ReplicaChange, CatalogError> {
        let members =
            self.add_members(Vec::new(), member_count, self.get_zone_limit(member_count))?;
        // The log would be unusable only because of the limit, and would prevent the removal of its members.
        if !has_unexpired_majority(&members)
            && has_unexpired_majority(&self.add_members(Vec::new(), member_count, member_count)?)
        {
            return Err(CatalogError::TooFewZones);
        }
        Ok(build_change(&[], &members))
    }

    /// No acceptor has the log of a branch or import yet, so its members change without a joint term.
    pub(super) fn choose_first_acceptors(self, database: &Database) -> ReplicaChange {
        let mut members = resolve_entries(self.nodes, &database.acceptors);
        self.replace_members(&mut members, |_| false);
        self.spread_replicas(Role::Acceptor, &mut members);
        build_change(&database.acceptors, &members)
    }

    pub(super) fn choose_restored_acceptors(
        self,
        database: &RestoredDatabase,
    ) -> Result<ReplicaChange, CatalogError> {
        let member_count = database.definition.acceptor_count;
        let choose_members = |zone_limit| {
            let (mut members, mut excess_holders) = (Vec::new(), Vec::new());
            for holder in resolve_entries(self.nodes, &database.holders) {
                match count_in_zone(&members, holder) < zone_limit {
                    true => members.push(holder),
                    false => excess_holders.push(holder),
                }
            }
            // An empty member must not replace a copy of records that the object store lacks. Such
            // a log is spread afterwards, through a joint membership.
            if !matches!(database.log, RestoredLog::Uploaded(_)) {
                members.extend(excess_holders);
            }
            members.truncate(member_count);
            self.add_members(members, member_count, zone_limit)
        };
        let mut members = choose_members(self.get_zone_limit(member_count))?;
        if !has_unexpired_majority(&members) {
            // The operator has declared most zones gone, so the cluster no longer has three.
            members = choose_members(member_count)?;
        }
        Ok(build_change(&[], &members))
    }

    /// Replaces the members that need it, and abandons a change that cannot or must not complete.
    pub(super) fn repair_acceptors(self, database: &Database) -> Option<ReplicaChange> {
        let mut members = resolve_entries(self.nodes, &database.acceptors);
        let writer_node =
            (database.get_assignment()).map(|it| &self.nodes[&it.writer.location.node.id]);
        let is_cut_off = |node: &NodeEntry| {
            writer_node.and_then(|it| it.get_link_fault(node.get_id())) == Some(LinkFault::Cut)
        };
        if let Some(next_ids) = &database.next_acceptors {
            // A restore has deferred a member, and abandoning that change would shrink the log.
            if next_ids.len() > members.len() {
                let mut next_members = resolve_entries(self.nodes, next_ids);
                self.replace_members(&mut next_members, is_cut_off);
                return Some(build_change(&database.acceptors, &next_members))
                    .filter(|change| change.next != database.get_target_acceptors());
            }
            let next_members = resolve_entries(self.nodes, next_ids);
            let is_failed_joiner =
                |node: &&NodeEntry| node.needs_replacement() && !has_node(&members, node);
            let zone_limit = (self.get_zone_limit(members.len())).max(count_max_in_zone(&members));
            let has_cut_off_joiner = |next: &[&NodeEntry]| {
                next.iter()
                    .any(|node| is_cut_off(node) && !has_node(&members, node))
            };
            let has_better_joiners = || {
                let mut alternative = members.clone();
                self.replace_members(&mut alternative, is_cut_off);
                !has_cut_off_joiner(&alternative)
                    && alternative.iter().any(|it| !has_node(&members, it))
            };
            let is_blocked = has_cut_off_joiner(&next_members) && has_better_joiners();
            if !is_blocked
                && !next_members.iter().any(is_failed_joiner)
                && count_max_in_zone(&next_members) <= zone_limit
            {
                return None;
            }
        }
        self.replace_members(&mut members, is_cut_off);
        Some(build_change(&database.acceptors, &members))
            .filter(|change| change.next != database.get_target_acceptors())
    }

    pub(super) fn spread_acceptors(self, database: &Database) -> Option<ReplicaChange> {
        let mut members = resolve_entries(self.nodes, &database.acceptors);
        self.spread_replicas(Role::Acceptor, &mut members);
        Some(build_change(&database.acceptors, &members))
            .filter(|change| database.next_acceptors.is_none() && change.next != change.previous)
    }

    fn choose_member(self, members: &[&NodeEntry], zone_limit: usize) -> Option<&'a NodeEntry> {
        self.choose_replica(Role::Acceptor, members, |node| {
            count_in_zone(members, node) < zone_limit
        })
    }

    fn add_members(
        self,
        mut members: Vec<&'a NodeEntry>,
        member_count: usize,
        zone_limit: usize,
    ) -> Result<Vec<&'a NodeEntry>, CatalogError> {
        while members.len() < member_count {
            let node = self.choose_member(&members, zone_limit);
            members.push(node.ok_or(CatalogError::TooFewNodes {
                role: Role::Acceptor,
                required_count: member_count,
                actual_count: members.len(),
            })?);
        }
        Ok(members)
    }

    /// The least healthy member gets the first spare. One that `is_cut_off` from the writer is the last choice.
    fn replace_members(
        self,
        members: &mut Vec<&'a NodeEntry>,
        is_cut_off: impl Fn(&NodeEntry) -> bool,
    ) {
        let mut indexes =
            Vec::from_iter((0..members.len()).filter(|it| members[*it].needs_replacement()));
        indexes.sort_by_key(|index| Reverse(members[*index].health));
        for index in indexes {
            let zone_limit = self.get_zone_limit(members.len());
            let replaced = members.remove(index);
            let spare = [false, true].into_iter().find_map(|allows_cut| {
                self.choose_replica(Role::Acceptor, members, |node| {
                    node.is_eligible()
                        && count_in_zone(members, node) < zone_limit
                        && (allows_cut || !is_cut_off(node))
                })
            });
            members.insert(index, spare.unwrap_or(replaced));
        }
    }
}
