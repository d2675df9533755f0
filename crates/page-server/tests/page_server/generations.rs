//! A stale page server neither trims, deletes nor hides anything.

use std::time::Duration;

use object_store::ObjectStoreExt;
use tenure_protocol::Lsn;
use tenure_protocol::messages::page_server::PageServerError::StaleGeneration;
use tenure_protocol::messages::page_server::PageServerRequest;

use crate::support::reference::Reference;
use crate::support::store::WriteFault;
use crate::support::{
    Cluster, DATABASE, OBSERVATION_PERIOD, OWNER, create_config, create_diskless_config, wait_until,
};

#[tokio::test]
async fn a_stale_page_server_neither_trims_nor_deletes() {
    let cluster = Cluster::start().await;
    let stale = cluster.start_server(create_config()).await;
    let generation = cluster.controller.issue_generation();
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(50));
    stale.flush_database(generation, Lsn(50)).await.unwrap();
    cluster.wait_for_trim(Lsn(50)).await;
    let objects = cluster.list_objects("").await;

    cluster.controller.issue_generation();
    cluster.commit_records(DATABASE, &reference.generate_records(50));
    assert!(
        stale
            .collect_garbage(generation, Duration::ZERO)
            .await
            .is_err()
    );
    assert_eq!(
        stale.flush_database(generation, Lsn(100)).await,
        Err(StaleGeneration(generation))
    );
    assert_eq!(
        stale.attach_database(generation).await,
        Err(StaleGeneration(generation))
    );
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert_eq!(cluster.get_max_trim_lsn(), Lsn(50));
    let remaining = cluster.list_objects("").await;
    assert!(objects.iter().all(|path| remaining.contains(path)));
    // It still serves reads.
    stale.check_state(&reference, Lsn(100)).await.unwrap();
}

#[tokio::test]
async fn a_new_generation_includes_what_its_predecessor_trimmed() {
    let cluster = Cluster::start().await;
    let (old, mut new) = (
        cluster.start_server(create_config()).await,
        cluster.start_server(create_config()).await,
    );
    // Without acceptors, nothing but the attachment makes the successor replace its empty index.
    new.source.acceptors.clear();
    new.get_startup_image(Lsn::ZERO).await.unwrap();
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(50));
    old.flush_database(cluster.controller.issue_generation(), Lsn(50))
        .await
        .unwrap();
    cluster.wait_for_trim(Lsn(50)).await;
    new.flush_database(cluster.controller.issue_generation(), Lsn::ZERO)
        .await
        .unwrap();
    drop((old, new));
    cluster
        .start_server(create_config())
        .await
        .check_history(&reference, 7)
        .await;
}

#[tokio::test]
async fn a_delayed_stale_index_hides_nothing() {
    let cluster = Cluster::start().await;
    let (stale, new) = (
        cluster.start_server(create_config()).await,
        cluster.start_server(create_config()).await,
    );
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(50));
    stale.store.set_write_fault(WriteFault::Suspend("indexes"));
    let generation = cluster.controller.issue_generation();
    let replace_generation = async {
        stale.store.wait_for_fault().await;
        cluster.commit_records(DATABASE, &reference.generate_records(50));
        new.flush_database(cluster.controller.issue_generation(), Lsn(100))
            .await
            .unwrap();
        cluster.wait_for_trim(Lsn(100)).await;
        stale.store.set_write_fault(WriteFault::None);
    };
    let (result, ()) = tokio::join!(
        stale.flush_database(generation, Lsn(50)),
        replace_generation
    );
    assert_eq!(result, Err(StaleGeneration(generation)));
    stale.check_history(&reference, 7).await;
    cluster
        .start_server(create_config())
        .await
        .check_history(&reference, 7)
        .await;
}

