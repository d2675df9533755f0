//! Generates commands that mostly fit the catalog's state. It uses neither the planner nor a library's
//! random numbers, since both may change within a version.
//!
//! The sequence of a released version must stay the same, so a new command takes the place of another
//! choice only from its own version on, as `SetSuspended` does.

use std::num::NonZeroU32;
use std::time::Duration;

use tenure_protocol::messages::acceptor_control::DiskStatus;
use tenure_protocol::messages::controller::{Registration, ScramVerifier, WriterRequest};
use tenure_protocol::messages::handoff::PhaseDurations;
use tenure_protocol::messages::page_server::{
    AcceptorRecord, BorrowedObject, CollectionReport, StoreWrite,
};
use tenure_protocol::messages::usage::*;
use tenure_protocol::*;

use crate::catalog::*;

const NODE_COUNTS: [(Role, u64); 4] = [
    (Role::Acceptor, 5),
    (Role::Compute, 6),
    (Role::PageServer, 3),
    (Role::Gateway, 2),
];
const REGISTRATION_COUNT: u64 = 50;
const DATABASE_NAME_COUNT: u64 = 6;

pub struct CommandGenerator {
    state: u64,
    version: ClusterVersion,
    needs_restore: bool,
}

impl CommandGenerator {
    pub fn new(seed: u64, version: ClusterVersion) -> Self {
        Self {
            state: seed,
            version,
            needs_restore: seed.is_multiple_of(2),
        }
    }

    pub fn generate_command(&mut self, catalog: &Catalog) -> Command {
        loop {
            let command = if catalog.get_revision().0 < REGISTRATION_COUNT {
                Some(Command::Register(self.generate_registration()))
            } else if std::mem::take(&mut self.needs_restore) || catalog.is_restoring() {
                Some(Command::Restore(
                    Epoch(1),
                    self.generate_restore_step(catalog),
                ))
            } else if self.draw_below(5) == 0 {
                self.generate_cluster_command(catalog)
            } else {
                self.choose_item(catalog.iter_entries())
                    .and_then(|database| {
                        Some(Command::Database(
                            database.id,
                            self.generate_edit(database)?,
                        ))
                    })
            };
            if let Some(command) = command {
                return command;
            }
        }
    }

    /// Returns `None` below version 5. Some placements are missing or outdated.
    pub fn generate_placement(
        &mut self,
        catalog: &Catalog,
        command: &Command,
    ) -> Option<Placement> {
        let database = match command {
            Command::Database(id, _) => catalog.get_entry(*id),
            Command::History(id, _) => catalog.get_creation(*id).map(|it| &it.database),
            Command::CreateDatabase(_)
            | Command::BeginCreation { .. }
            | Command::BeginReplacement { .. } => None,
            _ => return None,
        };
        let mut placement = self.draw_placement(catalog, database)?;
        match self.draw_below(40) {
            0 => return None,
            1 => placement.revision.0 -= self.draw_below(REGISTRATION_COUNT),
            2 => placement = self.draw_placement(catalog, None)?,
            _ => {}
        }
        Some(placement)
    }

    fn draw_placement(
        &mut self,
        catalog: &Catalog,
        database: Option<&Database>,
    ) -> Option<Placement> {
        if self.version < ClusterVersion(5) {
            return None;
        }
        let nodes = catalog.get_nodes();
        let mut draw_change = |role, count, previous: Option<&Vec<NodeId>>| {
            let ids = nodes.iter_role(role).map(|node| node.get_id().clone());
            let change = ReplicaChange {
                previous: previous.cloned().unwrap_or_default(),
                next: ids.skip(self.draw_below(2) as usize).take(count).collect(),
            };
            (!change.next.is_empty() && (previous.is_none() || self.draw_bool())).then_some(change)
        };
        let acceptors = draw_change(Role::Acceptor, 3, database.map(|it| &it.acceptors));
        let page_servers = draw_change(Role::PageServer, 2, database.map(|it| &it.page_servers));
        let compute_node = self.choose_item(nodes.iter_role(Role::Compute).filter(|it| it.is_up()));
        Some(Placement {
            revision: catalog.get_revision(),
            previous_writer: (database.and_then(Database::get_assignment))
                .map(|it| it.writer.location.id),
            shard: compute_node.map(|node| ComputeShard {
                node: node.get_id().clone(),
                shard: self.draw_below(2) as u16,
            }),
            acceptors,
            page_servers,
        })
    }

