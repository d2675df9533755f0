//! Divides a match among the groups of a greedy pattern by PostgreSQL's rules, which differ from `regex_lite`'s.
//!
//! From left to right, each part takes the longest text that lets the rest match. Only the last iteration of a
//! quantified group captures.

use std::collections::BTreeSet;
use std::ops::Range;

use tenure_protocol::SqlError;

use crate::environment::Environment;

/// The cost of one node at one offset, in the units of [`Environment::record_work`].
const STEP_COST: usize = 64;

/// The range of the whole match, and then that of each group.
pub(super) type Match = Vec<Option<Range<usize>>>;
type Offsets = BTreeSet<usize>;

pub(super) enum Node {
    /// Inclusive ranges of code points.
    Set(Vec<[u32; 2]>),
    /// `^`, `$`, or the character after the backslash of a word boundary.
    Assertion(char),
    Sequence(Vec<Node>),
    Choice(Vec<Node>),
    Group(usize, Box<Node>),
    /// The operand, and its minimum and maximum count.
    Repetition(Box<Node>, usize, Option<usize>),
}

impl Node {
    /// `translation` is a result of [`super::regexp::translate_pattern`] that compiles, which limits its depth.
    pub fn parse_translation(mut translation: &str) -> Self {
        parse_choice(&mut translation, &mut 0)
    }

    fn has_group(&self) -> bool {
        match self {
            Self::Set(_) | Self::Assertion(_) => false,
            Self::Sequence(nodes) | Self::Choice(nodes) => nodes.iter().any(Self::has_group),
            Self::Group(..) => true,
            Self::Repetition(operand, ..) => operand.has_group(),
        }
    }
}

fn take_character(rest: &mut &str) -> Option<char> {
    let character = rest.chars().next()?;
    *rest = &rest[character.len_utf8()..];
    Some(character)
}

fn take_until<'a>(rest: &mut &'a str, delimiter: char) -> &'a str {
    let head;
    (head, *rest) = rest.split_once(delimiter).unwrap_or_default();
    head
}

/// Consumes `rest` through the next unmatched `)`.
fn parse_choice(rest: &mut &str, group_count: &mut usize) -> Node {
    let (mut branches, mut nodes) = (Vec::new(), Vec::new());
    while let Some(character) = take_character(rest).filter(|it| *it != ')') {
        let mut repeat_last = |min, max| {
            let operand = nodes.pop().unwrap_or(Node::Sequence(Vec::new()));
            Node::Repetition(operand.into(), min, max)
        };
        let node = match character {
            '|' => {
                branches.push(Node::Sequence(std::mem::take(&mut nodes)));
                continue;
            }
            '*' => repeat_last(0, None),
            '+' => repeat_last(1, None),
            '?' => repeat_last(0, Some(1)),
            '{' => {
                let bound = take_until(rest, '}');
                let (min, max) = bound.split_once(',').unwrap_or((bound, bound));
                repeat_last(min.parse().unwrap_or(0), max.parse().ok())
            }
            '(' if rest.starts_with('?') => {
                take_until(rest, ':');
                parse_choice(rest, group_count)
            }
            '(' => {
                *group_count += 1;
                Node::Group(*group_count, parse_choice(rest, group_count).into())
            }
            '.' => Node::Set(vec![[0, u32::MAX]]),
            '[' => {
                let parts = take_until(rest, ']').split(['{', '}']);
                let codes = Vec::from_iter(parts.filter_map(|it| u32::from_str_radix(it, 16).ok()));
                Node::Set(codes.as_chunks().0.to_vec())
            }
            '\\' => Node::Assertion(take_character(rest).unwrap_or_default()),
            _ => Node::Assertion(character),
        };
        nodes.push(node);
    }
    branches.push(Node::Sequence(nodes));
    Node::Choice(branches)
}

/// Replaces the ranges of the groups in `ranges`, whose first is a match of `pattern` in `text`.
pub(super) fn assign_groups(
    pattern: &Node,
    text: &str,
    ranges: &mut Match,
    environment: &dyn Environment,
) -> Result<(), SqlError> {
    let Range { start, end } = ranges[0].clone().unwrap_or_default();
    ranges[1..].fill(None);
    Span {
        text,
        start,
        end,
        environment,
    }
    .capture_groups(pattern, ranges)
}

#[derive(Clone, Copy)]
enum Direction {
    Forward,
    Backward,
}

/// The part of `text` that a node matches.
#[derive(Clone, Copy)]
struct Span<'a> {
    text: &'a str,
    start: usize,
    end: usize,
    environment: &'a dyn Environment,
}

