//! Whether a document satisfies a query, and where.

use tenure_protocol::SqlError;

use super::ITEM_COST;
use super::query::{Node, Operand, Operator};
use super::vector::Vector;
use crate::environment::Environment;

/// The cost of one position, in the units of [`Environment::record_work`].
const POSITION_COST: usize = 16;

pub(super) trait Document {
    /// Returns the distinct positions of `operand` in ascending order, or `None` if it occurs at unknown ones.
    fn find_positions(&self, operand: &Operand) -> Option<Vec<u32>>;

    fn has_operand(&self, operand: &Operand) -> bool {
        self.find_positions(operand).is_none_or(|it| !it.is_empty())
    }

    /// Returns how many entries [`Self::find_positions`] may read.
    fn count_candidates(&self, _operand: &Operand) -> usize {
        1
    }
}

impl Document for Vector<'_> {
    fn find_positions(&self, operand: &Operand) -> Option<Vec<u32>> {
        let mut numbers = Vec::new();
        for entry in self.find_entries(&operand.lexeme, operand.is_prefix).1 {
            let positions = entry.has_positions().then(|| entry.iter_positions())?;
            numbers.extend(
                positions
                    .filter(|it| operand.accepts_weight(it.weight))
                    .map(|it| u32::from(it.number)),
            );
        }
        numbers.sort_unstable();
        numbers.dedup();
        Some(numbers)
    }

    fn has_operand(&self, operand: &Operand) -> bool {
        let mut entries = self
            .find_entries(&operand.lexeme, operand.is_prefix)
            .1
            .iter();
        entries.any(|entry| {
            !entry.has_positions()
                || entry
                    .iter_positions()
                    .any(|it| operand.accepts_weight(it.weight))
        })
    }

    fn count_candidates(&self, operand: &Operand) -> usize {
        if operand.is_prefix {
            self.find_entries(&operand.lexeme, true).1.len()
        } else {
            1
        }
    }
}

/// The matches of a part of a phrase.
#[derive(Clone, Default)]
pub(super) struct Matches {
    /// The positions of their last lexemes, in ascending order.
    pub ends: Vec<u32>,
    /// The part matches everywhere else instead.
    pub is_negated: bool,
    /// The distance from a match's first lexeme to its last.
    pub width: u32,
}

impl Matches {
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty() && !self.is_negated
    }

    /// Adds `shifts` to the ends of both, and keeps the positions at which `combine` accepts whether each matches.
    pub fn merge(operands: [&Self; 2], shifts: [u32; 2], combine: fn(bool, bool) -> bool) -> Self {
        let [left, right] = [0, 1].map(|index| {
            move |end: u32| {
                let Self {
                    ends, is_negated, ..
                } = operands[index];
                end.checked_sub(shifts[index])
                    .is_some_and(|it| ends.binary_search(&it).is_ok())
                    != *is_negated
            }
        });
        let is_negated = combine(operands[0].is_negated, operands[1].is_negated);
        let shifted = (0..2).flat_map(|index| {
            operands[index]
                .ends
                .iter()
                .map(move |it| it.saturating_add(shifts[index]))
        });
        let mut ends =
            Vec::from_iter(shifted.filter(|it| combine(left(*it), right(*it)) != is_negated));
        ends.sort();
        ends.dedup();
        Self {
            ends,
            is_negated,
            width: operands[0].width.max(operands[1].width),
        }
    }
}

pub(super) struct Matcher<'a> {
    pub document: &'a dyn Document,
    pub environment: &'a dyn Environment,
}

