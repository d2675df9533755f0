//! The types that a database defines: enums, composite types, domains and the row types of its relations.

use std::iter::repeat_n;

use serde::{Deserialize, Serialize};
use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};

use super::{RecordType, Type};
use crate::errors::{abbreviate_text, create_unsupported_error};
use crate::search_path::PUBLIC_SCHEMA;
use crate::stored_name::join_stored_name;
use crate::type_syntax::TypeSyntax;
use crate::value::Value;

/// The column that stands for `VALUE` in the text of a domain's check.
pub const DOMAIN_VALUE_NAME: &str = "value";

#[derive(Clone, Debug, PartialEq)]
pub struct UserType {
    pub oid: TypeOid,
    /// `None` for `public`.
    pub schema: Option<String>,
    pub name: String,
    pub body: TypeBody,
}

/// Its JSON is a stored format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TypeBody {
    /// In ascending order.
    Enum(Vec<EnumLabel>),
    Composite(Vec<Field>),
    Domain(Domain),
    /// The columns of a table or view.
    #[serde(skip)]
    Row(Vec<Field>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EnumLabel {
    pub name: String,
    /// The stored form, which never changes.
    pub key: f64,
    /// `pg_enum.enumsortorder`.
    pub sort_order: f32,
    /// The number of labels that were created before it.
    pub creation_index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    pub name: String,
    #[serde(rename = "type")]
    pub data_type: Type,
    /// Only in a row type. `data_type` is then the base type.
    #[serde(skip)]
    pub domain_oid: Option<TypeOid>,
    /// Only in a row type or a query's row: `name` matches in any letter case.
    #[serde(skip)]
    pub ignores_case: bool,
    /// Only in a composite type: how many dropped attributes have the numbers directly before and after its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped_counts: Option<[u16; 2]>,
}

impl Field {
    pub fn new(name: String, data_type: Type) -> Self {
        Self {
            name,
            data_type,
            domain_oid: None,
            ignores_case: false,
            dropped_counts: None,
        }
    }
}

/// Returns the former `attnum` of each dropped attribute of the composite type with `fields`, in ascending order.
pub fn list_dropped_numbers(fields: &[Field]) -> Vec<usize> {
    let are_dropped = fields.iter().flat_map(|field| {
        let [before, after] = field
            .dropped_counts
            .unwrap_or_default()
            .map(|count| repeat_n(true, count.into()));
        before.chain([false]).chain(after)
    });
    (are_dropped.zip(1..))
        .filter_map(|(is_dropped, number)| is_dropped.then_some(number))
        .collect()
}

/// Operators see the base type. The constraints apply where a value is cast or stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Domain {
    pub base_type: Type,
    pub is_not_null: bool,
    /// As the client wrote it.
    pub default: Option<String>,
    /// The translation of `default`, with the routines and the times that it denoted then. Earlier releases stored none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub default_sql: Option<String>,
    /// Sorted by name, which is the order of their evaluation.
    pub checks: Vec<DomainCheck>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DomainCheck {
    pub name: String,
    /// As the client wrote it.
    pub source: String,
    /// In SQLite's dialect, on the column `"value"`.
    pub sql: String,
}

impl Domain {
    /// Returns each constraint of the domain `name`, with `None` for `NOT NULL`, and the error of its violation.
    pub fn list_violations(&self, name: &str) -> Vec<(Option<&DomainCheck>, SqlError)> {
        let not_null = self.is_not_null.then(|| {
            (
                None,
                SqlError::new(
                    SqlState::NOT_NULL_VIOLATION,
                    format!("domain {name} does not allow null values"),
                ),
            )
        });
        let checks = self.checks.iter().map(|check| {
            let message = format!(
                "value for domain {name} violates check constraint \"{}\"",
                check.name
            );
            (
                Some(check),
                SqlError::new(SqlState::CHECK_VIOLATION, message),
            )
        });
        not_null.into_iter().chain(checks).collect()
    }
}

impl UserType {
    pub fn get_stored_name(&self) -> String {
        join_stored_name(self.schema.as_deref(), &self.name)
    }

    /// Returns the type that `syntax`, which names this one, denotes.
    pub fn apply_syntax(&self, syntax: &TypeSyntax) -> Result<Type, SqlError> {
        if !syntax.modifiers.is_empty() {
            let message = format!("type modifier is not allowed for type \"{}\"", self.name);
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        } else if !syntax.is_array {
            return Ok(self.get_type());
        }
        (self
            .get_type()
            .to_array()
            .filter(|_| self.as_domain().is_none()))
        .ok_or_else(|| {
            create_unsupported_error("an array of a domain", "Use an array of its base type.")
        })
    }

    /// Like [`Domain::list_violations`], with the fields of each error. Empty unless this is a domain.
    pub fn list_violations(&self) -> Vec<(Option<&DomainCheck>, SqlError)> {
        let mut violations =
            (self.as_domain()).map_or(Vec::new(), |it| it.list_violations(&self.name));
        for (check, error) in &mut violations {
            error.diagnostics.schema =
                Some(self.schema.as_deref().unwrap_or(PUBLIC_SCHEMA).to_owned());
            error.diagnostics.data_type = Some(self.name.clone());
            error.diagnostics.constraint = check.map(|it| it.name.clone());
        }
        violations
    }

    /// Returns the type of its values, which for a domain is the base type.
    pub fn get_type(&self) -> Type {
        match &self.body {
            TypeBody::Enum(_) => Type::Enum(self.oid),
            TypeBody::Composite(_) | TypeBody::Row(_) => Type::Record(RecordType::Named(self.oid)),
            TypeBody::Domain(domain) => domain.base_type,
        }
    }

    /// Empty unless this is an enum.
    pub fn get_labels(&self) -> &[EnumLabel] {
        match &self.body {
            TypeBody::Enum(labels) => labels,
            _ => &[],
        }
    }

    /// Empty unless this is a composite or row type.
    pub fn get_fields(&self) -> &[Field] {
        match &self.body {
            TypeBody::Composite(fields) | TypeBody::Row(fields) => fields,
            _ => &[],
        }
    }

    pub fn as_domain(&self) -> Option<&Domain> {
        match &self.body {
            TypeBody::Domain(domain) => Some(domain),
            _ => None,
        }
    }

    /// Returns `None` unless this is a domain.
    pub fn get_domain_oid(&self) -> Option<TypeOid> {
        self.as_domain().map(|_| self.oid)
    }

    /// Returns the stored form of the label `name`.
    pub fn parse_label(&self, name: &str) -> Result<Value<'static>, SqlError> {
        let label = self.get_labels().iter().find(|label| label.name == name);
        label.map(|label| Value::Real(label.key)).ok_or_else(|| {
            let message = format!(
                "invalid input value for enum {}: \"{}\"",
                self.name,
                abbreviate_text(name)
            );
            SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
        })
    }

    /// The inverse of [`Self::parse_label`].
    pub(crate) fn format_label(&self, value: &Value<'_>) -> Result<&str, SqlError> {
        let (labels, key) = (self.get_labels(), value.get_real()?);
        match labels.binary_search_by(|label| label.key.total_cmp(&key)) {
            Ok(index) => Ok(&labels[index].name),
            Err(_) => Err(value.create_mismatch_error(self.get_type())),
        }
    }
}

pub fn create_missing_oid_error(type_oid: TypeOid) -> SqlError {
    let message = format!("type with OID {} does not exist", type_oid.0);
    SqlError::new(SqlState::UNDEFINED_OBJECT, message)
}

/// A type is stored as its code and its modifier.
impl Serialize for Type {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.get_code(), self.get_modifier()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Type {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (code, modifier) = <(i64, i32)>::deserialize(deserializer)?;
        let data_type = Self::from_code(code).map(|it| it.with_modifier(modifier));
        data_type.ok_or_else(|| serde::de::Error::custom(format!("unknown type code {code}")))
    }
}
