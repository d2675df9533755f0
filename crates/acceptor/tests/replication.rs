//! Appends, fencing, the feed and the controller's calls, on running acceptors.

mod support;

use std::time::Duration;

use support::{TestCluster, Writer, list_segments, wait_until};
use tenure_acceptor::{Error, JournalError};
use tenure_consensus::log::ProposerEvent;
use tenure_protocol::messages::acceptor_control::{AcceptorRequest, AcceptorResponse, FencedLog};
use tenure_protocol::messages::append::LogPosition;
use tenure_protocol::messages::log_feed::{FeedMessage, FeedRequest};
use tenure_protocol::{DatabaseId, Epoch, Lsn, Seal, Term};

const DATABASE: DatabaseId = DatabaseId(1);
const OTHER_DATABASE: DatabaseId = DatabaseId(2);
const ALL: &[usize] = &[0, 1, 2];

#[tokio::test]
async fn feed_serves_records_from_disk_and_memory() {
    let cluster = TestCluster::start(3, 16).await;
    let mut writer = Writer::win_election(&cluster, DATABASE, ALL).await;
    let mut expected = writer.commit_records(200, 700).await;
    expected.extend(writer.commit_records(2, 3 << 20).await);
    expected.extend(writer.commit_records(200, 700).await);
    for &index in ALL {
        writer.wait_for_acceptor(&cluster, index).await;
        for after_lsn in [0, 77, 401] {
            let expected = &expected[after_lsn..];
            let mut feed = cluster.open_feed(index).await;
            assert!(
                feed.read_records(DATABASE, after_lsn as u64, expected.len())
                    .await
                    == expected
            );
        }
    }
}

#[tokio::test]
async fn feed_follows_a_log_that_is_created_after_the_subscription() {
    let cluster = TestCluster::start(1, 16).await;
    let mut feed = cluster.open_feed(0).await;
    let commit_records = async {
        let mut writer = Writer::win_election(&cluster, DATABASE, &[0]).await;
        let records = writer.commit_records(100, 100).await;
        writer.wait_for_acceptor(&cluster, 0).await;
        records
    };
    let (received, expected) = tokio::join!(feed.read_records(DATABASE, 0, 100), commit_records);
    assert_eq!(received, expected);
}

#[tokio::test]
async fn feed_never_sends_a_record_that_a_later_term_replaces() {
    let mut cluster = TestCluster::start(3, 16).await;
    let mut old_writer = Writer::win_election(&cluster, DATABASE, ALL).await;
    let mut expected = old_writer.commit_records(3, 50).await;
    old_writer.wait_for_acceptor(&cluster, 1).await;
    drop(old_writer);
    let mut isolated_writer = Writer::win_election(&cluster, DATABASE, &[0, 1]).await;
    isolated_writer
        .proposer
        .handle_disconnected(&"acceptor-1".into());
    isolated_writer
        .proposer
        .append_record("never committed".into());
    let is_stored = async || cluster.get_status(0, DATABASE).await.unwrap().flush_lsn == Lsn(4);
    tokio::select! {
        () = wait_until("one acceptor has the record", is_stored) => {}
        () = isolated_writer.run_until(|_| false) => {}
    }
    let mut feed = cluster.open_feed(0).await;
    assert_eq!(feed.read_records(DATABASE, 0, 3).await, expected);

    let mut writer = Writer::win_election(&cluster, DATABASE, &[1, 2]).await;
    expected.extend(writer.commit_records(2, 50).await);
    writer.connect_to_acceptor(&cluster, 0).await;
    writer.wait_for_acceptor(&cluster, 0).await;
    let (_, FeedMessage::Records { records, .. }) = feed.receive().await else {
        panic!("the log is not trimmed");
    };
    assert_eq!(records[0], expected[3]);

    assert!(cluster.crash_acceptor(0).await.is_none());
    cluster.start_acceptor(0).await;
    writer.connect_to_acceptor(&cluster, 0).await;
    writer.wait_for_acceptor(&cluster, 0).await;
    assert_eq!(
        cluster
            .open_feed(0)
            .await
            .read_records(DATABASE, 0, 5)
            .await,
        expected
    );
}

#[tokio::test]
async fn stale_writer_is_refused_and_counted() {
    let cluster = TestCluster::start(3, 16).await;
    let mut old_writer = Writer::win_election(&cluster, DATABASE, ALL).await;
    old_writer.commit_records(2, 50).await;
    let mut writer = Writer::win_election(&cluster, DATABASE, ALL).await;
    for &index in ALL {
        writer.wait_for_acceptor(&cluster, index).await;
    }
    writer.commit_records(1, 50).await;
    old_writer.proposer.append_record("stale".into());
    let refusal = ProposerEvent::Refused { term: Term(1) };
    old_writer
        .run_until(|writer| writer.events.contains(&refusal))
        .await;
    assert_eq!(old_writer.proposer.get_commit_lsn(), Lsn(2));
    let mut refusal_count = 0;
    for &index in ALL {
        refusal_count += cluster
            .get_status(index, DATABASE)
            .await
            .unwrap()
            .stale_term_refusal_count;
    }
    assert!(refusal_count > 0);
}

