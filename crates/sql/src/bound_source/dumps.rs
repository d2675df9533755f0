//! The edits that only a dump needs, and that change the translation of a text but not its results.
//!
//! Under an empty `search_path`, PostgreSQL silently replaces the operators and functions of `citext` by those of `text`.
//! And a dump creates its views before the primary keys on which their `GROUP BY` can rely.

use std::ops::Range;

use super::edits::{Edit, SourceTokens, apply_edits, format_column};
use crate::resolve::{EqualitySyntax, NameUse, OperandStart};

#[rustfmt::skip]
const OPERAND_TERMINATORS: [&str; 24] = [
    "AND", "OR", "IS", "ISNULL", "NOTNULL", "AS", "WHEN", "THEN", "ELSE", "ESCAPE", "ASC", "DESC", "NULLS", "JOIN", "NATURAL",
    "LEFT", "RIGHT", "FULL", "INNER", "CROSS", "ON", "=", "<>", "!=",
];
#[rustfmt::skip]
const OPERATORS: [&str; 17] = [
    "=", "<>", "!=", "<", "<=", ">", ">=", "~", "!~", "~~", "!~~", "~*", "!~*", "LIKE", "IN", "BETWEEN", "SIMILAR",
];

/// Returns `None` if an operator has no such spelling. `uses` are those of `source`.
pub(super) fn adapt_for_dump(source: &str, uses: &[NameUse]) -> Option<String> {
    let (tokens, mut edits) = (SourceTokens::new(source), Vec::new());
    for name_use in uses {
        match name_use {
            NameUse::CaselessCall { offset } => {
                edits.push(Edit::insert_text(*offset, "public.".to_owned()))
            }
            NameUse::CaselessOperator { right_offset } => {
                let edit = qualify_operator(&tokens, *right_offset)?;
                edits.extend((!edits.contains(&edit)).then_some(edit));
            }
            _ if is_caseless_join(name_use) => return None,
            NameUse::DeterminedColumn { key_offset, column } => {
                let earlier = &tokens.tokens[..tokens.find_index(*key_offset)];
                let offset = earlier
                    .iter()
                    .rfind(|it| it.matches_text("BY"))?
                    .get_end_offset();
                let edit =
                    Edit::insert_text(offset, format!(" {},", format_column(column, &column.name)));
                edits.extend((!edits.contains(&edit)).then_some(edit));
            }
            _ => {}
        }
    }
    Some(apply_edits(source, &edits))
}

/// Returns whether a comparison of `citext` may have operands that the text does not list.
pub(super) fn has_implicit_caseless_columns(uses: &[NameUse]) -> bool {
    uses.iter().any(is_caseless_join)
        || uses
            .iter()
            .any(|it| matches!(it, NameUse::RowFields { .. }))
            && uses
                .iter()
                .any(|it| matches!(it, NameUse::CaselessOperator { .. }))
}

/// Returns whether `name_use` is a `NATURAL` join, or one with `USING`, that compares `citext`.
fn is_caseless_join(name_use: &NameUse) -> bool {
    matches!(
        name_use,
        NameUse::Join {
            is_caseless: true,
            ..
        }
    )
}

/// Returns the edits for the innermost of the [`NameUse::CaselessEquality`] in `uses`, or `None` if one has no edit.
pub(super) fn list_equality_edits(source: &str, uses: &[NameUse]) -> Option<Vec<Edit>> {
    let (tokens, mut edits) = (SourceTokens::new(source), Vec::new());
    let mut edited_ranges = Vec::<Range<usize>>::new();
    for name_use in uses {
        let edit = match name_use {
            NameUse::CaselessEquality { syntax, operands } => {
                wrap_operands(&tokens, *syntax, operands)?
            }
            NameUse::MixedList { subject } => {
                expand_list(&tokens, &source[subject.clone()], subject.clone())
            }
            _ => continue,
        };
        let offsets = edit.0.iter().map(|it| it.0.start);
        let range = offsets.clone().min()?..offsets.max()?;
        if (edited_ranges.iter()).all(|it| it.end < range.start || range.end < it.start) {
            edited_ranges.push(range);
            edits.push(edit);
        }
    }
    Some(edits)
}

/// Replaces the `IN` list after `subject`, which is at `range`, by one comparison for each candidate.
fn expand_list(source: &SourceTokens<'_>, subject: &str, range: Range<usize>) -> Edit {
    let index = source.find_index(range.end);
    let (mut end, operator, connector) = match source.is_at(index, &["NOT"]) {
        true => (index + 2, "<>", "AND"),
        false => (index + 1, "=", "OR"),
    };
    let start = range.start..source.get_offset_before(end + 1);
    let mut replacements = vec![(start, format!("({subject} {operator} ("))];
    while source.is_at(end, &["(", ","]) {
        end = source.find_end(end + 1, &[]);
        let text = match source.is_at(end, &[","]) {
            true => format!(") {connector} {subject} {operator} ("),
            false => "))".to_owned(),
        };
        replacements.extend(
            source
                .tokens
                .get(end)
                .map(|it| (it.start..it.get_end_offset(), text)),
        );
    }
    Edit(replacements)
}

