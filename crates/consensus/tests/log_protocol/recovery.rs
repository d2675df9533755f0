//! An acceptor that restarts, on any disk, counts again only once it has caught up.

use tenure_consensus::log::ProposerEvent::Refused;
use tenure_consensus::log::{JournalEntry, LogMetadata};
use tenure_protocol::{Lsn, Term};

use crate::acceptor_node::DiskState::{Backup, Corrupt, Current, Empty};
use crate::cluster::Action::*;
use crate::cluster::{A, B, C, Cluster, D};
use crate::election::build_elected;

pub fn is_recovering(cluster: &Cluster, acceptor: usize) -> bool {
    cluster.acceptors[acceptor].log.is_recovering()
}

#[test]
fn an_acknowledgement_from_before_the_restart_stays_valid() {
    let mut cluster = Cluster::start();
    cluster.run_actions([Append(0), Exchange(0, A), Restart(A, Empty), ReadCatalog(A)]);
    // The writer counts A's lost copy with C's.
    cluster.run_actions([Exchange(0, C), StartWriter]);
    assert_eq!(cluster.committed.len(), 1);
    cluster.run_until_idle(1, [A, B]);
    assert_eq!(cluster.get_last_event(1), None);
    cluster.run_until_idle(1, [A, B, C]);
    assert_eq!(cluster.get_last_event(1), build_elected(2, 1));
    assert!(!is_recovering(&cluster, A));
}

#[test]
fn recovery_from_the_live_writer_reaches_its_end_and_needs_no_election() {
    for disk in [Current, Backup, Empty, Corrupt] {
        let mut cluster = Cluster::start();
        cluster.run_actions([SaveBackup(A)]);
        cluster.replicate_records(0, 2, &[A, B, C]);
        cluster.run_actions([Append(0), Exchange(0, A), Append(0), Restart(A, disk)]);
        cluster.run_actions([Reconnect(0, A), ReadCatalog(A)]);
        for step_count in 0.. {
            if !is_recovering(&cluster, A) {
                break;
            }
            assert!(step_count < 100, "A does not recover from a {disk:?} disk");
            cluster.apply_action(DeliverRequest(0, A));
            cluster.run_actions([SyncEntry(A)]);
            cluster.apply_action(DeliverReply(0, A));
            cluster.apply_action(Exchange(0, B));
        }
        assert_eq!(cluster.acceptors[A].disk.records.len(), 4, "{disk:?}");
        assert_eq!(cluster.catalog.newest_term, Term(1));
    }
}

#[test]
fn an_announcement_from_before_the_restart_does_not_end_recovery() {
    let mut cluster = Cluster::start();
    cluster.run_actions([Reconnect(0, A), Exchange(0, A), Reconnect(0, A)]);
    cluster.replicate_records(0, 1, &[A, B]);
    cluster.run_actions([Restart(A, Empty), ReadCatalog(A), DeliverDelayed(0)]);
    assert!(is_recovering(&cluster, A));
}

#[test]
fn a_deposed_writer_cannot_use_an_acceptor_that_forgot_its_promise() {
    let mut cluster = Cluster::start();
    cluster.run_actions([SaveBackup(A), DelayControlMessage(A), StartWriter]);
    cluster.run_until_idle(1, [A, B]);
    cluster.run_actions([Restart(A, Backup), DeliverDelayed(0), RequestRound(0)]);
    cluster.replicate_records(0, 1, &[A, C]);
    assert_eq!(
        (cluster.committed.len(), cluster.writers[0].rounds.len()),
        (0, 1)
    );
    cluster.run_actions([ReadCatalog(A)]);
    cluster.advance_ticks(0, 10, &[A, C]);
    assert_eq!(cluster.get_last_event(0), Some(Refused { term: Term(1) }));
    assert!(is_recovering(&cluster, A));
}

#[test]
fn a_blocked_writer_notices_the_end_of_recovery() {
    let mut cluster = Cluster::start();
    cluster.run_actions([Restart(A, Current)]);
    cluster.replicate_records(0, 1, &[A, B]);
    assert_eq!(cluster.committed.len(), 0);
    cluster.run_actions([ReadCatalog(A)]);
    cluster.advance_ticks(0, 10, &[A, B]);
    assert_eq!(cluster.committed.len(), 1);
}

