//! Tracks whether the page server that uploads has a writer's commits.
//!
//! A page server unloads an idle database, and leaves a silent acceptor only while it is asked for
//! records. So the writer must poll until the uploader itself has answered, whatever the other has.

use tenure_protocol::{Lsn, Revision};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct UploaderProgress {
    /// The revision of the writer's configuration, which changes with the uploading process.
    pub config_revision: Revision,
    pub ingested_lsn: Lsn,
}

impl UploaderProgress {
    pub fn has_reached(self, config_revision: Revision, commit_lsn: Lsn) -> bool {
        self.config_revision == config_revision && self.ingested_lsn >= commit_lsn
    }
}