/// Returns whether a query is all that the parenthesis at `index` has, in any further parentheses.
fn is_query_at(source: &SourceTokens<'_>, index: usize) -> bool {
    let count = (index..).take_while(|it| source.is_at(*it, &["("])).count();
    let mut depth = 0;
    let mut depths = source.tokens[index..].iter().map(|token| {
        depth =
            (depth + usize::from(token.text == "(")).saturating_sub(usize::from(token.text == ")"));
        depth
    });
    let is_ended = |depth: &usize| *depth < count;
    source.is_at(index + count, &["SELECT", "WITH", "VALUES", "TABLE"])
        && depths.nth(count).is_some()
        && (depths.skip_while(|it| !is_ended(it)).take(count)).eq((0..count).rev())
}

/// The equality of arrays and records uses that of their elements' type under any `search_path`. Unlike `=`, it takes
/// two NULL elements as equal.
fn wrap_operands(
    source: &SourceTokens<'_>,
    syntax: EqualitySyntax,
    operands: &[OperandStart],
) -> Option<Edit> {
    let (mut insertions, mut indexes) = (Vec::new(), Vec::new());
    for operand in operands {
        let start = (source.find_index(operand.offset)).checked_sub(operand.prefix_token_count)?;
        indexes.push(start..find_operand_end(source, start));
    }
    let mut wrap_tokens = |indexes: Range<usize>, prefix: &str, suffix: &str| {
        let first = source.tokens.get(indexes.start)?.start;
        let last = source
            .tokens
            .get(indexes.end.checked_sub(1)?)?
            .get_end_offset();
        insertions.extend([
            (first..first, prefix.to_owned()),
            (last..last, suffix.to_owned()),
        ]);
        Some(())
    };
    for (position, range) in indexes.iter().cloned().enumerate() {
        match (syntax, position) {
            (EqualitySyntax::DistinctRows, _) => wrap_tokens(range, "ROW(", ")"),
            (EqualitySyntax::Case, 0) | (EqualitySyntax::RowComparison, _) => {
                wrap_tokens(range, "nullif(ARRAY[", "]::public.citext[], '{NULL}')")
            }
            _ => wrap_tokens(range, "ARRAY[", "]::public.citext[]"),
        }?;
    }
    if syntax == EqualitySyntax::Nullif {
        let call = indexes.first()?.start.checked_sub(2)?..indexes.last()?.end + 1;
        wrap_tokens(call, "(", ")[1]")?;
    }
    Some(Edit(insertions))
}

/// Returns the index after the string or row operand at `start`, and before any alias without `AS`.
pub(crate) fn find_operand_end(source: &SourceTokens<'_>, start: usize) -> usize {
    let end = source.find_end(start, &OPERAND_TERMINATORS);
    let has_alias = matches!(source.tokens.get(start..end), Some([.., previous, last])
        if last.is_name()
            && !last.text.starts_with('[')
            && !last.is_any(&["END", "varying"])
            && !previous.matches_text("COLLATE")
            && (previous.is_name() || previous.is_string() || previous.is_any(&[")", "]"])));
    end - usize::from(has_alias)
}

fn qualify_operator(source: &SourceTokens<'_>, right_offset: usize) -> Option<Edit> {
    let earlier = &source.tokens[..source.find_index(right_offset)];
    let index = earlier.iter().rposition(|it| it.is_any(&OPERATORS))?;
    let token = earlier[index];
    if source.is_at(index.checked_sub(1)?, &[".", "("]) {
        return Some(Edit(Vec::new()));
    }
    let is_negated = token.is_name() && source.is_at(index - 1, &["NOT"]);
    let range = earlier[index - usize::from(is_negated)].start..token.get_end_offset();
    let format_operator = |symbol: &str| format!("OPERATOR(public.{symbol})");
    if token.matches_text("BETWEEN") {
        return None;
    } else if token.matches_text("SIMILAR") {
        let operator = format_operator(if is_negated { "!~" } else { "~" });
        let end = find_operand_end(source, index + 2);
        let (first, last) = (
            source.get_offset_before(index + 2),
            source.get_offset_before(end),
        );
        let edit = Edit(vec![
            (range.start..first, operator + " similar_to_escape("),
            (last..last, ")".to_owned()),
        ]);
        return (!source.is_at(end, &["ESCAPE"])).then_some(edit);
    } else if token.matches_text("IN") {
        let operator = match is_negated {
            true => format_operator("<>") + " ALL",
            false => format_operator("=") + " ANY",
        };
        let mut edit = Edit::replace_range(range, operator);
        if !is_query_at(source, index + 1) {
            let mut end = source.find_end(index + 2, &[]);
            while source.is_at(end, &[","]) {
                end = source.find_end(end + 1, &[]);
            }
            let (first, last) = (
                source.tokens[index + 2].start,
                source.get_offset_before(end),
            );
            (edit.0).extend([
                (first..first, "ARRAY[".to_owned()),
                (last..last, "]::public.citext[]".to_owned()),
            ]);
        }
        return Some(edit);
    }
    let symbol = match token.text {
        "!=" => "<>",
        _ if is_negated => "!~~",
        _ if token.is_name() => "~~",
        symbol => symbol,
    };
    let mut edit = Edit::replace_range(range, format_operator(symbol));
    // This form of an operator binds as tightly as `||`.
    let end = find_operand_end(source, index + 1);
    if source.is_at(end, &["ESCAPE"]) {
        return None;
    } else if !source.is_at(index + 1, &["ANY", "SOME", "ALL"])
        && (index + 1..end).any(|it| source.is_at(it, &["||", "->>", "#>>"]))
    {
        let (first, last) = (
            source.tokens[index + 1].start,
            source.get_offset_before(end),
        );
        (edit.0).extend([(first..first, "(".to_owned()), (last..last, ")".to_owned())]);
    }
    Some(edit)
}
