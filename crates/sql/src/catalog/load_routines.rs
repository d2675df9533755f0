//! Adds the stored routines to a [`Catalog`] that has its relations and types, with their dependencies.

use tenure_protocol::SqlError;
use tenure_sql_core::routines::calls::iter_routine_ids;

use super::builtins::{PUBLIC_SCHEMA_OID, TEMP_SCHEMA_OID};
use super::objects::{Catalog, Dependency, RoutineEntry, TypeKind};
use super::tables::get_class_oid;
use crate::routines::StoredRoutine;
use crate::schema::stored_catalog::FIRST_USER_OID;
use crate::schema::{Namespace, Schema};

impl Catalog {
    fn add_normal_dependency(
        &mut self,
        dependent: (&'static str, u32),
        referenced: (&'static str, u32),
    ) {
        self.dependencies.push(Dependency {
            dependent,
            referenced,
            column_number: 0,
            kind: "n",
        });
    }

    pub fn add_routines(&mut self, schema: Schema<'_>) -> Result<(), SqlError> {
        let mut routines = schema.list_temp_routines()?;
        for entry in schema.list_entries("kind = 'routine'", &[])? {
            schema
                .get_source()
                .record_work(entry.definition.as_ref().map_or(0, String::len))?;
            routines.push(StoredRoutine::from_entry(&entry)?.into());
            self.comments.extend(
                entry
                    .comment
                    .map(|text| ((entry.oid, get_class_oid("pg_proc"), 0), text)),
            );
        }
        for routine in routines {
            let (oid, definition) = (routine.oid, &routine.definition);
            let schema_oid = match routine.get_namespace() {
                Namespace::Temp => TEMP_SCHEMA_OID,
                Namespace::Main => definition
                    .schema
                    .as_ref()
                    .and_then(|name| self.find_schema(name))
                    .unwrap_or(PUBLIC_SCHEMA_OID),
            };
            self.add_normal_dependency(("pg_proc", oid), ("pg_namespace", schema_oid));
            for type_oid in definition
                .iter_named_types()
                .filter(|it| it.0 >= FIRST_USER_OID)
            {
                let referenced = match self.types.find(type_oid.0).map(|it| &it.kind) {
                    Some(TypeKind::Row { relation_oid }) => ("pg_class", *relation_oid),
                    _ => ("pg_type", type_oid.0),
                };
                self.add_normal_dependency(("pg_proc", oid), referenced);
            }
            self.routines_by_name
                .entry(definition.name.clone())
                .or_default()
                .push(oid);
            self.routines.insert(
                oid,
                RoutineEntry {
                    schema_oid,
                    input_types: Vec::from_iter(
                        definition.iter_inputs().map(|it| it.get_declared_oid().0),
                    ),
                    routine,
                    bound_definition: Default::default(),
                },
            );
        }
        Ok(())
    }

    /// Records the calls in `sql`, which defines `dependent`.
    pub fn add_routine_calls(&mut self, dependent: (&'static str, u32), sql: &str) {
        for oid in iter_routine_ids(sql) {
            self.add_normal_dependency(dependent, ("pg_proc", oid));
        }
    }
}
