//! What `CREATE FUNCTION` and `CREATE PROCEDURE` define. The JSON of these types is a stored format.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tenure_protocol::SqlError;
use tenure_protocol::statement::TypeOid;
use tenure_sql_core::builtins::Volatility;
use tenure_sql_core::codec::format_text;
use tenure_sql_core::environment::Environment;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::routines::calls::create_malformed_error;
use tenure_sql_core::search_path::SearchPath;
use tenure_sql_core::types::{FIRST_USER_OID, RecordType, Type, UserType};

use super::RowShape;
use crate::schema::stored_catalog::{EntryKey, EntryKind};
use crate::schema::{Namespace, format_stored_name, join_stored_name};

/// Above the OIDs of other temp objects.
pub(crate) const FIRST_TEMP_ROUTINE_OID: u32 = 2_100_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredRoutine {
    pub oid: u32,
    pub definition: RoutineDefinition,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoutineDefinition {
    /// `None` for `public` and for a temp routine.
    pub schema: Option<String>,
    pub name: String,
    pub is_procedure: bool,
    pub parameters: Vec<Parameter>,
    pub result: RoutineResult,
    /// The domain whose base type `result` is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub result_domain_oid: Option<TypeOid>,
    /// False if it was created before cluster version 6, so that any of its types may stand for a domain.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub records_domains: bool,
    pub returns_set: bool,
    pub language: Language,
    pub body: String,
    /// It was written as `RETURN ...` or `BEGIN ATOMIC`.
    #[serde(default)]
    pub has_standard_body: bool,
    /// Resolves the names in such a body and in the parameters' defaults.
    #[serde(default)]
    pub creation_path: SearchPath,
    pub volatility: Volatility,
    pub is_strict: bool,
    /// The name and the value of each `SET` clause.
    pub settings: Vec<(String, String)>,
    /// `PUBLIC` lacks `EXECUTE`, so a read-only login can call it only through a `SECURITY DEFINER` routine.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_execute_revoked: bool,
    pub is_security_definer: bool,
    /// Only the catalog shows these.
    pub is_leakproof: bool,
    /// `pg_proc.proparallel`.
    pub parallel_safety: char,
    pub cost: f64,
    pub estimated_row_count: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    /// Empty if it has none.
    pub name: String,
    pub mode: ParameterMode,
    #[serde(rename = "type")]
    pub data_type: Type,
    /// The domain whose base type `data_type` is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub domain_oid: Option<TypeOid>,
    /// As the client wrote it.
    pub default: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ParameterMode {
    In,
    Out,
    InOut,
    Variadic,
    /// A column of `RETURNS TABLE`.
    Table,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoutineResult {
    Void,
    Trigger,
    /// The fields of [`Type::RECORD`] are the output parameters.
    Value(Type),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Language {
    Sql,
    Plpgsql,
}

/// PostgreSQL converts such a literal once, and the stored text would give it another value in each session.
pub(crate) fn create_time_literal_error() -> SqlError {
    create_unsupported_error(
        "a literal that depends on TimeZone or the clock, in a parameter's default or a body without quotes,",
        "Write the UTC offset, or use now().",
    )
}

impl Parameter {
    pub(crate) fn get_declared_oid(&self) -> TypeOid {
        self.domain_oid.unwrap_or(self.data_type.get_oid())
    }
}

impl ParameterMode {
    pub fn is_input(self) -> bool {
        matches!(self, Self::In | Self::InOut | Self::Variadic)
    }

    pub fn is_output(self) -> bool {
        matches!(self, Self::Out | Self::InOut | Self::Table)
    }
}

impl RoutineResult {
    pub fn get_type(self) -> Type {
        match self {
            Self::Void | Self::Trigger => Type::VOID,
            Self::Value(data_type) => data_type,
        }
    }
}

impl RoutineDefinition {
    pub(crate) const DEFAULT_COST: f64 = 100.0;
    pub(crate) const DEFAULT_ROW_COUNT: f64 = 1000.0;

    pub fn from_json(json: &str) -> Result<Self, SqlError> {
        serde_json::from_str(json).map_err(|_| create_malformed_error())
    }

    /// Returns the routine that `DO` runs. It has the default of every option.
    pub fn for_block(body: &str) -> Self {
        Self {
            schema: None,
            name: "inline_code_block".to_owned(),
            is_procedure: false,
            parameters: Vec::new(),
            result: RoutineResult::Void,
            result_domain_oid: None,
            records_domains: false,
            returns_set: false,
            language: Language::Plpgsql,
            body: body.to_owned(),
            has_standard_body: false,
            creation_path: SearchPath::DEFAULT,
            volatility: Volatility::Volatile,
            is_strict: false,
            settings: Vec::new(),
            is_execute_revoked: false,
            is_security_definer: false,
            is_leakproof: false,
            parallel_safety: 'u',
            cost: Self::DEFAULT_COST,
            estimated_row_count: Self::DEFAULT_ROW_COUNT,
        }
    }

    pub fn iter_inputs(&self) -> impl Iterator<Item = &Parameter> + Clone {
        self.parameters.iter().filter(|it| it.mode.is_input())
    }

    pub fn iter_outputs(&self) -> impl Iterator<Item = &Parameter> + Clone {
        self.parameters.iter().filter(|it| it.mode.is_output())
    }

    /// A domain has the OID of its base type, so no two overloads differ only in domains.
    pub(crate) fn list_input_oids(&self) -> Vec<u32> {
        self.iter_inputs()
            .map(|it| it.data_type.get_oid().0)
            .collect()
    }

    /// Returns the types that its parameters and its result name, with the elements in the place of an array.
    pub(crate) fn iter_named_types(&self) -> impl Iterator<Item = TypeOid> {
        let types = self
            .parameters
            .iter()
            .map(|it| it.data_type)
            .chain([self.result.get_type()]);
        let domains = self.parameters.iter().map(|it| it.domain_oid);
        (types.map(|it| it.get_element_type().unwrap_or(it).get_oid()))
            .chain(domains.chain([self.result_domain_oid]).flatten())
    }

    /// Returns whether they differ at most in options that change no call's result.
    pub(crate) fn has_same_behavior(&self, other: &Self) -> bool {
        let mut parameters = other.parameters.clone();
        (parameters.iter_mut().zip(&self.parameters))
            .for_each(|(other, own)| other.domain_oid = own.domain_oid);
        *self
            == Self {
                parameters,
                result_domain_oid: self.result_domain_oid,
                records_domains: self.records_domains,
                volatility: self.volatility,
                is_execute_revoked: self.is_execute_revoked,
                is_security_definer: self.is_security_definer,
                is_leakproof: self.is_leakproof,
                parallel_safety: self.parallel_safety,
                cost: self.cost,
                estimated_row_count: self.estimated_row_count,
                ..other.clone()
            }
    }

    pub fn get_noun(&self) -> &'static str {
        if self.is_procedure {
            "procedure"
        } else {
            "function"
        }
    }

    pub(crate) fn get_stored_name(&self) -> String {
        join_stored_name(self.schema.as_deref(), &self.name)
    }

    pub(crate) fn get_entry_key(&self) -> EntryKey {
        EntryKey::new(
            EntryKind::Routine,
            "",
            &format!("{}{:?}", self.get_stored_name(), self.list_input_oids()),
        )
    }

    /// Returns `None` unless the result is composite.
    pub fn load_result_shape(
        &self,
        get_user_type: impl FnOnce(TypeOid) -> Result<Arc<UserType>, SqlError>,
    ) -> Result<Option<RowShape>, SqlError> {
        let create_field = |(parameter, number): (&Parameter, usize)| match &*parameter.name {
            "" => (format!("column{number}"), parameter.data_type),
            name => (name.to_owned(), parameter.data_type),
        };
        Ok(match self.result.get_type() {
            Type::Record(RecordType::Named(type_oid)) => {
                Some(RowShape::from_user_type(&*get_user_type(type_oid)?))
            }
            Type::Record(_) => Some(RowShape::from_fields(
                self.iter_outputs().zip(1..).map(create_field),
            )),
            _ => None,
        })
    }
}

impl StoredRoutine {
    pub fn for_block(body: &str) -> Self {
        Self {
            oid: 0,
            definition: RoutineDefinition::for_block(body),
        }
    }

    pub(crate) fn get_namespace(&self) -> Namespace {
        if self.oid >= FIRST_TEMP_ROUTINE_OID {
            Namespace::Temp
        } else {
            Namespace::Main
        }
    }

    /// Returns its name and its input types, as an error's context shows them.
    pub fn format_signature(&self, environment: &dyn Environment) -> String {
        let format_type = |parameter: &Parameter| match parameter.get_declared_oid().0 {
            oid @ FIRST_USER_OID..
                if let Ok(name) = format_text(&oid.into(), Type::REGTYPE, environment) =>
            {
                name
            }
            _ => parameter.data_type.to_string(),
        };
        let name = format_stored_name(&self.definition.get_stored_name());
        match self.oid {
            0 => name,
            _ => format!(
                "{name}({})",
                Vec::from_iter(self.definition.iter_inputs().map(format_type)).join(",")
            ),
        }
    }
}
