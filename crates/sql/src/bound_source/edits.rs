//! The changes to a source that spell out what its names denote.

use std::ops::Range;

use tenure_sql_core::lexer::{Lexer, Token};
use tenure_sql_core::quoting::{decode_string, format_name, quote_string};
use tenure_sql_core::types::Type;

use crate::resolve::{ColumnUse, NameUse};
use crate::schema::definition::join_items;

/// Outside parentheses, each of these ends a select list or a `FROM` clause.
#[rustfmt::skip]
const CLAUSE_KEYWORDS: [&str; 14] = [
    "FROM", "WHERE", "GROUP", "HAVING", "WINDOW", "ORDER", "LIMIT", "OFFSET", "FETCH", "FOR", "UNION", "INTERSECT", "EXCEPT",
    "RETURNING",
];
#[rustfmt::skip]
const JOIN_KEYWORDS: [&str; 9] = ["JOIN", "NATURAL", "LEFT", "RIGHT", "FULL", "INNER", "CROSS", "ON", "USING"];

/// Replacements that apply together.
#[derive(Clone, PartialEq)]
pub(crate) struct Edit(pub Vec<(Range<usize>, String)>);

impl Edit {
    pub fn replace_range(range: Range<usize>, text: String) -> Self {
        Self(vec![(range, text)])
    }

    pub fn insert_text(offset: usize, text: String) -> Self {
        Self::replace_range(offset..offset, text)
    }
}

/// Of two replacements of the same text, the first one applies.
pub(crate) fn apply_edits(source: &str, edits: &[Edit]) -> String {
    let mut replacements = Vec::from_iter(edits.iter().flat_map(|it| &it.0));
    replacements.sort_by_key(|(range, _)| (range.start, range.end));
    replacements.dedup();
    let (mut output, mut copied_end) = (String::new(), 0);
    for (range, text) in replacements {
        if range.start >= copied_end {
            output += &source[copied_end..range.start];
            // As in `SELECT*FROM`, the replaced token may have needed no space around it.
            let is_name_part = |it: char| it.is_alphanumeric() || "_\"$".contains(it);
            if output.ends_with(is_name_part) && text.starts_with(is_name_part) {
                output.push(' ');
            }
            output += text;
            copied_end = range.end;
            if !range.is_empty()
                && text.ends_with(is_name_part)
                && source[copied_end..].starts_with(is_name_part)
            {
                output.push(' ');
            }
        }
    }
    output + &source[copied_end..]
}

pub(super) fn format_column(column: &ColumnUse, name: &str) -> String {
    match &column.qualifier {
        Some(qualifier) => format!("{}.{}", format_name(qualifier), format_name(name)),
        None => format_name(name),
    }
}

pub(crate) struct SourceTokens<'a> {
    pub tokens: Vec<Token<'a>>,
}

impl<'a> SourceTokens<'a> {
    pub fn new(source: &'a str) -> Self {
        Self {
            tokens: Lexer::new(source).collect(),
        }
    }

    /// Returns the index of the first token at or after `offset`.
    pub fn find_index(&self, offset: usize) -> usize {
        self.tokens.partition_point(|it| it.start < offset)
    }

    pub fn is_at(&self, index: usize, texts: &[&str]) -> bool {
        self.tokens.get(index).is_some_and(|it| it.is_any(texts))
    }

    /// Returns the index of the token that ends the operand or item at `start`: a comma, a closing parenthesis, the
    /// start of a clause or one of `terminators`.
    pub fn find_end(&self, start: usize, terminators: &[&str]) -> usize {
        let mut depth = 0;
        for (index, token) in self.tokens.iter().enumerate().skip(start) {
            let is_keyword = index > start
                && !self.is_at(index - 1, &[".", "AS", "DISTINCT", "WITHIN"])
                && (token.is_any(&CLAUSE_KEYWORDS) || token.is_any(terminators));
            if token.is_any(&["(", "[", "ARRAY[", "CASE"]) {
                depth += 1;
            } else if depth == 0 && (is_keyword || token.is_any(&[",", ")", "]", ";", "END"])) {
                return index;
            } else if token.is_any(&[")", "]", "END"]) {
                depth -= 1;
            }
        }
        self.tokens.len()
    }

    /// Returns the offset after the token that precedes the one at `index`.
    pub fn get_offset_before(&self, index: usize) -> usize {
        self.tokens[index - 1].get_end_offset()
    }

    /// Gives the item at `index` of the select list after `select_offset` the alias `name`.
    pub fn add_alias(&self, select_offset: usize, index: usize, name: &str) -> Edit {
        let end = (0..=index).fold(self.find_index(select_offset), |end, _| {
            self.find_end(end + 1, &[])
        });
        let offset = self.get_offset_before(end.min(self.tokens.len()));
        Edit::insert_text(offset, format!(" AS {}", format_name(name)))
    }

