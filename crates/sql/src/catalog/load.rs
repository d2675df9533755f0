//! Builds a [`Catalog`] from the definitions in `sqlite_schema` and the stored catalog.

mod dropped_columns;
mod dump_order;
mod user_types;
mod views;

use std::collections::{BTreeSet, HashMap, HashSet};

use tenure_protocol::SqlError;
use tenure_sql_core::quoting::quote_string;
use tenure_sql_core::search_path::PUBLIC_SCHEMA;
use tenure_sql_core::sequence_calls::COUNTER_NAME_PREFIX;
use tenure_sql_core::types::{BUILTIN_TYPES, FIRST_USER_OID, Type, get_array_domain};

use super::builtins::{
    CATALOG_SCHEMA_OID, DATABASE_OID, INFORMATION_SCHEMA_OID, PUBLIC_SCHEMA_OID, TEMP_SCHEMA_NAME,
    TEMP_SCHEMA_OID, find_sqlite_collation,
};
use super::deparse::describe_index_column;
use super::objects::StatisticsEntry;
use super::objects::*;
use super::tables::{SYSTEM_TABLES, get_class_oid};
use super::views::SYSTEM_VIEWS;
use crate::routines::trigger::{TriggerStub, get_trigger_name};
use crate::schema::definition::{
    ColumnDefinition, ConstraintKind, Expression, Identity, IndexDefinition, KeyKind, KeyOperand,
    PROVISIONAL_KEY_NAME, Sequence, TableDefinition,
};
use crate::schema::privileges::create_connect_key;
use crate::schema::stored_catalog::{
    ARRAY_TYPE_OFFSET, EntryKey, EntryKind, OidAllocator, ParsedObject, ROW_TYPE_OFFSET,
};
use crate::schema::{
    Namespace, ObjectKind, Schema, StoredObject, find_sequence_target, list_implicit_sequences,
    split_stored_name,
};

/// Parsing a byte costs about as much as scanning this many.
const PARSING_COST: usize = 16;

struct Loader<'a> {
    schema: Schema<'a>,
    catalog: Catalog,
    /// For the database that is being loaded.
    oids: OidAllocator,
    /// The indexes in [`Catalog::relations`] of tables and views, by their stored names in lower case.
    stored_relations: HashMap<(Namespace, String), usize>,
    /// The index of each view, with the database and the lowercase name of a relation that it reads.
    view_sources: Vec<(usize, Namespace, String)>,
    /// The index of each table that has an implicit sequence, with its row and its definition.
    legacy_tables: Vec<(usize, StoredObject, TableDefinition)>,
}

pub(super) fn load_objects(schema: Schema<'_>) -> Result<Catalog, SqlError> {
    let oids = OidAllocator::new(Namespace::Main, schema.list_entries("true", &[])?);
    let mut loader = Loader {
        schema,
        catalog: Catalog::default(),
        oids,
        stored_relations: HashMap::new(),
        view_sources: Vec::new(),
        legacy_tables: Vec::new(),
    };
    loader.add_builtins();
    loader.add_extensions();
    loader.add_database(Namespace::Main)?;
    loader.add_declared_types()?;
    loader.add_implicit_sequences();
    loader.oids = OidAllocator::new(Namespace::Temp, schema.list_temp_entries()?);
    loader.add_database(Namespace::Temp)?;
    loader.catalog.add_routines(schema)?;
    loader.rename_colliding_array_types();
    loader.resolve_foreign_keys();
    loader.resolve_sequence_uses();
    loader.resolve_view_references();
    loader.add_literal_dependencies();
    loader.add_table_dependencies();
    loader.insert_dropped_columns();
    loader.catalog.comments.sort();
    Ok(loader.catalog)
}

