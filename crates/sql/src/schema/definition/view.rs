//! The definition of a view.

use std::collections::BTreeMap;

use tenure_protocol::SqlError;
use tenure_protocol::statement::TypeOid;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::types::{Type, format_bound_qualifier, parse_bound_qualifier};

use super::type_name::{decode_type, encode_type};
use super::{Expression, Marker, Parser, join_names};
use crate::schema::UsedColumn;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ViewDefinition {
    pub name: Identifier,
    /// A legacy view may have none.
    pub column_names: Vec<Identifier>,
    /// `None` for a legacy view.
    pub column_types: Option<Vec<Type>>,
    /// The indexes of the columns that have the `"C"` collation.
    pub ascii_columns: Vec<usize>,
    /// The domain of each column that has one, by index.
    pub domain_oids: BTreeMap<usize, TypeOid>,
    /// The domain of the elements of each array column that has one, by index.
    pub element_domain_oids: BTreeMap<usize, TypeOid>,
    pub query: Expression,
    /// Only for a temp view.
    pub used_columns: Vec<UsedColumn>,
    /// Of the translator that generated `query`. The first one, which was 0, did not record it.
    pub revision: u8,
}

fn parse_domains(qualifiers: &[(usize, String)]) -> BTreeMap<usize, TypeOid> {
    (qualifiers.iter())
        .filter_map(|(index, it)| Some((*index, parse_bound_qualifier(it)?)))
        .collect()
}

fn format_domains(domain_oids: &BTreeMap<usize, TypeOid>) -> Vec<(usize, String)> {
    (domain_oids.iter())
        .map(|(index, it)| (*index, format_bound_qualifier(*it)))
        .collect()
}

impl ViewDefinition {
    pub const CURRENT_REVISION: u8 = 2;
    pub const FIRST_REVISION_WITH_ALL_DOMAINS: u8 = 2;

    pub fn parse_stored(sql: &str) -> Result<Self, SqlError> {
        let mut parser = Parser::for_stored(sql);
        parser.expect("CREATE VIEW")?;
        let mut name = parser.take_name()?;
        let marker = parser.peek_marker().unwrap_or_default();
        name.ignores_case = marker.ignores_case;
        let decode_types =
            |names: Vec<String>| names.iter().map(|name| decode_type(name)).collect();
        let mut column_names = parser.take_optional_names()?;
        for (index, name) in column_names.iter_mut().enumerate() {
            name.ignores_case = marker.case_insensitive_columns.contains(&index);
        }
        parser.expect("AS")?;
        Ok(Self {
            name,
            column_names,
            column_types: marker.type_names.map(decode_types).transpose()?,
            ascii_columns: marker.ascii_columns,
            domain_oids: parse_domains(&marker.domain_columns),
            element_domain_oids: parse_domains(&marker.domain_array_columns),
            used_columns: marker.used_columns,
            revision: marker.revision.unwrap_or_default(),
            query: parser.take_expression(&[";"])?,
        })
    }

    /// `qualifier` is empty, or a schema's name and a dot.
    pub fn render_statement(&self, qualifier: &str) -> String {
        let encode_types = |types: &Vec<Type>| types.iter().copied().map(encode_type).collect();
        let marker = Marker {
            ignores_case: self.name.ignores_case,
            case_insensitive_columns: (0..self.column_names.len())
                .filter(|index| self.column_names[*index].ignores_case)
                .collect(),
            ascii_columns: self.ascii_columns.clone(),
            domain_columns: format_domains(&self.domain_oids),
            domain_array_columns: format_domains(&self.element_domain_oids),
            used_columns: self.used_columns.clone(),
            revision: Some(self.revision).filter(|revision| *revision > 0),
            type_names: self.column_types.as_ref().map(encode_types),
            ..Marker::default()
        };
        format!(
            "CREATE VIEW {qualifier}{} {marker} ({}) AS {}",
            quote_name(&self.name),
            join_names(&self.column_names),
            self.query
        )
    }
}
