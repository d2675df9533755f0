//! Finds the rows that satisfy a [`TermQuery`], one at a time and in order.
//!
//! Each operand skips to the first row that the others allow. So a common term beside a rare one costs only as
//! many seeks as the rare one has entries, and a query with a limit reads only the start of each term.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::RangeInclusive;

use tenure_protocol::SqlError;

use super::{Term, TermQuery};

/// How many entries follow one seek. The number doubles while a search reads a term densely.
const BATCH_SIZES: RangeInclusive<usize> = 2..=128;
/// The prefixes of one query stand for at most this many terms. A further one excludes no row.
const MAX_EXPANDED_COUNT: usize = 20_000;

/// Reads one index. A *position* is a rowid, or its complement in a search that descends.
pub trait EntryCursor {
    /// Appends the first `count` positions from `start` on that have `term`, or all if there are fewer.
    fn read_positions(
        &mut self,
        term: &Term,
        start: i64,
        count: usize,
        positions: &mut Vec<i64>,
    ) -> Result<(), SqlError>;

    /// Returns the smallest term of the index that is at least `start`.
    fn find_term(&mut self, start: &[u8]) -> Result<Option<Term>, SqlError>;
}

pub struct Search {
    root: Node,
    /// `None` after the last row.
    next_position: Option<i64>,
}

enum Node {
    Term(TermReader),
    And(Vec<Node>),
    AtLeast(Threshold),
}

struct TermReader {
    term: Term,
    batch: Vec<i64>,
    batch_size: usize,
    is_last_batch: bool,
}

struct Threshold {
    count: usize,
    operands: Vec<Node>,
    /// The next position of each operand that has one, or `None` before its first search, and its index.
    heads: BinaryHeap<Reverse<(Option<i64>, usize)>>,
}

impl Search {
    /// Returns `None` if the index excludes no row.
    pub fn start(query: TermQuery, cursor: &mut dyn EntryCursor) -> Result<Option<Self>, SqlError> {
        let query = expand_prefixes(query, cursor, &mut { MAX_EXPANDED_COUNT })?;
        Ok((query != TermQuery::AllRows).then(|| Self {
            root: Node::new(query),
            next_position: Some(i64::MIN),
        }))
    }

    pub fn take_position(&mut self, cursor: &mut dyn EntryCursor) -> Result<Option<i64>, SqlError> {
        let position = match self.next_position {
            Some(start) => self.root.find_position(start, cursor)?,
            None => None,
        };
        self.next_position = position.and_then(|it| it.checked_add(1));
        Ok(position)
    }
}

fn expand_prefixes(
    query: TermQuery,
    cursor: &mut dyn EntryCursor,
    remaining_count: &mut usize,
) -> Result<TermQuery, SqlError> {
    let mut expand_all = |operands: Vec<_>| -> Result<Vec<_>, SqlError> {
        (operands.into_iter())
            .map(|it| expand_prefixes(it, cursor, remaining_count))
            .collect()
    };
    Ok(match query {
        TermQuery::And(operands) => TermQuery::require_all(expand_all(operands)?),
        TermQuery::AtLeast(count, operands) => {
            TermQuery::require_count(count, expand_all(operands)?)
        }
        TermQuery::Prefix(prefix) => {
            let (mut terms, mut start) = (Vec::new(), prefix.to_vec());
            while let Some(term) = cursor
                .find_term(&start)?
                .filter(|it| it.starts_with(&prefix))
            {
                if *remaining_count == 0 {
                    return Ok(TermQuery::AllRows);
                }
                *remaining_count -= 1;
                start = [&term[..], &[0]].concat();
                terms.push(TermQuery::Term(term));
            }
            TermQuery::require_any(terms)
        }
        other => other,
    })
}

impl Node {
    fn new(query: TermQuery) -> Self {
        let convert = |operands: Vec<_>| Vec::from_iter(operands.into_iter().map(Self::new));
        match query {
            TermQuery::Term(term) => Self::Term(TermReader {
                term,
                batch: Vec::new(),
                batch_size: *BATCH_SIZES.start(),
                is_last_batch: false,
            }),
            TermQuery::And(operands) => Self::And(convert(operands)),
            TermQuery::AtLeast(count, operands) => Self::AtLeast(Threshold {
                count,
                heads: (0..operands.len()).map(|it| Reverse((None, it))).collect(),
                operands: convert(operands),
            }),
            TermQuery::AllRows | TermQuery::Prefix(_) => unreachable!("the query is expanded"),
        }
    }

    /// Returns the first matching position from `start` on. `start` is at least that of the previous call.
    fn find_position(
        &mut self,
        mut start: i64,
        cursor: &mut dyn EntryCursor,
    ) -> Result<Option<i64>, SqlError> {
        let operands = match self {
            Self::Term(reader) => return reader.find_position(start, cursor),
            Self::AtLeast(threshold) => return threshold.find_position(start, cursor),
            Self::And(operands) => operands,
        };
        let mut index = 0;
        while index < operands.len() {
            match operands[index].find_position(start, cursor)? {
                None => return Ok(None),
                Some(position) if position == start => index += 1,
                // The operands that exclude the most rows gather at the front.
                Some(position) => {
                    operands[..=index].rotate_right(1);
                    (start, index) = (position, 1);
                }
            }
        }
        Ok(Some(start))
    }
}

impl TermReader {
    fn find_position(
        &mut self,
        start: i64,
        cursor: &mut dyn EntryCursor,
    ) -> Result<Option<i64>, SqlError> {
        if !self.is_last_batch && self.batch.last().is_none_or(|last| *last < start) {
            if let [first, .., last] = self.batch[..] {
                let is_dense = start.abs_diff(last) <= last.abs_diff(first);
                let size = if is_dense {
                    self.batch_size * 2
                } else {
                    self.batch_size / 2
                };
                self.batch_size = size.clamp(*BATCH_SIZES.start(), *BATCH_SIZES.end());
            }
            self.batch.clear();
            cursor.read_positions(&self.term, start, self.batch_size, &mut self.batch)?;
            self.is_last_batch = self.batch.len() < self.batch_size;
        }
        let index = self.batch.partition_point(|it| *it < start);
        Ok(self.batch.get(index).copied())
    }
}

impl Threshold {
    fn find_position(
        &mut self,
        mut start: i64,
        cursor: &mut dyn EntryCursor,
    ) -> Result<Option<i64>, SqlError> {
        loop {
            while let Some(&Reverse((position, index))) = self.heads.peek()
                && position < Some(start)
            {
                self.heads.pop();
                if let Some(position) = self.operands[index].find_position(start, cursor)? {
                    self.heads.push(Reverse((Some(position), index)));
                }
            }
            // No earlier position has enough operands.
            let first_heads = Vec::from_iter((1..self.count).map_while(|_| self.heads.pop()));
            let pivot = self.heads.peek().and_then(|head| head.0.0);
            self.heads.extend(first_heads);
            match pivot {
                Some(position) if position > start => start = position,
                _ => return Ok(pivot),
            }
        }
    }
}
