//! A database's tables and views, as name and type resolution sees them.
//!
//! `sqlite_schema` holds their definitions. What SQLite cannot express, such as a column's PostgreSQL type,
//! is in a marker comment inside the stored definition. An object without a marker is *legacy*: it
//! comes from Tenure 0.1.0 or from a foreign file, and keeps the types and names that it had there.

mod constraint_mode;
pub mod definition;
mod definition_changes;
mod foreign_keys;
mod load;
pub(crate) mod materialized_views;
mod named_schemas;
mod outdated;
pub(crate) mod privileges;
mod relation;
mod search;
mod sequences;
pub(crate) mod stored_catalog;
mod temp_uses;
mod user_types;
mod virtual_tables;

use std::cell::{OnceCell, RefCell};
use std::collections::HashMap;
use std::fmt;
use std::sync::{Arc, OnceLock};

use tenure_protocol::{ClusterVersion, SqlError};
use tenure_sql_core::environment::{Environment, NoEnvironment, SystemCatalog};
use tenure_sql_core::errors::create_unsupported_error;
pub(crate) use tenure_sql_core::identifier::MAX_NAME_LENGTH;
use tenure_sql_core::identifier::{Identifier, LookupName};
use tenure_sql_core::lexer::{Kind, Lexer};
use tenure_sql_core::search_path::SearchPath;
pub use tenure_sql_core::stored_name::{Namespace, split_stored_name};
pub(crate) use tenure_sql_core::stored_name::{
    format_stored_name, join_stored_name, join_table_schema, truncate_name,
};
pub use tenure_sql_core::value::Row;
pub(crate) use tenure_sql_core::value::get_text;

pub use self::constraint_mode::ConstraintMode;
use self::definition::{Marker, Parser};
pub use self::definition_changes::{DefinitionSet, DefinitionUse};
pub(crate) use self::outdated::may_have_star;
pub use self::relation::{Column, Generation, IndexColumn, Relation, RelationKind, UniqueKey};
pub(crate) use self::sequences::{StoredSequence, find_sequence_target, list_implicit_sequences};
pub use self::sequences::{defines_serial_key, parse_max_id};
use self::stored_catalog::INTERNAL_NAME_PREFIX;
pub use self::stored_catalog::update_stored_catalog;
pub(crate) use self::temp_uses::UsedColumn;
pub use self::user_types::load_user_type;
pub use self::virtual_tables::{find_content_table, find_module_name};
pub use crate::legacy::encodings::{FormRecord, STORED_FORMS_STAMP, ScanResult, StoredColumn};
pub(crate) use crate::legacy::encodings::{PARENT_FORM_PREFIX, render_assumption};
use crate::routines::TableQueryScope;
use crate::routines::lookup::RoutineDirectory;
use crate::routines::trigger::get_trigger_name;

static DEFAULT_SEARCH_PATH: SearchPath = SearchPath::DEFAULT;

/// Data of an earlier release that [`run_migration_step`](crate::run_migration_step) can update.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Migration {
    /// The checks with an unmarked `AT TIME ZONE` in the table of this name.
    ZoneChecks(String),
    /// The sequence of this stored name, which has no counter.
    Sequence(String),
    /// The view or trigger of this stored name, whose text ignores the `"C"` collation.
    AsciiRules(String),
    /// The `gin` index of this stored name, which has no entries.
    InvertedIndex(String),
}

/// The SQLite connection whose schema is read.
pub trait SchemaSource {
    /// Runs a read-only query in SQLite's dialect.
    /// It calls a PRAGMA function as `builtin.pragma_...`: no database has that name, so no table hides the function.
    fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<Row>, SqlError>;

    /// No translation assumes that `migration` has run or will.
    fn request_migration(&self, _migration: Migration) -> Result<(), SqlError> {
        Ok(())
    }

    fn read_form_record(&self) -> Result<FormRecord, SqlError> {
        Ok(FormRecord::default())
    }

    /// Returns what was saved for the column with `identity`.
    fn find_scan_result(&self, _identity: &str) -> Result<Option<i64>, SqlError> {
        Ok(None)
    }