#[tokio::test]
async fn quiet_log_does_not_pin_old_segments() {
    let mut cluster = TestCluster::start(1, 16).await;
    let mut quiet_writer = Writer::win_election(&cluster, OTHER_DATABASE, &[0]).await;
    let expected = quiet_writer.commit_records(10, 200).await;
    quiet_writer.wait_for_acceptor(&cluster, 0).await;
    let mut writer = Writer::win_election(&cluster, DATABASE, &[0]).await;
    let mut feed = cluster.open_feed(0).await;
    for _ in 0..100 {
        writer.commit_records(4, 5000).await;
        feed.send(
            DATABASE,
            FeedRequest::Trim(writer.proposer.get_commit_lsn()),
        );
    }
    // The appends filled more than 120 segments.
    let path = cluster.get_data_path(0);
    wait_until("old segments are released", async || {
        list_segments(&path).len() < 30
    })
    .await;
    feed.send(
        DATABASE,
        FeedRequest::Subscribe {
            epoch: Epoch::ZERO,
            after_lsn: Lsn(0),
        },
    );
    assert!(matches!(
        feed.receive().await,
        (DATABASE, FeedMessage::Trimmed(Lsn(300..)))
    ));

    assert!(cluster.crash_acceptor(0).await.is_none());
    cluster.start_acceptor(0).await;
    assert_eq!(
        cluster.get_status(0, DATABASE).await.unwrap().flush_lsn,
        Lsn(400)
    );
    assert_eq!(
        cluster
            .open_feed(0)
            .await
            .read_records(OTHER_DATABASE, 0, 10)
            .await,
        expected
    );
}

#[tokio::test]
async fn unread_feed_does_not_delay_appends_or_lose_records() {
    let cluster = TestCluster::start(1, 256).await;
    let mut writer = Writer::win_election(&cluster, DATABASE, &[0]).await;
    let mut feed = cluster.open_feed(0).await;
    feed.send(
        DATABASE,
        FeedRequest::Subscribe {
            epoch: Epoch::ZERO,
            after_lsn: Lsn(0),
        },
    );
    let expected = writer.commit_records(200, 100 << 10).await;
    writer.wait_for_acceptor(&cluster, 0).await;
    let mut received = Vec::new();
    while received.len() < expected.len()
        && let (_, FeedMessage::Records { records, .. }) = feed.receive().await
    {
        received.extend(records);
    }
    assert!(received == expected);

    feed.send(DATABASE, FeedRequest::Unsubscribe);
    feed.send(DATABASE, FeedRequest::Trim(Lsn(1)));
    let is_trimmed = async || cluster.get_status(0, DATABASE).await.unwrap().trim_lsn == Lsn(1);
    wait_until("the acceptor has read both requests", is_trimmed).await;
    writer.commit_records(1, 10).await;
    writer.wait_for_acceptor(&cluster, 0).await;
    let next = tokio::time::timeout(Duration::from_millis(50), feed.receive()).await;
    assert!(next.is_err(), "the feed sent {next:?} after Unsubscribe");
}

#[tokio::test]
async fn uploaded_records_stay_for_the_trim_delay() {
    let mut cluster = TestCluster::start(1, 16).await;
    cluster.trim_delay_ms = 500;
    assert!(cluster.crash_acceptor(0).await.is_none());
    cluster.start_acceptor(0).await;
    cluster.wait_until_up(0).await;
    let mut writer = Writer::win_election(&cluster, DATABASE, &[0]).await;
    writer.commit_records(2, 10).await;
    writer.wait_for_acceptor(&cluster, 0).await;
    let feed = cluster.open_feed(0).await;
    let sent_at = std::time::Instant::now();
    feed.send(DATABASE, FeedRequest::Trim(Lsn(1)));
    let is_trimmed = async || cluster.get_status(0, DATABASE).await.unwrap().trim_lsn == Lsn(1);
    wait_until("the acceptor has trimmed", is_trimmed).await;
    assert!(sent_at.elapsed() >= Duration::from_millis(cluster.trim_delay_ms.into()));
}

#[tokio::test]
async fn an_election_reports_the_size_of_the_untrimmed_records() {
    let cluster = TestCluster::start(1, 16).await;
    let mut writer = Writer::win_election(&cluster, DATABASE, &[0]).await;
    assert_eq!(writer.proposer.get_inherited_backlog(), None);
    for record_count in [5, 10] {
        writer.commit_records(5, 1000).await;
        writer = Writer::win_election(&cluster, DATABASE, &[0]).await;
        let backlog = writer.proposer.get_inherited_backlog().unwrap();
        let actual = (backlog.after_lsn, backlog.end_lsn, backlog.size / 1000);
        assert_eq!(actual, (Lsn::ZERO, Lsn(record_count), record_count));
    }
}