#[test]
fn a_wake_recovers_from_the_seal_with_one_acceptor_down() {
    let mut cluster = Cluster::start();
    cluster.replicate_records(0, 2, &[A, C]);
    cluster.run_actions([Stop(0), Restart(A, Empty), Restart(B, Current), StartWriter]);
    cluster.run_actions([Exchange(1, A), Exchange(1, B)]);
    assert_eq!(cluster.get_last_event(1), build_elected(2, 2));
    cluster.replicate_records(1, 1, &[A, B]);
    assert_eq!(cluster.committed.len(), 3);
}

#[test]
fn a_failover_recovers_from_the_seal_of_a_lost_wake() {
    let mut cluster = Cluster::start();
    cluster.replicate_records(0, 1, &[B, C]);
    // The wake's grant reaches no acceptor.
    cluster.run_actions([Stop(0), Restart(A, Empty), IssueUnusedTerm, StartWriter]);
    cluster.run_until_idle(1, [A, B]);
    assert_eq!(cluster.get_last_event(1), build_elected(3, 1));
}

/// Wakes a log on A and B, which commit a record that C never hears of.
pub fn wake_without_c(cluster: &mut Cluster) {
    cluster.run_actions([Stop(0), Crash(0), Restart(C, Current), StartWriter]);
    cluster.run_until_idle(1, [A, B]);
    cluster.replicate_records(1, 1, &[A, B]);
    cluster.run_actions([Crash(1)]);
}

#[test]
fn a_member_that_missed_the_wake_counts_unless_it_has_restarted_since() {
    for (has_restarted, expected) in [(false, build_elected(3, 1)), (true, None)] {
        let mut cluster = Cluster::start();
        wake_without_c(&mut cluster);
        cluster.run_actions(has_restarted.then_some(Restart(C, Current)));
        cluster.run_actions([StartWriter]);
        cluster.run_until_idle(2, [A, C]);
        assert_eq!(cluster.get_last_event(2), expected);
    }
}

#[test]
fn an_outdated_seal_neither_ends_recovery_nor_rolls_back() {
    let mut cluster = Cluster::start();
    cluster.run_actions([Stop(0), DelayControlMessage(A), DelayControlMessage(B)]);
    cluster.run_actions([StartWriter, Reconnect(1, A), Reconnect(1, B)]);
    cluster.run_until_idle(1, [A, B]);
    cluster.replicate_records(1, 1, &[A, B]);
    cluster.run_actions([Restart(A, Empty)]);
    cluster.run_actions([DeliverDelayed(0); 4]);
    assert!(is_recovering(&cluster, A));
    assert_eq!(cluster.acceptors[B].disk.records.len(), 1);
}

#[test]
fn after_total_power_loss_an_election_needs_every_vote() {
    let mut cluster = Cluster::start();
    cluster.replicate_records(0, 1, &[A, C]);
    cluster.run_actions([Restart(A, Empty), Restart(B, Current), Restart(C, Current)]);
    cluster.run_actions([StartWriter]);
    cluster.run_until_idle(1, [A, B]);
    assert_eq!(cluster.get_last_event(1), None);
    cluster.run_until_idle(1, [A, B, C]);
    assert!(cluster.get_proposer(1).is_start_committed());
    assert_eq!(
        [A, B, C].map(|index| is_recovering(&cluster, index)),
        [false; 3]
    );
}

#[test]
fn a_term_issued_before_two_restarts_cannot_be_won() {
    let mut cluster = Cluster::start();
    cluster.run_actions([StartWriter, Restart(A, Current), Restart(B, Current)]);
    cluster.run_until_idle(1, [A, B, C]);
    assert_eq!(cluster.writers[1].events, [Refused { term: Term(2) }]);
    cluster.run_actions([Reelect(1)]);
    cluster.run_until_idle(1, [A, B, C]);
    assert_eq!(cluster.get_last_event(1), build_elected(3, 0));
}

