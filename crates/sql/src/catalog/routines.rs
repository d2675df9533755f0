//! The names and the definitions of stored routines, and of the triggers that execute them.

use tenure_protocol::SqlError;
use tenure_sql_core::builtins::Volatility;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::{format_name, quote_string, unquote_text};

use super::builtins::{CATALOG_SCHEMA_OID, FUNCTIONS, find_function};
use super::deparse::deparse_expression;
use super::names::Names;
use super::objects::{RoutineEntry, TriggerEntry};
use crate::routines::trigger::TriggerStub;
use crate::routines::{
    Language, Parameter, ParameterMode, RoutineDefinition, RoutineResult, TriggerOperation,
};
use crate::schema::definition::{Expression, join_items};

const TRIGGER_TYPE_OID: u32 = 2279;

/// What identifies a built-in function or a stored routine.
pub(super) struct FunctionIdentity<'a> {
    pub oid: u32,
    pub schema_oid: u32,
    pub name: &'a str,
    pub input_types: &'a [u32],
}

impl RoutineEntry {
    pub fn get_result_oid(&self) -> u32 {
        match self.routine.definition.result {
            RoutineResult::Trigger => TRIGGER_TYPE_OID,
            result => {
                (self.routine.definition.result_domain_oid)
                    .unwrap_or(result.get_type().get_oid())
                    .0
            }
        }
    }
}

fn create_expression(source: String) -> Expression {
    Expression {
        sql: String::new(),
        source: Some(source),
    }
}

impl Names<'_> {
    fn find_function_identity(&self, oid: u32) -> Option<FunctionIdentity<'_>> {
        let (schema_oid, name, input_types) = match self.catalog.routines.find(oid) {
            Some(it) => (it.schema_oid, &*it.routine.definition.name, &it.input_types),
            None => {
                find_function(oid).map(|it| (CATALOG_SCHEMA_OID, it.name, &it.argument_types))?
            }
        };
        Some(FunctionIdentity {
            oid,
            schema_oid,
            name,
            input_types,
        })
    }

    /// Returns the functions called `name` in `schema_oids`, without those that an earlier schema's hide.
    pub fn list_functions(&self, schema_oids: &[u32], name: &str) -> Vec<FunctionIdentity<'_>> {
        let builtins = FUNCTIONS
            .iter()
            .filter(|it| it.name == name)
            .map(|it| it.oid);
        let oids = builtins.chain(
            self.catalog
                .routines_by_name
                .get(name)
                .into_iter()
                .flatten()
                .copied(),
        );
        let mut functions = Vec::<FunctionIdentity<'_>>::new();
        for schema_oid in schema_oids {
            for function in oids
                .clone()
                .filter_map(|oid| self.find_function_identity(oid))
            {
                if function.schema_oid == *schema_oid
                    && functions
                        .iter()
                        .all(|it| it.input_types != function.input_types)
                {
                    functions.push(function);
                }
            }
        }
        functions
    }

    pub fn is_function_visible(&self, oid: u32) -> Option<bool> {
        let name = self.find_function_identity(oid)?.name;
        Some(
            self.list_functions(&self.list_path_schemas(true), name)
                .iter()
                .any(|it| it.oid == oid),
        )
    }

    fn format_function_name(&self, oid: u32, is_qualified: bool) -> Option<String> {
        let function = self.find_function_identity(oid)?;
        Some(match is_qualified || !self.is_function_visible(oid)? {
            true => format!(
                "{}.{}",
                format_name(self.catalog.find_schema_name(function.schema_oid)?),
                format_name(function.name)
            ),
            false => format_name(function.name),
        })
    }

    /// Returns a `regproc`.
    pub fn format_function(&self, oid: u32) -> Option<String> {
        let overloads = self.list_functions(
            &self.list_path_schemas(true),
            self.find_function_identity(oid)?.name,
        );
        self.format_function_name(oid, overloads.len() > 1)
    }

    /// Returns a `regprocedure`.
    pub fn format_function_signature(&self, oid: u32) -> Option<String> {
        let types = self.format_types(self.find_function_identity(oid)?.input_types, ",");
        Some(format!(
            "{}({types})",
            self.format_function_name(oid, false)?
        ))
    }

    /// Implements the `pg_get_function...` that is called `function_name`.
    pub fn describe_routine(&self, function_name: &str, entry: &RoutineEntry) -> Option<String> {
        let definition = entry.get_displayed_definition();
        let format_parameters =
            |is_table: bool, includes_defaults: bool| {
                let parameters = definition
                    .parameters
                    .iter()
                    .filter(|it| (it.mode == ParameterMode::Table) == is_table);
                join_items(parameters.map(|it| {
                    self.format_parameter(it, definition.is_procedure, includes_defaults)
                }))
            };
        let result = (!definition.is_procedure).then(|| match &*format_parameters(true, false) {
            "" => format!(
                "{}{}",
                if definition.returns_set { "SETOF " } else { "" },
                self.format_types(&[entry.get_result_oid()], "")
            ),
            columns => format!("TABLE({columns})"),
        });
        let (noun, name) = (
            definition.get_noun(),
            self.format_function_name(entry.routine.oid, true)?,
        );
        match function_name {
            "pg_get_function_result" => result,
            "pg_get_functiondef" => {
                let mut delimiter = format!("${noun}");
                while definition.body.contains(&delimiter) {
                    delimiter.push('x');
                }
                Some(format!(
                    "CREATE OR REPLACE {} {name}({})\n{}{}AS {delimiter}${}{delimiter}$\n",
                    noun.to_ascii_uppercase(),
                    format_parameters(false, true),
                    result
                        .map(|it| format!(" RETURNS {it}\n"))
                        .unwrap_or_default(),
                    format_options(definition),
                    definition.body,
                ))
            }
            _ => Some(format_parameters(
                false,
                function_name == "pg_get_function_arguments",
            )),
        }
    }

    fn format_parameter(
        &self,
        parameter: &Parameter,
        is_of_procedure: bool,
        includes_default: bool,
    ) -> String {
        let mut text = String::from(match parameter.mode {
            ParameterMode::In if is_of_procedure => "IN ",
            ParameterMode::In | ParameterMode::Table => "",
            ParameterMode::Out => "OUT ",
            ParameterMode::InOut => "INOUT ",
            ParameterMode::Variadic => "VARIADIC ",
        });
        text.extend((!parameter.name.is_empty()).then(|| format_name(&parameter.name) + " "));
        text += &self.format_types(&[parameter.get_declared_oid().0], "");
        if let Some(source) = parameter.default.clone().filter(|_| includes_default) {
            text += " DEFAULT ";
            text += &deparse_expression(
                &create_expression(source),
                &[],
                Some(parameter.data_type),
                false,
                self.environment,
            )
            .text;
        }
        text
    }

    pub fn format_trigger(
        &self,
        entry: &TriggerEntry,
        is_pretty: bool,
    ) -> Result<Option<String>, SqlError> {
        let Some(
            stub @ TriggerStub {
                trigger,
                column_names,
                ..
            },
        ) = &entry.stub
        else {
            return Ok(Some(entry.sql.clone()));
        };
        let (Some(table), Some(function_name)) = (
            self.catalog.relations.find(entry.table_oid),
            crate::routines::search_trigger::find_search_trigger_name(trigger.function_oid)
                .map(str::to_owned)
                .or_else(|| self.format_function_name(trigger.function_oid, false)),
        ) else {
            return Ok(None);
        };
        let format_operation = |operation: &TriggerOperation| match operation {
            TriggerOperation::Update if !column_names.is_empty() => format!(
                "UPDATE OF {}",
                join_items(column_names.iter().map(|it| format_name(it)))
            ),
            _ => operation.get_name().to_owned(),
        };
        let condition = (self.bind_condition(stub, table)?).map(|it| {
            deparse_expression(&it, &table.columns, None, is_pretty, self.environment).text
        });
        Ok(Some(format!(
            "CREATE {}TRIGGER {} {} {} ON {} {}FOR EACH {} {}EXECUTE FUNCTION {}({})",
            if trigger.is_constraint {
                "CONSTRAINT "
            } else {
                ""
            },
            format_name(&trigger.name),
            trigger.timing.get_name(),
            Vec::from_iter(trigger.operations.iter().map(format_operation)).join(" OR "),
            if is_pretty {
                self.format_relation(table)
            } else {
                self.qualify_relation(table)
            },
            match (
                trigger.is_constraint,
                trigger.is_deferrable,
                trigger.is_initially_deferred
            ) {
                (false, ..) => "",
                (_, false, _) => "NOT DEFERRABLE INITIALLY IMMEDIATE ",
                (_, _, false) => "DEFERRABLE INITIALLY IMMEDIATE ",
                _ => "DEFERRABLE INITIALLY DEFERRED ",
            },
            trigger.get_level_name(),
            condition
                .map(|it| format!("WHEN ({it}) "))
                .unwrap_or_default(),
            function_name,
            join_items(trigger.arguments.iter().map(|it| quote_string(it))),
        )))
    }
}

