//! Adds and drops constraints and indexes.

use std::collections::HashSet;

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{ClusterVersion, SqlError, SqlState};
use tenure_sql_core::errors::{create_unsupported_error, render_unsupported_error};
use tenure_sql_core::identifier::{Identifier, LookupName};
use tenure_sql_core::inverted::TermKind;
use tenure_sql_core::types::Type;
use tenure_sql_core::violation_messages::format_existing_violation;

use super::TableEditor;
use super::constraint_names::get_key_label;
use crate::catalog::find_operator_class;
use crate::ddl::dependencies::describe_constraint;
use crate::ddl::expressions::{SourceKind, translate_immutable_source, translate_source};
use crate::ddl::names::create_missing_error;
use crate::schema::definition::{
    Constraint, ConstraintKind, IndexDefinition, IndexKey, Key, KeyKind, KeyOperand,
    NullSubstitute, generate_names,
};
use crate::schema::matches_name;
use crate::schema::stored_catalog::{EntryKey, EntryKind};

/// Choosing their names takes quadratic time, and the catalog has OIDs for about this many.
const MAX_CONSTRAINT_COUNT: usize = 1000;
/// PostgreSQL's limit on all columns of an index.
const MAX_INCLUDED_COUNT: usize = 32;

impl TableEditor<'_, '_> {
    pub(super) fn add_constraints(
        &mut self,
        mut constraints: Vec<Constraint>,
    ) -> Result<(), SqlError> {
        // SQLite's conflict clauses decide by the order of the keys.
        let has_conflict_clause = (constraints.iter().filter_map(Constraint::get_key))
            .any(|key| !key.conflict_clause.is_empty());
        // A foreign key may reference a key of its own table.
        constraints.sort_by_key(|constraint| match &constraint.kind {
            ConstraintKind::Key(key) if key.kind == KeyKind::Primary && !has_conflict_clause => 0,
            ConstraintKind::Key(_) | ConstraintKind::Check { .. } => 1,
            ConstraintKind::Foreign(_) => 2,
        });
        self.check_constraint_count(constraints.len())?;
        merge_redundant_keys(constraints)
            .into_iter()
            .try_for_each(|constraint| self.add_constraint(constraint, true))
    }