/// Generation 1 uploads through LSN 100 after generation 2 has loaded. Generation 3 finds that
/// index and has nothing to upload, but generation 2's shorter index lands after the trim.
#[tokio::test]
async fn a_flush_does_not_rely_on_the_index_of_another_generation() {
    let cluster = Cluster::start().await;
    let [first, second, third] = [
        cluster.start_server(create_config()).await,
        cluster.start_server(create_config()).await,
        cluster.start_server(create_config()).await,
    ];
    let [first_generation, second_generation, third_generation] =
        [(); 3].map(|()| cluster.controller.issue_generation());
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(50));
    second.store.set_write_fault(WriteFault::Suspend("indexes"));
    let run_other_generations = async {
        second.store.wait_for_fault().await;
        cluster.commit_records(DATABASE, &reference.generate_records(50));
        assert!(
            first
                .flush_database(first_generation, Lsn(100))
                .await
                .is_err()
        );
        third
            .flush_database(third_generation, Lsn(100))
            .await
            .unwrap();
        cluster.wait_for_trim(Lsn(100)).await;
        second.store.set_write_fault(WriteFault::None);
    };
    assert!(
        tokio::join!(
            second.flush_database(second_generation, Lsn(50)),
            run_other_generations
        )
        .0
        .is_err()
    );
    cluster
        .start_server(create_config())
        .await
        .check_history(&reference, 7)
        .await;
}

#[tokio::test]
async fn a_follower_moves_back_from_a_stale_index_to_a_shorter_valid_one() {
    let cluster = Cluster::start().await;
    let (stale, new) = (
        cluster.start_server(create_diskless_config()).await,
        cluster.start_server(create_config()).await,
    );
    let [stale_generation, new_generation] =
        [(); 2].map(|()| cluster.controller.issue_generation());
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(50));
    new.store.set_write_fault(WriteFault::Suspend("indexes"));
    let upload_stale_index = async {
        new.store.wait_for_fault().await;
        cluster.commit_records(DATABASE, &reference.generate_records(50));
        assert!(
            stale
                .flush_database(stale_generation, Lsn(100))
                .await
                .is_err()
        );
        new.store.set_write_fault(WriteFault::None);
    };
    tokio::join!(
        new.flush_database(new_generation, Lsn(50)),
        upload_stale_index
    )
    .0
    .unwrap();
    wait_until("the stale layer is deleted", async || {
        cluster.list_objects("7/layers").await.len() == 1
    })
    .await;
    stale.check_history(&reference, 7).await;
    assert!(stale.get_progress().await.uploaded_lsn <= Lsn(50));
}

/// A process that was presumed dead resumes while its replacement holds the same generation.
#[tokio::test]
async fn two_processes_with_one_generation_lose_nothing() {
    resume_paused_process(0).await;
    // After an index with a layer of its own, the paused process checks without a listing.
    resume_paused_process(10).await;
}

async fn resume_paused_process(own_record_count: usize) {
    let cluster = Cluster::start().await;
    let (paused, mut replacement) = (
        cluster.start_server(create_config()).await,
        cluster.start_server(create_config()).await,
    );
    let generation = cluster.controller.issue_generation();
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(50 - own_record_count));
    replacement
        .flush_database(generation, reference.get_end_lsn())
        .await
        .unwrap();
    cluster.commit_records(DATABASE, &reference.generate_records(own_record_count));
    paused.flush_database(generation, Lsn(50)).await.unwrap();
    cluster.wait_for_trim(Lsn(50)).await;
    // Only `paused` ingests the next records, so only its next index covers them.
    replacement.source.acceptors.clear();
    replacement.get_progress().await;
    cluster.commit_records(DATABASE, &reference.generate_records(50));
    paused.store.set_write_fault(WriteFault::Suspend("indexes"));
    let pass_paused_version = async {
        paused.store.wait_for_fault().await;
        for _ in 0..2 {
            replacement = cluster.start_server(create_config()).await;
            replacement.source.acceptors.clear();
            replacement
                .flush_database(generation, Lsn(50))
                .await
                .unwrap();
        }
        wait_until("one index is left", async || {
            cluster.list_objects("7/indexes").await.len() == 1
        })
        .await;
        paused.store.set_write_fault(WriteFault::None);
    };
    tokio::join!(
        paused.flush_database(generation, Lsn(100)),
        pass_paused_version
    )
    .0
    .unwrap();
    cluster.wait_for_trim(Lsn(100)).await;
    let mut reader = cluster.start_server(create_config()).await;
    reader.source.acceptors.clear();
    reader.check_history(&reference, 7).await;
}

