//! An acceptor joins only the catalog that it has checked.

mod support;

use support::TestCluster;

#[tokio::test]
async fn registration_that_another_catalog_answers_is_repeated() {
    let mut cluster = TestCluster::start(1, 16).await;
    assert!(cluster.crash_acceptor(0).await.is_none());
    cluster.controller.answer_next_registration_as(7);
    cluster.start_acceptor(0).await;
    assert_eq!(cluster.controller.count_registrations(), 3);
}
