//! Makes the catalog Raft's state machine. Entries and snapshots are stored in the cluster version.

use std::io;

use tenure_node::get_build;
use tenure_protocol::{ClusterVersion, Epoch, Revision};

use crate::catalog::stored::{self, Stored};
use crate::catalog::{Catalog, Command, LogEntry, Outcome, RestoreStep};
use crate::raft::{Payload, StateMachine};

pub struct Proposal {
    pub entry: LogEntry,
    /// The format to encode in. Applying a command does not depend on it.
    pub version: ClusterVersion,
}

fn decode_stored<T: Stored>(bytes: &[u8]) -> io::Result<T> {
    stored::decode_value(bytes, get_build().versions.newest).map_err(|error| {
        let message = format!("cannot decode the stored catalog: {error}");
        io::Error::new(io::ErrorKind::InvalidData, message)
    })
}

impl Payload for Proposal {
    fn encode(&self) -> Vec<u8> {
        stored::encode_value(&self.entry, self.version)
    }

    fn decode(bytes: &[u8]) -> io::Result<Self> {
        Ok(Self {
            entry: decode_stored(bytes)?,
            version: ClusterVersion::NEWEST,
        })
    }
}

impl Payload for Catalog {
    fn encode(&self) -> Vec<u8> {
        stored::encode_value(self, self.get_format_version())
    }

    fn write_encoding(&self, writer: &mut dyn io::Write) -> io::Result<()> {
        stored::write_value(self, self.get_format_version(), writer)
    }

    fn decode(bytes: &[u8]) -> io::Result<Self> {
        decode_stored(bytes)
    }
}

impl StateMachine for Catalog {
    type Command = Proposal;
    type Outcome = (Revision, Outcome);

    fn apply(&mut self, index: Revision, proposal: Proposal) -> Self::Outcome {
        let entry = proposal.entry;
        self.set_time(entry.time.time_us, entry.time.uptime);
        let revision = self.get_revision().get_epoch().build_revision(index.0);
        let outcome = self.apply_with_placement(revision, entry.command, entry.placement.as_ref());
        (revision, outcome)
    }

    fn is_slow(proposal: &Proposal) -> bool {
        matches!(
            proposal.entry.command,
            Command::Restore(_, RestoreStep::Finish { .. })
                | Command::RemoveNode(_)
                | Command::SetDefaultSessionState(_)
                | Command::SetDefaultIsolation(_)
                | Command::SetIdleLeaseTimeout(_)
        )
    }

    fn count_items(&self) -> usize {
        self.count_databases()
    }

    fn is_restored(&self) -> bool {
        self.get_revision().get_epoch() > Epoch::ZERO && !self.is_restoring()
    }

    fn get_epoch(&self) -> Epoch {
        self.get_revision().get_epoch()
    }

    fn get_proposal_epoch(proposal: &Proposal) -> Epoch {
        match proposal.entry.command {
            // The catalog may refuse this step.
            Command::Restore(_, RestoreStep::Begin { .. }) => Epoch::ZERO,
            Command::Restore(epoch, _) => epoch,
            _ => Epoch::ZERO,
        }
    }
}
