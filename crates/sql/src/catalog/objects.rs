//! The objects of one version of a schema.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use tenure_sql_core::sequence_calls::SequenceTarget;
use tenure_sql_core::types::{Type, TypeDefinition, UserType};

use super::bound_text::SharedSchemaCache;
use crate::routines::trigger::TriggerStub;
use crate::routines::{RoutineDefinition, StoredRoutine};
use crate::schema::Namespace;
use crate::schema::definition::{
    Expression, ForeignKey, Identity, IndexDefinition, KeyOperand, ViewDefinition,
};
use crate::schema::materialized_views::Materialization;

/// The OID of the first of [`Catalog::type_members`], which is above every stored one.
pub(super) const FIRST_TYPE_MEMBER_OID: u32 = 1_950_000_000;

#[derive(Default)]
pub(super) struct Catalog {
    /// The OID and the name of each.
    pub schemas: Vec<(u32, String)>,
    /// Tables, views, indexes and sequences.
    pub relations: ObjectList<RelationEntry>,
    pub indexes: ObjectList<IndexEntry>,
    pub statistics_objects: ObjectList<StatisticsEntry>,
    pub sequences: ObjectList<SequenceEntry>,
    pub constraints: ObjectList<ConstraintEntry>,
    pub triggers: ObjectList<TriggerEntry>,
    pub types: ObjectList<TypeEntry>,
    pub declared_types: Vec<Arc<UserType>>,
    /// For each label of an enum and check of a domain, the indexes of its type in `declared_types` and of itself in that.
    pub type_members: Vec<(usize, usize)>,
    pub extensions: Vec<ExtensionEntry>,
    pub routines: ObjectList<RoutineEntry>,
    /// The OIDs of those with each name.
    pub routines_by_name: HashMap<String, Vec<u32>>,
    /// The views that have a row in `pg_rewrite`.
    pub rule_oids: Vec<u32>,
    pub is_connect_revoked: bool,
    /// Sorted.
    pub comments: Vec<(CommentTarget, String)>,
    pub dependencies: Vec<Dependency>,
    /// The indexes in `relations`, by name in lower case.
    pub relations_by_name: HashMap<String, Vec<usize>>,
    pub schema_cache: SharedSchemaCache,
}

/// Objects of one kind, which are also found by their OIDs.
pub(super) struct ObjectList<T> {
    objects: Vec<T>,
    indexes: HashMap<u32, usize>,
}

impl<T> Default for ObjectList<T> {
    fn default() -> Self {
        Self {
            objects: Vec::new(),
            indexes: HashMap::new(),
        }
    }
}

impl<T> std::ops::Deref for ObjectList<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.objects
    }
}

impl<T> std::ops::DerefMut for ObjectList<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.objects
    }
}

impl<T> ObjectList<T> {
    /// Returns the index of `object`.
    pub fn insert(&mut self, oid: u32, object: T) -> usize {
        self.indexes.insert(oid, self.objects.len());
        self.objects.push(object);
        self.objects.len() - 1
    }

    pub fn find(&self, oid: u32) -> Option<&T> {
        Some(&self.objects[*self.indexes.get(&oid)?])
    }
}

#[derive(Default)]
pub(super) struct RelationEntry {
    pub oid: u32,
    pub schema_oid: u32,
    pub name: String,
    pub ignores_case: bool,
    /// `pg_class.relkind`.
    pub kind: &'static str,
    /// Where SQLite has it, and under which name.
    pub storage: Option<(Namespace, String)>,
    pub columns: Vec<ColumnEntry>,
    /// `columns` gets their entries when all objects are loaded.
    pub dropped_numbers: Vec<usize>,
    pub check_count: usize,
    pub index_oids: Vec<u32>,
    /// As in PostgreSQL, a foreign key counts as a trigger on both of its tables.
    pub has_triggers: bool,
    pub is_unlogged: bool,
    pub view: Option<Box<ViewDefinition>>,
    pub materialization: Option<Materialization>,
}

pub(super) struct StatisticsEntry {
    pub oid: u32,
    pub table_index: usize,
    pub definition: IndexDefinition,
}

impl StatisticsEntry {
    /// In ascending order.
    pub fn list_column_numbers(&self, catalog: &Catalog) -> Vec<usize> {
        let names = Vec::from_iter(
            self.definition
                .keys
                .iter()
                .filter_map(|it| it.get_column_name()),
        );
        let columns = catalog.relations[self.table_index].columns.iter().zip(1..);
        (columns.filter(|(column, _)| names.iter().any(|it| it.text == column.name)))
            .map(|(_, number)| number)
            .collect()
    }

    pub fn iter_expressions(&self) -> impl Iterator<Item = &Expression> {
        self.definition
            .keys
            .iter()
            .filter_map(|key| match &key.operand {
                KeyOperand::Expression(expression) => Some(expression),
                KeyOperand::Column(_) => None,
            })
    }
}

pub(super) struct ColumnEntry {
    /// Also the OID of its default.
    pub oid: u32,
    pub name: String,
    pub data_type: Type,
    /// `data_type` is then the base type.
    pub domain_oid: Option<u32>,
    pub is_not_null: bool,
    pub has_ascii_collation: bool,
    /// Present for `NOCASE` and `RTRIM`.
    pub sqlite_collation_oid: Option<u32>,
    /// Also the expression of a generated column.
    pub default: Option<Expression>,
    pub is_generated: bool,
    pub identity: Option<Identity>,
    pub sequence_oid: Option<u32>,
}

