//! Adds and drops columns, and changes their defaults, nullability and identity.

use tenure_protocol::{SqlError, SqlState};

use super::TableEditor;
use crate::ddl::dependencies::{create_dependency_error, has_column_reference, list_dependents};
use crate::ddl::drop::{add_dependent_views, drop_object};
use crate::ddl::expressions::{translate_immutable_source, translate_source};
use crate::ddl::names::check_column_name;
use crate::errors::create_unsupported_error;
use crate::quoting::quote_name;
use crate::schema::definition::{
    ColumnDefinition, Constraint, ConstraintKind, Expression, Identity, Key, KeyKind, TypeName,
};
use crate::schema::{ObjectKind, StoredObject};
use crate::types::Type;

impl TableEditor<'_, '_> {
    pub(super) fn add_columns(&mut self, columns: Vec<ColumnDefinition>) -> Result<(), SqlError> {
        let first_index = self.current.table.columns.len();
        for column in columns {
            self.check_new_column_name(&column.name)?;
            if column.collation.is_some()
                && !(column.data_type.is_string() || column.data_type == Type::Any)
            {
                let message = format!("collations are not supported by type {}", column.data_type);
                return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
            }
            self.current.table.columns.push(ColumnDefinition {
                is_added: self.stored.is_some(),
                ..column
            });
        }
        for index in first_index..self.current.table.columns.len() {
            let has_constant_default = self.translate_default(index)?;
            self.translate_generation(index)?;
            let column = &self.current.table.columns[index];
            self.needs_rebuild |= !has_constant_default || column.is_stored;
            let value = column
                .default
                .as_ref()
                .map_or("NULL", |default| &default.sql);
            self.column_values
                .insert(column.name.clone(), value.to_owned());
            if column.not_null.is_some() && (value.contains("NULL") || column.generated.is_some()) {
                self.validate_not_null(index);
            }
        }
        Ok(())
    }

    pub(super) fn check_new_column_name(&self, name: &str) -> Result<(), SqlError> {
        let columns = self.current.table.columns.iter();
        check_column_name(
            name,
            columns.map(|column| (&*column.name, column.is_legacy)),
        )
    }

    /// Returns whether the default is a constant.
    pub(super) fn translate_default(&mut self, index: usize) -> Result<bool, SqlError> {
        let column = &mut self.current.table.columns[index];
        let Some(default) = &mut column.default else {
            return Ok(true);
        };
        let translation =
            translate_source(default, None, Some(column.data_type), self.script.schema)?;
        if !translation.is_constant {
            default.sql = format!("({})", default.sql);
        }
        Ok(translation.is_constant)
    }

    pub(super) fn translate_generation(&mut self, index: usize) -> Result<(), SqlError> {
        if let Some(mut expression) = self.current.table.columns[index].generated.clone() {
            let relation = self.build_relation();
            let column = &relation.columns[index];
            translate_immutable_source(
                &mut expression,
                &relation,
                Some(column.data_type),
                self.script.schema,
            )?;
            self.current.table.columns[index].generated = Some(expression);
        }
        Ok(())
    }

