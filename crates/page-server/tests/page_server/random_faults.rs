//! Every page at sampled LSNs equals the reference, through any sequence of uploads, merges,
//! garbage collections, generation changes, storage faults and restarts.

use std::time::Duration;

use proptest::prelude::*;
use proptest::sample::Index;
use tenure_page_server::Config;
use tenure_protocol::messages::page_server::PageServerError;
use tenure_protocol::{Lsn, Revision};

use crate::support::acceptor::Health;
use crate::support::reference::Reference;
use crate::support::server::TestServer;
use crate::support::store::WriteFault;
use crate::support::{Cluster, DATABASE, create_config};

const SERVER_COUNT: usize = 2;
const RETENTION: Duration = Duration::from_hours(1);

#[derive(Clone, Debug)]
enum Operation {
    Commit {
        record_count: usize,
        should_flush: bool,
    },
    /// Records are dated before the retention period until the first of these.
    StartRetaining,
    Check {
        server_index: usize,
        lsn: Index,
    },
    ChangeGeneration {
        server_index: usize,
    },
    /// A page server acts on a generation that it held earlier.
    FlushStale {
        server_index: usize,
    },
    Restart {
        server_index: usize,
    },
    Detach {
        server_index: usize,
    },
    CorruptDisk {
        server_index: usize,
    },
    SetWriteFault {
        server_index: usize,
        fault: WriteFault,
    },
    /// Every other acceptor is up.
    SetAcceptorHealth {
        acceptor_index: usize,
        health: Health,
    },
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let faults = ["layers", "indexes"].into_iter().flat_map(|path| {
        [
            WriteFault::Suspend(path),
            WriteFault::Fail(path),
            WriteFault::LoseResponse(path),
        ]
    });
    let fault = prop_oneof![
        Just(WriteFault::None),
        prop::sample::select(faults.collect::<Vec<_>>())
    ];
    let health = prop::sample::select(&[Health::Up, Health::Stalled, Health::Down][..]);
    let server = || 0..SERVER_COUNT;
    prop_oneof![
        40 => (1..150usize, prop::bool::weighted(0.8)).prop_map(|(record_count, should_flush)| Operation::Commit { record_count, should_flush }),
        2 => Just(Operation::StartRetaining),
        30 => (server(), any::<Index>()).prop_map(|(server_index, lsn)| Operation::Check { server_index, lsn }),
        5 => server().prop_map(|server_index| Operation::ChangeGeneration { server_index }),
        4 => server().prop_map(|server_index| Operation::FlushStale { server_index }),
        4 => server().prop_map(|server_index| Operation::Restart { server_index }),
        3 => server().prop_map(|server_index| Operation::Detach { server_index }),
        4 => server().prop_map(|server_index| Operation::CorruptDisk { server_index }),
        6 => (server(), fault).prop_map(|(server_index, fault)| Operation::SetWriteFault { server_index, fault }),
        2 => (0..3usize, health).prop_map(|(acceptor_index, health)| Operation::SetAcceptorHealth { acceptor_index, health }),
    ]
}

struct Scenario {
    cluster: Cluster,
    config: Config,
    servers: Vec<TestServer>,
    /// The last generation that each page server was given.
    generations: [Revision; SERVER_COUNT],
    attached_index: usize,
    reference: Reference,
    /// No LSN from this one on may be collected.
    last_expired_lsn: Lsn,
}

impl Scenario {
    async fn start(seed: u64, config: Config) -> Self {
        let mut cluster = Cluster::start().await;
        cluster.object_age = RETENTION * 2;
        let servers = futures::future::join_all(
            (0..SERVER_COUNT).map(|_| cluster.start_server(config.clone())),
        )
        .await;
        let generations = [(); SERVER_COUNT].map(|()| cluster.controller.issue_generation());
        let mut reference = Reference::new(seed);
        reference.record_age = RETENTION * 2;
        Self {
            cluster,
            config,
            servers,
            generations,
            attached_index: SERVER_COUNT - 1,
            reference,
            last_expired_lsn: Lsn::ZERO,
        }
    }

