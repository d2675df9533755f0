//! The functions and operators of text search, on stored forms. None of their arguments is NULL.

use std::collections::HashSet;

use tenure_protocol::{SqlError, SqlState};

use super::headline::create_headline;
use super::headline_options::HeadlineOptions;
use super::matching::Matcher;
use super::query::{Node, Operator, format_query, format_stored};
use super::query_parser::{Syntax, build_query, create_phrase_operator, parse_query};
use super::ranking::{DEFAULT_FACTORS, Ranking};
use super::tokens::visit_tokens;
use super::vector::{Position, Vector, VectorBuilder, Weight};
use super::{Configuration, build_vector};
use crate::codec::array::{build_array, list_dimensions, list_elements};
use crate::environment::Environment;
use crate::errors::{abbreviate_text, create_argument_error, create_unsupported_error};
use crate::functions::{FunctionResult, Rows};
use crate::json;
use crate::types::Type;
use crate::value::{Row, Value, get_text};

/// `pg_text_match(vector, query)`.
pub(crate) fn match_query(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let Some(query) = parse_query(get_text(&arguments[1]), environment)? else {
        return Ok(false.into());
    };
    let vector = Vector::from_stored(get_text(&arguments[0]), environment)?;
    (Matcher {
        document: &vector,
        environment,
    })
    .is_match(&query)
    .map(Value::from)
}

/// `pg_text_search(name, arguments...)`.
pub(crate) fn call_function(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let (name, arguments) = arguments.split_first().unwrap_or((&Value::Null, &[]));
    let get_configuration = |oid: &Value<'_>| Configuration::from_oid(oid.get_integer()?);
    match (get_text(name), arguments) {
        ("configuration", [name]) => Ok((Configuration::from_name(get_text(name))? as i64).into()),
        ("to_tsvector", [oid, text]) => {
            build_vector(get_configuration(oid)?, [get_text(text)], environment).map(Value::from)
        }
        ("json_to_tsvector", [oid, document, filter]) => convert_document(
            get_configuration(oid)?,
            get_text(document),
            get_text(filter),
            environment,
        ),
        (name, [oid, text]) if let Some(syntax) = find_syntax(name) => {
            let query = build_query(
                get_text(text),
                syntax,
                Some(get_configuration(oid)?),
                environment,
            )?;
            Ok(format_stored(query.node.as_ref()).into())
        }
        (name @ ("ts_rank" | "ts_rank_cd"), [factors, vector, query, normalization]) => {
            let factors = parse_factors(factors, environment)?;
            let vector = Vector::from_stored(get_text(vector), environment)?;
            let Some(query) =
                parse_query(get_text(query), environment)?.filter(|_| !vector.entries.is_empty())
            else {
                return Ok(Value::Real(0.0));
            };
            let normalization = normalization.get_integer()?;
            let ranking = Ranking {
                factors,
                vector: &vector,
                query: &query,
                normalization,
                environment,
            };
            let rank = if name == "ts_rank" {
                ranking.rank_by_frequency()
            } else {
                ranking.rank_by_covers()
            };
            Ok(Value::Real(rank?.into()))
        }
        ("ts_headline", [oid, text, query, options]) => {
            let (query, options) = (
                parse_query(get_text(query), environment)?,
                HeadlineOptions::parse(get_text(options))?,
            );
            create_headline(
                get_configuration(oid)?,
                get_text(text),
                query.as_ref(),
                &options,
                environment,
            )
            .map(Value::from)
        }
        ("array_to_tsvector", [array]) => convert_array(array, environment),
        ("vector", [name, vector, rest @ ..]) => call_vector_function(
            get_text(name),
            &Vector::from_stored(get_text(vector), environment)?,
            rest,
            environment,
        ),
        ("query", [name, query, rest @ ..]) => {
            call_query_function(get_text(name), get_text(query), rest, environment)
        }
        (name, _) => Err(create_unknown_error(name)),
    }
}

fn create_unknown_error(name: &str) -> SqlError {
    create_argument_error(format!(
        "unknown text search function \"{}\"",
        abbreviate_text(name)
    ))
}

fn create_null_error(array_name: &str) -> SqlError {
    SqlError::new(
        SqlState::NULL_VALUE_NOT_ALLOWED,
        format!("{array_name} array may not contain nulls"),
    )
}

fn find_syntax(function_name: &str) -> Option<Syntax> {
    Some(match function_name {
        "to_tsquery" => Syntax::Operators,
        "plainto_tsquery" => Syntax::Plain(Operator::And),
        "phraseto_tsquery" => Syntax::Plain(Operator::Phrase(1)),
        "websearch_to_tsquery" => Syntax::Web,
        _ => return None,
    })
}

