//! A stand-in for `tenure_engine`: lists by key, with a FIFO write lock, snapshots and temp objects.
//! A deferred transaction takes the lock only at its commit, and validates its reads there.
//! It keeps the real engine's contract with the writer, and none of its storage.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tenure_checker::{Key, Value};
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::staging::{RecordKind, StagedRuns};
use tenure_protocol::statement::{
    PragmaSet, SessionState, SnapshotId, StateId, Step, TransactionMode,
};
use tenure_protocol::{Lsn, SessionId, SqlError, SqlState, WriterId};

use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::runtime::check;
use crate::runtime::random::draw_bool;
use crate::statement::{
    Row, Statement, create_conflict_error, decode_value, encode_value, is_append,
    remove_record_requests,
};

/// A log record. The writer's id makes the empty records of different writers differ.
#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    /// Always 0, which is no version of a production record.
    version: u8,
    pub writer: WriterId,
    pub kind: RecordKind,
    pub writes: Vec<Write>,
    /// Includes those of the staged records. Only a check reads it.
    pub committed_write_count: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Write {
    key: Key,
    value: Value,
    /// Generated when the statement runs, like one that `INSERT ... RETURNING` shows.
    row_id: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Interrupt {
    Cancel,
    Abort,
    Close,
}

pub struct Engine {
    /// The whole log, including the records that are not committed yet.
    pub log: Vec<Bytes>,
    /// Those of the appended records that the writer has not taken yet.
    pub(super) origins: Vec<RecordOrigin>,
    writer: WriterId,
    lists: BTreeMap<Key, Vec<Value>>,
    pub(super) sessions: BTreeMap<SessionId, Session>,
    /// The first one holds the write lock.
    pub(super) lock_queue: VecDeque<SessionId>,
    pub(super) is_frozen: bool,
    pub(super) freeze_count: u64,
    committed_row_ids: BTreeSet<u64>,
    /// The largest id that is committed, or that a transaction has reserved.
    pub(super) last_row_id: u64,
    /// The writes that the predecessor has sent ahead. No request uses them.
    pub(super) staged_writes: HashMap<StateId, Vec<Write>>,
    pub(super) staged_runs: StagedRuns,
    /// The records that the holder of the write lock has staged.
    pub(super) staged_record_count: u32,
    state_count: u64,
}

#[derive(Default)]
pub(super) struct Session {
    pub is_running: bool,
    pub is_in_long_read: bool,
    /// The snapshot of the running read, which outlasts an autocommit `transaction`.
    read_lsn: Option<Lsn>,
    pub interrupt: Option<Interrupt>,
    pub transaction: Option<Transaction>,
    pub temp_id: Option<StateId>,
    temp_list: Vec<Value>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Transaction {
    pub id: StateId,
    step_count: u32,
    /// It has held the write lock since its start.
    pub is_exclusive: bool,
    /// The length of each list at its start.
    snapshot: BTreeMap<Key, usize>,
    pub snapshot_lsn: Lsn,
    read_keys: Vec<Key>,
    pub writes: Vec<Write>,
    #[serde(skip)]
    pub is_sent_ahead: bool,
    pub move_count: u32,
    pub temp_writes: Vec<Value>,
}

impl Engine {
    pub fn new(writer: WriterId) -> Self {
        Self {
            log: Vec::new(),
            origins: Vec::new(),
            writer,
            lists: BTreeMap::new(),
            sessions: BTreeMap::new(),
            lock_queue: VecDeque::new(),
            is_frozen: false,
            freeze_count: 0,
            committed_row_ids: BTreeSet::new(),
            last_row_id: 0,
            staged_writes: HashMap::new(),
            staged_runs: StagedRuns::default(),
            staged_record_count: 0,
            state_count: 0,
        }
    }

    pub fn get_head_lsn(&self) -> Lsn {
        Lsn(self.log.len() as u64)
    }

    pub fn get_oldest_snapshot_lsn(&self) -> Lsn {
        let get_lsn = |session: &Session| {
            let transaction = session.transaction.as_ref();
            transaction.map(|it| it.snapshot_lsn).or(session.read_lsn)
        };
        let oldest_lsn = self.sessions.values().filter_map(get_lsn).min();
        oldest_lsn.unwrap_or(self.get_head_lsn())
    }

    /// Returns the snapshot of the session's latest step, if that was a read.
    pub fn finish_read(&mut self, id: SessionId) -> Option<Lsn> {
        self.get_session(id).read_lsn.take()
    }

    pub fn apply_record(&mut self, record: Bytes) {
        let record = remove_record_requests(&record);
        for Write { key, value, row_id } in self.collect_visible_writes(decode_value(&record)) {
            check!(
                self.committed_row_ids.insert(row_id),
                "generated id: two committed rows have the id {row_id}"
            );
            self.last_row_id = self.last_row_id.max(row_id);
            self.lists.entry(key).or_default().push(value);
        }
        self.log.push(record);
    }

    pub(super) fn append_record(
        &mut self,
        kind: RecordKind,
        writes: Vec<Write>,
        committed_write_count: usize,
        origin: RecordOrigin,
    ) {
        self.origins.push(origin);
        self.apply_record(encode_value(&Record {
            version: 0,
            writer: self.writer,
            kind,
            writes,
            committed_write_count,
        }));
    }

    pub fn export_temp_objects(&self, id: SessionId) -> Option<Bytes> {
        let session = self.sessions.get(&id).filter(|it| it.temp_id.is_some())?;
        Some(encode_value(&session.temp_list))
    }

    pub fn import_temp_objects(&mut self, id: SessionId, temp_id: StateId, image: &[u8]) {
        let session = self.get_session(id);
        (session.temp_id, session.temp_list) = (Some(temp_id), decode_value(image));
    }

    pub fn holds_write_lock(&self, id: SessionId) -> bool {
        self.lock_queue.front() == Some(&id)
    }

    /// Queues the session for the write lock. Returns whether its request can stop waiting.
    pub fn poll_write_lock(&mut self, id: SessionId) -> bool {
        if !self.lock_queue.contains(&id) {
            self.lock_queue.push_back(id);
        }
        self.is_frozen || self.holds_write_lock(id) || self.get_session(id).interrupt.is_some()
    }

    pub fn interrupt_session(&mut self, id: SessionId, interrupt: Interrupt) {
        let session = self.get_session(id);
        if session.is_running {
            session.interrupt = session.interrupt.max(Some(interrupt));
        } else if interrupt >= Interrupt::Abort {
            self.end_transaction(id);
            if interrupt == Interrupt::Close {
                self.sessions.remove(&id);
            }
        }
    }

    pub fn close_all_sessions(&mut self) {
        for id in Vec::from_iter(self.sessions.keys().copied()) {
            self.interrupt_session(id, Interrupt::Close);
        }
    }

    /// Refuses state that the engine lacks, and discards state that the gateway does not know of.
    pub fn start_request(&mut self, id: SessionId, state: &SessionState) -> Result<(), SqlError> {
        let session = self.get_session(id);
        assert!(!session.is_running, "session {id} has two running requests");
        session.is_running = true;
        if state.temp_objects != session.temp_id {
            (session.temp_id, session.temp_list) = (None, Vec::new());
            if state.temp_objects.is_some() {
                return Err(SqlError::new(SqlState::CRASH_SHUTDOWN, "no temp objects"));
            }
        } else if state.transaction == session.transaction.as_ref().map(|it| it.id) {
            check!(
                session
                    .transaction
                    .as_ref()
                    .is_none_or(|it| it.step_count == state.step_count),
                "stale copy: session {id} runs on an outdated copy of its transaction"
            );
            return Ok(());
        }
        self.end_transaction(id);
        match state.transaction {
            Some(_) => Err(SqlError::new(
                SqlState::SERIALIZATION_FAILURE,
                "rolled back",
            )),
            None => Ok(()),
        }
    }

    pub fn finish_request(&mut self, id: SessionId, is_failed: bool, state: &mut SessionState) {
        if is_failed {
            self.end_transaction(id);
        }
        let session = self.get_session(id);
        state.transaction = session.transaction.as_ref().map(|it| it.id);
        state.step_count = session.transaction.as_ref().map_or(0, |it| it.step_count);
        state.temp_objects = session.temp_id;
        (session.is_running, session.read_lsn) = (false, None);
        if let Some(interrupt) = session.interrupt.take() {
            self.interrupt_session(id, interrupt);
        }
    }

    pub fn is_writing(&self, id: SessionId) -> bool {
        let transaction = self.find_transaction(id);
        self.holds_write_lock(id) || transaction.is_some_and(|it| !it.writes.is_empty())
    }

    pub fn find_snapshot(&self, id: SessionId) -> Option<SnapshotId> {
        self.find_transaction(id).map(|it| SnapshotId {
            transaction: it.id,
            lsn: it.snapshot_lsn,
        })
    }

    pub fn needs_write_lock(&self, id: SessionId, step: &Step) -> bool {
        match step {
            Step::Commit => self.is_writing(id),
            Step::Execute(_) => is_append(step) && self.find_transaction(id).is_none(),
            step => *step == Step::Begin(TransactionMode::Immediate),
        }
    }

    /// The session holds the write lock if `step` needs it, unless it was interrupted.
    pub fn run_step(
        &mut self,
        id: SessionId,
        step: &Step,
        state: &mut SessionState,
    ) -> Result<Option<Row>, SqlError> {
        if self.get_session(id).interrupt.is_some() {
            return Err(SqlError::new(SqlState::QUERY_CANCELED, "interrupted"));
        }
        if let Some(transaction) = &mut self.get_session(id).transaction {
            transaction.step_count += 1;
        }
        match step {
            Step::Begin(mode) => self.begin_transaction(id, *mode),
            Step::Commit => self.commit_transaction(id)?,
            Step::Rollback => self.end_transaction(id),
            Step::Execute(execution) => {
                let is_autocommit = self.get_session(id).transaction.is_none();
                if is_autocommit {
                    self.begin_transaction(id, TransactionMode::Deferred);
                }
                let mut row = self.run_statement(id, decode_value(&execution.sql), state);
                if is_autocommit {
                    self.commit_transaction(id)?;
                }
                let snapshot = self.find_snapshot(id).filter(|_| !self.is_writing(id));
                row.observed_lsn = Some(snapshot.map_or(self.get_head_lsn(), |it| it.lsn));
                return Ok(Some(row));
            }
            step => unreachable!("no simulated client sends {step:?}"),
        }
        Ok(None)
    }

    fn run_statement(
        &mut self,
        id: SessionId,
        statement: Statement,
        state: &mut SessionState,
    ) -> Row {
        let session = self.sessions.entry(id).or_default();
        let transaction = session
            .transaction
            .as_mut()
            .expect("the step has begun one");
        let (mut length, mut values) = (0, Vec::new());
        match statement {
            Statement::Append(key, value) => {
                get_cluster().oracle.check_single_execution(value);
                self.last_row_id += 1;
                let row_id = self.last_row_id;
                transaction.writes.push(Write { key, value, row_id });
            }
            Statement::Read(key, max_value_count)
            | Statement::SlowRead(key, max_value_count, _) => {
                transaction.read_keys.push(key);
                session.read_lsn = Some(transaction.snapshot_lsn);
                let committed = self.lists.get(&key).map_or(&[][..], Vec::as_slice);
                values = committed[..transaction.snapshot.get(&key).map_or(0, |it| *it)].to_vec();
                let writes = transaction.writes.iter().filter(|write| write.key == key);
                values.extend(writes.map(|write| write.value));
                length = values.len();
                values.drain(..length.saturating_sub(max_value_count));
            }
            Statement::AppendTemp(value) => {
                get_cluster().oracle.check_single_execution(value);
                transaction.temp_writes.push(value);
                values = [&session.temp_list[..], &transaction.temp_writes].concat();
            }
            Statement::ReadTemp => values.clone_from(&session.temp_list),
            Statement::SetPragma => state.pragmas = PragmaSet(1),
        }
        Row {
            writer: self.writer,
            observed_lsn: None,
            length: length as u64,
            values,
        }
    }

    fn find_transaction(&self, id: SessionId) -> Option<&Transaction> {
        self.sessions.get(&id)?.transaction.as_ref()
    }

    pub(super) fn get_session(&mut self, id: SessionId) -> &mut Session {
        self.sessions.entry(id).or_default()
    }

    fn create_state_id(&mut self) -> StateId {
        self.state_count += 1;
        StateId {
            writer: self.writer,
            sequence: self.state_count,
        }
    }

    fn begin_transaction(&mut self, id: SessionId, mode: TransactionMode) {
        let snapshot = self.lists.iter().map(|(key, list)| (*key, list.len()));
        let transaction = Transaction {
            snapshot: snapshot.collect(),
            snapshot_lsn: self.get_head_lsn(),
            id: self.create_state_id(),
            step_count: 1,
            is_exclusive: mode == TransactionMode::Immediate,
            read_keys: Vec::new(),
            writes: Vec::new(),
            temp_writes: Vec::new(),
            is_sent_ahead: false,
            move_count: 0,
        };
        self.get_session(id).transaction = Some(transaction);
    }

    fn commit_transaction(&mut self, id: SessionId) -> Result<(), SqlError> {
        let temp_id = self.create_state_id();
        let session = self.get_session(id);
        let transaction = session.transaction.take();
        for value in transaction.iter().flat_map(|it| &it.temp_writes) {
            session.temp_id = Some(temp_id);
            session.temp_list.push(*value);
        }
        if let Some(transaction) = transaction.filter(|it| !it.writes.is_empty()) {
            let get_length = |key| self.lists.get(key).map(Vec::len);
            let is_current = |key| get_length(key) == transaction.snapshot.get(key).copied();
            if !transaction.read_keys.iter().all(is_current) {
                check!(
                    !transaction.is_exclusive,
                    "lock: another session wrote while {id} held the write lock"
                );
                return Err(create_conflict_error());
            }
            if (transaction.writes.iter()).any(|write| !is_current(&write.key)) {
                record_event(Event::TransactionReplayed);
            }
            if transaction.is_sent_ahead {
                record_event(Event::SentTransactionCommitted);
            }
            let origin = match get_cluster().scenario.has_unattributed_commits {
                true => RecordOrigin::Internal,
                false if draw_bool(get_cluster().scenario.unknown_origin_percent) => {
                    RecordOrigin::Unknown
                }
                false => RecordOrigin::Commit(vec![id]),
            };
            self.commit_writes(transaction.writes, origin);
        }
        self.end_transaction(id);
        Ok(())
    }

    fn end_transaction(&mut self, id: SessionId) {
        if self.holds_write_lock(id) {
            self.discard_staged_records();
        }
        self.get_session(id).transaction = None;
        self.lock_queue.retain(|other| *other != id);
    }
}