    /// Replaces the `NATURAL` or the `USING` of the join whose right side has `right_offset` by `condition`.
    pub fn replace_join_condition(
        &self,
        right_offset: usize,
        is_natural: bool,
        condition: &str,
    ) -> Option<Edit> {
        let earlier = &self.tokens[..self.find_index(right_offset)];
        let join_index = earlier.iter().rposition(|it| it.matches_text("JOIN"))?;
        let end = self.find_end(join_index + 1, &JOIN_KEYWORDS);
        let (offset, text) = (self.get_offset_before(end), format!(" {condition}"));
        if !is_natural {
            let list_end = (end..self.tokens.len()).find(|it| self.is_at(*it, &[")"]))?;
            return Some(Edit::replace_range(
                offset..self.tokens[list_end].get_end_offset(),
                text,
            ));
        }
        let index = earlier.iter().rposition(|it| it.matches_text("NATURAL"))?;
        let keyword = earlier[index].start..earlier[index + 1].start;
        Some(Edit(vec![(keyword, String::new()), (offset..offset, text)]))
    }

    /// Casts each argument of the call whose name ends at `offset`.
    pub fn cast_arguments(&self, offset: usize, types: &[Type]) -> Vec<Edit> {
        let (mut start, mut edits) = (self.find_index(offset) + 1, Vec::new());
        for data_type in types {
            let end = self.find_end(start, &[]);
            start += match () {
                () if self.is_at(start + 1, &["=>"]) => 2,
                () => usize::from(self.is_at(start, &["VARIADIC"])),
            };
            if start < end {
                let (first, last) = (self.tokens[start].start, self.get_offset_before(end));
                let suffix = format!(")::{}", data_type.format_cast_target());
                edits.push(Edit(vec![
                    (first..first, "(".to_owned()),
                    (last..last, suffix),
                ]));
            }
            start = end + 1;
        }
        edits
    }

    /// Returns an edit for each string literal that has `text`.
    pub fn replace_literals(&self, text: &str, new_text: &str) -> Vec<Edit> {
        let literals = (self.tokens.iter()).filter(|it| {
            text != new_text && it.is_string() && decode_string(it).is_ok_and(|it| it == text)
        });
        Vec::from_iter(
            literals.map(|it| {
                Edit::replace_range(it.start..it.get_end_offset(), quote_string(new_text))
            }),
        )
    }

    /// Returns the edit after which no other column can change the meaning of `name_use`.
    pub fn expand_columns(&self, name_use: &NameUse) -> Option<Edit> {
        Some(match name_use {
            NameUse::Column {
                range,
                part_count: 1,
                column,
            } if column.qualifier.is_some() => {
                Edit::replace_range(range.clone(), format_column(column, &column.name))
            }
            NameUse::Star { range, columns, .. } => {
                let list = join_items(columns.iter().map(|it| format_column(it, &it.name)));
                if self.is_at(self.find_index(range.end) - 1, &["*"]) {
                    return Some(Edit::replace_range(range.clone(), list));
                }
                let earlier = &self.tokens[..self.find_index(range.start)];
                let keyword = earlier.last().filter(|it| it.matches_text("TABLE"))?;
                Edit::replace_range(
                    keyword.start..keyword.get_end_offset(),
                    format!("SELECT {list} FROM"),
                )
            }
            NameUse::Join {
                right_offset,
                is_natural: true,
                pairs,
                ..
            } => {
                let condition =
                    match join_items(pairs.iter().map(|[left, _]| format_name(&left.name))) {
                        names if names.is_empty() => "ON true".to_owned(),
                        names => format!("USING ({names})"),
                    };
                self.replace_join_condition(*right_offset, true, &condition)?
            }
            NameUse::AllFields {
                range,
                record,
                names,
            } => {
                let names = Vec::from_iter(names.iter().map(|it| format_name(it)));
                Edit::replace_range(range.clone(), names.join(&format!(", {record}.")))
            }
            NameUse::RowFields { range, names } => {
                let index = self.find_index(range.start);
                let (table, star) = (self.tokens[index].text, self.tokens.get(index + 2)?);
                let fields = join_items(
                    names
                        .iter()
                        .map(|it| format!("({table}).{}", format_name(it))),
                );
                Edit::replace_range(range.start..star.get_end_offset(), fields)
            }
            NameUse::GroupKey { range, index } => {
                Edit::replace_range(range.clone(), (index + 1).to_string())
            }
            _ => return None,
        })
    }

    /// Returns the edit that replaces a `NATURAL` or a `USING` by `ON`.
    pub fn expand_join(&self, name_use: &NameUse) -> Option<Edit> {
        let NameUse::Join {
            right_offset,
            is_natural,
            pairs,
            ..
        } = name_use
        else {
            return None;
        };
        let format_pair = |pair: &[ColumnUse; 2]| {
            pair.each_ref()
                .map(|it| format_column(it, &it.name))
                .join(" = ")
        };
        let condition = match Vec::from_iter(pairs.iter().map(format_pair)).join(" AND ") {
            terms if terms.is_empty() => "ON true".to_owned(),
            terms => format!("ON {terms}"),
        };
        self.replace_join_condition(*right_offset, *is_natural, &condition)
    }
}
