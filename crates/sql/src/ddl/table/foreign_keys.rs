//! Checks foreign keys when they are defined. SQLite would check them only at the first write.

use std::sync::Arc;

use tenure_protocol::{ClusterVersion, SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::types::Type;

use super::constraints::create_missing_constraint_error;
use super::{Definitions, TableEditor};
use crate::ddl::dependencies::{create_dependency_error, describe_constraint};
use crate::ddl::names::{create_kind_error, create_missing_error, qualify_name};
use crate::schema::definition::{Constraint, ConstraintKind, Deferral, ForeignKey};
use crate::schema::{Column, ObjectKind, Relation, RelationKind, UniqueKey, matches_name};

impl TableEditor<'_, '_> {
    /// Gives `key` the stored names of its columns, of its parent and of the parent's columns.
    pub(super) fn resolve_foreign_key(
        &self,
        key: &mut ForeignKey,
        child: &Relation,
    ) -> Result<(), SqlError> {
        let column_indexes = resolve_columns(child, &mut key.columns)?;
        let Some(parent) = self.find_parent(key, child)? else {
            return Ok(());
        };
        key.parent = parent.name.clone().into();
        let create_error = |problem: &str| {
            let message = format!("{problem} for referenced table \"{}\"", parent.name);
            SqlError::new(SqlState::INVALID_FOREIGN_KEY, message)
        };
        if key.parent_columns.is_empty() {
            let primary_key = parent.get_primary_key().ok_or_else(|| {
                let mut error = create_error("there is no primary key");
                error.state = SqlState::UNDEFINED_OBJECT;
                error
            })?;
            let names = primary_key
                .column_indexes
                .iter()
                .map(|index| parent.columns[*index].name.clone().into());
            key.parent_columns = names.collect();
        }
        let parent_indexes = resolve_columns(&parent, &mut key.parent_columns)?;
        let parent_keys = list_parent_keys(&parent, key);
        if parent_keys.is_empty() {
            return Err(create_error(
                "there is no unique constraint matching given keys",
            ));
        } else if parent_keys.iter().all(|it| !it.equal_null_keys.is_empty()) {
            let feature = "a foreign key to a key with NULLS NOT DISTINCT";
            return Err(create_unsupported_error(
                feature,
                "Add a plain unique constraint on the same columns.",
            ));
        } else if column_indexes.len() != parent_indexes.len() {
            return Err(create_error(
                "the numbers of referencing and referenced columns disagree",
            ));
        }
        for (index, parent_index) in column_indexes.into_iter().zip(parent_indexes) {
            check_key_types(&child.columns[index], &parent.columns[parent_index])?;
        }
        key.padded_positions = self.list_padded_positions(key, child, &parent)?;
        Ok(())
    }

    /// Returns the [`ForeignKey::padded_positions`] of `key`.
    fn list_padded_positions(
        &self,
        key: &ForeignKey,
        child: &Relation,
        parent: &Relation,
    ) -> Result<Vec<usize>, SqlError> {
        let pairs = find_stored_columns(child, &key.columns)
            .into_iter()
            .zip(find_parent_columns(parent, key));
        let positions = Vec::from_iter(pairs.enumerate().filter_map(
            |(position, (index, parent_index))| {
                let types = (
                    child.columns[index].data_type,
                    parent.columns[parent_index].data_type,
                );
                let has_padding = match types {
                    (Type::Char(_), Type::Text | Type::Varchar(_)) => true,
                    (Type::Text | Type::Varchar(_), Type::Char(_)) => key.on_update == "CASCADE",
                    _ => false,
                };
                has_padding.then_some(position)
            },
        ));
        if !positions.is_empty() {
            let feature = "this foreign key between char(n) and another string type";
            (self.script.schema).require_version(ClusterVersion(7), feature)?;
        }
        Ok(positions)
    }

    /// Fails the statement if a stored row of `table_name` has padding in `key`.
    pub(super) fn validate_padding(&mut self, table_name: &str, key: &ForeignKey) {
        if let Some(guard) = key.render_padding_guard().filter(|_| self.stored.is_some()) {
            let table = qualify_name(self.get_namespace(), table_name);
            (self.validations).push(format!("SELECT 1 FROM {table} WHERE NOT {guard}"));
        }
    }

    pub(super) fn set_deferral(
        &mut self,
        name: &Identifier,
        deferral: Deferral,
    ) -> Result<(), SqlError> {
        let index = self.find_constraint(name);
        match index.map(|it| &mut self.current.table.constraints[it].kind) {
            Some(ConstraintKind::Foreign(key)) => {
                (key.is_deferrable, key.is_deferred) =
                    (deferral.is_deferrable, deferral.is_deferred);
                Ok(())
            }
            None if (self.current.indexes.iter())
                .all(|it| it.constraint.is_none() || it.name != name.text) =>
            {
                Err(create_missing_constraint_error(name))
            }
            _ => {
                let message = format!("constraint \"{name}\" is not a foreign key constraint");
                Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message))
            }
        }
    }

    /// Returns the [`ForeignKey::creation_number`] of a new key.
    pub(super) fn choose_creation_number(&self) -> Result<u32, SqlError> {
        let stored_max = (self.script.schema).get_max_creation_number()?;
        let numbers = (self.current.iter_tables().flat_map(|it| &it.constraints))
            .filter_map(|it| it.get_foreign_key()?.creation_number);
        Ok(numbers.fold(stored_max, u32::max).saturating_add(1))
    }

    /// Makes the keys from and to the column at `index` the newest, since PostgreSQL creates them again when its type changes.
    pub(super) fn renew_foreign_keys(&mut self, index: usize) -> Result<(), SqlError> {
        let (relation, mut next_number) = (self.build_relation(), self.choose_creation_number()?);
        let mut numbers = Vec::new();
        for table in std::iter::once(&mut self.current.table).chain(&mut self.current.children) {
            let has_column = |constraint: &Constraint| {
                constraint.get_foreign_key().is_some_and(|key| {
                    table.name == relation.name
                        && find_stored_columns(&relation, &key.columns).contains(&index)
                        || key.parent.eq_ignore_ascii_case(&relation.name)
                            && find_parent_columns(&relation, key).contains(&index)
                })
            };
            table.constraints.sort_by_cached_key(has_column);
            for constraint in table.constraints.iter_mut().filter(|it| has_column(it)) {
                if let ConstraintKind::Foreign(key) = &mut constraint.kind {
                    numbers.extend(key.creation_number.as_mut());
                }
            }
        }
        numbers.sort();
        for number in numbers {
            (*number, next_number) = (next_number, next_number.saturating_add(1));
        }
        Ok(())
    }

    /// Returns `None` for a parent that does not exist yet, which SQLite's dumps need.
    fn find_parent(
        &self,
        key: &ForeignKey,
        child: &Relation,
    ) -> Result<Option<Arc<Relation>>, SqlError> {
        let is_own_namespace = key
            .parent_namespace
            .is_none_or(|namespace| namespace == child.namespace);
        if is_own_namespace && matches_name(&child.name, child.ignores_case, &key.parent) {
            return Ok(Some(Arc::new(child.clone())));
        }
        match self
            .script
            .schema
            .find_relation(key.parent_namespace, &key.parent)?
        {
            None if self.script.is_pragma_enabled("foreign_keys")? => Err(create_missing_error(
                SqlState::UNDEFINED_TABLE,
                "relation",
                &key.parent,
            )
            .with_hint("Create the referenced table first, or set PRAGMA foreign_keys = OFF.")),
            Some(parent)
                if parent.kind != RelationKind::Table || parent.materialization.is_some() =>
            {
                Err(create_kind_error(&parent.name, ObjectKind::Table))
            }
            Some(parent) if parent.namespace != child.namespace => {
                let message =
                    "a foreign key cannot connect a temporary table and a permanent table";
                Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message))
            }
            parent => Ok(parent),
        }
    }

    /// Checks the foreign keys from and to the table after the type of a column has changed.
    pub(super) fn check_foreign_key_types(&mut self, column_name: &str) -> Result<(), SqlError> {
        let (namespace, own_relation) = (self.get_namespace(), Arc::new(self.build_relation()));
        let mut changed_keys = Vec::new();
        for (table_index, table) in self.current.iter_tables().enumerate() {
            let child = Relation::from_table(namespace, table, &[]);
            for (key_index, constraint) in table.constraints.iter().enumerate() {
                let Some(key) = constraint.get_foreign_key() else {
                    continue;
                };
                let parent = match key.parent.eq_ignore_ascii_case(&own_relation.name) {
                    true => Some(own_relation.clone()),
                    false => self.script.schema.find_relation(
                        Some(namespace),
                        &Identifier {
                            ignores_case: true,
                            ..key.parent.clone()
                        },
                    )?,
                };
                let Some(parent) = parent else { continue };
                let pairs = find_stored_columns(&child, &key.columns)
                    .into_iter()
                    .zip(find_parent_columns(&parent, key));
                for (index, parent_index) in pairs {
                    let ends = [(&child, index), (&*parent, parent_index)];
                    if ends.iter().any(|(it, index)| {
                        it.name == own_relation.name && it.columns[*index].name == column_name
                    }) {
                        check_key_types(&child.columns[index], &parent.columns[parent_index])?;
                        let padded_positions = self.list_padded_positions(key, &child, &parent)?;
                        changed_keys.push((
                            table_index,
                            key_index,
                            ForeignKey {
                                padded_positions,
                                ..key.clone()
                            },
                        ));
                    }
                }
            }
        }
        for (table_index, key_index, key) in changed_keys {
            let table = match table_index.checked_sub(1) {
                Some(index) => &mut self.current.children[index],
                None => &mut self.current.table,
            };
            table.constraints[key_index].kind = ConstraintKind::Foreign(key.clone());
            let table_name = table.name.clone();
            self.validate_padding(&table_name, &key);
        }
        Ok(())
    }

    /// Returns the condition that the row `checked` has no parent.
    pub(super) fn render_orphan_condition(&self, key: &ForeignKey) -> String {
        let (mut condition, mut comparisons) = (String::new(), Vec::new());
        for (column, parent_column) in key.columns.iter().zip(&key.parent_columns) {
            let (column, parent_column) = (quote_name(column), quote_name(parent_column));
            condition.push_str(&format!("checked.{column} IS NOT NULL AND "));
            // As in a foreign key, only the parent's affinity and collation apply.
            comparisons.push(format!("parent.{parent_column} = +checked.{column}"));
        }
        let parent = qualify_name(self.get_namespace(), &key.parent);
        format!(
            "{condition}NOT EXISTS (SELECT 1 FROM {parent} AS parent WHERE {})",
            comparisons.join(" AND ")
        )
    }

    /// Applies `remove`, and then drops the foreign keys that have lost their parent key. Without
    /// `cascades`, such a foreign key is an error about `target`.
    pub(super) fn remove_keys(
        &mut self,
        target: &str,
        cascades: bool,
        remove: impl FnOnce(&mut Definitions),
    ) -> Result<(), SqlError> {
        let before = self.build_relation();
        let declared_keys = self.current.table.list_constraint_indexes();
        remove(&mut self.current);
        let after = self.build_relation();
        let loses_key = |constraint: &Constraint| {
            let Some(key) = constraint.get_reference_to(&before.name) else {
                return Some(false);
            };
            // PostgreSQL binds a foreign key to the primary key if it lists no columns, and else to the
            // oldest key that fits. Neither is stored, but a separate index is newer than a declared key.
            let mut candidates = list_parent_keys(&before, key);
            let is_declared = |key: &UniqueKey| declared_keys.iter().any(|it| it.name == key.name);
            if candidates.iter().any(|it| is_declared(it)) {
                candidates.retain(|it| it.is_primary || is_declared(it));
            }
            let is_dropped =
                |key: &&&UniqueKey| after.unique_keys.iter().all(|it| it.name != key.name);
            match candidates.iter().filter(is_dropped).count() {
                0 => Some(false),
                count => (count == candidates.len()).then_some(true),
            }
        };
        for table in self.current.iter_tables().filter(|_| cascades) {
            if let Some(constraint) = table.constraints.iter().find(|it| loses_key(it).is_none()) {
                let dependent = describe_constraint(&constraint.name, &table.name);
                let feature = format!(
                    "dropping {target} with CASCADE while another key also fits {dependent}"
                );
                let hint = "Omit CASCADE to keep the foreign key, or drop the foreign key first.";
                return Err(create_unsupported_error(&feature, hint));
            }
        }
        let is_orphaned = |constraint: &mut Constraint| loses_key(constraint) == Some(true);
        for table in std::iter::once(&mut self.current.table).chain(&mut self.current.children) {
            if let (Some(constraint), false) = (
                table.constraints.extract_if(.., is_orphaned).last(),
                cascades,
            ) {
                return Err(create_dependency_error(
                    target,
                    &describe_constraint(&constraint.name, &table.name),
                ));
            }
        }
        Ok(())
    }
}

