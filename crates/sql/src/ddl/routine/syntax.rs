//! The grammar of a routine's definition, and of a reference to one.

use std::sync::Arc;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::builtins::{Volatility, has_function, is_postgres_function};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::identifier::{Identifier, join_path};
use tenure_sql_core::lexer::Token;
use tenure_sql_core::quoting::{decode_string, format_name};
use tenure_sql_core::search_path::SEARCH_PATH_PARAMETER;
use tenure_sql_core::settings::{get_canonical_name, normalize_value};
use tenure_sql_core::types::UNNAMED_TYPE_PREFIX;

use super::create_definition_error;
use crate::routines::nested::check_text_size;
use crate::routines::{Language, Parameter, ParameterMode, RoutineDefinition, StoredRoutine};
use crate::schema::Schema;
use crate::schema::definition::Parser;

/// The gateway or the request holds these, so a routine cannot change them.
const REQUEST_PARAMETERS: [&str; 7] = [
    "timezone",
    "intervalstyle",
    "lock_timeout",
    "transaction_isolation",
    "transaction_read_only",
    "session_authorization",
    "role",
];

pub(super) struct ParameterSyntax<'a> {
    name: String,
    mode: ParameterMode,
    type_text: &'a str,
    default: Option<&'a str>,
}

impl<'a> ParameterSyntax<'a> {
    /// Consumes `[mode] [name] type [DEFAULT expression]`. The mode may also follow the name.
    fn parse(parser: &mut Parser<'a>) -> Result<Self, SqlError> {
        const MODES: [(&str, ParameterMode); 5] = [
            ("IN OUT", ParameterMode::InOut),
            ("INOUT", ParameterMode::InOut),
            ("IN", ParameterMode::In),
            ("OUT", ParameterMode::Out),
            ("VARIADIC", ParameterMode::Variadic),
        ];
        let accept_mode = |parser: &mut Parser<'_>| {
            MODES
                .into_iter()
                .find(|it| parser.accept(it.0))
                .map(|it| it.1)
        };
        let (mut mode, mut name) = (accept_mode(parser), String::new());
        let mut lookahead = parser.clone();
        if take_type_text(&mut lookahead).is_err()
            || !lookahead.accept_any(&[",", ")", "DEFAULT", "="])
        {
            name = parser.take_new_name()?.text;
            mode = mode.or_else(|| accept_mode(parser));
        }
        let type_text = take_type_text(parser)?;
        let default = parser
            .accept_any(&["DEFAULT", "="])
            .then(|| parser.take_until(&[",", ")"]))
            .transpose()?;
        Ok(Self {
            name,
            mode: mode.unwrap_or(ParameterMode::In),
            type_text,
            default,
        })
    }

    fn parse_list(parser: &mut Parser<'a>) -> Result<Vec<Self>, SqlError> {
        match parser.accept("( )") {
            true => Ok(Vec::new()),
            false => parser.take_parenthesized_list(Self::parse),
        }
    }

    pub fn resolve(&self, schema: Schema<'_>) -> Result<Parameter, SqlError> {
        let (data_type, domain_oid) = schema.resolve_signature_type(self.type_text)?;
        Ok(Parameter {
            name: self.name.clone(),
            mode: self.mode,
            data_type,
            domain_oid,
            default: self.default.map(str::to_owned),
        })
    }
}

fn take_type_text<'a>(parser: &mut Parser<'a>) -> Result<&'a str, SqlError> {
    let start = parser.peek().ok_or_else(|| parser.create_error())?.start;
    parser.take_type_syntax()?;
    parser.accept("% TYPE");
    Ok(parser.get_text_since(start))
}

fn take_path(parser: &mut Parser<'_>) -> Result<Vec<Identifier>, SqlError> {
    let mut path = vec![parser.take_new_name()?];
    path.extend(
        parser
            .accept(".")
            .then(|| parser.take_new_name())
            .transpose()?,
    );
    Ok(path)
}

