//! Keeps a definition from reusing the OID of a type or a relation that a client may have seen.

use tenure_pages::Snapshot;
use tenure_protocol::SqlError;
use tenure_sql::schema::{Namespace, Schema, SchemaCache};
use tenure_sql::{TempRelation, Translation, assigns_oids};

use crate::connection::Connection;
use crate::sqlite::SCHEMA_TREE;
use crate::statement::high_water_marks::log_floor_mark;
use crate::statement::scope::TransactionScope;
use crate::task::TaskContext;

const TYPE_CAST: &[u8] = b"regtype";

/// Surrounds the SQLite statements of one translation.
pub struct OidAssignment {
    is_in_main_database: bool,
    /// `None` if the statements create no temp relation.
    old_temp_relations: Option<Vec<TempRelation>>,
    /// A plan that was compiled before the start is outdated.
    pub has_changed_schema: bool,
}

/// Precedes a definition in the main database. Returns whether it has changed the schema.
pub fn skip_unused_oids(
    connection: &mut Connection,
    context: &TaskContext,
) -> Result<bool, SqlError> {
    let edits = render_skip(connection, context)?;
    run_edits(connection, &edits).map(|()| !edits.is_empty())
}

/// Returns whether [`OidAssignment::start`] would call [`skip_unused_oids`].
pub fn assigns_main_oids(translation: &Translation) -> bool {
    translation.is_definition && assigns_oids(translation, Namespace::Main)
}

pub fn has_unused_oids(connection: &Connection, context: &TaskContext) -> Result<bool, SqlError> {
    render_skip(connection, context).map(|edits| !edits.is_empty())
}

impl OidAssignment {
    pub fn start(
        connection: &mut Connection,
        context: &TaskContext,
        translation: &Translation,
    ) -> Result<Self, SqlError> {
        let mut assignment = Self {
            is_in_main_database: false,
            old_temp_relations: None,
            has_changed_schema: false,
        };
        if !translation.is_definition {
            return Ok(assignment);
        }
        let cache = SchemaCache::default();
        let schema = Schema::new(connection, &cache);
        if assigns_oids(translation, Namespace::Temp) {
            assignment.old_temp_relations = Some(schema.list_temp_relations()?);
        }
        if assigns_oids(translation, Namespace::Main) {
            connection.handle.require_page_writes()?;
            assignment.is_in_main_database = true;
            assignment.has_changed_schema = skip_unused_oids(connection, context)?;
        }
        Ok(assignment)
    }

    pub fn finish(
        self,
        connection: &mut Connection,
        context: &TaskContext,
    ) -> Result<(), SqlError> {
        if !self.is_in_main_database && self.old_temp_relations.is_none() {
            return Ok(());
        }
        let cache = SchemaCache::default();
        let schema = Schema::new(connection, &cache);
        if self.is_in_main_database {
            context.oid_floor.record_used_oids(schema)?;
        }
        let Some(old_relations) = &self.old_temp_relations else {
            return Ok(());
        };
        let edits = (context.temp_oid_counter).render_assignments(schema, old_relations)?;
        run_edits(connection, &edits)
    }
}

fn render_skip(connection: &Connection, context: &TaskContext) -> Result<Vec<String>, SqlError> {
    if context.oid_floor.get_first_oid() == 0 {
        context
            .oid_floor
            .raise_to(connection.view.read_oid_floor()?);
    }
    (context.oid_floor).render_skip(Schema::new(connection, &SchemaCache::default()))
}

/// Follows a statement. Logs the floor if it has read the catalog, from which a client can learn the fields of an uncommitted OID.
pub async fn log_oid_floor(scope: &mut TransactionScope<'_>, sql: &[u8]) -> Result<(), SqlError> {
    let (context, transaction) = (scope.context, &*scope.transaction);
    let (task, floor) = (&context.task, &context.task.context.oid_floor);
    let has_read_catalog = task.environment.has_read_catalog.take();
    // The translator has looked up a `regtype` literal.
    let names_type = || (sql.windows(TYPE_CAST.len())).any(|it| it.eq_ignore_ascii_case(TYPE_CAST));
    if transaction.is_autocommit
        || !(transaction.page_writes.as_ref())
            .is_some_and(|it| it.changes.written_trees.contains(&SCHEMA_TREE))
        || !has_read_catalog && !names_type()
    {
        return Ok(());
    }
    if floor.get_first_oid() == 0 {
        // An earlier writer may have run the transaction's definitions.
        let record_oids = |connection: &mut Connection| {
            let logged_oid = connection.view.read_oid_floor()?;
            floor.record_used_oids(Schema::new(connection, &SchemaCache::default()))?;
            floor.raise_to(logged_oid);
            Ok(())
        };
        let snapshot = scope.get_snapshot();
        let connection = Box::pin(scope.open_connection(&snapshot)).await?;
        connection.run(task, record_oids).await?;
    }
    if floor.is_unlogged.get() {
        (scope.connection.iter_mut()).for_each(|it| it.release_pool_slot());
        Box::pin(log_floor_mark(context)).await?;
    }
    Ok(())
}

/// Precedes the commit of `snapshot`, whose page 1 replaces a logged one. Keeps the floor if a rollback to a savepoint has
/// left the schema below it.
pub fn keep_oid_floor(
    connection: &Connection,
    context: &TaskContext,
    snapshot: &Snapshot,
) -> Result<(), SqlError> {
    match render_skip(connection, context)?.is_empty() {
        true => Ok(()),
        false => (connection.view).write_oid_floor(snapshot, context.oid_floor.get_first_oid()),
    }
}

fn run_edits(connection: &mut Connection, edits: &[String]) -> Result<(), SqlError> {
    edits.iter().try_for_each(|edit| {
        connection.begin_schema_change();
        connection.handle.edit_schema(edit)
    })
}
