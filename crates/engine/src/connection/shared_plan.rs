//! What the writer's thread and the executors know of a plan that runs on either.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use smallvec::SmallVec;
use tenure_protocol::statement::{Execution, Output};
use tenure_protocol::{Lsn, SqlError};
use tenure_runtime::task::create_stop_error;
use tenure_sql::Translation;
use tenure_sql::schema::Namespace;
use tenure_transaction::{TreeId, TreeSchema};

use super::{
    Connection, Plan, PlanDescriptor, Progress, RunningPlan, count_changes, describe_plan,
};
use crate::task::{IdDemand, Task};

/// Holds a typical row without growing.
pub const INITIAL_ROWS_CAPACITY: usize = 256;
/// Twice the plans of a connection's cache. The rest are ids of evicted ones.
const MAX_PLAN_ID_COUNT: usize = 8192;
/// A failure costs this many successes, so a plan leaves the executors once about a fifth of its runs there fail.
const FAILURE_WEIGHT: u8 = 4;
const MAX_FAILURE_SCORE: u8 = 6 * FAILURE_WEIGHT;
/// It then stays on the writer's thread for this many executions.
const EXCLUSION_COUNT: u32 = 64;

/// The alignment keeps the reference count, which the writer's thread changes, off the cache line that executors read.
#[repr(align(64))]
pub struct SharedPlan {
    pub translation: Arc<Translation>,
    /// The trees that the writer's own compilation uses, in ascending order.
    pub trees: Vec<TreeId>,
}

/// The writer's side of a plan that executors can run. It outlasts the plan's connection.
pub struct DispatchPlan {
    /// Unique in the process.
    pub id: u64,
    pub shared: Arc<SharedPlan>,
    pub descriptor: PlanDescriptor,
    pub is_query: bool,
    pub definition_tree: Option<TreeId>,
    /// A copy of those in `shared`.
    pub trees: SmallVec<[TreeId; 8]>,
    /// Chooses its executor.
    pub first_table: Option<TreeId>,
    /// Those of its trees, and of their tables.
    pub tree_schemas: Vec<Rc<TreeSchema>>,
    /// It has no trigger, so no lock of its own orders the ids that it generates.
    pub can_prepare_ids: bool,
    /// The ids that its last run on an executor has needed.
    pub id_demand: RefCell<Option<IdDemand>>,
    failure_score: Cell<u8>,
    exclusion_count: Cell<u32>,
}

impl DispatchPlan {
    /// Counts one execution. Returns false while the plan must stay on the writer's thread.
    pub fn count_execution(&self) -> bool {
        let count = self.exclusion_count.get();
        self.exclusion_count.set(count.saturating_sub(1));
        count == 0
    }

    pub fn record_success(&self) {
        self.failure_score.update(|score| score.saturating_sub(1));
    }

    /// Follows a run on an executor that the writer's thread has to repeat.
    pub fn record_failure(&self) {
        (self.failure_score).update(|score| (score + FAILURE_WEIGHT).min(MAX_FAILURE_SCORE));
        if self.failure_score.get() == MAX_FAILURE_SCORE {
            self.exclusion_count.update(|it| it.max(EXCLUSION_COUNT));
        }
    }

    pub fn exclude_permanently(&self) {
        self.exclusion_count.set(u32::MAX);
    }
}

impl Plan {
    /// Returns whether its run uses nothing but the pages of its snapshot and its transaction's data.
    fn can_run_on_executor(&self) -> bool {
        self.is_plain_statement()
            && !self.needs_snapshot()
            && self.translation.explain.is_none()
            && self.translation.constraint_mode.is_none()
            && self.translation.locks.clauses.is_empty()
            && !self.translation.locks.locks_database
            && !self.effects.reads_pragma_table
            && !self.effects.reads_sequence_table
            && !self.effects.checks_integrity
            && (self.statement.as_ref()).is_some_and(|it| !it.borrow().is_explain())
    }

