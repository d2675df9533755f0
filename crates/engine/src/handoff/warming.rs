//! Warming a candidate from the old writer.
//!
//! A candidate runs no requests. It follows the log with [`Database::apply_record`] or
//! [`Database::skip_to`], and takes pages that the old writer copied at the candidate's head.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use futures::{FutureExt, StreamExt, stream};
use hashlink::LinkedHashSet;
use tenure_pages::{PageMiss, Snapshot};
use tenure_protocol::Lsn;
use tenure_protocol::page::{PAGE_SIZE, PageImage, PageNumber};
use tenure_protocol::record::Record;
use tenure_protocol::schema_pages::SchemaReferences;
use tenure_protocol::statement::{PragmaSet, SessionState};
use tenure_sql::Translation;
use tokio::sync::mpsc::unbounded_channel;
use tokio::sync::oneshot;
use tokio::task::yield_now;
use tokio::time::timeout;

use crate::connection::{Connection, SharedPlan};
use crate::state::SessionSlot;
use crate::task::Task;
use crate::workers::{Job, WarmingJob};
use crate::{Database, EngineError, HotStatement};

/// How many statements each connection compiles ahead. A further one is used only while requests wait
/// for pages on all before it.
const WARM_STATEMENT_COUNTS: [usize; 6] = [usize::MAX, 128, 16, 16, 16, 16];
/// Fewer statements are not worth a thread.
const MIN_BACKGROUND_STATEMENT_COUNT: usize = 64;
/// Each yield lets the candidate install the pages that have arrived.
const STATEMENTS_PER_YIELD: usize = 8;
/// This many of the hottest plans go to every executor, since their statements overflow the queue of one.
const COMMON_PLAN_COUNT: usize = 128;
/// Several times what an idle executor needs for its share of a full plan cache.
const EXECUTOR_WARMING_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_SCHEMA_PAGE_COUNT: usize = 512;
const MAX_SCHEMA_TREE_DEPTH: usize = 3;

impl Database {
    /// Returns cached pages, most recently used first.
    pub fn list_hot_pages(&self, limit: usize) -> Vec<PageNumber> {
        self.shared
            .store
            .cache
            .borrow()
            .iter_hot_pages()
            .take(limit)
            .collect()
    }

    /// Returns those of the pages that are cached, as of the head. They share their memory with the cache.
    pub fn copy_cached_pages(&self, page_numbers: &[PageNumber]) -> Vec<PageImage> {
        let cache = self.shared.store.cache.borrow();
        let share_page = |&number| {
            let data = Bytes::from_owner(cache.get_stamped_head_page(number)?.clone());
            Some(PageImage { number, data })
        };
        page_numbers.iter().filter_map(share_page).collect()
    }

    /// Returns the pages of `sqlite_schema`, as far as cached ones refer to them. A writer seldom
    /// reads them after its connections have opened, so they are not among its hot pages.
    pub fn list_schema_pages(&self) -> Vec<PageNumber> {
        let cache = self.shared.store.cache.borrow();
        let (mut references, mut index) = (SchemaReferences::default(), 0);
        references.child_pages.push(1);
        while index < references.child_pages.len().min(MAX_SCHEMA_PAGE_COUNT) {
            let number = references.child_pages[index];
            if let Some(page) = cache.get_head_page(number) {
                references.add_page(number, page);
            }
            index += 1;
        }
        let is_valid = |number: &PageNumber| (1..=cache.get_head().page_count).contains(number);
        (references
            .child_pages
            .into_iter()
            .take(index)
            .filter(is_valid))
        .collect()
    }

    /// Returns cached statements, most recently used first.
    pub fn list_hot_statements(&self, limit: usize) -> Vec<HotStatement> {
        let mut statements = LinkedHashSet::new();
        let mut add_statement = |statement: &HotStatement| {
            if statements.len() < limit && !statements.contains(statement) {
                statements.insert(statement.clone());
            }
        };
        self.shared.pool.visit_hot_statements(&mut add_statement);
        let sessions = self.shared.sessions.borrow();
        let connections = sessions.values().filter_map(|slot| match slot {
            SessionSlot::Idle(session) => session.connection.as_deref(),
            SessionSlot::Running(_) => None,
        });
        (connections.flat_map(Connection::iter_hot_statements))
            .take(2 * limit)
            .for_each(add_statement);
        statements.into_iter().collect()
    }

    /// Returns the results of the scans of legacy columns, from index `start` on.
    pub fn list_scan_results(&self, start: usize) -> Vec<(String, Lsn, i64)> {
        self.shared.pool.get_scan_cache().list_results(start)
    }

    pub fn install_scan_results(&self, results: Vec<(String, Lsn, i64)>) {
        for (identity, lsn, result) in results {
            self.shared
                .pool
                .get_scan_cache()
                .add_result(identity, lsn, result);
        }
    }

