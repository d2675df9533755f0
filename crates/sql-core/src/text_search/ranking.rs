//! `ts_rank` and `ts_rank_cd`. Each step has PostgreSQL's precision, so that equal ranks are equal here too.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tenure_protocol::SqlError;

use super::ITEM_COST;
use super::matching::{Extent, Matcher};
use super::query::{Node, Operand, Operator};
use super::vector::{Entry, MAX_POSITION, Position, Vector, Weight};
use crate::environment::Environment;

/// For each operand, the index of each word that it matches, and the word's position.
type Occurrences<'a> = HashMap<&'a Operand, Vec<(usize, u32)>>;

/// For each [`Weight`].
pub(super) const DEFAULT_FACTORS: [f32; 4] = [0.1, 0.2, 0.4, 1.0];
/// The sum of the inverse squares.
const SERIES_LIMIT: f64 = 1.64493406685;
/// The rank of a query of which no two lexemes occur.
const MIN_RANK: f32 = 1e-20;
/// Lexemes that are further apart hardly count.
const MAX_NEAR_DISTANCE: u16 = 100;

/// The bits of the normalization argument. Each divides the rank.
const BY_LOG_LENGTH: i64 = 1;
const BY_LENGTH: i64 = 2;
const BY_COVER_DISTANCE: i64 = 4;
const BY_LEXEME_COUNT: i64 = 8;
const BY_LOG_LEXEME_COUNT: i64 = 16;
const BY_ITSELF: i64 = 32;

pub(super) struct Ranking<'a> {
    pub factors: [f32; 4],
    pub vector: &'a Vector<'a>,
    pub query: &'a Node,
    pub normalization: i64,
    pub environment: &'a dyn Environment,
}

/// A lexeme without positions counts as the last word.
fn list_positions(entry: &Entry<'_>) -> Vec<Position> {
    match entry.has_positions() {
        true => entry.iter_positions().collect(),
        false => vec![Position::new(MAX_POSITION.into(), Weight::default())],
    }
}

