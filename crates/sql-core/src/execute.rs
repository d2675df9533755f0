//! Binds the arguments of SQL's `EXECUTE` to a prepared statement.
//!
//! Literals become parameter values, so that the engine reuses its compiled statement. If any
//! argument is an expression, all of them replace their parameters in the text instead. One that contains a
//! name moves into a `WITH` clause, where it sees no column of the statement and is evaluated only once.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tenure_protocol::statement::{Execution, TypeOid};
use tenure_protocol::{SqlError, SqlState};

use crate::errors::create_type_error;
use crate::lexer::{Kind, Lexer};
use crate::parameters::ParameterNumbering;
use crate::quoting::decode_string;
use crate::token_stream::TokenCursor;
use crate::types::{format_bound_qualifier, get_type_name, oid, split_user_oid};
use crate::value::decode_utf8;

/// Marks an argument in the text, which the resolver then converts as it would a parameter.
pub const ARGUMENT_FUNCTION: &str = "tenure_argument";
/// Bounds the text that substitution produces, which grows with parameter uses times argument length.
const MAX_SUBSTITUTED_LENGTH: usize = 16 << 20;

/// Returns the execution of `prepared_sql` with `arguments`, in text format and without a row limit.
pub fn bind_arguments(
    prepared_sql: &Bytes,
    declared_types: &[TypeOid],
    arguments: &[&str],
) -> Result<Execution, SqlError> {
    let sql = decode_utf8(prepared_sql)?;
    let mut numbering = ParameterNumbering::default();
    let mut uses = Vec::new();
    for token in Lexer::new(sql).filter(|token| token.kind == Kind::Parameter) {
        uses.push((token, numbering.assign_number(token.text)? - 1));
    }
    let expected_count = numbering.get_count().max(declared_types.len());
    if arguments.len() != expected_count {
        let message = format!(
            "wrong number of parameters for prepared statement: expected {expected_count}, got {}",
            arguments.len()
        );
        return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
    }
    let get_declared_type = |index: usize| {
        declared_types
            .get(index)
            .copied()
            .filter(|oid| *oid != TypeOid::UNSPECIFIED)
    };

    let mut execution = Execution::new(prepared_sql.clone());
    if let Some(literals) = arguments
        .iter()
        .enumerate()
        .map(|(index, argument)| parse_literal(argument, get_declared_type(index)))
        .collect::<Option<Vec<_>>>()
    {
        for (index, (literal_type, value)) in literals.into_iter().enumerate() {
            execution
                .parameter_types
                .push(get_declared_type(index).unwrap_or(literal_type));
            execution.parameters.push(value);
        }
        return Ok(execution);
    }

    check_substituted_length(arguments.iter().map(|argument| argument.len()).sum())?;
    let mut definitions = Vec::new();
    let format_value = |(index, argument): (usize, &&str)| {
        if !has_name(argument) {
            return format!("{ARGUMENT_FUNCTION}({argument})");
        }
        definitions.push(format!("{argument} AS argument{index}"));
        format!("{ARGUMENT_FUNCTION}((SELECT argument{index} FROM tenure_arguments))")
    };
    let values = Vec::from_iter(arguments.iter().enumerate().map(format_value));
    let mut substituted = String::new();
    let mut offset = 0;
    for (token, index) in uses {
        let cast = get_declared_type(index).map(|type_oid| match type_oid {
            // `character` would mean a length of 1.
            oid::BPCHAR => "::bpchar".to_owned(),
            _ if let Some((element_oid, is_array)) = split_user_oid(type_oid) => {
                let suffix = if is_array { "[]" } else { "" };
                format!("::{}element{suffix}", format_bound_qualifier(element_oid))
            }
            _ => format!("::{}", get_type_name(type_oid)),
        });
        substituted.extend([
            &sql[offset..token.start],
            "(",
            &values[index],
            &cast.unwrap_or_default(),
            ")",
        ]);
        offset = token.get_end_offset();
        check_substituted_length(substituted.len())?;
    }
    substituted += &sql[offset..];
    if !definitions.is_empty() {
        let table = format!("tenure_arguments AS (SELECT {})", definitions.join(", "));
        let mut cursor = TokenCursor::new(&substituted);
        let clause = match cursor.accept_any(&["WITH RECURSIVE", "WITH"]) {
            true => format!(" {table},"),
            false => format!("WITH {table} "),
        };
        substituted.insert_str(cursor.get_consumed_end(), &clause);
    }
    execution.sql = substituted.into();
    Ok(execution)
}

/// Casts each use of a parameter whose index is in `type_names`. Only the engine can resolve a user's type.
pub(crate) fn cast_parameters(
    sql: &str,
    type_names: &BTreeMap<usize, &str>,
) -> Result<String, SqlError> {
    let (mut numbering, mut output, mut copied_end) =
        (ParameterNumbering::default(), String::new(), 0);
    let mut unused_indexes = BTreeSet::from_iter(type_names.keys());
    for token in Lexer::new(sql).filter(|token| token.kind == Kind::Parameter) {
        let index = numbering.assign_number(token.text)? - 1;
        if let Some(type_name) = type_names.get(&index) {
            let cast = format!("({ARGUMENT_FUNCTION}({})::{type_name})", token.text);
            output.extend([&sql[copied_end..token.start], &cast]);
            copied_end = token.get_end_offset();
            unused_indexes.remove(&index);
            check_substituted_length(output.len())?;
        }
    }
    match unused_indexes.first() {
        Some(index) => Err(create_type_error(type_names[index])
            .with_hint("An unused parameter must have a built-in type.")),
        None => Ok(output + &sql[copied_end..]),
    }
}

fn check_substituted_length(length: usize) -> Result<(), SqlError> {
    if length > MAX_SUBSTITUTED_LENGTH {
        let message =
            format!("the statement with its arguments exceeds {MAX_SUBSTITUTED_LENGTH} bytes");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(())
}

fn has_name(argument: &str) -> bool {
    Lexer::new(argument).any(|token| token.is_name() && !token.is_any(&["NULL", "TRUE", "FALSE"]))
}

/// Returns a literal's own type, if it has one, and its value in text format, unless that text
/// would be another value of `parameter_type`.
fn parse_literal(
    argument: &str,
    parameter_type: Option<TypeOid>,
) -> Option<(TypeOid, Option<Bytes>)> {
    let (type_oid, text) = match Lexer::new(argument).take(2).collect::<Vec<_>>()[..] {
        _ if argument
            .parse::<i64>()
            .is_ok_and(|it| it.to_string() == argument) =>
        {
            (TypeOid::UNSPECIFIED, argument.into())
        }
        [token] if token.matches_text("NULL") => return Some((TypeOid::UNSPECIFIED, None)),
        [token]
            if token.is_any(&["TRUE", "FALSE"])
                && parameter_type.is_none_or(|it| it == oid::BOOL) =>
        {
            (oid::BOOL, token.text.into())
        }
        [token] if token.is_string() => (TypeOid::UNSPECIFIED, decode_string(&token).ok()?),
        _ => return None,
    };
    Some((type_oid, Some(text.into_owned().into())))
}
