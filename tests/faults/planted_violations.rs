//! The checker can fail: on planted records, and on real clusters whose faults are not declared.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tenure_bench::ClientError;
use tenure_checker::{History, Operation, Outcome, Transaction, ViolationKind, check_history};

use crate::cluster::{Fault, FaultCluster};
use crate::disk_damage::{Damage, Disk};
use crate::fault_intervals::{Outage, Request, Subject};
use crate::promises::*;
use crate::run::Run;

const SECOND: Duration = Duration::from_secs(1);

/// A compute node and both gateways are away throughout.
fn create_valid_record() -> Record {
    let epoch = Instant::now();
    let create_outage = |id: &str| Outage {
        subject: Subject::Node(id.into()),
        started_at: epoch,
        healed_at: None,
    };
    let create_session = |has_temp_table| IdleSession {
        gateway_index: 0,
        has_temp_table,
        outcome: SessionOutcome::Intact,
    };
    Record {
        history: History::default(),
        verdict: check_history(&History::default()),
        errors: vec![create_error("40001", CONFLICT_MESSAGE)],
        epoch,
        transactions: vec![Request {
            client_index: 0,
            started_at: epoch + SECOND,
            ended_at: epoch + SECOND + MAX_HANDOFF_DELAY,
            is_successful: true,
        }],
        outages: ["compute-small-1", "gateway-1", "gateway-2"]
            .map(create_outage)
            .into(),
        idle_sessions: vec![create_session(false), create_session(true)],
        connect_attempts: vec![ConnectAttempt {
            gateway_index: 0,
            started_at: epoch + SECOND,
            duration: MAX_CONNECT_TIME,
            error_label: None,
        }],
        was_stopped: false,
    }
}

fn create_error(label: &str, message: &str) -> ClientError {
    ClientError {
        time_ns: 0,
        session: 0,
        endpoint_index: 0,
        label: label.into(),
        message: message.into(),
    }
}

fn list_broken_promises(record: &Record, faults: &Faults) -> Vec<Promise> {
    let promises = check_record(record, faults)
        .into_iter()
        .map(|(promise, _)| promise);
    Vec::from_iter(promises.collect::<BTreeSet<_>>())
}

#[track_caller]
fn expect_violation(faults: &Faults, expected: Promise, plant: impl FnOnce(&mut Record)) {
    let mut record = create_valid_record();
    assert_eq!(list_broken_promises(&record, faults), []);
    plant(&mut record);
    assert_eq!(list_broken_promises(&record, faults), [expected]);
}

#[test]
fn error_that_the_faults_do_not_permit_is_found() {
    let lose_other_gateway = Faults {
        killed_gateways: [1].into(),
        paused_gateways: [1].into(),
        are_controllers_lost: true,
        ..Faults::default()
    };
    let cases = [
        (
            Faults::default(),
            &["40001", "08007", "57P03", "connection_failed"][..],
        ),
        (
            lose_other_gateway,
            &["40001", "08007", "57P03", "connection_failed"],
        ),
        (
            Faults::lose_writer(),
            &["08007", "57P02", "57P03", "connection_failed"],
        ),
        (Faults::lose_everything(), &["XX000", "timeout"]),
    ];
    for (faults, labels) in cases {
        for label in labels {
            expect_violation(&faults, Promise::PermittedErrors, |record| {
                record
                    .errors
                    .push(create_error(label, "the writer was lost"));
            });
        }
    }
}

#[test]
fn deadlock_without_a_cycle_of_concurrent_writes_is_found() {
    for (key_orders, other_start_ns, is_permitted) in [
        ([&[1, 2][..], &[2, 1], &[]], 0, true),
        ([&[1, 2], &[2, 3], &[3, 1]], 0, true),
        ([&[1, 2], &[2, 1], &[]], 1, false),
        ([&[1, 2], &[1, 2], &[2, 3]], 0, false),
        ([&[2], &[2, 1], &[1, 2]], 0, false),
        ([&[2, 2], &[2, 1], &[1, 2]], 0, false),
    ] {
        let mut record = create_valid_record();
        record
            .errors
            .push(create_error("40P01", "deadlock detected"));
        for (keys, session) in key_orders.into_iter().zip(0..) {
            let create_append = |&key| Operation::Append {
                key,
                value: 1,
                position: None,
            };
            let time_ns = u64::from(session) * other_start_ns;
            record.history.transactions.push(Transaction {
                session,
                invoke_ns: time_ns,
                complete_ns: time_ns,
                outcome: Outcome::Aborted,
                operations: keys.iter().map(create_append).collect(),
            });
        }
        let broken_promises = list_broken_promises(&record, &Faults::default());
        assert_eq!(broken_promises.is_empty(), is_permitted, "{key_orders:?}");
        *record.errors.last_mut().unwrap() = create_error("40P01", "the writer has moved");
        assert!(!list_broken_promises(&record, &Faults::default()).is_empty());
    }
}