    /// Runs its statement to the end, and appends all of the step's outputs. Fails if the rows exceed `max_size` bytes.
    /// Runs on a coroutine.
    pub fn execute_to_end(
        self: &Rc<Self>,
        (connection, task): (&Connection, &Task),
        execution: &Execution,
        max_size: usize,
        outputs: &mut Vec<Output>,
    ) -> Result<(), SqlError> {
        let (mut rows, mut row_count) = (Vec::new(), 0);
        let progress = count_changes(&connection.handle, task, self.is_row_change(), || {
            let mut running_plan = RunningPlan::start(self.clone(), execution)?;
            if execution.result_types.is_none() {
                outputs.push(describe_plan(self, &running_plan.get_columns()));
            }
            if !self.columns.is_empty() {
                rows.reserve(INITIAL_ROWS_CAPACITY);
            }
            running_plan.write_rows(&mut rows, max_size, &mut row_count, u64::MAX)
        })?;
        if progress != Progress::Done {
            return Err(create_stop_error());
        } else if self.is_row_change() {
            row_count = task.environment.state.get().change_count;
        }
        if !rows.is_empty() {
            outputs.push(Output::Rows(rows.into()));
        }
        outputs.push(Output::Done { row_count });
        Ok(())
    }
}

impl Connection {
    /// Returns `None` unless executors can run `plan`, which is one of its cached ones.
    pub fn get_dispatch_plan<'a>(&self, plan: &'a Plan) -> Option<&'a Rc<DispatchPlan>> {
        (plan
            .dispatch_plan
            .get_or_init(|| self.create_dispatch_plan(plan)))
        .as_ref()
    }

    fn create_dispatch_plan(&self, plan: &Plan) -> Option<Rc<DispatchPlan>> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        // A virtual table keeps state in its connection, and its trees are unknown.
        let mut trees = plan.list_trees().filter(|_| plan.can_run_on_executor())?;
        let find_table = |tree: &TreeId| self.handle.find_table_of_tree(*tree);
        let tables = Vec::from_iter(trees.iter().filter_map(find_table));
        trees.extend(&tables);
        trees.sort_unstable();
        trees.dedup();
        let find_schema = |tree: &TreeId| self.handle.find_tree_schema(*tree);
        Some(Rc::new(DispatchPlan {
            id: NEXT_ID.fetch_add(1, Relaxed),
            descriptor: *plan.get_descriptor(),
            is_query: plan.is_read_only,
            definition_tree: plan.find_definition_tree(),
            trees: trees[..].into(),
            first_table: tables.first().copied(),
            tree_schemas: trees.iter().filter_map(find_schema).collect(),
            can_prepare_ids: plan.table_use.nested_names.is_empty(),
            id_demand: RefCell::default(),
            failure_score: Cell::new(0),
            exclusion_count: Cell::new(0),
            shared: Arc::new(SharedPlan {
                translation: plan.share_translation(),
                trees,
            }),
        }))
    }

    /// Returns what [`Self::prepare_shared_plan`] has compiled for `id`, if that is valid at `schema_lsn`.
    pub fn find_shared_plan(&self, id: u64, schema_lsn: Lsn) -> Option<Rc<Plan>> {
        (self.plans_by_id.get(&id)?.upgrade()).filter(|_| self.has_schema(schema_lsn))
    }

    /// For an executor, whose view has the schema at which the writer has compiled `translation`.
    pub async fn prepare_shared_plan(
        &mut self,
        task: &Task,
        id: u64,
        translation: &Translation,
    ) -> Result<Rc<Plan>, SqlError> {
        let plan = self.prepare_translated_plan(task, translation).await?;
        let load_serial_keys = |connection: &mut Self| {
            (plan.table_use.inserted_tables.iter()).try_for_each(|(_, table)| {
                connection.handle.load_serial_key(Namespace::Main, table)
            })
        };
        self.run(task, load_serial_keys).await?;
        if self.plans_by_id.len() >= MAX_PLAN_ID_COUNT {
            self.plans_by_id.clear();
        }
        self.plans_by_id.insert(id, Rc::downgrade(&plan));
        Ok(plan)
    }
}
