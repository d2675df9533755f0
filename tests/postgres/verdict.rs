//! Decides whether Tenure's outcome is one that the dialect's rules allow.

use crate::client::{Answer, Outcome, ServerError};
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
        (AnyEvaluationOrder, Ok(expected), Err(actual))
            if is_early_error(statement, expected, actual) =>
        {
            Verdict::Refusal
        }
        (AnyEvaluationOrder, Err(expected), Err(actual))
            if may_fail_in_either_order(statement, expected, actual) =>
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

/// Returns whether `statement` has separate rows or calls from which the two errors can come. Within
/// a row, both servers compute the values and then check the constraints in the same order.
fn may_fail_in_either_order(
    statement: &Statement,
    expected: &ServerError,
    actual: &ServerError,
) -> bool {
    let facts = statement.facts;
    let is_possible = |error: &ServerError| match &error.sqlstate[..2] {
        "21" => facts.has_repeated_key,
        "22" => true,
        "23" => !statement.sql.starts_with("SELECT"),
        _ => false,
    };
    if !is_possible(expected) || !is_possible(actual) {
        return false;
    }
    let mut sqlstates = [expected, actual].map(|error| error.sqlstate.as_str());
    let are_value_errors = sqlstates.iter().all(|it| it.starts_with("22"));
    if !statement.copy_data.is_empty() {
        // PostgreSQL checks keys after it has read further lines, and foreign keys without a line.
        let expected_line = get_copy_line(expected).unwrap_or(usize::MAX);
        return get_copy_line(actual).is_some_and(|line| match sqlstates[1] {
            "23503" | "23505" => line <= expected_line,
            _ => line == expected_line && are_value_errors,
        });
    }
    sqlstates.sort();
    match sqlstates {
        _ if !facts.is_single_row => true,
        // The manual leaves this order open.
        ["23503", "23505"] => true,
        _ => !facts.is_single_call && are_value_errors,
    }
}

fn get_copy_line(error: &ServerError) -> Option<usize> {
    let (_, location) = error.context.split_once("COPY ")?;
    let (_, rest) = location.split_once(", line ")?;
    rest.split([',', ':']).next()?.parse().ok()
}

/// Returns whether `error` can come from a check that PostgreSQL skips. It does not evaluate the other
/// operands beside a constant NULL, which makes every result NULL, and it allows a repeated key in
/// an upsert that updates no row.
fn is_early_error(statement: &Statement, expected: &Answer, error: &ServerError) -> bool {
    let has_null = ["NULL", "->", "nullif", "CASE", "infinity"]
        .iter()
        .any(|source| statement.sql.contains(source))
        || statement
            .parameters
            .iter()
            .any(|parameter| parameter.text.is_none());
    let (_, conflict_action) = statement.sql.split_once("DO UPDATE").unwrap_or_default();
    let is_null_query =
        statement.sql.starts_with("SELECT") && expected.rows.iter().flatten().all(Option::is_none);
    error.sqlstate.starts_with("22") && has_null && is_null_query
        || error.sqlstate == "21000"
            && statement.facts.has_repeated_key
            && conflict_action.contains("WHERE")
}

/// An error in the data of `COPY` must also name the line and the column that PostgreSQL names.
fn is_same_error(statement: &Statement, expected: &ServerError, actual: &ServerError) -> bool {
    let location = expected.context.split(':').next().unwrap_or_default();
    let has_location = statement.expectation == Expectation::Same && location.contains(", column ");
    expected.sqlstate == actual.sqlstate && (!has_location || actual.context.starts_with(location))
}

#[test]
fn evaluation_order_explains_only_errors_with_separate_causes() {
    use crate::statement::Facts;

    // An outcome is a SQLSTATE with an optional line of a `COPY`, or else one value.
    let create_outcome = |text: &str| match text.split_at_checked(5) {
        Some((sqlstate, line)) => Err(ServerError {
            sqlstate: sqlstate.into(),
            context: format!("COPY t, line{line}"),
            ..ServerError::default()
        }),
        None => Ok(Answer {
            rows: vec![vec![(text != "NULL").then(|| text.to_owned().into())]],
            ..Answer::default()
        }),
    };
    let rows = Facts::default();
    let row = Facts {
        is_single_row: true,
        ..rows
    };
    let call = Facts {
        is_single_call: true,
        ..row
    };
    let repeated = Facts {
        has_repeated_key: true,
        ..rows
    };
    let upsert = "INSERT DO UPDATE WHERE";
    for (sql, facts, expected, actual, is_permitted) in [
        ("SELECT NULL", rows, "NULL", "22012", true),
        ("SELECT CASE", rows, "1", "22012", false),
        ("INSERT NULL", row, "NULL", "22003", false),
        (upsert, repeated, "1", "21000", true),
        (upsert, rows, "1", "21000", false),
        (upsert, rows, "23502", "21000", false),
        ("INSERT", rows, "23502", "23514", true),
        ("INSERT", row, "23502", "23514", false),
        ("INSERT", row, "22003", "23514", false),
        ("SELECT", row, "22003", "22012", true),
        ("SELECT", call, "22003", "22012", false),
        ("SELECT", rows, "22003", "23514", false),
        ("COPY", rows, "22003 2", "23505 1", true),
        ("COPY", rows, "22003 2", "23505 3", false),
        ("COPY", rows, "22003 2", "22P02 1", false),
    ] {
        let statement = Statement {
            expectation: Expectation::AnyEvaluationOrder,
            copy_data: Vec::from_iter((sql == "COPY").then_some(b'\n')),
            facts,
            ..Statement::new(sql)
        };
        let verdict = judge_outcomes(
            &statement,
            &create_outcome(expected),
            &create_outcome(actual),
        );
        assert_eq!(
            verdict != Verdict::Mismatch,
            is_permitted,
            "{sql} with {facts:?}: {expected} and {actual}"
        );
    }
}
