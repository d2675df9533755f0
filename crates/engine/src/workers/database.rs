//! One database on one worker thread.
//!
//! It has its own [`TaskContext`], so the databases of a worker take turns by time slice like those of a
//! writer's thread, and a query that never ends delays the others by one slice at a time.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tenure_pages::{PageCache, PageStore, Snapshot, Version};
use tenure_protocol::{Lsn, SqlError};
use tenure_runtime::memory::reserve_rows;
use tokio::sync::{Mutex, mpsc};

use super::messages::{Event, Part, PartOptions, PartOutput, PartRequest, QueryJob, WorkerUsage};
use super::read_only::{NoStorage, QueryAccess};
use crate::DatabaseConfig;
use crate::connection::{Connection, ConnectionPool, Progress, RunningPlan};
use crate::task::{Placement, SharedBudgets, Task, TaskContext, with_page_task};

/// Well below the time after which a freeze lets a read finish.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(4);

pub struct WorkerDatabase {
    pub context: Rc<TaskContext>,
    /// Its cache stays empty.
    pub store: Rc<PageStore>,
    pub pool: ConnectionPool,
    pub usage: Arc<WorkerUsage>,
    /// Held by the one job of statements that is running.
    pub statement_turn: Mutex<()>,
}

/// The fields are dropped in this order.
#[derive(Default)]
struct OpenQuery {
    plan: Option<RunningPlan>,
    connection: Option<Box<Connection>>,
    /// The run time of the last part.
    run_time: Duration,
}

impl WorkerDatabase {
    pub fn new(config: &DatabaseConfig, budgets: SharedBudgets, usage: Arc<WorkerUsage>) -> Self {
        let defaults = DatabaseConfig::default();
        let cache = PageCache::new(
            Lsn::ZERO,
            0,
            defaults.cache_size_bytes,
            defaults.node_memory,
        );
        let store = Rc::new(PageStore::new(
            cache,
            Rc::new(NoStorage),
            &config.limits,
            with_page_task,
        ));
        Self {
            context: Rc::new(TaskContext::with_budgets(config, budgets)),
            pool: ConnectionPool::new(store.clone(), config.limits),
            store,
            usage,
            statement_turn: Mutex::new(()),
        }
    }

    pub async fn run_query(self: Rc<Self>, mut job: Box<QueryJob>) {
        (self.context.database_name).replace(std::mem::take(&mut job.database_name));
        let mut query = OpenQuery::default();
        while let Some(request) = job.parts.recv().await {
            let events = request.events.clone();
            let event = tokio::select! {
                biased;
                () = events.closed() => break,
                event = self.run_part(&job, &mut query, *request) => event,
            };
            // The session's next query must find the connection and its memory free.
            let is_paused = matches!(&event, Event::Finished(part, _) if part.output.as_ref().is_ok_and(|it| !it.is_done));
            match &mut query.connection {
                Some(connection) if is_paused => connection.release_pool_slot(),
                _ => self.close_query(&mut query),
            }
            if events.send(event).is_err() || !is_paused {
                break;
            }
        }
        self.close_query(&mut query);
    }

    fn close_query(&self, query: &mut OpenQuery) {
        query.plan = None;
        if let Some(connection) = query.connection.take() {
            self.return_connection(connection);
        }
    }

    pub fn return_connection(&self, mut connection: Box<Connection>) {
        if connection.release_snapshot().is_ok() {
            let has_spare_memory = self.context.memory_account.has_spare_memory();
            self.pool.return_connection(connection, has_spare_memory);
        }
    }

    async fn run_part(&self, job: &QueryJob, query: &mut OpenQuery, request: PartRequest) -> Event {
        let (mut task, _load) = (Task::new(self.context.clone(), request.state), request.load);
        task.remote_pages = Some(Rc::new(request.pages));
        task.environment.process_id.set(job.process_id);
        task.environment.inputs.replace(request.inputs);
        let access = QueryAccess {
            records_reads: request.options.records_reads,
            ..QueryAccess::default()
        };
        let production = self.produce_rows(&task, job, query, &access, request.options);
        let output = self.report_usage(&task, &request.events, production).await;
        if task.placement.decision.get() == Placement::Writer {
            return Event::Refused;
        }
        let part = Part {
            output,
            reads: access.reads.take(),
            run_time: query.run_time,
        };
        Event::Finished(Box::new(part), task.environment.inputs.take())
    }

    /// Awaits `future`, and reports the use of `task` after each of its time slices.
    async fn report_usage<T>(
        &self,
        task: &Task,
        events: &mpsc::UnboundedSender<Event>,
        future: impl Future<Output = T>,
    ) -> T {
        let (mut future, mut reported_time) = (pin!(future), Duration::ZERO);
        poll_fn(|context| {
            let cpu_time = task.usage.cpu_time.get();
            let poll = future.as_mut().poll(context);
            let cpu_time = task.usage.cpu_time.get() - cpu_time;
            let hit_count = task
                .remote_pages
                .as_ref()
                .map_or(0, |it| it.hit_count.take());
            self.usage.add_usage(cpu_time, hit_count);
            let work_time = task.progress.work_time.get() - reported_time;
            if work_time >= PROGRESS_INTERVAL || poll.is_ready() {
                reported_time += work_time;
                let _ = events.send(Event::Progress {
                    work_time,
                    read_page_count: task.progress.read_page_count.take(),
                });
            }
            poll
        })
        .await
    }

    /// Returns a connection that reads the returned snapshot.
    pub async fn open_connection(
        &self,
        task: &Task,
        version: Version,
    ) -> Result<(Box<Connection>, Rc<Snapshot>), SqlError> {
        let (pragmas, schema_lsn) = (task.environment.state.get().pragmas, version.schema_lsn);
        let connection = match self.pool.try_take_connection(pragmas, schema_lsn)? {
            Some(connection) => connection,
            None => self.pool.wait_for_connection(pragmas, schema_lsn).await?,
        };
        let snapshot = Snapshot::open(&self.store, version);
        connection.view.open_transaction_snapshot(&snapshot, false);
        Ok((connection, snapshot))
    }

    async fn produce_rows(
        &self,
        task: &Task,
        job: &QueryJob,
        query: &mut OpenQuery,
        access: &QueryAccess,
        options: PartOptions,
    ) -> Result<PartOutput, SqlError> {
        let (connection, new_plan) = match &mut query.connection {
            Some(connection) => (connection, None),
            slot => {
                let connection = slot.insert(self.open_connection(task, job.version).await?.0);
                let plan = connection
                    .prepare_translated_plan(task, &job.translation)
                    .await?;
                (connection, Some(plan))
            }
        };
        let (mut rows, mut row_count, mut columns) = (Vec::new(), 0, Vec::new());
        let write_rows = || {
            if let Some(plan) = new_plan {
                let plan = query.plan.insert(RunningPlan::start(plan, &job.execution)?);
                if job.execution.result_types.is_none() {
                    columns = plan.get_columns().to_vec();
                }
            }
            let plan = query
                .plan
                .as_mut()
                .expect("the first part has started the plan");
            plan.write_rows(
                &mut rows,
                options.max_size,
                &mut row_count,
                options.max_row_count,
            )
        };
        let initial_time = task.progress.work_time.get();
        let progress =
            (connection.run(task, |it| it.handle.with_tree_access(access, write_rows))).await;
        query.run_time = task.progress.work_time.get() - initial_time;
        Ok(PartOutput {
            is_done: progress? == Progress::Done,
            rows: reserve_rows(&self.context.memory_account, rows),
            row_count,
            columns,
        })
    }
}
