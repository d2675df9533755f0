//! `CREATE TABLE` and `ALTER TABLE`.
//!
//! A [`TableEditor`] changes a table's definition in memory. Comparing that with the stored definition
//! then yields the statements: usually an edit of the stored text, and a rebuild if the rows must change.

mod alter;
mod ascii_rules;
mod column_operands;
mod columns;
mod constraint_names;
mod constraints;
mod create;
mod dependent_queries;
mod drop_column;
mod foreign_keys;
mod identity;
mod inverted_indexes;
mod like;
mod missing_values;
mod rebuild;
mod rename;
pub(crate) mod retype;
mod retyped_default;
mod rowids;
mod sequence;
mod user_types;

use std::collections::HashMap;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::render_error;
use tenure_sql_core::identifier::LookupName;
use tenure_sql_core::sequence_calls::iter_counter_names;

pub(super) use self::alter::alter_table;
pub(super) use self::create::{
    create_table, create_table_from_query, create_virtual_table, take_query,
};
pub(super) use self::dependent_queries::add_null_orders;
pub(super) use self::inverted_indexes::build_inverted_index;
use super::expressions::SourceKind;
use super::extension::check_extension_types;
use super::names::{
    create_kind_error, create_missing_error, find_object, get_qualifier, qualify_name,
};
use super::reference_graph::ReferenceGraph;
use super::script::Script;
use super::trigger::refresh_triggers;
use super::whole_rows::update_whole_rows;
use crate::schema::definition::{
    ColumnDefinition, Constraint, Expression, IndexDefinition, QualifiedName, Sequence,
    TableDefinition,
};
use crate::schema::{Namespace, ObjectKind, Relation, StoredObject, matches_name};

#[derive(Clone)]
pub(crate) struct Definitions {
    pub(crate) table: TableDefinition,
    pub(crate) indexes: Vec<IndexDefinition>,
    /// The other tables that had a foreign key to this one when the editor was opened.
    children: Vec<TableDefinition>,
}

pub(crate) struct TableEditor<'a, 'schema> {
    pub(crate) script: &'a mut Script<'schema>,
    pub(crate) object: StoredObject,
    pub(crate) current: Definitions,
    /// What SQLite has after the script so far. `None` until the table is created.
    stored: Option<Definitions>,
    /// The table before the statement, unless that creates it.
    pub(crate) initial_relation: Option<Relation>,
    /// The value of each added or converted column, as an expression over a stored row.
    pub(crate) column_values: HashMap<String, String>,
    /// The indexes of the stored generated columns whose values a rebuild must not copy.
    recomputed_columns: Vec<usize>,
    /// That of the expressions in added checks and indexes.
    source_kind: SourceKind,
    needs_rebuild: bool,
    has_dropped_not_null: bool,
    /// The value at which a sequence must continue, by the name of its column.
    next_values: HashMap<String, i64>,
    /// The sequences when the editor was opened, each with its type, by the names of their columns.
    initial_sequences: HashMap<String, Sequence>,
    /// The names of the keys, indexes and sequence that the table had when the editor was opened.
    initial_key_names: Vec<String>,
    /// The queries that fail if a row violates a new constraint.
    pub(crate) validations: Vec<String>,
}

impl<'a, 'schema> TableEditor<'a, 'schema> {
    fn create(
        script: &'a mut Script<'schema>,
        namespace: Namespace,
        table: TableDefinition,
    ) -> Self {
        Self {
            script,
            object: StoredObject {
                namespace,
                kind: ObjectKind::Table,
                name: table.name.clone(),
                table_name: table.name.clone(),
                sql: String::new(),
            },
            current: Definitions {
                table,
                indexes: Vec::new(),
                children: Vec::new(),
            },
            stored: None,
            initial_relation: None,
            column_values: HashMap::new(),
            recomputed_columns: Vec::new(),
            source_kind: SourceKind::New,
            needs_rebuild: false,
            has_dropped_not_null: false,
            next_values: HashMap::new(),
            initial_sequences: HashMap::new(),
            initial_key_names: Vec::new(),
            validations: Vec::new(),
        }
    }

