//! Which rows a plan touches, as concurrency control needs to know. Each fact is derived at its first
//! use, so a statement that meets no other transaction pays for none.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tenure_protocol::{ClusterVersion, SqlError};
use tenure_sql::{Insert, Value};

use super::schema::RowidKind;
use super::{Connection, Plan};
use crate::locks::TableKey;
use crate::sqlite::{Statement, StepResult};
use crate::task::Task;

#[derive(Default)]
pub(super) struct RowAccess {
    /// This and the next are indexed by [`InsertForm`].
    insert_targets: [OnceCell<Option<InsertTarget>>; 2],
    /// The same insert, with its rowids from a sequence.
    reserving_plans: [OnceCell<Option<Rc<Plan>>>; 2],
    /// A query for one rowid of the insert's table.
    rowid_probe: OnceCell<Option<Rc<RefCell<Statement>>>>,
    /// For each locking clause, the query for the rowids that it locks.
    pub rowid_plans: OnceCell<Rc<[Option<Rc<Plan>>]>>,
}

/// How a transaction's inserts into a table with triggers take rowids from a sequence. A replay must
/// use the form of the first execution, also on another build.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum InsertForm {
    /// A `BEFORE` trigger takes a rowid of its own, as in cluster version 3.
    #[default]
    Values,
    Select,
}

impl InsertForm {
    pub fn for_version(version: ClusterVersion) -> Self {
        if version >= ClusterVersion(4) {
            Self::Select
        } else {
            Self::Values
        }
    }
}

#[derive(Clone)]
pub struct InsertTarget {
    form: InsertForm,
    pub table: TableKey,
    pub rowid_kind: RowidKind,
}

impl Plan {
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
        form: InsertForm,
    ) -> Result<Option<InsertTarget>, SqlError> {
        let find_target = |connection: &Self| {
            let insert = Insert::parse(plan.get_sql()?)?;
            let mut rowid_kind = connection.get_schema().find_rowid_kind(&insert.table)?;
            if form == InsertForm::Values
                && let RowidKind::Reservable(mut table) | RowidKind::ReadEarly(mut table) =
                    rowid_kind
            {
                Rc::make_mut(&mut table).has_triggers = false;
                rowid_kind = RowidKind::Reservable(table);
            }
            Some(InsertTarget {
                form,
                table: TableKey::new(insert.table.as_bytes()),
                rowid_kind,
            })
        };
        (self.derive_once(
            task,
            &plan.row_access.insert_targets[form as usize],
            find_target,
        ))
        .await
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
        (self.derive_once(
            task,
            &plan.row_access.reserving_plans[target.form as usize],
            compile,
        ))
        .await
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

    /// Keeps nothing if the task fails meanwhile, since a page may then have been unreadable.
    pub(super) async fn derive_once<T: Clone>(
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

    pub(super) fn compile_variant(&self, plan: &Plan, sql: &str) -> Option<Rc<Plan>> {
        let variant = Plan::compile(self, plan.translation.clone(), Some(sql));
        variant.ok().map(Rc::new)
    }
}
