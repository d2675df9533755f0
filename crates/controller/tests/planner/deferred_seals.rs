//! A database whose index is damaged stops without a seal.

use tenure_controller::planner::Reply;
use tenure_protocol::Lsn;
use tenure_protocol::messages::page_server::PageServerResponse;

use crate::script::Script;

#[test]
fn stopped_writer_with_a_deferred_seal_leaves_a_draining_node() {
    let mut script = Script::create_running();
    script.stop_writer(Lsn(5));
    let reply = Reply::PageServer(PageServerResponse::DamagedIndex(()));
    script.answer_call("pages-1 Flush", Some(reply));
    assert!(script.get_entry().is_seal_deferred());
    let node = script.get_writer_node().to_owned();
    script.set_draining(&node, true);
    assert_ne!(script.get_writer_node(), node);
    assert!(script.get_entry().is_seal_deferred());
}