    pub fn count_connections(&self) -> usize {
        self.shared.pool.count_connections()
    }

    /// Caches `pages`, which are as of the head and in descending order of priority. Those that do not
    /// fit are dropped, so that they evict nothing that an earlier call installed.
    pub fn install_pages(&self, pages: Vec<PageImage>) -> Result<(), EngineError> {
        let page_count = self.get_page_count();
        let is_invalid = |page: &&PageImage| {
            page.data.len() != PAGE_SIZE || !(1..=page_count).contains(&page.number)
        };
        if let Some(page) = pages.iter().find(is_invalid) {
            return Err(EngineError::InvalidPage {
                number: page.number,
                size: page.data.len(),
                page_count,
            });
        }
        self.install_unchanged_pages(pages, self.get_head_lsn());
        Ok(())
    }

    /// Like [`Self::install_pages`], for `pages` as of `lsn`. It skips those written since.
    pub fn install_unchanged_pages(&self, pages: Vec<PageImage>, lsn: Lsn) {
        let mut cache = self.shared.store.cache.borrow_mut();
        for PageImage { number, data } in pages {
            cache.install_unused_page(number, lsn, data);
        }
    }

    /// Applies the record that follows the head to the cached pages.
    pub fn apply_record(&self, record: &[u8]) -> Result<(), EngineError> {
        let record = Record::decode(record)?;
        self.shared.store.cache.borrow_mut().apply_record(&record)?;
        Ok(())
    }

    /// Moves the head to `lsn` and drops `changed_pages`: all that the skipped records changed.
    pub fn skip_to(
        &self,
        lsn: Lsn,
        page_count: u32,
        changed_pages: &[PageNumber],
    ) -> Result<(), EngineError> {
        let head_lsn = self.get_head_lsn();
        if lsn < head_lsn {
            return Err(EngineError::BackwardSkip { head_lsn, lsn });
        }
        (self.shared.store.cache.borrow_mut()).skip_to(lsn, page_count, changed_pages);
        Ok(())
    }

    /// Parses the schema and compiles `statements` in up to `connection_count` connections.
    /// A statement that does not compile is skipped. Pages and records may arrive meanwhile.
    pub async fn prepare_statements(&self, statements: Vec<HotStatement>, connection_count: usize) {
        if connection_count == 0 {
            return;
        }
        let statements = Arc::<[_]>::from(statements);
        self.load_schema_pages().await;
        let mut translator = match statements.len() >= MIN_BACKGROUND_STATEMENT_COUNT {
            true => self.open_warm_connection().await,
            false => None,
        };
        let schema_lsn = translator.as_ref().map(|it| it.view.get_schema_lsn());
        let other_count =
            connection_count.min(WARM_STATEMENT_COUNTS.len()) - translator.iter().len();
        let (translation_task, (sender, mut translations)) =
            (self.create_task(), unbounded_channel());
        let translate = async {
            let translate =
                |it: &mut Connection| it.translate_hot_statements(statements.clone(), sender);
            if let Some(translator) = &mut translator
                && let Err(error) = translator.run(&translation_task, translate).await
            {
                // `run` has cleared it, and translations may still be queued.
                translation_task.failure.report_error(error);
            }
        };
        let compile = async {
            let connections =
                stream::iter(0..other_count.max(1)).filter_map(|_| self.open_warm_connection());
            let mut connections = connections.collect::<Vec<_>>().await.into_iter();
            if let Some(connection) = connections.next() {
                let has_same_schema = schema_lsn == Some(connection.view.get_schema_lsn());
                // After a failed page read, a translation may lack the types of its columns.
                let is_valid = |_: &_| has_same_schema && !translation_task.failure.has_error();
                let receive_translation = async || translations.recv().await?.filter(is_valid);
                self.compile_statements(connection, &statements, receive_translation)
                    .await;
            }
            connections
        };
        let ((), connections) = join(translate, compile).await;
        for (connection, count) in connections
            .chain(translator)
            .zip(&WARM_STATEMENT_COUNTS[1..])
        {
            let statements = &statements[..statements.len().min(*count)];
            self.compile_statements(connection, statements, async || None)
                .await;
        }
    }

    /// Follows [`Self::prepare_statements`], if the load needs executors. Each parses the schema and compiles the plans
    /// that it is likely to get.
    pub async fn prepare_executors(&self) {
        let (shared, executors) = (&self.shared, &self.shared.executors);
        if executors.count_executors() == 0 {
            return;
        }
        let prepare = async {
            let pages = loop {
                match shared.store.share_pages() {
                    Some(pages) => break pages,
                    None => yield_now().await,
                }
            };
            let snapshot = Snapshot::open_at_head(&shared.store);
            let send_job = |(index, plans)| {
                let (completion, receiver) = oneshot::channel();
                let job = Job::Warming(Box::new(WarmingJob {
                    plans,
                    version: snapshot.get_version(),
                    pages: pages.clone(),
                    completion,
                }));
                executors.send_job(&shared.config, &shared.task_context, index, job);
                receiver
            };
            join_all(
                self.distribute_hot_plans()
                    .into_iter()
                    .enumerate()
                    .map(send_job),
            )
            .await
        };
        let _ = timeout(EXECUTOR_WARMING_TIMEOUT, prepare).await;
    }