    /// Keeps `result`, which no schema change can outdate without changing `identity`.
    fn save_scan_result(&self, _identity: &str, _result: i64) -> Result<(), SqlError> {
        Ok(())
    }

    /// Runs a query over the rows of a table, in the earliest state that a user of the [`SchemaCache`] can see.
    /// All queries for `column` read the same state until [`Self::finish_scan`], also if a statement is interrupted.
    fn scan_table(&self, _column: &StoredColumn, sql: &str) -> Result<Vec<Row>, SqlError> {
        self.query_rows(sql, &[])
    }

    /// Ends the scan for `column`. Its `results` belong in the [`FormRecord`].
    fn finish_scan(
        &self,
        _column: &StoredColumn,
        _results: Vec<ScanResult>,
    ) -> Result<(), SqlError> {
        Ok(())
    }

    fn get_cluster_version(&self) -> ClusterVersion {
        ClusterVersion::NEWEST
    }

    fn get_optimizations(&self) -> crate::Optimizations {
        crate::Optimizations::for_version(self.get_cluster_version())
    }

    /// Like [`Environment::record_work`](crate::Environment::record_work).
    fn record_work(&self, _cost: usize) -> Result<(), SqlError> {
        Ok(())
    }

    /// Counts the memory of what is cached from this source.
    fn get_environment(&self) -> &dyn Environment {
        &NoEnvironment
    }

    /// With `PRAGMA import_mode`, any statement can assign an identity column or write a materialized view, `REFRESH`
    /// runs no query, and `TRUNCATE` fires no trigger.
    fn is_import_mode(&self) -> bool {
        false
    }

    /// Returning `false` avoids the query that would open the temp database.
    fn has_temp_database(&self) -> bool {
        true
    }
}

/// The part of a [`SchemaCache`] that running statements read.
pub type CatalogCache = Arc<LoadedObjects>;

#[derive(Default)]
pub struct LoadedObjects {
    /// The result of [`load_catalog`](crate::load_catalog).
    pub system_catalog: OnceLock<Arc<dyn SystemCatalog>>,
    user_types: user_types::UserTypeCache,
}

/// What was read since the schema last changed. The keys are lowercase names of relations.
#[derive(Default)]
pub struct SchemaCache {
    relations: RefCell<HashMap<String, Vec<Arc<Relation>>>>,
    /// The objects of the relations that are not loaded yet. `None` while few relations are in use.
    unloaded_objects: RefCell<Option<HashMap<String, Vec<StoredObject>>>>,
    pub catalog: CatalogCache,
    directory: stored_catalog::Directory,
    routines: RoutineDirectory,
    outdated: outdated::OutdatedCache,
    pub(crate) forms: crate::legacy::encodings::FormCache,
    is_connect_revoked: OnceCell<bool>,
    /// For each [`Namespace`].
    max_creation_number: OnceCell<u32>,
}

impl SchemaCache {
    /// `other` must be a cache of the same schema.
    pub fn add_relations(&self, other: Self) {
        (self.relations.borrow_mut()).extend(other.relations.into_inner());
        if let Some(objects) = other.unloaded_objects.into_inner() {
            self.unloaded_objects.replace(Some(objects));
        }
    }
}

#[derive(Clone, Copy)]
pub struct Schema<'a> {
    pub(crate) source: &'a dyn SchemaSource,
    pub(crate) cache: &'a SchemaCache,
    searches_temp: bool,
    pub(crate) search_path: &'a SearchPath,
    /// The execution has another path than `search_path`, which `regclass` literals must not follow.
    pub(crate) binds_object_names: bool,
    /// A SQL function whose body is one immutable expression counts as immutable, whatever it declares.
    pub(crate) infers_volatility: bool,
    pub(crate) table_query_scope: Option<&'a TableQueryScope<'a>>,
    /// How deeply the inference of a legacy view's types is nested.
    pub(crate) inference_depth: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectKind {
    Table,
    Index,
    View,
    Trigger,
}

impl ObjectKind {
    pub(crate) const ALL: [Self; 4] = [Self::Table, Self::Index, Self::View, Self::Trigger];

