//! Chooses among overloads, by the steps in the chapter "Type Conversion" of PostgreSQL's manual.

use std::collections::HashMap;

use tenure_protocol::{SqlError, SqlState};

use super::Routine;
use super::casts::{get_category, is_implicit_cast, is_preferred};
use super::extension_functions::can_be_hidden;
use super::refusals::describe_call;
use super::signature::{Pattern, Signature};
use crate::types::{RecordType, Type};

pub(super) type OverloadTable = HashMap<&'static str, Vec<Signature>>;

pub(super) fn index_signatures(signatures: &[Signature]) -> OverloadTable {
    let mut table = OverloadTable::new();
    for signature in signatures {
        for name in signature.iter_names() {
            table.entry(name).or_default().push(*signature);
        }
    }
    table
}

/// Returns `None` if no overload of `name` in `table` accepts `arguments`.
pub(super) fn select_overload(
    name: &str,
    table: &OverloadTable,
    arguments: &[Type],
) -> Result<Option<Routine>, SqlError> {
    let operands = Vec::from_iter(arguments.iter().copied().map(Type::to_operand_type));
    let is_operator = !name.starts_with(|first: char| first.is_alphabetic() || first == '_');
    let is_candidate = |signature: &&Signature| {
        signature.accepts_count(arguments.len())
            && accepts_arguments(signature, &operands, is_operator)
    };
    let mut candidates = Vec::from_iter(table.get(name).into_iter().flatten().filter(is_candidate));
    if candidates.len() > 1 {
        narrow_candidates(&mut candidates, &operands, is_operator);
    }
    match candidates[..] {
        [] => Ok(None),
        [signature] => signature.create_routine(name, arguments).map(Some),
        _ => {
            let message = format!("{} is not unique", describe_call(name, arguments));
            Err(SqlError::new(SqlState::AMBIGUOUS_FUNCTION, message)
                .with_hint("Add explicit type casts."))
        }
    }
}

pub struct StoredOverload {
    /// One for each argument.
    pub types: Vec<Type>,
    /// Whether each of those is the base type of a domain.
    pub domain_flags: Vec<bool>,
    /// Its schema is searched before `pg_catalog`.
    pub precedes_catalog: bool,
}

enum Candidate<'a> {
    Stored(usize, &'a StoredOverload),
    Builtin(&'a Signature),
}

/// Returns the index of the best of `overloads`. With `has_builtin`, `None` selects the built-in function `name`.
pub fn choose_stored_overload(
    name: &str,
    overloads: &[StoredOverload],
    arguments: &[Type],
    has_builtin: bool,
) -> Result<Option<usize>, SqlError> {
    let operands = Vec::from_iter(arguments.iter().copied().map(Type::to_operand_type));
    let accepts = |(source, target): (&Type, &Type)| match (source, target) {
        (Type::Record(RecordType::Anonymous(_)), Type::Record(_))
        | (Type::Record(_), &Type::RECORD) => true,
        _ => is_implicit_cast(*source, *target),
    };
    let signatures = super::POSTGRES_TABLE.get(name).filter(|_| has_builtin);
    let mut candidates = Vec::from_iter(
        (signatures.into_iter().flatten())
            .filter(|it| {
                it.accepts_count(operands.len()) && accepts_arguments(it, &operands, false)
            })
            .map(Candidate::Builtin),
    );
    for (index, overload) in overloads.iter().enumerate() {
        // Of two functions with equal parameter types, only the one that is found first is visible.
        let is_equal_builtin = |candidate: &Candidate<'_>| {
            matches!(candidate, Candidate::Builtin(_))
                && !overload.domain_flags.contains(&true)
                && count_matches(candidate, &overload.types, is_exact_match) == operands.len()
        };
        if !operands.iter().zip(&overload.types).all(accepts) {
            continue;
        } else if overload.precedes_catalog || can_be_hidden(name) {
            candidates.retain(|it| !is_equal_builtin(it));
        }
        if !candidates.iter().any(is_equal_builtin) {
            candidates.push(Candidate::Stored(index, overload));
        }
    }
    let mut candidates = Vec::from_iter(&candidates);
    keep_best(&mut candidates, |it| {
        count_matches(it, &operands, is_exact_match) == operands.len()
    });
    if candidates.len() > 1 {
        narrow_candidates(&mut candidates, &operands, false);
    }
    let (state, problem) = match candidates[..] {
        [Candidate::Stored(index, _)] => return Ok(Some(*index)),
        _ if has_builtin
            && candidates
                .iter()
                .all(|it| matches!(it, Candidate::Builtin(_))) =>
        {
            return Ok(None);
        }
        [] => (SqlState::UNDEFINED_FUNCTION, "does not exist"),
        _ => (SqlState::AMBIGUOUS_FUNCTION, "is not unique"),
    };
    Err(SqlError::new(
        state,
        format!("{} {problem}", describe_call(name, arguments)),
    )
    .with_hint("Add explicit type casts.")
    .with_origin(super::refusals::get_missing_function_origin(name)))
}

trait Overload {
    fn get_parameter(&self, index: usize) -> Pattern;

    /// A domain is neither a preferred type nor an exact match for its base type.
    fn is_domain(&self, _index: usize) -> bool {
        false
    }
}

impl Overload for Signature {
    fn get_parameter(&self, index: usize) -> Pattern {
        Signature::get_parameter(self, index)
    }
}

impl Overload for Candidate<'_> {
    fn get_parameter(&self, index: usize) -> Pattern {
        match self {
            Self::Stored(_, overload) => Pattern::Exact(overload.types[index]),
            Self::Builtin(signature) => signature.get_parameter(index),
        }
    }

    fn is_domain(&self, index: usize) -> bool {
        matches!(self, Self::Stored(_, overload) if overload.domain_flags[index])
    }
}

