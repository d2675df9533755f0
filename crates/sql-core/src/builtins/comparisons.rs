//! Comparisons. They use SQLite's own operators, which its planner can answer from an index.

use tenure_protocol::SqlError;

use super::casts::{CastContext, find_cast, is_implicit_cast};
use super::refusals::create_operator_error;
use super::{Routine, expand_template};
use crate::errors::create_unsupported_error;
use crate::types::{RecordType, Type};

/// The longest operand that an [`IndexRange`] repeats.
const MAX_REPEATED_SIZE: usize = 200;

pub(super) fn find_sqlite_operator(symbol: &str) -> Option<&'static str> {
    match symbol {
        "IS DISTINCT FROM" => Some("IS NOT"),
        "IS NOT DISTINCT FROM" => Some("IS"),
        _ => ["=", "<>", "<", "<=", ">", ">="]
            .into_iter()
            .find(|operator| *operator == symbol),
    }
}

/// Returns the operand types of the operator that PostgreSQL chooses.
fn find_operand_types(left: Type, right: Type) -> Option<[Type; 2]> {
    use Type::*;
    let types = [left, right].map(|operand| operand.to_operand_type().without_modifier());
    let are_all = |is_match: fn(Type) -> bool| types.into_iter().all(is_match);
    Some(match types {
        _ if !are_all(Type::is_comparable) && !types.contains(&Any) => return None,
        [Any, _] | [_, Any] => [Any; 2],
        [Unknown | Varchar(_), Unknown | Varchar(_)] => [Text; 2],
        [Unknown, known] | [known, Unknown] if known.is_object_name() => [Oid; 2],
        [Unknown, known] | [known, Unknown] => [known; 2],
        [left, right] if left == right => types,
        [
            named @ Record(RecordType::Named(_)),
            Record(RecordType::Anonymous(_)),
        ]
        | [
            Record(RecordType::Anonymous(_)),
            named @ Record(RecordType::Named(_)),
        ] => [named; 2],
        [Record(_), Record(_)] => [Type::RECORD; 2],
        [Type::INET, Type::CIDR] | [Type::CIDR, Type::INET] => [Type::INET; 2],
        [Type::BIT, Type::VARBIT] | [Type::VARBIT, Type::BIT] => [Type::VARBIT; 2],
        [Char(_), Varchar(_)] | [Varchar(_), Char(_)] => [Char(None); 2],
        [Time(_), Interval] | [Interval, Time(_)] => [Interval; 2],
        _ if are_all(Type::is_string) => [Text; 2],
        _ if are_all(|operand| operand.is_integer() || operand.is_object_identifier()) => types,
        _ if are_all(|operand| operand.is_temporal() && operand != Type::TIME) => types,
        _ if !are_all(Type::is_number) => return None,
        _ if left.is_float() || right.is_float() => {
            types.map(|operand| if operand == Float4 { Float4 } else { Float8 })
        }
        [LegacyNumeric, _] | [_, LegacyNumeric] => [LegacyNumeric; 2],
        _ => [Type::NUMERIC; 2],
    })
}

pub(super) fn resolve_comparison(
    operator: &'static str,
    left: Type,
    right: Type,
) -> Option<Routine> {
    let types = find_operand_types(left, right)?;
    let template = format!("({{0!}} {operator} {{1!}})");
    let mut routine = Routine::new(types.to_vec(), Type::Bool, template);
    if types[0].is_temporal() && types[0] != types[1] {
        let index = usize::from(is_implicit_cast(types[1], types[0]));
        let cast = find_cast(types[index], types[1 - index], CastContext::Implicit)?;
        let placeholder = format!("{{{index}!}}");
        let operand = expand_template(&cast.template, |_| placeholder.clone());
        routine.template = routine.template.replace(&placeholder, &operand);
        routine.volatility = cast.volatility;
        routine.index_range = Some(IndexRange {
            operator,
            cast_index: index,
            uses_time_zone: cast.result_type == Type::TIMESTAMPTZ,
        });
    }
    Some(routine)
}

pub(super) fn resolve_nullif(left: Type, right: Type) -> Result<Option<Routine>, SqlError> {
    let types = find_operand_types(left, right);
    let types = types.ok_or_else(|| create_operator_error("=", &[left, right]))?;
    if types[0].is_temporal() && types[0] != types[1] {
        let feature = format!("NULLIF of {left} and {right}");
        return Err(create_unsupported_error(&feature, "Cast both to one type."));
    }
    let template = "nullif({0!}, {1!})".to_owned();
    let result_type = if left.without_modifier() == types[0] {
        left
    } else {
        types[0]
    };
    Ok(Some(Routine::new(types.to_vec(), result_type, template)))
}

/// A comparison of two kinds of date or timestamp casts one operand, which hides that column's
/// index. This adds a range on the bare column that the comparison implies. `repeated_operands.c` removes a range
/// with volatile bounds, also from stored text.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct IndexRange {
    operator: &'static str,
    pub cast_index: usize,
    uses_time_zone: bool,
}

impl IndexRange {
    pub fn add_to_comparison(&self, comparison: String, operands: &[impl AsRef<str>]) -> String {
        let column = operands[self.cast_index].as_ref();
        let other = operands[1 - self.cast_index].as_ref();
        let is_column = !column.contains(['(', '\'', '?', '$']);
        let is_repeatable = other.len() <= MAX_REPEATED_SIZE
            && !["random", "SELECT", "COLLATE"]
                .map(|word| other.contains(word))
                .contains(&true);
        if !is_column || !is_repeatable {
            return comparison;
        }
        let (lower, upper) = match self.uses_time_zone {
            true => (
                format!("pg_earliest_local({other})"),
                format!("pg_latest_local({other})"),
            ),
            false => (other.to_owned(), other.to_owned()),
        };
        // A date sorts before the timestamp of its own midnight.
        let lower = format!("replace({lower}, ' 00:00:00', '')");
        let range = match (self.operator, self.cast_index) {
            ("=", _) => format!("BETWEEN {lower} AND {upper}"),
            (">" | ">=", 0) | ("<" | "<=", 1) => format!(">= {lower}"),
            ("<" | "<=", 0) | (">" | ">=", 1) => format!("<= {upper}"),
            _ => return comparison,
        };
        format!("({column} {range} AND {comparison})")
    }
}
