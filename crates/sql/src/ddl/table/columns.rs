//! Adds columns, and changes their defaults and nullability.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::builtins::Volatility;
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::types::Type;
use tenure_sql_core::violation_messages::format_existing_violation;

use super::TableEditor;
use crate::ddl::expressions::{SourceKind, translate_default_source, translate_immutable_source};
use crate::ddl::names::check_column_name;
use crate::ddl::types::translate_domain_default;
use crate::schema::definition::{ColumnDefinition, Expression, Identity};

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
            if let Some(stored) = &self.stored {
                let edited = self
                    .script
                    .record_edit(self.object.namespace, &stored.table);
                edited.column_count_change += 1;
            }
            self.current.table.columns.push(ColumnDefinition {
                is_added: self.stored.is_some(),
                ..column
            });
        }
        for index in first_index..self.current.table.columns.len() {
            let column = &mut self.current.table.columns[index];
            if column.uses_sequence() {
                let sequence = column.sequence.get_or_insert_default();
                // An existing table may have the counter of its former key.
                let start = (sequence.start).or(self.stored.as_ref().map(|_| sequence.get_start()));
                sequence.is_unlogged = self.current.table.is_unlogged;
                self.next_values
                    .extend(start.map(|it| (column.name.clone(), it)));
                let name = std::mem::take(&mut sequence.name);
                self.set_sequence_name(index, name)?;
            }
            let domain_oid = self.current.table.columns[index]
                .type_name
                .domain_oid
                .take();
            self.set_domain(index, domain_oid)?;
            match self.translate_default(index, SourceKind::New)? {
                None => {}
                Some(Volatility::Volatile) => self.needs_rebuild = true,
                Some(_) => self.evaluate_default_once(index),
            }
            self.translate_generation(index, SourceKind::New)?;
            let column = &self.current.table.columns[index];
            self.needs_rebuild |= column.is_stored;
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
            columns.map(|column| (&*column.name, column.ignores_case)),
        )
    }

    /// Returns the volatility of the default, unless that is a literal.
    pub(super) fn translate_default(
        &mut self,
        index: usize,
        kind: SourceKind,
    ) -> Result<Option<Volatility>, SqlError> {
        let column = &mut self.current.table.columns[index];
        let Some(default) = &mut column.default else {
            return Ok(None);
        };
        let declared_type = column
            .type_name
            .find_declared_numeric()
            .filter(|_| column.is_legacy);
        let translation = match column.domain.as_ref().is_some_and(|it| it.provides_default) {
            true => {
                translate_domain_default(default, column.data_type, self.script.session_schema)?
            }
            false => {
                let target = declared_type.unwrap_or(column.data_type);
                translate_default_source(default, kind, target, self.script.session_schema)?
            }
        };
        Ok((!translation.is_constant).then_some(translation.volatility))
    }

    pub(super) fn translate_generation(
        &mut self,
        index: usize,
        kind: SourceKind,
    ) -> Result<(), SqlError> {
        if let Some(mut expression) = self.current.table.columns[index].generated.clone() {
            let relation = self.build_relation();
            let column = &relation.columns[index];
            translate_immutable_source(
                &mut expression,
                kind,
                &relation,
                Some(column.data_type),
                self.script.session_schema,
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
        if let Some(default) = &default
            && self.try_set_serial_default(index, default)?
        {
            return Ok(());
        }
        if self.current.table.columns[index].default != default {
            self.preserve_missing_value(index);
        }
        let column = &mut self.current.table.columns[index];
        if column.identity == Some(Identity::Serial) {
            column.identity = None;
        }
        column.default = default;
        let domain_oid = column.domain.take().map(|it| it.get_oid());
        self.set_domain(index, domain_oid)?;
        self.translate_default(index, SourceKind::New).map(drop)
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
        format_existing_violation(self.object.namespace, &self.object.name, column_name)
    }

    pub(super) fn drop_not_null(&mut self, index: usize) -> Result<(), SqlError> {
        let is_key = (self.build_relation().get_primary_key())
            .is_some_and(|key| key.column_indexes.contains(&index));
        let column = &mut self.current.table.columns[index];
        if is_key {
            let message = format!("column \"{}\" is in a primary key", column.name);
            return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        } else if column.uses_sequence() && column.identity != Some(Identity::Serial) {
            let message = format!(
                "column \"{}\" of relation \"{}\" is an identity column",
                column.name, self.object.name
            );
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
        column.not_null = None;
        self.has_dropped_not_null = true;
        Ok(())
    }
}