#[tokio::test]
async fn seal_and_removal_outlive_a_restart() {
    let mut cluster = TestCluster::start(1, 16).await;
    for database in [DATABASE, OTHER_DATABASE] {
        Writer::win_election(&cluster, database, &[0])
            .await
            .commit_records(5, 50)
            .await;
    }
    let (term, lsn) = (Term(1), Lsn(5));
    let sealed = cluster.controller.seal_log(DATABASE, Seal { term, lsn });
    cluster
        .call_acceptor(0, AcceptorRequest::Adopt(vec![sealed]))
        .await;
    let database = OTHER_DATABASE;
    cluster
        .call_acceptor(0, AcceptorRequest::Remove { database, term })
        .await;
    // Only the journal can now tell the acceptor about either log. Without its cluster id, the
    // acceptor keeps the logs that the catalog does not list.
    std::fs::remove_file(cluster.get_data_path(0).join("cluster.id")).unwrap();
    cluster.controller.delete_log(DATABASE);
    cluster.controller.delete_log(OTHER_DATABASE);

    assert!(cluster.crash_acceptor(0).await.is_none());
    cluster.start_acceptor(0).await;
    cluster.wait_until_up(0).await;
    let status = cluster.get_status(0, DATABASE).await.unwrap();
    assert_eq!((status.trim_lsn, status.flush_lsn), (lsn, lsn));
    let status = cluster.get_status(0, OTHER_DATABASE).await.unwrap();
    assert_eq!((status.promised_term, status.flush_lsn), (Term(2), Lsn(0)));
    assert_eq!(cluster.get_status(0, DatabaseId(3)).await, None);
}

#[tokio::test]
async fn fence_reports_each_log_and_makes_it_recover_again() {
    let mut cluster = TestCluster::start(1, 16).await;
    let mut writer = Writer::win_election(&cluster, DATABASE, &[0]).await;
    writer.commit_records(5, 50).await;
    cluster.controller.begin_epoch(Epoch(1));
    let term = Epoch(1).get_first_term();
    let build_fence = |id: &str| AcceptorRequest::Fence {
        acceptor: id.into(),
        term,
    };
    assert_eq!(
        cluster.call_acceptor(0, build_fence("other")).await,
        AcceptorResponse::Done
    );
    assert!(!cluster.get_status(0, DATABASE).await.unwrap().is_recovering);

    let expected = FencedLog {
        database: DATABASE,
        promised_term: Term(1),
        position: LogPosition {
            term: Term(1),
            lsn: Lsn(5),
        },
        trim_lsn: Lsn::ZERO,
    };
    let response = cluster.call_acceptor(0, build_fence("acceptor-0")).await;
    assert_eq!(response, AcceptorResponse::Fenced(vec![expected]));
    assert!(cluster.get_status(0, DATABASE).await.unwrap().is_recovering);
    assert!(cluster.crash_acceptor(0).await.is_none());
    cluster.start_acceptor(0).await;
    let status = cluster.get_status(0, DATABASE).await.unwrap();
    assert_eq!((status.promised_term, status.flush_lsn), (term, Lsn(5)));
}

#[tokio::test]
async fn late_fence_spares_a_database_that_is_newer_than_its_restore() {
    let cluster = TestCluster::start(1, 16).await;
    let database = DatabaseId(Epoch(2).build_revision(1).0);
    let mut writer = Writer::win_election(&cluster, database, &[0]).await;
    writer.commit_records(1, 50).await;
    let fence = AcceptorRequest::Fence {
        acceptor: "acceptor-0".into(),
        term: Epoch(1).get_first_term(),
    };
    cluster.call_acceptor(0, fence).await;
    let status = cluster.get_status(0, database).await.unwrap();
    assert_eq!(status.promised_term, Term(1));
}

#[tokio::test]
async fn second_process_on_a_directory_fails_before_it_registers() {
    let cluster = TestCluster::start(1, 16).await;
    let peer = cluster.find_peer(0);
    let options = cluster.get_options(0);
    let result = tokio::task::spawn_blocking(|| tenure_acceptor::run(options))
        .await
        .unwrap();
    assert!(matches!(
        result,
        Err(Error::Journal(JournalError::Locked(_)))
    ));
    assert_eq!(cluster.find_peer(0), peer);
}

#[tokio::test]
async fn feed_withholds_a_log_that_was_last_written_before_the_subscribers_epoch() {
    let cluster = TestCluster::start(1, 16).await;
    let (epoch, after_lsn) = (Epoch(1), Lsn::ZERO);
    let later_database = DatabaseId(epoch.build_revision(1).0);
    let mut feed = cluster.open_feed(0).await;
    for database in [DATABASE, later_database] {
        let mut writer = Writer::win_election(&cluster, database, &[0]).await;
        // An append carries the commit position of the previous one.
        writer.commit_records(1, 100).await;
        writer.commit_records(1, 100).await;
        cluster
            .open_feed(0)
            .await
            .read_records(database, 0, 1)
            .await;
        feed.send(database, FeedRequest::Subscribe { after_lsn, epoch });
    }
    assert_eq!(feed.receive().await.0, later_database);
}
