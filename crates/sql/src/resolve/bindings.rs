//! Keeps the names in a definition's source on the objects that they denoted when it was created.

use std::sync::Arc;

use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::routines::calls::iter_routine_ids;
use tenure_sql_core::search_path::PUBLIC_SCHEMA;

use super::{Resolver, Result};
use crate::routines::StoredRoutine;
use crate::schema::{Column, Namespace, truncate_name};
use crate::tree::{ColumnReference, Expression};

/// The stored routines that a call can denote.
#[derive(Clone, Default)]
pub(crate) enum RoutineScope {
    #[default]
    SearchPath,
    /// Only those with these OIDs.
    Exact(Vec<u32>),
    /// The overloads in the schemas of those with these OIDs. Any other name follows the `search_path`.
    Overloads(Vec<u32>),
}

impl RoutineScope {
    /// Returns the scope in which the source of `sql`, which is in SQLite's dialect, calls the same routines again.
    pub fn from_stored(sql: &str) -> Self {
        Self::Exact(list_routine_oids(sql))
    }
}

/// Returns the sorted, distinct OIDs of the routines that `sql` calls.
pub(crate) fn list_routine_oids(sql: &str) -> Vec<u32> {
    let mut oids = Vec::from_iter(iter_routine_ids(sql));
    oids.sort_unstable();
    oids.dedup();
    oids
}

/// An object that a name, a `*` or a position in a statement denotes.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Binding {
    /// By its stored name.
    Relation(String),
    /// The qualified name in a `regclass` literal.
    RelationLiteral(String),
    /// The stored name of the relation, the column's name, and the OID and the modifier of its type.
    Column(String, String, u32, i32),
    /// A column of a subquery, a function's result or a variable, with its owner and its type as in `Column`.
    Field(String, String, u32, i32),
    Routine(u32),
    Type(u32),
}

impl Binding {
    pub(super) fn from_field(owner: &str, column: &Column) -> Self {
        Self::Field(
            owner.to_owned(),
            column.name.clone(),
            column.data_type.get_oid().0,
            column.data_type.get_modifier(),
        )
    }
}

impl Resolver<'_> {
    pub(super) fn record_binding(&self, create_binding: impl FnOnce() -> Binding) {
        if let Some(bindings) = &self.bindings {
            bindings.borrow_mut().insert(create_binding());
        }
    }

    pub(super) fn record_column(&self, reference: ColumnReference) {
        let source = &self.sources[reference.source];
        if let Some(column) = source.relation.columns.get(reference.index) {
            self.record_binding(|| match source.is_derived {
                true => Binding::from_field(&source.relation.name, column),
                false => Binding::Column(
                    source.relation.name.clone(),
                    column.name.clone(),
                    column.data_type.get_oid().0,
                    column.data_type.get_modifier(),
                ),
            });
        }
    }

    /// Resolves the fields of a whole row, which in PostgreSQL follow the columns of its relation.
    pub(super) fn run_without_bindings<T>(&mut self, resolve: impl FnOnce(&mut Self) -> T) -> T {
        let bindings = self.bindings.take();
        let result = resolve(self);
        self.bindings = bindings;
        result
    }

    /// Resolves a source that belongs to another definition, whose translation is `stored_sql`.
    pub(super) fn run_in_stored_scope(
        &mut self,
        stored_sql: &str,
        resolve: impl FnOnce(&mut Self) -> Result<Expression>,
    ) -> Result<Expression> {
        let scope = std::mem::replace(
            &mut self.routine_scope,
            RoutineScope::from_stored(stored_sql),
        );
        let result = self.run_without_log(|it| it.run_without_bindings(resolve));
        self.routine_scope = scope;
        result
    }

    /// Returns the routines that `path`, which is `name` or `schema.name`, can denote in a call.
    pub(super) fn list_callable_routines(
        &self,
        path: &[Identifier],
    ) -> Result<Vec<Arc<StoredRoutine>>> {
        let oids = match (&self.routine_scope, path) {
            (RoutineScope::Exact(oids), _) | (RoutineScope::Overloads(oids), [_]) => oids,
            _ => return self.schema.list_visible_routines(path),
        };
        let get_schema_name = |routine: &StoredRoutine| match routine.get_namespace() {
            Namespace::Temp => "pg_temp".to_owned(),
            Namespace::Main => (routine.definition.schema.as_deref())
                .unwrap_or(PUBLIC_SCHEMA)
                .to_owned(),
        };
        let mut routines: Vec<_> = oids
            .iter()
            .map(|oid| self.schema.get_routine(*oid))
            .collect::<Result<_>>()?;
        if let [name] = path {
            routines.retain(|it| it.definition.name == truncate_name(name));
            if self.get_stored_names().is_some() {
                // An earlier schema of the path hides a routine with the same inputs.
                let get_key = |routine: &StoredRoutine| {
                    let schema = get_schema_name(routine);
                    let index =
                        (self.schema.search_path.iter_schemas()).position(|it| it == schema);
                    (
                        routine.definition.list_input_oids(),
                        index.unwrap_or(usize::MAX),
                    )
                };
                let keys = Vec::from_iter(routines.iter().map(|it| get_key(it)));
                routines.retain(|routine| {
                    let (inputs, index) = get_key(routine);
                    keys.iter().all(|it| it.0 != inputs || it.1 >= index)
                });
            }
        } else {
            let overloads = self.schema.list_visible_routines(path)?;
            routines.retain(|it| overloads.iter().any(|other| other.oid == it.oid));
        }
        match (&self.routine_scope, routines.first()) {
            (RoutineScope::Overloads(_), Some(routine)) => {
                (self.schema).list_overloads(&get_schema_name(routine), &routine.definition.name)
            }
            (RoutineScope::Overloads(_), None) => self.schema.list_visible_routines(path),
            _ => Ok(routines),
        }
    }
}