/// Names an existing routine.
pub(in crate::ddl) struct RoutineName<'a> {
    path: Vec<Identifier>,
    /// Without them, the name must be unique.
    parameters: Option<Vec<ParameterSyntax<'a>>>,
}

impl<'a> RoutineName<'a> {
    pub fn parse(parser: &mut Parser<'a>) -> Result<Self, SqlError> {
        let path = take_path(parser)?;
        Ok(Self {
            path,
            parameters: parser
                .is_at("(")
                .then(|| ParameterSyntax::parse_list(parser))
                .transpose()?,
        })
    }

    /// Consumes only the name of a routine that has no parameters.
    pub fn parse_without_parameters(parser: &mut Parser<'a>) -> Result<Self, SqlError> {
        Ok(Self {
            path: take_path(parser)?,
            parameters: Some(Vec::new()),
        })
    }

    /// Returns whether only a function of PostgreSQL or of an extension has this name.
    pub fn is_builtin(&self, schema: Schema<'_>) -> Result<bool, SqlError> {
        let name = &self.path[self.path.len() - 1].text;
        Ok(schema.list_visible_routines(&self.path)?.is_empty()
            && (has_function(name)
                || is_postgres_function(name)
                || self.path[0].text == "pg_catalog"))
    }

    /// Returns the OID of the built-in trigger function of text search that has this name.
    pub fn find_search_trigger_oid(&self, schema: Schema<'_>) -> Result<Option<u32>, SqlError> {
        let name = match &self.path[..] {
            [name] if schema.list_visible_routines(&self.path)?.is_empty() => name,
            [qualifier, name] if qualifier.text == "pg_catalog" => name,
            _ => return Ok(None),
        };
        let mut functions = crate::routines::search_trigger::SEARCH_TRIGGER_FUNCTIONS.into_iter();
        Ok(functions.find(|it| it.1 == name.text).map(|it| it.0))
    }

    /// `kind` is one of [`ROUTINE_KINDS`](super::ROUTINE_KINDS).
    pub fn get_routine(
        &self,
        kind: &str,
        schema: Schema<'_>,
    ) -> Result<Arc<StoredRoutine>, SqlError> {
        let (mut routines, mut name) = (
            schema.list_visible_routines(&self.path)?,
            join_path(&self.path).text,
        );
        if let Some(parameters) = &self.parameters {
            let inputs = parameters.iter().filter(|it| it.mode.is_input());
            let named: Vec<_> = inputs
                .map(|it| it.resolve(schema))
                .collect::<Result<_, _>>()?;
            routines.retain(|routine| {
                let definition = &routine.definition;
                let get_oid = |it: &Parameter| match definition.records_domains {
                    true => it.get_declared_oid(),
                    false => it.data_type.get_oid(),
                };
                let has_types = |parameters: &mut dyn Iterator<Item = &Parameter>| {
                    parameters.map(get_oid).eq(named.iter().map(get_oid))
                };
                has_types(&mut definition.iter_inputs())
                    || definition.is_procedure && has_types(&mut definition.parameters.iter())
            });
            let format_type = |it: &Parameter| match it.domain_oid {
                Some(domain_oid) => format!("{UNNAMED_TYPE_PREFIX}{}", domain_oid.0),
                None => it.data_type.to_string(),
            };
            name += &format!(
                "({})",
                Vec::from_iter(named.iter().map(format_type)).join(", ")
            );
        }
        let noun = kind.to_ascii_lowercase();
        let (state, message) = match &routines[..] {
            [routine] if kind == "ROUTINE" || routine.definition.get_noun() == noun => {
                return Ok(routine.clone());
            }
            [_] => (
                SqlState::WRONG_OBJECT_TYPE,
                format!("{name} is not a {noun}"),
            ),
            [] => (
                SqlState::UNDEFINED_FUNCTION,
                format!("{noun} {name} does not exist"),
            ),
            _ => (
                SqlState::AMBIGUOUS_FUNCTION,
                format!("{noun} name \"{name}\" is not unique"),
            ),
        };
        Err(SqlError::new(state, message))
    }
}

