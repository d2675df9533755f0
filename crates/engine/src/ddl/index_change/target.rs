//! Finds the trees that an index change involves, if it could delay other commits noticeably.

use tenure_protocol::SqlError;
use tenure_protocol::page::PageNumber;
use tenure_protocol::statement::Execution;
use tenure_sql::{IndexAction, IndexChange, find_index_change};
use tenure_transaction::TreeId;

use crate::connection::{Connection, Plan};
use crate::sqlite::Handle;
use crate::statement::scope::TransactionScope;

/// A row takes about as long as this many more bytes.
const ROW_OVERHEAD: u64 = 64;

pub struct IndexTarget {
    pub(super) kind: TargetKind,
    /// The tables whose writers the statement must wait for.
    pub(super) locked_trees: Vec<TreeId>,
}

pub(super) enum TargetKind {
    Create(IndexDefinition),
    Drop { roots: Vec<PageNumber> },
}

pub(super) struct IndexDefinition {
    pub statement: String,
    pub index_name: String,
    pub table: SchemaRow,
    pub has_rowids: bool,
    pub calls_routine: bool,
}

/// A row of `sqlite_schema`.
#[derive(PartialEq, Eq)]
pub(super) struct SchemaRow {
    pub table_name: String,
    pub tree: TreeId,
    sql: String,
}

/// Returns `None` unless `name` is a table or index with a tree.
pub(super) fn find_schema_row(handle: &Handle, name: &str) -> Result<Option<SchemaRow>, SqlError> {
    const SQL: &str = "SELECT tbl_name, rootpage, sql FROM main.sqlite_schema \
         WHERE name = ?1 COLLATE NOCASE AND rootpage > 0 AND sql NOTNULL";
    let read_row = |row: &rusqlite::Row<'_>| {
        Ok(SchemaRow {
            table_name: row.get(0)?,
            tree: TreeId(row.get(1)?),
            sql: String::from_utf8_lossy(row.get_ref(2)?.as_bytes()?).into_owned(),
        })
    };
    handle.run_trusted(|it| {
        it.prepare_cached(SQL)?
            .query_map([name], read_row)?
            .next()
            .transpose()
    })
}

pub(super) async fn find_target(
    scope: &mut TransactionScope<'_>,
    plan: &Plan,
    execution: &Execution,
) -> Result<Option<Box<IndexTarget>>, SqlError> {
    let sql = str::from_utf8(&execution.sql).unwrap_or_default();
    let Some(change) = find_index_change(sql, &plan.translation) else {
        return Ok(None);
    };
    let (context, snapshot) = (scope.context, scope.get_snapshot());
    context
        .task
        .environment
        .settings
        .replace(execution.settings.clone());
    // An ordinary schema change holds back all writers while it waits for one.
    let may_wait = change.has_concurrently && context.get_locks().has_other_writer(context.session);
    let min_size =
        (!may_wait).then_some(context.shared.config.limits.spill_threshold_bytes as u64 / 64);
    let resolve = |it: &mut Connection| resolve_change(&it.handle, change, min_size);
    let result = scope.get_connection().run(&context.task, resolve).await;
    // This ends SQLite's read transaction.
    scope.open_connection(&snapshot).await?;
    result
}

fn resolve_change(
    handle: &Handle,
    change: IndexChange,
    min_size: Option<u64>,
) -> Result<Option<Box<IndexTarget>>, SqlError> {
    let names = match &change.action {
        IndexAction::Create { table_name, .. } => std::slice::from_ref(table_name),
        IndexAction::Drop { index_names } => index_names,
    };
    let (mut rows, mut is_large) = (Vec::new(), min_size.is_none());
    for name in names {
        let Some(row) = find_schema_row(handle, name)? else {
            return Ok(None);
        };
        if let (false, Some(size)) = (is_large, min_size) {
            is_large = handle.is_tree_larger_than(row.tree, size, ROW_OVERHEAD)?;
        }
        rows.push(row);
    }
    // With `auto_vacuum`, which only an imported file can have, each commit removes the free pages.
    if !is_large
        || handle.run_trusted(|it| it.query_row("PRAGMA main.auto_vacuum", [], |row| row.get(0)))?
    {
        return Ok(None);
    }
    let mut locked_trees = Vec::new();
    for row in &rows {
        locked_trees.extend(list_table_and_parents(handle, &row.table_name)?);
    }
    let kind = match change.action {
        IndexAction::Create {
            statement,
            index_name,
            calls_routine,
            ..
        } => {
            const SQL: &str =
                "SELECT NOT wr FROM builtin.pragma_table_list(?1) WHERE schema = 'main'";
            let table = rows.remove(0);
            TargetKind::Create(IndexDefinition {
                statement,
                index_name,
                calls_routine: calls_routine || tenure_sql::has_generated_call(&table.sql),
                has_rowids: handle
                    .run_trusted(|it| it.query_row(SQL, [&table.table_name], |row| row.get(0)))?,
                table,
            })
        }
        IndexAction::Drop { .. } => TargetKind::Drop {
            roots: rows.iter().map(|row| row.tree.0).collect(),
        },
    };
    Ok(Some(Box::new(IndexTarget { kind, locked_trees })))
}

/// Returns the tables among the result of [`PageChanges::list_changed_trees`](crate::transaction::PageChanges::list_changed_trees).
fn list_table_and_parents(handle: &Handle, table_name: &str) -> Result<Vec<TreeId>, SqlError> {
    const SQL: &str =
        "SELECT ?1 UNION SELECT \"table\" FROM builtin.pragma_foreign_key_list(?1, 'main')";
    let names: Vec<String> = handle.run_trusted(|it| {
        it.prepare(SQL)?
            .query_map([table_name], |row| row.get(0))?
            .collect()
    })?;
    Ok(Vec::from_iter(
        names.iter().filter_map(|name| handle.find_table_tree(name)),
    ))
}