    pub fn open(script: &'a mut Script<'schema>, object: &StoredObject) -> Result<Self, SqlError> {
        let table = script.pending.load_table(object)?;
        let table = table.ok_or_else(|| create_kind_error(&object.name, ObjectKind::Table))?;
        script.record_change(object.namespace);
        let indexes = script
            .pending
            .load_indexes(object.namespace, &object.name)?;
        let children =
            ReferenceGraph::load_for(script, std::slice::from_ref(object))?.list_children([object]);
        let mut editor = Self::create(script, object.namespace, table);
        (editor.current.indexes, editor.current.children) = (indexes, children);
        editor
            .current
            .children
            .retain(|child| !child.name.eq_ignore_ascii_case(&object.name));
        let keys = editor.current.table.list_constraint_indexes();
        let names = keys
            .iter()
            .chain(&editor.current.indexes)
            .map(|index| index.name.clone());
        let columns = editor.current.table.columns.iter();
        editor.initial_sequences = columns
            .filter_map(|column| {
                let mut sequence = column.sequence.clone()?;
                sequence.data_type = Some(sequence.get_type(column.data_type));
                Some((column.name.clone(), sequence))
            })
            .collect();
        editor
            .script
            .dropped_counters
            .extend(iter_counter_names(&object.sql).map(str::to_owned));
        editor.initial_key_names = names
            .chain(
                editor
                    .current
                    .table
                    .iter_sequences()
                    .map(|it| it.name.clone()),
            )
            .collect();
        editor.stored = Some(editor.current.clone());
        editor.initial_relation = Some(editor.build_relation());
        Ok(editor)
    }

    pub fn open_by_name(
        script: &'a mut Script<'schema>,
        name: &QualifiedName,
    ) -> Result<Self, SqlError> {
        match find_object(script.schema, ObjectKind::Table, name, true)? {
            Some(object) => Self::open(script, &object),
            None => Err(create_missing_error(
                SqlState::UNDEFINED_TABLE,
                "relation",
                &name.name,
            )),
        }
    }

    pub fn get_namespace(&self) -> Namespace {
        self.object.namespace
    }

    pub fn finish(mut self) -> Result<(), SqlError> {
        check_extension_types(
            self.script.schema,
            self.current.table.columns.iter().map(|it| it.data_type),
        )?;
        for column in &self.current.table.columns {
            self.script.schema.check_type_version(column.data_type)?;
        }
        self.write_changes()?;
        self.update_counters()?;
        if self.has_dropped_not_null {
            self.restore_null_orders()?;
        }
        let (old, new) = (self.initial_relation.as_ref(), self.build_relation());
        if old.is_none_or(|old| old.columns != new.columns || old.unique_keys != new.unique_keys) {
            refresh_triggers(self.script, &self.object, old, &new)?;
        }
        if old.is_some_and(|old| old.columns != new.columns) {
            update_whole_rows(self.script, &self.object, &new)?;
        }
        self.validate_legacy_keys(&new)?;
        (self.validations.into_iter()).try_for_each(|query| self.script.add_statement(query))
    }

    /// Adds the statements that take SQLite from `stored` to `current`.
    fn write_changes(&mut self) -> Result<(), SqlError> {
        self.assign_rowid()?;
        self.update_null_substitutes()?;
        let namespace = self.get_namespace();
        let qualifier = get_qualifier(namespace);
        let mut kept_indexes = Vec::new();
        match self.stored.take() {
            None => self
                .script
                .add_statement(self.current.table.render_statement(&qualifier))?,
            Some(stored)
                if self.needs_rebuild || !has_same_storage(&stored.table, &self.current.table) =>
            {
                self.rebuild_table(&stored)?;
            }
            Some(stored) => {
                let pairs = self.current.iter_tables().zip(stored.iter_tables());
                let changed_tables = pairs.filter(|(current, stored)| current != stored);
                self.script.replace_definitions(
                    namespace,
                    changed_tables.map(|(table, _)| table.clone()),
                )?;
                kept_indexes = stored.indexes;
                for index in
                    kept_indexes.extract_if(.., |index| !self.current.indexes.contains(index))
                {
                    self.script.record_dropped_part(
                        namespace,
                        &self.current.table,
                        "index",
                        &index.get_stored_name(),
                    );
                    self.script.add_statement(format!(
                        "DROP INDEX {}",
                        qualify_name(namespace, &index.get_stored_name())
                    ))?;
                }
            }
        }
        for index in self
            .current
            .indexes
            .iter()
            .filter(|index| !kept_indexes.contains(index))
        {
            self.script
                .add_statement(index.render_statement(&qualifier))?;
        }
        self.script
            .pending
            .set_indexes(&self.object, &self.current.indexes);
        self.stored = Some(self.current.clone());
        self.column_values.clear();
        self.needs_rebuild = false;
        Ok(())
    }

