//! A suspended database loses its sessions, stops, and stays stopped.

use tenure_controller::catalog::{CatalogError, DatabaseCommand, HandoffState, Health};
use tenure_protocol::Lsn;
use tenure_protocol::messages::compute_control::ComputeResponse;

use crate::script::Script;

const SUSPEND: DatabaseCommand = DatabaseCommand::SetSuspended(true);

fn terminate_sessions(script: &mut Script) {
    script.acknowledge_call("gateway-1 TerminateAllSessions");
    script.acknowledge_call("gateway-2 TerminateAllSessions");
    script.advance_time(100);
}

#[test]
fn suspension_starts_over_after_a_leader_change_and_after_a_late_lease() {
    let mut script = Script::create_running();
    script.edit_database(SUSPEND).unwrap();
    script.change_leader();
    terminate_sessions(&mut script);
    script.answer_compute("small-1 Stop", ComputeResponse::HasLeases);
    terminate_sessions(&mut script);
    let final_lsn = Lsn(7);
    script.answer_compute("small-1 Stop", ComputeResponse::Stopped { final_lsn });
    script.acknowledge_all();
    assert_eq!(script.get_entry().get_seal().unwrap().lsn, final_lsn);
    assert!(script.planner.is_idle());

    let outcome = script.edit_database(DatabaseCommand::Wake);
    assert_eq!(outcome, Err(CatalogError::Suspended));
    script
        .edit_database(DatabaseCommand::SetSuspended(false))
        .unwrap();
    script.edit_database(DatabaseCommand::Wake).unwrap();
}

#[test]
fn stop_waits_until_a_silent_gateway_is_revoked() {
    let mut script = Script::create_running();
    script.set_health("gateway-2", Health::Down);
    script.edit_database(SUSPEND).unwrap();
    script.acknowledge_call("gateway-1 TerminateAllSessions");
    script.advance_time(1000);
    assert!(!script.has_call("small-1 Stop"));
    script.set_health("gateway-2", Health::Expired);
    script.advance_time(100);
    assert!(script.has_call("small-1 Stop"));
}

#[test]
fn suspension_discards_the_wake_that_waits_for_a_stop() {
    let mut script = Script::create_running();
    script.stop_writer(Lsn(7));
    script.edit_database(DatabaseCommand::Wake).unwrap();
    script.edit_database(SUSPEND).unwrap();
    script.advance_time(1000);
    script.acknowledge_call("pages-1 Flush");
    assert!(script.get_entry().get_seal().is_some());
}

#[test]
fn suspension_ends_the_handoff_of_a_drain() {
    let mut script = Script::create_running();
    script.set_draining("small-1", true);
    script.edit_database(SUSPEND).unwrap();
    script.advance_time(60_000);
    assert_eq!(script.get_entry().handoffs.len(), 1);
    assert_eq!(script.get_handoff().state, HandoffState::Cancelled);
    terminate_sessions(&mut script);
    assert!(script.has_call("small-1 Stop"));
}