impl Loader<'_> {
    fn add_builtins(&mut self) {
        let schemas = [
            (CATALOG_SCHEMA_OID, "pg_catalog"),
            (PUBLIC_SCHEMA_OID, PUBLIC_SCHEMA),
            (INFORMATION_SCHEMA_OID, "information_schema"),
        ];
        self.catalog
            .schemas
            .extend(schemas.map(|(oid, name)| (oid, name.to_owned())));
        self.catalog.is_connect_revoked = self.oids.entries.contains_key(&create_connect_key());
        for (class, oid, default) in [
            (
                "pg_namespace",
                PUBLIC_SCHEMA_OID,
                Some("standard public schema"),
            ),
            ("pg_database", DATABASE_OID, None),
        ] {
            let entry = self
                .oids
                .entries
                .get(&EntryKey::new(EntryKind::Builtin, "", class));
            let comment = entry.map_or(default, |entry| entry.comment.as_deref());
            self.catalog
                .comments
                .extend(comment.map(|text| ((oid, get_class_oid(class), 0), text.to_owned())));
        }
        for definition in BUILTIN_TYPES.iter() {
            let mut schema_oid = CATALOG_SCHEMA_OID;
            if definition.belongs_to_extension() {
                let Some(extension) = self.oids.entries.get(&EntryKey::new(
                    EntryKind::Extension,
                    "",
                    definition.name,
                )) else {
                    continue;
                };
                schema_oid = PUBLIC_SCHEMA_OID;
                self.add_dependency(
                    ("pg_type", definition.oid.0),
                    ("pg_extension", extension.oid),
                    0,
                    "e",
                );
            }
            self.add_type(TypeEntry {
                oid: definition.oid.0,
                schema_oid,
                name: definition.name.to_owned(),
                array_oid: definition.array_oid.0,
                kind: TypeKind::Builtin(definition),
            });
        }
        for table in SYSTEM_TABLES.iter() {
            let index = self.add_relation(table.oid, CATALOG_SCHEMA_OID, table.name, "r");
            let columns = table.columns.iter().filter(|column| !column.is_hidden);
            self.catalog.relations[index].columns = columns
                .map(|it| ColumnEntry {
                    is_not_null: it.is_not_null,
                    ..ColumnEntry::new(&it.name, it.data_type)
                })
                .collect();
        }
        for view in SYSTEM_VIEWS.iter() {
            self.add_relation(
                view.oid,
                self.catalog.find_schema(view.schema).unwrap_or_default(),
                view.name,
                "v",
            );
        }
    }

    fn add_extensions(&mut self) {
        for entry in self
            .oids
            .entries
            .values()
            .filter(|it| it.key.kind == EntryKind::Extension)
        {
            let (oid, name) = (entry.oid, entry.key.name.clone());
            self.catalog.extensions.push(ExtensionEntry {
                oid,
                name,
                version: entry.definition.clone().unwrap_or_default(),
            });
            self.catalog.comments.extend(
                entry
                    .comment
                    .clone()
                    .map(|text| ((oid, get_class_oid("pg_extension"), 0), text)),
            );
        }
        self.catalog
            .extensions
            .sort_by_key(|extension| extension.oid);
    }

    /// Also adds the array type.
    fn add_type(&mut self, entry: TypeEntry) {
        let array_type = TypeEntry {
            oid: entry.array_oid,
            schema_oid: entry.schema_oid,
            name: format!("_{}", entry.name),
            array_oid: 0,
            kind: TypeKind::Array {
                element_oid: entry.oid,
            },
        };
        for entry in [entry, array_type]
            .into_iter()
            .filter(|entry| entry.oid != 0)
        {
            self.catalog.types.insert(entry.oid, entry);
        }
    }

    /// As in PostgreSQL, an array type gets further underscores until no other type of its schema has its name.
    fn rename_colliding_array_types(&mut self) {
        let (mut array_types, other_types): (Vec<_>, Vec<_>) = (self.catalog.types.iter_mut())
            .filter(|it| it.oid >= FIRST_USER_OID)
            .partition(|it| matches!(it.kind, TypeKind::Array { .. }));
        let mut names = BTreeSet::from_iter(
            other_types
                .iter()
                .map(|it| (it.schema_oid, it.name.clone())),
        );
        array_types.sort_by_key(|it| it.oid);
        for entry in array_types {
            while !names.insert((entry.schema_oid, entry.name.clone())) {
                entry.name.insert(0, '_');
            }
        }
    }

    fn add_relation(&mut self, oid: u32, schema_oid: u32, name: &str, kind: &'static str) -> usize {
        let entry = RelationEntry {
            oid,
            schema_oid,
            name: name.to_owned(),
            kind,
            ..RelationEntry::default()
        };
        let index = self.catalog.relations.insert(oid, entry);
        self.catalog
            .relations_by_name
            .entry(name.to_ascii_lowercase())
            .or_default()
            .push(index);
        index
    }

    fn resolve_sequence_uses(&mut self) {
        let counters = HashMap::<_, _>::from_iter(
            self.catalog
                .sequences
                .iter()
                .filter_map(|it| Some((&*it.target.as_ref()?.table, it.oid))),
        );
        let list_used_sequences = |text: &str| {
            let names = text
                .split('\'')
                .filter(|it| it.starts_with(COUNTER_NAME_PREFIX));
            Vec::from_iter(names.filter_map(|it| counters.get(it).copied()))
        };
        let mut uses = Vec::new();
        for user_type in &self.catalog.declared_types {
            let default = user_type.as_domain().and_then(|it| it.default.as_deref());
            let oids = list_used_sequences(default.unwrap_or_default());
            uses.extend(
                oids.into_iter()
                    .map(|oid| (("pg_type", user_type.oid.0), oid)),
            );
        }
        for column in self
            .catalog
            .relations
            .iter()
            .flat_map(|relation| &relation.columns)
        {
            let oids =
                (column.default.iter()).flat_map(|it| list_used_sequences(it.get_display_text()));
            let serial_oid = column
                .sequence_oid
                .filter(|_| column.identity == Some(Identity::Serial));
            uses.extend(
                oids.chain(serial_oid)
                    .map(|oid| (("pg_attrdef", column.oid), oid)),
            );
        }
        for (dependent, oid) in uses {
            self.add_dependency(dependent, ("pg_class", oid), 0, "n");
        }
    }

    fn add_dependency(
        &mut self,
        dependent: (&'static str, u32),
        referenced: (&'static str, u32),
        column_number: usize,
        kind: &'static str,
    ) {
        self.catalog.dependencies.push(Dependency {
            dependent,
            referenced,
            column_number,
            kind,
        });
    }

    /// Returns the OID of a member of `object`, and records its comment. `class` is the member's catalog table.
    fn register_member(
        &mut self,
        object: &StoredObject,
        kind: EntryKind,
        name: &str,
        class: &str,
    ) -> u32 {
        let entry = &self.oids.entries[&EntryKey::new(kind, &object.table_name, name)];
        self.catalog.comments.extend(
            entry
                .comment
                .clone()
                .map(|text| ((entry.oid, get_class_oid(class), 0), text)),
        );
        entry.oid
    }

    fn add_database(&mut self, namespace: Namespace) -> Result<(), SqlError> {
        let (mut objects, mut materialized_queries) = (Vec::new(), Vec::new());
        for object in self.schema.list_objects_in(namespace, "true", &[])? {
            self.schema
                .get_source()
                .record_work(PARSING_COST * object.sql.len())?;
            if let Some(parsed) = ParsedObject::parse(&object) {
                self.oids.add_object(&object, &parsed);
                objects.push((object, parsed));
            } else if object.find_materialized_name().is_some() {
                materialized_queries.push(object);
            }
        }
        if namespace == Namespace::Temp && !objects.is_empty() {
            self.catalog
                .schemas
                .push((TEMP_SCHEMA_OID, TEMP_SCHEMA_NAME.to_owned()));
        }
        objects.sort_by_key(|(_, parsed)| match parsed {
            ParsedObject::Schema => 0,
            ParsedObject::Index(_) | ParsedObject::Trigger => 2,
            _ => 1,
        });
        for (object, parsed) in objects {
            self.schema
                .get_source()
                .record_work(PARSING_COST * object.sql.len())?;
            self.add_object(&object, parsed)?;
        }
        materialized_queries
            .iter()
            .try_for_each(|it| self.add_materialized_query(it))
    }

    fn get_schema_oid(&self, object: &StoredObject) -> u32 {
        match (object.namespace, split_stored_name(&object.table_name).0) {
            (Namespace::Temp, _) => TEMP_SCHEMA_OID,
            (_, name) => name
                .and_then(|name| self.catalog.find_schema(name))
                .unwrap_or(PUBLIC_SCHEMA_OID),
        }
    }

    fn find_stored_relation(&self, namespace: Namespace, stored_name: &str) -> Option<usize> {
        self.stored_relations
            .get(&(namespace, stored_name.to_ascii_lowercase()))
            .copied()
    }

    fn add_object(&mut self, object: &StoredObject, parsed: ParsedObject) -> Result<(), SqlError> {
        // A temp trigger may be on a table of the main database.
        let table_index = [object.namespace, Namespace::Main]
            .into_iter()
            .find_map(|it| self.find_stored_relation(it, &object.table_name));
        match (parsed, table_index) {
            (ParsedObject::Schema, _) => {
                let oid = self.register_member(object, EntryKind::Relation, "", "pg_namespace");
                self.catalog.schemas.push((
                    oid,
                    split_stored_name(&object.name)
                        .0
                        .unwrap_or_default()
                        .to_owned(),
                ));
            }
            (ParsedObject::Sequence(sequence), _) => _ = self.add_sequence(object, &sequence, None),
            (ParsedObject::Table(table), _) => self.add_table(object, table),
            (ParsedObject::View(view), _) => {
                let columns = match view.column_types.clone() {
                    Some(types) => view
                        .column_names
                        .iter()
                        .zip(types)
                        .enumerate()
                        .map(|(index, (name, it))| ColumnEntry {
                            domain_oid: (view.domain_oids.get(&index).copied())
                                .or_else(|| {
                                    get_array_domain(view.element_domain_oids.get(&index).copied())
                                })
                                .map(|it| it.0),
                            ..ColumnEntry::new(name, it)
                        })
                        .collect(),
                    None => self.list_sqlite_columns(object)?,
                };
                let index = self.add_table_or_view(
                    object,
                    view.name.ignores_case || object.is_legacy(),
                    columns,
                );
                self.add_view_query(index, object, view);
            }
            (ParsedObject::OtherRelation, _) => {
                _ = self.add_table_or_view(object, true, self.list_sqlite_columns(object)?)
            }
            (ParsedObject::Index(index), Some(table_index)) => {
                self.add_index(object, table_index, index)
            }
            (ParsedObject::Trigger, Some(table_index)) => {
                let name = get_trigger_name(&object.name);
                let oid = self.register_member(object, EntryKind::Trigger, name, "pg_trigger");
                let table = &mut self.catalog.relations[table_index];
                table.has_triggers = true;
                let entry = TriggerEntry {
                    oid,
                    name: split_stored_name(name).1.to_owned(),
                    table_oid: table.oid,
                    sql: object.sql.clone(),
                    stub: TriggerStub::parse_stored(object),
                };
                self.catalog
                    .add_routine_calls(("pg_trigger", oid), &object.sql);
                self.catalog.triggers.insert(oid, entry);
            }
            (ParsedObject::Index(_) | ParsedObject::Trigger, None) => {}
        }
        Ok(())
    }

    /// A legacy view whose table is missing has no columns.
    fn list_sqlite_columns(&self, object: &StoredObject) -> Result<Vec<ColumnEntry>, SqlError> {
        let relation = match self
            .schema
            .find_relation(Some(object.namespace), &object.name)
        {
            Err(error) if !tenure_sql_core::errors::is_transient(&error) => None,
            result => result?,
        };
        let columns = relation
            .iter()
            .flat_map(|relation| &relation.columns)
            .filter(|column| !column.is_hidden);
        Ok(columns
            .map(|column| ColumnEntry::new(&column.name, column.data_type))
            .collect())
    }

    fn add_table_or_view(
        &mut self,
        object: &StoredObject,
        ignores_case: bool,
        mut columns: Vec<ColumnEntry>,
    ) -> usize {
        let oid = self.register_member(object, EntryKind::Relation, "", "pg_class");
        for (column, number) in columns.iter_mut().zip(1..) {
            if let Some(entry) = self.oids.entries.get(&EntryKey::new(
                EntryKind::Column,
                &object.name,
                &column.name,
            )) {
                column.oid = entry.oid;
                self.catalog.comments.extend(
                    entry
                        .comment
                        .clone()
                        .map(|text| ((oid, get_class_oid("pg_class"), number), text)),
                );
            }
        }
        let (schema_oid, name) = (
            self.get_schema_oid(object),
            split_stored_name(&object.name).1,
        );
        let index = self.add_relation(
            oid,
            schema_oid,
            name,
            if object.kind == ObjectKind::View {
                "v"
            } else {
                "r"
            },
        );
        let relation = &mut self.catalog.relations[index];
        (relation.ignores_case, relation.columns) = (ignores_case, columns);
        relation.storage = Some((object.namespace, object.name.clone()));
        self.stored_relations
            .insert((object.namespace, object.name.to_ascii_lowercase()), index);
        self.add_type(TypeEntry {
            oid: oid + ROW_TYPE_OFFSET,
            schema_oid,
            name: name.to_owned(),
            array_oid: oid + ARRAY_TYPE_OFFSET,
            kind: TypeKind::Row { relation_oid: oid },
        });
        self.add_dependency(("pg_class", oid), ("pg_namespace", schema_oid), 0, "n");
        let type_oids = self.catalog.relations[index]
            .columns
            .iter()
            .map(|it| it.domain_oid.unwrap_or(it.data_type.get_oid().0));
        for type_oid in BTreeSet::from_iter(type_oids.filter(|it| *it >= FIRST_USER_OID)) {
            self.add_dependency(("pg_class", oid), ("pg_type", type_oid), 0, "n");
        }
        self.catalog
            .add_routine_calls(("pg_class", oid), &object.sql);
        index
    }

    fn add_sequence(
        &mut self,
        object: &StoredObject,
        sequence: &Sequence,
        owner: Option<&ColumnDefinition>,
    ) -> u32 {
        let oid = self.register_member(object, EntryKind::Sequence, &sequence.name, "pg_class");
        self.insert_sequence(oid, object, sequence, owner);
        oid
    }

    /// Each has the OID of its column, which has no default to take it.
    fn add_implicit_sequences(&mut self) {
        for (table_index, object, table) in std::mem::take(&mut self.legacy_tables) {
            let relation = &self.catalog.relations[table_index];
            let is_available = |it: &&Sequence| {
                self.catalog
                    .find_relation(relation.schema_oid, &it.name)
                    .is_none()
            };
            if let Some((index, column, sequences)) = list_implicit_sequences(&table)
                && relation.columns[index].identity.is_some()
                && let Some(sequence) = sequences.iter().find(is_available)
            {
                let (oid, table_oid) = (relation.columns[index].oid, relation.oid);
                self.insert_sequence(oid, &object, sequence, Some(&column));
                // An ORM calls `setval` on the result of `pg_get_serial_sequence`, which needs a counter.
                self.catalog.relations[table_index].columns[index].sequence_oid =
                    table.is_autoincrement().then_some(oid);
                self.add_dependency(("pg_class", oid), ("pg_class", table_oid), index + 1, "i");
            }
        }
    }

    fn insert_sequence(
        &mut self,
        oid: u32,
        object: &StoredObject,
        sequence: &Sequence,
        owner: Option<&ColumnDefinition>,
    ) {
        let index = self.add_relation(oid, self.get_schema_oid(object), &sequence.name, "S");
        let columns = [
            ("last_value", Type::Int8),
            ("log_cnt", Type::Int8),
            ("is_called", Type::Bool),
        ];
        self.catalog.relations[index].columns = columns
            .map(|(name, data_type)| ColumnEntry {
                is_not_null: true,
                ..ColumnEntry::new(name, data_type)
            })
            .into();
        self.catalog.relations[index].is_unlogged = sequence.is_unlogged;
        let column_type = owner.map_or(Type::Int8, |column| column.data_type);
        let options = sequence.create_target(column_type);
        let entry = SequenceEntry {
            oid,
            data_type: sequence.get_type(column_type),
            start: sequence.get_start(),
            increment: options.increment,
            range: options.min_value..=options.max_value,
            cache_size: sequence.cache_size.unwrap_or(1),
            cycles: options.cycles,
            target: find_sequence_target(object, owner, sequence),
        };
        self.catalog.sequences.insert(oid, entry);
    }

    fn add_table(&mut self, object: &StoredObject, table: TableDefinition) {
        let (rowid_index, mut columns) = (table.find_rowid_column(), Vec::new());
        let is_referencing = |index| {
            let mut keys = table
                .constraints
                .iter()
                .filter(|it| it.get_foreign_key().is_some());
            keys.any(|it| table.list_constraint_columns(&it.kind).contains(&index))
        };
        for (index, column) in table.columns.iter().enumerate() {
            let sequence_oid = column
                .sequence
                .as_ref()
                .map(|it| self.add_sequence(object, it, Some(column)));
            columns.push(ColumnEntry {
                is_not_null: column.not_null.is_some() || rowid_index == Some(index),
                has_ascii_collation: column.has_ascii_collation,
                sqlite_collation_oid: column.collation.as_deref().and_then(find_sqlite_collation),
                domain_oid: column.domain.as_ref().map(|it| it.get_oid().0),
                default: describe_default(column, sequence_oid)
                    .filter(|_| column.domain.as_ref().is_none_or(|it| !it.provides_default)),
                is_generated: column.generated.is_some(),
                identity: column.identity.filter(|it| {
                    *it != Identity::Rowid || table.is_autoincrement() || !is_referencing(index)
                }),
                sequence_oid,
                ..ColumnEntry::new(&column.name, column.data_type)
            });
        }
        let sequences = Vec::from_iter(
            columns
                .iter()
                .zip(1..)
                .filter_map(|(it, number)| Some((it.sequence_oid?, it.identity, number))),
        );
        let table_index = self.add_table_or_view(object, table.ignores_case, columns);
        self.catalog.relations[table_index].is_unlogged = table.is_unlogged;
        self.catalog.relations[table_index].materialization = table.materialization;
        self.catalog.relations[table_index].dropped_numbers = table.dropped_numbers.clone();
        let table_oid = self.catalog.relations[table_index].oid;
        if list_implicit_sequences(&table).is_some() {
            self.legacy_tables
                .push((table_index, object.clone(), table.clone()));
        }
        for (oid, identity, number) in sequences {
            let kind = if matches!(identity, Some(Identity::Always | Identity::ByDefault)) {
                "i"
            } else {
                "a"
            };
            self.add_dependency(("pg_class", oid), ("pg_class", table_oid), number, kind);
        }
        for constraint in &table.constraints {
            let (body, is_validated) = match &constraint.kind {
                ConstraintKind::Key(_) => {
                    table
                        .convert_to_index(constraint)
                        .into_iter()
                        .for_each(|it| self.add_index(object, table_index, it));
                    continue;
                }
                ConstraintKind::Check {
                    condition,
                    is_validated,
                    ..
                } => (ConstraintBody::Check(condition.clone()), *is_validated),
                ConstraintKind::Foreign(key) => (
                    ConstraintBody::Foreign {
                        key: key.clone(),
                        parent_oid: 0,
                        parent_numbers: Vec::new(),
                    },
                    key.is_validated != Some(false),
                ),
            };
            let column_indexes = match &constraint.kind {
                // It can repeat a column.
                ConstraintKind::Foreign(key) => (key.columns.iter())
                    .filter_map(|name| table.find_stored_column(name))
                    .collect(),
                kind => table.list_constraint_columns(kind),
            };
            let column_numbers = column_indexes.iter().map(|index| index + 1).collect();
            let name = constraint.name.clone();
            self.add_constraint(
                object,
                ConstraintEntry {
                    oid: 0,
                    name,
                    table_index,
                    column_numbers,
                    index_oid: 0,
                    is_validated,
                    is_no_inherit: !matches!(
                        constraint.kind,
                        ConstraintKind::Check {
                            is_no_inherit: false,
                            ..
                        }
                    ),
                    body,
                },
            );
        }
    }

    /// Gives `constraint` its OID, and returns that.
    fn add_constraint(&mut self, object: &StoredObject, constraint: ConstraintEntry) -> u32 {
        let oid = self.register_member(
            object,
            EntryKind::Constraint,
            &constraint.name,
            "pg_constraint",
        );
        let table = &mut self.catalog.relations[constraint.table_index];
        table.check_count += usize::from(matches!(constraint.body, ConstraintBody::Check(_)));
        let table_oid = table.oid;
        for number in &constraint.column_numbers {
            self.add_dependency(
                ("pg_constraint", oid),
                ("pg_class", table_oid),
                *number,
                "a",
            );
        }
        self.catalog
            .constraints
            .insert(oid, ConstraintEntry { oid, ..constraint });
        oid
    }

    fn add_index(
        &mut self,
        object: &StoredObject,
        table_index: usize,
        definition: IndexDefinition,
    ) {
        if definition.name == PROVISIONAL_KEY_NAME {
            return;
        } else if definition.options.is_statistics_object() {
            const CLASS: &str = "pg_statistic_ext";
            let oid = self.register_member(object, EntryKind::Index, &definition.name, CLASS);
            let table_oid = self.catalog.relations[table_index].oid;
            self.add_dependency((CLASS, oid), ("pg_class", table_oid), 0, "a");
            self.catalog.add_routine_calls((CLASS, oid), &object.sql);
            let entry = StatisticsEntry {
                oid,
                table_index,
                definition,
            };
            self.catalog.statistics_objects.insert(oid, entry);
            return;
        }
        let oid = self.register_member(object, EntryKind::Index, &definition.name, "pg_class");
        let table = &mut self.catalog.relations[table_index];
        table.index_oids.push(oid);
        let (table_oid, schema_oid, is_unlogged) = (table.oid, table.schema_oid, table.is_unlogged);
        let included_columns = definition
            .included_columns
            .iter()
            .cloned()
            .map(KeyOperand::Column);
        let operands = definition
            .keys
            .iter()
            .map(|key| key.operand.clone())
            .chain(included_columns);
        let (column_numbers, mut columns): (Vec<_>, Vec<_>) = operands
            .map(|operand| describe_index_column(&operand, &table.columns))
            .unzip();
        number_repeated_names(&mut columns);
        let relation_index = self.add_relation(oid, schema_oid, &definition.name, "i");
        let relation = &mut self.catalog.relations[relation_index];
        (relation.ignores_case, relation.columns) = (definition.ignores_case, columns);
        relation.is_unlogged = is_unlogged;
        relation.storage =
            (object.kind == ObjectKind::Index).then(|| (object.namespace, object.name.clone()));
        if let Some(kind) = definition.constraint {
            let constraint = ConstraintEntry {
                oid: 0,
                name: definition.name.clone(),
                table_index,
                column_numbers: column_numbers[..definition.keys.len()].to_vec(),
                index_oid: oid,
                is_validated: true,
                is_no_inherit: true,
                body: if kind == KeyKind::Primary {
                    ConstraintBody::PrimaryKey
                } else {
                    ConstraintBody::Unique
                },
            };
            let constraint_oid = self.add_constraint(object, constraint);
            self.add_dependency(("pg_class", oid), ("pg_constraint", constraint_oid), 0, "i");
        } else {
            self.catalog
                .add_routine_calls(("pg_class", oid), &object.sql);
            for number in &column_numbers {
                self.add_dependency(("pg_class", oid), ("pg_class", table_oid), *number, "a");
            }
        }
        self.catalog.indexes.insert(
            oid,
            IndexEntry {
                relation_index,
                table_index,
                definition,
                column_numbers,
            },
        );
    }

    fn resolve_foreign_keys(&mut self) {
        let Catalog {
            constraints,
            relations,
            indexes,
            ..
        } = &mut self.catalog;
        for constraint in constraints.iter_mut() {
            let (
                ConstraintBody::Foreign {
                    key,
                    parent_oid,
                    parent_numbers,
                },
                Some((namespace, _)),
            ) = (
                &mut constraint.body,
                &relations[constraint.table_index].storage,
            )
            else {
                continue;
            };
            let parent_index = self
                .stored_relations
                .get(&(*namespace, key.parent.to_ascii_lowercase()));
            relations[constraint.table_index].has_triggers = true;
            let Some(parent) = parent_index.map(|index| &mut relations[*index]) else {
                continue;
            };
            (parent.has_triggers, *parent_oid) = (true, parent.oid);
            *parent_numbers = key
                .parent_columns
                .iter()
                .map(|name| parent.get_column_number(name))
                .collect();
            for (&index_oid, index) in parent
                .index_oids
                .iter()
                .filter_map(|oid| Some((oid, indexes.find(*oid)?)))
            {
                let (definition, numbers) = (
                    &index.definition,
                    &index.column_numbers[..index.definition.keys.len()],
                );
                // A legacy key that names no columns references the primary key.
                if parent_numbers.is_empty() && definition.constraint == Some(KeyKind::Primary) {
                    *parent_numbers = numbers.to_vec();
                }
                let has_same_columns = numbers.len() == parent_numbers.len()
                    && numbers.iter().all(|it| parent_numbers.contains(it));
                if has_same_columns && definition.is_unique && definition.predicate.is_none() {
                    constraint.index_oid = index_oid;
                    break;
                }
            }
        }
    }
}

fn describe_default(column: &ColumnDefinition, sequence_oid: Option<u32>) -> Option<Expression> {
    let from_source = |source: String| {
        Some(Expression {
            sql: String::new(),
            source: Some(source),
        })
    };
    if column.identity == Some(Identity::Serial) {
        return from_source(format!("nextval('{}'::regclass)", sequence_oid?));
    }
    let expression = column.default.as_ref().or(column.generated.as_ref())?;
    // The source of such a literal had its meaning only at that time, or in that session's time zone.
    let literal = expression
        .sql
        .strip_prefix('\'')
        .and_then(|it| it.strip_suffix('\''))
        .filter(|it| !it.contains('\''));
    match (literal, column.data_type) {
        _ if column.has_redundant_default() => None,
        (Some(text), Type::Timestamptz(_)) if !column.is_legacy && !text.ends_with("infinity") => {
            from_source(quote_string(&format!("{text}+00")))
        }
        _ => Some(expression.clone()),
    }
}

/// Appends to each repeated name in the `columns` of an index the lowest number that makes it unique.
fn number_repeated_names(columns: &mut [ColumnEntry]) {
    let (mut names, mut last_numbers) = (HashSet::new(), HashMap::<_, usize>::new());
    for column in columns {
        let original_name = column.name.clone();
        while !names.insert(column.name.clone()) {
            let number = last_numbers.entry(original_name.clone()).or_default();
            *number += 1;
            column.name = format!("{original_name}{number}");
        }
    }
}