    pub(crate) fn get_qualified_name(&self) -> String {
        qualify_name(self.get_namespace(), &self.object.name)
    }

    /// Precedes each part of a statement that may visit the whole definition, so that many of them can yield.
    fn record_definition_visit(&self) -> Result<(), SqlError> {
        const ENTRY_COST: usize = 1024;
        let (table, indexes) = (&self.current.table, &self.current.indexes);
        let entry_count = table.columns.len() + table.constraints.len() + indexes.len();
        (self.script.schema.get_source()).record_work(ENTRY_COST * entry_count)
    }

    pub(crate) fn build_relation(&self) -> Relation {
        Relation::from_table(
            self.get_namespace(),
            &self.current.table,
            &self.current.indexes,
        )
    }

    /// `name` is from the client's statement.
    pub fn get_column_index(&self, name: &(impl LookupName + ?Sized)) -> Result<usize, SqlError> {
        let mut columns = self.current.table.columns.iter();
        let index =
            columns.position(|column| matches_name(&column.name, column.ignores_case, name));
        index.ok_or_else(|| {
            create_missing_error(SqlState::UNDEFINED_COLUMN, "column", name.as_ref())
        })
    }

    /// Fails the statement if a row, which `violation` may call `checked`, satisfies `violation`.
    fn validate_rows(&mut self, violation: &str, state: SqlState, message: &str) {
        self.fail_for_rows(violation, &render_error(state, message));
    }

    /// Evaluates the SQLite expression `error` if a stored row satisfies `violation`.
    fn fail_for_rows(&mut self, violation: &str, error: &str) {
        if self.stored.is_some() {
            let table = self.get_qualified_name();
            self.validations.push(format!(
                "SELECT {error} FROM {table} AS checked WHERE {violation}"
            ));
        }
    }
}

impl Definitions {
    fn iter_tables(&self) -> impl Iterator<Item = &TableDefinition> {
        std::iter::once(&self.table).chain(&self.children)
    }
}

/// Returns whether the rows and index entries that SQLite has written for `stored` mean the same in `new`,
/// which may have more columns.
fn has_same_storage(stored: &TableDefinition, new: &TableDefinition) -> bool {
    let [stored_keys, new_keys] =
        [stored, new].map(|table| table.constraints.iter().filter_map(Constraint::get_key));
    // Such a key is the rowid. In a `WITHOUT ROWID` table, it gets the last of the indexes' numbers.
    let has_integer_key = |table: &TableDefinition| {
        table
            .find_key_column()
            .is_some_and(|it| table.columns[it].type_name.is_rowid_type())
    };
    let get_sql = |expression: &Option<Expression>| expression.as_ref().map(|it| it.sql.clone());
    let has_same_values = |(stored, new): (&ColumnDefinition, &ColumnDefinition)| {
        // Rows that are older than the column read its default.
        let reads_default = stored.is_added || stored.is_legacy;
        stored
            .type_name
            .get_affinity()
            .replace("INTEGER", "NUMERIC")
            == new.type_name.get_affinity().replace("INTEGER", "NUMERIC")
            && stored.collation == new.collation
            && get_sql(&stored.generated) == get_sql(&new.generated)
            && (!reads_default || stored.get_missing_sql() == new.get_missing_sql())
    };
    stored_keys.eq(new_keys)
        && has_integer_key(stored) == has_integer_key(new)
        && stored.columns.iter().zip(&new.columns).all(has_same_values)
}