fn parse_weight(value: &Value<'_>) -> Result<Weight, SqlError> {
    let (letter, weight) = (
        get_text(value),
        get_text(value).chars().next().and_then(Weight::from_letter),
    );
    match value {
        Value::Null => Err(create_null_error("weight")),
        _ => weight
            .ok_or_else(|| create_argument_error(format!("unrecognized weight: \"{letter}\""))),
    }
}

/// The integer 0 stands for the defaults, and so does a negative element for its own.
fn parse_factors(array: &Value<'_>, environment: &dyn Environment) -> Result<[f32; 4], SqlError> {
    let mut factors = DEFAULT_FACTORS;
    if *array == Value::Integer(0) {
        return Ok(factors);
    }
    let elements = list_elements(array, Type::Float4, environment)?;
    if list_dimensions(array, environment)?.len() != 1 || elements.len() < factors.len() {
        let message = "array of weight must have one dimension and at least 4 elements";
        return Err(SqlError::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message));
    } else if elements.contains(&Value::Null) {
        return Err(create_null_error("weight"));
    }
    for (factor, element) in factors.iter_mut().zip(elements) {
        match element.get_real()? {
            ..0.0 => {}
            value @ ..=1.0 => *factor = value as f32,
            _ => return Err(create_argument_error("weight out of range")),
        }
    }
    Ok(factors)
}

fn convert_array(array: &Value<'_>, environment: &dyn Environment) -> FunctionResult {
    let (mut builder, elements) = (
        VectorBuilder::default(),
        list_elements(array, Type::Text, environment)?,
    );
    for element in elements {
        match get_text(&element) {
            _ if element == Value::Null => return Err(create_null_error("lexeme")),
            "" => {
                let message = "lexeme array may not contain empty strings";
                return Err(SqlError::new(
                    SqlState::ZERO_LENGTH_CHARACTER_STRING,
                    message,
                ));
            }
            lexeme => builder.add_entry(lexeme, Vec::new(), environment)?,
        }
    }
    builder.finish(environment).map(Value::from)
}

/// `filter` is a `jsonb` string or array that names the kinds of tokens to include.
fn convert_document(
    configuration: Configuration,
    document: &str,
    filter: &str,
    environment: &dyn Environment,
) -> FunctionResult {
    const KINDS: [&str; 5] = ["string", "numeric", "boolean", "key", "all"];
    let mut kinds = Vec::new();
    json::visit_tokens(filter, environment, |token| {
        match KINDS
            .iter()
            .find(|it| token.starts_with('"') && it.eq_ignore_ascii_case(token.trim_matches('"')))
        {
            Some(kind) => kinds.extend((!kinds.contains(kind)).then_some(*kind)),
            None if matches!(token, "[" | "]") && !filter[1..].contains('[') => {}
            None => {
                return Err(create_argument_error(format!(
                    "the filter may have only {}",
                    KINDS.join(", ")
                )));
            }
        }
        Ok(())
    })?;
    // Whether each open container is an object.
    let (mut builder, mut containers, mut follows_key) =
        (VectorBuilder::default(), Vec::new(), false);
    json::visit_tokens(document, environment, |token| {
        let is_key = containers.last() == Some(&true) && !follows_key && token != "}";
        follows_key = is_key;
        let kind = match token.as_bytes()[0] {
            _ if is_key => "key",
            b'"' => "string",
            b't' | b'f' => "boolean",
            b'-' | b'0'..=b'9' => "numeric",
            bracket => {
                match bracket {
                    b'{' | b'[' => containers.push(bracket == b'{'),
                    b'}' | b']' => _ = containers.pop(),
                    _ => {}
                }
                return Ok(());
            }
        };
        if kinds.contains(&kind) || kinds.contains(&"all") {
            let text = if token.starts_with('"') {
                json::decode_string(token)?
            } else {
                token.into()
            };
            // A phrase does not span two values.
            builder.last_position +=
                usize::from(builder.add_document(configuration, &text, environment)?);
        }
        Ok(())
    })?;
    builder.finish(environment).map(Value::from)
}