    /// Replaces a unique index with a key on its columns, which has the index's name if `name` is empty.
    pub(super) fn adopt_index(
        &mut self,
        name: String,
        kind: KeyKind,
        index_name: &str,
    ) -> Result<(), SqlError> {
        let index = self
            .current
            .indexes
            .extract_if(.., |it| it.name == index_name)
            .next();
        let index = index
            .ok_or_else(|| create_missing_error(SqlState::UNDEFINED_OBJECT, "index", index_name))?;
        let has_plain_keys = index.keys.iter().all(|key| {
            key.get_column_name().is_some() && !key.is_descending && key.collation.is_none()
        });
        if !index.is_unique
            || index.predicate.is_some()
            || index.constraint.is_some()
            || !has_plain_keys
        {
            let message = format!(
                "\"{index_name}\" is not a unique index on plain columns that no constraint uses"
            );
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        if kind == KeyKind::Primary && index.options.has_equal_nulls() {
            let message = "primary keys cannot use NULLS NOT DISTINCT indexes";
            return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        } else if !name.is_empty() {
            (self.script).rename_member(&self.object, EntryKind::Index, &index.name, &name);
        }
        let key = index.convert_to_key(kind);
        self.add_constraint(
            Constraint {
                name: if name.is_empty() { index.name } else { name },
                kind: ConstraintKind::Key(key),
            },
            true,
        )
    }

    fn check_constraint_count(&self, added_count: usize) -> Result<(), SqlError> {
        if self.current.table.constraints.len() + added_count > MAX_CONSTRAINT_COUNT {
            let message = format!("a table may have at most {MAX_CONSTRAINT_COUNT} constraints");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(())
    }

    /// `checks_rows` is false for `NOT VALID`.
    pub(super) fn add_constraint(
        &mut self,
        mut constraint: Constraint,
        checks_rows: bool,
    ) -> Result<(), SqlError> {
        self.check_constraint_count(1)?;
        match &mut constraint.kind {
            ConstraintKind::Key(key) => self.resolve_key(key)?,
            ConstraintKind::Check {
                condition,
                is_validated,
                ..
            } => {
                *is_validated = checks_rows;
                let relation = self.build_relation();
                translate_source(
                    condition,
                    self.source_kind,
                    Some(&relation),
                    Some(Type::Bool),
                    self.script.session_schema,
                )?;
            }
            ConstraintKind::Foreign(key) => {
                key.is_validated = Some(checks_rows);
                if !checks_rows {
                    let child = (self.get_namespace(), self.object.name.clone());
                    self.script.effects.unvalidated_child = Some(child);
                }
                key.creation_number = Some(self.choose_creation_number()?);
                let relation = self.build_relation();
                self.resolve_foreign_key(key, &relation)?;
                self.validate_padding(&relation.name, key);
                self.script.schema.check_cascaded_forms(&relation, key)?
            }
        }
        match constraint.name.is_empty() {
            true => {
                constraint.name = self.choose_name(
                    self.current
                        .table
                        .generate_constraint_names(&constraint.kind),
                )?
            }
            false => self.check_new_name(&constraint.name, constraint.get_key().is_some())?,
        }
        // SQLite skips a check when an `UPDATE` changes none of its columns, so it must always hold.
        match &constraint.kind {
            _ if checks_rows => self.validate_constraint(&constraint),
            ConstraintKind::Check { condition, .. } => {
                let error = render_unsupported_error(
                    "a NOT VALID check that an existing row violates",
                    "Correct those rows first, or use a trigger.",
                );
                self.fail_for_rows(&format!("NOT ({})", condition.sql), &error);
            }
            _ => {}
        }
        // A separate index spares an existing table the rebuild that a key in its definition needs.
        match self.current.table.convert_to_index(&constraint) {
            Some(index)
                if index.constraint == Some(KeyKind::Primary)
                    && self.build_relation().has_provisional_key() =>
            {
                self.replace_provisional_key(constraint);
            }
            Some(index)
                if index.options.has_equal_nulls()
                    || self.stored.is_some() && constraint.get_key().is_some_and(Key::is_plain) =>
            {
                self.current.indexes.push(index);
            }
            _ => self.current.table.constraints.push(constraint),
        }
        Ok(())
    }

    fn resolve_key(&mut self, key: &mut Key) -> Result<(), SqlError> {
        if key.kind == KeyKind::Primary
            && let relation = self.build_relation()
            && relation.get_primary_key().is_some()
            && !relation.has_provisional_key()
        {
            let message = format!("multiple primary keys for {} are not allowed", self.object);
            return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        let mut operands = HashSet::new();
        for column in &mut key.columns {
            let message = "a primary key or a unique constraint can contain only columns";
            let name = column
                .get_column_name()
                .ok_or_else(|| SqlError::new(SqlState::SYNTAX_ERROR, message))?;
            let index = self.get_column_index(name)?;
            // SQLite's syntax can repeat a column with another collation.
            if !operands.insert((index, column.collation.clone())) {
                let kind = key.kind.get_keywords().to_ascii_lowercase();
                let message = format!("column \"{name}\" appears twice in {kind} constraint");
                return Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message));
            } else if key.kind == KeyKind::Primary {
                self.set_not_null(index);
            }
            check_operator_class(
                "btree",
                None,
                self.resolve_index_key(column, SourceKind::New)?,
            )?;
        }
        self.resolve_included_columns(&mut key.included_columns)
    }

    fn resolve_included_columns(&self, names: &mut [Identifier]) -> Result<(), SqlError> {
        if names.len() > MAX_INCLUDED_COUNT {
            let message = format!("an index may include at most {MAX_INCLUDED_COUNT} columns");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        for name in names {
            *name = self.current.table.columns[self.get_column_index(name)?]
                .name
                .clone()
                .into();
        }
        Ok(())
    }

    pub(super) fn validate_constraint(&mut self, constraint: &Constraint) {
        let (violation, state) = match &constraint.kind {
            ConstraintKind::Key(_) => return,
            ConstraintKind::Check { condition, .. } => (
                format!("NOT ({})", condition.sql),
                SqlState::CHECK_VIOLATION,
            ),
            ConstraintKind::Foreign(key) => (
                self.render_orphan_condition(key),
                SqlState::FOREIGN_KEY_VIOLATION,
            ),
        };
        let message =
            format_existing_violation(self.object.namespace, &self.object.name, &constraint.name);
        self.validate_rows(&violation, state, &message);
    }

    /// The caller has checked the name of `index`, unless that is empty.
    pub fn add_index(&mut self, mut index: IndexDefinition) -> Result<(), SqlError> {
        self.resolve_included_columns(&mut index.included_columns)?;
        if index.name.is_empty() {
            let mut labels = Vec::new();
            for label in index
                .keys
                .iter()
                .map(get_key_label)
                .chain(index.included_columns.iter().map(|it| it.text.clone()))
            {
                let mut candidates = std::iter::once(label.clone())
                    .chain((1..).map(|number| format!("{label}{number}")));
                labels.extend(candidates.find(|candidate| !labels.contains(candidate)));
            }
            let suffix = if index.options.is_statistics_object() {
                "stat"
            } else {
                "idx"
            };
            index.name = self.choose_name(generate_names(&self.object.name, &labels, suffix))?;
        }
        index.table_name.clone_from(&self.object.name);
        self.resolve_index(&mut index, self.source_kind)?;
        self.current.indexes.push(index);
        Ok(())
    }

    pub(super) fn resolve_index(
        &self,
        index: &mut IndexDefinition,
        kind: SourceKind,
    ) -> Result<(), SqlError> {
        if let Some(predicate) = &mut index.predicate {
            let relation = self.build_relation();
            translate_immutable_source(
                predicate,
                kind,
                &relation,
                Some(Type::Bool),
                self.script.session_schema,
            )?;
        }
        let method = index.options.get_method();
        if index.is_unique && method != "btree" {
            return Err(create_unsupported_error(
                &format!("a unique index with the method {method}"),
                "Use btree.",
            ));
        }
        let (mut types, mut term_kinds) = (Vec::new(), Vec::new());
        for (position, key) in index.keys.iter_mut().enumerate() {
            let class_name = index.options.get_key(position).operator_class;
            let data_type = self.resolve_index_key(key, kind)?;
            if !index.options.is_statistics_object() {
                check_operator_class(method, class_name.as_deref(), data_type)?;
            }
            types.push(data_type);
            term_kinds.push(TermKind::for_key(class_name.as_deref(), data_type));
        }
        let is_inverted =
            method == "gin" && (kind == SourceKind::New || index.term_kinds.is_some());
        index.term_kinds = is_inverted
            .then(|| self.format_term_kinds(&index.keys, term_kinds))
            .flatten();
        let keys = index.keys.iter().zip(types);
        for (substitute, (key, data_type)) in index.options.null_substitutes.iter_mut().zip(keys) {
            if key.get_column_name().is_none() {
                *substitute = Some(NullSubstitute::new(data_type, key.collation.as_ref())?);
            }
        }
        Ok(())
    }

    /// Adapts each index with `NULLS NOT DISTINCT` to the present types and nullability of its columns.
    pub(super) fn update_null_substitutes(&mut self) -> Result<(), SqlError> {
        let table = &self.current.table;
        for index in (self.current.indexes.iter_mut()).filter(|it| it.options.has_equal_nulls()) {
            (self.script.schema).require_version(ClusterVersion(7), "NULLS NOT DISTINCT")?;
            for (substitute, key) in index.options.null_substitutes.iter_mut().zip(&index.keys) {
                if let Some(position) = key
                    .get_column_name()
                    .and_then(|it| table.find_stored_column(it))
                {
                    let column = &table.columns[position];
                    let collation = key.collation.as_ref().or(column.collation.as_ref());
                    *substitute = (column.not_null.is_none())
                        .then(|| NullSubstitute::new(column.data_type, collation))
                        .transpose()?;
                }
            }
        }
        Ok(())
    }

    fn resolve_index_key(&self, key: &mut IndexKey, kind: SourceKind) -> Result<Type, SqlError> {
        let data_type = match &mut key.operand {
            KeyOperand::Column(name) => {
                let column = &self.current.table.columns[self.get_column_index(name)?];
                *name = column.name.clone().into();
                column.data_type
            }
            KeyOperand::Expression(expression) => {
                let data_type = translate_immutable_source(
                    expression,
                    kind,
                    &self.build_relation(),
                    None,
                    self.script.session_schema,
                )?;
                expression.sql = data_type.collate(std::mem::take(&mut expression.sql));
                // SQLite would take a string for the name of a column.
                if expression.sql.trim_start_matches('(').starts_with('\'') {
                    expression.sql.insert(0, '+');
                }
                data_type
            }
        };
        Ok(data_type)
    }

    /// Returns the index of the constraint in the table's own definition.
    pub(super) fn find_constraint(&self, name: &(impl LookupName + ?Sized)) -> Option<usize> {
        let table = &self.current.table;
        table
            .constraints
            .iter()
            .position(|it| matches_name(&it.name, table.ignores_case, name))
    }

    pub(super) fn find_index(&self, name: &(impl LookupName + ?Sized)) -> Option<usize> {
        self.current
            .indexes
            .iter()
            .position(|it| matches_name(&it.name, it.ignores_case, name))
    }

    pub(super) fn drop_constraint(
        &mut self,
        name: &Identifier,
        is_optional: bool,
        cascades: bool,
    ) -> Result<(), SqlError> {
        // Tenure 0.1.0 stored `ADD UNIQUE` as a plain unique index.
        let is_constraint = |index: &IndexDefinition| {
            index.constraint.is_some() || index.is_legacy && index.is_unique
        };
        if let Some(index) = self.find_constraint(name) {
            let constraint = &self.current.table.constraints[index];
            self.delete_catalog_entries(&constraint.name.clone(), constraint.get_key().is_some());
            let target = describe_constraint(name, &self.object.name);
            self.remove_keys(&target, cascades, |definitions| {
                drop(definitions.table.constraints.remove(index))
            })
        } else if let Some(index) = self
            .find_index(name)
            .filter(|index| is_constraint(&self.current.indexes[*index]))
        {
            self.delete_catalog_entries(&self.current.indexes[index].name.clone(), true);
            self.drop_index(name, cascades)
        } else if is_optional {
            Ok(())
        } else {
            Err(create_missing_constraint_error(name))
        }
    }

    /// The statement may add another constraint with `name`, which must not inherit the OID or the comment.
    fn delete_catalog_entries(&mut self, name: &str, has_index: bool) {
        for kind in
            std::iter::once(EntryKind::Constraint).chain(has_index.then_some(EntryKind::Index))
        {
            let key = EntryKey::new(kind, &self.object.name, name);
            self.script.delete_member(self.object.namespace, &key);
        }
    }

    pub fn drop_index(&mut self, name: &Identifier, cascades: bool) -> Result<(), SqlError> {
        self.remove_keys(&format!("index \"{name}\""), cascades, |definitions| {
            definitions
                .indexes
                .retain(|index| !matches_name(&index.name, index.ignores_case, name));
        })
    }
}

/// Within one definition, PostgreSQL omits a unique constraint that repeats an earlier key.
fn merge_redundant_keys(constraints: Vec<Constraint>) -> Vec<Constraint> {
    let mut merged: Vec<Constraint> = Vec::new();
    for constraint in constraints {
        let unique_key = constraint
            .get_key()
            .filter(|key| key.kind == KeyKind::Unique && key.is_plain());
        let is_same = |earlier: &&mut Constraint| {
            earlier
                .get_key()
                .zip(unique_key)
                .is_some_and(|(first, second)| {
                    first.columns == second.columns
                        && first.included_columns == second.included_columns
                        && first.has_equal_nulls == second.has_equal_nulls
                })
        };
        match merged.iter_mut().find(is_same) {
            Some(earlier) if earlier.name.is_empty() => earlier.name = constraint.name,
            Some(_) => {}
            None => merged.push(constraint),
        }
    }
    merged
}

pub(super) fn create_missing_constraint_error(name: &str) -> SqlError {
    create_missing_error(SqlState::UNDEFINED_OBJECT, "constraint", name)
}

/// Text compares by byte, so every class of a type finds the same values equal.
fn check_operator_class(method: &str, name: Option<&str>, data_type: Type) -> Result<(), SqlError> {
    let (state, message) = match (name, find_operator_class(method, name, data_type)) {
        (_, Some(class))
            if find_operator_class(method, None, data_type)
                .is_some_and(|it| it.oid == class.oid)
                && data_type.is_comparable() =>
        {
            return Ok(());
        }
        (None, _) if matches!(method, "btree" | "hash") && data_type.is_comparable() => {
            return Ok(());
        }
        // The extensions btree_gin, btree_gist and pg_trgm have these.
        (None, class)
            if class.is_some() || matches!(method, "gin" | "gist") && data_type.is_comparable() =>
        {
            return Ok(());
        }
        (Some(name), _) if name == format!("{method}_trgm_ops") && data_type.is_string() => {
            return Ok(());
        }
        (None, _) => (
            SqlState::UNDEFINED_OBJECT,
            format!(
                "data type {data_type} has no default operator class for access method \"{method}\""
            ),
        ),
        (Some(name), None) => (
            SqlState::UNDEFINED_OBJECT,
            format!("operator class \"{name}\" does not exist for access method \"{method}\""),
        ),
        (Some(name), Some(class)) => match Type::from_oid(TypeOid(class.type_oid)) {
            Some(expected)
                if expected.get_oid() == data_type.get_oid()
                    || expected.is_string() && data_type.is_string()
                    || data_type == Type::Any =>
            {
                return Ok(());
            }
            _ => (
                SqlState::DATATYPE_MISMATCH,
                format!("operator class \"{name}\" does not accept data type {data_type}"),
            ),
        },
    };
    Err(SqlError::new(state, message))
}
