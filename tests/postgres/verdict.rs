//! Decides whether Tenure's outcome is one that the dialect's rules allow.

use crate::client::{Outcome, ServerError};
use crate::statement::{Expectation, Statement};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    SameAnswer,
    SameError,
    /// Both refused the data with different errors, or PostgreSQL failed on a constant for no row.
    OtherEvaluationOrder,
    /// Both found a type error with different SQLSTATEs, or only Tenure could infer a parameter's type.
    OtherTypeError,
    /// Only Tenure gave an error.
    Refusal,
    Mismatch,
}

pub fn judge_outcomes(statement: &Statement, expected: &Outcome, actual: &Outcome) -> Verdict {
    use Expectation::*;
    let is_unsupported = |error: &ServerError| error.sqlstate == "0A000" && !error.hint.is_empty();
    match (statement.expectation, expected, actual) {
        (Refused, Ok(_), Err(actual)) if is_unsupported(actual) => Verdict::Refusal,
        (Refused, ..) => Verdict::Mismatch,
        (_, Ok(expected), Ok(actual)) if expected == actual => Verdict::SameAnswer,
        (_, Err(expected), Err(actual)) if is_same_error(statement, expected, actual) => {
            Verdict::SameError
        }
        (SameOrRefused | AnyEvaluationOrder | AnyTypeError, _, Err(actual))
            if is_unsupported(actual) =>
        {
            Verdict::Refusal
        }
        (AnyEvaluationOrder, Ok(_), Err(actual)) if is_early_error(statement, actual) => {
            Verdict::Refusal
        }
        (AnyEvaluationOrder, Err(expected), Err(actual))
            if is_data_error(expected) && is_data_error(actual) =>
        {
            Verdict::OtherEvaluationOrder
        }
        (AnyEvaluationOrder, Err(expected), Ok(actual))
            if matches!(&expected.sqlstate[..2], "22" | "0A") && actual.tag.ends_with(" 0") =>
        {
            Verdict::OtherEvaluationOrder
        }
        (AnyTypeError, Ok(_), Err(actual)) if actual.sqlstate == "42883" => Verdict::Refusal,
        (AnyTypeError, Err(expected), Err(actual))
            if [expected, actual]
                .iter()
                .all(|error| error.sqlstate.starts_with("42")) =>
        {
            Verdict::OtherTypeError
        }
        (AnyTypeError, Err(expected), Ok(_))
            if is_ambiguity(expected) && !statement.parameters.is_empty() =>
        {
            Verdict::OtherTypeError
        }
        (AnyError, Ok(_), Err(actual)) if is_unsupported(actual) => Verdict::Refusal,
        (AnyError, Err(_), Err(actual)) if !actual.sqlstate.starts_with("XX") => Verdict::SameError,
        _ => Verdict::Mismatch,
    }
}

fn is_ambiguity(error: &ServerError) -> bool {
    error.sqlstate == "42725" || error.message.starts_with("could not determine")
}

fn is_data_error(error: &ServerError) -> bool {
    matches!(&error.sqlstate[..2], "21" | "22" | "23")
}

/// Returns whether `error` can come from a check that PostgreSQL skips. It does not evaluate the other
/// operands beside a constant NULL, and it allows a repeated key in an upsert that updates no row.
fn is_early_error(statement: &Statement, error: &ServerError) -> bool {
    let has_null = ["NULL", "->", "nullif", "CASE", "infinity"]
        .iter()
        .any(|source| statement.sql.contains(source))
        || statement
            .parameters
            .iter()
            .any(|parameter| parameter.text.is_none());
    let (_, conflict_action) = statement.sql.split_once("DO UPDATE").unwrap_or_default();
    error.sqlstate.starts_with("22") && has_null
        || error.sqlstate == "21000" && conflict_action.contains("WHERE")
}

/// An error in the data of `COPY` must also name the line and the column that PostgreSQL names.
fn is_same_error(statement: &Statement, expected: &ServerError, actual: &ServerError) -> bool {
    let location = expected.context.split(':').next().unwrap_or_default();
    let has_location = statement.expectation == Expectation::Same && location.contains(", column ");
    expected.sqlstate == actual.sqlstate && (!has_location || actual.context.starts_with(location))
}