/// Returns the lines between the result type and the body.
fn format_options(definition: &RoutineDefinition) -> String {
    let (cost, row_count) = (definition.cost, definition.estimated_row_count);
    let options = [
        (definition.volatility == Volatility::Immutable, " IMMUTABLE"),
        (definition.volatility == Volatility::Stable, " STABLE"),
        (definition.parallel_safety == 's', " PARALLEL SAFE"),
        (definition.parallel_safety == 'r', " PARALLEL RESTRICTED"),
        (definition.is_strict, " STRICT"),
        (definition.is_security_definer, " SECURITY DEFINER"),
        (definition.is_leakproof, " LEAKPROOF"),
        (
            cost != RoutineDefinition::DEFAULT_COST,
            &format!(" COST {cost}"),
        ),
        (
            row_count != RoutineDefinition::DEFAULT_ROW_COUNT,
            &format!(" ROWS {row_count}"),
        ),
    ];
    let settings = definition.list_displayed_settings();
    let settings = settings.iter().map(|(name, value)| match &**name {
        "search_path" => format!(
            " SET {name} TO {}",
            join_items(
                Lexer::new(value)
                    .filter(|it| it.text != ",")
                    .map(|it| quote_string(&unquote_text(it.text)))
            )
        ),
        _ => format!(" SET {} TO {}", format_name(name), quote_string(value)),
    });
    let language = format!(
        " LANGUAGE {}",
        if definition.language == Language::Sql {
            "sql"
        } else {
            "plpgsql"
        }
    );
    let lines = [
        language,
        options
            .into_iter()
            .filter(|it| it.0)
            .map(|it| it.1)
            .collect(),
    ]
    .into_iter()
    .chain(settings);
    lines
        .filter(|line| !line.is_empty())
        .map(|line| line + "\n")
        .collect()
}