/// `CREATE FUNCTION` or `CREATE PROCEDURE`, before its types are resolved.
pub(super) struct RoutineSyntax<'a> {
    pub schema_name: Option<String>,
    pub parameters: Vec<ParameterSyntax<'a>>,
    pub result_type: Option<&'a str>,
    /// Has everything else.
    pub definition: RoutineDefinition,
}

impl<'a> RoutineSyntax<'a> {
    pub fn parse(parser: &mut Parser<'a>) -> Result<Self, SqlError> {
        let is_procedure = parser.take_phrase(&["FUNCTION", "PROCEDURE"])? == "PROCEDURE";
        let mut path = take_path(parser)?.into_iter().map(|it| it.text);
        let mut definition = RoutineDefinition {
            name: path.next_back().unwrap_or_default(),
            is_procedure,
            ..RoutineDefinition::for_block("")
        };
        let (mut parameters, mut result_type) = (ParameterSyntax::parse_list(parser)?, None);
        if !is_procedure && parser.accept("RETURNS TABLE") {
            if parameters.iter().any(|it| it.mode.is_output()) {
                return Err(SqlError::new(
                    SqlState::SYNTAX_ERROR,
                    "OUT and INOUT arguments aren't allowed in TABLE functions",
                ));
            }
            let columns = parser.take_parenthesized_list(ParameterSyntax::parse)?;
            parameters.extend(columns.into_iter().map(|it| ParameterSyntax {
                mode: ParameterMode::Table,
                ..it
            }));
            definition.returns_set = true;
        } else if !is_procedure && !parser.is_at_phrase("RETURNS NULL") && parser.accept("RETURNS")
        {
            definition.returns_set = parser.accept("SETOF");
            result_type = Some(take_type_text(parser)?);
        }
        take_clauses(parser, &mut definition)?;
        Ok(Self {
            schema_name: path.next(),
            parameters,
            result_type,
            definition,
        })
    }
}

fn take_clauses(
    parser: &mut Parser<'_>,
    definition: &mut RoutineDefinition,
) -> Result<(), SqlError> {
    let (mut language, mut body) = (None, None);
    while parser.peek().is_some_and(|token| token.text != ";") {
        if language.is_none() && parser.accept("LANGUAGE") {
            language = Some(parser.take_name()?.to_ascii_lowercase());
        } else if body.is_none() && parser.accept("AS") {
            body = Some(
                decode_string(&parser.take_list(|it| it.take_if(Token::is_string))?[0])?
                    .into_owned(),
            );
        } else if body.is_none() && (parser.is_at("RETURN") || parser.is_at("BEGIN")) {
            if language.get_or_insert_with(|| "sql".to_owned()) != "sql" {
                return Err(create_definition_error(
                    "inline SQL function body only valid for language SQL",
                ));
            }
            body = Some(take_standard_body(parser)?);
            definition.has_standard_body = true;
        } else {
            take_option(parser, definition)?;
        }
    }
    definition.language = match language.as_deref() {
        Some("sql") => Language::Sql,
        Some("plpgsql") => Language::Plpgsql,
        Some(other) => {
            return Err(create_unsupported_error(
                &format!("the language \"{other:.63}\""),
                "Use SQL or PL/pgSQL.",
            ));
        }
        None => return Err(create_definition_error("no language specified")),
    };
    definition.body = body.ok_or_else(|| create_definition_error("no function body specified"))?;
    check_text_size(&definition.body)
}

/// Consumes `RETURN expression` or `BEGIN ATOMIC ... END`, and returns the equivalent string body.
fn take_standard_body(parser: &mut Parser<'_>) -> Result<String, SqlError> {
    let (is_block, mut statements) = (parser.accept("BEGIN ATOMIC"), Vec::new());
    while if is_block {
        !parser.accept("END")
    } else {
        statements.is_empty()
    } {
        let prefix = if parser.accept("RETURN") {
            "SELECT "
        } else {
            ""
        };
        statements.push([prefix, parser.take_until(&[";"])?].concat());
        while parser.accept(";") {}
    }
    Ok(statements.join(";\n"))
}

