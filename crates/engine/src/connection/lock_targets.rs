//! The rows and key ranges that one execution of a plan reads or locks.

use std::rc::Rc;

use tenure_protocol::SqlError;
use tenure_protocol::statement::Execution;
use tenure_sql::{Comparison, KeyCondition, LockingClause, Operand, TableScan, Value};

use super::{Connection, Plan, RunningPlan};
use crate::locks::{ColumnFilter, Key, KeyFilter, LockTarget, RowKey, TableKey};
use crate::sqlite::{LockKeyEnvironment, StepResult};
use crate::task::Task;

/// A longer list of values is left out of a lock's target, which every write is compared with.
const MAX_LIST_LENGTH: usize = 1000;
const MAX_ARRAY_SIZE: usize = 64 << 10;

pub struct ScanTarget {
    pub target: LockTarget,
    /// The statement writes the rows that it finds.
    pub is_written: bool,
    pub is_unique: bool,
    /// A trigger reads it, so no locking clause applies.
    pub is_in_trigger: bool,
}

/// The value of an operand.
#[derive(Clone, Copy)]
struct Argument {
    key: Key,
    integer: Option<i64>,
}

impl Argument {
    fn new(value: &Value<'_>) -> Self {
        Self {
            key: Key::from_value(value),
            integer: match value {
                Value::Integer(integer) => Some(*integer),
                _ => None,
            },
        }
    }
}

/// Returns the elements of an array in its stored form, or `None` if they are too many or not keys.
fn list_array_arguments(array: &Value<'_>) -> Option<Vec<Argument>> {
    let Value::Text(json) = array else {
        return None;
    };
    let convert_element = |element: &serde_json::Value| {
        let text = || Some(Value::Text(element.as_str()?.into()));
        Some(Argument::new(
            &element.as_i64().map(Value::Integer).or_else(text)?,
        ))
    };
    let json = Some(json).filter(|json| json.len() <= MAX_ARRAY_SIZE)?;
    let elements: Vec<serde_json::Value> = serde_json::from_str(json).ok()?;
    elements.iter().map(convert_element).collect()
}

/// The parameters of one execution.
#[derive(Default)]
struct Arguments {
    values: Vec<Argument>,
    /// The elements of each parameter that a scan uses as an array, with its index.
    arrays: Vec<(usize, Vec<Argument>)>,
}

impl Arguments {
    fn evaluate_operand(&self, operand: &Operand) -> Option<Argument> {
        match operand {
            Operand::Constant(value) => Some(Argument::new(value)),
            Operand::Parameter(index) => self.values.get(*index).copied(),
            Operand::ArrayParameter(_) => None,
        }
    }

    fn evaluate_list(&self, operands: &[Operand]) -> Option<Vec<Argument>> {
        let list: Vec<_> = match operands {
            [Operand::ArrayParameter(index)] => self
                .arrays
                .iter()
                .find(|(other, _)| other == index)?
                .1
                .clone(),
            _ => (operands.iter().map(|it| self.evaluate_operand(it))).collect::<Option<_>>()?,
        };
        (list.len() <= MAX_LIST_LENGTH).then_some(list)
    }
}

impl Plan {
    /// Returns whether a write depends on rows that it neither changes nor refers to by a foreign key.
    pub fn reads_other_rows(&self) -> bool {
        self.effects.has_nested_query
            || self.translation.row_access.has_view
            || (self.translation.row_access.scans.iter()).any(|scan| !scan.is_target)
    }

    /// Returns whether its locking clauses reach one table more than once.
    pub fn has_repeated_locked_table(&self) -> bool {
        let clauses = &self.translation.row_access.locking_clauses;
        let names = Vec::from_iter(clauses.iter().flat_map(|clause| &clause.tables));
        (0..names.len()).any(|index| names[..index].contains(&names[index]))
    }

    pub fn has_unique_scan(&self) -> bool {
        (self.translation.row_access.scans.iter()).any(|scan| scan.is_unique)
    }

