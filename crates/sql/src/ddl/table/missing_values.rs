//! Adds a column, or changes the default of an added one, without copying the table.

use tenure_protocol::SqlState;
use tenure_sql_core::errors::render_error;
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::routines::calls::iter_routine_ids;

use super::TableEditor;
use crate::schema::Namespace;
use crate::schema::definition::MissingValue;

impl TableEditor<'_, '_> {
    /// Gives the stored rows the present value of a new column's default, which is not volatile.
    pub(super) fn evaluate_default_once(&mut self, index: usize) {
        // An edit of the schema cannot run a stored function.
        let sql = self.current.table.columns[index].get_missing_sql();
        if !self.can_store_missing_values() || iter_routine_ids(sql).next().is_some() {
            self.needs_rebuild = true;
            return;
        }
        let column = &mut self.current.table.columns[index];
        column.missing_value = Some(MissingValue::Unevaluated(
            column.get_missing_sql().to_owned(),
        ));
        if column.not_null.is_some() {
            let name = column.name.clone();
            let error = render_error(
                SqlState::NOT_NULL_VIOLATION,
                &self.describe_null_violation(&name),
            );
            self.validations.push(format!(
                "SELECT {error} FROM (SELECT typeof({}) AS value_type FROM {} LIMIT 1) WHERE value_type = 'null'",
                quote_name(&name),
                self.get_qualified_name()
            ));
        }
    }

    /// Precedes a change of the column's default, which the rows that lack the column may read.
    pub(super) fn preserve_missing_value(&mut self, index: usize) {
        let can_store = self.can_store_missing_values();
        let column = &mut self.current.table.columns[index];
        if column.is_legacy || column.is_added && !can_store {
            self.needs_rebuild = true;
        } else if column.is_added && column.missing_value.is_none() {
            column.missing_value = Some(MissingValue::Literal(column.get_missing_sql().to_owned()));
        }
    }

    fn can_store_missing_values(&self) -> bool {
        self.stored.is_some() && self.get_namespace() == Namespace::Main
    }
}
