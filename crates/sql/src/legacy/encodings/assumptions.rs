//! Verifies the forms that a stored view or trigger assumes. After a rollback, the last release can add others: it
//! copies values without converting them, and drops the marker that tells a new foreign key from a legacy one.

use tenure_protocol::SqlError;
use tenure_sql_core::functions::Forms;
use tenure_sql_core::token_stream::TokenCursor;

use crate::schema::{Schema, StoredObject};

/// Starts the comment before a qualified column that has the code of its assumed forms. This is a stored format.
const ASSUMPTION_PREFIX: &str = "/*forms ";

pub(crate) fn render_assumption(forms: Forms, reference: &str) -> String {
    format!("{ASSUMPTION_PREFIX}{}*/{reference}", forms as i64)
}

impl Schema<'_> {
    pub(crate) fn has_false_assumption(&self, object: &StoredObject) -> Result<bool, SqlError> {
        let assumptions = object
            .sql
            .split(ASSUMPTION_PREFIX)
            .skip(1)
            .filter_map(parse_assumption);
        for (forms, qualifier, name) in std::collections::BTreeSet::from_iter(assumptions) {
            let columns =
                self.get_definitions()?
                    .list_qualified_columns(object, Some(&qualifier), &name);
            // One alias may denote several tables, and a new definition must always pass.
            let mut is_false = !columns.is_empty();
            for (_, column) in columns {
                // A schema change can make an unchanged legacy trigger unrecognizable, so only rows count.
                is_false &= match column {
                    Some(it) => {
                        self.find_forms(&it)? > forms && self.search_forms(&it, false)? > forms
                    }
                    None => false,
                };
            }
            if is_false {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn parse_assumption(text: &str) -> Option<(Forms, String, String)> {
    let (code, reference) = text.split_once("*/")?;
    let mut cursor = TokenCursor::for_stored(reference);
    let qualifier = cursor.take_name().ok()?;
    cursor.expect(".").ok()?;
    Some((
        Forms::from_code(code.parse().ok()?),
        qualifier,
        cursor.take_name().ok()?,
    ))
}