fn count_matches(
    signature: &impl Overload,
    arguments: &[Type],
    is_match: impl Fn(Pattern, Type) -> bool,
) -> usize {
    (0..arguments.len())
        .filter(|index| {
            !signature.is_domain(*index)
                && is_match(signature.get_parameter(*index), arguments[*index])
        })
        .count()
}

fn accepts_arguments(signature: &Signature, arguments: &[Type], is_operator: bool) -> bool {
    let count = |is_match: fn(Pattern, Type) -> bool| count_matches(signature, arguments, is_match);
    let mismatch_count = count(|pattern, argument| match pattern {
        Pattern::Exact(parameter) => !is_implicit_cast(argument, parameter),
        // SQLite would compute with the first number of the text.
        Pattern::Dynamic => argument == Type::Interval,
        Pattern::CommonArray => argument != Type::Unknown && !is_array_match(pattern, argument),
        Pattern::NameOrNumber => ![Type::Text, Type::Oid]
            .into_iter()
            .any(|it| is_implicit_cast(argument, it)),
        Pattern::CastToText => matches!(argument, Type::Array(_)),
        Pattern::CommonEnum => !matches!(argument, Type::Enum(_) | Type::Unknown),
        _ => false,
    });
    // An argument must give the array's type, and an operator must not take a string for an array.
    let has_array_type = count(is_array_match) > 0
        || !is_operator
            && count(|pattern, argument| pattern == Pattern::Common && argument != Type::Unknown)
                > 0;
    let has_nested_array =
        count(|pattern, argument| pattern == Pattern::Common && matches!(argument, Type::Array(_)))
            > 0;
    mismatch_count == 0
        && (count(|pattern, _| pattern == Pattern::CommonEnum) == 0
            || count(|_, argument| matches!(argument, Type::Enum(_))) > 0)
        && (count(|pattern, _| pattern == Pattern::CommonArray) == 0
            || has_array_type && !has_nested_array)
        && (count(|pattern, _| pattern == Pattern::Dynamic) == 0 || count(is_dynamic_match) > 0)
}

fn is_array_match(pattern: Pattern, argument: Type) -> bool {
    pattern == Pattern::CommonArray && argument.get_element_type().is_some()
}

fn is_dynamic_match(pattern: Pattern, argument: Type) -> bool {
    pattern == Pattern::Dynamic && argument == Type::Any
}

fn is_exact_match(pattern: Pattern, argument: Type) -> bool {
    match argument {
        Type::LegacyNumeric => matches!(pattern, Pattern::Exact(Type::NUMERIC)),
        _ => pattern == Pattern::Exact(argument.without_modifier()),
    }
}

fn keep_best<T, Score: Ord>(candidates: &mut Vec<&T>, score: impl Fn(&T) -> Score) {
    let best_score = candidates.iter().map(|signature| score(signature)).max();
    candidates.retain(|signature| Some(score(signature)) == best_score);
}

fn narrow_candidates(candidates: &mut Vec<&impl Overload>, arguments: &[Type], is_operator: bool) {
    let mut keep_most = |types: &[Type], is_match: fn(Pattern, Type) -> bool| {
        keep_best(candidates, |signature| {
            count_matches(signature, types, is_match)
        });
    };
    keep_most(arguments, |pattern, argument| {
        is_dynamic_match(pattern, argument)
            || argument == Type::LegacyNumeric && pattern == Pattern::Exact(argument)
    });
    keep_most(arguments, |pattern, _| pattern == Pattern::CommonArray);
    if let (true, &[Type::Unknown, known] | &[known, Type::Unknown]) = (is_operator, arguments) {
        keep_best(candidates, |signature| {
            count_matches(signature, &[known, known], is_exact_match) == 2
        });
    }
    keep_best(candidates, |signature| {
        let is_preferred_match = |pattern, argument| {
            is_exact_match(pattern, argument)
                || matches!(pattern, Pattern::Exact(parameter)
                    if is_preferred(parameter) && get_category(parameter) == get_category(argument))
        };
        (
            count_matches(signature, arguments, is_exact_match),
            count_matches(signature, arguments, is_preferred_match),
        )
    });
    let has_time = arguments.iter().any(|it| matches!(it, Type::Time(_)));
    for (index, argument) in arguments.iter().enumerate() {
        if matches!(argument, Type::Unknown | Type::Any)
            && !narrow_by_category(candidates, index, has_time)
        {
            return;
        }
    }
}

/// An argument without a type takes a string type if some overload offers one, or else the one
/// category that all offer. Within the category it takes the preferred type. `interval` is the first
/// choice beside a `time`, and otherwise the last. Returns false if the category is ambiguous.
fn narrow_by_category<T: Overload>(candidates: &mut Vec<&T>, index: usize, has_time: bool) -> bool {
    let get_type = |signature: &T| match signature.get_parameter(index) {
        Pattern::Exact(parameter) => parameter,
        _ => Type::Any,
    };
    keep_best(candidates, |signature| get_type(signature).is_string());
    keep_best(candidates, |signature| {
        (get_type(signature) == Type::Interval) == has_time
    });
    let category = get_category(get_type(candidates[0]));
    let is_unique = (candidates.iter()).all(|it| get_category(get_type(it)) == category);
    if is_unique {
        keep_best(candidates, |signature| {
            !signature.is_domain(index) && is_preferred(get_type(signature))
        });
    }
    is_unique
}
