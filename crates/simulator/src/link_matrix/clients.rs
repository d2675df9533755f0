//! Clients that check their own latency. Each runs on a gateway's node.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use tenure_protocol::DatabaseId;
use tenure_protocol::statement::{Step, TransactionMode};

use super::Activity;
use crate::cluster::get_cluster;
use crate::runtime::random::draw_duration;
use crate::runtime::{check, get_current_node, get_time, run_with_timeout, sleep};
use crate::statement::Statement;
use crate::workload::Session;

/// Less than one round trip of the mildest slowdown. A wake may wait 20 ms for a hedged read.
const MAX_NORMAL_LATENCY: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(super) struct Clients {
    normal_from: Cell<Option<Duration>>,
    normal_operation_count: Cell<u64>,
}

impl Clients {
    pub fn expect_normal_latency_from(&self, time: Duration) {
        self.normal_from.set(Some(time));
    }

    pub fn check_progress(&self) {
        check!(
            self.normal_operation_count.get() > 0,
            "recovery: no operation has run"
        );
    }

    pub async fn repeat_commits(self: Rc<Self>, database: DatabaseId, activity: Activity) {
        let mut session = open_session(database)
            .await
            .expect("no fault is active yet");
        session.has_prepared_statement = activity == Activity::Pinned;
        loop {
            self.check_operation("commit", append_value(&mut session))
                .await;
            check!(!session.is_closed, "recovery: a session was closed");
            sleep(draw_duration(20_000, 100_000)).await;
        }
    }

    pub async fn repeat_logins(self: Rc<Self>, database: DatabaseId) {
        loop {
            self.clone()
                .log_in_after(draw_duration(100_000, 500_000), database)
                .await;
        }
    }

    pub async fn log_in_after(self: Rc<Self>, delay: Duration, database: DatabaseId) {
        sleep(delay).await;
        let log_in = async { append_value(&mut open_session(database).await?).await };
        self.check_operation("login", log_in).await;
    }

    async fn check_operation(&self, name: &str, operation: impl Future<Output = Option<()>>) {
        let (started_at, mut operation) = (get_time(), pin!(operation));
        let is_normal_expected = || {
            self.normal_from
                .get()
                .is_some_and(|time| get_time() >= time)
        };
        loop {
            let result = run_with_timeout(MAX_NORMAL_LATENCY, &mut operation).await;
            if is_normal_expected() {
                check!(
                    result == Some(Some(())),
                    "recovery: a {name} of {} from {started_at:?} is slow or has failed",
                    get_current_node()
                );
                self.normal_operation_count.update(|count| count + 1);
            }
            if result.is_some() {
                return;
            }
        }
    }
}

pub(super) async fn hold_write_lock(database: DatabaseId) {
    let mut session = open_session(database)
        .await
        .expect("no fault is active yet");
    let result = session
        .run_request(vec![Step::Begin(TransactionMode::Immediate)], false)
        .await;
    result.expect("no fault is active yet");
    std::future::pending().await
}

async fn open_session(database: DatabaseId) -> Option<Session> {
    Session::open(&get_current_node().get_server()?, database).await
}

async fn append_value(session: &mut Session) -> Option<()> {
    let statement = Statement::Append(1, get_cluster().oracle.create_value());
    session
        .run_request(vec![statement.into()], true)
        .await
        .ok()
        .map(drop)
}