/// The read needs the successor's index while the stale page server's own upload does not return.
#[tokio::test]
async fn a_suspended_upload_does_not_delay_an_index_reload() {
    let cluster = Cluster::start().await;
    let (mut stale, new) = (
        cluster.start_server(create_config()).await,
        cluster.start_server(create_config()).await,
    );
    let [stale_generation, new_generation] =
        [(); 2].map(|()| cluster.controller.issue_generation());
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(50));
    stale.store.set_write_fault(WriteFault::Suspend("indexes"));
    tokio::select! {
        result = stale.flush_database(stale_generation, Lsn(50)) => panic!("the flush returned {result:?}"),
        () = stale.store.wait_for_fault() => {}
    }
    // Without acceptors, the stale page server misses the records that are trimmed next.
    stale.source.acceptors.clear();
    stale.get_progress().await;
    wait_until("the page server unsubscribes", async || {
        cluster.count_subscriptions() == 0
    })
    .await;
    cluster.commit_records(DATABASE, &reference.generate_records(50));
    new.flush_database(new_generation, Lsn(100)).await.unwrap();
    cluster.wait_for_trim(Lsn(100)).await;
    stale.source = cluster.get_source(DATABASE);
    stale.check_history(&reference, 7).await;
}

/// The controller still validates the generation, as one that a restore has replaced may.
#[tokio::test]
async fn nothing_is_trimmed_or_deleted_once_the_store_has_another_owner() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let generation = cluster.controller.issue_generation();
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(50));
    server.flush_database(generation, Lsn(50)).await.unwrap();
    cluster.wait_for_trim(Lsn(50)).await;
    let objects = cluster.list_objects("").await;

    let mut owner = OWNER;
    owner.catalog.epoch = owner.catalog.epoch.next();
    cluster.set_owner(owner).await;
    cluster.commit_records(DATABASE, &reference.generate_records(50));
    let observe_upload = async {
        server.wait_for_upload(Lsn(100)).await;
        tokio::time::sleep(OBSERVATION_PERIOD).await;
    };
    tokio::select! {
        result = server.flush_database(generation, Lsn(100)) => panic!("flushed: {result:?}"),
        () = observe_upload => {}
    }
    let deletion = server.call(PageServerRequest::Delete {
        database: DATABASE,
        name: "deleted".into(),
        pinned_nonces: Vec::new(),
    });
    deletion.await.unwrap_err();
    assert_eq!(cluster.get_max_trim_lsn(), Lsn(50));
    let remaining = cluster.list_objects("").await;
    assert!(objects.iter().all(|object| remaining.contains(object)));
    let tombstone = format!("deleted/{DATABASE}").into();
    cluster.store.head(&tombstone).await.unwrap_err();
}

#[tokio::test]
async fn a_generation_without_records_trims_the_upload_of_its_stale_predecessor() {
    let cluster = Cluster::start().await;
    let stale = cluster.start_server(create_config()).await;
    let stale_generation = cluster.controller.issue_generation();
    let generation = cluster.controller.issue_generation();
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(5));
    let result = stale.flush_database(stale_generation, Lsn(5)).await;
    assert_eq!(result, Err(StaleGeneration(stale_generation)));
    assert_eq!(cluster.get_max_trim_lsn(), Lsn::ZERO);

    let mut config = create_config();
    config.upload_interval = Duration::from_millis(100);
    let successor = cluster.start_server(config).await;
    successor.attach_database(generation).await.unwrap();
    cluster.wait_for_trim(Lsn(5)).await;
    successor.check_state(&reference, Lsn(5)).await.unwrap();
}
