//! The run-time functions of inverted indexes, text search and `pg_trgm`, which cluster version 7 has added.

use super::settings::get_current_setting;
use super::{Function, FunctionResult, Implementation, define_deterministic};
use crate::codec::array::build_array;
use crate::environment::Environment;
use crate::inverted::{TERMS_FUNCTION, list_row_terms};
use crate::lexer::Lexer;
use crate::text_search::{call_function, match_query};
use crate::trigrams::{format_trigrams, measure_similarity, measure_word_similarity};
use crate::value::{Value, get_text};

const TYPE_NAMES: [&str; 3] = ["tsvector", "tsquery", "regconfig"];

#[rustfmt::skip]
pub(super) static SEARCH_FUNCTIONS: &[Function] = &[
    define_deterministic(TERMS_FUNCTION, -1, list_row_terms),
    define_deterministic("pg_text_search", -1, strict!(call_function)),
    define_deterministic("pg_text_match", 2, strict!(match_query)),
    // No statement can change it, so SQLite may compute it once. The resolver keeps it out of indexes.
    define_deterministic("pg_search_setting", 1, get_search_setting),
    define_deterministic("pg_list_trigrams", 1, strict!(|arguments, environment| build_array(1, format_trigrams(get_text(&arguments[0]), environment)?, environment))),
    define_deterministic("pg_similarity", 2, strict!(compute_similarity)),
    define_deterministic("pg_word_similarity", 3, strict!(compute_word_similarity)),
    define_deterministic("pg_is_similar", 3, strict!(|arguments, environment| test_threshold(compute_similarity, arguments, environment))),
    define_deterministic("pg_has_similar_word", 4, strict!(|arguments, environment| test_threshold(compute_word_similarity, arguments, environment))),
];

/// Returns whether a definition, as a client writes it or as it is stored, may need one of these functions or types.
pub fn may_use_search(definition: &str) -> bool {
    let is_listed = |word: &str| {
        let word = word.trim_matches(['"', '_']);
        (TYPE_NAMES
            .into_iter()
            .chain(SEARCH_FUNCTIONS.iter().map(|it| it.name)))
        .any(|it| it.eq_ignore_ascii_case(word))
    };
    Lexer::new(definition).any(|it| it.is_name() && is_listed(it.text))
        || definition.contains("tsvector_update_trigger")
        || TYPE_NAMES
            .iter()
            .any(|it| definition.contains(&format!("\"{it}")))
}

/// A threshold is a real.
fn get_search_setting(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let value = get_current_setting(&[arguments[0].as_borrowed(), false.into()], environment)?;
    Ok(get_text(&value).parse().map_or(value, Value::Real))
}

fn compute_similarity(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let ratio = measure_similarity(
        get_text(&arguments[0]),
        get_text(&arguments[1]),
        environment,
    )?;
    Ok(Value::Real(ratio.into()))
}

/// The last argument tells whether an extent has only whole words.
fn compute_word_similarity(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let is_strict = arguments.last() == Some(&Value::Integer(1));
    let ratio = measure_word_similarity(
        get_text(&arguments[0]),
        get_text(&arguments[1]),
        is_strict,
        environment,
    )?;
    Ok(Value::Real(ratio.into()))
}

/// The third argument is the threshold.
fn test_threshold(
    measure: Implementation,
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    Ok((measure(arguments, environment)?.get_real()? >= arguments[2].get_real()?).into())
}
