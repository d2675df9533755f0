//! Gives the data directory an id, by which a restore tells it from a disk that it has replaced.
//!
//! A replacement serves no writer until the object store has its id. So each disk that may have
//! acknowledged a commit is on record, and a restore refuses the earlier ones.

use std::fs;
use std::path::Path;
use std::time::Duration;

use tenure_node::Node;
use tenure_protocol::ClusterVersion;
use tenure_protocol::messages::acceptor_control::DiskStatus;
use tenure_protocol::messages::controller::ControllerRequest;
use tokio::time::{sleep, timeout};

use crate::acceptor::Acceptor;
use crate::cluster_id::{format_id, parse_id};
use crate::disk_identity::{replace_file, wait_for_upgrade};

const FILE_NAME: &str = "disk.id";
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// After a restart on the same disk, a writer's connection waits only for one call to the leader.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns 0 if `directory` has no id and cannot store one.
pub fn ensure_disk_id(directory: &Path) -> u64 {
    let text = fs::read_to_string(directory.join(FILE_NAME)).unwrap_or_default();
    parse_id(&text).unwrap_or_else(|| {
        let id = rand::random();
        let result = replace_file(directory, FILE_NAME, &format_id(id));
        (result.inspect_err(|error| tracing::warn!(%error, "cannot write {FILE_NAME}")))
            .map_or(0, |()| id)
    })
}

impl Acceptor {
    pub fn describe_disk(&self) -> DiskStatus {
        DiskStatus {
            id: self.disk_id,
            is_new: self.is_disk_new.get(),
        }
    }

    /// Returns false if the disk may not serve a writer yet.
    pub async fn wait_for_disk_record(&self) -> bool {
        let mut receiver = self.may_serve_writers.subscribe();
        (timeout(CONNECTION_TIMEOUT, receiver.wait_for(|it| *it)).await).is_ok()
    }
}

/// Returns once the disk may serve writers. Before cluster version 4 it needs no record.
pub async fn admit_writers(acceptor: &Acceptor, node: &Node) {
    if node.get_secret().get_cluster_version() >= ClusterVersion(4) {
        record_disk(acceptor, node).await;
    }
    acceptor.may_serve_writers.send_replace(true);
}

/// Waits for cluster version 4, and reports the disk to the leader.
pub async fn record_disk(acceptor: &Acceptor, node: &Node) {
    wait_for_upgrade(node).await;
    let (id, incarnation) = (acceptor.id.clone(), acceptor.node_incarnation.get());
    let request =
        ControllerRequest::RecordAcceptorDisk((id, incarnation, acceptor.describe_disk()));
    let client = node.create_controller_client();
    let send_request = async {
        while client.call(&request).await.is_err() {
            sleep(RETRY_DELAY).await;
        }
    };
    let describe_wait = || {
        "waiting for this disk to be recorded, which needs the controllers and, for a replacement, \
         a page server that can write to the object store"
            .to_owned()
    };
    tokio::select! {
        () = send_request => {}
        never = node.get_operator_channel().report_wait(describe_wait) => match never {},
    }
}
