//! What a column's definition copies from its domain.

use serde::{Deserialize, Serialize};
use tenure_protocol::statement::TypeOid;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::types::{DOMAIN_VALUE_NAME, parse_bound_qualifier};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnDomain {
    /// The result of [`format_bound_qualifier`](tenure_sql_core::types::format_bound_qualifier).
    pub qualifier: String,
    /// In SQLite's dialect. It fails if the value violates a constraint.
    pub check: Option<String>,
    /// The column has no default of its own, so it has a copy of the domain's.
    pub provides_default: bool,
}

impl ColumnDomain {
    pub fn get_oid(&self) -> TypeOid {
        parse_bound_qualifier(&self.qualifier).unwrap_or(TypeOid::UNSPECIFIED)
    }

    pub fn render_check(&self, column_name: &str) -> Option<String> {
        let (check, value) = (self.check.as_ref()?, quote_name(DOMAIN_VALUE_NAME));
        let (mut output, mut copied_end) = (String::new(), 0);
        for token in Lexer::for_stored(check).filter(|token| token.text == value) {
            output.extend([&check[copied_end..token.start], &quote_name(column_name)]);
            copied_end = token.get_end_offset();
        }
        Some(output + &check[copied_end..])
    }
}
