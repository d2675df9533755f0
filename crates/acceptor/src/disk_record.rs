//! Gives the data directory an id, by which a restore tells it from a disk that it has replaced.
//!
//! A replacement stores no log record until the object store has its id. So each disk that may have
//! acknowledged a commit is on record, and a restore refuses the earlier ones. An empty disk that neither
//! gets a log record nor finishes its recovery replaces nothing.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use tenure_node::{Node, remove_file_durably};
use tenure_protocol::messages::acceptor_control::DiskStatus;
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};
use tokio::time::{sleep, timeout};

use crate::acceptor::Acceptor;
use crate::cluster_id::{format_id, parse_id};
use crate::disk_identity::write_text_file;

const FILE_NAME: &str = "disk.id";
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// After a restart on the same disk, a writer's connection waits only for one call to the leader.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);

/// What writers may do with the disk. It only rises during one registration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriterAccess {
    Denied,
    /// Everything but appending log records.
    MetadataOnly,
    /// The same, while the disk is being recorded.
    FullRequested,
    Full,
}

/// Returns 0 if `directory` has no id and cannot store one.
pub fn ensure_disk_id(directory: &Path) -> u64 {
    let text = fs::read_to_string(directory.join(FILE_NAME)).unwrap_or_default();
    parse_id(&text).unwrap_or_else(|| {
        let id = rand::random();
        let result = write_text_file(directory, FILE_NAME, &format_id(id));
        (result.inspect_err(|error| tracing::warn!(%error, "cannot write {FILE_NAME}")))
            .map_or(0, |()| id)
    })
}

/// Makes `directory` count as a replacement from its next [`ensure_disk_id`] on.
pub fn remove_disk_id(directory: &Path) -> io::Result<()> {
    match remove_file_durably(&directory.join(FILE_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

impl Acceptor {
    pub fn describe_disk(&self) -> DiskStatus {
        DiskStatus {
            id: self.disk_id,
            is_new: self.is_disk_new.get(),
            is_damaged: self.state.borrow().store.journal.has_torn_tail,
        }
    }

    pub fn request_full_access(&self) {
        if *self.writer_access.borrow() == WriterAccess::MetadataOnly {
            self.writer_access.send_replace(WriterAccess::FullRequested);
        }
    }

    /// Returns false if writers do not get the `required` access within the timeout.
    pub async fn wait_for_access(&self, required: WriterAccess) -> bool {
        let mut receiver = self.writer_access.subscribe();
        (timeout(CONNECTION_TIMEOUT, receiver.wait_for(|it| *it >= required)).await).is_ok()
    }
}

/// Runs `recover_logs`, and returns once that has ended and writers have full access.
pub async fn admit_writers(
    acceptor: &Acceptor,
    node: &Node,
    recover_logs: impl Future<Output = ()>,
) {
    let access = &acceptor.writer_access;
    if acceptor.is_disk_new.get() {
        access.send_replace(WriterAccess::MetadataOnly);
    }
    let grant_full_access = async {
        let mut receiver = access.subscribe();
        _ = receiver
            .wait_for(|it| *it != WriterAccess::MetadataOnly)
            .await;
        record_disk(acceptor, node).await;
        access.send_replace(WriterAccess::Full);
    };
    // A node that is `up` must be able to commit while the object store is down.
    let request_after_recovery = async {
        recover_logs.await;
        acceptor.request_full_access();
    };
    tokio::join!(grant_full_access, request_after_recovery);
}

/// Records the disk, and returns once it is not the current disk of another acceptor too.
pub async fn wait_for_sole_ownership(acceptor: &Acceptor, node: &Node) {
    while record_disk(acceptor, node).await != ControllerResponse::Done {
        sleep(RETRY_DELAY).await;
    }
}

/// Reports the disk to the leader.
async fn record_disk(acceptor: &Acceptor, node: &Node) -> ControllerResponse {
    let (id, incarnation) = (acceptor.id.clone(), acceptor.node_incarnation.get());
    let request =
        ControllerRequest::RecordAcceptorDisk((id, incarnation, acceptor.describe_disk()));
    let client = node.create_controller_client();
    let send_request = async {
        loop {
            match client.call(&request).await {
                Ok(response) => return response,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    };
    let describe_wait = || {
        "waiting for this disk to be recorded, which needs the controllers and, for a replacement, \
         a page server that can write to the object store"
            .to_owned()
    };
    tokio::select! {
        response = send_request => response,
        never = node.get_operator_channel().report_wait(describe_wait) => match never {},
    }
}