    /// Returns the plans of each executor, the hottest first.
    fn distribute_hot_plans(&self) -> Vec<Vec<(u64, Arc<SharedPlan>)>> {
        let (executors, state) = (&self.shared.executors, SessionState::default());
        let Some(mut connection) = self.shared.take_idle_connection(state.pragmas) else {
            return Vec::new();
        };
        connection.view.open_snapshot();
        let mut plans_by_executor = vec![Vec::new(); executors.count_executors()];
        let statements = Vec::from_iter(connection.iter_hot_statements().cloned());
        // Each lookup makes its plan the most recently used.
        for (
            rank,
            HotStatement {
                sql,
                parameter_types,
            },
        ) in statements.iter().enumerate().rev()
        {
            let plan =
                connection.find_cached_plan(&state, sql, parameter_types, &Default::default());
            let Some(plan) = plan
                .as_ref()
                .and_then(|it| connection.get_dispatch_plan(it))
            else {
                continue;
            };
            let table = plan.first_table.filter(|_| rank >= COMMON_PLAN_COUNT);
            for (index, plans) in plans_by_executor.iter_mut().enumerate() {
                if table.is_none_or(|it| executors.choose_executor(it) == index) {
                    plans.push((plan.id, plan.shared.clone()));
                }
            }
        }
        self.shared.return_connection(connection);
        plans_by_executor.iter_mut().for_each(|it| it.reverse());
        plans_by_executor
    }

    /// Compiles `statement` on an idle connection, unless that would wait. Tests use it to reach the direct path.
    pub fn try_compile_statement(&self, statement: &HotStatement) {
        let Some(mut connection) = self.shared.take_idle_connection(PragmaSet::default()) else {
            return;
        };
        let mut task = self.create_task();
        task.usage.can_yield = false;
        task.set_miss_deferral(true);
        connection.view.open_snapshot();
        let (sql, types) = (&statement.sql, &statement.parameter_types);
        (connection.prepare_plan(&task, sql, types, &Default::default())).now_or_never();
        self.shared.return_connection(connection);
    }

    /// Compiles `statements` from the last to the first, and gives `connection` to the pool.
    async fn compile_statements(
        &self,
        mut connection: Box<Connection>,
        statements: &[HotStatement],
        mut receive_translation: impl AsyncFnMut() -> Option<Translation>,
    ) {
        let task = self.create_task();
        for (index, statement) in statements.iter().enumerate().rev() {
            if index % STATEMENTS_PER_YIELD == 0 {
                yield_now().await;
            }
            if let Some(translation) = receive_translation().await {
                connection.cache_translation(statement, translation);
            }
            if self.shared.is_closed.get() {
                return;
            }
            let (sql, types) = (&statement.sql, &statement.parameter_types);
            let _ = (connection.prepare_plan(&task, sql, types, &Default::default())).await;
        }
        if connection.release_snapshot().is_ok() {
            self.shared.pool.return_connection(connection, true);
        }
    }

    /// Returns a connection that has a snapshot and has parsed the schema, if the pool has room.
    async fn open_warm_connection(&self) -> Option<Box<Connection>> {
        let (pragmas, schema_lsn) = (
            PragmaSet::default(),
            self.shared.store.get_head().schema_lsn,
        );
        let mut connection = (self.shared.pool.try_take_connection(pragmas, schema_lsn)).ok()??;
        connection.view.open_snapshot();
        let synchronize = |connection: &mut Connection| connection.synchronize(pragmas);
        (connection.run(&self.create_task(), synchronize).await).ok()?;
        Some(connection)
    }

    /// Fetches each level of the schema's B-tree at once. SQLite would miss one page at a time.
    async fn load_schema_pages(&self) {
        let store = &self.shared.store;
        for _ in 0..MAX_SCHEMA_TREE_DEPTH {
            let (version, mut numbers) = (store.get_head(), self.list_schema_pages());
            numbers.retain(|number| !store.cache.borrow().contains_page(*number, version.lsn));
            let load_page = |number| store.load_page(PageMiss::new(number, version));
            join_all(numbers.into_iter().map(load_page)).await;
        }
    }

    pub(crate) fn create_task(&self) -> Task {
        Task::new(self.shared.task_context.clone(), SessionState::default())
    }
}
