//! Keeps a definition from reusing the OID of a type or a relation that a client may have seen.

use tenure_protocol::SqlError;
use tenure_sql::schema::{Namespace, Schema, SchemaCache};
use tenure_sql::{TempRelation, Translation, assigns_oids};

use crate::connection::Connection;
use crate::task::TaskContext;

/// Surrounds the SQLite statements of one translation.
pub struct OidAssignment {
    is_in_main_database: bool,
    /// `None` if the statements create no temp relation.
    old_temp_relations: Option<Vec<TempRelation>>,
    /// A plan that was compiled before the start is outdated.
    pub has_changed_schema: bool,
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
        if assigns_oids(schema, translation, Namespace::Temp) {
            assignment.old_temp_relations = Some(schema.list_temp_relations()?);
        }
        if assigns_oids(schema, translation, Namespace::Main) {
            connection.handle.require_page_writes()?;
            let edits = context.oid_floor.render_skip(schema)?;
            assignment.is_in_main_database = true;
            assignment.has_changed_schema = !edits.is_empty();
            run_edits(connection, &edits)?;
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

fn run_edits(connection: &mut Connection, edits: &[String]) -> Result<(), SqlError> {
    edits.iter().try_for_each(|edit| {
        connection.begin_schema_change();
        connection.handle.edit_schema(edit)
    })
}
