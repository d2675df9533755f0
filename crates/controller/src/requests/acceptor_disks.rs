//! Tells an acceptor when its disk may serve writers.

use tenure_protocol::messages::acceptor_control::DiskStatus;
use tenure_protocol::messages::controller::ControllerResponse;
use tenure_protocol::{NodeId, Revision};

use super::{Decision, Leader, RequestError};
use crate::catalog::Command;

pub(super) async fn record_disk(
    leader: &impl Leader,
    id: NodeId,
    incarnation: Revision,
    disk: DiskStatus,
) -> Decision {
    leader.confirm_leadership().await?;
    if leader.read_catalog(|it| it.get_acceptor_records().get_disk_id(&id)) != Some(disk.id) {
        let command = Command::SetAcceptorDisk {
            node: id.clone(),
            incarnation,
            disk,
        };
        leader.commit_command(command).await?;
    }
    leader.read_catalog(|catalog| {
        let records = catalog.get_acceptor_records();
        let mut ids = catalog.get_nodes().iter().map(|node| node.get_id());
        if records.unrecorded_ids.contains(&id) {
            Err(RequestError::Timeout("the object store"))
        } else if ids.any(|other| *other != id && records.get_disk_id(other) == Some(disk.id)) {
            Ok(ControllerResponse::SharedDisk(()))
        } else {
            Ok(ControllerResponse::Done)
        }
    })
}