    pub(super) fn set_default(
        &mut self,
        index: usize,
        default: Option<Expression>,
    ) -> Result<(), SqlError> {
        let column = &mut self.current.table.columns[index];
        let is_legacy_rowid = column.is_legacy && column.identity.is_some();
        if column.generated.is_some()
            || is_legacy_rowid
            || matches!(
                column.identity,
                Some(Identity::Always | Identity::ByDefault)
            )
        {
            let message = format!(
                "column \"{}\" is an identity column or a generated column",
                column.name
            );
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
        // Rows that store no value for the column must keep the old default.
        self.needs_rebuild |= (column.is_added || column.is_legacy) && column.default != default;
        column
            .identity
            .take_if(|identity| *identity == Identity::Serial);
        column.default = default;
        self.translate_default(index).map(drop)
    }

    pub(super) fn set_not_null(&mut self, index: usize) {
        if self.current.table.columns[index].not_null.is_none() {
            self.current.table.columns[index].not_null = Some(String::new());
            self.validate_not_null(index);
        }
    }

    fn validate_not_null(&mut self, index: usize) {
        let name = &self.current.table.columns[index].name;
        let message = self.describe_null_violation(name);
        self.validate_rows(
            &format!("typeof({}) = 'null'", quote_name(name)),
            SqlState::NOT_NULL_VIOLATION,
            &message,
        );
    }

    pub(super) fn describe_null_violation(&self, column_name: &str) -> String {
        format!(
            "column \"{column_name}\" of relation \"{}\" contains null values",
            self.object.name
        )
    }

    pub(super) fn drop_not_null(&mut self, index: usize) -> Result<(), SqlError> {
        let is_key = (self.build_relation().get_primary_key())
            .is_some_and(|key| key.column_indexes.contains(&index));
        let column = &mut self.current.table.columns[index];
        if is_key {
            let message = format!("column \"{}\" is in a primary key", column.name);
            return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        column.not_null = None;
        Ok(())
    }

    /// `has_identity` is whether the action requires an identity column, or another column.
    pub(super) fn set_identity(
        &mut self,
        index: usize,
        has_identity: bool,
        identity: Option<Identity>,
    ) -> Result<(), SqlError> {
        let column = &mut self.current.table.columns[index];
        let problem = match (has_identity, column.identity) {
            (true, Some(Identity::Always | Identity::ByDefault)) => None,
            (true, _) => Some("is not an identity column"),
            (false, None | Some(Identity::Rowid)) if column.default.is_none() => None,
            (false, _) => Some("already has a default value"),
        };
        if column.is_legacy {
            let feature =
                "changing the identity of a column of Tenure 0.1.0 or of an imported file";
            return Err(create_unsupported_error(
                feature,
                "Set the column's type with ALTER COLUMN first.",
            ));
        } else if let Some(problem) = problem {
            let message = format!("column \"{}\" {problem}", column.name);
            return Err(SqlError::new(
                SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                message,
            ));
        }
        column.identity = identity;
        Ok(())
    }

    /// Drops the column together with its indexes and constraints.
    pub(super) fn drop_column(&mut self, index: usize, cascades: bool) -> Result<(), SqlError> {
        let name = self.current.table.columns[index].name.clone();
        let target = format!("column \"{name}\" of {}", self.object);
        while let Some(&generated_index) = self
            .list_generated_dependents(self.get_column_index(&name)?)
            .first()
        {
            if !cascades {
                let dependent = format!(
                    "column \"{}\"",
                    self.current.table.columns[generated_index].name
                );
                return Err(create_dependency_error(&target, &dependent));
            }
            self.drop_generated_column(generated_index)?;
        }
        let mut dependents = self.list_column_dependents(ObjectKind::View, &name)?;
        add_dependent_views(self.script.schema, &mut dependents, true)?;
        dependents.extend(self.list_column_dependents(ObjectKind::Trigger, &name)?);
        // A trigger's unqualified column may be another table's, so no trigger is dropped for it.
        let is_blocking =
            |dependent: &&StoredObject| !cascades || dependent.kind == ObjectKind::Trigger;
        if let Some(dependent) = dependents.iter().find(is_blocking) {
            return Err(create_dependency_error(&target, &dependent.to_string())
                .with_hint("Drop the dependent object first."));
        }
        dependents
            .iter()
            .try_for_each(|view| drop_object(self.script, view))?;

        let (index, table) = (self.get_column_index(&name)?, self.current.table.clone());
        self.remove_keys(&target, cascades, |definitions| {
            (definitions.table.constraints)
                .retain(|it| !table.list_constraint_columns(&it.kind).contains(&index));
            (definitions.indexes).retain(|it| {
                !table
                    .list_referenced_columns(&it.render_target())
                    .contains(&index)
            });
        })?;
        self.current.table.columns[index].identity = None;
        self.write_changes()?;
        self.current.table.columns.remove(index);
        self.stored = Some(self.current.clone());
        let statement = format!(
            "ALTER TABLE {} DROP COLUMN {}",
            self.get_qualified_name(),
            quote_name(&name)
        );
        self.script.add_statement(statement)
    }

    /// SQLite's generated columns can form chains. Refusing those bounds the recursion.
    fn drop_generated_column(&mut self, index: usize) -> Result<(), SqlError> {
        self.drop_column(index, self.list_generated_dependents(index).is_empty())
    }

    /// Returns the indexes of the generated columns that read the column at `index`.
    pub(super) fn list_generated_dependents(&self, index: usize) -> Vec<usize> {
        let table = &self.current.table;
        let is_dependent = |other_index: &usize| {
            (table.columns[*other_index].generated.as_ref()).is_some_and(|expression| {
                table
                    .list_referenced_columns(&expression.sql)
                    .contains(&index)
            })
        };
        (0..table.columns.len()).filter(is_dependent).collect()
    }

    pub(super) fn list_column_dependents(
        &self,
        kind: ObjectKind,
        name: &str,
    ) -> Result<Vec<StoredObject>, SqlError> {
        let mut dependents = list_dependents(self.script.schema, kind, &self.object)?;
        dependents.retain(|dependent| has_column_reference(dependent, &self.object.name, name));
        Ok(dependents)
    }

    /// Makes an integer primary key of any width the rowid, which needs no index of its own and is the
    /// only column for which SQLite generates values. The rowid ignores a default, so such a key is not.
    pub(super) fn assign_rowid(&mut self) -> Result<(), SqlError> {
        let table = &mut self.current.table;
        if table.columns.iter().any(|column| column.identity.is_some())
            && table.get_primary_key().is_none()
        {
            let primary_indexes = self
                .current
                .indexes
                .extract_if(.., |it| it.constraint == Some(KeyKind::Primary));
            table
                .constraints
                .extend(primary_indexes.map(|index| Constraint {
                    name: index.name,
                    kind: ConstraintKind::Key(Key {
                        kind: KeyKind::Primary,
                        columns: index.keys,
                        is_autoincrement: false,
                        conflict_clause: String::new(),
                    }),
                }));
        }
        let (key_index, mut is_autoincrement) =
            (table.find_rowid_candidate(), table.is_autoincrement());
        for (index, column) in table
            .columns
            .iter_mut()
            .enumerate()
            .filter(|(_, column)| !column.is_legacy)
        {
            let is_key = key_index == Some(index);
            if is_key && column.data_type.is_integer() && column.default.is_none() {
                if self.stored.is_none() && (column.type_name.is_rowid_type() || is_autoincrement) {
                    column.identity.get_or_insert(Identity::Rowid);
                }
                column.type_name = TypeName::from_word("INTEGER");
                is_autoincrement = column
                    .identity
                    .is_some_and(|it| it != Identity::Rowid || is_autoincrement);
            } else if column
                .identity
                .take()
                .is_some_and(|identity| identity != Identity::Rowid)
            {
                let feature = format!(
                    "a serial or identity column (\"{}\") that is not the table's whole integer primary key",
                    column.name
                );
                let hint = "Declare it as serial PRIMARY KEY, or supply its values.";
                return Err(create_unsupported_error(&feature, hint));
            } else if is_key {
                // In a new table, SQLite reports a misplaced `AUTOINCREMENT`.
                is_autoincrement &= self.stored.is_none();
                if column.type_name.is_rowid_type() {
                    column.type_name = TypeName::from_word("INT");
                }
            }
        }
        for constraint in &mut table.constraints {
            if let ConstraintKind::Key(
                key @ Key {
                    kind: KeyKind::Primary,
                    ..
                },
            ) = &mut constraint.kind
            {
                key.is_autoincrement = is_autoincrement;
            }
        }
        Ok(())
    }
}
