//! The variables that SQL functions and SQLite's callbacks read and write.

use std::cell::{Cell, RefCell};
use std::rc::Weak;
use std::sync::Arc;

use tenure_protocol::statement::{Execution, SessionState, Settings, Step};
use tenure_protocol::{Lsn, SessionId};
use tenure_runtime::clock::get_unix_time_us;
use tenure_sql::SystemCatalog;
use tenure_sql::schema::CatalogCache;
use tenure_sql::settings::TRANSACTION_AGE_ENTRY;
use tenure_transaction::ChannelActions;

use super::nested::NestedRecord;
use super::{IdSupply, StepInputs};
use crate::sequences::StatementSequences;
use crate::sqlite::{Handle, PreparedIndexChange};

#[derive(Default)]
pub struct StatementEnvironment {
    /// The session's state, which SQL functions read and statements update.
    pub state: Cell<SessionState>,
    pub inputs: RefCell<StepInputs>,
    pub nested: RefCell<NestedRecord>,
    /// `None` in a batch and on a worker.
    pub session: Cell<Option<SessionId>>,
    /// The result of `pg_backend_pid()`.
    pub process_id: Cell<i32>,
    /// The settings of the statement that is running.
    pub settings: RefCell<Settings>,
    /// The connection from which SQL functions read the catalog.
    pub handle: RefCell<Weak<Handle>>,
    /// The LSN of the view of `handle` when its coroutine started.
    pub view_lsn: Cell<Lsn>,
    /// A SQL function is loading the catalog, whose reads then count as those of `sqlite_schema`.
    pub is_loading_catalog: Cell<bool>,
    /// A cached catalog needs no cursor, so this stands for its read until the statement's access ends.
    pub has_used_catalog: Cell<bool>,
    /// Like `has_used_catalog`, until the statement ends.
    pub has_read_catalog: Cell<bool>,
    /// The catalog of a session's own cache, if that may not keep it after the request.
    pub own_catalog: RefCell<Option<(CatalogCache, Arc<dyn SystemCatalog>)>>,
    /// Present from the first attempt of a write until its statement ends.
    pub sequences: RefCell<Option<StatementSequences>>,
    /// Present on an executor, instead of `sequences`.
    pub id_supply: RefCell<Option<IdSupply>>,
    /// Present while a `CREATE INDEX` or `DROP INDEX` that has prepared its work excludes other commits.
    pub index_change: RefCell<Option<Weak<dyn PreparedIndexChange>>>,
    /// The transaction's, while a write runs.
    pub channel_actions: RefCell<Option<ChannelActions>>,
    /// The transaction's `PRAGMA defer_foreign_keys`, for a statement that reads it.
    pub defers_foreign_keys: Cell<bool>,
    /// FTS5 has stored an option. It keeps that in the connection even after a rollback.
    pub has_changed_table_option: Cell<bool>,
}

impl StatementEnvironment {
    /// Returns a Unix time that is the same throughout one step.
    pub fn get_step_time_us(&self) -> u64 {
        *self
            .inputs
            .borrow_mut()
            .time_us
            .get_or_insert_with(get_unix_time_us)
    }

    /// Follows the release of the locks of an undone attempt.
    pub fn record_lock_loss(&self) {
        (self.sequences.borrow_mut().iter_mut()).for_each(|it| it.has_lost_locks = true);
    }

    /// Records the step's time as the start of a transaction, or else clears that.
    pub fn set_transaction_time(&self, is_beginning: bool) {
        self.state.update(|state| SessionState {
            transaction_time_us: is_beginning.then(|| self.get_step_time_us()),
            ..state
        });
    }

    /// Precedes `steps`, whose first one is outside a transaction.
    pub fn start_transaction(&self, steps: &[Step]) {
        self.set_transaction_time(matches!(steps, [Step::Begin(_), ..]));
        if let [Step::Begin(_), first_step, ..] = steps {
            self.subtract_transaction_age(first_step);
        }
    }

    /// A gateway holds `BEGIN` until `first_step`, which says for how long.
    fn subtract_transaction_age(&self, first_step: &Step) {
        if let Step::Execute(Execution { settings, .. }) | Step::Describe { settings, .. } =
            first_step
            && let Some(Ok(age_us)) = settings.get(TRANSACTION_AGE_ENTRY).map(str::parse)
        {
            self.state.update(|state| SessionState {
                transaction_time_us: state
                    .transaction_time_us
                    .map(|it| it.saturating_sub(age_us)),
                ..state
            });
        }
    }
}