#[test]
fn recovering_votes_from_two_separate_disk_losses_do_not_elect() {
    let mut cluster = Cluster::start();
    cluster.replicate_records(0, 1, &[A, B]);
    cluster.run_actions([
        StartWriter,
        Exchange(1, C),
        Restart(A, Empty),
        Exchange(1, A),
    ]);
    cluster.run_actions([Exchange(1, A), StartWriter]);
    cluster.run_until_idle(2, [A, B, C]);
    cluster.run_actions([Restart(B, Empty)]);
    cluster.run_until_idle(1, [B]);
    assert!(!cluster.get_proposer(1).is_elected());
}

#[test]
fn an_unused_term_does_not_stall_a_rolling_restart() {
    let mut cluster = Cluster::start();
    cluster.run_actions([IssueUnusedTerm, ReadCatalog(B), ReadCatalog(C)]);
    cluster.run_actions([Restart(A, Current), ReadCatalog(A)]);
    cluster.replicate_records(0, 1, &[A, B, C]);
    assert_eq!(cluster.get_last_event(0), Some(Refused { term: Term(1) }));
    assert_eq!(cluster.committed.len(), 1);

    cluster.run_actions([Reelect(0)]);
    cluster.run_until_idle(0, [A, B, C]);
    for acceptor in [B, C] {
        assert_eq!(
            [A, B, C].map(|index| is_recovering(&cluster, index)),
            [false; 3]
        );
        cluster.run_actions([Restart(acceptor, Current), ReadCatalog(acceptor)]);
        cluster.replicate_records(0, 1, &[A, B, C]);
    }
    assert_eq!(
        (cluster.committed.len(), cluster.catalog.newest_term),
        (3, Term(3))
    );
}

#[test]
fn an_unsynced_record_is_not_acknowledged() {
    let mut cluster = Cluster::start();
    cluster.run_actions([Append(0), DeliverRequest(0, A), DeliverRequest(0, B)]);
    assert_eq!(cluster.apply_action(DeliverReply(0, A)), None);
    cluster.run_actions([Restart(A, Current), Restart(B, Current), StartWriter]);
    cluster.run_until_idle(1, [A, B, C]);
    assert_eq!(cluster.get_last_event(1), build_elected(2, 0));
}

#[test]
fn a_truncation_is_atomic_with_its_history() {
    for (synced_count, record_count, term) in [(0, 1, 1), (1, 0, 2)] {
        let mut cluster = Cluster::start();
        cluster.run_actions([Append(0), Exchange(0, A), StartWriter]);
        cluster.run_actions([Exchange(1, B), Exchange(1, C), Exchange(1, A)]);
        cluster.run_actions([DeliverRequest(1, A)]);
        cluster.sync_acceptor(A, synced_count);
        cluster.run_actions([Restart(A, Current)]);
        let disk = &cluster.acceptors[A].disk;
        assert_eq!(disk.records.len(), record_count);
        assert_eq!(disk.metadata.log.get_position().term, Term(term));
    }
}

#[test]
fn replay_from_a_checkpoint_ignores_appends_without_their_predecessors() {
    let mut cluster = Cluster::start();
    cluster.replicate_records(0, 2, &[A, B]);
    let mut metadata = LogMetadata::default();
    metadata.replay(&JournalEntry::Append {
        term: Term(1),
        after_lsn: Lsn(0),
        records: vec!["0:1".into()],
        commit_lsn: Lsn(0),
    });
    assert_eq!(metadata, LogMetadata::default());
    metadata.replay(&cluster.acceptors[A].log.build_checkpoint());
    assert_eq!(&metadata, cluster.acceptors[A].log.get_metadata());
}

#[test]
fn trusting_a_disk_unblocks_an_election() {
    let mut cluster = Cluster::start();
    cluster.replicate_records(0, 1, &[A, C]);
    cluster.run_actions([Restart(A, Current), StartWriter]);
    cluster.advance_ticks(1, 10, &[A, B]);
    assert_eq!(cluster.get_last_event(1), None);
    cluster.get_acceptor_mut(A).log.trust_disk();
    cluster.advance_ticks(1, 10, &[A, B]);
    assert_eq!(cluster.get_last_event(1), build_elected(2, 1));
}

