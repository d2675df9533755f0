//! Tells the operator why a restarted controller has not rejoined, and accepts their override.

use std::convert::Infallible;
use std::future::pending;

use tenure_node::Node;

use crate::catalog::Catalog;
use crate::raft::Replica;

pub async fn supervise_rejoin(node: &Node, replica: &Replica<Catalog>) -> Infallible {
    let (id, operator) = (&node.get_peer().id, node.get_operator_channel());
    let describe_wait = || match replica.list_unreachable_peers().join(" and ") {
        _ if replica.has_origin_conflict() => {
            "the controllers' disks have different catalogs; restart each one that has the wrong \
             catalog with the right directory, or an empty one"
                .to_owned()
        }
        peers if peers.is_empty() => "waiting for a leader to send the catalog".to_owned(),
        peers if replica.has_torn_tail() && replica.has_log() => format!(
            "waiting for the controller at {peers}, because this disk has not caught up since it \
             was empty, or its last write is torn or damaged"
        ),
        peers if replica.has_log() => format!(
            "waiting for the controller at {peers}; if it cannot return and this disk is current, \
             run `tenure node trust-disk {id}`"
        ),
        peers => format!("waiting for the controller at {peers}, because this disk is empty"),
    };
    let accept_trust = async {
        tokio::select! {
            biased;
            () = replica.wait_until_disk_is_incomplete() => {}
            () = operator.wait_for_trust() => replica.trust_disk(),
        }
        pending().await
    };
    // An operator takes the next controller down as soon as this one shows as `up`.
    node.set_recovering(true);
    tokio::select! {
        () = replica.wait_until_rejoined() => node.set_recovering(false),
        never = operator.report_wait(describe_wait) => return never,
        never = accept_trust => return never,
    }
    pending().await
}
