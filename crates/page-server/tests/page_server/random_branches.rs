//! Every page of a tree of branches equals its reference, whichever of them are written, merged,
//! collected or deleted, and deleting them all leaves no object. The test plays the catalog.

use std::time::Duration;

use proptest::prelude::*;
use proptest::sample::Index;
use tenure_page_server::Config;
use tenure_protocol::messages::page_server::{
    BorrowedObject, PageServerError, PageServerRequest, PageServerResponse, Pins,
};
use tenure_protocol::{DatabaseId, Lsn, Revision};

use crate::support::reference::Reference;
use crate::support::server::TestServer;
use crate::support::{Cluster, DATABASE, create_config};

const RETENTION: Duration = Duration::from_hours(1);

#[derive(Clone, Debug)]
enum Operation {
    /// Each count is one layer.
    Upload(Vec<usize>),
    /// Records are dated before the retention period until the first of these.
    StartRetaining,
    Collect,
    /// `pending_uploads` and a collection come between the branch's index and its pins.
    Branch {
        lsn: Index,
        pending_uploads: Vec<usize>,
    },
    Delete,
    Check(Index),
    /// Replaces the page server, under a new generation.
    Restart,
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let uploads = |count| prop::collection::vec(1..40usize, count);
    prop_oneof![
        12 => uploads(1..5).prop_map(Operation::Upload),
        1 => Just(Operation::StartRetaining),
        8 => Just(Operation::Collect),
        5 => (any::<Index>(), uploads(0..6)).prop_map(|(lsn, pending_uploads)| Operation::Branch { lsn, pending_uploads }),
        2 => Just(Operation::Delete),
        6 => any::<Index>().prop_map(Operation::Check),
        1 => Just(Operation::Restart),
    ]
}

struct Branch {
    id: DatabaseId,
    reference: Reference,
    /// Every LSN from this one on must be readable.
    retained_lsn: Lsn,
    borrowed_objects: Vec<BorrowedObject>,
}

struct Scenario {
    cluster: Cluster,
    config: Config,
    server: TestServer,
    generation: Revision,
    branches: Vec<Branch>,
    deleted_ids: Vec<DatabaseId>,
    last_id: DatabaseId,
}

impl Scenario {
    async fn start(seed: u64, config: Config) -> Self {
        let mut cluster = Cluster::start().await;
        cluster.object_age = RETENTION * 2;
        let mut reference = Reference::new(seed);
        reference.record_age = RETENTION * 2;
        Self {
            server: cluster.start_server(config.clone()).await,
            generation: cluster.controller.issue_generation(),
            cluster,
            config,
            branches: vec![Branch {
                id: DATABASE,
                reference,
                retained_lsn: Lsn::ZERO,
                borrowed_objects: Vec::new(),
            }],
            deleted_ids: Vec::new(),
            last_id: DATABASE,
        }
    }

    async fn apply_operation(&mut self, index: usize, operation: Operation) {
        self.server.source = self.cluster.get_source(self.branches[index].id);
        match operation {
            Operation::Upload(record_counts) => self.upload_layers(index, &record_counts).await,
            Operation::StartRetaining => self.branches[index].reference.record_age = Duration::ZERO,
            Operation::Collect => {
                let report = self.server.collect_garbage(self.generation, RETENTION);
                self.branches[index].borrowed_objects = report.await.unwrap().borrowed_objects;
                self.publish_pins().await;
            }
            Operation::Branch {
                lsn,
                pending_uploads,
            } => self.create_branch(index, lsn, &pending_uploads).await,
            Operation::Delete if self.branches.len() > 1 => self.delete_branch(index).await,
            Operation::Delete => {}
            Operation::Check(lsn) => {
                let end_lsn = self.branches[index].reference.get_end_lsn();
                let lsn = Lsn(lsn.index(end_lsn.0 as usize + 1) as u64);
                self.check_state(index, lsn).await;
                self.check_state(index, end_lsn).await;
            }
            Operation::Restart => self.restart_server().await,
        }
    }

    async fn restart_server(&mut self) {
        self.server = self.cluster.start_server(self.config.clone()).await;
        self.generation = self.cluster.controller.issue_generation();
    }

    async fn upload_layers(&mut self, index: usize, record_counts: &[usize]) {
        let branch = &mut self.branches[index];
        for &record_count in record_counts {
            let records = branch.reference.generate_records(record_count);
            self.cluster.commit_records(branch.id, &records);
            let end_lsn = branch.reference.get_end_lsn();
            self.server
                .flush_database(self.generation, end_lsn)
                .await
                .unwrap();
            if !branch.reference.record_age.is_zero() {
                branch.retained_lsn = end_lsn;
            }
        }
    }