impl Ranking<'_> {
    fn get_factor(&self, position: Position) -> f32 {
        self.factors[usize::from(position.weight.0)]
    }

    /// Returns the divisors that `normalization` selects, in their order. `log_length` converts the length.
    fn list_divisors(
        &self,
        log_length: fn(f64) -> f64,
        cover_distance: Option<f64>,
    ) -> impl Iterator<Item = f64> {
        let entries = &self.vector.entries;
        let measure_length = || {
            entries
                .iter()
                .map(|it| it.iter_positions().count().max(1))
                .sum::<usize>() as f64
        };
        let is_selected = |bit| self.normalization & bit != 0;
        let divisors = [
            is_selected(BY_LOG_LENGTH).then(|| log_length(measure_length() + 1.0)),
            is_selected(BY_LENGTH).then(measure_length),
            cover_distance.filter(|_| is_selected(BY_COVER_DISTANCE)),
            is_selected(BY_LEXEME_COUNT).then_some(entries.len() as f64),
            is_selected(BY_LOG_LEXEME_COUNT).then(|| (entries.len() as f64 + 1.0).log2()),
        ];
        divisors.into_iter().flatten()
    }

    /// `ts_rank`. The vector is not empty.
    pub fn rank_by_frequency(&self) -> Result<f32, SqlError> {
        let mut operands = BTreeMap::new();
        for operand in self.query.list_operands() {
            operands
                .entry(&*operand.lexeme)
                .or_insert(operand.is_prefix);
        }
        let entries = Vec::from_iter(
            operands
                .into_iter()
                .map(|it| self.vector.find_entries(it.0, it.1).1),
        );
        let rank = match self.query {
            Node::Chain(_, rest) if rest[0].0 != Operator::Or && entries.len() > 1 => {
                self.rate_proximity(&entries)?
            }
            _ => self.rate_occurrences(&entries)?,
        };
        let rank = (self.list_divisors(f64::log2, None))
            .fold(rank, |rank, divisor| (f64::from(rank) / divisor) as f32);
        Ok(if self.normalization & BY_ITSELF != 0 {
            rank / (rank + 1.0)
        } else {
            rank
        })
    }

    /// `entries` has those of each distinct operand. A lexeme's later occurrences count less, except its weightiest.
    fn rate_occurrences(&self, entries: &[&[Entry<'_>]]) -> Result<f32, SqlError> {
        let mut rank = 0_f32;
        for entry in entries.iter().copied().flatten() {
            let (positions, mut sum, mut best) = (list_positions(entry), 0_f32, (-1_f32, 0_f32));
            self.environment.record_work(ITEM_COST * positions.len())?;
            for (position, number) in positions.into_iter().zip(1_u32..) {
                let factor = self.get_factor(position);
                let share = factor / (number * number) as f32;
                sum += share;
                best = if factor > best.0 {
                    (factor, share)
                } else {
                    best
                };
            }
            rank = (f64::from(rank) + f64::from(best.0 + sum - best.1) / SERIES_LIMIT) as f32;
        }
        Ok(rank / entries.len() as f32)
    }

    /// Each pair of occurrences of two operands closes a part of the gap to 1, which shrinks with their distance.
    fn rate_proximity(&self, entries: &[&[Entry<'_>]]) -> Result<f32, SqlError> {
        let (mut rank, mut earlier_operands) =
            (None::<f32>, Vec::<(&Entry<'_>, Vec<Position>)>::new());
        for operand_entries in entries {
            for entry in *operand_entries {
                let positions = list_positions(entry);
                for (other, other_positions) in &earlier_operands {
                    self.environment
                        .record_work(ITEM_COST * positions.len() * other_positions.len())?;
                    let pairs = positions
                        .iter()
                        .flat_map(|left| other_positions.iter().map(move |right| (*left, *right)));
                    for (left, right) in pairs {
                        let closeness = match left.number.abs_diff(right.number) {
                            0 if entry.has_positions() && other.has_positions() => continue,
                            distance @ 1..=MAX_NEAR_DISTANCE => {
                                (1.0 / (1.005 + 0.05 * (f64::from(distance) / 1.5 - 2.0).exp()))
                                    as f32
                            }
                            _ => 1e-30,
                        };
                        let share =
                            (self.get_factor(left) * self.get_factor(right) * closeness).sqrt();
                        let close_gap =
                            |it| (1.0 - (1.0 - f64::from(it)) * (1.0 - f64::from(share))) as f32;
                        rank = Some(rank.map_or(share, close_gap));
                    }
                }
            }
            // Only the last lexeme with a prefix is paired with the later operands.
            earlier_operands.extend(operand_entries.last().map(|it| (it, list_positions(it))));
        }
        Ok(rank.unwrap_or(MIN_RANK))
    }

    /// Returns the positions that any operand matches in ascending order, and the occurrences of each among them.
    fn list_words(&self) -> Result<(Vec<Position>, Occurrences<'_>), SqlError> {
        let (mut matches, mut occurrences) = (BTreeMap::<_, Vec<_>>::new(), HashMap::new());
        let mut match_count = 0;
        for operand in self.query.list_operands() {
            if occurrences.insert(operand, Vec::new()).is_some() {
                continue;
            }
            let (first_index, entries) =
                self.vector.find_entries(&operand.lexeme, operand.is_prefix);
            for (entry, index) in entries.iter().zip(first_index..) {
                for position in BTreeSet::from_iter(
                    entry
                        .iter_positions()
                        .filter(|it| operand.accepts_weight(it.weight)),
                ) {
                    matches.entry((position, index)).or_default().push(operand);
                    match_count += 1;
                    self.environment.record_work(ITEM_COST)?;
                }
                self.environment
                    .check_value_size(match_count * size_of::<(usize, u32)>())?;
            }
        }
        for (index, ((position, _), operands)) in matches.iter().enumerate() {
            for operand in operands {
                occurrences
                    .entry(*operand)
                    .or_default()
                    .push((index, position.number.into()));
            }
        }
        Ok((matches.into_keys().map(|it| it.0).collect(), occurrences))
    }

    /// `ts_rank_cd`, which adds up the *covers*: the shortest extents that satisfy the query.
    pub fn rank_by_covers(&self) -> Result<f32, SqlError> {
        let (words, occurrences) = self.list_words()?;
        let find_cover = |extents: &mut dyn Iterator<Item = [usize; 2]>| -> Result<_, SqlError> {
            for [first, last] in extents {
                let extent = Extent {
                    occurrences: &occurrences,
                    indexes: first..=last,
                };
                if (Matcher {
                    document: &extent,
                    environment: self.environment,
                })
                .is_match(self.query)?
                {
                    return Ok(Some([first, last]));
                }
            }
            Ok(None)
        };
        let (mut rank, mut start, mut centers) = (0.0, 0, Vec::new());
        while let Some([_, last]) = find_cover(&mut (start..words.len()).map(|it| [start, it]))? {
            let [first, _] = find_cover(&mut (start..=last).rev().map(|it| [it, last]))?
                .unwrap_or([start, last]);
            let inverse_sum: f64 = words[first..=last]
                .iter()
                .map(|it| 1.0 / f64::from(self.get_factor(*it)))
                .sum();
            let [from, to] = [first, last].map(|it| usize::from(words[it].number));
            let other_word_count = (to - from)
                .checked_sub(last - first)
                .unwrap_or((last - first) / 2);
            rank += (last - first + 1) as f64 / inverse_sum / (1 + other_word_count) as f64;
            centers.push((from + to) as f64 / 2.0);
            start = first + 1;
        }
        let distances = centers
            .array_windows()
            .map(|[previous, next]| next - previous);
        let inverse_sum: f64 = distances.filter(|it| *it > 0.0).map(f64::recip).sum();
        let cover_distance = (inverse_sum > 0.0).then(|| centers.len() as f64 / inverse_sum);
        let rank = self
            .list_divisors(f64::ln, cover_distance)
            .fold(rank, |rank, divisor| rank / divisor);
        Ok(if self.normalization & BY_ITSELF != 0 {
            rank / (rank + 1.0)
        } else {
            rank
        } as f32)
    }
}
