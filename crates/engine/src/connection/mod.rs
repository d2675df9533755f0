//! A SQLite connection with its view of the pages and its cache of plans.
//!
//! A session borrows a connection from the [`ConnectionPool`] for one statement, also inside a
//! transaction. It keeps one only for temp objects, a streaming cursor or page writes. Before each
//! statement, the connection catches up with the schema of its snapshot and with the session's PRAGMAs.

mod change_counts;
mod descriptor;
mod explained_names;
mod import_mode;
mod migration_step;
mod nested;
mod plan;
mod pool;
mod recheck;
mod running_plan;
mod schema;
mod shared_plan;
mod sqlite_transaction;
mod table_scans;
mod temp;
mod templates;
mod translation;
mod variants;
mod warming;

use std::rc::{Rc, Weak};

use rustc_hash::FxHashMap;
use tenure_pages::{PageStore, PageView};
use tenure_protocol::statement::{Execution, PragmaSet, SessionState, Settings, TypeOid};
use tenure_protocol::{ClusterVersion, Lsn, SqlError, SqlState};
use tenure_runtime::limits::{Limits, create_limit_error};
use tenure_runtime::memory::Reservation;
use tenure_sql::{SearchPath, Template, Translation, is_migration_step, is_schema_edit};

pub use self::change_counts::count_changes;
pub use self::descriptor::{DatabaseLock, PlanDescriptor, ResultDependency, StatementKind};
pub use self::migration_step::MigrationStep;
pub use self::nested::NestedPlan;
use self::plan::StatementCache;
pub use self::plan::{HotStatement, Plan};
pub use self::pool::ConnectionPool;
use self::pool::PoolSlot;
pub use self::running_plan::{Progress, RunningPlan, describe_plan};
use self::schema::{ConnectionSchema, RelationCache, SharedRelationCache};
pub use self::shared_plan::{DispatchPlan, INITIAL_ROWS_CAPACITY, SharedPlan};
use self::sqlite_transaction::SqliteSavepoints;
use self::temp::TempState;
use self::templates::TemplateCache;
use self::translation::translate_statement;
use crate::sqlite::{Handle, TransactionState, check_pragma_change, format_pragma_changes};
use crate::statistics::UnknownParameters;
use crate::task::{Task, run_coroutine};

/// These read the schema, so they wait for the first snapshot. SQLite's own cache is small, because
/// it duplicates the shared one.
///
/// A temp database that is already open must keep its journal mode. In the mode `MEMORY`, SQLite's rollback
/// after a failed write empties the cache, which has the only copy of some committed temp pages.
const INITIAL_PRAGMAS: &str =
    "PRAGMA main.journal_mode = MEMORY; PRAGMA synchronous = OFF; PRAGMA cache_size = 64;";

pub struct Connection {
    pub handle: Rc<Handle>,
    pub view: Rc<PageView>,
    pub temp: TempState,
    savepoints: SqliteSavepoints,
    plans: StatementCache<Rc<Plan>>,
    /// On an executor, some of `plans` by the id of their [`DispatchPlan`].
    plans_by_id: FxHashMap<u64, Weak<Plan>>,
    templates: TemplateCache,
    pub routines: nested::LoadedRoutines,
    /// Increases whenever the plans are cleared.
    pub plan_generation: u64,
    relations: Rc<RelationCache>,
    shared_relations: Rc<SharedRelationCache>,
    /// The schema version that the caches above belong to, if it is known.
    schema_lsn: Option<Lsn>,
    /// [`Self::find_private_scan_lsn`] when those caches were chosen.
    private_scan_lsn: Option<Lsn>,
    has_initial_pragmas: bool,
    /// SQLite's copy of the schema may have changes that no commit has confirmed.
    has_uncommitted_schema: bool,
    /// Such changes have been rolled back.
    has_invalid_schema: bool,
    pragmas: PragmaSet,
    /// Replaces the cluster version during one translation.
    translation_version: Option<ClusterVersion>,
    /// The search path of the statement whose plan was looked up last.
    search_path: SearchPath,
    /// The settings from which `search_path` was parsed, if they are known.
    settings: Option<Settings>,
    /// Cleared for good once the connection has held anything that another session must not see.
    is_shareable: bool,
    max_sql_size_bytes: usize,
    /// Present while the connection counts against the pool's capacity.
    pool_slot: Option<PoolSlot>,
}