impl ColumnEntry {
    pub fn new(name: &str, data_type: Type) -> Self {
        Self {
            oid: 0,
            name: name.to_owned(),
            data_type,
            domain_oid: None,
            is_not_null: false,
            has_ascii_collation: false,
            sqlite_collation_oid: None,
            default: None,
            is_generated: false,
            identity: None,
            sequence_oid: None,
        }
    }
}

impl RelationEntry {
    /// Returns the `attnum` of the column that SQLite knows as `name`, or 0.
    pub fn get_column_number(&self, name: &str) -> usize {
        (self
            .columns
            .iter()
            .position(|column| column.name.eq_ignore_ascii_case(name)))
        .map_or(0, |index| index + 1)
    }
}

pub(super) struct IndexEntry {
    /// The indexes in [`Catalog::relations`] of the index and of its table.
    pub relation_index: usize,
    pub table_index: usize,
    pub definition: IndexDefinition,
    /// Of the keys, with 0 for an expression, and then of the included columns.
    pub column_numbers: Vec<usize>,
}

pub(super) struct SequenceEntry {
    pub oid: u32,
    pub data_type: Type,
    pub start: i64,
    pub increment: i64,
    pub range: std::ops::RangeInclusive<i64>,
    pub cache_size: i64,
    pub cycles: bool,
    /// Present if it generates the ids of a table.
    pub target: Option<SequenceTarget>,
}

pub(super) struct ConstraintEntry {
    pub oid: u32,
    pub name: String,
    /// In [`Catalog::relations`].
    pub table_index: usize,
    pub column_numbers: Vec<usize>,
    /// The index of a key, or the one that a foreign key references.
    pub index_oid: u32,
    pub is_validated: bool,
    pub is_no_inherit: bool,
    pub body: ConstraintBody,
}

pub(super) enum ConstraintBody {
    PrimaryKey,
    Unique,
    Check(Expression),
    Foreign {
        key: ForeignKey,
        parent_oid: u32,
        parent_numbers: Vec<usize>,
    },
}

pub(super) struct TriggerEntry {
    pub oid: u32,
    pub name: String,
    pub table_oid: u32,
    pub sql: String,
    /// Present if it executes a function.
    pub stub: Option<TriggerStub>,
}

pub(super) struct RoutineEntry {
    pub routine: Arc<StoredRoutine>,
    pub schema_oid: u32,
    pub input_types: Vec<u32>,
    /// Set before the catalog shows a routine that has a default or a body without quotes.
    pub bound_definition: OnceLock<Box<RoutineDefinition>>,
}

impl RoutineEntry {
    pub fn get_displayed_definition(&self) -> &RoutineDefinition {
        (self.bound_definition.get()).map_or(&self.routine.definition, |it| it)
    }
}

pub(super) struct TypeEntry {
    pub oid: u32,
    pub schema_oid: u32,
    pub name: String,
    pub array_oid: u32,
    pub kind: TypeKind,
}

#[derive(Clone, Copy)]
pub(super) enum TypeKind {
    Builtin(&'static TypeDefinition),
    Array {
        element_oid: u32,
    },
    Row {
        relation_oid: u32,
    },
    /// An enum or a domain in [`Catalog::declared_types`].
    Declared {
        index: usize,
    },
}

pub(super) struct ExtensionEntry {
    pub oid: u32,
    pub name: String,
    pub version: String,
}

/// An object's OID, that of its catalog table, and a column's number or 0.
pub(super) type CommentTarget = (u32, u32, usize);

/// A row of `pg_depend`. Each object is the name of its catalog table and its OID.
pub(super) struct Dependency {
    pub dependent: (&'static str, u32),
    pub referenced: (&'static str, u32),
    pub column_number: usize,
    pub kind: &'static str,
}

impl Catalog {
    pub fn find_schema_name(&self, oid: u32) -> Option<&str> {
        self.schemas
            .iter()
            .find(|schema| schema.0 == oid)
            .map(|schema| &*schema.1)
    }

    pub fn find_schema(&self, name: &str) -> Option<u32> {
        self.schemas
            .iter()
            .find(|schema| schema.1 == name)
            .map(|schema| schema.0)
    }

    pub fn find_relation(&self, schema_oid: u32, name: &str) -> Option<&RelationEntry> {
        let indexes = self.relations_by_name.get(&name.to_ascii_lowercase())?;
        let mut relations = indexes.iter().map(|index| &self.relations[*index]);
        relations.find(|it| it.schema_oid == schema_oid && (it.ignores_case || it.name == name))
    }

    pub fn find_comment(
        &self,
        object_oid: u32,
        class_oid: Option<u32>,
        column_number: usize,
    ) -> Option<&str> {
        let start = self
            .comments
            .partition_point(|(target, _)| target.0 < object_oid);
        let mut comments = self.comments[start..]
            .iter()
            .take_while(|(target, _)| target.0 == object_oid);
        let comment = comments
            .find(|(it, _)| it.2 == column_number && class_oid.is_none_or(|oid| oid == it.1));
        comment.map(|(_, text)| &**text)
    }
}
