//! Applies the changes of a batch of commits on executors.
//!
//! The work is a function of the head's pages and the changes. It knows no locks and publishes nothing, so the
//! writer's thread can abandon it at any time, and apply the changes itself.
//!
//! Each executor of a batch claims B-trees, first those whose statements it runs, and writes them as one part. So one
//! that starts late finds none left, and delays nothing. The one that finishes last joins the parts into one record.

use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};

use tenure_pages::{
    CommitPart, RemoteCommit, RemotePages, SharedFreeList, SharedPages, Snapshot, Version,
};
use tenure_protocol::SqlError;
use tenure_protocol::statement::SessionState;
use tenure_runtime::task::create_stop_error;
use tenure_sql::schema::Namespace;
use tenure_transaction::{RowWrite, TreeId};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::Dispatcher;
use super::database::WorkerDatabase;
use super::executors::choose_executor_among;
use super::messages::{Job, LoadCounter};
use crate::DatabaseConfig;
use crate::connection::Connection;
use crate::sequences::Values;
use crate::task::{Task, TaskContext};

/// What one commit writes.
pub struct ApplyInput {
    /// Each is sorted by tree. The keys of any two differ.
    pub changes: Vec<Arc<Vec<RowWrite>>>,
    pub sequence_values: Values,
    pub max_size_bytes: Option<u64>,
    pub version: Version,
    pub pages: SharedPages,
    pub can_have_parts: bool,
}

/// What the executors of one batch share.
struct SharedApply {
    input: ApplyInput,
    /// Absent if one executor applies the batch.
    free_list: Option<Arc<SharedFreeList>>,
    executor_count: usize,
    can_steal_trees: bool,
    /// The first executor that starts computes it.
    plan: OnceLock<ApplyPlan>,
    progress: Mutex<ApplyProgress>,
}

struct ApplyPlan {
    /// The indexes of a commit and of one of its writes, sorted by tree.
    writes: Vec<(TreeId, u32, u32)>,
    units: Vec<ApplyUnit>,
}

/// The changes of one B-tree.
struct ApplyUnit {
    /// A range of the plan's writes. It is empty for the marks of sequences.
    writes: std::ops::Range<usize>,
    is_claimed: AtomicBool,
}

struct ApplyProgress {
    parts: Vec<CommitPart>,
    finished_unit_count: usize,
    /// A failure drops it.
    reply: Option<oneshot::Sender<RemoteCommit>>,
}

pub struct ApplyJob {
    apply: Arc<SharedApply>,
    executor_index: usize,
    /// The executor frees it after its part.
    garbage: Option<Box<dyn Send>>,
    _load: [LoadCounter; 2],
}

impl Dispatcher {
    /// Prepares the commit of `input`. Returns `None` after any failure, a page miss or a timeout.
    pub async fn prepare_commit(
        &self,
        config: &DatabaseConfig,
        context: &TaskContext,
        input: ApplyInput,
        garbage: Box<dyn Send>,
    ) -> Option<RemoteCommit> {
        let executors = config.executors?;
        let write_count: usize = input.changes.iter().map(|it| it.len()).sum();
        let part_count = match input.can_have_parts && executors.can_steal_trees {
            true => write_count / executors.min_part_write_count.max(1),
            false if input.can_have_parts => usize::MAX,
            false => 1,
        };
        let mut indexes = Vec::from_iter(0..self.count_executors());
        // An executor without statements is asleep, and its wakeup costs this thread as much as a commit does.
        indexes.sort_by_cached_key(|index| self.get_queue_length(*index).wrapping_sub(1));
        indexes.truncate(part_count.max(1));
        let (reply, receiver) = oneshot::channel();
        let apply = Arc::new(SharedApply {
            free_list: (indexes.len() > 1).then(|| Arc::new(SharedFreeList::new(input.version))),
            input,
            executor_count: self.count_executors(),
            can_steal_trees: executors.can_steal_trees || indexes.len() == 1,
            plan: OnceLock::new(),
            progress: Mutex::new(ApplyProgress {
                parts: Vec::new(),
                finished_unit_count: 0,
                reply: Some(reply),
            }),
        });
        let mut garbage = Some(garbage);
        for executor_index in indexes {
            let job = ApplyJob {
                apply: apply.clone(),
                executor_index,
                garbage: garbage.take(),
                _load: self.add_load(executor_index),
            };
            self.send_job(config, context, executor_index, Job::Apply(job.into()));
        }
        drop(apply);
        let result = timeout(executors.reply_timeout, receiver).await;
        (result.inspect_err(|_| self.suspend_batches(executors.backoff_time)))
            .ok()?
            .ok()
    }
}

impl ApplyPlan {
    fn new(input: &ApplyInput) -> Self {
        let mut writes = Vec::with_capacity(input.changes.iter().map(|it| it.len()).sum());
        for (changes, commit_index) in input.changes.iter().zip(0..) {
            writes.extend(
                (changes.iter().zip(0..)).map(|(it, index)| (it.tree, commit_index, index)),
            );
        }
        writes.sort_unstable();
        let has_marks = !input.sequence_values.is_empty() || writes.is_empty();
        let lengths = (writes.chunk_by(|left, right| left.0 == right.0)).map(<[_]>::len);
        let mut start = 0;
        let create_unit = |length| {
            start += length;
            ApplyUnit {
                writes: start - length..start,
                is_claimed: AtomicBool::new(false),
            }
        };
        let units = Vec::from_iter(lengths.chain(has_marks.then_some(0)).map(create_unit));
        Self { writes, units }
    }
}

impl ApplyUnit {
    fn try_claim(&self) -> bool {
        !self.is_claimed.load(Relaxed) && !self.is_claimed.swap(true, Relaxed)
    }
}

