//! An acceptor forgets removed logs, and no writer of one gains from that.

mod support;

use support::{TestCluster, Writer, wait_until};
use tenure_consensus::log::ProposerEvent;
use tenure_protocol::messages::acceptor_control::AcceptorRequest;
use tenure_protocol::messages::log_feed::FeedRequest;
use tenure_protocol::{DatabaseId, Lsn, Term};

const LIVE_DATABASE: DatabaseId = DatabaseId(1000);

async fn delete_database(cluster: &TestCluster, database: DatabaseId) {
    cluster.controller.delete_log(database);
    let term = Term(1);
    let request = AcceptorRequest::Remove { database, term };
    cluster.call_acceptor(0, request).await;
}

async fn wait_until_forgotten(cluster: &TestCluster, database: DatabaseId) {
    let is_unknown = async || cluster.get_status(0, database).await.is_none();
    wait_until("the log is forgotten", is_unknown).await;
}

#[tokio::test]
async fn deleted_logs_leave_the_memory_and_the_journal() {
    let mut cluster = TestCluster::start(1, 16).await;
    let databases = Vec::from_iter((1..=50).map(DatabaseId));
    for &database in &databases {
        let mut writer = Writer::win_election(&cluster, database, &[0]).await;
        writer.commit_records(1, 50).await;
        delete_database(&cluster, database).await;
    }
    for &database in &databases {
        wait_until_forgotten(&cluster, database).await;
    }

    // Compaction releases every segment that has one of their entries.
    let old_segments = support::list_segments(&cluster.get_data_path(0));
    let mut writer = Writer::win_election(&cluster, LIVE_DATABASE, &[0]).await;
    let feed = cluster.open_feed(0).await;
    wait_until("the old segments are released", async || {
        writer.commit_records(4, 4000).await;
        feed.send(
            LIVE_DATABASE,
            FeedRequest::Trim(writer.proposer.get_commit_lsn()),
        );
        !old_segments.iter().any(|path| path.exists())
    })
    .await;
    assert!(cluster.crash_acceptor(0).await.is_none());
    cluster.start_acceptor(0).await;
    assert!(cluster.get_status(0, LIVE_DATABASE).await.is_some());
    for database in databases {
        assert_eq!(cluster.get_status(0, database).await, None);
    }
}

#[tokio::test]
async fn forgetting_fences_the_writers_of_deleted_logs_and_no_others() {
    let cluster = TestCluster::start(1, 16).await;
    let [elected_database, granted_database] = [1, 2].map(DatabaseId);
    let mut elected = Writer::win_election(&cluster, elected_database, &[0]).await;
    // These two have their terms, but their vote requests arrive late.
    let mut granted = Writer::start_election(&cluster, granted_database, &[]).await;
    let mut live = Writer::start_election(&cluster, LIVE_DATABASE, &[]).await;
    for database in [elected_database, granted_database] {
        delete_database(&cluster, database).await;
    }
    for database in [elected_database, granted_database] {
        wait_until_forgotten(&cluster, database).await;
    }

    granted.connect_to_acceptor(&cluster, 0).await;
    granted.run_until(|writer| !writer.events.is_empty()).await;
    assert_eq!(granted.events, [ProposerEvent::Refused { term: Term(1) }]);

    for lsn in (1..=3).map(Lsn) {
        elected.proposer.append_record("late".into());
        let is_stored = async || {
            let status = cluster.get_status(0, elected_database).await;
            status.is_some_and(|status| status.flush_lsn == lsn)
        };
        tokio::select! {
            () = wait_until("the acceptor has the record", is_stored) => {}
            () = elected.run_until(|_| false) => {}
        }
    }
    let status = cluster.get_status(0, elected_database).await.unwrap();
    assert!(status.is_recovering);
    assert_eq!(elected.proposer.get_commit_lsn(), Lsn::ZERO);

    live.connect_to_acceptor(&cluster, 0).await;
    live.run_until(|writer| !writer.events.is_empty()).await;
    assert!(live.proposer.is_elected());
    live.commit_records(1, 50).await;
}