    /// Returns the value of `sqlite_schema.type`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Table => "table",
            Self::Index => "index",
            Self::View => "view",
            Self::Trigger => "trigger",
        }
    }
}

/// A row of `sqlite_schema` that has a definition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredObject {
    pub namespace: Namespace,
    pub kind: ObjectKind,
    pub name: String,
    /// The relation of an index or trigger, and otherwise `name`.
    pub table_name: String,
    pub sql: String,
}

impl StoredObject {
    /// Triggers and virtual tables are SQLite's own syntax, so their names are always legacy names.
    pub fn is_legacy(&self) -> bool {
        self.find_marker().is_none()
    }

    /// Returns whether the translator wrote this trigger, with or without a marker.
    pub(crate) fn is_generated_trigger(&self) -> bool {
        self.sql.starts_with("CREATE TRIGGER \"")
            && self.sql.contains(" BEGIN\n  ")
            && self.sql.ends_with(";\nEND")
// It quotes every name.
&& !Vec::from_iter(Lexer::for_stored(&self.sql)).array_windows().any(|[first, second]| {
first.is_any(&["new", "old"]) || first.is_any(&["INTO", "SET"]) && second.kind == Kind::Word })
    }

    pub(crate) fn find_marker(&self) -> Option<Marker> {
        let mut parser = Parser::for_stored(&self.sql);
        parser.accept("CREATE");
        parser.accept("UNIQUE");
        parser.expect(self.kind.get_name()).ok()?;
        parser.take_name().ok()?;
        parser.peek_marker()
    }

    pub(crate) fn matches_name(&self, name: &(impl LookupName + ?Sized)) -> bool {
        let ignores_case = self.find_marker().is_none_or(|marker| marker.ignores_case);
        matches_name(&self.name, ignores_case, name)
    }
}

impl fmt::Display for StoredObject {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(name) =
            (self.find_materialized_name()).or(self.is_materialized().then_some(&*self.name))
        {
            return write!(formatter, "materialized view \"{name}\"");
        }
        let name = match self.kind {
            ObjectKind::Trigger => get_trigger_name(&self.name),
            _ => &self.name,
        };
        write!(formatter, "{} \"{name}\"", self.kind.get_name())
    }
}

impl<'a> Schema<'a> {
    pub fn new(source: &'a dyn SchemaSource, cache: &'a SchemaCache) -> Self {
        Self {
            source,
            cache,
            searches_temp: true,
            search_path: &DEFAULT_SEARCH_PATH,
            binds_object_names: false,
            infers_volatility: false,
            table_query_scope: None,
            inference_depth: 0,
        }
    }

    /// Returns the schema as the triggers and views of the main database see it.
    #[must_use]
    pub fn without_temp(self) -> Self {
        Self {
            searches_temp: false,
            ..self
        }
    }

    #[must_use]
    pub fn with_search_path(self, search_path: &'a SearchPath) -> Self {
        Self {
            search_path,
            ..self
        }
    }

    pub(crate) fn with_default_path(self) -> Self {
        self.with_search_path(&DEFAULT_SEARCH_PATH)
    }