    fn draw_below(&mut self, bound: u64) -> u64 {
        self.state = self
            .state
            .wrapping_mul(6_364_136_223_846_793_005)
            .wrapping_add(1);
        (self.state >> 33) % bound
    }

    fn draw_bool(&mut self) -> bool {
        self.draw_below(2) == 0
    }

    fn choose_item<T>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let items = Vec::from_iter(items);
        let index = self.draw_below(items.len().max(1) as u64);
        items.into_iter().nth(index as usize)
    }

    /// Returns `None` half of the time.
    fn choose_optional<T>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        self.choose_item(items).filter(|_| self.draw_bool())
    }

    fn choose_policy(&mut self) -> Option<SessionStatePolicy> {
        self.choose_optional([SessionStatePolicy::Pin, SessionStatePolicy::Migrate])
    }

    fn generate_registration(&mut self) -> Registration {
        let (role, node_count) = NODE_COUNTS[self.draw_below(4) as usize];
        let index = self.draw_below(node_count);
        Registration {
            peer: Peer {
                id: format!("{role}-{index}").as_str().into(),
                address: format!("{role}-{index}:{}", self.draw_below(2)).into(),
            },
            role,
            size: (role == Role::Compute).then_some(Size::ALL[index as usize % 3]),
            shard_count: 2,
            max_writer_count: NonZeroU32::new(self.draw_below(4) as u32),
            failure_domain: Some(format!("rack-{}", index % 3)),
            sql_address: None,
            nonce: self.draw_below(1 << 30),
            replaced_incarnation: Revision(u64::MAX * self.draw_below(2)),
            store_location: None,
            previous_store_locations: Vec::new(),
            build: Build {
                name: self.draw_below(9).to_string().into(),
                versions: VersionRange::new(self.version.0, self.version.0),
            },
        }
    }

    fn generate_definition(&mut self) -> NewDatabase {
        NewDatabase {
            name: format!("database-{}", self.draw_below(DATABASE_NAME_COUNT)),
            verifier: ScramVerifier {
                salt: [self.draw_below(256) as u8; 16],
                iteration_count: 1,
                stored_key: [0; 32],
                server_key: [0; 32],
            },
            size: Size::ALL[self.draw_below(3) as usize],
            settings: DatabaseSettings {
                idle_timeout_ms: 1,
                session_state: SessionStatePolicy::Pin,
                max_sessions: 1,
                concurrency_control: ConcurrencyControl::Hybrid,
                default_isolation: Default::default(),
                idle_lease_timeout: Default::default(),
                limits: Default::default(),
            },
            inherits_session_state: self.draw_bool(),
            is_autoscaled: self.draw_bool(),
            rebalancing: Rebalancing::default(),
            standby_policy: StandbyPolicy::default(),
            retention_ms: 1,
            acceptor_count: 3,
        }
    }

    fn generate_objects(&mut self, owner: Option<DatabaseId>) -> Vec<BorrowedObject> {
        let nonce = self.draw_below(2);
        Vec::from_iter(owner.map(|owner| BorrowedObject { owner, nonce }))
    }

    fn generate_usage(&mut self, node: &NodeEntry, database: &Database) -> ShardUsage {
        let change = UsageChange {
            cpu_time: Duration::from_millis(1),
            data_size: Some(DataSize {
                term: database.newest_term,
                page_count: self.draw_below(99) as u32,
            }),
        };
        ShardUsage {
            node: node.get_id().clone(),
            shard: 0,
            report: UsageReport {
                id: UsageReportId {
                    node_incarnation: node.incarnation,
                    sequence: self.draw_below(99),
                },
                changes: [(database.id, change)].into(),
            },
        }
    }

    fn generate_restore_step(&mut self, catalog: &Catalog) -> RestoreStep {
        let acceptors = catalog
            .get_nodes()
            .iter_role(Role::Acceptor)
            .skip(self.draw_below(3) as usize);
        let acceptors = Vec::from_iter(acceptors.map(|node| node.get_id().clone()));
        let logs = [
            RestoredLog::Uploaded(Lsn(1)),
            RestoredLog::Open,
            RestoredLog::MarkedDeleted,
            RestoredLog::Deleted,
        ];
        match self.draw_below(8) as usize {
            _ if !catalog.is_restoring() => RestoreStep::Begin {
                cluster_id: 1,
                store_id: Some(1),
            },
            index @ 0..4 => RestoreStep::AddDatabases(vec![RestoredDatabase {
                id: DatabaseId(catalog.get_revision().get_index()),
                definition: self.generate_definition(),
                log: logs[index],
                holders: acceptors,
                placement: self.draw_placement(catalog, None),
                usage: Usage::default(),
                borrowed_objects: Vec::new(),
                logins: Vec::new(),
                lineage: Default::default(),
                is_suspended: self.version >= ClusterVersion(3) && self.draw_bool(),
            }]),
            6 if self.version >= ClusterVersion(4) => {
                let id = self.generate_registration().peer.id;
                let record = AcceptorRecord {
                    revision: Revision(1),
                    addresses: vec!["former:1".into()],
                    disk_ids: vec![1],
                    ..AcceptorRecord::default()
                };
                RestoreStep::SetAcceptorRecord(id, record)
            }
            4..7 => RestoreStep::AddNode {
                registration: self.generate_registration(),
                is_draining: self.draw_bool(),
            },
            _ => RestoreStep::Finish {
                fenced_acceptors: acceptors,
            },
        }
    }

    fn generate_cluster_command(&mut self, catalog: &Catalog) -> Option<Command> {
        let entry = self.choose_item(catalog.get_nodes().iter())?;
        let (node, incarnation) = (entry.get_id().clone(), entry.incarnation);
        let database = self.choose_item(catalog.iter_entries());
        let creation = self.choose_item(catalog.iter_creations());
        Some(match self.draw_below(23) {
            1 if self.version >= ClusterVersion(4) && self.draw_below(4) == 0 => {
                Command::RequireAcceptors(vec![node])
            }
            2 if self.version >= ClusterVersion(4) => {
                match catalog.get_acceptor_records().by_node.get(&node) {
                    Some(record) if self.draw_bool() => {
                        Command::FinishAcceptorRecord(node, record.revision)
                    }
                    _ => Command::SetAcceptorDisk {
                        node,
                        incarnation,
                        disk: DiskStatus {
                            id: self.draw_below(3),
                            is_new: self.draw_bool(),
                            is_damaged: false,
                        },
                    },
                }
            }
            0..2 => Command::Register(self.generate_registration()),
            2..6 => {
                let health = self
                    .choose_optional([Health::Up, Health::Down, Health::Expired])
                    .unwrap_or(Health::Up);
                Command::SetHealth(vec![HealthChange {
                    node,
                    incarnation,
                    health,
                }])
            }
            6..8 => {
                let peer = self
                    .choose_item(catalog.get_nodes().iter())?
                    .get_id()
                    .clone();
                let fault = self.choose_optional([
                    LinkFault::Recovering,
                    LinkFault::Slow,
                    LinkFault::VerySlow,
                    LinkFault::Cut,
                ]);
                Command::SetLinkFaults(vec![(
                    node,
                    LinkFaults::from_iter(fault.map(|fault| (peer, fault))),
                )])
            }
            8 if self.version >= ClusterVersion(4) && self.draw_bool() => Command::SetDiskFull {
                node,
                is_full: self.draw_below(5) == 0,
            },
            9 if self.version >= ClusterVersion(4) && self.draw_bool() => Command::SetSkippedPins {
                database: DatabaseId(self.draw_below(2)),
                borrowed_objects: self.generate_objects(database.map(|it| it.id)),
            },
            9 if catalog.is_history_held() => Command::ReleaseHistory,
            8..10 => Command::SetDraining {
                node,
                is_draining: self.draw_below(5) == 0,
                policy: self.choose_policy(),
            },
            10 if self.version >= ClusterVersion(5) && self.draw_bool() => {
                Command::RecordStoreWrite(node, StoreWrite::JoinMarker(self.draw_below(9)))
            }
            10 => Command::RemoveNode(node),
            11 => Command::BindObjectStore(StoreOwner {
                catalog: catalog.get_id()?,
                store_id: self.draw_below(2),
            }),
            12 if self.version >= ClusterVersion(5) && self.draw_bool() => {
                use tenure_protocol::IsolationLevel::{ReadCommitted, Serializable};
                Command::SetDefaultIsolation(self.choose_item([Serializable, ReadCommitted])?)
            }
            12 if self.version >= ClusterVersion(5) && self.draw_bool() => {
                Command::SetIdleLeaseTimeout(self.draw_below(3) as u32)
            }
            12 => Command::SetDefaultSessionState(self.choose_policy()?),
            13 => Command::SetBuild {
                node,
                incarnation,
                build: self.generate_registration().build,
            },
            14 => Command::RaiseVersion(ClusterVersion(
                self.version.0 - 1 + self.draw_below(3) as u16,
            )),
            15 if self.version >= ClusterVersion(7) && self.draw_bool() => {
                let placement = self.draw_placement(catalog, None)?;
                let get_writer =
                    |it: &Database| Some((it.id, it.get_assignment()?.writer.location.id));
                Command::FailOverWriters(FailoverBatch {
                    revision: placement.revision,
                    groups: vec![FailoverGroup {
                        target: placement.shard?,
                        lost_writers: catalog.iter_entries().filter_map(get_writer).collect(),
                    }],
                })
            }
            15..17 => Command::CreateDatabase(self.generate_definition().into()),
            17 if self.version >= ClusterVersion(5) => Command::BeginReplacement {
                database: database?.to_definition(3).into(),
                replaced: database?.id,
                source: database?.id,
            },
            17..19 => Command::BeginCreation {
                database: self.generate_definition().into(),
                ancestor: self.choose_optional(database).map(|ancestor| ancestor.id),
            },
            19 => Command::History(creation?.database.id, HistoryCommand::AbandonCreation),
            20 => Command::History(
                creation?.database.id,
                HistoryCommand::FinishCreation {
                    verifier: self.generate_definition().verifier,
                    lsn: Lsn(1),
                    borrowed_objects: self.generate_objects(creation?.ancestor),
                },
            ),
            21 => Command::RecordUsage(vec![self.generate_usage(entry, database?)]),
            _ => Command::History(
                database?.id,
                HistoryCommand::FinishCollection {
                    changed_at: database?.history.changed_at,
                    report: CollectionReport {
                        borrowed_objects: Vec::new(),
                        is_complete: self.draw_bool(),
                    },
                },
            ),
        })
    }

    fn generate_edit(&mut self, database: &Database) -> Option<DatabaseCommand> {
        let assignment = database.get_assignment();
        let instance =
            self.choose_item(assignment.into_iter().flat_map(Assignment::iter_instances));
        let writer = instance.map(|instance| instance.location.id);
        let stop = assignment.and_then(|assignment| Some(assignment.stop?.id));
        Some(match self.draw_below(48) {
            0 => DatabaseCommand::UpdateSettings(SettingsPatch {
                idle_timeout_ms: self.choose_optional(1..9),
                session_state: self.choose_policy(),
                resets_session_state: self.draw_bool(),
                max_sessions: self.choose_optional(1..9),
                concurrency_control: self.choose_optional([ConcurrencyControl::Lock]),
                default_isolation: None,
                limits: Default::default(),
                is_autoscaled: self.choose_optional([false, true]),
                rebalancing: (self.version >= ClusterVersion(7))
                    .then(|| self.choose_optional([false, true]).into()),
                standby_policy: (self.version >= ClusterVersion(7))
                    .then(|| self.choose_item([StandbyPolicy::On, StandbyPolicy::Off]))
                    .flatten(),
                retention_ms: self.choose_optional(1..9),
            }),
            30 if self.version >= ClusterVersion(5) => match database.logins.first() {
                Some(login) => DatabaseCommand::DeleteLogin(login.name.clone()),
                None => DatabaseCommand::CreateLogin {
                    name: "analyst".into(),
                    verifier: self.generate_definition().verifier,
                    access: tenure_protocol::LoginAccess::ReadOnly,
                },
            },
            1 if self.draw_bool() => DatabaseCommand::SetInitialPageCount(1),
            1 => DatabaseCommand::SetVerifier(self.generate_definition().verifier),
            2 if self.draw_bool() => DatabaseCommand::MarkDeleted(writer),
            2 => DatabaseCommand::Delete,
            3 if self.version >= ClusterVersion(3) => {
                DatabaseCommand::SetSuspended(self.draw_below(4) == 0)
            }
            3..7 => DatabaseCommand::Wake,
            7 if self.version >= ClusterVersion(7) && self.draw_bool() => {
                let node = instance?.location.node.id.clone();
                DatabaseCommand::SetStandby(writer?, Some(ComputeShard { node, shard: 0 }))
            }
            7 => DatabaseCommand::MarkLost(writer?),
            8..11 => DatabaseCommand::FailOver(writer?),
            11 => DatabaseCommand::BeginStop(writer?),
            12 if self.version >= ClusterVersion(4) && self.draw_bool() => {
                DatabaseCommand::DeferSeal { stop: stop? }
            }
            12 => DatabaseCommand::AbandonStop { stop: stop? },
            13..16 => DatabaseCommand::Seal {
                stop: stop?,
                newest_term: self.choose_term(database),
                lsn: database.get_last_sealed_lsn().next(),
            },
            16 => DatabaseCommand::WakeUnsealed { stop: stop? },
            17..19 => DatabaseCommand::RequestHandoff(HandoffRequest {
                requester: self.choose_item([
                    HandoffRequester::Operator,
                    HandoffRequester::Drain,
                    HandoffRequester::Autoscaler,
                    HandoffRequester::LinkFault,
                ])?,
                size: self.choose_optional(Size::ALL),
                node: self
                    .choose_optional(["compute-0", "compute-1"])
                    .map(NodeId::from),
                policy: self.choose_policy(),
                shard: (self.version >= ClusterVersion(7))
                    .then(|| self.choose_optional(0..2))
                    .flatten(),
                reason: None,
            }),
            19..21 => DatabaseCommand::AdvanceHandoff,
            21 => DatabaseCommand::CancelHandoff(database.handoffs.last()?.id),
            22 => DatabaseCommand::DropCandidate {
                candidate: writer?,
                is_confirmed: self.draw_bool(),
                reason: String::new(),
            },
            23 if self.version >= ClusterVersion(5) => DatabaseCommand::SpreadStorage,
            23..25 => DatabaseCommand::RepairStorage,
            25 if self.version >= ClusterVersion(5) && self.draw_bool() => {
                DatabaseCommand::LocalizePageServers
            }
            25 => DatabaseCommand::RepairUploader,
            26 => DatabaseCommand::SwapSealedAcceptors(database.get_seal()?),
            27..30 => DatabaseCommand::FinishCleanups(database.cleanups.to_vec()),
            _ => DatabaseCommand::Writer(writer?, self.generate_writer_request(database)?),
        })
    }

    fn choose_term(&mut self, database: &Database) -> Term {
        Term(database.newest_term.0 - u64::from(self.draw_below(4) == 0))
    }

    fn generate_writer_request(&mut self, database: &Database) -> Option<WriterRequest> {
        let candidate = database.get_assignment()?.candidate.as_ref();
        let candidate = candidate.map(|candidate| candidate.instance.location.id);
        let (term, reason) = (self.choose_term(database), String::new());
        let phases = self.choose_optional([PhaseDurations {
            thaw_count: 1,
            ..PhaseDurations::default()
        }]);
        Some(match self.draw_below(18) {
            0..2 => WriterRequest::RenewTerm {
                held_term: term,
                is_final_lsn_outstanding: self.draw_bool(),
            },
            2..7 => WriterRequest::IssueHandoffTerm {
                held_term: term,
                candidate: candidate?,
            },
            7..9 => WriterRequest::ReportMembersCaughtUp { term },
            9 => WriterRequest::ReportIdle,
            10 => WriterRequest::ReportHandoffFailed {
                candidate: candidate?,
                reason,
                phases,
            },
            11 => WriterRequest::ReportLost { reason },
            _ => WriterRequest::ReportServing { term, phases },
        })
    }
}