fn call_vector_function(
    name: &str,
    vector: &Vector<'_>,
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let list_texts = |array| -> Result<HashSet<String>, SqlError> {
        Ok(list_elements(array, Type::Text, environment)?
            .iter()
            .map(|it| get_text(it).to_owned())
            .collect())
    };
    let builder = match (name, arguments) {
        ("length", []) => return Ok(vector.entries.len().into()),
        ("tsvector_to_array", []) => {
            return build_array(1, vector.entries.iter().map(|it| &*it.lexeme), environment);
        }
        ("concatenate", [other]) => vector.concatenate(
            &Vector::from_stored(get_text(other), environment)?,
            environment,
        ),
        ("strip", []) => vector.convert_entries(environment, |_| Some(Vec::new())),
        ("setweight", [weight, lexemes @ ..]) => {
            let (weight, lexemes) = (
                parse_weight(weight)?,
                lexemes.first().map(list_texts).transpose()?,
            );
            vector.convert_entries(environment, |entry| {
                let is_changed = lexemes
                    .as_ref()
                    .is_none_or(|it| it.contains(&*entry.lexeme));
                Some(
                    entry
                        .iter_positions()
                        .map(|it| {
                            if is_changed {
                                Position { weight, ..it }
                            } else {
                                it
                            }
                        })
                        .collect(),
                )
            })
        }
        ("ts_delete", [lexemes]) => {
            let lexemes = list_texts(lexemes)?;
            vector.convert_entries(environment, |it| {
                (!lexemes.contains(&*it.lexeme)).then(|| it.iter_positions().collect())
            })
        }
        ("ts_filter", [weights]) => {
            let mut is_kept = [false; 4];
            for element in list_elements(weights, Type::Text, environment)? {
                is_kept[usize::from(parse_weight(&element)?.0)] = true;
            }
            vector.convert_entries(environment, |entry| {
                let positions = entry
                    .iter_positions()
                    .filter(|it| is_kept[usize::from(it.weight.0)]);
                Some(Vec::from_iter(positions)).filter(|it| !it.is_empty())
            })
        }
        _ => Err(create_unknown_error(name)),
    };
    builder?.finish(environment).map(Value::from)
}

fn call_query_function(
    name: &str,
    stored: &str,
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let parse = |text| build_query(text, Syntax::Operators, None, environment);
    let list_lexemes = |node: Option<Node>| -> HashSet<String> {
        node.iter()
            .flat_map(Node::list_operands)
            .map(|it| it.lexeme.clone())
            .collect()
    };
    let query = parse(stored)?;
    let result = match (name, arguments) {
        ("numnode", []) => return Ok(query.node.map_or(0, |it| it.list_items().len()).into()),
        ("querytree", []) => {
            return match query
                .node
                .map(Node::remove_negations)
                .transpose()?
                .map(|it| it.node)
            {
                Some(None) => Ok("T".into()),
                node => format_query(&format_stored(node.flatten().as_ref()), environment)
                    .map(Value::from),
            };
        }
        ("contains", [other]) => {
            return Ok(list_lexemes(query.node)
                .is_superset(&list_lexemes(parse(get_text(other))?.node))
                .into());
        }
        ("not", []) => query.negate(),
        ("and", [other]) => query.join(Operator::And, parse(get_text(other))?),
        ("or", [other]) => query.join(Operator::Or, parse(get_text(other))?),
        ("phrase", [other, distance]) => query.join(
            create_phrase_operator(distance.get_integer()?)?,
            parse(get_text(other))?,
        ),
        _ => Err(create_unknown_error(name)),
    };
    // Parsing checks the size.
    let stored = format_stored(result?.node.as_ref());
    parse_query(&stored, environment).map(|_| stored.into())
}

/// `unnest(tsvector)`.
pub(crate) fn list_vector_rows(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> Result<Rows, SqlError> {
    let mut rows = Vec::new();
    for entry in Vector::from_stored(get_text(&arguments[0]), environment)?.entries {
        let mut row: Row = vec![entry.lexeme.to_string().into()];
        if entry.has_positions() {
            row.push(build_array(
                1,
                entry.iter_positions().map(|it| i64::from(it.number)),
                environment,
            )?);
            row.push(build_array(
                1,
                entry
                    .iter_positions()
                    .map(|it| it.weight.to_letter().to_string()),
                environment,
            )?);
        }
        rows.push(row);
    }
    Ok(Box::new(rows.into_iter()))
}

/// `ts_parse(parser, text)`.
pub(crate) fn list_tokens(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> Result<Rows, SqlError> {
    if !matches!(get_text(&arguments[0]), "default" | "pg_catalog.default") {
        return Err(create_unsupported_error(
            "this text search parser",
            "Use default.",
        ));
    }
    let mut rows = Vec::<Row>::new();
    visit_tokens(get_text(&arguments[1]), environment, |token| {
        rows.push(vec![
            Value::Integer(token.kind as i64),
            token.text.to_owned().into(),
        ]);
        environment.check_value_size(rows.len() * size_of::<[Value<'_>; 3]>())
    })?;
    Ok(Box::new(rows.into_iter()))
}