/// Replaces each of a client's `names` with the stored name, and returns the columns' indexes.
fn resolve_columns(table: &Relation, names: &mut [Identifier]) -> Result<Vec<usize>, SqlError> {
    let resolve_column = |name: &mut Identifier| {
        let index = table.find_column(name);
        let index = index
            .ok_or_else(|| create_missing_error(SqlState::UNDEFINED_COLUMN, "column", name))?;
        *name = table.columns[index].name.clone().into();
        Ok(index)
    };
    names.iter_mut().map(resolve_column).collect()
}

fn find_stored_columns(table: &Relation, names: &[Identifier]) -> Vec<usize> {
    let find_column = |name: &Identifier| {
        table
            .columns
            .iter()
            .position(|it| it.name.eq_ignore_ascii_case(name))
    };
    names.iter().filter_map(find_column).collect()
}

fn find_parent_columns(parent: &Relation, key: &ForeignKey) -> Vec<usize> {
    match parent.get_primary_key() {
        Some(primary_key) if key.parent_columns.is_empty() => primary_key.column_indexes.clone(),
        _ => find_stored_columns(parent, &key.parent_columns),
    }
}

fn list_parent_keys<'a>(parent: &'a Relation, key: &ForeignKey) -> Vec<&'a UniqueKey> {
    let indexes = find_parent_columns(parent, key);
    Vec::from_iter(parent.unique_keys.iter().filter(|candidate| {
        !indexes.is_empty()
            && candidate.column_indexes.len() == indexes.len()
            && candidate
                .column_indexes
                .iter()
                .all(|it| indexes.contains(it))
    }))
}

