//! Which rows a plan touches, as concurrency control needs to know. Each fact is derived at its first
//! use, so a statement that meets no other transaction pays for none.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use tenure_protocol::SqlError;
use tenure_protocol::statement::Execution;
use tenure_sql::{Insert, TableFilter, Value, has_subquery};

use super::schema::RowidKind;
use super::{Connection, Plan, RunningPlan};
use crate::row_locks::{RowKey, TableKey};
use crate::sqlite::{Statement, StepResult};
use crate::task::Task;

/// The instructions with which SQLite moves on to another row.
const LOOP_OPCODES: [&str; 4] = ["Next", "Prev", "VNext", "Yield"];

#[derive(Default)]
pub(super) struct RowAccess {
    has_subquery: OnceCell<bool>,
    insert_target: OnceCell<Option<InsertTarget>>,
    /// The same insert, with its rowids from a sequence.
    reserving_plan: OnceCell<Option<Rc<Plan>>>,
    /// A query for one rowid of the insert's table.
    rowid_probe: OnceCell<Option<Rc<RefCell<Statement>>>>,
    /// For a query by a unique key: its table, and a query for the rowid that it finds.
    lookup: OnceCell<Option<(TableKey, Rc<Plan>)>>,
}

#[derive(Clone)]
pub struct InsertTarget {
    pub table: TableKey,
    pub rowid_kind: RowidKind,
    pub has_conflict_clause: bool,
}

impl Plan {
    /// Returns whether a write can depend on rows that it neither changes nor refers to.
    pub fn reads_other_rows(&self) -> bool {
        let has_subquery = || self.get_sql().is_none_or(has_subquery);
        self.effects.has_nested_query || *self.row_access.has_subquery.get_or_init(has_subquery)
    }

    fn get_sql(&self) -> Option<&str> {
        match &*self.translation.statements {
            [sql] => Some(sql),
            _ => None,
        }
    }
}

/// Each `plan` must be of this connection, whose view must be open.
impl Connection {
    pub async fn find_insert_target(
        &mut self,
        task: &Task,
        plan: &Plan,
    ) -> Result<Option<InsertTarget>, SqlError> {
        let find_target = |connection: &Self| {
            let insert = Insert::parse(plan.get_sql()?)?;
            Some(InsertTarget {
                table: TableKey::new(insert.table.as_bytes()),
                rowid_kind: connection.get_schema().find_rowid_kind(&insert.table)?,
                has_conflict_clause: insert.has_conflict_clause,
            })
        };
        (self.derive_once(task, &plan.row_access.insert_target, find_target)).await
    }

    pub async fn find_reserving_plan(
        &mut self,
        task: &Task,
        plan: &Plan,
        target: &InsertTarget,
    ) -> Result<Option<Rc<Plan>>, SqlError> {
        let compile = |connection: &Self| {
            let RowidKind::Reservable(table) = &target.rowid_kind else {
                return None;
            };
            let sql = Insert::parse(plan.get_sql()?)?.format_with_chosen_rowids(table)?;
            connection.compile_variant(plan, &sql)
        };
        (self.derive_once(task, &plan.row_access.reserving_plan, compile)).await
    }

    /// Returns whether the table of an insert may have a row with one of `rowids`.
    pub async fn contains_any_rowid(
        &mut self,
        task: &Task,
        plan: &Plan,
        target: &InsertTarget,
        rowids: &[i64],
    ) -> Result<bool, SqlError> {
        let (RowidKind::Reservable(table), [_, ..]) = (&target.rowid_kind, rowids) else {
            return Ok(false);
        };
        let compile = |connection: &Self| {
            let result = (connection.handle).prepare_client_statement(&table.format_rowid_probe());
            Some(Rc::new(RefCell::new(result.ok()?.0?)))
        };
        let Some(probe) = (self.derive_once(task, &plan.row_access.rowid_probe, compile)).await?
        else {
            return Ok(true);
        };
        let find_row = |_: &mut Self| {
            let mut statement = probe.borrow_mut();
            for rowid in rowids {
                statement.bind_parameter(0, &Value::Integer(*rowid))?;
                let result = statement.step();
                statement.reset();
                if result? != StepResult::Done {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        self.run(task, find_row).await
    }

    /// Returns the row that a query reads, if a unique key limits it to one and that row exists.
    pub async fn find_looked_up_row(
        &mut self,
        task: &Task,
        plan: &Plan,
        execution: &Execution,
    ) -> Result<Option<RowKey>, SqlError> {
        let compile = |connection: &Self| {
            let filter = TableFilter::parse(plan.get_sql()?)?;
            let rowid_plan = connection.compile_variant(plan, &filter.rowid_query)?;
            let table = TableKey::new(filter.table.as_bytes());
            (!connection.has_loop(&filter.rowid_query).ok()?).then_some((table, rowid_plan))
        };
        let lookup = self.derive_once(task, &plan.row_access.lookup, compile);
        let Some((table, rowid_plan)) = lookup.await? else {
            return Ok(None);
        };
        let rowid = self.run(task, |_| RunningPlan::query_integer(rowid_plan, execution));
        Ok(rowid.await?.map(|rowid| RowKey { table, rowid }))
    }

    /// Keeps nothing if the task fails meanwhile, since a page may then have been unreadable.
    async fn derive_once<T: Clone>(
        &mut self,
        task: &Task,
        cell: &OnceCell<T>,
        derive: impl FnOnce(&Self) -> T,
    ) -> Result<T, SqlError> {
        if let Some(value) = cell.get() {
            return Ok(value.clone());
        }
        let value = self.run(task, |connection| Ok(derive(connection))).await?;
        Ok(cell.get_or_init(|| value).clone())
    }

    fn compile_variant(&self, plan: &Plan, sql: &str) -> Option<Rc<Plan>> {
        let variant = Plan::compile(&self.handle, plan.translation.clone(), Some(sql));
        variant.ok().map(Rc::new)
    }

    fn has_loop(&self, sql: &str) -> Result<bool, SqlError> {
        self.handle.run_trusted(|connection| {
            let mut statement = connection.prepare(&format!("EXPLAIN {sql}"))?;
            let mut instructions = statement.raw_query();
            while let Some(instruction) = instructions.next()? {
                if LOOP_OPCODES.contains(&instruction.get_ref(1)?.as_str()?) {
                    return Ok(true);
                }
            }
            Ok(false)
        })
    }
}