#[test]
fn error_or_delay_outside_its_outage_is_found() {
    let (faults, time) = (Faults::lose_everything(), 60 * SECOND);
    let mut record = create_valid_record();
    let epoch = record.epoch;
    record.errors.push(ClientError {
        time_ns: time.as_nanos() as u64,
        ..create_error("08007", "the writer was lost")
    });
    record.transactions.push(Request {
        started_at: epoch + time,
        ended_at: epoch + time + MAX_HANDOFF_DELAY + SECOND,
        ..record.transactions[0]
    });
    record.connect_attempts.push(ConnectAttempt {
        started_at: epoch + time,
        error_label: Some("57P03".into()),
        ..record.connect_attempts[0]
    });
    let check_with = |edit_outage: &dyn Fn(&mut Outage)| {
        let mut record = record.clone();
        record.outages.iter_mut().for_each(edit_outage);
        list_broken_promises(&record, &faults)
    };
    let all = [
        Promise::PermittedErrors,
        Promise::BoundedDelay,
        Promise::ConnectIsAnswered,
    ];
    assert_eq!(check_with(&|_| {}), []);
    assert_eq!(check_with(&|it| it.started_at = epoch + 2 * time), all);
    assert_eq!(check_with(&|it| it.healed_at = Some(epoch)), all);
    // The earlier successes began before the nodes were up, so they prove no recovery.
    assert_eq!(
        check_with(&|it| it.healed_at = Some(epoch + 2 * SECOND)),
        []
    );
    assert_eq!(
        check_with(&|it| it.subject = Subject::Node("gateway-2".into())),
        [Promise::PermittedErrors, Promise::ConnectIsAnswered]
    );
}

#[test]
fn refused_request_that_took_effect_is_found() {
    let create_transaction = |time_ns, outcome, operation| Transaction {
        session: 0,
        invoke_ns: time_ns,
        complete_ns: time_ns + 1,
        outcome,
        operations: vec![operation],
    };
    let append = Operation::Append {
        key: 1,
        value: 7,
        position: None,
    };
    let history = History {
        transactions: vec![create_transaction(0, Outcome::Aborted, append)],
        final_read: Some(create_transaction(
            2,
            Outcome::Committed,
            Operation::read_list(1, vec![7]),
        )),
    };
    expect_violation(
        &Faults::lose_everything(),
        Promise::StrictSerializability,
        |record| {
            record.verdict = check_history(&history);
        },
    );
}

#[test]
fn lost_session_or_state_is_found() {
    let closed = SessionOutcome::Failed("57P02".into());
    expect_violation(
        &Faults::lose_everything(),
        Promise::IdleSessionSurvives,
        |record| {
            record.idle_sessions[0].outcome = closed.clone();
        },
    );
    expect_violation(&Faults::default(), Promise::IdleSessionSurvives, |record| {
        record.idle_sessions[1].outcome = closed;
    });
    expect_violation(
        &Faults::lose_everything(),
        Promise::StateIsNeverSilentlyLost,
        |record| {
            record.idle_sessions[1].outcome = SessionOutcome::Changed("no temp table".into());
        },
    );
    expect_violation(
        &Faults::lose_everything(),
        Promise::NoStopUnderLease,
        |record| {
            record.was_stopped = true;
        },
    );
}

#[test]
fn late_or_refused_answer_is_found() {
    let excess = Duration::from_millis(1);
    expect_violation(&Faults::default(), Promise::BoundedDelay, |record| {
        record.transactions[0].ended_at += excess;
    });
    expect_violation(
        &Faults::lose_writer(),
        Promise::ConnectIsAnswered,
        |record| {
            record.connect_attempts[0].duration += excess;
        },
    );
    expect_violation(
        &Faults::lose_writer(),
        Promise::ConnectIsAnswered,
        |record| {
            record.connect_attempts[0].error_label = Some("57P03".into());
        },
    );
}

#[tokio::test]
async fn undeclared_loss_of_the_writer_is_found() {
    let cluster = FaultCluster::start(&[]).await;
    let run = Run::start(&cluster).await;
    cluster
        .inject_fault(Fault::Pause, &run.get_writer_node().await)
        .await;
    let record = run.finish_record().await;
    assert_eq!(list_broken_promises(&record, &Faults::lose_writer()), []);
    let expected = [Promise::PermittedErrors, Promise::IdleSessionSurvives];
    assert_eq!(list_broken_promises(&record, &Faults::default()), expected);
}

/// Beyond the fault model: every acceptor's disk is outdated, and nothing has been uploaded.
#[tokio::test]
async fn commits_that_every_acceptor_forgot_are_found_lost() {
    let cluster = FaultCluster::start(&[]).await;
    let run = Run::start(&cluster).await;
    let page_servers = cluster.list_node_ids("page-server");
    cluster.kill_nodes(&page_servers).await;
    let mut ids = cluster.list_node_ids("acceptor");
    let disks: Vec<_> = ids
        .iter()
        .map(|id| Disk::copy_from_node(&cluster, id))
        .collect();
    run.wait_for_commits(200).await;

    ids.push(run.get_writer_node().await);
    cluster.kill_nodes(&ids).await;
    disks
        .iter()
        .for_each(|disk| disk.apply_damage(Damage::Outdated));
    cluster.start_nodes(&[ids, page_servers].concat()).await;
    let record = run.finish_record().await;
    let broken_promises = list_broken_promises(&record, &Faults::lose_everything());
    assert_eq!(broken_promises, [Promise::StrictSerializability]);
    assert!(
        record
            .verdict
            .violation_counts
            .contains_key(&ViolationKind::LostWrite)
    );
}