impl Span<'_> {
    fn capture_groups(mut self, node: &Node, ranges: &mut Match) -> Result<(), SqlError> {
        use Direction::{Backward, Forward};
        match node {
            _ if !node.has_group() => {}
            Node::Set(_) | Node::Assertion(_) => {}
            Node::Group(index, operand) => {
                ranges[*index] = Some(self.start..self.end);
                self.capture_groups(operand, ranges)?;
            }
            Node::Choice(branches) => {
                for branch in branches {
                    if branches.len() == 1
                        || self
                            .match_node(branch, [self.start].into(), Forward)?
                            .contains(&self.end)
                    {
                        return self.capture_groups(branch, ranges);
                    }
                }
            }
            Node::Sequence(nodes) => {
                let mut rest = &nodes[..];
                // Adjacent nodes without groups count as one part.
                for part in nodes.chunk_by(|left, right| !left.has_group() && !right.has_group()) {
                    rest = &rest[part.len()..];
                    let ends = self.match_sequence(part, [self.start].into(), Forward)?;
                    let starts = self.match_sequence(rest, [self.end].into(), Backward)?;
                    self.take_longest_prefix(&ends, &starts)
                        .capture_groups(&part[0], ranges)?;
                }
            }
            // The iterations before a mandatory last one count as one part.
            Node::Repetition(operand, min @ 1.., max) => {
                let counts = (min - 1, max.map(|it| it - 1));
                let ends = self.match_repetition(operand, counts, [self.start].into(), Forward)?;
                let starts = self.match_node(operand, [self.end].into(), Backward)?;
                self.take_longest_prefix(&ends, &starts);
                self.capture_groups(operand, ranges)?;
            }
            Node::Repetition(operand, _, max) => {
                let mut starts = Offsets::new();
                for count in 1..=max.unwrap_or(usize::MAX) {
                    let ends = self.match_node(operand, [self.start].into(), Forward)?;
                    if ends.is_empty() {
                        break;
                    }
                    if count == 1 || max.is_some() {
                        let counts = (0, max.map(|it| it - count));
                        starts =
                            self.match_repetition(operand, counts, [self.end].into(), Backward)?;
                    }
                    let iteration = self.take_longest_prefix(&ends, &starts);
                    if iteration.end == self.end {
                        return iteration.capture_groups(operand, ranges);
                    }
                }
            }
        }
        Ok(())
    }

    /// Splits at the last offset that is among both the `ends` of the prefix and the `starts` of the rest.
    fn take_longest_prefix(&mut self, ends: &Offsets, starts: &Offsets) -> Self {
        let end = ends
            .iter()
            .copied()
            .rfind(|it| starts.contains(it))
            .unwrap_or(self.end);
        let start = std::mem::replace(&mut self.start, end);
        Self {
            start,
            end,
            ..*self
        }
    }

    /// Returns the offsets in this span that a match of `node` reaches from any of `offsets`.
    fn match_node(
        self,
        node: &Node,
        offsets: Offsets,
        direction: Direction,
    ) -> Result<Offsets, SqlError> {
        self.environment
            .record_work(STEP_COST * (1 + offsets.len()))?;
        match node {
            _ if offsets.is_empty() => Ok(offsets),
            Node::Set(members) => {
                let advance_offset = |offset: usize| {
                    let (next, character) = match direction {
                        Direction::Forward => self.text[offset..self.end]
                            .chars()
                            .next()
                            .map(|it| (offset + it.len_utf8(), it))?,
                        Direction::Backward => self.text[self.start..offset]
                            .chars()
                            .next_back()
                            .map(|it| (offset - it.len_utf8(), it))?,
                    };
                    let contains =
                        |[first, last]: &[u32; 2]| (*first..=*last).contains(&u32::from(character));
                    members.iter().any(contains).then_some(next)
                };
                Ok(offsets.into_iter().filter_map(advance_offset).collect())
            }
            Node::Assertion(kind) => Ok(offsets
                .into_iter()
                .filter(|it| self.satisfies_assertion(*kind, *it))
                .collect()),
            Node::Sequence(nodes) => self.match_sequence(nodes, offsets, direction),
            Node::Choice(branches) => {
                branches
                    .iter()
                    .try_fold(Offsets::new(), |mut reached, branch| {
                        reached.extend(self.match_node(branch, offsets.clone(), direction)?);
                        Ok(reached)
                    })
            }
            Node::Group(_, operand) => self.match_node(operand, offsets, direction),
            Node::Repetition(operand, min, max) => {
                self.match_repetition(operand, (*min, *max), offsets, direction)
            }
        }
    }

    fn match_sequence(
        self,
        nodes: &[Node],
        offsets: Offsets,
        direction: Direction,
    ) -> Result<Offsets, SqlError> {
        let match_next = |offsets, node| self.match_node(node, offsets, direction);
        match direction {
            Direction::Forward => nodes.iter().try_fold(offsets, match_next),
            Direction::Backward => nodes.iter().try_rfold(offsets, match_next),
        }
    }

    fn match_repetition(
        self,
        operand: &Node,
        (min, max): (usize, Option<usize>),
        mut offsets: Offsets,
        direction: Direction,
    ) -> Result<Offsets, SqlError> {
        for _ in 0..min {
            offsets = self.match_node(operand, offsets, direction)?;
        }
        let mut reached = offsets.clone();
        for _ in min..max.unwrap_or(usize::MAX) {
            offsets = self.match_node(operand, offsets, direction)?;
            offsets.retain(|it| reached.insert(*it));
            if offsets.is_empty() {
                break;
            }
        }
        Ok(reached)
    }

    fn satisfies_assertion(self, kind: char, offset: usize) -> bool {
        let is_word = |it: char| it.is_ascii_alphanumeric() || it == '_';
        let (before, after) = self.text.split_at(offset);
        let (follows_word, precedes_word) = (before.ends_with(is_word), after.starts_with(is_word));
        match kind {
            '^' => before.is_empty(),
            '$' => after.is_empty(),
            '<' => !follows_word && precedes_word,
            '>' => follows_word && !precedes_word,
            'b' => follows_word != precedes_word,
            _ => follows_word == precedes_word,
        }
    }
}