impl Connection {
    fn open(
        store: Rc<PageStore>,
        shared_relations: Rc<SharedRelationCache>,
        limits: Limits,
    ) -> Result<Self, SqlError> {
        let view = Rc::new(PageView::new(store, limits));
        Ok(Self {
            handle: Handle::open(view.clone(), &limits)?,
            view,
            temp: TempState::default(),
            savepoints: SqliteSavepoints::default(),
            plans: StatementCache::default(),
            plans_by_id: FxHashMap::default(),
            templates: TemplateCache::default(),
            routines: Default::default(),
            plan_generation: 0,
            relations: Rc::default(),
            shared_relations,
            schema_lsn: None,
            private_scan_lsn: None,
            has_initial_pragmas: false,
            has_uncommitted_schema: false,
            has_invalid_schema: false,
            translation_version: None,
            pragmas: PragmaSet::default(),
            search_path: SearchPath::DEFAULT,
            settings: None,
            is_shareable: true,
            max_sql_size_bytes: limits.max_sql_size_bytes,
            pool_slot: None,
        })
    }

    /// Runs `function` on a coroutine, where SQLite may wait for pages. The view must be open.
    pub async fn run<T>(
        &mut self,
        task: &Task,
        function: impl FnOnce(&mut Self) -> Result<T, SqlError>,
    ) -> Result<T, SqlError> {
        self.view.check_base()?;
        run_coroutine(task, || {
            (self.handle).set_last_insert_rowid(task.environment.state.get().last_insert_rowid);
            task.environment.handle.replace(Rc::downgrade(&self.handle));
            task.environment.view_lsn.set(self.view.get_lsn());
            let result = function(self);
            self.is_shareable &= !task.environment.has_changed_table_option.take();
            result
        })
        .await
    }

    /// Lets the pool open another connection, because a session keeps this one between requests.
    pub fn release_pool_slot(&mut self) {
        self.pool_slot = None;
    }

    /// Returns the plan that [`Self::prepare_plan`] would, if that needs no compilation.
    pub fn find_cached_plan(
        &mut self,
        state: &SessionState,
        sql: &[u8],
        parameter_types: &[TypeOid],
        settings: &Settings,
    ) -> Option<Rc<Plan>> {
        if self.settings.as_ref() != Some(settings) {
            self.search_path = SearchPath::for_translation(settings);
            self.settings = Some(settings.clone());
        }
        if self.schema_lsn != Some(self.view.get_schema_lsn())
            || self.pragmas != state.pragmas
            || state.is_login_read_only && !self.relations.schema.has_connect_privilege()
            || self.private_scan_lsn != self.find_private_scan_lsn()
        {
            return None;
        }
        match self.plans.get(sql, parameter_types, &self.search_path) {
            Some(plan) if plan.is_reusable() => Some(plan.clone()),
            _ => (self.templates).get(
                &self.extract_template(sql, parameter_types)?,
                &self.search_path,
            ),
        }
    }