impl Matcher<'_> {
    pub fn is_match(&self, node: &Node) -> Result<bool, SqlError> {
        match node {
            Node::Operand(operand) => {
                self.environment
                    .record_work(ITEM_COST * (1 + self.document.count_candidates(operand)))?;
                Ok(self.document.has_operand(operand))
            }
            Node::Not(operand) => self.is_match(operand).map(|it| !it),
            Node::Chain(_, rest) if matches!(rest[0].0, Operator::Phrase(_)) => {
                Ok(self.find_matches(node)?.is_some_and(|it| !it.is_empty()))
            }
            Node::Chain(first, rest) => {
                let decisive_result = rest[0].0 == Operator::Or;
                for operand in [&**first].into_iter().chain(rest.iter().map(|it| &it.1)) {
                    if self.is_match(operand)? == decisive_result {
                        return Ok(decisive_result);
                    }
                }
                Ok(!decisive_result)
            }
        }
    }

    /// Returns `None` if the result depends on unknown positions.
    pub fn find_matches(&self, node: &Node) -> Result<Option<Matches>, SqlError> {
        let (first, rest) = match node {
            Node::Operand(operand) => {
                let ends = self.document.find_positions(operand);
                let count = self.document.count_candidates(operand);
                (self.environment).record_work(
                    ITEM_COST * count + POSITION_COST * ends.as_ref().map_or(0, Vec::len),
                )?;
                return Ok(ends.map(|ends| Matches {
                    ends,
                    ..Matches::default()
                }));
            }
            Node::Not(operand) => {
                return Ok(self.find_matches(operand)?.map(|it| Matches {
                    is_negated: !it.is_negated,
                    ..it
                }));
            }
            Node::Chain(first, rest) => (first, rest),
        };
        let mut left = self.find_matches(first)?;
        for (operator, operand) in rest {
            left = match (operator, left.as_ref().is_some_and(Matches::is_empty)) {
                (Operator::And | Operator::Phrase(_), true) => return Ok(Some(Matches::default())),
                _ => self.join_matches(left, *operator, self.find_matches(operand)?)?,
            };
        }
        Ok(left)
    }

    /// `AND` and `OR` align the starts of their operands.
    fn join_matches(
        &self,
        left: Option<Matches>,
        operator: Operator,
        right: Option<Matches>,
    ) -> Result<Option<Matches>, SqlError> {
        if operator != Operator::Or && right.as_ref().is_some_and(Matches::is_empty) {
            return Ok(Some(Matches::default()));
        }
        let (Some(left), Some(right)) = (left, right) else {
            return Ok(None);
        };
        self.environment
            .record_work(4 * POSITION_COST * (left.ends.len() + right.ends.len()))?;
        let [left, right] = [left, right].map(|it| {
            if it.is_empty() {
                Matches::default()
            } else {
                it
            }
        });
        let shifts = [&left, &right].map(|it| left.width.max(right.width) - it.width);
        Ok(Some(match operator {
            Operator::Or => Matches::merge([&left, &right], shifts, |left, right| left || right),
            Operator::And => Matches::merge([&left, &right], shifts, |left, right| left && right),
            Operator::Phrase(distance) => {
                let shift = right.width.saturating_add(distance.into());
                Matches {
                    width: left.width.saturating_add(shift),
                    ..Matches::merge([&left, &right], [shift, 0], |left, right| left && right)
                }
            }
        }))
    }
}

/// The occurrences of a query's operands in a sequence of words, of which only a range counts.
pub(super) struct Extent<'a> {
    /// For each operand, the index and the position of each word that it matches, in ascending order.
    pub occurrences: &'a std::collections::HashMap<&'a Operand, Vec<(usize, u32)>>,
    pub indexes: std::ops::RangeInclusive<usize>,
}

impl Extent<'_> {
    fn find_occurrences(&self, operand: &Operand) -> &[(usize, u32)] {
        let all = self.occurrences.get(operand).map_or(&[][..], Vec::as_slice);
        let end = all.partition_point(|it| it.0 <= *self.indexes.end());
        &all[all[..end].partition_point(|it| it.0 < *self.indexes.start())..end]
    }
}

impl Document for Extent<'_> {
    fn find_positions(&self, operand: &Operand) -> Option<Vec<u32>> {
        let mut positions = Vec::from_iter(self.find_occurrences(operand).iter().map(|it| it.1));
        positions.dedup();
        Some(positions)
    }

    fn has_operand(&self, operand: &Operand) -> bool {
        !self.find_occurrences(operand).is_empty()
    }
}