    pub(crate) fn get_routine_directory(&self) -> &'a RoutineDirectory {
        &self.cache.routines
    }

    /// Fails while a node of the cluster may lack `version`, which has added `feature`.
    pub fn require_version(&self, version: ClusterVersion, feature: &str) -> Result<(), SqlError> {
        match self.source.get_cluster_version() >= version {
            true => Ok(()),
            false => Err(create_unsupported_error(
                &format!("{feature} before cluster version {}", version.0),
                "Finish the cluster's upgrade.",
            )),
        }
    }

    pub(crate) fn get_source(&self) -> &'a dyn SchemaSource {
        self.source
    }

    /// Returns a schema for [`Self::replace_relation`]. `cache` must be empty.
    pub(crate) fn with_cache(self, cache: &'a SchemaCache) -> Self {
        Self { cache, ..self }
    }

    /// Makes the name of `relation` denote it.
    pub(crate) fn replace_relation(&self, relation: Relation) -> Result<(), SqlError> {
        let key = relation.get_source_name().to_ascii_lowercase();
        self.find_relation(None, &key)?;
        let mut relations = self.cache.relations.borrow_mut();
        let candidates = relations.entry(key).or_default();
        candidates.retain(|it| it.namespace != relation.namespace);
        candidates.push(relation.into());
        candidates.sort_by_key(|it| it.namespace == Namespace::Main);
        Ok(())
    }

    /// `name` is in lower case unless it was quoted. Without `namespace`, temp relations come first.
    pub fn find_relation(
        &self,
        namespace: Option<Namespace>,
        name: &(impl LookupName + ?Sized),
    ) -> Result<Option<Arc<Relation>>, SqlError> {
        let namespace = namespace.or((!self.searches_temp).then_some(Namespace::Main));
        let select = |candidates: &[Arc<Relation>]| {
            let is_match = |relation: &&Arc<Relation>| {
                namespace.is_none_or(|namespace| namespace == relation.namespace)
                    && matches_name(relation.get_source_name(), relation.ignores_case, name)
            };
            candidates.iter().find(is_match).cloned()
        };
        let key = name.as_ref().to_ascii_lowercase();
        if let Some(candidates) = self.cache.relations.borrow().get(&key) {
            return Ok(select(candidates));
        }
        let candidates = self.load_relations(&key)?;
        if candidates.is_empty() {
            let name = Identifier {
                text: name.as_ref().to_owned(),
                ignores_case: name.ignores_case(),
            };
            return match truncate_name(&name).len() < name.len() {
                true => self.find_relation(namespace, &name.into_truncated()),
                false => Ok(None),
            };
        }
        let relation = select(&candidates);
        self.cache.relations.borrow_mut().insert(key, candidates);
        Ok(relation)
    }

    /// Returns the objects whose rows in `sqlite_schema` satisfy `condition`: first those of the temp
    /// database, each in the order of their creation.
    pub fn list_objects(
        &self,
        condition: &str,
        parameters: &[&str],
    ) -> Result<Vec<StoredObject>, SqlError> {
        let mut objects = self.list_objects_in(Namespace::Temp, condition, parameters)?;
        objects.extend(self.list_objects_in(Namespace::Main, condition, parameters)?);
        Ok(objects)
    }

    pub(crate) fn list_objects_in(
        &self,
        namespace: Namespace,
        condition: &str,
        parameters: &[&str],
    ) -> Result<Vec<StoredObject>, SqlError> {
        let mut objects = Vec::new();
        if namespace == Namespace::Main || self.source.has_temp_database() {
            let sql = format!(
                "SELECT type, name, tbl_name, sql FROM {}.sqlite_schema \
                 WHERE ({condition}) AND sql IS NOT NULL AND name NOT GLOB '{INTERNAL_NAME_PREFIX}*' ORDER BY rowid",
                namespace.get_sqlite_name()
            );
            for row in self.query_rows(&sql, parameters)? {
                let mut kinds = ObjectKind::ALL.into_iter();
                let kind =
                    kinds.find(|kind| kind.get_name().eq_ignore_ascii_case(get_text(&row[0])));
                objects.extend(kind.map(|kind| StoredObject {
                    namespace,
                    kind,
                    name: get_text(&row[1]).to_owned(),
                    table_name: get_text(&row[2]).to_owned(),
                    sql: get_text(&row[3]).to_owned(),
                }));
            }
        }
        Ok(objects)
    }

    pub(crate) fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        self.source.query_rows(sql, parameters)
    }
}

/// Returns whether a statement's `name` denotes the object that is stored as `stored_name`.
pub(crate) fn matches_name(
    stored_name: &str,
    ignores_case: bool,
    name: &(impl LookupName + ?Sized),
) -> bool {
    let (text, truncated_text) = (name.as_ref(), truncate_name(name.as_ref()));
    match ignores_case || name.ignores_case() {
        // A legacy name is not truncated.
        true => {
            stored_name.eq_ignore_ascii_case(text)
                || stored_name.eq_ignore_ascii_case(truncated_text)
        }
        false => stored_name == truncated_text,
    }
}