    fn extract_template<'a>(
        &self,
        sql: &'a [u8],
        parameter_types: &[TypeOid],
    ) -> Option<Template<'a>> {
        (str::from_utf8(sql).ok())
            .filter(|sql| parameter_types.is_empty() && sql.len() <= self.max_sql_size_bytes)
            .and_then(Template::extract)
    }

    pub async fn prepare_plan(
        &mut self,
        task: &Task,
        sql: &[u8],
        parameter_types: &[TypeOid],
        settings: &Settings,
    ) -> Result<Rc<Plan>, SqlError> {
        let state = task.environment.state.get();
        if let Some(plan) = self.find_cached_plan(&state, sql, parameter_types, settings) {
            return Ok(plan);
        }
        self.evict_excess_plans(task.context.memory_account.has_spare_memory());
        let template = self.extract_template(sql, parameter_types);
        let (translation, plan) = self
            .run(task, |connection| {
                connection.synchronize(state.pragmas)?;
                if state.is_login_read_only {
                    connection.get_session_schema().check_connect_privilege()?;
                }
                let plan = connection.create_plan(sql, parameter_types)?;
                if plan.effects.checks_integrity {
                    connection.refresh_full_text_indexes()?;
                }
                let shared_plan =
                    template.and_then(|it| connection.record_template(task, &it, &plan));
                Ok((plan.translation.clone(), shared_plan.unwrap_or(plan)))
            })
            .await?;
        if plan.is_reusable() {
            (self.relations.translations.borrow_mut()).insert(
                sql,
                parameter_types,
                &self.search_path,
                translation,
            );
            self.plans
                .insert(sql, parameter_types, &self.search_path, plan.clone());
        }
        Ok(plan)
    }

    /// Returns the plan that `execution` has in the cluster version `version`. It uses no cache.
    pub async fn prepare_plan_at_version(
        &mut self,
        task: &Task,
        execution: &Execution,
        version: ClusterVersion,
    ) -> Result<Rc<Plan>, SqlError> {
        self.set_search_path(SearchPath::for_translation(&execution.settings));
        let prepare_plan = |connection: &mut Self| {
            connection.synchronize(task.environment.state.get().pragmas)?;
            connection.translation_version = Some(version);
            let sql = String::from_utf8_lossy(&execution.sql);
            let result = translate_statement(
                &sql,
                &execution.parameter_types,
                &connection.search_path,
                connection,
                &connection.relations.schema,
            );
            connection.translation_version = None;
            connection
                .compile_translation(result?.0.into())
                .map(Rc::new)
        };
        self.run(task, prepare_plan).await
    }

    /// Like [`Self::prepare_plan`], for a worker. The writer's thread has compiled the one statement of
    /// `translation` at the same schema.
    pub async fn prepare_translated_plan(
        &mut self,
        task: &Task,
        translation: &Translation,
    ) -> Result<Rc<Plan>, SqlError> {
        let (sql, types) = (&translation.statements[0], &translation.parameter_types);
        self.evict_excess_plans(task.context.memory_account.has_spare_memory());
        let prepare_plan = |connection: &mut Self| {
            connection.synchronize(task.environment.state.get().pragmas)?;
            if let Some(plan) = connection
                .plans
                .get(sql.as_bytes(), types, &SearchPath::DEFAULT)
                && plan.is_reusable()
                && *plan.translation == *translation
            {
                return Ok(plan.clone());
            }
            let plan = Rc::new(Plan::compile_unchecked(
                connection,
                translation.clone().into(),
                Some(sql),
                (&UnknownParameters, &[]),
            )?);
            (connection.plans).insert(sql.as_bytes(), types, &SearchPath::DEFAULT, plan.clone());
            Ok(plan)
        };
        self.run(task, prepare_plan).await
    }

    /// Returns whether it has loaded the schema that was committed at `schema_lsn`.
    pub fn has_schema(&self, schema_lsn: Lsn) -> bool {
        self.schema_lsn == Some(schema_lsn) && !self.has_invalid_schema
    }

    /// Catches up with the snapshot's schema.
    pub fn synchronize_schema(&mut self) -> Result<(), SqlError> {
        self.synchronize(self.pragmas)
    }

    /// Catches up with the snapshot's schema and with `pragmas`.
    pub fn synchronize(&mut self, pragmas: PragmaSet) -> Result<(), SqlError> {
        let schema_lsn = Some(self.view.get_schema_lsn());
        let private_scan_lsn = self.find_private_scan_lsn();
        if self.schema_lsn != schema_lsn
            || self.has_invalid_schema
            || self.private_scan_lsn != private_scan_lsn
        {
            self.clear_plans();
            self.private_scan_lsn = private_scan_lsn;
            let schema_load = self.pool_slot.as_ref().map(PoolSlot::start_schema_load);
            self.schema_lsn = None;
            if !self.has_initial_pragmas {
                self.handle.execute_trusted(INITIAL_PRAGMAS)?;
                self.has_initial_pragmas = true;
            } else if self.has_invalid_schema {
                self.handle.reset_schema()?;
            }
            // SQLite notices another connection's schema change only when it runs a statement.
            let object_count: u32 = self.handle.run_trusted(|connection| {
                let sql = "SELECT count(*) FROM main.sqlite_schema";
                connection.query_row(sql, [], |row| row.get(0))
            })?;
            if let Some(schema_load) = schema_load {
                schema_load.finish(object_count as usize);
            }
            (self.schema_lsn, self.has_invalid_schema) = (schema_lsn, false);
            if self.is_shareable
                && private_scan_lsn.is_none()
                && self.pragmas == PragmaSet::default()
                && self.handle.get_temp_version().is_none()
                && !self.has_uncommitted_writes()
            {
                self.set_relations(self.shared_relations.get_cache(self.view.get_schema_lsn()));
            }
        }
        if self.pragmas != pragmas {
            check_pragma_change(self.pragmas, pragmas, !self.handle.is_autocommit())?;
            self.clear_plans();
            let sql = format_pragma_changes(self.pragmas, pragmas);
            // After a failure it is unknown which of them took effect.
            self.handle
                .execute_trusted(&sql)
                .and_then(|()| self.set_triggers_enabled(!pragmas.is_import_mode()))
                .inspect_err(|_| self.is_shareable = false)?;
            self.pragmas = pragmas;
        }
        Ok(())
    }

    /// FTS5 caches the list of its segments. A query revalidates that list, but an integrity check
    /// does not.
    fn refresh_full_text_indexes(&self) -> Result<(), SqlError> {
        const SQL: &str = "SELECT format('SELECT 1 FROM main.\"%w\" WHERE rowid = 0', name) \
             FROM main.sqlite_schema WHERE rootpage = 0 AND type = 'table' AND instr(lower(sql), 'fts5')";
        self.handle.run_trusted(|connection| {
            let mut statement = connection.prepare(SQL)?;
            for query in statement.query_map([], |row| row.get::<_, String>(0))? {
                // The check itself reports a table that cannot be read.
                let _ = (connection.prepare(&query?)).and_then(|mut query| query.exists([]));
            }
            Ok(())
        })
    }

    /// Drivers describe a statement without parameter types, and execute it with the inferred ones.
    /// Both forms share one plan if their translations are equal.
    fn create_plan(
        &mut self,
        sql: &[u8],
        parameter_types: &[TypeOid],
    ) -> Result<Rc<Plan>, SqlError> {
        let (translation, _reservation) = self.translate_sql(sql, parameter_types)?;
        let other_types = match parameter_types {
            [] => &*translation.parameter_types,
            _ => &[],
        };
        match self.plans.get(sql, other_types, &self.search_path) {
            Some(plan) if plan.is_reusable() && plan.translation == translation => Ok(plan.clone()),
            _ => self.compile_translation(translation).map(Rc::new),
        }
    }

    fn translate_sql(
        &self,
        sql: &[u8],
        parameter_types: &[TypeOid],
    ) -> Result<(Rc<Translation>, Option<Reservation>), SqlError> {
        if sql.len() > self.max_sql_size_bytes {
            let limit = self.max_sql_size_bytes as u64;
            return Err(create_limit_error(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                "the statement's text",
                limit,
            ));
        }
        let cached = self
            .relations
            .translations
            .borrow_mut()
            .get(sql, parameter_types, &self.search_path)
            .cloned();
        if let Some(translation) = cached {
            return Ok((translation, None));
        }
        let sql = str::from_utf8(sql).map_err(|error| {
            SqlError::new(
                SqlState::CHARACTER_NOT_IN_REPERTOIRE,
                format!("the statement is not UTF-8: {error}"),
            )
        })?;
        let (translation, reservation) = translate_statement(
            sql,
            parameter_types,
            &self.search_path,
            self,
            &self.relations.schema,
        )?;
        Ok((translation.into(), reservation))
    }

    fn get_schema(&self) -> ConnectionSchema<'_> {
        ConnectionSchema {
            handle: &self.handle,
        }
    }

    fn compile_translation(&self, translation: Rc<Translation>) -> Result<Plan, SqlError> {
        let statement = match &*translation.statements {
            [statement] => Some(statement.as_str()),
            _ => None,
        };
        Plan::compile(self, translation.clone(), statement)
    }

    /// Compiles the statement at `index` of a script, after those before it have run. An edit of
    /// `sqlite_schema` runs at once instead.
    pub fn compile_script_statement(
        &mut self,
        translation: &Rc<Translation>,
        index: usize,
    ) -> Result<Rc<Plan>, SqlError> {
        let mut sql = Some(translation.statements[index].as_str());
        if let Some(edit) = sql.take_if(|sql| is_schema_edit(sql)) {
            self.begin_schema_change();
            match is_migration_step(edit) {
                true => self.run_migration_step()?,
                false => self.handle.edit_schema(edit)?,
            }
        }
        Plan::compile(self, translation.clone(), sql).map(Rc::new)
    }

    pub fn begin_schema_change(&mut self) {
        self.has_uncommitted_schema = true;
        self.clear_plans();
    }

    /// Follows a change of the statistics. A reopened cursor needs the same plan from each connection at its snapshot.
    pub fn reload_statistics(&mut self) -> Result<(), SqlError> {
        self.discard_uncommitted_schema();
        (tenure_sql::render_schema_version_change().iter())
            .try_for_each(|sql| self.handle.edit_schema(sql))
    }

    /// Must accompany each rollback. SQLite keeps an uncommitted schema that it has loaded again since
    /// the change, and would take it for that of the next commit, which has the same cookie.
    pub fn discard_uncommitted_schema(&mut self) {
        if self.has_uncommitted_schema {
            self.has_invalid_schema = true;
            self.clear_plans();
        }
    }

    /// Frees a bounded number of plans if a cache exceeds its size limit. Returns whether it freed any.
    fn evict_excess_plans(&mut self, has_spare_memory: bool) -> bool {
        let has_evicted = self.plans.evict_excess_programs(has_spare_memory);
        (self.templates.states).evict_excess_programs(has_spare_memory) || has_evicted
    }

    pub fn clear_plans(&mut self) {
        self.plans = StatementCache::default();
        self.plans_by_id = FxHashMap::default();
        self.templates = TemplateCache::default();
        self.routines = Default::default();
        self.handle.forget_serial_keys();
        self.plan_generation += 1;
        self.set_relations(Rc::default());
    }

    fn set_relations(&mut self, relations: Rc<RelationCache>) {
        self.handle
            .catalog_cache
            .replace(relations.schema.catalog.clone());
        let shared_cache = self.shared_relations.get_newest_cache();
        (self.handle.has_shared_catalog)
            .set(shared_cache.is_some_and(|it| Rc::ptr_eq(&it, &relations)));
        self.relations = relations;
    }

    pub fn iter_hot_statements(&self) -> impl Iterator<Item = &HotStatement> {
        self.plans.iter_hot_statements()
    }

    fn has_uncommitted_writes(&self) -> bool {
        self.has_uncommitted_schema || self.has_uncommitted_temp_writes()
    }

    pub fn has_uncommitted_temp_writes(&self) -> bool {
        self.handle.get_transaction_state(c"temp") == TransactionState::Write
    }

    /// SQLite also opens the temp database for writing to alter a table of the main one, which does not count.
    pub fn has_uncommitted_temp_objects(&self) -> bool {
        (self.temp.has_objects || self.temp.may_have_new_objects)
            && self.has_uncommitted_temp_writes()
    }
}
