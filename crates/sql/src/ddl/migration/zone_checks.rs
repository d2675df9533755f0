//! Decides which offsets a check with an unmarked `AT TIME ZONE` uses for early times.
//!
//! deaca46 evaluated that text without the zones' histories, and 48f26e56 with them. Only the rows tell which applies.

use tenure_protocol::SqlError;

use crate::datetime::{has_unmarked_zone_call, mark_zone_calls, remove_zone_histories};
use crate::quoting::quote_name;
use crate::schema::Schema;
use crate::schema::definition::{ConstraintKind, TableDefinition};

/// A check ignores the histories if one of the rows that it has accepted depends on that.
pub(super) fn choose_zone_offsets(
    schema: Schema<'_>,
    table: &mut TableDefinition,
) -> Result<(), SqlError> {
    for constraint in &mut table.constraints {
        if let ConstraintKind::Check {
            condition,
            is_validated,
        } = &mut constraint.kind
            && has_unmarked_zone_call(&condition.sql)
        {
            let (current_sql, earlier_sql) = (
                mark_zone_calls(&condition.sql),
                remove_zone_histories(&condition.sql),
            );
            let query = format!(
                "SELECT 1 FROM main.{} WHERE NOT ({current_sql}) AND ({earlier_sql}) IS NOT 0 LIMIT 1",
                quote_name(&table.name)
            );
            let is_earlier = *is_validated && !schema.query_rows(&query, &[])?.is_empty();
            condition.sql = if is_earlier { earlier_sql } else { current_sql };
        }
    }
    Ok(())
}