/// Consumes one of the options that `CREATE FUNCTION` and `ALTER FUNCTION` share.
pub(super) fn take_option(
    parser: &mut Parser<'_>,
    definition: &mut RoutineDefinition,
) -> Result<(), SqlError> {
    #[rustfmt::skip]
    const OPTIONS: [&str; 16] = [
        "IMMUTABLE", "STABLE", "VOLATILE", "STRICT", "RETURNS NULL ON NULL INPUT", "CALLED ON NULL INPUT", "LEAKPROOF",
        "NOT LEAKPROOF", "SECURITY", "EXTERNAL SECURITY", "PARALLEL", "COST", "ROWS", "SET", "RESET ALL", "RESET",
    ];
    let take_number = |parser: &mut Parser<'_>| match parser.take_option_value()?.parse::<f64>() {
        Ok(number) if number > 0.0 && number.is_finite() => Ok(number),
        _ => Err(SqlError::new(
            SqlState::INVALID_PARAMETER_VALUE,
            "COST and ROWS must be positive",
        )),
    };
    match parser.take_phrase(&OPTIONS)? {
        "SECURITY" | "EXTERNAL SECURITY" => {
            definition.is_security_definer =
                parser.take_phrase(&["DEFINER", "INVOKER"])? == "DEFINER"
        }
        "RESET ALL" => definition.settings.clear(),
        command @ ("SET" | "RESET") => take_setting(parser, definition, command == "SET")?,
        _ if definition.is_procedure => {
            return Err(create_definition_error(
                "invalid attribute in procedure definition",
            ));
        }
        "IMMUTABLE" => definition.volatility = Volatility::Immutable,
        "STABLE" => definition.volatility = Volatility::Stable,
        "VOLATILE" => definition.volatility = Volatility::Volatile,
        "PARALLEL" => {
            definition.parallel_safety = parser
                .take_phrase(&["safe", "restricted", "unsafe"])?
                .as_bytes()[0]
                .into()
        }
        "COST" => definition.cost = take_number(parser)?,
        "ROWS" => definition.estimated_row_count = take_number(parser)?,
        option @ ("LEAKPROOF" | "NOT LEAKPROOF") => definition.is_leakproof = option == "LEAKPROOF",
        option => definition.is_strict = option != "CALLED ON NULL INPUT",
    }
    Ok(())
}

fn take_setting(
    parser: &mut Parser<'_>,
    definition: &mut RoutineDefinition,
    has_value: bool,
) -> Result<(), SqlError> {
    let name = join_path(&take_path(parser)?).text.to_ascii_lowercase();
    let canonical_name = get_canonical_name(&name);
    definition
        .settings
        .retain(|(other, _)| other != canonical_name);
    if !has_value {
        return Ok(());
    } else if name == SEARCH_PATH_PARAMETER && parser.accept("FROM CURRENT") {
        let value = parser
            .session_schema
            .map(|it| it.search_path.format_setting());
        definition.settings.extend(value.map(|it| (name, it)));
        return Ok(());
    } else if parser.is_at("FROM") || REQUEST_PARAMETERS.contains(&&*name) {
        return Err(create_unsupported_error(
            &format!("this SET clause for {name}"),
            "Write the value, or set the parameter in the session.",
        ));
    }
    parser.take_phrase(&["TO", "="])?;
    if !parser.accept("DEFAULT") {
        let mut values = parser.take_list(|it| it.take_option_value())?;
        if name == SEARCH_PATH_PARAMETER {
            values = values.iter().map(|it| format_name(it)).collect();
        }
        definition.settings.push((
            canonical_name.to_owned(),
            normalize_value(&name, &values.join(", "))?.into(),
        ));
    }
    Ok(())
}
