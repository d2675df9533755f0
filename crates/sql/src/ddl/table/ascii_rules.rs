//! Corrects the expressions of a table in which an earlier release has ignored the `"C"` collation.

use tenure_protocol::SqlError;
use tenure_sql_core::errors::is_source_error;
use tenure_sql_core::types::Type;

use super::TableEditor;
use crate::ddl::expressions::{SourceKind, translate_source};
use crate::ddl::mistranslations::has_fewer_ascii_rules;
use crate::schema::definition::{ConstraintKind, Expression, has_case_call};

/// Returns whether `translation` has succeeded. A source that is no longer valid keeps its stored text.
fn is_translated<T>(translation: Result<T, SqlError>) -> Result<bool, SqlError> {
    match translation {
        Err(error) if is_source_error(&error) => Ok(false),
        result => result.map(|_| true),
    }
}

fn may_be_outdated(expression: &Expression) -> bool {
    expression.source.is_some() && has_case_call(&expression.sql)
}

fn is_corrected(stored: Option<&Expression>, new: Option<&Expression>) -> bool {
    (stored.zip(new)).is_some_and(|(stored, new)| has_fewer_ascii_rules(&stored.sql, &new.sql))
}

impl TableEditor<'_, '_> {
    /// Returns whether it has changed an expression.
    pub fn apply_ascii_rules(&mut self) -> Result<bool, SqlError> {
        let mut has_change = false;
        for index in 0..self.current.table.columns.len() {
            has_change |= self.correct_column(index)?;
        }
        let (relation, schema) = (self.build_relation(), self.script.session_schema);
        for constraint in &mut self.current.table.constraints {
            if let ConstraintKind::Check { condition, .. } = &mut constraint.kind
                && may_be_outdated(condition)
                && let mut new = condition.clone()
                && let (kind, target) = (SourceKind::Stored, Some(Type::Bool))
                && is_translated(translate_source(
                    &mut new,
                    kind,
                    Some(&relation),
                    target,
                    schema,
                ))?
                && has_fewer_ascii_rules(&condition.sql, &new.sql)
            {
                (*condition, has_change) = (new, true);
            }
        }
        // Any other index only serves the queries that have its expression.
        for position in 0..self.current.indexes.len() {
            let mut new = self.current.indexes[position].clone();
            let stored_sql = new.render_target();
            if new.is_unique
                && new.iter_expressions_mut().any(|it| may_be_outdated(it))
                && is_translated(self.resolve_index(&mut new, SourceKind::Stored))?
                && has_fewer_ascii_rules(&stored_sql, &new.render_target())
            {
                (self.current.indexes[position], has_change) = (new, true);
            }
        }
        Ok(has_change)
    }

    fn correct_column(&mut self, index: usize) -> Result<bool, SqlError> {
        let stored = self.current.table.columns[index].clone();
        if !(stored.default.iter().chain(&stored.generated)).any(may_be_outdated) {
            return Ok(false);
        }
        self.preserve_missing_value(index);
        let is_valid = is_translated(self.translate_default(index, SourceKind::Stored))?
            && is_translated(self.translate_generation(index, SourceKind::Stored))?;
        let column = &mut self.current.table.columns[index];
        let has_change = is_valid
            && (is_corrected(stored.default.as_ref(), column.default.as_ref())
                || is_corrected(stored.generated.as_ref(), column.generated.as_ref()));
        match has_change {
            true => self.recomputed_columns.push(index),
            false => *column = stored,
        }
        Ok(has_change)
    }
}
