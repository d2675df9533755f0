//! The columns and expressions of a table that use a domain or another of the database's own types.

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::types::{Domain, UserType};
use tenure_sql_core::violation_messages::format_existing_violation;

use super::TableEditor;
use crate::ddl::expressions::SourceKind;
use crate::ddl::types::{describe_domain, render_violation_test};
use crate::schema::definition::{ColumnDefinition, ColumnDomain, ConstraintKind, Expression};

/// Each column has a copy of its domain's checks and default.
const MAX_DOMAIN_COPIES_SIZE: usize = 16 << 20;

impl TableEditor<'_, '_> {
    /// Gives the column the constraints of the domain `type_oid`, and an untranslated default unless it has its own.
    pub(super) fn set_domain(
        &mut self,
        index: usize,
        type_oid: Option<TypeOid>,
    ) -> Result<(), SqlError> {
        let user_type = type_oid
            .map(|it| self.script.schema.get_user_type(it))
            .transpose()?;
        self.replace_domain(
            index,
            user_type
                .as_deref()
                .and_then(|it| Some((it, it.as_domain()?))),
        )
    }

    fn replace_domain(
        &mut self,
        index: usize,
        domain: Option<(&UserType, &Domain)>,
    ) -> Result<(), SqlError> {
        let column = &mut self.current.table.columns[index];
        if column.domain.take().is_some_and(|it| it.provides_default) {
            column.default = None;
        }
        let Some((user_type, domain)) = domain else {
            return Ok(());
        };
        let provides_default =
            column.default.is_none() && column.generated.is_none() && !column.uses_sequence();
        let copy = column.domain.insert(describe_domain(user_type, domain));
        copy.provides_default = provides_default;
        if copy.provides_default {
            column.default = domain.default.clone().map(|source| Expression {
                sql: domain.default_sql.clone().unwrap_or_default(),
                source: Some(source),
            });
        }
        if let Some(check) = copy.render_check(&column.name) {
            self.validate_rows(
                &check,
                SqlState::CHECK_VIOLATION,
                "a value violates its domain's constraints",
            );
        }
        self.check_domain_copies()
    }

    fn check_domain_copies(&self) -> Result<(), SqlError> {
        let measure_copy = |column: &ColumnDefinition| {
            let domain = column.domain.as_ref()?;
            let default = column.default.as_ref().filter(|_| domain.provides_default);
            let default_size = default.map_or(0, |it| it.source.as_ref().unwrap_or(&it.sql).len());
            Some(domain.check.as_ref().map_or(0, String::len) + default_size)
        };
        let columns = self.current.table.columns.iter();
        if columns.filter_map(measure_copy).sum::<usize>() <= MAX_DOMAIN_COPIES_SIZE {
            return Ok(());
        }
        let message = format!(
            "the checks and defaults that the table's columns take from domains exceed {MAX_DOMAIN_COPIES_SIZE} bytes"
        );
        Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
    }

    /// Applies `domain`, the new definition of `user_type`, and returns the number of its columns.
    pub(in crate::ddl) fn update_domain_columns(
        &mut self,
        user_type: &UserType,
        domain: &Domain,
    ) -> Result<usize, SqlError> {
        let has_domain = |index: &usize| {
            self.current.table.columns[*index]
                .domain
                .as_ref()
                .is_some_and(|it| it.get_oid() == user_type.oid)
        };
        let indexes = Vec::from_iter((0..self.current.table.columns.len()).filter(has_domain));
        let has_same_default = (user_type.as_domain()).is_some_and(|old| {
            (&old.default, &old.default_sql) == (&domain.default, &domain.default_sql)
        });
        for &index in &indexes {
            let old_default = self.current.table.columns[index].default.clone();
            let validation_count = self.validations.len();
            self.replace_domain(index, Some((user_type, domain)))?;
            self.validations.truncate(validation_count);
            self.validate_domain_column(index, user_type, domain);
            let column = &mut self.current.table.columns[index];
            if has_same_default {
                column.default = old_default;
            } else if column.domain.as_ref().is_some_and(|it| it.provides_default) {
                self.translate_default(index, SourceKind::Stored)?;
            }
        }
        Ok(indexes.len())
    }

    /// Fails the statement if a row violates a constraint that `domain` adds to `user_type`.
    fn validate_domain_column(&mut self, index: usize, user_type: &UserType, domain: &Domain) {
        let column_name = self.current.table.columns[index].name.clone();
        let copy = ColumnDomain {
            check: None,
            ..describe_domain(user_type, domain)
        };
        let old_violations = user_type.list_violations();
        for (check, error) in domain.list_violations(&user_type.name) {
            if (old_violations.iter())
                .any(|(old, _)| old.map(|it| &it.sql) == check.map(|it| &it.sql))
            {
                continue;
            }
            let test = ColumnDomain {
                check: Some(render_violation_test(check)),
                ..copy.clone()
            };
            let message = format_existing_violation(
                self.object.namespace,
                &self.object.name,
                check.map_or(&column_name, |it| &it.name),
            );
            self.validate_rows(
                &test.render_check(&column_name).unwrap_or_default(),
                error.state,
                &message,
            );
        }
    }

    /// Replaces the column's own default with that of its domain.
    pub(in crate::ddl) fn restore_domain_default(&mut self, index: usize) -> Result<(), SqlError> {
        let validation_count = self.validations.len();
        let old_domain = self.current.table.columns[index].domain.clone();
        self.set_default(index, None)?;
        // The stored domain may have checks that call a routine which the script drops.
        self.validations.truncate(validation_count);
        if let (Some(new), Some(old)) = (&mut self.current.table.columns[index].domain, old_domain)
        {
            new.check = old.check;
        }
        Ok(())
    }

    /// Drops each default, check, index and column whose stored text satisfies `is_dependent`.
    pub(in crate::ddl) fn drop_parts(
        &mut self,
        is_dependent: impl Fn(&str) -> bool,
    ) -> Result<(), SqlError> {
        self.remove_keys("a dependent index", true, |definitions| {
            definitions.indexes.retain(|index| !is_dependent(&index.render_statement("")));
            definitions.table.constraints.retain(|it| !matches!(&it.kind, ConstraintKind::Check { condition, .. } if is_dependent(&condition.to_string())));
        })?;
        let is_dependent_column = |column: &ColumnDefinition| {
            is_dependent(
                &ColumnDefinition {
                    default: None,
                    ..column.clone()
                }
                .to_string(),
            )
        };
        while let Some(index) = self
            .current
            .table
            .columns
            .iter()
            .position(is_dependent_column)
        {
            self.drop_column(index, true)?;
        }
        for index in 0..self.current.table.columns.len() {
            if self.current.table.columns[index]
                .default
                .as_ref()
                .is_some_and(|it| is_dependent(&it.to_string()))
            {
                self.set_default(index, None)?;
            }
        }
        Ok(())
    }
}