    async fn apply_operation(&mut self, operation: Operation) {
        match operation {
            Operation::Commit {
                record_count,
                should_flush,
            } => {
                self.cluster
                    .commit_records(DATABASE, &self.reference.generate_records(record_count));
                if !self.reference.record_age.is_zero() {
                    self.last_expired_lsn = self.reference.get_end_lsn();
                }
                if should_flush {
                    self.flush_server(self.attached_index).await;
                }
            }
            Operation::StartRetaining => self.reference.record_age = Duration::ZERO,
            Operation::Check { server_index, lsn } => {
                let lsn = Lsn(lsn.index(self.reference.get_end_lsn().0 as usize + 1) as u64);
                self.check_state(&self.servers[server_index], lsn).await;
                self.check_state(&self.servers[server_index], self.reference.get_end_lsn())
                    .await;
            }
            Operation::ChangeGeneration { server_index } => {
                self.attached_index = server_index;
                self.generations[server_index] = self.cluster.controller.issue_generation();
                self.servers[server_index]
                    .attach_database(self.generations[server_index])
                    .await
                    .unwrap();
            }
            Operation::FlushStale { server_index } => self.flush_server(server_index).await,
            Operation::Restart { server_index } => {
                self.servers[server_index] = self.cluster.start_server(self.config.clone()).await;
            }
            Operation::Detach { server_index } => {
                self.servers[server_index]
                    .detach_database(self.generations[server_index])
                    .await
            }
            Operation::CorruptDisk { server_index } => {
                _ = self.servers[server_index].corrupt_disk()
            }
            Operation::SetWriteFault {
                server_index,
                fault,
            } => self.servers[server_index].store.set_write_fault(fault),
            Operation::SetAcceptorHealth {
                acceptor_index,
                health,
            } => {
                for (index, acceptor) in self.cluster.acceptors.iter().enumerate() {
                    acceptor.set_health(if index == acceptor_index {
                        health
                    } else {
                        Health::Up
                    });
                }
            }
        }
    }

    /// The current generation must succeed unless its writes fail. Other flushes are left running.
    async fn flush_server(&self, server_index: usize) {
        let server = &self.servers[server_index];
        let flush =
            server.flush_database(self.generations[server_index], self.reference.get_end_lsn());
        if server_index == self.attached_index && server.store.get_write_fault() == WriteFault::None
        {
            flush.await.unwrap();
            let collection = server.collect_garbage(self.generations[server_index], RETENTION);
            collection.await.unwrap();
        } else {
            let _ = tokio::time::timeout(Duration::from_millis(5), flush).await;
        }
    }

    async fn check_state(&self, server: &TestServer, lsn: Lsn) {
        match server.check_state(&self.reference, lsn).await {
            Ok(()) => {}
            Err(PageServerError::NotRetained { .. }) if lsn < self.last_expired_lsn => {}
            Err(error) => panic!("cannot read LSN {lsn}: {error}"),
        }
    }

    /// Kills every page server, and reads the whole history from a new one.
    async fn check_durability(mut self) {
        self.servers.clear();
        let server = self.cluster.start_server(self.config.clone()).await;
        for lsn in (0..=self.reference.get_end_lsn().0)
            .rev()
            .step_by(37)
            .map(Lsn)
            .chain([self.last_expired_lsn])
        {
            self.check_state(&server, lsn).await;
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: std::env::var("PROPTEST_CASES").map_or(32, |count| count.parse().unwrap()),
        max_shrink_iters: 0,
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn every_page_equals_the_reference(
        seed: u64,
        staged_percent in prop::sample::select(&[0, 0, 5, 60][..]),
        operations in prop::collection::vec(generate_operation(), 50..200),
        upload_size in prop::sample::select(&[10_000, 8 << 20][..]),
        block_cache_size in prop::sample::select(&[0, 8 << 20][..]),
        max_inline_history_count in 0..8usize,
    ) {
        let config = Config {
            upload_size,
            block_cache_size,
            max_inline_history_count,
            disk_cache_size: 512 << 10,
            stall_timeout: Duration::from_millis(20),
            ..create_config()
        };
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let mut scenario = Scenario::start(seed, config).await;
            scenario.reference.staged_percent = staged_percent;
            for operation in operations {
                scenario.apply_operation(operation).await;
            }
            scenario.check_durability().await;
        });
    }
}
