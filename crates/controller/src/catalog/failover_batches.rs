//! Replaces many lost writers with one command.

use tenure_protocol::{DatabaseId, Revision, WriterId};

use super::placement::NodeChooser;
use super::{Assignment, Catalog, ComputeShard, DatabaseCommand, Nodes, Placement};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FailoverBatch {
    /// The revision of the catalog that the targets were chosen from.
    pub revision: Revision,
    pub groups: Vec<FailoverGroup>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FailoverGroup {
    pub target: ComputeShard,
    pub lost_writers: Vec<(DatabaseId, WriterId)>,
}

impl FailoverBatch {
    pub fn iter_databases(&self) -> impl Iterator<Item = DatabaseId> {
        (self.groups.iter()).flat_map(|group| group.lost_writers.iter().map(|(id, _)| *id))
    }
}

impl Assignment {
    /// Returns whether the writer replaces a lost one and has yet to serve, with no stop in progress.
    pub fn is_pending(&self, nodes: &Nodes) -> bool {
        self.serving_term.is_none()
            && self.lost_writer.is_some()
            && self.stop.is_none()
            && !nodes.is_lost(&self.writer)
    }
}

impl Catalog {
    /// Applies [`DatabaseCommand::FailOver`] to each entry of `batch`, and skips those that refuse it.
    pub(super) fn fail_over_writers(&mut self, batch: FailoverBatch) {
        for group in batch.groups {
            let placement = Placement {
                revision: batch.revision,
                shard: Some(group.target),
                ..Placement::default()
            };
            if placement.is_outdated(&self.nodes) {
                continue;
            }
            let chooser = NodeChooser::Leader(Some(&placement));
            for (id, writer) in group.lost_writers {
                let command = DatabaseCommand::FailOver(writer);
                if let Ok((database, _)) = self.edit_copy(self.revision, id, command, chooser) {
                    self.store_database(database);
                    self.writer_id_offset += 1;
                }
            }
        }
    }
}
