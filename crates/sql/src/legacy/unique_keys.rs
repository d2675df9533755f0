//! Checks a new unique key on a legacy column, whose index takes two forms of a value for two values.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::builtins::render_stored_form;
use tenure_sql_core::errors::render_error;
use tenure_sql_core::functions::Forms;
use tenure_sql_core::quoting::quote_name;

use crate::ddl::table::TableEditor;
use crate::schema::Relation;
use crate::schema::definition::KeyOperand;

impl TableEditor<'_, '_> {
    /// `relation` is the table after the statement.
    pub(crate) fn validate_legacy_keys(&mut self, relation: &Relation) -> Result<(), SqlError> {
        let Some(initial) = self.initial_relation.as_ref().filter(|it| it.is_legacy) else {
            return Ok(());
        };
        let constraint_indexes = self.current.table.list_constraint_indexes();
        for index in constraint_indexes.iter().chain(&self.current.indexes) {
            let target_sql = index.render_target();
            if !index.is_unique
                || initial
                    .unique_keys
                    .iter()
                    .any(|it| it.target_sql == target_sql)
            {
                continue;
            }
            let (mut keys, mut has_other_forms) = (Vec::new(), false);
            for key in &index.keys {
                let sql = match &key.operand {
                    KeyOperand::Expression(expression) => expression.sql.clone(),
                    KeyOperand::Column(name) => match relation
                        .find_column(name)
                        .and_then(|it| relation.columns[it].origin.as_ref())
                    {
                        Some(origin) if self.script.schema.find_forms(origin)? != Forms::Stored => {
                            has_other_forms = true;
                            render_stored_form(&quote_name(name), origin.data_type)
                        }
                        _ => quote_name(name),
                    },
                };
                let collation = key
                    .collation
                    .as_ref()
                    .map(|it| format!(" COLLATE {}", quote_name(it)));
                keys.push(format!("({sql}){}", collation.unwrap_or_default()));
            }
            if has_other_forms {
                let message = format!("could not create unique index \"{}\"", index.name);
                self.validations.push(format!(
                    "SELECT {} FROM {} WHERE ({}) AND {} IS NOT NULL GROUP BY {} HAVING count(*) > 1",
                    render_error(SqlState::UNIQUE_VIOLATION, &message),
                    self.get_qualified_name(),
                    index.predicate.as_ref().map_or("1", |it| &it.sql),
                    keys.join(" IS NOT NULL AND "),
                    keys.join(", ")
                ));
            }
        }
        Ok(())
    }
}
