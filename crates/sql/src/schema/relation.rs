//! A table or view with its columns and keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use tenure_protocol::statement::TypeOid;
use tenure_sql_core::codec::{FieldNames, format_header};
use tenure_sql_core::identifier::{Identifier, LookupName};
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::types::{Type, get_array_domain};

use super::definition::{
    ConstraintKind, Identity, IndexDefinition, IndexKey, KeyKind, KeyOperand, NullSubstitute,
    PROVISIONAL_KEY_NAME, Rename, TableDefinition, has_case_call,
};
use super::materialized_views::Materialization;
use super::{Namespace, StoredColumn, matches_name, split_stored_name};
use crate::schema::definition::list_readable_names;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Relation {
    pub namespace: Namespace,
    pub name: String,
    /// `name` matches in any letter case: it is legacy, or was defined in brackets or backticks.
    pub ignores_case: bool,
    /// The name in the source of a trigger, if the relation was renamed since.
    pub source_name: Option<String>,
    pub kind: RelationKind,
    /// Present for the table of a materialized view.
    pub materialization: Option<Materialization>,
    pub is_legacy: bool,
    pub columns: Vec<Column>,
    /// The former `attnum` of each dropped column, in ascending order.
    pub dropped_numbers: Vec<usize>,
    pub unique_keys: Vec<UniqueKey>,
    /// The leading plain columns of each index that is not partial.
    pub indexes: Vec<Vec<IndexColumn>>,
    /// If a column is legacy, the generated text of the checks, generated columns and unique indexes.
    pub translated_expressions: Vec<String>,
    /// The result of a default, check, generated column or unique index can depend on a collation.
    pub has_case_call: bool,
    pub has_rowid: bool,
    pub has_triggers: bool,
    /// The function of a trigger can change a row before it is inserted.
    pub has_before_insert_function: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RelationKind {
    Table,
    /// A virtual table, or a table-valued function whose hidden columns are its arguments.
    Virtual,
    View {
        /// In SQLite's dialect.
        query_sql: String,
        /// What the client wrote, unless the view is legacy or part of the catalog.
        source_sql: Option<String>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    pub name: String,
    /// `name` matches in any letter case: it is legacy, or was defined in brackets or backticks.
    pub ignores_case: bool,
    /// Present if `name` is the one in the source of a trigger, and the column was renamed since.
    pub stored_name: Option<String>,
    pub data_type: Type,
    /// `data_type` is then the base type.
    pub domain_oid: Option<TypeOid>,
    /// Only in a view: the domain of an array's elements. `data_type` is then the array of the base type.
    pub element_domain_oid: Option<TypeOid>,
    /// A column that is added to a legacy table is not legacy itself.
    pub is_legacy: bool,
    /// `ADD COLUMN` added it, and the table has not been copied since or is legacy.
    pub is_added: bool,
    /// The `numeric(p, s)` that a legacy column declares, which each written value must fit.
    pub declared_numeric: Option<Type>,
    /// Present if the column may hold a value in another form than the stored form of `data_type`.
    pub origin: Option<Arc<StoredColumn>>,
    /// It has an `origin`, and an index names it or it belongs to a view.
    pub is_indexed: bool,
    /// An index converts it to its stored form, in an expression or a condition.
    pub has_converting_index: bool,
    pub is_not_null: bool,
    /// An operand in SQLite's dialect.
    pub default_sql: Option<String>,
    pub generation: Generation,
    /// SQLite replaces NULL in this column with the next rowid, whatever `generation` is.
    pub is_rowid: bool,
    /// A statement may rely on that: the column is legacy, or was declared with `AUTOINCREMENT`.
    pub is_generated_from_null: bool,
    /// It is a query's result, and the same in every row.
    pub is_constant: bool,
    /// `*` omits it.
    pub is_hidden: bool,
    /// A declared collation, other than that of `data_type`.
    pub collation: Option<String>,
    /// It has PostgreSQL's `"C"` collation, which sorts like the default one.
    pub has_ascii_collation: bool,
    /// It is a query's result, and computed from a `ctid` that has been cast to another type.
    pub has_converted_address: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Generation {
    None,
    /// `GENERATED ALWAYS AS (expression)`.
    Computed,
    /// The next id is used if an `INSERT` omits the column.
    ByDefault,
    /// `GENERATED ALWAYS AS IDENTITY`.
    Always,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UniqueKey {
    pub name: String,
    pub is_primary: bool,
    /// Empty for a partial index and for one with an expression.
    pub column_indexes: Vec<usize>,
    /// Like `column_indexes`, but also for a partial index.
    pub plain_column_indexes: Vec<usize>,
    /// The condition of a partial index, in SQLite's dialect.
    pub predicate_sql: Option<String>,
    /// The source and the generated text of each expression and of the condition.
    pub translations: Vec<(String, String)>,
    /// What follows `ON CONFLICT` to name this key in SQLite.
    pub target_sql: String,
    /// Empty without `NULLS NOT DISTINCT`.
    pub(crate) equal_null_keys: Vec<(KeyOperand, Option<NullSubstitute>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexColumn {
    pub index: usize,
    pub is_descending: bool,
}

impl Column {
    /// Returns a nullable column without a default.
    pub fn new(name: impl Into<String>, data_type: Type) -> Self {
        Self {
            name: name.into(),
            stored_name: None,
            data_type,
            domain_oid: None,
            element_domain_oid: None,
            is_legacy: false,
            ignores_case: false,
            is_added: false,
            declared_numeric: None,
            origin: None,
            is_indexed: false,
            has_converting_index: false,
            is_not_null: false,
            default_sql: None,
            generation: Generation::None,
            is_rowid: false,
            is_generated_from_null: false,
            is_constant: false,
            is_hidden: false,
            collation: None,
            has_ascii_collation: false,
            has_converted_address: false,
        }
    }

    /// Returns the OID of its type, if that is a domain or an array of one.
    pub(crate) fn get_domain_type(&self) -> Option<TypeOid> {
        (self.domain_oid).or_else(|| get_array_domain(self.element_domain_oid))
    }

    pub(crate) fn from_identifier(name: Identifier, data_type: Type) -> Self {
        Self {
            ignores_case: name.ignores_case,
            ..Self::new(name.text, data_type)
        }
    }

    pub(super) fn set_origin(
        &mut self,
        namespace: Namespace,
        relation_name: &str,
        is_indexed: bool,
    ) {
        self.origin =
            StoredColumn::new(namespace, relation_name, &self.name, self.data_type).map(Arc::new);
        self.is_indexed = is_indexed && self.origin.is_some();
    }

    /// Returns the name by which SQLite knows the column.
    pub(crate) fn get_stored_name(&self) -> &str {
        self.stored_name.as_ref().unwrap_or(&self.name)
    }

    pub(crate) fn list_for_view(
        columns: impl Iterator<Item = (Identifier, Type)>,
        ascii_columns: &[usize],
        domain_oids: &BTreeMap<usize, TypeOid>,
        element_domain_oids: &BTreeMap<usize, TypeOid>,
    ) -> Vec<Self> {
        Vec::from_iter(columns.enumerate().map(|(index, (name, data_type))| Self {
            has_ascii_collation: ascii_columns.contains(&index),
            domain_oid: domain_oids.get(&index).copied(),
            element_domain_oid: element_domain_oids.get(&index).copied(),
            ..Self::from_identifier(name, data_type)
        }))
    }

    pub(crate) fn get_identifier(&self) -> Identifier {
        Identifier {
            text: self.name.clone(),
            ignores_case: self.ignores_case,
        }
    }

    pub fn matches_name(&self, name: &(impl LookupName + ?Sized)) -> bool {
        matches_name(&self.name, self.ignores_case, name)
    }
}

impl Relation {
    /// Returns the header of the stored form of a whole row.
    pub(crate) fn format_row_header(&self) -> String {
        let columns = self.columns.iter().filter(|column| !column.is_hidden);
        let names = columns
            .clone()
            .map(|it| it.stored_name.as_deref().unwrap_or(&it.name));
        format_header(
            columns.map(|it| it.data_type),
            FieldNames::Listed(names.collect()),
        )
    }

    /// Returns a relation without keys, rowid or triggers.
    pub fn new(namespace: Namespace, name: &str, kind: RelationKind, columns: Vec<Column>) -> Self {
        Self {
            namespace,
            name: name.to_owned(),
            source_name: None,
            kind,
            materialization: None,
            is_legacy: false,
            ignores_case: false,
            columns,
            dropped_numbers: Vec::new(),
            unique_keys: Vec::new(),
            indexes: Vec::new(),
            translated_expressions: Vec::new(),
            has_case_call: false,
            has_rowid: false,
            has_triggers: false,
            has_before_insert_function: false,
        }
    }

    pub(crate) fn from_table(
        namespace: Namespace,
        table: &TableDefinition,
        indexes: &[IndexDefinition],
    ) -> Self {
        let create_key = |index: &IndexDefinition| UniqueKey {
            name: index.name.clone(),
            is_primary: index.constraint == Some(KeyKind::Primary),
            column_indexes: index.find_key_columns(table).unwrap_or_default(),
            plain_column_indexes: Option::from_iter(
                index
                    .keys
                    .iter()
                    .map(|key| table.find_stored_column(key.get_column_name()?)),
            )
            .unwrap_or_default(),
            predicate_sql: index.predicate.as_ref().map(|it| it.sql.clone()),
            translations: index
                .clone()
                .iter_expressions_mut()
                .filter_map(|it| Some((it.source.take()?, std::mem::take(&mut it.sql))))
                .collect(),
            target_sql: index.render_target(),
            equal_null_keys: Vec::from_iter(
                (index.keys.iter().zip(&index.options.null_substitutes))
                    .map(|(key, substitute)| (key.operand.clone(), substitute.clone())),
            ),
        };
        let find_column = |key: &IndexKey| {
            Some(IndexColumn {
                index: table.find_stored_column(
                    key.get_column_name().filter(|_| key.collation.is_none())?,
                )?,
                is_descending: key.is_descending,
            })
        };
        let constraint_indexes = table.list_constraint_indexes();
        let indexes = constraint_indexes.iter().chain(indexes);
        let (mut columns, mut translated_expressions) = (list_columns(table), Vec::new());
        if columns.iter().any(|it| it.is_legacy) {
            let checks = table.constraints.iter().filter_map(|it| match &it.kind {
                ConstraintKind::Check { condition, .. } => Some(condition),
                _ => None,
            });
            let expressions = checks.chain(table.columns.iter().flat_map(|it| &it.generated));
            translated_expressions.extend(
                expressions
                    .filter(|it| it.source.is_some())
                    .map(|it| it.sql.clone()),
            );
            for mut index in indexes
                .clone()
                .filter(|it| it.is_unique && !it.is_legacy)
                .cloned()
            {
                translated_expressions
                    .extend(index.iter_expressions_mut().map(|it| it.sql.clone()));
            }
            let index_sql = String::from_iter(indexes.clone().map(|it| it.render_target() + "\n"));
            let indexed_names = list_readable_names(&index_sql);
            for column in columns.iter_mut().filter(|it| it.is_legacy) {
                column.set_origin(
                    namespace,
                    &table.name,
                    indexed_names.contains(&column.name.to_ascii_lowercase()),
                );
                column.has_converting_index = column.is_indexed
                    && index_sql.contains(&tenure_sql_core::builtins::render_stored_form(
                        &quote_name(&column.name),
                        column.data_type,
                    ));
            }
        }
        let unique_keys = Vec::from_iter(indexes.clone().filter(|it| it.is_unique).map(create_key));
        let values = (table.columns.iter()).flat_map(|it| it.default.iter().chain(&it.generated));
        let has_case_call = (table.iter_checks().chain(values).map(|it| &it.sql))
            .chain(unique_keys.iter().map(|it| &it.target_sql))
            .any(|sql| has_case_call(sql));
        Self {
            has_case_call,
            materialization: table.materialization,
            is_legacy: table.is_legacy,
            ignores_case: table.ignores_case,
            indexes: (indexes.clone().filter(|index| index.predicate.is_none()))
                .filter(|index| !index.options.is_statistics_object())
                .map(|index| {
                    let keys = index.keys.iter().enumerate();
                    (keys.take_while(|(position, _)| {
                        index.options.find_null_substitute(*position).is_none()
                    }))
                    .map_while(|(_, key)| find_column(key))
                    .collect()
                })
                .collect(),
            unique_keys,
            translated_expressions,
            has_rowid: table.has_rowid,
            dropped_numbers: table.dropped_numbers.clone(),
            ..Self::new(namespace, &table.name, RelationKind::Table, columns)
        }
    }

    pub fn find_column(&self, name: &(impl LookupName + ?Sized)) -> Option<usize> {
        (self.columns.iter()).position(|column| column.matches_name(name))
    }

    /// Returns the relation as the source of a trigger with `rename` knows it. Other columns are hidden.
    pub(crate) fn with_source_names(&self, rename: &Rename) -> Self {
        let mut relation = self.clone();
        relation.source_name = Some(rename.source_name.clone());
        relation.ignores_case = true;
        for column in &mut relation.columns {
            let name = match rename.find_source_name(&column.name) {
                Some(name) if *name == column.name => continue,
                Some(name) => name.clone(),
                None => {
                    column.is_hidden = true;
                    rename.format_added_name(&column.name)
                }
            };
            column.stored_name = Some(std::mem::replace(&mut column.name, name));
            column.ignores_case = true;
        }
        relation
    }

    pub(super) fn get_source_name(&self) -> &str {
        self.source_name.as_ref().unwrap_or(&self.name)
    }

    /// Returns the name without its schema.
    pub(crate) fn get_own_name(&self) -> Identifier {
        split_stored_name(self.get_source_name())
            .1
            .to_owned()
            .into()
    }

    pub(crate) fn has_provisional_key(&self) -> bool {
        self.get_primary_key()
            .is_some_and(|key| key.name == PROVISIONAL_KEY_NAME)
    }

    pub fn get_primary_key(&self) -> Option<&UniqueKey> {
        self.unique_keys.iter().find(|key| key.is_primary)
    }
}

fn list_columns(table: &TableDefinition) -> Vec<Column> {
    let rowid_index = table.find_rowid_column();
    let columns = table.columns.iter().enumerate().map(|(index, column)| {
        let is_rowid = rowid_index == Some(index);
        Column {
            is_legacy: column.is_legacy,
            domain_oid: column.domain.as_ref().map(|it| it.get_oid()),
            is_added: column.is_added || table.is_legacy && !column.is_legacy,
            declared_numeric: column
                .type_name
                .find_declared_numeric()
                .filter(|_| column.is_legacy),
            ignores_case: column.ignores_case,
            is_not_null: is_rowid || column.not_null.is_some(),
            default_sql: (column.default.as_ref())
                .filter(|_| !is_rowid)
                .map(|default| default.sql.clone())
                .or_else(|| column.render_sequence_default()),
            generation: match column.identity {
                _ if column.generated.is_some() => Generation::Computed,
                Some(Identity::Always) => Generation::Always,
                Some(_) => Generation::ByDefault,
                None => Generation::None,
            },
            is_rowid,
            is_generated_from_null: is_rowid
                && (column.is_legacy
                    || (column.identity == Some(Identity::Rowid) && table.is_autoincrement())),
            collation: column.collation.clone(),
            has_ascii_collation: column.has_ascii_collation,
            ..Column::new(&column.name, column.data_type)
        }
    });
    columns.collect()
}
