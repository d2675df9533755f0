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
    match leader.read_catalog(|it| it.get_acceptor_records().unrecorded_ids.contains(&id)) {
        true => Err(RequestError::Timeout("the object store")),
        false => Ok(ControllerResponse::Done),
    }
}