    pub fn list_scan_targets(&self, execution: &Execution, task: &Task) -> Vec<ScanTarget> {
        let scans = &self.translation.row_access.scans;
        let (mut arguments, mut targets) = (Arguments::default(), Vec::new());
        // The execution itself reports an invalid parameter.
        let _ = self.decode_parameters(execution, usize::MAX, &LockKeyEnvironment(task), |index, value| {
            let uses_array = |condition: &KeyCondition| {
                matches!(&condition.comparison, Comparison::OneOf(it) if *it == [Operand::ArrayParameter(index)])
            };
            if scans.iter().flat_map(|scan| &scan.conditions).any(uses_array) {
                arguments.arrays.extend(Some(index).zip(list_array_arguments(value)));
            }
            arguments.values.push(Argument::new(value));
            Ok(())
        });
        for scan in scans {
            add_scan_targets(scan, &arguments, &mut targets);
        }
        // The translation does not cover the queries of views and triggers, nor SQLite's own tables.
        // SQLite also reports the reads of a `WITH` query as nested, and those have scans.
        let has_view = self.translation.row_access.has_view;
        let nested_tables = (self.table_use.nested_read_tables.iter())
            .filter(|_| self.is_read_only || self.effects.has_nested_query || has_view)
            .map(|table| (*table, has_view));
        let other_tables = self
            .table_use
            .read_tables
            .iter()
            .map(|table| (*table, false));
        targets.extend(
            (self.table_use.trigger_query_tables.iter()).map(|table| ScanTarget {
                target: LockTarget::Table(*table),
                is_written: false,
                is_unique: false,
                is_in_trigger: true,
            }),
        );
        for (table, may_be_in_view) in
            nested_tables.chain(other_tables.filter(|_| self.is_read_only))
        {
            if may_be_in_view
                || (targets.iter()).all(|other| other.target.get_table() != Some(table))
            {
                targets.push(ScanTarget {
                    target: LockTarget::Table(table),
                    is_written: false,
                    is_unique: false,
                    is_in_trigger: false,
                });
            }
        }
        targets
    }
}

fn add_scan_targets(scan: &TableScan, arguments: &Arguments, targets: &mut Vec<ScanTarget>) {
    let table = TableKey::new(scan.table.as_bytes());
    let mut add_target = |target| {
        targets.push(ScanTarget {
            target,
            is_written: scan.is_target,
            is_unique: scan.is_unique,
            is_in_trigger: false,
        })
    };
    let list_rowids = |condition: &KeyCondition| match &condition.comparison {
        Comparison::OneOf(operands) if condition.is_rowid => (arguments
            .evaluate_list(operands)?
            .iter()
            .map(|it| it.integer))
        .collect::<Option<Vec<_>>>(),
        _ => None,
    };
    if let Some(mut rowids) = scan.conditions.iter().find_map(list_rowids) {
        rowids.sort_unstable();
        let rows = rowids.into_iter().map(|rowid| RowKey { table, rowid });
        return rows.map(LockTarget::Row).for_each(add_target);
    }
    let create_filter = |condition: &KeyCondition| {
        let get_key = |operand| Some(arguments.evaluate_operand(operand)?.key);
        Some(ColumnFilter {
            column_index: (!condition.is_rowid).then_some(condition.column_index),
            keys: match &condition.comparison {
                Comparison::OneOf(operands) => KeyFilter::OneOf(
                    arguments
                        .evaluate_list(operands)?
                        .iter()
                        .map(|it| it.key)
                        .collect(),
                ),
                Comparison::AtLeast(operand) => KeyFilter::AtLeast(get_key(operand)?),
                Comparison::AtMost(operand) => KeyFilter::AtMost(get_key(operand)?),
            },
        })
    };
    let filters: Rc<[_]> = scan.conditions.iter().filter_map(create_filter).collect();
    add_target(match filters.is_empty() {
        true => LockTarget::Table(table),
        false => LockTarget::Range(table, filters),
    });
}

impl Connection {
    /// Returns the rows that the locking clause at `clause_index` of `plan` selects, or `None` if they
    /// cannot be listed or are more than `max_row_count`. The view must be open.
    pub async fn query_clause_rows(
        &mut self,
        task: &Task,
        (plan, execution): (&Plan, &Execution),
        clause_index: usize,
        max_row_count: usize,
    ) -> Result<Option<Vec<RowKey>>, SqlError> {
        let clauses = &plan.translation.row_access.locking_clauses;
        let compile = |connection: &Self| {
            let compile_clause = |clause: &LockingClause| {
                connection.compile_variant(plan, clause.rowid_query.as_ref()?)
            };
            clauses.iter().map(compile_clause).collect()
        };
        let plans = (self.derive_once(task, &plan.row_access.rowid_plans, compile)).await?;
        let Some((rowid_plan, Some(statement))) =
            (plans[clause_index].as_ref()).map(|plan| (plan, &plan.statement))
        else {
            return Ok(None);
        };
        let tables = clauses[clause_index].tables.iter().rev();
        let tables = tables.map(|table| TableKey::new(table.as_bytes()));
        // The plan describes only the columns of the original statement.
        let column_count = statement.borrow().list_column_names().len();
        let rowid_columns: Vec<_> = tables.zip((0..column_count).rev()).collect();
        let list_rows = |_: &mut Self| {
            let _running_plan = RunningPlan::bind_plan(rowid_plan.clone(), execution)?;
            let (mut statement, mut rows) = (statement.borrow_mut(), Vec::new());
            while rows.len() <= max_row_count && statement.step()? == StepResult::Row {
                for &(table, column_index) in &rowid_columns {
                    if let Value::Integer(rowid) = statement.get_value(column_index)? {
                        rows.push(RowKey { table, rowid });
                    }
                }
            }
            Ok((rows.len() <= max_row_count).then_some(rows))
        };
        self.run(task, list_rows).await
    }
}