/// SQLite compares the stored values of a foreign key, so both columns need the same stored form.
fn check_key_types(column: &Column, parent_column: &Column) -> Result<(), SqlError> {
    let feature = match (column.data_type, parent_column.data_type) {
        // The comparison would depend on the time zone.
        (Type::Timestamp(_), Type::Timestamptz(_)) | (Type::Timestamptz(_), Type::Timestamp(_))
            if !(column.is_legacy && parent_column.is_legacy) =>
        {
            Some("a foreign key between timestamp and timestamptz".to_owned())
        }
        _ => None,
    };
    if let Some(feature) = feature {
        return Err(create_unsupported_error(
            &feature,
            "Give both columns the same type.",
        ));
    }
    let get_stored_form = |column: &Column| match column.data_type {
        Type::Timestamp(_) => Type::TIMESTAMPTZ,
        data_type if data_type.is_integer() => Type::Int8,
        data_type if data_type.is_float() => Type::Float8,
        data_type if data_type.is_string() => Type::Text,
        data_type => data_type.without_modifier(),
    };
    match (get_stored_form(column), get_stored_form(parent_column)) {
        // The parent's affinity converts these.
        (Type::Any, _) | (_, Type::Any) => Ok(()),
        (Type::Int8 | Type::Numeric(_), Type::Numeric(_) | Type::LegacyNumeric | Type::Float8) => {
            Ok(())
        }
        (form, parent_form) if form == parent_form => Ok(()),
        _ => {
            let message = format!(
                "foreign key columns \"{}\" and \"{}\" are of incompatible types: {} and {}",
                column.name, parent_column.name, column.data_type, parent_column.data_type
            );
            Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message))
        }
    }
}
