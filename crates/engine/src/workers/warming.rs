//! Compiles plans on an executor before their first statements arrive.

use std::rc::Rc;
use std::sync::Arc;

use tenure_pages::{RemotePages, SharedPages, Version};
use tenure_protocol::statement::SessionState;
use tokio::sync::oneshot;
use tokio::task::yield_now;

use super::database::WorkerDatabase;
use crate::connection::SharedPlan;
use crate::task::Task;

pub struct WarmingJob {
    /// Each with the id of its [`DispatchPlan`](crate::connection::DispatchPlan).
    pub plans: Vec<(u64, Arc<SharedPlan>)>,
    pub version: Version,
    pub pages: SharedPages,
    /// Is dropped at the job's end. Dropping its receiver ends the job.
    pub completion: oneshot::Sender<()>,
}

impl WorkerDatabase {
    pub async fn run_warming(self: Rc<Self>, job: Box<WarmingJob>) {
        let _turn = self.statement_turn.lock().await;
        let mut task = Task::new(self.context.clone(), SessionState::default());
        task.remote_pages = Some(Rc::new(RemotePages::from_shared(
            job.pages,
            job.version.lsn,
        )));
        let Ok((mut connection, _)) = self.open_connection(&task, job.version).await else {
            return;
        };
        for (id, plan) in &job.plans {
            if job.completion.is_closed()
                || (connection
                    .prepare_shared_plan(&task, *id, &plan.translation)
                    .await)
                    .is_err()
            {
                break;
            }
            yield_now().await;
        }
        self.return_connection(connection);
    }
}