    async fn create_branch(&mut self, index: usize, lsn: Index, pending_uploads: &[usize]) {
        let ancestor = self.branches[index].id;
        let end_lsn = self.branches[index].reference.get_end_lsn();
        // Positions near the end are the likeliest to be retained.
        let lsn = Lsn(end_lsn.0.saturating_sub(lsn.index(60) as u64));
        self.last_id = self.last_id.next();
        let pins = Pins {
            is_branch_pending: true,
            ..self.get_pins(ancestor)
        };
        self.cluster.controller.set_pins(ancestor, pins);
        let request = PageServerRequest::CreateBranch {
            database: self.last_id,
            ancestor,
            lsn,
        };
        match self.server.call(request).await {
            Ok(PageServerResponse::Branched(borrowed_objects)) => {
                self.upload_layers(index, pending_uploads).await;
                let collection = self.server.collect_garbage(self.generation, RETENTION);
                assert!(!collection.await.unwrap().is_complete);
                for acceptor in &self.cluster.acceptors {
                    acceptor.adopt_seal(self.last_id, lsn);
                }
                let reference = self.branches[index].reference.create_branch(lsn);
                self.branches.push(Branch {
                    id: self.last_id,
                    reference,
                    retained_lsn: lsn,
                    borrowed_objects,
                });
            }
            Err(PageServerError::NotRetained { .. }) if lsn < self.branches[index].retained_lsn => {
            }
            response => panic!("cannot branch at LSN {lsn}: {response:?}"),
        }
        self.publish_pins().await;
    }

    async fn delete_branch(&mut self, index: usize) {
        self.deleted_ids.push(self.branches.remove(index).id);
        self.publish_pins().await;
    }

    fn get_pins(&self, owner: DatabaseId) -> Pins {
        let branches = self.branches.iter();
        let objects = branches.flat_map(|branch| &branch.borrowed_objects);
        let owned = objects.filter(|object| object.owner == owner);
        let mut nonces: Vec<_> = owned.map(|object| object.nonce).collect();
        nonces.sort_unstable();
        Pins {
            is_branch_pending: false,
            nonces,
        }
    }

    async fn publish_pins(&self) {
        for branch in &self.branches {
            let pins = self.get_pins(branch.id);
            self.cluster.controller.set_pins(branch.id, pins);
        }
        for &database in &self.deleted_ids {
            let request = PageServerRequest::Delete {
                name: "deleted".into(),
                database,
                pinned_nonces: self.get_pins(database).nonces,
            };
            self.server.call(request).await.unwrap();
        }
    }

    async fn check_state(&mut self, index: usize, lsn: Lsn) {
        let branch = &self.branches[index];
        self.server.source = self.cluster.get_source(branch.id);
        match self.server.check_state(&branch.reference, lsn).await {
            Ok(()) => {}
            Err(PageServerError::NotRetained { .. }) if lsn < branch.retained_lsn => {}
            Err(error) => panic!("cannot read LSN {lsn} of database {}: {error}", branch.id),
        }
    }

    /// Deletes the oldest database first, so each is read after its ancestors are gone.
    async fn check_and_delete_all(mut self) {
        while let Some(branch) = self.branches.first() {
            let lsns = branch.retained_lsn.0..=branch.reference.get_end_lsn().0;
            for lsn in lsns.clone().rev().step_by(29).chain([*lsns.start()]) {
                self.check_state(0, Lsn(lsn)).await;
            }
            self.delete_branch(0).await;
        }
        assert_eq!(self.cluster.list_objects("").await, []);
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: std::env::var("PROPTEST_CASES").map_or(16, |count| count.parse().unwrap()),
        max_shrink_iters: 0,
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn every_page_of_every_branch_equals_its_reference(
        seed: u64,
        staged_percent in prop::sample::select(&[0, 0, 5, 60][..]),
        operations in prop::collection::vec((any::<Index>(), generate_operation()), 40..100),
        max_inline_history_count in 0..8usize,
    ) {
        // Without caches, a read of a deleted object fails.
        let config = Config {
            max_inline_history_count,
            block_cache_size: 0,
            disk_cache_size: 0,
            ..create_config()
        };
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let mut scenario = Scenario::start(seed, config).await;
            scenario.branches[0].reference.staged_percent = staged_percent;
            for (branch, operation) in operations {
                let index = branch.index(scenario.branches.len());
                scenario.apply_operation(index, operation).await;
            }
            scenario.check_and_delete_all().await;
        });
    }
}