#[test]
fn after_an_outdated_disk_is_trusted_the_last_copy_of_a_commit_is_kept() {
    let mut cluster = Cluster::start();
    cluster.replicate_records(0, 1, &[A, C]);
    cluster.advance_ticks(0, 1, &[A, C]);
    cluster.run_actions([Restart(A, Empty), StartWriter]);
    cluster.get_acceptor_mut(A).log.trust_disk();
    for acceptor in [A, B, C] {
        cluster.apply_action(Exchange(1, acceptor));
    }
    assert!(cluster.violation.take().is_some());
    cluster.apply_action(Exchange(1, C));
    assert_eq!(
        cluster.violation.as_deref(),
        Some("acceptor 2: term 2 starts at LSN 0, but this log is committed through LSN 1")
    );
    assert_eq!(cluster.acceptors[C].disk.records[&Lsn(1)], "0:1");
    assert!(cluster.writers[1].connections[C].is_idle());
}

/// An acceptor's new address needs a new term.
#[test]
fn a_renewal_counts_a_recovering_vote_unless_another_writer_may_have_committed() {
    for (other_term, expected_count) in [(None, 3), (Some(IssueUnusedTerm), 2)] {
        let mut cluster = Cluster::start();
        cluster.replicate_records(0, 2, &[A, B, C]);
        cluster.run_actions(other_term);
        cluster.run_actions([Restart(A, Empty), Reconnect(0, A), Reelect(0)]);
        cluster.run_until_idle(0, [A, B]);
        cluster.replicate_records(0, 1, &[A, B]);
        cluster.advance_ticks(0, 10, &[A, B]);
        assert_eq!(cluster.committed.len(), expected_count);
    }
}

#[test]
fn a_renewal_with_a_recovering_vote_does_not_continue_an_older_log_of_equal_length() {
    let mut cluster = Cluster::start();
    cluster.replicate_records(0, 1, &[C]);
    cluster.run_actions([Crash(0), StartWriter, Disconnect(1, C)]);
    cluster.run_until_idle(1, [A, B]);
    cluster.replicate_records(1, 1, &[A, B]);
    cluster.run_actions([
        Restart(A, Empty),
        Reelect(1),
        Reconnect(1, A),
        Reconnect(1, C),
    ]);
    cluster.run_until_idle(1, [A, C]);
    assert!(!cluster.get_proposer(1).is_elected());
}

#[test]
fn handoff_survives_a_restart_with_another_acceptor_down() {
    let mut cluster = Cluster::start();
    cluster.replicate_records(0, 2, &[A, B, C]);
    cluster.run_actions([HandOff(0), Restart(A, Current), ReadCatalog(A), Reelect(0)]);
    // The other writer may have committed on A and C, and A may have lost that.
    for writer in [1, 0] {
        cluster.run_actions([Reconnect(writer, A)]);
        cluster.advance_ticks(writer, 10, &[A, B]);
        assert!(!cluster.get_proposer(writer).is_elected());
    }
    cluster.run_actions([AbortCandidate(1)]);
    cluster.replicate_records(0, 1, &[A, B]);
    assert_eq!(cluster.committed.len(), 3);
}

#[test]
fn renewal_is_repeated_for_an_acceptor_that_restarts_after_its_term_was_issued() {
    for renewal in [
        Reelect(0),
        BeginReplacement {
            writer: 0,
            old: C,
            new: D,
        },
    ] {
        let mut cluster = Cluster::start();
        let acceptors = [A, B, D];
        cluster.replicate_records(0, 2, &[A, B, C]);
        cluster.run_actions([renewal, Restart(A, Current), Reconnect(0, A)]);
        cluster.advance_ticks(0, 10, &acceptors);
        assert_eq!(cluster.get_last_event(0), Some(Refused { term: Term(2) }));
        cluster.run_actions([Reelect(0)]);
        cluster.replicate_records(0, 1, &acceptors);
        assert_eq!(cluster.committed.len(), 3);
    }
}
