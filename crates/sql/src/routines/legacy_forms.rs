//! Comparisons with a legacy column, in which Tenure 0.1.0 or a legacy trigger may have stored a value in
//! another form: `bytea` as text, or a timestamp as one of SQLite's functions returns it.
//!
//! Converting the column would hide its indexes, so the other operand takes each of those forms.

use super::Routine;
use crate::types::Type;

impl Routine {
    /// Applies to a comparison whose operand at `column_index` is a legacy column. The other is repeated.
    pub fn include_legacy_forms(&mut self, operator: &str, column_index: usize) {
        let column = format!("{{{column_index}!}}");
        let other = match column_index {
            0 => (self
                .template
                .strip_prefix(&format!("({column} {operator} ")))
            .and_then(|it| it.strip_suffix(')')),
            _ => (self
                .template
                .strip_suffix(&format!(" {operator} {column})")))
            .and_then(|it| it.strip_prefix('(')),
        };
        let Some(value) = other else {
            return;
        };
        let forms = list_legacy_forms(value, self.argument_types[column_index]);
        if forms.is_empty() {
            return;
        }
        self.template = match (operator, column_index, &forms[..]) {
            ("=", ..) => format!("({column} IN ({value}, {}))", forms.join(", ")),
            ("<>", ..) => format!("({column} NOT IN ({value}, {}))", forms.join(", ")),
            ("<" | ">=", 0, [bound, _, ..]) | ("<=" | ">", 0, [_, bound, ..]) => {
                format!("({column} {operator} {bound})")
            }
            ("<=" | ">", 1, [bound, _, ..]) | ("<" | ">=", 1, [_, bound, ..]) => {
                format!("({bound} {operator} {column})")
            }
            _ => return,
        };
    }
}

/// Returns the expressions for the other forms of `value`, which has the stored form of `data_type`.
pub(crate) fn list_legacy_forms(value: &str, data_type: Type) -> Vec<String> {
    match data_type {
        Type::Bytea => vec![format!("CAST({value} AS TEXT)")],
        Type::Timestamp(_) | Type::Timestamptz(_) => list_timestamp_forms(value),
        _ => Vec::new(),
    }
}

/// Starts with the first and the last in byte order of the forms that have no `T`.
fn list_timestamp_forms(value: &str) -> Vec<String> {
    let [milliseconds, microseconds] = [23, 26].map(|length| {
        format!("iif(length({value}) BETWEEN 19 AND {length}, {value} || substr('.000000', length({value}) - 18, {length} - length({value})), {value})")
    });
    let iso_forms = [
        (value, ""),
        (value, "Z"),
        (&milliseconds, ""),
        (&milliseconds, "Z"),
    ]
    .map(|(form, suffix)| format!("replace({form}, ' ', 'T') || '{suffix}'"));
    let shortest = format!(
        "substr({value}, 1, CASE WHEN {value} GLOB '* 00:00:00' THEN length({value}) - 9 WHEN {value} GLOB '*:00' THEN length({value}) - 3 ELSE 99 END)"
    );
    [shortest, microseconds, milliseconds]
        .into_iter()
        .chain(iso_forms)
        .collect()
}
