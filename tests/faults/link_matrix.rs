//! Service recovers from a fault between each pair of roles that exchange messages, and a notice
//! names the link. `scripts/bench-link-faults` runs every impairment on every pair, with times.

use tenure_bench::link_faults::Direction::{self, Both, Inbound, Outbound};
use tenure_bench::link_faults::{LinkFaultOptions, measure_link_fault};
use tenure_protocol::Role::{self, Acceptor, Compute, Controller, Gateway, PageServer};

use crate::cluster::FaultCluster;

const CUT: Option<u64> = None;
const SLOW: Option<u64> = Some(400);

async fn expect_recovery(node: Role, peers: Role, delay_ms: Option<u64>, direction: Direction) {
    let cluster = FaultCluster::start(&[]).await;
    let options = LinkFaultOptions {
        node,
        peers,
        delay_ms,
        direction,
    };
    let report = measure_link_fault(cluster.get_data_path(), options)
        .await
        .unwrap();
    eprintln!("{options:?}: {report}");
    assert!(report.is_valid(), "{report:?}");
    let may_lose_writer =
        delay_ms == CUT && node == Compute && matches!(peers, Acceptor | Controller | Gateway);
    let is_permitted = |label: &String| {
        may_lose_writer && ["40001", tenure_bench::COMMITTED_LABEL].contains(&&**label)
    };
    assert!(report.error_counts.keys().all(is_permitted), "{report:?}");
}

macro_rules! define_tests {
    ($($name:ident: $($argument:expr),*;)*) => {$(
        #[tokio::test]
        async fn $name() {
            expect_recovery($($argument),*).await;
        }
    )*};
}

define_tests! {
    compute_cut_off_from_compute: Compute, Compute, CUT, Both;
    compute_that_cannot_call_controllers: Compute, Controller, CUT, Outbound;
    compute_far_from_gateways: Compute, Gateway, SLOW, Both;
    compute_far_from_acceptors: Compute, Acceptor, SLOW, Both;
    compute_far_from_page_servers: Compute, PageServer, SLOW, Both;
    page_server_cut_off_from_acceptors: PageServer, Acceptor, CUT, Both;
    leader_that_gateways_cannot_call: Controller, Gateway, CUT, Inbound;
    leader_cut_off_from_compute: Controller, Compute, CUT, Both;
    leader_that_cannot_call_acceptors: Controller, Acceptor, CUT, Outbound;
    leader_far_from_page_servers: Controller, PageServer, SLOW, Both;
    leader_far_from_controllers: Controller, Controller, SLOW, Both;
}
