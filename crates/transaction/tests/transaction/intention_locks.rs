//! A table that keeps intention locks with their sessions, against one that lists them all.

use std::collections::BTreeSet;

use proptest::prelude::*;
use tenure_protocol::SessionId;
use tenure_transaction::{
    Key, LockExporter, LockMode, LockPosition, LockRequest, LockTable, LockTarget, TableMode,
    TreeId,
};

use crate::lock_schedules::create_session;

const SESSION_COUNT: usize = 4;

fn list_requests() -> Vec<LockRequest> {
    use TableMode::{AccessExclusive, AccessShare, RowExclusive, Share};
    let mut requests = Vec::from([false, true].map(LockRequest::for_database));
    for table in [2, 3].map(TreeId) {
        let modes = [AccessShare, RowExclusive, Share, AccessExclusive];
        requests.extend(modes.map(|mode| LockRequest::for_table(table, mode)));
        for (rowid, mode) in (0..2).flat_map(|it| [(it, LockMode::KeyShare), (it, LockMode::Write)])
        {
            requests.push(LockRequest::for_key(
                table,
                table,
                Key::from_rowid(rowid),
                mode,
            ));
        }
    }
    requests
}

/// An imported table has no intentions.
fn copy_through_handoff(table: &LockTable) -> LockTable {
    let mut copy = LockTable::default();
    (copy.import_image(LockExporter::default().export_image(table))).unwrap();
    copy
}

/// Returns all that `session` can observe.
fn describe_state(table: &mut LockTable, session: SessionId) -> String {
    let outcome = table.take_outcome(session);
    let describe_request = |request: &LockRequest| {
        let LockRequest { target, mode, .. } = request;
        let is_target = |it: &(_, &LockTarget)| it.1 == target;
        (
            table.is_available(session, request),
            table.holds_lock(session, target, *mode),
            table.excludes_mode(session, target, *mode),
            BTreeSet::from_iter(table.list_conflicting_sessions(session, request)),
            BTreeSet::from_iter(table.iter_holders(*mode).filter(is_target).map(|it| it.0)),
        )
    };
    let state = (
        (
            outcome,
            table.is_awaited(session),
            table.is_overtaken(session),
        ),
        (table.list_blocking_sessions(session), table.get_size()),
        BTreeSet::from_iter(table.iter_writing_sessions()),
        Vec::from_iter(table.iter_transaction_locks(session)),
        Vec::from_iter(list_requests().iter().map(describe_request)),
    );
    format!("{state:?}")
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(500))]

    #[test]
    fn intentions_change_no_outcome(
        actions in prop::collection::vec((0..SESSION_COUNT, 0..list_requests().len(), 0..8), 0..50),
    ) {
        let (mut actual, mut expected) = (LockTable::default(), LockTable::default());
        let mut savepoints = [LockPosition::default(); SESSION_COUNT];
        for (index, request_index, action) in actions {
            let (session, request) = (create_session(index), &list_requests()[request_index]);
            for table in [&mut actual, &mut expected] {
                match action {
                    0 => table.release_transaction_locks(session),
                    _ if table.is_waiting(session) => {}
                    1 => savepoints[index] = table.get_position(session),
                    2 => table.release_all_after(session, savepoints[index]),
                    3 => drop(table.try_preempt(session, request)),
                    _ => table.start_wait(session, request, false),
                }
            }
            actual.check_consistency().unwrap();
            expected = copy_through_handoff(&expected);
            for session in (0..SESSION_COUNT).map(create_session) {
                prop_assert_eq!(describe_state(&mut actual, session), describe_state(&mut expected, session));
            }
        }
    }
}