impl SharedApply {
    fn get_plan(&self) -> &ApplyPlan {
        self.plan.get_or_init(|| ApplyPlan::new(&self.input))
    }

    fn is_awaited(&self) -> bool {
        let progress = self.progress.lock();
        progress.is_ok_and(|it| it.reply.as_ref().is_some_and(|reply| !reply.is_closed()))
    }

    fn take_reply(&self) -> Option<oneshot::Sender<RemoteCommit>> {
        self.progress.lock().ok()?.reply.take()
    }

    /// Adds the part of `unit_count` units. Returns all parts if it is the last.
    fn add_part(&self, part: CommitPart, unit_count: usize) -> Option<Vec<CommitPart>> {
        let mut progress = self.progress.lock().ok()?;
        progress.parts.push(part);
        progress.finished_unit_count += unit_count;
        (progress.finished_unit_count == self.get_plan().units.len())
            .then(|| std::mem::take(&mut progress.parts))
    }

    /// Writes the units that it can claim to the private pages of `connection`, and counts them in `unit_count`.
    /// Runs on a coroutine.
    fn apply_units(
        &self,
        connection: &mut Connection,
        executor_index: usize,
        unit_count: &mut usize,
    ) -> Result<(), SqlError> {
        let (plan, handle) = (self.get_plan(), connection.handle.clone());
        let is_own = |unit: &&ApplyUnit| {
            let tree = plan.writes[unit.writes.clone()].first().map(|it| it.0);
            let table = tree.map_or(TreeId(0), |it| handle.find_tree_table(it).unwrap_or(it));
            self.free_list.is_none()
                || choose_executor_among(self.executor_count, table) == executor_index
        };
        // The other executors start at the front.
        let other_units = plan.units.iter().rev().filter(|_| self.can_steal_trees);
        let mut units = (plan.units.iter().filter(is_own).chain(other_units))
            .filter(|unit| unit.try_claim())
            .inspect(|_| *unit_count += 1)
            .peekable();
        if units.peek().is_none() {
            return Ok(());
        }
        let mut changes = Vec::new();
        connection.commit_with(|handle| {
            for unit in units {
                let get_write = |&(_, commit_index, index): &(_, u32, u32)| {
                    &self.input.changes[commit_index as usize][index as usize]
                };
                changes.clear();
                changes.extend(plan.writes[unit.writes.clone()].iter().map(get_write));
                changes.sort_by_key(|it| &it.key);
                match changes.is_empty() {
                    true => handle
                        .write_sequence_values(Namespace::Main, &self.input.sequence_values)?,
                    false => handle.apply_tree_changes(&changes)?,
                }
            }
            Ok(())
        })
    }
}

impl WorkerDatabase {
    pub async fn run_apply(self: Rc<Self>, mut job: Box<ApplyJob>) {
        let _garbage = job.garbage.take();
        let (apply, input) = (job.apply.clone(), &job.apply.input);
        if !apply.is_awaited() {
            return;
        }
        let mut task = Task::new(self.context.clone(), SessionState::default());
        // The join checks the size of a commit in parts.
        (task.ignores_size_limit).set(apply.free_list.is_some() || input.max_size_bytes.is_none());
        self.context.max_size_bytes.set(input.max_size_bytes);
        task.usage.has_priority.set(true);
        let pages = RemotePages::from_shared(input.pages.clone(), input.version.lsn);
        let pages = task.remote_pages.insert(Rc::new(pages)).clone();
        let mut unit_count = 0;
        let result = self.apply_part(&task, &pages, &job, &mut unit_count).await;
        (self.usage).add_usage(task.usage.cpu_time.get(), pages.hit_count.get());
        // The writer's thread then finds this executor idle.
        drop(job);
        match result {
            Ok(Some(commit)) => drop(apply.take_reply().map(|reply| reply.send(commit))),
            Err(_) if unit_count > 0 => drop(apply.take_reply()),
            Ok(None) | Err(_) => {}
        }
    }

    /// Returns the commit if the part is its last.
    async fn apply_part(
        &self,
        task: &Task,
        pages: &RemotePages,
        job: &ApplyJob,
        unit_count: &mut usize,
    ) -> Result<Option<RemoteCommit>, SqlError> {
        let apply = &*job.apply;
        let (mut connection, snapshot) = self.open_connection(task, apply.input.version).await?;
        connection.view.open_transaction_snapshot(&snapshot, true);
        (apply.free_list.iter()).for_each(|it| connection.view.begin_part(it.clone()));
        let write_units = |connection: &mut Connection| {
            // An executor that has to parse the schema leaves the trees to the others.
            connection.synchronize_schema()?;
            apply.apply_units(connection, job.executor_index, unit_count)?;
            match *unit_count {
                0 => Ok(None),
                count => finish_part(apply, connection, (&snapshot, pages), count),
            }
        };
        let result = connection.run(task, write_units).await;
        connection.view.finish_part();
        self.return_connection(connection);
        result
    }
}

fn finish_part(
    apply: &SharedApply,
    connection: &Connection,
    (snapshot, pages): (&Snapshot, &RemotePages),
    unit_count: usize,
) -> Result<Option<RemoteCommit>, SqlError> {
    let Some(free_list) = &apply.free_list else {
        return snapshot.prepare_remote_commit(pages).map(Some);
    };
    let allocations = (connection.view.finish_part()).ok_or_else(create_stop_error)?;
    let part = snapshot.prepare_commit_part(pages, allocations)?;
    let (base, max_size_bytes) = ((snapshot.get_store(), pages), apply.input.max_size_bytes);
    let join_parts = |parts| free_list.join_parts(parts, base, max_size_bytes);
    apply.add_part(part, unit_count).map(join_parts).transpose()
}
