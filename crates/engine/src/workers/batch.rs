//! Runs a batch of short autocommit reads on a worker database. It stops at the first that fails, waits or takes too long.

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use tenure_protocol::statement::{Reply, Request, SessionState, Step};
use tenure_protocol::{SessionId, SqlError};

use super::database::WorkerDatabase;
use super::messages::{BatchJob, BatchedReads};
use crate::connection::{Connection, Plan};
use crate::task::Task;

const MAX_READ_TIME: Duration = Duration::from_micros(200);

impl WorkerDatabase {
    pub async fn run_batch(self: Rc<Self>, job: Box<BatchJob>) {
        self.context.database_name.replace(job.database_name);
        let (pages, cpu_share) = (Rc::new(job.pages), &self.context.cpu_share);
        let mut task = Task::new(self.context.clone(), job.reads.requests[0].1.state);
        task.remote_pages = Some(pages.clone());
        let (mut replies, mut read_time) = (Vec::new(), Duration::ZERO);
        if let Ok((mut connection, _)) = self.open_connection(&task, job.version).await {
            if let Ok(plans) = prepare_plans(&mut connection, &task, &job.reads).await {
                let initial_time = cpu_share.get_total_time();
                let reads = job
                    .reads
                    .requests
                    .iter()
                    .zip(&job.reads.translation_indexes);
                replies.reserve(reads.len());
                replies.extend(reads.map_while(|(request, &index)| {
                    run_read(&mut connection, &task, &job.reads, &plans[index], request)
                }));
                read_time = cpu_share.get_total_time() - initial_time;
            }
            self.return_connection(connection);
        }
        let cpu_time = read_time + task.usage.cpu_time.get();
        self.usage.add_usage(cpu_time, pages.hit_count.get());
        // The writer's thread then frees the requests that it allocated, and finds this worker idle.
        drop((job.reads, job.load));
        let _ = job.replies.send(replies);
    }
}

async fn prepare_plans(
    connection: &mut Connection,
    task: &Task,
    reads: &BatchedReads,
) -> Result<Vec<Rc<Plan>>, SqlError> {
    let mut plans = Vec::with_capacity(reads.translations.len());
    for translation in &reads.translations {
        plans.push(
            connection
                .prepare_translated_plan(task, translation)
                .await?,
        );
    }
    connection.begin_statement().map(|()| plans)
}

fn run_read(
    connection: &mut Connection,
    batch_task: &Task,
    reads: &BatchedReads,
    plan: &Rc<Plan>,
    (session, request): &(SessionId, Request),
) -> Option<Reply> {
    let [Step::Execute(execution)] = &request.steps[..] else {
        return None;
    };
    let mut task = Task::new(batch_task.context.clone(), request.state);
    (task.usage.can_yield, task.usage.speculation_limit) = (false, Some(MAX_READ_TIME));
    task.remote_pages = batch_task.remote_pages.clone();
    task.environment.process_id.set(session.get_process_id());
    task.environment.set_transaction_time(false);
    let execute =
        |connection: &mut Connection| (reads.execute_plan)(connection, &task, plan, execution);
    Some(Reply {
        outputs: connection.run(&task, execute).now_or_never()?.ok()?,
        error: None,
        state: SessionState {
            step_count: 0,
            ..task.environment.state.get()
        },
    })
}
